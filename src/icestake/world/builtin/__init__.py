"""Scenarios that are generated from a seed, and the generators behind them.

`survey(Layout(stakes=2000, gps_pattern="random", seed=7), rounds=120).write(folder)` writes a fresh one.
"""

from pathlib import Path

from icestake.errors import UserError
from icestake.world.builtin.layout import Layout, lay
from icestake.world.builtin.scenarios import BUILT_IN, Survey, survey

__all__ = ["NAMES", "Layout", "Survey", "lay", "survey", "write"]

NAMES = tuple(BUILT_IN)


def write(name: str, folder: Path | str, seed: int = 1) -> Path:
    """Write a built-in scenario into `folder` and return its .toml file. The seed draws the layout and the run."""
    if name not in BUILT_IN:
        raise UserError(f"{name!r} is neither a .toml file nor a built-in scenario ({', '.join(NAMES)})")
    return BUILT_IN[name](seed).write(folder)
