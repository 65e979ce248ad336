# Limits of any design, and what holds in their place

Entry: X2, X3, X6, X7, X8, X9, X10, X11, X12

Each of these had an expected failure that asked for the impossible, or no test. Such a test guards nothing: it goes on failing however much worse the product gets. Each now has a passing test of what can be promised.

| row | why no design can | what is tested |
| --- | --- | --- |
| X2 | `recovery` compares the median error of two windows. Neighbours share most of their error, which comes from a few noisy fixes, so that median wanders without any fault. By an earlier measurement an ideal central observer misses in about 2% of runs. | `test_a_plain_partition_leaves_no_more_error_than_its_twin_has`: the scar is under 0.1 m, and the other promises hold. |
| X3 | Between fixes the whole survey may move unseen, so an honest reach r grows by some s a round. Over ten rounds its mean is r + 4.5 s and its last value r + 9 s. That is within 25% only if r ≥ 13.5 s, so only a region that is wider than it need be could pass. | `test_reach_that_swings_between_rare_fixes_comes_back_with_each_fix`: the mean over each period between fixes stays within 25%. |
| X6 | A stake that is carried out of earshot alone, and one in a storm, both get no frame, range or fix. | `test_a_lone_stake_that_is_carried_off...`: all outputs of the two histories are equal. Its age counts on, and its neighbours name it `lost`. |
| X7 | Six links that are blocked alike give the ranges of six clear links to a district further off. By the data sheet the first has odds of 0.05⁶, so no 95% region need hold it. | `test_a_district_whose_few_links_are_all_blocked...`: the rest stays open, and the district misses by no more than the blocked paths add. |
| X8 | Until a field log has a new row, a restart and a replanting give the same inputs. | `test_no_stake_can_tell_a_restart_from_a_move...` compares the two records. `test_restarted_stakes_open_again_with_the_logs_next_rows`. |
| X9 | When every copy is destroyed, the disks that are left hold what they would if it had never existed. More copies only move the bound. | `test_a_lost_stakes_readings_outlive_a_wipe_that_stops_short...` on both sides of the bound, and `test_a_key_outlives_all_but_one_of_the_homes...`. |
| X10 | An empty disk and a clock at zero are [a first boot](../clocks/lost-disk-and-wrong-clock.md). A clock that is set back during a downtime is [a shorter downtime](../clocks/age-after-a-hidden-step.md). | `test_the_loss_of_both_disk_and_clock_leaves_regions_honest...` and `test_a_downtime_that_the_clock_hides_gives_the_age_of_the_short_one...`. |
| X11 | At 70% loss a round trip works 9 times in 100, and thirty fail together 6 times in 100. More tries lower that, but no number that a budget pays for makes it zero. | `test_at_70_percent_loss_submissions...`: at most 12 of 200 are late, all are acknowledged within 150 rounds, and none is used before. |
| X12 | Without a secret, whoever knows the settings can make a true sender's bytes. A spur's only receiver that states its mirror image says what it would if the spur lay on that side. | `test_it_takes_a_secret...`. `test_a_spurs_only_beacon_cannot_turn_the_glacier...` shows that both layouts have the same links, and that the glacier keeps its places. |

## Not limits of every design

These keep their expected failures.

- **The head start of the budget** is taken twice if disk and clock are both lost. [Only dropping it would mend that](../clocks/lost-disk-and-wrong-clock.md), at 0.06 of a short run's open share.
- **A step back just over the downtime.** A stake that writes its time every L rounds has the same disk wherever in those L it crashed. Every write to its disk is synced, so L = 1 triples the syncs. It would only move the edge of X10 by 20 rounds.
- **Regions that tighten in a partition with rounds of 5 s** do so on 7 of 12 seeds. A frame with a beacon costs about four such rounds' bytes, so some seven hops in, no design has word of the cut by round 30. A design could refuse such rounds, though they map well.
