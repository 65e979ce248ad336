"""Editions begin in rounds 20, 40, 76 and 112."""

import pytest
import shapely

from tests.stake.hazard_map.bench import LOST_M, ROUND_S, Bench, place

COLUMNS, ROWS = 26, 10
WEST = {"west": ((2, 4), 55)}


def fault(kind, first, rounds, columns, **keys):
    box = [place(columns[0], 0)[0] - 1, -1, place(columns[-1], 1)[0] + 1, 1000]
    times = {"start_s": first * ROUND_S} | ({"duration_s": rounds * ROUND_S} if rounds else {})
    return {"kind": kind, **times, "select": {"box": box}} | keys


def inland(columns):
    return {(column, row) for column in columns for row in range(2, ROWS - 2)}


def test_a_handheld_has_the_map_within_ten_rounds_and_no_ground_beyond_the_stakes(tmp_path):
    bench = Bench(tmp_path, COLUMNS, ROWS, 120, WEST | {"edge": ((0, -1), 75)})
    assert bench.on("west", 64) >= inland(range(2, COLUMNS - 2)) <= bench.on("edge", 84)
    hull = shapely.MultiPoint([place(*cell) for cell in bench.cells]).convex_hull.buffer(6)
    assert hull.covers(shapely.union_all([bench.shown("west", number) for number in range(55, 120)]))
    assert all(bench.on("west", number) >= inland(range(2, COLUMNS - 2)) for number in range(64, 120))
    report = bench.check()
    assert report.promises["budget"].holds and report.handhelds["safe"] and report.handhelds["stake_rounds"] > 10_000
    assert max(each["peak_bytes_per_hour"] for each in report.handhelds["each"]) < 1000


def test_no_ground_is_clear_where_a_stake_that_cannot_vouch_may_stand(tmp_path):
    reaches_m = {(8, 4): 4.5, (12, 5): 12.0, (18, 4): LOST_M}  # usable but not for long, wide, and without a place
    bench = Bench(tmp_path, COLUMNS, ROWS, 110, WEST, lambda column, row, *_: reaches_m.get((column, row), 2.5))
    for number in range(64, 110):
        assert not bench.on("west", number) & reaches_m.keys()
        assert bench.shown("west", number).distance(shapely.Point(place(12, 5))) >= 12
    assert bench.on("west", 109) >= inland([3, 4, 5])


def test_a_stake_whose_region_jumps_is_off_the_map_a_kilometre_away_in_twenty_rounds(tmp_path):
    def reach_m(column, row, number, _):
        return 9.0 if (column, row) == (23, 5) and number >= 66 else 2.5

    bench = Bench(tmp_path, COLUMNS, ROWS, 110, WEST, reach_m)
    assert (23, 5) in bench.on("west", 65)
    assert not any((23, 5) in bench.on("west", number) for number in range(86, 110))
    assert bench.on("west", 86) >= inland(range(2, 20))


@pytest.mark.parametrize("kind", ["silence", "partition", "pause"])
def test_no_news_means_not_clear_and_the_ground_reopens_afterwards(tmp_path, kind):
    handhelds = WEST | {"inside": ((20, 4), 55)}
    bench = Bench(tmp_path, COLUMNS, ROWS, 140, handhelds, fault=[fault(kind, 66, 44, range(14, COLUMNS))])
    assert bench.on("west", 65) >= inland(range(15, 24)) <= bench.on("inside", 65)
    assert bench.shown("inside", 74).is_empty
    assert not {column for column, _ in bench.on("west", 105)} & set(range(14, COLUMNS))
    assert bench.on("west", 105) >= inland(range(2, 11))
    assert bench.on("west", 139) >= inland(range(2, COLUMNS - 2)) <= bench.on("inside", 139)


def test_a_restarted_patch_is_off_the_map_though_none_of_it_knows_where_it_stands(tmp_path):
    def reach_m(column, row, number, rounds_up):
        return LOST_M if number > 60 and rounds_up < 40 else 2.5

    crash = fault("crash", 66, 1, range(10, COLUMNS), disk="empty")
    bench = Bench(tmp_path, COLUMNS, ROWS, 90, WEST | {"inside": ((20, 4), 55)}, reach_m, fault=[crash])
    assert bench.on("west", 65) >= inland(range(10, 24)) and bench.shown("inside", 69).is_empty
    assert not {column for column, _ in bench.on("west", 75)} & set(range(10, COLUMNS))
    assert bench.on("west", 75) >= inland(range(2, 6))
    judged = bench.check().handhelds
    assert judged["safe"] and judged["stake_rounds"] > 1000


@pytest.mark.parametrize("kind", ["lost", "cut", "opening"])
def test_a_hazard_is_known_a_kilometre_away_in_twenty_rounds_and_stays_known(tmp_path, kind):
    def alarms(column, row, number):
        return [((24, 5), kind)] * ((column, row) == (23, 5) and number >= 66)

    bench = Bench(tmp_path, COLUMNS, ROWS, 150, WEST | {"late": ((2, 6), 140)}, alarms=alarms)
    assert not bench.on("west", 65, "hazards")
    for name, number in [*(("west", number) for number in range(86, 150)), ("late", 144)]:
        assert (24, 5) in bench.on(name, number, "hazards") - bench.on(name, number)


def test_a_hazard_crosses_stakes_that_spend_all_their_bytes_on_finding_their_places(tmp_path):
    def alarms(column, row, number):
        return [((24, 5), "opening")] * ((column, row) == (23, 5) and number >= 88)

    def is_busy(column, _, number):
        return 8 <= column <= 17 and number >= 86

    bench = Bench(tmp_path, COLUMNS, ROWS, 110, WEST, alarms=alarms, is_busy=is_busy)
    assert (24, 5) in bench.on("west", 87) and (24, 5) in bench.on("west", 108, "hazards")
    assert bench.check().promises["budget"].holds


def test_the_handhelds_record_does_not_depend_on_the_workers(tmp_path):
    one, three = (Bench(tmp_path / str(workers), 12, 8, 70, WEST, workers=workers) for workers in (1, 3))
    assert one.rows == three.rows and len(one.on("west", 69)) > 40


def test_the_smallest_frames_carry_the_map(tmp_path):
    bench = Bench(tmp_path, 12, ROWS, 74, WEST, radio={"max_frame_bytes": 64, "frame_overhead_bytes": 16})
    assert bench.on("west", 73) >= inland(range(2, 10))


def test_ground_whose_stakes_recover_just_after_a_drawing_does_not_wait_for_the_next_edition(tmp_path):
    def reach_m(column, row, number, _):
        return 9.0 if column >= 14 and number < 82 else 2.5

    bench = Bench(tmp_path, COLUMNS, ROWS, 110, WEST, reach_m)
    assert bench.on("west", 109) >= inland(range(2, COLUMNS - 2))


@pytest.mark.parametrize(("last_round", "is_back"), [(70, True), (999, False)])
def test_the_bar_of_a_cut_link_ends_with_the_first_edition_that_lacks_it(tmp_path, last_round, is_back):
    def alarms(column, row, number):
        return [((9, 5), "cut")] * ((column, row) == (8, 5) and 62 <= number <= last_round)

    bench = Bench(tmp_path, COLUMNS, ROWS, 100, WEST, alarms=alarms, alarms_end=True)
    assert not any((9, 5) in bench.on("west", number) for number in range(68, 84))
    assert {(9, 5) in bench.on("west", number) for number in range(92, 100)} == {is_back}
