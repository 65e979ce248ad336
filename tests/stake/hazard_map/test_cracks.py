"""Real stakes on ice that parts along x = 187, and what a handheld shows of that line."""

from unittest.mock import patch

import numpy as np
import pyarrow.dataset
import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.alarms import standing_alarms
from icestake.record.handhelds import read_handhelds
from icestake.record.reader import Record
from icestake.stake.integrity.gaps.amnesia import Amnesia
from tests.draws import progress
from tests.world.support import make

HOUR_S, COLUMNS, ROWS = 3600, 8, 6
WEST, EAST = {"box": [-99, -99, 187, 999]}, {"box": [187, -99, 999, 999]}
LINE = shapely.LineString([(189, 0), (189, 220)])
GPS = {(0, 0), (0, 5), (7, 0), (7, 5), (2, 3), (5, 2)}
MIDDLE = {"ids": ["s19"]}
BANKS = {"box": [187 - 90, -99, 187 + 90, 999]}  # all that have a link across


class Glacier:
    def __init__(self, folder, hours, faults, speed=0, stretch=1, shear=0, slip=0, on_h=1, columns=COLUMNS, **keys):
        rng = np.random.default_rng(1)
        stakes = [
            {"x": 50 * i + 25 * (j % 2) + rng.uniform(-5, 5), "y": 43.3 * j + rng.uniform(-5, 5)}
            | {
                "gps": int((i % COLUMNS, j) in GPS),
                "vx_m_per_day": speed + shear * 43.3 * j,
                "vy_m_per_day": slip * speed,
            }
            for j in range(ROWS)
            for i in range(columns)
        ]
        if stretch != 1:
            stakes = [each | {"x": 187 + stretch * (each["x"] - 187), "y": stretch * each["y"]} for each in stakes]
        self.west = {f"s{row}" for row, each in enumerate(stakes) if each["x"] < 187}
        team = [{"id": "team", "at_s": on_h * HOUR_S, "x": 90, "y": 110}]
        scenario = make(folder, stakes, {}, duration_s=hours * HOUR_S, fault=faults, handheld=team, **keys)
        run_sim(scenario, folder / "run", 1)
        self.run = folder / "run"
        self._rows = read_handhelds([folder / "run"])["team"]
        alarms = pyarrow.dataset.dataset(folder / "run" / "alarms").to_table().to_pylist()
        alarms = sorted((each for each in alarms if each["kind"] == "opening"), key=lambda each: each["t_s"])
        self.raised = [each for each in alarms if each["raised"]]
        self.standing = [each for each in {(a["stake"], a["about"]): a for a in alarms}.values() if each["raised"]]

    def clear(self, first_h, last_h=np.inf, column="clear"):
        rows = [row for row in self._rows if first_h <= row["t_s"] / HOUR_S <= last_h]
        return [shapely.from_wkb(row[column]) for row in rows]

    def assert_withheld_from(self, hour):
        """The handheld hears of a hectare of wiped stakes' ground, and the office's file would not reopen the gap."""
        assert not any(clear.intersection(LINE).length for clear in self.clear(hour))
        assert self.clear(hour, column="hedged")[-1].area > 10_000
        assert not Survey([self.run]).at().ground().clear.intersection(LINE).length

    def assert_barred_from(self, hour):
        """And not by closing all the ground."""
        assert not any(clear.intersection(LINE).length for clear in self.clear(hour))
        assert self.clear(hour)[-1].area > 10_000


def move(by_m, hour=2, select=EAST, duration_s=0):
    return {"kind": "move", "start_s": hour * HOUR_S, "duration_s": duration_s, "by_m": by_m, "select": select}


def crash(hour, disk, select):
    return {"kind": "crash", "start_s": hour * HOUR_S, "duration_s": 600, "disk": disk, "select": select}


@pytest.mark.parametrize(
    ("by_m", "off_s"), [([1.5, 0], 0), ([3, 0], 0), ([10, 0], 0), ([25, 0], 0), ([6, 10], 0), ([8, 0], 600)]
)
def test_a_sudden_gap_is_barred_within_the_hour_and_stays_barred(tmp_path, by_m, off_s):
    glacier = Glacier(tmp_path, 6, [move(by_m, duration_s=off_s)])
    assert glacier.clear(1, 2)[-1].intersection(LINE).length > 100
    glacier.assert_barred_from(3)


def test_a_small_gap_that_also_slips_is_barred(tmp_path):
    Glacier(tmp_path, 6, [move([1.5, 2.5])]).assert_barred_from(3)


@pytest.fixture(scope="module")
def sparse(tmp_path_factory):
    """Stakes with six neighbours, after a surge of the east side."""
    surge = {"kind": "surge", "start_s": 6 * HOUR_S, "duration_s": 24 * HOUR_S, "factor": 3, "select": EAST}
    return Glacier(tmp_path_factory.mktemp("sparse"), 56, [surge], speed=1, stretch=1.2, round_s=600)


def test_stakes_with_six_neighbours_bar_a_crevasse_that_opens_steadily(sparse):
    assert not any(clear.intersection(LINE).length for clear in sparse.clear(48)) and sparse.clear(48)[-1].area
    assert sparse.standing
    assert all((each["stake"] in sparse.west) != (each["about"] in sparse.west) for each in sparse.raised)


def test_stakes_with_six_neighbours_always_leave_some_ground_clear_beside_the_crevasse(sparse):
    assert all(clear.area for clear in sparse.clear(48))


def test_stakes_with_six_neighbours_leave_a_hectare_clear_beside_the_crevasse(sparse):
    sparse.assert_barred_from(48)


def test_a_crevasse_that_slips_three_times_as_fast_as_it_opens_is_barred(tmp_path):
    surge = {"kind": "surge", "start_s": 6 * HOUR_S, "factor": 3, "select": EAST}
    glacier = Glacier(tmp_path, 44, [surge], speed=0.27, slip=-3, stretch=1.1, round_s=600)
    assert glacier.standing
    assert all((each["stake"] in glacier.west) != (each["about"] in glacier.west) for each in glacier.raised)
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(36))


def test_a_crack_that_slips_six_times_as_fast_as_it_opens_among_few_stakes_is_barred(tmp_path):
    surge = {"kind": "surge", "start_s": 6 * HOUR_S, "factor": 3, "select": EAST}
    glacier = Glacier(tmp_path, 50, [surge], speed=0.8 / 6, slip=-6, stretch=1.15, round_s=600, seed=5)
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(44))


def test_a_crack_that_slips_fifteen_times_as_fast_as_it_opens_among_few_stakes_is_barred(tmp_path):
    surge = {"kind": "surge", "start_s": 6 * HOUR_S, "factor": 3, "select": EAST}
    glacier = Glacier(tmp_path, 50, [surge], speed=0.8 / 15, slip=-15, stretch=1.12, round_s=600, seed=942)
    assert glacier.standing
    assert all((each["stake"] in glacier.west) != (each["about"] in glacier.west) for each in glacier.raised)
    glacier.assert_barred_from(44)


@pytest.mark.parametrize("width_m", [65, 100])
def test_a_gap_that_tears_every_link_parts_the_central_map_within_the_hour(tmp_path, width_m):
    survey = Survey([Glacier(tmp_path, 3.6, [move([width_m, 0], hour=2.6)]).run])
    before, after = (moment.ground().clear for moment in survey.moments([2.6 * HOUR_S, 3.6 * HOUR_S]))
    assert before.intersection(LINE).length > 200
    gap, near_bank = shapely.box(189, 0, 187 + width_m, 220), shapely.box(*WEST["box"])
    assert not after.intersects(gap)
    assert after.intersection(near_bank).area > before.intersection(near_bank).area / 2  # the other has lost its place


@pytest.mark.parametrize(("spacing_m", "width_m", "number"), [(50, 65, 130), (50, 200, 151), (54, 100, 142)])
def test_a_gap_that_tears_every_link_is_barred_within_30_rounds_500_m_away(tmp_path, spacing_m, width_m, number):
    rng, columns = np.random.default_rng(number), 700 // spacing_m
    stakes = [
        {"x": spacing_m * (i + j % 2 / 2) + rng.uniform(-5, 5), "y": 0.866 * spacing_m * j + rng.uniform(-5, 5)}
        | {"gps": int(i % 3 == 0 and j in (0, ROWS - 1))}
        for j in range(ROWS)
        for i in range(columns)
    ]
    x = (columns - 3.25) * spacing_m
    fault = move([width_m, 0], hour=number / 60, select={"box": [x, -99, 9999, 999]})
    team = [{"id": "team", "at_s": HOUR_S, "x": x - 500, "y": 110}]
    scenario = make(tmp_path, stakes, {}, duration_s=(number + 70) * 60, fault=[fault], handheld=team)
    run_sim(scenario, run := tmp_path / "run", 1)
    clear = [shapely.from_wkb(row["clear"]) for row in read_handhelds([run])["team"]][number - 61 :]
    line = shapely.LineString([(x, -99), (x, 999)])
    assert not any(each.intersection(line).length for each in clear[30:]), "the handheld bars the gap"
    cuts = [each for each in standing_alarms(Record(run), (number + 30) * 60) if each.kind == "cut"]
    across = [(stakes[int(each.stake[1:])]["x"] < x) != (stakes[int(each.about[1:])]["x"] < x) for each in cuts]
    assert len(cuts) >= 15 and all(across), "the links across the gap are cut, and no others"
    progress("shows the ground before", clear[0].intersection(line).length > 80, clear[0].intersection(line).length)
    progress("shows other ground after", clear[-1].area > 40_000, clear[-1].area)


def test_a_gap_that_closes_is_clear_again(tmp_path):
    glacier = Glacier(tmp_path, 9, [move([3, 0]), move([-3, 0], hour=4)])
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(3, 4))
    assert glacier.clear(8)[-1].intersection(LINE).length > 100


RESTARTS = {
    "with their disks": [crash(72, "keep", {"all": True})],
    "each side in turn without": [crash(60, "empty", EAST), crash(72, "empty", WEST)],
}


@pytest.mark.parametrize("how", RESTARTS)
@pytest.mark.usefixtures("vouching_after_wipes")
def test_a_crevasse_that_has_stopped_opening_stays_barred_after_restarts(tmp_path, how):
    surge = {"kind": "surge", "start_s": 6 * HOUR_S, "duration_s": 24 * HOUR_S, "factor": 3, "select": EAST}
    Glacier(tmp_path, 96, [surge, *RESTARTS[how]], speed=1, round_s=600).assert_barred_from(48)


@pytest.mark.usefixtures("vouching_after_wipes")
def test_a_gap_stays_barred_if_one_side_loses_its_disks_soon_after_the_other(tmp_path):
    wipes = [crash(minute / 60, "empty", side) | {"duration_s": 60} for minute, side in ((152, EAST), (168, WEST))]
    glacier = Glacier(tmp_path, 5.5, [move([3, 0], hour=1.5), *wipes])
    glacier.assert_barred_from(2.5)


@pytest.mark.parametrize(
    "fault",
    [
        move([2, 0], select=MIDDLE),
        move([5, 6], select=MIDDLE),
        move([-20, 0], select=MIDDLE, duration_s=300),
        {"kind": "range_error", "start_s": 2 * HOUR_S, "duration_s": HOUR_S, "extra_m": 4, "select": MIDDLE},
    ],
)
def test_one_stake_that_is_moved_or_misreads_is_no_crevasse(tmp_path, fault):
    raised = Glacier(tmp_path, 5, [fault]).raised
    progress("no false `opening`", not raised, raised)


def test_two_stakes_that_are_replanted_at_once_take_back_the_gap_that_their_neighbour_sees(tmp_path):
    glacier = Glacier(tmp_path, 5, [move([0, 8], hour=1.5, select={"ids": ["s27", "s28"]})])
    assert glacier.raised and not glacier.standing


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a stake at the edge cannot tell its replanting from a gap"
)
def test_two_stakes_that_are_replanted_at_the_edge_leave_no_gap(tmp_path):
    assert not Glacier(tmp_path, 4, [move([0, -8], hour=1, select={"ids": ["s3", "s4"]})]).standing


@pytest.mark.usefixtures("vouching_after_wipes")
def test_a_gap_stays_barred_if_both_sides_lose_their_disks_at_once(tmp_path):
    Glacier(tmp_path, 4.5, [move([3, 0], hour=1), crash(2, "empty", {"all": True})]).assert_barred_from(2)


@pytest.mark.parametrize("others", [[], [crash(2, "keep", {"ids": [f"s{n}" for n in range(48) if n % 8 in (0, 7)]})]])
@pytest.mark.usefixtures("vouching_after_wipes")
def test_a_handheld_that_is_switched_on_after_both_banks_were_wiped_bars_the_gap(tmp_path, others):
    Glacier(tmp_path, 5, [move([3, 0], hour=1), crash(2, "empty", BANKS), *others], on_h=3).assert_barred_from(3)


def test_a_gap_stays_barred_for_new_handhelds_if_both_banks_and_all_their_neighbours_were_wiped(tmp_path):
    """Only stakes over two ranges east of it keep their disks."""
    faults = [move([3, 0], hour=8), crash(20, "empty", {"box": [-99, -99, 400, 999]})]
    Glacier(tmp_path, 54, faults, on_h=51, columns=12, round_s=300).assert_withheld_from(51)


@pytest.fixture(scope="module")
def closed_while_wiped(tmp_path_factory):
    faults = [move([3, 0], hour=1), crash(2, "empty", BANKS), move([-3, 0], hour=2.1)]
    with patch.object(Amnesia, "forgotten_s", return_value=-np.inf):  # as with the office's file
        return Glacier(tmp_path_factory.mktemp("closed"), 6, faults, on_h=3)


def test_wiped_banks_keep_no_alarm_about_a_gap_that_has_closed_meanwhile(closed_while_wiped):
    assert not closed_while_wiped.standing


def test_a_gap_that_closed_while_its_banks_were_wiped_is_clear_again(closed_while_wiped):
    assert closed_while_wiped.clear(5)[-1].intersection(LINE).length > 100


def test_a_handheld_shows_shearing_ice_whose_stakes_are_usable_with_rounds_of_20_minutes(tmp_path):
    assert Glacier(tmp_path, 40, [], speed=0.3, shear=0.006, round_s=1200).clear(30)[-1].area > 10_000
