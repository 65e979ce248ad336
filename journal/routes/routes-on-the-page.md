# Routes on the map page

## Problem

The page may be all that a team holds, and it could not give a route. It has no network and no libraries, so the search
has to exist a second time, in JavaScript. The aim was to keep that second copy small, and to keep every decision about
safety out of it.

## What is shared

Python packs the ground that `icestake route` itself would walk on: clear ground, less hazards, less the margin. The page
only looks for a way inside those polygons. A leg that touches any edge is refused, so an error in the search can lose a
route but cannot leave the ground. Only the newest frame is packed: a route on an older one could cross a known crevasse.

## Ends within the margin

At first the page refused a tap on clear ground within 5 m of its edge, where the command steps in. On the central map that is a
thin rim, but a handheld's map is cells of 22 m with holes, and [a test](../project/steady-tests.md) tapped 2 m from one. The page now takes the
nearest point of the walkable ground that it can reach without touching an edge of the clear ground, which is packed to 0.25 m.
On about 600 random pairs among such cells, it finds a route exactly where the command does, of the same length to a metre.

## The search

A grid would have been shorter to write, but a 5 m margin over 40 km² is 6 million cells at 2.5 m. A* over the polygons'
corners was built in two forms, and timed in headless Chromium on 12 by 4 km with a wall that forces a detour of 15%:

| holes | all legs, sight tested late, short detours first | legs of up to 400 m first, then straightened |
| --- | --- | --- |
| 300 | 0.4 to 0.6 s | not used |
| 3,000 | 48 s | 3.1 s |

The second form is used above 5,000 corners. The first agrees with the command's length to a metre in the tests.

## Degrees

The page has no projection library. A table of latitudes and longitudes fails at a pole and at 180 degrees, so the page gets
the local vertical, a unit vector, as a polynomial of degree 5 in x and y. Over 80 by 60 km it is within 1 cm, in both places.

## A file that is cut short

The script came after the data, so a cut file lost the code that would have complained, and said "Unpacking" for ever. The
data is now last, and the text that stands before any script has run names the cause.
