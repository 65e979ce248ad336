"""Patches and baselines of real stakes on the bench, against the true places."""

import itertools
import math
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.path_lengths import PX, PY, ROAD
from icestake.stake.gnss.beacons import beacon_tag
from icestake.stake.ports import Reading, address
from icestake.stake.radio.neighbours import FLAGS, HIDDEN, LINKS, Neighbours, tag_of
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.range_list import MARK_BITS
from tests.stake.net import BOX, MODEL, ROUND_S, SHEET, Net, grid


def twin_of(name: str) -> str:
    return next(f"t{n}" for n in range(10**6) if tag_of(address(f"t{n}")) == tag_of(address(name)))


def with_twin(places: dict[str, complex], renamed: str, like: str) -> dict[str, complex]:
    return {twin_of(like) if name == renamed else name: place for name, place in places.items()}


def baseline_length_m(net: Net, name: str, gps: str) -> float | None:
    anchors = net.stakes[name].anchors
    baseline = anchors.baselines.own[anchors.beacons.held[beacon_tag(address(gps))].slot]
    return (
        abs(complex(baseline[PX], baseline[PY]) - anchors.frame.patch.points[0]) if baseline[ROAD] < math.inf else None
    )


def test_two_stakes_with_one_tag_do_not_fold_the_patch_between_them():
    """The twins are equally far from two stakes, so as one point they fit every range with one side folded over."""
    places = {"west": -52 + 0j, twin_of("west"): 52 + 0j, "north": 30j, "south": -25j}
    places |= {"nw": -50 + 50j, "sw": -60 - 40j, "ne": 65 + 45j, "se": 55 - 55j}
    net = Net(places, gps=()).run(12)
    where = {tag_of(address(name)): place for name, place in places.items()}
    patches = {name: stake.anchors.frame.patch for name, stake in net.stakes.items() if stake.anchors.frame.patch}
    assert {"west", twin_of("west")} <= patches.keys()
    for name, (tags, points, _) in patches.items():
        true = np.array([places[name], *(where[tag] for tag in tags[1:].tolist())])
        assert np.abs(points[:, None] - points) == pytest.approx(np.abs(true[:, None] - true), abs=4.0)


def twins_by(bits: int) -> tuple[str, str]:
    """Two names whose addresses agree in these bits."""
    seen = {}
    for name in map("t{}".format, itertools.count()):
        if (first := seen.setdefault(address(name) & bits, name)) != name:
            return first, name


WHOLE_MARK, LARGE_BOX = 0xFFFFFF | MARK_BITS << 24, (-1000.0, -1000.0, 4000.0, 4000.0)


@pytest.mark.parametrize(
    ("bits", "box"),
    [
        *((bits, BOX) for bits in (0xFFFF, 0xC001FFFF, 0xFFFFFF, WHOLE_MARK)),
        (WHOLE_MARK, LARGE_BOX),
    ],
    ids=["16 bits", "19 bits", "24 bits", "27 bits", "27 bits in a large survey"],
)
def test_two_stakes_with_one_tag_and_no_peer_in_common_are_not_taken_for_one(monkeypatch, bits, box):
    monkeypatch.setattr("tests.stake.net.BOX", box)
    places = {f"{column},{row}": complex(42 * column, 40 * row + column) for column in range(6) for row in range(3)}
    first, twin = twins_by(bits)
    places[first], places[twin] = places.pop("0,1"), places.pop("5,1")
    frame = Net(places, gps=()).run(12).stakes["2,1"].anchors.frame
    links = np.frombuffer(frame.joined_lists(), np.uint16).reshape(-1, 2)
    ranges = links[links[:, 0] == tag_of(address(twin)), 1]
    assert len(ranges) > 4 and np.count_nonzero(ranges) == 1  # the head of the list of the one that is a peer
    assert len(frame.patch.tags) > 10


def test_a_stake_with_the_tag_of_a_gps_stake_does_not_take_itself_for_it():
    net = Net(with_twin(grid(), "1,1", "0,0")).run(15)
    true_m = abs(grid()["1,1"] - grid()["0,0"])
    assert baseline_length_m(net, twin_of("0,0"), "0,0") == pytest.approx(true_m, abs=3.0)


def test_a_patch_in_a_crowd_is_kept_when_a_peer_swaps_a_link_but_not_when_a_range_changes():
    net = Net(grid(5, 12.0)).run(15)
    *_, stake = by_address = sorted(net.stakes.values(), key=lambda each: each.address)
    frame, peer = stake.anchors.frame, stake.neighbours.peers[by_address[0].address]
    theirs = by_address[0].neighbours
    ranges = theirs.range_list(15 * ROUND_S)

    def rebuilds(changed: dict[int, float]) -> bool:
        stake.neighbours.round += 10
        frame.take_lists(peer, theirs.pack_list(changed).pack())
        frame.update(now_s := stake.neighbours.round * ROUND_S, 1e9)
        return frame.built_s == now_s

    rebuilds(ranges)
    ranges[12345] = ranges.popitem()[1]
    assert not rebuilds(ranges)
    assert rebuilds(ranges | {12345: ranges[12345] + 2.0})


def test_a_baseline_whose_source_is_gone_does_not_circle_for_ever(monkeypatch):
    """The GPS stake is left on one link, so no patch holds it. Stakes could still take baselines from each other."""
    monkeypatch.setattr("icestake.stake.bootstrap.baselines.HOST_RANGES", 0.0)  # or its peer would be a new source
    net = Net(grid(5)).run(15)
    others = [name for name in net.places if name != "0,0"]
    assert all(baseline_length_m(net, name, "0,0") for name in others)
    for name in [name for name in others if net.linked(name, "0,0")] + ["0,0"]:
        net.boot(name, wiped=True)
    net.only["0,0"] = {"0,1"}
    net.run(60)
    assert not any(baseline_length_m(net, name, "0,0") for name in others)


def test_the_baselines_of_a_gps_stake_that_is_cut_off_die_out_though_outposts_are_hosted():
    net = Net(grid(5)).run(15)
    others = [name for name in net.places if name != "0,0"]
    assert all(baseline_length_m(net, name, "0,0") for name in others)
    for name in [name for name in others if net.linked(name, "0,0")]:
        net.boot(name, wiped=True)
    net.silenced.add("0,0")
    net.run(60)
    assert not any(baseline_length_m(net, name, "0,0") for name in others)


def test_a_patch_that_lies_folded_over_itself_is_not_kept(monkeypatch):
    """Lists from a survey with six neighbours a stake, whose first layout had a part 195 m off."""
    rows = np.loadtxt(Path(__file__).parents[2] / "cases" / "folded-lists.csv", delimiter=",", skiprows=1)
    places = {int(peer): complex(x, y) for _, peer, _, x, y in rows}
    own, *others = (
        Neighbours(owner, 0, MODEL).pack_list({int(peer): range_m for peer, range_m in rows[rows[:, 0] == owner, 1:3]})
        for owner in dict.fromkeys(rows[:, 0].astype(int).tolist())
    )
    frame = LocalFrame(Neighbours(own.owner, 0, MODEL), Outbox(), MODEL, 0)
    frame._own_list = own
    monkeypatch.setattr(frame, "_lists_in_use", lambda: {each.owner: each for each in others})
    frame._rebuild(0.0, False)
    points, true = frame.patch.points, np.array([places[tag] for tag in frame.patch.tags.tolist()])
    assert np.abs(points[:, None] - points) == pytest.approx(np.abs(true[:, None] - true), abs=15.0)


@pytest.mark.parametrize(("blamed", "is_doubted"), [(1, False), (2, True)])
def test_a_stake_on_few_links_doubts_its_link_to_a_peer_with_two_of_its_few_blamed(blamed, is_doubted):
    net = Net(grid(4, 58.0)).run(30)
    stake = net.stakes["1,0"]
    peer, table = stake.neighbours.peers[address("2,0")], stake.neighbours.table
    table[peer.slot, FLAGS] = LINKS * (stake.anchors.frame.links_of(peer) - blamed)
    stake.belief.update(30 * ROUND_S, True)
    assert np.flatnonzero(table[:, HIDDEN] > 2.0).tolist() == [peer.slot] * is_doubted


class NlosTip(Net):
    def _range_m(self, a, b):
        range_m = super()._range_m(a, b)
        return range_m and range_m + 9.0 * ({a, b} == {"1", "2"})


def test_a_stake_whose_patch_cannot_tell_which_link_is_nlos_stays_covered():
    places = [-13 - 54j, 0j, 15 - 33j, -40 - 40j, -37 - 85j, 38 - 86j, -11 - 133j, -70 - 122j]
    net = NlosTip({str(i): place for i, place in enumerate(places)}, gps=("5", "6", "7")).run(30)
    assert net.stakes["1"].anchors.frame.patch.variances[0] > 7.0 and net.covered("1")


@pytest.mark.parametrize(("gps", "loose"), [(True, True), (True, False), (False, True)])
def test_a_small_change_of_range_rebuilds_only_a_loose_gps_stakes_patch(monkeypatch, gps, loose):
    monkeypatch.setattr("icestake.stake.bootstrap.local_frame.DOUBTED_M2", 0.01 if loose else 1.0)
    net = Net(grid() | {"tip": -35 + 42j}, gps=["tip"] * gps).run(12)
    stake, now_s = net.stakes["tip"], 30 * ROUND_S
    frame, peer = stake.anchors.frame, next(iter(stake.neighbours.peers.values()))
    peer.readings.clear()
    stake.neighbours.take_readings([Reading(stake.address, peer.address, 12 * ROUND_S, peer.flat_m + 0.35)])
    stake.neighbours.round += 10
    frame.update(now_s, 1e9)
    assert (frame.built_s == now_s) == (gps and loose)


@pytest.mark.parametrize("collisions", [False, True])
def test_a_missing_link_decides_a_flip_whether_or_not_frames_collide(collisions):
    """The tip hangs on two stakes. Flipped, it would lie among stakes that it has no link to."""
    sheet = replace(SHEET, radio=replace(SHEET.radio, collisions=collisions))
    net = Net(grid() | {"tip": -80 + 20j}, gps=(), sheet=sheet).run(15)
    assert len(net.stakes["tip"].neighbours.peers) == 2
    assert tag_of(address("tip")) in net.stakes["0,1"].anchors.frame.patch.tags


def test_where_frames_collide_no_list_ever_denies_a_peer_that_has_yet_to_be_ranged():
    net = Net(grid(), sheet=replace(SHEET, radio=replace(SHEET.radio, collisions=True, budget_bytes_per_hour=2000)))
    unfinished = 0
    for _ in range(25):
        for stake in net.run(1).stakes.values():
            listed = stake.anchors.frame._own_list
            if listed.marks and any(peer.link is None for peer in stake.neighbours.peers.values()):
                unfinished += 1
                assert not listed.is_short
    assert unfinished


def test_a_list_does_not_deny_a_peer_whose_rangings_fail(monkeypatch):
    net, ends = Net(grid()), {"1,1", "1,2"}
    ranged = net._range_m
    monkeypatch.setattr(net, "_range_m", lambda a, b: None if {a, b} == ends else ranged(a, b))
    net.run(8)
    assert {name for name, stake in net.stakes.items() if stake.anchors.frame._own_list.is_partial} == ends
