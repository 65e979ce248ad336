# Radios that come right

Entry: new

**Found by** an independent tester (a model). Every radio of 30 stakes read 1 m long for half an hour. After that only the six GPS stakes were usable, for a day, and sound radios had `ranging` alarms.

**Causes.**
- A stake whose ranges jump alike remembers the former ones, and doubts its radio until they are back. At the fault's end they jump alike again. Once they were back, the same vote took that for a new fault, with the faulty ranges as the sound ones.
- If the fault ended within the 25 rounds of a vote, a link that first broke then did so the other way. Changes of both signs passed for a move, and the new life knew only the faulty ranges.
- A stake that doubts its radio mutes itself. Several side by side then had no firm peer to clear them, and stayed so for over 50 rounds.

**Fix.** A broken link has *returned* if its new range is near the one before the last jump, or its oldest stored reading, or its range without the excess that the patch showed.
A vote in which most have returned is neither a fault nor a move, and a returned link among others counts as its onset.
A stake that has begun again and not found its place notes no jump. One whose live links are all back stops doubting its radio, unless they show a fault anew.

| attempt | what was left |
| --- | --- |
| only the first two tests of a return | 20% usable after a fault from the start, and 30 to 73% after false moves |
| all but the last sentence above | 50% usable after 100 rounds, in a survey of 20 |

**Result.** On 12 fresh surveys with a few, half or two thirds of the radios faulty, the least usable share 63 rounds after the end rose from 53% to 83%, and the mean from 85% to 98%. Coverage was the same, 93% or more, and no stake was misleading.
With all radios faulty, 12 surveys end at 87 to 100%. All but the rule for a vote of returned links was in place for those figures.

**Open.** About one survey in four still misses `recovery`, mostly by a few centimetres of error or reach. Where a district's links jump by one radio's error or by two, its rim can still raise `moved`.
A second fault within a day of one that no vote saw can pass for a return; the stake then has only its links' misfit to go by.

On 24 fresh surveys (seeds 301 to 324, all radios off by -2, 1.5 or 3 m), five missed `recovery` where one twin did. I traced the other four. In two, every link was right within 15 rounds, and the mesh was still relaxing from its wrong scale 40 rounds later.
In the other two a stake took the fault's onset for a move and began again, and two links stayed over 0.8 m from the twin's to the end.

A link that was first ranged during the fault has no former range. When the fault ended within the vote, it broke by -3.3 m beside four at +2.9 m, and the stake took that for a move.
Its former range is now taken to be its first, less the jump of the others.

**Tests.** `tests/stake/integrity/test_radios_come_right.py`. `test_the_survey_recovers_in_time` is the expected failure.
