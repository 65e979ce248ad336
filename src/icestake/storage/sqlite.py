"""A real stake's disk: one SQLite file, synced on every commit, that other programs can read while it runs."""

import itertools
import os
import re
import sqlite3
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from icestake.errors import UserError
from icestake.files import (
    identity,
    make_folder,
    read_around,
    refuse_unreadable,
    sync_folder,
    sync_new_name,
    write_whole,
)
from icestake.stake.ledger.disk import ALL_TIME_S, Changes, DiskDamagedError, DiskError, Entry, each_once
from icestake.stake.ports import Reading, address
from icestake.storage import jotting, twin, wal
from icestake.storage.shadow import Shadow

# Format 3 differs from 2 only in the key of `logs`, and keeps its `user_version`: on a real stake that was upgraded,
# the first install opens the disk at every boot before it hands over, and it would refuse a higher one.
FORMAT_VERSION = 2
SUFFIX = ".sqlite"
DAMAGED, REPLACED = ".damaged", ".replaced"  # end the names of files that were set aside
SURVEY_SLOT = "survey"  # on a real stake's disk: its start, CRS and any name, as JSON
COUNT_SLOT, OPEN = "count", b" open"  # likewise: its rows in digits, and that word while newer ones may be in its log
COMMITS_SLOT = "counted"  # likewise: its commits, big-endian. It sorts next to the count, to share its page
_SLOTS_LOST = "slots lost"  # on a disk whose readings were salvaged, though not all of its slots were
_SLOT_CRC = "#crc"  # ends the name of the slot that holds another's checksum
_SALVAGED = ".salvaged"  # the file that is about to replace a damaged one
_WHOLE = ".whole"  # the file as its damaged log would leave it, while that is read

_SETTINGS = """
PRAGMA page_size = 1024;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 256;
PRAGMA cache_size = 32;
"""
_LOG_BYTES = 288 << 10  # about the length at which that checkpoint makes the log start over
_READ_BYTES = 1 << 14
_INDEX_BYTES = 1 << 15  # of `-shm`, for a log of up to 4,062 frames
_TABLES = """
DROP TABLE IF EXISTS logs;
CREATE TABLE logs (
    peer INTEGER, t_s INTEGER, a INTEGER, b INTEGER, key TEXT, range_m REAL, count INTEGER, lead_s INTEGER,
    lag_s INTEGER, unconfirmed INTEGER, collected INTEGER, crc INTEGER, PRIMARY KEY (peer, t_s, a, b, key, range_m)
) WITHOUT ROWID;
CREATE INDEX keys ON logs (key) WHERE key != '';
CREATE TABLE IF NOT EXISTS stake (evidence_s REAL, memo BLOB);
INSERT INTO stake SELECT NULL, NULL WHERE NOT EXISTS (SELECT * FROM stake);
CREATE TABLE IF NOT EXISTS slots (name TEXT PRIMARY KEY, state BLOB) WITHOUT ROWID;
DROP TABLE IF EXISTS readings;
DROP TABLE IF EXISTS refills"""
# Release 0.7.0 replaces a slot and leaves its checksum, so the file itself removes that.
_DROP_STALE_CRC = f"""CREATE TRIGGER IF NOT EXISTS stale_crc AFTER INSERT ON slots
BEGIN DELETE FROM slots WHERE name = NEW.name || '{_SLOT_CRC}'; END"""
# Nor does release 0.9.0 keep the count, so any write removes it, and this release puts it back in the same commit.
_DROP_STALE_COUNT = [
    f"""CREATE TRIGGER IF NOT EXISTS stale_count_{verb}_{table} AFTER {verb} ON {table} {when}
    BEGIN DELETE FROM slots WHERE name = '{COUNT_SLOT}'; END"""
    for table, verb, when in (
        ("logs", "INSERT", ""),
        ("logs", "DELETE", ""),
        ("stake", "UPDATE", ""),
        ("slots", "INSERT", f"WHEN NEW.name NOT IN ('{COUNT_SLOT}', '{COMMITS_SLOT}')"),
    )
]
# A commit that changes nothing. Damage to a log's last commit looks like a power cut, so that must hold no reading.
_WITNESS = f"PRAGMA user_version = {FORMAT_VERSION}"
_HEADER = "SELECT *, (SELECT count(*) FROM sqlite_master) FROM pragma_user_version, pragma_application_id"
_WRITE_VERSION_AT = 18
_SELECT = "SELECT * FROM logs"
_COLUMNS = "peer, t_s, a, b, key, range_m, count, lead_s, lag_s, unconfirmed, collected, crc"
_COLUMNS_FORMAT_1 = "peer, t_s, a, key, range_m, crc, unconfirmed"
_SELECT_FORMAT_1 = f"SELECT {_COLUMNS_FORMAT_1} FROM readings"
_INSERT = f"REPLACE INTO logs VALUES ({', '.join('?' * 12)})"
_ONE_ROW = "WHERE peer = ? AND t_s = ? AND a = ? AND b = ? AND key = ? AND range_m = ?"
_HAS_RANGE_IN_KEY = "SELECT * FROM pragma_table_info('logs') WHERE name = 'range_m' AND pk"
_CHECKED, _CHECKED_FORMAT_1 = struct.Struct("<QqQQdQQQBB"), struct.Struct("<QQdd")
_ROW_ERRORS = (TypeError, ValueError, AttributeError, struct.error)
_WRITE_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_FSYNC)
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


def disk_path(folder: Path, stake_id: str) -> Path:
    """The stake's file in `folder`. The start of the name is a hint for people; the address identifies it."""
    hint = re.sub(r"[^A-Za-z0-9]", "_", stake_id[:24]) or "_"
    return folder / f"{hint}-{address(stake_id):012x}{SUFFIX}"


def owner_of(path: Path | str) -> int:
    """The address of the stake whose file this is."""
    return int(str(path).removesuffix(SUFFIX)[-12:], 16)


class SqliteDisk:
    """A `Disk` in the file that `disk_path` names. The file is opened on first use, and again after most errors.

    A commit whose sync failed is whole in the log, where the next connection would find it. So this one stays open
    after such a failure, and writes over it; and a new connection syncs what it finds before it shows any of it.
    If it cannot, as on a full disk, the file is opened only to be read, and `is_synced` says so.
    """

    is_counted = False  # whether it counts its rows and commits. A host's are held against its record

    def __init__(self, path: Path | str) -> None:
        self._says_open = self._is_closing = False
        self._file = str(path)  # the use of `pathlib` would cost each stake's process twenty pages
        self.owner, self.syncs = owner_of(path), 0
        self._connection: sqlite3.Connection | None = None
        self._cursor: sqlite3.Cursor | None = None  # one for all, since a connection lists up to 200 that are dead
        self._is_read_only = self._has_failed_write = False
        self._opened: tuple[object, object] | None = None  # the identities of the file and its log
        self._stamps: dict[object, object] = {}  # of those two, as this connection left them
        self._data_version, self._shadow = 0, Shadow(self._file)

    @property
    def path(self) -> Path:
        return Path(self._file)

    def commit(self, changes: Changes) -> None:
        self._undo_overwriting()
        self._stamps = {}
        try:
            self._commit(changes)
        finally:
            self._stamps = _stamps_of(self._file) if self._connection else {}
        self.keep_in_place()

    def keep_in_place(self) -> None:
        """Writes the disk anew if its files were removed, replaced or written over. SQLite would never notice."""
        self._undo_overwriting(is_thorough=True)
        with disk_errors(self._file):
            if self._connection and not self._is_read_only and self._opened and self._opened != self._identities():
                self._write_anew(self._connection.serialize())

    def log(self, peer: int, first_s: int = ALL_TIME_S[0], last_s: int = ALL_TIME_S[1]) -> list[Entry]:
        return self._select("peer = ? AND t_s BETWEEN ? AND ? ORDER BY t_s, a, b, key, range_m", peer, first_s, last_s)

    def find(self, key: str) -> Reading | None:
        entries = self._select("key = ? AND key != ''", key)
        return next((entry.reading for entry in entries if not entry.is_copy(self.owner)), None)

    def peers(self) -> list[int]:
        with self._open() as cursor:
            return [peer for (peer,) in cursor.execute("SELECT DISTINCT peer FROM logs ORDER BY peer")]

    def memo(self) -> bytes:
        return self._cell("stake", "memo", "blob") or b""

    def slot(self, name: str) -> bytes:
        with self._open() as cursor:
            return _slot(cursor, name)

    def is_spoilt(self, name: str) -> bool:
        with self._open() as cursor:
            state = _checked_slot(cursor, name)
            is_missing = not cursor.execute("SELECT 1 FROM slots WHERE name = ?", (name,)).fetchone()
            return state is None or (is_missing and bool(_slot(cursor, _SLOTS_LOST)))

    def evidence_s(self) -> float | None:
        return self._cell("stake", "evidence_s", "real")

    def jot(self, note: bytes) -> None:
        jotting.write(self._file.removesuffix(SUFFIX), note)

    def jotted(self) -> bytes:
        return jotting.read(self._file.removesuffix(SUFFIX))

    def is_synced(self) -> bool:
        with self._open():
            return not self._is_read_only

    def set_aside(self) -> None:
        self.close()
        with disk_errors(self.path):
            make_folder(self.path.parent)
            write_whole(Path(self._file + _SALVAGED), _salvage(self.path, self.kept_elsewhere()))
            _finish_setting_aside(self.path)

    def kept_elsewhere(self) -> list[Entry]:
        return []

    def finish(self) -> None:
        """Closes a sound disk, as one that needs its log no more."""
        if self._connection and self._says_open and self._opened == self._identities():
            self._says_open, self._is_closing = False, True
            with suppress(DiskError):
                self.commit(Changes())
        self._is_closing = False
        self.close()

    def close(self) -> None:
        self._opened, self._says_open = None, False
        self._disconnect()
        self._shadow.close()

    def _commit(self, changes: Changes) -> None:
        if self._has_failed_write:  # a commit's padding ends after its sync, and may have gone with the failed one
            with disk_errors(self._file):
                _write_log_again(self._file)
            self._has_failed_write = False
        with self._open(to_write=True) as cursor:
            self._apply(cursor, changes)
            self._shadow.follow(changes, cursor.connection.serialize)
            self.syncs += 1
            if changes.drop or changes.add or changes.enter or changes.confirmed:
                cursor.execute(_WITNESS)
            if self.is_counted and not self._says_open:
                self._says_open = True
                with suppress(sqlite3.Error):  # so that the file says it even without its log
                    cursor.execute("PRAGMA wal_checkpoint").fetchall()

    def _apply(self, cursor: sqlite3.Cursor, changes: Changes) -> None:
        cursor.execute("BEGIN IMMEDIATE")
        count = _slot(cursor, COUNT_SLOT) if self._says_open else b""
        for entry in changes.drop:
            cursor.execute(f"DELETE FROM logs {_ONE_ROW}", _row_key(entry))
        for entry in changes.new_entries(self.owner):
            cursor.execute(_INSERT, _row(entry))
        for entry in changes.confirmed:
            self._mark(cursor, entry, unconfirmed=False)
        for entry in changes.collected:
            self._mark(cursor, entry, collected=True)
        if changes.evidence_s is not None:
            cursor.execute("UPDATE stake SET evidence_s = ?", (changes.evidence_s,))
        if changes.memo is not None:
            cursor.execute("UPDATE stake SET memo = ?", (changes.memo,))
        if changes.slots:
            cursor.execute(_DROP_STALE_CRC)
        checksums = [(name + _SLOT_CRC, _slot_crc(state)) for name, state in changes.slots]
        cursor.executemany("REPLACE INTO slots VALUES (?, ?)", [*changes.slots, *checksums])
        if self.is_counted:
            for trigger in () if self._says_open else _DROP_STALE_COUNT:
                cursor.execute(trigger)
            if changes.drop or changes.add or changes.enter or not count:
                count = b"%d" % cursor.execute("SELECT count(*) FROM logs").fetchone() + OPEN * (not self._is_closing)
            cursor.execute("REPLACE INTO slots VALUES (?, ?)", (COUNT_SLOT, count))
            commits = int.from_bytes(_slot(cursor, COMMITS_SLOT)[-7:]) + 1  # no damaged value can overflow
            cursor.execute("REPLACE INTO slots VALUES (?, ?)", (COMMITS_SLOT, commits.to_bytes(8)))
        cursor.execute("COMMIT")

    def _is_overwritten(self, is_thorough: bool = False) -> bool:
        """By another program, such as `cp`. A copy that ended during a commit shows only in the log's index."""
        if not (self._connection and self._stamps):
            return False
        if any(self._stamps.get(file, now) != now for file, now in _stamps_of(self._file).items()):
            return True
        with suppress(sqlite3.Error):
            return is_thorough and _data_version(self._connection) != self._data_version
        return False

    def _undo_overwriting(self, is_thorough: bool = False) -> None:
        if not self._is_overwritten(is_thorough):
            return
        if not (shadow := self._shadow.read()):
            raise DiskDamagedError(f"another program has written over {self._file}")
        image, commits = shadow
        with disk_errors(self._file), closing(sqlite3.connect(":memory:", isolation_level=None)) as whole:
            whole.deserialize(image[:_WRITE_VERSION_AT] + b"\1\1" + image[_WRITE_VERSION_AT + 2 :])  # with no log
            for changes in commits:
                self._apply(whole.cursor(), changes)
            self._write_anew(whole.serialize())

    def _write_anew(self, image: bytes) -> None:
        make_folder(self.path.parent)
        write_whole(Path(self._file + _SALVAGED), image)
        self._disconnect()
        self._connect(to_write=True)

    def _disconnect(self) -> None:
        if self._connection is not None:
            if self._is_overwritten():
                _close_untouched(self._connection, self.path)
            self._connection.close()
            self._stamps = {}
            self._connection, self._cursor, self._is_read_only, self._has_failed_write = None, None, False, False

    def _identities(self) -> tuple[object, object]:
        return identity(self._file), identity(self._file + "-wal")

    def _mark(self, cursor: sqlite3.Cursor, entry: Entry, **marks: bool) -> None:
        for held in list(_verified(cursor.execute(f"{_SELECT} {_ONE_ROW}", _row_key(entry)), self._file)):
            update = f"UPDATE logs SET unconfirmed = ?, collected = ?, crc = ? {_ONE_ROW}"
            cursor.execute(update, (*_row(held._replace(**marks))[-3:], *_row_key(entry)))  # type: ignore[arg-type]

    def _cell(self, table: str, column: str, kind: str) -> Any:
        """From a table of one row. None if it is missing or of another kind."""
        with self._open() as cursor:
            query = f"SELECT max({column}) FROM {table} WHERE typeof({column}) = '{kind}'"
            return cursor.execute(query).fetchone()[0]

    def _select(self, condition: str, *values: object) -> list[Entry]:
        with self._open() as cursor:
            return list(_verified(cursor.execute(f"{_SELECT} WHERE {condition}", values), self._file))

    @contextmanager
    def _open(self, to_write: bool = False) -> Iterator[sqlite3.Cursor]:
        self._undo_overwriting()
        if to_write and self._is_read_only:
            self._disconnect()
        connection = self._connection or self._connect(to_write)
        try:
            with disk_errors(self._file):
                self._cursor = self._cursor or connection.cursor()
                yield self._cursor
        except DiskError as error:
            self._has_failed_write = self._rolls_back(error)
            if not self._has_failed_write:
                self._disconnect()  # which also rolls back a half-made commit
            raise

    def _connect(self, to_write: bool) -> sqlite3.Connection:
        try:
            with disk_errors(self._file):
                if os.path.exists(self._file + _SALVAGED):
                    _finish_setting_aside(self.path)
                if self._opened and not os.path.exists(self._file):
                    raise DiskDamagedError(f"{self._file} was removed")
                if _has_bad_sector(self._file):
                    raise DiskDamagedError(f"{self._file} or its log has a sector that cannot be read")
                check_write_version(self._file)
                _check_log(self._file)
                is_new = not os.path.exists(self._file)
                self._connection = _connect_to_write(self._file)
                if is_new:
                    sync_new_name(self._file)
                self._prepare(self._connection)
                sync_folder(os.path.dirname(self._file) or ".")  # for the log's name; SQLite ignores a failure of this
                _lengthen_log(self._file)
                self._shadow.begin(self._connection.serialize())
                self._data_version = _data_version(self._connection)
                self._opened, self._stamps = self._identities(), _stamps_of(self._file)
                return self._connection
        except (DiskError, UserError) as error:
            self._disconnect()
            if to_write or type(error) is not DiskError:
                raise
            with suppress(sqlite3.Error, DiskError):
                self._connection, self._is_read_only = _connect_to_read(self.path), True
                if _version(self._connection, self._file) == FORMAT_VERSION:
                    return self._connection
            self._disconnect()
            raise

    def _rolls_back(self, error: Exception) -> bool:
        """Whether it was a write that failed, and the connection can go on reading."""
        with suppress(sqlite3.Error):
            if self._connection and getattr(error.__cause__, "sqlite_errorcode", None) in _WRITE_CODES:
                self._connection.rollback()
                return bool(self._connection.execute(_HEADER).fetchone())
        return False

    def _prepare(self, connection: sqlite3.Connection) -> None:
        """Verifies the file. One of an earlier format is rewritten, in a single transaction."""
        version = _version(connection, self._file)
        connection.executescript(_SETTINGS)
        if version:
            check_integrity(connection, self._file)
        is_current = version == FORMAT_VERSION and connection.execute(_HAS_RANGE_IN_KEY).fetchall()
        rows = [_row(entry) for entry in _entries(connection, version, self._file) if not is_current]
        has_log = _write_log_again(self._file)
        if not is_current:
            connection.execute("BEGIN IMMEDIATE")
            _create(connection, rows)
        if has_log or rows:  # an earlier life may have died between a commit and its witness
            connection.execute(_WITNESS)


def read_disk(path: Path) -> list[Reading]:
    """Every reading in a stake's file, once, whether the stake is running, paused, killed or finished."""
    return each_once(read_entries(path), owner_of(path))


def read_slot(path: Path, name: str) -> bytes:
    """Empty if the file has none that can be read, as in format 1."""
    with suppress(sqlite3.Error, UnicodeDecodeError), closing(_connect_to_read(path)) as connection:
        connection.execute("PRAGMA writable_schema = ON")  # or a file that is cut short is refused whole
        return _slot(connection.cursor(), name)
    return b""


def _slot(cursor: sqlite3.Cursor, name: str) -> bytes:
    return _checked_slot(cursor, name) or b""


def _checked_slot(cursor: sqlite3.Cursor, name: str) -> bytes | None:
    """None if it fails its checksum. Earlier releases wrote none."""
    query = "SELECT max(state) FROM slots WHERE name = ? AND typeof(state) = 'blob'"
    state, crc = (cursor.execute(query, (each,)).fetchone()[0] or b"" for each in (name, name + _SLOT_CRC))
    return state if crc in (b"", _slot_crc(state)) else None


def read_entries(path: Path) -> list[Entry]:
    """Raises `DiskError` unless the file is whole."""
    with disk_errors(path), closing(_connect_to_read(path)) as connection:
        connection.execute("BEGIN")  # the stake may be rewriting an earlier format
        entries = list(_entries(connection, _version(connection, path), path))
        check_integrity(connection, path)
        return entries


def sound_entries(path: Path, owner: int) -> list[Entry]:
    """The rows of a damaged file that pass their checksums, from each end of its table as far as that can be read."""
    found: dict[tuple, Entry] = {}

    def keep(*row: Any) -> None:
        with suppress(*_ROW_ERRORS):
            row = tuple(value.decode() if isinstance(value, bytes) else value for value in row)
            if entry := (_from_row if len(row) == len(_COLUMNS.split()) else _from_format_1)(row, owner):
                found[_row_key(entry)] = entry

    with suppress(sqlite3.Error), closing(_connect_to_read(path)) as connection:
        connection.create_function("keep", -1, keep)  # a cursor would lose the row before an error
        connection.execute("PRAGMA writable_schema = ON")  # or a file that is cut short is refused whole
        for table, columns in (("logs", _COLUMNS), ("readings", _COLUMNS_FORMAT_1)):
            for order in ("peer, t_s", "peer DESC, t_s DESC"):
                with suppress(sqlite3.Error, UnicodeDecodeError):
                    values = columns.replace("key", "CAST(key AS BLOB)")
                    connection.execute(f"SELECT keep({values}) FROM {table} ORDER BY {order}").fetchall()
    return list(found.values())


def snapshot_disk(path: Path, snapshot: Path) -> None:
    """Copies a disk as of its last commit into one file. The stake may be running. No disk gives no snapshot."""
    if path.exists():
        with (
            disk_errors(path),
            closing(_connect_to_read(path)) as source,
            closing(sqlite3.connect(snapshot)) as target,
        ):
            source.backup(target)


def image_of(path: Path) -> bytes:
    """A sound disk as of its last commit, as one file."""
    read_disk(path)
    with disk_errors(path), closing(_connect_to_read(path)) as connection:
        return connection.serialize() if connection.execute("PRAGMA page_count").fetchone()[0] else b""


def replace_disk(path: Path, snapshot: Path | None = None) -> None:
    """Wipes the disk of a stake that is not running, and puts the snapshot in its place if there is one."""
    put_image(path, snapshot.read_bytes() if snapshot is not None and snapshot.exists() else None)


def put_image(path: Path, image: bytes | None) -> None:
    for part in (Path(f"{path}{_SALVAGED}"), *_parts(path)):
        if part != path or image is None:
            part.unlink(missing_ok=True)
    if image is not None:
        write_whole(path, image)  # later commits sync only the log


def free_ending(path: Path, why: str) -> str:
    """For a disk that is set aside, so that no earlier one is written over."""
    endings = (f".{number}{why}" if number > 1 else why for number in itertools.count(1))
    return next(each for each in endings if not os.path.exists(f"{path}{each}"))


def move_aside(path: Path, why: str) -> None:
    """It is safe to interrupt and repeat."""
    ending = free_ending(path, why)
    for part in _parts(path):
        if part.exists():
            part.replace(f"{part}{ending}")
    sync_folder(path.parent)


def _parts(path: Path) -> list[Path]:
    """A disk's files, logs first, so that an interrupted removal never leaves a log for a new file to replay."""
    return [path.with_name(path.name + ending) for ending in ("-wal", "-shm", "-journal", twin.ENDING, "")]


def _create(connection: sqlite3.Connection, rows: Iterable[tuple]) -> None:
    """Ends the transaction, with a file of today's format."""
    for statement in _TABLES.split(";"):
        connection.execute(statement)
    connection.executemany(_INSERT, rows)
    connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
    connection.execute(f"PRAGMA application_id = {seal(FORMAT_VERSION)}")
    connection.execute("COMMIT")


def _salvage(path: Path, more: list[Entry]) -> bytes:
    """A sound file with what can be trusted of a damaged one. Slots are checked when they are read."""
    log, whole, states = Path(f"{path}-wal"), Path(f"{path}{_WHOLE}"), [path]
    if path.exists() and (_has_bad_sector(str(path)) or wal.hides_commits(path, log)):
        whole.write_bytes(wal.with_whole_log(path, log))
        states.append(whole)
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as new:
        new.executescript(f"{_SETTINGS} BEGIN")
        entries = (entry for state in states for entry in sound_entries(state, owner_of(path)))
        _create(new, map(_row, {_meant(entry): entry for entry in (*entries, *more)}.values()))
        has_slots = False
        for state in states:
            with suppress(sqlite3.Error, UnicodeDecodeError), closing(_connect_to_read(state)) as old:
                new.executemany("REPLACE INTO slots VALUES (?, ?)", old.execute("SELECT name, state FROM slots"))
                has_slots = True
                new.executemany("UPDATE stake SET evidence_s = ?", old.execute("SELECT evidence_s FROM stake"))
        if not has_slots:
            new.execute("REPLACE INTO slots SELECT ?, x'01' FROM logs LIMIT 1", (_SLOTS_LOST,))
        whole.unlink(missing_ok=True)
        return new.serialize()


def _meant(entry: Entry) -> object:
    """A later commit may have replaced a submission by the other end's, which has another time and direction."""
    reading = entry.reading
    return (entry.peer, reading.key, frozenset(reading[:2])) if reading.key else _row_key(entry)


def _finish_setting_aside(path: Path) -> None:
    move_aside(path, DAMAGED)
    Path(f"{path}{_SALVAGED}").replace(path)
    sync_folder(path.parent)


def _close_untouched(connection: sqlite3.Connection, path: Path) -> None:
    """The last connection to close would copy the log into the file, by an index that no longer fits it."""
    with suppress(OSError):
        if os.path.getsize(f"{path}-shm") < _INDEX_BYTES:
            os.truncate(f"{path}-shm", _INDEX_BYTES)
    with suppress(sqlite3.Error), closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as last:
        with suppress(sqlite3.Error):
            last.execute("PRAGMA schema_version")
        connection.close()


def _data_version(connection: sqlite3.Connection) -> int:
    return connection.execute("PRAGMA data_version").fetchone()[0]


def _stamps_of(path: str) -> dict[object, object]:
    """The size and the time of the last write, by the identity of a disk's file and of its log."""
    stamps: dict[object, object] = {}
    for name in path, f"{path}-wal":
        with suppress(OSError):
            found = os.stat(name)
            stamps[found.st_dev, found.st_ino] = found.st_size, found.st_mtime_ns
    with suppress(OSError):  # readers write to the index too. It is mapped, so using one that is cut short is fatal
        found = os.stat(f"{path}-shm")
        stamps[found.st_dev, found.st_ino] = found.st_size >= _INDEX_BYTES
    return stamps


def _connect_to_write(path: str) -> sqlite3.Connection:
    """A power cut can spoil the whole 4 KiB block that is being written, so SQLite must keep synced data out of it."""
    escaped = os.path.abspath(path).replace("%", "%25").replace("?", "%3f").replace("#", "%23")
    return sqlite3.connect(f"file://{escaped}?psow=0", uri=True, isolation_level=None, cached_statements=16)


def _connect_to_read(path: Path) -> sqlite3.Connection:
    uri = path.absolute().as_uri()
    # With no log beside it the file is complete, and SQLite need not create one in a folder that may be read-only.
    if not os.path.exists(f"{path}-wal"):
        return sqlite3.connect(f"{uri}?immutable=1", uri=True)
    connection = sqlite3.connect(f"{uri}?mode=ro", uri=True)
    try:
        connection.execute("PRAGMA schema_version").fetchone()
    except sqlite3.Error:  # a full disk has no room for the log's index, which is then kept in memory
        connection.close()
        return sqlite3.connect(f"{uri}?mode=ro&readonly_shm=1", uri=True)
    return connection


def seal(version: int) -> int:
    """The `application_id` of a file in this format. It tells a newer format from a damaged `user_version`."""
    return zlib.crc32(b"icestake %d" % version) >> 1 if version > 1 else 0


def _version(connection: sqlite3.Connection, path: Path | str) -> int:
    """0 if nothing was ever committed."""
    version, sealed, tables = connection.execute(_HEADER).fetchone()
    if sealed != seal(version) or version < 0 or (tables and not version):
        raise DiskDamagedError(f"{path} has a damaged header")
    if version > FORMAT_VERSION:
        raise UserError(f"{path} has disk format {version}, but this icestake reads {FORMAT_VERSION}: upgrade icestake")
    return version


def check_integrity(connection: sqlite3.Connection, path: Path | str) -> None:
    if connection.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
        raise DiskDamagedError(f"{path} fails SQLite's integrity check")


def check_write_version(path: str) -> None:
    """SQLite would take damage to this byte for a file of its own future, and open it read-only for good."""
    with suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
        if file.read(_WRITE_VERSION_AT + 1)[_WRITE_VERSION_AT:] > b"\2":
            raise DiskDamagedError(f"{path} has a damaged header")


def _has_bad_sector(path: str) -> bool:
    """A disk reports most damage so, and SQLite takes it for a failure that will pass."""
    for name in (f"{path}-wal", path):
        with suppress(FileNotFoundError, NotADirectoryError), open(name, "rb", buffering=0) as file:
            refuse_unreadable(file.fileno(), name)
            starts = range(0, os.fstat(file.fileno()).st_size, _READ_BYTES)
            if any(read_around(file.fileno(), _READ_BYTES, start)[1] for start in starts):
                return True
    return False


def _check_log(path: str) -> None:
    """SQLite would take a damaged frame for the log's end, and write over the commits behind it."""
    if os.path.exists(f"{path}-wal") and wal.hides_commits(Path(path), Path(f"{path}-wal")):
        raise DiskDamagedError(f"{path} has a damaged log")


def _write_log_again(path: str) -> bool:
    """The kernel goes on showing the pages of a failed sync, but no later sync carries them unless they are written.

    Only the last transaction can be so, and a power cut could tear any block that is written.
    Returns whether there was a log.
    """
    with suppress(FileNotFoundError, NotADirectoryError), open(f"{path}-wal", "r+b", buffering=0) as file:
        if data := file.read():
            start = wal.last_commit_at(data)
            if os.pwrite(file.fileno(), data[start:], start) < len(data) - start:
                raise DiskError(f"{path}: its log could not be written whole")
            os.fsync(file.fileno())
            return True
    return False


def _lengthen_log(path: str) -> None:
    """A commit that lengthens a file syncs the file system's journal too. SQLite passes over the zeros."""
    with suppress(OSError), open(os.open(f"{path}-wal", os.O_WRONLY | os.O_APPEND), "ab", buffering=0) as file:
        file.write(bytes(max(_LOG_BYTES - file.tell(), 0)))


def _row_key(entry: Entry) -> tuple[int, int, int, int, str, float]:
    reading = entry.reading
    return entry.peer, int(reading.t_s), reading.a, reading.b, reading.key, reading.range_m


def _row(entry: Entry) -> tuple:
    _, reading, unconfirmed, collected = entry
    row = (*_row_key(entry), reading.count, int(reading.lead_s), int(reading.lag_s))
    return *row, unconfirmed, collected, _crc(*row, unconfirmed, collected)


def _crc(peer: int, t_s: int, a: int, b: int, key: str, *values: float) -> int:
    """SQLite checks the structure of its pages, not the values in them."""
    return zlib.crc32(_CHECKED.pack(peer, t_s, a, b, *values) + key.encode())


def _slot_crc(state: bytes) -> bytes:
    return zlib.crc32(state).to_bytes(4, "little")


def _entries(connection: sqlite3.Connection, version: int, path: Path | str) -> Iterator[Entry]:
    if version == 1:
        return _verified(connection.execute(_SELECT_FORMAT_1), path, _from_format_1)
    return _verified(connection.execute(_SELECT) if version else (), path)


def _from_row(row: tuple, owner: int) -> Entry | None:
    peer, t_s, a, b, key, range_m, count, lead_s, lag_s, unconfirmed, collected, crc = row
    if _crc(peer, t_s, a, b, key, range_m, count, lead_s, lag_s, unconfirmed, collected) != crc:
        return None
    reading = tuple.__new__(Reading, (a, b, float(t_s), range_m, key, count, float(lead_s), float(lag_s)))
    return tuple.__new__(Entry, (peer, reading, unconfirmed != 0, collected != 0))  # a boot reads every row, repeatedly


def _from_format_1(row: tuple, owner: int) -> Entry | None:
    peer, t_s, a, key, range_m, crc, unconfirmed = row
    reading = Reading(a, peer if a == owner else owner, float(t_s), range_m, key)
    entry = Entry(peer, reading, bool(unconfirmed) and a == owner)
    is_intact = zlib.crc32(_CHECKED_FORMAT_1.pack(*reading[:4]) + key.encode()) == crc
    return entry if is_intact and not entry.is_copy(owner) else None


def _verified(
    rows: Iterable[tuple], path: Path | str, decode: Callable[[tuple, int], Entry | None] = _from_row
) -> Iterator[Entry]:
    owner = owner_of(path)
    for row in rows:
        try:
            entry = decode(row, owner)
        except _ROW_ERRORS:
            entry = None
        if entry is None:
            raise DiskDamagedError(f"{path} holds a reading that fails its checksum")
        yield entry


@contextmanager
def disk_errors(path: Path | str) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, UnicodeDecodeError) as error:
        # An error without a code is Python failing to decode what the file holds.
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        raise (DiskDamagedError if code in _DAMAGE_CODES else DiskError)(f"{path}: {error}") from error
    except OSError as error:
        raise DiskError(f"{path}: {error.strerror}") from error
