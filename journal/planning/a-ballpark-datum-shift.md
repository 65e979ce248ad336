# A ballpark datum shift moved a no-go area by 96 m

Entry: outside-17

An independent tester (a model) found it, between ED50 and ETRS89 in Norway. Five modules built their own transformers, and PROJ applies no shift where it knows none.

Ground files now go through `world/datum.py`, by way of WGS84 and the survey's own shift, so they land where a GPS fix would. With no known shift they are refused.
Plain `allow_ballpark=False` was rejected: it refuses this very pair, and every NetCDF grid that names only WGS84's ellipsoid.

Tests: `test_an_area_on_an_old_datum_lands_where_a_receiver_finds_it`, `test_a_datum_with_no_known_shift_is_refused`.
