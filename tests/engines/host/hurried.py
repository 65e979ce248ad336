"""A host with the double, whose clock a test can put forward. So a run ends when the test is ready for that."""

import os
import runpy
import time
from pathlib import Path

MODULE, AHEAD = "tests.engines.host.hurried", "ICESTAKE_TEST_AHEAD"


def put_forward(by_s):
    """The file's size is the number of seconds, so that no host reads half of it."""
    os.truncate(os.environ[AHEAD], round(by_s))


if __name__ == "__main__":
    unix_s, ahead = time.time, Path(os.environ[AHEAD])
    time.time = lambda: unix_s() + ahead.stat().st_size
    runpy.run_module("tests.engines.host.launch", run_name="__main__")
