# A checkpoint under a new box

Entry: H3

An independent tester (a model) gave twelve real stakes a box 1 km further south, and restarted them. Up to six were usable and 1,000 m off.

The checkpoint holds tracks and tie points as they are on air, in units of the box, the round, the speed bound and the radio's range. It did not record those,
so the old bytes were read in the new units. Its checksum now starts from all the settings, and under any others the stake starts without it.
The disk's other slots hold addresses and seconds, which no setting changes.

`tests/stake/test_checkpoint.py` shows it. A change of settings now costs a cold start, which took 24 rounds on the bench against 8. Readings are kept.
