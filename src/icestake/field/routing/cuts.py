"""Where a way that was found earlier is no longer clear."""

from typing import NamedTuple

import shapely

from icestake.field.along import first_pass_m
from icestake.field.ground import KINDS, Ground

_ROUNDING_M = 0.05  # of a way that was saved in degrees, and may start on the very edge of clear ground


class Cut(NamedTuple):
    kind: str  # one of `KINDS`, or `uncertain`
    name: str
    start: shapely.Point  # where the way first meets it
    along_m: float  # from the way's start to there
    length_m: float

    @property
    def what(self) -> str:
        return f"{KINDS[self.kind]} ({self.name!r})" if self.kind in KINDS else "uncertain ground"


def cuts_of(way: shapely.Geometry, ground: Ground) -> list[Cut]:
    """Hazards first, the worst kind first; then each stretch of uncertain ground. None if all of it is clear."""
    way = shapely.MultiLineString(shapely.get_parts(way).tolist())
    met: dict[tuple[str, str], shapely.Geometry] = {}  # a way that is to last meets a hazard at each of its places
    for kind, name, area in (each for each in ground.hazards if each.area.intersects(way)):
        met[kind, name] = area.union(met.get((kind, name), area))
    doubted = shapely.union_all([*met.values(), ground.vouched.intersection(way.buffer(1))]).buffer(_ROUNDING_M)
    rest = shapely.get_parts(shapely.line_merge(way.difference(doubted)))
    parts = [(*key, way.intersection(area)) for key, area in met.items()] + [("uncertain", "", each) for each in rest]
    cuts = []
    for kind, name, part in parts:
        if len(corners := shapely.points(shapely.get_coordinates(part))):
            along_m = first_pass_m(way, corners) / ground.map_scale
            cuts.append(
                Cut(kind, name, corners[along_m.argmin()], along_m.min().item(), part.length / ground.map_scale)
            )
    return sorted(cuts, key=lambda cut: ([*KINDS, "uncertain"].index(cut.kind), cut.along_m))
