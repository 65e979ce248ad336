"""Elevation and ice velocity at the stakes, from a table of points or a raster."""

import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from pyproj import CRS, Transformer
from scipy.spatial import cKDTree

from icestake.errors import UserError
from icestake.field.plan.outline import Outline
from icestake.world.sheet import read_sheet

TABLE_SUFFIXES = (".csv", ".tsv", ".txt")
MAX_RASTER_SIDE = 1000  # a finer raster is thinned to this many cells a side
NEAREST = 8
GAP_SPACINGS = 2.0  # a stake this many sample spacings from the data is in a gap


@dataclass(frozen=True)
class Sampled:
    values: np.ndarray  # a row for each stake
    in_gap: np.ndarray  # the stakes that took their values from afar
    crs: CRS  # of the file


def elevation_m(path: Path, outline: Outline, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each stake's altitude, and a mask of those in gaps of the data."""
    z = _sample(path, ("z",), outline, xy)
    if not -500 <= z.values.min() <= z.values.max() <= 9000:
        raise UserError(
            f"{path}: elevations run from {z.values.min():.0f} to {z.values.max():.0f} m; "
            "give metres, and mark missing cells as empty or as the raster's no-data value"
        )
    return z.values[:, 0], z.in_gap


def velocity(paths: Sequence[Path], outline: Outline, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each stake's velocity along the survey's axes, from one file with vx and vy or from one file for each."""
    if len(paths) > 2:
        raise UserError("give one velocity file with both vx and vy, or two: vx, then vy")
    columns = [("vx", "vy")] if len(paths) == 1 else [("vx",), ("vy",)]
    parts = [_sample(path, names, outline, xy) for path, names in zip(paths, columns, strict=True)]
    vx, vy = np.hstack([part.values for part in parts]).T
    north_x, north_y = _grid_north(parts[0].crs, outline.crs, xy)
    turned = np.column_stack([vx * north_y + vy * north_x, vy * north_y - vx * north_x])
    return turned, np.any([part.in_gap for part in parts], axis=0)


def _grid_north(source: CRS, target: CRS, xy: np.ndarray) -> np.ndarray:
    """The direction of `source`'s y axis at each point, as unit vectors in `target`."""
    forward = Transformer.from_crs(source, target, always_xy=True)
    x, y = forward.transform(xy[:, 0], xy[:, 1], direction="INVERSE")
    step = np.subtract(forward.transform(x, y + (1e-5 if source.is_geographic else 1.0)), forward.transform(x, y))
    return step / np.hypot(*step)


def _sample(path: Path, columns: tuple[str, ...], outline: Outline, xy: np.ndarray) -> Sampled:
    read = _read_table if path.suffix.lower() in TABLE_SUFFIXES else _read_raster
    x, y, values, crs = read(path, columns, outline)
    points = np.column_stack(Transformer.from_crs(crs, outline.crs, always_xy=True).transform(x, y))
    known = np.isfinite(points).all(axis=1) & np.isfinite(values).all(axis=1)
    in_gap = np.ones(len(xy), dtype=bool)
    if known.any():
        at_stakes, in_gap = _interpolate(points[known], values[known], xy)
    if in_gap.mean() > 0.5:
        raise UserError(f"{path}: read as {crs.name}, its data lie near fewer than half of the stakes")
    return Sampled(at_stakes, in_gap, crs)


def _interpolate(points: np.ndarray, values: np.ndarray, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """A plane through the nearest samples, weighted by distance and kept within their range."""
    points, first = np.unique(points[:, 0] + 1j * points[:, 1], return_index=True)
    points, values = np.column_stack([points.real, points.imag]), values[first]
    tree = cKDTree(points, balanced_tree=False)
    distance_m, near = tree.query(xy, k=range(1, min(NEAREST, len(points)) + 1))
    spacing_m = np.median(tree.query(points[near[:, 0]], k=2)[0][:, 1])
    in_gap = distance_m[:, 0] > GAP_SPACINGS * spacing_m
    scale_m = distance_m[:, -1:] * 1.01 + 1e-9
    weight = ((scale_m - distance_m) / (distance_m + 1e-3 * scale_m)) ** 2
    weight /= weight.sum(axis=1, keepdims=True)
    design = np.dstack([np.ones(near.shape), (points[near] - xy[:, None]) / scale_m[..., None]])
    weighted = (design * weight[..., None]).transpose(0, 2, 1)
    normal = weighted @ design + np.diag([0, 1e-9, 1e-9])  # level, where the samples lie in a line
    fitted = np.linalg.solve(normal, weighted @ values[near])[:, 0]
    fitted = np.clip(fitted, values[near].min(axis=1), values[near].max(axis=1))
    return fitted, in_gap


def _read_table(
    path: Path, columns: tuple[str, ...], outline: Outline
) -> tuple[np.ndarray, np.ndarray, np.ndarray, CRS]:
    x, y, *values = read_sheet(path, ("x", "y", *columns)).numbers(x=None, y=None, **dict.fromkeys(columns, np.nan))
    return x, y, np.column_stack(values), outline.source_crs


def _read_raster(
    path: Path, columns: tuple[str, ...], outline: Outline
) -> tuple[np.ndarray, np.ndarray, np.ndarray, CRS]:
    import rasterio  # slow to load
    from rasterio.windows import Window

    try:
        with warnings.catch_warnings(action="ignore"), rasterio.open(path) as raster:
            if raster.count != len(columns):
                raise UserError(
                    f"{path}: expected a band for {' and for '.join(columns)}, but there are {raster.count}"
                )
            crs = CRS.from_user_input(raster.crs).to_2d() if raster.crs else outline.source_crs
            x0, y0, x1, y1 = Transformer.from_crs(outline.crs, crs, always_xy=True).transform_bounds(
                *outline.ice.bounds
            )
            corners = np.array(~raster.transform * (np.array([x0, x0, x1, x1]), np.array([y0, y1, y0, y1])))
            size = (raster.width, raster.height)
            low = np.clip(np.floor(corners.min(axis=1)) - 2, 0, size)
            span = np.clip(np.ceil(corners.max(axis=1)) + 2, 0, size) - low
            if not (span > 0).all():
                raise UserError(f"{path}: read as {crs.name}, the raster does not overlap the outline")
            width, height = np.minimum(span, MAX_RASTER_SIDE).astype(int)
            cells = raster.read(window=Window(*low, *span), out_shape=(height, width), masked=True).astype(float)
            values = cells.filled(np.nan).reshape(raster.count, -1).T * raster.scales + raster.offsets
            row, column = np.mgrid[:height, :width].reshape(2, -1) + 0.5
            x, y = raster.transform * (low[0] + column * span[0] / width, low[1] + row * span[1] / height)
    except rasterio.errors.RasterioError as error:
        raise UserError(f"{path}: cannot be read as a raster, and is not named .csv ({error})") from error
    return x, y, values, crs
