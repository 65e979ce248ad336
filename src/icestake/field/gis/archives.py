"""The vector files in a zip, a KMZ or a folder. GDAL passes over those in subfolders, and those that it cannot open."""

import html
import json
import re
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
_RENAMED = re.compile(r"\.(geojson|kml|gpx)\.(xml|txt)$", re.IGNORECASE)  # as browsers and editors save them
_PARTS = {".shx", ".dbf", ".mid", ".dat", ".map", ".id", ".gdbtable"}  # GDAL would open their main file again
_SIDECARS = {".prj", ".qpj", ".cpg", ".sbn", ".sbx", ".qix", ".fix", ".ind", ".gfs", ".xsd", ".csvt", ".gpkg-shm"}
_SIDECARS |= {".qml", ".qmd", ".qgs", ".qgz", ".sld", ".lyr", ".lyrx"}
_DOCUMENTS = {"", ".txt", ".md", ".rtf", ".pdf", ".doc", ".docx", ".odt", ".htm", ".html", ".xml", ".json", ".ini"}
_DOCUMENTS |= {".png", ".jpg", ".jpeg", ".gif", ".bmp", ".svg", ".heic", ".webp", ".xsl", ".css", ".js", ".dae"}
_LINK, _HREF = re.compile(r"<NetworkLink\b.*?</NetworkLink>", re.DOTALL), re.compile(r"<href>\s*([^<\0]*?)\s*</href>")
_SHAPES_IN_JSON = re.compile(r'"(features|geometry|geometries)"|"coordinates"\s*:\s*\[')


@contextmanager
def vector_files(path: Path, every_member: bool = False) -> Iterator[list[Path]]:
    """Any other file stands for itself. A refusal names a member as a part of its archive.

    With `every_member`, one that is neither read nor known to be a sidecar, a document or a picture is refused.
    """
    with ExitStack() as stack:
        members = _members(path, stack)
        vectors = [each for each in members if _is_vector(each)]
        for each in sorted({*members} - {*vectors}):
            _refuse_unread(each, vectors, every_member)
        yield vectors or [path]


def _members(path: Path, stack: ExitStack) -> list[Path]:
    """Without hidden files, such as the `._NAME` that macOS adds."""
    folder = stack.enter_context(_unpacked(path)) if _is_archive(path) else path
    for stub in folder.rglob(".*.icloud"):
        raise UserError(f"{stub}: stands for a file that is only in iCloud; download it")
    files = [each for each in sorted(folder.rglob("*")) if "/." not in f"/{each.relative_to(folder)}"]
    inner = [member for each in files if _is_archive(each) for member in _members(each, stack)]
    return [each for each in files if not _is_archive(each)] + inner


def _refuse_unread(path: Path, vectors: list[Path], every_member: bool) -> None:
    suffix, stem = path.suffix.lower(), str(path.with_suffix("")).lower()
    is_part = suffix in _PARTS | {".gpkg-wal"} and any(str(each.with_suffix("")).lower() == stem for each in vectors)
    if path.is_symlink() and path.is_dir():
        raise UserError(f"{path}: is a link to a folder, which is not followed; put the files themselves here")
    if is_part or path.is_dir() or path.parent.suffix.lower() == ".gdb" or path.name == "Thumbs.db":
        return
    if suffix == ".shx":
        raise UserError(f"{path}: the .shp file that it belongs to is missing")
    if every_member and suffix not in _SIDECARS | _DOCUMENTS:
        raise UserError(
            f"{path}: no shapes can be read from it; save it as GeoJSON, GeoPackage, Shapefile, KML or GPX, "
            "or take it out if it holds none"
        )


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
        is_renamed = bool(_RENAMED.search(path.name)) and not path.with_suffix("").exists()  # or it is metadata
        return is_renamed or (suffix == ".json" and _may_hold_shapes(path))


def _may_hold_shapes(path: Path) -> bool:
    """Only sound JSON shows that it has none."""
    try:
        return bool(_SHAPES_IN_JSON.search(json.dumps(json.loads(path.read_bytes()))))
    except ValueError:
        return True


def _drop_own_links(folder: Path) -> None:
    """GDAL and Organic Maps write a KML file that links to the archive's others. Each of those is read anyway."""
    files = {each for each in folder.rglob("*") if each.suffix.lower() == ".kml" and each.is_file()}
    for path in files:
        text = path.read_text("utf-8", "surrogateescape")
        for link in _LINK.finditer(text):
            if (href := _HREF.search(link[0])) and (path.parent / html.unescape(href[1])).resolve() in files:
                path.write_text(text := text.replace(link[0], ""), "utf-8", "surrogateescape")


@contextmanager
def _unpacked(path: Path) -> Iterator[Path]:
    with TemporaryDirectory() as folder:
        try:
            with zipfile.ZipFile(path) as archive:
                archive.extractall(folder)
            _drop_own_links(Path(folder).resolve())
        except (zipfile.BadZipFile, OSError, RuntimeError) as error:
            raise UserError(f"{path}: cannot be unpacked ({error})") from error
        try:
            yield Path(folder)
        except UserError as error:
            raise UserError(str(error).replace(folder, str(path))) from error
