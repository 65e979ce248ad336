# A recorded hazard rides with the ice

Entry: public-32, page-12

A user who tried 0.10.0 could only call ground sound. `inspect` took the note "OPEN CREVASSE, keep off" and lifted bars with it, and `--avoid` stays where it was drawn: on the Aletsch a hole left its 5 m margin in twelve days.

## Keeping it

An inspection's files err towards closing by counting for nothing when in doubt. A hazard must err the other way, so almost every rule is reversed.

| question | an inspection | a hazard |
| --- | --- | --- |
| its file is removed | withdrawn | it stands, and is written again from its second copy in `register/` |
| it is damaged | lifts nothing | mended from a copy. With none, no ground is drawn at all, since nobody can say where it lay |
| `import` meets a damaged one | named | named, and carried as damaged. Otherwise importing into a new folder would open its ground |
| dated after the record's end | refused | taken, up to a day ahead, and in force at the present. A crew's call may be newer than the last import |

Both are named by their checksums and never changed, so two commands at once need no lock.

## Moving it

Bars move by the median drift of the eight nearest stakes (`Trail.ridden`). That suits a bar 70 m wide. In a margin where the speed changes by 2 m a day over 100 m, a point 20 m from the median stake is 12 m off after a month, which is more than a hole's whole margin.
So each corner of a hazard follows a plane through the drifts of its eight nearest stakes. The drifts are still `Drift`'s, which tells a replanting from flow and sweeps unseen time.

- The error is the plane's weights times each stake's two regions and the worst misfit. So a crevasse or a replanted stake among the eight widens it by itself.
- The plane is not extended beyond the stakes. There the margin goes evenly to the speed bound over one radio range.
- A dead stake drifts as the median of the living, which is wrong in shear. Leaving the dead out is worse if they died yesterday. Both fits are made, and the tighter counts.
- `Drift` takes any jump beyond the speed bound for a crew's work. A slab that slid gives the same places, so three stakes that jump alike add that shift too.
- Only usable stakes start a ride. `Trail` counts a stake as placed within 30 m, which in a cold start would have been a false drift.

## Result

`python -m benchmarks.survey_work hazards --seeds 8`: 600 stakes, 40 days, staged records. A hole is marked, with an error of 1.5 m on each axis, at each of the 8% of stakes that were never switched on. The truth knows where their ice went, and the tools do not. A quarter are marked at the planting, before any stake has a place.

| after 30 days | holes | inside | least to spare | median drift | radius closed: median, nine in ten |
| --- | --- | --- | --- | --- | --- |
| made-up valley | 378 | 378 | 5.6 m | 46 m | 10.4, 15.6 m |
| pieces of the Aletsch | 380 | 380 | 5.5 m | 5 m | 10.0, 12.3 m |
| one run of 250 real stakes there, in rounds of two hours | 15 | 15 | 10.3 m | 1.5 m | 15.3, 19.0 m |

Widening at the speed bound alone would close a radius of 96 m.

## Beside it

- **Taped ranges.** `import` reads a plain table with the reader of field logs. Its key is made of its ends, time and range. A key without the range would make a correction a conflict, in which the slip stands. A table that is only found in a folder is left, since a log of radio ranges looks the same and has the radio's bias.
- **A KMZ's links to its own files** are dropped as it is unpacked, because every member is read anyway. A link that leaves it is still refused.
- **The page** draws the briefing's possible gaps, charts clear ground in place of usable stakes, keeps a tapped thing above the labels on a phone, and gives the legend the whole height of a phone on its side.

On three further seeds (`python -m benchmarks.survey_work hazards --seed 571601 --seeds 3`), all 137 holes were inside their ground after 30 days and a median drift of 46 m, by at least 4.7 m.
