# The office hears by sweeps

Entry: user-3, R22

**Problem.** Each stake sent its own renewal and each alarm its own parcel, hop by hop with answers. With 2,000 stakes a gateway, 32% of alarms arrived within an hour. Silent ground stayed clear for up to 2.5 hours, and the office's map had 0.42 of the full record's clear ground.
The gradient, the queue, renewals and serials were last in `0f7f99ff`. Only their decoders remain, in `office/earlier`.

## The options, as modelled

An event model had 20,000 stakes on batteries, ten gateways, collisions and 5% dead, but no estimator, restarts or receipts.

| design | sound stakes confirmed | a storm's alarms in an hour | mW |
| --- | --- | --- | --- |
| **a sweep whose words merge, and any neighbour may carry** | 98 to 99% | over 99% | 4.1 |
| the same, and the map sent back to all stakes | 99% | over 99% | 6.2 |
| sweeps every 20 minutes | 99% | 87% | 2.8 |
| a tree: one parent, three copies | 62% | 48% | 4.1 |
| each alarm relayed on arrival, with answers | | 39% | |

## What the real stakes showed

All runs are single, of 200 or 300 stakes on batteries with collisions and one gateway, while other parts of the stake were changing. Two runs of one design differed by about 0.05 in the office's share, so only the large steps count.
The survey used 6,000 to 7,000 bytes an hour in them, where the model had allowed it 2,000.

| step | bits that arrive | minutes until half of the first standings are in | the office's share |
| --- | --- | --- | --- |
| as first built | 0.55 | 138 to 189 | 0.22 to 0.38 |
| words name their senders, and are cut to the bytes at hand | 0.75 | 160 | 0.40 |
| distances are kept while parents are heard | 0.79 | 169 | 0.30 |
| urgent cargo first, and 35% of the bytes for the uplink, not 24% | 0.87 | 130 | 0.44 |
| **a sender keeps its demand while it spends** | 0.93 | 53 | 0.76 |
| 300 stakes; distances from each call alone | 0.86 | 65 | 0.71 |
| a stake with an urgent backlog gets a quarter of the survey's bytes | 0.86 | 41 | 0.84 |
| no turn in the common window; the first hop says all but long words twice; `lost` closes nothing | 0.89 to 0.91 | 49 to 59 | 0.84 to 0.91 |

- **The largest gain was a bug.** A share reserves only what is demanded. Both the word and the cargo withdrew their demands just before they asked what they might spend, so they got only what a busy survey left.
  I first blamed parents and repeats, and tuned those for nothing. The trace that showed it was of one stake that had 89 bytes reserved for 25 minutes, and never sent 85.
- **Keeping a distance from call to call was wrong.** It was meant to stop cargo from wandering. After a storm, 60 of 480 stakes went on taking each other for parents, and none of their bits arrived in its second hour. A distance now rests on the newest call alone, and that storm's alarms known within an hour rose from 69% to 100%.
- **Stakes beside the gateway passed cargo round among themselves.** After three lost answers they fell back on their companions, which always answered, and never tried the gateway again. As few as 6 parcels arrived in half an hour. A parcel now steps aside only once.
- **Most bits are lost on the last hop,** which has one listener: 0.84 arrived from one hop, and 0.85 to 0.91 from two to ten.
- **A paused gateway dated an old sweep anew,** which kept dead stakes clear for another lease. It now dates a sweep by its planned end.
- Taking turns of their own, for stakes with a backlog, gave 0.84 against 0.84, and 0.86 against 0.79. It was kept, on that weak evidence.

Calls count hops, where the model had metres, since most neighbours that a stake hears are not ranged. They come every half hour, and not every 20 minutes, to save wakes.

With hourly rounds, 60 stakes and six days, the office now has 100% of the readings that are a day old, where it had 67%. It shows 92.6% of the stakes as usable, against 92.7% in the full record.

The finished design's figures are in [the manual](../../docs/office.md#measured). In the shorter runs, the median stake spent about 360 bytes an hour on words and 60 on calls, and the rest on cargo.
Nothing here was run with 2,000 stakes a gateway.

## What is left

Bits and alarms meet their targets on these grounds, but **standings do not arrive fast enough while the survey is busy.** About ten stakes beside a gateway each have 2,000 to 3,000 bytes an hour for cargo, after their words and answers. That passes 200 to 500 parcels an hour.
On 600 stakes of fast ice, half of the first standings took 89 minutes, and 119 on `frostmark-field`'s radio, where the office had 0.21 of the clear ground. By that rate 2,000 stakes need four to ten hours.
Things to try are a first standing of about ten bytes against the waypoint, no receipts for standings, and a call that names the stakes whose standings the office lacks. The last would also spare a restored office its day.
