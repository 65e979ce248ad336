"""What a GPS stake holds against its own receiver, in the form that outlives a restart."""

import struct
from typing import NamedTuple, Self

from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import Verdict

_HEAD, _TRACK, _JUMP = struct.Struct("<BBB"), struct.Struct("<7d"), struct.Struct("<2d")
_EXCLUDED = 0x40  # in the first byte, beside the doubt
_JUMPED, _DISPUTED, _WITNESSES = 0x80, 0x40, 0x3F  # in the second


class Charge(NamedTuple):
    verdict: Verdict
    witnesses: int  # behind the verdict. Fewer cannot clear it
    heard: int  # other receivers then, left out or not
    former: Track | None  # from before the receiver jumped, if it did
    jump: complex = 0j  # by which it was seen to go wrong. That still counts when the ice has left the track behind

    def pack(self) -> bytes:
        flags = _JUMPED * bool(self.jump) | _DISPUTED * self.verdict.disputed
        head = _HEAD.pack(self.verdict._replace(disputed=False).code, flags | self.witnesses, self.heard)
        head += _JUMP.pack(self.jump.real, self.jump.imag) if self.jump else b""
        if self.former is None:
            return head
        t_s, position, velocity, *sigmas = self.former
        return head + _TRACK.pack(t_s, position.real, position.imag, velocity.real, velocity.imag, *sigmas)

    @classmethod
    def unpack(cls, data: bytes) -> Self | None:
        has_jump = len(data) >= _HEAD.size and data[1] & _JUMPED
        head_size = _HEAD.size + (_JUMP.size if has_jump else 0)
        if len(data) not in (head_size, head_size + _TRACK.size):
            return None
        (code, flags, heard), former = _HEAD.unpack_from(data), None
        jump = complex(*_JUMP.unpack_from(data, _HEAD.size)) if has_jump else 0j
        if len(data) > head_size:
            t_s, x, y, vx, vy, noise_m, speed_sigma = _TRACK.unpack_from(data, head_size)
            former = Track(t_s, complex(x, y), complex(vx, vy), noise_m, speed_sigma)
        verdict = Verdict.from_code(code)._replace(excluded=bool(code & _EXCLUDED), disputed=bool(flags & _DISPUTED))
        return cls(verdict, flags & _WITNESSES, heard, former, jump)

    def is_like(self, other: Self) -> bool:
        """So nearly that it is not worth a write."""
        is_revised = self.verdict.worse_than(other.verdict) or other.verdict.worse_than(self.verdict)
        return self[1:] == other[1:] and not is_revised
