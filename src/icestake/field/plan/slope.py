"""Elevations on a fixed grid, in tiles wherever there are stakes, and the ground that they show to be gentle."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import shapely
from pyproj import CRS

from icestake.errors import UserError
from icestake.field.cores import on_cores
from icestake.field.plan.outline import Outline
from icestake.field.plan.surface import is_table, measured_elevation_m

CELL_M = 10.0  # so every slope of 20 m has two neighbouring cells on it
TILE_CELLS = 100
TILE_M = TILE_CELLS * CELL_M
NEAR_M = TILE_M / 2  # slope is judged at least this far from every stake
MOST_TILES = 4000
_RASTER_SIDE = 300  # cells read across one tile, at most
_TILE_S = 0.2  # a rough time


class Tile(NamedTuple):
    """Square cells in rows from the north. The last row and column are also the next tiles' first."""

    west: float
    north: float
    z: np.ndarray  # NaN off the ice and in gaps of the data


def sample_tiles(path: Path, outline: Outline, stakes_xy: np.ndarray) -> list[Tile]:
    """The grid depends on nothing but the CRS, so that a plan's own file is read back cell for cell."""
    around = [stakes_xy + NEAR_M * np.array([dx, dy]) for dx in (-1, 1) for dy in (-1, 1)]
    corners = np.unique(np.vstack(around) // TILE_M, axis=0) * TILE_M + (0.0, TILE_M)
    near = outline.ice.buffer(2 * CELL_M, quad_segs=2)
    shapely.prepare(near)
    corners = corners[shapely.intersects(near, [_box(*corner) for corner in corners])] if len(corners) else corners
    if len(corners) > MOST_TILES:
        raise UserError(
            f"{path}: the stakes spread over {len(corners):,} km2, and slope is judged on {MOST_TILES:,} at most"
        )
    down, along = (np.mgrid[: TILE_CELLS + 1, : TILE_CELLS + 1] + 0.5) * CELL_M

    def sample(batch: np.ndarray) -> np.ndarray:
        x, y = batch[:, 0, None, None] + along, batch[:, 1, None, None] - down
        wanted, z = shapely.contains_xy(near, x, y), np.full(x.shape, np.nan, np.float32)
        if wanted.any():
            xy = np.column_stack([x[wanted], y[wanted]])
            part = Outline(
                shapely.box(*xy.min(axis=0) - CELL_M, *xy.max(axis=0) + CELL_M), outline.crs, outline.source_crs
            )
            z[wanted] = measured_elevation_m(path, part, xy, CELL_M, _RASTER_SIDE)
        return z

    batches = [corners] if is_table(path) else list(corners[:, None])  # a table cannot be read in part
    cells = [z for batch in on_cores(sample, batches, _TILE_S) for z in batch]
    if cells and np.isnan(cells).all():
        raise UserError(f"{path}: it has no elevation for the ice near any stake; check its CRS and its extent")
    return [Tile(west, north, z) for (west, north), z in zip(corners.tolist(), cells, strict=True)]


def gentle_ground(tiles: Sequence[Tile], max_slope_deg: float) -> shapely.Geometry:
    """The tiles, less what is too steep or has no slope, with that staircase smoothed outward."""
    from rasterio.features import shapes  # slow to load

    cells, slack_m = [], 0.75 * CELL_M
    for west, north, z in tiles:
        along, down = np.diff(z, axis=1), np.diff(z, axis=0)
        rise_m = np.hypot(along[1:] + along[:-1], down[:, 1:] + down[:, :-1]) / 2  # between four cells' middles
        steep = ~(rise_m <= CELL_M * np.tan(np.radians(max_slope_deg)))
        place = _transform(west + CELL_M / 2, north - CELL_M / 2)
        cells += [shapely.geometry.shape(part) for part, _ in shapes(steep.astype(np.uint8), steep, 4, place)]
    barred = shapely.union_all(shapely.buffer(shapely.simplify(cells, slack_m), slack_m, join_style="mitre"))
    return shapely.union_all([_box(west, north) for west, north, _ in tiles]).difference(barred)


def write_tiles(path: Path, tiles: Sequence[Tile], crs: CRS) -> None:
    import rasterio
    from rasterio.windows import Window

    corners = np.array([tile[:2] for tile in tiles])
    west, north = corners[:, 0].min(), corners[:, 1].max()
    offsets = np.round(np.abs(corners - (west, north)) / CELL_M).astype(int)
    width, height = offsets.max(axis=0) + TILE_CELLS + 1
    layout = {"height": height, "width": width, "count": 1, "dtype": "float32", "nodata": np.nan}
    place = {"crs": crs.to_wkt(), "transform": _transform(west, north)}
    packing = {"compress": "deflate", "predictor": 3, "tiled": True, "sparse_ok": True}
    with rasterio.open(path, "w", **layout, **place, **packing) as raster:
        for offset, tile in zip(offsets.tolist(), tiles, strict=True):
            raster.write(tile.z, 1, window=Window(*offset, *tile.z.shape))


def _box(west: float, north: float) -> shapely.Polygon:
    """The ground between a tile's outermost cells."""
    west, north = west + CELL_M / 2, north - CELL_M / 2
    return shapely.box(west, north - TILE_M, west + TILE_M, north)


def _transform(west: float, north: float) -> Any:
    from rasterio.transform import Affine

    return Affine(CELL_M, 0, west, 0, -CELL_M, north)
