"""Writes layers of features as GeoPackage, GeoJSON, GPX or CSV, by the file's extension."""

import os
import re
import sqlite3
import tempfile
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from warnings import catch_warnings, filterwarnings
from xml.etree import ElementTree

import numpy as np
import pyarrow as pa
import pyogrio
import shapely

from icestake.errors import UserError
from icestake.field.gis.coordinates import Box, require_crs, to_degrees
from icestake.field.gis.earlier import GEOJSON_NAME, description_of, refuse_others_work
from icestake.field.gis.globe import on_globe
from icestake.field.gis.styles import add_styles
from icestake.field.shapes import densified
from icestake.files import put_in_place
from icestake.storage.csv_file import write_csv

SUFFIXES = (".gpkg", ".geojson", ".gpx", ".csv")
_STRAIGHT_M = 200.0  # longer sides are split, since a straight line in metres is curved in degrees
_NOT_IN_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


class Layer(NamedTuple):
    name: str
    kind: str  # an OGR geometry type
    geometry: np.ndarray  # in the survey's metres
    table: pa.Table  # its first column names the feature

    def named(self, name: str) -> "Layer":
        return self._replace(table=self.table.set_column(0, self.table.field(0), pa.repeat(name, len(self.table))))


def check_destination(path: Path, suffixes: Collection[str], crs: str | None = None) -> str:
    """Refuses before any long work is done. Returns the extension."""
    suffix = path.suffix.lower()
    if suffix not in suffixes:
        raise UserError(f"cannot tell what to write to {path}: its name must end in {', '.join(suffixes)}")
    if not path.parent.is_dir():
        raise UserError(f"cannot write {path}: there is no folder {path.parent}")
    if suffix in (".geojson", ".gpx"):
        require_crs(crs, f"a {suffix} file", "write .gpkg or .csv, which keep the survey's metres")
    return suffix


@contextmanager
def replacing(path: Path) -> Iterator[Path]:
    """A scratch path whose file takes the place of `path` once it is complete, or of the file that a link names."""
    target = Path(os.path.realpath(path))
    try:
        with tempfile.TemporaryDirectory(prefix=".icestake-", dir=target.parent) as folder:
            scratch = Path(folder) / f"out{path.suffix.lower()}"
            yield scratch
            for journal in (Path(f"{target}-{suffix}") for suffix in ("wal", "journal")):
                if journal.exists():  # SQLite would lay its pages, even later ones, over the new file
                    raise UserError(
                        f"{path} has a {journal.name} beside it, so another program has it open or has crashed; "
                        "close it there (or open and close it), or choose another --out"
                    )
            put_in_place(scratch, target)
    except (OSError, sqlite3.Error, pyogrio.errors.DataSourceError, pyogrio.errors.DataLayerError) as error:
        raise UserError(f"cannot write {path}: {getattr(error, 'strerror', None) or error}") from error


def write_table(path: Path, table: pa.Table) -> None:
    """As CSV."""
    with replacing(path) as scratch:
        refuse_others_work(path, {"": table.column_names})
        write_csv(table, scratch)


def write_layers(
    path: Path, layers: Sequence[Layer], crs: str | None, box: Box, styles: Mapping[str, str] = {}
) -> None:
    """A CSV file takes the first layer's table alone. Only a GeoPackage takes `styles`, in QML by layer."""
    suffix = check_destination(path, SUFFIXES, crs)
    if suffix == ".csv":
        return write_table(path, layers[0].table)
    with replacing(path) as scratch:
        refuse_others_work(path, {layer.name: layer.table.column_names for layer in layers})
        if suffix == ".gpkg":
            for layer in layers:
                _write_ogr(scratch, layer, "GPKG", crs, {"DESCRIPTION": description_of(layer.table.column_names)})
            add_styles(scratch, styles, path)
        elif suffix == ".geojson" and crs is not None:
            merged = _merged(layers, crs, box)
            options = {"COORDINATE_PRECISION": "8", "DESCRIPTION": description_of(merged.table.column_names)}
            _write_ogr(scratch, merged, "GeoJSON", None, options)
        elif crs is not None:
            _write_gpx(scratch, layers, crs, box)


def _write_ogr(path: Path, layer: Layer, driver: str, crs: str | None, options: dict[str, str]) -> None:
    table = layer.table.append_column("geom", pa.array(shapely.to_wkb(layer.geometry), pa.binary()))
    with catch_warnings():
        filterwarnings("ignore", "'crs' was not provided")
        pyogrio.write_arrow(
            table,
            path,
            layer=layer.name,
            driver=driver,
            geometry_name="geom",
            geometry_type=layer.kind,
            crs=crs,
            layer_options=options,
        )


def _merged(layers: Sequence[Layer], crs: str, box: Box) -> Layer:
    """GeoJSON holds one layer, so each feature says which it came from."""
    tables = [layer.table.add_column(0, "layer", pa.repeat(layer.name, len(layer.table))) for layer in layers]
    geometry = on_globe(np.concatenate([layer.geometry for layer in layers]), crs, box)
    return Layer(GEOJSON_NAME, "Unknown", geometry, pa.concat_tables(tables, promote_options="default"))


def _write_gpx(path: Path, layers: Sequence[Layer], crs: str, box: Box) -> None:
    """Points become waypoints. GPX has no polygons, so they become closed tracks, like lines."""
    root = ElementTree.Element("gpx", version="1.1", creator="icestake", xmlns="http://www.topografix.com/GPX/1/1")
    taken = Counter[str]()
    for layer in sorted(layers, key=lambda each: (each.kind != "Point", each.kind == "Polygon")):
        for row, shape in zip(
            layer.table.to_pylist(), to_degrees(densified(layer.geometry, _STRAIGHT_M), crs, box), strict=True
        ):
            if layer.kind == "Point":
                _describe(ElementTree.SubElement(root, "wpt", _place(shape.x, shape.y)), row, layer.name)
                continue
            key, name = next(iter(row.items()))
            taken[name] += 1  # a receiver lists tracks by name, and may keep only one of each
            row[key] = f"{name} border {taken[name]}" if taken[name] > 1 and layer.kind == "Polygon" else name
            if layer.name == "route":  # some handhelds navigate only routes, and others only tracks
                route = _describe(ElementTree.SubElement(root, "rte"), row, layer.name)
                for corner in shape.coords:
                    ElementTree.SubElement(route, "rtept", _place(*corner))
            track = _describe(ElementTree.SubElement(root, "trk"), row, layer.name)
            for line in shapely.get_rings(shape) if layer.kind == "Polygon" else [shape]:
                segment = ElementTree.SubElement(track, "trkseg")
                for corner in line.coords:
                    ElementTree.SubElement(segment, "trkpt", _place(*corner))
    ElementTree.indent(root, " ")
    ElementTree.ElementTree(root).write(path, encoding="utf-8", xml_declaration=True)


def _place(longitude: float, latitude: float) -> dict[str, str]:
    return {"lat": f"{latitude:.8f}", "lon": f"{longitude:.8f}"}


def _describe(element: ElementTree.Element, row: dict[str, object], kind: str) -> ElementTree.Element:
    (_, name), *facts = row.items()
    texts = {
        "name": str(name),
        "desc": ", ".join(str(value) if key == "note" else f"{key} {value}" for key, value in facts),
        "type": kind,
    }
    for tag, text in texts.items():
        ElementTree.SubElement(element, tag).text = _NOT_IN_XML.sub("\ufffd", text)
    return element
