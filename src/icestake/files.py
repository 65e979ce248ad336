"""Files that survive a power cut."""

import errno
import fnmatch
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from icestake.errors import UserError

FINISHED_FILE = "finished"  # in a run's folder, once its host has saved everything
STARTING_FILE = ".starting"  # there from its host's launch, long before `run.json`
_PAGE_BYTES = 4096
_SPARE_BYTES = 128 << 10


def listed(folder: Path, pattern: str) -> list[Path]:
    """The folder's matching files in order, without hidden ones, such as the `._NAME` that macOS adds to a copy.

    A folder that is not there has none. One that cannot be read is refused.
    """
    try:
        names = os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []
    except OSError as error:
        raise UserError(f"{folder} cannot be read: {error.strerror}") from error
    return [folder / name for name in sorted(fnmatch.filter(names, pattern)) if not name.startswith(".")]


def identity(file: str | Path | int) -> tuple[int, int] | None:
    """What tells an open file from another that has taken its name. None if the name has no file."""
    try:
        found = os.stat(file)
    except (FileNotFoundError, NotADirectoryError):
        return None
    return found.st_dev, found.st_ino


def read_around(fd: int, count: int, start: int) -> tuple[bytes, bool]:
    """Zeros stand in for sectors that cannot be read. Also whether there were any."""
    try:
        data = os.pread(fd, count, start)
        while len(data) < count and (more := os.pread(fd, count - len(data), start + len(data))):
            data += more  # a read stops short of a bad sector
        return data, False
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    stop = min(start + count, os.fstat(fd).st_size)
    if (middle := ((start + stop) // 2 + _PAGE_BYTES // 2) // _PAGE_BYTES * _PAGE_BYTES) <= start or middle >= stop:
        return bytes(max(stop - start, 0)), True
    return read_around(fd, middle - start, start)[0] + read_around(fd, stop - middle, middle)[0], True


def refuse_unreadable(fd: int, path: Path | str) -> None:
    """If a file fails at both ends, and its folder fails too, its storage is away and may come back."""
    size = os.fstat(fd).st_size
    is_dead = size > 2 * _PAGE_BYTES and all(read_around(fd, 1, start)[1] for start in (0, size - 1))
    if is_dead and not _keeps_a_byte(Path(path).parent):
        raise OSError(errno.EIO, os.strerror(errno.EIO), str(path))


def _keeps_a_byte(folder: Path) -> bool:
    """In a new file, since opening and closing one of SQLite's would give up this process's locks on it."""
    probe = folder / f".probe-{os.getpid()}"
    with suppress(OSError), probe.open("w+b", buffering=0) as file:
        probe.unlink()
        file.write(b"\1")
        os.fsync(file.fileno())
        return os.pread(file.fileno(), 1, 0) == b"\1"
    return False


def readable_bytes(path: Path) -> bytes:
    """A whole file, as `read_around` gives it."""
    with path.open("rb", buffering=0) as file:
        refuse_unreadable(file.fileno(), path)
        return read_around(file.fileno(), os.fstat(file.fileno()).st_size, 0)[0]


def sync_folder(folder: Path | str) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> None:
    """With its parents, and synced."""
    for each in reversed([each for each in (folder, *folder.parents) if not each.exists()]):
        each.mkdir(exist_ok=True)
        sync_new_name(each)


def sync_new_name(path: Path | str) -> None:
    """For an empty folder or a new file. If this fails it is removed, since no later sync need carry its name."""
    try:
        sync_folder(os.path.dirname(path) or ".")
    except OSError:
        with suppress(OSError):
            (os.rmdir if os.path.isdir(path) else os.unlink)(path)
        raise


@contextmanager
def replacing(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """A file that takes the place of `path` once it is complete and synced. If it fails, what was there stays."""
    partial = path.with_name(f".{path.name[:48]}.{os.urandom(6).hex()}")
    try:
        with open(partial, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        partial.replace(path)
    except BaseException:
        with suppress(OSError):
            partial.unlink()
        raise
    sync_folder(path.parent)


def put_in_place(complete: Path, path: Path) -> None:
    """As `replacing`, for a file that a library has written by name."""
    with complete.open("rb") as file:
        os.fsync(file.fileno())
    complete.replace(path)
    sync_folder(path.parent)


def write_whole(path: Path, content: bytes, mode: int = 0o666) -> None:
    """Writes a file that is either absent or complete, even after a power cut."""
    with replacing(path, mode) as file:
        file.write(content)


@contextmanager
def marked(folder: Path, name: str) -> Iterator[None]:
    """Keeps an empty file in a folder, if it can. A folder that was made for it alone goes with it."""
    is_new = not os.path.lexists(folder)
    with suppress(OSError):
        make_folder(folder)
        (folder / name).touch()
    try:
        yield
    finally:
        with suppress(OSError):
            (folder / name).unlink()
            if is_new:
                folder.rmdir()


def write_at(fd: int, data: bytes, at: int) -> None:
    """Writes to a log, followed by zeros if it has run out of them. A reader must take zeros for its end.

    Syncing a file that has grown waits for the file system's journal, and so for every other file's sync.
    """
    spare = bytes(_SPARE_BYTES if at + len(data) > os.fstat(fd).st_size else 0)
    if os.pwrite(fd, data + spare, at) < len(data):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
