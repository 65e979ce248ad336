# A test passes receivers only if it could have failed them

Entry: new

**Problem.** On thin ground, four of six unproven receivers were 16 m off alike, and a few stakes were usable and 14 m off. Of six draws of that survey, three misled and two broke `honest`.
[The first look](regions-hold-what-no-test-has-excluded.md#a-redraw-showed-that-it-is-still-open) mended one draw and left the others untraced.

## Causes

A stake held 20 m if two of its baselines had a deviation of over 4.5 m along their length, until a settled mesh fitted the fixes. Both tests passed for the lack of a finding, and neither asked whether it could have made one.

1. **A baseline's length is not the test's power.** An offset between two groups can pass for a turn, and a thin baseline is many times vaguer across than along. The stakes that misled had lengths good to 3 or 4 m, but the offset between their worst two groups had a deviation of 5 to 19 m.
2. **Nobody looked at those baselines.** Only receivers test for an offset, and theirs are twice as long as those of a stake in the middle. Some stakes opened though their own baselines showed the offset with a χ² of 21.
3. **A stake that lacked one baseline never asked its mesh,** since it was neither held nor tested. In draw 2 that mesh had a χ² of 35.
4. **A mesh cleared receivers that it did not hold.** On the fresh seed 47 it held three wrong receivers and one sound one, and fitted them with a χ² of 10. The survey opened in round 78, and 173 stake-rounds misled.
5. **A mesh keeps much of the fixes' error,** since it began on them. On the fresh seed 63 it showed 3 m of the 16 in round 33, and 5.7 m in round 75.

## One test for both

`raim.split_log_odds` gives how much likelier the fixes are with an offset of a given size between two groups than with none. It averages over the groups, the headings and both hands. A receiver that the figure lacks may be of either group.
The odds are low only if the figure would have shown the offset and has not. As with any likelihood ratio, a true offset gives odds under 1 in 100 at most one time in 100, as far as the figure's stated errors are true.

Baselines must make 15 m that unlikely, and a mesh half of it. That replaces the count of vague baselines and the count of loose ties.

To choose the statistic, I ran 32 surveys with the hold off and kept every stake's figure. Five had stakes that misled, and 13 were sound.

| statistic of a stake's baselines | least among the stakes that misled | 95th percentile of the 12 sound surveys with eight neighbours or more |
| --- | --- | --- |
| deviation of the worst two groups' offset | 4.7 m | 3.7 to 15.8 m |
| that of the median two groups | 2.9 m | 1.6 to 4.0 m |
| log₁₀ odds, with a Gaussian offset of 14 m on each axis | −1.1 | −1.9 to −1.1 |
| **log₁₀ odds of an offset of 14 m** (15 in the stake) | −1.3 | −4.9 to −1.8 |

Only the last leaves a gap. A Gaussian offset may be small, so sharp baselines gain little against it.

| size that a mesh must exclude | least log₁₀ odds on seeds 47 and 63 | median in five sound surveys |
| --- | --- | --- |
| 15 m, with only the receivers that it holds | −5.1 on seed 47 | |
| 15 m | −2.6 | −13 to −6 |
| 15 m, with each tie as loose as it says | −2.3 | the same |
| 10 m | −0.8 | −6.5 to −4.0 |
| **7.5 m** | −0.2 | −4.0 to −3.1 |

I guessed that fast ice had pulled the mesh of seed 47 to the fixes, but at 20 m a day that pull is 0.2% a round. The χ² alone cannot decide, since two sound surveys of five also had 10. The chosen test keeps those two closed as well, with odds of −0.2 and −1.6.

## On fresh seeds

These surveys were run once, after the last change. They have 130 stakes and six unproven receivers unless stated, on ice of 1 or 20 m a day. The code from before is 47a19408.

| survey | before | after |
| --- | --- | --- |
| six neighbours, four receivers 12 or 16 m off, 95 rounds (seeds 101 to 110) | 2 of 10 break `honest`, with 84 and 27 misleading stake-rounds | none misleads, and coverage stays 100% |
| seven neighbours, 7 m off, 60 rounds (123) | coverage falls to 45% | 98% |
| six neighbours, sound, 105 rounds (131 to 134): open share | 0.21, 0.19, 0.11, 0.34 | 0.19, 0.18, 0.08, 0.37 |
| the usual spacing, and seven neighbours, sound, 95 rounds (121, 122) | 0.86, 0.73 | 0.86, 0.71 |
| 900 stakes at the usual spacing with seven receivers, sound, 95 rounds (91) | 0.53, and 99% usable at the end | 0.45, and 94% |

Ten surveys are weak evidence, since the two earlier forms of this change each failed on one fresh seed of six to ten.

The test's own survey misled in none of eight draws, after the change to the baselines' test.

**Cost.** Sound thin ground stays closed until its receivers are marked if its mesh cannot exclude the offset, as when a receiver hangs on one link. That was so in 3 of 12 such surveys, of which one was closed before too.
Among the 900 stakes, 27% now wait for their mesh, and the last of them opens near round 100. The small surveys on which I chose the odds had shown 5% or less, so I saw that only afterwards.
Such a stake's own baselines are vague though the receivers' may be sharp. If a beacon said how much its receiver's test had excluded, they need not wait. That takes a bit which the beacon does not have.

**What is left.** An offset of under 15 m can pass more often, and a mesh that hides over half of one can still pass it. That is in [the limits](../../docs/limits.md). Large surveys with a true offset were not run.

**Tests.** `on_fast_and_thin_ground[4]` and both cases of `clears_no_offset` in `test_shared_offsets.py`, and `baselines_seldom_pass_a_shared_offset` in `test_raim.py`.
