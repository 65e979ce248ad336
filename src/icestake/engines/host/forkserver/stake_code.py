"""The stake's code, loaded so that its objects lie together and not in the gaps that loading Numba leaves."""

import sys

from icestake.engines.host.forkserver import heap, loading

# Numba loads SciPy's BLAS if it can. No kernel uses it, and every stake would pay for its page tables.
sys.modules.setdefault("scipy", None)  # type: ignore[arg-type]

from numba.core.registry import cpu_target  # noqa: E402
from numba.core.runtime import rtsys  # noqa: E402

from icestake.engines.compiling import run_compiled  # noqa: E402
from icestake.engines.host.forkserver.snapshot import Snapshot  # noqa: E402

rtsys.initialize(cpu_target.target_context)
snapshot = Snapshot()
if not heap.HAS_IMMORTALS:
    run_compiled(snapshot.warm_up)

with loading.code_read_ahead():
    heap.fill_holes()
    from icestake.engines.firmware import Stake, warm_up

__all__ = ["Stake", "snapshot", "warm_up"]
