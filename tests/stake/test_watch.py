"""In a long survey, links that do not change stop adding readings, and those that change are still followed."""

import random
from dataclasses import replace

import pytest

from icestake.stake.ports import TerrainSheet, address
from tests.stake.net import SHEET, Net, grid

HURRIED = replace(SHEET, terrain=TerrainSheet(max_speed_m_per_day=150.0))  # six rounds stand for five hours
PERIOD_ROUNDS, MIDDLE = 6, "1,1"


def aged(rounds: int) -> Net:
    net, rng = Net(grid(3), gps=("0,0", "0,2", "2,0"), sheet=HURRIED), random.Random(rounds)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    return net.run(rounds)


def ranges_m(net: Net) -> dict[int, float]:
    return {peer.address: peer.link.slant_m for peer in net.stakes[MIDDLE].neighbours.peers.values()}


def test_after_300_periods_all_of_a_stakes_neighbours_are_refilled_within_50_rounds():
    net = aged(300 * PERIOD_ROUNDS)
    owed = {name: {each for each in disk if address(MIDDLE) in each[:2]} for name, disk in net.disks.items()}
    for name in net.places.keys() - {MIDDLE}:
        net.boot(name, wiped=True)
    net.run(50)
    assert all(readings and readings <= set(net.disks[name]) for name, readings in owed.items())


@pytest.mark.parametrize(("step_m", "steps", "periods"), [(0.05, 40, 10), (3.0, 1, 4)], ids=["creep", "jump"])
def test_a_watched_link_follows_the_ice(step_m, steps, periods):
    net = aged(80 * PERIOD_ROUNDS)
    before_m, start = ranges_m(net), net.places[MIDDLE]
    assert len(list(net.run(10 * PERIOD_ROUNDS).disks[MIDDLE])) < 8 * 45
    for _ in range(steps):
        net.places[MIDDLE] += step_m
        net.run(PERIOD_ROUNDS)
    after_m = ranges_m(net.run(periods * PERIOD_ROUNDS))
    for name in net.places.keys() - {MIDDLE}:
        change_m = abs(net.places[MIDDLE] - net.places[name]) - abs(start - net.places[name])
        assert after_m[address(name)] - before_m[address(name)] == pytest.approx(change_m, abs=0.6)


def test_no_result_that_is_thrown_away_reaches_a_link():
    net = aged(100 * PERIOD_ROUNDS)
    peers = [peer for stake in net.stakes.values() for peer in stake.neighbours.peers.values()]
    used = {reading for peer in peers for reading in peer.readings}
    assert max(peer.asked_s - peer.link.t_s for peer in peers) > 30 * PERIOD_ROUNDS * 60
    acks = (ack for outputs in net.run(30).outputs.values() for output in outputs for ack in output.acks)
    assert used <= {(ack.t_s, ack.range_m) for ack in acks}
