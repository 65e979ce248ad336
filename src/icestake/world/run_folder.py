"""What makes a folder a run: a copy of its scenario, and `run.json`, which is written last."""

import filecmp
import json
import logging
import os
import tomllib
import zlib
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario
from icestake.world.sidecars import can_be_opened

log = logging.getLogger(__name__)

VERSION = 1
RUN_FILE = "run.json"
SCENARIO_FOLDER = "scenario"
INSPECTIONS_FOLDER, HAZARDS_FOLDER, REGISTER_FOLDER = "inspections", "hazards", "register"
CHECKPOINT_FOLDER = "checkpoint"
CHECKPOINT_MANIFEST = "manifest.json"
KEPT_FOLDER = "kept"
INHERITED_FOLDER = "inherited"
_GROUND = ("outline.", "elevation.")
_MANIFEST = f"{CHECKPOINT_FOLDER}/{CHECKPOINT_MANIFEST}"
_PARTS = (RUN_FILE, SCENARIO_FOLDER, "estimates", "traffic", "acks", "faults", "disks", "collected", "journal")
_LATER = ("mirrored", "hosts", "parts", "alarms", "used", "uncollected", "handhelds", "control.json", "host.log")
_OWN = (
    *_PARTS,
    *_LATER,
    "office",
    "reported",
    "renewals",
    "sweeps",
    "fixes",
    INSPECTIONS_FOLDER,
    HAZARDS_FOLDER,
    REGISTER_FOLDER,
    CHECKPOINT_FOLDER,
    KEPT_FOLDER,
    INHERITED_FOLDER,
)


def start_run(scenario: Scenario, out: Path, details: dict[str, Any], rejoin: bool = False) -> Scenario:
    """Claims `out` for a run. With `rejoin`, it may already hold this same run: same scenario, same `details`.

    Returns the scenario to run, which for a run in progress has the map's scale that it began with.
    """
    description = {"version": VERSION, "scenario": scenario.name, "digest": scenario.digest, **details}
    description["altimeter"] = scenario.hardware.terrain.altimeter
    if rejoin and (out / RUN_FILE).exists():
        held = read_run(out)
        others = (name for name in scenario.files if not name.startswith(_GROUND))
        is_same = held.get("digest") == scenario.digest or all(_has_copy(scenario, name, out) for name in others)
        begun = scenario if is_same else load_run_scenario(out)
        differing = ["scenario"] * (begun.essence != scenario.essence)
        differing += [key for key in details if held.get(key) != description[key]]
        if not differing:
            if is_same:
                _mend_copy(scenario, out)
            return _with_ground(begun, _renew_ground(scenario, out))
        raise UserError(
            f"{out} holds another run, with a different {differing[0]}. To go on with that run, give what it was "
            f"begun with, as in {out / RUN_FILE}; for a new run, choose another --out"
        )
    if not rejoin and (taken := [part for part in (*_PARTS, _MANIFEST) if (out / part).exists()]):
        raise UserError(
            f"{out} already holds a run ({taken[0]} is there); choose another --out, or add --resume to go on with it"
        )
    try:
        (out / SCENARIO_FOLDER).mkdir(parents=True, exist_ok=True)
        (out / REGISTER_FOLDER).mkdir(exist_ok=True)
        for name, content in (scenario.files | scenario.sidecars).items():
            write_whole(out / SCENARIO_FOLDER / name, content)
        write_whole(out / RUN_FILE, json.dumps(description, indent=2).encode() + b"\n")
    except OSError as error:
        raise UserError(f"cannot write the run to {out}: {error.strerror}") from error
    return scenario


def load_to_rejoin(name: str, seed: int | None, out: Path) -> Scenario:
    """If `out` has a copy of this scenario, that: a run goes on with what an earlier release accepted."""
    with suppress(UserError):
        copy = out / SCENARIO_FOLDER / SCENARIO_FILE  # a replacement may have been given only that
        begun = load_run_scenario(out) if (out / RUN_FILE).exists() else load_scenario(copy, as_run=True)
        given = load_scenario(name, seed, as_run=True)
        if given.digest == begun.digest or given.essence == begun.essence:  # the first is far cheaper
            return _with_ground(replace(begun, name=name), given)
    return load_scenario(name, seed)


def _ground_of(scenario: Scenario) -> dict[str, bytes]:
    return {name: content for name, content in scenario.files.items() if name.startswith(_GROUND)}


def _with_ground(scenario: Scenario, other: Scenario) -> Scenario:
    if other is scenario or not (ground := _ground_of(other)):
        return scenario
    return replace(scenario, files=scenario.files | ground, sources=other.sources)


def _renew_ground(scenario: Scenario, out: Path) -> Scenario:
    """Returns the scenario whose ground the run then has. What is replaced is kept."""
    folder, files = out / SCENARIO_FOLDER, _ground_of(scenario) | scenario.sidecars
    held = {path.name: path.read_bytes() for path in folder.glob("*") if path.name.startswith(_GROUND)}
    if changed := [name for name in files if held.get(name, files[name]) != files[name]]:
        for key, path in scenario.sources.items():
            if key.startswith("ground.") and not can_be_opened(path):
                log.warning("%s cannot be read, so maps go on with the copy in %s", path, folder)
                return load_run_scenario(out)
        (former := folder / f"former-{zlib.crc32(b''.join(sorted(held.values()))):08x}").mkdir(exist_ok=True)
        for name, content in held.items():
            write_whole(former / name, content)
        log.warning("maps now use the scenario's %s; the run's copy is kept in %s", " and ".join(changed), former)
    take_ground(scenario, out)
    return scenario


def take_ground(scenario: Scenario, out: Path) -> None:
    """Makes the folder's outline and elevations those of the scenario, with no sidecar of a former file."""
    folder = out / SCENARIO_FOLDER
    ground = {name: data for name, data in (scenario.files | scenario.sidecars).items() if name.startswith(_GROUND)}
    stems = tuple(stem for stem in _GROUND if any(name.startswith(stem) for name in ground))
    try:
        for path in folder.glob("*"):
            if path.name.startswith(stems) and path.name not in ground:
                path.unlink()
        for name, data in ground.items():
            if not ((path := folder / name).is_file() and path.read_bytes() == data):
                folder.mkdir(exist_ok=True)
                write_whole(path, data)
    except OSError as error:
        raise UserError(f"cannot write the ground's files to {folder}: {error.strerror}") from error


def _mend_copy(scenario: Scenario, out: Path) -> None:
    for name, content in scenario.files.items():
        path = out / SCENARIO_FOLDER / name
        if name.startswith(_GROUND) or _has_copy(scenario, name, out):
            continue
        try:
            path.parent.mkdir(exist_ok=True)
            write_whole(path, content)
        except OSError as error:
            raise UserError(f"{path} is damaged, and cannot be written again: {error.strerror}") from error
        log.warning("%s was damaged or missing, and is written again", path)


def _has_copy(scenario: Scenario, name: str, out: Path) -> bool:
    with suppress(OSError):
        held, content = (out / SCENARIO_FOLDER / name).read_bytes(), scenario.files[name]
        return held == content or (name == SCENARIO_FILE and _is_annotated(held, content))
    return False


def _is_annotated(copy: bytes, original: bytes) -> bool:
    """Whether a user has only added what the field tools need for degrees and dates."""
    with suppress(ValueError):
        held, given = (tomllib.loads(each.decode("utf-8-sig")) for each in (copy, original))
        return held == {key: held[key] for key in ("crs", "start") if key in held} | given
    return False


def refuse_own_file(out: Path, runs: Sequence[Path], inputs: Sequence[Path] = ()) -> None:
    """An output may not take the place of a part of a run, or of a file that the run or the command was given."""
    if out.exists() and any(each.exists() and out.samefile(each) for each in (*runs, *inputs)):
        raise UserError(f"{out} is an input of this command, and would be replaced; choose another --out")
    place = Path(os.path.realpath(out))
    for folder in (each for each in inputs if each.is_dir()):
        if out.exists() and place.is_relative_to(os.path.realpath(folder)):
            raise UserError(
                f"{out} is in {folder}, an input of this command, and would be replaced; choose another --out"
            )
    for folder in place.parents:
        if place.relative_to(folder).parts[0] in _OWN and os.path.isfile(folder / RUN_FILE):
            raise UserError(f"{out} would be among the own files of the run in {folder}; choose another --out")
    for run in (each for each in runs if (each / RUN_FILE).is_file()):
        if out.is_file() and any(_is_same_table(out, each) for each in (run / SCENARIO_FOLDER).iterdir()):
            raise UserError(f"{out} is one of the files that {run} was made from; choose another --out")


def _is_same_table(out: Path, copy: Path) -> bool:
    """A log may have grown or been corrected since it was copied, so its header counts, unless an export wrote that."""
    if copy.suffix != ".csv":
        return filecmp.cmp(out, copy, shallow=False)
    with out.open("rb") as file:
        held, start = copy.read_bytes(), file.read(copy.stat().st_size)
    header = held.splitlines()[:1]
    return start == held or (start.splitlines()[:1] == header and not held.startswith(b"stake,"))


def read_run(run: Path) -> dict[str, Any]:
    """The contents of `run.json`."""
    path = run / RUN_FILE
    if not path.is_file():
        raise UserError(f"{run} is not a run folder: it has no {RUN_FILE}")
    try:
        description = json.loads(read_bytes(path))
        newer = description["version"] > VERSION
    except (ValueError, KeyError, TypeError) as error:
        raise UserError(f"{path} is damaged: {error}") from error
    if newer:
        raise UserError(f"{run} was written by a newer icestake (record version {description['version']}); upgrade")
    return description


def load_run_scenario(run: Path) -> Scenario:
    altimeter = "live" if read_run(run).get("altimeter") == "live" else "fixed"  # the default up to 0.10.0
    return load_scenario(run / SCENARIO_FOLDER / SCENARIO_FILE, as_run=True, altimeter=altimeter)
