"""Where the plain stake and its twin are, and which names of one stand for which of the other."""

from pathlib import Path

PLAIN, TWIN = "icestake.stake", "icestake_twin"
SOURCE = Path(__file__).parents[3] / "stake"
SHARED = "ports", "model", "core.arrays", "core.jit", "ledger.disk"  # their types pass between a stake and its engine


def has_twin(module: str) -> bool:
    """Whether this module, of either package, is also in the other."""
    return any(f"{module}.".startswith(f"{each}.") and module[len(each) + 1 :] not in SHARED for each in (PLAIN, TWIN))


def within(package: str, module: str) -> str:
    """The module that stands for this one in that package."""
    return package + module.removeprefix(PLAIN).removeprefix(TWIN) if has_twin(module) else module
