# A host starts before it has read its history

**Problem.** At 180 days a restart took 2.1 times as long to its first `submit` as at one day, and the aim is 1.2. An empty replacement took 30 s, against 19 s in 0.8.0.

**Profile.** Before any stake started, the supervisor read every disk (3.2 s), gave its whole log to the stakes (0.9 s) and decoded all three logs for their keys (1.0 s). A replacement spent 6.8 s opening files: each packet of some twenty readings was appended to two queues a reading.

| option | verdict |
|---|---|
| prune a log once its readings are collected | not built. `collected/` is on one machine, so they would no longer outlive a rack. The disks, which were the largest part, would still be read |
| a checkpoint of what the disks held | not built: it cannot show an old or rotten disk |
| read the first 20,000 readings before the start, and the rest beside the running stakes | chosen. A small run behaves as before |
| decode only the entries with keys, and check a CRC by its residue | chosen. Keys must be known before a client is served |
| queue what comes back four times a second | chosen |

**Result.** Three hosts of 150 stakes on three cores, at speed-up 150, with a made-up past. Seconds from the launch to the first `submit`. The machine was loaded to twice its cores throughout, the versions were not alternated, and the changes were not timed apart.

| | before | after |
|---|---|---|
| 1 day, killed | 9.6 | 9.4, 8.7, 7.9 |
| 180 days, killed | 16.5; 21.4 under a profiler | 13.4, 14.5, 11.3; 18.1 at thrice the cores |
| 180 days, replaced | 23.2 under a profiler | 14.9, 17.9 |

So the ratio is about 1.5, and the aim is still missed. By the code, most of the rest is in the stakes: each reads its whole disk at a boot, and again for every neighbour's cursor.
