"""Crews' inspections. Each is one JSON file in RUN/inspections/, which is never changed."""

import hashlib
import json
import logging
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.ground import Inspection
from icestake.field.shapes import densified, polygons_of
from icestake.field.zones.trail import Trail
from icestake.files import listed, make_folder, write_whole
from icestake.stake.ports import DAY_S
from icestake.world.run_folder import INSPECTIONS_FOLDER

log = logging.getLogger(__name__)


def record_inspection(runs: Sequence[Path], t_s: float, until_s: float, note: str, area: shapely.Geometry) -> str:
    """Syncs it into every folder, and returns its name. The same again is the same file."""
    facts = {"t_s": t_s, "until_s": until_s, "note": note, "area": shapely.to_wkt(area, rounding_precision=-1)}
    content = json.dumps(facts, indent=2).encode() + b"\n"
    name = _name_of(content)
    for done, run in enumerate(runs):
        try:
            make_folder(run / INSPECTIONS_FOLDER)
            write_whole(file_of(run, name), content)
        except OSError as error:
            saved = f"; it is recorded in {', '.join(map(str, runs[:done]))}" * bool(done)
            raise UserError(f"cannot record the inspection in {run}: {error.strerror}{saved}") from error
    return name


def file_of(run: Path, name: str) -> Path:
    return run / INSPECTIONS_FOLDER / f"{name}.json"


def read_inspections(runs: Sequence[Path]) -> list[Inspection]:
    """Those of any of the folders, oldest first. One that is damaged lifts no bar, and is named."""
    found = {}
    for path in (path for run in runs for path in listed(run / INSPECTIONS_FOLDER, "*.json")):
        try:
            content = path.read_bytes()
        except OSError as error:
            log.warning("%s cannot be read (%s), so it lifts no bar", path, error.strerror)
            continue
        if _name_of(content) != path.stem:
            log.warning("%s is damaged or was edited, so it lifts no bar; remove it, and record it again", path)
            continue
        facts = json.loads(content)
        area = shapely.from_wkt(facts["area"])
        found[path.stem] = Inspection(path.stem, facts["t_s"], facts["until_s"], facts["note"], area)
    return sorted(found.values(), key=lambda each: (each.t_s, each.name))


def _name_of(content: bytes) -> str:
    """Also the file's checksum."""
    return hashlib.sha256(content).hexdigest()[:12]


def in_force(inspections: Sequence[Inspection], t_s: float) -> list[Inspection]:
    return [each for each in inspections if each.t_s <= t_s < each.until_s]


def ridden_on(inspection: Inspection, trail: Trail) -> Inspection:
    """The crew saw ice, not coordinates. So its area rides with that ice, less any doubt about where that is now."""
    parts = densified(polygons_of(inspection.area), trail.range_m)
    corners = shapely.get_coordinates(parts)
    stop = int(np.argmax([np.isfinite(xy).any() for xy in trail.places]))  # at planting, no stake has a place yet
    ridden = trail.ridden(corners, np.full(len(corners), stop))
    doubt_m = max(float(np.hypot(*each.T).max()) for each in ridden.doubts_m)
    doubt_m += trail.m_per_day * (trail.times_s[stop] - inspection.t_s) / DAY_S
    moved = shapely.make_valid(shapely.set_coordinates(parts, corners + ridden.shifts_m), method="structure")
    area = shapely.union_all(moved).buffer(-doubt_m, join_style="mitre")
    return inspection._replace(area=shapely.MultiPolygon(polygons_of(area).tolist()))
