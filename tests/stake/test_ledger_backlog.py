"""Submissions that wait must not keep a stake from its other duties."""

import random

import pytest

from icestake.stake.disk import ALL_TIME_S
from icestake.stake.ports import address
from tests.stake.net import ROUND_S, Net, grid

BUSY, SILENT, HEALTHY = "2,2", "2,3", "2,1"


def submit(net: Net, key: str, peer: str) -> bool:
    return net.stakes[BUSY].submit(net.rounds * ROUND_S, key.zfill(36), address(peer), 42.0)


def backlogged(count: int) -> Net:
    rng, net = random.Random(count), Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4"))
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.2]
    net.run(15).silenced.add(SILENT)
    net.run(5)
    assert not any([submit(net, str(key), SILENT) for key in range(count)])
    return net.run(40)


@pytest.mark.parametrize("count", [20, 100])
def test_lost_disks_are_refilled_in_time(count):
    net = backlogged(count)

    def held(name, peer=BUSY):
        return set(net.disks[name].link(address(peer), *ALL_TIME_S))

    owed = {name: held(name) & held(BUSY, name) for name in net.places if net.linked(BUSY, name)}
    for name in owed:
        net.boot(name, wiped=True)
    net.run(25)
    assert any(owed.values()) and all(readings <= held(name) for name, readings in owed.items())


def test_a_healthy_peer_is_served_and_the_backlog_goes_once_its_peer_is_back():
    net = backlogged(10)
    assert any(submit(net.run(1), "new", HEALTHY) for _ in range(8))
    net.silenced.clear()
    net.run(30)
    assert all(submit(net, str(key), SILENT) for key in range(10))


def test_submissions_for_many_healthy_peers_do_not_hold_up_a_refill():
    net = backlogged(0)
    peers = [name for name in net.places if net.linked(BUSY, name) and name not in (SILENT, HEALTHY)]
    for key in range(240):
        submit(net, str(key), peers[key % len(peers)])
    owed = set(net.run(12).disks[BUSY].link(address(HEALTHY), *ALL_TIME_S))
    owed &= set(net.disks[HEALTHY].link(address(BUSY), *ALL_TIME_S))
    net.boot(HEALTHY, wiped=True)
    assert owed and owed <= set(net.run(30).disks[HEALTHY].link(address(BUSY), *ALL_TIME_S))
