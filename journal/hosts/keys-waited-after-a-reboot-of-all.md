# Keys waited after a reboot of all

**Problem.** After a power cut of all twelve machines, most new keys on 1,000 hosts waited five minutes. A home whose partners have all been rebooted must hear every host, and the slowest took three minutes to load. The other two were not explained.

**Cause.** A host asks 16 others in each turn, and one more for each answer, so that answers set the pace. But a first packet to a host must pass three things: a look-up of the name at each end, for which it waited 0.25 s, and a `PONG` that names the receiver's life, after which it was sent again only within 1 s.
On a host that stalls, each of the three failed, and cost a whole pass over all the hosts at 16 a turn.

I rebooted 400 simulated hosts that stall at random, with look-ups that take one turn. Seconds until all vote, one run each:

| mean stall | none | 0.5 s | 1.5 s |
|---|---|---|---|
| before | not run | 33 | 109 |
| a host is asked again as soon as its life is known | 12 | 28 | 72 |
| and the question waits 5 s for a look-up | 7 | 17 | 45 |

**It is still all to all,** at five packets a pair. Any host may hold the last copy of a key whose five homes were all rolled back, and nothing tells a reboot from a rollback.

| option, none built | why not |
|---|---|
| ask only the five homes | it frees such a key |
| each host sends its keys to their homes, and gossips that it has | with 60 keys a host, that is already a quarter of all pairs |
| one host gathers all keys, and serves the rest | all keys go through one disk, and it needs a protocol of its own to show that a pass began after the asker's life |
