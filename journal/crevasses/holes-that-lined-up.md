# New holes that lined up were a measured crevasse

Entry: new

**Found by** `benchmarks/new_holes.py`. With a third of the stakes in new holes 1 m away, 6 of 40 sound seasons had a false line within five days.

**Cause.** Only some holes so near the old are found, and a few of the others can lie along one line.

**Fix.** Those that are found show that a crew was there: each false line had four to seven among its banks, and passed its test by 1.3 to 3.3 times.
A line among three holes of the last 40 days is now `suspected` until it passes by four times. It is barred, and its interval starts at 0. One that was seen before the visit stays as it was.
The two numbers were chosen on those 40 seasons, and not tried on fresh ones.

**Still open.** False lines at brinks, behind groups that were moved outwards, and on rough ice.

**Test.** `test_a_third_of_the_stakes_in_new_holes_1_m_from_the_old_are_no_crevasse`.
