"""What a GPS stake says of its own receiver, in one byte of its beacon."""

import math
from typing import NamedTuple, Self

_UNCHECKED, _DISPUTED, _CHECKED, _EXCLUDED, _DOUBT = 0x00, 0x40, 0x80, 0xC0, 0x3F
_UNIT_M, _STEPS_PER_DOUBLING = 0.25, 3.5  # up to 65 km
NEWS_M = 0.7  # a smaller change of doubt waits for the next stamp


class Verdict(NamedTuple):
    """One of four states: unchecked, checked, disputed or excluded. The last two count as checked."""

    checked: bool = True  # by other receivers
    excluded: bool = False  # it is wrong, and gives no correction
    doubt_m: float = 0.0  # the root mean square of its possible error, on top of its noise
    disputed: bool = False  # two groups of receivers are offset from each other, so any place may be off by the doubt

    @classmethod
    def of(cls, checked: bool, excluded: bool, doubt_m: float, disputed: bool = False) -> Self:
        """Rounded as it is on air."""
        return cls.from_code(cls(checked, excluded, doubt_m, disputed).code)

    @classmethod
    def from_code(cls, code: int) -> Self:
        state, steps = code & ~_DOUBT, code & _DOUBT
        doubt_m = _UNIT_M * 2.0 ** (steps / _STEPS_PER_DOUBLING) if steps else 0.0
        return cls(state != _UNCHECKED, state == _EXCLUDED, doubt_m, state == _DISPUTED)

    @property
    def code(self) -> int:
        steps = _STEPS_PER_DOUBLING * math.log2(max(self.doubt_m / _UNIT_M, 1.0))
        doubt = round(steps) if steps < _DOUBT else _DOUBT  # one that garbled baselines left unknown is the widest
        return (_EXCLUDED if self.excluded else _DISPUTED if self.disputed else _CHECKED * self.checked) | doubt

    def worse_than(self, other: Self) -> bool:
        """By enough to be news."""
        is_graver = self.excluded > other.excluded or self.disputed > other.disputed
        return is_graver or self.doubt_m > 1.5 * other.doubt_m + NEWS_M


SOUND = Verdict()
VERDICT_OF_CODE = tuple(Verdict.from_code(code) for code in range(256))
