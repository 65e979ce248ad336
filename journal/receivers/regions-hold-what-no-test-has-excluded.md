# Regions hold what no test has excluded

Entry: new

It narrows K16 and K17, and settles neither.

**Found by** independent testers (models). Stakes took a receiver for checked once it had passed a test, whatever that test could have shown.

## Thin ground

The deviation of an offset between two groups of a stake's anchors, by its baselines in round 39. The columns are percentiles of the usable stakes.

| ground | 1st | 50th | 99th |
| --- | --- | --- | --- |
| `frostmark-district`, `random-receivers`, `demo` | 1.0 to 1.6 m | 1.7 to 2.1 m | 3.0 to 3.8 m |
| `six-neighbours`, `thin-valleys` | 6.5 to 7.4 m | 9 to 16 m | 12 to 53 m |

So thin ground's baselines test nothing. Its mesh does, by round 75: the best offset explained a χ² under 7 in four sound surveys, and over 37 in three of four faulty ones. In the fourth, the mesh held neither of two receivers.

A stake with vague baselines now holds 20 m until its mesh has settled and cleared the anchors. The surveys below have 200 stakes with six neighbours, and four of six receivers are 16 m off.

| form | runs that break `honest` in 100 rounds |
| --- | --- |
| wait eight rounds a hop, if the median baseline is vague | 5 of 8 |
| wait 75 rounds at least, and for as long as the mesh misfits or lacks two anchors | 6 of 12, of which two narrowly |
| **two vague baselines are enough, and a misfit stands down to a χ² of 6** | 4 of 12 fresh ones |

By the median, stakes among the wrong receivers opened: only their baselines to the sound ones were vague. And a mesh loosens the ties that misfit, so its χ² fell from 38 to 12 with the offset still there.

**Cost.** Sound thin ground opens after 75 to 180 rounds, where it took about 35. It waits again after all its disks are lost.
On seed 3 the open share of `six-neighbours` falls from 0.27 to 0.13, and that of eight other grounds by 0.013 at most.

**Open.** The four fresh misses had 0 to 204 misleading stake-rounds, where the second form's worst had 3,624. Two came after the wait had ended, and in two some stakes did not wait.
Nobody waits where ice may move 2.5 cm in a round, since the mesh is no witness there.

## First maps

With all but two receivers 7 m off among 150 stakes, five of six surveys fell to between 31 and 69% coverage, from about round 8 until the hints came.
For 18 rounds a region now holds the offset that its stake's own baselines hint at. The two that were rerun in the final form fell to 79 and 88%, from 64 and 31%, so both still miss.
Sound stakes were held so for under half a round each, when the span was 12 rounds. At 4.5 m among close receivers, 1 of 12 fresh surveys misses, as before.

## Two weak hints closed a sound survey

One of 56 random plans was closed for good, and so was `one-end` on seed 1. Their hints had a χ² of 10 to 16 and offsets of 4 to 9 m, as true ones do. But at least one came over baselines of five radio ranges or more.

| form | that plan, usable in round 60 | the six surveys with a true 7 m |
| --- | --- | --- |
| two hints close | 0 | all close |
| long baselines need twice the χ² | 0.97 | two stay open and wrong |
| weak hints need a third | not run | the same two are open in round 24 |
| **and regions hold the smaller of any two hints** | 0.75 | those two close |

I had hoped that the mesh would tell them apart, but it showed 3 m in both. Sixteen fresh sound surveys of 150 stakes end 94% usable or more.

A hint's extra byte redrew `test_the_ground_opens_again[from the start]`, which now ends 70% usable and is an expected failure. That is K60: commit 98d0b243 ends under the test's 80% on 2 of 12 other seeds.

## All receivers but one

If they jump during a survey, regions hold both accounts. If they are off from their first fixes, the inputs are those of one wrong receiver.
Closing would be safe. But `test_bad_receivers.py` requires open ground there, and any one wrong receiver would close a whole survey. So it stays an open bug.

## Tests

`tests/stake/gnss/test_unexcluded.py` and `test_one_weak_hint_seconds_no_other`. The expected failures are `mislead_nobody_on_thin_ground`, `seen_before_the_first_map_opens` and `all_receivers_but_one_have`.

**Later.** Only the mesh's test remains, and only for unproven anchors. See [marks](marks.md).

## Sharp baselines dropped an offset that the mesh had shown

After a redraw, two of 200 stakes on thin ground misled from round 92, with four of six unmarked receivers 16 m off. Their meshes had shown the offset, with a chi-square of 88.
But their baselines had turned sharp enough to count as a test, and that ended the allowance for good, whatever the mesh said. An offset that the mesh shows now stands until the mesh clears it.
That mended the test's own draw. In its fifth, one stake misled for 31 rounds, and that draw fails at `750ae30b` too: its baselines had turned sharp before the mesh showed anything.
So a stake whose baselines were once too vague goes on asking the mesh, for the usual 180 rounds. Both draws hold, and two draws of the sound survey still open. Stakes whose baselines were sharp from the first still do not ask.
The test is `test_thin_ground_stays_closed_once_its_mesh_has_shown_the_offset`.

## A redraw showed that it is still open

After answers came to quote their offers, seed 4 of `on_fast_and_thin_ground` had one stake 14 m off for nine rounds. Three of its baselines had deviations of 3.9 to 4.4 m, just under the 4.5 m that count as vague, so it did not wait.
Of six draws, three now miss and two break `honest`. Just before that change one of six missed, and broke `honest` too. 3fbb0840 missed none of four.

A threshold of 3 m on thin ground mends the test's own draw, but not the other two. Nor does making every thin stake wait, so those have another cause, which I did not trace. I left the threshold alone, and the test is an expected failure.
[It was traced later](a-test-must-have-had-power.md), and both tests were replaced.
