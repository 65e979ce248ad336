"""Hosts that wait for each other, with the double in place of the stake."""

import runpy

from tests.engines.host.lockstep import keep_in_step

if __name__ == "__main__":
    keep_in_step()
    runpy.run_module("tests.engines.host.launch", run_name="__main__")
