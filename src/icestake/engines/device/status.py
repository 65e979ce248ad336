"""What a real stake shows of itself: its log, and its newest estimate, alarms and devices."""

import logging
import math
from collections.abc import Callable
from typing import Any

from icestake.engines.device.altimeter import Altimeter
from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.engines.device.gps import Receiver
from icestake.engines.device.mark import finding_text
from icestake.engines.device.radio import HOUR_S, Radio
from icestake.stake.ports import DAY_S, Estimate, MarkFinding, Output, address

_MUTE_ROUNDS = 2.5
_MISSED_FIXES = 2.5
_MOST_UNSIGNED = 20

log = logging.getLogger(__name__)


class Status:
    def __init__(
        self, config: Config, clock: Clock, radio: Radio, receiver: Receiver | None, altimeter: Altimeter | None
    ) -> None:
        self._told, self._clock, self._radio, self._receiver = config.told, clock, radio, receiver
        self._estimate: Estimate | None = None
        self._woke_s, self._logged_s = 0.0, -math.inf
        self._alarms: set[tuple[int, str]] = set()
        self._fill = 0.0
        self.lead_s = 0.0  # of the survey's time over the clock
        self.is_proven = False  # that time
        self._wakes = 0
        self._ports = {"radio": radio.port} | ({"gps": receiver.port} if receiver else {})
        self._altimeter = altimeter
        self._ports |= {"altimeter": altimeter.port} if altimeter else {}
        self._problems: dict[str, str | None] = {}
        self.has_mark, self._crs = config.told.mark is not None, config.crs
        self.mark_finding = lambda: MarkFinding(False, False, 0j)
        self._is_unused = False, False  # its receiver: because the mark refutes it, or has never proven it
        self.battery: Callable[[], dict[str, Any]] = dict
        self.updates: Callable[[], dict[str, Any]] = dict  # its release and settings

    def take(self, timer_s: float, output: Output) -> None:
        self._estimate, self._woke_s, self._wakes = output.estimate, timer_s, self._wakes + 1
        self._fill = self._fill if output.fill is None else output.fill
        for note in output.notes:
            log.info("%s", note)
        for about, kind, raised in output.alarms:
            (self._alarms.add if raised else self._alarms.discard)((about, kind))
            whom = "itself" if about == address(self._told.id) else f"{about:012x}"
            log.warning("%s the %s alarm about %s", "raised" if raised else "cleared", kind, whom)
        finding = self.mark_finding()
        if self._receiver and (is_unused := (bool(finding.miss), finding.is_awaited)) != self._is_unused:
            self._is_unused = is_unused
            log.warning("the mark %s", self.mark_report()["mark"])
        if timer_s >= self._logged_s + HOUR_S:
            self._logged_s, now = timer_s, self._carried(output.estimate)
            log.info("at %.2f, %.2f, within %.2f m", now["x"], now["y"], now["reach_m"])

    def review_devices(self) -> None:
        """Logs what has changed. Ports log their own failures."""
        if self._wakes > _MUTE_ROUNDS:
            problems = self._device_problems()
            for role, port in self._ports.items():
                if not port.problem and problems[role] != self._problems.get(role):
                    self._problems[role] = problems[role]
                    log.info("%s: %s", role, problems[role] or "working")

    def report(self) -> dict[str, Any]:
        problems = self._device_problems()
        return {
            "stake": self._told.id,
            "address": f"{address(self._told.id):012x}",
            "t_s": self._clock.now_s() + self.lead_s,
            "is_time_proven": self.is_proven,
            "date_problem": self._receiver and self._receiver.date_problem,
            "estimate": self._estimate and self._carried(self._estimate),
            "alarms": [{"about": f"{about:012x}", "kind": kind} for about, kind in sorted(self._alarms)],
            "devices": {role: problem or "working" for role, problem in problems.items()},
            "bad_lines": self._radio.bad_lines,
            "bytes_last_hour": self._radio.meter.used_bytes(self._clock.timer_s()),
            "uncollected_share": 1.0 if math.isinf(self._fill) else self._fill,
            "is_unable": math.isinf(self._fill),
            **self.mark_report(),
            **self.battery(),
            **self.updates(),
        }

    def mark_report(self) -> dict[str, Any]:
        finding = self.mark_finding()
        flags = {"is_refuted": bool(finding.miss), "awaits_mark": finding.is_awaited and finding.has_fix}
        text = finding_text(finding, self.has_mark, self._crs, self._told.box)
        return {"mark": text, **flags} if self._receiver else {}

    def _device_problems(self) -> dict[str, str | None]:
        timer_s, radio, receiver = self._clock.timer_s(), self._radio, self._receiver
        if radio.is_holding:  # nothing is expected of the devices while the stake sleeps
            timer_s = self._woke_s
        is_mute = timer_s - radio.answered_s > _MUTE_ROUNDS * self._told.round_s
        problems = {"radio": radio.port.problem or ("it does not answer; check its baud rate" if is_mute else None)}
        if radio.hides_answers and not problems["radio"] and self._wakes > 1:
            so = "it may give none; see ranging.answer_bytes" if radio.is_barred else "they may pass the budget"
            problems["radio"] = f"it does not count its answers to ranging, so {so}"
        if radio.unsigned >= _MOST_UNSIGNED and not problems["radio"]:
            problems["radio"] = "no frame that it hears is signed with this stake's secret; compare it with the fleet's"
        if self._altimeter:
            problems["altimeter"] = self._altimeter.problem
        if receiver:
            is_mute = timer_s - receiver.fixed_s > _MISSED_FIXES * self._told.sheet.gps.interval_s
            problems["gps"] = receiver.port.problem or receiver.problem or ("it has fallen silent" if is_mute else None)
        return problems

    def _carried(self, estimate: Estimate) -> dict[str, Any]:
        """The estimate as it stands now, however long ago the last wake was."""
        bound_m_per_s = self._told.sheet.terrain.max_speed_m_per_day / DAY_S
        now = estimate.carried(self._clock.timer_s() - self._woke_s, bound_m_per_s)
        reach_m = max(math.hypot(each.x - now.x, each.y - now.y) + max(each.a, each.b) for each in now.region)
        return now.as_row() | {"reach_m": reach_m}
