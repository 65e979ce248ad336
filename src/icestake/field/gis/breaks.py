"""Which lines of a file are one way. A receiver begins a new segment or track whenever it loses its fix."""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np
import shapely

from icestake.field.gis.enclosure import THIN_M, Outline

LONGEST_BREAK_M = 100.0  # between lines that their file does not call one track: ten seconds on a snowmobile

Way = list[np.ndarray]  # its segments in their order, each as corners in metres


def ways_of(features: Iterable[list[Outline]], are_tracks: bool) -> list[Way]:
    """A GPX track goes on across any break. The next track, or a feature's next part, does across a short one."""
    pieces = [[outline.rings for outline in outlines if not outline.is_polygon] for outlines in features]
    if are_tracks:
        return _joined([segments for feature in pieces for segments in feature if segments])
    lines = ([[part] for parts in feature for part in parts if len(part) > 1] for feature in pieces)
    return [way for feature in lines for way in _joined(feature)]


def breaks_in(ways: Iterable[Way]) -> shapely.Geometry:
    """The ground along the straight line across each break."""
    ends = [(before[-1], after[0]) for way in ways for before, after in pairwise(way)]
    return shapely.union_all([shapely.LineString(each).buffer(THIN_M, quad_segs=2) for each in ends])


def _joined(pieces: list[Way]) -> list[Way]:
    ways = [list(piece) for piece in pieces[:1]]
    for before, piece in pairwise(pieces):
        is_near = np.hypot(*(piece[0][0] - before[-1][-1])) <= LONGEST_BREAK_M
        is_copy = np.array_equal(np.vstack(before), np.vstack(piece))
        if is_near and not (is_copy or _is_border(before) or _is_border(piece)):
            ways[-1] += piece
        else:
            ways.append(list(piece))
    return ways


def _is_border(piece: Way) -> bool:
    """Only a line that was drawn ends just where it began."""
    return np.array_equal(piece[0][0], piece[0][-1]) and bool(np.ptp(piece[0], axis=0).any())
