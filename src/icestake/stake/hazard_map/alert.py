"""When stakes restart together, nobody can say how many more have, or where. An alert takes back a whole edition.

It names only the nearest such stake, so it is one short frame that every stake passes on at once. The words of stakes
that are nearer than that one still stand. A radio keeps the nearest that it has heard, whatever the order and repeats.

An alert is dear, so it waits for several stakes. Rumours run ahead of it: that of one stake goes two hops, and that of
two as far as the map. A handheld that hears one shows nothing for a few rounds.
"""

import math
from dataclasses import dataclass

from icestake.stake.hazard_map.grid import RANGE_CELLS
from icestake.stake.hazard_map.tiles import FAR_CELLS, HELD_CELLS
from icestake.stake.hazard_map.vicinity import Vicinity, pack_place

COPIES = 4  # an alert is owed until it has been heard or sent this often
FIRST_COPIES = 2  # near a handheld, each stake sends so many at once: one lost frame would cost a round
REPEAT_ROUNDS = 4  # and once more after so long without it, for those that were cut off
CROWD, TOGETHER_ROUNDS = 4, 6  # an alert takes so many stakes in so many rounds
ONE, SEVERAL = 1, 2  # of stakes, in a rumour
_REACH_CELLS = {ONE: 2 * RANGE_CELLS, SEVERAL: FAR_CELLS + RANGE_CELLS}  # how far a rumour goes
RUMOUR_COPIES = {ONE: 1, SEVERAL: 2}
_SAME_CELLS = 0.25
_SHARE, _MARGIN_CELLS = 0.8, RANGE_CELLS / 2


def _apart(one: complex, other: complex) -> float:
    return abs(Vicinity.offset(one, other))


def sound_cells(origin: complex, own: complex) -> float:
    """How far around `own` the words stand. An alert from further off is no news, and is not passed on."""
    return _SHARE * _apart(origin, own) - _MARGIN_CELLS


@dataclass(slots=True)
class _Alert:
    origin: complex
    owed: int = COPIES
    due_s: float = -math.inf
    is_new: bool = True  # in this wake


@dataclass(slots=True)
class _Suspect:
    edition: int
    origin: complex
    t_s: float


@dataclass(slots=True)
class _Rumour:
    edition: int
    body: bytes
    owed: int
    until_s: float


class Alerts:
    """Those that one stake holds, by edition. `own` is its place, if it has one."""

    __slots__ = ("_round_s", "_suspects", "_told", "held", "rumour")

    def __init__(self, round_s: float) -> None:
        self._round_s = round_s
        self._suspects: list[_Suspect] = []
        self._told = 0  # the greatest rumour that it has passed on about them
        self.held: dict[int, _Alert] = {}
        self.rumour: _Rumour | None = None  # that it has yet to pass on

    @property
    def due_s(self) -> float:
        return -math.inf if self.rumour else min((alert.due_s for alert in self.held.values()), default=math.inf)

    def suspect(self, edition: int, origin: complex, count: int, own: complex | None, now_s: float) -> None:
        """The stake that vouched there may have lost its place."""
        suspects = self._suspects = [s for s in self._suspects if now_s < s.t_s + TOGETHER_ROUNDS * self._round_s]
        self._told *= bool(suspects)
        if all(_apart(each.origin, origin) > _SAME_CELLS for each in suspects):
            suspects.append(_Suspect(edition, origin, now_s))
        if edition in self.held or len(suspects) >= CROWD:
            for each in suspects:
                self.take(each.edition, each.origin, own)
            del suspects[:-CROWD]
            return
        count = SEVERAL if max(count, len(suspects)) > ONE else ONE
        if count <= self._told or (count == ONE if own is None else _apart(origin, own) > _REACH_CELLS[count]):
            return
        self._told = count
        body = pack_place(origin) + bytes((count,))
        self.rumour = _Rumour(edition, body, RUMOUR_COPIES[count], now_s + TOGETHER_ROUNDS * self._round_s)

    def take(self, edition: int, origin: complex, own: complex | None) -> bool:
        """Returns whether the stake now holds this alert or one like it. Without a place, all are alike."""
        held = self.held.get(edition)
        if own is None:
            self.held.setdefault(edition, _Alert(origin))
            return True
        if _apart(origin, own) < (sound_cells(held.origin, own) if held else HELD_CELLS):
            held = self.held[edition] = _Alert(origin)
        return held is not None and sound_cells(origin, own) <= _apart(held.origin, own)

    def count_copy(self, edition: int, now_s: float) -> None:
        alert = self.held[edition]
        alert.owed -= 1
        if alert.owed <= 0:
            alert.due_s = now_s + REPEAT_ROUNDS * self._round_s

    def answer(self) -> None:
        """Whoever asks for tiles must not get them without the alerts."""
        for alert in self.held.values():
            alert.owed, alert.due_s = max(alert.owed, 2), -math.inf

    def forget(self, before: int) -> None:
        self.held = {edition: alert for edition, alert in self.held.items() if edition >= before}
        self._suspects = [each for each in self._suspects if each.edition >= before]
        if self.rumour and self.rumour.edition < before:
            self.rumour = None
