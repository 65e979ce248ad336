# Radios that sleep

## Problem

A radio that is always on takes 226 mW, and a season allows 27. The aim was a median of 22 mW and a worst of 27, with collisions and 20 ppm.
**Both are missed.** [The manual](../../docs/schedule.md#windows) says what was built.

## Result

| settled, in mW | suspended | wakes | listening | answering | sending | median | worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 stakes on slow ice, rounds 200 to 300, two seeds | 14.8 | 6.1 | 2.7 | 1.2 | 1.3 | 26.0 | 32 |
| `season-small` with no faults, rounds 230 to 300, no handheld | 14.6 | 10.8 | 5.1 | 1.2 | 3.7 | 36.3 | 51 |
| the same with its handheld | 14.6 | 9.9 | 16 | 1.2 | 2.4 | 44.0 | 52 |

A cold start takes about 280 J more. Wakes are what [the design](one-schedule.md) got most wrong: it allowed 1.25 mW. Over two in five are for appointments.

Sleep costs little ground in the brief's three failures. These are open shares on seed 1, with collisions and 20 ppm, and every promise held.

| | `storm-small` | `ridge-small` | `clusters-small` |
| --- | --- | --- | --- |
| mains | 0.918 | 0.692 | 0.612 |
| batteries | 0.918 | 0.673 | 0.638 |

Of 14 drawn surveys whose faults strike once the radios sleep, two missed `recovery` and nothing else. One of those misses it on mains too. They, this table and the handheld's row ran before the two mends below.

## Windows, or sampling the channel

`python -m benchmarks.tradeoffs.sampling` replays the frames of 80 settled stakes. These are from before the low gear.

| | mW to listen and send | bytes an hour | frames that nothing overlaps |
| --- | --- | --- | --- |
| always on | 16.9 | 1,953 | 0.95 |
| a common window of 5, **10** or 20 s | 2.2, **3.5**, 6.2 | | 0.52, **0.73**, 0.86 |
| sampling each 1 or 3 s, with calls that wake the stake | 26.8, 30.5 | 7,578, 18,828 | 0.82, 0.61 |
| sampling each 0.1, 0.3 or 1 s, with a preamble that keeps the radio on | 2.7, 2.5, 4.2 | 2,515, 3,640, 7,578 | 0.94, 0.91, 0.82 |

The last row would win, but the modelled radio cannot stay on by itself.

## What failed

- **Ranging inside the common window,** with calls to be ready. Only 33 to 39% of the exchanges came through, each failure bred more calls, and a run's mean was 76 to 90 mW. A wake of its own for each range gave 27 to 29.
- **A window of 15 s** cost 28.0 mW against 27.6.
- **Letting every unsettled stake leave the window** kept its neighbours listening: 28.4 mW on the second day. One alone now stays in it.

## The window is crowded

It loses about 40% of the frames, and two mends follow from that.

- When all stakes gave their words for the map in it, a handheld showed as few as 4 of 22 stakes. Radios now stay on for those six rounds.
- Questions about silent neighbours collide, so four links can seem torn at once. Calm surveys of 63 stakes raised 7 false `cut` alarms in four runs of 200 rounds, and after such alarms a handheld showed 8 or 10 stakes of 22.
  A stake now first ranges such a link. That left 1 in four runs, and a handheld showed 16 to 24 on eight seeds, three of which still had one. A torn gap is named about four rounds later, and was barred within 30 on six seeds of six.

**Open.** In `season-small` the map does not come to rest. Its frames then jam the window, which loses 60%, and the usable share falls from 0.96 to 0.92.
Keeping the radios on while a stake draws the map restored 0.96, at 43 mW, and cost a calm survey 1 mW. It was not kept, since the allowance for that lasts ten hours.
A link that was already silent when its gap tore is my guess for the odd rim stake that is named only after 78 or 102 rounds. By arithmetic, over 80 listeners in one crowd would jam their appointments.

**Tests.** `tests/stake/schedule/test_windows.py`.

## What wakes a calm stake

On 63 stakes with collisions, from hour 3 on, a stake wakes 0.8 times a round: 0.39 for appointments, 0.18 over silent neighbours, and 0.13 for beats. GPS stakes wake for any frame.
Two thirds of the appointments are checks of all links, which lost heartbeats and neighbours' warnings set off every 40 rounds.

A trial ranged a quiet neighbour before asking after it, let an answer stand for eight heartbeats, warned only of two failing links, and let GPS stakes sleep through calm frames.
On four seeds the median fell from 26 mW to between 23.9 and 24.6, and the worst from 34 to between 27.5 and 29.8. Torn gaps were still barred within 25 rounds, in six of six.
The parts were not measured apart. It was not kept: it was not tried under other faults, and [gaps that frames cross](../crevasses/frames-beyond-ranging.md) may be found later with it.
