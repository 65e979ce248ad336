# Stakes close a neck by their range lists

Entry: R16, R20

This settles R20 only in part.

**Problem.** On batteries, a gap that under four links cross can wait 30 rounds for its first ranging. The office closes such necks, but one that deaths left reached a handheld only by the office's file.
I had thought that no stake could count those links. It cannot count a district's, but a neck is local: if under four links part two districts, under four chains of links join the ends of each of them.

**Design.** A stake already holds its peers' range lists, for its patch. On duty it leaves out the stakes that it misses, and looks for four chains that share no link to each of its peers. If there are fewer, it doubts half a range round that link's middle.
Its own doubts go in all its words, so whoever takes it for a corner has heard them. Nothing new goes on the air. Lists that it lacks could only add chains, so a missing one closes ground.

Two kinds of link are not judged. One has an end with under four links in all, which therefore ranges it often. The other leads to a peer whose list has not come, and is left to that peer.

## Options

These are the cells that any stake drew, summed over the sweeps of one trip through 155 stakes, on batteries with `frostmark-field`'s radio. That ground has no neck.

| rule | cells |
| --- | --- |
| none | 2,494 |
| A drawer takes as corners only the stakes that four chains join to it. | 2,323 |
| The same, for its peers alone. | 2,474 |

The first was my first design. It fails on corners beyond the ranging's reach, whose lists a drawer lacks, and those proved to carry a ninth of the ground. The second misses a neck that ends beside the drawer. So each end judges its own links, which it knows best.

| each end judges | stakes of 131 that doubted a sound link | ahead share of four trips |
| --- | --- | --- |
| no link | | 0.70 |
| every link | 8 | 0.58 |
| **those whose far end's list it has** | 0 of those 8 | 0.77 |

All eight lacked that list. Over 14 trips the ahead share was 0.76 without the rule and 0.78 with it, so it costs nothing that I can measure. Ranging a neck's links first would keep its ground open, but the field tools close it anyway, and it would change every stake's traffic. It is not built.

## The dead count for too long

A peer counts as missed after 40 rounds. But a dead stake that is no peer counts until its neighbours' lists drop it, which is when the ice can have moved 5 m: 40 hours at the default bound.
I took that for a rare case, since my test of two deaths passed. A second reader (a model) found that it passed only because one more link happened to be dead. Without outages it fails, and so do two of four fresh seeds. Each end of the neck had known only one of the dead.
So a neck is closed by radio about as late as by the office, which waits two days, and no longer for want of its file. The test is now an expected failure, and another has a neck that is there from the start.

| option | result |
| --- | --- |
| Count only stakes that it hears. | Not run. Where frames carry no further than ranges, a long link then needs three common neighbours, which many at an edge lack. |
| Lists drop missed peers at once. | Not run. That changes every patch after a death. |
| Remember whom neighbours have said that they miss (`benchmarks/tradeoffs/patches/necks-heed-the-missed.patch`). | It closes the neck on six seeds of six, with the reader's three. |

The patch is not weighed, so it is not in use. A restart forgets those names, and after a storm a stake may never hear that they are back, which would make false necks.

## What else is left

- A link is not judged if each end lacks the other's list. A triangle across a neck has another such link, unless that side is out of range.
- The chains are those of lists, which keep a link that has stopped answering for as long as its stake is heard. That link has its own alarm, `cut`.

## Weak districts (R16)

A district without a receiver that hangs on under eight links is still closed only by the office's file. On batteries the way in is now closed if there are under four.
The same count cannot be raised to eight. The ends of an ordinary link at the survey's edge have fewer chains than that, and so have all links where stakes have six neighbours. Nor can a stake see whether a receiver lies behind the joint.

Stakes could run a flow to the receivers among themselves, so I do not call this a limit. I argue that no promise asks for it.

- Such ground is sound unless all its links are blocked alike. The contract names a wrong range that fits all other evidence among the faults that no stake could detect, and campaigns do not draw it.
- The office's rule is a precaution, and [its eight is a judgement](../planning/weak-joints-are-refused.md). Eight links that are blocked alike mislead the office as seven do a handheld.

**Tests.** `tests/stake/hazard_map/test_necks.py`.
