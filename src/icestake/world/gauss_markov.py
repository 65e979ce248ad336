"""A first-order Gauss-Markov process that can be read at any time, in any order, without state.

It is Lévy's construction with the Ornstein-Uhlenbeck bridge. Values at knots far apart are independent. Between two
values that are 2d apart, with r = exp(-d / correlation time), the midpoint has mean r (left + right) / (1 + r²) and
variance (1 - r²) / (1 + r²).
"""

import math

import numpy as np

from icestake.world.draws import Of, derive, normal

_KNOT_GAP = 16  # in correlation times: neighbouring knots should correlate by exp(-16)
_HALVINGS = 18  # the process is constant for 6e-5 of a correlation time


def gauss_markov(keys: np.ndarray, what: Of, t_s: np.ndarray, correlation_s: float) -> np.ndarray:
    """Each key's process at its time. It has unit variance, and correlates by exp(-dt / `correlation_s`)."""
    width = 1 << _HALVINGS
    cell_s = _KNOT_GAP * correlation_s / width
    cell = np.floor(t_s / cell_s).astype(np.int64)
    start = cell & -width
    left, right = normal(derive(keys, start), what), normal(derive(keys, start + width), what)
    while width := width // 2:
        r = math.exp(-width * cell_s / correlation_s)
        spread = math.sqrt((1 - r * r) / (1 + r * r))
        middle = r * (left + right) / (1 + r * r) + spread * normal(derive(keys, start + width), what)
        is_later = cell >= start + width
        left, right = np.where(is_later, middle, left), np.where(is_later, right, middle)
        start = start + width * is_later
    return left
