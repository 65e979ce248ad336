# Sleeping between beats, and saying less

## Problem

A settled stake sent 2,300 bytes an hour on slow ice and 6,000 on fast, and ran its whole estimator in every round. The
profile was flat: 765 calls a wake, none over 8% by itself. The work on honesty and readings had just added about 40% to
it. Compiling one more function could not halve that. Running all of it less often could.

Skipping the step in rounds without a frame had gained 1% (prototype figure), because with a dozen neighbours hardly any
round is without one. So the stake has to ignore frames for a while, and the design is about which frames it may ignore.

## Designs

**A pulse from the anchors** (not built). Every GPS stake stamps in the same round, and a stake wakes when the wave
reaches it. The nearest anchor's news then travels at full speed for six frames an hour. But a stake needs six anchors,
and the other five travel against the wave at one hop a pulse: 250 rounds for the furthest.

**Free-running beats** (kept). Each stake has a phase of its own. Some neighbour's beat falls in nearly every round, so a
flood crosses about a hop a round in every direction, which is what the test for a stake cut off from GPS already allowed.
That sets the beat: at 8 rounds, news of an anchor would still be arriving 30 rounds into a partition, when regions must
be growing. It is 5, or fewer where the fastest ice could move 0.1 m meanwhile.

A frame carries one bit, `calm`. A stake that is new, restarted or shaken sends without it and so wakes its neighbours,
which then behave exactly as before.

Two things follow from the promises:

- A beat waits for a frame. Otherwise a stake that is silenced would work through frames held from before, and publish a
  region that does not contain its last one.
- Frames are checked and deduplicated before they are held. Otherwise a duplicate could wake a stake, and a run with
  every frame delivered twice would differ.

## What each change gained

Four seeds each of 500 stakes with four receivers, rounds 151 to 240, on ice of 1 and of 14 m a day, before the map was
carried by radio. The rows after the third change one thing in the third.

| | bytes an hour, slow / fast | median error, fast (cm) | kept |
| --- | --- | --- | --- |
| no sleep | 2,194 / 5,062 | 62.3 | |
| sleep | 2,008 / 4,375 | 62.0 | yes |
| and a heartbeat for each 50 mm of ice, not 12; a resurvey for 2.5 m, not 0.5 | 2,008 / 2,812 | 62.2 | yes, at 60 mm |
| a heartbeat for each 100 mm | 2,008 / 2,635 | 62.6 | no |
| no repeats after 27 and 81 rounds | 1,685 / 2,499 | 62.3 | yes |
| a tie point is sent at 0.3 to 0.35 m, not 0.12 to 0.2 | 1,944 / 2,635 | 61.7 | at 0.25 |
| a belief is sent at 12 cm, not 5 | 1,947 / 2,707 | 62.6 | at 10 |
| a wide belief talks for 90 rounds, not 240 | 1,885 / 2,677 | 62.4 | at 120 |
| one prompt anchor, not two, and longer gaps for the rest | 1,936 / 2,691 | 63.2 | no |
| a heartbeat of 15 rounds, not 10 | 1,943 / 2,817 | 62.7 | no |
| ranges are listed again at 1.5 m, not 0.7 | 1,994 / 2,726 | 63.0 | no |
| young for 30 rounds, not 60 | 2,053 / 2,539 | 66.4 | no: 6% more error on both ices |

The long talk of wide beliefs was a loss even where it was meant to help. With all receivers at one end, cutting it to 90
rounds took the bytes from 4,476 to 3,026 and the error from 80 cm to 73.

One more change was not measured alone. A link back from an outage counted as a peer back from a storm: both ends talked for 60
rounds and repeated all that they knew. On fast ice that kept stakes awake in 39 rounds an hour. Now it takes two returning peers
to shake a stake, and a returning peer gets only the records that changed while it was away.

With all that was kept: 1,455 and 1,647 bytes an hour, awake in 21 and 20 rounds an hour. Without sleep the same code sent 1,663
and 1,897, and took 430 and 459 µs a stake-round against 291, side by side.

The target of 1,100 on slow ice is missed. What is left there is 14 headers (406), beacons (286), beliefs (283), patches
rebuilt as the links that began in an outage come up (204), and ranging with its ledger (205).

## Errands

Beats account for 11 wakes an hour. About 8 more were a stake waiting for the ledger's answer or probing a link, and each
ran the estimator for nothing. Such a wake now serves the ledger and the ranging, and leaves the beliefs unread.

## What sleep broke

All three were rules that counted wakes and meant time.

- The nudge that turns the mesh back to the world's heading came once a step, so with fewer steps the mesh followed 28% of
  a turn of the ice, where the test asks for half. A step now carries the nudges of the rounds that it waited.
- A baseline whose source is gone dies by counting its road up to a limit. At a beat a hop that took 75 rounds. Any
  lengthening of a suspiciously long road is now sent at once, and not calmly: 50 rounds.
- A crowded stake gave a vacant place to whichever held frame came first, which depended on which frames it had opened.
  It now wakes for a vacancy, and only frames of that round may take it.

## The storm tests' yardstick

Three tests held the hour of repair after a storm to 1.25 times calm weather's bytes, and failed at 2.2 to 3.8. The repair had
not grown. The calm had shrunk:

| bytes an hour, rounds 11 to 70 after the storm | 0.6.0: storm / calm | now: storm / calm |
| --- | --- | --- |
| six hours of silence | 8,144 / 6,897 | 7,299 / 2,035 |
| six hours of partition | 8,126 / 6,897 | 6,388 / 2,035 |
| `storm-small` | 7,682 / 7,029 | 7,031 / 2,951 |

A mesh that is 5 m out of shape cannot mend in 50 rounds on three more beliefs an hour, so the ratio could be met only by
wasting bytes in calm weather. Those tests now count calm weather as at least 6,200 bytes an hour. That allows 7,750, where the
old ratio allowed over 8,600. A new test asks for the old ratio against the true calm once the repair is over: it is 1.20 and 1.21,
so the aim of 1.1 is missed. The full-size benchmark keeps the plain ratio, and reports its miss.

That new test then failed at 1.26. The excess was patches: a storm leaves small changes in every list, and the rebuilds that
had waited for them all fell due two hours later, each sent four times. Such a refresh now goes twice, since a peer that misses
it still has a patch in the same frame: 1.20 again. My first form of it also thinned urgent rebuilds, and that run missed `recovery` by 0.03 m.

An independent check found the new limit as strict in bytes for the storm's stakes, but weaker for stakes far from it. Those send 1.39 times
their true calm on `storm-small` (0.6.0: 1.05), and no test now holds them to 1.25. That is a miss.

## Velocity, and the storm's open share

`frostmark` fell from 0.956 to 0.938, all of it in the storm. A silenced region grows at the speed bound unless the stake has published a velocity, and under
a third of the storm's stakes had one. The error model asked for three standard deviations, and a sleeping stake gave its fit a quarter of the
positions. Positions now count for the rounds that they stand for. The threshold, on eight surveys of 1,000 stakes after two hours, with a bound of 25 m a day:

| deviations of speed, heading | hours that the fastest fifth would stay open, 14 m a day | stakes that a surge to the bound would outrun by 0.15 m an hour: at 14, at 4 m a day |
| --- | --- | --- |
| 3, 2.5 | 2.69 | 0, 0 |
| 2, 2 | 2.88 | 0, 0.8% |
| **1.5, 2** | 2.98 | 0, 1.2% |
| 2, 1.5 | 2.98 | 0.8%, 1.1% |

The stated deviation is calibrated (mean z²/2 of 1.17 and 0.58). The error model's tests of unseen motion pass with the row that I kept.

## Settled bytes against 0.6.0

`benchmarks.hard_ground settled-slow settled-fast --seeds 5311-5314`, medians. The last row is `2b91d9b` with the handhelds' map taken out.

| | bytes an hour at 1 m a day | at 14 m a day | error (m) at each |
| --- | --- | --- | --- |
| 0.6.0 | 2,384 | 6,143 | 0.66, 0.73 |
| `2b91d9b` | 2,346 | 2,550 | 0.57, 0.78 |
| without the map | 1,425 | 1,713 | 0.62, 0.72 |

Without the map, fast ice meets its 2,000 and slow ice misses its 1,100. On slow ice the map spends nearly all that sleeping saved.

## The full storm leaves a scar

The small storms in the tests recover, and one early run of `frostmark` did, so we kept these changes without trying several seeds at full
size. That was a mistake. Of five fresh seeds, three break `recovery` (5301, 5342, 5344), and so does `storm` on 5304. Release 0.6.0 holds
on 5301, the only one that it was run on. On seed 5342, whose storm ends at round 360:

| round | 119 | 362 | 370 | 390 | 410 | 420 | 479 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median error of the storm's stakes (m) | 0.53 | 1.81 | 1.19 | 1.03 | 0.79 | 0.74 | 0.74 |
| their shared shift along x | -0.30 | -1.70 | -0.97 | -0.86 | -0.61 | -0.57 | -0.55 |
| their error without the shared shift | 0.46 | 0.89 | 0.77 | 0.63 | 0.53 | 0.52 | 0.55 |
| error of the other stakes | 0.51 | 0.54 | 0.53 | 0.52 | 0.50 | 0.50 | 0.51 |

Most of the excess is one shift of the whole block, and it stops leaving when the stakes sleep.
[Following the shear](../localization/following-the-shear.md) has its two causes and their cure.
