# Tests of hosts, under pauses

Entry: new

**Problem.** One test on real processes failed CI in two rounds running. The second time it had found [a bug of the stake](../readings/a-refusal-outlived-its-collection.md).
But it met that bug only because its stakes were full, and that depended on the wall clock: 36 threads that read the disks took 5,400 rounds of the survey, and the double's own ranging fills it in about 1,500.
Adding calls of `collect` had left that dependence, and had put a submission in the one round where the bug shows.

## Stakes that fill themselves

| option | verdict |
| --- | --- |
| collect before each submission | it was so. A pause between the two still fails |
| the double ranges only in its first 240 wakes | Landed, and taken back. It is a new deadline: a test that waits for a measured reading hung after a pause of 70 s. It also ended the load on the fault tests. An independent reader (a model) found that |
| **once half full, the double ranges 17 times less often** | chosen. The first 750 rounds or so are as they were, and it never stops |
| **a `ranging_outage` ends the ranging of the fastest runs** | chosen for the four at 600 to 2,400 times real speed that take submissions |

The 17 tests that shared one run now have one each.

## Found by reading

None of these was seen to fail.

| test | it depended on | now |
| --- | --- | --- |
| a finished run | a submission between 10 and 25 s after the start | the run is endless, until the test puts the hosts' clock forward |
| a key at the other end | 13 s for its calls | the survey waits while no client calls |
| `retire`, `replace` | no host reading a dead one's last packet 1 s late | they wait until the host is called dead |
| a cut-off rack | ranging that fills a stake in some 400 rounds | that begins when the test needs it |
| counts of wakes and of collected stakes | no stake stalling for 5 or 10 s | hosts wait 600 s, but in the three tests of that patience |
| no network | one read of `/proc/net/unix`, which can skip a row | it waits for the row |
| a one-off field log | loading within 20 s | the launcher dates the launch |
| all | nobody taking a port before its host bound it | ports that the system never picks |
| `frozen` | no thread ending or process forking meanwhile | it stops the process group |

The unneeded spare's run of 10 s is no window. No takeover can begin in it, and a spare complains only after 15 s.

## Perturbations

A scratch plugin disturbed the 133 tests that launch hosts, in shuffled order, mostly with a load of 50 to 90 on 32 cores. Rows with forked hosts leave out the ten or so with real stakes or hundreds of them.

| perturbation | tests run | failed |
| --- | --- | --- |
| the test sleeps 1 to 20 s before one line in ten, with 14 workers on 5 cores | 133 | 0 |
| hosts are forked from the test's process, so that loading takes no time | 364 | 0. Three more hung, since the plugin had closed a pipe of Arrow's |
| the same, and each process stalls for up to 2.5 s every 20 s | 246 | 0 |
| the same, for up to 12 s every 40 s | 164 | 3, below |
| forked hosts on one core, after the last change | 227 | 0 |
| real stakes, undisturbed: the other end's key, the one-off log, the handheld's whole file | 6, 9, 17 | 0 |
| tests of a host's parts, whose `time.monotonic` leaps by 0.3 to 18 s | about 1,200 | 4. Three tests lost their deadlines |

A run with a clock 30 times slower, for a very fast machine, had not ended after 150 s. It was not traced, and shows nothing.

## What is left

Some tests are about a host's own deadlines, so a long stall still fails them, with the host in the right:

- A stake that stalled for over 5 s lost wakes at an impossible speed-up.
- A spare that stalled for over 10 s was replaced by the second spare.
- `retire` must hear a living host within 3 s, and `collect` within 5 s.
- A client's wait for a host's folder lasts 2 s, which a leap between two statements used up.

The third failure under long stalls was of hosts in lockstep, which then nearly always wait for someone.
Such stalls did not occur by themselves. Two probes, of a sleep and of an `fsync`, ran ten times a second for 90 minutes that included a whole run of CI. One was late by over 0.25 s, once, by 0.26 s.

Each test ran about nine times. That cannot show a failure of one in a hundred, which is the kind that the stake's bug was.
