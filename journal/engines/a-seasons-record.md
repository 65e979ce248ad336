# A season's record

## Problem

The target is 20 GB for 20,000 stakes and 120 days, or 6 bytes a stake-round. `season-small` wrote 64, as its handheld wakes every stake in every round.
Five rows in six only carried the last estimate forward. They were also the dearest, since a fresh estimate lies on a grid and a carried one does not.

## Options

Bytes for each wake, on 224,000 rows from day 3 of `season-small` (seed 94101) that were written again each way.

| estimates | bytes | kept |
| --- | --- | --- |
| as they were | 53.0 | |
| each row group sorted by stake | 44.3 | yes |
| and carried lengths on a grid of 1 µm or 60 µm, with times on one of 4 ms | about 22 or 16 | no: every run would be redrawn, and the target still missed |
| no row for a carried estimate | 5.7 | yes |
| that, and sorted | **4.4** | |
| zstd at level 9 | 5% less | no: four times the CPU |

Traffic fell from 10.9 bytes a wake to 7.9 once its times were no longer split into byte streams, as a wake's rows all repeat one. It is now most of the record.
What is left of it is nearly all the random instant of each wake, which only a grid would shorten.

## What a row may leave out

The sim puts a row's `next_s` off to the end of the tenth round after its evidence, and writes none for a carried estimate until then. Hosts keep every row, since `ask` is audited against them.
So does a sim's first day, so that short runs are as they were.

- **My first draft hid slips.** It compared each estimate with the last that was written. An epoch that fell, or a region that shrank by less than the margins since, then passed.
  It now compares with the last that was made, and writes both if they differ with no new evidence.
- **A pause needs its rows.** `widening` judges the first row after one, so none is put off across a crash or a pause.
- **A vanished stake is shown about a round later.** The field tools allow for the record's longest sleep, which is now 11 rounds and was 10. In a survey where no stake ever slept, it is ten rounds later, as in any other.
  `lost` alarms are not affected.

**Test.** `tests/engines/sim/test_carried_rows.py` runs one survey both ways, through pauses, crashes and a silence.

## Projection

With a third of `season`'s stakes near its handheld, a stake-round should take 4.1 bytes of estimates, 4.1 of traffic and 0.8 of all else. That is **about 30 GB, from 120, so the target is still missed.** No run of that size was made.
