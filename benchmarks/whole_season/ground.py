"""A season small enough to run whole: a disc of `season`'s valley, on batteries and with collisions."""

from dataclasses import replace
from datetime import UTC, datetime

import numpy as np

from benchmarks.wakes import HARDWARE
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Layout, Survey, sites, survey
from icestake.world.builtin.scenarios import weathered

_GROWTHS = (0.02, 0.2, 1.0), (0.05, 0.4, 1.0)  # as in `scenarios.CREVASSES`
_LONGEST_M, _STAKES_A_CREVASSE, _VALLEY = 150, 30, 20_000


def disc(seed: int, count: int, days: int, round_s: float) -> Survey:
    """Its deaths are spread over the whole season, and its team comes for the last six hours."""
    full, rng = survey(Layout(_VALLEY, 60, seed, speed_m_per_day=1.9, sinks=True), 1), np.random.default_rng(seed)
    stakes = full.stakes
    radius_m = Layout.spacing_m * np.sqrt(count / np.pi)
    around = sites.neighbour_counts(stakes.xy, stakes.xy, radius_m)
    middle = stakes.xy[rng.choice(np.flatnonzero(around >= np.median(around)))]
    kept = np.sort(np.argsort(np.hypot(*(stakes.xy - middle).T))[:count])
    cut = {name: each[kept] for name, each in vars(stakes).items() if isinstance(each, np.ndarray)}
    cut["gps"] = np.isin(range(count), sites.place_gps(stakes.xy[kept], min(count // 4, 5), "spread", rng))
    stakes = replace(stakes, **cut, ids=[stakes.ids[row] for row in kept], groups=[("body",)] * count)
    keys = {"round_s": round_s, "duration_s": days * DAY_S, "start": datetime(2027, 6, 1, tzinfo=UTC)}
    keys |= HARDWARE | {"terrain": {"max_speed_m_per_day": 3.0, "altimeter": "live"}}
    kinds = [(min(_LONGEST_M, radius_m), *growth) for growth in _GROWTHS[: max(count // _STAKES_A_CREVASSE, 1)]]
    season = weathered(Survey(stakes, full.settings | keys), days, kinds)
    faults = season.settings["fault"] = [each for each in season.settings["fault"] if each["select"].get("ids", True)]
    deaths = [each for each in faults if each["kind"] == "crash"]
    for number, death in enumerate(deaths):
        death["start_s"] = (int((number + 0.5) * days / len(deaths)) + 0.25) * DAY_S
    season.settings["handheld"][0]["at_s"] = (days - 0.25) * DAY_S
    return season
