"""In a crowd that its backbone could not refill, listeners take fewer readings, and no reading is lost."""

import cmath
from collections import Counter
from dataclasses import replace

import pytest

from icestake.stake.ports import TerrainSheet, address
from icestake.stake.radio.neighbours import MAX_PEERS, MUTUAL
from icestake.stake.schedule.ration import LEAST_LINKS
from tests.stake.net import SHEET, Net, grid

PLACES = grid(9, 6.0)  # all in earshot
BY_ADDRESS = sorted(PLACES, key=address)
BACKBONE, LISTENERS = BY_ADDRESS[:16], BY_ADDRESS[16:]
SCARCE = replace(SHEET, radio=replace(SHEET.radio, budget_bytes_per_hour=2000))
SMALL_FRAMES = replace(SHEET, radio=replace(SHEET.radio, max_frame_bytes=64))


def held(net: Net, name: str) -> set:
    """Of its own links."""
    return {each for each in net.disks[name] if address(name) in each[:2]}


@pytest.mark.parametrize("rounds", [60, 75])
def test_listeners_spread_a_few_links_over_the_backbone(rounds):
    net = Net(PLACES, gps=BACKBONE[:3], sheet=SCARCE).run(rounds)
    links = {name: set(net.disks[name].peers()) & set(map(address, BACKBONE)) for name in LISTENERS}
    assert min(map(len, links.values())) >= LEAST_LINKS
    assert sum(map(len, links.values())) < 10 * len(LISTENERS)
    loads = Counter(peer for peers in links.values() for peer in peers)
    assert len(loads) == len(BACKBONE) and min(loads.values()) >= len(LISTENERS) // 4


@pytest.mark.parametrize("sheet", [SCARCE, SMALL_FRAMES])
@pytest.mark.parametrize("wiped", [LISTENERS, BACKBONE])
def test_one_side_of_a_crowd_refills_the_other_within_50_rounds(sheet, wiped):
    net = Net(PLACES, gps=BACKBONE[:3], sheet=sheet).run(25)
    acks = {ack for outputs in net.outputs.values() for output in outputs for ack in output.acks}
    kept = acks & set().union(*(held(net, name) for name in PLACES if name not in wiped))
    owed = {name: held(net, name) & kept for name in wiped}
    for name in wiped:
        net.boot(name, wiped=True)
    net.run(50)
    assert all(readings and readings <= held(net, name) for name, readings in owed.items())


@pytest.mark.parametrize("rivals", [0, 14])
def test_a_listener_with_few_links_is_not_taken_to_hear_only_those(monkeypatch, rivals):
    """Its peer would take their one-way link for a mutual one, and its missing links for long distances."""
    # The places that a crowd spares for stakes that stand clear of it are none, or so few that the rivals take them.
    monkeypatch.setattr("icestake.stake.radio.neighbours.CROWD_PEERS", MAX_PEERS // 2 if rivals else MAX_PEERS)
    *ring, outside = sorted((f"rim {n}" for n in range(rivals + 1)), key=address) if rivals else ["outside"]
    places = {name: 34 + 24j + cmath.rect(66, cmath.tau * (n + 0.5) / rivals) for n, name in enumerate(ring)}
    net = Net(PLACES | places | {outside: 130 + 24j}, gps=BACKBONE[:3], sheet=SCARCE).run(60)
    neighbours = net.stakes[outside].neighbours
    deaf = [name for name in LISTENERS if address(name) in neighbours.peers]
    deaf = [name for name in deaf if address(outside) not in net.stakes[name].neighbours.peers]
    assert len(deaf) >= 5
    assert not any(neighbours.table[neighbours.peers[address(name)].slot, MUTUAL] for name in deaf)


def test_with_the_usual_places_listeners_keep_a_stake_that_stands_clear_of_them():
    """So none of its links to them is one-way."""
    net = Net(PLACES | {"outside": 130 + 24j}, gps=BACKBONE[:3], sheet=SCARCE).run(60)
    heard = [name for name in LISTENERS if address(name) in net.stakes["outside"].neighbours.peers]
    assert len(heard) >= 5 and all(address("outside") in net.stakes[name].neighbours.peers for name in heard)


def test_a_listener_reads_few_links_again_until_one_has_changed():
    sheet = replace(SMALL_FRAMES, terrain=TerrainSheet(max_speed_m_per_day=25.0))  # a period of 35 rounds
    sheet = replace(sheet, radio=replace(sheet.radio, budget_bytes_per_hour=5000))
    net, moved = Net(PLACES, gps=BACKBONE[:3], sheet=sheet).run(20), LISTENERS[-1]
    before = {name: len(held(net, name)) for name in LISTENERS}
    net.places[moved] += 3.0
    net.run(70)
    assert sum(len(held(net, name)) - count for name, count in before.items()) < 6 * len(LISTENERS)
    places = {address(name): place for name, place in net.places.items()}
    peers = [peer for peer in net.stakes[moved].neighbours.peers.values() if peer.link]
    changes_m = [
        abs(places[peer.address] - PLACES[moved] - 3) - abs(places[peer.address] - PLACES[moved]) for peer in peers
    ]
    changed = [peer for peer, change_m in zip(peers, changes_m, strict=True) if abs(change_m) > 1.0]
    assert len(changed) >= LEAST_LINKS and all(peer.link.t_s > 20 * 60 for peer in changed)
