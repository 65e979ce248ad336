"""Whole stakes that restart or lose their disks beside a hazard."""

import pytest
import shapely
from shapely.affinity import translate

from tests.stake.hazard_map.test_cracks import BANKS, HOUR_S, LINE, Glacier, crash, move


@pytest.mark.parametrize(
    ("gap_h", "wipe_h", "on_h", "hours", "round_s"),
    [(0.55, 0.75, 3, 4.2, 60), (1, 2, 3, 4.2, 60), (5, 10, 34, 40, 300)],
    ids=["in the first hour", "that day", "a day later"],
)
def test_a_new_handheld_shows_no_gap_whose_district_was_wiped(tmp_path, gap_h, wipe_h, on_h, hours, round_s):
    """Only stakes over two ranges east of the gap keep their disks, and they restart too."""
    near, far = {"box": [-99, -99, 400, 999]}, {"box": [400, -99, 999, 999]}
    faults = [move([3, 0], hour=gap_h), crash(wipe_h, "empty", near), crash(wipe_h, "keep", far)]
    Glacier(tmp_path, hours, faults, on_h=on_h, columns=12, round_s=round_s).assert_withheld_from(on_h)


def test_a_gap_that_stakes_without_places_found_is_not_shown_once_they_are_wiped(tmp_path):
    """No receiver has a fix until the wipe."""
    faults = [
        {"kind": "gps_outage", "start_s": 0, "duration_s": 2.5 * HOUR_S, "select": {"all": True}},
        move([3, 0], hour=1),
        crash(2.5, "empty", {"all": True}),
    ]
    glacier = Glacier(tmp_path, 5, faults)
    assert any(each["t_s"] < 2 * HOUR_S for each in glacier.raised)
    glacier.assert_withheld_from(2)


def test_a_restart_of_all_does_not_spread_a_dead_stakes_bar(tmp_path):
    death = {"kind": "crash", "start_s": 1.5 * HOUR_S, "select": {"ids": ["s20"]}}
    glacier = Glacier(tmp_path, 5.4, [death, crash(3, "keep", {"ids": [f"s{n}" for n in range(48) if n != 20]})])
    before, after = glacier.clear(2, 2.95)[-1], glacier.clear(5)[-1]
    assert after.area > 0.7 * before.area > 20_000
    assert not after.intersects(shapely.Point(200, 87).buffer(20))


@pytest.mark.parametrize("is_later", [False, True], ids=["that day", "as a day later"])
def test_a_running_handheld_keeps_a_gap_whose_banks_are_wiped_before_they_have_places_again(
    tmp_path, request, is_later
):
    if is_later:
        request.getfixturevalue("vouching_after_wipes")
    glacier = Glacier(tmp_path, 3.5, [move([5, 0], hour=1.5), crash(1.75, "empty", BANKS)], seed=3, columns=7)
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(1.75))


@pytest.mark.parametrize("step_h", [0, -1.5])
def test_a_gap_that_opens_while_its_banks_have_lost_their_disks_is_not_shown_as_clear(tmp_path, step_h):
    """No stake ever has two ranges of a link across it."""
    wipe = crash(1.5, "empty", {"all": True}) | {"duration_s": 300}
    reset = {"kind": "clock", "start_s": 1.55 * HOUR_S, "step_s": step_h * HOUR_S, "select": {"all": True}}
    glacier = Glacier(tmp_path, 3.2, [wipe, move([3, 0], hour=1.52), *[reset] * bool(step_h)], columns=6)
    assert glacier.clear(1, 1.5)[-1].intersection(LINE).length
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(2))


def test_such_a_gap_is_not_shown_as_clear_a_day_later_and_refilled_stakes_vouch_again(tmp_path):
    """Both banks and their neighbours are wiped, and so is one stake among the rest."""
    wipes = [crash(8, "empty", {"box": [280, -99, 999, 999]}), crash(8, "empty", {"ids": ["s25"]})]
    parting = move([3, 0], hour=8.05, select={"box": [437, -99, 999, 999]})
    shown = Glacier(tmp_path, 41, [*wipes, parting], on_h=38, columns=12, round_s=600).clear(38)
    assert not any(clear.intersection(translate(LINE, 250)).length for clear in shown)
    assert shown[-1].contains(shapely.Point(50, 87))
