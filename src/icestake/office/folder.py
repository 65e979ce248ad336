"""An office's run folder: its scenario, and its one writer at a time."""

import fcntl
import json
import time
import tomllib
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import BinaryIO

import numpy as np
import tomli_w

from icestake.errors import UserError
from icestake.files import make_folder, write_whole
from icestake.office.belonging import gains_a_name
from icestake.office.intake import TABLES
from icestake.office.tables import Tables
from icestake.record.hazards import hazard_counts
from icestake.record.office_parts import (
    BUSY_FILE,
    ENGINE,
    FORMAT,
    LOCK_FILE,
    Count,
    add_counts,
    is_office,
    left_over,
    read_counts,
    shortfalls,
    write_list,
)
from icestake.record.origin import UNKNOWN_YET, Origin
from icestake.world.run_folder import RUN_FILE, SCENARIO_FOLDER, VERSION, load_run_scenario, read_run, take_ground
from icestake.world.scenario import SCENARIO_FILE, Scenario
from icestake.world.tables import stakes_csv

_UNNAMED_FILE = "was-unnamed.txt"  # what the survey was called before it had a name
_NAMED_FILE = "named.txt"  # there once a source has borne out the name that it gained
_PATIENCE_S, _POLL_S = 1.0, 0.01  # of a writer, with a reader
_TRUTH = "seed", "fault", "collection", "handheld", "crevasse"  # keys of a scenario that an office cannot know


def open_office(out: Path, scenario: Scenario, origin: Origin = UNKNOWN_YET, source: Path | None = None) -> None:
    """Makes the folder, or has it take up the scenario as it now stands: a survey gains stakes and changes settings.

    It is about to get rows of that `origin`. Once it holds news of real stakes, its present is that of the wall clock.
    """
    with locked(out):
        files = {out / SCENARIO_FOLDER / name: content for name, content in _without_truth(scenario).items()}
        before = read_run(out) if (out / RUN_FILE).exists() else {}
        if before:
            _refuse_other(out, scenario)
            # One of 0.9.0 that is not yet real goes on taking gateways' files, as it did.
            held = Origin.of(out) if "format" in before else Origin(is_real=before.get("is_real", False))
            origin = held.joined(origin, source or Path(scenario.name), out)
            if (former_name := load_run_scenario(out).designation) != scenario.designation and not was_unnamed(out):
                write_whole(out / _UNNAMED_FILE, f"{former_name}\n".encode())
        elif taken := [name for name in (*TABLES, "disks") if (out / name).exists()]:
            raise UserError(f"{out} has {taken[0]}/ but no {RUN_FILE}; put that file back, or choose another --out")
        elif theirs := [path for path, content in files.items() if path.exists() and path.read_bytes() != content]:
            raise UserError(f"the office's copy of the scenario would replace {theirs[0]}; choose another --out")
        if "format" not in before:
            write_list(out, read_counts(out) if before else (), is_writing=bool(before))
        make_folder(out / SCENARIO_FOLDER)
        about = {"version": VERSION, "scenario": scenario.name, "digest": scenario.digest, "engine": ENGINE}
        about |= {"format": FORMAT} | origin.as_stored()
        checksums = {path.name: zlib.crc32(content) for path, content in files.items()}
        former = before.get("former", {}) | before.get("checksums", {})
        former = {name: checksum for name, checksum in former.items() if name not in checksums}
        about |= {"checksums": checksums, "former": former}
        for path in left_over(out, former):
            path.unlink()
        if before:
            take_ground(scenario, out)
        for path, content in (files | {out / RUN_FILE: json.dumps(about, indent=2).encode() + b"\n"}).items():
            if not path.exists() or path.read_bytes() != content:
                write_whole(path, content)


def count_hazards(run: Path) -> None:
    """Adds them to an office's list of parts, so that a copy which lacks one is known."""
    if is_office(run):
        with locked(run):
            add_counts(run, hazard_counts(run))


def was_unnamed(out: Path) -> bool:
    return (out / _UNNAMED_FILE).exists()


def settle_name(out: Path, designation: str) -> None:
    """Until then, a name that the survey gained may be a slip, and can be changed."""
    if was_unnamed(out) and not (out / _NAMED_FILE).exists():
        with locked(out):
            write_whole(out / _NAMED_FILE, f"{designation}\n".encode())


@contextmanager
def adding(out: Path, known: Iterable[Count] = ()) -> Iterator[Tables]:
    """The rows are synced once it is left. The folder is `known` to have had those counts."""
    with locked(out):
        yield (tables := Tables(out, known))
        tables.close()


@contextmanager
def locked(out: Path) -> Iterator[None]:
    """One writer at a time. The kernel holds the lock, so a kill leaves none behind."""
    try:
        make_folder(out)
        with (out / LOCK_FILE).open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            with _busy_sign(out / BUSY_FILE):
                yield
    except OSError as error:
        raise UserError(f"cannot write in {out}: {error.strerror or error}") from error


def _busy_sign(path: Path) -> BinaryIO:
    """Locked, for readers to see. One that keeps it too long, as when paused, is left holding a removed file."""
    while True:
        file, until_s = path.open("ab"), time.monotonic() + _PATIENCE_S
        while time.monotonic() < until_s:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return file
            time.sleep(_POLL_S)
        file.close()
        path.unlink(missing_ok=True)


def _refuse_other(out: Path, scenario: Scenario) -> None:
    if not is_office(out):
        raise UserError(f"{out} holds a simulated run, not an office's record; choose another --out")
    held = load_run_scenario(out)
    if was_unnamed(out) and not (out / _NAMED_FILE).exists() and held.designation != scenario.designation:
        held = replace(held, survey=None)
    if gains_a_name(scenario.designation, held.designation):
        raise UserError(
            f'{out} is of the survey {held.designation!r}; put survey = "{held.survey}" in {scenario.name} too, '
            "or choose another --out"
        )
    if held.designation != scenario.designation and not _is_newly_named(held, scenario):
        raise UserError(
            f"{out} is of the survey {held.designation!r}, and {scenario.name} of {scenario.designation!r} "
            "(survey, start and crs); choose another --out"
        )
    if gone := [each for each in held.stakes.ids if each not in scenario.stakes.index]:
        raise UserError(f"{scenario.name} lacks the stake {gone[0]!r}, which {out} has. A lost stake stays listed")
    for problem in shortfalls(out, (each for each in read_counts(out) if not (out / each.part).exists())).values():
        raise UserError(problem)


def _is_newly_named(held: Scenario, scenario: Scenario) -> bool:
    """Another survey may have the same start, CRS and ids, but not the same waypoints."""
    now, then = ({*zip(each.stakes.ids, map(tuple, each.stakes.xy.round()), strict=True)} for each in (scenario, held))
    return gains_a_name(held.designation, scenario.designation) and bool(now & then)


def _without_truth(scenario: Scenario) -> dict[str, bytes]:
    """The scenario's files, with its positions as planting waypoints. The file that names the others comes last."""
    files, stakes = scenario.sidecars | scenario.files, scenario.stakes
    document = tomllib.loads(files.pop(SCENARIO_FILE).decode())
    still = np.zeros(len(stakes))
    plan = replace(stakes, vx_m_per_day=still, vy_m_per_day=still, vz_m_per_day=None, groups=[()] * len(stakes))
    text = tomli_w.dumps({key: value for key, value in document.items() if key not in _TRUTH})
    return files | {"stakes.csv": stakes_csv(plan), SCENARIO_FILE: text.encode()}
