"""A glacier's outline, read from any vector file and put into a CRS in which map metres are ground metres."""

import warnings
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyogrio
import pyproj
import shapely
from pyogrio.errors import DataLayerError, DataSourceError
from pyproj import CRS, Transformer

from icestake.errors import UserError

MAX_SCALE_ERROR = 0.001  # what UTM reaches at the edge of a zone
MAX_EXTENT_M = 500_000.0
_POLYGON = 3  # shapely's type id


@dataclass(frozen=True)
class Outline:
    ice: shapely.Geometry  # in `crs`
    crs: CRS
    source_crs: CRS  # the file's own


def read_outline(path: Path, crs: str | None = None) -> Outline:
    """Every polygon in the file, as one shape. `crs` stands in for the CRS that the file states."""
    ice, stated = _read_polygons(path)
    if not (name := crs or stated):
        raise UserError(f"{path}: the file states no coordinate system; name it with --crs, such as --crs EPSG:32632")
    try:
        source = CRS.from_user_input(name).to_2d()
        lon, lat = Transformer.from_crs(source, 4326, always_xy=True).transform(*shapely.get_coordinates(ice).T)
    except pyproj.exceptions.ProjError as error:
        raise UserError(f"{path}: {name!r} is not a known coordinate system on the Earth") from error
    if not (np.all(np.abs(lat) <= 90) and np.all(np.abs(lon) <= 360)):
        raise UserError(f"{path}: the coordinates are not valid in {source.name}; name the right system with --crs")
    middle = (float(np.degrees(np.angle(np.exp(1j * np.radians(lon)).mean()))), float(lat.mean()))
    target = source if _true_to_scale(source, *middle) else _local_crs(*middle)
    ice = shapely.transform(ice, Transformer.from_crs(source, target, always_xy=True).transform, interleaved=False)
    x0, y0, x1, y1 = ice.bounds
    if not max(x1 - x0, y1 - y0) <= MAX_EXTENT_M:
        raise UserError(
            f"{path}: read as {source.name}, the outline spans more than {MAX_EXTENT_M / 1000:.0f} km; "
            "keep one glacier in the file, or name the right system with --crs"
        )
    return Outline(_polygons(ice), target, source)


def _read_polygons(path: Path) -> tuple[shapely.Geometry, str | None]:
    try:
        with warnings.catch_warnings(action="ignore"):  # GDAL's remarks on open rings and the like, which are mended
            layers = [
                name for name, kind in pyogrio.list_layers(path) if kind and ("Polygon" in kind or kind == "Unknown")
            ]
            if len(layers) > 1:
                raise UserError(
                    f"{path}: there are several polygon layers ({', '.join(layers)}); keep only the outline"
                )
            meta, _, shapes, _ = pyogrio.raw.read(path, layer=layers[0] if layers else 0, columns=[], force_2d=True)
    except (DataSourceError, DataLayerError) as error:
        raise UserError(f"{path}: cannot be read as GeoJSON, GeoPackage, Shapefile or KML ({error})") from error
    ice = _polygons(shapely.from_wkb(shapes, on_invalid="fix"))
    if ice.is_empty:
        raise UserError(f"{path}: there is no polygon in the file; an outline must enclose an area")
    return ice, meta["crs"]


def _polygons(shapes: np.ndarray | shapely.Geometry) -> shapely.Geometry:
    """The union of the areas in `shapes`, with self-crossings mended."""
    parts = shapely.get_parts(shapely.get_parts(shapely.make_valid(shapes, method="structure", keep_collapsed=False)))
    return shapely.union_all(parts[shapely.get_type_id(parts) == _POLYGON])


def _true_to_scale(crs: CRS, lon: float, lat: float) -> bool:
    """Radios measure ground distance, so Web Mercator and most polar grids will not do."""
    if not crs.is_projected or crs.axis_info[0].unit_conversion_factor != 1:
        return False
    ring = pyproj.Geod(ellps="WGS84").fwd([lon] * 4, [lat] * 4, [0, 45, 90, 135], [1000] * 4)[:2]
    x, y = Transformer.from_crs(4326, crs, always_xy=True).transform(*np.column_stack([(lon, lat), ring]))
    return bool(np.abs(np.hypot(x[1:] - x[0], y[1:] - y[0]) / 1000 - 1).max() <= MAX_SCALE_ERROR)


def _local_crs(lon: float, lat: float) -> CRS:
    """The UTM zone. Its formulae hold up to the poles."""
    return CRS.from_epsg((32601 if lat >= 0 else 32701) + int((lon + 180) // 6) % 60)
