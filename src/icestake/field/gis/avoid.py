"""A team's own no-go areas, from any vector file. Each feature is avoided whole, or the file is refused by its name."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely
from pyproj import CRS

from icestake.errors import UserError
from icestake.field.gis.archives import vector_files
from icestake.field.gis.breaks import breaks_in, ways_of
from icestake.field.gis.coordinates import Box, require_crs
from icestake.field.gis.enclosure import Outline, barred_by, barred_together, outlines_of
from icestake.field.gis.sides import SIDE_M, moved_line
from icestake.field.gis.vectors import VectorLayer, read_layers, refuse_unread_attributes
from icestake.field.gis.written import HAS_RADIUS
from icestake.field.ground import Hazard
from icestake.world.datum import Move, between, from_degrees
from icestake.world.sheet import read_sheet

_FAR_M = 50_000.0  # a corner this far off, which some slip would put in the survey, is taken for that slip
_OF_RADIUS = re.compile("radius|diameter|proximity", re.IGNORECASE)


class Avoided(NamedTuple):
    hazard: Hazard
    features: int
    outside: int  # of them, which lie wholly outside the survey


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
    """For ground that is opened, where nothing may be taken for more than was meant."""
    with vector_files(path, every_member=True) as files:
        layers = [layer for file in files for layer in read_layers(file)]
        for layer in layers:
            kinds = (shapely.GeometryType.POLYGON, shapely.GeometryType.MULTIPOLYGON)
            is_other = ~np.isin(shapely.get_type_id(layer.shapes), kinds) & layer.is_drawn
            layer.refuse(np.flatnonzero(is_other), "is no polygon; draw the ground that was inspected as one")
            layer.refuse(np.flatnonzero(~shapely.is_valid(layer.shapes)), "crosses itself; draw it again")
        if len(layers) > 1:
            names = ", ".join(layer.name for layer in layers)
            raise UserError(f"{path}: there are several polygon layers ({names}); keep only what was inspected, in one")
        if any(layer.written.hides_polygons for layer in layers):
            raise UserError(f"{path}: one of its polygons is switched off; remove it, or show it if it was inspected")
        area = shapely.union_all([area for layer in layers for area in _areas(layer, crs, box)])
    if area.is_empty:
        raise UserError(f"{path}: it has no polygon in the survey; {_needs(crs)}")
    return area


def read_way(path: Path, crs: str | None, box: Box) -> shapely.MultiLineString:
    """All the ways of a file, or the corners in a table from `route`. One that is there twice counts once."""
    if path.suffix.lower() == ".csv":
        if any((sheet := read_sheet(path, ("x", "y"), exact=("id",))).cells["id"]):
            raise UserError(f"{path} has a column `id`, so it lists stakes or places; give a file that `route` wrote")
        lines = [np.column_stack(sheet.numbers(x=None, y=None))]
    else:
        with vector_files(path, every_member=True) as files:
            layers = [layer for file in files for layer in read_layers(file)]
            layers = [each._replace(shapes=each.shapes[shapely.get_dimensions(each.shapes) == 1]) for each in layers]
            read = [(list(_outlines(layer, crs, box)), _are_tracks(layer)) for layer in layers if len(layer.shapes)]
        if not all(all(features) for features, _ in read):
            raise UserError(f"{path}: one of its lines lies outside the survey; {_needs(crs)}")
        lines = [np.vstack(way) for features, are_tracks in read for way in ways_of(features, are_tracks)]
    if not (distinct := {line.round(2).tobytes(): line for line in lines if np.ptp(line, axis=0).any()}):
        raise UserError(f"{path}: there is no route or track in it")
    return shapely.MultiLineString(list(distinct.values()))


def _needs(crs: str | None) -> str:
    return "is longitude first, and its CRS right?" if crs else "with no `crs`, it must be in the survey's metres"


def _read_areas(path: Path, crs: str | None, box: Box) -> list[shapely.Geometry]:
    refuse_unread_attributes(layers := read_layers(path), _OF_RADIUS.search)
    return [area for layer in layers for area in _areas(layer, crs, box)]


def _areas(layer: VectorLayer, crs: str | None, box: Box) -> list[shapely.Geometry]:
    """What each feature bars of the box. Some receivers begin a new track after each break, so those count together."""
    features, survey = list(_outlines(layer, crs, box)), shapely.box(*box)
    areas = [barred_by(outlines).intersection(survey) for outlines in features]
    together = breaks_in(ways_of(features, _are_tracks(layer)))
    if _are_tracks(layer) and sum(map(bool, features)) > 1:
        together = together.union(barred_together([outline for each in features for outline in each]))
    if together := together.intersection(survey):
        nearest = np.nan_to_num(shapely.distance(areas, together), nan=np.inf).argmin()
        areas[nearest] = areas[nearest].union(together)
    return areas


def _are_tracks(layer: VectorLayer) -> bool:
    return (layer.driver, layer.name) == ("GPX", "tracks")


def _outlines(layer: VectorLayer, crs: str | None, box: Box) -> Iterator[list[Outline]]:
    """Of each feature, in the survey's metres; none if it is far away. One without any point is no feature."""
    shapes = layer.shapes
    _refuse_circles(layer)
    stated = CRS(layer.crs) if layer.crs else None
    if stated and stated.name.startswith("Undefined"):  # a GeoPackage's own entries for "no CRS"
        stated = None
    in_degrees = bool(stated and stated.is_geographic)
    if not crs:
        _refuse_degrees(layer, in_degrees)
    move = between(stated.to_2d(), crs, box, layer.path)[0] if stated and crs else None
    corners, owner = shapely.get_coordinates(shapes, return_index=True)
    placed = np.column_stack(move(*corners.T)) if move else corners
    if crs:
        _refuse_slips(layer, corners, placed, owner, move, crs, box)
    layer.refuse(
        owner[~np.isfinite(placed).all(axis=1)],
        f"has coordinates that are not valid in {layer.crs}; save it with the CRS that they are in",
    )
    for shape, own in zip(shapes, np.split(placed, np.searchsorted(owner, np.arange(1, len(shapes)))), strict=True):
        if not len(own):
            continue
        if _outside_m(own, box).min() > 2 * np.ptp(own, axis=0).max() + SIDE_M:
            yield []
            continue
        outlines = outlines_of(shape)
        if move:
            outlines = [
                each._replace(rings=[moved_line(ring, move, in_degrees) for ring in each.rings]) for each in outlines
            ]
        yield outlines


def _refuse_circles(layer: VectorLayer) -> None:
    """Web maps save a circle as a point with an attribute, whose unit is theirs alone."""
    if (points := shapely.get_dimensions(layer.shapes) == 0).any():
        table = layer.attributes(lambda name: name.lower() == "name" or _OF_RADIUS.search(name))
        for name in filter(_OF_RADIUS.search, table):
            sized = [bool(re.search("[1-9]", str(each))) for each in table[name]]
            layer.refuse(np.flatnonzero(points & sized), f"{HAS_RADIUS}, or remove the attribute {name!r}")


def _refuse_degrees(layer: VectorLayer, in_degrees: bool) -> None:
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
    layer: VectorLayer,
    corners: np.ndarray,
    placed: np.ndarray,
    owner: np.ndarray,
    move: Move | None,
    crs: str,
    box: Box,
) -> None:
    """Other features far away are no fault: a file may hold the no-go areas of a whole region."""
    as_degrees = from_degrees(crs, box).transform
    far = ~(_outside_m(placed, box) < _FAR_M)
    x, y = corners[far].T
    move = move or (lambda x, y: (x, y))
    readings = {
        "if its axes were swapped; is longitude first, and its CRS right?": move(y, x),
        "if it were west for east, or east for west; is a sign missing?": move(-x, y),
        "if it were south for north, or north for south; is a sign missing?": move(x, -y),
        "if it were in degrees; is longitude first, and its CRS right?": as_degrees(x, y),
        "if it were in degrees, latitude first; is longitude first, and its CRS right?": as_degrees(y, x),
    }
    for cause, xy in readings.items():
        layer.refuse(
            owner[far][_outside_m(np.column_stack(xy), box) == 0], f"is far away, but lies in the survey {cause}"
        )


def _outside_m(xy: np.ndarray, box: Box) -> np.ndarray:
    return np.maximum(np.maximum(box[:2] - xy, xy - box[2:]), 0).max(axis=1)
