# Work that a wake has no use for

## Problem

A stake-round makes 1,100 Python calls on the default radio, and 2,950 with collisions and batteries, in rounds 70 to 130 of 120 stakes. No function has over 3%, and tuning six of the most called had gained nothing.
So I looked for calls whose results were not used, or could not have changed.

| found | calls a stake-round, on batteries | now |
|---|---|---|
| Every frame was tried against every pattern of urgent news, even where the answer was not used | 165 | Only if it is used, and only frames whose first byte fits |
| The budget worked out its limits to spend nothing, to ping nobody, and after each refill | about half of 12, with their sums | It does not |
| The patterns of the relay were built anew, and a sleep was copied once for each field | about 25 | Kept by topic and serial; built once |
| Each of a dozen overhearers unpacked the same batch | about 50 | Once in a process. This helps only the sim |
| All peers were searched for a severed link, five times a round | about 50 | Only if any was severed lately |

## Result

Old and new ran at the same time on one core, once each, with the plain stake. The rows are the same. The changes were not timed one by one.

| 120 stakes, 130 rounds | CPU s before | after | ratio |
|---|---|---|---|
| collisions, batteries, a gateway and deaths | 44.96 | 42.33 | 0.94 |
| the default radio | 26.00 | 24.04 | 0.92 |

## What stands in the way

What is left has something to do. On batteries a stake wakes 1.5 times a round and thinks in 0.95 of rounds, since such a survey does not come to rest. By the profile before these changes:

| part | share | why it cannot be skipped |
|---|---|---|
| thinking | 24% | the belief takes a step |
| planning the sleep | 13% | it draws lots for appointments, so skipping it changes the draws |
| the ledger | 8% | it stores overheard readings in 0.86 of rounds |
| reading frames | 14% | nine arrive in a round |

Each further skip that I found was worth under 1%: the tags of nearby stakes, the test for missing links, and the uplink's demand. More needs fewer wakes, which changes behaviour.

A stake's process (B50) was not made smaller.
