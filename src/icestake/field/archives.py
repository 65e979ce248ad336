"""The vector files in a zip, a KMZ or a folder. GDAL passes over those in subfolders, and those that it cannot open."""

import zipfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from icestake.errors import UserError

_ARCHIVES = {".zip", ".kmz"}
_VECTORS = {".shp", ".gpkg", ".geojson", ".json", ".kml", ".gpx", ".gml", ".fgb", ".tab", ".mif", ".gdb"}


@contextmanager
def vector_files(path: Path) -> Iterator[list[Path]]:
    """Any other file stands for itself. A refusal names a member as a part of its archive."""
    if not (path.is_file() and path.suffix.lower() in _ARCHIVES):
        yield _members(path) or [path]
        return
    with TemporaryDirectory() as folder:
        try:
            with zipfile.ZipFile(path) as archive:
                archive.extractall(folder)
        except (zipfile.BadZipFile, OSError, RuntimeError) as error:
            raise UserError(f"{path}: cannot be unpacked ({error})") from error
        try:
            yield _members(Path(folder)) or [path]
        except UserError as error:
            raise UserError(str(error).replace(folder, str(path))) from error


def _members(folder: Path) -> list[Path]:
    """Without hidden files, such as the `._NAME` that macOS adds, and JSON that only describes the others."""
    files = [each for each in sorted(folder.rglob("*")) if not each.name.startswith(".")]
    for each in (each for each in files if each.suffix.lower() in _ARCHIVES):
        raise UserError(f"{each} is an archive among other files; unpack it, or give it by itself")
    vectors = [each for each in files if each.suffix.lower() in _VECTORS]
    return [each for each in vectors if each.suffix.lower() != ".json" or b'"coordinates"' in each.read_bytes()]
