# Ping before asking

## Problem

False `cut` and `lost` alarms close ground. A full run of `frostmark` on the default radio raised about 40 false `cut` alarms in every 20 rounds in its crowds, and 233 stakes were still named at its end.
A calm crowd on batteries raised about 150 in 420 rounds. I logged each false alarm with the roles of both ends, and found four causes.

| cause | how it showed | mend |
| --- | --- | --- |
| Questions jam the air that they ask about | A crowd on batteries lost 67% of its frames, and each stake said 19 records of the detector's an hour | A stake first *pings* the radio, with an exchange that is no reading. It asks only after two have failed. They count as its first question |
| Nobody heeds a crowd's listener | All five false alarms in a net of 200 were a listener's. Its questions are not read, so nobody vouches for a link that is only out | A listener asks nothing, and raises no `lost`. It cuts links when half of its own, or eight, have failed eight pings each |
| A crowd's hubs run out of answers | With `answer_bytes`, three links of one stake failed nine tries each, at a measured loss of 0.11 | In such a crowd only the deadline of 20 rounds cuts a link that is still heard |
| An outage had just ended | A link failed 18 tries, was then heard, and was cut before its next try | A verdict, or a call to the neighbours, needs a failure since it was heard |

A radio may answer while its computer has stopped. So answers excuse a silence only until lost frames would explain it less than once in 100 times.

## Result

Each is one run. The runs from before have the old map, and those after are of several versions on the way.

| calm survey | false `cut` and `lost` alarms before | after |
| --- | --- | --- |
| 120 stakes with a crowd of 80, batteries and collisions, 230 rounds | 27 | 0; and 1 in 420 rounds |
| 260 stakes with a net of 200, default radio, 220 rounds | 5 | 0 |
| 49 stakes 9 m apart, of which three die; living stakes named, two seeds | 4, 6 | 0, 0 |
| `season-small` without faults, batteries and collisions, 420 rounds | not run | 3 and 10 |

Deadlines did not move. These are the rounds from a partition of 35 settled stakes to its fourth `cut`, on several seeds.

| | before | after |
| --- | --- | --- |
| mains | 17, 16, 15, 23, 23, 14 | 15, 17, 19, 19, 20, 19 |
| batteries and collisions | 19, 23, 13, 18 | 19, 15, 17, 22, 21, 18 |

On batteries a dead stake was `lost` after 36 to 48 rounds, against 32 to 56. A stake that was moved while it ran raised `moved` after 4 to 20, against 7 to 19.

## What failed

- **Pings only where frames collide.** That left the default radio's crowds as they were, and those raised most of the false alarms.
- **Pings without the listeners' rule** gave seven false alarms in the net, where there had been five. A link that is out fails its pings too.
- **Eight pings for every silent stake.** With ten silent at once they took the bytes of the questions, and no case was settled for ten rounds. Four or more now get two each, and three that have failed speak for the rest.

**Two other bugs showed.** The map took the first bytes `e4` and `e5` for its own, so nobody heard a GPS stake in a tight crowd. And a stake whose last links were severed no longer counted as stranded, since `any` of no links is false.

**Not done.** The detector was to become smaller, and share one table of links with the ledger's `Delivery`. It grew by about 50 lines, and `pings.py` adds 44. Its count of loss has a memory of four messages and the ledger's of 256, so one table needs a trial under loss that sets in at once.
A full run was not repeated, nor the 12 calm days in which a crowd's rim raised 20 `lost` alarms a day. A storm's rim still raises false `lost` alarms.

**Tests.** `tests/stake/integrity/test_crowd_watch.py`, `test_failure_detector.py`, and `tests/open_bugs/test_cuts.py`.
