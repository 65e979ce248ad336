"""A kernel that the rehearsal misses would be compiled by every stake process that needs it, in the middle of a run."""

import subprocess
import sys

SCRIPT = """
import sys
from pathlib import Path
from numba.core.dispatcher import Dispatcher
from icestake.engines.firmware import warm_up
from icestake.engines.sim import run_sim
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario

def compiled():
    modules = [module for name, module in sys.modules.items() if name.startswith("icestake.stake")]
    kernels = [item for module in modules for item in vars(module).values() if isinstance(item, Dispatcher)]
    return {(each.__name__, signature) for each in kernels for signature in each.signatures}

warm_up()
rehearsed = compiled()
for name, layout in {"spur": Layout(200, 7, spur=40, ridge=20), "thin": Layout(100, 5, neighbours=6)}.items():
    run_sim(load_scenario(survey(layout, 30).write(name)), Path(name) / "run", 1)
assert rehearsed and compiled() == rehearsed, compiled() - rehearsed
"""


def test_a_run_needs_no_kernel_that_the_rehearsal_has_not_compiled(tmp_path):
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
