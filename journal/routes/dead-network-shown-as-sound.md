# A dead network was shown as sound

Entry: new

**Found by** an independent tester (a model). Two survey days after all hosts were killed, `status` said "100.0% usable now" and "silent none".

**Cause.** The newest estimate was taken for the present, though hosts run by the wall clock, and `run.json` has their start and speed.

**Fix.** When the record is over 10 rounds behind that clock, `status` says first that it has stopped, and how long ago. `--json` has `behind_s`.

**Left as it is.** The field tools' default time is the end of the record, as documented, and they print it. Taking the present would close all ground of every
stopped run that is studied later.

**Test:** the last of `tests/cli/test_status.py`.
