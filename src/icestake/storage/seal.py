"""Tells the folder of a host that is running, or was killed, from a copy of it, which may lack its last seconds.

No copy keeps the time at which a file's inode last changed. So a host makes an empty file, notes that time beside it,
and removes both when it stops. A snapshot of the whole disk still passes for the folder.
"""

from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from icestake.files import make_folder, write_whole

_SEAL, _NOTE = "running.seal", "running.sealed"
_SAME_TIME_S = 1.0  # a write sets a file's two times together; a restore gives it back an old one


@contextmanager
def sealed(folders: Collection[Path]) -> Iterator[None]:
    """For as long as the host may write to them. A host starts on a full disk too, and then leaves no seal."""
    for folder in folders:
        with suppress(OSError):
            make_folder(folder)
            write_whole(folder / _SEAL, b"")
            write_whole(folder / _NOTE, b"%d" % (folder / _SEAL).stat().st_ctime_ns)
    try:
        yield
    finally:
        for folder in folders:
            with suppress(OSError):
                (folder / _NOTE).unlink()
                (folder / _SEAL).unlink()


def is_unfinished_copy(folder: Path, logs: Iterable[Path]) -> bool:
    """`logs` are files that the host appends to. A restore in place may have passed over all the others."""
    if not (folder / _NOTE).exists():
        return False
    try:
        sealed_ns = (folder / _SEAL).stat().st_ctime_ns
        return (folder / _NOTE).read_bytes() != b"%d" % sealed_ns or any(_is_put_back(log, sealed_ns) for log in logs)
    except OSError:
        return (folder / _NOTE).exists()  # or its host has just stopped


def _is_put_back(path: Path, since_ns: int) -> bool:
    with suppress(FileNotFoundError):
        return (found := path.stat()).st_ctime_ns > since_ns and found.st_ctime - found.st_mtime > _SAME_TIME_S
    return False
