"""After its first day, a sim writes no row that a reader gets anyway by carrying the last one forward.

A stake that wakes only to relay or to range has no new estimate. So a row's `next_s` is put off until the stake's
evidence is a pulse old, and until then only an estimate that differs gets a row. journal/engines/a-seasons-record.md
"""

import math
from typing import NamedTuple

from icestake.record.pulse import PULSE_ROUNDS, Pulse
from icestake.stake.ports import DAY_S, LEAST_GROWTH, LONGEST_SLEEP_S, Estimate
from icestake.world.scenario import Scenario

WHOLE_ROUNDS = 1440  # in which every wake has its row
_NOISE = 1e-6  # in metres or seconds: of the arithmetic
_MARGIN_M = 1e-3  # that a stake may add to a carried region, against rounding and a slow timer
_MARGIN_S = 1.0  # and to its age


class Row(NamedTuple):
    t_s: float
    estimate: Estimate
    next_s: float  # NaN for the next round


class CarriedRows:
    def __init__(self, scenario: Scenario) -> None:
        self._round_s, self._pulse = scenario.round_s, Pulse(scenario.round_s, scenario.rounds * scenario.round_s)
        self._bound_m_per_s = scenario.sheet.terrain.max_speed_m_per_day / DAY_S
        has_room = (PULSE_ROUNDS + 1) * self._round_s <= LONGEST_SLEEP_S
        self._from_s = WHOLE_ROUNDS * self._round_s if has_room else math.inf
        self._last: dict[int, tuple[Row, bool, float]] = {}  # by stake: its newest, if it was left out, and next_s
        self._written: dict[int, Row] = {}  # by stake: the newest that a reader has
        self._longest_s: dict[int, float] = {}  # by stake: of its real sleeps

    def rows(self, stake: int, new: Row, stop_s: float, is_needed: bool) -> list[Row]:
        """To write for a wake. An estimate that departs from the last with no new evidence is shown beside it.

        No row is put off beyond `stop_s`, a crash or a pause, since the rows on each side of that show when it was.
        Readers allow for a record's longest sleep. So a stake's longest is written as it is, and a row that is not put
        off for a whole pulse, which they can tell, is put off for no longer than that.
        """
        t_s, estimate, wake_s = new
        if is_longest := wake_s - t_s > self._longest_s.setdefault(stake, 0.0):
            self._longest_s[stake] = wake_s - t_s
        if t_s < self._from_s:
            return [new]
        woken_s = (t_s // self._round_s + 2) * self._round_s if math.isnan(wake_s) else wake_s
        last, was_left_out, due_s = self._last.get(stake, (new, False, -math.inf))
        is_fresh = estimate.age_s == 0 and estimate.epoch >= last.estimate.epoch
        is_carried = t_s <= due_s and not is_fresh and self._is_carried(last.estimate, t_s - last.t_s, estimate)
        if is_carried and woken_s <= due_s and not (is_needed or is_longest or self._has_outgrown(stake, new)):
            self._last[stake] = new, True, due_s
            return []
        if (due_s := self._pulse.due_s(t_s, estimate.age_s)) > stop_s:
            due_s = min(stop_s, t_s + self._longest_s[stake])
        may_wait = estimate.growth_m_per_s >= LEAST_GROWTH * self._bound_m_per_s and not is_longest
        is_put_off = may_wait and due_s > woken_s
        self._last[stake], self._written[stake] = (new, False, due_s if is_put_off else -math.inf), new
        earlier = [last] if was_left_out and not (is_fresh or is_carried) else []
        return [*earlier, Row(t_s, estimate, due_s) if is_put_off else new]

    def _has_outgrown(self, stake: int, new: Row) -> bool:
        """Whether the margins of the wakes that were left out have added up to more than one."""
        t_s, written, _ = self._written[stake]
        lobes = zip(new.estimate.region, written.carried(new.t_s - t_s, self._bound_m_per_s).region, strict=True)
        return any(max(lobe.a - old.a, lobe.b - old.b) > _MARGIN_M for lobe, old in lobes)

    def _is_carried(self, last: Estimate, dt_s: float, new: Estimate) -> bool:
        """Whatever `check` could object to is not."""
        due = last.carried(dt_s, self._bound_m_per_s)
        return (
            -_NOISE <= new.age_s - due.age_s <= _MARGIN_S
            and new.epoch >= due.epoch
            and (new.vx, new.vy, new.growth_m_per_s) == (due.vx, due.vy, due.growth_m_per_s)
            and math.hypot(new.x - due.x, new.y - due.y) <= _MARGIN_M
            and -_NOISE <= due.slack_m - new.slack_m <= _MARGIN_M
            and len(new.region) == len(due.region)
            and all(
                lobe.theta == old.theta
                and math.hypot(lobe.x - old.x, lobe.y - old.y) <= min(lobe.a - old.a, lobe.b - old.b)
                and max(lobe.a - old.a, lobe.b - old.b) <= _MARGIN_M
                for lobe, old in zip(new.region, due.region, strict=True)
            )
        )
