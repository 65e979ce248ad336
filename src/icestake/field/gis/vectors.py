"""The one reader of vector files. It gives all that a file holds, or refuses it by its name."""

import re
import struct
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyogrio
import shapely
from pyogrio.errors import DataLayerError, DataSourceError
from scipy.spatial import cKDTree

from icestake.errors import UserError
from icestake.field.gis.shapefile_parts import refuse_stale_parts
from icestake.field.gis.written import KML, NOTHING_WRITTEN, Written, as_written

_COPIES_IN_GPX = ("route_points", "track_points")  # GDAL lists each line's points again
_WKB_LINE, _WKB_LINES = 2, 5
_WKB_HEAD = 9  # bytes: order, kind and count


class VectorLayer(NamedTuple):
    path: Path
    name: str
    driver: str
    crs: str | None
    shapes: np.ndarray  # the frame of a KML file's picture is an empty collection
    written: Written = NOTHING_WRITTEN  # of the whole file

    def attributes(self, is_wanted: Callable[[str], object] = bool) -> dict[str, np.ndarray]:
        """Ask only for those that matter, since the reader fails on some kinds of list."""
        with _reading(self.path):
            if not (wanted := [*filter(is_wanted, pyogrio.read_info(self.path, self.name)["fields"])]):
                return {}
            meta, _, _, columns = pyogrio.raw.read(
                self.path, self.name, columns=wanted, read_geometry=False, datetime_as_string=True
            )
        return dict(zip(meta["fields"], columns, strict=True))

    def refuse(self, features: np.ndarray, cause: str) -> None:
        """Names the first of these features, if there is any."""
        for row in features[:1].tolist():
            names = [column[row] for column in self.attributes(lambda name: name.lower() == "name").values()]
            called = f" ({names[0]!r})" if names and isinstance(names[0], str) and names[0] else ""
            raise UserError(f"{self.path}: feature {row + 1}{called} of the layer {self.name!r} {cause}")

    @property
    def is_drawn(self) -> np.ndarray:
        return np.array([shape is not _PICTURE for shape in self.shapes], bool)


_PICTURE = shapely.GeometryCollection()


def read_layers(path: Path) -> list[VectorLayer]:
    """Those that have features."""
    layers = []
    with _reading(path):
        for name, kind in pyogrio.list_layers(path):
            driver = pyogrio.read_info(path, name)["driver"]
            if kind and not (driver == "GPX" and name in _COPIES_IN_GPX):
                meta, _, wkb, _ = pyogrio.raw.read(path, name, columns=[], force_2d=True)
                layers.append(VectorLayer(path, name, driver, meta["crs"], np.array([*map(_shape, wkb)], object)))
    for layer in layers:
        missing = np.flatnonzero(shapely.is_missing(layer.shapes))
        layer.refuse(missing, "has no geometry that can be read; mend or remove it")
    if layers:
        written = as_written(path, layers[0].driver)
        _refuse_skipped(layers := [_without_pictures(layer._replace(written=written)) for layer in layers])
    return [layer for layer in layers if layer.is_drawn.any()]


def refuse_unread_attributes(layers: list[VectorLayer], matters: Callable[[str], object] = bool) -> None:
    """Of one file. GDAL drops a KML placemark's attributes unless it finds their schema where it looks."""
    if not (written := [each for layer in layers[:1] for each in layer.written.attributes.items() if matters(each[0])]):
        return
    columns = [(_plain(name), column) for layer in layers for name, column in layer.attributes().items()]
    for name, count in written:
        cells = [cell for each, column in columns if each in (_plain(name), f"{_plain(name)}2") for cell in column]
        if sum(cell is not None and cell == cell for cell in cells) < count:
            raise UserError(
                f"{layers[0].path}: its attribute {name!r} cannot be read, as when a layer is put in a folder without "
                "its schema; save the layer by itself, or as GeoJSON or GeoPackage"
            )


def _plain(name: str) -> str:
    """GDAL changes a KML attribute's punctuation, and numbers one whose name it uses itself."""
    return re.sub("[^a-z0-9]", "", name.lower())


@contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        with warnings.catch_warnings(action="ignore"):  # GDAL's remarks on open rings and the like, which are mended
            yield
    except UnicodeDecodeError as error:
        raise UserError(f"{path}: its text is not UTF-8; save it as UTF-8") from error
    except (DataSourceError, DataLayerError) as error:
        raise UserError(f"{path}: cannot be read as GeoJSON, GeoPackage, Shapefile, KML or GPX ({error})") from error
    except ValueError as error:
        raise UserError(f"{path}: an attribute cannot be read; make each a text or a number ({error})") from error


def _without_pictures(layer: VectorLayer) -> VectorLayer:
    """GDAL gives the frame of a KML file's overlay as a polygon, though no placemark has its corners."""
    if layer.driver in KML:
        corners, owner = shapely.get_coordinates(layer.shapes, return_index=True)
        unwritten = owner[_lacking(corners, layer.written.corners)]
        layer.shapes[unwritten[shapely.get_type_id(layer.shapes[unwritten]) == shapely.GeometryType.POLYGON]] = _PICTURE
    return layer


def _refuse_skipped(layers: list[VectorLayer]) -> None:
    path, driver, written = layers[0].path, layers[0].driver, layers[0].written.corners
    read = np.vstack([shapely.get_coordinates(layer.shapes) for layer in layers])
    for x, y in written[_lacking(written, read)][:1].tolist():
        remedy = "save a route as a track, or else " * (driver == "GPX") + "mend or remove it"
        raise UserError(f"{path}: the shape with a corner at {x}, {y} is not a well-formed feature; {remedy}")
    if path.suffix.lower() == ".shp":
        refuse_stale_parts(path)


def _lacking(corners: np.ndarray, others: np.ndarray) -> np.ndarray:
    """The rows of those that are not among the others. Callers refuse corners that are not finite."""
    rows = np.flatnonzero(np.isfinite(corners).all(axis=1))
    return rows[cKDTree(others[np.isfinite(others).all(axis=1)]).query(corners[rows])[0] > 1e-6]


def _shape(wkb: bytes | None) -> shapely.Geometry | None:
    """GEOS has no line of one point, which a receiver writes whenever it gets a single fix."""
    shape = shapely.from_wkb(wkb, on_invalid="fix")
    wkb = wkb if wkb and len(wkb) >= _WKB_HEAD else None
    if shape is not None or wkb is None or (kind := struct.unpack_from("<I", wkb, 1)[0]) not in (_WKB_LINE, _WKB_LINES):
        return shape
    lines, at = [], _WKB_HEAD * (kind == _WKB_LINES)
    while at < len(wkb):
        (count,) = struct.unpack_from("<I", wkb, at + 5)
        points = np.frombuffer(wkb, "<f8", 2 * count, at + _WKB_HEAD).reshape(-1, 2)
        lines += [np.vstack([points, points[-1:]])] * bool(count)
        at += _WKB_HEAD + points.nbytes
    return shapely.MultiLineString(lines)
