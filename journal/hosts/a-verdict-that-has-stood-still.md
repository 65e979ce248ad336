# A host is ousted only on a verdict that has stood still

**Problem.** The first run with spares on 1,000 hosts made 46 takeovers, and 29 of them ousted a living host. Three of those came of the rule itself, at the two ends of a partition that cut off 128 hosts.
Spares may replace at most two machines or one rack, but each look was judged afresh. Word takes seconds to cross 1,000 hosts, so a partition passes through "only two" as it begins and as it heals.
The same lag split a lost rack into two changes, 12 s apart: one host's stakes answered after 26 s, and fifteen hosts' after 39 s.

The rule had three times that did not fit each other. A takeover was due after 10 s, a host counted as missing after a lease (2 + log2(hosts) seconds, so over 10 s from 256 hosts on), and hosts within 2 s went together.

**The bound.** A dead machine's stakes must answer within 30 s. Among 1,000 hosts the successor outwaits a lease of 13 s, after 12 s of silence, and then loads. So the rule can add almost nothing to a lone death.

**Decision.** `control/verdict.py` has one rule for spares, `replace` and `retire`, and all its times follow from the silence that ousts (10 s, or the lease if that is longer).

| hosts | ousts after | missing after | fell silent together within |
| --- | --- | --- | --- |
| 3 | 10 s | 3.6 s | 3.3 s |
| 18 | 10 s | 6.2 s | 3.3 s |
| 1,000 | 12 s | 8 s | 4 s |

- Whoever fell silent together with a host is missing by the time that host is overdue, so it counts against "two, or one rack".
- The verdict waits for those hosts to be overdue too, or to be heard.
- When a host returns from a silence, those that shared it get as long again, up to the silence that ousts.

The operator's commands leave out the 10 s, which are only there to let a host restart. The host that chooses says that it is wary as soon as too many are missing, so `status` promises no spare that will not come.

**Options that were not built.**

- Act only once the set of suspects has not changed for some seconds. Among 1,000 busy hosts some are always entering or leaving that set, so a dead one might never be replaced.
- Begin the whole wait again whenever any silent host is heard. One slow host that is heard after 8 s would put a takeover at 20 s, and the stakes at over 33 s. Hence "as long again", and only for hosts that shared the silence.
- Count a host as missing from half a lease. That is 6 s among 1,000, only twice the usual age of the oldest word, and any two such hosts hold the spares back.

**Measured.** `python -m benchmarks.takeovers` runs the hosts' own gossip, lease and rule on a virtual clock. Each fault lasts 22 s, and heals over 2 s. "Bad" loses a fifth of the packets, and gives a tenth of the hosts one turn a second. One seed each.

| hosts | rule | one host: ousted after | one rack | a partition: sound hosts ousted |
| --- | --- | --- | --- | --- |
| 3 | both | 10.3 s | 10.4 s | 0 |
| 18 | both | 10.7 s | 11.1 s | 0 |
| 1,000 | 0.11.0 | 11.7 s | in two changes, 11.6 and 11.9 s | 2 of 119, as it healed |
| 1,000 | this | 11.7 s | in one, 12.1 s | 0 |
| 1,000, bad | 0.11.0 | 12.9 s | 12.3 s | 2 of 119, as it healed |
| 1,000, bad | this | 12.9 s | 13.1 s | 0 |

That benchmark notes changes without making them, so it does not show the lease that a second change has to wait. Nor did it repeat the ousting at a partition's start, which `test_verdict.py` forces.

**Cost.** A lone death costs nothing more. A rack waits up to 0.8 s longer for its first spare. A host that does not come back with the others waits up to 12 s from the last return.

A successor that is still loading [gets longer](a-successor-was-ousted-while-it-loaded.md).
