"""What a share's stakes have drawn from their batteries, at the data sheet's prices. Stakes are places in `known`."""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import DAY_S, PowerSheet
from icestake.world.radio_windows import RadioWindows

PARTS = "suspended", "awake", "listen", "answer", "send", "gps"
MJ_PER_WH = 3.6e6
LOG_EVERY_S, GAUGE_EVERY_S = DAY_S / 2, 1800.0


class Accounts(NamedTuple):
    """Rows of energy/."""

    t_s: np.ndarray
    rows: np.ndarray
    listened_s: np.ndarray
    parts_wh: np.ndarray  # a column for each of `PARTS`

    @property
    def wh(self) -> np.ndarray:
        return np.cumsum(self.parts_wh, axis=1)[:, -1]


class Batteries:
    """A stake that has used its battery by the end of a step is flat from then on."""

    def __init__(
        self,
        power: PowerSheet,
        byte_s: float,
        known: np.ndarray,
        own: np.ndarray,
        planted_s: np.ndarray,
        windows: RadioWindows,
    ) -> None:
        self.log_every_s = LOG_EVERY_S
        self.awake_s, self.gps_s = np.zeros(len(known)), np.zeros(len(known))
        self.sent_bytes, self._byte_s = np.zeros(len(known), np.int64), byte_s
        self.flat_s, self.charge = np.full(len(known), np.inf), np.ones(len(known))  # the share left, by their gauges
        self._gauged_s = -GAUGE_EVERY_S
        self._power, self._known, self._own, self._planted_s, self._windows = power, known, own, planted_s, windows
        self._prices_mw = np.array([getattr(power, f"{part}_mw") for part in PARTS])
        self._earlier_s = np.zeros((2, len(known)))  # listened and ready, in a host's earlier lives
        self._logged_s = 0.0
        self._unlogged: list[Accounts] = []
        self._dying = own[:0]
        self._reviewed = 0.0, math.inf, self._lumps_mj()  # when, the most that a living stake had drawn, and those

    def review(self, start_s: float, end_s: float) -> np.ndarray:
        """Call it as a step begins. Returns the stakes that have just gone flat."""
        dead, self._dying = self._dying, self._own[:0]
        if self._most_drawn_wh(end_s) >= self._power.battery_wh:
            living = self._own[np.isinf(self.flat_s[self._own])]
            drawn_wh = self.accounts(living, end_s).wh
            self._dying = living[drawn_wh >= self._power.battery_wh]
            self._reviewed = start_s, float(drawn_wh.max(initial=0.0)), self._lumps_mj()
        self.flat_s[self._dying] = end_s
        for stake in self._dying.tolist():
            self._windows.run_flat(stake, end_s)
        if start_s // GAUGE_EVERY_S > self._gauged_s // GAUGE_EVERY_S:
            self.charge[self._own] = 1 - self.accounts(self._own, start_s).wh / self._power.battery_wh
            self._gauged_s = start_s
        if start_s // self.log_every_s > self._logged_s // self.log_every_s:
            self._log(np.setdiff1d(self._own, self._dying), start_s)
            self._logged_s = start_s
        elif len(dead):
            self._log(dead, start_s)
        return dead

    def close(self, t_s: float) -> None:
        self._log(self._own, t_s)

    def take_accounts(self) -> list[Accounts]:
        taken, self._unlogged = self._unlogged, []
        return taken

    def resume(self, last: Accounts, t_s: float) -> None:
        """Goes on from a host's earlier life. What that had not logged is charged at each stake's mean power."""
        stakes, is_flat = np.searchsorted(self._known, last.rows), last.wh >= self._power.battery_wh
        age_s = np.maximum(last.t_s - self._planted_s[stakes], self.log_every_s)
        more = 1 + ~is_flat * np.clip(t_s - last.t_s, 0, self.log_every_s) / age_s
        spent_s = more * (last.parts_wh * MJ_PER_WH / np.where(self._prices_mw, self._prices_mw, math.inf)).T
        _, awake_s, _, ready_s, send_s, self.gps_s[stakes] = spent_s
        self.awake_s[stakes] = awake_s + ~is_flat * self.awake_s[stakes]  # with the boot of this life
        self.sent_bytes[stakes] = np.rint(send_s / self._byte_s)
        self._earlier_s[:, stakes] = more * last.listened_s, ready_s
        self._logged_s = t_s
        self._dying, self.flat_s[stakes[is_flat]] = stakes[is_flat], last.t_s[is_flat]
        for stake in self._dying.tolist():
            self._windows.run_flat(stake, t_s)

    def _most_drawn_wh(self, t_s: float) -> float:
        """A cheap bound, which spares nearly every step a look at the windows."""
        power, (then_s, drawn_wh, lumps_mj) = self._power, self._reviewed
        steady_mj = (t_s - then_s) * (power.suspended_mw + power.listen_mw + power.answer_mw)
        return drawn_wh + (steady_mj + float((self._lumps_mj() - lumps_mj).max(initial=0.0))) / MJ_PER_WH

    def _lumps_mj(self) -> np.ndarray:
        power = self._power
        return (
            self.awake_s * power.awake_mw + self.gps_s * power.gps_mw + self.sent_bytes * (self._byte_s * power.send_mw)
        )

    def _log(self, stakes: np.ndarray, t_s: float) -> None:
        self._unlogged.append(self.accounts(stakes[self._planted_s[stakes] < t_s], t_s))

    def accounts(self, stakes: np.ndarray, t_s: float) -> Accounts:
        windows, awake_s = self._windows, self.awake_s[stakes]
        until_s = np.minimum(self.flat_s[stakes], t_s)
        suspended_s = np.maximum(until_s - self._planted_s[stakes] - awake_s, 0)
        listened_s = self._earlier_s[0, stakes] + windows.listening.on_s(stakes, until_s)
        ready_s = self._earlier_s[1, stakes] + windows.answering.on_s(stakes, until_s)
        send_s = self.sent_bytes[stakes] * self._byte_s
        spent_s = np.array([suspended_s, awake_s, listened_s, ready_s, send_s, self.gps_s[stakes]])
        parts_wh = spent_s.T * self._prices_mw / MJ_PER_WH
        return Accounts(np.full(len(stakes), t_s), self._known[stakes], listened_s, parts_wh)
