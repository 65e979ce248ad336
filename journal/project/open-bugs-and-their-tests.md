# Open bugs, and their tests

**Problem.** The README had about 70 known issues. They mixed bugs, limits, intended refusals and missed targets, so the worst were hard to find. Many had no test, and some were no longer true.

**Rule.** Whatever can lose a reading, mislead or leave a hazard clear, and a better design could avoid, is a bug. A design that refuses, or closes the ground, counts.
The list of 0.9.0 left out over twenty faults that were not fixed, and called others limits. An independent tester (a model) found that, and they are back.
New tests are in `tests/open_bugs/`. Each asserts what still holds, and only then expects the failure, strictly. Most force their trigger, so that a new draw does not flip them.

## The open bugs and their tests

Names are shortened to a part that `pytest -k` finds. Where a bug has several parts, its test shows the worst, and the last column names what it leaves out.

| row | bug | test | not shown |
| --- | --- | --- | --- |
| K110's rest | a drive that spoils more, under `run` | `test_copies` | |
| K101's rest | a late refill of all neighbours | `though_its_links_have_got_worse` | |
| new | a late submission behind refills; slow reopening after a wipe | `a_flood_of_submissions_is_refused`, `a_pile_on_fast_ice`, both in `rates.toml` | |
| K4 | gaps in ice that shrinks | `between_them_shrinks_as_much` | 1 to 2 m in rough ice |
| K6's rest | a late `cut` at 80% loss, or on batteries | none | |
| K8's, K111's rest | the office's lease far from a gateway | none | |
| K146's rest | the office closes | `no_map_of_real_stakes`, `goes_by_a_longer_range_again` | |
| K11, K12's rest | a slow or slipping crack, on a handheld without the office's bars | none | |
| K14's rest | a running move on batteries that collide | `are_off_the_map_as_soon` | two or three rounds on mains |
| new | a wipe just after a gap, a day later and without the office's bars | `a_running_handheld_keeps_a_gap` | |
| new | a gap before the first fix | `without_places_drew` | the central map |
| K13 | restarts behind an outage | none | |
| H17 | blocked paths turn a thin corner | `a_corner_that_blocked_paths_have_turned` | |
| K16 to K19's rest | offsets of receivers that [no mark has proven](../receivers/marks.md), or of under 4 m | `until_sound_receivers_are_heard` | all but a late sound receiver |
| K20's rest | under ten stakes on few links | none | |
| known-202's rest | ice outruns its bound before the fixes show it | `switched_off_before_the_fixes` | stakes that lag while they run |
| new | sound ground closes in an outage of GPS | `though_an_outage_of_gps_goes_on` | |
| new | a narrow gap closes stakes | `carries_receivers_along` | |
| K23 | late `moved` | `on_few_links_is_named` | |
| new | first lobes on a very scarce radio | none, since every change to the traffic moved it to another draw of `small frames and budget` | |
| new | a restart in the first hour repays too long | `closes_the_ground_for_20_rounds_at_most` | |
| P94 | an age that errs old | `not_much_too_old` | |
| new | a falling epoch | `test_lost_disk_and_clock` | |
| K27's rest | false crevasses at brinks, at surges' edges and behind groups at the edge | none | |
| K24 | no `lost` for five that vanish together | none | |
| K124 | a host without its folder | `a_replacement_repeats_no_row` | |
| K127's rest | a mistyped position on the ice | none | |
| X11 | late acknowledgements | `at_70_percent_loss_submissions` | |
| K33, K133 | a stolen secret | `though_its_only_beacon_lies` | |
| K35, K136 | nothing is encrypted | `a_listener_cannot_read` | unauthenticated ranging |
| K29 | a season's storm | none | |
| K129's rest | a log's three copies only grow | `a_collection_frees_room` | |
| K130's rest | an I/O error as disks are copied | none | |
| K37, K39, K40, K41 | `recovery` | `test_recovery_misses`, `of_instruments_too`, `with_live_altimeters_such_ground`, `flat_batteries_and_ages_that_err_old` | |
| K38, K141 | `recovery` at full size | none | |
| K46 | a field of crevasses | `a_field_of_crevasses_is_found` | |
| K139 | batteries miss the season | `would_last_a_season` | |
| K140 | a gateway's capacity | none | |
| K47, K142 | missed targets | `under_four_mib` | all but memory |
| new | [bytes after a storm](../faults/bytes-in-the-second-hour-after-a-storm.md) | none | its test passes since a redraw |
| K42 | a block that slipped | `widens_too_and_reopens` | |
| K48 | a moving handheld | `on_a_snowmobile` | |
| K49, K50 | a handheld shows little | `a_hectare_is_clear_beside`, `a_gap_that_ends_all_ranging` | |
| new | a gap passes for speed, through a restart | `whose_district_was_wiped` | |
| new | a closed gap stays barred | `closed_while_its_banks_were_wiped` | |
| K51, K151 | handhelds and inspections; stored outlines | none | |
| K52 | false `opening` | `seldom_raises_the_whole_detector`, `at_the_edge_leave_no_gap`, `raise_no_opening` | |
| K53's rest | false `cut` | none | |
| K54 | false `lost` | `a_storm_names_no_stake` | |
| new | stakes that are moved to the edges close a small survey | `the_old_range_list_of_a_stake` | |
| K55 | false `moved` | `peers_are_moved_while_running` | |
| K56 | few receivers | `no_more_doubt_than_many`, `on_one_link_still_counts`, `when_ranges_end`, `the_real_mesh` | |
| K58 | heavy loss closes ground | `keeps_its_place_at_90_percent_loss` | a storm's district |
| K61 | shear and surges | `after_their_ice_slipped`, `a_frozen_receiver_is_named`, `dies_before_a_surge` | hourly rounds, whose case passes since a redraw |
| K59, K145 | slow reopening | `with_a_tight_net` | a change of settings, whose case passes since a redraw |
| K60 | radios that come right | `wrong_from_the_start_and_came_right` | |
| K62 | scarce radios | `on_800_bytes_an_hour`, `an_unusual_data_sheet`, `short_of_bytes_keeps`, `budget_is_lean` | |
| K63 | loose lobes | `a_ridge_keeps_both_images` | |
| new | keys wait after a `chmod` of stopped hosts | `after_a_chmod_and_a_reboot_of_all` | |
| new | no places after a lone host restarts | `one_off_field_log` | |
| K143 | all keys wait | `one_host_of_twelve_does_not_survive` | 1,000 hosts |
| K144, K147 | refusals that never end | `a_record_opens_again`, `no_doubt_after_two_machines`, `a_folder_that_was_restored` | `acks/` of 0.9.0 |
| K148, K150 | late submissions | `six_submissions_in_20_rounds` | an overloaded host |

## Cases that did not show their bug

| row | tried | result |
| --- | --- | --- |
| K12 | a crack that slips six times as fast as it opens, among 48 stakes 58 m apart | all of it was barred within an hour of the first alarm |
| K12 | fifteen times as fast, 60 m apart | all of it was barred at once, half an hour after the first alarm. At 56 m, [one seed of 23 is late](../handhelds/a-suspicion-that-came-too-early.md), and is now the test |
| K13 | one stake wiped and silenced in a colliding crowd of 81 | safe, since the handheld showed under 2% of the crowd |
| K13 | a third of a strip wiped and silenced behind 85% loss | safe on 4 seeds |
| K19 | one of four receivers 5 m off, along a turn of the survey | coverage of 100% on 8 seeds |
| K19 | one of three or four, 4 or 7 m off, among 12 stakes | coverage of 100% in 12 runs; with three, nearly all stay closed |
| K20 | an outlying receiver whose radio reads 5 m long | coverage of 100% on 4 seeds |
| K112 | a crevasse of 10 cm a day among 24 stakes | the office listed it no later than the full record |

## Strict marks

An independent tester (a model) found that 29 of 64 marks were lenient and 21 excused any exception, and that seven marked cases passed. All are now strict, and excuse only a failed assertion.
Six cases that passed lost their marks, though no fix was aimed at them. Many rest on one draw: `a_day_off_come_to_agree` and `weathered_only_by_widening[silence]` each flipped between two builds.
So after a redraw, a case that passes loses its mark, and one that fails is traced. The marks of the two long tests were made strict without a run.

## In 0.9.0

Two were worse than the README said. With 6 of 8 receivers 4.5 m off along a strip of 40 stakes, coverage fell to between 12 and 40% on 3 of 4 seeds; on 20 stakes in a block it held on all 12.
An obstacle of 4.5 m at a neck of five left usable stakes outside their regions on 17 of 30 seeds, where a mix of sizes had given 4 of 60. That has since been fixed.

One could not be shown, and has since been fixed. The doubt about [a silent receiver beside a move](../receivers/moved-with-silent-receivers.md) was kept only in memory. But in 8 restarts of that case no stake left its region, and in 12 on the bench one stake did, once.

## No longer true

| claim | evidence |
| --- | --- |
| Twins of 35 address bits fold the map | Fixed. A scenario knows every id, so it refuses twins within five radio ranges. Refusing all twins would stop 0.6% of surveys of 20,000 for nothing. `plan`'s ids have none, up to 200,000. Stakes' files that are written by hand are not checked. |
| An unreadable sector in `parts/` or `journal/` stops a host | Fixed: both are read round it. Such a journal always counts as damaged, or one that fits in the bad sector would pass for empty, and be deleted. |
| A handheld warns only once | Fixed: it warns again at 25 and 10 m. |
| Radios that turn 3 m short miss `recovery`; rounds of 20 minutes blank a handheld; a gap that closed during a wipe stays barred | Each test passes, and so do three fresh seeds. Their marks are gone. |
| A spur sends too many poses; bars cover a sparse survey | Their tests pass, and their marks are gone. No fresh seeds were run. |

## Moved to the limits

These add to [the earlier arguments](limits-of-any-design.md). Five were wrong, since a design could refuse or close the ground: the list of 0.8.0 and the silenced bank, which are now fixed, and the stakes that are set back, the unheard stake and the traverse, which are open bugs again.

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
