"""The vector files in a zip, a KMZ or a folder. GDAL passes over those in subfolders, and those that it cannot open."""

import warnings
import zipfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import pyogrio
from pyogrio.errors import DataSourceError

from icestake.errors import UserError

_ARCHIVES = {".zip", ".kmz"}
_VECTORS = {".shp", ".gpkg", ".geojson", ".geojsonl", ".kml", ".gpx", ".gml", ".fgb", ".tab", ".mif", ".gdb"}
_PARTS = {".shx", ".dbf", ".mid", ".dat", ".map", ".id", ".gdbtable"}  # GDAL would open their main file again


@contextmanager
def vector_files(path: Path) -> Iterator[list[Path]]:
    """Any other file stands for itself. A refusal names a member as a part of its archive."""
    with ExitStack() as stack:
        yield _members(path, stack) or [path]


def _members(path: Path, stack: ExitStack) -> list[Path]:
    """Without hidden files, such as the `._NAME` that macOS adds."""
    folder = stack.enter_context(_unpacked(path)) if _is_archive(path) else path
    files = [each for each in sorted(folder.rglob("*")) if not each.name.startswith(".")]
    inner = [member for each in files if _is_archive(each) for member in _members(each, stack)]
    return [each for each in files if not _is_archive(each) and _is_vector(each)] + inner


def _is_archive(path: Path) -> bool:
    return path.is_file() and path.suffix.lower() in _ARCHIVES


def _is_vector(path: Path) -> bool:
    """By its name, so that a damaged one is refused, or else because GDAL finds shapes in it."""
    if (suffix := path.suffix.lower()) in _VECTORS or suffix in _PARTS or path.is_dir():
        return suffix in _VECTORS
    try:
        with warnings.catch_warnings(action="ignore"):
            return any(kind for _, kind in pyogrio.list_layers(path))
    except DataSourceError:
        return suffix == ".json" and b'"features"' in path.read_bytes()


@contextmanager
def _unpacked(path: Path) -> Iterator[Path]:
    with TemporaryDirectory() as folder:
        try:
            with zipfile.ZipFile(path) as archive:
                archive.extractall(folder)
        except (zipfile.BadZipFile, OSError, RuntimeError) as error:
            raise UserError(f"{path}: cannot be unpacked ({error})") from error
        try:
            yield Path(folder)
        except UserError as error:
            raise UserError(str(error).replace(folder, str(path))) from error
