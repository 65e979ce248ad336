"""Elevation and ice velocity at the stakes, from a table of points or a raster."""

import math
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from pyproj import CRS
from scipy.interpolate import LinearNDInterpolator
from scipy.spatial import QhullError, cKDTree

from icestake.errors import UserError
from icestake.field.plan import units
from icestake.field.plan.outline import Outline
from icestake.field.plan.raster import Grid, NoOverlapError, read_raster, without_fill
from icestake.world.datum import between
from icestake.world.sheet import read_sheet
from icestake.world.slips import ALTITUDES_M, DEGREE_M

TABLE_SUFFIXES = (".csv", ".tsv", ".txt")
NEAREST = 8
IN_A_ROW = 0.2  # samples whose spread across is under this share of their spread along
MAX_SPEED_M_PER_DAY = 100.0  # twice the fastest glaciers, so only a number above it cannot be in metres a day
SPIKE_SHARE = 0.02  # of the stakes may have wild speeds, as mosaics do, without settling the unit
GAP_SPACINGS = 2.0  # a stake this many sample spacings from the data is in a gap


@dataclass(frozen=True)
class Sampled:
    values: np.ndarray  # a row for each stake, in the file's units
    in_gap: np.ndarray  # the stakes that took their values from afar
    grid: Grid


def elevation_m(path: Path | str, outline: Outline, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each stake's altitude, and a mask of those in gaps of the data."""
    z = _sample(Path(path), ("z",), outline, xy)
    return _in_metres(path, z.grid, z.values[:, 0]), z.in_gap


def measured_elevation_m(path: Path, outline: Outline, xy: np.ndarray, cell_m: float, side: int) -> np.ndarray:
    """At the middles of square cells. NaN where the file's nearest value is missing, or any within the cell is.

    At most `side` of a raster's cells are read across.
    """
    z_m = np.full(len(xy), np.nan)
    try:
        grid = _read_table(path, ("z",), outline) if is_table(path) else read_raster(path, ("z",), outline, side, True)
    except NoOverlapError:
        return z_m
    points, known = _placed(path, grid, outline)
    if grid.values[known].any():  # nothing but zeros is a fill that has no neighbour to stand out from
        values, in_gap = _values_at(grid, points, known, xy)
        in_gap |= is_table(path) and _beside_no_row(points[known], xy)
        empty = points[~known & np.isfinite(points).all(axis=1)]
        in_gap |= _nearest_m(empty, xy) + 1e-3 < _nearest_m(points[known], xy)
        in_gap |= _nearest_m(empty, xy, np.inf) <= cell_m / 2
        if not in_gap.all():
            z_m[~in_gap] = _in_metres(path, grid, values[~in_gap, 0])
    return z_m


def is_table(path: Path) -> bool:
    return path.suffix.lower() in TABLE_SUFFIXES


def _beside_no_row(points: np.ndarray, xy: np.ndarray) -> np.ndarray:
    """Where a table that is a regular grid leaves out the row that should be nearest."""
    tree = cKDTree(points, balanced_tree=False)
    low_m, usual_m = np.quantile(tree.query(points, [5])[0], [0.1, 0.6], method="lower")
    nearest_m = tree.query(xy)[0]
    # The second limit serves a grid whose rows are much further apart than its columns.
    is_deep = (usual_m < 1.02 * low_m) & (nearest_m > max(0.75 * usual_m, 1.4 * np.quantile(nearest_m, 0.8)))
    return _nearest_m(xy[is_deep], xy) <= usual_m / 2  # with the rim of the missing cells


def _nearest_m(points: np.ndarray, xy: np.ndarray, norm: float = 2) -> np.ndarray:
    return cKDTree(points, balanced_tree=False).query(xy, p=norm)[0]


def _in_metres(path: Path | str, grid: Grid, z: np.ndarray) -> np.ndarray:
    (unit,), crs = grid.units, grid.crs
    if not unit and crs.is_projected and crs.axis_info[0].unit_conversion_factor != 1:
        raise UserError(
            f"{path}: the unit of x and y is the {crs.axis_info[0].unit_name}, and that of the heights is not stated; "
            "state it, as in: rio edit-info FILE --bidx 1 --units ft"
        )
    if (size_m := units.metres(unit or "m")) is None:
        raise UserError(f"{path}: its values are in {unit!r}, which is not a known unit of height such as m or ft")
    z_m = z * size_m
    if not ALTITUDES_M[0] <= z_m.min() <= z_m.max() <= ALTITUDES_M[1]:
        raise UserError(
            f"{path}: elevations run from {z_m.min():.0f} to {z_m.max():.0f} m; "
            "give metres, and mark missing cells as empty or as the raster's no-data value"
        )
    return z_m


def velocity(
    paths: Sequence[Path | str], outline: Outline, xy: np.ndarray, days: float | None = None
) -> tuple[np.ndarray, np.ndarray]:
    """Each stake's velocity in metres a day along the survey's axes, from one file with vx and vy or one for each.

    A file that states no unit is in metres per `days`, by default a year, unless it could as well be a day.
    """
    files = [Path(path) for path in paths]
    if len(files) > 2 or len(set(files)) < len(files):
        raise UserError("give one velocity file with both vx and vy, or two: vx, then vy")
    if [re.findall("(?<![a-z])v[xy](?![a-z])", file.name.lower()) for file in files] == [["vy"], ["vx"]]:
        files.reverse()
    columns = [("vx", "vy")] if len(files) == 1 else [("vx",), ("vy",)]
    parts = [_sample(file, names, outline, xy) for file, names in zip(files, columns, strict=True)]
    sizes = [_speed_unit(file, unit, days) for file, part in zip(files, parts, strict=True) for unit in part.grid.units]
    vx, vy = (np.hstack([part.values for part in parts]) * sizes).T
    fastest = np.quantile(np.hypot(vx, vy), 1 - SPIKE_SHARE, method="higher") * units.DAYS_PER_YEAR
    if not days and not all(unit for part in parts for unit in part.grid.units) and 0 < fastest <= MAX_SPEED_M_PER_DAY:
        raise UserError(
            f"{files[0]} states no unit, and its fastest ice, {fastest:.3g}, could be in metres a year or a day; "
            "give --velocity-unit m/yr or m/day"
        )
    grid = parts[0].grid
    north_x, north_y = _grid_north(files[0], CRS.from_epsg(4326) if grid.true_north else grid.crs, outline, xy)
    turned = np.column_stack([vx * north_y + vy * north_x, vy * north_y - vx * north_x])
    return turned, np.any([part.in_gap for part in parts], axis=0)


def _speed_unit(path: Path, unit: str, days: float | None) -> float:
    stated = units.metres_per_day(unit)
    if unit and not stated and not days:
        raise UserError(f"{path}: its values are in {unit!r}, which is not a known unit of speed; give --velocity-unit")
    if stated and days and not math.isclose(stated, 1 / days):
        raise UserError(f"{path}: its values are in {unit!r}, but --velocity-unit says otherwise; leave that out")
    return stated or 1 / (days or units.DAYS_PER_YEAR)


def _grid_north(path: Path, source: CRS, outline: Outline, xy: np.ndarray) -> np.ndarray:
    """The direction of `source`'s y axis at each point, as unit vectors in the survey."""
    forward, back = between(source, outline.crs, outline.ice.bounds, path)
    x, y = back(xy[:, 0], xy[:, 1])
    step = np.subtract(forward(x, y + (1e-5 if source.is_geographic else 1.0)), forward(x, y))
    return step / np.hypot(*step)


def _sample(path: Path, columns: tuple[str, ...], outline: Outline, xy: np.ndarray) -> Sampled:
    grid = _read_table(path, columns, outline) if is_table(path) else read_raster(path, columns, outline)
    points, known = _placed(path, grid, outline)
    in_gap = np.ones(len(xy), dtype=bool)
    if known.any():
        at_stakes, in_gap = _values_at(grid, points, known, xy)
    if in_gap.mean() > 0.5:
        raise UserError(f"{path}: read as {grid.crs.name}, its data lie near fewer than half of the stakes")
    return Sampled(at_stakes, in_gap, grid)


def _placed(path: Path, grid: Grid, outline: Outline) -> tuple[np.ndarray, np.ndarray]:
    """Each cell's x and y in the survey, and whether it has those and its values."""
    points = np.column_stack(between(grid.crs, outline.crs, outline.ice.bounds, path)[0](grid.x, grid.y))
    return points, np.isfinite(points).all(axis=1) & np.isfinite(grid.values).all(axis=1)


def _values_at(grid: Grid, points: np.ndarray, known: np.ndarray, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    rows_m = np.diff(np.unique(grid.y)) * DEGREE_M if grid.crs.is_geographic else ()  # far apart, beside polar columns
    return _interpolate(points[known], grid.values[known], xy, min(rows_m, default=0.0))


def _interpolate(
    points: np.ndarray, values: np.ndarray, xy: np.ndarray, least_spacing_m: float
) -> tuple[np.ndarray, np.ndarray]:
    """A plane through the nearest samples, weighted by distance and kept within their range.

    Where those lie in one row, as in a polar grid of degrees, it is the plane of a triangle that reaches the next row.
    """
    points, first = np.unique(points[:, 0] + 1j * points[:, 1], return_index=True)
    points, values = np.column_stack([points.real, points.imag]), values[first]
    tree = cKDTree(points, balanced_tree=False)
    distance_m, near = tree.query(xy, k=range(1, min(NEAREST, len(points)) + 1))
    spacing_m = np.median(tree.query(points[near[:, 0]], k=2)[0][:, 1])
    in_gap = distance_m[:, 0] > GAP_SPACINGS * max(spacing_m, least_spacing_m)
    scale_m = distance_m[:, -1:] * 1.01 + 1e-9
    weight = ((scale_m - distance_m) / (distance_m + 1e-3 * scale_m)) ** 2
    weight /= weight.sum(axis=1, keepdims=True)
    arms = (points[near] - xy[:, None]) / scale_m[..., None]
    design = np.dstack([np.ones(near.shape), arms])
    weighted = (design * weight[..., None]).transpose(0, 2, 1)
    normal = weighted @ design + np.diag([0, 1e-9, 1e-9])  # level, where the samples lie in a line
    fitted = np.linalg.solve(normal, weighted @ values[near])[:, 0]
    fitted = np.clip(fitted, values[near].min(axis=1), values[near].max(axis=1))
    minor, major = np.linalg.svd(arms - arms.mean(axis=1, keepdims=True), compute_uv=False).T[[-1, 0]]
    if (in_a_row := (minor < IN_A_ROW * major) & (distance_m[:, 0] > 1e-3)).any():
        with suppress(QhullError):  # there is no other row
            across = LinearNDInterpolator(points - points[0], values)(xy[in_a_row] - points[0])
            fitted[in_a_row] = np.where(np.isnan(across), fitted[in_a_row], across)
    return fitted, in_gap


def _read_table(path: Path, columns: tuple[str, ...], outline: Outline) -> Grid:
    x, y, *values = read_sheet(path, ("x", "y", *columns)).numbers(x=None, y=None, **dict.fromkeys(columns, np.nan))
    stated = ["m" if column == "z" else "" for column in columns]
    return Grid(x, y, np.column_stack(list(map(without_fill, values, columns))), outline.source_crs, stated)
