"""When stakes wake: once in every round, in a fixed slot, at a fresh offset inside it.

Engines advance in steps. Step `round * SLOTS + slot` is one slot of one round.
"""

import numpy as np

from icestake.world.draws import Of, derive, uniform

SLOTS = 8
_EDGE = 0.001  # of a slot, kept free at each end so that rounding never moves a wake into another round


def slots(keys: np.ndarray) -> np.ndarray:
    return (uniform(keys, Of.SLOT) * SLOTS).astype(np.int64)


def step_start_s(step: int, round_s: float) -> float:
    return step * round_s / SLOTS


def wake_times_s(keys: np.ndarray, step: int | np.ndarray, round_s: float) -> np.ndarray:
    """The true times at which stakes of this step's slot wake."""
    offset = uniform(derive(keys, np.atleast_1d(step // SLOTS)), Of.WAKE)
    return (step + _EDGE + (1 - 2 * _EDGE) * offset) * (round_s / SLOTS)


def is_wake(keys: np.ndarray, t_s: np.ndarray, round_s: float) -> np.ndarray:
    """Whether each stake wakes at the very time beside it."""
    return t_s == wake_times_s(keys, (t_s // round_s).astype(np.int64) * SLOTS + slots(keys), round_s)
