"""What is really on the medium under SQLite: only the writes that a sync has carried there.

As on Linux, the writes before a failed sync stay readable, but no later sync carries them.
"""

import _sqlite3
import ctypes
import errno
import os
import sqlite3
from contextlib import contextmanager
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_void_p
from pathlib import Path
from unittest.mock import patch

_OPEN = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_int, c_void_p)
_DELETE = CFUNCTYPE(c_int, c_void_p, c_char_p, c_int)
_METHODS = {  # by their place in `sqlite3_io_methods`
    3: CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_int64),
    4: CFUNCTYPE(c_int, c_void_p, c_int64),
    5: CFUNCTYPE(c_int, c_void_p, c_int),
}
_OPEN_AT, _DELETE_AT, _METHOD_COUNT = 5, 6, 19


class Medium:
    """Files are known by their names, so each disk needs its own."""

    def __init__(self):
        self.failing: set[str] = set()  # disks whose syncs fail
        self._synced: dict[str, bytearray] = {}
        self._unsynced: dict[str, list] = {}
        self._names, self._tables, self._callbacks = {}, {}, []

    def image(self, path: Path, folder: Path) -> Path:
        """Writes into the folder what a power cut would leave of the disk now."""
        for ending in ("", "-wal", "-shm", "-journal"):
            part = folder / f"{path.name}{ending}"
            part.unlink(missing_ok=True)
            if data := self._synced.get(f"{path}{ending}"):
                part.write_bytes(data)
        return folder / path.name

    def kill(self, disk, is_power_cut: bool) -> None:
        """Leaves a `SqliteDisk`'s files as the sudden end of its process would."""
        parts = [f"{disk.path}{ending}" for ending in ("", "-wal", "-journal")]
        seen = {part: Path(part).read_bytes() for part in parts if Path(part).exists()}
        synced = {part: self._synced[part][:] for part in parts if part in self._synced}
        unsynced = {part: self._unsynced.get(part, [])[:] * (not is_power_cut) for part in parts}
        disk.close()
        self._unsynced |= unsynced
        for part in parts:
            self._synced[part] = synced.get(part, bytearray())
            Path(part).unlink(missing_ok=True)
            if data := (synced if is_power_cut else seen).get(part):
                Path(part).write_bytes(data)

    def _write(self, name, data, size, at):
        self._unsynced.setdefault(name, []).append((at, ctypes.string_at(data, size)))

    def _truncate(self, name, size):
        self._unsynced.setdefault(name, []).append((size, None))

    def _sync(self, name, _):
        writes, synced = self._unsynced.pop(name, []), self._synced.setdefault(name, bytearray())
        if name.removesuffix("-wal").removesuffix("-journal") in self.failing:
            return sqlite3.SQLITE_IOERR_FSYNC
        for at, data in writes:
            synced += bytes(max(at - len(synced), 0))
            synced[at : len(synced) if data is None else at + len(data)] = data or b""

    def _watch(self, file: int, name: str) -> None:
        methods = c_void_p.from_address(file)
        if methods.value not in self._tables:
            table = (c_void_p * _METHOD_COUNT)(*ctypes.cast(methods, POINTER(c_void_p))[:_METHOD_COUNT])
            for (place, kind), note in zip(_METHODS.items(), (self._write, self._truncate, self._sync), strict=True):
                real = kind(table[place])

                def method(file, *values, real=real, note=note):
                    return note(self._names[file], *values) or (0 if note == self._sync else real(file, *values))

                table[place] = self._pointer(kind(method))
            self._tables[methods.value] = table
        self._names[file], methods.value = name, ctypes.addressof(self._tables[methods.value])

    def _pointer(self, callback) -> int:
        self._callbacks.append(callback)
        return ctypes.cast(callback, c_void_p).value

    @contextmanager
    def under_sqlite(self):
        find = ctypes.CDLL(_sqlite3.__file__).sqlite3_vfs_find
        find.restype, find.argtypes = POINTER(c_void_p), [c_char_p]
        vfs = find(None)
        before = vfs[_OPEN_AT], vfs[_DELETE_AT]

        def open_file(own, name, file, flags, out):
            code = _OPEN(before[0])(own, name, file, flags, out)
            if name and not code:
                self._watch(file, ctypes.string_at(name).decode())
            return code

        def delete(own, name, sync):
            self._synced.pop(name.decode(), None)
            self._unsynced.pop(name.decode(), None)
            return _DELETE(before[1])(own, name, sync)

        def pwrite(descriptor, data, at, real=os.pwrite):
            self._write(os.readlink(f"/proc/self/fd/{descriptor}"), data, len(data), at)
            return real(descriptor, data, at)

        def fsync(descriptor):
            if self._sync(os.readlink(f"/proc/self/fd/{descriptor}"), 0):
                raise OSError(errno.EIO, os.strerror(errno.EIO))

        vfs[_OPEN_AT], vfs[_DELETE_AT] = self._pointer(_OPEN(open_file)), self._pointer(_DELETE(delete))
        _KEPT.append(self)  # a connection that is closed later still calls it
        try:
            with patch("os.pwrite", pwrite), patch("os.fsync", fsync):
                yield self
        finally:
            vfs[_OPEN_AT], vfs[_DELETE_AT] = before


_KEPT: list[Medium] = []
