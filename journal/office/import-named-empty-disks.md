# `import` named disks that were merely empty

Entry: new

**Found by** importing a host's `--data`. Every reading was taken, but the exit code was 1.

**Cause.** A disk without readings or a survey was taken for one whose log was left behind. But a host's disks never name a survey.

**Fix.** With `--of-this-survey`, such a disk passes if it is sound and has a commit.

**Test:** `tests/office/test_empty_disks.py`.
