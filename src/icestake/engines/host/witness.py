"""A small file in the machine's memory. It outlives a process, but no reboot, and no rollback of a disk touches it."""

import os
from contextlib import suppress
from pathlib import Path


def read(path: Path | None) -> bytes:
    """Empty if there is none to believe."""
    if path:
        with suppress(OSError), open(_open_own(path, os.O_RDONLY), "rb") as file:
            return file.read()
    return b""


def write(path: Path | None, content: bytes) -> None:
    """Over content of the same length. One that cannot be brought up to date must not be believed."""
    if path:
        try:
            with open(_open_own(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
                file.write(content)
        except OSError:
            remove(path)


def remove(path: Path | None) -> None:
    if path:
        with suppress(OSError):
            path.unlink()


def _open_own(path: Path, flags: int) -> int:
    """Any user may put a file in that folder."""
    fd = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if os.fstat(fd).st_uid != os.geteuid():
        os.close(fd)
        raise PermissionError(f"{path} is another user's")
    return fd
