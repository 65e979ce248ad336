"""Decides what a stake tells the office, and acts on receipts. It is silent until it hears of a gateway."""

import math
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.stake.ledger.disk import DiskError
from icestake.stake.ledger.ledger import Ledger, mark_of
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Alarm, Estimate, Frame, Output, Reading, StakeConfig, address
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.uplink import parcels
from icestake.stake.uplink.frames import BULK, MARK, ROUTINE, URGENT, has_room
from icestake.stake.uplink.parcels import Report, code_of, reach_m
from icestake.stake.uplink.queue import FULL_BYTES
from icestake.stake.uplink.relay import Relay

# journal/gateways.md has the arithmetic behind these.
REPORT_S, LEAST_REPORT_ROUNDS = 4 * 3600.0, 4
NEWS_ROUNDS = 10  # between reports that only a change of the estimate calls for
SHIP_S = DAY_S / 2  # between shipments of readings
OTHERS_S = 3 * DAY_S  # a reading that its taker has not got collected by then is sent by whoever holds it
RESEND_ROUNDS = 150  # an alarm's first wait for its receipt, which then doubles up to a day
TRIP_ROUNDS = 60  # in which a parcel should reach the office. Later reports repeat an alarm that has no receipt
FIRST_REPORT_ROUNDS = 60  # at the latest. A cold start has a use for every byte of its first hour
FIRST_SHIP_ROUNDS = 30  # after a boot: most links have a reading by then
GAP_ROUNDS = 3, 12, 30  # after an `opening` alarm, the readings that measure the gap are sent at these times
MARK_ROUNDS = 30  # receipts are gathered for this long, since each use of them reads the whole disk
MOST_AWAITED = 64


def report_period_s(round_s: float) -> float:
    return max(REPORT_S, LEAST_REPORT_ROUNDS * round_s)


@dataclass(slots=True)
class _Awaited:
    parcel: bytes
    rank: int
    wait_s: float
    due_s: float = -math.inf


class Reporter:
    """In each wake: `sift`; `listen` once the budget is refilled; and `speak` after the survey and the map."""

    def __init__(self, config: StakeConfig, model: Model, budget: Budget, is_restart: bool) -> None:
        self._own, self._model, self._is_boot = address(config.id), model, is_restart
        self._fits = has_room(model.sheet.radio)
        self._relay = Relay(self._own, config.is_gateway, model, budget, wire.survey_seed(model, config.survey))
        self._is_on = self._is_gateway = config.is_gateway
        self._budget = budget
        self._heard: list[bytes] = []
        self._receipts: list[bytes] = []
        self._released: list[bytes] = []
        self._alarms: dict[bytes, _Awaited] = {}  # parcels without a receipt, by their codes ...
        self._shipped: dict[bytes, _Awaited] = {}  # ... and those of readings
        self._safe: list[Reading] = []  # in the office, which the ledger has yet to learn
        self._fill: float | None = None
        self._last: Report | None = None  # as the office reads it
        self._plain: list[bytes] = []  # the newest report that no alarm called for
        self._untold: dict[tuple[int, str], int] = {}  # standing alarms without a receipt, and when each was raised
        self._wakes = 0
        self._ship_s = self._now_s = self._routine_s = -math.inf
        self._gap_wakes: list[int] = []

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the uplink's frames, and returns the rest."""
        self._heard = [payload for _, payload in frames if payload[:1] == MARK and self._fits]
        return [frame for frame in frames if frame[1][:1] != MARK] if self._heard else frames

    def take_receipts(self, codes: Sequence[bytes]) -> None:
        for code in codes:
            self._relay.trail.hear_receipt(code, None)
        self._receipts += codes

    def listen(self, now_s: float) -> None:
        if self._is_on or self._heard:
            receipts, self._released = self._relay.hear(now_s, self._heard)
            self._receipts += receipts
            self._relay.reserve()

    def speak(self, now_s: float, output: Output, ledger: Ledger) -> Output:
        """Adds the uplink's frames to a wake's output, and at a gateway the parcels that have arrived."""
        self._wakes, relay = self._wakes + 1, self._relay
        if not self._fits:
            return output
        if output.fill is not None:
            self._fill = output.fill
        if now_s < self._now_s:  # the stake has taken its neighbours' time, and begins again
            self._last, self._is_boot = None, True
            self._ship_s = self._routine_s = -math.inf
            self._alarms.clear()
            self._shipped.clear()
            self._untold.clear()
        self._now_s = now_s
        if output.alarms or self._is_boot:
            self._note_alarms(output)
        if not (self._is_on or self._heard):
            return output
        self._settle(self._receipts, self._released, ledger)
        self._receipts = []
        if relay.gradient.height:
            self._is_on = True
            self._send_alarms()
            self._send_estimate(output)
            self._send_readings(ledger)
        sent, arrived, relay.arrived = relay.speak(), relay.arrived, []
        return output._replace(payloads=[*output.payloads, *sent], parcels=arrived) if sent or arrived else output

    def _report(self, output: Output) -> list[bytes]:
        """The office takes a fresh report for a sign that it has heard all, so it brings the alarms that are late."""
        late_s = self._now_s - TRIP_ROUNDS * self._model.round_s
        late = [Alarm(*alarm, True) for alarm, raised_s in self._untold.items() if raised_s <= late_s]
        report = Report(self._own, self._now_s, output.estimate, self._fill, [*late, *output.alarms], self._is_boot)
        packed = parcels.pack_report(report, self._model, self._relay.parcel_bytes)
        self._last, self._is_boot = parcels.unpack_report(packed[0], self._model), False
        return packed

    def _note_alarms(self, output: Output) -> None:
        raised = {alarm.kind for alarm in output.alarms if alarm.raised}
        for about, kind, is_raised in output.alarms:
            self._untold[about, kind] = math.floor(self._now_s)
            if not is_raised:
                del self._untold[about, kind]
        for parcel in self._report(output):
            awaited = _Awaited(parcel, URGENT if raised else ROUTINE, RESEND_ROUNDS * self._model.round_s)
            _keep(self._alarms, awaited)
        if "opening" in raised:
            self._gap_wakes = sorted({*self._gap_wakes[:1], *(self._wakes + rounds for rounds in GAP_ROUNDS)})

    def _send_alarms(self) -> None:
        for each in self._alarms.values():
            if self._now_s >= each.due_s:
                self._relay.post(each.parcel, each.rank)
                each.rank, each.due_s = ROUTINE, self._now_s + each.wait_s
                each.wait_s = max(min(2 * each.wait_s, DAY_S), each.wait_s)

    def _send_estimate(self, output: Output) -> None:
        if (rank := self._rank_of(output.estimate)) is not None:
            for parcel in self._plain if rank != BULK else ():
                self._relay.queue.remove(parcel)
            self._plain = self._report(output)
            for parcel in self._plain:
                self._relay.post(parcel, rank)
            self._routine_s = self._routine_s if rank == BULK else self._now_s

    def _rank_of(self, estimate: Estimate) -> int | None:
        """Of a report, if one is due. It is urgent if the office's map has the stake where it may no longer be."""
        last, model, now_s = self._last, self._model, self._now_s
        if last is None:
            is_placed = _will_last(estimate, model) and not self._budget.is_busy
            return ROUTINE if is_placed or self._is_gateway or self._wakes > FIRST_REPORT_ROUNDS else None
        if (age_s := now_s - last.t_s) < 1:
            return None
        told = last.estimate
        told_m = told.region[0].a + told.grown_m(age_s, model.bound_m_per_s)
        if told_m <= USABLE_REACH_M:
            off_m = math.hypot(told.x + told.vx * age_s - estimate.x, told.y + told.vy * age_s - estimate.y)
            if off_m > told_m or reach_m(estimate) > 2 * USABLE_REACH_M:
                return URGENT
        period_s = report_period_s(model.round_s)
        phase_s = self._own % 1024 / 1024 * period_s  # so that stakes which start together do not report together
        if (now_s + phase_s) // period_s > (self._routine_s + period_s / 4 + phase_s) // period_s:
            return ROUTINE
        if age_s < NEWS_ROUNDS * model.round_s:
            return None
        if self._is_gateway:  # which costs no bytes, and shows the office that the uplink works
            return ROUTINE
        if told_m <= USABLE_REACH_M:
            return ROUTINE if reach_m(estimate) > USABLE_REACH_M else None
        if not _will_last(estimate, model):
            return None
        return BULK if _will_last(told, model) else ROUTINE  # fast ice outruns the period, and gets what room there is

    def _send_readings(self, ledger: Ledger) -> None:
        now_s, relay = self._now_s, self._relay
        if is_gap := bool(self._gap_wakes) and self._wakes >= self._gap_wakes[0]:
            del self._gap_wakes[0]
        elif now_s < self._ship_s or self._wakes < FIRST_SHIP_ROUNDS or not self._last or relay.queue.is_full:
            return
        try:
            held = ledger.uncollected()[0]
        except DiskError:
            held = []
        under_way = (each.parcel for each in self._shipped.values() if now_s < each.due_s or each.parcel in relay.queue)
        done = {*self._safe, *(reading for parcel in under_way for reading in parcels.unpack_readings(parcel))}
        due = [each for each in held if is_gap or each.a == self._own or abs(now_s - each.last_s) > OTHERS_S]
        due = [each for each in due if each not in done and not ledger.is_unanswered(each)]
        self._ship_s, size = (now_s // SHIP_S + 1) * SHIP_S, 0
        wait_s = max(DAY_S - SHIP_S / 2, RESEND_ROUNDS * self._model.round_s)
        for parcel in parcels.pack_readings(due, relay.parcel_bytes):
            if size >= FULL_BYTES:  # the rest follows as the queue empties
                self._ship_s = now_s + RESEND_ROUNDS * self._model.round_s
                break
            size += len(parcel)
            _keep(self._shipped, _Awaited(parcel, BULK, wait_s, now_s + wait_s))
            relay.post(parcel, ROUTINE if is_gap else BULK)

    def _settle(self, receipts: Sequence[bytes], released: Sequence[bytes], ledger: Ledger) -> None:
        for code in receipts:
            awaited = self._alarms.pop(code, None)
            if (
                told := awaited.parcel
                if awaited
                else next((each for each in self._plain if code_of(each) == code), b"")
            ):
                self._relay.trail.echo(code)
                self._note_told(parcels.unpack_report(told, self._model))
            elif shipped := self._shipped.pop(code, None):
                self._relay.trail.echo(code)
                self._relay.release(shipped.parcel)
                self._safe += parcels.unpack_readings(shipped.parcel)
        for parcel in released:
            with suppress(ValueError):
                self._safe += [each for each in parcels.unpack_readings(parcel) if self._own in each[:2]]
        if self._safe and self._wakes % MARK_ROUNDS == 0:
            ledger.collected(b"".join(map(mark_of, self._safe)))  # if the disk fails, they are sent again
            self._safe = []

    def _note_told(self, report: Report) -> None:
        for about, kind, _ in report.alarms:
            if self._untold.get((about, kind), math.inf) <= report.t_s:
                del self._untold[about, kind]


def _will_last(estimate: Estimate, model: Model) -> bool:
    """Whether a report of it would keep the stake usable in the office for half a period."""
    grown_m = estimate.grown_m(report_period_s(model.round_s) / 2, model.bound_m_per_s)
    return 1.02 * (reach_m(estimate) + grown_m) <= USABLE_REACH_M  # with a report's rounding


def _keep(awaited: dict[bytes, _Awaited], new: _Awaited) -> None:
    awaited[code_of(new.parcel)] = new
    if len(awaited) > MOST_AWAITED:
        del awaited[next(iter(awaited))]
