"""Reads a real stake's disk wherever and however it was copied, and changes none of its files."""

import re
import tempfile
from pathlib import Path
from typing import NamedTuple

from icestake.files import readable_bytes
from icestake.stake.ledger.disk import Entry, each_once, reading_id
from icestake.stake.ports import Reading
from icestake.storage import twin, wal
from icestake.storage.salvage import DISK_NAME, log_of, salvage
from icestake.storage.sqlite import COMMITS_SLOT, COUNT_SLOT, OPEN, SUFFIX, SURVEY_SLOT, read_slot, sound_entries

_ADDRESS = re.compile(r".*-([0-9a-f]{12})", re.IGNORECASE)
_TRIES = 5
_USER_VERSION = slice(60, 64)  # in SQLite's header


class Fetched(NamedTuple):
    readings: list[Reading]
    surveys: set[bytes]  # the marks in the file and in its log, as far as they can be read
    problem: str | None  # why there may have been more readings
    offers: list[Reading]  # submissions that were promised to nobody, and may yet be refused


def read_fetched(path: Path) -> Fetched:
    """Its stake may be running. May raise OSError."""
    owner = int(match[1], 16) if (match := _ADDRESS.match(path.name)) else 0
    image, index, log = _files_of(path)
    with tempfile.TemporaryDirectory(prefix="icestake-") as folder:
        copy, alone, whole = (Path(folder, f"{name}-{owner:012x}{SUFFIX}") for name in ("copy", "alone", "whole"))
        for each in copy, alone:
            each.write_bytes(image)
        if log:
            log_of(copy).write_bytes(log)
            log_of(copy, "-shm").write_bytes(index)
        whole.write_bytes(wal.with_whole_log(copy, log_of(copy)))
        readings, problem = salvage(copy)
        count, is_open, _ = read_slot(copy, COUNT_SLOT).partition(OPEN)
        if count.isdigit() and len(sound_entries(copy, owner)) < int(count):
            problem = problem or f"{path} has fewer readings than its stake counted, as when it is older than its log"
        if OPEN in read_slot(alone, COUNT_SLOT) and read_slot(alone, COMMITS_SLOT) > read_slot(copy, COMMITS_SLOT):
            problem = problem or f"{log_of(path)} is of an earlier copy, and the disk's own log is missing"
        if not image:  # SQLite deletes the log of an empty file
            readings, problem = each_once(sound_entries(whole, owner), owner), f"{path} is empty"
        readings += (hidden := _hidden_by_the_log(alone, owner, readings) if log else [])
        commits = int.from_bytes(read_slot(copy, COMMITS_SLOT))
        offers = offers_among(sound_entries(copy, owner), owner) - _firm(sound_entries(alone, owner), owner)
        if hidden or int.from_bytes(image[_USER_VERSION]) == 1:  # in that format a confirmed one may bear the mark
            offers = set()
        surveys = {read_slot(each, SURVEY_SLOT) for each in (copy, alone, whole)} - {b""}
    if wal.is_behind(log, index) or (is_open and not log):
        problem = f"{log_of(path)} is missing, cut short or damaged"
    if (match := DISK_NAME.fullmatch(path.name)) and match["aside"]:
        problem = f"{path} was set aside"
    kept = twin.read_twin(log_of(path, twin.ENDING), -1 if problem else commits)
    if surveys <= {kept.survey} and (surveys or problem):
        ids = set(map(reading_id, readings))
        readings += [each for each in each_once(kept.held, owner) if reading_id(each) not in ids]
        surveys |= {kept.survey} - {b""}
    offers -= _firm(kept.held, owner)
    if problem and offers:  # damage may hide a confirmation, so these count as readings
        keys, offers = ", ".join(repr(each.key) for each in sorted(offers)), set()
        problem += f"; of its submissions, {keys} may have been refused"
    firm = [each for each in readings if each not in offers]
    return Fetched(firm, surveys, problem and problem.replace(str(copy), str(path)), sorted(offers))


def is_begun(path: Path) -> bool:
    """Whether it has a commit. A young disk has none without its log."""
    return any(wal.with_whole_log(path, log_of(path))[_USER_VERSION])


def offers_among(entries: list[Entry], owner: int) -> set[Reading]:
    return {each.reading for each in entries if each.reading.key and each.is_asked_by(owner)} - _firm(entries, owner)


def _firm(entries: list[Entry], owner: int) -> set[Reading]:
    return {each.reading for each in entries if each.collected or (each.is_asked_by(owner) and not each.unconfirmed)}


def _files_of(path: Path) -> tuple[bytes, bytes, bytes]:
    """The file, its log's index and its log, read again if a running stake has moved the log into the file."""
    for _ in range(_TRIES):
        image, index, log = readable_bytes(path), wal.read(log_of(path, "-shm")), wal.read(log_of(path))
        if wal.is_same_lap(log, wal.read(log_of(path))) and image == readable_bytes(path):
            break
    return image, index, log


def _hidden_by_the_log(alone: Path, owner: int, shown: list[Reading]) -> list[Reading]:
    """A second copy to one place can leave the first one's log beside a newer file, where SQLite would believe it.

    The file's own log may have withdrawn a submission, but drops no measured reading before it is collected.
    """
    ids = set(map(reading_id, shown))
    hidden = [each for each in sound_entries(alone, owner) if reading_id(each.reading) not in ids]
    is_stale = any(not (each.reading.key or each.collected or each.unconfirmed) for each in hidden)
    return each_once((each for each in hidden if is_stale or not each.unconfirmed), owner)
