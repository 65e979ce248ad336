# New elevations were read with the old file's sidecar

Entry: new

**Found by** an independent tester (a model). After the scenario named a new raster, the office put an icefall 550 m off, and routed over it.

**Cause.** Every raster's copy is called `elevation.*`, and `import` removed no former file. Sidecars had no checksums either.

**Fix.** The office takes up the ground's files as a run does. `run.json` has the sidecars' checksums, and those of former files. So a copy that lacks one, or was made over an old copy, is refused.

**Cost.** If a viewer rewrites one of the office's own sidecars, the tools refuse until the next import.

**Tests.** `tests/office/test_ground_files.py`.
