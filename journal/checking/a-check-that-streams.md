# A check that streams

**Problem.** `check` held 18 bytes of scores for every stake-round, several tables of flags as large, all the traffic, and every reading as text. A season of 20,000 stakes was projected at 190 GB.

| way to split it | verdict |
|---|---|
| By stakes | Medians, coverage and handhelds need all the stakes of a round |
| One reader, with threads that score | Reading and `widening` would stay on one core |
| **By spans of rounds** | Chosen. Workers send each span's scores to one process, whose judges keep a few rounds each |

Only the last was built. A span needs two things from the past:

- **Each stake's newest row,** however old. A first pass reads two columns to find each span's last rows. This is also all that scoring needs once rows come only by `next_s`. What must then change is `published`, which says in which rounds a stake has done its duty.
- **Which stakes are unheard since a restart, or blank since a wipe.** That depends on every earlier row. A worker is given the latest that is known, and the span is read again if it was wrong for a stake with rows there. A lead-in of some rounds would have been simpler, but is not exact.

Absences are kept as runs of rounds. Traffic is read by the same spans, with the hour before. Readings are dealt into shards on disk by their ids, and again by their askers for the rules on normal points.

**Same verdicts.** The whole JSON report was compared with that of 14e62e9, breaches in any order. Each record was checked three ways: whole, in spans of 1 or 13 rounds, and in spans of 7 on three workers, the last two with shards.

| records | same | differ |
|---|---|---|
| 294 of `tests/record`, which break 24 clauses between them | 283 | 11, which have `slack_m` or a journal that the old code cannot read |
| 6 campaign runs with a handheld, two of them broken | 6 | 0 |
| 20,000 stakes, 600 rounds, once, through the command | 1 | 0 |

With shards, the five breaches of a clause that are named may be another five.

**Memory and time,** on made-up records of 20,000 stakes from 32 writers, with no faults or handheld. Single runs on a busy machine; memory is the peak sum of PSS.

| rounds | readings | code | GiB | CPU s |
|---|---|---|---|---|
| 600 | 1.1 million | before | 2.4 | 27 |
| 600 | 1.1 million | three workers | 3.0 | 40 |
| 1,800 | 8.3 million | three workers | 3.4 | 145 |
| 7,200 | 1.1 million | three workers | 3.4 | 206 |

A worker takes 1.1 GiB, nearly twice my guess, so there are ten at most. **Projected** for 172,800 rounds: 12 GiB, and 1.3 core-hours. No record of that length has been checked.

**Still grows:** the figures of each round, the list of row groups, the alarms, and the disks of real hosts, which are united whole. A sim's dumps are streamed. [So are hosts' disks now](check-held-all-hosts-disks.md).

**Parts.** A sim wrote a part for every 20,000 stake-rounds. Each now holds a tenth of the run so far, up to 600,000 rows. That projects to some 40,000 files for a season, from 600,000.
