"""Whether folders are parts of one run."""

from collections.abc import Sequence
from pathlib import Path

from icestake.errors import UserError
from icestake.record.journal import journals
from icestake.record.writer import PART_NAME
from icestake.world.run_folder import load_run_scenario, read_run


def refuse_other_runs(runs: Sequence[Path]) -> None:
    """Hosts of one run share a scenario and a start. A run on one machine has no parts, but only copies."""
    first = read_run(runs[0])
    for folder in runs[1:]:
        other = read_run(folder)
        differing = [key for key in ("engine", "start_at", "speedup", "hosts") if other.get(key) != first.get(key)]
        if other["digest"] != first["digest"] and len({load_run_scenario(each).key for each in (runs[0], folder)}) > 1:
            differing.insert(0, "scenario")
        if differing:
            raise UserError(f"{runs[0]} and {folder} are not parts of one run: they have a different {differing[0]}")
        if "engine" in first and "hosts" not in first:
            ours, theirs = _writers(runs[0]), _writers(folder)
            if any(ours[name] != theirs[name] for name in ours.keys() & theirs.keys()):
                raise UserError(f"{runs[0]} and {folder} are not parts of one run, but two runs of one scenario")


def _writers(run: Path) -> dict[str, str]:
    """The random token of each, by its name."""
    paths = sorted([*journals(run), *(run / "estimates").glob("[!.]*.parquet")])
    parts = (path.stem.rsplit("-", 2) for path in paths if PART_NAME.fullmatch(path.stem))
    return {name: token for name, token, _ in parts}
