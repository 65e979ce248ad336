"""Errors that most of a stake's anchors may have, though each has passed its own test.

They widen the published region and nothing else. As doubts in the beacons they would blunt the very tests that can end
them, and keep each other alive. journal/receivers/regions-hold-what-no-test-has-excluded.md has the measurements.
"""

import math
from collections.abc import Callable

import numpy as np

from icestake.stake.gnss.beacons import TIED, Beacons
from icestake.stake.gnss.hints import LONE_LEAD, NEAR_RANGES, WATCH_ROUNDS, may_ask_mesh
from icestake.stake.gnss.raim import FEW, GRAVE_M, SLIGHT_M
from icestake.stake.gnss.receiver import slow_m2
from icestake.stake.gnss.station import Station
from icestake.stake.gnss.witnesses import HELD_M2, Fellows, Witnesses
from icestake.stake.model import Model

DOUBTERS = 3  # so many receivers that doubt themselves speak for the rest ...
POOREST_M = 20.0  # ... unless by more than this, which is a fault and no scatter
POOR_REACH = 1.5  # of their least doubt. A region holds this much more
YOUNG_ROUNDS = 18  # from the anchors' first test, until the GPS stakes' hints could have come
FAINT, FAINT_REACH = 9.0, 1.3  # meanwhile a region holds so many times an offset that explains this chi-square
UNTESTED = 2  # so many anchors that no test reaches may be one side of a dispute
VAGUE_M, THIN_VAGUE_M = 8.0, 4.5  # a baseline whose length has a greater deviation tests nothing, nor in a thin frame
SETTLING_ROUNDS, HOP_ROUNDS = 75, 6.0  # until a mesh shows an offset: at least, and for each hop to the anchors
MISFIT, STANDING = 16.0, 6.0  # the chi-square of such an offset, and that down to which it stands
HELD_M, SHOWN_REACH = 20.0, 2.0  # a region holds this much meanwhile, and so many times what the mesh shows
REVIEW_ROUNDS = 5  # between two tests by the mesh


class Unexcluded:
    def __init__(self, beacons: Beacons, station: Station, model: Model) -> None:
        self._beacons, self._station, self._model = beacons, station, model
        self._untested_m, self._due_s = 0.0, -math.inf
        self._is_tested = False  # by sharp baselines to all the anchors
        self._is_shown = False  # by the mesh, which then loosens the ties that misfit, and so hides most of it

    def error_m(self, now_s: float, fellows: Callable[[float], Fellows], is_thin: bool) -> float:
        """What a region must hold, in quadrature."""
        rounds = (now_s - self._station.first_map.unbacked_s) / self._model.round_s
        self._is_tested &= rounds > YOUNG_ROUNDS
        if self._is_tested or len(self._beacons.held) < FEW or (rounds > WATCH_ROUNDS and not self._untested_m):
            return self._by_scatter_m()
        others, everyone = self._station.others(now_s), fellows(now_s)
        if not (may_ask_mesh(others) and self._are_vague(everyone, is_thin)):
            self._untested_m, self._due_s = 0.0, -math.inf
            self._is_tested = len(everyone.slots) == len(self._beacons.witnesses())
        elif now_s >= self._due_s:
            self._untested_m, self._due_s = self._by_mesh_m(others, rounds), now_s + REVIEW_ROUNDS * self._model.round_s
        hinted_m = self._by_first_baselines_m(others, everyone) if rounds <= YOUNG_ROUNDS else 0.0
        return max(self._by_scatter_m(), self._untested_m, hinted_m)

    def _by_scatter_m(self) -> float:
        """Where several receivers seem some metres off, the others may only agree by chance.

        Among few receivers, all doubt themselves for want of witnesses, and regions hold that already.
        """
        if len(self._beacons.held) <= FEW:
            return 0.0
        beacons, gps = self._beacons, self._model.sheet.gps
        stated_m2 = gps.sigma_m**2 + gps.bias_sigma_m**2 + slow_m2(self._model)
        noisier_m2 = (beacons.plain_m2 - beacons.table[:, TIED] - stated_m2).tolist()  # a track's noise holds its tie's
        beyond_m2 = (each.verdict.doubt_m**2 + max(noisier_m2[each.slot], 0.0) for each in beacons.live())
        doubts_m2 = sorted(m2 for m2 in beyond_m2 if SLIGHT_M**2 < m2 < POOREST_M**2)
        return POOR_REACH * math.sqrt(doubts_m2[-DOUBTERS]) if len(doubts_m2) >= DOUBTERS else 0.0

    def _by_first_baselines_m(self, others: Witnesses, everyone: Fellows) -> float:
        """An offset between two groups of anchors that the stake's own baselines hint at."""
        fellows, receiver = everyone.among(self._beacons.trusted()).nominal(), self._station.receiver
        if len(fellows.slots) + bool(receiver) < FEW:
            return 0.0
        split = others.split(receiver, fellows) if receiver else others.split_among(fellows)
        is_hinted = split.explained > max(FAINT, split.by_one - LONE_LEAD) and split.offset_m > GRAVE_M
        return FAINT_REACH * split.offset_m if is_hinted else 0.0

    def _are_vague(self, fellows: Fellows, is_thin: bool) -> bool:
        """Short baselines are so only in passing. A missing one counts in a thin frame, where no pose stands in."""
        if self._beacons.span_m <= NEAR_RANGES * self._model.range_m:
            return False
        _, v, b = fellows.figure
        vague = np.count_nonzero((v - np.abs(b))[1:] > (THIN_VAGUE_M if is_thin else VAGUE_M) ** 2)
        return int(vague) + is_thin * (len(self._beacons.witnesses()) - len(fellows.slots)) >= UNTESTED

    def _by_mesh_m(self, others: Witnesses, rounds: float) -> float:
        """Where baselines are vague, only the mesh can show that receivers share an offset, once it has settled."""
        beacons, split = self._beacons, others.split_by_mesh()
        misfit = max(split.explained, split.by_one) * (rounds > 0.5 * SETTLING_ROUNDS)
        self._is_shown = misfit > (STANDING if self._is_shown else MISFIT)
        believed = [each.slot for each in beacons.live() if each.verdict.checked and not each.verdict.excluded]
        untied = sum(not 0.0 < beacons.table[slot, TIED] < HELD_M2 for slot in believed)
        settling = max(SETTLING_ROUNDS, min(HOP_ROUNDS * beacons.span_m / self._model.range_m, WATCH_ROUNDS))
        is_cleared = rounds > settling and untied < UNTESTED and not self._is_shown
        return 0.0 if is_cleared else max(HELD_M, SHOWN_REACH * split.offset_m)
