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

## Outcome

Python 3.12 and 3.13 meet the aim. Python 3.11 misses it, and I know no safe way to stop it counting references.
20,000 stakes under 3.11 peaked at 3.99 MiB each, emulators included, in a run of 30 rounds; longer runs reach the 4.3 to
4.4 in docs/running.md.

Forking them took about 45 s on 16 cores. At 2,000 stakes `fork` was 19% of the CPU of a 30-round run, most of it copying
page tables and the 1,000 mappings that NumPy, SciPy and LLVM leave. That is the next thing to shrink.
