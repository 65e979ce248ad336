# Remembering crevasses

## Problem

A search looks at rates, so a crevasse that had opened to 2.5 m and stopped was gone from it 20 days later, and the route
went across. Ids were ranks by speed, and changed from one day to the next.

## Options

Only the last was built; the others were ruled out on paper.

| option | why not |
| --- | --- |
| keep a file of what earlier commands found | the answer would depend on who had asked when, and a crevasse that opened between two commands would be missed |
| search once, in each link's total change since planting | rough flow adds up with time and a stopped crevasse does not, so it fades; shear also replaces the links |
| replay the search every day | 0.4 s a search for 1,400 stakes on smooth flow and 2 s on the Aletsch's, so minutes for each route late in a season |
| **replay it at fixed times: 6 hours, days 1, 2.5, 5, and every tenth** | |

Each search uses the readings acknowledged by its time, so the past does not change when more arrive. A new crevasse is then
dated by searching around it alone, in tenths of the gap. Rates since a link's last change of pace are blind to an opening
that began and ended between two searches, so where paces changed, a plain slope over 20 days is searched too.

Searches are independent and run on up to 8 cores. Their results were not kept between commands [until later](../routes/keeping-the-field-tools-work.md). Dating and measuring are
spread in the same way, a crevasse to a core, with identical results. Sixty staged days, one run each on a busy machine:

| survey | searches alone on 8 cores | dating and measuring too |
| --- | --- | --- |
| 4,000 stakes, 13 crevasses | 43 s, 30 of them on one core | 22 s |
| 8,000 stakes on the Aletsch's flow, 3 crevasses | 42 s | 43 s: too few to share out |

A search itself has no hot spot left: half is windows, at 7 ms each in small NumPy calls, and half is the test against rough flow.
Sharing that test's eigenvectors between `settle` and `relocate` would save about 7%, and was not built.

## Measuring the opening

The opening is the same fit as in [shear-or-opening.md](shear-or-opening.md), applied to each link's change of length since
its first readings. Summing rates would let errors grow with every step, where a difference of two lengths has only its ends'.

What failed first, on staged readings:

| case | gave | truth | remedy |
| --- | --- | --- | --- |
| rate from the links' own slopes, 5 days after it stopped | 6 cm/day | 0 | lines through the last 10 days, or the last 3 if they differ |
| a sudden 3 m, a day later | 1.74 to 2.43 m | 3 m | the window for a length shrinks while its readings are bent: 2.54 to 3.45 m |
| 1 m/day until no link reaches across | 34.5 to 46.7 m | 60 m | the upper end goes on at the last rate: 68 m |
| a line of 9 km, first seen in pieces | six entries, two "closed" | one | entries that one sighting spans are joined |

The last was the dangerous one: overlapping entries shared one opening between them.

"Closed" needs an interval that reaches 0 and stays under 0.5 m. Missing readings or a moved stake widen the interval, and so
keep a crevasse open.

## Limits

Three crevasses one stake apart were listed as one of 1.4 m, though the strip covered 82% to 100% of each; two stakes apart,
four were each found within 4% of their width. A whole field of them looks like stretching ice.

## The inventory as built

A link's rate is the slope of its range since its last change of pace. Shear stretches links too, so a crevasse is a line
whose banks part by at least 1 cm/day beyond what the flow around explains, however rough that flow is. An opening of
under two days must be 0.5 m wide. Without two days of recent readings, finding none is reported as
"too few readings to tell".

The record is searched at fixed times, every ten days in a season, and at the time asked. A crevasse that a fixed search
has seen keeps its id and rides with the ice; two that grow together keep the older id.

| it has | meaning |
| --- | --- |
| first seen | the first day on which the readings showed it |
| opening, history | its widening at its widest since the first readings, with a 95% interval |
| rate | the mean of the last ten days, or of the last three if that surely differs |
| state | `opening`, `open`, `closing`, or `closed` once the interval reaches 0 and stays under 0.5 m |

**False alarms:** up to 0.3 a square kilometre and month. Staged seasons on the Aletsch Glacier's satellite velocities gave
0.07 to 0.22 (`python -m benchmarks.field glacier DATA`), and showed 22 of 26 added crevasses of 3 cm/day within 30 days.
Rougher ice may give more.

On smooth shear, with four staged results a day on each link (`python -m benchmarks.field crevasses --seed 100`), 95% to
96% of links' intervals hold, and ten days show a crevasse of 2 cm/day in 20 of 20 seeds if it is 600 m long, 16 at 300 m,
and 3 at 150 m. Crevasses closer together than two stakes merge, and a whole field of them looks like stretching ice.

`python -m benchmarks.field speed RUN` times each command. Every command but a CSV export replays the season's searches,
on up to 8 cores: one search takes about 0.5 s for 1,400 stakes on smooth flow, and 2 s on the Aletsch's, on one core of a
busy AMD EPYC.
