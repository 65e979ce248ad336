# Errors that nothing checks, and places at first sight

Entry: R12, R13, R14

It narrows R11: its own case holds, but [a corner of `thin-dent` does not](#a-corner-that-escapes-the-floor).

**Problem.** A region held only the layout that its mesh began in.

| row | how it showed |
| --- | --- |
| R11 | [A sound district](a-folded-district-falls-under-90-percent.md) settled 25 to 60 m off. Its anchors' images had deviations of 5 to 20 m, but the particles' 1 to 4 m sized the regions. |
| R12 | About 1 sound traverse in 1,300 bent out of its regions, since all its stakes share one error. |
| R13 | In 1 of 104 random sound layouts, five stakes were 47 to 267 m off for one round, with reaches from 5.5 m. Their first image rested on one folded road. |
| R14 | After a wipe, stakes of a block that a gap had parted took old or mirrored places for a few rounds. |

## A floor under the semi-axes

A semi-axis is at least 4.67 deviations of the image once the mode is diluted, and 4.67 of its own between anchors in a line (`slack.unchecked_m`).
No test of rigidity is needed, because the image already allows for a fault at every joint.
Replayed on the 104 layouts on which it was chosen, stakes outside their regions and over 10 m off fell from 13 to 6, and the open share from 0.380 to 0.379.

| open share with the floor alone, two seeds | before | after |
| --- | --- | --- |
| `frostmark`, 1,000 stakes | 0.711 | 0.711 |
| `demo` | 0.869 | 0.869 |
| `folded-district` | 0.434 | 0.434 |
| `wide-strip` | 0.728 | 0.714 |
| `strip` | 0.532 | 0.522 |

On 32 fresh layouts with five to eight neighbours a stake, it closed 132 of 31,045 usable rows. None of those layouts had a stake outside its region and over 10 m off, with the floor or without.

## A place must stand for three rounds

| rule | result |
| --- | --- |
| Only a confirmed place on three links, or two images behind a neck, once three rounds old | R14's test passes, and R13's survey is covered. Alone it takes `demo` from 0.869 to 0.868, and `folded-district` from 0.407 to 0.395. But twin lobes without a neck become a disc, which ends the two places of a ridge. A stake that resumes after a restart would also wait for an image. |
| **Any modes, once they are three rounds old. Until then, and without modes, the road's disc or the stake's own fix** | Chosen. R14's test passes, and twin lobes and resumed places stay. Young places were 1% of the usable rows in the layouts above. |

R13's own survey was not kept, and 32 fresh ones did not show it again. So the chosen rule covers it by argument only: no place that lasts for one round is published. A forced case in `test_region.py` checks that.

## Together

These include [growth in an early silence](../faults/growth-before-the-speed-is-known.md). They are medians over the fresh seeds 41 and 42.

| ground | open share, before | after | clear share, before | after |
| --- | --- | --- | --- | --- |
| `demo` | 0.902 | 0.899 | 0.929 | 0.917 |
| `frostmark-field-small` | 0.723 | 0.724 | 0.523 | 0.523 |
| `wide-strip` | 0.720 | 0.707 | 0.718 | 0.707 |
| `folded-district` | 0.452 | 0.450 | 0.393 | 0.377 |

`demo` maps in 14 rounds, where it took 13. The bytes are the same.

## A corner that escapes the floor

**[Fixed since](a-corner-in-dispute.md#the-doubt-belongs-in-the-links).** Hidden blocked paths turn a corner of `thin-dent` by 8 to 13 m. One stake there has a mode of 1.3 m, which is too narrow for the floor, and an image of 3.5 m that is as far off. It misleads for up to 21 rounds running.
That breaks `honest` in 2 of 4 draws, and in none of 4 on 0.10.0. There the corner is turned too, but the stake was 21 m wide for its first 80 rounds, probably by the wait on thin ground that proven receivers no longer have.

I replayed other floors on the rows of five surveys. The figures are the share of usable rows that each keeps.

| floor | three usual surveys | six neighbours | `thin-dent` | its rows that are outside and over 8 m off |
| --- | --- | --- | --- | --- |
| as it is | 1 | 1 | 1 | 127 |
| 1.5 deviations of the image, everywhere | 1 | 0.40 | 0.82 | 86 |
| a mode that is loose at 10 rounds stays so while its image is 1.5 times wider | 1 | 0.41 | 0.96 | 16 |
| the same at 20 rounds, and twice as wide | 1 | 0.62 | 0.97 | 38 |

The third was kept as a patch until then. With it, no stake misleads for over three rounds in either of those draws. I left it out, since it closes most sound ground with six neighbours, whose images are as vague as that corner's.

It was then tried whole, on the guess that keeping 0.41 of the rows would only put thin ground back where 0.10.0 had it. All four draws of `thin-dent` held. But on seeds 51 and 52 the open share of
`six-neighbours` fell from 0.324 to 0.023, where 0.10.0 has about 0.12, and the median reach rose from 4.3 m to 36 m. That closes such ground outright, so it stays out.

## What else is left

Gaussian errors have no bound. By arithmetic, about 3 spans in a million bend by over 4.67 deviations.
The floor does not hold a district whose few links are all blocked, so [such layouts are refused](../planning/weak-joints-are-refused.md).

**Tests.** `folded-district`, `test_bent_traverses.py`, `does_not_take_its_old_place_again`, and `a_first_image_is_not_published`.
