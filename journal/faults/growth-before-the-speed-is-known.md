# Growth before the ice's speed is known

Entry: new

It narrows R44, and does not settle it.

**Problem.** Receivers need 2 to 9 m of travel to [disprove the speed bound](ice-that-outruns-its-bound.md). A stake that a storm silenced before then grew by the stated bound, and half a survey left its regions.

**Design.** Once a stake has been without news for 18 rounds, it grows by the highest speed that its receivers' fixes left open, up to the 50 m a day of the fastest glaciers.

| option | |
| --- | --- |
| Grow every estimate by that speed | Handhelds and the office carry estimates for an hour or more, so their maps would close in every survey's first hours. Not built. |
| Take the speed that would have raised an alarm by now | That is about 9 m over the survey's age, or over 100 m a day at `frostmark`'s storm. Not built. |
| Each receiver sends its own highest speed | It costs a byte in every beacon. One receiver alone leaves about 30 m a day open at `frostmark`'s storm, so they must be pooled anyway. Not built. |
| **Undo the prior's shrinking of each beacon's velocity, and pool them** | Chosen. It sends nothing, and a calm run stays as it is. |

The journal had given up on the last, since a beacon's rounded deviation does not give the gain while that is small. But the data sheet and the time since the boot do give it, and the deviation then only bounds it.
A speed under 1.25 bounds counts as confirmed.

## The speed that is left open

These are metres a day, for 24 stakes with eight receivers, as the median of three seeds. They were measured at 2.5 deviations.

| ice and bound | GPS | hour 1 | 2 | 3 | 4 | 6 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14 and 25, as `frostmark` | default | 49 | 25 | 25 | 25 | 25 | 25 |
| 14 and 25 | as `frostmark-field` | 50 | 37 | 25 | 25 | 25 | 25 |
| 1 and 3 | default | 45 | 13 | 7 | 5 | 3 | 3 |
| 1 and 3 | with slow errors | 50 | 27 | 16 | 13 | 8 | 5 |
| 14 and 3 | with slow errors | 50 | 36 | 27 | 23 | 33 | 32 |

`frostmark`'s storm begins at hour 2, so it costs that nothing. At 2.5 deviations it would have cost `frostmark-field` 2 to 3 points by estimate, so the rule takes 1.65, which holds 95% on that side.
I did not run either at full size.

## Results

24 stakes with six receivers that have slow errors are told 3 m a day. Half are silenced for 12 hours. Each cell is one fresh seed, and gives the worst coverage before and after.

| ice, m a day | storm from hour 1 | hour 3 | hour 5 |
| --- | --- | --- | --- |
| 5 | 1.0, 1.0 | 0.83, 1.0 | 1.0, 1.0 |
| 8 | 0.54, 0.88 | 0.50, 0.96 | 0.46, 0.88 |
| 14 | 0.50, 1.0 | 0.50, 1.0 | 1.0, 1.0 |
| 40 | 0.46, 0.46 | 0.71, 0.71 | 0.92, 0.92 |

So 8 of the 12 broke `honest` before, and 4 do now. On sound ice of 1 m a day, that storm's open share falls from 0.91 to 0.58 if it begins at hour 1, from 0.96 to 0.80 at hour 3, by 0.005 at hour 6, and not at all at hour 12.
A short storm costs little, since the first metre of growth is slack: `demo`, whose storm of 15 rounds begins at round 45, lost 0.003 to all of these changes together.

## Still open

- The two misses at 8 m a day are three stakes for a round or two as the storm ends. Those at 40 are stakes whose last fresh region already lagged by 3 m. In both the receivers' tracks believe the bound until it is disproved.
  An allowance for that in fresh regions would delay every first map.
- A stake that is switched off leaves a last estimate which grows by the stated bound. With half of them off at 14 m a day, coverage fell to 0.50 as before.

**What failed.** I added the growth that the first 18 rounds had missed. That took one run at 40 m a day from 0.46 to 0.67, mended none, and cost the early storms 3 points. It is left out.

**Tests.** `before_the_fixes_have_shown`, `a_silent_stake_outgrows_the_bound`, and the expected failure `switched_off_before_the_fixes`.
