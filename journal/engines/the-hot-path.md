# The estimator's hot path

## Problem

With settled stakes asleep between beats, the estimator (`bootstrap`, `gnss`, `bp`, `publish`) still took about 190 of the
460 µs that a stake-round cost in the sim. The aim was 70.

A sampling profile showed where, but call counts showed why. Over 480 rounds a stake resected 160 times and rebuilt its
patch 11 times. Any new stamp of any beacon counted as a change. One link
that came or went made a dozen neighbours rebuild, and each of their dozen neighbours realign, rederive six baselines,
vote on hands and resect.

## Method

Counts are calls by one stake, from 400 stakes with 8 receivers on ice of 14 m a day, run for 220 rounds and weighted as
480. They are exact. Times are µs a stake-round from a sampling profile of 500 stakes with 4 receivers, weighted alike.
The machines were shared, and the same code varied by up to 50% from one minute to the next, so only pairs that ran side
by side are compared. A gain under about 3 µs is below what this can show, and is marked ~ as worked out from counts.

## What each change gained

| change | calls, before and after | gain, µs |
| --- | --- | --- |
| a firm stake resects only on news | resections 160 → 41 | 13 |
| it lets small changes in its peers' lists wait | builds 11.5 → 7.5; alignments 175 → 110 | 5 |
| it does not vote on a hand that its anchors bear out | votes 72 → 8 | 6 |
| a range list is remade only if a range has moved | 86 → 16 | ~5 |
| a section of baselines is read by one kernel | 15 → 3.5 µs a section | 4.5 |
| a beacon is stored in fewer steps | 42 → 30 µs a stamp | 3 |
| an assessment stands for up to 4 rounds | corrections 198 → 146; link faults 194 → 137; half in rounds 16 to 70 | ~7 |
| a patch is solved by rows, with a vectorised layout | 362 → 190 µs a patch | ~3 |

The first six, side by side: the estimator 184 → 137 and the whole wake 459 → 407. With all of them the estimator takes 118
of 398. That run was on another machine, and includes errands that no longer wake the belief
([sleeping-between-beats.md](sleeping-between-beats.md)). Beside it the old code took 248 of 596, so the estimator's share
fell from about 41% to 30%.

**News is judged by comparing tables, not by flags.** The first design had each source (a beacon, a verdict, an overdue
receiver, a baseline) say whether its change mattered. That is four rules, and a fifth source would be forgotten. Instead a
stake keeps a copy of the two tables that it last resected from, and one kernel asks whether any anchor has come, gone,
moved by half a deviation or changed its variance by a third. Slow drift adds up against the copy, so it is caught too.
Thin sheets, necks, GPS stakes and ice so fast that 0.3 m takes under 8 rounds are never firm.

**The mesh must step in every round while it is young, but its error need not be worked out so often.** Between assessments
the region is carried forward at the speed bound, as in sleep, so it stays honest if the last one was. The wait doubles while the
width changes by under 3%, and ends at once on a large step, a changed misfit, a new image or any slip.

## What it cost

`python -m benchmarks.hard_ground --seeds 1-4`, medians, before and after resecting only on news, with the other rules for firm stakes:

| ground | open share | error, m | bytes an hour |
| --- | --- | --- | --- |
| `frostmark` at 1,500 | 0.882 → 0.884 | 0.71 → 0.71 | 5,630 → 5,460 |
| `one-end` | 0.397 → 0.390 | 1.66 → 1.51 | 6,090 → 5,760 |
| `restart-kept` | 0.899 → 0.900 | 0.69 → 0.65 | 5,120 → 4,860 |

Standing assessments looked worse on `one-end`: three of four seeds had 10% more error. Twelve fresh seeds, with and without,
gave an open share of 0.450 against 0.448 and a last error of 1.27 m against 1.24 m. So it was mostly chance; a carried
position does lag by a centimetre or two.

With both rules on and off, seeds 1 and 2 of the small `storm` (a silence with a surge in it) and of `settled-fast` kept every
promise, with open shares within 0.001 and last errors within 4 cm, either way.

Campaign seeds 301 to 332 gave an open share of 0.884 and a final error of 0.50 m before and after, and no breach of `honest` or
`widening`. Seeds that missed `recovery` by 1 to 6 cm went from two to three. Run again with firmness and standing
on and off, one of four such seeds missed both ways, one only with them, one only without, and one neither way.

## Not kept

- **Weighting the velocity fit by the rounds between positions**, since they are now fewer. With positions 10 rounds apart
  the fit forgot too soon to become significant. The plain fit only learns later, and the growth covers that.
- **Checking every peer's range against the list in each wake** cost 3.8 µs, nearly as much as the relisting that it saved,
  probably because each peer is an object on a cold cache line. The check now runs where a range is set.
- **Keeping the old map when a peer rebuilds its patch.** Frames last, so it is nearly right. Alignments fell from 110 to 83,
  about 1.5 µs. The final error of 24 campaign seeds rose by 0.8 ± 0.7 cm: perhaps nothing, but so is the gain.
- **One kernel for a beacon's whole store, and one for step, correction and assessment.** Neither was built. By the profile, the
  first would save about 2 µs and the second about 7, half of which standing assessments have taken. A kernel that calls
  others is optimised again with all of them, so the second would lengthen the compile's longest chain.

## What is left

The aim was missed. The profile is flat again. A stake still thinks in about 180 of 480 rounds, and
hears about 2,000 sections, each a few Python calls on cold caches. Fewer steps while the mesh is young, and fewer stamps,
would gain more than any further kernel.

## The firm rule as built

**A firm stake** has had one image from its own anchors for 10 rounds, outside a thin sheet. It resects at once if an anchor comes, goes or changes by half a
deviation, and otherwise every 60 rounds or 0.3 m of ice. Small changes in its peers' lists wait up to 120 rounds.
