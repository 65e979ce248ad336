# Dead stakes made the rest dearer, and full logs looked like lost stakes

## Memory

In a survey of 154 stakes with half-hour rounds, 15 die over 20 days. Each stake then holds 13,000 spare copies, as it is meant to. But each was a tuple of objects in two tables:
the sim's disk, and the stake's index. And the final dump made tuples of 500 disks at once, which was most of the growth without deaths.

The disk now keeps them as rows of 24 bytes, the index as 8, and the dump takes one disk at a time. These were not measured apart.

| peak MiB | with deaths | without |
|---|---|---|
| before | 1,700 | 514 |
| after | 511 | 372 |

**CPU and bytes are not flat, but return.** While three stakes' spares spread, a day costs 22 to 43 CPU seconds, against 12, and 360 to 750 bytes an hour, against 270. Three days after the last deaths both are about as without.
Three quarters of the ledger's time then goes in decoding spares, mostly ones that the stake already holds. A cache of decoded batches would help the sim, where neighbours share it, and was not built.
The cost of a death grows with the dead stake's uncollected log, until each stake's room for spares is full.

## Vanished

With 320 bytes an hour, 40 living stakes had full logs within ten days. Their links got few readings, so their evidence aged, and the field tools called up to 22 of them vanished. None of those was usable.
A stake that still publishes, is not usable, and has a link with an end that is three quarters full is now excused. No ground opens by that, and a `lost` alarm still counts.

| day | 3 | 6 | 10 | 15 | 20 |
|---|---|---|---|---|---|
| before | 2 | 20 | 14 | 22 | 10 |
| after | 2 | 6 | 3 | 0 | 0 |

The rest have no such link, and were not traced.

## A month at 900 bytes an hour

With ten-minute rounds, no log filled, but days were left out from day 21. The rule kept room for 25 more days, even on the eve of a collection.
Room need now last only until the oldest uncollected reading is 31 days old. After that the old rule returns.

| 40 stakes, 163 links, 30 days, one seed | gaps of over 1.5 days | longest | fullest log |
|---|---|---|---|
| before | 87 | 2.9 days | 88% |
| after | 3 | 1.8 days | 94% |

A normal point costs about 3 bytes there, not 2, so a stake with 16 links may still leave days out. A survey that is never collected now has less room left after its first month.
