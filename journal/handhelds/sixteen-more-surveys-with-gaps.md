# Sixteen more surveys with gaps

`python -m benchmarks.gaps` found no way over a gap, on the central map, the office's, a standing handheld's or a driving one's. The target is 100 surveys, and the runs were stopped for want of cores.

| commit | simulated surveys | staged seasons, which have only the central map |
| --- | --- | --- |
| `5700c624` | 10, of the seeds from 7302 to 7318 | 7, of the seeds from 7301 to 7319 |
| `96a0873d` | 6, with `--tempo hours --seed 7401` | |

I did not count in how many of them each map had any ground when a gap was due, so a blank map may have passed. Two had a wipe, and the benchmark never restores an old disk, which [is a way over a gap](../office/a-wiped-districts-gap-was-clear.md#still-open-an-early-copy-of-the-disk).

No false crevasse was listed. For two slabs the listed interval missed the true width: in all 5 looks of seed 7314, and in 1 of 2 of seed 7401. I have not traced that.
