"""A machine's folder, with a note of which readings are synced in it, and the faults that strike it."""

import os
import random
import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from unittest import mock

from icestake.engines.host.idempotency import store
from icestake.storage import ack_log
from icestake.storage.copies import LOGS


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self.memory = folder / "data", folder / "memory"
        self.lease_memory = folder / "lease"
        self.held: set[object] = set()  # the readings that are synced in its logs, and the winners in its votes
        self.ever_held: set[object] = set()
        self.backed_up: set[object] | None = None
        self.may_lack_votes = False  # since a fault, until its host has caught up
        self._backup = folder / "backup"
        self._unsynced: dict[int, list[tuple[int, bytes, bytes]]] = {}  # by file: offset, old bytes, new bytes
        self.folder.mkdir(parents=True)

    def note(self, synced: list[object]) -> None:
        self.held.update(synced)
        self.ever_held.update(synced)

    def write(self, fd: int, data: bytes, at: int) -> None:
        entries = data[: max(ack_log.entry_ends(data), default=0)]
        self._unsynced.setdefault(fd, []).append((at, os.pread(fd, len(entries), at), entries))

    def sync(self, fd: int) -> None:
        for _, _, entries in self._unsynced.pop(fd, ()):
            self.note([ack.reading for _, ack in ack_log.decode(entries)])

    def stop(self, has_power: bool) -> None:
        """Before its files are closed."""
        for fd in list(self._unsynced):
            if not has_power:
                for at, old, new in reversed(self._unsynced.pop(fd)):
                    os.pwritev(fd, [old.ljust(len(new), b"\0")], at)
            self.sync(fd)
        if not has_power:
            self.memory.unlink(missing_ok=True)
            self.lease_memory.unlink(missing_ok=True)

    def wipe(self) -> None:
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        self.held, self.may_lack_votes = set(), True

    def back_up(self) -> None:
        shutil.rmtree(self._backup, ignore_errors=True)
        shutil.copytree(self.folder, self._backup)
        self.backed_up = set(self.held)

    def restore(self) -> None:
        shutil.rmtree(self.folder)
        shutil.copytree(self._backup, self.folder)
        self.held, self.may_lack_votes = set(self.backed_up), True

    def roll_back(self) -> None:
        """As to a snapshot of the whole disk, where even the files' times are as they were."""
        self.restore()
        if (seal := self.folder / store._SEAL_FILE).exists():
            with closing(store._open(self.folder)) as db:
                db.execute("UPDATE state SET seal = ? WHERE seal", (seal.stat().st_ctime_ns,))
            for path in filter(Path.exists, store._files(self.folder)):
                os.utime(path)

    def damage(self, draw: random.Random) -> None:
        """Turns a bit, or spoils a run of bytes, in one file."""
        paths = sorted(path for path in self.folder.rglob("*") if path.is_file() and path.stat().st_size)
        if not paths:
            return
        data = bytearray((path := draw.choice(paths)).read_bytes())
        at = int(draw.random() * len(data.rstrip(b"\0")))
        bits, count = draw.choice(((4, 1), (255, 1), (255, 200)))
        data[at : at + count] = bytes(byte ^ bits for byte in data[at : at + count])
        path.write_bytes(data)
        self.may_lack_votes |= path.parent.name != LOGS
        self.held = self.logged() | {each for each in self.held if type(each) is bytes and path.parent.name == LOGS}

    def logged(self) -> set[object]:
        stretches = (
            each for path in ack_log.log_files(self.folder / LOGS) for each in ack_log.stretches(path.read_bytes())
        )
        return {ack.reading for _, acks in stretches for _, ack in acks}


class Disks:
    """Takes the place of the system's syncs. One host runs at a time, and its disk is the `current` one."""

    current: Disk

    @contextmanager
    def mounted(self) -> Iterator[None]:
        def pwrite(fd: int, data: bytes, at: int) -> int:
            self.current.write(fd, data, at)
            return os.pwritev(fd, [data], at)

        with mock.patch.multiple(os, pwrite=pwrite, fdatasync=lambda fd: self.current.sync(fd), fsync=lambda fd: None):
            yield
