"""Sends a stake's own parcels until their receipts come, and has its readings collected by radio.

Readings go in a record. The longer the last one's receipt took, the longer the next one waits, up to a day. So a small
survey's office has them within hours, and a large one's gateway is sent no more than it can pass.
"""

import math
from collections.abc import Container, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.stake.ledger.disk import Disk, DiskError
from icestake.stake.ledger.ledger import Ledger, mark_of
from icestake.stake.ports import DAY_S, Reading, StakeConfig, address
from icestake.stake.uplink import parcels, record, seals
from icestake.stake.uplink.audits import COUNT_S, Audits
from icestake.stake.uplink.cargo import FULL_BYTES, Carrier
from icestake.stake.uplink.parcels import NAME_BYTES, Audit, code_of
from icestake.stake.uplink.receipts import SHORT_BYTES

# journal/office/daily-records-as-cargo.md has the figures behind these.
SHIP_S = 7200.0  # the least time between records ...
SHIP_S_A_ROUND = 480.0  # ... and the time for each round that a receipt takes
FIRST_SHIP_ROUNDS = 30  # after a boot: most links have a reading by then
RESHIP_S, MOST_RESHIP_S = (
    0.75 * DAY_S,
    3 * DAY_S,
)  # the wait for the receipt of readings, which doubles while none comes
RESEND_ROUNDS = 150  # the same for an urgent parcel, up to a day
OVERTAKEN_TRIPS = 2  # the further wait for a parcel, once a later one has its receipt
OTHERS_S = 3 * DAY_S  # a reading that its taker has not got collected by then is sent by whoever holds it
MARK_S = 1800.0  # receipts are gathered for this long, since each use of them costs a commit
MOST_AWAITED = 64


@dataclass(slots=True)
class _Awaited:
    parcel: bytes
    sent_s: float
    wait_s: float
    readings: Sequence[Reading] = ()
    audit: Audit | None = None
    is_repeated: bool = False  # otherwise what it holds goes into a later shipment
    is_news: bool = False  # ground is closed for want of it, so its wait does not double


class Shipper:
    """In each wake in which the carrier may speak: any `send` or `hurry`, and then `step`."""

    def __init__(self, config: StakeConfig, carrier: Carrier, disk: Disk) -> None:
        self.receipts: list[bytes] = []  # that have been heard, until the next `step`
        self._own, self._key, self._round_s = address(config.id), config.receipt_key, config.round_s
        self._carrier, self._audits = carrier, Audits(self._own, disk, carrier.parcel_bytes)
        self._awaited: dict[bytes, _Awaited] = {}  # by name
        self._safe: list[Reading] = []  # in the office, which the ledger has yet to learn
        self._now_s = self._marked_s = -math.inf
        self._looked_s = self._recorded_s = -math.inf  # when it last looked for readings, and last made a record
        self._first_s, self._trip_s, self._reship_s = math.inf, 0.0, RESHIP_S
        self._is_behind = False  # the last shipment left some out, so the next follows its receipts

    def send(self, parcel: bytes, is_urgent: bool = False, is_news: bool = False) -> None:
        """Any parcel that the office gives a receipt for."""
        readings = parcels.unpack_readings(parcel) if parcel[0] == parcels.READINGS else ()
        audit = parcels.unpack_audit(parcel) if parcel[0] == parcels.AUDIT else None
        wait_s = RESEND_ROUNDS * self._round_s
        wait_s = wait_s if is_urgent else max(wait_s, self._reship_s / 2)
        self._post(_Awaited(parcel, math.inf, wait_s, readings, audit, True, is_news), is_urgent)

    def hurry(self, readings: Sequence[Reading], is_news: bool) -> None:
        """Sends them ahead of their record."""
        for parcel in self._pack(readings):
            self.send(parcel, is_news, is_news)

    def withdraw(self, parcel: bytes) -> None:
        self._awaited.pop(code_of(parcel)[:NAME_BYTES], None)
        self._carrier.withdraw(parcel)

    def is_awaited(self, parcel: bytes) -> bool:
        return code_of(parcel)[:NAME_BYTES] in self._awaited

    def unsent(self, ledger: Ledger) -> list[Reading]:
        """The acknowledged readings that are neither in the office nor on their way. May raise `DiskError`."""
        done = {*self._safe, *(reading for each in self._awaited.values() for reading in each.readings)}
        held = dict.fromkeys((*ledger.uncollected(overheard=False)[0], *sorted(self._audits.lacking)))
        return [each for each in held if each not in done and not ledger.is_unanswered(each)]

    def step(self, now_s: float, ledger: Ledger, fill: float | None, charge: float | None, may_ship: bool) -> None:
        """`may_ship` is false while it has no way to a gateway, or needs its bytes for its first place."""
        if not -math.inf < self._now_s <= now_s:  # a boot, or the stake has taken its neighbours' time
            self._first_s = now_s + min(FIRST_SHIP_ROUNDS * self._round_s, SHIP_S)
            self._looked_s = self._recorded_s = self._marked_s = -math.inf
        self._now_s = now_s
        self._settle(ledger)
        self._repeat()
        if may_ship and now_s >= self._first_s and self._is_due():
            with suppress(DiskError):
                self._ship(ledger, fill, charge)

    def _post(self, new: _Awaited, is_urgent: bool = False) -> None:
        self._awaited[code_of(new.parcel)[:NAME_BYTES]] = new
        if len(self._awaited) > MOST_AWAITED:
            self.withdraw(min(self._awaited.values(), key=lambda each: not each.readings).parcel)
        self._carrier.post(new.parcel, is_urgent)

    def _pack(self, readings: Sequence[Reading]) -> list[bytes]:
        return list(parcels.pack_readings(readings, self._carrier.parcel_bytes, self._own if self._key else None))

    def _repeat(self) -> None:
        """The wait for a receipt begins when the parcel leaves the stake."""
        is_overdue = False
        for name, each in list(self._awaited.items()):
            if each.sent_s > self._now_s or (each.is_repeated and self._carrier.holds(each.parcel)):
                each.sent_s = self._now_s
            if self._now_s < each.sent_s + each.wait_s or self._carrier.holds(each.parcel):
                continue
            if each.is_repeated:
                each.sent_s, each.wait_s = self._now_s, max(min((2 - each.is_news) * each.wait_s, DAY_S), each.wait_s)
                self._carrier.post(each.parcel)
            else:
                del self._awaited[name]
                is_overdue = True
        if is_overdue:
            self._reship_s, self._is_behind = min(2 * self._reship_s, MOST_RESHIP_S), True

    def _is_due(self) -> bool:
        waits_s = [self._now_s - each.sent_s for each in self._awaited.values() if not each.is_repeated]
        gap_s = min(max(SHIP_S_A_ROUND * max([self._trip_s, *waits_s]) / self._round_s, SHIP_S), DAY_S)
        due_s = max(self._recorded_s + gap_s, self._looked_s + SHIP_S)
        return self._now_s >= due_s or (self._is_behind and not waits_s)

    def _ship(self, ledger: Ledger, fill: float | None, charge: float | None) -> None:
        now_s, audits = self._now_s, self._audits
        self._looked_s, self._is_behind = now_s, False
        due = [each for each in self.unsent(ledger) if self._is_its_turn(each, ledger.absent)]
        if not due and now_s < self._recorded_s + COUNT_S:
            return
        self._recorded_s, wait_s = now_s, max(self._reship_s, RESEND_ROUNDS * self._round_s)
        audits.follow(ledger.revised_s, ledger.absent)
        # Older ones go whole, in case the office could not read their record.
        fresh = [each for each in due if each.a == self._own and not each.key and now_s - each.last_s <= OTHERS_S]
        fresh.sort(key=lambda each: (each.b, -each.t_s))
        whole = record.Record(self._own, now_s, fill, charge, audits.of_own(now_s), fresh)
        parcel, told = record.pack(whole, self._carrier.parcel_bytes)
        shipment = [_Awaited(parcel, now_s, wait_s, told.readings, told.audit)]
        for audit in *audits.of_absent(now_s, ledger.absent), *filter(None, {whole.audit} - {told.audit}):
            shipment.append(_Awaited(parcels.pack_audit(audit), now_s, wait_s, audit=audit))
        for parcel in self._pack(_without(due, told.readings)):
            if sum(len(each.parcel) for each in shipment) >= FULL_BYTES * max(self._round_s // 600, 1):
                self._is_behind = True
                break
            shipment.append(_Awaited(parcel, now_s, wait_s, parcels.unpack_readings(parcel)))
        for each in shipment:
            self._post(each)

    def _is_its_turn(self, reading: Reading, absent: Container[int]) -> bool:
        sender = reading.b if reading.a in absent else reading.a
        return sender == self._own or reading in self._audits.lacking or abs(self._now_s - reading.last_s) > OTHERS_S

    def _settle(self, ledger: Ledger) -> None:
        receipts, self.receipts = self.receipts, []
        for receipt in receipts:
            if receipt[:NAME_BYTES] in self._awaited:
                self._take_receipt(receipt)
        released, self._carrier.released = self._carrier.released, []
        for parcel in released:
            with suppress(ValueError):
                ledger.forget(readings := parcels.unpack_readings(parcel))
                self._safe += filter(self._may_be_released, readings)
        if self._safe and self._key is not None and self._now_s // MARK_S > self._marked_s // MARK_S:
            times_s = [each.t_s for each in self._safe]
            span_s = math.floor(min(times_s)), math.ceil(max(times_s))
            ledger.collected(b"".join(map(mark_of, self._safe)), span_s)  # if the disk fails, they are sent again
            self._safe = []
        self._marked_s = self._now_s

    def _take_receipt(self, receipt: bytes) -> None:
        done, audits = self._awaited[receipt[:NAME_BYTES]], self._audits
        code = code_of(done.parcel)
        told = code[:-1] + receipt[NAME_BYTES:SHORT_BYTES]
        if told not in (code, parcels.shortfall_of(code)) or not seals.is_believed(
            told + receipt[SHORT_BYTES:], self._key or b""
        ):
            return
        self.withdraw(done.parcel)
        self._carrier.release(self._pack(done.readings))
        self._safe += done.readings
        audits.lacking.difference_update(done.readings)
        if not done.is_repeated:
            self._trip_s, self._reship_s = max(self._now_s - done.sent_s, 0.0), RESHIP_S
            for each in self._awaited.values():  # one that it has overtaken by so much is lost
                if each.sent_s <= done.sent_s:
                    each.wait_s = min(
                        each.wait_s, self._now_s - each.sent_s + max(OVERTAKEN_TRIPS * self._trip_s, SHIP_S)
                    )
        if done.audit and told != code:
            with suppress(DiskError):  # the next audit is answered too
                self._take_shortfall(done.audit)

    def _take_shortfall(self, audit: Audit) -> None:
        """Receipts that came before, or are on their way, may be from before the office's loss."""
        was_lacking = bool(self._audits.lacking)
        for part in self._audits.take_shortfall(audit):
            self.send(parcels.pack_audit(part))
        if self._audits.lacking and not was_lacking:
            self._safe = [each for each in self._safe if each.a != self._own]
            self._awaited = {
                name: each for name, each in self._awaited.items() if each.is_repeated or not each.readings
            }
        self._is_behind |= bool(self._audits.lacking)

    def _may_be_released(self, reading: Reading) -> bool:
        """A neighbour's word has no seal, so a stake with a key does not take it for what it took itself."""
        return self._own == reading.b or (self._own == reading.a and not self._key)


def _without(readings: Iterable[Reading], others: Iterable[Reading]) -> list[Reading]:
    return sorted(set(readings).difference(others))
