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
Three quarters of the ledger's time then went in decoding spares, mostly ones that the stake already held.
The cost of a death grows with the dead stake's uncollected log, until each stake's room for spares is full.

## What a death costs, counted

Three deaths on day 6 left 2,500 readings, which pack into about 8 KB. In the next two days each stake sent 8.8 KB of spares, heard each reading seven times, and stored it once.

| CPU of a day, over that of the calm days before | first day after the deaths | second |
|---|---|---|
| before | 1.35 | 2.1 |
| a broadcast is unpacked once for all the stakes of a process, and held readings are sifted out a link at a time | 1.1 and 1.25 | 1.45 and 1.55 |

The traffic is the same to the byte. The two figures after the change are two runs on a busy machine. The unpacked readings are held weakly, by the stakes that heard them last.
A cache of a fixed size would need 11 MB to serve a worker of the sim, and would then grow to that in each stake's own process, where it gains nothing.

**The bytes stay, by choice.** They are 180 an hour for two days: twice a calm day's at half-hour rounds, but 2% of the budget, and 0.08 mW.
Every stake within 25 hops must hear each reading, so about one stake in three must say it. Coming near that would save two thirds of these bytes, and give up the repeats that carry spares
along a thin line at 30% loss. Relaying fixed chunks, which a stake could know again without unpacking, would cost about 30% more bytes in heads. Neither was built.

**The emulator grew too.** It tested each crash in force by itself, a dozen times a step, and a stake that is lost for good stays in force. With 60 such faults, the engine took 61 µs a stake-round against 20
(`benchmarks.emulator`'s stand-in, 625 stakes). It now joins the faults that outlast a span, and takes 22.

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
