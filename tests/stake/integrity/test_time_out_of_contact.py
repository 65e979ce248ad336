"""A pause or a silence does not make a stake forget the peers by which it would notice a move or a gap."""

import numpy as np
import pytest

from icestake.stake.ports import address
from tests.draws import progress
from tests.stake.integrity.test_displacement import moved_alarms
from tests.stake.net import Net, grid, reach_m
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

ALL = {"all": True}


def carried_to_one_link(silent_rounds: int, unranged_rounds: int = 0) -> Net:
    """Stake "1,1" is replanted beyond the far corner."""
    net = Net(grid(5), gps=("0,0", "0,4", "4,0", "3,3")).run(40)
    net.silenced = {"1,1"}
    net.run(silent_rounds).silenced = set()
    net.places["1,1"] = net.places["4,4"] + 55 + 55j
    assert [name for name in net.places if net.linked("1,1", name)] == ["4,4"]
    ranges_m = net._range_m
    net._range_m = lambda a, b: None if "1,1" in (a, b) else ranges_m(a, b)
    net.run(unranged_rounds)._range_m = ranges_m
    return net


@pytest.mark.parametrize("silent_rounds", [15, 45])
def test_a_stake_that_is_replanted_on_one_link_after_a_silence_gives_up_its_place(silent_rounds):
    net = carried_to_one_link(silent_rounds).run(20)
    assert all(net.run(1).covered("1,1") for _ in range(40))
    assert moved_alarms(net) <= {"1,1"} and all(map(net.covered, net.places))


def test_a_place_that_its_only_live_link_contradicts_is_not_published():
    """The link is first ranged so late that no old peer has a vote."""
    net = carried_to_one_link(45, unranged_rounds=50)
    peer = net.stakes["1,1"].neighbours.peers[address("4,4")]
    assert any(net.run(1) and peer.link for _ in range(40))
    net.run(11)
    assert all(net.run(1).covered("1,1") for _ in range(60))
    assert reach_m(net.estimate("1,1")) < 500


@pytest.mark.parametrize(("rounds", "is_everyone"), [(45, False), (100, True)])
def test_a_group_that_is_carried_off_during_a_pause_closes(tmp_path, rounds, is_everyone):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, among=lambda z: z.real > -60)
    group, back = plot.select(plot.places.real < -60), 30 + rounds
    faults = [
        plot.fault("pause", 30, rounds, ALL if is_everyone else group),
        plot.fault("move", back - 1, 0, group, by_m=[-300, 0]),
    ]
    scores = judged(plot.scenario(tmp_path, back + 50, fault=faults), tmp_path / "run").scores
    assert scores.covered[back + 29 :].all()


@pytest.mark.parametrize(("kind", "rounds"), [("pause", 5), ("pause", 15), ("pause", 45), ("silence", 45)])
def test_links_that_tear_meanwhile_are_cut_within_30_rounds(tmp_path, kind, rounds):
    plot, back = Plot(6, 3, lambda z: 0.5 + 0 * z, receivers=6), 35 + rounds
    east = plot.select(plot.places.real > 0)
    faults = [plot.fault(kind, 35, rounds, ALL), plot.fault("partition", back - 1, None, east)]
    report = judged(plot.scenario(tmp_path, back + 30, fault=faults), tmp_path / "run")
    cuts = [row for row in report.run.record.table("alarms").to_pylist() if row["kind"] == "cut"]
    assert cuts and all((row["stake"] in east["ids"]) != (row["about"] in east["ids"]) for row in cuts)


def replanted_at_the_edges(folder, seed, silent_rounds, kind="silence", **settings):
    """Three stakes go from the inside to beyond three edges. Returns the scores from their 30 rounds of grace on."""
    plot, rng = Plot(6, 6, lambda z: 0.5 + 0 * z, receivers=6, seed=seed), np.random.default_rng(seed)
    is_free = ~plot.gps & (abs(plot.places.real) < 100) & (abs(plot.places.imag) < 100)
    faults, back = [], 35 + silent_rounds
    for way in -1, 1j, 1:
        along_m = (plot.places / way).real
        edge, stake = rng.choice(np.flatnonzero(along_m > 100)), rng.choice(np.flatnonzero(is_free & (along_m < 0)))
        by, is_free[stake] = plot.places[edge] + way * rng.uniform(68, 84) - plot.places[stake], False
        if silent_rounds:
            faults.append(plot.fault(kind, 35, silent_rounds, plot.select([stake])))
        faults.append(plot.fault("move", back - 1, 0, plot.select([stake]), by_m=[by.real, by.imag]))
    scenario = plot.scenario(folder, back + 60, fault=faults, radio={"outage_share": 0}, **settings)
    scores = judged(scenario, folder / "run").scores
    return scores.covered[back + 30 :], scores.usable[back + 30 :]


def test_stakes_on_batteries_notice_too_though_their_new_links_come_late(tmp_path):
    covered, _ = replanted_at_the_edges(tmp_path, 12, 45, power={"battery_wh": 100})
    assert covered.all()


def test_old_peers_vote_though_the_new_link_comes_with_the_very_first_frame(tmp_path):
    covered, _ = replanted_at_the_edges(tmp_path, 34, 45, "pause")
    assert covered.all()


def test_the_old_range_list_of_a_stake_that_has_one_link_left_does_not_close_the_survey(tmp_path):
    _, usable = replanted_at_the_edges(tmp_path, 5, 0)
    progress("stays usable", usable[-1].mean() > 0.7, usable[-1].mean())
