# A sprint to the first map

**Problem.** A full `frostmark` at `54abb80b` (seed 830417) opened 0.942, so each stake lost 27.7 of 480 rounds. The target of 0.96 allows 19.2.

| closed by | rounds lost |
| --- | --- |
| the cold start, in which the body is 28% usable in round 12 and 99% in round 16 | 12.1 |
| the ridge, which has two mirror images in any design | 7.2 |
| [growth in the storm's silence](../faults/a-lean-in-a-silence.md) | 6.3 |
| [reopening after it](../faults/no-sprint-after-a-storm.md) | 1.1 |
| calm ground outside the storm, from round 120 | 0.5 |

A prototype on 0.10.0 had left a tenth of the survey closed until round 50. This record has no such tail: the body is 99.7% usable from round 20, and only 3.5% of the strain nets wait until round 50.
On 1,200 stakes, 14.1 of the first 16 rounds were lost: 2.7 without a proven time, 2.0 without a patch, 2.9 with under three baselines, 6.0 until the anchors were tested, and 0.6 for the rest.
None of that waits for the ice or for a fix. It waits for the neighbours' next frames, which came once a round.

## The design

A stake that is told of its planting wakes at once, and then every eighth of a round. Each wake counts as a round for all that is counted in wakes.
It stops four wakes after it has a place, a baseline and a tie point for each anchor, or after eight rounds.

The budget's head start is the same falling line as before, drawn back from 960 s to 200 s. So a stake has 3,700 bytes after four rounds, and from round 16 on exactly what it had.
The price is that a life on a blank disk repays for 57 minutes, not 44.

**A wrong guess.** I took wakes to be the limit. They are not: today's cold start was already spending all of its 270 bytes a round from round 5.
Quick wakes alone spent the hour's loan on drafts, and then starved. A stake sent its range list five or six times as links trickled in, and its patch as often.

These are for `frostmark-district`, seed 1: 2,881 stakes and 8 receivers. The second row's loss is over 16 rounds, the others' over 8 to 50.

| design | usable in round 4; 5; 8; 16 | rounds lost | rounds to map | bytes of lists; patches, in the first 5 rounds |
| --- | --- | --- | --- | --- |
| before | 0; 0; 0; 0.90 | 13.7 | 17 | |
| eight wakes a round, and the loan by 200 s | 0.22; 0.24; 0.24; 0.41 | over 12.2 | over 16 | 596; 627 |
| **all of the changes below** | 0.71; 0.96; 0.99; not run | 3.4 | 5 | 295; 225 |

The steps between were run on `frostmark-storm`, seed 1, in two groups, so I cannot give each one's gain alone.

| change | why | after the group |
| --- | --- | --- |
| A list or a patch waits for all its parts, or for a lull of up to five wakes | Wakes are now cheaper than bytes | |
| No repeat rides along, and a later patch is sent once | Repeats are counted in wakes, and came eight times as fast | |
| A link's ends take turns to ask from the proof of the time, not from their meeting | Both had waited out their turn, so both ranged | |
| Word of an anchor is kept until its sender's link comes | It was dropped, and nothing repeats it now | bytes by round 4 fell from 3,670 to 2,090, but the usable share was only 0.44 in round 5 |
| A stake speaks in each wake while a link is unanswered | The ledger holds an answer for two real rounds, for a frame to ride in | |
| The first wake comes within a slot of the planting | Stakes began up to eight wakes apart | |
| Three baselines that fit proven receivers vouch for a place | It waited for five of six, against a dispute that marks have excluded | 0.83 in round 5 |

The proof of the time costs 0.47 rounds. It runs ahead of the baselines from the same receivers, so I left it.
A receiver's patience for witnesses still counts real rounds. Unproven receivers keep their whole wait, and a small survey of them also lets its list of beacons rest for four rounds.
Without that, one opened in round 2 with five of its six beacons.

**Not built: finer steps.** The sim reads a frame no sooner than its next step, so a sprint crosses one hop a wake, where real stakes cross about two.
The prototype ran 64 steps a round, at 17 to 99% more CPU in small surveys, and gained 0.6 to 1.4 rounds over four wakes a round. With 3.4 rounds left to gain, I kept eight steps.

**The prototype** (0.10.0, two cuts of about 3,000) lost 20 rounds as it was, 16 with halts that were relayed at once, 8.0 with four wakes a round as well, and 5.3 with eight. Marks have since replaced the halts.
It needed mains and a loss under 0.35, and took a loan 1.6 times as large.

## Other ground

Seed 1 of each, against `54abb80b`. The hostile grounds also have that hour's other changes. None broke a promise that it had kept, and nobody was misled.

| ground | open share before | after | usable at the end, before and after |
| --- | --- | --- | --- |
| `heavy-loss` | 0.641 | 0.884 | 0.95, 0.99 |
| `six-neighbours` | 0.507 | 0.553 | **0.71, 0.65** |
| `kinked-strip` | 0.121 | 0.138 | 0.14, 0.16 |
| `thin-dent` | 0.536 | 0.588 | 0.63, 0.63 |
| `folded-district` | 0.397 | 0.468 | 0.43, 0.46 |
| `weak-joint` | 0.334 | 0.477 | 0.50, 0.53 |
| `cliff` | 0.661 | 0.702 | **0.74, 0.65** |
| `two-long-paths` | 0.659 | 0.676 | 0.78, 0.81 |
| `turning-ice` | 0.522 | 0.565 | 0.05, 0.05 |
| `strong-surge` | 0.595 | 0.685 | 0.11, 0.11 |

The two lower endings are of one draw each, and were not traced. A round cost up to two thirds more CPU in these short runs, and 3% more on `heavy-loss`. The first two rows are against the commit before the sprint.

## A stake that is planted among settled ones

It took 6 to 13 minutes to get its place. Its own sprint was not enough, since each neighbour answered once a round, and a link takes two answers.
So a placed stake that meets a stranger which booted in the last three rounds sprints beside it for six wakes. It sends its belief first, then beacons and tie points, and both keep 200 bytes for the link.

| on 81 or 100 stakes, in the sim | newcomers | median | within 120 s | longest |
| --- | --- | --- | --- | --- |
| before | 10 | 534 s | 0 | 784 s |
| its own sprint alone | 5 | 208 s | 0 | 579 s |
| neighbours sprint, with one frame a wake | 5 | 156 s | 2 | 461 s |
| they keep bytes for the link, but know a newcomer by its unproven time | 22 | 92 s | 16 | 749 s |
| **they know it by its boot's stamp** | 28 | 95 s | 20 | 166 s |

Among busy neighbours a newcomer overhears the time before it speaks, which the real programs showed first.
On twelve of those at 40 times real speed, a newcomer had its place 90 s after its first wake, in one run. In a common start, the three that I followed took two to four minutes.

**What is not met.**

- Neighbours in their own first hour have no bytes in hand. On the real programs, a newcomer in round 25 had no place after 330 s.
- On batteries only a common start sprints, since settled neighbours' radios sleep.
- Nothing sprints where frames collide, which is what a real stake's file says unless its scenario states otherwise. A common start has no air for it.
  A lone newcomer has: with the sprint forced on, the median of 12 fell from 519 s to 344 s. I left that out, since it needs a rule for a district that is planted at once.

## A hub that sent no beacon for half an hour

The sprint redrew `test_a_crowds_radios_keep_the_budget_with_their_answers`, which ended 17% usable. The crowd had taken itself to be adrift.
Its receivers were hubs, and while they repaid their loan, answers, readings and failed exchanges took every byte before a frame with a beacon could be saved for.
Now a stake that has sent no beacon for 15 rounds keeps bytes for one that waits, and sends it alone. That seed and four others end fully usable.

**Tests:** `tests/stake/schedule/test_sprint.py` and `tests/engines/device/test_newcomer.py`.
