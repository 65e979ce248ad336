# `status` was quadratic in folders

**Cause.** Each listed part was sought in every folder, and each writer's list was held against every part's name.

**Fix.** A part is sought beside its list first, and names are grouped by writer.

Made-up folders of 20 stakes and 31 parts each, in memory. One run each, on a busy machine.

| folders | `status` before | after | `readings`, which was linear already |
|---|---|---|---|
| 100 | 7.8 s | 4.6 s | 2.1 s |
| 200 | 24 s | 7.5 s | 3.9 s |
| 1,000 | not run | 36 s | 15 s |

The aim was 20 s for 1,000. I have not profiled what is left.
