"""The `icestake` command, whose hosts never take a stake that a busy machine holds up for one that hangs.

A test of what a host does about such a stake sets `IMPATIENT`.
"""

import os

from icestake.cli import main
from icestake.engines.host.emulation import collection, emulator_process
from tests.engines.host.support import PATIENCE_S

MODULE, IMPATIENT = "tests.engines.host.patient", "ICESTAKE_TEST_IMPATIENT"


def wait_for_stakes():
    if IMPATIENT not in os.environ:
        emulator_process._LONG_PATIENCE_S = collection._PATIENCE_S = PATIENCE_S


if __name__ == "__main__":
    wait_for_stakes()
    main()
