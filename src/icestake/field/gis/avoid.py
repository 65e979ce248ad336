"""A team's own no-go areas, from any vector file. Each feature is avoided whole, or the file is refused by its name."""

import re
import struct
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyogrio
import shapely
from pyogrio.errors import DataLayerError, DataSourceError
from pyproj import CRS, Transformer

from icestake.errors import UserError
from icestake.field.gis.archives import vector_files
from icestake.field.gis.coordinates import Box, require_crs
from icestake.field.gis.enclosure import Outline, barred_by, barred_together, outlines_of
from icestake.field.gis.written_corners import HAS_RADIUS, refuse_skipped
from icestake.field.ground import Hazard
from icestake.field.shapes import densified
from icestake.world.datum import from_degrees

_SIDE_DEGREES, _SIDE_M = 0.01, 1000.0  # a side that is straight in the file's CRS is curved in the survey's
_MOST_PIECES = 100_000
_FAR_M = 50_000.0  # a corner this far off, which some slip would put in the survey, is taken for that slip
_COPIES_IN_GPX = ("route_points", "track_points")  # GDAL lists each line's points again
_OF_RADIUS = re.compile("radius|diameter|proximity", re.IGNORECASE)
_WKB_LINE, _WKB_LINES = 2, 5
_WKB_HEAD = 9  # bytes: order, kind and count


class Avoided(NamedTuple):
    hazard: Hazard
    features: int
    outside: int  # of them, which lie wholly outside the survey


class _Layer(NamedTuple):
    path: Path
    name: str
    driver: str
    crs: str | None
    shapes: np.ndarray

    def attributes(self) -> dict[str, np.ndarray]:
        """Only names and radii, since the reader fails on some kinds of list."""
        with warnings.catch_warnings(action="ignore"):
            fields = pyogrio.read_info(self.path, self.name)["fields"]
            if not (wanted := [name for name in fields if name.lower() == "name" or _OF_RADIUS.search(name)]):
                return {}
            meta, _, _, columns = pyogrio.raw.read(
                self.path, self.name, columns=wanted, read_geometry=False, datetime_as_string=True
            )
        return dict(zip(meta["fields"], columns, strict=True))

    def refuse(self, features: np.ndarray, cause: str) -> None:
        """Names the first of these features, if there is any."""
        for row in features[:1].tolist():
            names = [column[row] for name, column in self.attributes().items() if name.lower() == "name"]
            called = f" ({names[0]!r})" if names and isinstance(names[0], str) and names[0] else ""
            raise UserError(f"{self.path}: feature {row + 1}{called} of the layer {self.name!r} {cause}")


def read_avoided(path: Path, crs: str | None, box: Box) -> Avoided:
    """Every feature of every layer. Where the survey or the layer has no CRS, coordinates are the survey's metres."""
    with vector_files(path, every_member=True) as files:
        areas = np.array([area for file in files for area in _read_areas(file, crs, box)], object)
    if not len(areas):
        raise UserError(f"{path}: there is no feature in the file, so nothing would be avoided")
    if (outside := shapely.is_empty(areas)).all():
        raise UserError(f"{path}: none of its features lies in the survey; {_needs(crs)}")
    return Avoided(Hazard("avoid", path.name, shapely.union_all(areas)), len(areas), int(outside.sum()))


def read_polygons(path: Path, crs: str | None, box: Box) -> shapely.Geometry:
    """For ground that is opened, where no line or tangled ring may be taken for more than was meant."""
    with vector_files(path, every_member=True) as files:
        area = shapely.union_all([area for file in files for area in _read_areas(file, crs, box, only_polygons=True)])
    if area.is_empty:
        raise UserError(f"{path}: it has no polygon in the survey; {_needs(crs)}")
    return area


def _needs(crs: str | None) -> str:
    return "is longitude first, and its CRS right?" if crs else "with no `crs`, it must be in the survey's metres"


def _read_areas(path: Path, crs: str | None, box: Box, only_polygons: bool = False) -> Iterator[shapely.Geometry]:
    try:
        layers = _read_layers(path)
        for layer in layers:
            if only_polygons:
                kinds = (shapely.GeometryType.POLYGON, shapely.GeometryType.MULTIPOLYGON)
                is_other = ~np.isin(shapely.get_type_id(layer.shapes), kinds)
                layer.refuse(np.flatnonzero(is_other), "is no polygon; draw the ground that was inspected as one")
                layer.refuse(np.flatnonzero(~shapely.is_valid(layer.shapes)), "crosses itself; draw it again")
            yield from _areas(layer, crs, box)
    except UnicodeDecodeError as error:
        raise UserError(f"{path}: its text is not UTF-8; save it as UTF-8") from error
    refuse_skipped(path, [layer.shapes for layer in layers])


def _read_layers(path: Path) -> list[_Layer]:
    layers = []
    try:
        with warnings.catch_warnings(action="ignore"):  # GDAL's remarks on open rings and the like, which are mended
            for name, kind in pyogrio.list_layers(path):
                driver = pyogrio.read_info(path, name)["driver"]
                if kind and not (driver == "GPX" and name in _COPIES_IN_GPX):
                    meta, _, wkb, _ = pyogrio.raw.read(path, name, columns=[], force_2d=True)
                    layers.append(_Layer(path, name, driver, meta["crs"], np.array([*map(_shape, wkb)], object)))
    except (DataSourceError, DataLayerError) as error:
        raise UserError(f"{path}: cannot be read as GeoJSON, GeoPackage, Shapefile, KML or GPX ({error})") from error
    return [layer for layer in layers if len(layer.shapes)]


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


def _areas(layer: _Layer, crs: str | None, box: Box) -> list[shapely.Geometry]:
    """What each feature bars of the box. Some receivers begin a new track after each break, so those count together."""
    features, survey = list(_outlines(layer, crs, box)), shapely.box(*box)
    areas = [barred_by(outlines).intersection(survey) for outlines in features]
    if (layer.driver, layer.name) == ("GPX", "tracks") and sum(map(bool, features)) > 1:
        together = barred_together([outline for each in features for outline in each]).intersection(survey)
        nearest = np.nan_to_num(shapely.distance(areas, together), nan=np.inf).argmin()
        areas[nearest] = areas[nearest].union(together)
    return areas


def _outlines(layer: _Layer, crs: str | None, box: Box) -> Iterator[list[Outline]]:
    """Of each feature, in the survey's metres; none if it is far away. One without any point is no feature."""
    shapes = layer.shapes
    layer.refuse(np.flatnonzero(shapely.is_missing(shapes)), "has no geometry that can be read; mend or remove it")
    _refuse_circles(layer)
    stated = CRS(layer.crs) if layer.crs else None
    if stated and stated.name.startswith("Undefined"):  # a GeoPackage's own entries for "no CRS"
        stated = None
    in_degrees = bool(stated and stated.is_geographic)
    if not crs:
        _refuse_degrees(layer, in_degrees)
    move = Transformer.from_crs(stated, crs, always_xy=True) if stated and crs else None
    if stated and crs and stated.to_2d().equals(4326, ignore_axis_order=True):
        move = from_degrees(crs, box)
    corners, owner = shapely.get_coordinates(shapes, return_index=True)
    placed = np.column_stack(move.transform(*corners.T)) if move else corners
    if crs:
        _refuse_slips(layer, corners, placed, owner, move, crs, box)
    layer.refuse(
        owner[~np.isfinite(placed).all(axis=1)],
        f"has coordinates that are not valid in {layer.crs}; save it with the CRS that they are in",
    )
    for shape, own in zip(shapes, np.split(placed, np.searchsorted(owner, np.arange(1, len(shapes)))), strict=True):
        if not len(own):
            continue
        if _outside_m(own, box).min() > 2 * np.ptp(own, axis=0).max() + _SIDE_M:
            yield []
            continue
        outlines = outlines_of(shape)
        if move:
            outlines = [
                each._replace(rings=[_moved(ring, move, in_degrees) for ring in each.rings]) for each in outlines
            ]
        yield outlines


def _moved(corners: np.ndarray, move: Transformer, in_degrees: bool) -> np.ndarray:
    """A side goes the short way round the Earth, unless the shape would then have no width, as a polar cap's box."""
    if in_degrees and np.mod(corners[:, 0] - corners[0, 0], 360).any():
        corners = np.column_stack([np.unwrap(corners[:, 0], period=360), corners[:, 1]])
    if len(corners) > 1:
        line = shapely.LineString(corners)
        side = max(_SIDE_DEGREES if in_degrees else _SIDE_M, line.length / _MOST_PIECES)
        corners = shapely.get_coordinates(densified(np.array([line]), side))
    if in_degrees:
        corners[:, 0] = (corners[:, 0] + 180) % 360 - 180
    return np.column_stack(move.transform(*corners.T))


def _refuse_circles(layer: _Layer) -> None:
    """Web maps save a circle as a point with an attribute, whose unit is theirs alone."""
    if (points := shapely.get_dimensions(layer.shapes) == 0).any():
        table = layer.attributes()
        for name in filter(_OF_RADIUS.search, table):
            sized = [bool(re.search("[1-9]", str(each))) for each in table[name]]
            layer.refuse(np.flatnonzero(points & sized), f"{HAS_RADIUS}, or remove the attribute {name!r}")


def _refuse_degrees(layer: _Layer, in_degrees: bool) -> None:
    """A survey with no CRS cannot place them. GeoJSON claims degrees whatever it holds, so its shapes must tell."""
    if in_degrees and layer.driver != "GeoJSON":
        require_crs(None, f"{layer.path}, which is in degrees,", "give a file in the survey's metres")
    if in_degrees:
        west, south, east, north = bounds = shapely.bounds(layer.shapes).T
        specks = (np.abs(bounds.T) <= (180, 90, 180, 90)).all(axis=1) & (np.hypot(east - west, north - south) < 1)
        layer.refuse(
            np.flatnonzero(specks & (specks.all() | (shapely.length(layer.shapes) > 0))),
            "seems to be in degrees, but the run's scenario has no `crs`; add one to scenario/scenario.toml in the "
            "run folder, or give the survey's metres in a GeoPackage or Shapefile",
        )


def _refuse_slips(
    layer: _Layer,
    corners: np.ndarray,
    placed: np.ndarray,
    owner: np.ndarray,
    move: Transformer | None,
    crs: str,
    box: Box,
) -> None:
    """Other features far away are no fault: a file may hold the no-go areas of a whole region."""
    as_degrees = from_degrees(crs, box).transform
    far = ~(_outside_m(placed, box) < _FAR_M)
    x, y = corners[far].T
    same = Transformer.from_crs(crs, crs, always_xy=True)
    readings = {
        "if its axes were swapped; is longitude first, and its CRS right?": (move or same).transform(y, x),
        "if it were west for east, or east for west; is a sign missing?": (move or same).transform(-x, y),
        "if it were south for north, or north for south; is a sign missing?": (move or same).transform(x, -y),
        "if it were in degrees; is longitude first, and its CRS right?": as_degrees(x, y),
        "if it were in degrees, latitude first; is longitude first, and its CRS right?": as_degrees(y, x),
    }
    for cause, xy in readings.items():
        layer.refuse(
            owner[far][_outside_m(np.column_stack(xy), box) == 0], f"is far away, but lies in the survey {cause}"
        )


def _outside_m(xy: np.ndarray, box: Box) -> np.ndarray:
    return np.maximum(np.maximum(box[:2] - xy, xy - box[2:]), 0).max(axis=1)
