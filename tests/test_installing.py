"""Awkward installs: the kernel cache may be stale, damaged or unwritable, and memory may be short."""

import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.sim import run, share

KERNEL = """
from icestake.kernel_cache import cached_kernel
from toy.constants import GAIN

@cached_kernel()
def scaled(x):
    return GAIN * x
"""
CALL = "from toy.kernels import scaled; print(scaled(10), len(scaled.stats.cache_hits))"


@pytest.fixture
def toy(tmp_path):
    package = tmp_path / "toy"
    package.mkdir()
    for name, text in {"__init__": "", "constants": "GAIN = 2", "kernels": KERNEL}.items():
        (package / f"{name}.py").write_text(text)
    return package


def call(toy, **environment):
    """The kernel's result in a fresh process, and whether it came from the cache."""
    environment = {**os.environ, "NUMBA_CACHE_DIR": "", **environment}
    printed = subprocess.check_output([sys.executable, "-B", "-c", CALL], cwd=toy.parent, env=environment)
    return tuple(map(int, printed.split()))


def test_a_kernel_is_compiled_anew_when_another_file_of_its_package_changes(toy):
    assert [call(toy), call(toy)] == [(20, False), (20, True)]
    (toy / "constants.py").write_text("GAIN = 3")
    assert [call(toy), call(toy)] == [(30, False), (30, True)]


WIDE = """
import numpy as np
from icestake.kernel_cache import cached_kernel
from toy import constants
from toy.constants import Pair

@cached_kernel()
def term(x, extra=1):
    return constants.TABLE[1] * x + extra

@cached_kernel()
def weighed(pair):
    return term(pair.first) + sum([constants.GAIN for _ in range(2)])

def scaled(x):
    return weighed(Pair(x, 0))

scaled.stats = type("Stats", (), {"cache_hits": property(lambda _: weighed.stats.cache_hits)})()
"""
WIDE_CONSTANTS = """
from collections import namedtuple
import numpy as np
GAIN, OTHER, TABLE = 100, 7, np.array([0, 2])
Pair = namedtuple("Pair", "first second")
"""


@pytest.mark.parametrize(
    ("file", "old", "new", "expected"),
    [
        ("constants", "100, 7", "100, 8", (221, True)),
        ("kernels", "import numpy as np", "UNUSED = 1\n\n\n", (221, True)),
        ("constants", "100, 7", "200, 7", (421, False)),
        ("constants", "[0, 2]", "[0, 3]", (231, False)),
        ("constants", "first second", "second first", (201, False)),
        ("kernels", "* x +", "* x -", (219, False)),
        ("kernels", "extra=1", "extra=2", (222, False)),
    ],
)
def test_an_edit_recompiles_a_kernel_only_if_the_kernel_is_made_from_what_changed(toy, file, old, new, expected):
    (toy / "constants.py").write_text(WIDE_CONSTANTS)
    (toy / "kernels.py").write_text(WIDE)
    assert call(toy) == (221, False)
    (toy / f"{file}.py").write_text((toy / f"{file}.py").read_text().replace(old, new))
    assert call(toy) == expected


@pytest.mark.parametrize("cut", [True, False])
def test_a_damaged_cache_is_made_anew(toy, cut):
    call(toy)
    (path,) = toy.rglob("*.nbc")
    data = path.read_bytes()
    half = len(data) // 2
    path.write_bytes(data[:half] if cut else data[:half] + bytes(16) + data[half + 16 :])
    assert [call(toy), call(toy)] == [(20, False), (20, True)]


def test_kernels_run_where_no_cache_can_be_written(toy):
    (toy / "__pycache__").touch()  # a file, so that not even root can make the folder
    assert call(toy, HOME=os.devnull, XDG_CACHE_HOME=os.devnull) == (20, False)


NESTED = """
from icestake.kernel_cache import cached_kernel

@cached_kernel(no_cpython_wrapper=True, error_model="numpy")
def ratio(x, y):
    return x / y

@cached_kernel()
def first(x):
    return ratio(x, 0) + ratio(x, 2)

@cached_kernel()
def second(x):
    return ratio(x, 4)
"""
TOGETHER = """
from icestake.engines.compiling import run_compiled
from toy.kernels import first, ratio, second

results = []
run_compiled(lambda: results.append((first(1), second(6))))
assert results == [(float("inf"), 1.5)]
assert not (first.stats.cache_misses or second.stats.cache_misses), "compiled here as well as in the workers"
"""


@pytest.mark.parametrize("is_writable", [True, False])
def test_workers_compile_every_kernel_for_their_parent_even_with_no_cache(toy, is_writable):
    (toy / "kernels.py").write_text(NESTED)
    if not is_writable:
        (toy / "__pycache__").touch()
    (scratch := toy.parent / "scratch").mkdir()
    folders = {"NUMBA_CACHE_DIR": "", "HOME": os.devnull, "XDG_CACHE_HOME": os.devnull, "TMPDIR": str(scratch)}
    subprocess.run([sys.executable, "-B", "-c", TOGETHER], cwd=toy.parent, env=os.environ | folders, check=True)
    assert len(list(toy.rglob("*.nbc"))) == 3 * is_writable and not list(scratch.iterdir())


def test_the_sim_refuses_a_survey_that_memory_cannot_hold(tmp_path, monkeypatch):
    monkeypatch.setattr(run, "free_memory_bytes", lambda: 10 << 20)
    result = CliRunner().invoke(main, ["run", "demo", "--engine", "sim", "--out", str(tmp_path / "run")])
    assert result.exit_code == 2 and "has 10 MiB free" in result.output
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("workers", ["1", "2"])
def test_running_out_of_memory_is_a_message(tmp_path, monkeypatch, workers):
    monkeypatch.setattr(share.Share, "step", lambda *_: bytearray(1 << 62))
    result = CliRunner().invoke(main, ["run", "demo", "--engine", "sim", "--workers", workers, "--out", str(tmp_path)])
    assert result.exit_code == 2 and "too little memory" in result.output
