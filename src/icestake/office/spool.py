"""Parcels in files: what a gateway leaves for the office, and a stake's own history. A real stake loads this module.

A file is lines of text, each with its checksum: a label, then a parcel a line. Files only grow, so any program can copy
them at any time, and an unfinished last line is no damage. The label is repeated, so that it outlasts a bad block.
"""

import math
import os
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from icestake.errors import UserError
from icestake.files import make_folder, sync_folder, write_whole
from icestake.stake.model import Model, model_of
from icestake.stake.ports import DataSheet, StakeConfig, TerrainSheet, address
from icestake.storage.lines import checked_line, parsed_line

VERSION = 3
SUFFIX, MISDATED, RECEIPTS_FOLDER = ".parcels", ".misdated", "receipts"
PROBLEMS_FILE = "problems.txt"  # in a gateway's folder, for `import` to show
PARCEL_LINE = re.compile(rb'\[[-+.\w]+,"[0-9a-f]*"\] [0-9a-f]{8}')
_BEGUN_LINE = re.compile(rb'(\[[-+.\w]*(,("[0-9a-f]*("(\]( [0-9a-f]{0,8})?)?)?)?)?|\{[ -~]*)?')
_BLOCK_BYTES = 4096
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
    office_key: str | None = None  # public. With one, the stake believes only receipts that it verifies
    round_s: float = 60.0

    @classmethod
    def of(cls, told: StakeConfig) -> "Label":
        return cls(told.id, told.survey, told.box, told.sheet.terrain.max_speed_m_per_day, round_s=told.round_s)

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
        self._read: dict[str, bytes] = {}  # the receipts that have been taken, for each of the newest files
        self._unlabelled_bytes = 0

    def append(self, now_s: float, arrivals: Sequence[Arrival]) -> None:
        """Returns once they are synced. May raise OSError."""
        span, path, self._path = math.floor(now_s / self._span_s), self._path, None
        lines = [checked_line([each.received_s, each.parcel.hex()]) for each in arrivals]
        label = checked_line(self._label._asdict())
        if path is None or span != self._span or not path.exists():
            make_folder(self._folder)
            name = f"{address(self._label.stake):012x}-{max(now_s, 0):09.0f}-{os.urandom(3).hex()}{SUFFIX}"
            write_whole(path := self._folder / name, label)
            self._read, self._unlabelled_bytes = dict([*self._read.items(), (name, b"")][-_WATCHED_FILES:]), 0
        self._unlabelled_bytes += sum(map(len, lines))
        if self._unlabelled_bytes > _BLOCK_BYTES:
            lines, self._unlabelled_bytes = [*lines, label], 0
        with path.open("ab") as file:
            file.write(b"".join(lines))
            file.flush()
            os.fsync(file.fileno())
        self._path, self._span = path, span

    def set_aside_after(self, t_s: float) -> None:
        """Renames the files that this life began after that time, so that an import takes only their readings."""
        for name in self._read:
            if int(name.split("-")[1]) > t_s:
                with suppress(OSError):
                    (self._folder / name).rename(self._folder / f"{name}{MISDATED}")
                    sync_folder(self._folder)  # or a power cut would bring its reports back

    def new_receipts(self) -> list[bytes]:
        codes: list[bytes] = []
        for name, taken in self._read.items():
            with suppress(OSError, ValueError, InvalidSignature):  # none has come yet, or the next copy will be sound
                if (content := receipts_of(self._folder / name).read_bytes()) != taken:
                    known = Counter(self._verified(taken) if taken else ())  # a parcel that came again gets another
                    codes += (Counter(self._verified(content)) - known).elements()
                    self._read[name] = content
        return codes

    def _verified(self, content: bytes) -> list[bytes]:
        codes = [bytes.fromhex(line) for line in content.decode("ascii").split("\n")[:-1]]
        if self._label.office_key:
            *codes, signature = codes
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(self._label.office_key)).verify(signature, _signed(codes))
        return codes


def read_spool(path: Path, content: bytes) -> tuple[Label | None, list[Arrival], int]:
    """A file's label, its sound parcels, and how many lines are damaged. One that is barely begun has no label."""
    lines = content.replace(b"\r\n", b"\n").split(b"\n")
    if _BEGUN_LINE.fullmatch(lines[-1]):
        del lines[-1]
    if not lines:
        return None, [], 0
    values, damaged = list[Any](), 0
    for line in lines:
        damaged += (value := parsed_line(line)) is None
        values += [value] if value else map(parsed_line, PARCEL_LINE.findall(line))  # a line end may be what is damaged
    try:
        about = next((each for each in values if isinstance(each, dict)), None) or _mended_label(content)
        if about["version"] > VERSION:
            raise UserError(f"{path} was written by a newer icestake; upgrade")
        label = Label(**about | {"box": tuple(about["box"])})
        arrivals = [Arrival(each[0], bytes.fromhex(each[1])) for each in values if isinstance(each, list)]
    except (TypeError, LookupError, ValueError) as error:
        raise UserError(f"{path} is damaged in its first line, which says whose it is") from error
    return label, arrivals, damaged


def _mended_label(content: bytes) -> Any:
    """Its checksum tells what one wrong byte should have been. None if more are wrong."""
    first = PARCEL_LINE.search(content, 0, _BLOCK_BYTES)
    line = content[: max(first.start() - 1, 0)].removesuffix(b"\r") if first else b""
    tries = (line[:at] + bytes((byte,)) + line[at + 1 :] for at in range(len(line)) for byte in range(32, 127))
    return next(filter(None, map(parsed_line, tries)), None)


def receipts_of(spool: Path) -> Path:
    return spool.parent / RECEIPTS_FOLDER / f"{spool.stem}.receipts"


def write_receipts(spool: Path, text: bytes) -> None:
    make_folder((path := receipts_of(spool)).parent)
    write_whole(path, text)


def receipts_text(codes: Sequence[bytes], key: Ed25519PrivateKey | None) -> bytes:
    """With a key, the last line is the signature."""
    return "".join(f"{each.hex()}\n" for each in ([*codes, key.sign(_signed(codes))] if key else codes)).encode()


def _signed(codes: Iterable[bytes]) -> bytes:
    """Which is no notice's body, since it would not inflate."""
    return b"office\xff receipts " + b"".join(codes)
