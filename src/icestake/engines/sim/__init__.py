"""The sim engine: the real stake code under a virtual clock. Any number of workers gives the same record."""

from icestake.engines.sim.run import USAGE_FILE, Usage, run_sim

__all__ = ["USAGE_FILE", "Usage", "run_sim"]
