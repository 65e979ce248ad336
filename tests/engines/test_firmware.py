"""A kernel that the rehearsal misses would be compiled by every stake process that needs it, in the middle of a run."""

import os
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


CALLED_FROM_PYTHON = """
import gc
from types import CodeType, FunctionType, ModuleType
from icestake.engines.firmware import warm_up
from icestake.kernel_cache import Kernel

def names(code):
    inside = (names(each) for each in code.co_consts if isinstance(each, CodeType))
    return set(code.co_names).union(*inside)

def kernels_named_by(function):
    used = names(function.__code__)
    found = [function.__globals__.get(name) for name in used]
    found += [vars(each).get(name) for each in found if isinstance(each, ModuleType) for name in used]
    return {each for each in found if isinstance(each, Kernel)}

warm_up()
compiled = {each.py_func for each in gc.get_objects() if type(each) is Kernel}
plain = [each for each in gc.get_objects() if type(each) is FunctionType and each not in compiled]
stakes = [each for each in plain if "/icestake/stake/" in each.__code__.co_filename]
called = set().union(*map(kernels_named_by, stakes))
missed = sorted(each.__name__ for each in called if not each.signatures)
assert len(called) > 40 and not missed, f"call these in the rehearsal, in engines/firmware.py: {missed}"
"""


def test_the_rehearsal_calls_every_kernel_that_a_stakes_python_names():
    subprocess.run([sys.executable, "-c", CALLED_FROM_PYTHON], check=True)


FRUGAL = """
from numba.core.compiler import CompilerBase
from icestake.engines import compiling
from icestake.stake.core.gaussian import mahalanobis2
from icestake.stake.core.range_model import fault_log_odds
import os

def noted(self, *arguments, compile_extra=CompilerBase.compile_extra):
    print(os.getpid(), flush=True)
    return compile_extra(self, *arguments)

CompilerBase.compile_extra, compiling._FRUGAL_BYTES = noted, 0
compiling.run_compiled(lambda: (mahalanobis2(1.0, 0.0j, 0.0j), fault_log_odds(0.0, 1.0, 0.05, 3.0)), is_frugal=True)
print(os.getpid())
"""


def test_a_frugal_worker_that_has_grown_makes_way_for_a_new_one(tmp_path):
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    *workers, stake = subprocess.check_output([sys.executable, "-c", FRUGAL], env=environment).split()
    assert len(set(workers)) >= 2 and stake not in workers
