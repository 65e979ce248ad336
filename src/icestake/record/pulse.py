"""The time to which a long sim puts off a row's `next_s`. Readers tell such a row from a sleep by that."""

from typing import NamedTuple, TypeVar

import numpy as np

PULSE_ROUNDS = 10  # a settled stake's. With older evidence it counts as silent, which its rows must show

_Times = TypeVar("_Times", float, np.ndarray)


class Pulse(NamedTuple):
    round_s: float
    end_s: float  # of the run

    def due_s(self, t_s: float, age_s: float) -> float:
        return min(self._after(t_s - max(age_s, 0.0)), self.end_s)

    def are_put_off(self, t_s: np.ndarray, age_s: np.ndarray, next_s: np.ndarray) -> np.ndarray:
        return next_s == np.minimum(self._after(t_s - np.maximum(age_s, 0.0)), self.end_s)

    def _after(self, heard_s: _Times) -> _Times:
        return (heard_s // self.round_s + PULSE_ROUNDS + 1) * self.round_s
