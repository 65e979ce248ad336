# Stakes round each gateway took themselves to be adrift

**Problem.** [The whole run of the main job](../project/figures-of-0.11.0.md) opened 0.806. It closed far more than its storm, and stayed at 82% afterwards.
My guess was that the dead stakes' logs filled every store and the air. That was a small part of it.

## What the record shows

Each estimate names the cause of its size. This is the share of the estimates outside the storm that were closed, in the twenty rounds from each of these.

| round | 100 | 160 | 200 | 260 | 320 | 400 | 460 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `adrift` | under 0.1% | 0.4% | 3.5% | 8.7% | 14.8% | 9.1% | 9.5% |
| `mirror`, nearly all on the ridge | 1.6% | 2.0% | 2.0% | 1.9% | 1.9% | 2.0% | 1.8% |
| all causes | 3.5% | 3.9% | 7.1% | 12.2% | 19.2% | 12.8% | 13.1% |

On a map, the stakes that were adrift lay in a disc round each gateway. From round 400 they were 36% within 200 m of one, 28% out to 400 m, 16% out to 600 m, 5% out to 900 m, and 1% beyond.
They closed and opened again every ten or twenty rounds. A stake is adrift when a link is lost and the anchors' news is 12 to 20 rounds old, so that news was coming late.

## The cause

The record has no kinds of bytes, so I counted them on smaller surveys with the same hardware. A stake has about 130 bytes a round.

- **Standings had no limit at their source.** A stake sent one whenever it had news or left its circle, though its last had no receipt. That made 0.8 to 1.1 parcels an hour each, where the whole run's gateways took in about 230 an hour for 2,000 stakes. The queues only grew.
- **A stake with a queue *hauls*,** and left the survey 40% of its bytes, or 52 a round. That was meant for minutes. Here it held for four fifths of the stakes within three hops, for hours.
- **Ranging took about 24 of those 52, and the dead stakes' logs up to 15.** Neither shrank with the share. By that sum, the rest paid for a frame of the survey's about once in five rounds, at every hop across the disc. The logs begin in round 192, which is when the discs grew.

So what seems to grow with size is the number of stakes behind a gateway. Among 300, the queue drains. The dead's logs cost each stake at most 12% however many have died, but more dead make that last longer.

## Three changes

- **Wait.** A standing that has no receipt is replaced only after 60 rounds, then 120, then 240. News that bars ground does not wait. No safety rests on this, since [a bit](../office/what-a-bit-vouches-for.md) never vouches for a standing that is wrong.
- **Lend.** A stake lends to the uplink only while its own news has not waited for two rounds.
- **Slow.** A stake that hauls gives 3% of its bytes to passing lost stakes' logs on, not 12%. None is dropped, and the end that is left keeps its pace.

These are 2,000 stakes with ten receivers, one gateway, one team, `frostmark-field`'s hardware and ice, batteries and 5% dead. They ran for 360 rounds without a storm, on seeds 911 to 913, which I had not used.

| | before | after |
| --- | --- | --- |
| open share | 0.889, 0.875, 0.857 | **0.896, 0.888, 0.872** |
| usable, in six samples from round 260 | 0.91, 0.90, 0.87 | **0.93, 0.93, 0.90** |
| adrift within three hops of the gateway, from round 200 | 8%, 13%, 10% | **5%, 2%, 1%** |
| bytes of beliefs a round there | 2.3, 2.2, 1.7 | 4.0, 4.1, 3.7 |
| alarms known within an hour | 63%, 66%, 59% | **75%, 73%, 73%** |
| bits that arrive | 0.21, 0.19, 0.19 | 0.26, 0.26, 0.24 |
| CPU seconds | 3,300, 3,140, 3,240 | 3,000, 3,050, 3,120 |
| standings at the office, for each stake | 0.86, 0.77, 0.67 | **0.59, 0.57, 0.55, which is worse** |

Every promise held and the handheld was safe in all six. The median stake drew 91 to 92 mW in each. In the runs of seed 902 below, its bytes fell by only 2%, since the survey uses what it is given.

**A small survey gains nothing, and its office waits longer.** These are 300 stakes with five receivers, for 240 rounds of seeds 921 to 923.

| | before | after |
| --- | --- | --- |
| open share | 0.876, 0.893, 0.894 | 0.868, 0.898, 0.892 |
| alarms known within an hour | 99% or more | 99% or more |
| their details within an hour | 57%, 39%, 40% | **28%, 12%, 31%** |
| minutes for half of the first standings | 52, 74, 62 | **73, 75, 81** |

Seed 921 broke `recovery` both before and after.

## Each change by itself

These are single runs of 1,800 stakes with five receivers, for 320 rounds of seed 902. Bytes are for each round from round 200. *Wait* then had no end, and *slow* held at every stake.

| | parcels of standings an hour, beyond eight hops | bytes of urgent cargo within three hops; beyond eight | stakes that haul, at four to eight hops | bytes of lost stakes' logs | open share |
| --- | --- | --- | --- | --- | --- |
| before | 0.69 | 20; 7.0 | 40% | 7.5 | 0.51 |
| wait | 0.24 | 17; 3.5 | 24% | 7.6 | 0.68 |
| lend | 0.72 | 13; 7.4 | 43% | 7.4 | 0.66 |
| all three | 0.21 | 12; 3.5 | 22% | 2.5 | 0.57 |
| before, with no dead | 0.51 | 19; 5.4 | 32% | 0.3 | 0.75 |
| before, with no gateway | none | none | none | 8.2 | 0.80 |

*Slow* was never run alone. **The last column does not rank the changes.** Five receivers are too few for so many stakes: the usable share jumped by a third within twenty rounds.
Seed 903 opened 0.02 before and 0.01 after, mostly for `unexcluded`. Weigh such a change on ten receivers or more.

## Options that were not built

| option | why not |
| --- | --- |
| Parents refuse urgent parcels when they are full. | A child trusts its parent's load for 20 rounds and then tries again, which is more often than standings are made. Alarms would need a class of their own. |
| A lost stake's log goes only a few hops. | After a day, `durable` asks that it outlast the wipe of a district. |
| A stake waits longer before it is adrift. | A group that was carried off would stay open for longer. |
| `spares` is raised only for near logs. | Nine stakes in ten raise it, but it is true. Its standing now waits like any other. |

## What is left

- **The office is still of little use at 2,000 stakes a gateway.** It gets a quarter of the bits and under 1% of the readings. The first standings alone take a gateway nine hours, and a circle on fast ice holds for about two.
- **The usable share still sinks** from 0.98 to about 0.92 once the dead's logs are on the air. I did not trace the rest.
- **Ranging takes 27 to 35 bytes a round once it goes by appointments,** where it took 10 in the first hour, and beliefs get 4 to 6. It took as much with no gateway, and with no dead. Look there next.
- The storm's district, teams' ahead share and the scoreboard were not weighed. No run without a gateway changes.

**Tests:** `tests/stake/radio/test_rest.py` and `tests/stake/uplink/test_voucher.py`.
`test_the_office_has_the_readings_that_would_show_a_steady_crevasse_within_three_hours` is now judged by a rate. It misses in four draws of eight on 0.10.0, and in three after these changes. In the first six draws it missed three times before them too.
