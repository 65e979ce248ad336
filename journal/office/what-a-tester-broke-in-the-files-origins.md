# What a tester broke in the fixes of files' origins

Entry: new

**Found by** an independent tester (a model), who read the fixes of offices' hazards, handhelds' files and upgraded fleets, and ran the real programs. Each row is a fault of those fixes, or a case that they missed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A file that was written 40 minutes after the last import took a never-heard stake's bar off a handheld, which then showed that place as clear in 30 of 30 looks. | Such a bar was passed on only amid ground that the office vouched for, and an idle office vouches for none. | It goes by the ground at the newest news. It is also passed on once four in five of the stake's planned neighbours have ever been heard, which no silence undoes. | `test_an_idle_offices_file_still_bars_a_stake_that_was_never_heard` |
| `#0.12+ needs_office = true` was silently off. | The handheld read its file by a call of its own. | `read_device_file` reads every device's file. | `test_it_reads_the_keys_that_its_first_install_takes_for_comments` |
| After one file from a laptop on which a hazard was withdrawn, a handheld dropped that hazard from every later file of the office. | It kept withdrawals for good. | A hazard stands if the loaded file has it. | `test_only_its_withdrawal_ends_a_recorded_hazard` |
| A withdrawal in a simulated office that was given `--take-over` ended the real office's hazard. | Both used the fleet's one claim and store. | Simulated offices have their own. | `test_a_simulated_office_that_takes_over_touches_neither_the_fleets_office_nor_its_hazards` |
| 34 simulated readings joined 18 from crews' lists, and the folder then refused its gateways. | A list does not say that it is real, and unknown was taken for empty. | A folder that has readings of unknown origin takes nothing simulated. | `test_an_office_that_has_only_a_crews_readings_takes_no_simulated_ones` |
| `stake --write` with an office's copy of the scenario stored numbers in it, and spoiled the office. | It wrote to whichever table it was given. | It refuses. | `test_no_stakes_file_is_written_by_changing_an_offices_copy_of_the_scenario` |
| The points of a MultiPoint were joined by closed lines. | They passed for a track's segments. | Only lines are joined. | `test_features_that_were_drawn_apart_and_exported_borders_stay_apart` |

**Cost.** An old file that is loaded after a withdrawal brings that hazard back until the newest is loaded again. The test of withdrawals had asserted the opposite, which was the fault.

**Leads that nobody has tried.** A KML MultiTrack stays open across a break of over 100 m. An office of 0.11.0 does not say how fast its clocks run, so a slow clock is caught only after its next import from a gateway.
A simulated `ground.json` of 0.11.0 with the fleet's start passes as real. Another survey's office, with an edited scenario, gives its hazards to this one. A handheld that restarts on a return leg watches the outward one for 80 m.
