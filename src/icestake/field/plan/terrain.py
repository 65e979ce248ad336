"""The outline and the slope, which `plan` leaves with a scenario: ground that no stake can make clear."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyogrio
import shapely
from pyproj import CRS, Transformer

from icestake.field.gis.formats import replacing
from icestake.field.ground import Hazard
from icestake.field.plan.outline import Outline, read_outline
from icestake.field.plan.slope import Tile, gentle_ground, sample_tiles, write_tiles
from icestake.world.datum import between
from icestake.world.map_scale import grid_scales

OUTLINE_FILE, ELEVATION_FILE = "outline.gpkg", "elevation.tif"
NOTED_VOID_SHARE = 0.02  # of the ice: `plan` says so if more is barred for want of elevations
_SHEER_DEG = 89.9  # only a missing elevation is steeper
HAIRLINE_M = 0.5  # a narrower crack in an outline comes of projecting basins that touch, and is ice


class Terrain(NamedTuple):
    ice: shapely.Geometry | None = None
    elevation: list[Tile] | None = None
    map_scale: float = 1.0  # a stretched map makes slopes look gentler

    def steep(self, max_slope_deg: float) -> shapely.Geometry:
        """The ice that is too steep, or whose slope is not known."""
        if self.ice is None or self.elevation is None:
            return shapely.Polygon()
        on_map_deg = np.degrees(np.arctan(np.tan(np.radians(max_slope_deg)) / self.map_scale))
        return self.ice.difference(gentle_ground(self.elevation, on_map_deg))

    def surely_steep(self, max_slope_deg: float) -> shapely.Geometry:
        return self.steep(max_slope_deg).difference(self.steep(_SHEER_DEG))

    def warnings(self) -> list[str]:
        if self.ice is None or (share := self.steep(_SHEER_DEG).area / self.ice.area) < NOTED_VOID_SHARE:
            return []
        return [
            f"{share:.0%} of the ice is barred because it has no elevation, or lies beside a cell that has none. "
            "Any void may be a hole. Fill those that you know to be sound ice, as with gdal_fillnodata, and plan again."
        ]

    def matches(self, other: "Terrain") -> bool:
        """Of two that were read with the same settings."""
        if self.ice is None or other.ice is None:
            return True
        ours, theirs = (np.array([tile.z for tile in each.elevation or ()]) for each in (self, other))
        is_alike = ours.shape == theirs.shape and np.allclose(ours, theirs, rtol=0, atol=0.01, equal_nan=True)
        return is_alike and self.ice.symmetric_difference(other.ice).buffer(-HAIRLINE_M / 2).is_empty

    def hazards(self, box: tuple[float, float, float, float], max_slope_deg: float) -> list[Hazard]:
        if self.ice is None:
            return []
        survey = shapely.box(*box)
        found = [
            Hazard("off_ice", "off the ice", survey.difference(self.ice)),
            Hazard("steep", f"over {max_slope_deg:g}°, or of unknown slope", self.steep(max_slope_deg) & survey),
        ]
        return [hazard for hazard in found if hazard.area.area > 0]


def read_terrain(
    outline: Path | None,
    elevation: Path | None,
    crs: str | None,
    stakes_xy: Callable[[], np.ndarray],
    choice: Sequence[str] | None = None,
) -> Terrain:
    """`stakes_xy` gives the places near which slope matters. `choice` is as for `read_outline`."""
    if outline is None or crs is None:
        return Terrain()
    read = read_outline(outline, choice=choice)
    there = Transformer.from_crs(read.crs, crs, always_xy=True).transform(*read.ice.centroid.coords[0])
    move = between(read.crs, crs, (*there, *there), outline)[0]
    ice = shapely.make_valid(shapely.transform(read.ice, move, interleaved=False), method="structure")
    ice = ice.buffer(HAIRLINE_M / 2, join_style="mitre").buffer(-HAIRLINE_M / 2, join_style="mitre")
    return terrain_of(Outline(ice, CRS(crs), read.source_crs), elevation, stakes_xy)


def terrain_of(outline: Outline, elevation: Path | None, stakes_xy: Callable[[], np.ndarray]) -> Terrain:
    if elevation is None:
        return Terrain(outline.ice)
    scales = grid_scales(outline.crs, shapely.get_coordinates(outline.ice.envelope))
    return Terrain(outline.ice, sample_tiles(elevation, outline, stakes_xy()), float(np.nanmax(scales)))


def write_terrain(folder: Path, terrain: Terrain, crs: CRS) -> dict[str, str]:
    """Returns the keys of a scenario's `[ground]` table that name the files."""
    shapes = np.array([shapely.to_wkb(terrain.ice)], object)
    with replacing(folder / OUTLINE_FILE) as scratch:
        pyogrio.raw.write(scratch, shapes, [], [], layer="outline", geometry_type="Unknown", crs=crs.to_wkt())
    if terrain.elevation is None:
        return {"outline": OUTLINE_FILE}
    with replacing(folder / ELEVATION_FILE) as scratch:
        write_tiles(scratch, terrain.elevation, crs)
    return {"outline": OUTLINE_FILE, "elevation": ELEVATION_FILE}
