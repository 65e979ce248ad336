"""What a team may know of the ground at one time. Routes, maps and exports start here, whatever it was made from."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.shapes import polygons_of

# Each kind of hazard, and what a sentence calls one.
KINDS = {
    "hazard": "a hazard that a crew saw",
    "crevasse": "a crevasse",
    "vanished": "a vanished stake",
    "avoid": "a no-go area",
    "off_ice": "ground off the ice",
    "steep": "ground that is too steep, or of unknown slope",
}


class Hazard(NamedTuple):
    kind: str  # one of `KINDS`
    name: str  # a crevasse's or a stake's id, or a few words
    area: shapely.Geometry


class Inspection(NamedTuple):
    """A crew's word that some ground was sound."""

    name: str  # of its file
    t_s: float  # when the crew was there
    until_s: float
    note: str
    area: shapely.Geometry
    stakes: tuple[str, ...] = ()  # if it writes off these dead ones, and has no area


class Seen(NamedTuple):
    """A hazard that a crew recorded."""

    name: str  # of its file
    t_s: float  # when the crew marked it
    note: str
    area: shapely.Geometry

    @property
    def hazard(self) -> Hazard:
        return Hazard("hazard", f"{self.name}: {' '.join(self.note.split())}", self.area)


@dataclass(frozen=True, eq=False)
class Ground:
    """Shapes are in the survey's x and y."""

    t_s: float
    crs: str | None
    box: tuple[float, float, float, float]
    vouched: shapely.Geometry  # where the stakes know their places, hazards or not
    hazards: Sequence[Hazard] = ()
    outline: shapely.Geometry | None = None  # of the ice
    unplaced: int = 0  # stakes that may be anywhere
    map_scale: float = 1.0  # metres of x and y for a metre on the ground
    inspected: Sequence[Inspection] = ()  # those in force, each where its ice is now
    broken: shapely.Geometry = field(default_factory=shapely.Polygon)  # barred for links that have grown or torn
    gaping: shapely.Geometry = field(default_factory=shapely.Polygon)  # the part of that where they show a gap
    forsaken: shapely.Geometry = field(default_factory=shapely.Polygon)  # the part for links to vanished stakes

    @cached_property
    def clear(self) -> shapely.MultiPolygon:
        return without(self.vouched, self.hazards)

    @cached_property
    def uncertain(self) -> np.ndarray:
        """The polygons of the box that are neither clear nor a hazard."""
        return polygons_of(without(shapely.box(*self.box).difference(self.vouched), self.hazards))

    @cached_property
    def found_sound(self) -> list[Inspection]:
        """The inspections, less the ground that newer evidence has barred again."""
        if not self.inspected:
            return []
        bars = [hazard.area for hazard in self.hazards if hazard.kind in ("hazard", "crevasse", "vanished")]
        barred = shapely.union_all([self.broken, *bars])
        return [each._replace(area=each.area.difference(barred)) for each in self.inspected]

    def opened_by(self, bar: shapely.Geometry) -> list[str]:
        """The ids of the inspections that have made some of this barred ground clear."""
        return [each.name for each in self.inspected if each.area.intersection(bar).intersection(self.clear).area > 1]

    @property
    def clear_km2(self) -> float:
        return self.clear.area / self.map_scale**2 / 1e6

    def avoiding(self, hazards: Sequence[Hazard]) -> "Ground":
        return replace(self, hazards=[*self.hazards, *hazards])

    def of_kind(self, kind: str) -> list[Hazard]:
        return [hazard for hazard in self.hazards if hazard.kind == kind]


def without(ground: shapely.Geometry, hazards: Sequence[Hazard]) -> shapely.MultiPolygon:
    if hazards:
        ground = ground.difference(shapely.union_all([hazard.area for hazard in hazards]))
    return shapely.MultiPolygon(polygons_of(ground).tolist())
