"""The cells round a stake that it can call clear.

`around` has a row for each of them, the stake itself first, in cells from the stake.
"""

import math

import numpy as np

from icestake.stake.core.jit import inner, kernel
from icestake.stake.hazard_map.grid import RANGE_CELLS

# A stake that vouches has an OUTER of 0, and did so AGE seconds ago. Any other may stand between its two distances.
# Only one that SPANS may be a corner of clear ground.
COLUMNS = 6
X, Y, INNER, OUTER, AGE, SPANS = range(COLUMNS)
SIDE = 5  # a stake draws a square of so many cells, with its own in the middle ...
_KNOWN = 0.8 * RANGE_CELLS  # ... as far as any stake there would be in range of it, even on a slope
_DIAGONAL = 1.15  # as in the central map, a triangle's longest side may be just out of earshot
_CORNERS, _CORNER_GAP = 16, 0.2 * RANGE_CELLS  # in a crowd, a few stakes that stand apart span the same ground
_USUAL_OF, _USUAL_SIDES = 6, 2.5  # no side is longer than so many times the distance to the sixth nearest stake


@inner
def _apart(around: np.ndarray, i: int, j: int) -> float:
    return math.sqrt((around[i, X] - around[j, X]) ** 2 + (around[i, Y] - around[j, Y]) ** 2)


@inner
def _spanned(around: np.ndarray, left: float, low: float, apron: float) -> int:
    """A bit for each corner of the cells that lies in a triangle of spanning stakes. `around` is nearest first."""
    corners, count, longest = np.empty(_CORNERS, np.int64), 0, RANGE_CELLS
    for i in range(len(around)):
        is_apart = around[i, SPANS] > 0 and count < _CORNERS
        for k in range(count):
            is_apart = is_apart and (len(around) <= _CORNERS or _apart(around, i, corners[k]) >= _CORNER_GAP)
        if is_apart:
            corners[count], count = i, count + 1
            if count == _USUAL_OF + 1:
                longest = min(longest, _USUAL_SIDES * _apart(around, 0, i))
    inside = 0
    for i in range(count):
        for j in range(i):
            for k in range(j):
                a, b, c = corners[i], corners[j], corners[k]
                ab, bc, ca = _apart(around, a, b), _apart(around, b, c), _apart(around, c, a)
                if max(ab, bc, ca) <= _DIAGONAL * longest and (ab > longest) + (bc > longest) + (ca > longest) <= 1:
                    inside |= _in_triangle(around, a, b, c, left, low, apron)
    return inside


@inner
def _in_triangle(around: np.ndarray, a: int, b: int, c: int, left: float, low: float, apron: float) -> int:
    """Points that lie no further than `apron` outside any of its sides, or outside its bounding box."""
    ax, ay, bx, by, cx, cy = around[a, X], around[a, Y], around[b, X], around[b, Y], around[c, X], around[c, Y]
    hand, inside = 1.0 if (bx - ax) * (cy - ay) > (by - ay) * (cx - ax) else -1.0, 0
    ab, bc, ca = apron * _apart(around, a, b), apron * _apart(around, b, c), apron * _apart(around, c, a)
    for i in range(SIDE + 1):
        for j in range(SIDE + 1 if min(ax, bx, cx) - apron <= left + i <= max(ax, bx, cx) + apron else 0):
            x, y = left + i, low + j
            is_in = (min(ay, by, cy) - apron <= y) & (y <= max(ay, by, cy) + apron)
            is_in &= hand * ((ax - x) * (by - y) - (ay - y) * (bx - x)) >= -ab
            is_in &= hand * ((bx - x) * (cy - y) - (by - y) * (cx - x)) >= -bc
            is_in &= hand * ((cx - x) * (ay - y) - (cy - y) * (ax - x)) >= -ca
            inside |= is_in << i * (SIDE + 1) + j
    return inside


@inner
def _touches(x: float, y: float, inner: float, outer: float) -> bool:
    """Whether a cell whose middle lies at x, y from the centre of a ring touches it."""
    x, y = abs(x), abs(y)
    return max(x - 0.5, 0.0) ** 2 + max(y - 0.5, 0.0) ** 2 <= outer**2 and (x + 0.5) ** 2 + (y + 0.5) ** 2 >= inner**2


@kernel
def draw(around: np.ndarray, x: float, y: float, apron: float, pad: float, oldest_s: np.ndarray) -> np.ndarray:
    """By column and row of the square round x, y: whether each cell lies among vouching stakes, or in their `apron`.

    No other stake may stand in it, nor one whose word is older than that cell's `oldest_s`. One that vouches stands
    within `pad` of its place.
    """
    column, row = math.floor(x) - SIDE // 2, math.floor(y) - SIDE // 2
    spanned, are_clear = _spanned(around, column - x, row - y, apron), np.zeros((SIDE, SIDE), np.bool_)
    for i in range(SIDE):
        for j in range(SIDE):
            dx, dy = column + i + 0.5 - x, row + j + 0.5 - y
            corners = (3 | 3 << SIDE + 1) << i * (SIDE + 1) + j
            is_clear = spanned & corners == corners and not _touches(dx, dy, _KNOWN, 2 * _KNOWN)
            for k in range(len(around)):
                if is_clear and (around[k, OUTER] > 0 or around[k, AGE] > oldest_s[i, j]):
                    outer = around[k, OUTER] if around[k, OUTER] > 0 else pad
                    is_clear = not _touches(dx - around[k, X], dy - around[k, Y], around[k, INNER], outer)
            are_clear[i, j] = is_clear
    return are_clear
