"""The files that a real stake leaves for `icestake import`: its own history, and at a gateway all that reaches it."""

import logging
import math
from collections.abc import Sequence
from pathlib import Path

from icestake.engines.device.config import Config
from icestake.office.reports import Report, pack_fix, pack_report
from icestake.office.spool import MOST_AHEAD_S, Arrival, Label, Spool
from icestake.stake.ports import DAY_S, Fix, Output, address, reach_m
from icestake.stake.uplink import standings
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.periods import fresh_s

HISTORY_FOLDER = "history"
HOUR_S = 3600.0
_PARCEL_BYTES = 255
_MOST_WAITING = 20_000  # parcels, while a folder cannot be written: over a day's at a gateway of 2,000 stakes

log = logging.getLogger(__name__)


class Outlets:
    def __init__(self, config: Config, speedup: float = 1.0) -> None:
        self._label = Label.of(config.told)._replace(speedup=speedup, office_key=config.office_key)
        devices = config.devices
        self._history = _Outlet(Path(devices.data) / HISTORY_FOLDER, self._label, DAY_S)
        self._uplink = _Outlet(Path(devices.uplink), self._label, HOUR_S) if devices.uplink else None
        self._own = address(config.told.id)
        self._account = Account(self._own)  # so that a history which lacks a file vouches for nothing
        self._hour: float | None = None  # of the last estimate that was kept ...
        self._reach_m = math.inf  # ... and its reach
        self._fill: float | None = None
        self._now_s = -math.inf

    def receipts(self) -> list[bytes]:
        return self._uplink.spool.new_receipts() if self._uplink else []

    def take(self, now_s: float, output: Output, fixes: Sequence[Fix], wipes_s: tuple[float, ...] = ()) -> None:
        """In survey time. An estimate is kept hourly, with each alarm, and if its reach halves or doubles."""
        if now_s < self._now_s - MOST_AHEAD_S:  # the stake has taken its neighbours' time
            for outlet in filter(None, (self._history, self._uplink)):
                outlet.spool.set_aside_after(now_s + MOST_AHEAD_S)
            self._hour, self._account = None, Account(self._own)
        self._now_s, self._account.wipes_s = now_s, wipes_s
        self._fill = self._fill if output.fill is None else output.fill
        kept, now_m = [pack_fix(self._own, fix) for fix in fixes], reach_m(output.estimate)
        self._account.take(now_s, output.alarms)
        if output.alarms or now_s // HOUR_S != self._hour or not self._reach_m / 2 < now_m < 2 * self._reach_m:
            kept += self._report(now_s, output)
            self._hour, self._reach_m = now_s // HOUR_S, now_m
        self._history.add(now_s, [Arrival(None, parcel) for parcel in kept])
        if self._uplink:
            self._uplink.add(now_s, [Arrival(round(now_s, 1), parcel) for parcel in output.parcels])

    def _report(self, now_s: float, output: Output) -> list[bytes]:
        """While alarms stand, it is a standing a second later that vouches, since that names them all."""
        estimate, model, items = output.estimate, self._label.model, self._account.items(now_s)
        report = Report(self._own, now_s, estimate, self._fill, list(output.alarms), self._hour is None, not items)
        kept = pack_report(report, model, _PARCEL_BYTES)
        if items and estimate.age_s <= fresh_s(self._label.round_s):
            standing = standings.rounded(now_s + 1, estimate.carried(1.0, model.bound_m_per_s), model)
            kept += standings.pack(standing._replace(items=items), self._own, None, model, _PARCEL_BYTES)
        self._account.drop_told(items)
        return kept


class _Outlet:
    """A folder that fails never stops the stake. What it could not take is tried again in each wake."""

    def __init__(self, folder: Path, label: Label, span_s: float) -> None:
        self.spool, self._folder = Spool(folder, label, span_s), folder
        self._waiting: list[Arrival] = []

    def add(self, now_s: float, arrivals: list[Arrival]) -> None:
        was_failing, self._waiting = bool(self._waiting), (self._waiting + arrivals)[-_MOST_WAITING:]
        try:
            if self._waiting:
                self.spool.append(now_s, self._waiting)
        except OSError as error:
            if not was_failing:
                log.warning("cannot write in %s: %s; the stake keeps trying", self._folder, error.strerror)
            return
        self._waiting = []
        if was_failing:
            log.info("%s can be written again", self._folder)
