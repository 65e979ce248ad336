"""The corners in the text of a GeoJSON, KML or GPX file. GDAL skips the parts that it cannot read, in silence."""

import json
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from xml.dom import expatbuilder
from xml.dom.minidom import Document, Element, Text
from xml.parsers.expat import ExpatError

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.errors import UserError
from icestake.field.gis.shapefile_parts import refuse_stale_parts

HAS_RADIUS = "has a radius, which is not read; draw its circle as a polygon"
_GPX_POINTS = ("wpt", "rtept", "trkpt", "rpt")  # the last is a Garmin route's course between its points
_SUFFIXES = {".geojson", ".json", ".geojsonl", ".geojsons"}
_BETWEEN = re.compile(r"[\s\x1e]*")  # the texts of a GeoJSON sequence


def refuse_skipped(path: Path, shapes: Iterable[np.ndarray]) -> None:
    """`shapes` are those that were read from each layer."""
    corners = written_corners(path), np.vstack([np.empty((0, 2)), *map(shapely.get_coordinates, shapes)])
    written, read = (each[np.isfinite(each).all(axis=1)] for each in corners)  # the callers refuse the others
    for x, y in written[cKDTree(read).query(written)[0] > 1e-6][:1].tolist():
        remedy = "save a route as a track, or else " * (path.suffix.lower() == ".gpx") + "mend or remove it"
        raise UserError(f"{path}: the shape with a corner at {x}, {y} is not a well-formed feature; {remedy}")
    if path.suffix.lower() == ".shp":
        refuse_stale_parts(path)


def written_corners(path: Path) -> np.ndarray:
    """As (corners, 2). None for other formats."""
    suffix = path.suffix.lower()
    corners: list[list] = []
    try:
        if suffix in _SUFFIXES:
            text, at = path.read_text(encoding="utf-8-sig", errors="replace"), 0
            while (gap := _BETWEEN.match(text, at)) and gap.end() < len(text):
                member, at = json.JSONDecoder(strict=False).raw_decode(text, gap.end())
                corners += _positions(path, member)
        elif suffix == ".gpx":
            root = _xml(path)
            corners = [_lon_lat(point) for name in _GPX_POINTS for point in _named(root, name)]
            if any(float(_text(each).strip() or 0) for each in _named(root, "Proximity") + _named(root, "proximity")):
                raise UserError(f"{path}: a waypoint {HAS_RADIUS}")
        elif suffix == ".kml":
            root = _xml(path)
            if _named(root, "NetworkLink"):
                raise UserError(f"{path}: it links to shapes in another file; save them all in one")
            for element in (each for mark in _named(root, "Placemark") for each in _named(mark, "coordinates")):
                corners += [each.split(",")[:2] for each in re.sub(r"\s*,\s*", ",", _text(element)).split()]
        return np.array(corners, float).reshape(len(corners), 2)
    except (ValueError, ExpatError) as error:
        raise UserError(f"{path}: is malformed or cut short ({error})") from error


def _xml(path: Path) -> Document:
    return expatbuilder.parseString(path.read_bytes(), namespaces=False)  # ArcGIS leaves a prefix unbound


def _text(element: Element) -> str:
    return "".join(node.data for node in element.childNodes if isinstance(node, Text))


def _lon_lat(point: Element) -> list[str]:
    if not (point.hasAttribute("lon") and point.hasAttribute("lat")):
        raise ValueError(f"a <{point.tagName}> lacks `lat` or `lon`")
    return [point.getAttribute("lon"), point.getAttribute("lat")]


def _named(parent: Document | Element, name: str) -> list[Element]:
    return [each for each in parent.getElementsByTagName("*") if each.tagName.rpartition(":")[2] == name]


def _positions(path: Path, member: object) -> Iterator[list]:
    if isinstance(member, dict):
        if member.get("radius") and "coordinates" in member:
            raise UserError(f"{path}: a point {HAS_RADIUS}")
        for key in ("features", "geometry", "geometries", "coordinates"):
            yield from _positions(path, member.get(key))
    elif isinstance(member, list) and member and isinstance(member[0], int | float | str):
        yield member[:2]
    elif isinstance(member, list):
        for each in member:
            yield from _positions(path, each)
