"""What the emulated world has used up for good: the batteries' charge, and the rows of a field log. Also when the
host was upgraded from release 0.10.0 or earlier, since the readings from before then have shorter ids.

Each fact is a sign in the host's log, so it comes back with the readings if the machine is lost. It is also kept in the
run and beside the disks, since a lone host has no mirror, and a restart need not read a season's log before it starts.
"""

import base64
import json
import math
import os
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from icestake.errors import noted_in
from icestake.files import listed, readable_bytes, sync_new_name
from icestake.record.machines import reports_in
from icestake.stake.ports import PowerSheet
from icestake.storage.ack_log import Ack, Sign, encode, sign, stretches
from icestake.world.energy import PARTS, Accounts

FILE = "spent.signs1"  # the digit is the format's version
_STEPS = 100  # an account is logged once for each such part of a battery. energy/ has one every ten rounds


class Spent:
    def __init__(self, folders: Iterable[Path], power: PowerSheet | None, log: Callable[[Sequence[Ack]], None]) -> None:
        """`log` adds signs to the host's mirrored log."""
        self._paths, self._log = {folder / FILE for folder in folders}, log
        self._step_wh = power.battery_wh / _STEPS if power else math.inf
        self._battery_wh = power.battery_wh if power else math.inf
        self._signs: dict[tuple[int, int], Ack] = {}  # by subject and kind
        held = {path: _read(path) for path in self._paths}
        self._take(entry for entries in held.values() for entry in entries)
        for path, entries in held.items():
            _append(path, [each for each in self._signs.values() if each not in entries])
        log([each for each in self._signs.values() if each.reading.b == Sign.UPGRADED])
        for path in (path for each in self._paths for path in listed(each.parent, "*.batteries.json")):
            with suppress(OSError, ValueError, TypeError):  # release 0.10.0 kept the accounts so
                notes = np.array(json.loads(path.read_bytes()), float).reshape(-1, 3 + len(PARTS))
                self.draw(Accounts(notes[:, 0], notes[:, 1].astype(int), notes[:, 2], notes[:, 3:]))

    @property
    def accounts(self) -> Accounts:
        """The newest of each stake that has one, in order."""
        drawn = sorted((entry.reading, entry.t_s) for entry in self._signs.values() if entry.reading.b == Sign.DRAWN)
        numbers = np.frombuffer(b"".join(base64.b64decode(each.key) for each, _ in drawn), "<f8")
        numbers = numbers.reshape(len(drawn), 1 + len(PARTS))
        rows = np.array([each.a for each, _ in drawn], int)
        return Accounts(np.array([t_s for _, t_s in drawn]), rows, numbers[:, 0], numbers[:, 1:])

    @property
    def rows(self) -> list[int]:
        """Their places in the field log."""
        return [subject for subject, kind in self._signs if kind == Sign.USED]

    @property
    def upgraded_s(self) -> float:
        held = self._signs.get((0, Sign.UPGRADED))
        return held.t_s if held else -math.inf

    def take_back(self, signs: Iterable[Ack]) -> None:
        """From this host's logs, as another machine returns them. A collection cannot wait for `unite`."""
        self._add(each for each in signs if each.reading.b == Sign.UPGRADED)

    def draw(self, accounts: Accounts) -> None:
        numbers = np.ascontiguousarray(np.column_stack([accounts.listened_s, accounts.parts_wh]), "<f8")
        columns = accounts.t_s.tolist(), accounts.rows.tolist(), accounts.wh.tolist(), map(base64.b64encode, numbers)
        self._add(sign(Sign.DRAWN, t_s, row, wh, text.decode()) for t_s, row, wh, text in zip(*columns, strict=True))

    def use(self, t_s: float, rows: Iterable[int]) -> None:
        self._add(sign(Sign.USED, t_s, row) for row in rows)

    def unite(self, logged: Iterable[Ack]) -> None:
        """Takes the signs of all this host's logs, and gives them what they lack."""
        news = self._take(logged := {each for each in logged if each.reading.b in (Sign.DRAWN, Sign.USED)})
        for path in self._paths:
            _append(path, news)
        self._log([each for each in self._signs.values() if each not in logged])

    def _add(self, entries: Iterable[Ack]) -> None:
        self._log(news := self._take(entries))
        for path in self._paths:
            _append(path, news)

    def _take(self, entries: Iterable[Ack]) -> list[Ack]:
        """Returns those that are news."""
        news = {}
        for entry in entries:
            held = self._signs.get(name := entry.reading[:2])
            if held is None or self._level(entry) > self._level(held):
                self._signs[name] = news[name] = entry
        return list(news.values())

    def _level(self, entry: Ack) -> tuple[bool, float]:
        if entry.reading.b == Sign.UPGRADED:
            return False, -entry.t_s
        return entry.reading.range_m >= self._battery_wh, entry.reading.range_m // self._step_wh


def note_upgrade(run: Path, folders: Iterable[Path], now_s: float) -> None:
    """If an earlier release was the last to run in this folder."""
    with noted_in([]):
        if (reports := reports_in(run)) and not any("has_ranges_in_ids" in each for each in reports):
            for folder in set(folders):
                _append(folder / FILE, [sign(Sign.UPGRADED, now_s)])


def upgraded_s(folders: Iterable[Path]) -> float:
    signs = (each for folder in folders for each in _read(folder / FILE))
    return min((each.t_s for each in signs if each.reading.b == Sign.UPGRADED), default=-math.inf)


def _read(path: Path) -> set[Ack]:
    with suppress(OSError):
        return {entry for _, entries in stretches(readable_bytes(path)) for _, entry in entries}
    return set()


def _append(path: Path, entries: Sequence[Ack]) -> None:
    """A failure is passed over, since the next life unites the copies."""
    if entries:
        is_new = not path.exists()
        with suppress(OSError), path.open("ab", buffering=0) as file:
            file.write(b"".join(map(encode, entries)))
            os.fdatasync(file.fileno())
            if is_new:
                sync_new_name(path)
