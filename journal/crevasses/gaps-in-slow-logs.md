# Gaps that the central map left clear

Entry: G2, G13

**Found by** reading the code, and by staged gaps of 1.5 to 90 m, with slip or without, read every 2, 12 or 24 hours.

| how it showed | cause | fix |
|---|---|---|
| a gap of 2 to 6 m was clear after a log's second rows | only links with three readings were searched | two do |
| one of 56 m stayed clear for good, if it opened after the first rows | a link's only reading was dropped as wild, so the torn links had never been | it is kept |
| 140 m of the same was still clear | one surviving link with a step joined the banks | no link with a step does |
| a gap that narrowed by the next reading was clear | a rise and a fall passed for a glitch | not if a quarter of the rise is left |
| one that narrowed from 61 m to 6 was listed as 49 to 109 m | its torn links were never read while it was wide | the width follows the links that stepped |
| a gap of 5 m was listed as 58 m | one wild first reading was its step | that takes two, or one that is confirmed |
| one of 4.4 m with 3.2 m of slip was listed as 4.7 to 30 m | under four links stepped, too few to show the line | the smaller changes of the other links across are fitted too. If there are still too few, the interval starts at 0 |
| one of 13 m with 11 m of slip was listed as 15 to 20 m | no link shrank by a whole step, so the slip counted as width | the part square to the line is fitted too |

**A failed attempt.** Sparing every reading that its neighbours did not take back listed a 40 m gap as 97 m, and a crevasse on a radio with 5% of glitches.

**Tests.** The last of `tests/field/crevasses/test_sudden_gaps.py`.

**Cost.** On 240 staged gaps of 5 to 50 m with slip, five intervals lay above the width, and now none does. The median interval grew from 0.4 to 0.5 of the width.

**Still open.** With a field log, a gap that tears every link is clear until [the links beside it are read again](gaps-that-tear-links.md).
