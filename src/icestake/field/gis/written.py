"""What the text of a GeoJSON, KML or GPX file holds. GDAL skips the parts that it cannot read, in silence."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from xml.dom import expatbuilder
from xml.dom.minidom import Document, Element, Text
from xml.parsers.expat import ExpatError

import numpy as np

from icestake.errors import UserError

KML = ("KML", "LIBKML")
HAS_RADIUS = "has a radius, which is not read; draw its circle as a polygon"
_GPX_POINTS = ("wpt", "rtept", "trkpt", "rpt")  # the last is a Garmin route's course between its points
_BETWEEN = re.compile(r"[\s\x1e]*")  # the texts of a GeoJSON sequence


class Written(NamedTuple):
    corners: np.ndarray  # (corners, 2), of the shapes that were drawn
    attributes: Counter[str]  # how many of a KML file's placemarks have a value for each
    hides_polygons: bool


NOTHING_WRITTEN = Written(np.empty((0, 2)), Counter(), False)


def as_written(path: Path, driver: str) -> Written:
    """`driver` is the one that GDAL chose for the file. Other formats have nothing."""
    corners: list[list] = []
    attributes, hides_polygons = Counter[str](), False
    try:
        if driver in ("GeoJSON", "GeoJSONSeq"):
            text, at = path.read_text(encoding="utf-8-sig", errors="replace"), 0
            while (gap := _BETWEEN.match(text, at)) and gap.end() < len(text):
                member, at = json.JSONDecoder(strict=False).raw_decode(text, gap.end())
                corners += _positions(path, member)
        elif driver == "GPX":
            root = _xml(path)
            corners = [_lon_lat(point) for name in _GPX_POINTS for point in _named(root, name)]
            if any(float(_text(each).strip() or 0) for each in _named(root, "Proximity") + _named(root, "proximity")):
                raise UserError(f"{path}: a waypoint {HAS_RADIUS}")
        elif driver in KML:
            root = _xml(path)
            if _named(root, "NetworkLink"):
                raise UserError(f"{path}: it links to shapes in another file; save them all in one")
            for element in (each for mark in _named(root, "Placemark") for each in _named(mark, "coordinates")):
                corners += [each.split(",")[:2] for each in re.sub(r"\s*,\s*", ",", _text(element)).split()]
            attributes.update(name for mark in _named(root, "Placemark") for name in _attributes(mark))
            hidden = [each.parentNode for each in _named(root, "visibility") if _text(each).strip() in ("0", "false")]
            hides_polygons = any(isinstance(each, Element) and _named(each, "Polygon") for each in hidden)
        return Written(np.array(corners, float).reshape(len(corners), 2), attributes, hides_polygons)
    except (ValueError, ExpatError) as error:
        raise UserError(f"{path}: is malformed or cut short ({error})") from error


def _attributes(mark: Element) -> set[str]:
    data = _named(mark, "SimpleData") + _named(mark, "Data")
    return {each.getAttribute("name") for each in data if "".join(map(_text, [each, *_named(each, "value")])).strip()}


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
