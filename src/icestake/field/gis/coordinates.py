"""Between the survey's metres and latitude and longitude."""

import re
from collections.abc import Collection
from functools import partial

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.world.datum import from_degrees

Box = tuple[float, float, float, float]

_NUMBER = r"\s*([-+]?(?:\d+\.?\d*|\.\d+)(?:e[-+]?\d+)?)\s*°?\s*"
_POINT = re.compile(rf"{_NUMBER}([NS]?)\s*,{_NUMBER}([EW]?)\s*", re.IGNORECASE)
_SIXTIETHS = r"([0-5]?\d(?:\.\d+)?)\s*"
_ANGLE = rf"(\d{{1,3}})(?:\s*°\s*|\s+){_SIXTIETHS}(?:['\u2032\u2019]\s*(?:{_SIXTIETHS}[\"\u2033\u201d]?\s*)?)?"
_MINUTES = re.compile(rf"\s*(?:([NS])\s*)?{_ANGLE}([NS]?)[\s,]+(?:([EW])\s*)?{_ANGLE}([EW]?)\s*", re.IGNORECASE)


def require_crs(crs: str | None, purpose: str, instead: str) -> str:
    if crs is None:
        raise UserError(
            f"{purpose} needs latitude and longitude, but the run's scenario has no `crs`. Add the projected CRS of "
            f'its x and y, such as crs = "EPSG:32632", to scenario/scenario.toml in the run folder, or {instead}'
        )
    return crs


def to_degrees(geometry: np.ndarray, crs: str, box: Box) -> np.ndarray:
    """Longitude, then latitude, in WGS84."""
    moved = shapely.transform(
        geometry, partial(from_degrees(crs, box).transform, direction="INVERSE"), interleaved=False
    )
    if not np.isfinite(shapely.get_coordinates(moved)).all():
        raise UserError(f"the survey lies outside what its crs, {crs}, can turn into latitude and longitude")
    return moved


def parse_stop(
    text: str, option: str, ids: Collection[str], crs: str | None, box: Box, degrees: bool = False
) -> tuple[float, float] | str:
    """A point, or else a stake's id. One that looks like a point is written `stake:ID`."""
    if not (ids and text.strip()) or _POINT.fullmatch(_decimal(text)):
        if text in ids:
            raise UserError(f"{option} {text} is both a stake and a place; write stake:{text}, or add .0 to a number")
        return parse_point(text, option, crs, box, degrees)
    if (name := text if text in ids else text.removeprefix("stake:")) not in ids:
        raise UserError(
            f"{option} takes X,Y in metres or LAT,LON in degrees, such as 46.51N,8.03E, or a stake's id, not {text!r}"
        )
    return name


def _decimal(text: str) -> str:
    """Degrees and minutes, as receivers show them, become decimal degrees. Each needs its one letter."""
    if not (match := _MINUTES.fullmatch(text)):
        return text
    angles = []
    for before, degrees, minutes, seconds, after in (match.groups("")[:5], match.groups("")[5:]):
        if len(before + after) != 1:
            return text
        angles.append(f"{int(degrees) + float(minutes) / 60 + float(seconds or 0) / 3600:.9f}{before}{after}")
    return ",".join(angles)


def parse_point(text: str, option: str, crs: str | None, box: Box, degrees: bool = False) -> tuple[float, float]:
    """`X,Y` in the survey's metres, or `LAT,LON`: by `degrees`, by N/S and E/W, or because only that is in the box."""
    match = _POINT.fullmatch(_decimal(text))
    if match is None:
        raise UserError(f"{option} takes X,Y in metres or LAT,LON in degrees, such as 46.51N,8.03E, not {text!r}")
    first = float(match[1]) * (-1 if match[2].upper() == "S" else 1)
    second = float(match[3]) * (-1 if match[4].upper() == "W" else 1)
    degrees = degrees or bool(match[2] or match[4])
    survey = shapely.box(*box)
    could_be_degrees = max(abs(first), abs(second)) <= 180
    if not degrees and (not could_be_degrees or shapely.intersects_xy(survey, first, second)):
        return first, second
    crs = require_crs(crs, f"{option} {text}", "give X,Y in the survey's metres")
    transformer = from_degrees(crs, box)
    x, y = transformer.transform(second, first)
    if not shapely.intersects_xy(survey, x, y) and shapely.intersects_xy(survey, *transformer.transform(first, second)):
        raise UserError(f"{option} {text} is far from the survey: latitude comes first, as in {second:g},{first:g}")
    if not could_be_degrees or not np.isfinite([x, y]).all():
        raise UserError(f"{option} {text} is not a latitude and longitude near the survey")
    return x, y
