"""Joins a stake's dealings with the office. It is silent until it hears a gateway's call."""

import math
from collections.abc import Sequence
from contextlib import suppress

from icestake.stake.flood.relay import Relay
from icestake.stake.ledger.disk import Disk, DiskError, peer_of
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import Model
from icestake.stake.ports import Estimate, Frame, Output, Pattern, Reading, StakeConfig, address
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.uplink import words
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.calls import Calls
from icestake.stake.uplink.cargo import Carrier
from icestake.stake.uplink.departures import Departures
from icestake.stake.uplink.flares import Flares
from icestake.stake.uplink.frames import has_room
from icestake.stake.uplink.periods import STANDING_S
from icestake.stake.uplink.shipping import Shipper
from icestake.stake.uplink.sweeper import Sweeper
from icestake.stake.uplink.voucher import Voucher
from icestake.stake.uplink.words import Label, Swept

UPLINK_S, UPLINK_ROUNDS = 3600.0, 60  # a gateway that has had no receipt for the longer gives way to others
HARMLESS = {"lost", "spares", "disk"}  # they bar no ground of the stake that raises them. A lost one sets no bit
AHEAD_S = 3600.0  # the office takes nothing that is dated further ahead
GAP_ROUNDS = 3, 12, 30  # after news of a gap, the readings that measure it are sent at these times


class Reporter:
    """In each wake: `sift`; `listen` once the budget is refilled; and `speak` after the survey and the map."""

    def __init__(
        self, config: StakeConfig, model: Model, budget: Budget, relay: Relay, disk: Disk, is_restart: bool
    ) -> None:
        is_on, number = config.number is not None and has_room(model.sheet.radio), config.number or 0
        self._id, self._number, self._own = config.id, number, address(config.id)
        self._is_gateway = config.is_gateway and is_on
        self._model, self._agenda, self._disk, self._is_restart = model, budget.agenda, disk, is_restart
        seed = wire.survey_seed(model, config.survey)
        self._calls = Calls(number, model.round_s)
        self._flares = Flares(number, model.round_s, self._calls)
        for each in (self._calls, self._flares) if is_on else ():
            relay.subscribe(each.flood, each.hear)
        self._sweeper = Sweeper(number, model, budget, seed, self._calls.meet)
        self._carrier = Carrier(number, model, budget, seed)
        self._shipper = Shipper(config, self._carrier, disk)
        self._account, self._departures = Account(self._own), Departures(self._own, model)
        self._voucher = Voucher(config.id, number, model, self._account, self._shipper, None)
        self._departed: dict[Reading, bool] = {}  # that have yet to be hurried
        self._gap_s: list[float] = []
        self._arrived: list[bytes] = []
        self._fill: float | None = None
        self.charge: float | None = None
        self.wipes_s: tuple[float, ...] = ()  # as in `Account`
        self._now_s = self._receipted_s = self._repeated_s = math.inf

    @property
    def due_s(self) -> float:
        """When it needs a wake besides the sweep's, or infinity."""
        return math.inf if self._calls.distance is None else min([self._carrier.due_s, *self._gap_s])

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        return () if self._calls.distance is None else self._carrier.wake_on

    def sift(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """Keeps the uplink's frames, and returns the rest."""
        return self._carrier.sift(self._sweeper.sift(frames))

    def take_readings(self, readings: Sequence[Reading]) -> None:
        """Takes those of the stake's own links: the newest on its disk at a boot, and then each that is new."""
        self._departures.take(readings)

    def take_receipts(self, codes: Sequence[bytes]) -> None:
        self._carrier.take_receipts(codes)
        self._receipted_s = self._now_s if codes else self._receipted_s

    def listen(self, now_s: float) -> None:
        self._shipper.receipts += self._carrier.hear(now_s)

    def speak(self, now_s: float, output: Output, ledger: Ledger, neighbours: Neighbours, is_heard: bool) -> Output:
        """Adds the uplink's frames to a wake's output, and at a gateway the parcels that have arrived.

        It `is_heard` if all its neighbours listen at this instant.
        """
        calls, sweeper, carrier = self._calls, self._sweeper, self._carrier
        if now_s < self._now_s:
            self._begin(now_s)
        self._now_s, self._fill = now_s, self._fill if output.fill is None else output.fill
        calls.review(now_s)
        if calls.has_returned:
            calls.has_returned = False
            self._voucher.repeat()
            carrier.hasten()
        if self._is_gateway:
            quiet_s = now_s - self._receipted_s
            calls.call(self._agenda.mesh_s, quiet_s <= max(UPLINK_S, UPLINK_ROUNDS * self._model.round_s))
        if output.alarms:
            self._note_alarms(output)
        if any(each not in self._account.wipes_s for each in self.wipes_s):
            self._voucher.note_wipe(now_s)
        self._account.wipes_s = self.wipes_s
        self._account.save(self._disk)
        sent: list[bytes] = []
        if calls.distance is not None:
            self._hurry_readings(ledger, output.estimate)
            if self._voucher.review(now_s, output.estimate, carrier.parcel_bytes):
                self._repeat_readings()
            sent = self._sweep(output) if (is_turn := sweeper.is_due) else []
            self._shipper.step(
                now_s, ledger, self._fill, self.charge, self._voucher.has_gone_ahead(now_s, calls.distance)
            )
            if is_heard or is_turn:
                sent += carrier.speak(calls.parents, not calls.distance, calls.companions)
            if is_turn and (carrier.load_bytes or self._voucher.is_awaiting or len(calls.parents) < 2):
                sweeper.listen_after()
        self._agenda.is_hauling = calls.distance is not None and carrier.is_behind(calls.distance)
        sweeper.plan(calls.distance, len(calls.parents), neighbours.listens, neighbours.crowded)
        arrived = self._take_arrived() if self._is_gateway else ()
        return output._replace(payloads=[*output.payloads, *sent], parcels=arrived) if sent or arrived else output

    def _begin(self, now_s: float) -> None:
        """After a boot, or when the stake has taken its neighbours' time."""
        told_s = self._voucher.withdraw()  # which the office may have taken, if that is not far ahead
        boot_s = (max(now_s, told_s) if told_s < now_s + AHEAD_S else now_s) if self._is_restart else None
        self._account, self._gap_s, self._is_restart = Account(self._own), [], True
        self._receipted_s = self._repeated_s = now_s
        self._account.load(self._disk, now_s)
        self._voucher = Voucher(self._id, self._number, self._model, self._account, self._shipper, boot_s)

    def _note_alarms(self, output: Output) -> None:
        raised = [each for each in output.alarms if each.raised]
        if any(each.kind == "opening" for each in raised) and not self._account.has_opening:
            self._voucher.hasten()
        self._account.take(self._now_s, output.alarms)
        barring = {each.kind for each in raised} - HARMLESS
        self._voucher.note_news(self._now_s, bool(barring), bool(raised))
        if barring - {"cut"}:  # a storm's rim raises hundreds, and silence closes that ground
            self._flare(output.estimate)
        if "opening" in barring:
            self._note_gap()

    def _repeat_readings(self) -> None:
        """About daily, with a standing, in case the office has lost those that it names."""
        if self._now_s >= self._repeated_s + STANDING_S / 2:
            self._repeated_s = self._now_s
            self._shipper.hurry(list(self._account.readings), is_news=False)
            self._account.drop_readings(self._departures.holds)

    def _flare(self, estimate: Estimate) -> None:
        if label := self._voucher.label(self._now_s, estimate):
            self._flares.send(self._now_s, label.since_s)

    def _note_gap(self) -> None:
        later_s = (self._now_s + rounds * self._model.round_s for rounds in GAP_ROUNDS)
        self._gap_s = sorted({*self._gap_s[:1], *later_s})

    def _hurry_readings(self, ledger: Ledger, estimate: Estimate) -> None:
        """Sends what the office lacks of each link that has left its trend, and of all links after news of a gap."""
        self._departed |= self._departures.review()
        is_gap = bool(self._gap_s) and self._now_s >= self._gap_s[0]
        if not (self._departed or is_gap):
            return
        del self._gap_s[:is_gap]
        shown = {each for each, shows in self._departed.items() if shows and not ledger.is_unanswered(each)}
        shown -= self._account.readings.keys()  # collected or not: a crew's stick may be days from the office
        self._account.readings |= dict.fromkeys(sorted(shown))
        unsent: list[Reading] = []
        with suppress(DiskError):  # the standing then names what the office lacks, so the ground stays closed
            unsent = [each for each in self._shipper.unsent(ledger) if self._own in each[:2]]
        peers = {peer_of(each, self._own) for each in (*unsent, *shown) if each in self._departed}
        hurried = {each for each in unsent if peer_of(each, self._own) in peers or (is_gap and each.a == self._own)}
        self._shipper.hurry(sorted(shown), is_news=True)
        self._shipper.hurry(sorted(hurried - shown), is_news=False)
        self._departed.clear()
        if shown:
            self._voucher.note_news(self._now_s, may_bar=True, is_alarm=False)
        if shown and len(peers) > 1:
            self._flare(estimate)
            self._note_gap()

    def _sweep(self, output: Output) -> list[bytes]:
        """A gateway's sweeps and their receipts also show both ends that its uplink works."""
        label = self._voucher.label(self._now_s, output.estimate, max(left_s := self._sweeper.left_s, 0.0))
        if distance := self._calls.distance:
            self._arrived += [words.pack(Swept(self._now_s, True, {}))] * self._is_gateway
            return self._sweeper.speak(label, distance)
        self._arrived.append(words.pack(Swept(self._now_s + min(left_s, 0.0), True, self._sweeper.gather(label))))
        return []

    def _take_arrived(self) -> list[bytes]:
        alarms = [{Label(each.version, True): 1 << each.key} for each in self._flares.arrived]
        arrived = (
            self._carrier.arrived + self._arrived + [words.pack(Swept(self._now_s, False, each)) for each in alarms]
        )
        self._carrier.arrived, self._arrived, self._flares.arrived = [], [], []
        return arrived
