# Where the CPU goes in a whole run

## Problem

After [sleep](sleeping-between-beats.md) and [the work on the estimator](the-hot-path.md), `frostmark` took 0.78 of release 0.6.0's CPU in
the sim and 1.1 as processes, against targets of 0.4. My guess was that most rounds were now asleep or silenced, so that the fixed cost of a round
would be what was left. That was wrong.

## Method

The machines were eight-core AMD EPYC virtual machines without performance counters, and the same run varied by 30% from one core or minute to
the next. So old and new ran **at the same time on the same core** (two, for processes), and their CPU times were compared. Two copies of the same code
then gave 560.4 and 561.1 µs. Every pair wrote the same record, bit for bit. A *tape* is what some stakes of a run were told, replayed without an engine.

## The profile

2,000 stakes in `frostmark`'s proportions, 480 rounds with the storm, at `e527d53`. A stake-round took 397 µs, of which the engine had 45.

| a wake that is | share of rounds | µs | share of the stakes' CPU |
| --- | --- | --- | --- |
| awake | 49% | 330 to 780 | 83% |
| on an errand | 15% | 80 if silenced, else 370 | 8% |
| asleep | 36% | 37 if silenced, else 85 | 9% |

The first two hours take 39%, and the two after the storm 23%. So CPU follows how long a stake stays young, which is a trade against error and
not a matter of code. In that survey, with six receivers, 0.6.0 took 418 µs: sleep saves little where beliefs stay wide.

In all of `frostmark` (seed 5301, 446 µs) no function has over 3.4% by itself. On a tape 81% of the time is in the interpreter and 7% in kernels. A kernel's call costs
0.3 µs, so joining kernels would gain nothing.

## The sim

| change | CPU | kept |
| --- | --- | --- |
| the heap on huge pages | -3.4% on a tape | yes |
| and a stake's frames made as it wakes, not a slot's at once | -4.5% and -4.7% in all | yes |
| touching a stake's objects before its wake, so that their cache misses overlap: 1, 2 or 3 levels deep | +0.7%, +0.7%, +2.8% | no |
| `PYTHONMALLOC=malloc` | +8% | no |
| a peer's belief stored by two calls of `struct`, in place of nine assignments | ~-0.4%, from 0.3 µs a belief | no |
| eight scattered patches for each worker, so that a storm idles none | cores 71% → 76% busy, but 137 s against 125, one after the other | no |

A tape replayed one stake at a time, with everything cached, took 275 µs against 375. That bounds what any layout of memory could gain. An unpaired run had shown 12% for touching
the objects, which was only another core's speed.

The fifth row is what the best of the remaining small changes are worth: each saves under 1%, and makes its function harder to read.

## Real processes

A young stake's wake takes about 1,400 µs in its own process, and 480 in the sim. The roofline blamed cold data. It is the switch itself. On a tape, forked
processes that took turns on one core needed 687, 652 and 582 µs a wake when there were 8, 32 and 200 of them, and 370 to 430 when each ran all its wakes in a row.

| change | result | kept |
| --- | --- | --- |
| prefetching all of a stake's 1,100 private pages as it wakes | 110 to 130 µs more, and the wake no shorter | no |
| one line of each page, for the TLB | 30 µs more, and no shorter | no |
| the interpreter's and NumPy's machine code on huge pages | 1,912 µs against 1,913 | no |
| trimming the heap every 96 wakes, not every 8 | -2.6% in one pair, and lost in the noise of others | yes |
| frames sent as two flat lists; a late host no longer reads the state of every stake that it waits for | the engine -3% | yes |
| [practice before the start](#the-peak) | see below | yes |

By elimination, what a switch costs is the processor's predictions and decoded instructions, which no program can restore. The one design left is not to wake a sleeping stake,
and have the emulator carry its estimate forward. It was not built: the record would then hold estimates that no stake had published.

400 stakes in `frostmark`'s proportions took 1,296 µs a stake-round over 480 rounds, against 1,349 for 0.6.0. They took 1,292 against 1,252 for `e527d53`: the stake had
gained more work since than the engine had saved.

### The peak

On a fresh machine, page faults were 29% of a run of 8 rounds, forks included: a stake copies 1,100 pages. But a host is launched minutes before
its start. It now has each stake play ten wakes of an imaginary one meanwhile, on a disk in memory, and stops them 3 s before the start. That needs no list of pages,
and touches only what an ordinary stake will. A late host, and `icestake run`, leave it out.

Practice took the first five rounds of two hosts from 5,010 µs a stake-round to 4,000, and their worst lag from 1.0 s to none. Page faults are now 3% of those rounds.

**Logs that do not grow.** A stake commits 2.5 times in each of its first rounds. Each commit lengthened SQLite's log, which starts over only at 64 pages, and a sync of a file
that has grown waits for the file system's journal, which all the stakes share. The log is now filled with zeros when the disk is opened. The record's journal and the mirror's logs
keep zeros ahead too. Three linked hosts of 833 stakes, on two cores each and one disk, with clients, for 30 rounds:

| | before | after |
| --- | --- | --- |
| a young disk's commit, alone: CPU, and wall time (µs) | 330, 1,320 | 160, 490 |
| SQLite's log, at speed-up 40, two runs each: rounds skipped by a host | 14 to 16 | 1 |
| there, `ask` at 99% (ms) | 1,500 to 1,900 | 185 to 285 |
| the other two, at speed-up 30, three runs each: median `ask` at 99% (ms) | 33 | 31 |
| there, the median host's worst lag (s) | 0.5 | 0 |

## Against the targets

| | target | now | the attempts, a change of design first |
| --- | --- | --- | --- |
| the sim's CPU, of 0.6.0's | 0.4 | **missed**: 0.78 on `frostmark`, less 4.6% | [sleep](sleeping-between-beats.md); [the estimator](the-hot-path.md); the table above |
| processes' CPU | 0.4 | **missed**: 0.96 | sleep; [taking turns](../hosts/asking-a-busy-host.md); prefetching and huge pages |
| their peak in rounds 2 to 4 | 0.5 | **missed**: 1.3, or 3,740 µs against 2,850 | practice; logs that do not grow |
| stakes × speed-up on a core | 30,000 | **missed**: 12,500 held; 16,700 skipped a round, and 25,000 a third | the same two |
| first compile | 10 s | **missed**: 14 to 17 s on 8 cores | [many cores](compiling-on-many-cores.md); fewer copies, order, less optimisation |
| loading | 1.5 s | 1.3 s on a quiet machine, 2.1 on a busy one | [one stake's script](compiling-on-many-cores.md#a-second-look); the runtime alone |
| memory under Python 3.11 | 2.5 MiB | **missed**: 4.3 at the peak, 3.75 late | [dropping pages](stake-processes.md); packing |

The peak is where it was at `e527d53` (3,750 µs). The gains above went to the stake's new work, such as a commit of its clock in each of its first rounds. A wake there
blocks three or four times, for syncs and ranges, and pays for a switch each time. One commit a wake would be the next thing to try.

## Under faults

`python -m benchmarks.audit run hosts`, and `replaced`: 400 stakes on four hosts at speed-up 120, on eight cores. "Before" is `14e60f1`, whose stake also differs.

| seed | audits at once | code | stake-rounds skipped | result |
| --- | --- | --- | --- | --- |
| 8801 | two | before the logs were lengthened | 43,264; 40,555 | all held |
| 8802 | two | after | 12,065; 9,775 | **22 and 5 readings acknowledged late**, by up to 25 rounds; in the first, **11 not refilled** in up to 104 |
| 8802 | two | before | 39,296; 35,289 | **1 and 4 late** |
| 8802 | one | after; before | 206; 4,132 | all held |

The last two rows were run to find the cause, and do not clear the second. No reading was lost. The audit counts a skipped round as connected, which may explain a reading
that is a few rounds late, but not the rest: those stakes missed at most 8 of their last 70 rounds, and spent nearly their whole budget throughout, after a machine came back with an old disk under a load of
submissions. Why the refills did not get their share is not traced.
