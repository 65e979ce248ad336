"""The corners in the text of a GeoJSON or KML file. GDAL skips members and parts that it cannot read, in silence."""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import numpy as np

from icestake.errors import UserError

_SUFFIXES = {".geojson", ".json", ".geojsonl", ".geojsons"}
_BETWEEN = re.compile(r"[\s\x1e]*")  # the texts of a GeoJSON sequence


def written_corners(path: Path) -> np.ndarray:
    """As (corners, 2). None for other formats."""
    suffix = path.suffix.lower()
    corners: list[list] = []
    try:
        if suffix in _SUFFIXES:
            text, at = path.read_text(encoding="utf-8-sig", errors="replace"), 0
            while (gap := _BETWEEN.match(text, at)) and gap.end() < len(text):
                member, at = json.JSONDecoder(strict=False).raw_decode(text, gap.end())
                corners += _positions(member)
        elif suffix == ".kml":
            for element in ElementTree.parse(path).iterfind(".//{*}Placemark//{*}coordinates"):
                corners += [each.split(",")[:2] for each in re.sub(r"\s*,\s*", ",", element.text or "").split()]
        return np.array(corners, float).reshape(len(corners), 2)
    except (ValueError, ElementTree.ParseError) as error:
        raise UserError(f"{path}: is malformed or cut short ({error})") from error


def _positions(member: object) -> Iterator[list]:
    if isinstance(member, dict):
        for key in ("features", "geometry", "geometries", "coordinates"):
            yield from _positions(member.get(key))
    elif isinstance(member, list) and member and isinstance(member[0], int | float):
        yield member[:2]
    elif isinstance(member, list):
        for each in member:
            yield from _positions(each)
