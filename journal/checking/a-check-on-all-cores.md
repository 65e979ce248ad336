# A check on all cores

**Problem.** `check` of the main job had not ended after three minutes on 14 cores, and was one process for 70% of them. It solved the central bound, then judged the rounds, then read the disks, and then drew the central map at up to twelve times in turn.

To have a large record without a whole main job, a run of 1,250 stakes and 110 rounds, with a storm, deaths and two teams, was laid side by side sixteen times. Release 0.11.0 took 220 CPU seconds for those 20,000 stakes.

| part | share |
| --- | --- |
| the map's ground: pens round dead stakes, unions of bars, seams | 42% |
| the map's searches for crevasses, of which building the short cracks' filter was over half | 31% |
| reading estimates for the map | 6% |
| the promises, with their reading | 13% |
| the central bound | 3% |

An earlier profile of a real main job's first 162 rounds agrees: 41% polygons, 40% searches, 13% promises and 4% for the bound, of 365 s.

## Options

| option | result |
| --- | --- |
| Draw the map's moments side by side, after the promises | An earlier trial: about 170 s of wall down to 40 for the map, with the same report on 600 stakes. The other parts still wait for each other. |
| Also begin the map, the central bound and the reading of the disks at once, each in a process | **Chosen.** See below. |
| Threads for those | Not built. They are mostly Python, and the rounds' workers may not be forked beside a thread. |
| Draw fewer moments, or leave out the searches | Not tried, since the report would change. |

`cores.aside` runs one piece of work in a process that may fork its own workers. It uses a pipe and no pool, since a pool starts a thread in the parent. Its error is raised where the result is asked for, so refusals come in the order that they had.

- A run of under 100,000 stake-rounds forks nothing new, as the tests check thousands of those.
- A run of over a day still draws its map after the promises, and in turn. Its map may take all memory, and each moment builds on the searches of the one before.
- The map and the promises each count on half of the free memory, at 1.4 GB a worker.
- Moments after the sixth hour each repeat the fixed search of that hour, since they start together.
- Journals are now turned into parts as soon as the record is open, so that the map sees the folder that it saw before.

Hosts keep a SQLite file for each stake. With its write-ahead log, one took 14 ms to read, over 160 of them. That would be 280 s of one core for 20,000, and may be why the first half of the 1,000 hosts' check used one. Up to eight workers now read them, about a thousand at a time. This has not been timed at that size.

Three changes do less:

| change | by itself |
| --- | --- |
| `np.isin` on complex numbers, which matched questions with wakes, is a sort and a search | It was 9 of the 46 s that the promises took, on the tiled record. |
| The short cracks' motions are a kernel, with the same bits | 0.72 to 0.21 ms a window |
| Where every torn link ends in a dead stake, their bars are united once | one of four unions, which had 11% together |

Only the field commands held BLAS to one thread. `check` did not, so each of its workers would have started a thread for every core. Now every command does.

## Result

5,000 stakes for 110 rounds, with collisions, a storm, deaths and three teams. Each release had eight cores of a quiet machine, three times in turn.

| | 0.11.0 | now |
| --- | --- | --- |
| wall seconds | 47.2, 51.9, 49.9 | 14.4, 15.2, 14.1 |
| CPU seconds | 110, 117, 120 | 69, 73, 65 |

The reports of the 1,250 and of the 20,000 stakes are equal in every value, with one BLAS thread in both releases. Those of the timed runs had the same clear share but different checksums, and were not kept to compare. The likely reason is that 0.11.0 had eight threads there: on the tiled record, its own central bound changes in the 14th digit between one thread and four.

## What stands in the way

- A moment is one process, and there are 6 to 12 of them. So more cores gain nothing, and the slowest moment sets the wall time: about 15 s on average for 20,000 stakes. Three quarters of a ground is GEOS, in many small calls.
- The rounds of a main job are only four spans.
- One process reads all the hosts' logs, entry by entry in Python. A disk's write-ahead log is summed in Python too, which is 70% of its 14 ms.
- A program that calls `icestake.check` itself keeps its own BLAS threads.
