"""An emulator's writer, which also picks what must outlive the machine: every alarm, and a few estimates.

The field tools need to know where a stake last stood, where all stood at the times by which bars ride with the ice,
and whether a stake had a place when it took an alarm back. A hazard may be seen at any time, and rides with the stakes
that had a place then, so a picked estimate is renewed before it is too old to give one.
"""

import math
from itertools import starmap
from pathlib import Path

from icestake.engines.host.recorder import Recorder
from icestake.engines.host.replication.facts import AlarmRow, Fact, Place, stop_after
from icestake.record.pulse import PULSE_ROUNDS
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, reach_m

_QUIET_ROUNDS = 3  # of silence beyond the usual, after which a stake may have vanished


class MirroredRecorder(Recorder):
    def __init__(self, run: Path, name: str, writers: int, hosts: int, round_s: float) -> None:
        super().__init__(run, name, writers, hosts)
        self._round_s, self._quiet_s = round_s, _QUIET_ROUNDS * round_s
        self._facts: list[Fact] = []
        self._newest: dict[str, tuple[float, str, Estimate, float]] = {}  # by stake
        self._picked: dict[str, Place] = {}  # the last of each
        self._placed: dict[str, Place] = {}  # and the last that was usable
        self._renew_s: dict[str, float] = {}  # when the last of each is about to be unusable
        self._alarmed: set[str] = set()  # in the wake whose estimate comes next
        self._stop_s: float | None = None
        self._due_s = -math.inf

    def estimate(self, t_s: float, stake: str, estimate: Estimate, next_s: float = math.nan) -> None:
        if self._stop_s is None or t_s > self._stop_s:
            self._stop_s = stop_after(t_s, self._round_s)
            for each in self._newest.values():
                self._pick(Place.of(*each))
        super().estimate(t_s, stake, estimate, next_s)
        self._newest[stake] = t_s, stake, estimate, next_s
        if stake in self._alarmed:
            self._alarmed.remove(stake)
            self._pick(Place.of(t_s, stake, estimate, next_s))
        elif (t_s if math.isnan(next_s) else next_s) >= self._renew_s.get(stake, -math.inf):
            place = Place.of(t_s, stake, estimate, next_s)
            if _usable_until_s(place) > t_s:
                self._pick(place)

    def alarm(self, t_s: float, stake: str, about: str, kind: str, raised: bool) -> None:
        super().alarm(t_s, stake, about, kind, raised)
        self._facts.append(AlarmRow(t_s, stake, about, kind, raised))
        self._alarmed.add(stake)

    def take_facts(self, now_s: float) -> list[Fact]:
        """Those that were picked since the last call."""
        if now_s >= self._due_s:
            self._due_s = now_s + self._quiet_s
            for place in starmap(Place.of, self._newest.values()):
                if self._is_news(place, now_s):
                    self._pick(place)
        facts, self._facts = self._facts, []
        return facts

    def _is_news(self, place: Place, now_s: float) -> bool:
        """Whether its stake has stopped, has lost its evidence, or has a place that no picked estimate foretells."""
        t_s, stake, estimate, next_s = place
        if now_s >= (t_s if math.isnan(next_s) else next_s) + self._quiet_s:
            return True
        if estimate.age_s >= PULSE_ROUNDS * self._round_s + self._quiet_s:  # a settled stake may hear nothing till then
            last = self._picked.get(stake)
            return not last or last.t_s - last.estimate.age_s < t_s - estimate.age_s - self._round_s
        if not _is_usable(estimate):
            return False
        if not (last := self._placed.get(stake)):
            return True
        then, since_s = last.estimate, t_s - last.t_s
        foretold = then.x + then.vx * since_s, then.y + then.vy * since_s
        return math.dist(foretold, (estimate.x, estimate.y)) > USABLE_REACH_M

    def _pick(self, place: Place) -> None:
        if not (last := self._picked.get(place.stake)) or last.t_s != place.t_s:
            self._picked[place.stake] = place
            self._facts.append(place)
            self._renew_s[place.stake] = _usable_until_s(place) - self._quiet_s
            if _is_usable(place.estimate):
                self._placed[place.stake] = place


def _usable_until_s(place: Place) -> float:
    """At least, if it is carried forward. No hazard rides with a place whose evidence is a day old."""
    if not _is_usable(estimate := place.estimate):
        return -math.inf
    room_m, growth = USABLE_REACH_M - reach_m(estimate), estimate.growth_m_per_s
    return place.t_s + min(DAY_S - estimate.age_s, room_m / growth if growth else math.inf)


def _is_usable(estimate: Estimate) -> bool:
    return bool(estimate.region) and reach_m(estimate) <= USABLE_REACH_M
