"""Frozen copies of the source, and their figures. A result is kept under a digest of all that it depends on."""

import hashlib
import io
import json
import os
import shutil
import subprocess
import sys
import tarfile
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import click

CHECKOUT = Path(__file__).resolve().parents[2]
MEASURE = Path(__file__).with_name("measure.py")
RESULTS = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "icestake" / "scoreboard"


@dataclass(frozen=True)
class Result:
    figures: dict[str, float]
    broken: list[str]  # promises, or why the run failed


def git(*words: str) -> bytes:
    done = subprocess.run(["git", "-C", CHECKOUT, *words], capture_output=True, check=False)
    if done.returncode:
        raise click.ClickException(done.stderr.decode().strip())
    return done.stdout


def last_commit() -> str:
    """The commit before the newest change to the source, whether that is committed or not."""
    if git("status", "--porcelain", "--", "src"):
        return "HEAD"
    return git("log", "-1", "--format=%h", "--", "src").decode().strip() + "~"


def _digest(paths: Iterable[Path]) -> bytes:
    return hashlib.blake2b(b"\0".join(path.name.encode() + path.read_bytes() for path in sorted(paths))).digest()


@dataclass
class Version:
    name: str
    source: Path  # a private copy of src/, so that the checkout can be edited meanwhile
    _compiling: threading.Lock = field(default_factory=threading.Lock)
    _compiled: bool = False

    @staticmethod
    def of_checkout(folder: Path) -> "Version":
        return Version("this tree", shutil.copytree(CHECKOUT / "src", folder / "src"))

    @staticmethod
    def of_commit(commit: str, folder: Path) -> "Version":
        name = git("rev-parse", "--short", "--verify", f"{commit}^{{commit}}").decode().strip()
        with tarfile.open(fileobj=io.BytesIO(git("archive", name, "src"))) as archive:
            archive.extractall(folder)
        return Version(name, folder / "src")

    @cached_property
    def stamp(self) -> bytes:
        return _digest([*self.source.rglob("*.py"), MEASURE])

    def measure(self, scenario: Path, workers: int, reuse: bool) -> Result:
        key = hashlib.blake2b(self.stamp + _digest(scenario.parent.iterdir()), digest_size=16).hexdigest()
        kept = RESULTS / f"{key}.json"
        if not (reuse and kept.exists()):
            self.compile()
            done = self.python(str(MEASURE), str(scenario), str(workers))
            if done.returncode:
                cause = done.stderr.strip().splitlines()[-1:] or [f"exit {done.returncode}"]
                return Result({}, [f"run ({cause[0]})"])
            RESULTS.mkdir(parents=True, exist_ok=True)
            draft = kept.with_suffix(f".{threading.get_native_id()}")
            draft.write_text(done.stdout)
            draft.replace(kept)
        return Result(**json.loads(kept.read_text()))

    def compile(self) -> None:
        with self._compiling:
            if not self._compiled:
                self.python("-c", "from icestake.engines.firmware import warm_up; warm_up()")
                self._compiled = True

    def python(self, *words: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"PYTHONPATH": str(self.source), "OPENBLAS_NUM_THREADS": "1"}
        command = [sys.executable, "-P", *words]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
