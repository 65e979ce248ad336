"""Seasons in which some stakes are never switched on. Those show where the ice between the others truly went."""

from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from benchmarks.staged_seasons import draw, write_record
from icestake.engines.sim import run_sim
from icestake.world.builtin.layout import with_group
from icestake.world.scenario import Scenario, load_scenario

WITNESSES = "witness"


def season(
    folder: Path, seed: int, stakes: int, days: int, data: Path | None, round_s: float | None, witnesses: float = 0.0
) -> tuple[Scenario, Path]:
    """The truth, and the run. With `round_s` real stakes make the record. One that is in the folder is used again."""
    run = folder / f"{data.name if data else 'valley'}-{stakes}-{days}-{round_s}-{witnesses}-{seed}" / "run"
    if not run.exists():
        drawn = draw(seed, stakes, days, max(stakes // 250, 1), round_s or 60, data)
        drawn.settings["start"] = datetime(2027, 6, 1, tzinfo=UTC)
        if witnesses:
            is_off = (np.random.default_rng(seed).random(stakes) < witnesses) & ~drawn.stakes.gps
            drawn = replace(drawn, stakes=with_group(drawn.stakes, WITNESSES, is_off))
            drawn.settings["fault"].append({"kind": "crash", "start_s": 0, "select": {"group": WITNESSES}})
        scenario = load_scenario(drawn.write(run.parent))
        run_sim(scenario, run, 1) if round_s else write_record(scenario, run)
    return load_scenario(run.with_name("scenario.toml")), run


def ice_at(scenario: Scenario, t_s: float) -> np.ndarray:
    """Where the ice is in which each stake was planted, though a crew may have moved the stake."""
    ice = scenario.ice
    parted_m = ice.partings.shift_m(t_s, np.arange(len(ice.xy))) if ice.partings else 0.0
    return ice.xy + ice.flowed_m(t_s) + parted_m
