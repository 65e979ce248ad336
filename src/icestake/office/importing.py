"""Adds gateways' folders, stakes' data folders, crews' lists and other offices' folders to an office's."""

import hashlib
import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tqdm import tqdm

from icestake.errors import UserError, noted_in
from icestake.files import write_whole
from icestake.office import spool
from icestake.office.fetched import read_crew_list, read_stake_disk, refuse_other_survey
from icestake.office.folder import adding, locked, open_office
from icestake.office.intake import TABLES, Intake
from icestake.office.tables import read_parts
from icestake.record.office_parts import Count, as_text, is_office, parsed, read_counts, refuse_lost_parts, shortfalls
from icestake.storage.salvage import named_owner
from icestake.world.run_folder import RUN_FILE, load_run_scenario, read_run
from icestake.world.scenario import Scenario

_DONE_FILE = "imported.json"  # the digests of the files of parcels that are in the folder, and its counts then
_MISDATED_FILE = "misdated.txt"
_BATCH_ROWS = 200_000


class Imported(NamedTuple):
    files: int  # that were read; unchanged ones are passed over
    receipts: int
    problems: list[str]  # what could not be taken, by name. All the rest was


def import_sources(sources: Sequence[Path], scenario: Scenario, out: Path) -> Imported:
    """A source is never changed, but for the receipts that are left beside a gateway's files."""
    problems: list[str] = []
    paths = [path for source in sources for path in _found_in(source, out, problems)]
    open_office(out, scenario)
    work = _Import(scenario, out, problems)
    for path in tqdm(paths, unit="file", disable=None, leave=False):
        with noted_in(problems):
            work.read(path)
        if len(work.intake) >= _BATCH_ROWS:
            work.commit()
    work.commit()
    problems += dict.fromkeys(shortfalls(out, read_counts(out)).values())
    return Imported(work.files, work.receipts, problems)


def _found_in(source: Path, out: Path, problems: list[str]) -> list[Path]:
    if not source.exists():
        raise UserError(f"there is no {source}")
    if source.is_dir():
        return list(_walk(source, out, problems))
    if not _is_source(source):
        raise UserError(f"{source} is not a file of parcels, a stake's disk or a CSV list of readings")
    return [source]


def _walk(source: Path, out: Path, problems: list[str]) -> Iterator[Path]:
    def note(error: OSError) -> None:
        problems.append(f"{error.filename} cannot be read: {error.strerror}")

    for top, folders, names in os.walk(source, onerror=note):
        folders[:] = [] if RUN_FILE in names else sorted(name for name in folders if not name.startswith("."))
        if RUN_FILE not in names:
            yield from filter(_is_source, (Path(top, name) for name in sorted(names) if not name.startswith(".")))
        elif not (out.exists() and out.samefile(top)):
            yield Path(top)


def _is_source(path: Path) -> bool:
    return path.suffix.lower() in (spool.SUFFIX, ".csv") or named_owner(path) is not None


class _Import:
    def __init__(self, scenario: Scenario, out: Path, problems: list[str]) -> None:
        self._scenario, self._out, self._problems = scenario, out, problems
        self._ids = dict(zip(scenario.addresses.tolist(), scenario.stakes.ids, strict=True))
        self.intake, self.files, self.receipts = Intake(self._ids, _misdated(out)), 0, 0
        self._done, self._counts = _done(out)
        self._is_real = False
        self._due: dict[Path, list[bytes]] = {}  # receipts

    def read(self, path: Path) -> None:
        """Takes all that is sound of it, and then raises `UserError` if there was more."""
        intake = self.intake
        intake.strangers, intake.unreadable, misdated = set(), 0, len(intake.misdated)
        try:
            if path.is_dir():
                self._read_office(path)
            elif path.suffix.lower() == spool.SUFFIX:
                self._read_parcels(path)
            else:
                read = read_crew_list if path.suffix.lower() == ".csv" else read_stake_disk
                intake.add_readings(read(path, self._scenario, self._problems))
                self.files += 1
        except OSError as error:
            raise UserError(f"{path} cannot be read: {error.strerror}") from error
        if intake.unreadable:
            self._problems.append(f"{path} is damaged in {intake.unreadable:,} lines; the others were taken")
        if count := len(intake.misdated) - misdated:
            self._problems.append(
                f"{path} has {count:,} reports that a wrong clock dated in the future; the rest was taken. "
                f"If it is this computer's, set it, delete {self._out / _MISDATED_FILE}, and import again"
            )
        if intake.strangers:
            raise UserError(
                f"{path} names {len(intake.strangers):,} stakes that {self._scenario.name} lacks, such as the one with "
                f"the address {min(intake.strangers):012x}; add them, and import it again"
            )

    def commit(self) -> None:
        """Rows first, receipts after: a kill in between only has the same parcels read again."""
        if self._is_real and not read_run(self._out)["is_real"]:
            open_office(self._out, self._scenario, is_real=True)
        with adding(self._out, self._counts) as tables:
            for name, rows in self.intake.tables().items():
                tables.add(name, rows)
        self._counts = tables.counts
        with locked(self._out):
            if not self.intake.misdated <= (known := _misdated(self._out)):
                write_whole(self._out / _MISDATED_FILE, "\n".join(sorted(known | self.intake.misdated)).encode())
            done = {"files": sorted(self._done), "counts": as_text(self._counts), "misdated": len(self.intake.misdated)}
            write_whole(self._out / _DONE_FILE, json.dumps(done).encode())
        for path, codes in self._due.items():
            try:
                spool.write_receipts(path, codes)
                self.receipts += len(codes)
            except OSError as error:
                self._problems.append(f"{path} was taken, but its receipts cannot be written: {error.strerror}")
        self.intake, self._due = Intake(self._ids, self.intake.misdated), {}

    def _read_parcels(self, path: Path) -> None:
        content, receipts = path.read_bytes(), spool.receipts_of(path)
        if _digest(content, receipts.read_bytes() if receipts.is_file() else b"") in self._done:
            return
        label, arrivals, self.intake.unreadable = spool.read_spool(path, content)
        if label is None:
            return
        refuse_other_survey(path, label.survey, self._scenario)
        start = self._scenario.start
        latest_s = (time.time() - start.timestamp() + spool.MOST_AHEAD_S) * label.speedup if start else math.inf
        codes, self._is_real = self.intake.add_parcels(label, arrivals, latest_s), True
        if is_gateway := any(each.received_s is not None for each in arrivals):
            self._due[path] = codes
        if not (self.intake.strangers or self.intake.unreadable):
            self._done.add(_digest(content, spool.receipts_text(codes) if is_gateway else b""))
        self.files += 1

    def _read_office(self, path: Path) -> None:
        if not is_office(path):
            raise UserError(f"{path} is a simulated run. What its gateways sent up is in {path / 'office'}")
        refuse_other_survey(path, load_run_scenario(path).designation, self._scenario)
        self._is_real |= read_run(path)["is_real"]
        for name in TABLES:
            for rows in read_parts(path, name):
                named = {
                    each for end in {"stake", "about", "b"} & {*rows.column_names} for each in rows[end].to_pylist()
                }
                if strangers := named - self._scenario.stakes.index.keys() - {None}:
                    raise UserError(f"{path} names the stake {min(strangers)!r}, which {self._scenario.name} lacks")
                with adding(self._out) as tables:
                    tables.add(name, rows)
                self.files += 1
        refuse_lost_parts(path)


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
