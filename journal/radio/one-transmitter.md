# One transmitter, which cannot pass the budget

Entry: air-1

**Problem.** In a survey of 20,000 stakes with a storm and ten handhelds, 360 stakes sent up to 9,403 bytes of their 9,000 in an hour. An independent tester (a model) cut that down to 150 stakes beside one or two handhelds.

**Cause.** A token bucket bounds an hour only if it is refilled up to the instant of each spending. `Stake.relay` spent between wakes without refilling. The next wake then refilled for time in which the bucket had been full, so one bucketful was spent twice.
Reading the code showed two more of the kind, which no run had: a ranging appointment spent without refilling too, and `Ranger.hold_bytes` could refund in a later wake what it had held in an earlier one.
Nine modules spent, held and refunded for themselves, and nothing compared their books with what left the radio.

| option | |
| --- | --- |
| Refill before relaying, in one line | The small surveys passed, and the stakes that overdrew their bucket fell from 33 and 18 to none. It leaves the other two paths, and any that are written later. |
| Receipts: the radio takes only bytes that some part has paid for | Not built. It would have passed this very bug, since the relays were paid for. |
| A log of the last hour's frames | Not built. A restart or a lost disk forgets it. |
| **A second bucket at the radio** | Chosen. |

**The design.** `Transmitter` is the only way out of `Stake`: frames, relays, exchanges, the answers that the radio is allowed, and the frames of the stake's computer. Its own bucket pays only for what leaves, and takes no refund.
What it cannot pay for is dropped, and logged. A dropped exchange looks like a failed one. The planning bucket is refilled at the same instants, so sound code loses nothing: in 2,500 stakes for 240 rounds with three handhelds, no frame was dropped.
Both buckets start empty at each boot, so the bound holds across restarts for the reason in [a budget without a disk](budget-without-a-disk.md).

**Cost.** One more refill in each wake, and a subtraction for each frame. I did not time it.

**Tests.** `test_transmitter.py` replaces a stake's parts with ones that ask for up to 40 unpaid frames or exchanges at a time, with crashes and lost disks, and checks every sliding hour.
