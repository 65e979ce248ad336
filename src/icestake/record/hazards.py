"""The files of the hazards that crews have recorded. Each is JSON that is never changed, and is named by its checksum.

An inspection that is lost closes ground, but a hazard that is lost would open it. So each is kept twice, in
RUN/hazards/ and RUN/register/, and either copy mends the other. Only an entry in the register withdraws one.
An office also counts each among its parts, so one that has lost both copies is known to be damaged.
"""

import hashlib
import json
import math
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import listed, make_folder, write_whole
from icestake.record.office_parts import Count, counted_hazards
from icestake.world.run_folder import HAZARDS_FOLDER, REGISTER_FOLDER

_COPY, _WITHDRAWN = ".hazard", ".hazard-withdrawn"
_NAME = re.compile("[0-9a-f]{12}")


def damage_text(name: str, path: Path) -> str:
    return (
        f"the hazard {path} is missing, damaged or was edited, and has no sound copy, so no ground can be called "
        "clear. Copy the folder again, whole, or restore it from a backup; or record it again, and then give "
        f"`icestake hazard` only --withdraw {name}"
    )


def carry_hazards(source: Path, out: Path) -> list[str]:
    """Adds one folder's hazards and withdrawals to another's. Returns what is wrong with any.

    One that is damaged is carried as it is, so that it opens no ground there either.
    """
    problems, withdrawn = [], withdrawn_in([source, out])
    try:
        for name in withdrawn:
            withdraw(out, name)
        for name, paths in copies_in([source]).items():
            if content := sound_copy(name, [*paths, *paths_of(out, name)]):
                keep(out, name, content)
            elif name not in withdrawn:
                if name not in copies_in([out]):
                    _write(paths_of(out, name)[1], b"")
                problems.append(damage_text(name, paths[0]))
    except OSError as error:
        raise UserError(f"cannot take the hazards of {source} into {out}: {error.strerror}") from error
    return problems


def paths_of(run: Path, name: str) -> list[Path]:
    return [run / HAZARDS_FOLDER / f"{name}.json", run / REGISTER_FOLDER / (name + _COPY)]


def copies_in(runs: Sequence[Path]) -> dict[str, list[Path]]:
    """By name. A sync tool's `NAME (conflict).json` is a copy too, and any other file there stands for itself.

    One that an office has counted and lacks has the path at which it should be.
    """
    copies: dict[str, list[Path]] = {}
    counted = [path for run in runs for path in counted_hazards(run)]  # first, since it is counted last
    for run in runs:
        for path in (*listed(run / HAZARDS_FOLDER, "*.json"), *listed(run / REGISTER_FOLDER, f"*{_COPY}")):
            named = _NAME.search(path.stem)
            copies.setdefault(named[0] if named else name_of(_content(path)), []).append(path)
    return {path.stem: [path] for path in counted} | copies


def hazard_counts(office: Path) -> set[Count]:
    """Of those that it has, for its list of parts."""
    paths = listed(office / HAZARDS_FOLDER, "*.json")
    return {Count(f"{HAZARDS_FOLDER}/{path.name}") for path in paths if _NAME.fullmatch(path.stem)}


def sound_copy(name: str, paths: Sequence[Path]) -> bytes | None:
    return next((each for each in map(_content, paths) if name_of(each) == name and _is_a_hazard(each)), None)


def _is_a_hazard(content: bytes) -> bool:
    """A stray file is named by its own checksum, so that alone proves nothing of it."""
    import shapely  # too large for a host that has no hazard to load

    with suppress(ValueError, LookupError, TypeError, shapely.errors.ShapelyError):
        facts = json.loads(content)
        is_whole = isinstance(facts["note"], str) and math.isfinite(facts["t_s"])
        return is_whole and bool(shapely.from_wkt(facts["area"]))
    return False


def withdrawn_in(runs: Sequence[Path]) -> set[str]:
    return {path.stem for run in runs for path in listed(run / REGISTER_FOLDER, f"*{_WITHDRAWN}")}


def keep(run: Path, name: str, content: bytes) -> None:
    for path in paths_of(run, name):
        _write(path, content)


def withdraw(run: Path, name: str) -> None:
    _write(run / REGISTER_FOLDER / (name + _WITHDRAWN), b"")


def name_of(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:12]


def _content(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""


def _write(path: Path, content: bytes) -> None:
    if not path.is_file() or _content(path) != content:
        make_folder(path.parent)
        write_whole(path, content)
