"""A team's route, how far along it the team is, and how far ahead its map is clear."""

from pathlib import Path
from typing import NamedTuple

import shapely
from shapely.ops import substring

from icestake.field.along import Pass, first_pass_m, passes_of
from icestake.field.gis.avoid import read_way
from icestake.field.gis.coordinates import Box
from icestake.field.ground import KINDS, Ground

OFF_M = 80.0  # a team further from its route has left the corridor that it booked
BESIDE_M = 30.0  # a hazard so near the end of the clear way is what ends it, since bars have a rim of doubt
_SLIVER_M = 0.01
_AS_NEAR_M = 5.0  # a receiver cannot tell passes apart by less
_HEADING_M = 10.0  # of driving give a heading, where a standing receiver's wander does not
_AGAINST = -0.5  # the cosine of 120 degrees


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
        self._rest = line  # what is ahead, and before it any turn that the team has cut short and may yet go back to
        self._from: complex | None = None  # where the team's heading was last taken
        self._heading = 0j

    @classmethod
    def read(cls, path: Path, crs: str | None, box: Box) -> "TeamWay":
        """Several lines are driven one after another."""
        return cls(shapely.LineString(shapely.get_coordinates(read_way(path, crs, box))))

    def follow(self, x: float, y: float) -> None:
        """Of passes that are about as near, the team is on the first that it does not drive against.

        An earlier one is forgotten only once it has been driven, or the team is far from it.
        """
        here, rest = complex(x, y), self._rest
        if self._from is None:
            self._from = here
        elif abs(step := here - self._from) >= _HEADING_M:
            self._from, self._heading = here, step / abs(step)
        self.off_m = rest.distance(shapely.Point(x, y))
        if passes := passes_of(rest, here, OFF_M):
            while len(passes) > 1 and _is_left_behind(*passes[:2]):
                del passes[0]
            least_m = min(each.away_m for each in passes)
            near = (each for each in passes if each.away_m <= least_m + _AS_NEAR_M)
            own = next((each for each in near if (self._heading / each.heading).real > _AGAINST), passes[0])
            self.ahead, self._rest = (_part(rest, each.along_m, rest.length) for each in (own, passes[0]))

    def part(self, from_m: float, to_m: float) -> shapely.LineString:
        """Of what is ahead, in the map's metres."""
        return _part(self.ahead, from_m, to_m)

    def look(self, ground: Ground) -> Ahead:
        way = self.ahead
        clear_m = _first_m(way, way.buffer(1.0).difference(ground.clear.buffer(_SLIVER_M)))
        beyond = self.part(clear_m, clear_m + BESIDE_M)
        kinds = [each.kind for each in ground.hazards if clear_m < way.length and each.area.intersects(beyond)]
        barred_by = KINDS[min(kinds, key=list(KINDS).index)] if kinds else ""
        return Ahead(clear_m / ground.map_scale, way.length / ground.map_scale, way.interpolate(clear_m), barred_by)


def _is_left_behind(first: Pass, then: Pass) -> bool:
    """The way between the two is no longer than the team's own, so no turn has been cut short."""
    return then.away_m + _AS_NEAR_M < first.away_m and then.along_m - first.along_m < first.away_m + 2 * _AS_NEAR_M


def _part(way: shapely.LineString, from_m: float, to_m: float) -> shapely.LineString:
    part = substring(way, from_m, to_m) if way.length else way
    return part if isinstance(part, shapely.LineString) else shapely.LineString([part, part])


def _first_m(way: shapely.LineString, area: shapely.Geometry) -> float:
    """How far along it the way first touches the area; its length if it never does."""
    touched = shapely.points(shapely.get_coordinates(way.intersection(area)))
    return float(first_pass_m(way, touched).min(initial=way.length))
