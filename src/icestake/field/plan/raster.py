"""The cells of a GeoTIFF or NetCDF grid that lie under an outline, with what the file says of their units."""

import re
import warnings
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from pyproj import CRS

from icestake.errors import UserError
from icestake.field.plan.netcdf_axes import refuse_misread_axes
from icestake.field.plan.outline import Outline
from icestake.world.datum import bounds_in

MAX_RASTER_SIDE = 1000  # a finer raster is thinned to this many cells a side
NAMES = {  # of variables and bands: ITS_LIVE, MEaSUREs, PROMICE, BedMachine, ice-flow models and CF
    "z": "z|dem|elevation|height|surface|surface_(altitude|elevation)|usurf(obs)?",
    "vx": "vx|uvelsurf(obs)?|land_ice_surface_(x|easting|eastward)_velocity",
    "vy": "vy|vvelsurf(obs)?|land_ice_surface_(y|northing|northward)_velocity",
}
_TYPE_LIMITS = (-(2**31), -(2**31) + 1, -(2**15), -(2**15) + 1, 2**15 - 1, 2**16 - 1, 2**31 - 1)
_STRIP_CELLS = 4_000_000  # read at a time in the search for voids
_CLIFF_M = 200.0  # higher than any ice front


class NoOverlapError(UserError):
    pass


class Grid(NamedTuple):
    x: np.ndarray
    y: np.ndarray
    values: np.ndarray  # a column for each quantity; NaN where there is none
    crs: CRS
    units: list[str]  # as the file spells them; empty where it does not say
    true_north: bool = False  # velocities are east and north, not along the grid


class _Band(NamedTuple):
    raster: Any
    number: int

    def tag(self, *keys: str) -> str:
        tags = {key.lower(): text for key, text in (self.raster.tags() | self.raster.tags(self.number)).items()}
        return next((tags[key] for key in keys if key in tags), "")

    def read(self, **where: Any) -> np.ma.MaskedArray:
        """GDAL masks by an alpha band only if that holds bytes, which one beside a band of floats does not."""
        cells = self.raster.read(self.number, masked=True, **where)
        for number, meaning in enumerate(self.raster.colorinterp, 1):
            if meaning.name == "alpha":
                cells[self.raster.read(number, **where) == 0] = np.ma.masked
        return cells

    @property
    def name(self) -> str:
        return self.tag("netcdf_varname") or self.raster.descriptions[self.number - 1] or ""

    @property
    def unit(self) -> str:
        return self.raster.units[self.number - 1] or self.tag("units", "unit")


def variable_of(path: Path) -> tuple[Path, str]:
    """`FILE:NAME` names a variable or a band."""
    file, _, variable = str(path).removeprefix("netcdf:").removeprefix("NETCDF:").rpartition(":")
    if path.is_file() or not file:
        file, variable = str(path), ""
    return Path(file), variable


def split_variable(path: Path) -> tuple[Path, str]:
    """As `variable_of`, for a file that must be there."""
    file, variable = variable_of(path)
    if not file.is_file():
        raise UserError(f"there is no file {file}")
    return file, variable


def read_raster(
    path: Path, columns: tuple[str, ...], outline: Outline, side: int = MAX_RASTER_SIDE, keep_voids: bool = False
) -> Grid:
    """At most `side` cells across, inside a rim of cells with no value.

    With `keep_voids`, a cell that stands for several has no value if any of those has none.
    """
    import rasterio  # slow to load

    file, variable = split_variable(path)
    try:
        with warnings.catch_warnings(action="ignore"), ExitStack() as stack:
            whole = stack.enter_context(rasterio.open(file))
            parts = [stack.enter_context(rasterio.open(name)) for name in whole.subdatasets] or [whole]
            bands = [_Band(part, n) for part in parts for n in part.indexes if part.colorinterp[n - 1].name != "alpha"]
            bands = _choose(file, bands, columns, variable)
            for band in bands if whole.driver == "netCDF" else ():
                refuse_misread_axes(file, band.name)
            crs = _crs_of(bands[0], outline)
            cells = [
                _cells(file, band, column, crs.to_2d(), outline, side, keep_voids)
                for band, column in zip(bands, columns, strict=True)
            ]
            height_unit = crs.axis_info[2].unit_name if len(crs.axis_info) > 2 and columns == ("z",) else ""
            units = [band.unit or height_unit for band in bands]
            true_north = bool(re.search("(east|north)ward", bands[0].tag("standard_name") or bands[0].name.lower()))
    except rasterio.errors.RasterioError as error:
        raise UserError(f"{file}: cannot be read as a raster, and is not named .csv ({error})") from error
    if not all(np.array_equal(other[:2], cells[0][:2]) for other in cells):
        raise UserError(f"{file}: vx and vy lie on different grids; give --velocity twice, as FILE:VARIABLE")
    return Grid(cells[0][0], cells[0][1], np.column_stack([each[2] for each in cells]), crs.to_2d(), units, true_north)


def without_fill(values: np.ndarray, column: str) -> np.ndarray:
    """Files often mark missing cells with a number such as -9999, and do not say so."""
    values = np.where(np.abs(values) < 1e30, values, np.nan)
    distinct, counts = np.unique(values[~np.isnan(values)], return_counts=True)
    for end, inner in ((0, 1), (-1, -2)) if len(distinct) else ():
        value = distinct[end]
        step = abs(value - distinct[inner]) if len(distinct) > 1 else np.inf
        marker = value in _TYPE_LIMITS or re.fullmatch(r"-999|-?9{4,}(\.9+)?|-8{4,}|-?1e\+\d+", f"{value:.6g}")
        unset = column == "z" and value == 0 and _CLIFF_M < step < np.inf
        if unset or (marker and (step > abs(value) / 4 or counts[end] > 3)):
            values[values == value] = np.nan
    return values


def _choose(file: Path, bands: list[_Band], columns: tuple[str, ...], variable: str) -> list[_Band]:
    """By name where the file has names, else by order."""
    names = ", ".join(dict.fromkeys(band.name or f"band {band.number}" for band in bands))
    if variable and len(columns) > 1:
        raise UserError(f"{file}:{variable} is one component; give --velocity twice, for vx and then for vy")
    chosen = []
    for column in columns:
        found = [band for band in bands if (band.name == variable if variable else _is(band, column))]
        if len(found) > 1 and found[0].name == found[1].name:
            raise UserError(f"{file}: {found[0].name} has {len(found)} times or layers; keep one, or their mean")
        chosen += found if len(found) == 1 else []
    if len(chosen) == len(columns):
        return chosen
    wanted = " and for ".join(columns)
    netcdf = any(band.tag("netcdf_varname") for band in bands) and len(bands) * len(columns) > 1
    is_named_otherwise = columns != ("z",) and any(band.name for band in bands)
    if variable or netcdf or is_named_otherwise or any(_is(band, other) for band in bands for other in NAMES):
        raise UserError(f"{file}: cannot tell what to take for {wanted}; it has {names}. Name one as {file}:NAME")
    if len(bands) != len(columns):
        raise UserError(f"{file}: expected a band for {wanted}, but there are {len(bands)}")
    return bands


def _is(band: _Band, column: str) -> bool:
    return bool(re.fullmatch(NAMES[column], band.name, re.IGNORECASE))


def _crs_of(band: _Band, outline: Outline) -> CRS:
    if band.raster.crs:
        return CRS.from_user_input(band.raster.crs)
    return CRS.from_epsg(4326) if "degrees_east" in band.raster.tags().values() else outline.source_crs


def _cells(file: Path, band: _Band, column: str, crs: CRS, outline: Outline, side: int, keep_voids: bool) -> np.ndarray:
    """Rows of x, y and value. In degrees, the outline may lie a turn to either side, or at both edges."""
    import rasterio
    from rasterio.windows import Window

    raster, pieces = band.raster, []
    x0, y0, x1, y1 = bounds_in(crs, outline.crs, outline.ice.bounds, file)
    x1 += 360 * (crs.is_geographic and x1 < x0)
    for turn in (-360, 0, 360) if crs.is_geographic else (0,):
        corners = np.array(~raster.transform * (np.array([x0, x0, x1, x1]) + turn, np.array([y0, y1, y0, y1])))
        size = (raster.width, raster.height)
        low = np.clip(np.floor(corners.min(axis=1)) - 2, 0, size)
        span = np.clip(np.ceil(corners.max(axis=1)) + 2, 0, size) - low
        if (span > 0).all():
            width, height = np.minimum(span, side).astype(int)
            with rasterio.open(raster.name, OVERVIEW_LEVEL="NONE") as own:  # pyramids may be an older file's
                cells = band._replace(raster=own).read(window=Window(*low, *span), out_shape=(height, width))
            if keep_voids and (span > side).any():
                cells[_voids(band, column, low.astype(int), span.astype(int), width, height)] = np.ma.masked
            down, along = np.mgrid[-1 : height + 1, -1 : width + 1].reshape(2, -1) + 0.5
            x, y = raster.transform * (low[0] + along * span[0] / width, low[1] + down * span[1] / height)
            pieces.append([x, y, np.pad(np.ma.filled(cells.astype(float), np.nan), 1, constant_values=np.nan).ravel()])
    if not pieces:
        raise NoOverlapError(f"{file}: read as {crs.name}, the raster does not overlap the outline")
    x, y, stored = np.hstack(pieces)
    scale, offset = raster.scales[band.number - 1], raster.offsets[band.number - 1]
    tagged = float(band.tag("scale_factor") or 1), float(band.tag("add_offset") or 0)
    if (scale, offset) == (1, 0) != tagged and np.issubdtype(raster.dtypes[band.number - 1], np.integer):
        raise UserError(
            f"{file}: its tags say that its whole numbers are packed, but the band has no scale; state it, as in "
            f"gdal_translate -a_scale {tagged[0]:g} -a_offset {tagged[1]:g}, or save true values as floats"
        )
    return np.array([x, y, without_fill(stored, column) * scale + offset])


def _voids(band: _Band, column: str, low: np.ndarray, span: np.ndarray, width: int, height: int) -> np.ndarray:
    """Which cells of a thinned window hold an empty one. An undeclared fill is its cell's least or greatest value."""
    from rasterio.windows import Window

    columns, rows = np.arange(width) * span[0] // width, np.arange(height + 1) * span[1] // height
    extremes = np.empty((2, height, width))
    for strip in np.array_split(np.arange(height), min(height, span.prod() // _STRIP_CELLS + 1)):
        top, bottom = rows[strip[0]], rows[strip[-1] + 1]
        cells = band.read(window=Window(low[0], low[1] + top, span[0], bottom - top))
        values = np.ma.filled(cells.astype(float), np.nan)
        for extreme, pick in zip(extremes, (np.minimum, np.maximum), strict=True):
            extreme[strip] = pick.reduceat(pick.reduceat(values, rows[strip] - top, axis=0), columns, axis=1)
    return np.isnan(without_fill(extremes, column)).any(axis=0)
