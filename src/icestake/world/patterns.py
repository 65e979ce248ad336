"""The first bytes for which each radio wakes its stake. Stakes are places in `known`."""

from functools import lru_cache, reduce

import numpy as np

from icestake.stake.ports import MOST_PATTERNS, PATTERN_BYTES, Pattern
from icestake.world.dozing import check_patterns

_WORDS = PATTERN_BYTES // 8


class Patterns:
    def __init__(self, stakes: int) -> None:
        self.are_set = np.zeros(stakes, bool)
        self._given: list[tuple[Pattern, ...]] = [()] * stakes
        self._table = np.empty((stakes, 0, 2, _WORDS), np.uint64)

    def set(self, stake: int, patterns: tuple[Pattern, ...]) -> None:
        self.are_set[stake] = bool(patterns)
        if patterns != self._given[stake]:
            compiled, self._given[stake] = _compiled(patterns), patterns
            if (more := len(patterns) - self._table.shape[1]) > 0:
                self._table = np.hstack([self._table, np.tile(_compiled(())[:more], (len(self._table), 1, 1, 1))])
            self._table[stake] = compiled[: self._table.shape[1]]

    def fit(self, stakes: np.ndarray, payloads: np.ndarray) -> np.ndarray:
        """Whether each frame fits a pattern of the stake beside it."""
        heads, table = payloads.astype(f"S{PATTERN_BYTES}").view(np.uint64).reshape(-1, 1, _WORDS), self._table[stakes]
        wrong = heads & table[:, :, 0] ^ table[:, :, 1]
        fits = np.zeros(len(stakes), bool)
        for words in wrong.transpose(1, 2, 0):
            fits |= reduce(np.bitwise_or, words) == 0
        return fits & self.are_set[stakes]


@lru_cache(maxsize=4096)
def _compiled(patterns: tuple[Pattern, ...]) -> np.ndarray:
    """A mask and a value for each pattern, as words. The rest fit nothing."""
    check_patterns(patterns)
    padded = [*patterns, *[Pattern(0, b"\0", b"\1")] * (MOST_PATTERNS - len(patterns))]
    parts = ((bytes(offset) + part).ljust(PATTERN_BYTES, b"\0") for offset, *both in padded for part in both)
    return np.frombuffer(b"".join(parts), np.uint64).reshape(MOST_PATTERNS, 2, _WORDS)
