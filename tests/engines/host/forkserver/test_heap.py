"""Settling rewrites the heap for good, so it runs in a process of its own."""

import subprocess
import sys

SCRIPT = """
import os
from icestake.engines.host.forkserver import heap, stake_code, stake_process

def hot(values, power=2):
    return [(lambda: value**power)() for value in values]

def cold():
    pass

def rehearse():
    hot([1])
    stake_process.rehearse(stake_code.Stake, script)

script = stake_code.warm_up()
before, files = (hot.__code__, cold.__code__), os.listdir("/proc/self/fd")
heap.settle(rehearse)
assert hot.__code__ is not before[0] and cold.__code__ is before[1]
assert hot([2, 3]) == [4, 9]
assert os.listdir("/proc/self/fd") == files
"""


def test_settling_moves_only_the_code_that_ran_and_its_rehearsal_leaves_no_file(tmp_path):
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
    assert not list(tmp_path.iterdir())


SHEDDING = """
import os
import numpy as np
from icestake.engines.host import system
from icestake.engines.host.forkserver import heap
from icestake.engines.host.forkserver.stake_code import snapshot

def own_mib():
    return system.kib_field("/proc/self/smaps_rollup", "Anonymous") / 2**20

restored, changed = np.arange(1 << 21), np.arange(1 << 21)
is_shared = bool(snapshot.take())
assert is_shared != heap.HAS_IMMORTALS
if not (pid := os.fork()):
    restored += 1
    restored -= 1
    changed[::512] = -1
    before = own_mib()
    snapshot.restore()
    assert 15 < before - own_mib() < 20 or not is_shared
    del restored
    again = np.arange(1 << 21)  # the same bytes at the same addresses, but no longer the file's
    snapshot.restore()
    assert (np.diff(again) == 1).all() and (changed[::512] == -1).all() and changed[1] == 1
    os._exit(0)
assert os.waitpid(pid, 0)[1] == 0 and (np.diff(changed) == 1).all()
"""


def test_a_child_gives_back_the_pages_that_it_left_unchanged_and_no_others():
    subprocess.run([sys.executable, "-c", SHEDDING], check=True)
