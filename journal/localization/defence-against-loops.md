# The defence against loops, off and on

## Problem

In a cluster every stake hears its own evidence back from many sides. Belief propagation counts it again each time, so its
variances shrink while the error does not. A stake with 250 neighbours could also spend CPU, memory and bytes without bound.

## Options

*Off* runs the same mesh, but publishes the variance of textbook belief propagation: what the links would leave if the
neighbours were exact. It keeps the product's slack of about 4.5 standard deviations, so it flatters the textbook. *On*
publishes the spread of the aligned particles. In both, a stake has at most 16 peers.

`python -m benchmarks.defences clusters-small --seed N` at beedce4, for seeds 1, 2 and 3:

| | off | on |
| --- | --- | --- |
| `honest` | holds, **broken**, **broken** | holds |
| coverage of all stakes, worst round | 92%, **67%**, **77%** | 100%, 100%, 99% |
| cluster coverage, whole run | 99.7%, 97%, 94% | 100% |
| cluster's median error | 0.27, 0.56, 0.50 m | 0.25, 0.61, 0.57 m |
| cluster's median reach | 0.92, 0.98, 0.97 m | 2.37, 2.23, 2.68 m |
| cluster stakes usable at the end | 100% | 100%, 99.6%, 100% |
| worst stake's move a round, over its reach (limit 0.1) | 0.061, 0.035, **0.101** | 0.020, 0.028, 0.032 |

The textbook's reach is the same whatever the error, and on seed 1 the error happens to be small. The test in CI therefore
uses seed 3. With the slack, the cluster itself stays above 90% over the run; `honest` breaks in the worst rounds.

| neighbours (seed 3, on) | CPU a round | state | bytes an hour |
| --- | --- | --- | --- |
| up to 16 | 232 µs | 68 KiB | 6,199 |
| 17 to 50 | 345 µs | 79 KiB | 6,770 |
| 51 to 120 | 412 µs | 89 KiB | 6,267 |
| over 120 | 466 µs | 96 KiB | 4,503 |

I set a limit of twice the sparsest band before measuring. CPU sat on it, at 1.76 to 2.06 on a loaded machine.

## What a crowd costs

A stake with 200 neighbours hears 70 frames a round, 60 of them from stakes that are no peers, and each cost 2 µs to check and
refuse. I expected that to be the whole excess. It was under half: the stake also solved its patch three times as often. An outage
makes some peer swap a link every few rounds, and each swap had every listener solve, send and align anew.

| CPU a round; a cluster of 900 among 1,900 stakes, 180 rounds, seed 7 | up to 16 neighbours | over 120 | ratio |
| --- | --- | --- | --- |
| before | 200 µs | 434 µs | 2.17 |
| a known non-peer's frame stays unopened, unless it names the stake or has a new stamp | 197 µs | 364 µs | 1.85 |
| and a crowded patch is kept when a list gains or loses up to four links | 181 µs | 273 µs | 1.51 |

The first change leaves every output as it was, except that a place lost by a fifth GPS stake can be filled a wake later. On 16
fresh seeds of `clusters-small` the two took the ratio from 1.87-2.37 to 1.37-1.52 and a cluster's bytes down by 7%. Open share
(0.924) and the cluster's median error (0.72 m, then 0.73 m) did not move.

A third of a crowd still talks for 300 rounds because somebody ranged it during the cold start. I left that: a stake cannot tell
such a reading from a real listener's, and one that falls silent too early starves its listeners.

## At 20,000 stakes

One run of `clusters`, seed 7, at beedce4, with the defence on only: every promise holds and the open share is 0.953. The worst
round's coverage is 99.8%, and 99.8% of cluster stakes end usable. Two limits are missed. The most restless of all 20,000 stakes
moves 0.139 of its reach a round, where the median cluster stake moves 0.005. CPU with over 120 neighbours was 2.34 times that
with up to 16, before the two changes above; memory is 1.39 times.

## The most restless stake

Seed 1901 missed the same limit, at 0.123. I had expected a crowd's loops, and recorded every stake's last 40 rounds to see. The stake was in no cluster. It had ten links
that fitted, and an image that was 2.2 m off and claimed 0.5 m. Disagreement pulled it towards the image, the links pulled it back, and so on for as long as the vector stayed wrong.
A crowd's listener was dragged 3 m in the same way, against 13 links. The next worst stake moved 0.044.

| a mode that three links have held for 10 rounds; 12 campaign seeds | median error (m) | median reach (m) | `storm-small` error, 6 seeds (m) |
| --- | --- | --- | --- |
| is pulled, as it was | 0.500 | 2.14 | 0.573 |
| is never pulled, as in a thin sheet | 0.495 | 2.24 | 0.587 |
| **is pulled by a sharper image, but not by disagreement** | 0.498 | 2.13 | 0.570 |

The last two rows also have [the doubt](../faults/doubt-that-only-links-clear.md), cleared by five links and by four, and each missed `recovery` in three storms against two. On seed 1901 the worst stake now moves 0.042,
and four of 20,000 pass 0.03. Those are single jumps, when a link or a tier changes. On eight fresh seeds of `clusters-small` the worst moves 0.042, against 0.037 before.

Usable stake-rounds that are not covered rose on 24 campaign seeds, from 279 to 488, nearly all in three runs. I did not trace them. The lowest coverage went from 98.9% to 98.6%.

## What the built-in hid

Its clusters are far from GPS on purpose, so it never tried a GPS stake *inside* a crowd. Peers were the 16 lowest addresses,
a GPS stake was seldom among them, and its beacon never left it. With 64 stakes 20 m apart, 11% became usable; 14 m apart,
only the GPS stakes. Frames now carry a bit for GPS, and the four lowest such stakes in earshot always get a place. All eight
grids tried, 8 to 26 m apart, then ended 100% usable.

A 16-stake test of censoring found a second fault of loops. The floating mesh ran away, its particles 12 m out at round 200
and 66 m at round 1,000, so rounding never let it fall quiet. [The mesh's journal](floating-mesh-and-momentum.md) has the cure.

## Choice

Aligned particles, at the price of 2.3 to 2.8 times the textbook's reach. That is still half of what is usable.

## A crowd that spun

One of 16 lone crowds of 250, ringed by six GPS stakes, broke `honest` with no fault at all. I suspected the new ration of links, and then a blocked path to a GPS stake. The
ranges were fine. The whole mesh had turned by 0.28 rad in 130 rounds, and each anchor was metres out of date. Limiting a crowded stake's pace to 0.02 m a round
took the worst coverage from 71% to 99%, but the mesh still turned by 0.063 rad in its first hour. I had expected under 0.05, and my first response was to swap that test for
one on error. The outside audit objected.

A one-way link does no harm until its push comes back by some path. So I drew the graph of who uses whom, and summed the unbalanced forces in its loops. There were three causes.

1. **A false claim to the core.** Two GPS stakes had under four links to the core, fell back on their listeners, and still said that they were in it. That closed loops through 374 one-way
   links. A belief now carries a tier from 0 to 3, one deeper than the peers that it leans on, and none of those links is left in a loop. One bit that means
   "I hear only the core" would not do: once a core was lost, no stake could start it again.
2. **A GPS stake in the core** heard only its three to five links to the backbone, all on one side. It wandered by metres, and a sharp stake gives a vague one's link less weight than it gets back.
   At a crowd's fringe it now follows all its peers, and the core does not hear it.
3. **A muted peer.** On one layout three backbone stakes had patches of five points, took themselves to be behind a neck, and kept muting a peer. Such a stake now stays out of the core too.
   Why their patches are so small, I did not find out.

| lone crowd with a surge, seeds 11 to 17, no limit on pace | turn in 260 rounds, mean / worst (rad) | median error (m) | median reach (m) |
| --- | --- | --- | --- |
| tiers | 0.036 / 0.069 | 0.43 | 2.24 |
| and GPS stakes follow | 0.028 / 0.110 | 0.38 | 2.00 |
| and so do stakes that mute | 0.017 / 0.057 | 0.38 | 1.95 |

With tiers alone, the first crowd turns by 0.021 rad in its first hour. I took the limit on pace out, and that was wrong. A backbone of 16 is light, and links cannot pull both ways while
wiped stakes rejoin it. With `benchmarks.refills plain --order half --seed 61` it turned by 0.03 rad in ten rounds, and coverage fell to 73%. The limit is back, and that run keeps 98.5%.
Without it, 13 clusters of 900 among 1,500 stakes ended with a median error of 0.70 m, against 0.63 m before all these changes. With it, seven of them end at 0.67 m, against 0.64 m.

Two small imbalances remain. The ends of a link disagree until a new reading has crossed it, which at round 40 can be half of a backbone's links. And a new peer counts as two-way until its list is heard,
which left up to 11 such links in a core of 660. Counting a stand-in for an absent peer as one-way changed nothing.

## What is left of a crowd's missed `recovery`

The surge is [the one studied before](../readings/refilling-lost-disks.md#a-surge-within-a-crowd-not-mended). Seeds 31 to 44 played no part in the three changes above. *Own error* leaves out what the whole crowd shares.

| seeds 31 to 44 | missed `recovery` | surged stakes' error before / after (m) | their own error after (m) | median reach (m) | turn (rad) |
| --- | --- | --- | --- | --- | --- |
| before | 7 | 0.42 / 0.46 | 0.35 | 2.40 | 0.061 |
| now | 5 | 0.41 / 0.48 | 0.31 | 1.91 | 0.007 |
| without the limit on pace | 3 | 0.42 / 0.48 | 0.31 | 1.93 | 0.009 |
| the same without the surge | 0 | 0.42 / 0.38 | 0.25 | 1.92 | 0.010 |

On seeds 11 to 24, the last two rows missed 2 and 1. So the receivers' noise explains few of the misses, although it moves the shared error by 0.2 m. Most are ours: the ranges lag behind the surge.

A model of one listener said that two changes would halve that lag for no readings on calm ice: fading a one-way link's readings over 0.4 m, and reading all links again 1.5 periods after they showed motion.
On the 28 seeds they took the own error from 0.31 to 0.29 m. But the surged stakes' whole error fell by under 0.01 m, and the misses stayed at 5, so I left them out.

After wipes, the own error comes back to where it was, and the rest was the wandering anchors. In 21 `plain` runs of `benchmarks.refills` on seeds 31 to 37, the error about 50 rounds after the second wipe fell from 0.42 m to 0.32 m.
Without any wipe it is 0.36 m. Misses fell from 2 to none.

Since then the ledger has learnt to throw away results that show no change, so a listener could range every stale link at no cost in readings. On seeds 31 to 38 that
missed `recovery` three times, as the probes do, and left an own error of 0.285 m against 0.277 m. So the probes stay. Replaying the recorded errors with the surged stakes'
own error held at what it was before leaves one miss of the three. Holding the shared error leaves three. The lag is still the larger cause, and it is not mended.

## Why a crowd whose frames collide misses `recovery`

`benchmarks.refills collisions` judges the second wipe. On seeds 111 to 126, 11 of 48 runs missed: eight on median error, two on reach and one on coverage. I split each
round's error into the receivers' own, the GPS stakes' places in the mesh, the age of their anchors, and each stake's own. There are two causes.

- **A wiped backbone starts late.** Its links to itself are lost with both ends, and nobody may range while the crowd refills. So it has two links a stake for 25 to 30 rounds,
  and is still settling when the 50 are up. Six of the 11 misses are in the third of the runs that wipe the backbone second.
- **Anchors are old.** A GPS stake on a few links moves by 1 to 2 m, and the anchors that the crowd holds are often 15 to 40 rounds old. The shared error then wanders by
  0.3 m or more, and the promise allows 0.1 m.

Each row has 36 runs on seeds 111 to 122. The error is the median at the end, and its standard error between rows is about 0.03 m. The two parts have different ledgers.

| | missed `recovery` | error (m) | reach (m) | readings lost |
| --- | --- | --- | --- | --- |
| as it was | 10 | 0.69 | 3.32 | 0 |
| an oracle gives everyone every anchor at once | 6 | 0.53 | 2.92 | 2 |
| a first form of [the doubt](../faults/doubt-that-only-links-clear.md) | 9 | 0.63 | 3.31 | 0 |
| and anchors every 4 rounds | 6 | 0.59 | 3.23 | 3 |
| and instead, a GPS peer's belief stands for its anchor | 8 | 0.58 | 3.18 | 0 |
| and instead, a listener takes a link for two-way only if it is listed | 11 | 0.63 | 3.08 | 10 |
| with the later ledger and the doubt | 5 | 0.58 | 3.26 | 3 |
| and no pace in a crowd | 8 | 0.59 | 3.08 | 3 |
| and instead, a GPS peer's belief stands for its anchor | 9 | 0.60 | 3.17 | 2 |
| and instead, a hub that owes no refill may range during one | 3 | 0.54 | 2.99 | 10 |

I kept none. The peer's belief looked like a gain twice, and on the full second set was none. Ranging during a refill does what it should: on the two runs that I read,
the backbone had its links back within 20 rounds. But it lost 10 readings against 3, and `durable` matters more. It is the one to try again when refills have room to spare.

One finding is unused. Only 31% of the listeners are anybody's peer, yet all of them talk, because an unheard or short range list makes a link count as two-way. Requiring
the listing silenced half of them and took the error before the second wipe from 0.85 to 0.70 m. The error after it stayed, so more runs missed, and 10 readings were lost.
