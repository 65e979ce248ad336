"""The files beside an outline or a raster that GDAL reads with it: a mask, a CRS or an editor's last commits."""

import sqlite3
import warnings
from contextlib import closing, suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.world.document import read_bytes

_ROLLBACK_JOURNAL = b"\1\1"  # at byte 18 of a database; a reader then needs no right to write beside it


def sidecars(path: Path, name: str, is_raster: bool) -> dict[str, bytes]:
    """By file name, for a copy of `path` that is called `name`. One may take that copy's place."""
    stem, files = Path(name).stem, {}
    for other in _raster_files(path) if is_raster else ():
        if other.parent != path.parent or not other.name.startswith(f"{path.stem}."):
            raise UserError(f"{path} is made of other files, such as {other}; save it as one GeoTIFF")
        files[stem + other.name.removeprefix(path.stem)] = read_bytes(other)
    if Path(f"{path}-wal").exists():
        files[name] = _with_its_log(path)
    return files


def can_be_opened(path: Path) -> bool:
    """By GDAL, as a raster, as shapes or as a table."""
    import pyogrio  # slow to load
    import rasterio

    with warnings.catch_warnings(action="ignore"):
        with suppress(rasterio.errors.RasterioError), rasterio.open(path):
            return True
        with suppress(pyogrio.errors.DataSourceError, pyogrio.errors.DataLayerError):
            return len(pyogrio.list_layers(path)) > 0
    return False


def _raster_files(path: Path) -> list[Path]:
    import rasterio  # slow to load

    with (
        suppress(rasterio.errors.RasterioError),  # a table, or a file that its reader will refuse
        warnings.catch_warnings(action="ignore"),
        rasterio.open(path) as raster,
    ):
        return [Path(each) for each in raster.files[1:] if not each.endswith(".ovr")]
    return []


def _with_its_log(path: Path) -> bytes:
    try:
        with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as database:
            content = database.serialize()
    except sqlite3.Error as error:
        raise UserError(
            f"{path} has edits in {path.name}-wal that cannot be read ({error}); close its editor"
        ) from error
    return content[:18] + _ROLLBACK_JOURNAL + content[20:]
