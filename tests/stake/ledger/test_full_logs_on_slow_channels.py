"""Five stakes on a slow channel whose frames collide have nearly full logs, and three of them lose their disks."""

from itertools import combinations, count

import numpy as np
import pytest

from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.stake.ports import Reading, address
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario
from icestake.world.tables import Stakes

FILLED_S, PLANTED_S, DOWN_S = 67 * 60, 70 * 60, 90


def missing_after_50_rounds(folder, seed, later):
    """`later` more stakes are planted among them, 40 rounds before the loss."""
    rng, ids = np.random.default_rng(seed), [f"{seed}-{row}" for row in range(5 + later)]
    rows, zero, wiped_s = np.arange(len(ids)), np.zeros(len(ids)), PLANTED_S + (40 if later else 3) * 60 + 7
    places = 40 * np.sqrt(rng.random(len(ids))) * np.exp(2j * np.pi * rng.random(len(ids)))
    table = Stakes(ids, places.real, places.imag, zero, rows < 3, zero, zero, (rows >= 5) * PLANTED_S, [()] * len(ids))
    wipe = {"kind": "crash", "start_s": wiped_s, "duration_s": DOWN_S, "disk": "empty", "select": {"ids": ids[:5:2]}}
    radio = {"collisions": True, "bandwidth_bps": 250, "outage_share": 0}
    settings = {"seed": seed, "radio": radio, "fault": [wipe], "duration_s": wiped_s + DOWN_S + 50 * 60}
    stakes, disks, owed = {}, {}, set()

    def fill_logs():
        for age in count(1):
            if max(stake.life.ledger.load.fill for stake in stakes.values()) >= 0.9:
                return
            for a, b in combinations(range(5), 2):
                range_m = round(float(abs(places[a] - places[b]) + rng.normal(0, 0.2)), 2)
                reading = Reading(address(ids[a]), address(ids[b]), -age * 7000.0 - int(rng.integers(3000)), range_m)
                assert stakes[ids[a]].restore([reading]) and stakes[ids[b]].restore([reading])
                owed.update((ids[end], reading) for end in (a, b) if a % 2 or b % 2)

    class Filled(Stake):
        def __init__(self, config, disk, now_s):
            super().__init__(config, disk, now_s)
            stakes[config.id], disks[config.id] = self, disk

        def listen(self, now_s, *heard):
            if now_s > FILLED_S and not owed:
                fill_logs()
            return super().listen(now_s, *heard)

    run_sim(load_scenario(Survey(table, settings).write(folder)), folder / "run", 1, make_stake=Filled)
    assert len(owed) > 200
    return len(owed - {(name, reading) for name, disk in disks.items() for reading in disk})


@pytest.mark.parametrize("seed", [1, 16, 19, 34, 56])
def test_stakes_that_wake_together_take_turns(tmp_path, seed):
    """These are the first seeds on which three of the five wake in the same eighth of a round."""
    assert missing_after_50_rounds(tmp_path, seed, later=0) == 0


@pytest.mark.parametrize("seed", range(1, 8))
def test_a_crowd_that_is_planted_later_leaves_them_the_air(tmp_path, seed):
    assert missing_after_50_rounds(tmp_path, seed, later=31) == 0
