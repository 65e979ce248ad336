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

## The arguments for today's list

An independent reader (a model) checked the table above against the rule that a design may refuse, or close the ground. Several entries failed, and ten had no argument. A second such reader checked the new list, rejected two more and narrowed four. These are the ones that are left.
Each names two histories with the same inputs. Closing the ground in the harmless one would close it in ordinary use, or against the brief.

| limit | the two histories |
| --- | --- |
| a reading and all its disks | X9 above. |
| a key and snapshots of all hosts | The key was granted after the snapshots, or never. Every disk is the same, and refusing would refuse all keys after any reboot of all. |
| no deadline under every loss | With any loss, every frame of a finite budget may be lost. Acknowledging anyway would break `durable`. |
| a key waits for a host | The host is dead and granted nothing, or it holds the only record of a grant. The others hear and hold the same. Which keys that covers is the design's choice (K143). |
| a gap before a range | Until then a gap changes no input. How long ground stays clear without a range is the design's choice. |
| a dead stake | Before it is due, a living one sends nothing either. The length of a sleep is the design's choice. |
| news to a handheld | Until a frame has crossed each hop, the handheld has the inputs of a calm survey. |
| which stakes are outside | If the inputs showed it, the stake would move its region. |
| a replanted group | A slab that slid moves the same stakes by the same vector. |
| one miss in twenty | That is what the contract asks of a region. Neighbours are placed from the same fixes. |
| an offset of all receivers | The survey lies that far off, with sound receivers. Every fix and range is the same. |
| a stake that is carried off | X6 above. The brief has a stake in a storm widen at the speed bound. |
| a partition without GPS | It was carried off as one, or was not. Its ranges are the same. The limit is the closure. |
| a restart with a field log | X8 above. The limit is the closure. |

## Not limits of every design

These went back to the README's known issues.

| row | why |
| --- | --- |
| X2 | Some misses are unavoidable for an estimator that follows its evidence, but the rate of 1 in 50 is this one's. |
| X3 | A design could refuse such rare fixes, or keep the widest region throughout. |
| X7 | Ground on so few links could close. |
| X10's downtime | An age can err on the old side, as it now does. |
| X11's rate | One late submission in 30 to 60, at 70% loss, is this design's figure. |
| X12 | Real stakes can require a secret. |
| a falling epoch | A constant one would keep the contract. |
| damage to every copy of a log | A count on other hosts would show whether anything is missing. |
| ice that sinks | A design could require live altimeters. |
| a field log's gaps | Ground could close between rows that are far apart. |
| the budget's head start | [Dropping it would mend that](../clocks/lost-disk-and-wrong-clock.md), at 0.06 of a short run's open share. |
| regions that tighten with rounds of 5 s | It happened on 7 of 12 seeds. A frame with a beacon costs about four such rounds' bytes, so some seven hops in, no design has word of the cut by round 30. But a design could refuse such rounds. |
