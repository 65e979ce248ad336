"""Finds the twin in the user's cache, or builds it there. Whatever goes wrong, the run goes on with the plain stake.

A build's folder is named by a digest of all that it is made from, and gets that name only when it is whole and tried.
"""

import fcntl
import hashlib
import importlib
import logging
import os
import platform
import shutil
import subprocess
import sys
import sysconfig
from collections.abc import Callable
from importlib.metadata import version
from pathlib import Path
from typing import Any, NamedTuple

from icestake.cores import cores
from icestake.engines.sim.twin.compiler import LIKENESS_FILE, c_compiler
from icestake.engines.sim.twin.likeness import likeness
from icestake.engines.sim.twin.names import SOURCE, TWIN
from icestake.errors import UserError

log = logging.getLogger(__name__)

SWITCH = "ICESTAKE_COMPILE"  # "always" or "never", in the environment
_SAVED_S, _LOAD_S = 0.001, 5.0  # of CPU: in each stake-round, and what is worth the trouble of loading
_SERIAL_S, _PARALLEL_S = 85.0, 200.0  # of CPU, in a build
_KEPT_BUILDS = 4
_LIBRARIES = "mypy", "numba", "numpy", "scipy", "shapely"  # the compiler, and those that the stake imports
REPORT_FILE, _SEAL_FILE = "last-build.log", "seal"


class Twin(NamedTuple):
    stake: type
    together: Callable[..., list[Any]]  # see `Lockstep`


def twin_for(stake_rounds: int, workers: int) -> Twin | None:
    """None if so much work would not repay it, or if it cannot be had."""
    if (wish := os.environ.get(SWITCH, "")) not in ("", "always", "never"):
        raise UserError(f"{SWITCH} is {wish!r}; set it to always or never, or leave it out")
    saved_s = float("inf") if wish == "always" else stake_rounds * _SAVED_S
    if wish == "never" or saved_s < _LOAD_S:
        return None
    try:
        folder = cache_folder() / _digest()
        if not _is_whole(folder):
            if saved_s / min(workers, cores()) < _SERIAL_S + _PARALLEL_S / cores():
                return None
            _build(folder)
        return _loaded(folder)
    except Exception as error:  # it only saves time
        log.warning("the plain stake runs, which takes over half as long again as the compiled one: %s", error)
        return None


def cache_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "icestake", "twins").absolute()


def _digest() -> str:
    tools = list(map(version, _LIBRARIES)), sysconfig.get_config_var("EXT_SUFFIX"), sys.version, platform.libc_ver()
    sources = _digest_of(SOURCE, "*.py"), _digest_of(Path(__file__).parent, "*.py")
    return hashlib.sha256(repr((tools, sources)).encode()).hexdigest()[:24]


def _digest_of(folder: Path, pattern: str) -> str:
    digest = hashlib.sha256()
    for path in sorted(folder.rglob(pattern)):
        digest.update(bytes(path.relative_to(folder)) + hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()


def _seal(folder: Path) -> str:
    return " ".join(_digest_of(folder, each) for each in ("*.so", "*.py", LIKENESS_FILE))


def _is_whole(folder: Path) -> bool:
    """Machine code with a flipped bit may still load."""
    return (folder / _SEAL_FILE).exists() and (folder / _SEAL_FILE).read_bytes() == _seal(folder).encode()


def _build(folder: Path) -> None:
    if not shutil.which(c_compiler()[0]) or not Path(sysconfig.get_path("include"), "Python.h").exists():
        raise RuntimeError(f"install {c_compiler()[0]} and Python's headers, or name another C compiler in CC")
    cache, draft = folder.parent, folder.with_name(".draft")
    cache.mkdir(parents=True, exist_ok=True)
    log.warning("compiling the stake into %s, which takes a few minutes once, and speeds long runs up", cache)
    with (cache / ".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if _is_whole(folder):  # by another run
            return
        by_age = sorted(cache.glob("[0-9a-f]" * len(folder.name)), key=os.path.getmtime)
        for each in (draft, folder, *by_age[: 1 - _KEPT_BUILDS]):
            shutil.rmtree(each, ignore_errors=True)
        draft.mkdir()
        with (report := cache / REPORT_FILE).open("w") as output:
            command = [sys.executable, "-c", "from icestake.engines.sim.twin.compiler import main; main()"]
            own = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
            done = subprocess.run(command, cwd=draft, env=own, stdout=output, stderr=output, pass_fds=[lock.fileno()])
        if done.returncode or folder.name != _digest():
            shutil.rmtree(draft)
            raise RuntimeError(f"its build failed, or its source changed meanwhile; see {report}")
        (draft / _SEAL_FILE).write_text(_seal(draft))
        draft.rename(folder)


def _loaded(folder: Path) -> Twin | None:
    """A stake that this process has patched is not the one that was compiled."""
    from icestake.engines.sim.lockstep import Lockstep  # loads greenlet, which a short run does not need

    if (folder / LIKENESS_FILE).read_text() != likeness():
        log.warning("the plain stake runs, since this process has patched it")
        return None
    sys.path.append(str(folder))
    try:
        stake, support = (importlib.import_module(f"{TWIN}.{each}") for each in ("stake", "support"))
        return Twin(stake.Stake, Lockstep(support.PAUSES))
    finally:
        sys.path.remove(str(folder))
