# A rebuilt or half copied office lost its hazards

Entry: keeper-8

**Found by** an independent tester (a model).

**How it showed.** An office lost one file, and was rebuilt from its sources, as the message advised. Another was copied without `hazards/` and `register/`. Both routed into a recorded moulin, with exit 0.

**Cause.** No spool holds a hazard, and no count covered one, so its absence was no flaw.

**Fix.** An office counts each hazard in its list of parts and in its estimates' footers. One that is counted and absent is damaged, which refuses the map. The fleet's office also keeps its hazards in the fleet's folder, and every import takes those, and those of the folder that the fleet names. The advice now says to import the old folder too. [The decision](files-say-where-they-are-from.md) has the options.

**A mistake on the way.** My first import passed over the hazards of an office "of another survey". The test that spoils each file in turn cut `scenario.toml` at a line's end, which is a sound scenario of another survey. An office is now foreign only if its scenario's checksums hold.

**Cost.** `hazard` waits for an import's lock, after its files are synced. The fleet's folder must be writable.

**Tests.** `test_no_mishap_to_a_file_opens_a_hazard_nor_does_the_remedy`, and the first four of `tests/office/test_origins.py`.
