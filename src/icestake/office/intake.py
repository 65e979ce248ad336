"""Turns parcels and lists of readings into rows of the office's tables."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cached_property
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from icestake.office import reports
from icestake.office.audits import unmet
from icestake.office.earlier import renewals
from icestake.office.spool import Arrival, Label
from icestake.record.energy import CHARGES
from icestake.record.tables import SCHEMAS
from icestake.stake.ports import Reading, address
from icestake.stake.sweep import runs
from icestake.stake.uplink import parcels, record, standings, words
from icestake.stake.uplink.periods import fresh_s, held_s
from icestake.storage.holdings import HELD, held_table
from icestake.storage.reading_ids import stems

RESTART = "restart"  # a kind of row in `reported/`
MOST_AHEAD_S = 3600.0  # a report that is dated so long after it arrived was made by a wrong clock
_RECEIVED = pa.field("received_s", pa.float64())  # null unless it came by a gateway
_GATEWAY = pa.field("gateway", pa.string())
_SERIAL = pa.field("serial", pa.int64())  # of the news of release 0.10.0
_STANDING = ("number", pa.int64()), ("items", pa.int64())  # null unless it is one. A history's has no number
_ITEM = ("of_s", pa.float64()), ("about", pa.string()), ("kind", pa.string()), ("raised", pa.bool_())
_SET = ("is_sweep", pa.bool_()), ("since_s", pa.float64()), ("is_alarmed", pa.bool_()), ("numbers", pa.binary())
_REPORTED = [each for each in SCHEMAS["estimates"] if each.name not in ("next_s", "cause")]  # reports have neither
TABLES = {
    "reported": SCHEMAS["alarms"].append(_RECEIVED),
    "acks": SCHEMAS["acks"].append(_RECEIVED),
    "collected": HELD.append(_RECEIVED.with_name("collected_s")),
    "conflicts": HELD.append(_RECEIVED.with_name("collected_s")),
    "news": pa.schema(
        [("t_s", pa.float64()), ("stake", pa.string()), _SERIAL, ("is_first", pa.bool_()), *_ITEM, _RECEIVED]
    ),
    "fixes": pa.schema(
        [("t_s", pa.float64()), ("stake", pa.string()), ("x", pa.float64()), ("y", pa.float64()), _RECEIVED]
    ),
    "uncollected": SCHEMAS["uncollected"].append(_RECEIVED),
    "batteries": CHARGES.append(_RECEIVED),
    "estimates": pa.schema([*_REPORTED, ("complete", pa.bool_()), _SERIAL, *_STANDING, _GATEWAY, _RECEIVED]),
    "sweeps": pa.schema([("t_s", pa.float64()), *_SET, _GATEWAY, _RECEIVED]),
    "renewals": pa.schema([("t_s", pa.float64()), ("entry", pa.int64()), _GATEWAY, _RECEIVED]),
}


class Intake:
    """Rows on their way into an office's folder. `ids` is by address, and `by_number` gives addresses."""

    def __init__(self, ids: Mapping[int, str], misdated: Iterable[str] = (), by_number: Mapping[int, int] = {}) -> None:
        self._ids, self._by_number = ids, by_number
        self.misdated = set(misdated)  # codes of reports that came before their date. They would pass for news after it
        self._rows: dict[str, list[dict[str, Any]]] = defaultdict(list)
        self.readings: list[Reading] = []
        self._readings_s: list[float | None] = []
        self._is_checked: list[bool] = []
        self.audits: dict[bytes, parcels.Audit] = {}  # by their parcels' codes
        self.strangers: set[int] = set()  # stakes that the scenario lacks. Nothing that names one is taken
        self.misnumbered: set[int] = set()  # numbers that a stake claims, and the scenario gives to another or none
        self.unreadable = 0  # parcels

    def __len__(self) -> int:
        return len(self.readings) + sum(map(len, self._rows.values()))

    def add_parcels(self, label: Label, arrivals: Iterable[Arrival], latest_s: float = math.inf) -> list[bytes]:
        """Returns the receipts that are due once these rows are synced. No sound clock has passed `latest_s`."""
        receipts = []
        for received_s, parcel in arrivals:
            try:
                if self._add(label, received_s, parcel, latest_s) and (
                    reports.needs_receipt(parcel) or _is_probe(label, parcel)
                ):
                    receipts.append(parcels.code_of(parcel))
            except (ValueError, IndexError):
                self.unreadable += 1
        return receipts

    def answer_audits(self, office: Path, receipts: Iterable[bytes]) -> list[bytes]:
        """The same receipts, of which those for audits that the office does not meet now ask for readings again."""
        audits, self.audits = self.audits, {}
        by_radio = (each for each, t_s in zip(self.readings, self._readings_s, strict=True) if t_s is not None)
        short = set(unmet(list(audits.values()), office, by_radio, self._ids) if audits else ())
        return [parcels.shortfall_of(code) if audits.get(code) in short else code for code in receipts]

    def add_readings(self, readings: list[Reading], received_s: float | None = None, is_checked: bool = True) -> bool:
        """Whether all were taken. Unless a checksum vouches for their ranges, their ids go without them."""
        known = [each for each in readings if self._knows(each.a, each.b)]
        self.readings += known
        self._is_checked += [is_checked] * len(known)
        self._readings_s += [received_s] * len(known)
        return len(known) == len(readings)

    def tables(self) -> dict[str, pa.Table]:
        """In the order in which to write them: a reader must not find estimates ahead of their time's hazards."""
        tables = {name: pa.Table.from_pylist(self._rows[name], schema) for name, schema in TABLES.items()}
        if self.readings:
            held = held_table([(self._ids[each.a], [each]) for each in self.readings], self._ids)
            ids = pc.if_else(self._is_checked, held["reading"], stems(held["reading"]))
            held = held.set_column(held.column_names.index("reading"), "reading", ids)
            received_s = pa.array(self._readings_s, pa.float64())
            tables["collected"] = held.append_column("collected_s", received_s)
        return tables

    @cached_property
    def _by_low_bits(self) -> dict[int, list[int]]:
        addresses = defaultdict(list)
        for each in self._ids:
            addresses[each % (1 << renewals.DEBUT_NAME_BITS)].append(each)
        return addresses

    @cached_property
    def _by_tag(self) -> dict[int, list[int]]:
        return record.by_tag(list(self._ids))

    def _knows(self, *addresses: int) -> bool:
        strangers = [each for each in addresses if each not in self._ids]
        self.strangers.update(strangers)
        return not strangers

    def _is_misdated(self, parcel: bytes, t_s: float, received_s: float | None, latest_s: float) -> bool:
        code = parcels.code_of(parcel).hex()
        if t_s > latest_s:
            self.misdated.add(code)
        return code in self.misdated or (received_s is not None and t_s > received_s + MOST_AHEAD_S)

    def _add(self, label: Label, received_s: float | None, parcel: bytes, latest_s: float) -> bool:
        if parcel[0] == parcels.READINGS:
            return self.add_readings(parcels.unpack_readings(parcel), received_s)
        if parcel[0] == parcels.AUDIT:
            audit = parcels.unpack_audit(parcel)
            return self._add_audit(parcel, audit)
        if parcel[0] == parcels.RECORD:
            return self._add_record(parcel, received_s, latest_s)
        if parcel[0] == parcels.STANDING:
            return self._add_standing(label, received_s, parcel, latest_s)
        if parcel[0] == parcels.SWEPT:
            return self._add_swept(label, received_s, parcel, latest_s)
        if parcel[0] == reports.RENEWALS:
            t_s, entry = renewals.unpack(parcel)
            row = {"t_s": t_s, "entry": entry, "gateway": label.stake, "received_s": received_s}
            self._rows["renewals"] += [] if self._is_misdated(parcel, t_s, received_s, latest_s) else [row]
            return True
        if parcel[0] == reports.DEBUTS:
            debut = renewals.unpack_debut(parcel, label.model)
            named = self._by_low_bits.get(debut.origin, [debut.origin])
            if (
                len(named) == 1
                and self._knows(*named)
                and not self._is_misdated(parcel, debut.t_s, received_s, latest_s)
            ):
                self._add_report(
                    debut, {"t_s": debut.t_s, "stake": self._ids[named[0]], "received_s": received_s}, label.stake
                )
            return True
        if parcel[0] not in (reports.FIX, reports.REPORT, reports.BOOT, reports.ALARMS, reports.ITEMS):
            raise ValueError("an unknown kind of parcel")
        if not self._knows(origin := parcels.origin_of(parcel)):
            return False
        rows = self._rows
        common: dict[str, Any] = {"stake": self._ids[origin], "received_s": received_s}
        if parcel[0] == reports.FIX:
            rows["fixes"].append(common | reports.unpack_fix(parcel)._asdict())
            return True
        common["t_s"], items = reports.unpack_items(parcel)
        if self._is_misdated(parcel, common["t_s"], received_s, latest_s):
            return False
        if parcel[0] in (reports.REPORT, reports.BOOT):
            self._add_report(
                reports.unpack_report(parcel, label.model), common, None if received_s is None else label.stake
            )
        known = [item for item in items if self._knows(item.about)]
        alarms = [item for item in known if item.kind != parcels.READ]
        rows["reported"] += [common | alarm._asdict() | {"about": self._ids[alarm.about]} for alarm in alarms]
        serial, is_first = reports.serial_of(parcel)
        rows["news"] += [
            common | {"serial": serial, "is_first": is_first, "of_s": t_s, "about": self._ids[about], "kind": kind}
            for t_s, about, kind, raised in items
            if serial and len(known) == len(items) and (raised or parcel[0] == reports.ITEMS)
        ]
        return len(known) == len(items)

    def _add_standing(self, label: Label, received_s: float | None, parcel: bytes, latest_s: float) -> bool:
        standing, number = standings.unpack(parcel, label.model), standings.number_of(parcel)
        if (origin := standings.origin_of(parcel, self._by_number)) is None:
            self.misnumbered.add(number or 0)
            return False
        if not self._knows(origin) or self._is_misdated(parcel, standing.t_s, received_s, latest_s):
            return False
        rows, common = self._rows, {"t_s": standing.t_s, "stake": self._ids[origin], "received_s": received_s}
        gateway = None if received_s is None else label.stake
        word = {"complete": not standing.total, "number": number, "items": standing.total, "gateway": gateway}
        estimate = standing.estimate(fresh_s(label.round_s), 0.0 if number is None else held_s(label.round_s))
        rows["estimates"].append(common | estimate.as_row() | word)
        known = [item for item in standing.items if self._knows(item.about)]
        for t_s, about, kind, raised in known:
            item = {"about": self._ids[about], "kind": kind, "raised": raised}
            rows["news"].append(common | item | {"of_s": t_s})
            rows["reported"] += [common | item | {"t_s": t_s}] if kind in parcels.ALARM_KINDS else []
        return len(known) == len(standing.items)

    def _add_swept(self, label: Label, received_s: float | None, parcel: bytes, latest_s: float) -> bool:
        t_s, is_sweep, word = words.unpack(parcel)
        if self._is_misdated(parcel, t_s, received_s, latest_s):
            return False
        common = {"t_s": t_s, "is_sweep": is_sweep, "gateway": label.stake, "received_s": received_s}
        self._rows["sweeps"] += [common | each._asdict() | {"numbers": runs.pack(bits)} for each, bits in word.items()]
        return True

    def _add_audit(self, parcel: bytes, audit: parcels.Audit) -> bool:
        if is_known := self._knows(audit.origin, *audit.link):
            self.audits[parcels.code_of(parcel)] = audit
        return is_known

    def _add_record(self, parcel: bytes, received_s: float | None, latest_s: float) -> bool:
        """Its readings are the same on every disk, so they are taken even if a wrong clock dated the rest."""
        told = record.unpack(parcel)
        if not self._knows(told.origin):
            return False
        if received_s is not None and not self._is_misdated(parcel, told.t_s, received_s, latest_s):
            common = {"t_s": told.t_s, "stake": self._ids[told.origin], "received_s": received_s}
            self._rows["uncollected"] += [] if told.fill is None else [common | {"share": told.fill}]
            self._rows["batteries"] += [] if told.charge is None else [common | {"charge": told.charge}]
        try:
            self.add_readings(record.resolve(parcel, self._by_tag), received_s)
        except record.UnknownStakeError as error:
            self.strangers.add(error.args[0])
            return False
        return self._add_audit(parcel, told.audit) if told.audit else True

    def _add_report(self, report: reports.Report, common: dict[str, Any], gateway: str | None) -> None:
        rows = self._rows
        word = {"complete": report.is_complete, "serial": report.serial if report.is_complete else None}
        rows["estimates"].append(common | report.estimate.as_row() | word | {"gateway": gateway})
        if report.fill is not None:
            rows["uncollected"].append(common | {"share": report.fill})
        if report.is_boot:
            rows["reported"].append(common | {"about": common["stake"], "kind": RESTART, "raised": False})


def _is_probe(label: Label, parcel: bytes) -> bool:
    """Whether it is the gateway's own report, whose receipt shows it that its uplink works."""
    return parcel[0] == reports.REPORT and parcels.origin_of(parcel) == address(label.stake)
