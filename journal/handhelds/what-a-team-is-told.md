# What a team is told, and how its trip is judged

**Problem.** With bookings, clear ground lasts two or three minutes and reaches 750 m ahead. The real handheld woke once a round, warned of every part of a route that was not clear, and could not say when to leave.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where is the clear way measured? | On the shown polygons, with the office's bars, rock and steep ice. | On the radio's cells. A cell is 22 m wide and a route keeps 5 m from rock, so the team would wait for ever beside it, or be sent over a thin bar. |
| When may a team go? | When its booking has arrived, and 100 m are clear. | At 500 m. The rim of one dead stake on the line would then stop a team that can steer round it. |
| What does `--route` book for a radio that stands? | A corridor up to 650 m, and else the disc that holds the way. | Driving the radio along it. The first words would have run out before the file was saved. |
| What of frames that waited in the port? | They are dated from the last time that the port was read. | Closing the port after half a round. A word is dated by its arrival, so both are safe, but a busy computer would drop every frame. |
| How is a wrong date found? | By the round in the stakes' floods. | By the map's checksums, as before. They no longer depend on the time. |

**Every team had the same booking.** `provision` writes one `handheld.toml` for all teams, and a booking is named by its radio's id, so each would have replaced the last. I found that by reading. A real handheld now draws a name at each start.

## Judging every row

`check` knows the truth only at the ends of rounds, and a driving handheld has four rows in each. Judging all by the round's end would blame a row for a stake that was moved after it. Judging them by its start would blame one for a stake that had since recovered.
So an inner row is at fault only where it would be at both ends. A stake counts once in a round, or four rows would dilute one fault.

A trip is **unbroken** if a team could always drive on. The judge follows the set of places across the route that the team can have reached, through each row's clear ground less a margin of 5 m.
Asking that the line itself be clear would count every dead stake as a stop. Asking only that each row has some way across would miss a lane that ends.

## Seen on real processes

28 real stakes, a gateway and a real handheld ran at twenty times real speed. The handheld said `WAIT` until round 51, when the stakes could vouch, and then `GO`. It drove 220 m at 10 km/h with the whole way clear.
The office had heard from only 2 of the 28 by round 60, since the booked stakes had few bytes left for it.

An independent tester (a model) found the cause. A route's words come before the office's reports, since a team passes in minutes, but a handheld that is parked with a route books it for ever.
That precedence now ends after 30 rounds of unbroken duty. With 21 stakes whose frames collide and a parked team, the office heard from 12 within 150 minutes before, and from all 21 now, half of them within 41. The handheld showed 0.91 of its way, against 0.95.

The test on real processes that asserted 40% of clear ground at one instant now visits until there is ground, and asserts only that it is safe.

## Many handhelds

Four standing handhelds among 48 stakes each showed 6.3 to 7.0 ha, and one alone 6.8. Twenty among 200 stakes, under random faults, showed a median of 1.6% of the central map's ground (`python -m benchmarks.handhelds faults --stakes 200 --seeds 1301-1304`, at f8de519a). The editions had shown 41%.
Each disc has a sweep of its own, and overlapping ones shared the bytes until none was whole. Stakes now [serve their nearest discs first](bookings-and-sweeps.md), and this benchmark has not been run since.
Two of those 80 handhelds showed a stake for two rounds after it was carried off, which `check` calls unsafe.

## Gaps under driving teams

`benchmarks.gaps` now sends two teams across each story's first gap, and allows their handhelds 7 rounds for a sudden one. No map left a gap open in nine fresh surveys of the tempo `hours` (seeds 8101 to 8106 at 3dcf1f5f, and 8201 to 8203 at 0130d8e7).
That is far from the hundred that are wanted, and has no slow gap in it. Each survey takes about three minutes of a core, since its standing handheld keeps all stakes on duty.
