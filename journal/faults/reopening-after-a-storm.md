# Reopening after a storm

**Problem.** After `frostmark`'s storm its stakes stayed closed for 15 rounds on average, which cost 0.006 of the open share. Their median error was 1.2 m, and 90% were within 0.37 of their regions.

**How I knew.** I kept checkpoints of two `frostmark-district` runs from just before the storm's end, resumed them, and logged every stake's error budget and beacons. There were three causes.

1. [The storm passed for a cut.](a-storm-passed-for-a-cut.md)
2. **A jolt that never was.** Stakes that were cut off pass on the largest jump of any range, and hold 0.45 of it as a deviation for 45 rounds. That was 2.4 to 3.3 m, though no link had changed by 1.1 m.
   All 358 larger jumps were in strain nets, where a new peer had taken an absent one's slot, and its range was compared with the old peer's. One net thus kept the whole storm wide. Now a new peer has no former range.
3. **News that crawled.** Five rounds after the storm, a stake had fresh news of one of its six anchors on average. It refuses beacons until it has ranged, which takes a round or two, and by then its neighbours had heard three copies and fallen silent.
   The rest queued behind range lists and patches, with the budget spent. Now a beacon that ends a gap of 50 rounds goes first, and once more.

| seeds 1 and 2 | before | all three mended |
| --- | --- | --- |
| anchors with fresh news after 5 rounds, seed 2 (the third cause) | 1.3 | 3.1 |
| the slip's variance after 15 rounds, seed 2 (mostly the second) | 1.07 m² | 0.13 m² |
| usable after 9 rounds, seed 2 | 0.19 | 0.70 |
| rounds to reopen | about 30, and over 30 | 9 and 14 |

The checkpoints already held the false cut, so the second column has that monitor switched off. Whole runs of seeds 3 and 4 reopened in 8 and 14 rounds, and in 8 and 16 with the wider allowance for a slip and that hour's other changes.
I did not run each mend by itself. The first two rows separate them as far as the terms do.

**Not on slow ice.** At first any gap of 50 rounds counted, and `test_censoring_resumes_after_a_storm_on_slow_ice` later failed at 1.29 times the calm bytes, against 1.25.
On seeds 1 to 6 the ratio was 1.10 to 1.33 with the hurry, three over the limit, and 1.11 to 1.24 without. No link falls overdue in such a storm, so no beacon is refused. The ice must now be able to move 0.8 m in the gap.

**The floor.** A receiver's first fix after a gap may be a frozen one, so it is doubted until the second, ten rounds later. Word of that takes three more. So deep in a storm the floor is about 13 rounds.
Counting that doubt as a bound of 2.5 deviations would gain about 0.0004, by estimate, and leave nothing for receivers that all froze. I left it.

**Safety.** `storm-and-surge` needs 0.46 and 0.52. Two fresh districts whose storm hid a surge to the bound need 0.89 and 0.70. The faster news did uncover [faults in the allowance for a slip](a-timer-ended-a-slip.md#the-fade-was-a-timer-too).

**Tests.** `test_a_range_jumps_only_against_the_same_peers_former_one`, and `test_news_that_ends_a_long_gap_goes_first_and_is_not_left_to_others`.
