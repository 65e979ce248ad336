"""Decides what a stake tells the office, and acts on receipts. It is silent until it hears of a gateway."""

import math
from collections.abc import Container, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.stake.ledger.disk import Disk, DiskError, peer_of
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import Model
from icestake.stake.ports import (
    DAY_S,
    Frame,
    Output,
    Pattern,
    Reading,
    StakeConfig,
    address,
)
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink import parcels, renewals, seals
from icestake.stake.uplink.account import RESTATE_S, Account
from icestake.stake.uplink.cargo import Carrier
from icestake.stake.uplink.departures import Departures
from icestake.stake.uplink.frames import MARK, PROMPT, ROUTINE, URGENT, has_room
from icestake.stake.uplink.parcels import CODE_BYTES, READINGS, Report, code_of
from icestake.stake.uplink.relay import Relay
from icestake.stake.uplink.reports import NEWS_ROUNDS, Reports
from icestake.stake.uplink.rounds import Rounds
from icestake.stake.uplink.shipping import RESEND_ROUNDS, Shipper

# journal/office/gateways.md has the arithmetic behind these.
GAP_ROUNDS = 3, 12, 30  # after an `opening` alarm, the readings that measure the gap are sent at these times
UPLINK_S = 3600.0  # a gateway that has had no receipt for this long, and for a trip's rounds, gives way to others
RETURN_WAVES = 3  # a route that leaps ahead by more waves has been out, and may have lost the news
MOST_AWAITED = 64


@dataclass(slots=True)
class _Awaited:
    parcel: bytes
    rank: int
    wait_s: float
    due_s: float = -math.inf


class Reporter:
    """In each wake: `sift`; `listen` once the budget is refilled; and `speak` after the survey and the map."""

    def __init__(self, config: StakeConfig, model: Model, budget: Budget, disk: Disk, is_restart: bool) -> None:
        self._own, self._model, self._is_boot = address(config.id), model, is_restart
        self._fits, self._key = has_room(model.sheet.radio), config.receipt_key
        self._relay = Relay(self._own, config.is_gateway, model, budget, wire.survey_seed(model, config.survey))
        self._is_on = self._is_gateway = config.is_gateway
        self._budget, self._reports = budget, Reports(model, self._relay)
        self._heard: list[bytes] = []
        self._receipts: list[bytes] = []
        self._news: dict[bytes, _Awaited] = {}  # alarms and hurried readings without a receipt, by their codes ...
        self._fill: float | None = None
        self._account, self._disk = Account(self._own, self._relay.parcel_bytes), disk
        self._carrier = Carrier(self._own % 2**24, model, budget, wire.survey_seed(model, config.survey))
        self._shipper = Shipper(config, self._carrier, disk)
        self.charge: float | None = None
        self._wave = math.inf  # of its route, as news was last sent
        self._owed: set[bytes] = set()  # the codes of the news that its lease depends on
        self._fresh: dict[bytes, float] = {}  # of those, the urgent ones of the last period, and when that ends
        self._departures = Departures(self._own, model)
        self._departed: dict[Reading, bool] = {}  # that have yet to be hurried
        self._rounds, self._probed, self._receipted = Rounds(model.round_s), 0, 0
        self._now_s = -math.inf
        self._gap_rounds: list[int] = []

    @property
    def due_s(self) -> float:
        """When it next needs a wake, or infinity. The rest can wait for the stake's next heartbeat."""
        if not self._relay.gradient.height:
            return math.inf
        gap_s = self._rounds.time_s(min(self._gap_rounds, default=math.inf))
        return min(self._relay.due_s, self._reports.warning_s, gap_s, self._carrier.due_s)

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        return self._relay.wake_on + self._carrier.wake_on if self._relay.gradient.height else ()

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the uplink's frames, and returns the rest."""
        frames = self._carrier.sift(frames)
        self._heard = [payload for _, payload in frames if payload[:1] == MARK and self._fits]
        return [frame for frame in frames if frame[1][:1] != MARK] if self._heard else frames

    def take_readings(self, readings: Sequence[Reading]) -> None:
        """Takes those of the stake's own links: the newest on its disk at a boot, and then each that is new."""
        self._departures.take(readings)

    def take_receipts(self, codes: Sequence[bytes]) -> None:
        for code in codes:
            self._relay.trail.hear_receipt(code, None)
            self._receipted = self._rounds.number
        self._receipts += codes
        self._carrier.take_receipts(codes)
        self._shipper.receipts += codes

    def listen(self, now_s: float) -> None:
        self._shipper.receipts += self._carrier.hear(now_s)
        if self._is_on or self._heard:
            quiet_rounds = self._rounds.number - self._receipted
            has_uplink = quiet_rounds <= max(renewals.TRIP_ROUNDS, UPLINK_S / self._model.round_s)
            self._receipts += self._relay.hear(now_s, self._heard, has_uplink)[0]
            self._relay.demand()

    def speak(self, now_s: float, output: Output, ledger: Ledger) -> Output:
        """Adds the uplink's frames to a wake's output, and at a gateway the parcels that have arrived."""
        relay = self._relay
        self._rounds.wake(now_s)
        if not self._fits:
            return output
        if output.fill is not None:
            self._fill = output.fill
        if now_s < self._now_s:  # the stake has taken its neighbours' time, and begins again
            self._reports, self._is_boot = Reports(self._model, relay), True
            self._news.clear()
            self._owed.clear()
        if not -math.inf < self._now_s <= now_s:
            self._account = Account(self._own, relay.parcel_bytes)
            self._account.load(self._disk)
            for parcel in self._account.restate(now_s):
                self._note_news(parcel, may_bar=True, is_urgent=False)
        self._now_s = now_s
        if self._is_on or relay.gradient.height:
            self._is_on = True
            self._hurry_readings(ledger)
        if output.alarms or self._is_boot:
            self._note_alarms(output)
        self._restate()
        if not (self._is_on or self._heard):
            return output
        self._settle(self._receipts)
        self._receipts = []
        self._account.save(self._disk)
        if relay.gradient.height:
            self._send_news(-relay.gradient.height[0])
            self._fresh = {code: end_s for code, end_s in self._fresh.items() if code in self._owed and now_s < end_s}
            self._reports.warn(self._state(output), bool(self._fresh))
            self._reports.send(self._state(output), self._budget.is_demanded(Priority.SETTLING), self._rounds.number)
            self._send_readings(ledger)
            self._probe_uplink(output)
        self._shipper.step(
            now_s, ledger, self._fill, self.charge, bool(relay.gradient.height and self._reports.has_begun)
        )
        sent = relay.speak() + self._carrier.speak(relay.gradient.parents(), relay.gradient.is_sink)
        arrived, relay.arrived, self._carrier.arrived = relay.arrived + self._carrier.arrived, [], []
        return output._replace(payloads=[*output.payloads, *sent], parcels=arrived) if sent or arrived else output

    def _state(self, output: Output) -> Report:
        word = self._is_on and not self._departed, self._account.serial
        return Report(self._own, self._now_s, output.estimate, self._fill, [], self._is_boot, *word)

    def _pack(self, report: Report) -> list[bytes]:
        return parcels.pack_report(report, self._model, self._relay.parcel_bytes)

    def _pack_readings(self, readings: Sequence[Reading]) -> Iterable[bytes]:
        return parcels.pack_readings(readings, self._relay.parcel_bytes, self._own if self._key else None)

    def _probe_uplink(self, output: Output) -> None:
        """A gateway's own reports cost no bytes. They and their receipts show both ends that the uplink works."""
        if self._is_gateway and self._rounds.number >= self._probed + NEWS_ROUNDS:
            self._probed = self._rounds.number
            self._relay.arrived += map(self._account.with_alarms, self._pack(self._state(output)))

    def _note_alarms(self, output: Output) -> None:
        for parcel in self._pack(self._state(output)._replace(alarms=list(output.alarms))):
            alarms = parcels.unpack_alarms(parcel)[1]
            if parcel[0] == parcels.REPORT and all(each.raised and each.about != self._own for each in alarms):
                if not alarms:  # they follow in parcels of their own
                    continue
                parcel = parcels.without_estimate(parcel)  # a storm's rim raises hundreds
            parcel = self._account.with_alarms(parcel)
            if parcel[0] != parcels.ALARMS:
                self._reports.note(parcel)
            self._note_news(parcel, any(each.raised for each in alarms))
        self._is_boot = False
        if any(alarm.raised and alarm.kind == "opening" for alarm in output.alarms):
            self._note_gap()

    def _note_news(self, parcel: bytes, may_bar: bool, is_urgent: bool = True) -> None:
        if may_bar:
            self._owed.add(code_of(parcel))
        rank = URGENT if may_bar and is_urgent else ROUTINE
        if rank == URGENT and self._is_on:
            self._fresh[code_of(parcel)] = self._now_s + renewals.period_s(self._model.round_s)
        _keep(self._news, _Awaited(parcel, rank, RESEND_ROUNDS * self._model.round_s), self._owed)

    def _restate(self) -> None:
        """Daily, early in a period, so as to arrive before the next renewal. Or if too much lacks a receipt."""
        if not (account := self._account).serial:
            return
        period_s = renewals.period_s(self._model.round_s)
        is_due = self._now_s >= ((account.begun_s + RESTATE_S) // period_s + 1 / 3) * period_s
        if is_due or len(self._owed) > MOST_AWAITED + 2 * len(account):
            if not self._owed:
                account.drop_past(self._now_s, self._departures.holds)
            self._owed.clear()
            readings = self._pack_readings(list(account.readings))
            for parcel in *account.restate(self._now_s), *readings:
                self._note_news(parcel, may_bar=True, is_urgent=False)

    def _note_gap(self) -> None:
        self._gap_rounds = sorted({*self._gap_rounds[:1], *(self._rounds.number + rounds for rounds in GAP_ROUNDS)})

    def _send_news(self, wave: int) -> None:
        has_returned, self._wave = wave > self._wave + RETURN_WAVES, wave
        for code, each in self._news.items():
            if has_returned or self._now_s >= each.due_s:
                self._relay.post(each.parcel, each.rank)
                each.rank, each.due_s = max(each.rank, PROMPT), self._now_s + each.wait_s
                if code not in self._owed:
                    each.wait_s = max(min(2 * each.wait_s, DAY_S), each.wait_s)

    def _hurry_readings(self, ledger: Ledger) -> None:
        """Sends what the office lacks of each link that has left its trend."""
        self._departed |= self._departures.review()
        if not self._departed:
            return
        with suppress(DiskError):
            unsent = self._unsent(ledger)
            shown = {each for each, shows in self._departed.items() if shows and not ledger.is_unanswered(each)}
            shown -= self._account.readings.keys()  # collected or not: a crew's stick may be days from the office
            peers = {peer_of(each, self._own) for each in (*unsent, *shown) if each in self._departed}
            hurried = {each for each in unsent if self._own in each[:2] and peer_of(each, self._own) in peers}
            named: list[Reading] = []
            for parcel in self._pack_readings(sorted(hurried | shown)):
                evidence = [each for each in parcels.unpack_readings(parcel) if each in shown]
                self._note_news(parcel, bool(evidence))
                named += evidence
            for parcel in self._account.name_readings(named, self._now_s):
                self._note_news(parcel, may_bar=True, is_urgent=False)
            if named and len(peers) > 1:
                self._note_gap()
            self._departed.clear()

    def _unsent(self, ledger: Ledger) -> list[Reading]:
        sent = (each.parcel for each in self._news.values() if each.parcel[0] == READINGS)
        done = {reading for parcel in sent for reading in parcels.unpack_readings(parcel)}
        return [each for each in self._shipper.unsent(ledger) if each not in done]

    def _send_readings(self, ledger: Ledger) -> None:
        if self._gap_rounds and self._rounds.number >= self._gap_rounds[0]:
            del self._gap_rounds[0]
            with suppress(DiskError):
                self._shipper.hurry(self._unsent(ledger))

    def _settle(self, receipts: Sequence[bytes]) -> None:
        for receipt in receipts:
            if seals.is_believed(receipt, self._key or b"") and receipt[:CODE_BYTES] in self._news:
                del self._news[receipt[:CODE_BYTES]]
                self._relay.trail.echo(receipt)
                self._owed.discard(receipt[:CODE_BYTES])


def _keep(awaited: dict[bytes, _Awaited], new: _Awaited, owed: Container[bytes] = ()) -> None:
    awaited[code_of(new.parcel)] = new
    if len(spare := [code for code in awaited if code not in owed]) > MOST_AWAITED:
        del awaited[spare[0]]
