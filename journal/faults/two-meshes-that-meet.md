# Two meshes that meet

Entry: R2

An independent tester (a model) restarted half of a survey out of earshot of the rest, after the ice had moved 40 m. When the middle came back, the whole
survey closed: 12 to 16% usable, 60 rounds later. Planting a second patch ten days after the first did the same.

## Cause

A mesh keeps the world's coordinates as of its founding. A piece that heard no tie point founded a second one, and nothing named either.
Kriging took the 40 m between their residuals for a bend, and the links across the seam got no trust.

## Fix

A mesh is named by the era of its founding (`bp/meshes.py`), and beliefs and tie points of another era are not read. The older mesh's stakes
send their shift to the world. A younger stake then moves its cloud and its tie points so that it has the same shift, which leaves its place in the world as it was.

Forgetting the younger mesh and joining as new stakes do would have been shorter. But deep inside it no tie point of the older one is heard, so each stake would found it again.

| six seeds each, other ids | `recovery` broken | usable at the end |
|---|---|---|
| the restart, before (three seeds) | 3 | 0.20 |
| the restart | 0 | 0.99 |
| planted apart | | 1.00 |

Two patches of one era that the ice has moved 19 m apart are joined by their links alone, which takes 25 to 50 rounds, with coverage at 100%.
`tests/stake/bp/test_meshes.py` shows it.

## Cost

Four bytes in each frame with a belief or a tie point, in a mesh founded after the fastest ice could have moved 5 m. None in the first mesh.
