"""Sleeping stakes with no handheld near. They all draw in rounds 112 and 580, and rest from round 148 until then."""

import pytest

from tests.stake.hazard_map.bench import LOST_M, Bench
from tests.stake.hazard_map.test_map_by_radio import COLUMNS, ROWS, fault, inland

ARRIVAL, FAR = 400, (20, 5)
NEAR_WEST, EAST = inland(range(2, 12)), range(19, COLUMNS)


def visited(folder, arrival=ARRIVAL, rounds=11, **keys):
    return Bench(folder, COLUMNS, ROWS, arrival + rounds, {"west": ((2, 4), arrival)}, dozes=True, **keys)


def ever_shown(bench, rounds=11):
    return set().union(*(bench.on("west", ARRIVAL + number) for number in range(rounds)))


@pytest.mark.parametrize("arrival", [250, 270])
def test_a_calm_map_costs_nothing_and_a_handheld_has_it_from_its_tenth_round_on(tmp_path, arrival):
    bench = visited(tmp_path, arrival, 110)
    assert not any(bench.frames[number] for number in range(150, arrival))
    assert sum(bench.wakes[number] for number in range(150, arrival)) <= len(bench.cells)
    assert all(bench.on("west", arrival + number) >= inland(range(2, 24)) for number in range(9, 110, 3))


def test_a_word_that_was_taken_back_long_before_stays_off_the_map(tmp_path):
    bench = visited(tmp_path, rounds=80, reach_m=lambda *at: 9.0 if at[:2] == FAR and at[2] > 200 else 2.5)
    assert FAR not in ever_shown(bench, 80)
    assert bench.on("west", ARRIVAL + 10) >= NEAR_WEST


def test_a_bar_is_carried_forward_with_the_ground(tmp_path):
    bench = visited(tmp_path, alarms=lambda *at: [(FAR, "lost")] * (at[:2] == (21, 5) and at[2] > 200))
    assert FAR in bench.on("west", ARRIVAL + 10, "hazards") and FAR not in ever_shown(bench)


@pytest.mark.parametrize(("lost_rounds", "is_back"), [(30, True), (999, False)])
def test_ground_that_an_alert_took_back_returns_only_when_its_stakes_vouch_again(tmp_path, lost_rounds, is_back):
    def reach_m(column, row, number, rounds_up):
        return LOST_M if number > 200 and column in EAST and rounds_up < lost_rounds else 2.5

    bench = visited(tmp_path, reach_m=reach_m, fault=[fault("crash", 200, 1, EAST)])
    assert (FAR in ever_shown(bench)) == is_back
    assert bench.on("west", ARRIVAL + 10) >= NEAR_WEST


def test_stakes_that_were_deaf_while_a_word_was_taken_back_do_not_carry_it_forward(tmp_path):
    def reach_m(*at):
        return 9.0 if at[:2] == FAR and at[2] > 200 else 2.5

    assert FAR not in ever_shown(visited(tmp_path, reach_m=reach_m, fault=[fault("silence", 195, 90, range(8))]))


def test_stakes_that_restart_within_a_short_outage_take_their_words_back_after_it(tmp_path):
    def reach_m(column, row, number, rounds_up):
        return LOST_M if number > 185 and column in EAST else 2.5

    faults = [fault("silence", 185, 9, EAST), fault("crash", 186, 1, EAST)]
    bench = visited(tmp_path, 229, reach_m=reach_m, fault=faults)
    assert not any(FAR in bench.on("west", number) for number in range(229, 240))
    assert bench.on("west", 239) >= NEAR_WEST


@pytest.mark.parametrize("columns", [EAST, range(5, COLUMNS)], ids=["far", "near"])
def test_stakes_that_fell_silent_just_before_a_handheld_came_are_never_shown(tmp_path, columns):
    bench = visited(tmp_path, 200, 20, fault=[fault("silence", 196, 0, columns)])
    assert not any(column in columns for number in range(200, 220) for column, _ in bench.on("west", number))
    assert bench.on("west", 219) >= (NEAR_WEST if columns == EAST else {(2, 4)})
