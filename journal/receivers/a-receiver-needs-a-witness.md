# A receiver needs a witness

Entry: W17, W18, W20, W21, W22, W23

**Found by** independent testers (models), as nine separate misses. They had one cause: a receiver was believed whenever nothing spoke against it. Twenty rounds of waiting counted as a check, a majority won, and a conviction lapsed with the track that it rested on.

## The design

A verdict has four states: unchecked, checked, disputed and excluded. They fit the two bits that it had. `gnss/fault_state.py` holds it with all that outlives a restart; before, that was spread over `Station` and one function of 60 lines.

| change | replaces |
| --- | --- |
| A fix is checked by a baseline to another receiver, or by a pose behind a neck. A stake that hears nobody and was never named is exempt. | 20 rounds of waiting |
| In a small survey a stake publishes no place until its own baselines have fitted all but one of its anchors for three rounds, or most anchors are checked. An anchor waits for all its fellows. | the first three that agreed |
| Any offset between two groups of two or more is a dispute. Each region around it grows by the whole doubt, and `gps` is raised. | only even splits, and a doubt that stakes averaged away |
| A jump is stored as an offset, and witnesses must choose the new place over the new place less that offset. | the old track, whose gate widened until it took the wrong fixes |
| The first fix after a gap has a doubt of the speed bound times the gap. The gap counts from the last life's track, and the fix's place is stored. | belief until the second fix |
| A fix that alone sets the turn counts for no more than the others' word on its place. Until it is checked, others give it 0.03 of its distance. | a prior under which an error exactly across the line was too unlikely to count |
| Where half of the anchors allow for a faulty radio, the rest get the same variance. | only those that had seen their own jump |

## Results

Grids of 16 to 90 stakes. A run misses if any round has under 90% coverage. "Before" is release 0.8.0 on ten seeds, unless more are named.

| family | before: runs that miss, misleading stake-rounds | after |
| --- | --- | --- |
| four of six off by 9 to 300 m | 10, 11,813 | 0 of 30, 1 |
| half of four or six | 5, 88 | 0 of 30, 0 |
| eight or twelve receivers, two thirds off, 200 stakes | 10, 41,118 | 6 of 10, 860, all in the first rounds (before the last change below) |
| one wrong under 85% loss or 1,000 bytes an hour | 2, 457 | 0 of 10, 3 |
| disk lost in a partition | 0, 105 | 0 of 10, 0 |
| all frozen while off, with each kind of disk | 10, 1,431 | 0 of 10, 0 |
| three of eight jumped a week before a restart | 5, 109 | 0 of 15, 0 |
| two side by side, the third 7 to 25 m off across | 8, 64 | 0 of 15, 0 |
| one 800 m from five others, 20 to 40 m off | 2, 99 | 0 of 15, 0 |
| radios of four or six GPS stakes off, then a restart | 3 of 20, 6 | 0 of 80, 0 |

What single changes gained:

- Waiting for a quorum, with disputes, took the radios to 2 of 60. The shared variance took them to 0 of 80.
- A flag for "it jumped" left 1 of 10 of the week-old jumps: at the end of a strip, two that jumped together pass for a bend. The offset ended that.
- The verdict's own doubt about the turn ended the pair's misses, but not the far receiver's: its neighbours had used it before it had a verdict. The fixes' places alone show the dilution, so every stake now allows for it at once.
- Four of six still missed in 3 of 30, for up to six rounds, since first baselines are too rough to show 9 to 26 m. Waiting for the set of beacons to settle, and for fewer than two outliers, left 2. Two more rounds of agreement left none, and I kept only that.

## Cost

Against the commit before, on two seeds, without those two rounds and the doubt among three:

| ground | open share | rounds to map |
| --- | --- | --- |
| `frostmark`, at the scoreboard's size | 0.880 to 0.880 | 18 to 18 |
| `demo` | 0.914 to 0.910 | 13 to 14 |
| `random-receivers` | 0.719 to 0.700 | |
| `one-end` | 0.332 to 0.316 | |
| `four-corners` | 0.285 to 0.270 | |
| `three-receivers` | 0.234 to 0.233 | |

With both, and the day's other changes, `demo` has 0.896 against 0.914 in 0.8.0, `random-receivers` 0.649 against 0.719, and **`three-receivers` has 0.05 against 0.24**.

That last is `BARE_SHARE`. After a redraw, seed 3036 of the subtle errors among three fell to 74%: an error of 6 m along a direction that the baselines fix to 5 m. It has the inputs of a sound receiver, so only closing such ground helps.
A share of 0.6 took twelve sound surveys with three receivers from 0.67 usable to 0.45. I kept 0.45, which follows from two deviations unseen and three in a region. None of 20 fresh subtle errors among three missed with or without it, so it buys little for its price, and is the first thing to make cheaper.

Two receivers on a wrong datum now close their part of the survey until they are put right. Under 85% loss, GPS stakes are no longer usable before their baselines come. A survey's only GPS stake places nobody.
With two left of three, after the third was seen to jump, the ground now stays open: 0.58 to 0.96 usable in five runs. If the third was wrong from its first fix, it stays closed.

## Wrong guesses

- I put the gap's doubt into the track's noise at first. Witnesses that vague would have acquitted any receiver after a long power cut, so it is announced as a doubt, which tests ignore.
- Without waiting, a receiver on a spur was never checked, and the spur stayed closed. No baseline crosses a neck, but the pose does.
- A dispute flickered off whenever one of the minority left itself out. It now stands for 20 rounds while those that are out could still take a side.

## What is left

- **All but one of six.** Five that share an offset from their first fix give the very inputs of one that is off the other way, with the truth shifted. A stake can hold both only by closing for every single wrong receiver.
- **Beyond six.** A stake knows six anchors. If five agree, only word from further off can show a dispute. With eight or twelve receivers it comes within about seven rounds, and stakes mislead until then. In a large survey a dispute reaches only the stakes that hold a disputed anchor, and nobody waits for a quorum. Flooding it would let two receivers close 20,000 stakes; I did not build that. So W4, W8 and W19 are settled only for small surveys, and the first two only up to six receivers. `a-dispute-lapsed.md` corrects this, and goes on from it.
- A stake that has heard nobody for two rounds takes itself for alone. Under 85% loss that gave the three misleading stake-rounds above.

An independent tester (a model) checked the two limits. Five of six is a limit of any design that keeps ground open beside one wrong receiver, and six of six of any design at all.
Believing a lone, wiped GPS stake is a choice and no limit: it could publish the survey's circle, as a survey's only GPS stake does once it has a neighbour.

**Tests.** `test_receivers_that_are_believed.py`, `test_tied_receivers.py`, `test_restarted_receivers.py`, and `unchecked-receiver` in `test_known_misses.py`.
