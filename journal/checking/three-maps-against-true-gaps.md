# Three maps against the true gaps

**Problem.** Each test of a bar had one gap and one fault, and testers kept finding combinations.

**Method.** `python -m benchmarks.gaps` draws a sudden gap, a slab, a slow crevasse or a field of them, with up to three of: a replanting, new stakes on the rims, a storm, a pause, deaths, a wipe, an honest inspection, wrong clocks and a restored office.
Real stakes run for ten hours or six days, with a gateway and a handheld. Seasons of 90 days are staged, and have only the central map. The ice flows evenly, or shears evenly.

A survey fails if ground that a route may use holds any of a gap that was 1 m wide when its news was due. For a sudden gap that is 30 rounds on the central map, a lease more at the office, and 60 rounds on a handheld.
A slow one has a day, or two in a staged season, and on a handheld two hours more than a sudden one. An outage starts the count again.
The office is given a clock, as a real one has. Without that, seed 1000's map stayed as it was when its only gateway died.

## Results

The batches ran on successive versions, and no one version has run them all.

| batch | surveys | with real stakes | failed | then |
| --- | --- | --- | --- | --- |
| seeds 1 to 24, before [seams](../crevasses/no-gap-of-a-metre-is-clear.md) | 24 | 16 | none | |
| seasons 101 to 125 | 25 | 0 | 102 and 105: 8 and 23 m in fields | lanes between bars are closed |
| hours 201 to 210 | 10 | 10 | 203: 3 m at a slab's corner | [fixed](../crevasses/a-listing-took-bars-away.md) |
| seasons 401 to 442 | 42 | 0 | 431 and 436: 10 and 18 m in fields | wider lanes are closed; **431 keeps 6 m** |

All five were on the central map. Each was checked again at its failing time only.

Of 1,021 listed intervals, 874 held the true width, which is 86%. For single gaps it was 589 of 608, or 97%. **In fields it was 285 of 413,** since one line can stand for several gaps.
Two false crevasses were listed at the surveys' ends.

After the changes to [seams](../crevasses/the-best-line-was-not-the-gap.md) and [widths](../crevasses/neighbours-hid-a-gaps-width.md), one version ran 87 fresh surveys from seed 2000 on, 7 of them with real stakes.
Season 2010 left up to 56 m of a field clear on the central map, at widths of 1.2 to 1.4 m. Hours 2102 left 95 m of a slab's gap clear on the handheld. Neither is traced.
Of 1119 intervals 1078 held, and in fields 615 of 639. False crevasses: 1.

**Tests.** `tests/benchmarks/test_gaps.py` runs three seeds, and checks that a map without bars is caught.
