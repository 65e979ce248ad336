"""A glacier's outline, read from any vector file and put into a CRS in which map metres are ground metres."""

import math
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyproj
import shapely
from pyproj import CRS, Transformer

from icestake.errors import UserError
from icestake.field.gis.archives import vector_files
from icestake.field.gis.sides import moved_polygon
from icestake.field.gis.vectors import read_layers, refuse_unread_attributes
from icestake.field.shapes import polygons_of
from icestake.world.datum import between
from icestake.world.map_scale import TRUE_TO_SCALE, grid_scales, utm_zone

ALL = "all"
MAX_EXTENT_M = 500_000.0
NOT_ICE = {"intrnl_rock", "pro_lake", "supra_lake"}  # as GLIMS calls them
NOT_ICE |= {"rock", "internal_rock", "rock_outcrop", "bedrock", "nunatak", "lake"}
DEBRIS = {"debris_cov", "debris"}
ICE = {"ice", "glacier", "glac_bound"}
_HINTS = re.compile(
    r"(?<![a-z])(rock(s|y|face|wall)?|bedrock|outcrops?|nunataks?|lakes?|ponds?|tarns?|water|moraines?)(?![a-z])"
    r"|(?<![a-z])(scree|talus)(?![a-z])"
)
_NAMED_ICE = re.compile(
    r"(?!rock_glacier$|.*_(of|at|on|by|near|below)_).*(glacier|ice_?field|ice_cap)$"
)  # as in "Lake Glacier"
_OF_SNOUT = re.compile("term|front|snout", re.IGNORECASE)  # attributes that say what a glacier ends in
_OF_KIND = re.compile("(line_|feature_?|surface_?)?(type|kind|class)|surface|natural", re.IGNORECASE)
_INVENTORY_ID = re.compile(r"rgi\d.*\d|g\d{6}e\d{5}[ns]")  # of the Randolph Glacier Inventory, and of GLIMS
_BLANK = {"", "none", "nan"}
_SAY_WHICH = 'Give it an attribute "type" that is just "lake", "rock" or "ice", or remove it'
_CHOOSE = "`plan` also takes --ice ATTRIBUTE=VALUE or --ice all"
_NEARLY = 0.99
_LOOP_GAP = 0.35  # of its length: the most between the ends of a line that goes round something
_POLYGON = 3  # shapely's type id


@dataclass(frozen=True)
class Outline:
    ice: shapely.Geometry  # in `crs`
    crs: CRS
    source_crs: CRS  # the file's own


class _Layer(NamedTuple):
    name: str
    shapes: np.ndarray
    fields: dict[str, np.ndarray]
    crs: str | None

    def areas(self) -> tuple[np.ndarray, np.ndarray]:
        """The polygons, and the feature of each."""
        members, feature = shapely.get_parts(self.shapes, return_index=True)
        parts, member = shapely.get_parts(members, return_index=True)
        is_area = (shapely.get_type_id(parts) == _POLYGON) & ~shapely.is_empty(parts)
        return parts[is_area], feature[member][is_area]

    def words(self, row: int) -> set[str]:
        return {_word(field[row]) for name, field in self.fields.items() if not _OF_SNOUT.match(name)}

    def kinds(self) -> list[np.ndarray]:
        """The attributes that say what each feature is."""
        return [field for name, field in self.fields.items() if _OF_KIND.fullmatch(name)]


def read_outline(path: Path | str, crs: str | None = None, choice: Sequence[str] | None = None) -> Outline:
    """All the ice in the file, as one shape. `crs` stands in for the CRS that the file states.

    `choice` says which features are ice, each as ATTRIBUTE=VALUE, or is `all`. If it is empty, the file must say.
    If it is None, as for the outline of a run that has begun, features that no attribute tells apart are all ice.
    """
    polygons, kinds, features, stated = _read_polygons(path, choice or ())
    if not (name := crs or stated):
        raise UserError(f"{path}: the file states no coordinate system; name it with --crs, such as --crs EPSG:32632")
    try:
        source = CRS.from_user_input(name).to_2d()
        corners = shapely.get_coordinates(polygons)
        lon, lat = Transformer.from_crs(source, 4326, always_xy=True).transform(*corners.T)
    except pyproj.exceptions.ProjError as error:
        raise UserError(f"{path}: {name!r} is not a known coordinate system on the Earth") from error
    if not (np.all(np.abs(lat) <= 90) and np.all(np.abs(lon) <= 360)):
        raise UserError(f"{path}: the coordinates are not valid in {source.name}; name the right system with --crs")
    middle = (float(np.degrees(np.angle(np.exp(1j * np.radians(lon)).mean()))), float(lat.mean()))
    target = source if _true_to_scale(source, corners.mean(axis=0)) else CRS(utm_zone(*middle))
    there = Transformer.from_crs(4326, target, always_xy=True).transform(*middle)
    move = between(source, target, (*there, *there), path)[0]
    x0, y0, x1, y1 = shapely.total_bounds(shapely.transform(polygons, move, interleaved=False))
    if not max(x1 - x0, y1 - y0) <= MAX_EXTENT_M:
        raise UserError(
            f"{path}: read as {source.name}, the outline spans more than {MAX_EXTENT_M / 1000:.0f} km; "
            "keep one glacier in the file, or name the right system with --crs"
        )
    moved = (moved_polygon(each, move, source.is_geographic) for each in polygons)
    mended = np.array([_mended(each, kind == "rock") for each, kind in zip(moved, kinds, strict=True)], object)
    ice = _ice(path, mended, kinds, features, ALL in (choice or ()))
    if choice is not None and len(unmarked := np.unique(features[kinds == "unmarked"])) > 1:
        first, second = unmarked[:2] + 1
        raise UserError(
            f"{path}: nothing shows that features {first} and {second} are both ice; give each a type. {_CHOOSE}"
        )
    return Outline(ice, target, source)


def _mended(polygon: shapely.Geometry, is_rock: bool) -> shapely.Geometry:
    """What a ring goes round twice is drawn as a hole, so it is never ice."""
    filled = shapely.make_valid(polygon, method="structure", keep_collapsed=False)
    if is_rock or polygon.is_valid:
        return filled
    return shapely.union_all(polygons_of(filled & shapely.make_valid(polygon, method="linework").buffer(0)))


def _read_polygons(path: Path | str, choice: Sequence[str]) -> tuple[np.ndarray, np.ndarray, np.ndarray, str | None]:
    """The polygons, what the attributes of each call it, the feature of each, and the file's CRS."""
    with vector_files(Path(path)) as files:
        layers = [layer for file in files for layer in _read_layers(file)]
    outlines = [layer for layer in layers if layer.areas()[0].size]
    if not outlines:
        raise UserError(f"{path}: there is no polygon in the file; an outline must enclose an area")
    if len(outlines) > 1:
        names = ", ".join(layer.name for layer in outlines)
        raise UserError(f"{path}: there are several polygon layers ({names}); keep only the outline")
    (layer,) = outlines
    for each in layers:
        _refuse_rock_without_area(path, each, is_outline=each is layer)
    polygons, rows = layer.areas()
    return polygons, np.array(_kinds(path, layer, choice))[rows], rows, layer.crs


def _read_layers(path: Path) -> list[_Layer]:
    read, layers = read_layers(path), []
    if sum(layer.is_drawn.sum() for layer in read) > 1:
        refuse_unread_attributes(read)
    for layer in read:
        if (shapely.get_dimensions(layer.shapes) == 2).any():
            empty = np.flatnonzero(shapely.is_empty(layer.shapes) & layer.is_drawn)
            layer.refuse(empty, "has no geometry; mend or remove it")
        fields = {name: column[layer.is_drawn] for name, column in layer.attributes().items()}
        layers.append(_Layer(layer.name, layer.shapes[layer.is_drawn], fields, layer.crs))
    return layers


def _refuse_rock_without_area(path: Path | str, layer: _Layer, is_outline: bool) -> None:
    """A line may be meant to go round it, and a loop needs only a hint. Other layers' points are places of interest."""
    for row in np.setdiff1d(np.arange(len(layer.shapes)), layer.areas()[1]).tolist():
        words = layer.words(row) | (set() if is_outline else {_word(layer.name)})
        length, corners = shapely.length(layer.shapes[row]), shapely.get_coordinates(layer.shapes[row])
        is_loop = length > 0 and math.dist(corners[0], corners[-1]) < _LOOP_GAP * length
        if marks := sorted(words & NOT_ICE) * bool(is_outline or length > 0) or _hints(words) * bool(is_loop):
            where = "" if is_outline else f" of the layer {layer.name!r}"
            raise UserError(
                f"{path}: feature {row + 1}{where} is marked {marks[0].replace('_', ' ')!r}, but is no polygon; "
                "make it one or remove it"
            )


def _kinds(path: Path | str, layer: _Layer, choice: Sequence[str]) -> list[str]:
    """For each feature: ice, rock, debris, listed in an inventory, unmarked, aside, or words of doubt in quotes.

    One that is set aside neither adds ice nor takes any away.
    """
    words = [layer.words(row) for row in range(len(layer.shapes))]
    is_chosen = _chosen(path, layer, choice)
    rows = np.unique(layer.areas()[1]).tolist()
    kinds = ["unmarked"] * len(words)
    for row in rows:
        says_ice = any(_word(field[row]) in ICE for field in layer.kinds())
        if words[row] & NOT_ICE or (choice and not is_chosen[row]):
            kinds[row] = "rock"
        elif words[row] & DEBRIS:
            kinds[row] = "debris" if choice else "aside"
        elif choice or says_ice:
            kinds[row] = "ice"
    rows = [row for row in rows if kinds[row] in ("ice", "unmarked")]
    varying = {name: field for name, field in layer.fields.items() if len({*map(_word, field[rows])}) > 1}
    uses = Counter(word for row in rows for word in words[row])
    for row in rows if len(words) > 1 and not choice else ():
        cells = {name: field[row] for name, field in varying.items()}
        labels = {name: cell for name, cell in cells.items() if _OF_KIND.fullmatch(name) and _word(cell) not in ICE}
        hints = _hints(words[row]) if kinds[row] == "unmarked" else []
        has_id = any(uses[word] == 1 and _INVENTORY_ID.fullmatch(word) for word in words[row])  # rock may share one
        if kinds[row] == "unmarked" and not has_id:
            labels |= {name: cell for name, cell in cells.items() if _is_label(name, cell)}
        if doubts := [word.replace("_", " ") for word in hints] or [f"{key} = {cell}" for key, cell in labels.items()]:
            kinds[row] = repr(", ".join(doubts[:3]))
        elif kinds[row] == "unmarked" and any(map(_INVENTORY_ID.fullmatch, words[row])):
            kinds[row] = "listed"
    return kinds


def _is_label(name: str, value: object) -> bool:
    """A blank says nothing, nor does a flag such as `rock = 0`."""
    return _word(value) not in _BLANK and not (_word(name) in NOT_ICE and not value)


def _chosen(path: Path | str, layer: _Layer, choice: Sequence[str]) -> np.ndarray:
    is_chosen = np.full(len(layer.shapes), ALL in choice)
    for each in (each for each in choice if each != ALL):
        name, _, value = (part.strip() for part in each.partition("="))
        if name not in layer.fields:
            names = ", ".join(layer.fields) or "none"
            raise UserError(f"{path}: --ice {each}: give {ALL}, or ATTRIBUTE=VALUE. The attributes are: {names}")
        wanted = _word(value)  # whole numbers are read as floats if any is missing
        if not any(matches := [_word(cell) in (wanted, f"{wanted}.0") for cell in layer.fields[name]]):
            raise UserError(f"{path}: --ice {each}: no feature has that value")
        is_chosen |= matches
    return is_chosen


def _hints(words: set[str]) -> list[str]:
    return sorted(word for word in words if _HINTS.search(word) and not _NAMED_ICE.match(word))


def _word(value: object) -> str:
    return re.sub(r" |(?<=[a-z])(?=[A-Z])", "_", str(value).strip()).lower()


def _ice(
    path: Path | str, polygons: np.ndarray, kinds: np.ndarray, features: np.ndarray, may_overlap: bool
) -> shapely.Geometry:
    """The union of the ice, less the rock. Land-cover layers draw rock twice: as a hole, and as a polygon in it."""
    ice = np.flatnonzero(~np.isin(kinds, ("rock", "debris", "aside")))
    for row, _ in _inside(polygons, ice, polygons[ice], smaller=True):
        raise UserError(
            f"{path}: polygon {row + 1}, of {polygons[row].area:,.0f} m2, lies inside another. "
            'If it is rock, make it a hole or give it an attribute "type" that is "rock"; if it is ice, remove it'
        )
    holes = [(row, hole) for row in ice for hole in _holes(polygons[row])]
    for row, hole in _inside(polygons, ice[kinds[ice] != "ice"], np.array([h for _, h in holes], object)):
        if features[row] != features[holes[hole][0]]:
            raise UserError(
                f"{path}: feature {features[row] + 1} lies in a hole of another, so it may not be ice. {_SAY_WHICH}"
            )
    if len(doubted := ice[~np.isin(kinds[ice], ("ice", "listed", "unmarked"))]):
        row = doubted[shapely.area(polygons[doubted]).argmin()]
        raise UserError(
            f"{path}: feature {features[row] + 1} is called {kinds[row]}, so it may not be ice. {_SAY_WHICH}; {_CHOOSE}"
        )
    _refuse_overlaps(path, polygons[ice], features[ice], may_overlap)
    whole = shapely.union_all(polygons[~np.isin(kinds, ("rock", "aside"))])
    whole -= shapely.union_all(polygons[kinds == "rock"])
    if not whole.area:
        raise UserError(f"{path}: there is no polygon of ice in the file; an outline must enclose an area")
    return whole


def _refuse_overlaps(path: Path | str, polygons: np.ndarray, features: np.ndarray, may_overlap: bool) -> None:
    """Two outlines of one glacier disagree on where its ice is. Neighbours may share a sliver."""
    for first, second in shapely.STRtree(polygons).query(polygons, "intersects").T:
        one, other = polygons[first], polygons[second]
        if first >= second or not (shared_m2 := (one & other).area) or one.equals(other):
            continue
        both = f"{path}: features {features[first] + 1} and {features[second] + 1}"
        is_sliver = shared_m2 < (1 - _NEARLY) * min(one.area, other.area)
        if not is_sliver and (_covers_a_hole(one, other) or _covers_a_hole(other, one)):
            raise UserError(f"{both} overlap, and one covers a hole of the other; keep only the present outline")
        if not (is_sliver or may_overlap):
            raise UserError(f"{both} overlap; keep only the present outline, or join them. `plan` also takes --ice all")


def _covers_a_hole(cover: shapely.Geometry, holed: shapely.Geometry) -> bool:
    return any((hole & cover).area > (1 - _NEARLY) * hole.area for hole in _holes(holed))


def _holes(shape: shapely.Geometry) -> list[shapely.Polygon]:
    return [shapely.Polygon(ring) for each in polygons_of(shape) for ring in each.interiors]


def _inside(polygons: np.ndarray, rows: np.ndarray, others: np.ndarray, smaller: bool = False) -> np.ndarray:
    """Pairs of one of these rows and one of the others that holds nearly all of it."""
    inner, outer = shapely.STRtree(others).query(polygons[rows], "intersects")
    pairs = np.column_stack([rows[inner], outer])
    if smaller:
        pairs = pairs[shapely.area(polygons[pairs[:, 0]]) < _NEARLY * shapely.area(others[outer])]
    held, holder = polygons[pairs[:, 0]], others[pairs[:, 1]]
    return pairs[shapely.area(shapely.intersection(held, holder)) > _NEARLY * shapely.area(held)]


def _true_to_scale(crs: CRS, middle: np.ndarray) -> bool:
    """A plan's spacing and ranges are ground distances, so Web Mercator and most polar grids will not do."""
    if not crs.is_projected or crs.axis_info[0].unit_conversion_factor != 1:
        return False
    return bool(np.abs(grid_scales(crs, middle[None]) - 1).max() <= TRUE_TO_SCALE)
