"""What a stake that has no sharp place can tell of its own move, from its peers' accounts of theirs and its ranges."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from icestake.stake.model import Model

LINK_DEVIATIONS = 5.0  # of a link's error: a range this near to a distance fits it
BLOCKED_MEANS = 5.0  # one blocked path in 150 adds more than this many times their mean
CHANCE = 0.01  # of the shifts that a peer's account allows, so few may fit a stake that was left behind
CROSSED = 0.08  # of a ring of 45 m: a second that crosses it at over 20 degrees leaves less
HEARSAY = 1.5  # times a shift: with this doubt, no account names a stake alone
TRIALS = 400  # shifts that are tried, evenly spread over a disc or a ring
_GOLDEN_ANGLE = math.pi * (3.0 - math.sqrt(5.0))


class Shift(NamedTuple):
    """How a stake was moved. One that has found itself where it was has a shift of 0."""

    home: complex  # its former place
    by: complex
    doubt_m: float  # the radius about `home + by` that holds its new place


Account = tuple[Shift, float]  # a peer's, and the range to that peer now


def carried_along(home: complex, accounts: Sequence[Account], model: Model) -> Shift | None:
    """The shift of moved peers, if most ranges to them are as they were, though their move alone would change some."""
    noise_m = LINK_DEVIATIONS * model.link_sigma_m
    moved = [(shift, range_m) for shift, range_m in accounts if shift.by]
    kept = [(shift, range_m) for shift, range_m in moved if abs(range_m - abs(shift.home - home)) < noise_m]
    if 2 * len(kept) <= len(moved):
        return None
    _, by, doubt_m = min((shift for shift, _ in kept), key=lambda shift: shift.doubt_m)
    steps = np.arange(TRIALS)
    trials = by + doubt_m * np.sqrt(steps / TRIALS) * np.exp(1j * _GOLDEN_ANGLE * steps)
    for shift, range_m in kept:
        trials = trials[np.abs(np.abs(shift.home + trials - home) - range_m) < noise_m]
    if len(kept) == 1:  # a blocked path may have done it, and a sound stake would then name all the others
        doubt_m = max(doubt_m, HEARSAY * abs(by))
    return Shift(home, by, doubt_m + model.link_sigma_m) if len(trials) < CHANCE * TRIALS else None


def parted(home: complex, radius_m: float, accounts: Sequence[Account], model: Model, radio_m: float) -> Shift | None:
    """The shift that fits the ranges to peers which have stayed, if half of them exclude a disc about `home`.

    Ranges that are off alike must be beyond a blocked path, and the error `radio_m` that its radio is suspected of.
    """
    noise_m = LINK_DEVIATIONS * model.link_sigma_m
    stayed = [(shift.home - home, range_m, noise_m + shift.doubt_m) for shift, range_m in accounts if not shift.by]
    offs_m = [off_m for apart, range_m, slack_m in stayed if abs(off_m := range_m - abs(apart)) > slack_m + radius_m]
    if not offs_m or 2 * len(offs_m) < len(stayed):
        return None
    excused_m = noise_m + BLOCKED_MEANS * model.nlos_mean_m + radio_m
    if max(offs_m) - min(offs_m) < 2 * noise_m + radio_m and max(map(abs, offs_m)) < excused_m:
        return None
    trials = _fitting([(apart, range_m, 2 * slack_m) for apart, range_m, slack_m in stayed])
    if not len(trials):
        return None
    by = complex(trials.mean())
    return Shift(home, by, float(np.abs(trials - by).max()) + noise_m)


def stayed_put(home: complex, accounts: Sequence[Account], model: Model) -> Shift | None:
    """A shift of 0, if all ranges to peers which have stayed are as they were, and few moves would leave them so."""
    noise_m = LINK_DEVIATIONS * model.link_sigma_m
    stayed = [(shift.home - home, range_m, noise_m) for shift, range_m in accounts if not shift.by]
    if not stayed or any(abs(range_m - abs(apart)) > noise_m for apart, range_m, _ in stayed):
        return None
    return Shift(home, 0j, noise_m) if len(_fitting(stayed)) < CROSSED * TRIALS else None


def _fitting(rings: Sequence[tuple[complex, float, float]]) -> np.ndarray:
    """Those trials on the smallest ring that lie in all. A ring is a centre, a radius and half a width."""
    centre, radius_m, _ = min(rings, key=lambda ring: ring[1])
    trials = centre + radius_m * np.exp(1j * math.tau * np.arange(TRIALS) / TRIALS)
    for centre, radius_m, width_m in rings:
        trials = trials[np.abs(np.abs(centre - trials) - radius_m) < width_m]
    return trials
