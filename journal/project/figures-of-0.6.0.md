# The figures of release 0.6.0 and before

These stood in the manual until 0.7.0. Their regions gave up slack to fit 5 m, which flattered open share, above all in sparse surveys.

Run these from a checkout, with the `bench` extra installed (`pip install -e '.[bench]'`). Each takes a fresh seed unless
given `--seed`, and prints it.

| command | prints |
| --- | --- |
| `python -m benchmarks.table` | every target at 20,000 stakes, the slowest stakes by cause, and the peers |
| `python -m benchmarks.table open map --stakes 2000` | some rows at another size; `--help` lists the rows |
| `python -m benchmarks.budget_sweep --out sweep.png` | error, reach and coverage for budgets of 900 to 9,000 bytes an hour |
| `python -m benchmarks.peers METHOD...` | other estimators, round by round |
| `python -m benchmarks.campaign --seeds 1-200` | random faults on fresh layouts |
| `python -m benchmarks.small --gps 6` | five layouts of 2,000 stakes, two with GPS at random |
| `python -m benchmarks.ideal` | what a central observer that no fault touches makes of those two |
| `python -m benchmarks.refills` | crowds whose disks are wiped in two halves |
| `python -m benchmarks.realworld` | poor hardware, awkward layouts, a season and real data |
| `python -m benchmarks.defences [NAME...]` | clusters, mirrors and storms, with each defence off and on |

A figure from a run that breaks a promise is marked void.

## Targets

`python -m benchmarks.table open map bound bytes cpu check tails --seed 814 --workers 18`, at commit `2788711`, on a busy 32-core
AMD EPYC virtual machine with Python 3.13. One run each; all five promises held in them.

| measure, at 20,000 stakes | result | target | |
| --- | --- | --- | --- |
| open share on `frostmark` | 0.960 | at least 0.88 | met |
| rounds to map: `frostmark` / GPS spread / at random | 11 / 12 / 29 | at most 30 / 30 / 45 | met |
| rounds to reopen after the storm | 7 | at most 15 | met |
| median error at round 120 over the central bound, `frostmark` / ice at 1 m/day | 1.11 / 1.02 | at most 1.25 | met |
| the same for reach | 2.11 / 2.00 | at most 2.0 | missed / met |
| bytes in rounds 91 to 120, ice at 1 m/day | 28% of the budget | at most 25% | missed |
| CPU a stake-round on `frostmark`, sim | 0.332 ms: 0.15 of GTSAM's 2.21 ms a stake, timed in the same run | at most 0.2 | met |
| `icestake check` on the `frostmark` record | 22 s, 2.7 GiB | 60 s, 4 GiB | met |
| CPU, memory and bytes a stake at 200,000 stakes over those at 20,000 (`scale`, 24 workers, at `4c822df`) | 1.01, 0.37, 1.01 | at most 1.2 | met |

With real processes, `icestake run frostmark --seed 2001` (at `5024255`, Python 3.11) kept all five promises, with an open share of 0.961. It mapped in
11 rounds, and its median error at round 120 was 0.50 m. A stake-round took 1.3 ms with the emulators. Under Python 3.13 (at `4c822df`) it took 0.73 ms, which is
0.37 of GTSAM's (target 0.5). [running.md](../../docs/running.md#measured) has a process's memory,
and [scaling-out.md](../hosts/scaling-out.md) the runs on up to 1,000 machines.

### Against earlier versions

`icestake run frostmark --engine sim --seed S` on all 32 cores of an otherwise idle machine, under Python 3.11, alternating two
commits. With 32 workers and this Python, CPU is about 0.25 of the GTSAM time above, which is over the target.

| seed 2202, three times | 0.5.0 (`7b86102`) | 0.6.0 (`5223063`) |
| --- | --- | --- |
| CPU a stake-round (µs) | 584 / 541 / 567 | 567 / 572 / 571 |
| bytes a stake an hour | 5,747 | 5,698 |
| open share; all promises held | 0.954 | 0.956 |
| worst coverage | 99.6% | 99.9% |
| rounds to map / to reopen | 11 / 7 | 11 / 7 |
| error / reach over the central bound | 1.03 / 1.95 | 1.03 / 1.96 |

| seeds 51 / 52 / 53 | `baseline` (`e3f22ab`) | `6a1f663`, just before 0.1.0 |
| --- | --- | --- |
| CPU a stake-round (µs) | 604 / 554 / 549 | 471 / 488 / 479 |
| bytes a stake an hour | 5,967 / 5,946 / 5,954 | 5,597 / 5,580 / 5,592 |
| open share | void (`recovery`) / 0.946 / 0.945 | void (`recovery`) / 0.947 / 0.946 |
| error over the central bound | 1.38 / 1.19 / 1.42 | 1.37 / 1.19 / 1.40 |

### The slowest stakes

From the `frostmark` run of the first table. Reach is at round 120. Each stake counts under the first cause that fits it.

| cause | stakes | reach, 99th percentile (m) | rounds until usable, 99th percentile | share of closed stake-rounds |
| --- | --- | --- | --- | --- |
| mirror-ambiguous ridge | 298 | 924 | never | 18.3% |
| cluster | 1,570 | 3.4 | 11 | 6.1% |
| up to 6 neighbours | 311 | 4.9 | 77 | 1.8% |
| edge | 346 | 3.4 | 39 | 1.8% |
| over 9 hops from GPS | 135 | 2.8 | 17 | 0.6% |
| none of these (cold start and the storm's last hour) | 17,340 | 2.9 | 15 | 71.3% |

### Small surveys

`python -m benchmarks.small --gps 6 --seed 961401` and `--gps 12 --seed 734309`, at `a621c00`. All ten runs kept every promise, and met the
goal: to map in 60 rounds, with a median error of at most 1 m.

| GPS stakes in 2,000 | rounds to map, GPS spread | GPS at random | median error (m) |
| --- | --- | --- | --- |
| 6, which is `frostmark`'s share | 20, 29, 18 | 28, 27 | 0.52 to 0.88 |
| 12 | 15, 10, 10 | 12, 14 | 0.43 to 0.64 |

**The first row is a lucky draw.** Random receivers often leave a kilometre or two beyond the last of them, where the mesh keeps a long bend from its first landmarks.
Of 24 more random layouts for each count, **12 mapped in 60 rounds with 6 receivers**, and all did with 12 and with 20. Two of four earlier ones missed with 12.
[The journal](../localization/vectors-far-from-gps.md) has those runs and the causes. Spread the receivers, and put one near each end.

## Faults at random

`python -m benchmarks.campaign --seeds 7001-7200`, at `5223063`: 191 of 200 surveys of 150 to 400 stakes kept every promise. Nine
break `recovery` on median error, by 0.006 to 0.073 m (7025, 7032, 7035, 7103, 7104, 7126, 7129, 7181, 7185). The other four promises always held. Which seeds miss
`recovery` shifts with any change to the stake; other commits have had 5 to 10.

Five runs of 2,000 real processes (`--seeds 7401-7405 --stakes 2000 --engine processes`) kept every promise at `babf120`.

### An ideal observer

`benchmarks.ideal` is a central solve that starts at the truth, knows each link's range but for its bias, and loses nothing to any fault. It follows the
receivers with the stakes' own filter. [The journal](../checking/recovery-floor.md) says why even that breaks `recovery`.

| `python -m benchmarks.ideal ...`, at `ece9ed3` | result |
| --- | --- |
| `recovery --seeds 7001-7200` | 6 of 200 break `recovery` (7017, 7087, 7099, 7103, 7116, 7181) |
| `recovery --scenario storm-small --seeds 201-300` | 9 of 100 do |
| `small --gps 6 --seeds 1-20`, and `--gps 12` | all 100 layouts of each meet the goals of the small surveys |

## Loops, mirrors and storms

At 20,000 stakes: `python -m benchmarks.defences NAME`; `--only-on` skips the runs with a defence off. With the defences on, `clusters` (seed 2201) and `ridge` (1901) ran at `5223063`,
`storm` and `storm-partition` (2101) at `078081e`, and `storm-split` (2101) on 0.5.0, without the benchmark's 90 extra rounds. The runs with a defence off are from earlier commits: `clusters` and `ridge` with seed 1901 at `a621c00` and `d203f2d`, `storm` with 903 at `1b48e85`,
and the partitions with 1201 at `d726143`.

| scenario | defence off | defence on | missed |
| --- | --- | --- | --- |
| `clusters` | coverage 60%; `honest` broken | all promises hold; 99.9% of cluster stakes usable; the worst of all stakes moves 0.056 of its reach a round; CPU and memory in the dearest band are 1.5 and 1.4 times those at 16 neighbours | |
| `ridge`, also with liars | 136 stakes on the wrong side; `honest` broken | all promises hold; none on the wrong side; 91% of the strip and 93% of the spur have tight lobes; the true side wins in 7 and 5 rounds at the median stake, with no dip | one of the strip's 289 stakes never sheds its image; its lobes are 2.67 times the central solve's (limit 2.5) |
| `storm` | coverage of its stakes falls to 0% | all promises hold; its stakes are 99.7% covered at worst; reopens in 11 rounds; far stakes lose nothing | its stakes send 1.33 times their calm bytes in the hour of repair (limit 1.25; 0.5.0 had 1.27), and 1.19 times in rounds 100 to 160 after it (limit 1.1). They overrate the ice's speed by half |
| `storm-partition` | without censoring, far stakes send 1.56 times their calm bytes; without widening nothing fails, since the particles drift apart by themselves | all promises hold; its stakes are 99.1% covered at worst; reopens in 6 rounds | |
| `storm-split` | without censoring, far stakes send 1.68 times their calm bytes; without widening nothing fails, since both halves have GPS | all promises hold; 99.2% covered at worst; no ground closes | |

Ridges differ from layout to layout. Of 54 full strips run alone, all kept every promise and 53 had 90% tight lobes. Fourteen had lobes over the limit of 2.5 times the central solve's.
In ten, one to four stakes at the far end still had their image inside their region at the deadline. With the measured UWB errors, 18 of 18 held both images throughout.
The full spur met the limit of 90% tight lobes in 8 layouts of 10. `ridge-small` has 87% in the median, as does the central solve with the same slack.

## The world as it is

`python -m benchmarks.realworld --stakes 600 --seed 2201`, at `5223063`. Every promise held. The goal is that 85% of the stakes which the central solve
places within 2.5 m end usable.

| case | end usable | worst coverage | open share |
| --- | --- | --- | --- |
| plain / Aletsch | 99.8% / 99.7% | 99.8% / 100% | 0.96 / 0.95 |
| hardware 30% worse | 99.7% | 99.5% | 0.95 |
| 15% of paths blocked, told / untold | 99.2% / 99.8% | 99.8% / 99.7% | 0.94 / 0.95 |
| collisions | 100% | 100% | 0.92 |
| measured UWB errors | 100% | 99.5% | 0.96 |
| 8 / 6 neighbours | 99.8% / 94.9% | 100% / 98.0% | 0.91 / 0.53 |
| traverses | 98.9% | 96.0% | 0.75 |
| GPS bunched / on tracks | 100% / 99.8% | 99.8% / 100% | 0.53 / 0.95 |
| 120-day season | 99.7% | 99.3% | 0.97 |
| Michigan mesh (7 radios) | 100% | 100% | 0.82 |

Other seeds differ most with 6 neighbours. Of seeds 801 to 856, one ends 77% usable, and one breaks `honest` (854, with 89.7% coverage). Their mean open share is 0.51.
An earlier season missed `recovery` by 0.013 m.

## Budget

![Error, reach, coverage and open share against the budget](../radio/budget-sweep.png)

`python -m benchmarks.budget_sweep --stakes 1000 --seed 82`, at `4c822df`. Every promise held at every budget. Half the budget costs
two points of open share, and under 2,000 bytes an hour the survey does not map in 240 rounds.

## Peers

The layout is a valley glacier of 20,000 stakes with 60 spread GPS stakes, about 12 neighbours a stake, the default
hardware, and no clusters, ridge or faults. Every peer gets the readings of the [central bound](../../docs/record.md#the-central-bound):
one on each link, and one fix from each receiver. The peers have three advantages that a stake lacks: blocked and wild
readings are removed using the truth, the ice stands still, and messages have no byte limit. The distributed ones
exchange one message a link each round, with the radio's loss of 10% to 30%.

Figures are medians over the stakes, as the range over seeds 101, 102 and 103. Distributed methods are at round 120.

| method | started | error (m) | reach (m) | coverage |
| --- | --- | --- | --- | --- |
| central bound | at the truth | 0.45-0.54 | 0.97 | 89-95% |
| GTSAM 4.3.0 | at the truth | 0.43-1.29 | 0.96-0.97 | 29-97% |
| GTSAM 4.3.0 (seed 101) | cold | 252 | 1.12 | 0.0% |
| textbook particle NBP (4,000 stakes, 12 GPS; seeds 101, 102) | cold | 373-389 | 1.39-1.43 | 0.3-0.4% |
| Gaussian loopy BP | 10 m off | 6.6-12.3 | 0.60 | 0.1-0.7% |
| Gaussian loopy BP | 1 m off | 0.80-1.36 | 0.60 | 12-31% |
| uniformly reweighted BP, weight 0.4 | 10 m off | 1.6-3.1 | 1.34-1.36 | 7-38% |
| uniformly reweighted BP, weight 0.4 | 1 m off | 0.64-1.15 | 1.34-1.36 | 60-91% |
| covariance intersection | 10 m off | 8.7-14.6 | 24.5 | 83-98% |
| covariance intersection | 1 m off | 0.91-1.54 | 2.45 | 81-98% |

```sh
python -m benchmarks.peers central gtsam-truth gtsam-cold --seed 101
python -m benchmarks.peers nbp --stakes 4000 --seed 101
python -m benchmarks.peers gaussian-bp reweighted-0.4 intersection --start-m 10 --seed 101
```

The Gaussian methods cannot start cold. They start from the truth plus a smooth random error, and are told its size on
each axis. GTSAM's cold start is a random place in the stakes' bounding box, and it stops at its limit of 100 steps. Its
stock range factor has no term for the offset and scale that all links share. Its coverage is 97% where they add up to
1 cm on a typical link, 81% at 5 cm and 29% at 8 cm. The central bound estimates both.

| CPU time, on one core of a shared AMD EPYC | solve | all marginals | a stake |
| --- | --- | --- | --- |
| GTSAM from the truth | 1.8-3.3 s | 90-94 s | 4.6-4.8 ms |
| GTSAM from cold | 108 s | 84 s | 9.6 ms |
| central bound, marginals included | 5.5-7.3 s | | 0.3-0.4 ms |
| textbook particle NBP, 200 particles | | | 0.9-1.1 ms a round |

GTSAM's time for each marginal grows with the graph: it is 0.26 ms a stake at 200 stakes and 1.2 ms at 2,000. The CPU
targets were set with 1.5 ms, so `benchmarks.table` prints that beside the time that it measures.

## Trade-offs

`python -m benchmarks.tradeoffs STUDY` patches a named commit of the stake into each side of a design choice, and runs each
in the simulator on four unlike surveys. It needs the repository's history, `tar` and `patch`. Its seeds are fixed unless
given `--seed`. Error and reach are the stakes' medians, averaged over the last 30 rounds; bytes an hour are over the last 60.

| survey | stakes | GPS | fastest ice (m/day) | also |
| --- | --- | --- | --- | --- |
| even | 800 | 5, spread | 1 | |
| sparse | 500 | 5, at random | 1 | 8 neighbours |
| fast | 600 | 6, at random | 14 | a cluster of 60 |
| rough | 500 | 6, on tracks | 2.5 | 15% of paths blocked; 20-45% of frames lost |

| study | results |
| --- | --- |
| `cold-start` | [local frames against path distances](../localization/local-frames-against-path-distances.md) |
| `particles` | [particles against Gaussians, per bit](../localization/particles-against-gaussians-per-bit.md) |
| `censoring` | [when a belief is worth sending](../radio/censoring-rules.md) |
| `blending` | [how GPS corrections blend with the mesh](../receivers/blending-gps-with-the-mesh.md) |
