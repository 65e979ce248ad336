"""What a GPS stake says of its own receiver, in one byte of its beacon."""

import math
from typing import NamedTuple, Self

_CHECKED, _EXCLUDED, _DOUBT = 0x80, 0x40, 0x3F
_UNIT_M, _STEPS_PER_DOUBLING = 0.25, 3.5  # up to 65 km
NEWS_M = 0.7  # a smaller change of doubt waits for the next stamp


class Verdict(NamedTuple):
    checked: bool = True  # by other receivers, or for want of any
    excluded: bool = False  # it is wrong, and gives no correction
    doubt_m: float = 0.0  # the root mean square of its possible error, on top of its noise

    @classmethod
    def of(cls, checked: bool, excluded: bool, doubt_m: float) -> Self:
        """Rounded as it is on air."""
        return cls.from_code(cls(checked, excluded, doubt_m).code)

    @classmethod
    def from_code(cls, code: int) -> Self:
        steps = code & _DOUBT
        doubt_m = _UNIT_M * 2.0 ** (steps / _STEPS_PER_DOUBLING) if steps else 0.0
        return cls(bool(code & _CHECKED), bool(code & _EXCLUDED), doubt_m)

    @property
    def code(self) -> int:
        steps = _STEPS_PER_DOUBLING * math.log2(max(self.doubt_m / _UNIT_M, 1.0))
        doubt = round(steps) if steps < _DOUBT else _DOUBT  # one that garbled baselines left unknown is the widest
        return _CHECKED * self.checked | _EXCLUDED * self.excluded | doubt

    def worse_than(self, other: Self) -> bool:
        """By enough to be news."""
        return self.excluded > other.excluded or self.doubt_m > 1.5 * other.doubt_m + NEWS_M


SOUND = Verdict()
VERDICT_OF_CODE = tuple(Verdict.from_code(code) for code in range(256))
