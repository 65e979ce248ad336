# The office's lease follows the trip

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R22

**Problem.** If nothing arrived from a gap's banks, the office showed it as clear for 2.5 hours, even beside a gateway. The plan was one hour for all, with twice the renewals.

I measured how old the office's newest word of each stake was, on calm strips four stakes wide with a gateway at one end. Each row is one run.

| strip | renewals | within 60 min | 90 | 150 | bytes a stake and hour |
| --- | --- | --- | --- | --- | --- |
| 12 hops, mains | hourly | 60% | 90% | 100% | 3,573 |
| | half-hourly | 86% | 100% | 100% | 3,739 |
| 8 hops, batteries and collisions | hourly | 41% | 69% | 99% | 4,713 |
| | half-hourly | 49% | 72% | 100% | 4,983 |
| 12 hops, batteries and collisions | half-hourly | 32% | 52% | 82% | 5,341 |

So one hour would close half of even a small survey on batteries. There, nine words in ten were under 35 minutes old at the gateway, and about 13 more for each hop.

**Decision.** Renewals are half-hourly, for 5% more bytes. The lease is that period, 15 rounds, and 3 for each hop, or 12 on batteries. It is at least an hour, and never longer than it was.
So it is an hour within five hops on mains, and still 2.5 hours from 35 hops on, or 9 on batteries. Only a quicker uplink can shorten that.

**Not measured:** a gateway of 2,000 stakes, whose renewals now take 24,000 bytes an hour.

**Test.** `nothing_arrives_from_its_banks`.

## What a short lease needs of the budget

When a neighbour returns, the ledger fills every frame for about 25 rounds. A cleared alarm then came half an hour late in 6 of 8 draws, where 0.10.0 had 1, and renewals waited as long. It was so before the renewals were doubled, which I first blamed.
Reports were lent 6% of the refill only while the mesh was busy. They now have it whenever the survey is saving for a frame, and none of 8 draws is late.
