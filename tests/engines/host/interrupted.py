"""A host that is killed in its first collection: just before its part is saved, or just after."""

import os
import runpy
import signal

from icestake.engines.host.emulation import collection

save = collection.save_collected


def save_and_die(*arguments):
    if os.environ["KILLED"] == "after":
        save(*arguments)
    os.killpg(0, signal.SIGKILL)


if __name__ == "__main__":
    collection.save_collected = save_and_die
    runpy.run_module("tests.engines.host.launch", run_name="__main__")
