# Compiling the kernels on many cores

## Problem

The first run compiled for 65 s on one core, against a target of 10, and the stake gains kernels often. Of that, 27 s was LLVM and the
rest Numba's own passes. `solve_patch` alone took 10 to 16 s.

## Options

One run each, side by side on a busy machine. The rehearsal's time shows what the compiled code lost.

| | compile, s | rehearsal, s | kept |
| --- | --- | --- | --- |
| as it was | 65 | 0.154 | |
| no copy of a function for each constant argument (151 functions, not 181), and no garbage collection | 53 | 0.144 | yes |
| and optimise only whole kernels, not each function inside them | 46 | 0.161 | no: it replaces five of Numba's private methods |
| and skip the passes over single functions | 49 | 0.198 | no |
| the second row on 5 cores | 21.5, of 78 s of CPU | 0.152 | yes |

Sharing out the work needs each kernel's signature. A list would go stale with every new kernel, and annotations say nothing of an
array's dimensions. But a kernel is also a Python function. So every worker runs the rehearsal, compiles what nobody has claimed, and
interprets what another is compiling. That leads it into the big kernels, whose inner functions it compiles and caches for whoever
is compiling the outer one. Interpreting failed in one kernel, on an 8-bit overflow; the worker then waits for the compiled one.

The caller only loads the results, through a temporary folder if there is no cache. So the stakes' parent no longer starts itself
afresh to be rid of the compiler. The cache has one file for each signature, since workers would overwrite each other's index.

## Outcome

Both targets are missed. The first compile takes 42 s on 2 cores, 21 on 5 and 18 on 8, where `solve_patch` and the start of each
worker's compiler are most of it. Only shipping machine code would reach 10 s on a small machine.

Loading used to import the whole compiler before the first kernel, and needs only Numba's runtime. With that, the larger stake loads
in the 1.7 s of CPU that 0.6.0's took. The stakes' parent then rehearses twice and prepares its heap, and takes 2.7 s against 2.1
(medians of four, side by side). On the way I found that filling the holes of 32 bytes never converged, because the loop's own integers
came in between; that had cost 0.1 s and 6 MB each time.

## A second look

**The compile is bound by its work.** On 8 cores it takes 14 to 17 s, of 82 to 92 s of CPU, so no order of the kernels could reach 10. Starting
`solve_patch` first gave 16.6 and 16.7 s, since `resect` then ended last. LLVM's lowest optimisation gave 17.1. The target stays missed.

**Loading** was tried again, as a change of design: the parent no longer runs the whole rehearsal three times. The first run returns one stake's wakes
as a script, and the two before the fork replay that through the real socket and SQLite. CPU seconds, old and new at once on one core:

| | before | after |
| --- | --- | --- |
| imports, now with the collector off | 0.44 | 0.40 |
| kernels and the first rehearsal; a kernel's bitcode is now parsed only if another is compiled against it | 0.51 | 0.32 |
| preparing the heap | 1.04 | 0.57 |
| all | 2.02 | 1.33 |

With the machine's other cores busy, the same pair gave 2.86 and 2.10, and without Python's own bytecode files 3.66 and 2.43. So the target of 1.5 s is met only on a
quiet machine. A stake's process grew by about 0.1 MiB. Rehearsing four times, or leaving the collector on, did not win that back.

**One kernel was not rehearsed.** Late in a run some processes were 4 MiB larger than the rest. They had loaded the kernel that measures a storm's jolt, and on a fresh
install the first of them had compiled it, in mid-storm. The test for this ran two calm surveys, and it was the third kernel to slip past. A new test reads which kernels the
stake's Python names, so it needs no survey that happens to reach them.
