"""Stakes that claim the wrong side of a mirror."""

from dataclasses import replace

import numpy as np

from benchmarks.defences.common import Outcome
from benchmarks.defences.liar import make_liar
from benchmarks.defences.ridge import DISTINCT_M, parts_of
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.stake import Stake
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.scenario import load_scenario


def test_two_liars_that_feign_gps_cost_no_stake_its_true_side(tmp_path):
    whole, plan = load_scenario("ridge-small", 8002), BUILT_IN["ridge-small"](8002)
    places, lies, honest = whole.stakes.xy @ (1, 1j), {}, []
    for part in parts_of(whole):
        images = part.images(places)
        distinct = [row for row in part.members if abs(images[row] - places[row]) >= DISTINCT_M]
        distinct.sort(key=lambda row, part=part: abs(places[row] - places[part.liar]))
        lies |= {whole.stakes.ids[row]: complex(images[row]) for row in distinct[:2]}
        honest += distinct[2:]

    def make_stake(config, disk, now_s):
        stake = Stake(config, disk, now_s)
        if config.id in lies:
            make_liar(stake, lies[config.id])
            stake.life._framer.has_gps = True
        return stake

    scenario = load_scenario(replace(plan, settings=plan.settings | {"duration_s": 25 * whole.round_s}).write(tmp_path))
    run_sim(scenario, tmp_path / "run", 1, frozenset(), make_stake)
    outcome, rows = Outcome(scenario, check_runs(tmp_path / "run", central=False), []), np.array(sorted(honest))
    for t_s, now in outcome.published(rows):
        assert now.covers(places[rows].real, places[rows].imag).all(), t_s
