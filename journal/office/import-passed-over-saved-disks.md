# `import` passed over a host's saved disks

Entry: new

**Found by** an independent tester (a model). `import run/disks` took none of 64 readings, named nothing, and exited 0.

**Cause.** The search knew only the files of real stakes. It passed over Parquet dumps, hosts' logs, journals, checkpoints, loose parts of tables, and the note that says where a host's `--data` is.

**Fix.** Dumps and logs are taken with `--of-this-survey`, since they name no survey. The others are named, with exit 1.

**Cost.** Any Parquet file under a source that cannot be read is now named too.

**Test:** `tests/office/test_saved_runs.py`.
