"""Scenarios whose links and ranges come from a file of field readings."""

import numpy as np
import pytest

from icestake.world.emulator import Emulator
from icestake.world.placement import place
from tests.world.support import drive, field, make, origin, partner


def surveyed(folder, count, readings, **keys):
    lines = [f"{t_s},s{a},s{b},{range_m}" for t_s, a, b, range_m in readings]
    (folder / "field.csv").write_text("\n".join(["t_s,a,b,range_m", *lines]))
    return make(folder, [{"gps": 1}] + [{"x": "", "y": ""}] * (count - 1), readings="field.csv", **keys)


def test_ranging_returns_the_newest_reading_so_far_once_and_with_its_age(tmp_path):
    readings = [(0, 0, 1, 10), (0, 1, 0, 10), (-5, 1, 0, 9), (-9, 0, 1, -8), (60, 0, 1, 11), (300, 1, 0, 5000)]
    wakes = drive(surveyed(tmp_path, 2, readings, duration_s=420), ask=lambda row: [] if row else [1])
    assert [wake.ranges_m[0] for wake in wakes if wake.row == 0] == [10, 11, None, None, None, 5000, None]
    taken = [wake for wake in wakes if wake.row == 0 and wake.ranges_m[0]]
    assert [wake.t_s - wake.ranges_m[0].age_s for wake in taken] == pytest.approx([0, 60, 300])


@pytest.mark.parametrize(("joined_s", "ranges_m"), [(0, [10, 11, 12]), (60, [11, 12]), (120, [12])])
def test_a_host_that_joins_a_run_hands_out_no_row_that_an_earlier_life_may_have(tmp_path, joined_s, ranges_m):
    scenario = surveyed(tmp_path, 2, [(0, 0, 1, 10), (120, 0, 1, 11), (121, 0, 1, 12)], duration_s=420)
    emulator, asked = Emulator(scenario), [[int(scenario.addresses[1])]]
    emulator.join(joined_s)
    results = [emulator.measure(np.array([0]), np.array([t_s]), asked)[0][0] for t_s in (0, 60, 120, 120.5, 180, 240)]
    assert [each for each in results if each] == ranges_m


def test_the_rows_from_before_a_host_joined_are_handed_out_once_its_stakes_have_their_readings_back(tmp_path):
    scenario = surveyed(tmp_path, 2, [(0, 0, 1, 10)], duration_s=900)
    emulator, asked = Emulator(scenario), [[int(scenario.addresses[1])]]
    emulator.join(300)
    emulator.release_rows(480)
    results = [emulator.measure(np.array([0]), np.array([t_s]), asked)[0][0] for t_s in range(360, 660, 60)]
    assert results == [None, None, 10, None, None]


def test_the_links_are_the_pairs_in_the_file(tmp_path):
    wakes = drive(surveyed(tmp_path, 4, [(0, 0, 1, 500), (9e9, 2, 1, 5)], duration_s=180), shares=4)
    assert {(origin(f)[0], wake.row) for wake in wakes for f in wake.frames} == {(0, 1), (1, 0), (1, 2), (2, 1)}


@pytest.mark.parametrize("shares", [1, 80])
def test_each_reading_is_used_once_though_both_ends_ask_and_some_exchanges_fail(tmp_path, shares):
    readings = [(480 * n, row, row + 1, row + n / 8) for row in range(0, 80, 2) for n in range(3)]
    scenario = surveyed(tmp_path, 80, readings, duration_s=1440, radio={"loss": 0.1})
    wakes = drive(scenario, lambda *_: [], partner, shares)
    assert sorted(wake.ranges_m[0] for wake in wakes if wake.ranges_m != [None]) == [row[3] for row in readings]


def test_shares_are_equal_and_compact(tmp_path):
    scenario = make(tmp_path, field(1000))
    owners = place(scenario, 7)
    assert sorted(set(np.bincount(owners))) == [142, 143]
    areas = [np.ptp(scenario.ice.xy[owners == share], axis=0).prod() for share in range(7)]
    assert sum(areas) <= np.ptp(scenario.ice.xy, axis=0).prod()
