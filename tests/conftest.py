"""Prepares every test run: one thread for linear algebra, seeded examples, and the stake's kernels compiled once."""

import os
import signal
import subprocess
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

# Before NumPy loads: each xdist worker would otherwise spin a thread on every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# Numba and OpenBLAS order their sums to suit the processor, and one last bit can draw a seeded run again.
if {"avx2", "fma"} <= set(Path("/proc/cpuinfo").read_text().split()):
    os.environ.setdefault("NUMBA_CPU_NAME", "x86-64-v3")
    os.environ.setdefault("NUMBA_CPU_FEATURES", "")
    os.environ.setdefault("OPENBLAS_CORETYPE", "Haswell")

# Or what earlier runs have left in the user's cache would decide which stake a test gets.
os.environ.setdefault("ICESTAKE_COMPILE", "never")

# A shell has its background jobs ignore SIGINT, and their children inherit that. Tests send it.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Neither chance nor a busy machine decides a test. To search further: --hypothesis-profile=explore
settings.register_profile("steady", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("explore", settings.get_profile("steady"), derandomize=False, max_examples=3000)
settings.load_profile("steady")

pytest_plugins = ["pytester", "tests.draws"]

LONGEST_S = tomllib.loads(Path(__file__).with_name("longest.toml").read_text())
_compilers = []


@pytest.hookimpl(tryfirst=True)
def pytest_sessionstart(session):
    """A cold cache costs half a minute or more, which would otherwise count against a test's time limit.

    A child process fills the cache while the tests are collected, so that this one stays free of Numba until a test
    imports it. If the child fails, the tests that need a stake fail too and say why.
    """
    if not (hasattr(session.config, "workerinput") or session.config.option.collectonly):
        script = "from icestake.engines.host.forkserver.stake_code import warm_up; warm_up()"
        _compilers.append(subprocess.Popen([sys.executable, "-c", script]))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_node_collection_finished():
    pytest_collection_finish()


def pytest_collection_finish():
    for each in _compilers:
        each.wait()


def pytest_runtest_logreport(report):
    """Names a worker's failure as it happens, where pytest alone would print only a letter."""
    if report.failed and (worker := getattr(report, "node", None)):
        why = crash.message if (crash := getattr(report.longrepr, "reprcrash", None)) else report.longreprtext
        worker.config.get_terminal_writer().line(f"\nFAILED {report.nodeid}: {why[:1000]}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each worker gets an equal slice. The longest tests are dealt to their starts, or the run ends on one core.

    A file that is listed stays together, since its tests share a slow fixture.
    """
    if not (workers := getattr(config, "workerinput", {}).get("workercount")):
        return
    from tests.draws import without_draw  # only once pytest has loaded it as a plugin

    longest, rest = defaultdict(list), []
    for item in items:
        file = item.nodeid.partition("::")[0]
        if seconds := LONGEST_S.get(without_draw(item.nodeid)):
            longest[seconds, item.nodeid].append(item)
        elif seconds := LONGEST_S.get(file):
            longest[seconds, file].append(item)
        else:
            rest.append(item)
    starts, loads_s = [[] for _ in range(workers)], [0] * workers
    for seconds, name in sorted(longest, reverse=True):
        worker = loads_s.index(min(loads_s))
        starts[worker] += longest[seconds, name]
        loads_s[worker] += seconds
    size, items[:] = len(items), []
    for worker, start in enumerate(starts):
        count = max((size - len(items)) // (workers - worker) - len(start), 0)  # as xdist cuts them
        items += start + rest[:count]
        del rest[:count]
