"""The zygote's first steps, which decide where its objects lie. See `packing` for why that matters."""

import os
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.machinery import SourceFileLoader

_PACKAGE = os.path.dirname(os.path.dirname(os.path.dirname(os.path.dirname(__file__))))
_ALSO_RUN = ("engines/host/forkserver/stake_process.py", "engines/host/channel.py", "storage/sqlite.py")
_kept: list[object] = []


def intern_names() -> None:
    """Python keeps one copy of an attribute's name, wherever it was first used. So come before any other library."""
    names: dict[bytes, None] = {}
    for path in _stake_files():
        with open(path, "rb") as file:
            names |= dict.fromkeys(re.findall(rb"\.([A-Za-z_]\w*)", file.read()))
    _kept.extend((names, [sys.intern(name.decode()) for name in names]))


@contextmanager
def code_read_ahead() -> Iterator[None]:
    """Reads all the stake's modules before any is run, so that their classes do not lie among their code."""
    read = SourceFileLoader.get_code
    codes = {path: read(SourceFileLoader("", path), None) for path in _stake_files()}  # type: ignore[arg-type]
    _kept.append(codes)
    SourceFileLoader.get_code = lambda loader, name: codes.get(loader.path) or read(loader, name)  # type: ignore
    try:
        yield
    finally:
        del SourceFileLoader.get_code


def _stake_files() -> list[str]:
    found = [os.path.join(folder, name) for folder, _, names in os.walk(f"{_PACKAGE}/stake") for name in names]
    return sorted(path for path in found if path.endswith(".py")) + [f"{_PACKAGE}/{name}" for name in _ALSO_RUN]


if __name__ == "__main__":
    intern_names()
    from icestake.engines.host.forkserver import zygote

    zygote.main(*sys.argv[1:])
