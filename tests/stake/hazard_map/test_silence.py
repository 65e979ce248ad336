"""One radio watches eleven neighbours, which pulse at the start of each round."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.doubts import doubts_about
from icestake.stake.hazard_map.lease import Listener
from icestake.stake.hazard_map.sheet import Sheet
from icestake.stake.hazard_map.silence import SilenceWatch
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet

ROUND_S = 60.0
MODEL = model_of(DataSheet(), (-1e3, -1e3, 1e3, 1e3), ROUND_S)
NOW_S = 10.5 * ROUND_S


def having_missed(tags, pulses=2):
    watch = SilenceWatch(MODEL, ROUND_S)
    for tag in range(1, 12):
        watch.watch(tag, (10 - pulses * (tag in tags)) * ROUND_S, 99 * ROUND_S)
    watch.review(NOW_S)
    return watch


def told(watch, others, first=100):
    for listener, other in enumerate(others, first):
        watch.hear_report(listener, NOW_S, other.report(NOW_S, 99))
    watch.review(NOW_S)
    return watch


@pytest.mark.parametrize(
    ("tags", "listeners", "verdict"),
    [([1, 2, 3, 4], 0, ([], False)), ([1, 2, 3, 4], 2, ([4, 3, 2, 1], True)), ([1], 4, ([1], False))],
)
def test_two_missed_pulses_are_a_lapse_only_if_other_listeners_missed_them_too(tags, listeners, verdict):
    assert told(having_missed(tags), [having_missed(tags)] * listeners).lapsed() == verdict


def test_one_listener_that_heard_a_stake_outweighs_all_that_missed_it():
    accusers = [having_missed([1])] * 6
    witness = told(having_missed([]), accusers)
    assert told(having_missed([1]), [*accusers, witness]).lapsed() == ([], False)


@given(st.binary(max_size=24))
def test_any_body_of_a_pulse_is_taken_or_dropped(body):
    listener = Listener(MODEL)
    assert len(listener.hear(NOW_S, NOW_S, body)) <= len(body) / 2
    listener.silence.review(NOW_S)


@given(st.complex_numbers(max_magnitude=900), st.complex_numbers(max_magnitude=88), st.floats(0.01, 3))
def test_doubts_bar_all_the_quads_that_a_tile_would(own, offset, radius):
    by_tile, by_doubts = Sheet(own), Sheet(own)
    by_tile.bar(tiles.DOUBT, own + offset, radius - 1e-6, is_new=True)
    assert all(map(by_doubts.take_doubt, doubts_about(own + offset, radius)))
    assert not (by_tile.tiles & ~by_doubts.tiles).any()


@pytest.mark.parametrize(("rounds", "is_outage"), [(1, False), (2, True)])
def test_one_bad_round_is_no_outage_however_many_frames_it_took(rounds, is_outage):
    watch = SilenceWatch(MODEL, ROUND_S)
    for tag in range(1, 12):
        watch.watch(tag, (10 - rounds * (tag < 9)) * ROUND_S, 99 * ROUND_S, frames=3)
    watch.review(NOW_S)
    assert tuple(map(bool, watch.lapsed())) == (is_outage, is_outage)
