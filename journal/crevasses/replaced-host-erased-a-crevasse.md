# A replaced machine erased a crevasse

Entry: new

**Found by** an independent tester (a model). A crevasse of 305 m that had stopped opening was listed as 139 m after one of three hosts was replaced, and the route crossed the rest.

**Cause.** The inventory searches the past with the places of that time. A replacement gets its readings back, but not its estimates, so its stakes had
no place in earlier searches, and their links were dropped. A storm at the time of a search did the same.

**Fix.** A stake with no place at a search takes its next known one, less what its five nearest placed neighbours moved in between.

The same tester then found that a vanished stake lost its hazard in a replacement, since it has no estimate in the new folder. A stake with readings and no
estimate, on a machine that runs, now counts as vanished, and is placed by its ranges.

**Tests:** the second and the fifth of `tests/field/test_survey.py`.
