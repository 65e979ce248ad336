"""The one way between coordinate systems: through WGS84, as a GPS receiver's fix goes."""

import math
from collections.abc import Callable
from typing import Any

from pyproj import CRS, Transformer

from icestake.errors import UserError

Box = tuple[float, float, float, float]
Move = Callable[[Any, Any], tuple[Any, Any]]  # x and y, longitude first

_GPS_ELLIPSOID_M = (6378137.0, 6356752.314)  # WGS84's and GRS80's axes


def from_degrees(crs: str | CRS, box: Box) -> Transformer:
    """Longitude and latitude to x and y, by the datum transformation that is best in the middle of the box.

    PROJ would choose one for each point, and where one's area ends the next may differ by many metres.
    """
    return _best_at(crs, _middle(crs, box))


def between(source: CRS, crs: str | CRS, box: Box, name: object) -> tuple[Move, Move]:
    """From the CRS of the file `name` to that of a survey in `box`, and back."""
    if source.geodetic_crs and source.geodetic_crs.equals(CRS(crs).geodetic_crs, ignore_axis_order=True):
        direct = Transformer.from_crs(source, crs, always_xy=True)
        return direct.transform, lambda x, y: direct.transform(x, y, direction="INVERSE")
    theirs, ours = tied_to_gps(source, crs, box, name).transform, from_degrees(crs, box).transform
    return (
        lambda x, y: ours(*theirs(x, y, direction="INVERSE")),
        lambda x, y: theirs(*ours(x, y, direction="INVERSE")),
    )


def bounds_in(source: CRS, crs: str | CRS, box: Box, name: object) -> Box:
    """The survey's box in a file's CRS. PROJ minds the poles and 180 degrees, but may shift the datum another way."""
    x, y = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    direct = Transformer.from_crs(crs, source, always_xy=True)
    (right_x, right_y), (its_x, its_y) = between(source, crs, box, name)[1](x, y), direct.transform(x, y)
    dx, dy = math.remainder(right_x - its_x, 360) if source.is_geographic else right_x - its_x, right_y - its_y
    x0, y0, x1, y1 = direct.transform_bounds(*box)
    return x0 + dx, y0 + dy, x1 + dx, y1 + dy


def tied_to_gps(source: CRS, crs: str | CRS, box: Box, name: object) -> Transformer:
    """From WGS84 to `source`. Where PROJ knows no shift it applies none, which can be hundreds of metres off.

    None is right only for a datum on GPS's own ellipsoid, as in a NetCDF grid that names no datum.
    """
    if ellipsoid := source.ellipsoid:
        way, axes_m = _best_at(source, _middle(crs, box)), (ellipsoid.semi_major_metre, ellipsoid.semi_minor_metre)
        if "ballpark" not in way.description.lower() or math.dist(axes_m, _GPS_ELLIPSOID_M) < 1:
            return way
    raise UserError(
        f"{name}: no datum shift from {source.name} to WGS84 is known at this place, so it cannot be matched to GPS "
        "fixes; save it in a CRS on WGS84"
    )


def _middle(crs: str | CRS, box: Box) -> tuple[float, float]:
    x0, y0, x1, y1 = box
    each = Transformer.from_crs("EPSG:4326", crs, always_xy=True)
    return each.transform((x0 + x1) / 2, (y0 + y1) / 2, direction="INVERSE")


def _best_at(crs: str | CRS, lon_lat: tuple[float, float]) -> Transformer:
    each = Transformer.from_crs("EPSG:4326", crs, always_xy=True)
    if each.name == "noop":  # which PROJ never runs
        return each
    each.transform(*lon_lat)
    return each.get_last_used_operation()
