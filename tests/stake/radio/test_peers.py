"""Peers are stakes that can be ranged, and that span the ground."""

import cmath
from dataclasses import replace

import pytest

from icestake.stake.ports import TerrainSheet, address
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES
from icestake.stake.radio.spacing import CLEAR
from tests.stake.net import SHEET, Net, grid

PLACES = grid(6, 42.0)


def ranging_to_90_m(monkeypatch, net: Net) -> Net:
    """Frames carry 150 m."""
    ranged, places = net._range_m, net.places
    monkeypatch.setattr(net, "linked", lambda a, b: a != b and abs(places[a] - places[b]) <= 150)
    monkeypatch.setattr(net, "_range_m", lambda a, b: ranged(a, b) if abs(places[a] - places[b]) <= 90 else None)
    return net


@pytest.mark.parametrize("told_m", [150.0, 90.0])
def test_every_stake_that_can_be_ranged_is_a_peer_however_far_frames_carry(monkeypatch, told_m):
    sheet = replace(SHEET, radio=replace(SHEET.radio, range_m=told_m), ranging=replace(SHEET.ranging, range_m=90.0))
    net = ranging_to_90_m(monkeypatch, Net(PLACES, gps=("0,0", "0,5", "5,0", "5,5"), sheet=sheet)).run(30)
    for name, stake in net.stakes.items():
        near = {address(other) for other, place in PLACES.items() if 0 < abs(place - PLACES[name]) <= 90}
        assert {each for each, peer in stake.neighbours.peers.items() if peer.link} == near
        assert stake.anchors.frame._own_list.is_short and net.is_open(name)


def test_a_stake_whose_own_ranging_is_out_takes_nobody_to_be_beyond_reach(monkeypatch):
    net = Net(grid(), sheet=replace(SHEET, radio=replace(SHEET.radio, one_way_share=0.05)))
    ranged = net._range_m
    monkeypatch.setattr(net, "_range_m", lambda a, b: None if "1,1" in (a, b) else ranged(a, b))
    peers = net.run(40).stakes["1,1"].neighbours.peers.values()
    assert peers and not any(peer.is_beyond for peer in peers)
    monkeypatch.undo()
    assert net.run(40).is_open("1,1") and all(peer.link for peer in peers)


def test_a_peer_that_stops_answering_keeps_its_place_and_loses_its_say(monkeypatch):
    net = Net(grid(), sheet=replace(SHEET, terrain=TerrainSheet(max_speed_m_per_day=60.0))).run(20)
    ranged = net._range_m
    monkeypatch.setattr(net, "_range_m", lambda a, b: None if "1,1" in (a, b) else ranged(a, b))
    neighbours = net.run(100).stakes["1,2"].neighbours
    peer = neighbours.peers[address("1,1")]
    assert peer.link and neighbours.is_unwatched(peer)
    assert not any(net.run(1) and neighbours.table[peer.slot, MODES] for _ in range(12))


def test_the_stakes_around_a_wide_net_keep_each_other_and_are_kept_by_it():
    """No stake of this net has four others near, so it is nowhere packed."""
    names = sorted((f"net {n}" for n in range(3000)), key=address)
    places = dict(zip(names, grid(7, 28.0).values(), strict=False))
    around = {f"rim {n}": 84 + 84j + cmath.rect(135, cmath.tau * (n - 1) / 16) for n in range(3)}
    net = Net(places | around, gps=()).run(15)
    assert all(net.stakes[name].neighbours.spacing == CLEAR for name in around)
    beside = [name for name in places if net.linked(name, "rim 1") and net.stakes[name].neighbours.crowded]
    assert len(beside) >= 4 and all(address("rim 1") in net.stakes[name].neighbours.peers for name in beside)


def test_small_frames_carry_whole_messages_where_the_records_fit():
    sheet = replace(SHEET, radio=replace(SHEET.radio, max_frame_bytes=128, frame_overhead_bytes=21))
    net = Net(grid(3), gps=("0,0", "0,2", "2,0", "2,2"), sheet=sheet).run(15)
    payloads = [payload for outputs in net.outputs.values() for output in outputs for payload in output.payloads]
    forms = [payload[0] & 0x1F for payload in payloads]
    assert forms.count(wire.plain_format(0)[0]) > 100 and wire.plain_format(0)[0] | 1 not in forms
