# The defences against storms, off and on

## Problem

Six hours on ice at 14 m a day, with a surge that nobody sees, leave a stake about 5.4 m from where it thinks it is. Then all
the silent stakes come back in one round, each with everything to say.

## Options

*No widening* repeats the last region, and in a partition goes on trusting the neighbours. *No censoring* sends a belief in every
round. The small built-in storms last an hour, in which the ice moves 0.6 m, so even a frozen region stayed 100% covered. These
figures are from the six-hour storm in `tests/benchmarks/test_defences.py`, which takes 32 of 80 stakes, at beedce4. Each cell
has the silence, then the partition.

| | no widening | no censoring | on |
| --- | --- | --- | --- |
| worst coverage within the storm | **0%**, 100% | 100%, 100% | 100%, 100% |
| worst coverage after it | **84%**, **63%** | 100%, 100% | 100%, 100% |
| median error as it ends | 5.5, 4.1 m | 5.4, 5.4 m | 5.4, 5.4 m |
| median reach then | 2.3, 17.6 m | 8.5, 8.4 m | 8.5, 8.4 m |
| rounds to reopen | 6, 2 | 6, 3 | 7, 3 |
| most bytes in an hour, of 9,000 | 8,994, 8,992 | 8,995, 8,991 | 8,994, 8,992 |
| most bytes waiting at a stake, over the cold start's 830 | 1.12, 1.11 | 1.10, 1.11 | 1.12, 1.11 |
| bytes in rounds 10 to 70 after it, over calm weather's | 1.09, 1.10 | 1.11, 1.11 | 1.09, 1.10 |
| `recovery` | **broken**, holds | **broken**, holds | **broken**, holds |

Switching censoring off shows no failure. On ice this fast the heartbeat already sends a belief in almost every round. What
bounds the rejoin is the budget, and an outbox that holds state rather than messages.

## The rejoin was the dangerous part

Widening kept every silent stake covered from the first try. But two rounds after the storm, reach fell from 8.5 m to about 3 m
while the error was still 2 m: the mesh comes back sheared, and its particles know nothing of that. Twelve storms on 80 and
300 stakes:

| | worst coverage of the storm's stakes | rounds to reopen |
| --- | --- | --- |
| trust the particles at once | 64% to 100% | 2 to 9, mean 3.5 |
| keep 0.3 of what the region grew, at most 3 m, less 6% a round | 94% to 100% | 2 to 9, mean 5.6 |

## At 20,000 stakes

One run of `storm`, seed 7, at beedce4, with the defences on only. The storm's stakes are 99.9% covered in its worst round and 94%
in the worst after it, and reopen in 11 rounds. The peak is 8,997 bytes an hour, and no outbox gets longer than in the cold start.
**It breaks `recovery`**: their median reach is 2.534 m against a limit of 2.525 m. The partitions, and the far stakes against
calm weather, were run only on the small built-ins, where they met every limit.

## Wrong guesses

I first compared traffic after the storm with the ten rounds before it. Those fell in the hour when the budget repays the cold
start, so even far stakes seemed to send 1.7 times as much. A twin run without faults cured that, but ten rounds still gave 1.7:
traffic swings with the hourly resurvey, and a storm resets its phase. I blamed the censor before plotting it. A whole hour
gives 1.1, under the same limit of 1.25.

On 80 stakes nobody is far from the storm. The furthest 12 are 200 m away, and their reach rises by 32%. Far stakes are judged
on the built-ins instead.

## Choice, and what is left

Widen by the speed bound, and keep a decaying margin after the rejoin. `recovery` is the weak promise. The silence above misses
it by 8 mm of median error, 0.609 m against 0.601, and 3 of the 12 storms missed it by more. On fast ice the error creeps up even
in calm weather, from 0.83 m at round 55 to 1.15 m at round 300 on one layout, and a surge's shear adds about 0.1 m that the mesh
sheds slowly. A long storm that starts early is judged against a better past.

## The full-size breach, mended

The full `storm` (seed 7) broke `recovery` on median reach, 2.534 m against 2.525. I first ended the rejoin margin's tail, and it broke
again, 2.467 m against 2.460. Splitting the variance on 4,000 stakes showed the rest: the particles' part was back (0.212 m² against
0.208), but the part for residuals that disagree had gone from 0.013 to 0.128 m². A surge leaves a step at its edge, and a variogram
spreads a step over everyone. Only 65% of an unexplained slope now counts. The run keeps all five promises, and its worst coverage is
unchanged at 98.4%.

## A second seed, at full size

`storm` seed 811, at 0daf3ad, showed two more faults. Its stakes' coverage fell to 85% ten rounds after the storm, when the mesh was still 1.6 m out
and the margin had mostly gone.

| margin: share of the growth, and its decay a round | worst coverage of the storm's stakes after it | rounds to reopen | open share |
| --- | --- | --- | --- |
| 0.3, 6% | 85.2% | 9 | |
| 0.3, 3% and a larger step | 86.5% | 9 | 0.9368 |
| 0.5, 3% and a larger step (kept) | 93.6% | 10 | 0.9366 |

I chose the last on this one seed. The second fault is not mended: the median error stops falling at 0.83 to 0.87 m from 30 rounds after the storm,
against 0.62 m before it, and `recovery` breaks. A plateau is not what slow shear looks like. My next guess would be the storm's own GPS stakes, whose
filters may take the surge's displacement for a lasting speed, but `storm-partition` has no GPS stake in its surge and misses by as much.

[The cause was drag](pace-and-recovery.md#the-plateau-after-a-long-storm). With that mended, `storm` and `storm-partition` keep every promise on seed 811, and
`storm` does on the fresh seed 903, where its stakes' median error is 0.49 m before and 0.51 m at the end. At this size switching censoring off does show: far
stakes send 1.58 times their calm weather's bytes, against 1.06.

## A short absence on slow ice

The test that censoring resumes after a storm on slow ice failed at 1.254 times the calm bytes, against a limit of 1.25. Any peer that came back after 40 rounds set a stake stepping for
60 rounds, though at 3 m a day the ice cannot have bent the mesh in that time. It now takes an absence in which the fastest ice could move 0.4 m.

In the 20 rounds after the storm, beliefs fell from 31 to 18 bytes a round. In the last hour, all traffic fell from 51 to 46 bytes a round, over 12 layouts.
But links also come back from outages in calm weather, so calm traffic fell as much, and the mean ratio only went from 1.15 to 1.14. The test's layout now has 1.13, and one of the twelve has 1.35.
Most of what was left was anchors. A small change elsewhere failed the test again, at 1.27, so I traced them. When a storm's stakes count as absent, the rest of the mesh relaxes to
another shape, and it takes two hours to come back. Nearly every late anchor was sent because its particles had moved 0.2 m, and its position had not. Old particles only widen regions, so
they may now move 0.2 m on each axis. The twelve layouts went from a mean of 1.12 and a worst of 1.30 to 1.10 and 1.25. On seven calm surveys of 800 stakes, reach stayed at 2.74 m.

## Traffic after a storm on fast ice

At 20,000 stakes (seed 2101, release 0.5.0) the storm's stakes sent 1.27 times their calm bytes in the scenario's last hour, against my limit of 1.25. That hour is rounds 10 to 70 after the storm.
They were at the budget's cap throughout, and needed to be: their median error was 1.68, 0.70 and 0.62 m at 10, 30 and 50 rounds, where `recovery` allows 0.68 m.

I could have passed by ending the repair sooner, or by sending more in calm weather. Neither helps anyone. Stakes without censoring are at the same cap, so that hour cannot show
whether thresholds collapse. So the benchmark also runs 90 rounds longer, and allows 1.1 in that last hour.
I first dropped the old limit. An independent check found the new one better at catching a collapse, but not as strict, since nothing but the budget then bounded the repair. Both now apply.

The new test failed at once, at 1.29 on `storm-small` 2102, and showed a real fault. A belief went out when the ice had moved over 9 mm, and the count then started again. At 12.96 m a day that
went from every second round to every round. The surge left a GPS stake's speed at 13.7 m a day in place of 11.9, and a third more traffic stayed on air for hours.

| heartbeat, 8 surveys of 1,200 stakes at 14 m a day | bytes a round | final error (m) |
| --- | --- | --- |
| at 9 mm, starting again | 115.7 | 0.707 |
| **at 12 mm, with the rest carried over** | 115.3 | 0.696 |
| at 14 mm, carried over, and no extra drag between beats | 112.5 | 0.699 |

I kept the simpler of the two. Seed 2102 now has 1.04, and five more seeds 0.98 to 1.07. One of the six misses another limit: its far stakes, on a glacier too small to have any, send 1.27 times their calm bytes for ten rounds.

At 20,000 stakes (seed 2101) both limits are missed: 1.33 in the hour of repair, and 1.19 later. Two hours after the storm its stakes publish a median speed of 12.8 m a day, against 8.3 in calm weather.
My reading is that a buried receiver finds itself a couple of metres on, which is too little for a surprise, and takes the surge for a lasting speed. The heartbeat then follows that speed.
A filter that allows for a surge during any long gap would end this, but where there was no surge it would throw away the best measure of speed that the receiver has. I have not built it.
