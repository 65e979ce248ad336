"""Finds all that could hold readings under the paths given to `import`. A file is known by its content."""

import os
import re
from collections.abc import Iterator, Sequence
from enum import IntEnum, auto
from pathlib import Path

from icestake.errors import UserError, noted_in
from icestake.files import identity, listed, read_around
from icestake.office import spool
from icestake.office.intake import TABLES
from icestake.record import journal
from icestake.record.office_parts import KEYS_FOLDER, LIST_FILE, is_office
from icestake.storage import ack_log, parquet
from icestake.storage.copies import find_copies
from icestake.storage.holdings import DUMP_KEY
from icestake.storage.salvage import log_of, named_owner
from icestake.storage.sqlite import SUFFIX
from icestake.world.run_folder import REGISTER_FOLDER, RUN_FILE, SCENARIO_FOLDER


class Kind(IntEnum):
    """In the order in which they are read. A list is the likeliest to have been edited, so it comes last."""

    HAZARDS = auto()  # of an office, however damaged it is
    OFFICE = auto()
    PARCELS = auto()
    DISK = auto()
    LOG = auto()  # or its index, or a twin. They are read with their disk
    DUMP = auto()  # of a host's or a sim's disks
    HOST_LOG = auto()
    POINTER = auto()  # to a host's `--data`
    LIST = auto()


_HEAD_BYTES = 8192
_CONTENTS = {
    Kind.DISK: re.compile(rb"\ASQLite format 3\0\x04\0\x02\x02"),  # with pages of 1 KiB, and a log
    Kind.LOG: re.compile(rb"\A\x37\x7f\x06[\x82\x83].{4}\0\0\x04\0", re.DOTALL),
    Kind.PARCELS: re.compile(
        rb'\A\{"stake":"[^\n]*","survey":"[^\n]*","box":|^' + spool.PARCEL_LINE.pattern, re.MULTILINE
    ),
    Kind.LIST: re.compile(rb'\A[^\n\0]*\breading\W{1,3}a\W{1,3}b\W{1,3}t_s\b|,"c[0-9a-f]{8}"\n'),
}
_PACKED = re.compile(
    rb"PK\x03\x04|\x1f\x8b|BZh\d|\xfd7zXZ|\x28\xb5\x2f\xfd|7z\xbc\xaf|Rar!|\xd0\xcf\x11\xe0|.{257}ustar", re.DOTALL
)
_SYSTEMS = re.compile(r"\.Trash.*|\.Spotlight.*|\.fseventsd|\$RECYCLE\.BIN|System Volume Information|\.git|\.venv")
_BY_LIST = "For its readings, import the list that `icestake readings` writes"
_OFFICES_OWN = {*TABLES, "alarms", KEYS_FOLDER, SCENARIO_FOLDER}


def find_sources(paths: Sequence[Path], out: Path, problems: list[str]) -> list[tuple[Kind, Path]]:
    """Links are followed. Whatever may hold readings and cannot be taken is named in `problems`."""
    found: list[tuple[Kind, Path]] = []
    seen: set[object] = set()
    for path in paths:
        if not os.path.exists(path):
            raise UserError(f"there is no {path}")
        count = len(found) + len(problems)
        found += _search(path, out, seen, problems)
        if len(found) + len(problems) == count and not path.is_dir():
            raise UserError(f"{path} is not a file of parcels, a stake's disk or a CSV list of readings")
    logs = {log_of(path, ending) for kind, path in found if kind == Kind.DISK for ending in ("-wal", "-shm", "-twin")}
    problems += [
        f"{path} belongs to a stake's disk that is not beside it under the same name"
        for kind, path in found
        if kind == Kind.LOG and path not in logs
    ]
    problems += [
        f"{path} says that a host's newest disks are elsewhere. Give its --data folder too"
        for kind, path in found
        if kind == Kind.POINTER and not _has_its_disks(path, seen, problems)
    ]
    taken = (each for each in dict.fromkeys(found) if each[0] not in (Kind.LOG, Kind.POINTER))
    return sorted(taken, key=lambda each: each[0])


def _has_its_disks(pointer: Path, searched: set[object], problems: list[str]) -> bool:
    copies = find_copies(run := pointer.absolute().parent.parent, problems)
    has_ended = copies.is_finished if (run / RUN_FILE).exists() else bool(listed(pointer.parent, "*.parquet"))
    return has_ended or copies.is_saved or (bool(copies.named) and searched >= set(map(identity, copies.named)))


def _search(path: Path, out: Path, seen: set[object], problems: list[str]) -> Iterator[tuple[Kind, Path]]:
    with noted_in(problems):
        try:
            if path.is_dir():
                yield from _search_folder(path, out, seen, problems)
            elif path.is_file() and (kind := _kind_of(path)):
                yield kind, path
            elif path.is_symlink() and not path.exists():
                raise UserError(f"{path} is a link to {path.readlink()}, which is not there")
        except OSError as error:
            raise UserError(f"{path} cannot be read: {error.strerror}") from error


def _search_folder(folder: Path, out: Path, seen: set[object], problems: list[str]) -> Iterator[tuple[Kind, Path]]:
    if identity(folder) in seen:
        return
    seen.add(identity(folder))
    names = {name for name in os.listdir(folder) if not _SYSTEMS.fullmatch(name)}
    is_out = identity(folder) == identity(out)
    if not is_out and REGISTER_FOLDER in names and LIST_FILE in names:
        yield Kind.HAZARDS, folder
    if is_out:
        names = {name for name in names - _OFFICES_OWN if not name.startswith(".")}
    elif RUN_FILE in names:
        if not is_office(folder):
            raise UserError(
                f"{folder} is a simulated run. What its gateways sent up is in {folder / 'office'}. {_BY_LIST}"
            )
        names = {name for name in names - _OFFICES_OWN if not name.startswith(".")}
        yield from ((Kind.HAZARDS, folder), (Kind.OFFICE, folder))
    elif folder.name in TABLES and any(name.endswith(".parquet") for name in names):
        problems.append(f"{folder} is a table of an office or a run. Give that whole folder, with its {RUN_FILE}")
        names = {name for name in names if not name.endswith(".parquet")}
    for name in sorted(names):
        if (folder / name).is_dir() or not _is_passing(folder / name):
            yield from _search(folder / name, out, seen, problems)


def _is_passing(path: Path) -> bool:
    """Whether it is a copy under way, as rsync names those, or what macOS adds to a copy."""
    return path.name.startswith("._") or (path.name.startswith(".") and not _kind_by_name(path))


def _kind_of(path: Path) -> Kind | None:
    """One whose start is damaged goes by its name."""
    with path.open("rb", buffering=0) as file:
        head = read_around(file.fileno(), _HEAD_BYTES, 0)[0]
    if _PACKED.match(head):
        raise UserError(f"{path} is an archive or a workbook. Unpack it or save it as CSV, and move it elsewhere")
    if head.startswith(journal.MAGIC) or path.name.endswith(".pickle.zst"):
        raise UserError(f"{path} is a journal or a checkpoint of a run. {_BY_LIST}")
    if head.startswith(b"PAR1") or path.suffix.lower() == ".parquet":
        return _kind_of_table(path)
    if any(ack_log.entry_ends(head)):
        return Kind.HOST_LOG
    if kind := next((kind for kind, pattern in _CONTENTS.items() if pattern.search(head)), None):
        return kind
    return None if head.startswith(b"SQLite format 3") and named_owner(path) is None else _kind_by_name(path)


def _kind_of_table(path: Path) -> Kind | None:
    with parquet.reading(path) as file:
        schema = file.schema_arrow
    if {"reading", "range_m"} <= set(schema.names):
        raise UserError(f"{path} is a part of an office or a run. Give the whole office, or a CSV list of its readings")
    return Kind.DUMP if DUMP_KEY in (schema.metadata or {}) else None


def _kind_by_name(path: Path) -> Kind | None:
    if re.search(rf"-[0-9a-f]{{12}}.*{re.escape(SUFFIX)}-(wal|shm|twin)$", path.name):
        return Kind.LOG
    kinds = {spool.SUFFIX: Kind.PARCELS, spool.MISDATED: Kind.PARCELS, ".csv": Kind.LIST, SUFFIX: Kind.DISK}
    kinds |= {ack_log.SUFFIX: Kind.HOST_LOG, ".folder": Kind.POINTER}
    return kinds.get(path.suffix.lower()) if named_owner(path) is None else Kind.DISK
