"""What a GPS stake holds against its own receiver, in the form that outlives a restart."""

import struct
from typing import NamedTuple, Self

from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import Verdict

_HEAD, _TRACK = struct.Struct("<BBB"), struct.Struct("<7d")


class Charge(NamedTuple):
    verdict: Verdict
    witnesses: int  # behind the verdict. Fewer cannot clear it
    heard: int  # other receivers then, left out or not
    former: Track | None  # from before the receiver jumped, if it did

    def pack(self) -> bytes:
        head = _HEAD.pack(self.verdict.code, self.witnesses, self.heard)
        if self.former is None:
            return head
        t_s, position, velocity, *sigmas = self.former
        return head + _TRACK.pack(t_s, position.real, position.imag, velocity.real, velocity.imag, *sigmas)

    @classmethod
    def unpack(cls, data: bytes) -> Self | None:
        if len(data) not in (_HEAD.size, _HEAD.size + _TRACK.size):
            return None
        (code, witnesses, heard), former = _HEAD.unpack_from(data), None
        if len(data) > _HEAD.size:
            t_s, x, y, vx, vy, noise_m, speed_sigma = _TRACK.unpack_from(data, _HEAD.size)
            former = Track(t_s, complex(x, y), complex(vx, vy), noise_m, speed_sigma)
        return cls(Verdict.from_code(code), witnesses, heard, former)

    def is_like(self, other: Self) -> bool:
        """So nearly that it is not worth a write."""
        is_revised = self.verdict.worse_than(other.verdict) or other.verdict.worse_than(self.verdict)
        return self[1:] == other[1:] and not is_revised
