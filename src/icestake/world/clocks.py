"""Each stake's battery-backed clock, which faults can step, and its boot timer, which nothing steps."""

from typing import NamedTuple

import numpy as np

from icestake.world.draws import Of, stake_keys, uniform
from icestake.world.faults import Fault
from icestake.world.scenario import Scenario


class Clock(NamedTuple):
    error_s: float
    rate: float  # of the clock and the timer, in seconds a true second
    faults: tuple[Fault, ...]  # by start

    def read(self, t_s: float) -> float:
        now_s = t_s * self.rate + self.error_s
        for fault in self.faults:
            if fault.start_s <= t_s < fault.end_s:
                now_s = ((t_s - fault.start_s) * self.rate if fault.reset else now_s) + fault.step_s
        return now_s

    def timer_s(self, boot_s: float, t_s: float) -> float:
        return (t_s - boot_s) * self.rate


class Clocks:
    """The clocks of the stakes in `rows`, numbered by their place there."""

    def __init__(self, scenario: Scenario, rows: np.ndarray) -> None:
        keys = stake_keys(scenario.seed, scenario.addresses[rows])
        self._errors_s = scenario.hardware.radio.clock_error_s * (2 * uniform(keys, Of.CLOCK) - 1)
        self.rates = 1 + 1e-6 * scenario.hardware.radio.clock_drift_ppm * (2 * uniform(keys, Of.DRIFT) - 1)
        self._faults: dict[int, tuple[Fault, ...]] = {}
        for fault, selected in sorted(scenario.faults, key=lambda selected: selected.fault.start_s):
            if fault.kind == "clock":
                for stake in np.flatnonzero(np.isin(rows, selected)).tolist():
                    self._faults[stake] = (*self._faults.get(stake, ()), fault)
        self._is_faulty = np.isin(np.arange(len(rows)), list(self._faults))

    def each(self) -> list[Clock]:
        return list(map(self._clock, range(len(self.rates))))

    def _clock(self, stake: int) -> Clock:
        return Clock(float(self._errors_s[stake]), float(self.rates[stake]), self._faults.get(stake, ()))

    def read(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        now_s = t_s * self.rates[stakes] + self._errors_s[stakes]
        if self._faults:
            for place in np.flatnonzero(self._is_faulty[stakes]).tolist():
                now_s[place] = self._clock(stakes[place]).read(t_s[place])
        return now_s
