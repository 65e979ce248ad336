# Finding the shortest way

## Problem

Clear ground is a polygon, some 15 km long in `frostmark`. It usually has a handful of holes, but every silent or lost
stake adds one, so it can have 20,000. A route must be found whenever one exists, down a lane 12 m wide too, which
rules out a raster of affordable size.

## Options

A* over the corners that see each other is exact. Only legs that graze a corner at both ends can be part of a taut way,
so the others are never tested. Small holes are ignored until a way hits one, then all within 40 m of it are added; a way
that misses every hole is then the shortest.

We expected that to end in a few searches, and in a storm it does. With holes everywhere it does not: a 15 km line can
bow by hundreds of metres for a few metres of length, so each search slips sideways into holes that it has not met yet.

End to end of a staged 20,000-stake glacier. Without small holes the way is 15,454 m, which bounds the rest from below.

| ground | holes | exact alone (commit 0d2727d) | **exact, then mending** | length |
| --- | --- | --- | --- | --- |
| all usable | 3 | under 0.1 s | under 0.1 s | 15,454 m |
| storm, silent but usable | 3,919 | 0.5 s | 0.4 s | 15,479 m |
| all silent but usable | 19,443 | stopped after about 3 minutes | 5.6 s | 15,488 m |
| 20% lost | 2,974 | not reached | 3.5 s | 15,616 m |

The ends move by some metres from row to row, so the bound is close, not exact. Mending takes the first way and
solves it exactly in 600 m stretches, within a corridor that widens until the stretch connects. Two more passes with
other cuts remove the kinks. It cannot miss a route, since the corridor can grow to the whole polygon.

The all-silent case is no curiosity: it is any `--at` more than ten rounds past the end of the record.

## Crevasses

A line is known only to the gap between its banks, and its tips open too slowly to see. With tips of a fixed length,
a crevasse right across a 405 m glacier was drawn 308 m long on day 10, which left a way round its end. Weaker pieces
may now prolong a line, and the strip runs on for as far as the opening could have gone unseen. That case now has no route.
