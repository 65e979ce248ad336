"""A stake keeps its nearest GPS stakes, and one off their line if they stand in one."""

import pytest

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import SOUND
from icestake.stake.radio.outbox import Outbox
from tests.stake.net import MODEL

TRACK = [complex(100 * i, 3 * (-1) ** i) for i in range(1, 8)]


def kept(places: list[complex]) -> set[complex]:
    """By a stake at the origin that hears of them in this order."""
    beacons = Beacons(0, Outbox(), MODEL)
    beacons.begin_round(60.0)
    for number, place in enumerate(places, 1):
        source = Beacons(number, Outbox(), MODEL)
        source.begin_round(60.0)
        source.announce(Track(60.0, place, 0j, 0.5, 0.0), SOUND)
        beacons.hear(source.held[source.own_tag].record(), abs(place))
    return {places[int.from_bytes(tag, "little") - 1] for tag in beacons.held}


@pytest.mark.parametrize("order", [1, -1])
def test_the_nearest_stake_off_a_line_takes_the_place_of_the_furthest_on_it(order):
    assert kept([*TRACK, 1500j, 900j][::order]) == {*TRACK[:5], 900j}


def test_well_spread_anchors_are_kept_by_nearness_alone():
    assert kept([200j, *TRACK, 900j]) == {200j, *TRACK[:5]}
