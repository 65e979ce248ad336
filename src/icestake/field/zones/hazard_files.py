"""The hazards that crews have recorded. Each is a JSON file that is never changed, and is named by its checksum.

An inspection that is lost closes ground, but a hazard that is lost would open it. So each is kept twice, in
RUN/hazards/ and RUN/register/, and either copy mends the other. Only an entry in the register withdraws one.
"""

import hashlib
import json
import logging
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import shapely

from icestake.errors import UserError
from icestake.field.ground import Seen
from icestake.files import listed, make_folder, write_whole
from icestake.world.run_folder import HAZARDS_FOLDER, REGISTER_FOLDER

_COPY, _WITHDRAWN = ".hazard", ".hazard-withdrawn"
_NAME = re.compile("[0-9a-f]{12}")

log = logging.getLogger(__name__)


class Recorded(NamedTuple):
    standing: list[Seen]  # oldest first
    withdrawn: list[Seen]
    damaged: dict[str, Path]  # by name: those that stand, and of which no copy is sound

    def all_standing(self) -> list[Seen]:
        """Nobody can say where a damaged one lies, so no ground can be called clear."""
        for name, path in self.damaged.items():
            raise UserError(damage_text(name, path))
        return self.standing


def damage_text(name: str, path: Path) -> str:
    return (
        f"the hazard {path} is damaged or was edited, and has no sound copy, so no ground can be called clear. "
        f"Restore it from a backup; or record it again, and then give `icestake hazard` only --withdraw {name}"
    )


def record_hazard(runs: Sequence[Path], t_s: float, note: str, area: shapely.Geometry) -> str:
    """Syncs it into every folder, and returns its name. The same again is the same file, unless that was withdrawn."""
    facts = {"t_s": t_s, "note": note, "area": shapely.to_wkt(area, rounding_precision=-1)}
    withdrawn = _withdrawn(runs)
    while (name := _name_of(content := json.dumps(facts, indent=2).encode() + b"\n")) in withdrawn:
        facts["replaces"] = name
    failures = {}
    for run in runs:
        try:
            _keep(run, name, content)
        except OSError as error:
            failures[run] = error.strerror
    for run, why in failures.items():
        others = ", ".join(str(each) for each in runs if each not in failures)
        raise UserError(f"cannot record the hazard in {run}: {why}" + f"; it is recorded in {others}" * bool(others))
    return name


def withdraw_hazard(runs: Sequence[Path], name: str) -> None:
    """Its files stay, as a record of what the crew saw."""
    if name not in _copies(runs):
        raise UserError(f"these folders have no hazard {name!r}; `icestake hazard` with no option lists them")
    for run in runs:
        try:
            _write(run / REGISTER_FOLDER / (name + _WITHDRAWN), b"")
        except OSError as error:
            raise UserError(f"cannot record the withdrawal in {run}: {error.strerror}") from error


def read_hazards(runs: Sequence[Path]) -> Recorded:
    """Those of any of the folders. A copy that one of them lacks, or has damaged, is written again if it can be."""
    found, withdrawn = Recorded([], [], {}), _withdrawn(runs)
    for name, paths in _copies(runs).items():
        if (content := _sound(name, paths)) is None:
            found.damaged.update({} if name in withdrawn else {name: paths[0]})
            continue
        facts = json.loads(content)
        seen = Seen(name, facts["t_s"], facts["note"], shapely.from_wkt(facts["area"]))
        (found.withdrawn if name in withdrawn else found.standing).append(seen)
        for run in (each for each in runs if name not in withdrawn):
            if any(path.is_relative_to(run) for path in paths) and not _sound(name, _paths(run, name)[:1]):
                log.warning("%s was removed or damaged, but that hazard stands until withdrawn", _paths(run, name)[0])
            with suppress(OSError):
                _keep(run, name, content)
    for hazards in found[:2]:
        hazards.sort(key=lambda each: (each.t_s, each.name))
    return found


def carry_hazards(source: Path, out: Path) -> list[str]:
    """Adds one folder's hazards and withdrawals to another's. Returns what is wrong with any.

    One that is damaged is carried as it is, so that it opens no ground there either.
    """
    problems, withdrawn = [], _withdrawn([source, out])
    try:
        for name in withdrawn:
            _write(out / REGISTER_FOLDER / (name + _WITHDRAWN), b"")
        for name, paths in _copies([source]).items():
            if content := _sound(name, [*paths, *_paths(out, name)]):
                _keep(out, name, content)
            elif name not in withdrawn:
                if name not in _copies([out]):
                    _write(_paths(out, name)[1], b"")
                problems.append(damage_text(name, paths[0]))
    except OSError as error:
        raise UserError(f"cannot take the hazards of {source} into {out}: {error.strerror}") from error
    return problems


def _paths(run: Path, name: str) -> list[Path]:
    return [run / HAZARDS_FOLDER / f"{name}.json", run / REGISTER_FOLDER / (name + _COPY)]


def _copies(runs: Sequence[Path]) -> dict[str, list[Path]]:
    """By name. A sync tool's `NAME (conflict).json` is a copy too, and any other file there stands for itself."""
    copies: dict[str, list[Path]] = {}
    for run in runs:
        for path in (*listed(run / HAZARDS_FOLDER, "*.json"), *listed(run / REGISTER_FOLDER, f"*{_COPY}")):
            named = _NAME.search(path.stem)
            copies.setdefault(named[0] if named else _name_of(_content(path)), []).append(path)
    return copies


def _sound(name: str, paths: Sequence[Path]) -> bytes | None:
    return next((each for each in map(_content, paths) if _name_of(each) == name and b'\n  "area": "' in each), None)


def _content(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""


def _withdrawn(runs: Sequence[Path]) -> set[str]:
    return {path.stem for run in runs for path in listed(run / REGISTER_FOLDER, f"*{_WITHDRAWN}")}


def _keep(run: Path, name: str, content: bytes) -> None:
    for path in _paths(run, name):
        _write(path, content)


def _write(path: Path, content: bytes) -> None:
    if not path.is_file() or _content(path) != content:
        make_folder(path.parent)
        write_whole(path, content)


def _name_of(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:12]
