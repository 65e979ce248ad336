"""Adds gateways' folders, stakes' data folders, crews' lists and other offices' folders to an office's."""

import hashlib
import json
import math
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from tqdm import tqdm

from icestake.errors import UserError, noted_in
from icestake.files import listed, readable_bytes, write_whole
from icestake.office import spool
from icestake.office.authority import Authority, NotTheOfficeError, with_seals
from icestake.office.belonging import Belonging
from icestake.office.fetched import read_crew_list, read_host_log, read_saved_disks, read_stake_disk
from icestake.office.folder import adding, locked, open_office, settle_name, was_unnamed
from icestake.office.intake import TABLES, Intake
from icestake.office.sources import Kind, find_sources
from icestake.office.tables import Tables, read_part, read_parts
from icestake.office.tapes import is_tape_table, read_tapes
from icestake.record.hazards import carry_hazards, hazard_counts
from icestake.record.office_parts import Count, add_counts, altered, as_text, flaws_of, parsed, read_counts, shortfalls
from icestake.record.origin import SIMULATED, UNKNOWN_YET, Origin, refuse_slow_clock
from icestake.stake.ledger.disk import reading_id, stem_of
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.uplink.parcels import READINGS, RECORD
from icestake.times import when_text
from icestake.world.run_folder import load_run_scenario
from icestake.world.scenario import Scenario

_DONE_FILE = "imported.json"  # the digests of the files of parcels that are in the folder, and its counts then
_MISDATED_FILE = "misdated.txt"
_BATCH_ROWS = 200_000


class Imported(NamedTuple):
    files: int  # that were read; unchanged ones are passed over
    receipts: int
    problems: list[str]  # what could not be taken, by name. All the rest was
    notes: list[str]  # what else the user must know
    offices: list[Path]  # those of this survey among the sources


def import_sources(
    sources: Sequence[Path], scenario: Scenario, out: Path, ours: Sequence[Path] = (), takes_over: bool = False
) -> Imported:
    """A source is never changed, but for the receipts that are left beside a gateway's files.

    `ours` are sources too. What names no survey is taken only from those.
    """
    problems: list[str] = []
    found = find_sources([*sources, *ours], out, problems)
    open_office(out, scenario)
    work = _Import(scenario, out, problems, {path.resolve() for _, path in find_sources(ours, out, [])})
    work.named = {path.resolve() for path in sources}
    work.foresee_real_stakes(found)
    work.take_hazards([path for kind, path in found if kind == Kind.HAZARDS], takes_over)
    rest = [each for each in found if each[0] != Kind.HAZARDS]
    for kind, path in tqdm(rest, unit="file", disable=None, leave=False):
        with noted_in(problems):
            work.read(kind, path)
        if len(work.intake) >= _BATCH_ROWS:
            work.commit()
    work.commit()
    with noted_in(problems):
        work.name_open_offers()
    problems += shortfalls(out, work.counts).values()
    return Imported(work.files, work.receipts, list(dict.fromkeys(problems)), list(work.notes), work.offices)


class _Import:
    def __init__(self, scenario: Scenario, out: Path, problems: list[str], ours: set[Path]) -> None:
        self._scenario, self._out, self._problems, self._ours = scenario, out, problems, ours
        self._ids = dict(zip(scenario.addresses.tolist(), scenario.stakes.ids, strict=True))
        self.intake, self.files, self.receipts = Intake(self._ids, _misdated(out), scenario.by_number), 0, 0
        self.notes: dict[str, None] = {}
        self.offices: list[Path] = []
        self.named: set[Path] = set()  # the sources as they were given
        self._done, self.counts = _done(out)
        self._origin, self._was_unnamed = Origin.of(out), was_unnamed(out)
        self._foreseen, self._had_readings = UNKNOWN_YET, bool(listed(out / "collected", "*.parquet"))
        self._due: dict[Path, tuple[int, bytes]] = {}  # receipts: their count and their text
        self._givers: list[tuple[Path, list[Reading]]] = []  # of the intake's readings
        self._offers: list[tuple[Path, Reading]] = []

    def foresee_real_stakes(self, found: Sequence[tuple[Kind, Path]]) -> None:
        """Offices are read first, but of real and simulated sources, a new folder takes the real ones."""
        is_real = any(kind == Kind.PARCELS or (kind == Kind.OFFICE and Origin.of(path).is_real) for kind, path in found)
        self._foreseen = Origin(is_real=is_real and not self._origin.is_simulated)
        lists = {self._is_simulated_list(path) for kind, path in found if kind == Kind.LIST} - {None}
        self._had_readings |= False in lists
        has_simulated = True in lists or any(
            kind == Kind.OFFICE and Origin.of(path).is_simulated for kind, path in found
        )
        self._may_be_real = not self._origin.is_simulated and (is_real or self._origin.is_real or self._had_readings)
        is_simulated = self._origin.is_simulated or (has_simulated and not self._may_be_real)
        self.authority = Authority(
            Path(self._scenario.name).resolve(), self._out, self._scenario.designation, is_simulated
        )

    def _is_simulated_list(self, path: Path) -> bool | None:
        """None for a table of tapes, which any office takes, and for a file that cannot be read."""
        with suppress(OSError, UserError):
            if not is_tape_table(path):
                return SIMULATED.encode() in readable_bytes(path) and not self._belonging(path).is_vouched
        return None

    def take_hazards(self, offices: Sequence[Path], takes_over: bool) -> None:
        """Before any row, so that the folder never has a map without them. The fleet's own are always among them.

        A failure to write one ends the import.
        """
        authority, out = self.authority, self._out
        others = [each for each in (*offices, authority.office) if each and not self._is_foreign(each)]
        with locked(out):
            wrong = [problem for folder in (authority.store, *others) for problem in carry_hazards(folder, out)]
            add_counts(out, hazard_counts(out))
        if wrong:  # one folder may have mended what another lacks
            self._problems += carry_hazards(out, out)
        with noted_in(self._problems), locked(out):
            if takes_over:
                authority.take_over()
            if authority.link_store():
                carry_hazards(out, authority.store)

    def _is_foreign(self, office: Path) -> bool:
        """An office that is too damaged to tell is not."""
        with suppress(UserError):
            is_made_up = Origin.of(office).is_simulated and self._may_be_real
            is_ours = altered(office) or self._belonging(office).takes(load_run_scenario(office).designation)
            return is_made_up or not is_ours
        return False

    def read(self, kind: Kind, path: Path) -> None:
        """Takes all that is sound of it, and then raises `UserError` if there was more."""
        intake = self.intake
        intake.strangers, intake.misnumbered, intake.unreadable, misdated = set(), set(), 0, len(intake.misdated)
        first = len(intake.readings)
        try:
            if kind == Kind.OFFICE:
                self._read_office(path)
            elif kind == Kind.PARCELS:
                self._read_parcels(path)
            elif kind in (Kind.DISK, Kind.DUMP):
                read_disks = read_stake_disk if kind == Kind.DISK else read_saved_disks
                readings, offers = read_disks(path, self._scenario, self._belonging(path), self._problems)
                intake.add_readings(readings)
                self._offers += [(path, each) for each in offers]
                self.files += 1
            elif kind == Kind.LIST and is_tape_table(path):
                self._read_tapes(path)
            elif kind == Kind.LIST:
                known = self._scenario, self._belonging(path), self._problems, partial(self._join, path)
                readings, is_checked = read_crew_list(path, *known)
                intake.add_readings(readings, is_checked=is_checked)
                self.files += 1
            else:
                intake.add_readings(read_host_log(path, self._scenario, self._belonging(path), self._problems))
                self.files += 1
        except OSError as error:
            raise UserError(f"{path} cannot be read: {error.strerror}") from error
        self._givers.append((path, intake.readings[first:]))
        if intake.unreadable:
            self._problems.append(f"{path} is damaged in {intake.unreadable:,} lines; the others were taken")
        if count := len(intake.misdated) - misdated:
            self._problems.append(
                f"{path} has {count:,} reports that a wrong clock dated in the future; the rest was taken. "
                f"If it is this computer's, set it, delete {self._out / _MISDATED_FILE}, and import again"
            )
        if misnumbered := intake.misnumbered:
            self._problems.append(
                f"{path} has standings of stakes whose `number` is not the one that {self._scenario.name} gives them, "
                f"such as {min(misnumbered)}. Import with the fleet's scenario, or write those stakes' files again"
            )
        if intake.strangers:
            raise UserError(
                f"{path} names {len(intake.strangers):,} stakes that {self._scenario.name} lacks, such as the one "
                f"whose address ends in {min(intake.strangers):05x}; add them, and import it again"
            )

    def commit(self) -> None:
        """Rows first, receipts after: a kill in between only has the same parcels read again."""
        with adding(self._out, self.counts) as tables:
            for name, rows in self.intake.tables().items():
                tables.add(name, rows)
        self.counts = tables.counts
        differing = {(stem_of(row["reading"]), row["range_m"], row["count"], row["last_s"]) for row in tables.conflicts}
        for path, readings in self._givers if differing else ():
            given = {(stem_of(reading_id(each)), each.range_m, each.count, each.last_s) for each in readings}
            self._name_conflicts(path, [name for name, *_ in given & differing])
        with locked(self._out):
            if not self.intake.misdated <= (known := _misdated(self._out)):
                write_whole(self._out / _MISDATED_FILE, "\n".join(sorted(known | self.intake.misdated)).encode())
            done = {"files": sorted(self._done), "counts": as_text(self.counts), "misdated": len(self.intake.misdated)}
            write_whole(self._out / _DONE_FILE, json.dumps(done).encode())
        for path, (count, text) in self._due.items():
            try:
                spool.write_receipts(path, text)
                self.receipts += count
            except OSError as error:
                self._problems.append(f"{path} was taken, but its receipts cannot be written: {error.strerror}")
        self.intake, self._due, self._givers = Intake(self._ids, self.intake.misdated, self._scenario.by_number), {}, []

    def name_open_offers(self) -> None:
        """Each may have been confirmed or refused since its disk was copied. Only another source can tell."""
        keys = {each.key for _, each in self._offers}
        for rows in read_parts(self._out, "collected") if keys else ():
            keys -= set(rows["reading"].to_pylist())
        self._problems += [
            f"{path} was copied before the submission {each.key!r} ({each.range_m} m to {self._ids.get(each.b)!r}) was "
            "confirmed or refused, so that is left out. If it was confirmed, import a later copy, or the other end's. "
            "If not, remove this copy, since the rest of it was taken"
            for path, each in self._offers
            if each.key in keys
        ]

    def _admit(self, path: Path, survey: str, origin: Origin) -> None:
        self._belonging(path).refuse_other(path, survey)
        self._join(path, origin)
        if survey == self._scenario.designation and self._scenario.survey:
            settle_name(self._out, survey)

    def _join(self, path: Path, origin: Origin) -> None:
        """The folder says where its rows are from before it has them."""
        self._foreseen.joined(origin, path, self._out)
        if origin.is_simulated and self._had_readings and self._origin == UNKNOWN_YET:
            raise UserError(f"{path} is simulated, and {self._out} has readings that may be real; choose another --out")
        if self._origin.joined(origin, path, self._out) != self._origin:
            open_office(self._out, self._scenario, origin, path)
            self._origin = Origin.of(self._out)

    def _belonging(self, path: Path) -> Belonging:
        return Belonging(self._scenario.designation, self._was_unnamed, path.resolve() in self._ours)

    def _name_conflicts(self, path: Path, ids: list[str]) -> None:
        if ids:
            self._problems.append(
                f"{path} gives {len(ids):,} readings otherwise than the office has them, such as {min(ids)!r}. "
                f"The office's stand, and these are kept in {self._out / 'conflicts'}"
            )

    def _read_tapes(self, path: Path) -> None:
        """A table that was only found in a folder may be anything, such as a log of radio ranges."""
        if path.resolve() not in self.named | self._ours:
            raise UserError(f"{path} names no survey. If it is a table of taped ranges, give it as a source by itself")
        if (start := self._scenario.start) and not self._origin.is_simulated:
            latest_s = time.time() - start.timestamp() + spool.MOST_AHEAD_S
        else:  # an emulated survey's present is the end of its run
            latest_s = self._scenario.duration_s + DAY_S
        self.intake.add_readings(tapes := read_tapes(path, self._scenario, latest_s))
        first, last = (when_text(end(tape.t_s for tape in tapes), start) for end in (min, max))
        self.notes[f"{path} has {len(tapes):,} taped ranges, from {first} to {last}."] = None
        self.files += 1

    def _read_parcels(self, path: Path) -> None:
        content, receipts = readable_bytes(path), spool.receipts_of(path)
        if (warnings := path.with_name(spool.PROBLEMS_FILE)).is_file():
            self.notes |= dict.fromkeys(
                f"{warnings}: {line}" for line in warnings.read_text("utf-8", "replace").splitlines()
            )
        if _digest(content, receipts.read_bytes() if receipts.is_file() else b"") in self._done:
            return
        label, arrivals, self.intake.unreadable = spool.read_spool(path, content)
        if label is None:
            return
        self._admit(path, label.survey, Origin(is_real=True, speedup=label.speedup, box=label.box))
        if spool.MISDATED in path.suffixes:  # the times in it are wrong, but a reading is the same on every disk
            kinds = bytes((READINGS,)), bytes((RECORD,))
            arrivals = [each._replace(received_s=None) for each in arrivals if each.parcel[:1] in kinds]
        start = self._scenario.start
        latest_s = (time.time() - start.timestamp() + spool.MOST_AHEAD_S) * label.speedup if start else math.inf
        codes = self.intake.add_parcels(label, arrivals, latest_s)
        codes = self.intake.answer_audits(self._out, codes)
        text = b""
        try:
            if any(each.received_s is not None for each in arrivals):
                key = self.authority.key_for(label.office_key)
                text = spool.receipts_text(with_seals(codes, arrivals, key) if key else codes, key)
                self._due[path] = len(codes), text
            if not (self.intake.strangers or self.intake.unreadable or self.intake.misnumbered):
                self._done.add(_digest(content, text))
        except NotTheOfficeError as why:
            self.notes[f"{self._out} gives no receipts, so the stakes keep their readings: {why}."] = None
        self.files += 1

    def _read_office(self, path: Path) -> None:
        origin, theirs = Origin.of(path), load_run_scenario(path)
        if origin.is_real and theirs.start:
            told_s = (each.until_s for each in read_counts(path, []) if each.part.startswith(("estimates/", "sweeps/")))
            newest_s = origin.wall_s(max(told_s, default=-math.inf))
            refuse_slow_clock(path, theirs.start.timestamp() + newest_s, time.time())
        self._admit(path, theirs.designation, origin)
        self.offices.append(path)
        self._problems += (flaws := flaws_of(path))
        known = len(self._problems)
        with adding(self._out, self.counts) as tables:
            for name in TABLES:
                for part in listed(path / name, "*.parquet"):
                    with noted_in(self._problems):
                        if not part.name.startswith(("swept", "renewed")):
                            tables.add(name, self._without_strangers(path, read_part(part, name)))
                            self.files += 1
            if flaws or len(self._problems) > known:
                self._salvage(path, tables)
        self.counts = tables.counts
        self._name_conflicts(path, [row["reading"] for row in tables.conflicts])

    def _salvage(self, path: Path, tables: Tables) -> None:
        """What a damaged office made of its rows may have outlasted them."""
        for part in listed(path / "acks", "*.parquet"):
            with noted_in(self._problems):
                tables.add_orphans(self._without_strangers(path, read_part(part, "acks")))
        for part in listed(path / "alarms", "*.parquet"):
            with noted_in(self._problems):
                tables.add("reported", self._without_strangers(path, read_part(part, "reported")))

    def _without_strangers(self, path: Path, rows: pa.Table) -> pa.Table:
        """The rows of `news` stay, since they tell what is lacking."""
        for end in {"stake", "about", "a", "b"} & {*rows.column_names} if "is_first" not in rows.column_names else ():
            if strangers := {*rows[end].unique().to_pylist()} - self._scenario.stakes.index.keys():
                self._problems.append(f"{path} names the stake {min(strangers)!r}, which {self._scenario.name} lacks")
                rows = rows.filter(~pc.field(end).isin(strangers))
        return rows


def _done(out: Path) -> tuple[set[str], set[Count]]:
    """None count if a part has shrunk since, as when it is put back from a backup. Every file is then read again."""
    with suppress(OSError, ValueError, TypeError, KeyError, AttributeError):
        done = json.loads((out / _DONE_FILE).read_bytes())
        counts = parsed(done["counts"].splitlines())
        is_whole = len(_misdated(out)) >= done["misdated"] and not shortfalls(out, counts | read_counts(out))
        return set(done["files"] if is_whole else ()), counts
    return set(), set()


def _misdated(out: Path) -> set[str]:
    path = out / _MISDATED_FILE
    return set(path.read_text("ascii", "replace").split()) if path.exists() else set()


def _digest(content: bytes, receipts: bytes) -> str:
    return hashlib.blake2b(content + receipts, digest_size=12).hexdigest()
