# A second report destroyed a QGIS project

Entry: outside-30

**Found by** an independent tester (a model), from QGIS's source.

**How it showed.** A project that was saved in `survey.gpkg` was gone after the next `report`, with exit 0.

**Cause.** The guard listed a user's work from `gpkg_contents`, and QGIS keeps projects in a table that it does not list there.

**Fix.** The guard now goes by `sqlite_master`, and knows what icestake writes. Any other table or view is somebody's work, and so are rows in the format's optional tables, such as a layer's metadata.
Empty optional tables and GDAL's own notes are not, since merely opening a file can leave those. Carrying `qgis_projects` over, as styles are, would have mended one table and left the kind.

**Tests.** `test_what_another_program_keeps_in_a_geopackage_unlisted_is_not_lost`, and the test after it.
`test_a_geopackage_that_another_program_has_open_is_not_replaced` ended by replacing just such a table, so it now expects the refusal first.

**Cost.** A user who saves a project there must move it out, or choose another `--out`.
