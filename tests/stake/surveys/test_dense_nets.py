"""A tight net of stakes must not fill every place among the peers of the stakes around it."""

import cmath
from dataclasses import replace

import pytest

from icestake.stake.ports import address
from icestake.stake.radio.spacing import CLEAR, HEMMED, PACKED, UNTOLD, Near, spacing_of
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.net import Net, grid, reach_m
from tests.stake.surveys.test_stake_in_the_sim import judged

GRID = grid(4, 50.0)
# Its addresses are all below the grid's, as those of a few in any large net are.
NAMES = sorted((f"net {i}" for i in range(2000)), key=address)[:20]
NET = {name: 70 + 80j + 3 * cmath.rect(1, 0.3) * complex(i % 5, i // 5) for i, name in enumerate(NAMES)}


@pytest.fixture(scope="module")
def net():
    return Net(GRID | NET).run(30)


def test_stakes_beside_a_tight_net_keep_their_other_neighbours(net):
    clear = [name for name, place in GRID.items() if min(abs(place - each) for each in NET.values()) > 30]
    assert len(clear) >= 12
    for name in GRID | NET:
        peers = net.stakes[name].neighbours.peers
        heard = [address(other) for other in clear if net.linked(name, other)]
        assert sum(each in peers for each in heard) >= min(len(heard), 11), name


@pytest.fixture(scope="module")
def open_by(net) -> dict[int, bool]:
    """Whether all stakes are open before a restart of them all, and so many rounds after it."""

    def are_all_open(rounds):
        net.run(rounds)
        assert all(net.is_open(name) for name in net.places if reach_m(net.estimate(name)) <= 5), "usable and covered"
        return all(map(net.is_open, net.places))

    before = are_all_open(0)
    for name in net.places:
        net.boot(name)
    return {0: before, 25: are_all_open(25), 30: are_all_open(5)}


def test_a_survey_with_a_tight_net_maps_and_comes_back_after_a_restart(open_by):
    progress("maps", open_by[0])
    progress("reopens in 30 rounds", open_by[30])


def test_both_ends_of_a_link_keep_its_readings_while_a_restarted_crowd_chooses_its_peers(net, open_by):
    """Otherwise they differ on its range, and push the whole mesh ahead of its tie points."""
    stakes = {address(name): stake.neighbours for name, stake in net.stakes.items()}
    ends = [
        (peer, stakes[other].peers[own])
        for own, neighbours in stakes.items()
        for other, peer in neighbours.peers.items()
        if own in stakes[other].peers
    ]
    assert len(ends) > 100 and all(one.readings[:1] == other.readings[:1] for one, other in ends)


def test_a_survey_with_a_tight_net_is_back_within_25_rounds(open_by):
    progress("reopens in 25 rounds", open_by[25])


@pytest.mark.parametrize(
    ("links", "peers", "crowded", "spacing"),
    [
        ([(0.1, UNTOLD)] * 4, 16, True, PACKED),
        ([(0.2, PACKED)] + [(0.6, PACKED)] * 15, 16, True, HEMMED),
        ([(0.4, PACKED)] * 16, 16, True, CLEAR),
        ([(0.4, PACKED)] * 6, 16, True, UNTOLD),
        ([(0.9, PACKED)] * 3, 16, True, UNTOLD),
        ([(0.1, UNTOLD)] + [(0.6, CLEAR)] * 7, 8, False, CLEAR),
        ([], 0, False, UNTOLD),
    ],
)
def test_a_stake_claims_to_stand_clear_only_if_enough_ranges_show_it(links, peers, crowded, spacing):
    assert spacing_of([Near(*link) for link in links], peers, crowded) == spacing


def test_gps_stakes_that_have_all_their_baselines_see_no_neck_in_a_crowd(tmp_path):
    plain = survey(Layout(100, 6, 2), 60)
    middle = plain.stakes.xy.mean(axis=0)
    x, y = (middle + 0.18 * (plain.stakes.xy - middle)).T
    path = replace(plain, stakes=replace(plain.stakes, x=x, y=y)).write(tmp_path)
    report = judged(load_scenario(path), tmp_path / "run")
    assert report.holds and report.scores.usable[-1].mean() > 0.9
