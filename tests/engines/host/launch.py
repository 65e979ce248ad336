"""The `icestake` command with the double in place of the stake."""

from functools import partial

from icestake.cli import main
from icestake.engines import processes
from icestake.record import check
from tests.engines.host.patient import wait_for_stakes
from tests.engines.host.support import with_stakes

DOUBLE = "tests.engines.host.double"

if __name__ == "__main__":
    processes.run_processes = partial(processes.run_processes, stake_module=DOUBLE)
    processes.run_host = with_stakes(DOUBLE, processes.run_host)
    check.check_runs = partial(check.check_runs, central=False)  # slow to compile, and of no use on the double
    wait_for_stakes()
    main()
