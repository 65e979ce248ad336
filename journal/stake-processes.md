# What a stake's process costs

## Problem

20,000 stakes must fit one machine: at most 4 MiB each, with 3 as the aim. A prototype forked a synthetic stake at 2.5 MiB
(prototype figure), so the engine was built that way: a fresh interpreter loads the code, calls `gc.freeze()` and forks.
With the real stake, the first run reported 7.4 MiB a process, and more than half as much kernel time as user time.

## Finding the cause

Comparing a stake's private pages with its parent's, word by word, after 50 rounds (Python 3.11, holes already filled):

| private pages | KiB |
| --- | --- |
| new | 324 |
| inherited, and much changed | 532 |
| inherited, with under 12 words changed | 1,780 |
| inherited, and identical | 1,616 |

The stake's own state is well under 1 MiB. The rest is copied because a reference count went up and down. My first guess
was Numba's 53 MiB of registries; in a rehearsal only 0.4 MiB of those were touched, against 1.1 of the bare interpreter
and 1.1 of the stake's own modules.

## Options

Private KiB of one stake after 50 rounds of a 200-stake run. Page tables add about 290.

| | KiB | kept |
| --- | --- | --- |
| `gc.freeze()` alone | 5,800 | |
| the same with `PYTHONMALLOC=malloc` | 5,684 | no |
| fill the holes in both allocators before forking, so new objects share no page with old ones | 4,248 | yes |
| and call `fork` without Python's handlers for threads, logging and `random` | 4,016 | yes |
| and fill the holes between loading Numba and loading the stake | 3,812 | yes |
| and `-OO`, without debug ranges | 3,844 | no |
| Python 3.13, with every inherited object made immortal | 1,992 | yes, on 3.12 and 3.13 |

A parent that had just compiled the kernels gave stakes of 5.5 MiB instead of 4.6, page tables and shared pages included,
so it now starts itself afresh and loads them from the cache.

Not built: kernel same-page merging would reclaim the identical pages, but is off by default and needs root. Stakes
started as fresh interpreters with Numba take 63 MiB (prototype figure).

## A second look

Long runs under Python 3.11 still took 4.3 MiB. Listing the objects on each private page showed two causes besides the
counting of references. Python 3.11 writes to every code object that it runs, to specialise it, and 776 KiB of pages held
mostly code, little of which ever ran. And names such as `LLVMPY_GetHostCPUName`, which no stake uses, had changed counts:
the cache of attributes was full of Numba's, and each miss in a stake evicted one from a page of its own.

Mean private KiB after 120 rounds of 300 stakes. Repeats differ by about 50.

| | KiB | kept |
| --- | --- | --- |
| as above | 4,107 | |
| empty that cache, and rehearse again to fill it with the stake's names | 4,018 | yes |
| and copy the 544 functions' code that a rehearsal runs, side by side | 3,780 | yes |
| and rehearse SQLite and the socket's messages too | 3,614 to 3,679 | yes |
| and copy the constants with the code | 3,703 | no |
| and have the parent do less between forks, since a page that it writes leaves each child a copy | 3,580 to 3,633 | yes |
| and rehearse three times | 3,624 to 3,642 | no |

## A third look

The hinge and the GPS stakes' check took the mean of 16 stakes from 3.72 to 4.22 MiB. One stake had 8 MiB: it had called a kernel from Python that no rehearsal
had, and compiled it. The hinge's kernels were not rehearsed either, so on a fresh install every stake on a neck would have stalled to compile them. A test now
runs two awkward surveys and fails on any new kernel. That left 4.02 MiB. `malloc_trim` every eighth wake gave 3.93, and rehearsing the hinge only once 3.91.

A little more code took it back to 3.99. A smaller SQLite cache, a shorter rehearsal and sorting the code by use changed nothing, and `PYTHONMALLOC=malloc` gave 5.5. NumPy's cache of small
buffers was the cause: it was full of the parent's, which lie all over the heap. Emptying it before the fork gave 3.86 and 3.89.

## Outcome

Python 3.12 and 3.13 meet the aim. Under Python 3.11 these changes gave 3.87 MiB a process, but the stake's code then
grew, and it stays near the limit ([figures](../docs/running.md#measured)). Gathering all of the stake's functions,
run or not, made that 90 KiB worse. I know no safe way to stop 3.11 counting references.

Forking them took about 45 s on 16 cores. At 2,000 stakes `fork` was 19% of the CPU of a 30-round run, most of it copying
page tables and the 1,000 mappings that NumPy, SciPy and LLVM leave. That is the next thing to shrink.
