import cmath
import math
import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numba import njit

from icestake.stake.bootstrap.patch import (
    FLIP,
    LINK_FIELDS,
    MAX_POINTS,
    MAX_VARIANCE_M2,
    Patch,
    align,
    build_patch,
    is_narrow,
    moved_into,
    pack_patch,
    shared_line,
    unpack_patch,
)
from icestake.stake.bootstrap.patch_graph import settle_flips
from tests.stake.net import MODEL, grid

axis = st.floats(-3.5 * MODEL.range_m, 3.5 * MODEL.range_m)
points = st.tuples(st.integers(0, 0xFFFF), st.builds(complex, axis, axis), st.floats(0.02, MAX_VARIANCE_M2))


def patch_of(places) -> Patch:
    return Patch(np.arange(len(places)), np.array(places, complex), np.full(len(places), 0.1))


@given(st.lists(points, min_size=1, max_size=MAX_POINTS))
def test_a_patch_survives_the_air_within_its_rounding(rows):
    patch = Patch(*map(np.array, zip(*rows, strict=True)))
    heard = unpack_patch(pack_patch(patch, MODEL), MODEL)
    assert heard.tags.tolist() == patch.tags.tolist()
    assert np.abs(heard.points - patch.points).max() < 0.04
    assert np.abs(np.log(heard.variances / patch.variances)).max() < math.log(1.3)


def test_a_point_too_far_out_is_left_out_and_never_clipped():
    assert unpack_patch(pack_patch(patch_of([0, 5000, 40j]), MODEL), MODEL).tags.tolist() == [0, 2]


@given(st.floats(0, math.tau), st.builds(complex, axis, axis), st.booleans(), st.booleans())
def test_a_peers_patch_is_laid_over_mine_whatever_its_frame(angle, shift, mirrored, one_wrong):
    own, link = patch_of(list(grid(3).values())), np.zeros(LINK_FIELDS, complex)
    theirs = patch_of(cmath.rect(1, angle) * (own.points.conj() if mirrored else own.points) + shift)
    theirs.points[0] += 30 * one_wrong
    assert align(*theirs, *own, link) and link[FLIP] == mirrored
    assert moved_into(theirs, link).points[1:] == pytest.approx(own.points[1:], abs=1e-6)


@pytest.mark.parametrize("buckle_m", [0.1, 1.3])
def test_patches_that_share_only_a_line_are_not_aligned(buckle_m):
    """Both patches come from the same noisy ranges, so they buckle a straight row alike."""
    line = patch_of([10 * i + 1j * buckle_m * (-1) ** i for i in range(7)])
    assert not align(*line, *line, np.zeros(LINK_FIELDS, complex))


@given(st.floats(0, math.tau), st.builds(complex, axis, axis), st.booleans())
def test_a_shared_line_runs_the_same_way_in_both_frames(angle, shift, mirrored):
    own = patch_of([10 * i + 0.2j * (-1) ** i for i in range(7)])
    theirs = patch_of(cmath.rect(1, angle) * (own.points.conj() if mirrored else own.points) + shift)
    line = shared_line(theirs, own)
    along = (theirs.points - line.their_middle) / line.their_direction
    assert line.middle + line.direction * along.real == pytest.approx(own.points.real, abs=0.1)


def test_patches_that_disagree_on_a_line_or_share_one_stake_give_none():
    assert shared_line(patch_of([0, 10, 20]), patch_of([0, 10, 26])) is None
    assert shared_line(patch_of([0]), patch_of([0, 10])) is None


@pytest.mark.parametrize("bridge", [False, True], ids=["alone", "with a stake of two links between"])
def test_two_halves_of_a_spur_do_not_vouch_for_each_others_side(bridge):
    glacier, neck, spur = [-50 + 35j, -50 - 35j], [-30, 0, 30], [55 + 48j, 80 + 50j, 55 - 48j, 80 - 50j]
    z = np.array(glacier + neck + spur + [20j] * bridge)
    used = (np.abs(z[:, None] - z) < 90) & ~np.eye(len(z), dtype=bool)
    if bridge:
        used[-1] = used[:, -1] = np.isin(np.arange(len(z)), (0, 5))
    strangers = (~used & ~np.eye(len(z), dtype=bool))[:, :9] @ (1 << np.arange(9))
    doubtful, _ = doubts(z, used.astype(float), strangers)
    assert [doubtful >> i & 1 for i in range(9)] == [0] * 5 + [1] * 4


def test_a_neck_stake_with_few_links_that_seems_off_the_line_decides_nothing():
    spur = [55 + 35j, 60 + 8j, 55 - 35j, 80 + 20j, 80 - 20j]
    z = np.array([-50 + 35j, -50 - 35j, *np.linspace(-30, 30, 7), *spur, -8j])
    used = (np.abs(z[:, None] - z) < 90) & ~np.eye(len(z), dtype=bool)
    used[-1] = used[:, -1] = np.isin(np.arange(len(z)), (0, 2, 8, 9))
    doubtful, _ = doubts(z, used.astype(float), np.zeros(len(z), np.int64))
    assert [doubtful >> i & 1 for i in range(14)] == [0] * 9 + [1] * 5


def test_a_stake_on_a_neck_keeps_one_side_though_its_first_peer_is_just_off_the_line():
    spur, glacier = [55 + 35j, 60 + 14j, 55 - 35j], [-50 + 35j, -50 - 35j]
    z = np.array([0, -54 + 4j, *spur, *glacier, -30, -15, 15, 30])
    used = (np.abs(z[:, None] - z) < 90) & ~np.eye(len(z), dtype=bool)
    doubtful, _ = doubts(z, used.astype(float), np.zeros(len(z), np.int64))
    assert [doubtful >> i & 1 for i in range(2, 7)] == [0, 0, 0, 1, 1]


@njit
def doubts(z, used, strangers):
    return settle_flips(z, used, strangers, 3.6, 81.0)


def tip_variance(extra_m: float) -> float:
    """Of a stake that hangs on three links at a tip, the first of them longer by `extra_m`."""
    places = [-13 - 54j, 0j, 15 - 33j, -40 - 40j, -37 - 85j, 38 - 86j, -11 - 133j, -70 - 122j]
    words = []
    for i, place in enumerate(places):
        links = {j: abs(place - other) + extra_m * ({i, j} == {1, 2}) for j, other in enumerate(places) if j != i}
        links = {j: range_m for j, range_m in links.items() if range_m < MODEL.range_m}
        words += [i, len(links), *(word for j in links for word in (j, round(links[j] / MODEL.range_unit_m)))]
    whole = build_patch(struct.pack(f"<{len(words)}H", *words), True, True, MODEL)[0]
    return dict(zip(whole.tags.tolist(), whole.variances, strict=True)).get(1, math.inf)


def test_a_point_is_doubted_when_either_of_two_links_could_be_the_nlos_one():
    assert tip_variance(0.0) < 2.0
    assert 4.0 * math.sqrt(tip_variance(9.0)) > 12.0  # the two candidates put it about 12 m apart


def test_a_strip_is_narrow_and_the_edge_of_a_sheet_is_not():
    strip = np.array([complex(40 * row, 32 * file) for row in range(8) for file in range(3)])
    edge = np.array([complex(45 * row, 45 * file) for row in range(6) for file in range(4)])
    assert is_narrow(strip * cmath.rect(1, 0.7), MODEL.range_m) and not is_narrow(edge, MODEL.range_m)


@pytest.mark.parametrize("extra_m", [-3.0, -8.0, 3.0, 8.0])
def test_radios_that_read_short_or_long_are_left_out_and_no_sound_link_takes_the_blame(extra_m):
    rng = np.random.default_rng(3)
    places = sorted((complex(45 * x, 45 * y) + complex(*rng.normal(0, 8, 2)) for x, y in np.ndindex(5, 5)), key=abs)
    places, faulty, words = np.array(sorted(places, key=lambda place: abs(place - 90 - 90j))), {2, 7}, []
    for i, place in enumerate(places):
        near = [j for j, other in enumerate(places) if 0 < abs(place - other) < MODEL.range_m]
        ranges_m = [abs(place - places[j]) + extra_m * len({i, j} & faulty) for j in near]
        words += [i, len(near), *np.ravel([near, np.round(np.array(ranges_m) / MODEL.range_unit_m)], "F").astype(int)]
    whole, _, dropped, *_ = build_patch(struct.pack(f"<{len(words)}H", *words), False, True, MODEL)
    assert set(dropped) == faulty and len(whole.tags) > 18 and not faulty & set(whole.tags.tolist())
    assert np.abs(whole.points) == pytest.approx(np.abs(places[whole.tags] - places[0]), abs=0.3)
