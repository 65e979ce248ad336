"""The file of a host's votes on keys, and its copy in the run."""

import errno
import logging
import sqlite3
from contextlib import ExitStack, closing
from pathlib import Path

from icestake.files import sync_folder, write_whole
from icestake.storage.copies import has_disks

log = logging.getLogger(__name__)

FILE = "keys.votes1"  # the digit is the format's version
FORGETFUL_FILE = "keys.recalling"  # there from a lost disk until every other host has told its winners
_WHOLE_FILE = "keys.saved"  # beside votes that lack none; in the run, only from a stop to the next start
NEWS = "ON CONFLICT DO UPDATE SET reading = excluded.reading, has_won = 1 WHERE excluded.has_won AND NOT has_won"


def open_votes(folder: Path) -> sqlite3.Connection:
    """It never waits for a lock, since a host has only one thread, and leaves none behind if it fails."""
    with ExitStack() as stack:
        db = stack.enter_context(closing(sqlite3.connect(folder / FILE, timeout=0, isolation_level=None)))
        db.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "CREATE TABLE IF NOT EXISTS votes (key BLOB PRIMARY KEY, reading BLOB, has_won INTEGER) WITHOUT ROWID"
        )
        sync_folder(folder)
        stack.pop_all()
    return db


def has_past(folder: Path) -> bool:
    """Whether the votes of earlier lives are there, as far as a host can tell."""
    return has_disks(folder) or (folder / _WHOLE_FILE).exists()


def save_votes(data: Path, run: Path) -> None:
    if _unite(data, run) and has_past(data) and not (data / FORGETFUL_FILE).exists():
        write_whole(run / _WHOLE_FILE, b"")


def take_back_votes(run: Path, data: Path, is_new: bool) -> None:
    if _unite(run, data) and (is_new or (run / _WHOLE_FILE).exists()):
        write_whole(data / _WHOLE_FILE, b"")
    (run / _WHOLE_FILE).unlink(missing_ok=True)
    sync_folder(run)


def _unite(source: Path, target: Path) -> bool:
    """Only news of a winner changes a vote. False if either file cannot be used."""
    if not (source / FILE).exists():
        return True
    try:
        with closing(open_votes(source)) as old, closing(open_votes(target)) as new:
            new.execute("BEGIN")
            new.executemany(f"INSERT INTO votes VALUES (?, ?, ?) {NEWS}", old.execute("SELECT * FROM votes"))
            new.execute("COMMIT")
    except sqlite3.Error as error:
        if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL:
            raise OSError(errno.ENOSPC, f"{target} is on a full disk") from error
        log.warning("the keys in %s cannot be copied to %s: %s", source, target, error)
        return False
    return True
