"""A host's votes on keys, and what it can tell of their age when it starts again.

Each write has a rising stamp, which is also kept in the machine's memory, and in the run at each start and stop. A file
with a lower stamp is old. So may be one that was copied into place, which changes its time or its seal's. Only
the machine's memory shows that a file is *not* old, since a snapshot of the whole disk leaves no trace on it. So after
a reboot a host has not caught up, whatever its disk looks like. Nor has it once another host is retired, whose keys
then have new homes. So the votes also list the layouts of machines that it has known since it last caught up.
"""

import errno
import json
import logging
import os
import secrets
import sqlite3
import struct
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from icestake.engines.host import witness
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.idempotency.homes import Machines
from icestake.files import sync_folder, sync_new_name, write_whole
from icestake.stake.ledger.disk import DiskDamagedError, DiskError
from icestake.storage.copies import has_disks
from icestake.storage.sqlite import DAMAGED, check_integrity, check_write_version, disk_errors, move_aside

log = logging.getLogger(__name__)

FILE = "keys.votes1"  # the digit is the format's version
MEMORY = Path("/dev/shm")
_SEAL_FILE = "keys.seal"
_SCHEMA = """
PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS votes (key BLOB PRIMARY KEY, reading BLOB, has_won INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS state (one INTEGER PRIMARY KEY, stamp INTEGER, chain INTEGER, seal INTEGER, total INTEGER);
INSERT INTO state SELECT 1, 0, 0, 0, 0 WHERE NOT EXISTS (SELECT * FROM state);
CREATE TABLE IF NOT EXISTS chains (host INTEGER PRIMARY KEY, chain INTEGER);
CREATE TABLE IF NOT EXISTS layouts (machines TEXT PRIMARY KEY) WITHOUT ROWID"""
_SAME_TIME_S = 0.1
_WITNESSED = struct.Struct("<qqq")  # stamp, chain, and the view in which it had caught up

Row = tuple[bytes, bytes, bool]  # digests of a key and a reading, and whether that has won


class Places(NamedTuple):
    folder: Path
    saved: Path | None = None  # in the run, if the folder is not
    witness: Path | None = None  # a file in memory, which outlives a process but no disk's rollback touches


class _State(NamedTuple):
    stamp: int = 0
    is_whole: bool = False
    chain: int = 0


class Votes:
    """A *chain* is a series of lives on one machine, each of which started on the votes that the last one left."""

    def __init__(self, places: Places, is_new: bool, view: int, machines: Machines) -> None:
        self._view, self._machines = view, machines
        self._folder, self._saved, self._witness = places
        self._db: sqlite3.Connection | None = None
        self._is_new, self._is_failing = is_new, False
        self._seal = 0
        self._written: list[tuple[int, int]] = []  # `_versions` after the last write
        found = _State()
        with self.reading():
            found = _examine(self._folder)
        found = self._take_back(found)
        stamp, chain, witnessed_view = _witnessed(self._witness)
        chain *= witnessed_view == view
        self.is_current = found.stamp >= stamp and found.chain == chain != 0
        self.was_whole = self.is_current or (found.stamp >= stamp and found.is_whole)  # as far as it can tell
        self.is_whole = is_new or self.was_whole
        self.chain = chain if self.is_current else 1 + secrets.randbits(62)
        self.is_caught_up = is_new or self.is_current
        self._stamp = max(found.stamp, stamp)
        self._chains: dict[int, int] = {}  # the other hosts'
        self._met: set[int] | None = None  # those whose chains the file lacks; None if its list is not this one
        self.earlier_layouts: list[Machines] = []
        self._has_new_layouts = True  # that the file lacks
        with self.reading() as opened:
            self.earlier_layouts = [each for each in _layouts(opened()) if each != machines and not is_new]
            if self.is_current:
                self._chains = dict(opened().execute("SELECT * FROM chains"))
        self._save(is_last=False)
        self._write()

    def note_caught_up(self) -> None:
        """It may vote on any key. Only then does its chain begin."""
        self.is_whole = self.is_caught_up = True
        self.earlier_layouts, self._has_new_layouts = [], True
        self._write()

    def fall_behind(self, view: int, machines: Machines) -> None:
        """The keys have other homes now."""
        self.earlier_layouts = [each for each in (*self.earlier_layouts, self._machines) if each != machines]
        self._view, self._machines, self.is_current, self.is_caught_up = view, machines, False, False
        self._has_new_layouts = True
        self._write()

    @contextmanager
    def reading(self) -> Iterator[Callable[[], sqlite3.Connection]]:
        """Yields a function that opens them. If the disk fails, the rest of the block is skipped."""
        try:
            yield self._open
        except (sqlite3.Error, OSError, DiskError) as error:
            if not self._is_failing:
                self._is_failing = True
                log.warning("cannot write to %s (%s); submitted keys that need it wait", self._folder / FILE, error)

    def put(self, votes: Iterable[Row]) -> bool:
        """Whether they are synced. Only news of a winner changes a vote."""
        with self.reading() as opened:
            news = [vote for vote in votes if _is_news(vote, _held(opened(), vote))]
            return not news or self._write(news)
        return False

    def chain_of(self, host: int) -> int:
        """As this one last met it. 0 if it cannot vouch for any."""
        return self._chains.get(host, 0)

    def meet(self, host: int, chain: int, is_fresh: bool) -> bool:
        """Notes another host's life. Whether no life of another chain has come between.

        A life `is_fresh` if it does not rely on its chain. One that does is known from an earlier life, or as the
        first that was ever met.
        """
        is_known = is_fresh or self._chains.get(host, chain * self._is_new) == chain
        if self._chains.get(host) != chain * is_known:
            self._chains[host] = chain * is_known
            if self._met is not None:
                self._met.add(host)
            if not self._write():
                _witness(self._witness, self._stamp, 0, self._view)  # so that the next life does not trust its list
        return is_known

    def reseal(self) -> None:
        """`chmod`, `chown` and a new hard link change a file's time as a restore does, but not what it holds."""
        with suppress(OSError):
            is_touched = self._seal and (self._folder / _SEAL_FILE).stat().st_ctime_ns != self._seal
            if is_touched and _versions(self._folder) == self._written:
                for path in _files(self._folder):
                    os.utime(path)
                self._seal = 0
                self._write()

    def close(self, is_over: bool = False) -> None:
        self.reseal()
        self._save(is_last=True)
        if self._db:
            self._db.close()
            self._db = None
        if is_over:
            witness.remove(self._witness)

    def _write(self, votes: Iterable[Row] = ()) -> bool:
        with self.reading() as opened:
            with _transaction(opened()) as db:
                _put(db, votes)
                if self._has_new_layouts:
                    db.execute("DELETE FROM layouts")
                    _put_layouts(db, [*self.earlier_layouts, self._machines])
                if self._met is None:
                    _put_chains(db, self._chains.items())
                else:
                    db.executemany("REPLACE INTO chains VALUES (?, ?)", ((h, self._chains[h]) for h in self._met))
                self._seal = self._seal or (_new_seal(self._folder) if self.is_whole else 0)
                self._put_state(db, self.chain, self._seal)
            self._met, self._has_new_layouts = set(), False
            _witness(self._witness, self._stamp, self.chain * self.is_caught_up, self._view)
            with suppress(OSError):
                self._written = _versions(self._folder)
            return True
        return False

    def _put_state(self, db: sqlite3.Connection, chain: int, seal: int) -> None:
        self._stamp = max(self._stamp + 1, time.time_ns())
        db.execute("UPDATE state SET stamp = ?, chain = ?, seal = ?", (self._stamp, chain, seal))

    def _take_back(self, found: _State) -> _State:
        """Adds the run's copy, and returns the state of the newer of the two."""
        if self._saved and (self._saved / FILE).exists():
            try:
                found = found if found.stamp else _State()  # no earlier release's, since this one has run here
                newer = max(found, _examine(self._saved))
                with closing(_open(self._saved)) as saved, _transaction(self._open()) as db:
                    _unite(saved, db, is_newer=newer != found)
                    return newer
            except (sqlite3.Error, OSError, DiskError) as error:
                log.warning("the keys in %s cannot be taken back: %s", self._saved, error)
        return found

    def _save(self, is_last: bool) -> None:
        """The run's copy is whole only from a stop to the next start."""

        def save(folder: Path) -> None:
            with _as_os_error(), closing(_open(folder)) as saved, _transaction(saved):
                if is_last:
                    _check_total(self._open())
                    _unite(self._open(), saved, is_newer=True)
                self._put_state(saved, self.chain * is_last, _new_seal(folder) if is_last and self.is_whole else 0)

        if self._saved:
            try:
                with_room(partial(save, self._saved))
            except (OSError, DiskError, TypeError, ValueError) as error:
                log.warning("the keys cannot be saved in %s: %s", self._saved, error)

    def _open(self) -> sqlite3.Connection:
        self._db = self._db or _open(self._folder)
        return self._db


def _open(folder: Path) -> sqlite3.Connection:
    """It never waits for a lock, since a host has only one thread, and leaves none behind if it fails."""
    is_new = not (folder / FILE).exists()
    with ExitStack() as stack:
        db = stack.enter_context(closing(sqlite3.connect(folder / FILE, timeout=0, isolation_level=None)))
        if is_new:
            sync_new_name(folder / FILE)
        db.executescript(_SCHEMA)
        sync_folder(folder)
        stack.pop_all()
    return db


@contextmanager
def _transaction(db: sqlite3.Connection) -> Iterator[sqlite3.Connection]:
    db.execute("BEGIN")
    with db:
        yield db


@contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        is_full = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL
        raise OSError(errno.ENOSPC if is_full else errno.EIO, str(error)) from error


def _unite(source: sqlite3.Connection, target: sqlite3.Connection, is_newer: bool) -> None:
    _put(target, source.execute("SELECT * FROM votes"))
    if is_newer:
        _put_chains(target, source.execute("SELECT * FROM chains"))
        target.execute("DELETE FROM layouts")
        _put_layouts(target, _layouts(source))


def _put(db: sqlite3.Connection, votes: Iterable[Row]) -> None:
    change = 0
    for vote in votes:
        if _is_news(vote, held := _held(db, vote)):
            db.execute("REPLACE INTO votes VALUES (?, ?, ?)", vote)
            change += _crc(vote) - (_crc(held) if held else 0)
    db.execute("UPDATE state SET total = total + ?", (change,))


def _held(db: sqlite3.Connection, vote: Row) -> Row | None:
    return db.execute("SELECT * FROM votes WHERE key = ?", vote[:1]).fetchone()


def _is_news(vote: Row, held: Row | None) -> bool:
    return not held or held[2] < vote[2]


def _put_chains(db: sqlite3.Connection, chains: Iterable[tuple[int, int]]) -> None:
    db.execute("DELETE FROM chains")
    db.executemany("INSERT INTO chains VALUES (?, ?)", chains)


def _layouts(db: sqlite3.Connection) -> list[Machines]:
    return [json.loads(text) for (text,) in db.execute("SELECT machines FROM layouts")]


def _put_layouts(db: sqlite3.Connection, layouts: Iterable[Machines]) -> None:
    db.executemany("REPLACE INTO layouts VALUES (?)", ((json.dumps(each),) for each in layouts))


def _crc(vote: Row) -> int:
    """SQLite checks the structure of its pages, not the values in them."""
    return zlib.crc32(vote[0] + vote[1] + bytes([vote[2]]))


def _check_total(db: sqlite3.Connection) -> None:
    found = sum(map(_crc, db.execute("SELECT key, reading, has_won FROM votes")))
    stamp, total = db.execute("SELECT stamp, total FROM state").fetchone()
    if not stamp:  # release 0.7.0 kept none
        db.execute("UPDATE state SET total = ?", (found,))
    elif found != total:
        raise DiskDamagedError("the votes fail their checksum")


def _files(folder: Path) -> tuple[Path, Path]:
    return folder / FILE, folder / f"{FILE}-wal"


def _versions(folder: Path) -> list[tuple[int, int]]:
    return [(stat.st_ino, stat.st_mtime_ns) for stat in map(Path.stat, _files(folder))]


def _was_put_back(path: Path) -> bool:
    """A restore that passes over unchanged files, and so over the seal, gives the others their old times."""
    return path.exists() and (stat := path.stat()).st_ctime - stat.st_mtime > _SAME_TIME_S


def _examine(folder: Path) -> _State:
    """A damaged file is set aside."""
    path, seal_path = folder / FILE, folder / _SEAL_FILE
    try:
        with disk_errors(path):
            is_copy = any(map(_was_put_back, _files(folder)))
            check_write_version(str(path))
            with closing(_open(folder)) as db:
                check_integrity(db, path)
                _check_total(db)
                stamp, chain, seal = db.execute("SELECT stamp, chain, seal FROM state").fetchone()
                dict(db.execute("SELECT host, chain FROM chains"))
                _layouts(db)
                if is_copy:
                    db.execute("UPDATE state SET seal = 0")
        if not stamp:  # as release 0.7.0 left it, or not there
            return _State(is_whole=has_disks(folder) and not (is_copy or seal_path.exists()))
        is_sealed = seal_path.exists() and seal_path.stat().st_ctime_ns == seal
        return _State(int(stamp), is_sealed and not is_copy, int(chain))
    except (DiskDamagedError, TypeError, ValueError) as error:
        log.warning("%s is damaged (%s); it is set aside, and the keys are learnt again", path, error)
        _new_seal(folder)
        move_aside(path, DAMAGED)
        return _State()


def _new_seal(folder: Path) -> int:
    write_whole(folder / _SEAL_FILE, b"")
    return (folder / _SEAL_FILE).stat().st_ctime_ns


def _witnessed(path: Path | None) -> tuple[int, ...]:
    with suppress(struct.error):
        return _WITNESSED.unpack(witness.read(path).ljust(_WITNESSED.size, b"\0"))
    return 0, 0, 0


def _witness(path: Path | None, stamp: int, chain: int, view: int) -> None:
    witness.write(path, _WITNESSED.pack(stamp, chain, view))
