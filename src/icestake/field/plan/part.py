"""The part of a glacier that is to be planted: areas, or corridors along lines."""

import math
from pathlib import Path

import numpy as np
import shapely
from pyproj import CRS

from icestake.errors import UserError
from icestake.field.gis.archives import vector_files
from icestake.field.gis.vectors import read_layers
from icestake.field.plan.outline import Outline
from icestake.field.shapes import polygons_of
from icestake.world.datum import between

CORRIDOR_M = 300.0


def read_part(path: Path, outline: Outline, width_m: float | None = None) -> shapely.Geometry:
    """The ice in the file's polygons, and within half of `width_m` of its lines. Its points count for nothing.

    A file that states no CRS is taken to have the outline's own.
    """
    if width_m is not None and not 0 < width_m < math.inf:
        raise UserError(f"a corridor's width must be a positive number of metres, not {width_m}")
    with vector_files(path, every_member=True) as files:
        layers = [layer for file in files for layer in read_layers(file)]
    shapes: list[shapely.Geometry] = []
    for layer in layers:
        move = between(CRS(layer.crs or outline.source_crs).to_2d(), outline.crs, outline.ice.bounds, path)[0]
        parts = shapely.get_parts(shapely.get_parts(layer.shapes[layer.is_drawn]))
        shapes += list(shapely.transform(parts[shapely.get_dimensions(parts) > 0], move, interleaved=False))
    if not shapes:
        raise UserError(f"{path}: there is no polygon or line in the file, so it names no ground to plant")
    if not np.isfinite(shapely.get_coordinates(shapes)).all():
        raise UserError(f"{path}: its coordinates are not valid in its CRS; save it with the CRS that they are in")
    is_line = shapely.get_dimensions(shapes) == 1
    if width_m is not None and not is_line.any():
        raise UserError(f"{path}: a width is for lines, and the file has only polygons")
    areas = shapely.buffer(shapely.make_valid(shapes, method="structure"), is_line * (width_m or CORRIDOR_M) / 2)
    part = shapely.multipolygons(polygons_of(outline.ice & shapely.union_all(areas)))
    if not part.area:
        raise UserError(f"{path}: none of it lies on the ice; is longitude first, and its CRS right?")
    return part
