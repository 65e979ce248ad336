"""Where a run folder's copies of the stakes' disks are.

RUN/disks/ has the stakes' SQLite files, or a NAME.folder file that says where they are, and NAME.parquet dumps of them.
NAME.*.former files say where they were before.
The hosts' logs are in mirror/ beside either. Releases up to 0.8.0 also dumped lost machines' readings in RUN/mirrored/.
"""

import json
import os
import zlib
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

from icestake.errors import UserError, noted_in
from icestake.files import FINISHED_FILE, listed, make_folder, write_whole
from icestake.storage.ack_log import log_files
from icestake.storage.salvage import named_owner
from icestake.storage.sqlite import SUFFIX

DISKS, LOGS = "disks", "mirror"
MIRRORED = "mirrored"
_STOPPED_FILE = "stopped.json"


class Copies(NamedTuple):
    run: Path
    host: int
    hosts: int  # of the whole run; 0 if `icestake host` did not write this folder
    stakes: list[str]  # the host's
    dumps: list[Path]
    files: list[Path]
    set_aside: list[Path]
    logs: list[Path]
    backups: list[Path]
    missing: list[Path]  # folders that it names, and that are not there
    is_finished: bool
    is_saved: bool  # its host has stopped, and copied its disks and logs into the run
    named: list[Path]  # where the disks in use are, if outside the run

    @property
    def has_disks(self) -> bool:
        return bool(self.dumps or self.files or (self.logs and not self.missing))


def find_copies(run: Path, problems: list[str] | None) -> Copies:
    """A folder that cannot be read is refused, or else named in `problems`."""

    def inside(folder: Path, pattern: str) -> list[Path]:
        with noted_in(problems):
            return listed(folder, pattern)
        return []

    def named_by(pattern: str) -> Iterator[Path]:
        for pointer in inside(run / DISKS, pattern):
            with noted_in(problems):
                yield _named_by(pointer)

    named = list(named_by("*.folder"))
    folders = list(dict.fromkeys([run / DISKS, *named, *named_by("*.former")]))
    disks = [path for folder in folders for path in inside(folder, f"*{SUFFIX}*") if named_owner(path) is not None]
    held = []
    for folder in folders:
        with noted_in(problems):
            held += log_files(folder / LOGS)
    about = _json(run / "run.json", dict)
    host = about.get("host", 0)
    return Copies(
        run,
        host,
        about.get("hosts", 0),
        _json(run / "hosts" / f"{host}.stakes.json", list),
        inside(run / DISKS, "*.parquet"),
        [path for path in disks if path.suffix == SUFFIX],
        [path for path in disks if path.suffix != SUFFIX],
        held,
        inside(run / MIRRORED / DISKS, "*.parquet"),
        [folder for folder in named if not os.path.isdir(folder)],
        (run / FINISHED_FILE).exists(),
        _json(run / DISKS / _STOPPED_FILE, bool),
        named,
    )


def disk_folder(run: Path, name: str = "host", data: Path | None = None) -> Path:
    """Creates the folder for a machine's SQLite files: `data` if given, else inside the run, which can find either.

    Disks that the run has stay in use. They are looked for under their old name beside `data`, and where they were.
    """
    inside = run / DISKS
    make_folder(inside)
    pointer, folder = inside / f"{name}.folder", data
    if pointer.exists() and (known := _last_place(pointer, data)).name:
        places = [data.with_name(known.name), known] if data else [known]
        folder = next(chain(filter(has_disks, places), filter(Path.is_dir, places)), data)
        if folder is None or folder.absolute() != known:  # it may only be unmounted, or `data` mistyped
            write_whole(inside / f"{name}.{zlib.crc32(os.fsencode(known)):08x}.former", os.fsencode(known))
    elif has_disks(inside) and not pointer.exists():  # one that is damaged says that they were elsewhere
        folder = None
    if folder is None:
        pointer.unlink(missing_ok=True)
        return inside
    if folder.is_symlink() and not folder.exists():  # a cleaner has left the link that is made below
        folder.unlink()
    make_folder(folder)
    if data and data.parent == folder.parent:
        with suppress(OSError):  # by this name they are found if the run's folder is lost
            data.symlink_to(folder.name)
    write_whole(pointer, os.fsencode(folder.absolute()))
    return folder


def mark_saved(run: Path, is_saved: bool) -> None:
    """The mark is changed and not removed, so that it cannot linger in a copy that is only added to."""
    write_whole(run / DISKS / _STOPPED_FILE, json.dumps(is_saved).encode())


def has_disks(folder: Path) -> bool:
    return bool(listed(folder, f"*{SUFFIX}"))


def _last_place(pointer: Path, data: Path | None) -> Path:
    """A note that cannot be read is of no matter if the disks are where they are expected."""
    try:
        return _named_by(pointer)
    except UserError:
        if data and has_disks(data):
            return data.absolute()
        raise


def _named_by(pointer: Path) -> Path:
    try:
        return Path(os.fsdecode(pointer.read_bytes().rstrip(b"\n").replace(b"\0", b"")))
    except OSError as error:
        raise UserError(f"{pointer} cannot be read: {error.strerror}") from error


def _json(path: Path, kind: type) -> Any:
    """Empty if it cannot be read. The logs then stand in for more disks, which loses nothing."""
    with suppress(OSError, ValueError):
        if isinstance(content := json.loads(path.read_bytes()), kind):
            return content
    return kind()
