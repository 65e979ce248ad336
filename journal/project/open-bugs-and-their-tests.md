# Open bugs, and their tests

**Problem.** The README had about 70 known issues. They mixed bugs, limits, intended refusals and missed targets, so the worst were hard to find. Many had no test, and some were no longer true.

**Rule.** Whatever can lose a reading, mislead or leave a hazard clear, and a better design could avoid, is a bug. A test for every claim was the other option; most of those tests would have been whole surveys that ask for a target.
New tests are in `tests/open_bugs/`. Each asserts what still holds, and only then expects the failure, strictly. Marks that rest on one draw stay lenient, since any change to a stake's traffic is a new draw.

## The README's lines

Names are shortened to a part that `pytest -k` finds.

| bug | test |
| --- | --- |
| a late refill | `though_its_link_has_got_worse` |
| slow crevasses | `a_short_slow_crevasse_is_found` |
| a gap during an outage | `during_a_months_outage` |
| a bar follows short moves | `set_back_by_2_m` |
| the office's lease | `though_its_news_is_held_up` |
| a new handheld after a wipe | `whose_district_was_wiped` |
| a late `cut` | `cannot_be_ranged_is_cut_within` |
| a shared offset on thin ground | `mislead_nobody_on_thin_ground` |
| a small shared offset | `an_offset_of_a_few_metres` |
| late `moved` | `on_few_links_is_named` |
| a clock that is set back | `two_rounds_longer_than_the_downtime`, `budget_outlasts_the_loss_of_both` |
| a recorded frame | `is_not_taken_a_day_later` |
| unnamed surveys | `another_ranging_address` |
| `plan` is too hopeful | `foresees_its_stakes_own_share` |
| a host without its folder | `lost_its_folder_leaves_a_flat_stake`, `a_replacement_repeats_no_row` |
| `recovery` | `test_recovery_misses`, `of_instruments_too`, `weathered_only_by_widening`, `regain_their_accuracy`, `with_live_altimeters_such_ground`, `recovers_in_time`, `a_day_off_come_to_agree` |
| short rounds in a partition | `partition_with_short_rounds` |
| false alarms | `a_storm_names_no_stake`, `its_old_neighbours_lost`, `peers_were_moved_together`, `seldom_raises_the_whole_detector`, `at_the_edge_leave_no_gap`, `raise_no_opening`, `1_m_from_the_old` |
| a false `cut` | `on_batteries_raises_no_cut` |
| a field of crevasses | `a_field_of_crevasses_is_found` |
| few receivers | `no_more_doubt_than_many`, `on_one_link_still_counts`, `when_ranges_end`, `the_real_mesh` |
| shear, surges and slips | `with_hourly_rounds`, `after_their_ice_slipped`, `a_frozen_receiver_is_named`, `dies_before_a_surge`, `widens_too_and_reopens` |
| slow reopening | `the_restart_at_a_change`, `with_a_tight_net`, `outlives_two_wipes`, `restart_with_one_wrong_time`, `whole_turns_of_the_ticks` |
| radios that come right | `wrong_from_the_start_and_came_right` |
| scarce radios | `on_800_bytes_an_hour`, `an_unusual_data_sheet`, `five_bytes_a_round`, `short_of_bytes_keeps`, `budget_is_lean` |
| loose lobes | `a_ridge_keeps_both_images` |
| a handheld beside a gap | `a_hectare_is_clear_beside`, `a_gap_that_ends_all_ranging` |
| a handheld among sleeping stakes | `from_sleeping_stakes_within_ten` |
| memory | `under_four_mib` |

Two were worse than the README said. With 6 of 8 receivers 4.5 m off along a strip of 40 stakes, coverage fell to between 12 and 40% on 3 of 4 seeds; on 20 stakes in a block it held on all 12.
An obstacle of 4.5 m at a neck of five left usable stakes outside their regions on 17 of 30 seeds, where a mix of sizes had given 4 of 60. That has since been fixed.

One could not be shown. The doubt about [a silent receiver beside a move](../receivers/moved-with-silent-receivers.md) is kept only in memory. But in 8 restarts of that case no stake left its region, and in 12 on the bench one stake did, once.

## No longer true

| claim | evidence |
| --- | --- |
| Twins of 35 address bits fold the map | Fixed. A scenario knows every id, so it refuses twins within five radio ranges. Refusing all twins would stop 0.6% of surveys of 20,000 for nothing. `plan`'s ids have none, up to 200,000. Stakes' files that are written by hand are not checked. |
| An unreadable sector in `parts/` or `journal/` stops a host | Fixed: both are read round it. Such a journal always counts as damaged, or one that fits in the bad sector would pass for empty, and be deleted. |
| A handheld warns only once | Fixed: it warns again at 25 and 10 m. |
| Radios that turn 3 m short miss `recovery`; rounds of 20 minutes blank a handheld; a gap that closed during a wipe stays barred | Each test passes, and so do three fresh seeds. Their marks are gone. |
| A spur sends too many poses; bars cover a sparse survey | Their tests pass, and their marks are gone. No fresh seeds were run. |

## Moved to the limits

These add to [the earlier arguments](limits-of-any-design.md).

| limit | the two histories, or the arithmetic |
| --- | --- |
| New keys wait for a host | It is dead, or it is cut off with a grant that the rebooted hosts' old disks lack. The others hear the same. |
| A list of 0.8.0 | Two seasons with the same ids can write the same bytes, and both must still open. |
| A gap that silences its far bank | In a storm the near bank hears the same nothing. Only closing every silent district would bar it, and ground is meant to stay usable in a storm. |
| Stakes that are set back to where the old speed would have had them | Ice that kept its speed, with no crew, gives the same places. Only a bar that never shrinks after any outage would hold both. |
| No `x, y`, and never heard | Nothing in the inputs depends on where it stands. |
| A death in sleep | A living stake sends nothing until its wake either. |
| A usable stake outside its region, on a handheld | Nobody but the truth knows which 5% those are. |
| A replanted group | A slab that slid moves the same stakes by the same vector. |
| A traverse bends | Its stakes share one error without a bound, so wider regions only lower the odds. |
| A partition without GPS closes | A group that was carried off hears the same, and must not keep its place. |

Refusals and closures for want of evidence went to their subjects' pages, and missed targets to the benchmarks.

## The testers' scripts

An independent tester (a model) replayed all 90 on commit 8da9378b. These did not exit with 0.

| script | why | covered by |
| --- | --- | --- |
| core-4, device-3 | They carry a region forward without `slack_m`. `check` finds that core-4 keeps `widening`, in 4 runs as processes and 8 in the sim. device-3's regions grow by the tenth of the bound that is due. | `record/promises/test_widening.py`, `read_before_a_pause` |
| device-6 | It looks for a place, which a survey's only stake no longer has. Its status treats all five sentences rightly. | `device/test_devices.py` |
| public-13, public-15, public-21 | They patch the emulator, and tell the stakes nothing of `survey`, `answer_bytes` or `shared_sigma_m`. | `test_two_surveys`, `keep_the_budget_with_their_answers`, `an_error_that_all_receivers_share` |
| public-20 | An open bug. Nothing is listed, but stakes raise a false `opening`. | `raise_no_opening` |
| page-2 | The crevasse's interval holds on all five days. On one of them the script also picks up another line near by, which is listed as `closed`. | `added_up_over_the_stakes_old_holes` |
| stress-3 | The limit on new keys: two dead hosts are not retired, and others have lost their disks. | `replaced_beside_two_dead_ones` |
