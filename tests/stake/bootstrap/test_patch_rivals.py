"""Patches of stakes at random, whose necks and NLOS paths let a wrong layout fit the ranges."""

import struct

import numpy as np

from icestake.stake.bootstrap.patch import Patch, build_patch
from icestake.stake.radio.neighbours import MAX_PEERS, SPARSE_PEERS
from tests.stake.net import MODEL

STAKES = 70


def patches_of(seed: int) -> tuple[np.ndarray, list[Patch]]:
    rng = np.random.default_rng(seed)
    places, pairs = 46 * STAKES**0.5 * (rng.random((STAKES, 2)) @ (1.4, 0.7j)), (STAKES, STAKES)
    apart_m = np.abs(places[:, None] - places)
    errors_m = rng.normal(0, MODEL.link_sigma_m, pairs) + (rng.random(pairs) < 0.05) * rng.exponential(3.0, pairs)
    ranges_m = np.triu(np.maximum(apart_m + errors_m, 0.1) * (apart_m < MODEL.range_m), 1)
    units = np.round((ranges_m + ranges_m.T) / MODEL.range_unit_m).astype(int)
    peers = [np.flatnonzero(row)[:MAX_PEERS].tolist() for row in units]
    lists = [
        struct.pack(f"<{2 + 2 * len(near)}H", i, len(near), *np.ravel([near, units[i, near]], "F").astype(int))
        for i, near in enumerate(peers)
    ]
    patches = []
    for i, near in enumerate(peers):
        sparse = len(near) <= SPARSE_PEERS
        relayed = {k for j in near if sparse and len(peers[j]) <= SPARSE_PEERS for k in peers[j]} - {i, *near}
        if built := build_patch(b"".join(lists[j] for j in [i, *near, *sorted(relayed)]), sparse, True, MODEL):
            patches.append(built.sent)
    return places, patches


def worst_deviations(patch: Patch, places: np.ndarray) -> float:
    """Of any distance in the patch."""
    true = places[patch.tags]
    misses_m = np.abs(patch.points[:, None] - patch.points) - np.abs(true[:, None] - true)
    return (np.abs(misses_m) / np.sqrt(patch.variances[:, None] + patch.variances)).max()


def test_nearly_every_stake_has_a_patch_and_hardly_any_is_far_outside_its_variances():
    worst = [worst_deviations(each, places) for places, patches in map(patches_of, range(100)) for each in patches]
    assert len(worst) > 0.92 * 100 * STAKES
    assert np.mean(np.array(worst) > 8.0) < 0.002


def scarce_patch(seed: int) -> tuple[np.ndarray, Patch | None]:
    """Twelve stakes in earshot of each other, with two in five of their links."""
    rng = np.random.default_rng(seed)
    places, pairs = 60 * (rng.random((12, 2)) @ (1, 1j)), (12, 12)
    ranges_m = np.abs(places[:, None] - places) + rng.normal(0, MODEL.link_sigma_m, pairs)
    units = np.triu(np.round(np.maximum(ranges_m, 0.1) / MODEL.range_unit_m) * (rng.random(pairs) < 0.4), 1)
    lists = []
    for owner, row in enumerate(units + units.T):
        near = np.flatnonzero(row)
        lists += [owner, len(near), *np.ravel([near, row[near]], "F")] * bool(len(near) or not owner)
    built = build_patch(np.array(lists, np.uint16).tobytes(), True, False, MODEL) if units[0].any() else None
    return places, built and built.whole


def test_a_patch_on_a_few_of_the_links_in_earshot_is_seldom_folded():
    worst = [worst_deviations(patch, places) for places, patch in map(scarce_patch, range(400)) if patch]
    assert len(worst) > 250 and np.mean(np.array(worst) > 8.0) < 0.05
