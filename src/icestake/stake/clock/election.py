"""Whose time wins when two stakes disagree. Any two claims rank alike everywhere, so a survey comes to agree."""

import math
import struct
from typing import NamedTuple

ALONE, ONCE_AGREED, AGREED = range(3)  # whether a neighbour has had the same time in this life, and lately
_CALL = struct.Struct("<dfdB")
CLAIM_BYTES = _CALL.size
_LATEST_S = 2.0**39
_GUESSED = -2 * _LATEST_S


class Claim(NamedTuple):
    time_s: float
    kept_s: float  # how long boot timers have carried this time without a gap
    merit: float  # of its first reading
    backing: int

    def pack(self) -> bytes:
        return _CALL.pack(*self)

    def beats(self, other: "Claim", margin_s: float) -> bool:
        """A time that others share beats a lone one, and then the one kept longer by more than the margin wins."""
        if (self.backing == ALONE) != (other.backing == ALONE):
            return other.backing == ALONE
        if abs(self.kept_s - other.kept_s) > margin_s:
            return self.kept_s > other.kept_s
        return (self.backing, self.merit, self.time_s) > (other.backing, other.merit, other.time_s)


def merit_of(boot_s: float, is_guess: bool) -> float:
    """Of clocks that were read at the same moment, a backward step shows on the disk, so the earliest is the likeliest.

    Guesses rank below them all. Each is a lower bound, so among them the latest is the best.
    """
    return _GUESSED + boot_s if is_guess else -abs(boot_s)


def unpack_claim(body: bytes) -> Claim | None:
    if len(body) != _CALL.size:
        return None
    claim = Claim(*_CALL.unpack(body))
    is_sound = abs(claim.time_s) < _LATEST_S and math.isfinite(claim.kept_s + claim.merit) and claim.backing <= AGREED
    return claim if is_sound else None
