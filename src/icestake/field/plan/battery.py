"""How long a planned survey's batteries would last, from a short trial of a sample of its stakes."""

import math
import tempfile
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from icestake.record.energy import read_drawn
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Survey, sites
from icestake.world.scenario import Scenario, load_scenario

# journal/planning/a-part-and-a-season.md compares such trials with longer runs.
SAMPLED, RECEIVERS = 48, 5
SETTLED_ROUNDS, TRIAL_ROUNDS = 150, 510
MARGIN = 1.15  # for what a calm trial lacks: storms, teams, and chores that come once a day
_AMPLE_WH = 1e6


class Endurance(NamedTuple):
    """Watt hours that each kind of stake would draw in the whole survey."""

    days: float
    battery_wh: float
    needed_wh: dict[str, float]

    @property
    def lasts(self) -> bool:
        return max(self.needed_wh.values()) <= self.battery_wh

    def text(self) -> str:
        verdict = "should last" if self.lasts else "would not all last"
        lines = [f"Batteries of {self.battery_wh:g} Wh {verdict} {self.days:g} days, by a trial of a few hours:"]
        for kind, wh in self.needed_wh.items():
            days = math.floor(self.days * self.battery_wh / wh)
            lines.append(f"  {kind:<26}{math.ceil(wh):>7,} Wh needed; flat after about {days:,} days")
        return "\n".join([*lines, "That leaves out a gateway's own uplink, and what the cold takes from a cell."])


def endurance(survey: Survey, simulate: Callable[[Scenario, Path], object]) -> Endurance:
    """The cold start is paid once, and the settled rounds after it for all the other days."""
    sample, round_s = _sample(survey), survey.settings["round_s"]
    early_wh, late_wh = (_drawn_wh(sample, rounds * round_s, simulate) for rounds in (SETTLED_ROUNDS, TRIAL_ROUNDS))
    rounds = max(survey.settings["duration_s"] / round_s - SETTLED_ROUNDS, 0)
    wh = MARGIN * (early_wh + (late_wh - early_wh) * rounds / (TRIAL_ROUNDS - SETTLED_ROUNDS))
    gps, gateway = sample.stakes.gps, sample.stakes.gateway
    plain = ~gps if gateway is None else ~gps & ~gateway
    needed = {"the median stake": np.median(wh[plain]), "the busiest stake": wh[plain].max()} if plain.any() else {}
    needed["GPS stakes and gateways"] = wh[~plain].max()
    days, battery_wh = survey.settings["duration_s"] / DAY_S, survey.settings["power"]["battery_wh"]
    return Endurance(days, battery_wh, {kind: float(each) for kind, each in needed.items()})


def _sample(survey: Survey) -> Survey:
    """The stakes round the fastest, which work hardest. One is a gateway if the plan has any."""
    stakes = survey.stakes
    from_middle_m = np.hypot(*(stakes.xy - stakes.xy.mean(axis=0)).T)
    first = np.lexsort([from_middle_m, -np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day)])[0]
    rows = np.sort(np.argsort(np.hypot(*(stakes.xy - stakes.xy[first]).T))[:SAMPLED])
    columns: dict[str, Any] = {name: each[rows] for name, each in vars(stakes).items() if isinstance(each, np.ndarray)}
    if len(rows) < len(stakes):
        chosen = sites.spread(stakes.xy[rows], RECEIVERS, np.random.default_rng(0))
        columns["gps"] = np.isin(np.arange(len(rows)), chosen)
        if stakes.gateway is not None:
            columns["gateway"] = np.isin(np.arange(len(rows)), sites.central(stakes.xy[rows], 1))
    groups = [stakes.groups[row] for row in rows]
    return replace(survey, stakes=replace(stakes, **columns, ids=[stakes.ids[row] for row in rows], groups=groups))


def _drawn_wh(sample: Survey, duration_s: float, simulate: Callable[[Scenario, Path], object]) -> np.ndarray:
    """With batteries that cannot go flat meanwhile."""
    settings = {"duration_s": duration_s, "power": {"battery_wh": _AMPLE_WH}, "survey": "trial"}
    with tempfile.TemporaryDirectory(prefix="icestake-") as name:
        scenario = load_scenario(replace(sample, settings=sample.settings | settings).write(name))
        simulate(scenario, out := Path(name) / "run")
        drawn = read_drawn(Record([out], scenario.stakes.ids), scenario)
    assert drawn
    return drawn.last.wh
