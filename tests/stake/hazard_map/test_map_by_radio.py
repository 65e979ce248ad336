"""Sweeps among stakes that are told their places. A standing handheld has booked all of them, which is 1.2 km."""

import numpy as np
import pytest
import shapely

from icestake.stake.hazard_map.booking import DISC_ROUNDS
from icestake.stake.hazard_map.handheld import Handheld
from icestake.stake.hazard_map.sweeper import Sweeper
from tests.stake.hazard_map.bench import LOST_M, ROUND_S, Bench, place

COLUMNS, ROWS = 26, 10
WEST = {"west": ((2, 4), 55)}
EAST = range(19, COLUMNS)  # from 770 m away


def fault(kind, first, rounds, columns, **keys):
    box = [place(columns[0], 0)[0] - 1, -1, place(columns[-1], 1)[0] + 1, 1000]
    times = {"start_s": first * ROUND_S} | ({"duration_s": rounds * ROUND_S} if rounds else {})
    return {"kind": kind, **times, "select": {"box": box}} | keys


def inland(columns):
    return {(column, row) for column in columns for row in range(2, ROWS - 2)}


def shows(bench, name, number, columns):
    """Whether it shows nearly all of those. A lost word closes a few cells until the next sweep."""
    return len(bench.on(name, number) & inland(columns)) >= 0.95 * len(inland(columns))


def columns_on(bench, name, numbers):
    return {column for number in numbers for column, _ in bench.on(name, number)}


def lost_after_a_restart(column, row, number, rounds_up):
    return LOST_M if number > 60 and rounds_up < 30 else 2.5


def assert_safe(bench):
    report = bench.check()
    assert report.promises["budget"].holds and report.handhelds["safe"] and report.handhelds["stake_rounds"] > 500
    return report.handhelds


def test_a_handheld_has_the_map_within_ten_rounds_and_no_ground_beyond_the_stakes(tmp_path):
    bench, all_over = Bench(tmp_path, COLUMNS, ROWS, 100, WEST | {"edge": ((0, -1), 75)}), range(2, COLUMNS - 2)
    assert all(shows(bench, "west", number, all_over) for number in range(64, 100))
    assert all(shows(bench, "edge", number, all_over) for number in range(84, 100))
    hull = shapely.MultiPoint([place(*cell) for cell in bench.cells]).convex_hull.buffer(6)
    assert hull.covers(shapely.union_all([bench.shown("west", number) for number in range(55, 100)]))
    assert max(each["peak_bytes_per_hour"] for each in assert_safe(bench)["each"]) < 1000


def test_only_booked_stakes_sweep_and_they_stop_once_the_handheld_is_off(tmp_path, monkeypatch):
    wake = Handheld.wake
    monkeypatch.setattr(Handheld, "wake", lambda self, t_s, heard: wake(self, t_s, heard) * (t_s < 60 * ROUND_S))
    bench = Bench(tmp_path, 16, 5, 62 + DISC_ROUNDS, {"west": ((1, 2), 55)}, radius_m=200.0)
    booked = sum(np.hypot(*np.subtract(place(*cell), place(1, 2))) < 260 for cell in bench.cells)
    assert 20 * booked < bench.bytes[90] < 45 * booked < 25 * len(bench.cells)
    assert not any(bench.bytes[number] for number in range(59 + DISC_ROUNDS, 62 + DISC_ROUNDS))


def test_no_ground_is_clear_where_a_stake_that_cannot_vouch_may_stand(tmp_path):
    reaches_m = {(8, 4): 4.9, (12, 5): 12.0, (18, 4): LOST_M}  # usable but not for long, wide, and without a place
    bench = Bench(tmp_path, COLUMNS, ROWS, 72, WEST, lambda column, row, *_: reaches_m.get((column, row), 2.5))
    for number in range(55, 72):
        assert not bench.on("west", number) & reaches_m.keys()
        assert not bench.shown("west", number).dwithin(shapely.Point(place(12, 5)), 12)
    assert bench.on("west", 70) | bench.on("west", 71) >= inland([3, 4, 5])


def test_a_stake_whose_region_jumps_is_off_the_map_a_kilometre_away_in_five_rounds(tmp_path):
    def reach_m(column, row, number, _):
        return 9.0 if (column, row) == (23, 5) and number >= 66 else 2.5

    bench = Bench(tmp_path, COLUMNS, ROWS, 80, WEST, reach_m)
    assert (23, 5) in bench.on("west", 65)
    assert not any((23, 5) in bench.on("west", number) for number in range(71, 80))
    assert shows(bench, "west", 79, range(2, 20))


def test_a_handheld_is_safe_when_far_stakes_widen_at_once(tmp_path):
    def reach_m(column, row, number, _):
        return 12.0 if number >= 66 and column in EAST else 2.5

    assert assert_safe(Bench(tmp_path, COLUMNS, ROWS, 76, WEST, reach_m))["awaiting_news"] > 0


@pytest.mark.parametrize("kind", ["silence", "partition", "pause"])
def test_no_news_means_not_clear_and_the_ground_reopens_afterwards(tmp_path, kind):
    outage = fault(kind, 66, 12, range(14, COLUMNS))
    bench = Bench(tmp_path, COLUMNS, ROWS, 88, WEST | {"inside": ((20, 4), 55)}, fault=[outage])
    assert shows(bench, "west", 65, range(15, 24)) and shows(bench, "inside", 65, range(15, 24))
    assert bench.shown("inside", 74).is_empty
    assert max(columns_on(bench, "west", range(74, 78))) < 14 and shows(bench, "west", 77, range(2, 11))
    assert all(shows(bench, name, 87, range(2, COLUMNS - 2)) for name in ("west", "inside"))


@pytest.mark.parametrize("columns", [EAST, range(5, COLUMNS)], ids=["far", "near"])
def test_stakes_that_fell_silent_just_before_a_handheld_came_are_never_shown(tmp_path, columns):
    bench = Bench(tmp_path, COLUMNS, ROWS, 70, WEST, fault=[fault("silence", 51, 0, columns)])
    assert max(columns_on(bench, "west", range(55, 70))) < columns[0]
    assert bench.on("west", 68) | bench.on("west", 69) >= inland(range(2, min(columns[0] - 2, 12)))


def test_a_restarted_patch_is_off_the_map_though_none_of_it_knows_where_it_stands(tmp_path):
    crash, handhelds = fault("crash", 66, 1, range(10, COLUMNS), disk="empty"), WEST | {"inside": ((20, 4), 55)}
    bench = Bench(tmp_path, COLUMNS, ROWS, 80, handhelds, lost_after_a_restart, fault=[crash])
    assert shows(bench, "west", 65, range(10, 24))
    assert not bench.on("inside", 69) & inland(range(14, COLUMNS))
    assert max(columns_on(bench, "west", range(75, 80))) < 10 and shows(bench, "west", 79, range(2, 7))
    assert_safe(bench)


@pytest.mark.parametrize(
    "more",
    [[], [fault("clock", 66, 0, EAST, step_s=500 * ROUND_S)], [fault("silence", 62, 12, range(7))]],
    ids=["plainly", "with wrong clocks", "while the handheld is cut off"],
)
def test_a_far_patch_that_restarts_is_off_the_map_in_time_and_stays_off(tmp_path, more):
    faults, handhelds = [fault("crash", 66, 1, EAST), *more], WEST | {"late": ((3, 6), 75)}
    bench = Bench(tmp_path, COLUMNS, ROWS, 86, handhelds, lost_after_a_restart, fault=faults)
    assert max(columns_on(bench, "west", range(74, 86)) | columns_on(bench, "late", range(75, 86))) < EAST[0]
    assert shows(bench, "west", 85, range(2, 12)) and shows(bench, "late", 85, range(2, 12))
    assert_safe(bench)


@pytest.mark.parametrize("kind", ["silence", "partition"])
def test_a_handheld_is_safe_when_an_outage_hides_restarts_and_most_frames_are_lost(tmp_path, kind):
    faults = [fault(kind, 70.5, 0, range(7, 14)), fault("crash", 70.5, 0.02, range(7, 14))]
    bench = Bench(
        tmp_path, 14, ROWS, 80, WEST, lost_after_a_restart, fault=faults, radio={"loss": 0.5, "edge_loss": 0.6}
    )
    judged = assert_safe(bench)
    assert judged["unsafe"] == 0 < judged["awaiting_news"]


@pytest.mark.parametrize("cells", [[(14, 5)], [(14, 5), (15, 5)]])
def test_one_or_two_stakes_that_restart_close_only_their_own_ground(tmp_path, cells):
    crash = fault("crash", 66, 1, EAST) | {"select": {"ids": [f"s{column * ROWS + row}" for column, row in cells]}}
    bench = Bench(tmp_path, COLUMNS, ROWS, 82, WEST, lost_after_a_restart, fault=[crash])
    assert not any(bench.on("west", number) & set(cells) for number in range(71, 82))
    assert shows(bench, "west", 81, [*range(2, 12), *range(19, 24)])


def test_a_stake_whose_clock_runs_ahead_makes_no_word_seem_fresher(tmp_path):
    """Those east of the handheld lead by two sweeps, and then the far ones restart."""
    faults = [fault("clock", 50, 0, range(8, COLUMNS), step_s=2 * ROUND_S), fault("crash", 66, 1, EAST)]
    assert assert_safe(Bench(tmp_path, COLUMNS, ROWS, 78, WEST, lost_after_a_restart, fault=faults))["unsafe"] == 0


@pytest.mark.parametrize("kind", ["lost", "cut", "opening"])
def test_a_hazard_is_known_a_kilometre_away_in_ten_rounds_and_stays_known(tmp_path, kind):
    def alarms(column, row, number):
        return [((24, 5), kind)] * ((column, row) == (23, 5) and number >= 66)

    bench = Bench(tmp_path, COLUMNS, ROWS, 92, WEST | {"late": ((2, 6), 78)}, alarms=alarms)
    assert not bench.on("west", 65, "hazards")
    assert not any((24, 5) in bench.on("late", number) for number in range(78, 92))
    for name, number in [*(("west", number) for number in range(76, 92)), ("late", 91)]:
        assert (24, 5) in bench.on(name, number, "hazards") - bench.on(name, number)


def test_a_hazard_crosses_stakes_that_spend_all_their_bytes_on_finding_their_places(tmp_path):
    def alarms(column, row, number):
        return [((24, 5), "opening")] * ((column, row) == (23, 5) and number >= 68)

    def is_busy(column, _, number):
        return 8 <= column <= 17 and number >= 66

    bench = Bench(tmp_path, COLUMNS, ROWS, 78, WEST, alarms=alarms, is_busy=is_busy)
    assert (24, 5) in bench.on("west", 67) and (24, 5) in bench.on("west", 77, "hazards")
    assert bench.check().promises["budget"].holds


@pytest.mark.parametrize(("kind", "is_mended"), [("cut", True), ("cut", False), ("opening", True)])
def test_a_bar_ends_some_sweeps_after_its_alarm(tmp_path, kind, is_mended):
    def alarms(column, row, number):
        return [((9, 5), kind)] * ((column, row) == (8, 5) and 62 <= number <= (70 if is_mended else 999))

    bench = Bench(tmp_path, 12, ROWS, 88, WEST, alarms=alarms, alarms_end=True)
    assert not any((9, 5) in bench.on("west", number) for number in range(65, 73))
    assert ((9, 5) in bench.on("west", 87)) == is_mended


def test_a_handheld_out_of_earshot_goes_on_showing_its_crevasses(tmp_path):
    def alarms(column, row, _):
        return [((3, 1), "opening")] * ((column, row) == (2, 1))

    silence = {"kind": "silence", "start_s": 60 * ROUND_S, "select": {"all": True}}
    bench = Bench(tmp_path, 6, 4, 190, {"team": ((0, 1), 50)}, alarms=alarms, fault=[silence])
    assert (bar := bench.shown("team", 59, "hazards")).area
    assert bench.shown("team", 189, "hazards").covers(bar.buffer(-46))


def test_stakes_that_missed_a_booking_ask_for_it(tmp_path, monkeypatch):
    """Those east of the handheld hear no booking in its first five rounds."""
    hear = Sweeper.hear_bookings

    def deaf_at_first(self, body, now_s):
        is_east = self._own.place.real > self._own._grid.place(*place(6, 0)).real
        return None if is_east and now_s < 60 * ROUND_S else hear(self, body, now_s)

    monkeypatch.setattr(Sweeper, "hear_bookings", deaf_at_first)
    bench = Bench(tmp_path, 14, ROWS, 75, WEST)
    assert max(columns_on(bench, "west", [59])) < 9 and shows(bench, "west", 74, range(2, 12))


def test_a_team_at_30_km_an_hour_sees_its_way_ahead_beside_two_that_stand(tmp_path):
    trip = {"route": [list(place(24, 4))], "leave_s": 70 * ROUND_S, "speed_kmh": 30}
    handhelds = {"drive": ((1, 4), 62, trip), "one": ((10, 4), 55), "two": ((14, 5), 55)}
    bench = Bench(tmp_path, COLUMNS, ROWS, 73, handhelds, radius_m=500.0)
    rows = [row for row in bench.rows["drive"] if row["t_s"] >= 70 * ROUND_S and row["x"] < place(22, 4)[0]]
    for row in rows:
        ahead = shapely.LineString([(row["x"], row["y"]), (min(row["x"] + 500, place(23, 4)[0]), row["y"])])
        assert shapely.from_wkb(row["clear"]).intersection(ahead).length > 0.9 * ahead.length
    assert len(rows) > 6 and shows(bench, "one", 69, range(4, 17)) and shows(bench, "two", 69, range(8, 21))
    assert_safe(bench)


def test_each_of_many_handhelds_is_shown_the_ground_that_is_nearest_to_it(tmp_path):
    cells = [(column, row) for column in (2, 6, 10) for row in (2, 7)]
    bench = Bench(tmp_path, 13, ROWS, 72, {str(cell): (cell, 55) for cell in cells}, radius_m=500.0)
    for column, row in cells:
        beside = {(column + across, row + up) for across in (-1, 0, 1) for up in (-1, 0, 1)}
        assert np.mean([len(bench.on(str((column, row)), number) & beside) for number in range(66, 72)]) > 7
    assert_safe(bench)


def test_the_handhelds_record_does_not_depend_on_the_workers(tmp_path):
    one, three = (Bench(tmp_path / str(workers), 12, 8, 64, WEST, workers=workers) for workers in (1, 3))
    assert one.rows == three.rows and len(one.on("west", 63)) > 40


def test_the_smallest_frames_carry_the_map(tmp_path):
    bench = Bench(tmp_path, 12, ROWS, 66, WEST, radio={"max_frame_bytes": 64, "frame_overhead_bytes": 16})
    assert shows(bench, "west", 65, range(2, 10))


def test_ground_is_clear_within_ten_rounds_once_its_stakes_have_recovered(tmp_path):
    def reach_m(column, row, number, _):
        return 9.0 if column >= 14 and number < 64 else 2.5

    assert shows(Bench(tmp_path, COLUMNS, ROWS, 74, WEST, reach_m), "west", 73, range(2, COLUMNS - 2))


def test_a_team_that_stays_on_its_route_comes_before_the_office_for_only_half_an_hour(tmp_path, monkeypatch):
    speak, passing = Sweeper.speak, set()

    def watched(sweeper, now_s, *rest):
        is_sent = speak(sweeper, now_s, *rest)
        passing.update([now_s // ROUND_S] * sweeper._agenda.is_passing)
        return is_sent

    monkeypatch.setattr(Sweeper, "speak", watched)
    bench = Bench(tmp_path, 7, 4, 60, {"parked": ((1, 2), 5, {"route": [list(place(6, 2))], "speed_kmh": 0.1})})
    assert 30 in passing and max(passing) < 40 and bench.on("parked", 59)
