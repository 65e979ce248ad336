# On overloaded hosts the mesh rang, and stakes blamed their radios

Entry: T17, T20, T22

**Found by** an independent tester (a model): on hosts that skipped three rounds in four, 59 of 240 sound radios were named, and 2% of stake-rounds were usable. Submissions timed out, and the
handheld's test failed on starved cores.

**Cause.** A stake carries a peer's belief forward at its own momentum, which is by the wake, for the belief's age, which was by the clock. With every other wake skipped that was twice too far, and the mesh rang until its regions were
hundreds of metres wide. Ranges then fitted nothing but a faulty radio.

**A wrong guess** was that too few frames arrive. On a bench of 49 stakes that lost none for their age, 4 and 38 were open with every other round skipped. With the age counted in wakes, all 49 are, also with three rounds in four skipped.

**Fix.** A belief's age is divided by the rounds that the stake has lately taken for a wake. One pause does not count, so other runs are as they were.

**Test:** `tests/stake/schedule/test_stride.py`.

**Beyond three rounds for a wake** most frames are too old to be passed on, and no mesh can form. Four real hosts that skipped 82% of their rounds still named 3 radios, 6 receivers and 12 lost stakes, against 35, 2 and 14 before.
Such a stake now keeps what it infers from its neighbours to itself until it hears them again. Its regions and its part of the map are as cautious as ever.
