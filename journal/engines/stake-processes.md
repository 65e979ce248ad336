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
grew, and it stays near the limit ([figures](../../docs/running.md#measured)). Gathering all of the stake's functions,
run or not, made that 90 KiB worse. I know no safe way to stop 3.11 counting references.

Forking them took about 45 s on 16 cores. At 2,000 stakes `fork` was 19% of the CPU of a 30-round run, most of it copying
page tables and the 1,000 mappings that NumPy, SciPy and LLVM leave. That is the next thing to shrink.

## When the code doubled

Receiver checks, normal points, the map and sleep took a stake to 5.4 MiB. Half a MiB of that was one stake in 16 compiling a
kernel that the rehearsal had missed. For the rest I recorded the address of every page fault (`perf record -e page-faults -d`)
and read the type of the object there. It was diffuse: strings 776 KiB, code 756, classes 452, tuples 312, functions 220, floats
148, and thirty smaller kinds. The stake's own state was about 800.

Mean private KiB of 16 stakes under Python 3.11. Page tables add 310, and repeats differ by about 60.

| | round 60 | 200 | 480 | kept |
| --- | --- | --- | --- | --- |
| before | 4,877 | | 5,088 | |
| copy functions, constants and descriptors side by side, as well as code (`packing.py`) | 4,554 | | | yes |
| and intern the stake's attribute names before any library is imported (`loading.py`) | 4,303 | | | yes |
| and pack the code that no rehearsal runs, after the rest | 4,258 | | | yes |
| and read every module before running any | 4,109 | | | yes |
| and every 16 / 32 / 64 / 128 wakes drop the pages that equal the parent's (`snapshot.py`) | | | 3,459 / 3,564 / 3,744 / 3,850 | yes |
| every 64, and empty the cache of attributes first | | 3,874 | 3,807 | no |
| every 64, and also drop pages that differ only in inherited objects' reference counts | | 3,394 | | yes |
| the same every 96 | | | 3,247 | yes |

**Dropping pages.** The parent moves its memory into a `memfd` and maps it privately, so that a child can compare and drop. Mapping
the file afresh over each page was safest, but the kernel did not merge the pieces, and left 1,200 mappings. `MADV_DONTNEED` leaves
none; it would zero a page that had been unmapped and allocated again, so each page is compared once more afterwards. One pass and
the faults after it cost 5.5 ms, or 60 µs a round. A settled stake touches a MiB of those pages again within a few wakes, so
dropping more often buys little: every fourth wake doubled the CPU.

**Reference counts.** The aim was to stop writing to them, and it is missed. Without that, only dropping every 32 wakes or sooner
stayed under 4 MiB, for 15% to 30% more CPU. A class with one instance differs from the parent's for good, in one word. So the parent
sets every count to a number that cannot run out and has a recognisable top half, and a child may forget its changes to those.

**Outcome.** Late in a run a stake takes 3.6 MiB under Python 3.11, page tables included. The peak, in the cold start, is 4.2, since
every stake then runs nearly all its code; a machine must hold that, so the check of capacity uses it. The target of 2.5 is met only
under Python 3.12 and 3.13, at 2.3, which need no dropping. A parent without Numba was not built: few of the touched pages are Numba's,
so it would save mostly page tables, and it needs a loader of our own.

A fork fell from 9 ms to about 4 (`perf`, 400 stakes), since a child maps the file's pages only as it meets them.

## The processes as built

`run` needs Linux, and opens no network port. Each stake gets a process, a socket and a SQLite file, and is forked from
an interpreter that never saw the truth. One emulator process carries the frames of up to 500 stakes. For several
machines see [hosts.md](../../docs/hosts.md). Over 200 stakes run at a lower priority, so that the machine stays responsive.

| line | shows |
| --- | --- |
| open share | the share of stakes that call themselves usable, now and over the latest rounds (1,440, or 1.5 million stake-rounds). Only `check` knows how many are also covered. A stake that published in none of those rounds is not usable |
| silent | stakes with no evidence for 10 rounds |
| alarms | those raised and not cleared, and how many stakes each kind names |
| budget | bytes sent in the last hour |
| collection | uncollected readings as a share of what a stake can protect. At 100% it takes no more |
