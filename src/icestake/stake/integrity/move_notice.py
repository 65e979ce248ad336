"""What a stake says of a move: its own warning and shift, and the news that a group has moved, which it passes on.

A warning makes peers begin again, so it cannot go far. But all round a moved group, stakes keep ranges to peers that
are now out of earshot, and any one of those gives the group its old place back. The news has them drop such ranges.
"""

import math
import struct

from icestake.stake.integrity.shifts import Shift
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

NEWS_HOPS = 7
SAID_ROUNDS, KNOWN_ROUNDS = 6, 15  # for which a record is sent, and news of the same reach is not passed on again
SHARPER = 0.6  # a shift is told again when its doubt has fallen to this share
_HOPS_BYTES = 2
_SHIFT = struct.Struct("<5f")  # the former place from the survey's centre, the move, and its doubt, in metres


def _is_news(shift: Shift, told: Shift) -> bool:
    return shift.home != told.home or bool(shift.by) != bool(told.by) or shift.doubt_m < SHARPER * told.doubt_m


class MoveNotice:
    def __init__(self, outbox: Outbox, centre: complex, warning_hops: int | None, told: Shift | None) -> None:
        """`warning_hops` is None unless a move has ended the stake's last life. An earlier life has `told` a shift."""
        self._outbox, self._centre, self._warning_hops, self._told = outbox, centre, warning_hops or 0, told
        self._hops, self._posted = 0, -KNOWN_ROUNDS
        self._shift, self._shift_posted = b"", -KNOWN_ROUNDS
        self._is_posted = False
        if warning_hops is not None:
            self._pass_on(NEWS_HOPS if warning_hops else 0)

    def hear(self, body: bytes) -> Shift | None:
        """Returns the sender's shift, if it tells one."""
        hops = min(max(body[1:2], default=0), NEWS_HOPS) - 1
        if hops > (self._hops if self._outbox.round < self._posted + KNOWN_ROUNDS else -1):
            self._pass_on(hops)
        if len(body) != _HOPS_BYTES + _SHIFT.size:
            return None
        x, y, dx, dy, doubt_m = fields = _SHIFT.unpack_from(body, _HOPS_BYTES)
        return Shift(self._centre + complex(x, y), complex(dx, dy), doubt_m) if math.isfinite(sum(fields)) else None

    def tell(self, shift: Shift | None) -> bytes:
        """Returns the record if it has news of a move, which should go at once and not a wake later at every hop."""
        if shift is None or (self._told and not _is_news(shift, self._told)):
            return b""
        home, self._told, self._shift_posted = shift.home - self._centre, shift, self._outbox.round
        self._shift = _SHIFT.pack(home.real, home.imag, shift.by.real, shift.by.imag, shift.doubt_m)
        self._post()
        return self._record() if shift.by else b""

    def review(self) -> None:
        if self._is_posted:
            self._outbox.reword(wire.MOVED, None, self._record())
            if self._outbox.round > max(self._posted, self._shift_posted) + SAID_ROUNDS:
                self._is_posted = False
                self._outbox.withdraw(wire.MOVED, None)

    def _pass_on(self, hops: int) -> None:
        self._hops, self._posted = hops, self._outbox.round
        self._post()

    def _post(self) -> None:
        self._is_posted = True
        self._outbox.post(wire.MOVED, None, self._record(), eager=3)
        self._outbox.hurry(wire.MOVED, None)

    def _record(self) -> bytes:
        since = self._outbox.round - SAID_ROUNDS
        hops = bytes((self._warning_hops * (since <= 0), self._hops * (since <= self._posted)))
        return hops + self._shift * (since <= self._shift_posted)
