"""Directions as a crew's compass or receiver gives them. A polar grid's y axis may point anywhere."""

import cmath
import math
from functools import cache

from pyproj import Geod, Proj

_POINTS = ("north", "north-east", "east", "south-east", "south", "south-west", "west", "north-west")


def bearing_deg(crs: str | None, place: complex, way: complex) -> float:
    """Of a step from a place, both as x + iy, clockwise from true north. With no CRS, y is taken to point north."""
    if crs is None:
        return 90 - math.degrees(cmath.phase(way))
    ends = place, place + cmath.rect(1, cmath.phase(way))
    (lon, to_lon), (lat, to_lat) = _projection(crs)([at.real for at in ends], [at.imag for at in ends], inverse=True)
    return Geod(ellps="WGS84").inv(lon, lat, to_lon, to_lat)[0]


def compass_point(crs: str | None, place: complex, way: complex) -> str:
    return _POINTS[round(bearing_deg(crs, place, way) / 360 * len(_POINTS)) % len(_POINTS)]


@cache
def _projection(crs: str) -> Proj:
    return Proj(crs)
