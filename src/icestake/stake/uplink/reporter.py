"""Decides what a stake tells the office, and acts on receipts. It is silent until it hears of a gateway."""

import math
from collections.abc import Container, Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.stake.ledger.disk import DiskError, peer_of
from icestake.stake.ledger.ledger import Ledger, mark_of
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, Frame, Output, Reading, StakeConfig, address, reach_m
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.uplink import parcels, renewals
from icestake.stake.uplink.departures import Departures
from icestake.stake.uplink.frames import BULK, MARK, ROUTINE, URGENT, has_room
from icestake.stake.uplink.parcels import READINGS, Report, code_of
from icestake.stake.uplink.queue import FULL_BYTES
from icestake.stake.uplink.relay import Relay

# journal/gateways.md has the arithmetic behind these.
REPORT_S = DAY_S / 2  # between reports, while renewals do in between
QUIET_PERIODS = 3  # a stake that may not renew sends a report in place of one renewal in so many
SWEEP_ROUNDS = 2  # a stake renews this much sooner for each hop, so that those from further out find its own waiting
GROWTH_RATIO, FULLER = 1.5, 0.1  # changes of the growth and the log's fill that need a report: a renewal has neither
NEWS_ROUNDS = 10  # between reports that only a change of the estimate calls for
SHIP_S = DAY_S / 2  # between shipments of readings
OTHERS_S = 3 * DAY_S  # a reading that its taker has not got collected by then is sent by whoever holds it
RESEND_ROUNDS = 150  # the wait for a receipt. It doubles up to a day, but for news that could bar ground
FIRST_REPORT_ROUNDS = 60  # at the latest. A cold start has a use for every byte of its first hour
FIRST_SHIP_ROUNDS = 30  # after a boot: most links have a reading by then
GAP_ROUNDS = 3, 12, 30  # after an `opening` alarm, the readings that measure the gap are sent at these times
MARK_ROUNDS = 30  # receipts are gathered for this long, since each use of them reads the whole disk
MOST_AWAITED = 64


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
        self._news: dict[bytes, _Awaited] = {}  # alarms and hurried readings without a receipt, by their codes ...
        self._shipped: dict[bytes, _Awaited] = {}  # ... and other readings
        self._safe: list[Reading] = []  # in the office, which the ledger has yet to learn
        self._fill: float | None = None
        self._last: Report | None = None  # as the office reads it
        self._shown: Report | None = None  # the same, or as it was last renewed
        self._plain: list[bytes] = []  # the newest report that no alarm called for
        self._owed: dict[object, bytes] = {}  # the codes of the news that could bar ground, by what each is about
        self._departures = Departures(self._own, model)
        self._departed: dict[Reading, bool] = {}  # that have yet to be hurried
        self._renewal = b""  # the newest
        self._wakes = 0
        self._ship_s = self._now_s = self._complete_s = self._tick_s = -math.inf
        self._gap_wakes: list[int] = []

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the uplink's frames, and returns the rest."""
        self._heard = [payload for _, payload in frames if payload[:1] == MARK and self._fits]
        return [frame for frame in frames if frame[1][:1] != MARK] if self._heard else frames

    def take_readings(self, readings: Sequence[Reading]) -> None:
        """Takes those of the stake's own links: the newest on its disk at a boot, and then each that is new."""
        self._departures.take(readings)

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
            self._last, self._shown, self._is_boot = None, None, True
            self._ship_s = self._complete_s = self._tick_s = -math.inf
            self._news.clear()
            self._shipped.clear()
            self._owed.clear()
        self._now_s = now_s
        if self._is_on or relay.gradient.height:
            self._is_on = True
            self._hurry_readings(ledger)
        if output.alarms or self._is_boot:
            self._note_alarms(output)
        if not (self._is_on or self._heard):
            return output
        self._settle(self._receipts, self._released, ledger)
        self._receipts = []
        if relay.gradient.height:
            self._send_news()
            self._send_estimate(output)
            self._send_readings(ledger)
        sent, arrived, relay.arrived = relay.speak(), relay.arrived, []
        return output._replace(payloads=[*output.payloads, *sent], parcels=arrived) if sent or arrived else output

    def _state(self, output: Output) -> Report:
        is_complete = self._is_on and not (self._owed or self._departed)
        return Report(self._own, self._now_s, output.estimate, self._fill, [], self._is_boot, is_complete)

    def _report(self, report: Report) -> list[bytes]:
        packed = parcels.pack_report(report, self._model, self._relay.parcel_bytes)
        self._last = self._shown = parcels.unpack_report(packed[0], self._model)
        self._is_boot = False
        if self._last.is_complete:
            self._complete_s = self._now_s
        return packed

    def _note_alarms(self, output: Output) -> None:
        for parcel in self._report(self._state(output)._replace(alarms=list(output.alarms))):
            raised = [alarm for alarm in parcels.unpack_report(parcel, self._model).alarms if alarm.raised]
            self._note_news(parcel, raised)
        if any(alarm.raised and alarm.kind == "opening" for alarm in output.alarms):
            self._note_gap()

    def _note_news(self, parcel: bytes, subjects: Sequence[object]) -> None:
        """If it has `subjects`, it could bar ground. The stake then renews nothing until it has the receipt."""
        self._owed |= dict.fromkeys(subjects, code_of(parcel))
        awaited = _Awaited(parcel, URGENT if subjects else ROUTINE, RESEND_ROUNDS * self._model.round_s)
        _keep(self._news, awaited, {*self._owed.values()})

    def _note_gap(self) -> None:
        self._gap_wakes = sorted({*self._gap_wakes[:1], *(self._wakes + rounds for rounds in GAP_ROUNDS)})

    def _send_news(self) -> None:
        for code, each in self._news.items():
            if self._now_s >= each.due_s:
                self._relay.post(each.parcel, each.rank)
                each.rank, each.due_s = ROUTINE, self._now_s + each.wait_s
                if code not in self._owed.values():
                    each.wait_s = max(min(2 * each.wait_s, DAY_S), each.wait_s)

    def _send_estimate(self, output: Output) -> None:
        rank, last, now_s = self._rank_of(output.estimate), self._last, self._now_s
        if rank is None and last and (wait_rounds := self._rounds_to_renew()) is not None:
            state = self._state(output)
            if not state.is_complete:
                quiet_s = QUIET_PERIODS * renewals.period_s(self._model.round_s)
                rank = ROUTINE if now_s - max(last.t_s, self._complete_s) >= quiet_s else None
            elif _still_serves(last, state) and (renewal := renewals.pack(state, last)):
                self._relay.queue.remove(self._renewal)
                self._relay.post(renewal, ROUTINE, wait_rounds)
                self._renewal, self._complete_s, self._shown = renewal, now_s, renewals.applied(renewal, last)
            else:
                rank = ROUTINE
        if rank is not None:
            for parcel in self._plain:
                self._relay.queue.remove(parcel)
            self._plain = self._report(self._state(output))
            for parcel in self._plain:
                self._relay.post(parcel, rank)

    def _rounds_to_renew(self) -> int | None:
        """If a renewal is to be made now, the rounds for which it then waits. That is in the first wake of a tick."""
        now_s, round_s, height = self._now_s, self._model.round_s, self._relay.gradient.height
        if now_s < self._tick_s or not height:
            return None
        period_s, lead_s = renewals.period_s(round_s), SWEEP_ROUNDS * round_s * height[1]
        self._tick_s = (now_s // renewals.TICK_S + 1) * renewals.TICK_S
        turn_s = (self._tick_s - 1 + lead_s) // period_s * period_s - lead_s  # the last before the next tick
        return max(round((turn_s - now_s) / round_s), 0) if self._complete_s < turn_s - period_s / 3 else None

    def _rank_of(self, estimate: Estimate) -> int | None:
        """Of a report, if one is due. It is urgent if the office's map has the stake where it may no longer be."""
        last, model, now_s = self._shown, self._model, self._now_s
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
        if age_s < NEWS_ROUNDS * model.round_s:
            return None
        if self._is_gateway:  # which costs no bytes, and shows the office that the uplink works
            return ROUTINE
        if told_m <= USABLE_REACH_M:
            return ROUTINE if reach_m(estimate) > USABLE_REACH_M else None
        return ROUTINE if _will_last(estimate, model) and told.region[0].a > 2 * USABLE_REACH_M else None

    def _hurry_readings(self, ledger: Ledger) -> None:
        """Sends what the office lacks of each link that has left its trend."""
        self._departed |= self._departures.review()
        if not self._departed:
            return
        with suppress(DiskError):
            unsent = self._unsent(ledger, [])
            peers = {peer_of(each, self._own) for each in unsent if each in self._departed}
            hurried = [each for each in unsent if self._own in each[:2] and peer_of(each, self._own) in peers]
            for parcel in parcels.pack_readings(hurried, self._relay.parcel_bytes):
                is_evidence = any(map(self._departed.get, parcels.unpack_readings(parcel)))
                self._note_news(parcel, [parcel] * is_evidence)
                if is_evidence:
                    self._note_gap()
            self._departed.clear()

    def _unsent(self, ledger: Ledger, under_way: Sequence[bytes]) -> list[Reading]:
        """The acknowledged readings that are neither in the office, nor in the news or these other parcels."""
        sent = [*under_way, *(each.parcel for each in self._news.values() if each.parcel[0] == READINGS)]
        done = {*self._safe, *(reading for parcel in sent for reading in parcels.unpack_readings(parcel))}
        return [each for each in ledger.uncollected()[0] if each not in done and not ledger.is_unanswered(each)]

    def _send_readings(self, ledger: Ledger) -> None:
        now_s, relay = self._now_s, self._relay
        if is_gap := bool(self._gap_wakes) and self._wakes >= self._gap_wakes[0]:
            del self._gap_wakes[0]
        elif now_s < self._ship_s or self._wakes < FIRST_SHIP_ROUNDS or not self._last or relay.queue.is_full:
            return
        under_way = [each.parcel for each in self._shipped.values() if now_s < each.due_s or each.parcel in relay.queue]
        try:
            held = self._unsent(ledger, under_way)
        except DiskError:
            held = []
        due = [each for each in held if is_gap or each.a == self._own or abs(now_s - each.last_s) > OTHERS_S]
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
            news, shipped = self._news.pop(code, None), self._shipped.pop(code, None)
            if awaited := news or shipped:
                self._relay.trail.echo(code)
                self._owed = {subject: each for subject, each in self._owed.items() if each != code}
                if awaited.parcel[0] == READINGS:
                    self._relay.release(awaited.parcel)
                    self._safe += parcels.unpack_readings(awaited.parcel)
        for parcel in released:
            with suppress(ValueError):
                self._safe += [each for each in parcels.unpack_readings(parcel) if self._own in each[:2]]
        if self._safe and self._wakes % MARK_ROUNDS == 0:
            ledger.collected(b"".join(map(mark_of, self._safe)))  # if the disk fails, they are sent again
            self._safe = []


def _will_last(estimate: Estimate, model: Model) -> bool:
    """Whether a report of it would keep the stake usable in the office for a period."""
    grown_m = estimate.grown_m(renewals.period_s(model.round_s), model.bound_m_per_s)
    return 1.02 * (reach_m(estimate) + grown_m) <= USABLE_REACH_M  # with a report's rounding


def _still_serves(last: Report, now: Report) -> bool:
    """Whether the office may go on taking from it what a renewal leaves out. Each stake has its own times."""
    phase_s = now.origin % 1024 / 1024 * REPORT_S
    if (now.t_s + phase_s) // REPORT_S > (last.t_s + REPORT_S / 2 + phase_s) // REPORT_S:
        return False
    is_fuller = (now.fill or 0.0) > (last.fill or 0.0) + FULLER
    less, more = sorted(each.estimate.growth_m_per_s for each in (last, now))
    return not is_fuller and more <= GROWTH_RATIO * less


def _keep(awaited: dict[bytes, _Awaited], new: _Awaited, owed: Container[bytes] = ()) -> None:
    awaited[code_of(new.parcel)] = new
    if len(spare := [code for code in awaited if code not in owed]) > MOST_AWAITED:
        del awaited[spare[0]]
