"""What a handheld warns of. Each warning is a problem, empty if there is none, and details that may change."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

import shapely

from icestake.errors import UserError
from icestake.field.gis.coordinates import Box
from icestake.field.ground import KINDS, Ground
from icestake.field.shapes import polygons_of
from icestake.field.team_way import TeamWay
from icestake.world.compass import compass_point
from icestake.world.document import read_bytes

WARNINGS_M = (10.0, 25.0, 50.0)  # the warning changes at each: 1, 2.5 and 5 s ahead of a snowmobile at 36 km/h
_SLIVER_M = 0.001  # wider than what rounding leaves between two shapes that share an edge
_NEW_M = 1.0  # bars creep outwards by far less in a round
_SOON_M = 250.0  # along a route. Further on, uncertain ground may yet be vouched for
_STANDING_M = 10.0  # a handheld that stays so near one place is not driving
_PLACES_NAMED = 5
_UNCERTAIN = "uncertain ground"


def nearby(ground: Ground, x: float, y: float) -> tuple[str, str]:
    """All barred ground within `WARNINGS_M`, nearest and worst first, and where the nearest point of each is."""
    here, under = shapely.Point(x, y), []
    rings: list[list[tuple[str, str]]] = [[] for _ in WARNINGS_M]
    barred = _barred(ground, here.buffer(WARNINGS_M[-1] * ground.map_scale))
    for what, way in [(what, way) for what, part in barred for way in _ways_to(part, here)]:
        if away_m := abs(way) / ground.map_scale:
            point = compass_point(ground.crs, complex(x, y), way)
            rings[bisect_left(WARNINGS_M[:-1], away_m)].append((what, f"{away_m:.0f} m to the {point}"))
        else:
            under.append(what)
    problems = [f"you are on or beside {' and '.join(under)}"] if under else []
    for ring_m, near in zip(WARNINGS_M, rings, strict=True):
        if counts := Counter(what for what, _ in near):
            kinds = " and ".join(what + f" on {count} sides" * (count > 1) for what, count in counts.items())
            problems.append(f"{kinds} {'are' if len(counts) > 1 else 'is'} within {ring_m:g} m")
    places = " and ".join(place for near in rings for _, place in near)
    return "; ".join(problems), f": {places}" if places else ""


def _ways_to(part: shapely.Geometry, here: shapely.Point) -> list[complex]:
    """To the nearest point of each piece, and of each side from which a piece bends round towards that place."""
    at, ways = complex(here.x, here.y), []
    for piece in polygons_of(part):
        rest, width = piece, 2 * here.hausdorff_distance(piece)
        while rest:
            ways.append(way := complex(*shapely.shortest_line(here, rest).coords[1]) - at)
            if abs(way) < _SLIVER_M:
                break
            beyond = [at + way / 2 + way / abs(way) * width * corner for corner in (-1j, 1 - 1j, 1 + 1j, 1j)]
            rest = rest - shapely.Polygon([(each.real, each.imag) for each in beyond])
    return sorted(ways, key=abs)


def has_closed_near(before: Ground, now: Ground, x: float, y: float) -> bool:
    """Whether ground within `WARNINGS_M` has ceased to be clear. The words of a warning need not change with that."""
    near = shapely.Point(x, y).buffer(WARNINGS_M[-1] * now.map_scale)
    return not ((before.clear & near) - now.clear).buffer(-_NEW_M / 2).is_empty


class Lapses:
    """Ground that has lately closed round a standing handheld. It is warned of once, though its words come and go."""

    def __init__(self, held_s: float) -> None:
        self._held_s, self._at = held_s, (math.inf, math.inf)
        self._lapsed: list[tuple[float, shapely.Geometry]] = []

    def note(self, before: Ground, now: Ground, x: float, y: float) -> None:
        is_standing = math.dist((x, y), self._at) <= _STANDING_M
        self._at = self._at if is_standing else (x, y)
        self._lapsed = [each for each in self._lapsed if is_standing and 0 <= now.t_s - each[0] < self._held_s]
        near = shapely.Point(x, y).buffer((WARNINGS_M[-1] + 2 * _STANDING_M) * now.map_scale)
        if lapsed := polygons_of((before.vouched & near) - now.vouched).tolist():
            self._lapsed.append((now.t_s, shapely.MultiPolygon(lapsed)))

    def without(self, ground: Ground) -> Ground:
        """The ground to warn by, which is never more than the map's."""
        if not self._lapsed:
            return ground
        return replace(ground, vouched=ground.vouched - shapely.union_all([area for _, area in self._lapsed]))


def _barred(ground: Ground, shape: shapely.Geometry) -> Iterator[tuple[str, shapely.Geometry]]:
    """Each crevasse and each other kind by itself, so that a warning which stands hides no new one."""
    touched = [each for each in ground.hazards if each.area.intersects(shape)]
    for kind, what in KINDS.items():
        areas = [each.area for each in touched if each.kind == kind]
        if kind == "crevasse":
            yield from ((what, part) for piece in polygons_of(shapely.union_all(areas)) if (part := piece & shape))
        elif areas:
            yield what, shapely.union_all([area & shape for area in areas])
    unknown = shape.difference(ground.vouched)
    for each in touched:
        unknown = unknown.difference((each.area & shape).buffer(_SLIVER_M))
    if unknown:
        yield _UNCERTAIN, unknown


class RouteWatch:
    """The team's route is a GPX file, which may be written, replaced or removed at any time."""

    def __init__(self, path: Path, crs: str, box: Box) -> None:
        self._path, self._crs, self._box = path, crs, box
        self._content: bytes | None = None
        self._error = ""
        self.way: TeamWay | None = None  # a new one for each new file
        self._cut: shapely.Geometry = shapely.Polygon()  # round the parts that were not clear at the last look
        self.is_newly_cut = False  # whether that look found more

    def read(self) -> None:
        try:
            content = read_bytes(self._path) if self._path.exists() else None
            if content != self._content or self._error:
                self._content, self.way, self._error = content, None, ""
                self.way = None if content is None else TeamWay.read(self._path, self._crs, self._box)
        except UserError as error:
            self._content, self.way, self._error = b"", None, str(error)

    def problem(self, ground: Ground) -> tuple[str, str]:
        """The details say where each cut begins, and name the new ones first."""
        known, self._cut, self.is_newly_cut = self._cut, shapely.Polygon(), False
        self.read()
        if not self.way:
            return ("the route is not watched", f": {self._error}") if self._error else ("", "")
        hazards = (each for each in _barred(ground, self.way.ahead) if each[0] != _UNCERTAIN)
        soon = (each for each in _barred(ground, self.way.part(0, _SOON_M * ground.map_scale)) if each[0] == _UNCERTAIN)
        if not (self.way.ahead.length and (found := [*hazards, *soon])):
            return "", ""
        parts = [part for _, part in found]
        self._cut = shapely.union_all(shapely.buffer(parts, _SLIVER_M))
        new = [each for each in _stretches(shapely.difference(parts, known)) if each.length > _NEW_M]
        self.is_newly_cut = bool(new)
        places = [*dict.fromkeys("{:.0f},{:.0f}".format(*each.coords[0]) for each in (*new, *_stretches(parts)))]
        named = " and ".join(places[:_PLACES_NAMED]) + " and elsewhere" * (len(places) > _PLACES_NAMED)
        return f"the route is cut by {' and '.join(what for what, _ in found)}", f", at {named}"


def _stretches(parts: Iterable[shapely.Geometry]) -> list[shapely.Geometry]:
    """The unbroken pieces of these parts of a route. One that only touches a hazard is a point."""
    return [each for part in parts for each in shapely.get_parts(shapely.line_merge(part, directed=True) or part)]
