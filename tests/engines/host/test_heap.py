"""Settling rewrites the heap for good, so it runs in a process of its own."""

import subprocess
import sys

SCRIPT = """
import os
from icestake.engines.host import heap, stake_code, stake_process

def hot(values, power=2):
    return [(lambda: value**power)() for value in values]

def cold():
    pass

def rehearse():
    hot([1])
    stake_process.rehearse(stake_code.Stake, stake_code.warm_up)

before, files = (hot.__code__, cold.__code__), os.listdir("/proc/self/fd")
heap.settle(rehearse)
assert hot.__code__ is not before[0] and cold.__code__ is before[1]
assert hot([2, 3]) == [4, 9]
assert os.listdir("/proc/self/fd") == files
"""


def test_settling_moves_only_the_code_that_ran_and_its_rehearsal_leaves_no_file(tmp_path):
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
    assert not list(tmp_path.iterdir())
