"""Places along a way that may come back on itself. GEOS's linear referencing leaves the choice of pass to rounding."""

from typing import NamedTuple

import numpy as np
import shapely

_ON_WAY_M = 1e-3


class Pass(NamedTuple):
    """Where a way comes nearest to a place, before it leads away from it again."""

    along_m: float
    away_m: float
    heading: complex  # of the way there, of length 1


def first_pass_m(way: shapely.Geometry, points: np.ndarray) -> np.ndarray:
    """How far along the way each of these points on it is first passed. Several lines follow one another."""
    starts, steps, from_m = _legs(way)
    ends = np.column_stack([starts, starts + steps])
    legs = shapely.STRtree(shapely.linestrings(np.stack([ends.real, ends.imag], axis=-1)))
    point, leg = legs.query(points, "dwithin", _ON_WAY_M)
    along_m = np.full(len(points), np.inf)
    np.minimum.at(along_m, point, from_m[leg] + abs(shapely.get_coordinates(points)[point] @ (1, 1j) - starts[leg]))
    return np.where(np.isfinite(along_m), along_m, 0.0)


def passes_of(way: shapely.LineString, place: complex, within_m: float) -> list[Pass]:
    """In their order, from where the way first comes so near to the place until it has left that disc again."""
    starts, steps, from_m = _legs(way)
    share = np.clip(((place - starts) / steps).real, 0, 1)
    away_m = abs(starts + share * steps - place)
    if not len(near := np.flatnonzero(away_m <= within_m)):
        return []
    leaving = near[abs(starts + steps - place)[near] > within_m]
    legs = np.arange(near[0], leaving.min(initial=near[-1]) + 1)
    comes_nearer = np.append(True, share[legs[:-1]] == 1) | (share[legs] > 0)
    leads_away = np.append(share[legs[:-1]] < 1, True)
    return [
        Pass(from_m[leg] + share[leg] * abs(steps[leg]), away_m[leg], steps[leg] / abs(steps[leg]))
        for leg in legs[comes_nearer & leads_away]
    ]


def _legs(way: shapely.Geometry) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Of each straight piece that has a length: its start, its step, and how far along the way it begins."""
    xy, line = shapely.get_coordinates(shapely.get_parts(way), return_index=True)
    steps = np.diff(corners := xy @ (1, 1j))
    is_leg = (np.diff(line) == 0) & (steps != 0)
    lengths_m = abs(steps[is_leg])
    return corners[:-1][is_leg], steps[is_leg], lengths_m.cumsum() - lengths_m
