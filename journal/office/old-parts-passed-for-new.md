# An office's old parts passed for new ones

Entry: office-9, office-3

**Found by** an independent tester (a model). A laptop's copy with old `acks/` and `alarms/` routed over a gap. A restore during an import lost 37 of 116 readings to all later imports. `readings` exited 0 on an office that lacked files.

**Cause.** Parts keep their names as they grow, and only names were listed. `import` checked its counts at its start, and then wrote down whatever it found at its end.

**Fix.** `parts.txt` counts each part's rows up to a time, so later rows do not hide a loss. Each part of `estimates/` counts the hazards that it came after, and `alarms/` what it was made of. The writer counts what it wrote, not what it finds,
and keeps a count that is not met until it is.

**What the seeded test then found.** A new part beside an old list and old neighbours passed (seed 79), so a list now says whether a write is under way. A scenario that was cut short passed as another (seed 138), so `run.json` has checksums.

**Left at first.** Counts are not identities: other rows of the same hours, as many as were lost, would meet one. The map does not rest on that, since serials name each hazard.

**Tests.** `test_a_copy_whose_estimates_are_newer_than_its_hazards_is_refused`, `test_a_restore_during_an_import_is_noticed_and_the_next_import_mends_it` and `test_spoilt_sources.py`.

## Rows are now identified

`keys/` keeps the keys of all the readings and alarms that each part has ever had. The writer counts those, and not the part's rows. So a part that lacks one stays short until that very row is back, and the list's format is unchanged.
A digest of the keys in both footers shows a part of as many other rows, without reading either.

A digest alone cannot show that a grown part still holds an older one's rows. A list of each part's earlier digests can, but not once lost rows have come back among new ones, so a restored office would have been refused for good.
A folder without `keys/`, as of 0.10.0, begins them with its next import. Estimates are still only counted, since stakes soon renew them.

**Tests.** `test_other_rows.py`.
