# A host with no second machine saw no new crevasse

Entry: new

**Found by** an independent tester (a model). With one of two hosts dead, a crevasse opened by 3 m among the other's usable stakes. None was listed, and the route crossed it.

**Cause.** The field tools read only `acks/`, and a host holds its acknowledgements back until a second machine has them.

**Fix.** While any host reports acknowledgements held back, the field tools also take the radios' readings from the disks.

**Test:** the third of `tests/field/test_survey.py`.
