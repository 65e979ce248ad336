# The field tools could disagree with the stakes on degrees

Entry: new

**Found by** reading the code, after the real stake's receiver showed the same fault.

**How it showed.** In EPSG:3003, latitude and longitude jumped by 81 m at 47.1 degrees north, in exports, routes, `--from` and `--avoid`.

**Cause.** PROJ picks a datum transformation for each point.

**Fix.** The field tools use the survey's one transformation, as the stakes do.

**Test.** `test_one_datum_transformation_holds_for_the_whole_survey`. It cost nothing.
