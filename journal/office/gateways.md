# Gateways: getting what stakes know to an office

[The sweep](the-sweep.md) and [daily records](daily-records-as-cargo.md) have since replaced the reports and queues of this design.

Twenty real stakes saw a 2 m gap in five minutes, and nobody could have known: no data left the ice, and no field tool took a real stake's files.
All figures are single runs of `python -m benchmarks.gateways`.

## The arithmetic

A gateway serves 2,000 stakes. Everything passes through its 7 to 11 neighbours, each with 8,400 bytes an hour of refill.

| bytes an hour | slow ice | ice of 14 m a day |
| --- | --- | --- |
| the survey and the map, a stake | about 2,000 | 4,400 to 5,500 |
| left at 10 relays | 64,000 | 29,000 to 40,000 |
| after framing, answers and a quarter lost (half of it) | 32,000 | 15,000 to 20,000 |
| reports of 27 bytes every 4 hours | 13,500 | 13,500 |
| readings, at about 120 bytes a stake and day | 10,000 | more |

So reports just fit on fast ice, and readings only on slow ice. A report is therefore one circle in 25 bytes, with no epoch, and a parcel's receipt is one hash for all its readings.
The measured flow at a gateway on fast ice is 550 parcels an hour, or about 16,000 bytes.

## Decisions

- **Waves numbered by the survey's time.** Gateways need no names, and a dead one needs no timeout: the next wave of any other takes over. Plain hop counts would count to infinity.
- **Relays keep nothing on disk.** Custody is only to save bytes. The promise is end to end: a stake marks a reading collected only on the hash of a parcel that it made of it, and only `import` writes such hashes, after its sync.
- **The taker sends a reading, and tells the other end.** Both ends sending would double the largest load. The other end sends it itself after three days.
- **Receipts retrace the parcel's way.** A flood of 4,000 receipts a day would take 1,500 bytes an hour from every stake.
- **The office's tables are sets, in a file a day.** Appended parts would make `received_s` depend on the order of imports.
- **A restart is a parcel.** The office clears the alarms that it does not raise again, as a record does.

## What failed

`catchment` is 2,000 stakes of `frostmark`, with its storm and one gateway (seed 1). Without a gateway its open share is 0.946.

| version | open share | `cut` and `lost` alarms | alarms in 60 rounds | stakes that report in 6 hours |
| --- | --- | --- | --- | --- |
| alarms paid before the survey, without limit | 0.764 | 12,790 rows | 9% | 41% |
| an allowance of a quarter of the refill | 0.937 | 3,780 raised | 21% | 33% |
| nothing is spare while the survey saves up; an allowance of 8% | 0.946 | 417 raised | 47% | 82% |

The first row is from an earlier estimator, and counts cleared alarms and stakes without a way to the gateway too. The last has one later change to the estimator than the run without a gateway.

The cause was a loop. A stake saves up for its largest record, the uplink took what it had saved, the stake fell silent, its neighbours raised `cut`, and those alarms were more urgent load.
My first guess was that the allowance was too large; a map of the false alarms round the gateway, and then the scheduler's rule, showed the cause. Under 600 stakes it hardly showed.
The last row also retries more slowly at loaded relays, and remembers a full neighbour for three waves, not 15 rounds. These changes were not measured apart.

On `frostmark-small`, one at a time or in the groups shown (the median trip of an alarm, in rounds):

| change | trip |
| --- | --- |
| first version | 59 |
| frames gathered for four rounds; no reports in a busy first hour | 67 |
| bytes reserved for alarms; smaller frames allowed; sidesteps to emptier neighbours | 43, with 61 false `cut` alarms |
| the allowance; second copies dropped wherever they meet | 42, with 3 |

I took the remaining delay for duplicates, but they were 5% of arrivals. A storm's rim raises its 200 alarms within ten rounds, and they come through two or three relays.
So `opening` and `lost` go ahead of `cut`.

A test found a district that stayed clear after it was cut off, since its last reports had come by a gateway that still worked. Ground behind `cut` or overdue stakes is now closed too.

## Not done

On fast ice a region grows by 25 m a day, so a report is usable for under three hours, and the office's map is mostly closed. Reports told as differences from a neighbour's
would take about half the bytes. One parcel for a whole rim would end the storm's queue.
