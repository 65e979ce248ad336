# A test of bookings and the office's sweep

An independent tester (a model), who wrote none of the code, tried the handhelds' bookings and the office's sweep from the manual, and judged the records with checkers of its own.
It also ran the history of several hosts with spares that was owed. The commit is 89393e3d unless another is named. The machine was busy throughout, so real stakes ran late at times.

No handheld or office showed a gap as clear for longer than the documents allow, and no office held a reading that was not acknowledged. One fault of the hosts left two recorded readings on no living machine.

## Finds, worst first

| | find | now |
| --- | --- | --- |
| 1 | **An ousted host acknowledged readings.** It was cut off, and a spare took its place. A second host went back to a disk from before that, and heard only the first. The first then wrote two readings into `acks/`. Both hosts ended ousted, and `readings` of the three living ones exited with 0 without those two. No `submit` had exited with 0 for them. It took one of two such faults. | Fixed in 9e86bb57. The same history then lost none. |
| 2 | **A parked handheld closed the office.** With a `route.gpx` and a team that did not leave, one of 21 real stakes got a standing to the office in 150 minutes, and it was the gateway. The office showed none of the way. Without the handheld, all 21 had in 50 minutes, and it showed the whole way. | Fixed in b75148d3. With that change, all 21 arrived in 73 minutes, and the whole way was clear from minute 80. |
| 3 | **A standing handheld delayed standings** in the sim too: up to 138 minutes, against 52 without it. The office showed 0.72 of the way, against all of it. | Fixed in bc0c2d76, by its author's run of the same survey. That fix did not cover find 2. |
| 4 | **The office reopened a gap.** Sixteen stakes on batteries were paused for 30 minutes, and a gap of 2.5 m opened among them. They had readings across it from minute 32, and an alarm at 38. The office had closed it by minute 25, but showed 108 m of it as clear in minutes 40 to 48. The central map showed none then. A handheld did the like for one row, three minutes after a silence ended. | Fixed for the office in 6c56f7a3: the same survey then showed none from minute 28 to 54. In that run the central map showed up to 105 m in minutes 34 to 36, and `honest` broke. The authors found that 750ae30b breaks it too, since the stakes slip together with their receivers. The find was within the lease. It showed in two of three runs with that gap and a pause or silence, and in none of five with a gap of 8 m. |
| 5 | A successor that lost its disk, when every machine in its own hosts file was gone, ignored the hosts that still called it. It waited to the end, and exited with 0. | Fixed in 9e86bb57. In the same history every ousted machine then exited with 2. |
| 6 | An office's `status` says of a stake whose standing has not come that "it has heard nothing lately", though the stake is usable and it is the office that has heard nothing. | Fixed. Such a stake's cause is `overdue`. |
| 7 | `handheld --route stakes.csv` takes the table of stakes for a way of 3.4 km. | Fixed. A table with a column `id` is refused as a route. |

Four `handheld` commands at one place also showed little, and one showed nothing, where a lone one later showed 0.03 km². The authors had found that overlap themselves.

## The promises that were checked

1. A handheld closes a silent district within two rounds, and one more for every two hops. It closes a sudden gap once its links have been ranged.
2. It keeps a crevasse through its own restart, and learns it again if it has lost its map. So do stakes whose disks are wiped or old.
3. The office shows no gap of which a stake knew a lease and a sweep's trip ago, whatever is lost or restored.
4. Each reading in the office was acknowledged, with that value. None that a stake has dropped is missing.
5. Sound ground is open on both maps.
6. Bad input is refused in words, and harms no file.
7. What release 0.10.0 wrote opens whole.
8. A new fleet uses no unmarked receiver. `--planted` works once, before the first start. `ask` and `status` give causes.
9. The [hosts' promises](../../docs/promises.md#clients-and-machines), with spares.

## The sim

Nineteen runs of 52 stakes for four hours each had a gateway, a standing handheld and three driving ones. Six were on 6d05ea5f. They were on mains or batteries, with or without collisions.
All but one opened a gap across the strip. A map failed for as long as any of its clear ground touched the line between the banks. The office was read about every five minutes, with all that later arrived.

| with the gap | runs | its last minute as clear: on any handheld | at the office |
| --- | --- | --- | --- |
| nothing else, on mains | 2 | 5 | 15 |
| nothing else, on batteries whose frames collide | 1 | 6 | 30; the first alarm was raised at 14 |
| the banks lose their disks, or get old ones | 3 | 3 | 20 |
| the gateway is wiped | 1 | 4 | 15 |
| the banks are deaf, or their clocks jump | 2 | 4 | 20 |
| the banks cannot range | 1 | 8 | 25 |
| the banks are silent or paused | 3 | 18 (find 4) | 48 (find 4) |
| a gap of 8 m, whose banks are silent, off or cut off | 5 | none | 10 |
| no gap, but a silent district | 1 | 2 | 20 |

The offices held 7,150 of 17,553 acknowledged readings, each with the same ends, range, count and times. The rest were on the stakes, but for 99 in the three runs in which 16 neighbours lost their disks at once. None of those was collected, and `durable` exempts them.
`check` reported `honest` broken in all but one of the runs with a gap, and most handhelds unsafe. These faults move two fifths of the stakes at a stroke. The tester looked at two such reports, whose breaches began at the move.

Before the fault, the standing handheld showed 0.50 to 1.00 of a way of 500 m, and the office 0.84 to 1.00. Ninety minutes after a gap of 8 m, the office showed none of the sound ground near the gateway in two runs of five, and neither did the central map.

## Real programs

**Two rehearsals** ran 21 stakes, a gateway and a handheld under `air`, for eight hours at speed-up 40, with an import about every seven minutes. Each import's office was kept, and judged as of that moment.
A gap of 2.5 m opened. The handheld was killed three times, once without its map. The gateway and three stakes were wiped, two of them facing each other across the gap. The office was twice put back to a copy from before the gap, once without its spool.

| | 89393e3d | 6d05ea5f with the fix of find 2 |
| --- | --- | --- |
| the handheld's maps; the last with the gap clear | 1,784; after 2 minutes | 1,819; after 2 minutes |
| imports; the last with the gap clear | 57; after 8 minutes | 68; after 3 minutes |
| readings acknowledged; in the office; altered or lost | 385; 33; 0 | 396; 142; 0 |

In the second, the handheld showed about 0.85 of the way in the calm hours, but often said `WAIT`, since the ground nearest the team was not vouched for. After the gap it showed under a tenth, where the office mostly showed 0.4 to 0.6.

**`handheld` on a `run`** of 54 processes was called 27 times, and once more to be killed. It refused files that were empty, cut short, had one point or a NaN, a radius of NaN, and an `--out` that was its input or had no folder. None of six maps from ten minutes or more after a gap showed it as clear.

**Six real stakes** without marks had no place after an hour, and `--status` said why. Once marked, they proved their receivers, and the one that was asked had its place. `--planted` was used up by the first start, and refused for a stake that had run.

**Release 0.10.0.** Its office gave the same stakes, alarms and readings at seven times, and clear ground within 2%. Its gateway's folder gave the same 79 readings, also when imported again into its own office. Its handheld's files gave the same route and bars.

## Hosts

Three hosts in three racks ran 24 stakes for 560 rounds under clients' load. A new spare was added at each takeover, with the earlier spares' lines. The faults were kills, cuts, pauses, wiped successors and old disks.

| | calls | faults | takeovers | acknowledged | on no living machine |
| --- | --- | --- | --- | --- | --- |
| 89393e3d | 20,224 | 14 | 16 | 1,629 | 2 |
| 1851f376, with the same seed and load | 18,992 | 17 | 17 | 1,707 | 0 |

Blank spares found the hosts after all the listed machines were gone, which confirms b9d580b6. No two machines ran one stake. In the first history one planned fault did not run, because of find 5.
In the second, `readings` without the ousted machines' folders exited with 1 and named its doubt, as the manual says. The checker counts that against it three times. With every folder it exited with 0.

## Not tried

Real radios, a real handheld's detour or its page in a browser, a real team that drives for more than 240 m, and batteries on real processes. A gap and a wipe in a survey's first hour, slow crevasses, rough ice, the office's file on a real handheld, several gateways, over 54 stakes and over eight hours.
So the daily resending of lost readings, the repair of a restored office over a day, and logs full enough to drop readings were not reached.
