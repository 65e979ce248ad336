"""How many metres of a projected CRS make a metre on the ground. Radios measure the ground."""

from typing import TYPE_CHECKING

import numpy as np

from icestake.errors import UserError

if TYPE_CHECKING:
    from pyproj import CRS

TRUE_TO_SCALE = 0.001  # what UTM reaches at the edge of a zone: 9 cm on a 90 m link
MAX_STRETCH = 0.05  # polar grids stay within this; lengths on the map then still pass for metres
_EARTH_RADIUS_M = 6_371_000.0
_SAMPLES = 200
_BEYOND_AREA_DEG = 1.0  # a survey may lie this far over the border of its CRS


def grid_scales(crs: "CRS | str", xy: np.ndarray) -> np.ndarray:
    """Map units for a metre on the ellipsoid, at each point and in eight directions. NaN outside the projection."""
    import pyproj  # slow to load, and many scenarios have no CRS

    turns = np.append(0, 100 * np.exp(1j * np.pi * np.arange(8) / 8))
    ends = (xy[:, 0] + 1j * xy[:, 1])[:, None] + turns
    lon, lat = pyproj.Transformer.from_crs(crs, 4326, always_xy=True).transform(ends.real, ends.imag)
    ground_m = pyproj.Geod(ellps="WGS84").inv(lon[:, [0] * 8], lat[:, [0] * 8], lon[:, 1:], lat[:, 1:])[2]
    return 100 / np.where(ground_m > 0, ground_m, np.nan)


def utm_zone(lon: float, lat: float) -> str:
    """Its formulae hold up to the poles."""
    return f"EPSG:{(32601 if lat >= 0 else 32701) + int((lon + 180) // 6) % 60}"


def survey_scale(crs: str, xy: np.ndarray, altitude_m: float) -> float:
    """The one factor that serves a whole survey. Refuses a CRS for which none does."""
    import pyproj

    middle_xy = np.median(xy, axis=0)
    if not _is_in_area(crs, middle_xy) and _is_in_area(crs, middle_xy[::-1]):
        raise UserError(f"x and y lie far outside {crs}, but inside it when swapped; x is the easting, y the northing")
    corners = np.concatenate([xy.argmin(axis=0), xy.argmax(axis=0)])
    scales = grid_scales(crs, np.vstack([xy[corners], xy[:: 1 + len(xy) // _SAMPLES]]))
    if not np.isfinite(scales).all():
        raise UserError(f"the stakes' x and y lie outside {crs}; is it their coordinate system?")
    scale = (scales.max() + scales.min()) / 2
    uneven = scales.max() / scale - 1
    if abs(scale - 1) <= MAX_STRETCH and uneven <= TRUE_TO_SCALE:
        return round(float(scale * _EARTH_RADIUS_M / (_EARTH_RADIUS_M + altitude_m)), 6)
    cause = (
        f"is {abs(scale - 1):.0%} off scale at the stakes, and the limit is {MAX_STRETCH:.0%}"
        if abs(scale - 1) > MAX_STRETCH
        else f"has a scale that varies by {uneven:.2%} with place or direction, and the limit is {TRUE_TO_SCALE:.1%}"
    )
    middle = pyproj.Transformer.from_crs(crs, 4326, always_xy=True).transform(*middle_xy)
    raise UserError(f"{crs} {cause}. Radios measure ground metres; give x and y in UTM, here {utm_zone(*middle)}")


def _is_in_area(crs: str, xy: np.ndarray) -> bool:
    import pyproj

    if (area := pyproj.CRS(crs).area_of_use) is None:
        return True
    lon, lat = pyproj.Transformer.from_crs(crs, 4326, always_xy=True).transform(*xy)
    west, south, east, north = np.array(area.bounds) + _BEYOND_AREA_DEG * np.array([-1, -1, 1, 1])
    width = east - west + 360 * (area.east < area.west)
    return bool(south <= lat <= north and (lon - west) % 360 <= width)
