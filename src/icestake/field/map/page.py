"""Packs frames into one HTML file that needs no network."""

import base64
import html
import json
import time
import zlib
from collections.abc import Sequence
from datetime import datetime
from importlib import resources
from itertools import repeat
from pathlib import Path
from string import Template
from typing import Any

import numpy as np
import shapely

from icestake.field.briefing import possible_gaps
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.export import crevasse_facts, unmeasured_text
from icestake.field.gis.coordinates import to_degrees
from icestake.field.gis.formats import replacing
from icestake.field.ground import KINDS, Ground, Hazard, Inspection
from icestake.field.handheld_map import CAUTION, Stamp, Word
from icestake.field.links.reading_age import NEAR, link_ages_s
from icestake.field.map.frames import COLOURS, LARGEST_DRAWN_M, Frame, ground_bounds, view_bounds
from icestake.field.routing.route import MARGIN_M, longest_step_m, walkable_ground
from icestake.field.shapes import polygons_of
from icestake.field.survey import STATES, Moment
from icestake.times import when_text

_STEP_M = 0.05  # of positions and axes
_ZONE_STEP_M = 0.25
_LIMIT = 2**50  # sums of the packed numbers stay exact in JavaScript
_SCRIPTS = ("data.js", "way.js", "draw.js", "panels.js", "route.js", "watch.js", "controls.js")
_FINE_STEP_M = 0.01  # of the shapes that routes follow
_SHARED_LINKS = 1 / 3  # of those across a crevasse, for one of another id in the next frame to be the same
_GLOBE_TERMS = 6  # on each axis


def write_page(
    path: Path, frames: list[Frame], truth: np.ndarray | None, show_truth: bool, every_s: float | None = None
) -> None:
    """With `every_s` the file is to be written again so often, and the page reloads itself."""
    survey = frames[0].moment.survey
    origin, has_no_news = np.array(survey.box[:2]), survey.has_stopped or survey.behind_s
    about = {
        "ids": survey.record.names,
        "gps": np.flatnonzero(survey.gps).tolist(),
        "showTruth": show_truth,
        "watch": _watch(every_s, (survey.runs[0] / "estimates").stat().st_mtime if has_no_news else None),
        "caution": frames[-1].moment.caution(frames[-1].crevasses),
        "seenAt": {each.name: survey.when(each.t_s) for each in frames[-1].moment.seen},
        "silentWithin": survey.range_m / 2,
        "linksWithin": NEAR * survey.range_m,
        "frames": [_about_frame(frame) for frame in frames],
        "crevasses": _crevasses(frames, origin),
    }
    columns = _stake_columns(frames, origin, truth) | _lobe_columns(frames) | _link_columns(frames[-1].moment)
    gaps = [shapely.MultiPolygon(possible_gaps(each.ground, survey.range_m)).simplify(1) for each in frames]
    columns |= _ring_columns("gap", gaps, origin, _ZONE_STEP_M)
    view = view_bounds([frame.moment for frame in frames])
    _write(path, survey.name, [frame.ground for frame in frames], view, about, columns, survey.start)


def write_ground_page(
    path: Path,
    ground: Ground,
    name: str,
    summary: str,
    at: tuple[float, float],
    words: Sequence[Word] = (),
    every_s: float | None = None,
    stamp: Stamp | None = None,
    start: datetime | None = None,
) -> None:
    """A handheld's map, which has zones and hazards but no stakes. `words` say how long its clear ground lasts.

    The page is as old as the map's `stamp`, however lately it was drawn.
    """
    frame = {"t": ground.t_s, "time": when_text(ground.t_s, start), "summary": summary}
    origin = np.array(ground.box[:2])
    words = sorted((word for word in words if word.until_s > ground.t_s), key=lambda word: word.until_s)
    about: dict[str, Any]
    about = {"ids": [], "gps": [], "frames": [frame], "crevasses": [[]], "handheld": (at - origin).tolist()}
    about |= {"caution": CAUTION, "wordsUntil": [when_text(word.until_s, start) for word in words]}
    about["watch"] = _watch(max(every_s, stamp.every_s), stamp.unix_s) if every_s and stamp else _watch(every_s)
    columns = _ring_columns("word", [word.area for word in words], origin, _FINE_STEP_M)
    columns |= _ring_columns("gap", [None], origin, _ZONE_STEP_M)
    _write(path, name, [ground], ground_bounds(ground, at), about, columns | {"lobes": (np.empty(0), 1, 0)}, start)


def _watch(every_s: float | None, written_s: float | None = None) -> dict[str, float] | None:
    return {"written": time.time() if written_s is None else written_s, "every": every_s} if every_s else None


def _write(
    path: Path,
    name: str,
    grounds: list[Ground],
    view: Sequence[float],
    about: dict[str, Any],
    columns: "_Columns",
    start: datetime | None,
) -> None:
    newest = grounds[-1]
    origin = np.array(newest.box[:2])
    walkable = shapely.orient_polygons(walkable_ground(newest))
    columns |= _ring_columns("clear", [ground.clear for ground in grounds], origin, _ZONE_STEP_M)
    columns |= _ring_columns("walkable", list(walkable), origin, _FINE_STEP_M)
    columns |= _ring_columns("firm", [newest.clear.buffer(-_FINE_STEP_M, join_style="mitre")], origin, _FINE_STEP_M)
    columns |= _ring_columns("hazard", [hazard.area for hazard in newest.hazards], origin, _FINE_STEP_M)
    vanished = [shapely.union_all([hazard.area for hazard in ground.of_kind("vanished")]) for ground in grounds]
    columns |= _ring_columns("vanished", vanished, origin, _ZONE_STEP_M)
    seen = [each.area for ground in grounds for each in ground.of_kind("hazard")]
    columns |= _ring_columns("seen", seen, origin, _ZONE_STEP_M)
    inspected = [each.area for ground in grounds for each in ground.found_sound]
    columns |= _ring_columns("inspected", inspected, origin, _FINE_STEP_M)
    columns |= _ring_columns("outline", [newest.outline], origin, _ZONE_STEP_M)
    packed = {name: _pack(*column) for name, column in columns.items()}
    about |= {
        "origin": origin.tolist(),
        "crs": newest.crs,
        "view": (np.array(view) - np.tile(origin, 2)).tolist(),
        "globe": _globe(newest) if newest.crs else None,
        "mapScale": newest.map_scale,
        "margin": MARGIN_M,
        "longestStep": longest_step_m(),
        "hazards": [{"kind": kind, "what": KINDS[kind], "name": name} for kind, name, _ in newest.hazards],
        "inspections": [[_about_inspection(each, ground, start) for each in ground.inspected] for ground in grounds],
        "sightings": [[_about_sighting(each, origin) for each in ground.of_kind("hazard")] for ground in grounds],
        "states": STATES,
        "colours": COLOURS,
        "largestDrawn": LARGEST_DRAWN_M,
        "columns": {name: layout for name, (layout, _) in packed.items()},
    }
    header = json.dumps(about, separators=(",", ":")).encode()
    # Ids reach the page only inside this base64, so they can never be read as markup.
    blob = b"".join([len(header).to_bytes(4, "little"), header, *(content for _, content in packed.values())])
    files = resources.files(__package__)
    page = Template((files / "page.html").read_text(encoding="utf-8")).substitute(
        name=html.escape(name),
        colours="".join(f"--{name}:{colour};" for name, colour in COLOURS.items()),
        style=(files / "page.css").read_text(encoding="utf-8"),
        script="\n".join((files / name).read_text(encoding="utf-8") for name in _SCRIPTS),
        data=base64.b64encode(zlib.compress(blob, 5)).decode(),
    )
    with replacing(path) as scratch:
        scratch.write_text(page, encoding="utf-8")


_Columns = dict[str, tuple[np.ndarray, float, int]]  # values, their step, and how far back their predictor lies


def _pack(values: np.ndarray, step: float, lag: int) -> tuple[dict[str, float], bytes]:
    """Whole steps, less the value `lag` before, zigzagged and split into byte planes so that they compress."""
    whole = np.clip(np.nan_to_num(values.ravel() / step), -_LIMIT, _LIMIT).round().astype(np.int64)
    if lag:
        whole[lag:] -= whole[:-lag].copy()
    zigzag = ((whole << 1) ^ (whole >> 63)).astype("<u8")
    planes = (int(zigzag.max(initial=0)).bit_length() + 7) // 8
    content = zigzag.view(np.uint8).reshape(-1, 8)[:, :planes].T.tobytes()
    return {"count": len(whole), "planes": planes, "step": step, "lag": lag}, content


def _stake_columns(frames: list[Frame], origin: np.ndarray, truth: np.ndarray | None) -> _Columns:
    """A value for every stake in every frame. State 0 is a stake without an estimate."""
    count = len(frames[0].moment.survey.record.names)
    steps = {"state": 1, "x": _STEP_M, "y": _STEP_M, "epoch": 1, "age": 1, "lobes": 1}
    tables = {name: np.zeros((len(frames), count)) for name in steps}
    for at, (moment, *_) in enumerate(frames):
        stakes = moment.stakes
        x, y = stakes.x - origin[0], stakes.y - origin[1]
        for table, values in zip(
            tables.values(), (moment.states + 1, x, y, stakes.epoch, stakes.age_s, stakes.lobes), strict=True
        ):
            table[at, stakes.stake] = values
    columns: _Columns = {name: (tables[name], step, 0 if name == "age" else count) for name, step in steps.items()}
    if truth is not None:
        local = np.pad(truth - origin, ((0, 0), (0, count - truth.shape[1]), (0, 0)))
        columns |= {"trueX": (local[..., 0], _STEP_M, count), "trueY": (local[..., 1], _STEP_M, count)}
    return columns


def _lobe_columns(frames: list[Frame]) -> _Columns:
    """Ellipses in the order of their stakes, placed from the stake's point. Axes are rounded up."""
    parts = []
    for moment, *_ in frames:
        stakes = moment.stakes
        parts.append(stakes.ellipses - np.pad(np.column_stack([stakes.x, stakes.y])[stakes.owner], ((0, 0), (0, 3))))
    dx, dy, a, b, theta = np.vstack(parts).T
    turn_step = np.pi / 3600
    # A small ellipse needs its angle only roughly, and the zeros that this leaves compress away.
    theta = np.where(
        np.maximum(a, b) <= 5, np.round(theta % np.pi / (128 * turn_step)) * 128 * turn_step, theta % np.pi
    )
    lengths = {"lobeX": dx, "lobeY": dy, "lobeA": a + 0.499 * _STEP_M, "lobeB": b + 0.499 * _STEP_M}
    return {name: (values, _STEP_M, 0) for name, values in lengths.items()} | {"lobeTheta": (theta, turn_step, 0)}


def _link_columns(moment: Moment) -> _Columns:
    """For the age of the readings along a route. Ages are rounded up to minutes, as the command gives them."""
    links = moment.survey.links
    ages_s = link_ages_s(links, moment.places, moment.t_s, moment.survey.range_m)
    live = np.isfinite(ages_s)
    ends = {"linkA": (links.a[live], 1, 1), "linkB": (links.b[live], 1, 1)}
    return {**ends, "linkAge": (60 * np.ceil(ages_s[live] / 60), 60, 0)}


def _ring_columns(name: str, shapes: list[shapely.Geometry | None], origin: np.ndarray, step_m: float) -> _Columns:
    rings = [shapely.get_rings(shapely.get_parts(shape)) for shape in shapes]
    every = np.concatenate([np.empty(0, object), *rings])
    x, y = (shapely.get_coordinates(every) - origin).T
    return {
        f"{name}Counts": (np.array([len(own) for own in rings]), 1, 0),
        f"{name}Corners": (shapely.get_num_coordinates(every), 1, 0),
        f"{name}X": (x, step_m, 1),
        f"{name}Y": (y, step_m, 1),
    }


def _globe(ground: Ground) -> dict[str, Any]:
    """The vertical as a polynomial over the survey's box. Unlike longitude it is smooth at poles and at 180 degrees."""
    corner, size = np.array(ground.box[:2]), np.subtract(ground.box[2:], ground.box[:2])
    shares = np.mgrid[0:1:15j, 0:1:15j].reshape(2, -1)
    places = to_degrees(shapely.points(corner + size * shares.T), str(ground.crs), ground.box)
    lon, lat = np.radians(shapely.get_coordinates(places)).T
    vertical = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    terms = np.polynomial.polynomial.polyvander2d(shares[0], shares[1], [_GLOBE_TERMS - 1] * 2)
    return {"size": size.tolist(), "axes": np.linalg.lstsq(terms, vertical)[0].T.reshape(3, -1, _GLOBE_TERMS).tolist()}


def _about_frame(frame: Frame) -> dict[str, Any]:
    moment, ground, crevasses = frame
    return {
        "t": moment.t_s,
        "time": moment.survey.when(moment.t_s),
        "round": int(np.ceil(moment.t_s / moment.survey.round_s)),
        "carried": moment.t_s > moment.survey.latest_s,
        "usable": int(moment.usable.sum()),
        "unpublished": len(moment.unpublished),
        "unplaced": ground.unplaced,
        "planted": moment.planted,
        "crevasseCount": moment.crevasse_count(crevasses),
        "clearKm2": ground.clear_km2,
    }


def _about_sighting(hazard: Hazard, origin: np.ndarray) -> dict[str, Any]:
    name, _, note = hazard.name.partition(": ")
    return {"name": name, "note": note, "at": (hazard.area.representative_point().coords[0] - origin).tolist()}


def _about_inspection(inspection: Inspection, ground: Ground, start: datetime | None) -> dict[str, Any]:
    times = {"at": when_text(inspection.t_s, start), "until": when_text(inspection.until_s, start)}
    return {"name": inspection.name, "note": inspection.note, "age": ground.t_s - inspection.t_s, **times}


def _corners(shape: shapely.Geometry, origin: np.ndarray) -> list[list[float]]:
    return (shapely.get_coordinates(shape) - origin).round(1).tolist()


def _crevasses(frames: list[Frame], origin: np.ndarray) -> list[list[dict[str, Any]]]:
    survey = frames[0].moment.survey

    def about(crevasse: Crevasse, key: str, ground: Ground) -> dict[str, Any]:
        return crevasse_facts(crevasse, survey) | {
            "opened_by": ground.opened_by(crevasse.hazard) * (crevasse.state != "closed"),
            "unmeasured": unmeasured_text(crevasse.unmeasured_s),
            "key": key,
            "first_seen": survey.when(crevasse.first_seen_s),
            "line": _corners(crevasse.line, origin),
            "strips": [
                _corners(strip.exterior, origin) for strip in polygons_of(crevasse.hazard) if crevasse.state != "closed"
            ],
        }

    keyed = zip(frames, _keys([frame.crevasses for frame in frames]), strict=True)
    return [list(map(about, frame.crevasses, keys, repeat(frame.ground))) for frame, keys in keyed]


def _keys(listed: list[list[Crevasse]]) -> list[list[str]]:
    """What the page follows each by from frame to frame: its last id, since a new crevasse's changes."""
    later: dict[str, tuple[str, np.ndarray]] = {}  # each one's key and links, by its id in the next frame
    keys = []
    for crevasses in reversed(listed):
        kept = {each.id for each in crevasses}
        renamed = {key: links for name, (key, links) in later.items() if name not in kept}
        now = {}
        for each in crevasses:
            shared = {key: np.isin(each.links, links).mean() for key, links in renamed.items()}
            heir = max((key for key in shared if shared[key] >= _SHARED_LINKS), key=shared.__getitem__, default=each.id)
            now[each.id] = later[each.id][0] if each.id in later else heir, each.links
            renamed.pop(now[each.id][0], None)
        later = now
        keys.append([key for key, _ in now.values()])
    return keys[::-1]
