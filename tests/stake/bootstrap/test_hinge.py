import cmath
import math
import random
import struct

import numpy as np
import pytest

from icestake.stake.bootstrap.hinge import overlay, solve_hinge
from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bootstrap.pose import HANDS, Pose
from tests.stake.net import MODEL

NECK = [complex(x, 0) for x in range(-30, 31, 10)]
SIDE = [50 + 35j, 54 - 4j, 50 - 35j, 85 + 22j, 92 - 18j, 80 + 66j, 84 - 60j, 125 + 40j, 130 - 2j, 122 - 42j]
PLACES = [*NECK, *SIDE, *(-z + 3 + 5j for z in SIDE)]  # a stake's tag is its place in this list, plus 1
NEAR, FAR = range(17), [*range(7), *range(17, 27)]
HEADING, GUESSED_RAD, PATCH_M2 = cmath.rect(1, 2.0), 0.08, 0.06


def hinge(seed, nlos=0.0, extra_m=None, me=3, readings=1, bend_m=0.0) -> Pose | None:
    """As stake `me` solves it. The far side's frame is the world, and the near side's is turned."""
    rng, ranging, ranges = random.Random(seed), MODEL.sheet.ranging, {}
    sigma_m = math.hypot(ranging.link_bias_sigma_m, ranging.sigma_m / readings**0.5)
    places = [z + 1j * rng.gauss(0, bend_m) * (z in NECK) for z in PLACES]
    for a, one in enumerate(places):
        for b, other in enumerate(places[:a]):
            if abs(one - other) <= MODEL.range_m:
                noise_m = rng.gauss(0, sigma_m) + rng.expovariate(1 / ranging.nlos_mean_m) * (rng.random() < nlos)
                ranges[a, b] = ranges[b, a] = abs(one - other) + noise_m + (extra_m or {}).get((b, a), 0.0)
    words = []
    for owner in [me, *(b for a, b in ranges if a == me)]:
        links = [(b + 1, round(range_m / MODEL.range_unit_m)) for (a, b), range_m in ranges.items() if a == owner]
        words += [owner + 1, len(links), *(word for link in links for word in link)]
    near, far = (
        {i + 1: (places[i] / turn + PATCH_M2**0.5 * complex(rng.gauss(), rng.gauss()), PATCH_M2) for i in side}
        for side, turn in ((NEAR, HEADING), (FAR, 1))
    )
    off = cmath.rect(1, GUESSED_RAD)
    guess = Pose(0j, (1j, 1j), (HEADING * off, HEADING.conjugate() * off), 1.0, GUESSED_RAD**2, 0.0, 0.0)
    return solve_hinge(guess, near, far, struct.pack(f"<{len(words)}H", *words), readings, MODEL)


def turn_errors(pose: Pose) -> list[float]:
    return [cmath.phase(pose.headings[hand] / (HEADING, HEADING.conjugate())[hand]) for hand in HANDS]


@pytest.mark.parametrize("nlos", [0.05, 0.1])
def test_both_hands_are_as_sharp_as_they_claim(nlos):
    poses = [hinge(seed, nlos) for seed in range(150)]
    scores = np.array([np.divide(turn_errors(pose), pose.turn_rad2**0.5) for pose in poses])
    assert np.median([pose.turn_rad2**0.5 for pose in poses]) < 0.25 * GUESSED_RAD
    assert 0.8 < np.sqrt(np.mean(scores**2)) < 1.2 and np.abs(scores).max() < 4.0
    far = SIDE[-1] / HEADING
    assert np.mean([abs(pose.in_world(0, far) - SIDE[-1]) ** 2 / pose.variance_at(far) for pose in poses]) < 1.5


def test_a_straight_neck_makes_a_firmer_hinge(monkeypatch):
    straight = np.std([turn_errors(hinge(seed, 0.05)) for seed in range(200)])
    monkeypatch.setattr("icestake.stake.bootstrap.hinge.BENDS_M", (10.0,))
    assert straight < 0.95 * np.std([turn_errors(hinge(seed, 0.05)) for seed in range(200)])


@pytest.mark.parametrize("bend_m", [0.3, 0.6, 1.5])
def test_a_bent_neck_is_not_taken_for_straight(bend_m):
    poses = [hinge(seed, 0.05, bend_m=bend_m) for seed in range(200)]
    assert np.std([turn_errors(pose)[0] / pose.turn_rad2**0.5 for pose in poses]) < 1.15


@pytest.mark.parametrize("extra_m", [4.0, 20.0, 200.0, -15.0])
@pytest.mark.parametrize("link", [(6, 7), (0, 19), (0, 9)])
def test_an_nlos_path_or_a_wild_reading_across_the_neck_hardly_turns_it(link, extra_m):
    clear, hit = hinge(1), hinge(1, extra_m={link: extra_m})
    assert turn_errors(hit) == pytest.approx(turn_errors(clear), abs=hit.turn_rad2**0.5)


def test_more_readings_firm_the_hinge_only_by_their_own_noise():
    assert 0.8 < np.mean([hinge(seed, readings=3).turn_rad2 / hinge(seed).turn_rad2 for seed in range(10)]) < 0.95


def test_lists_that_reach_only_one_side_give_no_hinge():
    assert hinge(1, me=15) is None


def test_two_views_of_a_stake_are_no_firmer_than_the_better():
    views = [Patch(np.array([7]), np.array([z]), np.array([v])) for z, v in ((0j, 0.1), (5 + 0j, 0.2))]
    assert overlay(views) == {7: (pytest.approx(1.0), 0.1)}
