# A small move stayed in a crevasse's width

Entry: new

It settles the known issue "A small move spoils a crevasse's width".

**A wrong belief.** That issue said that a row moved by under 1.5 m spoils a width for a day or two, in one answer of 50. But the benchmark drew moves of 2 to 15 m.
With a kind of its own (`python -m benchmarks.replanting --move "a row, a little"`, 0.5 to 1.5 m), 28 of 70 intervals missed, and most of them for good. A crevasse of 2.8 m read 0.44 m two weeks later.

**Cause.** Moves were found link by link, from steps of a metre. Smaller ones went into the width. A row that was moved towards the gap also drew a clearer line in the lane behind it, which then replaced the true one.

**Fix.** `crevasses/nudges.py` fits a step to every link of the banks, every six hours. No gap shortens links within a bank while it lengthens those across, or the other way round.
So a move is where at least four such links step against those across, besides the links of the two stakes with most, which may only be on the wrong bank.

| step, on the same 70 answers | a metre off | width outside | wrong state | true line lost |
| --- | --- | --- | --- | --- |
| before | 21 | 28 | 5 | 0 |
| the measure is cut there, as at any move | 6 | 2 | 2 | 4 |
| the search is repeated with those cuts, and its first line is only suspected; four links suffice, not five | 0 | 0 | 0 | 0 |
| the same on twelve fresh seeds, of 60 answers | 3 | 4 | 4 | 0 |

That did not settle it. Four of those seeds had a wrong answer, three of them for one asking only, and one for good.
A short line has too few links behind it to show the move. In that last seed the doubted line also outranked the true one, so it now comes last. That mended one of its five answers.

A slab that slid gives the same ranges as a row that was moved. So the value leaves the step out, and the interval allows for it: its median span grew from 1.2 to 2.1 m.

**A narrowing needs less proof.** The misses that were left were rows moved towards the gap. A gap seldom narrows at once, so there one link behind, besides those of the two busiest stakes, now suffices.

| of 60 answers | a metre off | width outside | rate outside | wrong state |
| --- | --- | --- | --- | --- |
| the twelve seeds above, before | 1 | 3 | 4 | 4 |
| now | 1 | 0 | 2 | 2 |
| twelve fresh seeds | 0 | 0 | 2 | 0 |
| the same fresh numbers, with no move at all | 0 | 0 | 2 | 2 |

So a small move now misleads no more often than noise does, and 95% intervals must miss three times in 60. One of the first twelve seeds still lists its line in the wrong lane on day 25.

**What failed.** Taking every sudden narrowing for a move mended the same seeds, but a gap that really shut overnight was then never `closed`. Asking for two links behind, of any size or of half the step, failed alike, since a stake on the wrong bank gives them.
Judging a move's size by its median step took moves of 6 to 8 m for small ones, and made their crevasses `suspected`. It now goes by the widest tenth.
A rule that suspected any line narrower than half its step was dropped, since the search already does that.

**Test.** `test_a_row_that_is_moved_by_about_a_metre_changes_neither_the_width_nor_the_state`.
