"""Surveys whose regions are known to miss. Each rests on its draw, so none of the marks is strict."""

import os
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from benchmarks.defences.common import Outcome
from benchmarks.defences.liar import make_liar
from benchmarks.defences.ridge import DISTINCT_M, parts_of
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.stake import Stake
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.scenario import load_scenario
from tests.stake.test_stake_in_the_sim import judged

CASES = Path(__file__).parents[1] / "cases"
LONG = pytest.mark.skipif("ICESTAKE_LONG_TESTS" not in os.environ, reason="takes half an hour: set ICESTAKE_LONG_TESTS")


def missed(case: str, reason: str, *marks: pytest.MarkDecorator):
    return pytest.param(case, marks=[pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False), *marks])


@pytest.mark.parametrize(
    "case",
    [
        missed("twisted-rows", "two rows 4 m apart can be outside their first regions"),
        missed("traverses-five-days", "a narrow traverse bends sideways by more than its regions allow", LONG),
    ],
)
def test_the_regions_are_honest(tmp_path, case):
    report = judged(load_scenario(CASES / case / "scenario.toml"), tmp_path)
    assert report.to_json()["promises"]["honest"]["holds"], report.text()


@pytest.mark.xfail(reason="two liars that feign GPS choose a mirror's side", raises=AssertionError, strict=False)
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
