"""One hop of a baseline: what the parents' offers come to."""

import cmath

import numpy as np
import pytest

from icestake.stake.bootstrap.patch import LINK_FIELDS, NOISE, PIVOT, ROTATION, SHIFT
from icestake.stake.bootstrap.path_lengths import BASELINE_FIELDS, BX, FRAME, PX, PY, ROAD, V, derive, edgeness
from icestake.stake.gnss.beacons import PATH, TAG
from icestake.stake.radio.neighbours import COLUMNS, RANGE

GPS = 1000 + 0j
FAN = [60 * cmath.rect(1, angle) for angle in (-1.1, -0.5, 0.0, 0.5, 1.1)]


def hop(parents, seen, edge=0.0):
    """The row of a stake at the origin. `seen` gives the GPS stake's place, as the parent at a place has it."""
    count = len(parents)
    offers, links, peers = (
        np.zeros((count, BASELINE_FIELDS)),
        np.zeros((count, LINK_FIELDS), complex),
        np.zeros((count, COLUMNS)),
    )
    for slot, parent in enumerate(parents):
        place = seen(parent) - parent
        offers[slot, [PX, PY, V, BX, ROAD, FRAME]] = place.real, place.imag, 50.0, -49.0, abs(place), 0
        links[slot, [ROTATION, SHIFT, PIVOT, NOISE]] = 1.0, parent, parent / 2, complex(0.03, 5e-6)
        peers[slot, RANGE] = abs(parent)
    beacon, out = np.zeros(10), np.zeros(BASELINE_FIELDS)
    beacon[[PATH, TAG]] = abs(GPS), 7
    patch = np.zeros(1, np.int64), np.zeros(1, complex), np.ones(1), np.ones(1)
    derive(beacon, offers, np.zeros(count, np.int64), links, peers, *patch, 90.0, 0.0, edge, out)
    return out


def place_of(row):
    return complex(row[PX], row[PY])


@pytest.mark.parametrize("parents", [FAN, FAN[:2], FAN[4:]])
@pytest.mark.parametrize("place", [GPS, GPS + 3 + 8j])
def test_parents_that_agree_are_believed_exactly(parents, place):
    assert place_of(hop(parents, lambda parent: place)) == pytest.approx(place, abs=1e-6)


@pytest.mark.parametrize("turn", [0.01, -0.01])
def test_a_heading_that_all_parents_have_wrong_is_corrected_by_their_lengths(turn):
    row = hop(FAN, lambda parent: parent + (GPS - parent) * cmath.rect(1, turn))
    assert abs(place_of(row).imag) < 0.3 * abs(turn * GPS)
    assert abs(place_of(row)) == pytest.approx(abs(GPS), abs=0.01)


def test_a_hop_along_an_edge_adds_more_variance():
    inner, edge = (hop(FAN, lambda parent: GPS, each)[V] - 50.0 for each in (0.0, 1.0))
    assert edge > 5 * inner > 0


def test_a_stake_is_at_an_edge_if_one_side_of_its_patch_is_empty():
    ring = 60 * np.exp(2j * np.pi * np.arange(12) / 12 + 0.1j)
    assert edgeness(np.r_[0, ring] + 500j) == 0.0
    assert edgeness(np.r_[0, ring[ring.real > 0]] + 500j) == 1.0
    assert edgeness(np.r_[0, ring[ring.real < 0]]) == 1.0


@pytest.mark.parametrize(("road_m", "taken"), [(120.0, True), (200.0, False)])
def test_a_point_with_a_gps_stakes_tag_is_that_stake_only_if_the_road_fits(road_m, taken):
    beacon, out = np.zeros(10), np.zeros(BASELINE_FIELDS)
    beacon[[PATH, TAG]] = road_m, 0x30007
    nobody = (
        np.zeros((1, BASELINE_FIELDS)),
        np.zeros(1, np.int64),
        np.zeros((1, LINK_FIELDS), complex),
        np.zeros((1, COLUMNS)),
    )
    derive(beacon, *nobody, np.array([1, 7]), np.array([0j, 100 + 0j]), *np.ones((2, 2)), 90.0, 0.0, 0.0, out)
    assert (out[ROAD] < np.inf) == taken
