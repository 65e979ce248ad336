"""Parcels in files: what a gateway leaves for the office, and a stake's own history. A real stake loads this module.

A file is lines of text, each with its checksum: a label, then a parcel a line. Files only grow, so any program can copy
them at any time, and an unfinished last line is no damage.
"""

import json
import math
import os
import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from icestake.errors import UserError
from icestake.files import make_folder, sync_folder, write_whole
from icestake.stake.model import Model, model_of
from icestake.stake.ports import DataSheet, StakeConfig, TerrainSheet, address

VERSION = 1
SUFFIX, RECEIPTS_FOLDER = ".parcels", "receipts"
MOST_AHEAD_S = 600.0  # no sound clock is this far ahead of another
_WATCHED_FILES = 48  # relays have forgotten the way back for older parcels


class Label(NamedTuple):
    """Whose file it is, and the units of its reports."""

    stake: str
    survey: str  # as in `StakeConfig`
    box: tuple[float, float, float, float]
    max_speed_m_per_day: float
    speedup: float = 1.0  # of a rehearsal, whose time runs ahead of the wall clock
    version: int = VERSION

    @classmethod
    def of(cls, told: StakeConfig) -> "Label":
        return cls(told.id, told.survey, told.box, told.sheet.terrain.max_speed_m_per_day)

    @property
    def model(self) -> Model:
        """Enough of one to read reports with."""
        return model_of(DataSheet(terrain=TerrainSheet(max_speed_m_per_day=self.max_speed_m_per_day)), self.box, 1.0)


class Arrival(NamedTuple):
    received_s: float | None  # at a gateway; None in a stake's own history
    parcel: bytes


class Spool:
    """Begins a new file in each life, after each failure, and every `span_s`."""

    def __init__(self, folder: Path, label: Label, span_s: float) -> None:
        self._folder, self._label, self._span_s = folder, label, span_s
        self._path: Path | None = None
        self._span = 0
        self._read: dict[str, int] = {}  # how many receipts have been taken, for each of the newest files

    def append(self, now_s: float, arrivals: Sequence[Arrival]) -> None:
        """Returns once they are synced. May raise OSError."""
        span, path, self._path = math.floor(now_s / self._span_s), self._path, None
        lines = [_line([each.received_s, each.parcel.hex()]) for each in arrivals]
        if path is None or span != self._span or not path.exists():
            make_folder(self._folder)
            name = f"{address(self._label.stake):012x}-{max(now_s, 0):09.0f}-{os.urandom(3).hex()}{SUFFIX}"
            path, lines = self._folder / name, [_line(self._label._asdict()), *lines]
            self._read = dict([*self._read.items(), (name, 0)][-_WATCHED_FILES:])
        with path.open("ab") as file:
            file.write(b"".join(lines))
            file.flush()
            os.fsync(file.fileno())
        if len(lines) > len(arrivals):
            sync_folder(self._folder)
        self._path, self._span = path, span

    def set_aside_after(self, t_s: float) -> None:
        """Renames the files that this life began after that time, so that no import takes them."""
        for name in self._read:
            if int(name.split("-")[1]) > t_s:
                with suppress(OSError):
                    (self._folder / name).rename(self._folder / f"{name}.misdated")

    def new_receipts(self) -> list[bytes]:
        codes: list[bytes] = []
        for name, count in self._read.items():
            with suppress(OSError, ValueError):  # none has come yet, or the next copy will be sound
                lines = receipts_of(self._folder / name).read_text("ascii").split("\n")[:-1]
                codes += [bytes.fromhex(line) for line in lines[count:]]
                self._read[name] = max(len(lines), count)
        return codes


def read_spool(path: Path, content: bytes) -> tuple[Label | None, list[Arrival], int]:
    """A file's label, its sound parcels, and how many lines are damaged. One that is barely begun has no label."""
    lines = [_parsed(line) for line in content.split(b"\n")[:-1]]
    if not lines:
        return None, [], 0
    try:
        if lines[0]["version"] > VERSION:
            raise UserError(f"{path} was written by a newer icestake; upgrade")
        label = Label(**lines[0] | {"box": tuple(lines[0]["box"])})
    except (TypeError, KeyError) as error:
        raise UserError(f"{path} is damaged in its first line, which says whose it is") from error
    arrivals = []
    for line in lines[1:]:
        with suppress(TypeError, ValueError):
            received_s, digits = line
            arrivals.append(Arrival(received_s, bytes.fromhex(digits)))
    return label, arrivals, len(lines) - 1 - len(arrivals)


def receipts_of(spool: Path) -> Path:
    return spool.parent / RECEIPTS_FOLDER / f"{spool.stem}.receipts"


def write_receipts(spool: Path, codes: Iterable[bytes]) -> None:
    """In the order of the file's parcels, so that a gateway need read only the new end."""
    make_folder((path := receipts_of(spool)).parent)
    write_whole(path, receipts_text(codes))


def receipts_text(codes: Iterable[bytes]) -> bytes:
    return "".join(f"{code.hex()}\n" for code in codes).encode()


def _line(value: object) -> bytes:
    text = json.dumps(value, separators=(",", ":")).encode()
    return b"%s %08x\n" % (text, zlib.crc32(text))


def _parsed(line: bytes) -> Any:
    """None if it is damaged."""
    text, _, checksum = line.rstrip(b"\r").rpartition(b" ")
    return json.loads(text) if text and checksum == b"%08x" % zlib.crc32(text) else None
