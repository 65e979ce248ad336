"""The stake's code, loaded so that its objects lie together and not in the gaps that loading Numba leaves."""

from numba.core.registry import cpu_target

from icestake.engines.host import heap

cpu_target.typing_context.refresh()
cpu_target.target_context.refresh()
heap.fill_holes()

from icestake.engines.firmware import Stake, warm_up  # noqa: E402

__all__ = ["Stake", "warm_up"]
