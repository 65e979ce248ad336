"""Tells an earlier export, which a new one may replace, from a file that holds someone's own work."""

import sqlite3
from collections.abc import Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path

import pyogrio

from icestake.errors import UserError

GEOJSON_NAME, STYLES_TABLE = "icestake", "layer_styles"
_MARKS = {".gpx": 'creator="icestake"', ".geojson": f'"name": "{GEOJSON_NAME}"'}
_OPTIONAL = {"fid", "geom", "lon", "lat", "longitude", "latitude"}  # columns that the format or the survey's CRS adds
_OF_FORMAT = [
    f"gpkg_{name}"
    for name in ("contents", "ogr_contents", "spatial_ref_sys", "geometry_columns", "extensions", "metadata_reference")
]
_HEAD_BYTES = 4096


def description_of(columns: Iterable[str]) -> str:
    """Of a GeoPackage's layer. It no longer fits once someone has added a column."""
    return f"From icestake: {', '.join(_essential(columns))}"


def refuse_others_work(path: Path, layers: Mapping[str, Sequence[str]]) -> None:
    """`layers` has the columns of each that is to be written."""
    if not (path.is_file() and path.stat().st_size):
        return
    with path.open("rb") as file:
        head, suffix = file.read(_HEAD_BYTES).decode("utf-8-sig", "replace"), path.suffix.lower()
    if suffix == ".gpkg":
        if head.startswith("SQLite") and (others := ", ".join(map(repr, _other_layers(path, layers)))):
            raise UserError(
                f"{path} has layers, columns or tables that icestake did not write ({others}); choose another --out"
            )
    elif suffix == ".csv":
        if _essential(head.partition("\n")[0].strip().split(",")) != _essential(next(iter(layers.values()))):
            raise UserError(f"{path} is another kind of table, and would be lost; remove it, or choose another --out")
    elif _MARKS[suffix] not in head:
        raise UserError(f"{path} was not written by icestake, and would be lost; remove it, or choose another --out")
    elif suffix == ".geojson" and (added := ", ".join(map(repr, _other_columns(path, head, layers)))):
        raise UserError(f"{path} has columns that icestake did not write ({added}); choose another --out")


def layers_in(path: Path) -> list[str]:
    """Nothing unless it can be read."""
    with suppress(pyogrio.errors.DataSourceError):
        return [name for name, _ in pyogrio.list_layers(path)]
    return []


def _other_columns(path: Path, head: str, layers: Mapping[str, Sequence[str]]) -> list[str]:
    described = head.partition(description_of(()))[2].partition('"')[0].split(", ")
    ours = {"layer", *described}.union(*layers.values())
    return [name for name in _essential(pyogrio.read_info(path)["fields"]) if name not in ours]


def _other_layers(path: Path, layers: Mapping[str, Sequence[str]]) -> list[str]:
    """From its tables, since a vector reader lists neither rasters nor what other programs keep there."""
    others, ours = [], list(_OF_FORMAT)
    try:
        with closing(sqlite3.connect(f"{path.resolve().as_uri()}?immutable=1", uri=True)) as file:
            for name, description in file.execute("SELECT table_name, description FROM gpkg_contents").fetchall():
                held = description_of(row[0] for row in file.execute("SELECT name FROM pragma_table_info(?)", [name]))
                if held != description and not (name in layers and held == description_of(layers[name])):
                    others += [name] * (name != STYLES_TABLE)  # those are carried over
                ours += [name, *(f"rtree_{name}_geom{part}" for part in ("", "_node", "_parent", "_rowid"))]
            for (name,) in file.execute("SELECT name FROM sqlite_master WHERE type IN ('table', 'view')").fetchall():
                if not (name in ours or name.startswith("sqlite_")) and _holds_work(file, name):
                    others.append(name)
    except sqlite3.Error as error:
        raise UserError(f"{path} is no sound GeoPackage ({error}); remove it, or choose another --out") from error
    return others


def _holds_work(file: sqlite3.Connection, table: str) -> bool:
    """Programs that only open a file may leave some of the format's tables empty, and GDAL notes its own facts."""
    if not table.startswith("gpkg_"):
        return True
    not_gdals = " WHERE md_standard_uri != 'http://gdal.org'" * (table == "gpkg_metadata")
    quoted = table.replace('"', '""')
    return file.execute(f'SELECT 1 FROM "{quoted}"{not_gdals}').fetchone() is not None


def _essential(columns: Iterable[str]) -> list[str]:
    return [name for name in columns if name not in _OPTIONAL]
