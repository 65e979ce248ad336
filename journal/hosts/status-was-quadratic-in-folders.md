# `status` was quadratic in folders

**Cause.** Each listed part was sought in every folder, and each writer's list was held against every part's name.

**Fix.** A part is sought beside its list first, and names are grouped by writer.

Made-up folders of 20 stakes and 31 parts each, in memory. One run each, on a busy machine.

| folders | `status` before | after | `readings`, which was linear already |
|---|---|---|---|
| 100 | 7.8 s | 4.6 s | 2.1 s |
| 200 | 24 s | 7.5 s | 3.9 s |
| 1,000 | not run | 36 s | 15 s |

The aim was 20 s for 1,000. What is left is about 0.6 ms for each part, spread over its path, footer and rows.

Listing each table once, and not casting rows that have the right schema, took those 1,000 folders from 32, 27 and 24 s to 31, 22 and 21 s, alternately on one shared core.
Real folders were worse, since a host wrote parts every 3 s at first, and 100 in a short run. The period now grows with the number of hosts, to two minutes from 400 on. Rows wait in the synced journal meanwhile, which all commands read.
