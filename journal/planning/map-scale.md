# Ground metres on a map that is not true to scale

## Problem

Radios measure the ground, and fixes come in the survey's CRS. EPSG:3413, Greenland's usual grid, is 2.4% short at 80.5 N
and 3.5% long at 61 N. That is 2 to 3 m on a 90 m link, with the same sign on every link, so the mesh cannot fit between
its receivers. Simulated runs hid it, because the world took map metres for ground metres too. Only field logs showed it.

## Options

| option | verdict |
| --- | --- |
| Refuse every CRS that is over 0.1% off | Not built: it shuts out the polar grids, in which most velocity products come. |
| Run in a hidden local projection, and convert at every edge | Not built: it serves any CRS, but the record, `ask`, positions on air, routes and exports each need the conversion, and a missed one is a wrong position. Under an uneven scale a growing ellipse also stops containing its predecessor. |
| Scale each reading before the stake gets it | Not built: acknowledged readings would no longer be what was measured, and only the level part of a slant range scales. |
| Tell stakes one factor, which they apply to a link once it is levelled | Kept. Positions never leave the CRS, and readings stay as measured. |

The factor is the projection's scale times R / (R + z): ground at 3,200 m is 0.05% longer than the ellipsoid, as much as
the radios' own scale error. It is written into the run's copy of the scenario. So a record is always judged with the
factor that it was made with, which is 1 for those of 0.6.0.

## Result

225 stakes 45 m apart, 5 receivers, 90 rounds, one seed, and the same log of ground ranges throughout. Open share:

| latitude | UTM, 0.6.0 | EPSG:3413, 0.6.0 | UTM, with the factor | EPSG:3413, with the factor |
| --- | --- | --- | --- | --- |
| 80.5 N | 0.937 | 0.108 | 0.929 | 0.929 |
| 61 N | 0.937 | 0.041 | 0.930 | 0.926 |

The last two columns also have other changes to the estimator, so compare within each pair.

## What it costs

Reach and error stay in map metres, as outside programs read them, so the 5 m of `usable` is up to 5% off on the ground.
That is why a CRS over 5% off is refused. One factor cannot mend a scale that differs with direction (Alaska Albers, and
Web Mercator on the ellipsoid) or across a wide survey, so more than 0.1% of either is refused too.
