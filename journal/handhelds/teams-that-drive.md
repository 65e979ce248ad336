# Teams that drive, and the ahead share

The map exists for snowmobiles, but every emulated handheld stood still. The figure of 13% at 30 km/h came from a script outside the tests, so no change could be judged by it.
A `[[handheld]]` now takes a `route`, and `check` gives the share of the next 500 m that it shows.

## Choices

| question | taken | left |
| --- | --- | --- |
| How do other workers know where a guest is? | Its frames carry the start of its trip, and each worker finds the rest in the scenario. Every frame goes by the distance at its own instant. | Admitting the guest anew at each wake, as `air` does for a hand-edited place. At 30 km/h that is a jump of 500 m, which loses the frames in flight and hears none on the way. |
| Which row does `check` judge for safety? | The last of each round, since regions are scored at a round's end. | All rows. A row from early in a round would be judged against what the stakes knew up to a round later, which no standing handheld is. |
| Which central map is a row compared with? | The nearest of twelve, six of them spread over the time that teams drive. | One for each row, which takes minutes at full size. A fault between two of them therefore blurs the measure, but never the verdict on safety. |

## First figures

A strip of 25 by 4 stakes on mains, calm, with the handheld on for 20 minutes before it leaves:

| speed | ahead share | shown as the team reached it |
| --- | --- | --- |
| 4 km/h | 0.99 | 1.00 |
| 30 km/h | 0.56 | 0.77 |

The trip is only a kilometre, so the fast team is mostly shown what it mapped while standing. A longer one would give less.

My first try had the team leave in round 60, and it was shown nothing even at 4 km/h. I suspected the moving radio. But the handheld was as blank while it stood, in rounds 45 to 59, with every stake usable since round 10.
The likely cause is that stakes repay their head start throughout their first hour, and a handheld gets only the bytes that are left. I did not trace that. A design for teams must allow for it.
