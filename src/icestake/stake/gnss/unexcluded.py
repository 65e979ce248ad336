"""Errors that all of a stake's anchors may have, and that no test has excluded yet.

One is their lag behind ice that outruns its bound. Another is a small offset that their marks have faintly shown. The
last is an offset that unproven anchors may share on thin ground, where only a settled mesh can show it. The published
region is wider meanwhile, and moved on by a lag that the fixes show. Nothing else changes: as a doubt in the beacons it
would blunt the tests.
journal/receivers/regions-hold-what-no-test-has-excluded.md has the numbers.
"""

import math
from collections.abc import Callable

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.raim import FEW
from icestake.stake.gnss.receiver import UNNOTICED_FIXES
from icestake.stake.gnss.speedometer import lag_m, shown_lag
from icestake.stake.gnss.station import Station
from icestake.stake.gnss.witnesses import Fellows
from icestake.stake.model import Model

YOUNG_ROUNDS, WATCH_ROUNDS = 18, 180  # from the anchors' first test: baselines are new, and an offset is no jump yet
UNTESTED = 2  # so many anchors that no test reaches may be one side of a dispute
OFFSET_M, EXCLUDED_ODDS = 15.0, 0.01  # a test must make such an offset between two groups so much less likely
SETTLING_ROUNDS, HOP_ROUNDS = 75, 6.0  # until a mesh shows an offset: at least, and for each hop to the anchors
MISFIT, STANDING = 16.0, 6.0  # the chi-square of such an offset, and that down to which it stands
HELD_M, SHOWN_REACH = 20.0, 2.0  # a region holds this much meanwhile, and so many times what the mesh shows
ROUNDED = 0.9  # of a doubt: the least that its code on the air leaves
REVIEW_ROUNDS = 5  # between two tests by the mesh


class Unexcluded:
    def __init__(self, beacons: Beacons, station: Station, model: Model) -> None:
        self._beacons, self._station, self._model = beacons, station, model
        self._untested_m, self._due_s = 0.0, -math.inf
        self._lag_m, self._lagged_s = 0.0, -math.inf  # as of this newest fix
        self.behind = 0j  # the part of that lag which the fixes show. The published region is moved on by it
        self._fading_s = UNNOTICED_FIXES * max(model.sheet.gps.interval_s, model.round_s)
        self._is_tested = False  # by baselines to all the anchors ...
        self._was_held = False  # ... but if those once left an offset open, the mesh may still overrule them
        self._is_shown = False  # by the mesh, which then loosens the ties that misfit, and so hides most of it

    def error_m(self, now_s: float, fellows: Callable[[float], Fellows], is_thin: bool) -> float:
        """What a region must hold, in quadrature."""
        beacons = self._beacons
        if self._lagged_s != beacons.fixed_s:
            believed = [each.last for each in beacons.held.values() if each.last and not each.verdict.excluded]
            trailing = [each for each in believed if not beacons.raised_by(each)]
            left_m = self._lag_m * math.exp(min(self._lagged_s - beacons.fixed_s, 0.0) / self._fading_s)
            self._lagged_s, self._lag_m = beacons.fixed_s, lag_m(self._model, trailing, beacons.first_s)
            if len(trailing) < len(believed):  # tracks that have given up the bound must still catch up with the ice
                self._lag_m = max(self._lag_m, left_m)
            shown = shown_lag(self._model, trailing, beacons.first_s) * len(trailing) / max(len(believed), 1)
            self.behind = shown and shown * min(self._lag_m / abs(shown), 1.0)
        return math.hypot(self._lag_m, self._shared_m, self._offset_m(now_s, fellows, is_thin))

    @property
    def _shared_m(self) -> float:
        """Where several proven anchors are in doubt, the rest may share their offset, and have passed by chance."""
        least_m = ROUNDED * (doubt_m := self._station.mark.faint_doubt_m)
        doubted = [each for each in self._beacons.held.values() if each.verdict.doubt_m > least_m]
        is_held = any(each.tag == self._beacons.own_tag for each in doubted)  # by its own doubt already
        return SHOWN_REACH * doubt_m * (sum(each.is_proven for each in doubted) >= UNTESTED and not is_held)

    def _offset_m(self, now_s: float, fellows: Callable[[float], Fellows], is_thin: bool) -> float:
        beacons, round_s = self._beacons, self._model.round_s
        rounds = (now_s - self._station.first_map.unbacked_s) / round_s
        self._is_tested &= rounds > YOUNG_ROUNDS
        self._was_held |= self._untested_m > 0.0
        if self._is_tested and self._was_held and rounds <= WATCH_ROUNDS and now_s >= self._due_s:
            held_m, self._due_s = self._by_mesh_m(now_s, rounds), now_s + REVIEW_ROUNDS * round_s
            self._is_tested, self._untested_m = not self._is_shown, held_m * self._is_shown
        if self._is_tested or len(beacons.held) < FEW or (rounds > WATCH_ROUNDS and not self._untested_m):
            return 0.0
        if beacons.unproven() < UNTESTED:
            return 0.0
        everyone = fellows(now_s)
        if not (self._is_shown or (is_thin and rounds <= YOUNG_ROUNDS) or self._is_open(now_s, everyone, is_thin)):
            self._untested_m, self._due_s = 0.0, -math.inf
            self._is_tested = len(everyone.slots) == len(beacons.witnesses())
        elif now_s >= self._due_s:
            self._untested_m, self._due_s = self._by_mesh_m(now_s, rounds), now_s + REVIEW_ROUNDS * round_s
        return self._untested_m

    def _is_open(self, now_s: float, everyone: Fellows, is_thin: bool) -> bool:
        """Whether the stake's own baselines leave an offset open, because they are too vague or because they show it.

        Several missing ones count only among few neighbours, where no pose stands in.
        """
        station, trusted = self._station, self._beacons.trusted()
        fellows = everyone.among(trusted)
        unseen = min(len(trusted) - len(fellows.slots), len(trusted) if is_thin else 1)
        log_odds = station.others(now_s).split_log_odds(station.receiver, fellows, OFFSET_M, unseen)
        return not log_odds < math.log(EXCLUDED_ODDS)

    def _by_mesh_m(self, now_s: float, rounds: float) -> float:
        """A mesh began on the fixes and keeps much of their error, so it must exclude a smaller offset."""
        beacons = self._beacons
        offset_m, explained, log_odds = self._station.others(now_s).split_by_mesh(OFFSET_M / SHOWN_REACH)
        self._is_shown = explained * (rounds > 0.5 * SETTLING_ROUNDS) > (STANDING if self._is_shown else MISFIT)
        settling = max(SETTLING_ROUNDS, min(HOP_ROUNDS * beacons.span_m / self._model.range_m, WATCH_ROUNDS))
        is_cleared = rounds > settling and log_odds < math.log(EXCLUDED_ODDS) and not self._is_shown
        return 0.0 if is_cleared else max(HELD_M, SHOWN_REACH * offset_m)
