# A host with no second machine saw no new crevasse

Entry: new

**Found by** an independent tester (a model). With one of two hosts dead, a crevasse opened by 3 m among the other's usable stakes. None was listed, and the route crossed it.

**Cause.** The field tools read only `acks/`, and a host holds its acknowledgements back until a second machine has them.

**Fix.** While any host reports acknowledgements held back, the field tools also take the radios' readings from the disks.

**Test:** the third of `tests/field/test_survey.py`.

## Old disks, or none, passed for those in use

**Found by** an independent tester (a model). On a machine that saw RUN but not `--data`, `route` crossed an 8 m gap if the host had once been stopped. So it did on a copy without `disks/`.

**Cause.** The refusal asked only whether any disk was there, or none was named as missing. A host saves its disks in RUN at every stop. The refusal also waited 30 rounds, which can be a week.

**Fix.** The disks must be where the host last put them, or be its final dumps. Otherwise the newest reading that is at hand must be under 30 rounds old, and under 30 minutes or two rounds, whichever is longer.
Readings that are only in the host's log count too.

**Tests.** `test_disks_that_an_earlier_stop_saved_stand_in_only_while_they_are_new` and the next, in `tests/field/test_survey.py`.

**Cost.** If a host has ever reported a reading held back, and none has come for that long, a copy without its disks is refused.
