# Inputs that nothing checked

Entry: R45, R48, R50, D30, user-4, outside-14, public-34

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R49

**Found by** independent testers and readers (models). Each input was accepted, and then gave a wrong answer or a promise that could not be kept.

The refusals are in `field/fitness.py`, and apply when a run or a fleet begins. I first meant to put them where scenarios are loaded. But `import` and `stake --write` load a planted fleet's scenario, and a stored run must go on opening.

## `plan` assumed 3 m a day (R45)

| option | |
| --- | --- |
| `plan` needs `--velocity` or `--max-speed` | It would end the tutorial's first command and every program that follows it. Yet the bound is true there, since the plan's ice is still. |
| Take 50 m a day | Ranging, leases and bars all scale with the bound, so every first trial would be poor. |
| **`plan` marks such a scenario, and `provision` refuses it** | Chosen. The assumption does harm only on real ice. |

## Short rounds (R49)

I ran [the partition that broke `widening`](../faults/tightening-in-a-partition-with-short-rounds.md) on 12 seeds for each setting.

| round and budget | bytes a round | seeds that break it |
| --- | --- | --- |
| 5, 8, 12 and 16 s at 9,000 bytes an hour | 12 to 40 | none; 1 at 5 s in 0.10.0 |
| 60 s at 750 | 12 | 6 |
| 60 s at 1,200 | 20 | 4; 2 in 0.10.0 |
| 60 s at 1,800 | 30 | 2 |
| 60 s at 2,400, 3,200 and 4,500 | 40 to 75 | none |

So a scarce radio has the same fault as a short round, which nobody had listed. A round must pay for 40 bytes.
That is asked only of a scenario with a partition of over 30 rounds, since nothing else breaks, and scarce radios and quick trials are ordinary uses.
Any real fleet can be cut in two, so `provision` and `settings` always ask it. A fleet that is already planted on such a radio goes on, and its regions hold all the same.

## Rare fixes (R50)

Reach that [swings between fixes](../faults/recovery-is-still-missed.md) cannot stay within a quarter of its mean. A scenario with a fault that `recovery` would judge is refused if ice at the bound may move 2 m between two fixes, not counting one round.
A bound counts up to 50 m a day: my first rule had no such cap and took any fault, so it refused the emulator's tests, which state a huge one. So rounds of six hours with a fix in each pass, and so does a calm survey with a fix a day. The 2 m is a judgement: the known misses moved 6 to 7 m, and I did not measure just below the limit.

## The rest

| row | fault | fix |
| --- | --- | --- |
| R48 | [The likeliest usable share](a-forecast-without-a-range.md) was over 10 points too high in 15 of 150 plans. | `plan` prints only the range. |
| D30 | In a scenario's own outline, a lake without a label was ice. A waypoint that was mistyped by under 1 km passed. | New runs and fleets read outlines as `plan` does. `provision` refuses a stake over 100 m off the ice, unless it is a receiver, which may stand on the bank. |
| user-4 | Ice without elevations was called steep, and 8 of 70 stakes were planned in a void. | Stakes keep off all that routes keep off. The summary counts only measured slopes, and the maps say "or of unknown slope". |
| outside-14 | An alpha band was read as a velocity of 255 m a year. | It is no quantity, but a mask. GDAL applies it only to bytes, so the reader does. |
| public-34 | A second `--elevation` replaced the first in silence. | It is refused, with a way to join the tiles. |

**Tests.** `tests/field/test_fitness.py`, and `test_bands.py`, `test_keeping_off.py` and `test_forecast.py` in `tests/field/plan`.
