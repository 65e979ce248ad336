"""No one peer's claim decides the side of a mirror, even before landmarks, poses or peers with two modes arrive."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.defences.common import Outcome
from benchmarks.defences.liar import make_liar
from benchmarks.defences.ridge import DISTINCT_M, parts_of
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.claims import rest_on_one
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.scenario import load_scenario

RADIO_M = 90.0
NECK = [0j, 20 + 1j, 40 - 1j, 60 + 0j]
SQUARE = [0j, 50 + 0j, 50j, 50 + 50j]


@pytest.mark.parametrize(
    ("claims", "fixes", "expected"),
    [
        ([50j], [0j], True),
        ([50j], [0j, 60 + 0j], True),
        ([*NECK, 50j], [], True),
        (SQUARE[:3], [], True),
        (NECK, [], False),
        ([*NECK, 50j, 40 + 50j], [], False),
        (SQUARE, [], False),
        (SQUARE[:1], SQUARE[1:], False),
        ([], SQUARE[:2], False),
    ],
)
def test_a_side_rests_on_one_claim_if_the_rest_are_in_line(claims, fixes, expected):
    assert rest_on_one(claims, fixes, RADIO_M) == expected


@pytest.mark.parametrize("seed", [8002, 9007, 9009])
def test_a_liar_beside_the_axis_costs_no_stake_a_side_in_the_first_rounds(tmp_path, seed):
    """There it is heard together with the strip's GPS stake, or with the neck, before anything shows the mirror."""
    whole, plan = load_scenario("ridge-small", seed), BUILT_IN["ridge-small"](seed)
    places, images, lies = whole.stakes.xy @ (1, 1j), {}, {}
    for part in parts_of(whole):
        mirrored = part.images(places)
        distinct = [row for row in part.members if abs(mirrored[row] - places[row]) >= DISTINCT_M]
        liar = distinct[np.abs(places[distinct, None] - places[part.axis]).min(axis=1).argmin()]
        lies[whole.stakes.ids[liar]] = complex(mirrored[liar])
        images |= {row: mirrored[row] for row in distinct if row != liar}

    def make_stake(config, disk, now_s):
        stake = Stake(config, disk, now_s)
        if config.id in lies:
            make_liar(stake, lies[config.id])
        return stake

    scenario = load_scenario(replace(plan, settings=plan.settings | {"duration_s": 14 * whole.round_s}).write(tmp_path))
    run_sim(scenario, tmp_path / "run", 1, frozenset(), make_stake)
    outcome, rows = Outcome(scenario, check_runs(tmp_path / "run", central=False), []), np.array(sorted(images))
    assert outcome.promises().met, outcome.report.text()
    for t_s, now in outcome.published(rows):
        for side in (places[rows], np.array([images[row] for row in rows])):
            assert now.covers(side.real, side.imag).all(), t_s
