"""A live altimeter on a serial port. Its lines are framed as the radio's are: see docs/device.md."""

import statistics
from collections import deque
from contextlib import suppress

from icestake.engines.device.clock import Clock
from icestake.engines.device.port import Port
from icestake.engines.device.radio import unpack
from icestake.stake.ports import DAY_S, StakeConfig
from icestake.world.settings import ALTITUDES_M

KEPT = 9  # the newest readings, whose median outvotes a glitch
STALE_M = 0.5  # a reading counts until the fastest ice could have gone this far, or for two rounds


class Altimeter:
    def __init__(self, port: Port, config: StakeConfig, clock: Clock) -> None:
        self.port, self._clock = port, clock
        bound_m_per_s = max(config.sheet.terrain.max_speed_m_per_day, 1.0) / DAY_S
        self._valid_s = max(STALE_M / bound_m_per_s, 2 * config.round_s)
        self._readings: deque[tuple[float, float]] = deque(maxlen=KEPT)  # by the boot timer

    def read(self) -> None:
        for line in self.port.read():
            with suppress(ValueError):
                kind, metres = unpack(line)
                if kind == "ALTITUDE" and ALTITUDES_M[0] <= float(metres) <= ALTITUDES_M[1]:
                    self._readings.append((self._clock.timer_s(), float(metres)))

    @property
    def altitude_m(self) -> float | None:
        since_s = self._clock.timer_s() - self._valid_s
        fresh_m = [metres for timer_s, metres in self._readings if timer_s >= since_s]
        return statistics.median(fresh_m) if fresh_m else None

    @property
    def is_overdue(self) -> bool:
        return self.altitude_m is None

    @property
    def problem(self) -> str | None:
        return self.port.problem or (
            "it gives no altitude, so the stake keeps off the air" if self.is_overdue else None
        )
