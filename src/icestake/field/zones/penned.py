"""The ground to which watched links confine whatever took a vanished stake.

Stakes that die together get `cut` alarms, since they might stand beyond a gap. But a gap that ran on from there would
cross links between the living, whose ends would have told of it. See journal/crevasses/the-dead-closed-a-third.md.
"""

from collections.abc import Mapping

import numpy as np
import shapely

from icestake.field.zones.vouched import APRON_M

TOLD_ROUNDS = 30  # within so many, stakes have told of a gap that tore or lengthened a link of theirs


def pens(
    places: Mapping[int, shapely.Geometry],
    since_s: np.ndarray,
    ends: np.ndarray,
    first_s: np.ndarray,
    watched_s: np.ndarray,
    range_m: float,
) -> dict[int, shapely.Geometry]:
    """For each of these stakes that has one: the least ground round its place that such links go round.

    A link has the places of its `ends`, was first read at `first_s`, and would have shown any gap until `watched_s`.
    It counts for a stake that went between those times.
    """
    lines, found = shapely.linestrings(ends), dict[int, shapely.Geometry]()
    tree = shapely.STRtree(lines)
    for stake, place in places.items():
        for within_m in range_m / 3, range_m:  # the nearest links mostly do, and are quicker to draw
            near = tree.query(place, "dwithin", within_m)
            near = near[(first_s[near] < since_s[stake]) & (since_s[stake] <= watched_s[near])]
            faces = shapely.get_parts(shapely.polygonize([shapely.union_all(lines[near])]))
            pen = shapely.union_all(faces[shapely.intersects(faces, place)])
            if pen.covers(place) and place.buffer(within_m, quad_segs=3).covers(pen):
                found[stake] = pen.buffer(APRON_M, quad_segs=2)
                break
    return found
