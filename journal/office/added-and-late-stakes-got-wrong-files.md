# Added and late stakes got wrong files

Entry: new

An independent tester (a model) found all three.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Nine added stakes were 3,100 m off, in regions of 2,123 | `stake --write` copied the fleet's box, and never held the stake against it | it refuses | `test_no_stake_is_added_outside_its_fleets_box` |
| A stake that is planted on day 30 was told an altitude 6 m under its waypoint's | the waypoint was of day 0, and the altitude of day 30 | both are of its planting, as the office expects | `test_a_late_stakes_waypoint_is_where_its_altitude_is` |
| `settings` ended in a traceback | it read the scenario without allowing for a byte-order mark | `utf-8-sig`, for the key too | `test_a_scenario_that_a_windows_editor_saved_can_be_changed` |
