# A stake's cost grew with its logs

Entry: age-1

**Found by** an independent tester (a model), whose two small seasons did not end. Late in them a stake-round took about 90 ms of wall time on a busy machine.

## Method

I ran two seasons on one core each, old and new code, and profiled them as they aged.

- *Tutorial:* the tutorial's 300 stakes for 90 days, with rounds of six hours, a crevasse, six deaths on day 28 and no collection.
- *Disc:* 50 stakes of `benchmarks.whole_season` (seed 1), with rounds of half an hour, batteries, gateways, storms and deaths.

| ms of CPU a stake-round | days 2 to 7 | days 31 to 60 | days 61 to 90 | last over first |
|---|---|---|---|---|
| tutorial, before | 8.3 | 17.8 | 21.1 | 2.5 |
| tutorial, after | 7.9 | 12.5 | 11.4 | **1.44** |
| disc, before, which I stopped on day 66 | 6.9 | 12.1 | 12.5 | 1.8 |
| disc, after | 5.2 | 6.3 | 6.5 | **1.25** |

These are single runs on a busy machine, and old and new did not reach a day at the same time. The first day is left out, since finding a place costs four times as much. I did not see 90 ms of CPU.

## Causes, and what replaced them

| cause | share of the old CPU | now |
|---|---|---|
| To send a record or take a receipt, a stake read its whole disk for the few readings that were not collected | disc, day 45: 34% | A log knows the time before which all is collected, and so do the spares. A receipt reads only its readings' span |
| Each record's audit counted every reading ever taken | 10% | It keeps the count up to two days ago. The log tells it of any older change, and then it counts afresh |
| The review of copies, and each recount of a log's size, read whole logs | 10% | They read what is uncollected. Collected copies are sought again only after a change that could matter |
| A reading that came late made `CrackWatch` go through all its logs from the first day | tutorial, day 60: 39% | `Replay` keeps the histories as of four days ago, with the looks that may have shown a crack. A digest of the older readings says whether they still hold |
| Making room among the overheard copies rated each of 8,192 copies | 12% | It rates each link. The sim's disk builds its entries faster |
| Spares of dead stakes were hashed and sought up to four times each | tutorial, days 36 to 40: 30% | Fewer calls for each. Their number is the same |

The tester's profile had `Spares.hear` first. That is so only while dead stakes' logs spread, and when the room for overheard copies is full. What grew without end were the first four.

With rounds of six hours, 3% of stake-rounds brought a late reading, and 52 of 54 were at most four days old.

## Options that were not taken

- **Look back only as far as the late reading.** It is simpler, but a trend's base and a link's first range would differ, and so would the rows.
- **Ask the disk for uncollected rows.** SQLite would scan them all without a new index, and a rotten mark would hide a reading unchecked.
- **Keep the last look's findings.** They depend on the neighbours' present places, so the rates are kept and judged again.

## What it costs

A stake that has looked back over more than four days keeps a second set of histories, and up to 128 looks of about 4 kB. A rotten row that was collected long ago is now found by the daily comparison of its log,
and no longer by the next record. The rows are the same: in the seven surveys of `same_record`, and in the estimates, traffic, acknowledgements and alarms of both seasons.

## What still grows

- **The daily comparison** hashes a whole log at both ends. That is on purpose, since it finds rotten rows.
- **A look back** still reads and hashes the logs, at about 4% of its old cost. A reading that is over four days late, or a restart, replays them all.
- **A death** spreads the dead stake's uncollected logs to every stake with room, and a later death has longer logs. That is traffic, so no change that keeps the rows can shrink it. It doubled the tutorial's cost for four days.
- **A receipt for an old reading** reads the spares from then to now, and making room reads them all, once for each 1,024 new ones. Both stop growing when the room is full. The second was 8% of the tutorial on day 45.
- **The sim's office** lists its files at each import: 5% of the disc on day 35.

**Tests.** `tests/stake/test_age.py` counts the entries that a record reads and the readings that a look back takes, early and late. It also holds what is kept against a fresh look at the disk.
My first test ran four real stakes with rounds of an hour, and compared days 10 to 20 with days 40 to 50. It failed, at 2.1 times, and took 90 s. With such rounds the other end's readings wait three days for their receipts, and that backlog was still building in the first span.
