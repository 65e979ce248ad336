"""A team's route, how far along it the team is, and how far ahead its map is clear."""

from pathlib import Path
from typing import NamedTuple

import shapely
from shapely.ops import substring

from icestake.field.gis.avoid import read_way
from icestake.field.gis.coordinates import Box
from icestake.field.ground import KINDS, Ground

OFF_M = 80.0  # a team further from its route has left the corridor that it booked
BESIDE_M = 30.0  # a hazard so near the end of the clear way is what ends it, since bars have a rim of doubt
_SLIVER_M = 0.01


class Ahead(NamedTuple):
    clear_m: float  # on the ground, and unbroken
    left_m: float  # to the route's end
    end: shapely.Point  # of the clear way
    barred_by: str  # the hazard there, if there is one

    @property
    def is_whole(self) -> bool:
        return self.clear_m >= self.left_m - _SLIVER_M

    @property
    def text(self) -> str:
        if self.is_whole:
            return f"the way is clear to its end, {self.left_m:,.0f} m on"
        return f"the way is clear for {self.clear_m:,.0f} of {self.left_m:,.0f} m"


class TeamWay:
    def __init__(self, line: shapely.LineString) -> None:
        self.ahead, self.off_m = line, 0.0

    @classmethod
    def read(cls, path: Path, crs: str | None, box: Box) -> "TeamWay":
        """Several lines are driven one after another."""
        return cls(shapely.LineString(shapely.get_coordinates(read_way(path, crs, box))))

    def follow(self, x: float, y: float) -> None:
        """A route that comes back past a place is joined on its first pass."""
        here, ahead = shapely.Point(x, y), self.ahead
        self.off_m = ahead.distance(here)
        if self.off_m <= OFF_M and ahead.length:
            from_m = _first_m(ahead, shapely.Point(x, y).buffer(OFF_M + 1))
            done_m = from_m + substring(ahead, from_m, from_m + 2 * OFF_M).project(here)
            self.ahead = self.part(done_m, ahead.length)

    def part(self, from_m: float, to_m: float) -> shapely.LineString:
        """Of what is ahead, in the map's metres."""
        part = substring(self.ahead, from_m, to_m) if self.ahead.length else self.ahead
        return part if isinstance(part, shapely.LineString) else shapely.LineString([part, part])

    def look(self, ground: Ground) -> Ahead:
        way = self.ahead
        clear_m = _first_m(way, way.buffer(1.0).difference(ground.clear.buffer(_SLIVER_M)))
        beyond = self.part(clear_m, clear_m + BESIDE_M)
        kinds = [each.kind for each in ground.hazards if clear_m < way.length and each.area.intersects(beyond)]
        barred_by = KINDS[min(kinds, key=list(KINDS).index)] if kinds else ""
        return Ahead(clear_m / ground.map_scale, way.length / ground.map_scale, way.interpolate(clear_m), barred_by)


def _first_m(way: shapely.LineString, area: shapely.Geometry) -> float:
    """How far along it the way first touches the area; its length if it never does."""
    touched = shapely.points(shapely.get_coordinates(way.intersection(area)))
    return float(shapely.line_locate_point(way, touched).min(initial=way.length))
