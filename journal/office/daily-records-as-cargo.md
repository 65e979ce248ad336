# Readings reach the office in records, as cargo

Entry: user-3

**Problem.** Through one gateway of 2,000 stakes, 1% of the readings arrived. Each went in a parcel of its own link and hour, behind renewals and reports, with an audit every six hours besides.
With hourly rounds, a third of day-old readings had not arrived either. The old queue, relay and trail were last in the parent of `cc98f479`.

## The record is 60 bytes, not 24

The design was a record of 24 bytes: each range's low byte in a fixed order, and a hash. An event model gave 99.9% of 2,000 stakes at that size, and 35% at 120 bytes.

| option | bytes for six links | verdict |
| --- | --- | --- |
| Low bytes against what the office holds | about 24, modelled | Not built. A record could be read only after its forerunners. So imports would depend on their order, a restored office could read nothing new, and each worker of a sim would need the others' rows. Real normal points also miss results, so their counts and times differ, and those are part of what was acknowledged. |
| The old parcel of readings | about 95, and 17 for each audit | It stays for submissions, others' readings and anything over three days old. |
| **Complete in itself, with 20 bits for each other end** | under 65, with the audit, fill and battery | Built. |

The office finds each other end among its scenario's stakes, and a 24-bit check of the whole addresses must fit exactly one choice. A stake that the scenario lacks could pass for another once in a billion records.
The place and velocity went into the standing, since a sweep's bit must name what it vouches for.

**A record is clocked by its receipts.** It follows the last after eight times that one's round trip, between two hours and a day. A fixed day would have kept a survey of 50 stakes waiting for no reason, and no stake knows how many share its gateway.
The trip is counted in rounds, because long rounds leave as many bytes an hour.

## Cargo does not wait for the sweep

In the model, cargo followed the word: one frame a stake in ten minutes. That, and not the budget, was its limit. So cargo takes only its parents from the calls, and goes in any wake in which neighbours listen.
A stake with less than a frame asks for no wake. One with more wakes and rouses its parent.

`python -m benchmarks.cargo` runs real carriers, shippers and budgets for 2,000 stakes and one gateway, without an estimator. The survey takes 2,500 bytes an hour. The first day has 64,000 readings, and each later one 10,700.

| | bytes that reach the gateway on days 0 and 1 | the first day's readings that are in | the gateway's own bytes a day |
| --- | --- | --- | --- |
| first version | 226,000; 276,000 | 93% after 5 days | 139,000 |
| with the changes to receipts and repeats below | 174,000; 259,000 | 82% after 2½ days | 74,000 |
| **and stepping aside** | 263,000; 301,000 | **99.6%** after 2½ days | 81,000 |
| the same, with 4,000 bytes of survey and a further 20% loss | 207,000; 214,000 | 70% after 2½ days | 89,000 |

The changes of the second row were made together, so their parts are not known. The first row's bytes include many more repeats.

- **The funnel.** The gateway's neighbours sent only 48,000 bytes a day on average, a third of what they could. The shortest ways from afar all end in the few that lie furthest out, and a fifth of the stakes starved behind those.
  So a stake whose parents are all full gives a parcel to an emptier neighbour of its own distance, once.
- **Receipts took all the gateway's bytes.** Each was repeated until the next stake was heard passing it on, and that stake sent urgent parcels first. Standings were then repeated for want of their receipts, which made more urgent parcels.
  In a real sim of 2,000 stakes, only 13 had got a record through after ten hours. Receipts now go first, take five bytes in place of eight, and are answered.
- **A bug that looked like a limit.** The carrier withdrew its demand before it asked the budget for its limit, so it never had its guaranteed share. Half of 200 stakes on batteries needed 160 minutes for their first standing. With that and the next point, they needed 67.
- **Doubled parcels.** Parents change at each call, and a repeat went to the new one though the old might hold it. It now goes to the old one. At first I also dropped a parcel that had lately come another way, which lost some: see below.

**As built,** a run of seven days brought 99.9% or more of each of the first six days' readings. The first two days' backlog is gone by the third, when 170,000 bytes a day reach the gateway, half of what it took on the second.
Then half the readings take 12 hours and 98% take 26, nearly all of it in waiting for their record. A stake spends about 150 bytes an hour on cargo, and a neighbour of the gateway 1,250.
A run with the 6,000 bytes of fast ice did not finish in its ten minutes. Its gateway's neighbours have about half the bytes, so I expect it to fall behind.

**A whole sim of 2,000 stakes takes over an hour of four cores for three days, so it ran for only eight hours.** By then 3,000 standings and 288 stakes' records were in, at 10,000 to 14,000 bytes an hour after the second. The benchmark's first day has 11,000.

In a real sim of 100 stakes that were made to send 3,000 records a day, all arrived, with one doubled in 800.

## Long rounds

The old uplink passed a frame or two in a wake, and counted every wait in rounds: 30 between imports, and 4 for an answer. A wake now sends all that the bucket pays for, every hop is roused, and waits that need no rounds are in seconds.
The find's script, with 60 stakes and hourly rounds for six days, gives **100%** of 8,183 day-old readings, where it gave 67 to 79%.

## A restored office

It lacked one stake's readings a day later in three draws of eight. **My first guess was wrong.** An audit had no receipt unless the office lacked something, so I blamed lost audits.
Each now gets a receipt of one of two kinds, and the first count rides in the record for five bytes. Four draws of eight still missed.

A trace of each stake's parcels showed the cause. The reading lay in an earlier parcel that had been lost, so the stake took it to be on its way. The wait for that receipt was 150 rounds, which was 25 hours in this survey.

| change, each on top of the last | draws of eight that miss |
| --- | --- |
| A parcel counts as lost two trips after a later one has its receipt, as in TCP's RACK. A receipt whose tries all failed always waits for its stake to be heard again | 1 |
| Relays had dropped that repeat as a double for 100 rounds, and so too a parcel that came round a ring when the way turned. They now drop it only from the same sender, and for 100 minutes | **0** |

The second change lets some doubles through: 1,630 parcels in the benchmark's first day, where there were 1,390.

## Batteries

A record has the charge to 0.4%, rounded up, since rounding down made a battery of half an hour's age look five days from flat. The office takes the mean power since planting, as a run's `status` does, so its first day's figures are the cold start's.

**Tests:** `tests/office/test_records.py`, `tests/stake/uplink/test_cargo.py` and `tests/office/test_audits.py`.
