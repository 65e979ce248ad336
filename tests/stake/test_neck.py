"""A spur behind a straight neck, on the bench and under the sim engine."""

import cmath
import math
import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake import wire
from icestake.stake.patch import FLIP, LINK_FIELDS, PIVOT, ROTATION, SHIFT
from icestake.stake.pose import HANDS, Pose, average, handed
from tests.stake.net import Net, grid, holds, opened, rewritten
from tests.stake.test_stake_bad_input import mutated

AXIS_Y = 63.0
seeded = settings(derandomize=True, deadline=None)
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


def test_only_stakes_near_or_behind_the_neck_send_poses_and_they_fall_quiet():
    net, far = spur_net()
    sent = []

    def note(name, frames):
        sections = [dict(wire.sections(message.body)) for message in opened(frames)]
        sent.extend((net.rounds, name, len(each[wire.POSE])) for each in sections if each.get(wire.POSE))
        return frames

    net.tamper = note
    net.run(100)
    assert {size for _, _, size in sent} == {28}
    heard = [when for when, name, _ in sent if name == far[0]]
    assert 10 * sum(when >= 80 for when in heard) < sum(when < 20 for when in heard)
    assert not any(name == "0,1" for _, name, _ in sent)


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


def pose_at(places: tuple[complex, complex], headings: tuple[complex, complex], turn_rad2: float = 1e-4) -> Pose:
    return Pose(10 + 20j, places, headings, 1.0, turn_rad2, 0.0, 0.0)


@seeded
@given(st.tuples(place, place), st.tuples(turn, turn), turn, place, st.sampled_from(HANDS), place, place)
def test_a_pose_puts_a_point_in_the_same_places_from_any_frame(places, headings, rotation, shift, flip, joint, point):
    pose, link = pose_at(places, headings), np.zeros(LINK_FIELDS, complex)
    link[[ROTATION, SHIFT, PIVOT, FLIP]] = rotation, shift, joint, flip
    mine, there = pose.through(link, 0.5, 3e-5), rotation * handed(flip, point) + shift
    for hand in HANDS:
        assert mine.in_world(hand ^ flip, there) == pytest.approx(pose.in_world(hand, point), abs=1e-6)
    assert mine.variance_at(there) == pytest.approx(pose.variance_at(point) + 0.5 + 3e-5 * abs(there - joint) ** 2)


def test_averaging_leaves_out_a_stray_pose_and_gains_no_confidence():
    poses = [pose_at((x, 100 + x), (1, 1j)) for x in (0, 1, 2)] + [pose_at((1, 160), (1, 1j), turn_rad2=5e-5)]
    mean = average(poses, 0j, 0.0)
    assert mean.places == pytest.approx((1, 101))
    assert (mean.shift_m2, mean.turn_rad2) == pytest.approx((1.0, 1e-4))
