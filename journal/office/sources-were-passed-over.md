# `import` passed over sources, or dropped sound rows with damaged ones

Entry: office-6, public-24, public-25, outside-2

**Found by** independent testers (models). It exited 0 without sources inside `--out`, behind a link, in an archive, under another name, or after a zeroed sector. One bad cell dropped a list of 385 readings, and one bad byte in a label a whole file of parcels.

**Cause.** The search went by names, and was silent about all else. Anything after a file's last line end counted as a line being written. PyArrow refuses a whole file for one cell.

**Fix.** The search goes by content, follows links, and names what it cannot open. Only the start of a sound line is unfinished. A label is repeated every 4 KiB, and one bad byte in it is mended by its checksum. Lists are read line by line.

**Not chosen.** Taking a damaged label from a neighbouring file. Its units change with the fleet's settings.

**Also.** An office made in the folder above the user's own `scenario/` replaced that with its copy. It is now refused.

**Tests.** In `test_sources.py`, from `test_sources_are_found_under_any_name_behind_links_and_inside_the_office` to `test_parcels_outlast_the_loss_of_their_files_first_block`, and `test_the_users_own_scenario_is_not_replaced_by_the_offices_copy`.
