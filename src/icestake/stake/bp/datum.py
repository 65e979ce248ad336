"""Ties a stake's mesh to the world, allowing for how far the mesh lags behind the ice."""

from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.process_noise import unseen_turn
from icestake.stake.core.arrays import Points
from icestake.stake.core.particles import Cloud
from icestake.stake.gnss.beacons import MAX_BEACONS, STALE_ROUNDS
from icestake.stake.gnss.flow import SHEAR
from icestake.stake.gnss.heading import turn_back
from icestake.stake.gnss.kriging import correct
from icestake.stake.model import Model

PULL_M = 0.35  # ice that moves this far in a round pulls a mode half way to the anchors' image
MENDING, MOST_PULL = 2.0, 0.6  # the pull is so many times as strong while two parts of a mesh fit together again
HELD_ROUNDS = 15  # baselines improve for this long, and the mesh would keep the long bend of the first ones ...
HELD_M, HELD_PULL = 1.8, 0.15  # ... so a mode wider than this stays tied to its image
FOLLOW_ROUNDS = 100  # how long the mesh takes to follow a shear of the ice


class Correction(NamedTuple):
    """What `kriging.correct` returns. The defaults are those before any correction."""

    unseen_m2: float = 0.0
    misfit: float = 1.0
    age_s: float = -1.0
    velocity: complex = 0j
    speed_variance: float = np.inf
    weights: Points = np.zeros(MAX_BEACONS, np.complex128)
    old_fixes_m2: float = 0.0
    mistied_m2: float = 0.0


class Datum:
    def __init__(self, anchors: Anchors, model: Model) -> None:
        self._anchors, self._model = anchors, model
        self._now_s = self._seated_s = self._bent_m = 0.0
        self._least_pull = 1.0

    def begin_round(self, now_s: float, in_mesh: bool) -> None:
        model, speed_m_per_s = self._model, self._anchors.speed_m_per_s
        self._now_s = now_s
        if not in_mesh:
            self._seated_s = now_s
        moved_m2 = (speed_m_per_s * model.round_s) ** 2  # ice that outruns the mesh makes it lean on the anchors
        self._least_pull = min(moved_m2 / (moved_m2 + PULL_M**2) + 1e-9, MOST_PULL)
        lag_s = min(now_s - self._seated_s, FOLLOW_ROUNDS * model.round_s, model.round_s / self._least_pull)
        self._bent_m = SHEAR * speed_m_per_s * lag_s

    def correct(self, cloud: Cloud, shift: Cloud) -> Correction:
        """See `kriging.correct`."""
        beacons, model, now_s = self._anchors.beacons, self._model, self._now_s
        spun = unseen_turn(beacons.table, now_s, self._seated_s, model.round_s, beacons.bound_m_per_s)
        ice = now_s, beacons.bound_m_per_s, self._bent_m, spun
        return Correction._make(correct(beacons.table, beacons.clouds, cloud, *ice, shift))

    def turn_back(self, place: complex) -> complex:
        """See `heading.turn_back`."""
        beacons, model, now_s = self._anchors.beacons, self._model, self._now_s
        since_s = now_s - STALE_ROUNDS * model.round_s - model.sheet.gps.interval_s
        return turn_back(beacons.table, beacons.clouds, place, now_s, since_s, beacons.bound_m_per_s)

    def pull(self, age_rounds: int, width_m: float) -> float:
        """The least share by which a mode moves to the anchors' image in a round."""
        least = min(MENDING * self._least_pull, MOST_PULL) if self._anchors.is_mending else self._least_pull
        if age_rounds >= HELD_ROUNDS or self._anchors.frame.thin:
            return least
        return max(least, HELD_PULL * min(width_m - HELD_M, 1.0))
