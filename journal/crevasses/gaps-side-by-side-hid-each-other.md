# Sudden gaps side by side hid each other

Entry: new

**Found by** an independent tester (a model), twice. Two gaps of 8 m with one row of stakes between them were not listed. Nor was the gap behind a slab that slid 8 m, and after a restart on empty disks a route crossed it.

**Cause.** A stake whose links grew on both sides was taken for a faulty one. And steps near each other were judged together, so those that shrank before a slab outvoted those that grew behind it.

**Fix.** Three or more such stakes that keep their links to each other are a row between two gaps. Both are listed as one, and all the ground that their links span is barred.
Steps that grow are also a gap by themselves if they lie apart from those that shrink. Along a line that only slips the two kinds are mixed.

| | before | after |
| --- | --- | --- |
| two gaps, simulated: listed, on six seeds at two times | 3 of 12 | 12 |
| slabs of 90 to 180 m, staged: the whole gap barred | 44 of 108 | 106 |
| lines that only slip, staged: listed | 0 of 24 | 0 |
| four stakes replanted together, staged: listed | 0 of 12 | 2 |

**Still open.** A slab of one row is missed in whole or in part in 12 of 36, and a block of three stakes by three is not listed in 3 of 12. Gaps under 5 m make no steps. Only `opening` alarms close those, and go with the stakes' disks.

**Tests.** `test_two_wide_gaps_with_one_row_of_stakes_between_them_are_listed` and the next, in `tests/field/crevasses/test_sudden_gaps.py`.
