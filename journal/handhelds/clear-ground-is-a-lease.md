# Clear ground is a lease

[Bookings and sweeps](bookings-and-sweeps.md) have since replaced this design.

It left an outage's first two rounds, which I took for a limit. [Listeners that pool their silence](listeners-pool-their-silence.md) mend those, and replace the sums below.

**The problem.** A handheld showed ground until bad news came, and an outage held that news up for 20 rounds before any stake noticed ([the history](handhelds-after-restarts.md)).
`check` allows two spare rounds. Handhelds also showed little, since a mesh that is still settling left the map no bytes.

## One request for both

Noticing silence in a few rounds takes a frame from every stake in every round, which is 1,320 bytes an hour and no sleep. Giving the map a share of a busy mesh costs open share.
Neither is worth paying while no team is out. So a handheld asks, with a pulse that says "60 more rounds", and each stake promises a little less than the most that it hears.
That one number is the flood, its radius and its expiry, and any number of handhelds merge by the maximum. A stake's ordinary frame stands in for its pulse.

**Not built.** Ages of every tile in every relay's frame would be a true end-to-end lease, for about 3,000 bytes an hour. Counting `check`'s hops over live links would have excused the outage without mending it.

**The sums.** A neighbour has lapsed when loss explains its silence less than 3 times in 1,000, which is four rounds at a fifth lost. Links die about as often in such a span. Three of eleven then lapse
together 3 times in 100,000 stake-rounds, or every sixth round among 6,000 stakes, so one stake's word is only a rumour of two hops. With a second stake's it is an alert, which should come by chance about
once in 300 rounds there. That rate is arithmetic: I ran nothing over 800 stakes.

## What else was late

With the frames redrawn, `test_each_handheld_is_safe_when_far_stakes_widen_at_once` failed. It had passed by its draw: bars went by relays alone, at 115 m a round, where `check` expects 180.
Under a lease every stake now passes on new bars.

## Results

Seed 503 of `benchmarks.handhelds faults --stakes 400` had 136 unsafe stake-rounds in 161,834, and now has none in 213,570. The forced case in `test_late_news.py` was a strict expected failure, and passes.

| share of the usable stakes within 2 km that were shown, seed 1 | before | now | open share with the handheld, and without | bytes an hour, likewise |
| --- | --- | --- | --- | --- |
| `demo` | 0.27 | 0.29 | 0.877, 0.880 | 7,196, 6,748 |
| `heavy-loss` | 0.07 | 0.30 | 0.693, 0.736 | 8,117, 7,547 |
| random faults, seed 503 | 0.21 | 0.28 | 0.873, 0.875 | 6,961, 6,398 |
| `storm-and-surge` | 0.28 | 0.37 | | |

"Before" is commit 14e62e9, so the first two columns include that day's other changes. A first version set 30% aside, but let only urgent tiles spend it. The buckets sat full, and nothing was gained.

**The target of 80% by round 60 is missed.** On 600 calm stakes a handheld had 43% of the central map in round 60, 72% in round 70 and 89% in round 100. On `storm-and-surge` it had 55% in round 60, against 1%.
Fifty rounds after a storm it had 82% in two surveys, but 60 to 75% after random faults. Three things hold it back:

- Only four stakes in ten can vouch in round 20, though nearly all are usable, so the first real edition is that of round 40. Its tiles are released in round 49.
- An alert voids its edition, and the next may be 36 rounds off and take 20 more to arrive. The lease adds alerts, since any outage of five rounds now raises one.
- Cells lose 25 m along every edge, which is a tenth of a small survey.

Editions that a request starts, and that may overlap, would mend the first two. Only their simplest form is built: a stake that skipped its word for want of bytes makes it up when a handheld arrives.

## Limits

**The first rounds of an outage.** With a fifth of frames lost, one or two silent rounds are those of a calm run. A restart that comes within about two rounds of the outage that hides it can still be shown a round or two longer than `check` allows.

**A move while running.** Until one of its links is ranged, every frame is that of a calm run, and `check` never leaves out a stake that is outside its region. Its test now asks that the ground be off the map within 30 rounds.
Ranging in every round of a lease would shorten that wait. It was not tried.

## A storm where frames collide

Entry: W50

Earlier tries never reproduced this. It shows on 300 stakes on fast ice, 60 of them in a net, with `collisions`, a storm of 90 rounds and 20 handhelds. On seeds 11 to 16, 0.8.0 showed 773 unusable stake-rounds,
and four runs were unsafe by its rule, at up to 0.78%. With the lease, seeds 11 to 14 showed none, even among those that `check` now leaves out. I did not trace 0.8.0's, so an earlier fix may share the credit.

But they showed only 3 to 6% of the usable stakes, against 9 to 24% on 0.8.0. I suspected that the crowd had no air for its pulses, and lapsed. Such a crowd now promises none. Seeds 14 and 15 then showed 8 and 12%, with none unsafe.
That is still less than 0.8.0's 15 and 14%.

## False alarms

With rounds of ten minutes, links die ten times as often in a round, and a sparse survey's handheld went blank for a few rounds. It now ignores one stake's word of a lapse, and stayed lit.

## Fresh seeds, and a cost in recovery

Seeds 801 to 807 of the random faults, with 200 or 300 stakes and 20 handhelds, had no unsafe stake-round in 485,000. At the old rate of one run in eight, seven runs prove little; the forced case is the evidence.

Three of them missed `recovery`. Without handhelds only seed 804 did, and the open share of seeds 804 to 807 was higher by 0.029, 0.017, 0.001 and 0.017. Seeds 805 and 807 may be a redraw, or the map's share may slow a mesh that is recovering.
I did not trace them. `WANTED_SHARE` is the first thing to vary.
