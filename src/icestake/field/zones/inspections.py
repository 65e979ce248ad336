"""Crews' inspections. Each is one JSON file in RUN/inspections/, which is never changed.

Empty files in RUN/register/ say which were entered in that folder, and which were withdrawn. So a file that was
removed differs from one that never came, and no older copy of it undoes its withdrawal. A folder that was
begun without a register gets a census of its inspections, which does the same for one that was removed before.
"""

import hashlib
import json
import logging
import os
import re
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.ground import Inspection
from icestake.field.shapes import densified, polygons_of
from icestake.field.zones.trail import Trail
from icestake.files import listed, make_folder, write_whole
from icestake.stake.ports import DAY_S
from icestake.world.run_folder import INSPECTIONS_FOLDER, REGISTER_FOLDER

_ENTERED, _WITHDRAWN, _CENSUS = ".entered", ".withdrawn", ".census"

log = logging.getLogger(__name__)


def check_note(note: str) -> None:
    if not note.strip():
        raise UserError("--note is empty; say who looked, and what they found")
    if not " ".join(note.split()).isprintable():
        raise UserError("--note has characters that cannot be printed")


def record_inspection(
    runs: Sequence[Path], t_s: float, until_s: float, note: str, area: shapely.Geometry, stakes: Sequence[str] = ()
) -> str:
    """Syncs it into every folder, and returns its name. The same again is the same file, unless that was withdrawn."""
    facts = {"t_s": t_s, "until_s": until_s, "note": note, "area": shapely.to_wkt(area, rounding_precision=-1)}
    facts |= {"stakes": sorted(stakes)} if stakes else {}
    withdrawn = _withdrawn(runs)
    while (name := _name_of(content := json.dumps(facts, indent=2).encode() + b"\n")) in withdrawn:
        facts["replaces"] = name
    for done, run in enumerate(runs):
        try:
            make_folder(run / INSPECTIONS_FOLDER)
            write_whole(_file_of(run, name), content)
            _register(run, name + _ENTERED)
        except OSError as error:
            saved = f"; it is recorded in {', '.join(map(str, runs[:done]))}" * bool(done)
            raise UserError(f"cannot record the inspection in {run}: {error.strerror}{saved}") from error
    return name


def withdraw_inspection(runs: Sequence[Path], name: str) -> None:
    known = {path.stem for run in runs for path in listed(run / INSPECTIONS_FOLDER, "*.json")}
    if name not in known | _withdrawn(runs):
        raise UserError(f"these folders have no inspection {name!r}; `icestake status` lists those in force")
    for run in runs:
        try:
            _register(run, name + _WITHDRAWN)
        except OSError as error:
            raise UserError(f"cannot record the withdrawal in {run}: {error.strerror}") from error


def carry_inspections(source: Path, out: Path) -> list[Path]:
    """Adds one folder's inspections and withdrawals to another's, and returns the files that do not count.

    It reads a copy, since a reader writes in the register.
    """
    try:
        with TemporaryDirectory() as folder:
            copy = Path(folder)
            for name in (name for name in (INSPECTIONS_FOLDER, REGISTER_FOLDER) if (source / name).is_dir()):
                (copy / name).mkdir()
                for path in filter(Path.is_file, listed(source / name, "*")):
                    shutil.copyfile(path, copy / name / path.name)
            for name in (withdrawn := _withdrawn([out, copy])):
                _register(out, name + _WITHDRAWN)
            for name in (sound := {each.name for each in read_inspections([copy], warn=lambda *_: None)}):
                make_folder(out / INSPECTIONS_FOLDER)
                write_whole(_file_of(out, name), _file_of(copy, name).read_bytes())
                _register(out, name + _ENTERED)
    except OSError as error:
        raise UserError(f"cannot take the inspections of {source} into {out}: {error.strerror}") from error
    return [path for path in listed(source / INSPECTIONS_FOLDER, "*.json") if path.stem not in sound | withdrawn]


def _file_of(run: Path, name: str) -> Path:
    return run / INSPECTIONS_FOLDER / f"{name}.json"


def _register(run: Path, entry: str, content: bytes = b"") -> None:
    if not (path := run / REGISTER_FOLDER / entry).exists():
        make_folder(path.parent)
        write_whole(path, content)


def _censuses(run: Path) -> list[set[str]]:
    """The first reader takes one. A backup that is copied over the folder may bring another."""
    with suppress(OSError):
        register = run / REGISTER_FOLDER
        if not register.exists() or ((run / INSPECTIONS_FOLDER).is_dir() and not any(register.glob("[!.]*"))):
            content = "".join(sorted(f"{path.stem}\n" for path in listed(run / INSPECTIONS_FOLDER, "*.json")))
            _register(run, _name_of(os.fsencode(content)) + _CENSUS, os.fsencode(content))
    censuses = []
    for path in listed(run / REGISTER_FOLDER, f"*{_CENSUS}"):
        censuses.append(names := set[str]())
        with suppress(OSError):
            names.update(re.findall("^[0-9a-f]{12}$", path.read_text(errors="replace"), re.MULTILINE))
    return censuses


def _withdrawn(runs: Sequence[Path]) -> set[str]:
    """By any of the folders. One whose file has been removed is registered as such, if its folder can be written."""
    names = {path.stem for run in runs for path in listed(run / REGISTER_FOLDER, f"*{_WITHDRAWN}")}
    for run in runs:
        for name in {path.stem for path in listed(run / REGISTER_FOLDER, f"*{_ENTERED}")}.union(*_censuses(run)):
            with suppress(OSError):
                if not _file_of(run, name).exists():
                    names.add(name)
                    _register(run, name + _WITHDRAWN)
    return names


def read_inspections(runs: Sequence[Path], warn: Callable[..., None] = log.warning) -> list[Inspection]:
    """Those that any of the folders has and none has withdrawn, oldest first. A damaged one is named instead."""
    found, withdrawn = {}, _withdrawn(runs)
    for run, path in ((each, file) for each in runs for file in listed(each / INSPECTIONS_FOLDER, "*.json")):
        if path.stem in withdrawn:
            continue
        try:
            content = path.read_bytes()
        except OSError as error:
            warn("%s cannot be read (%s), so it lifts no bar", path, error.strerror)
            continue
        if _name_of(content) != path.stem:
            warn("%s is damaged or was edited, so it lifts no bar; remove it, and record it again", path)
            continue
        if not (censuses := _censuses(run)):
            with suppress(OSError):  # it may have been copied here without its entry
                _register(run, path.stem + _ENTERED)
        elif path.stem not in set.intersection(*censuses) and not listed(run / REGISTER_FOLDER, path.stem + _ENTERED):
            warn("%s may have been removed and put back, so it lifts no bar; record it again if it holds", path)
            continue
        facts = json.loads(content)
        area = shapely.from_wkt(facts["area"])
        found[path.stem] = Inspection(
            path.stem, facts["t_s"], facts["until_s"], facts["note"], area, tuple(facts.get("stakes", ()))
        )
    return sorted(found.values(), key=lambda each: (each.t_s, each.name))


def _name_of(content: bytes) -> str:
    """Also the file's checksum."""
    return hashlib.sha256(content).hexdigest()[:12]


def in_force(inspections: Sequence[Inspection], t_s: float) -> list[Inspection]:
    return [each for each in inspections if each.t_s <= t_s < each.until_s and not each.stakes]


def write_offs(inspections: Sequence[Inspection], t_s: float) -> dict[str, float]:
    """When each stake was last written off by then."""
    return {name: each.t_s for each in inspections if each.t_s <= t_s for name in each.stakes}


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
