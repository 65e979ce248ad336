"""The test of a receiver against its fellows, on figures whose errors are known."""

import numpy as np
import pytest

from icestake.stake.core.particles import OWN, draws
from icestake.stake.gnss.raim import (
    Figure,
    examine,
    implied_m,
    left_by_mesh_m2,
    protection_m2,
    split_log_odds,
    with_shared_road,
)
from icestake.stake.gnss.verdict import Verdict
from icestake.stake.gnss.witnesses import Fellows
from tests.stake.net import Net, grid

SIX = np.array([0, 400 + 50j, 100 + 450j, -350 + 200j, -200 - 380j, 300 - 300j])


def examined(places, errors=(), seed=0, left=False, sigma_m=0.7):
    """`errors` are those of the first receivers."""
    rng, count = np.random.default_rng(seed), len(places)
    fixes = (places.conj() if left else places) * np.exp(1j * rng.uniform(0, 7)) + (5e5 + 6e6j)
    fixes[: len(errors)] += np.array(errors, complex)
    noise = rng.normal(0, sigma_m, count) + 1j * rng.normal(0, sigma_m, count)
    return examine(Figure(places + noise, np.full(count, 0.7**2), np.zeros(count, complex)), fixes, 0.001)


@pytest.mark.parametrize("count", range(2, 7))
def test_sound_receivers_are_not_blamed_in_either_hand(count):
    """Three or four pay for their caution with some doubt."""
    findings = [examined(SIX[:count], seed=seed, left=seed % 2) for seed in range(200)]
    assert max(each.wrong for each in findings) < 0.95
    assert np.mean([each.error_m2 for each in findings]) < {3: 1.5, 4: 0.5}.get(count, 0.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="among few, sound receivers get doubt too, since a subtle error looks the same",
)
@pytest.mark.parametrize("count", [3, 4])
def test_few_sound_receivers_get_no_more_doubt_than_many(count):
    assert np.mean([examined(SIX[:count], seed=seed, left=seed % 2).error_m2 for seed in range(200)]) < 0.1


@pytest.mark.parametrize("left", [False, True])
@pytest.mark.parametrize("error_m", [8, 100, 10_000])
def test_the_wrong_one_of_six_is_found_with_its_error_and_no_other_is_blamed(error_m, left):
    for seed in range(20):
        error = error_m * np.exp(1j * seed)
        finding = examined(SIX, [error], seed, left)
        assert finding.wrong > 0.99 and finding.error_m2**0.5 == pytest.approx(error_m, abs=3.0)
        assert examined(SIX, [0, error], seed, left).wrong < 0.5


def test_two_wrong_ones_of_six_are_both_found():
    assert examined(SIX, [300, -300]).wrong > 0.99
    assert examined(SIX, [0, 300, -300]).wrong < 0.1


def test_where_either_of_two_could_be_wrong_both_are_doubted_and_neither_is_blamed():
    """Only the side between the first two is too long."""
    places, fixes = np.array([0, 400, 200 + 200j]), np.array([-10 + 10j, 400, 200 + 200j])
    for order in [0, 1, 2], [1, 0, 2]:
        figure = Figure(places[order] - places[order[0]], np.full(3, 0.5), np.zeros(3, complex))
        finding = examine(figure, fixes[order], 0.001)
        assert 0.2 < finding.wrong < 0.8 and finding.error_m2 > 6.0**2


def test_baselines_that_are_all_worse_than_they_claim_seldom_blame_it():
    assert np.mean([examined(SIX, seed=seed, sigma_m=1.8).wrong > 0.95 for seed in range(200)]) < 0.05


def test_a_bend_in_the_one_road_to_all_the_others_is_not_the_receivers_fault():
    fixes = np.r_[0, 1000 + 0.3 * SIX[1:]]
    bent = np.r_[0, 600 + (fixes[1:] - 600) * np.exp(0.04j)]
    figure = Figure(bent, np.r_[0.3, np.full(5, 100.0)], np.r_[0j, np.full(5, -99.5 + 0j)])
    allowed = with_shared_road(figure, np.abs(fixes[1:]))
    assert examine(allowed, fixes, 0.001).wrong < 0.05
    assert examine(allowed, fixes + np.eye(6)[0] * 20, 0.001).wrong > 0.95


@pytest.mark.parametrize("doubt_m", [0.5, 3.0, 700.0, 30_000.0])
@pytest.mark.parametrize("state", [(0, 0, 0), (1, 0, 0), (1, 1, 0), (1, 0, 1)])
def test_a_verdict_keeps_its_state_and_doubt_on_air(state, doubt_m):
    assert Verdict.of(*state[:2], doubt_m, state[2]) == (*state[:2], pytest.approx(doubt_m, rel=0.11), state[2])


def protection_m(places, error=0j, left=False):
    fixes = (places.conj() if left else places) * np.exp(2j) + (5e5 + 6e6j)
    fixes[0] += error * np.exp(2j)
    figure = Figure(places, np.full(len(places), 0.5), np.zeros(len(places), complex))
    return protection_m2(figure, fixes, 0.001)[0] ** 0.5


@pytest.mark.parametrize("left", [False, True])
def test_a_receiver_is_doubted_as_far_as_the_others_cannot_check_it(left):
    """Across the line, its error would pass for a turn of the other two."""
    amid, in_line = np.array([0, 300, -150 + 260j, -150 - 260j]), np.array([0, 600 + 20j, 900])
    assert protection_m(amid, left=left) < 0.2
    assert protection_m(in_line, left=left) > 3.0 * protection_m(amid, left=left)
    assert protection_m(in_line, 6.0j, left) > 1.0
    assert 3.0 * protection_m(amid, 6.0, left) > 6.0


SQUARE = np.array([0, 300, 300 + 300j, 300j])


def test_a_misfit_that_noise_can_feign_brings_little_doubt_and_a_grave_one_brings_it_all():
    def doubts_m(error_m):
        error = error_m * np.exp(0.25j * np.pi)
        return protection_m(SQUARE, error), examined(SQUARE, [error], sigma_m=0.0).error_m2 ** 0.5

    assert max(doubts_m(2.0)) < 1.0 and min(doubts_m(5.0)) > 4.0


@pytest.mark.parametrize(("count", "least_m", "most_m"), [(3, 2.0, 4.0), (4, 0.0, 1.0)])
def test_loose_baselines_that_fit_bring_much_doubt_only_with_no_receiver_to_spare(count, least_m, most_m):
    figure = Figure(SQUARE[:count], np.full(count, 15.0), np.zeros(count, complex))
    assert least_m < protection_m2(figure, SQUARE[:count], 0.001)[0] ** 0.5 < most_m


def test_an_error_that_makes_the_wrong_hand_fit_is_still_doubted():
    """The fixes are just the mirror image of the figure."""
    assert 3.0 * protection_m(np.array([4j, -300, 300]), -8j) > 8.0


def left_by_mesh_m(bent_m, error=0j):
    places = np.array([0, 400 + 350j, 800])
    tie_points = np.array([bent_m * draws(OWN, number) for number in range(3)])
    tie_points[:, 0] = places * np.exp(0.002j) + 9.0
    return left_by_mesh_m2(tie_points, np.full(3, 0.3), places + np.eye(3)[0] * error) ** 0.5


def test_a_settled_mesh_that_fits_three_fixes_leaves_little_doubt():
    assert left_by_mesh_m(0.5) < 1.5


@pytest.mark.parametrize("angle", np.arange(0.0, np.pi, np.pi / 6))
def test_a_settled_mesh_leaves_a_doubt_that_holds_an_error_in_any_direction(angle):
    assert 3.0 * left_by_mesh_m(0.5, 7.0 * np.exp(1j * angle)) > 7.0


def test_a_mesh_that_may_still_be_bent_by_the_fixes_clears_none_though_it_fits_them():
    assert left_by_mesh_m(3.0) > 4.0


def passed_share(along_m, across_m, offset_m, unseen=0):
    """Of 300 stakes amid six receivers, those whose baselines make a shared offset 100 times less likely than none."""
    rng, places, passed = np.random.default_rng(1), SIX[: 6 - unseen] + 40, 0
    v, b = (along_m**2 + across_m**2) / 2, (along_m**2 - across_m**2) / 2 * np.exp(2j * np.angle(places))
    for number in range(300):
        noise = (rng.normal(0, along_m, len(places)) + 1j * rng.normal(0, across_m, len(places))) * places / abs(places)
        wrong = rng.permutation(6)[: len(places)] < rng.integers(2, 5)
        fixes = (places + wrong * offset_m * np.exp(1j * rng.uniform(0, 7))) * np.exp(1j * rng.uniform(0, 7)) + 5e5
        figure = Figure(places + noise, np.full(len(places), v), b)
        passed += split_log_odds(figure, fixes.conj() if number % 2 else fixes, 0.0005, 15, unseen) < np.log(0.01)
    return passed / 300


@pytest.mark.parametrize("unseen", [0, 1, 2])
@pytest.mark.parametrize(("along_m", "across_m"), [(1, 3), (3, 6), (4, 12), (4, 40)])
def test_baselines_seldom_pass_a_shared_offset_however_vague_or_few_they_are(along_m, across_m, unseen):
    assert passed_share(along_m, across_m, 15, unseen) <= 0.02


def test_sharp_baselines_pass_sound_receivers_and_vague_ones_do_not():
    assert passed_share(1, 3, 0) > 0.95 and passed_share(4, 12, 0) < 0.05


def test_a_doubt_passes_from_the_middle_one_of_three_to_the_ends_and_not_back():
    end, middle = np.array([0, 300 + 20j, 600]), np.array([0, -300 - 20j, 300 - 20j])
    assert implied_m(end, np.array([4.0, 0.0])) > 4.0
    assert implied_m(end, np.array([1.5, 6.0])) == implied_m(middle, np.array([6.0, 6.0])) == 0.0


def test_a_receiver_that_was_left_out_is_not_cleared_by_the_loss_of_its_witnesses(monkeypatch):
    net = Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4", "2,2"))
    stake = net.stakes["2,2"]
    listen = stake.listen
    monkeypatch.setattr(
        stake, "listen", lambda now_s, frames, fixes: listen(now_s, frames, [f._replace(x=f.x + 40) for f in fixes])
    )
    assert net.run(25).stakes["2,2"].anchors.station.verdict.excluded
    alone = Fellows([], Figure(np.zeros(1, complex), np.ones(1), np.zeros(1, complex)), None)
    monkeypatch.setattr(stake.anchors.baselines, "to_fellows", lambda now_s: alone)
    assert net.run(5).covered("2,2") and stake.anchors.station.verdict.excluded
