"""A spur behind a straight neck, on the bench and under the sim engine."""

import cmath
import math
import random
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.defences.liar import make_liar
from icestake.stake.bootstrap.baselines import Baselines
from icestake.stake.bootstrap.neck import Neck
from icestake.stake.bootstrap.patch import FLIP, LINK_FIELDS, NOISE, PIVOT, ROTATION, SHIFT, Patch
from icestake.stake.bootstrap.path_lengths import PX, PY, ROAD, STRIP_THIN, hop_noise, thinness
from icestake.stake.bootstrap.pose import HANDS, Pose, average, handed, refine
from icestake.stake.core.particles import new_clouds
from icestake.stake.gnss.beacons import PATH, Beacons
from icestake.stake.ports import Frame, address
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import RANGE, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from tests.draws import progress
from tests.stake.net import MODEL, Net, grid, holds, opened, rewritten
from tests.stake.test_stake_bad_input import mutated

AXIS_Y = 63.0
place = st.builds(complex, st.floats(-500, 500), st.floats(-500, 500))
turn = st.floats(0, math.tau).map(lambda angle: cmath.rect(1, angle))


def mirrored(z: complex) -> complex:
    return complex(z.real, 2 * AXIS_Y - z.imag)


def spur_net(neck: int = 5, side: int = 1, **keys) -> tuple[Net, list[str]]:
    """The glacier ends at x = 135 and the spur starts at x = 232, out of its earshot. Returns its far stakes too."""
    places = grid() | {f"neck {i}": complex(x, AXIS_Y) for i, x in enumerate(np.linspace(155, 215, neck))}
    spur = {name: z + 241 + 0.5j * z.real for name, z in grid(4, 38.0).items()}
    places |= {f"spur {name}": z if side > 0 else mirrored(z) for name, z in spur.items()}
    return Net(places, **keys), [f"spur {name}" for name, z in spur.items() if z.imag > AXIS_Y + 60]


def assert_two_tight_lobes(net: Net, names: list[str]) -> None:
    for name in names:
        region, truth = net.estimate(name).region, net.truth(name)
        assert len(region) == 2 and net.covered(name) and any(holds(each, mirrored(truth)) for each in region), name
        assert max(each.a for each in region) < 0.25 * abs(truth - mirrored(truth)), name


@pytest.mark.parametrize("side", [1, -1])
@pytest.mark.parametrize("neck", [4, 10])
def test_a_spur_holds_both_images_until_one_gps_stake_opens_it(neck, side):
    net, far = spur_net(neck, side)
    assert_two_tight_lobes(net.run(30), far)
    net.gps.add("spur 3,2")
    for _ in range(60):
        assert all(map(net.run(1).covered, far))
    assert all(map(net.is_open, far))


def test_a_pose_needs_no_belief():
    net, far = spur_net(without=["particles"])
    assert_two_tight_lobes(net.run(30), far)


def test_a_restarted_spur_finds_both_images_again():
    net, far = spur_net()
    net.run(25)
    for name in net.places:
        if name.startswith(("spur", "neck")):
            net.boot(name, wiped=True)
    assert_two_tight_lobes(net.run(30), far)


def test_two_baselines_whose_source_is_gone_do_not_overrule_the_pose():
    net, far = spur_net(neck=7)
    stake = net.run(25).stakes["spur 1,1"]
    anchors, peer = stake.anchors, stake.neighbours.peers[address("spur 0,1")]
    for slot, place in enumerate((400 + 0j, 430 + 90j)):  # as a folded patch once gave them, and never took back
        anchors.baselines._offers[slot, peer.slot] = place.real, place.imag, 1, 0, 0, 300, 0, peer.patch[0], 0
        anchors.baselines._dirty |= 1 << slot
    assert_two_tight_lobes(net.run(40), far)
    assert all(net.stakes[name].anchors.count == 0 for name in far)


def without(frames: list[Frame], lost: int) -> list[Frame]:
    return rewritten(frames, lambda kind, body: None if kind == lost else body)


def test_a_liar_does_not_choose_the_side_of_a_stake_that_has_no_patch_and_hears_only_the_neck():
    (net, _), victim, liar = spur_net(neck=7), "spur 0,3", "spur 1,3"
    unheard = {address(name) for name in net.places if name.startswith("spur") and name != liar}

    def withhold(name, frames):
        if name != victim:
            return frames
        quiet = [frame for frame in frames if any(each.sender in unheard for each in opened([frame]))]
        rest = [frame for frame in frames if frame not in quiet]
        return without(without(quiet, wire.BELIEF) + rest, wire.RANGES)

    net.tamper = withhold
    make_liar(net.run(15).stakes[liar], mirrored(net.places[liar]))
    assert all(net.run(1).covered(victim) for _ in range(25))


@pytest.mark.parametrize("seed", [0, 6, 9])
def test_only_stakes_near_or_behind_the_neck_send_poses_and_they_fall_quiet(seed):
    net, far = spur_net(seed=seed)
    sent = []

    def note(name, frames):
        sections = [dict(wire.sections(message.body)) for message in opened(frames)]
        sent.extend((net.rounds, name, len(each[wire.POSE])) for each in sections if each.get(wire.POSE))
        return frames

    net.tamper = note
    net.run(240)
    assert {size for _, _, size in sent} == {28}
    heard = [when for when, name, _ in sent if name == far[0]]
    first = sum(when < 20 for when in heard)
    assert not any(name == "0,1" for _, name, _ in sent)
    progress("falls quiet", 10 * sum(when >= 80 for when in heard) / 8 < first, heard)  # in each 20 rounds, on average
    progress("sends few before", sum(when < 80 for when in heard) < 5 * first, heard)


def test_junk_in_a_pose_leaves_the_estimates_well_formed_and_the_spur_recovers():
    rng, (net, far) = random.Random(1), spur_net()

    def junk(name, frames):
        return rewritten(frames, lambda kind, body: mutated(body, rng) if kind == wire.POSE else body)

    net.tamper = junk
    net.gps.add("spur 3,2")
    net.run(40)  # the bench checks every output
    net.tamper = lambda name, frames: frames
    for name in net.places:
        if name.startswith(("spur", "neck")):
            net.boot(name)
    assert all(map(net.run(30).covered, far))


def test_stakes_on_the_neck_whose_patches_are_turned_do_not_turn_the_spur(monkeypatch):
    (net, far), offered_by, turned = spur_net(neck=7), Baselines.offered_by, []
    on_the_line = {address(name) for name in net.places if name.startswith("neck")}

    def offered(self, peer):
        baselines = offered_by(self, peer)
        rows = np.isfinite(baselines[:, ROAD]) & (peer.address in on_the_line)
        places = (baselines[rows, PX] + 1j * baselines[rows, PY]) * cmath.rect(1, 0.15)
        baselines[rows, PX], baselines[rows, PY] = places.real, places.imag
        turned.extend(places)
        return baselines

    monkeypatch.setattr(Baselines, "offered_by", offered)
    net.run(30)
    assert turned and all(net.covered(name) and len(net.estimate(name).region) == 2 for name in far)


@pytest.mark.parametrize("hand", HANDS)
@pytest.mark.parametrize("bearing", range(6))
def test_a_lobe_is_as_long_as_its_pose_says_on_any_bearing(hand, bearing):
    beacons, cloud, heading = Beacons(1, Outbox(), MODEL), new_clouds(), cmath.rect(1, bearing)
    known = beacons.table, beacons.clouds, np.full((len(beacons.table), 8), math.inf)
    refine(hand, 0j, 0j, heading, 3.0**2, 0.02**2, *known, 200 + 0j, 0.0, MODEL.bound_m_per_s, cloud)
    assert np.mean((cloud[1:] / heading).imag ** 2) == pytest.approx(3.0**2 + (200 * 0.02) ** 2)


def pose_at(places: tuple[complex, complex], headings: tuple[complex, complex], turn_rad2: float = 1e-4) -> Pose:
    return Pose(10 + 20j, places, headings, 1.0, turn_rad2, 0.0, 0.0)


@given(st.tuples(place, place), st.tuples(turn, turn), turn, place, st.sampled_from(HANDS), place, place)
def test_a_pose_puts_a_point_in_the_same_places_from_any_frame(places, headings, rotation, shift, flip, joint, point):
    pose, link = pose_at(places, headings), np.zeros(LINK_FIELDS, complex)
    link[[ROTATION, SHIFT, PIVOT, FLIP]] = rotation, shift, joint, flip
    mine, there = pose.through(link, 0.5, 3e-5), rotation * handed(flip, point) + shift
    for hand in HANDS:
        assert mine.in_world(hand ^ flip, there) == pytest.approx(pose.in_world(hand, point), abs=1e-6)
    assert mine.variance_at(there) == pytest.approx(pose.variance_at(point) + 0.5 + 3e-5 * abs(there - joint) ** 2)


@given(st.tuples(place, place), st.tuples(turn, turn), turn, place, st.sampled_from(HANDS), place)
def test_a_pose_follows_a_map_of_the_world(places, headings, rotation, shift, flip, point):
    pose = pose_at(places, headings)
    mapped = pose.onto(rotation, shift, flip)
    for hand in HANDS:
        there = pose.in_world(hand, point)
        assert mapped.in_world(hand ^ flip, point) == pytest.approx(rotation * handed(flip, there) + shift, abs=1e-6)


def test_averaging_leaves_out_a_stray_pose_and_gains_no_confidence():
    poses = [pose_at((x, 100 + x), (1, 1j)) for x in (0, 1, 2)] + [pose_at((1, 160), (1, 1j), turn_rad2=5e-5)]
    mean = average(poses, 0j, 0.0)
    assert mean.places == pytest.approx((1, 101))
    assert (mean.shift_m2, mean.turn_rad2) == pytest.approx((1.0, 1e-4))


def test_a_loose_pose_beside_a_firm_one_changes_little():
    mean = average([pose_at((0, 100), (1, 1j)), pose_at((1, 101), (1, 1j), turn_rad2=6e-4)], 0j, 0.0)
    assert mean.turn_rad2 < 1.05e-4 and abs(mean.places[0]) < 0.05


@pytest.mark.parametrize("stray_rad", [0.03, 0.3])
def test_a_pose_that_points_elsewhere_loosens_the_hinge_even_if_it_is_outvoted(stray_rad):
    agreeing, stray = pose_at((0, 100), (1, 1j)), cmath.rect(1, stray_rad)
    mean = average([agreeing, agreeing, pose_at((0, 100), (stray, 1j * stray))], 10 + 20j, 0.0)
    assert 2.5e-4 < mean.turn_rad2 < 7e-4 and abs(cmath.phase(mean.headings[0])) < 0.011


class Hop:
    """A stake far behind a neck, with three parents that all say the same."""

    def __init__(self, name: str, narrow: bool) -> None:
        neighbours, self._outbox = Neighbours(address(name), 0, MODEL), Outbox()
        neighbours.table[:, RANGE] = 40.0
        self._parents = [Peer(slot, slot, 0, wire.Message(slot, 0, 0.0, 0, b"")) for slot in range(3)]
        for peer in self._parents:
            peer.patch, peer.flat_m = b"\0", 40.0
        links = np.zeros((3, LINK_FIELDS), complex)
        links[:, [ROTATION, NOISE]] = 1.0, 0.01 + 2e-6j
        frame = SimpleNamespace(id=0, patch=Patch(*np.zeros((3, 1))), links=links, narrow=narrow, footed=True)
        beacons = Beacons(neighbours.address, self._outbox, MODEL)
        beacons.table[0, PATH] = 3000.0
        self.neck = Neck(neighbours, frame, beacons, None, self._outbox, MODEL, None)
        thin = STRIP_THIN if narrow else thinness(neighbours.table)
        self.adds_rad2 = hop_noise(links[0], thin)[1] / (1.0 if narrow else math.sqrt(3))

    def pass_on(self, record: bytes | None) -> bytes | None:
        """What it has to say in this round, if anything."""
        for peer in self._parents if record else ():
            self.neck.hear(peer, record)
        self.neck.update(0.0, True, 0.0)
        return dict(wire.sections(self._outbox.take(self._outbox.waiting()[0], 250)[0])).get(wire.POSE)


def turn_at_the_end(hops: list[Hop], turn_rad2: float) -> float:
    record = hops[0].neck._pack(pose_at((0j, 100j), (1, 1j), turn_rad2))
    for hop in hops:
        record = hop.pass_on(record)
    return hops[-1].neck.pose.turn_rad2


@pytest.mark.parametrize("narrow", [False, True])
def test_small_errors_add_up_along_a_long_spur_and_faster_in_a_strip(narrow):
    hops = [Hop(f"hop {i}", narrow) for i in range(40)]
    assert turn_at_the_end(hops, 5e-4) == pytest.approx(5e-4 + 40 * hops[0].adds_rad2, rel=0.15)


def test_a_slightly_firmer_hinge_reaches_the_stakes_behind_it():
    hops = [Hop(f"hop {i}", False) for i in range(4)]
    assert turn_at_the_end(hops, 6e-4) > turn_at_the_end(hops, 5.5e-4)


def test_no_pose_comes_from_a_peer_whose_patch_has_the_stake_at_another_range():
    """As when a group has been moved, and a peer outside it still has the group where it was."""
    net = spur_net()[0].run(30)

    def poses() -> list[Pose]:
        anchors = [stake.anchors for stake in net.stakes.values() if stake.anchors.frame.patch]
        return [pose for each in anchors for pose in each.neck._crossings.poses(each.frame.patch, 1800.0)]

    assert poses()
    for stake in net.stakes.values():
        stake.anchors.frame.built_s += 1.0
        for peer in stake.neighbours.peers.values():
            peer.flat_m += 90.0
    assert not poses()
