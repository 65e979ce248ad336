# A net on batteries, and listeners that never opened

**Problem.** With `frostmark-field`'s radio on batteries, a strain net of 300 was 63% usable in round 100 and 24% in round 160, and 305 of 800 stakes had raised `cut`.
Even on mains, a tenth of a net never opened.

## How I knew

I logged every wake of one net and its surroundings, with the reason for each appointment and the largest term of each closed region.

- From round 80, only 15 to 25% of the net's exchanges worked. A hub made six tries a round.
- Even after the first change below, 95% of its appointments were checks of all links, or repeats of one that had failed. Under 2% were routine. So the checks fed on each other.
- A listener was usable by its count of links: 3% with four, 22% with five, 58% with six, and 90% with nine. Few hubs were full.
- A listener that still lacked a link asked for it in one round of six. On batteries that also had to be the round of the hub's appointment, and it let seven in ten pass. Listeners made one such try in 100 rounds, on average.

## Changes

Each row is one run of seed 1, and adds to the one before. The first has 800 stakes, and the others 620, round the same kind of net.

| | the net's usable share in rounds 100; 140 | stakes that raised `cut` by round 150 |
| --- | --- | --- |
| before | 0.63; 0.40 | 305 by round 170 |
| A hub's appointment is longer, by 1.3 s for each ten links. In a crowd, tries double from one. Busy stakes answer throughout for 75 rounds | 0.79; 0.49 | 103 |
| Failures start checks only when they are rare at the measured loss. A loosely held listener seeks up to ten links, and after 30 rounds in any round | 0.81; 0.83 | 82 |
| the same, without the former map's frames and its calls for checks | 0.94; 0.92 | 8 |
| with the map by bookings, [pings](../crevasses/ping-before-asking.md), and the changes below | 0.89; 0.91, and 0.89 in round 220 | 31 by round 220 |

**A wrong guess.** I expected the length of the appointment to be the cause, since three or four askers shared 0.4 s. It only put the collapse off by twenty rounds.
Any fixed count of failures is common at some loss, and each check raises the loss. The count now follows the loss, which is the negative feedback that was missing.
The longer appointment was not weighed again after the later rows. It costs a hub 1.5 to 4.5 mW, by the data sheet.

**Narrow patches.** After that, 19 of the last 24 closed listeners took themselves to stand in a strip, because seven or eight links had happened to make a narrow patch.
A listener now also needs its peers' places to be narrow. In `field-district` on batteries, 1 of 470 listeners was then closed by `bend` in round 104.

**Full hubs.** With ten links allowed, a quarter of a listener's peers were full by round 150, and a full hub's own links get no readings. So links beyond six go only to hubs with a quarter of their room left.

**A lone belief was forgotten.** A stake without a place muted the only ranged peer that claimed one. A listener's links come one at a time, so it could forget each in turn. It now keeps the belief, which it cannot use until a second comes.

## What is left

- In round 104 of that district, 13% of the listeners were still closed, nearly all with under five links.
- After a storm of two hours, half of a net's listeners closed for about 20 rounds, while they checked their links one appointment at a time.

**Tests:** `tests/stake/schedule/test_hubs.py`.
