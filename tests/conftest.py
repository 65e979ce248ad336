"""Prepares every test run: one thread for linear algebra, seeded examples, and the stake's kernels compiled once."""

import os
import signal
import subprocess
import sys

import pytest
from hypothesis import HealthCheck, settings

# Before NumPy loads: each xdist worker would otherwise spin a thread on every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A shell has its background jobs ignore SIGINT, and their children inherit that. Tests send it.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Neither chance nor a busy machine decides a test. To search further: --hypothesis-profile=explore
settings.register_profile("steady", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("explore", settings.get_profile("steady"), derandomize=False, max_examples=3000)
settings.load_profile("steady")

pytest_plugins = ["pytester", "tests.rates"]

LONGEST = "test_defences.py", "test_unseen_motion.py", "test_recovery_misses.py", "test_crowd_spin.py"


@pytest.hookimpl(tryfirst=True)
def pytest_sessionstart(session):
    """A cold cache costs half a minute or more, which would otherwise count against a test's time limit.

    A child process fills the cache, so that this one stays free of Numba until a test imports it. If the child
    fails, the tests that need a stake fail too and say why.
    """
    if not (hasattr(session.config, "workerinput") or session.config.option.collectonly):
        script = "from icestake.engines.host.forkserver.stake_code import warm_up; warm_up()"
        subprocess.run([sys.executable, "-c", script], check=False)


def pytest_collection_modifyitems(config, items):
    """Each worker gets an equal slice. The tests of minutes go near the slices' starts, or the run ends on one core."""
    workers = getattr(config, "workerinput", {}).get("workercount", 1)
    longest, size = [item for item in items if item.path.name in LONGEST], len(items)
    items[:] = [item for item in items if item not in longest]
    for number, item in enumerate(longest):
        items.insert(number * workers // len(longest) * size // workers, item)
