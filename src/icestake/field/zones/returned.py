"""Stakes that are back from an outage. They have places at once, but a gap that opened meanwhile shows only later.

A result that agrees with its link leaves no reading, so the record cannot show that a link has been ranged again.
See journal/faults/a-slip-too-small-to-be-a-move.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from icestake.field.links.histories import Histories
from icestake.field.zones.vanished import has_stopped
from icestake.record.estimates import Estimates
from icestake.stake.ports import DataSheet

_LOOKS, _LOOK_ROUNDS = 4, 5  # so a stake waits 15 to 20 rounds, in which a bank's watch finds a gap
_DUE_S, _FEWEST_LOOKS = 3600.0, 2  # in long rounds it need wait only until all links are due, and have been answered
_AWAY_ROUNDS, _AWAY_BYTES = 20, 1000  # no stake hears nothing for so long, nor for so much of a scarce budget

Looks = Sequence[tuple[float, Estimates]]  # the survey at each of `looks_s`


def looks_s(t_s: float, round_s: float) -> list[float]:
    """The rising times at which a stake must not have been away. They are fixed, so that no ground flickers."""
    step_s = round_s * min(max(_DUE_S / _LOOKS // round_s, 1), _LOOK_ROUNDS)
    count, stop = min(max(math.ceil(_DUE_S / step_s), _FEWEST_LOOKS), _LOOKS), math.floor(t_s / step_s) + 1
    return [step_s * each for each in range(max(stop - count, 1), stop)]


def returned(
    stakes: Estimates, t_s: float, looks: Looks, links: Histories, round_s: float, sheet: DataSheet
) -> np.ndarray:
    """A mask over `stakes`, which are carried to `t_s`, of those that were away at a look and have had news since."""
    if not len(links.t_s):
        return np.zeros(len(stakes), bool)
    away_s = max(_AWAY_ROUNDS * round_s, 3600.0 * _AWAY_BYTES / max(sheet.radio.budget_bytes_per_hour, 1))
    first_s, missed_s = np.full((2, len(stakes.names)), np.inf)
    np.minimum.at(first_s, np.append(links.a, links.b), np.tile(links.t_s.take(links.offsets[:-1], mode="clip"), 2))
    for then_s, then in reversed(looks):
        away = then.take(has_stopped(then, round_s) | (then.unheard_s > away_s))
        missed_s[away.stake[first_s[away.stake] < then_s - away.age_s]] = then_s  # the rest had yet to begin
    return t_s - stakes.age_s > missed_s[stakes.stake]
