# What one gateway can carry

On `catchment`, 43% of alarms arrived in 60 rounds, 82% of stakes reported in every six hours, and the office's clear share ended at 0.14. These are now 56%, 88% and 0.49, so **the targets are still missed there**.

To try designs in 100 s and not 15 CPU-minutes, I recorded one run's estimates, alarms, readings and spending, and replayed only the uplink on it. The replay's 42.5% of alarms matched the emulator's 42.7%.
It flatters the later designs: 69%, 90% and 72% of stakes usable, where the emulator gave 60%, 85% and 55%. Its alarms vary by about 6 points between like designs. Each figure is one run.

## The roofline

| bytes an hour, at the gateway's ten neighbours | |
| --- | --- |
| refill | 84,000 |
| the survey's own, on ice of 14 m a day | 50,000 |
| left | 34,000 |
| with full frames, a fifth of them lost, and answers and receipts | about 21,000 |
| what arrived, since frames are seldom full and a storm idles one side | 10,000 to 14,000 |
| wanted: renewals | 12,000 |
| wanted once: first reports of 27 bytes, or debuts of 9 | 54,000, or 18,000 |

So renewals alone take what there is, and any backlog drains slowly. Readings, at five a stake and hour on this ice, cannot fit at all.

Half of the alarms come from the far rim of the storm. Their only ways round are 30 to 40 hops long and a stake or two wide, and a new route must first get there. With a second gateway behind the storm,
the replay gave 98 to 100% of alarms, 99.9% of reports and 93% usable at the end. That is 1,000 stakes a gateway on average. `frostmark` with ten has not been run.

## Each step, in the replay

| change | alarms | reports | usable in the office at 8 h |
| --- | --- | --- | --- |
| the lease as first built | 43% | 72% | 15% |
| alarms without an estimate; a rank for first reports; stale renewals dropped; an overheard parcel ends its copies (duplicates fell from 18% to 7%) | 51% | 84% | 39% |
| debuts; no report for a small change of fill or growth, and one a day | 54% | 86% | 52% |
| all renew at once | 51% | 86% | 63% |
| frames gathered for 2 rounds, not 4 | 45% | 88% | 70% |
| an allowance of 15%, not 8%; readier sidesteps; bulk leaves 100 bytes; no cargo while nobody answers | 69% | 90% | 72% |

**What failed.** I had renewals leave in a wave from the rim inwards, to share frames. It saved none (13.1 frames a stake and hour either way). Waiting for full frames lowered the flow, since buckets
overflowed. Stopping all bulk halved the uplink's bytes and gained nothing at the gateway. False `lost` alarms were 8 of 430, so I left them.

## After a restart

A test of real stakes showed reports that took 80 rounds over two hops. After a restart of all, the mesh is busy for about 65 rounds and saves up every byte. A busy stake now lends 6% of its refill to reports.
Among 20 stakes, the median first usable estimate reached the office in round 85 to 89, and up to four had none by round 120 (four seeds). It is now round 36 to 43, and the last is 97 (six seeds).

## Sleep

The uplink counts time, not wakes, and says when it needs one. Adverts, repeats and readings' receipts ride on other wakes. Replayed with a heartbeat every ten rounds, the median stake woke 2.5 more times an hour, or 4.5 while readings flowed.
The busiest woke 42 more times, so a loaded relay now wakes every second round and is roused only by urgent frames. Its power was not measured.

## A dead uplink

A gateway's own reports now get receipts. After an hour without any it numbers its waves six low, so any other gateway's win. Falling silent would have been simpler, but a lone gateway whose files are fetched by hand would then collect nothing.
