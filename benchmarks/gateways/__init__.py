"""What reaches the office, how soon, and at what cost. These are its grounds."""

from dataclasses import replace

import numpy as np

from icestake.stake.ports import DAY_S
from icestake.world.builtin import Layout, sites, survey
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY, SPEED_UP, Survey, storm_fault


def batteries(seed: int, stakes: int = 2000) -> Survey:
    """Eight hours on slow ice, with batteries and collisions. In the third to fifth 5% die, and then comes a storm."""
    layout = Layout(stakes, max(stakes // 300, 6), seed, speed_m_per_day=1.9, storm=stakes // 8)
    calm, rng = survey(layout, 480, radio={"collisions": True}, power={}), np.random.default_rng(seed)
    plain = np.setdiff1d(np.flatnonzero(~calm.stakes.gps), sites.central(calm.stakes.xy, 1))
    deaths = [
        {"kind": "crash", "start_s": round(rng.uniform(2, 5) * 3600), "select": {"ids": [calm.stakes.ids[row]]}}
        for row in rng.choice(plain, stakes // 20, replace=False)
    ]
    return Survey(calm.stakes, calm.settings | {"fault": [*deaths, storm_fault("silence", 360, 120)]})


def catchment(seed: int) -> Survey:
    """A tenth of `frostmark`: one gateway's share."""
    layout = Layout(2000, 6, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(150,), storm=400)
    return survey(layout, 480, terrain=FAST_BOUND, fault=[storm_fault("silence", 120, 240)])


def crevassed(seed: int) -> Survey:
    """Four days on slow ice, with a crevasse and half a day of storm."""
    layout = Layout(200, 5, seed, speed_m_per_day=1.9, crevasse_m_per_day=0.1, storm=40)
    return survey(layout, 4 * 1440, fault=[storm_fault("silence", 2000, 720)])


def week(seed: int) -> Survey:
    """Half of `season-small`, as one of its two gateways has it: deaths, a storm on day 3 and a surge from day 5."""
    layout = Layout(500, 6, seed, speed_m_per_day=1.9, crevasse_m_per_day=0.1, clusters=(60,), storm=100)
    calm = survey(layout, 7 * 1440)
    doomed = np.random.default_rng(seed).choice(calm.stakes.ids, (7, 2), replace=False).tolist()
    faults = [
        {"kind": "crash", "start_s": (day + 0.25) * DAY_S, "select": {"ids": ids}} for day, ids in enumerate(doomed)
    ]
    surge = {"kind": "surge", "start_s": 5 * DAY_S, "duration_s": DAY_S, "factor": SPEED_UP, "select": {"all": True}}
    return Survey(calm.stakes, calm.settings | {"fault": [*faults, storm_fault("silence", 5040, 720), surge]})


def with_gateways(plain: Survey, count: int) -> Survey:
    stakes = plain.stakes
    return replace(plain, stakes=replace(stakes, gateway=np.isin(range(len(stakes)), sites.central(stakes.xy, count))))
