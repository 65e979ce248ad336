"""Whose time wins when two stakes disagree. Any two claims rank alike everywhere, so a survey comes to agree."""

import math
import struct
from typing import NamedTuple

ALONE, ONCE_AGREED, AGREED = range(3)  # whether a neighbour has had the same time in this life, and lately
_CALL = struct.Struct("<dfdB")
_POLL = struct.Struct("<Bd")  # follows, until the count is full
CLAIM_SIZES = _CALL.size, _CALL.size + _POLL.size
MOST_CLOCKS = 8  # that are counted for one time
SURE_CLOCKS = MOST_CLOCKS // 2 + 1  # cannot be outnumbered, so a district that restarts with one wrong time yields
_FIXED = 0x80  # a flag beside the backing
_LATEST_S = 2.0**39
_GUESSED = -2 * _LATEST_S


class Claim(NamedTuple):
    time_s: float
    kept_s: float  # how long boot timers have carried this time without a gap
    merit: float  # of its first reading
    backing: int
    clocks: int = MOST_CLOCKS  # that are known to show it
    own_lead_s: float = 0.0  # of the claimant's own clock over it; NaN if that clock is known to be wrong
    is_fixed: bool = False  # receivers have shown it

    def pack(self) -> bytes:
        call = _CALL.pack(*self[:3], self.backing | _FIXED * self.is_fixed)
        return call + (_POLL.pack(self.clocks, self.own_lead_s) if self.clocks < MOST_CLOCKS else b"")

    def outnumbers(self, other: "Claim") -> bool:
        """Counts lag behind each other, so it takes twice as many clocks. One alone proves nothing."""
        return self.clocks >= 2 * max(other.clocks, 1)

    def beats(self, other: "Claim", margin_s: float, far_s: float = 0.0) -> bool:
        """Receivers decide between times that are `far_s` apart, and then clocks do.

        Failing that a shared time beats a lone one, and then one kept longer by the margin.
        """
        if self.is_fixed != other.is_fixed and abs(self.time_s - other.time_s) > far_s:
            return self.is_fixed
        are_counted = not (self.is_fixed and other.is_fixed)  # a time that receivers set claims every clock
        if are_counted and (self.outnumbers(other) or other.outnumbers(self)):
            return self.clocks > other.clocks
        if bool(self.clocks) != bool(other.clocks) and abs(self.kept_s - other.kept_s) <= margin_s:
            return bool(self.clocks)  # stakes that stopped together guess alike, so their sharing it proves nothing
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
    if len(body) not in CLAIM_SIZES:
        return None
    claim = Claim(*_CALL.unpack_from(body), *(_POLL.unpack(body[_CALL.size :]) if body[_CALL.size :] else ()))
    claim = claim._replace(backing=claim.backing & ~_FIXED, is_fixed=claim.backing >= _FIXED)
    is_sound = abs(claim.time_s) < _LATEST_S and math.isfinite(claim.kept_s + claim.merit) and claim.backing <= AGREED
    return claim if is_sound and claim.clocks <= MOST_CLOCKS else None
