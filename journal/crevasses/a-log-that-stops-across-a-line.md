# A log that stops across a line

Entry: new

**Found by** an independent tester (a model). A field log kept up every pair but those across a crevasse. The far block slid at 2.7 m a day and stayed usable: 11 of 40 stakes misled, and a sound receiver in the block was blamed.

**Cause.** Each stake of the block was braced by fresh links to the others. News of the anchors still crossed the line by radio, so none of them counted as cut off, and the old links kept their full weight in patches.

**Fix.** A logged link that has fallen behind the stake's others passes no news of anchors, and a little later leaves the range list. The block then widens as one that is cut off. The link's next row undoes both.
Links are compared with each other, not with the clock, so a log that is merely infrequent keeps its patches.

Eight fresh layouts had 97% coverage or more in every round, and no `gps` alarm: with none to three links kept across the line, with a receiver in the block, with the rows resumed, and with all of them. Of four of those, three broke `honest` before.

**Cost.** Such a block closes within a day or so, though the ice may be still.

**Test.** `test_field_logs.py::test_a_block_that_the_log_no_longer_ties...`.
