"""Stakes near a handheld, where frames collide."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from icestake.stake.hazard_map.silence import SilenceWatch
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet
from icestake.stake.schedule.timetable import Timetable
from icestake.stake.schedule.turns import PARTS, part_of

ROUND_S = 60.0
MODEL = model_of(DataSheet(radio=replace(DataSheet().radio, collisions=True)), (-1e3, -1e3, 1e3, 1e3), ROUND_S)
RIVALS = 1, 1 + PARTS


def wakes_s(tag):
    timetable, around = Timetable(MODEL, tag, 0.0), SimpleNamespace(tags_near=lambda: RIVALS)
    for number in range(100, 400):
        timetable.begin(number * ROUND_S, 1)
        timetable.hear(number * ROUND_S, [], True)
        timetable.review(is_busy=False, is_refilling=False, is_listener=False, is_leased=True)
        yield timetable.sleep(1, True, around)[0]


def test_calm_neighbours_never_pulse_in_the_same_turn():
    assert not set(wakes_s(RIVALS[0])) & set(wakes_s(RIVALS[1]))


@pytest.mark.parametrize(("listener", "is_missed"), [(2, True), (RIVALS[1], False)])
def test_a_pulse_is_missed_as_soon_as_its_part_of_the_round_is_over(listener, is_missed):
    watch = SilenceWatch(MODEL, ROUND_S)
    watch.keep_turns(listener, part_of)
    watch.watch(1, 10.4 * ROUND_S, 99 * ROUND_S)
    watch.review(now_s := 11.5 * ROUND_S)
    assert bool(watch.report(now_s, 99)) == is_missed


def test_the_rim_of_what_may_be_an_outage_is_barred_before_any_alert():
    watch, rim = SilenceWatch(MODEL, ROUND_S), [1, 2, 3, 4, 5]
    for tag in range(1, 12):
        watch.watch(tag, (7 if tag in rim else 10) * ROUND_S, 99 * ROUND_S)
    watch.review(10.5 * ROUND_S)
    assert watch.lapsed() == (rim, False)
