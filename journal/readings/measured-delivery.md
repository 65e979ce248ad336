# Logs were sized by the data sheet, whatever their links delivered

**Problem.** Two stakes that were told of 30% loss filled their link with 87 keys at any true loss. After a wipe the refill was late, so a second lost disk could take readings.

**Measuring it.** [Unanswered offers](restarts-undid-refills.md) were rejected before, since a busy hub, an outage and a restart all look like loss. Serial numbers have none of those faults, and are in every frame already.
An outage is one gap, and the longest gap is left out. The data sheet stands until a count refutes it by three deviations, so sound surveys are hardly redrawn. The windows are saved while they refute it, or each restart would let the log grow.

The limit is cut to (measured / (t × stated delivery))^k. Keys taken, and refills over 50 rounds:

| true loss | 30% | 45% | 60% | 70% | 75% |
|---|---|---|---|---|---|
| as it was, of 30 | 88, 0 | 87, 0 | 87, 11 | 87, 28 | 87, 29 |
| t 0.85, k 2, of 30 | 88, 0 | 76, 1 | 42, 1 | 25, 5 | 18, 3 |
| **t 0.9, k 3,** of 60 | 88, 0 | 60, 0 | 26, 0 | 14, 0 | 12, 0 |
| the same, of 100 fresh seeds | 88, 0 | 62, 0 | 25, 0 | 14, 0 | 12, 1 (51 rounds) |

In the last two rows both stakes also speak in every round after the wipe, as restarted ones mostly do, and not in three of ten. That was not measured apart.

**A first version was unsafe in another way.** It made an aged log full under heavy loss, and a full log stores no departure from a trend. One fault would have hidden a crack, to guard against two lost disks.
A second version stored departures up to the data sheet's limit, so on lively ice a log still outgrew its refill. [A full log now reports a gap](../crevasses/a-full-log-hid-gaps.md), and the limit holds for every reading.
The cut also stops at 15%, which holds the first readings that a map needs.

**Cost.** The scoreboard's `demo`, `heavy-loss`, `colliding-crowd` and `frostmark-field-small` keep their open shares on seed 1. Their CPU moved by -3% to +13% on a busy machine, which was not resolved.
On seven surveys with unstated loss of 60% to 90%, one of them aged, the open share moved by 0.004 at most.

## What no design can do

Take two histories that are the same until a wipe, with 30% loss. In the second, a `loss` fault begins with the wipe. A stake has acknowledged the same readings in both.
In 50 rounds this design may send 600 + 50 × 140 = 7,600 bytes. At 75% loss about 1,900 arrive, headers included, of a full log's 2,190.
A smaller log only moves the line. Any design has at most 9,000 bytes, or 750 frames, and at 99.9% loss none arrives in 47% of runs. So a design that acknowledges anything in the first history misses in some second one.

An independent tester (a model) checked this. It shows that there is a line, not where it must lie: at 60% loss about 3,000 bytes arrive, so the misses there are the price of this log's size.

## The tail among restarts

About 1 refill in 15,000 was late on the worst bench: 40-byte sections, 30% loss, 100 s of jitter and constant restarts. That bench lets a stake send one frame a round, which is under half of its budget. A real stake's scheduler sends up to eight.

| frames a round | links | over 24 rounds | over 30 | over 36 | over 42 | over 50 |
|---|---|---|---|---|---|---|
| one | 25,879 | 577 | 131 | 22 | 5 | 0 |
| as the budget allows | 101,815 | 169 | 14 | 1 | 1 | 0 |

The old rate would have shown seven times in the second row. Nothing was changed for this, and some tail remains on any lossy link.

**Tests.** `tests/stake/ledger/test_delivery.py`, and `test_a_stake_whose_link_always_loses_70_percent_takes_no_more_than_it_can_give_back`.
