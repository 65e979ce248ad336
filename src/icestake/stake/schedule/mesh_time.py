"""The time by which radios take turns and sleep. Neighbours agree on it to a tenth of a second, and clocks cannot.

It runs on the boot timer, so no step of a clock touches it, and goes round in a few rounds. Each stake moves it towards
the mean of its neighbours'. Where two such times meet, the one that was founded first replaces the other.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.model import Model

CYCLE_ROUNDS, PHASES = 3, 2**15  # it goes round in so many rounds, and in so many steps on air
UNFOUNDED, FOUNDERS = 2**20 - 1, 32  # the founding of a time that no neighbour has confirmed
AGREED_S = 4.0  # times this close are one, as those of clocks that were set to 2 s are
MOST_SAMPLES, KEPT_SHARE = 50.0, 0.3  # its own time weighs as this share of the frames so far, up to so many
LEAK, MOST_LEAK_S = 2e-4, 5.0  # in a round it closes this share of a gap to the survey's time, so it cannot run away
GUARD_JITTER, LEAST_GUARD_S = 0.17, 0.05  # three deviations of the gap between neighbours' times, by the radio's jitter
DRIFT_ROUNDS = 60  # a drifting timer stays as far ahead of its neighbours as it gains in this time


class Sample(NamedTuple):
    sent_s: float  # by this stake's timer, if the frame took the mean delay
    phase: int
    founding: int
    is_asleep: bool  # its sender listens only in its window


def guard_s(model: Model) -> float:
    """How far apart the times of two neighbours may be."""
    radio = model.sheet.radio
    rounds = CYCLE_ROUNDS / PHASES + radio.clock_drift_ppm * 1e-6 * DRIFT_ROUNDS
    return LEAST_GUARD_S + GUARD_JITTER * radio.jitter_s + rounds * model.round_s


class MeshTime:
    def __init__(self, model: Model, own_address: int, survey_s: float) -> None:
        """`survey_s` is the survey's time as the timer starts."""
        radio, self._round_s, self._own = model.sheet.radio, model.round_s, own_address
        self._cycle_s, self._drift = CYCLE_ROUNDS * model.round_s, radio.clock_drift_ppm * 1e-6
        self._guard_s = guard_s(model)
        self._agreed_s = AGREED_S + radio.jitter_s / 2 + self._guard_s
        self.offset_s = survey_s  # from the timer. Its whole cycles are those of the survey's time
        self.founding = UNFOUNDED  # the hour in which two stakes first shared this time, then bits of one's address
        self.heard_s = -math.inf  # by the timer: when a neighbour last had it
        self._weight = 1.0
        self._rival_s: float | None = None  # the lead of the last other time that was heard

    @property
    def is_shared(self) -> bool:
        return self.founding != UNFOUNDED

    def phase(self, timer_s: float) -> int:
        return round((timer_s + self.offset_s) / self._cycle_s * PHASES) % PHASES

    def hear(self, timer_s: float, survey_s: float, samples: Sequence[Sample]) -> float | None:
        """Returns the lead of another time by which neighbours sleep, if any. This stake may just have left it."""
        leads_s, other_s = [], None
        if self.is_shared and 2 * self._drift * (timer_s - self.heard_s) > AGREED_S:
            self.founding = UNFOUNDED
        for sent_s, phase, founding, is_asleep in samples:
            lead_s = self._wrapped_s(phase * self._cycle_s / PHASES - sent_s - self.offset_s)
            if abs(lead_s) <= self._agreed_s:
                leads_s.append(lead_s)
            elif self._yields_to(lead_s, founding):
                other_s = -lead_s if self.is_shared else None
                self.offset_s, self._weight, self._rival_s, leads_s = self.offset_s + lead_s, 0.0, None, [0.0]
            else:
                other_s, self._rival_s = lead_s if is_asleep else other_s, lead_s
                continue
            self.founding = min(self.founding, founding)
        self.offset_s += self._cycle_s * round((survey_s - timer_s - self.offset_s) / self._cycle_s)
        if leads_s:
            self._follow(timer_s, survey_s, leads_s)
        return other_s

    def _yields_to(self, lead_s: float, founding: int) -> bool:
        """Of two that were one, the later wins. One frame may have been held up, so it takes two to leave company."""
        if not self.is_shared:
            return True
        is_seconded = self._rival_s is not None and abs(self._wrapped_s(lead_s - self._rival_s)) <= self._agreed_s
        return is_seconded and (founding, -lead_s) < (self.founding, 0.0)

    def _follow(self, timer_s: float, survey_s: float, leads_s: list[float]) -> None:
        if not self.is_shared:
            self.founding = min(max(int(survey_s / 3600), 0) * FOUNDERS + self._own % FOUNDERS, UNFOUNDED - 1)
        silent_s, self.heard_s = timer_s - max(self.heard_s, 0.0), timer_s
        if self._drift * silent_s > self._guard_s / 2:
            self._weight = 1.0
        self.offset_s += sum(leads_s) / (len(leads_s) + self._weight)
        self._weight = min(self._weight + KEPT_SHARE * len(leads_s), MOST_SAMPLES)
        behind_s = min(max(self._wrapped_s(survey_s - timer_s - self.offset_s), -MOST_LEAK_S), MOST_LEAK_S)
        self.offset_s += LEAK * min(silent_s / self._round_s, DRIFT_ROUNDS) * behind_s

    def _wrapped_s(self, lead_s: float) -> float:
        return math.remainder(lead_s, self._cycle_s)
