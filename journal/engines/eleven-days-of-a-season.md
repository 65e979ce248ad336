# Eleven days of `season-small`

`icestake run season-small --engine sim --workers 4 --seed 94101`, at 8da9378b. It was stopped after 115 minutes, in round 16,141 of 43,200. **No whole season has been run.**

## The first ten days

| | |
| --- | --- |
| living stakes that were usable on day 10 | 96.1%. The ridge's 34 were not, at a reach of 6 m on day 3 |
| a stake's bytes an hour, on days 2 and 9 | 4,700 and 5,100 |
| stakes named `cut` on a calm day | 30 to 37, with no trend. Three or four die each day |
| the fullest log | under half |
| the crevasse of 500 m and 10 cm a day | listed after 3.2 days, with 5 of 5 widths and rates in their intervals. None was false |
| clear share on day 8.5: central, and at the office | 0.73 and 0.73, once [a glitch no longer closed a third](../crevasses/a-glitch-that-looked-like-a-break.md) |
| stakes within the bars of 36 vanished ones | 13% |

## The second storm breaks the map

The storm lasted from round 15,120 to 15,840, and silenced 47 of the crowd's 80 stakes. In round 15,208 one stake took itself to have been moved, and 49 more did within six rounds. None had been.
Further waves made 172 such restarts, and 773 stakes were named `cut` in the whole run.

| round | 15,100 | 15,500 | 15,838 | 15,900 | 16,100 | 16,210 |
| --- | --- | --- | --- | --- | --- | --- |
| living stakes that were usable | 0.96 | 0.86 | 0.75 | 0.45 | 0.93 | 0.33 |

The last column is from a short resumption. `recovery` is broken. The other four promises held, and no stake was misleading.

**The cause is not traced, and no test shows it.** That commit still let urgent tiles starve heartbeats, which may be what kept it going. The run has not been repeated since.

## CPU

A stake-round took about 720 µs at first, and 2,000 in the collapse. Nothing was built to lower it, but these were measured, in single runs on a busy machine.

| a settled stake on slow ice, with no handheld | wakes a round | µs each | of 325 µs a stake-round |
| --- | --- | --- | --- |
| its pulse | 0.096 | 1,400 | 134 |
| errands | 0.15 | 510 | 76 |
| GPS stakes, 5 of 400 | 0.013 | 1,900 | 24 |
| the map alone | 0.07 | 210 | 14 |

A pulse reads ten rounds of frames, so sleep puts that work off and does not save it. The pulses alone cost twice the target of 72 µs, and the deadline for a torn gap keeps them at one in ten rounds.

On 600 stakes like `frostmark`'s, 300 rounds took 703 µs against 0.8.0's 574. Top gear took 40%. The largest new parts are the failure detector (26 µs), measured delivery (11) and the receivers' checks (9).
Apart from the patch's kernel, no function has over 2% by itself. I estimate that all the changes that keep the rows would save a tenth.
