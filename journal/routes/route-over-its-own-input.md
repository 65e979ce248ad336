# `route` wrote over its own `--avoid` file

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** `route --avoid field.gpkg --out field.gpkg` exited 0, and the no-go areas were gone.

**Cause.** Outputs were compared with the run's files, and not with the command's own inputs. `handheld` compared its output with nothing.

**Fix.** An output that is the same file as any input is refused, and `handheld` takes the same guard.

**Test.** `tests/field/test_stale_records.py::test_a_route_is_not_written_over_the_areas_that_it_avoids`.

**A folder.** An independent tester (a model) gave `--avoid` a folder, and `--out` a file in it, which was replaced. That is now refused too: `test_a_route_is_not_written_over_a_file_in_the_folder_that_it_avoids`.
