"""What a real stake has drawn since it started, at its data sheet's prices. A lithium cell's voltage hardly tells."""

from typing import Any

import numpy as np

from icestake.stake.ports import DAY_S, PowerSheet, Sleep, StakeConfig
from icestake.world.dozing import due_s
from icestake.world.energy import MJ_PER_WH, PARTS, Batteries
from icestake.world.radio_windows import RadioWindows

_RECENT_S = DAY_S  # the mean is over the last one or two of these, so that a cold start soon drops out of it
_SETTLED_S = DAY_S / 2  # a shorter life's mean, which its boot swells, would not do for all the days before it


class Battery:
    """Times are by the stake's timer."""

    def __init__(self, power: PowerSheet, config: StakeConfig, has_gps: bool) -> None:
        self._power, self._round_s, self._own = power, config.round_s, np.zeros(1, int)
        self._windows = RadioWindows(self._own, np.zeros(1), np.ones(1), config.round_s, 0.0)
        byte_s = 8 / config.sheet.radio.bandwidth_bps
        self._meter = Batteries(power, byte_s, self._own, self._own, np.zeros(1), self._windows)
        self._gps_share = has_gps * min(power.fix_s / config.sheet.gps.interval_s, 1.0)
        self._since = self._mark = self._last = self._meter.accounts(self._own, 0.0)

    def take(self, timer_s: float, sleep: Sleep | None, sent_bytes: int, syncs: int, suspended_s: float) -> None:
        """After each wake. `syncs` are those since the last call. The bytes and the suspension are running totals."""
        meter, windows = self._meter, self._windows
        windows.follow(0, timer_s, timer_s, sleep, due_s(sleep, timer_s, self._round_s) if sleep else timer_s)
        windows.hear(windows.take_words())
        self.note_wake()
        meter.awake_s += syncs * self._power.sync_s
        meter.awake_s[0] = max(meter.awake_s[0], timer_s - suspended_s)
        meter.sent_bytes[0], meter.gps_s[0] = sent_bytes, self._gps_share * timer_s
        self._last = meter.accounts(self._own, timer_s)
        if timer_s >= self._mark.t_s[0] + _RECENT_S:
            self._since, self._mark = self._mark, self._last

    def note_wake(self) -> None:
        self._meter.awake_s += self._power.wake_s

    def charge(self, survey_s: float) -> float | None:
        """The share that is left, by the same reckoning as the days in `report`. None in a life's first hours."""
        told = self.report(survey_s, None)
        if told["days_left"] is None or self._last.t_s[0] < min(_SETTLED_S, survey_s / 2):
            return None
        return float(told["days_left"] * DAY_S * told["mw"] / MJ_PER_WH / self._power.battery_wh)

    def report(self, survey_s: float, volts: float | None) -> dict[str, Any]:
        """The days left are for a battery that was full at the survey's start, and has been drawn on as it is now."""
        if (span_s := float(self._last.t_s[0] - self._since.t_s[0])) <= 0:
            return {"volts": volts, "mw": None, "parts_mw": None, "days_left": None}
        parts_mw = (self._last.parts_wh[0] - self._since.parts_wh[0]) * MJ_PER_WH / span_s
        mw, uncounted_s = float(parts_mw.sum()), max(survey_s - float(self._last.t_s[0]), 0.0)
        left_mj = (self._power.battery_wh - float(self._last.wh[0])) * MJ_PER_WH - mw * uncounted_s
        days = max(left_mj, 0.0) / mw / DAY_S if mw else None
        return {
            "volts": volts,
            "mw": mw,
            "parts_mw": dict(zip(PARTS, parts_mw.tolist(), strict=True)),
            "days_left": days,
        }
