# A replanted group was a sure gap, and gave a still crevasse a rate

Entry: page-4

**Found by** an independent tester (a model). A group 340 m across was set back by 11 m, and listed as an `open` crevasse of 11 m. One that had stopped a week before was `opening` at 6.6 cm a day.

**Causes.** Links along a block's sides hardly change. Its 16 steps in front and 19 behind were over two radio ranges apart, so they were two events, and neither was a block.
And the rate over ten days was ruled by the longer lines of the old holes, while the lines that could show a change of pace had been cut.

**Fix.** A rim that shrank is joined to those that stepped at the same time, by about as much, and no further off than the longer is long. The test for a block is then made on them together.
A part of a link no longer counts in the rate if it was replaced over a day and a half ago, or ended over three days ago.
The first rule alone was worse than none (4 of 4 staged rates missed, against 1; now 0): links that have no later part kept the old rate alive.

**Result.** The gap is `suspected` on two seeds. On day 32 the rate is 1.4 cm a day (-10 to 13), and -0.2 (-2.8 to 2.5) on the fresh seed.

**Cost.** For a few days after a replanting, a crevasse that is opening may be called `open`, with a wide interval.

**Still wrong.** The rate's interval missed 0 in 3 of 12 answers from day 28 on: 6.4 and 6.5 cm a day on days 28 and 31, and -4.9 on the fresh seed's day 33.
A rate is a mean over ten days until a change of pace passes 2.2 errors, and on day 31 it had 1.9.

**Tests.** The second and third of `tests/field/crevasses/test_figures.py`.
