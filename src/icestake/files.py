"""Files that survive a power cut."""

import errno
import os
from pathlib import Path

FINISHED_FILE = "finished"  # in a run's folder, once its host has saved everything
_SPARE_BYTES = 128 << 10


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_whole(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Writes a file that is either absent or complete, even after a power cut."""
    partial = path.with_name(f".{path.name}.{os.urandom(6).hex()}")
    with open(partial, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    partial.replace(path)
    sync_folder(path.parent)


def write_at(fd: int, data: bytes, at: int) -> None:
    """Writes to a log, followed by zeros if it has run out of them. A reader must take zeros for its end.

    Syncing a file that has grown waits for the file system's journal, and so for every other file's sync.
    """
    spare = bytes(_SPARE_BYTES if at + len(data) > os.fstat(fd).st_size else 0)
    if os.pwrite(fd, data + spare, at) < len(data):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
