"""What a handheld warns of. Each warning is a problem, empty if there is none, and details that may change."""

import math
from pathlib import Path
from warnings import catch_warnings

import pyogrio
import shapely

from icestake.field.gis.coordinates import Box
from icestake.field.ground import KINDS, Ground
from icestake.world.datum import from_degrees

WARNING_M = 50.0
_POINTS = ("east", "north-east", "north", "north-west", "west", "south-west", "south", "south-east")


def nearby(ground: Ground, x: float, y: float) -> tuple[str, str]:
    """The worst kind of barred ground within `WARNING_M`, and where its nearest point is on the map."""
    here = shapely.Point(x, y)
    if not (found := _barred(ground, here.buffer(WARNING_M * ground.map_scale))):
        return "", ""
    what, part = found
    dx, dy = shapely.get_coordinates(shapely.shortest_line(here, part))[1] - (x, y)
    if not (dx or dy):
        return f"you are on or beside {what}", ""
    point = _POINTS[round(math.atan2(dy, dx) / math.tau * len(_POINTS)) % len(_POINTS)]
    return f"{what} is within {WARNING_M:g} m", f": {math.hypot(dx, dy) / ground.map_scale:.0f} m to the {point}"


def _barred(ground: Ground, shape: shapely.Geometry) -> tuple[str, shapely.Geometry] | None:
    for kind, what in KINDS.items():
        if parts := [each.area & shape for each in ground.of_kind(kind) if each.area.intersects(shape)]:
            return what, shapely.union_all(parts)
    return None if (part := shape.difference(ground.clear)).is_empty else ("uncertain ground", part)


class RouteWatch:
    """The team's route is a GPX file, which may be written, replaced or removed at any time."""

    def __init__(self, path: Path, crs: str, box: Box) -> None:
        self._path, self._project = path, from_degrees(crs, box).transform

    def problem(self, ground: Ground) -> tuple[str, str]:
        if not self._path.exists():
            return "", ""
        try:
            with catch_warnings(action="ignore"):
                layers = [pyogrio.raw.read(self._path, layer, columns=[])[2] for layer in ("routes", "tracks")]
            lines = [part for wkb in layers for part in shapely.get_parts(shapely.from_wkb(wkb))]
        except (pyogrio.errors.DataSourceError, pyogrio.errors.DataLayerError, shapely.errors.GEOSException):
            return "the route is not watched", f": {self._path} is not a sound GPX file"
        way = shapely.transform(shapely.GeometryCollection(lines), self._project, interleaved=False)
        if not way or not math.isfinite(way.length):
            return "the route is not watched", f": {self._path} has no route or track near the survey"
        if not (found := _barred(ground, way)):
            return "", ""
        x, y = shapely.get_coordinates(found[1])[0]
        return f"the route is cut by {found[0]}", f", at {x:.0f},{y:.0f}"
