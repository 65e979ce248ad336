"""One handheld, which is handed its frames."""

import numpy as np
import pytest
import shapely

from icestake.record.handhelds import shape_of
from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.frames import ALERT, PULSE, TILES
from icestake.stake.hazard_map.grid import NAMES, TILE_CELLS, Grid, tile_of
from icestake.stake.hazard_map.handheld import Handheld
from icestake.stake.hazard_map.horizon import Horizon
from icestake.stake.hazard_map.lease import ASKED_ROUNDS, pulse
from icestake.stake.hazard_map.sheet import Sheet
from icestake.stake.hazard_map.vicinity import pack_place
from icestake.stake.model import model_of
from icestake.stake.ports import Frame
from tests.stake.hazard_map.test_alerts import CONFIG, ROUND_S, handheld_and_map, shows

GRID = Grid(model_of(CONFIG.sheet, CONFIG.box, ROUND_S))


def bars(*places):
    sheet = Sheet(GRID.place(0.0, 0.0))
    for place in places:
        sheet.bar(tiles.OPENING, GRID.place(*place), 1.0, is_new=True)
    return TILES, sheet.compose(tiles.FAR, 600, 600, 17, 238)[0]


def clear_and_barred(handheld):
    chart = handheld.chart()
    return shape_of(chart, chart.until_s > 0), shape_of(chart, chart.opening)


@pytest.mark.parametrize(("far_end", "is_bridged"), [((0, 200), True), ((130, 150), True), ((0, 400), False)])
def test_a_hole_between_two_bars_of_a_crack_is_barred(far_end, is_bridged):
    handheld, _ = handheld_and_map()
    shows(handheld, 61, bars((0, 0), far_end))
    assert clear_and_barred(handheld)[1].covers(shapely.LineString([(0, 0), far_end])) == is_bridged


def test_a_handheld_that_moves_keeps_its_map_where_it_was_and_drops_what_it_leaves_behind():
    """Tiles' names repeat after 5,760 m."""
    handheld, _ = handheld_and_map()
    shows(handheld, 61, bars((50, 50)))
    clear, barred = clear_and_barred(handheld)
    handheld.move_to(600.0, -400.0)
    assert all(map(shapely.equals, clear_and_barred(handheld), (clear, barred)))
    handheld.move_to(2500.0, 0.0)
    assert clear_and_barred(handheld)[0].is_empty and clear_and_barred(handheld)[1].equals(barred)
    handheld.move_to(5760.0, 0.0)
    assert all(each.is_empty for each in clear_and_barred(handheld))


def test_ground_that_an_alert_took_back_does_not_return_as_the_handheld_nears_it():
    handheld, _ = handheld_and_map()
    shows(handheld, 61, (ALERT, pack_place(GRID.place(200.0, 0.0))))
    assert [shows(handheld, number) for number in range(62, 66)][-1]
    sound = clear_and_barred(handheld)[0]
    handheld.move_to(60.0, 0.0)
    assert sound.covers(clear_and_barred(handheld)[0])


def test_frames_that_all_come_late_do_not_keep_a_handheld_in_touch():
    handheld, _ = handheld_and_map()
    for number in range(61, 67):
        handheld.wake((number + 0.9) * ROUND_S, [Frame((number - 4) * ROUND_S, b"\1")] * 13)
    assert clear_and_barred(handheld)[0].is_empty


def two_districts():
    """Of one tile each, with an empty one between. Returns the handheld, and a place in each and between them."""
    handheld, sheet, (column, row) = handheld_and_map()[0], Sheet(here := GRID.place(0.0, 0.0)), tile_of(here)
    names = [(column + step) % NAMES * NAMES + row % NAMES for step in (0, 2)]
    sheet.tiles[names, : tiles.CLEAR_LEAVES], sheet.marks[tiles.OWED, names] = 0xFFFF, 1
    handheld.join_again()
    shows(handheld, 61, (TILES, sheet.compose(tiles.FAR, 600, 600, 17, 238)[0]))
    places = GRID.origin + GRID.cell_m * TILE_CELLS * (complex(column, row) + 0.5 + 0.5j + np.arange(3))
    assert is_clear(handheld, places) == [True, False, True]
    return handheld, places


def is_clear(handheld, places):
    return shapely.contains_xy(clear_and_barred(handheld)[0], places.real, places.imag).tolist()


def test_a_handheld_that_has_gone_to_another_district_shows_none_that_it_may_no_longer_hear():
    handheld, places = two_districts()
    for number in range(62, 70):
        place = places[2] * (number - 61) / 8
        handheld.move_to(place.real, place.imag)
        shows(handheld, number)
    assert is_clear(handheld, places) == [False, False, True]


@pytest.mark.parametrize("plane", [tiles.LOST, tiles.DOUBT])
@pytest.mark.parametrize("is_between", [False, True])
def test_a_silent_stake_between_two_districts_closes_the_one_behind_it(plane, is_between):
    (handheld, places), sheet = two_districts(), Sheet(GRID.place(0.0, 0.0))
    sheet.bar(plane, GRID.place(places[int(is_between)].real + 90, places[0].imag), 1.0, is_new=True)
    shows(handheld, 62, (TILES, sheet.compose(tiles.FAR, 600, 600, 17, 238)[0]))
    assert is_clear(handheld, places) == [True, False, not is_between]


@pytest.mark.parametrize(("rounds", "is_shown"), [(None, False), (20, False), (ASKED_ROUNDS - 1, True)])
def test_overheard_ground_is_shown_only_if_stakes_answer_the_call(rounds, is_shown):
    """A short lease is that of a handheld far off."""
    ground, handheld = handheld_and_map()[1], Handheld(CONFIG, 0.0, 0.0, 43.0 * ROUND_S)
    answers = [(PULSE, pulse(1, rounds))] if rounds else []
    shown = [shows(handheld, number, ground, *answers) for number in range(43, 60)]
    assert any(shown) == is_shown != handheld.is_unheard


def test_the_horizon_fades_once_stakes_no_longer_answer():
    horizon = Horizon(model_of(CONFIG.sheet, CONFIG.box, ROUND_S))
    for number in range(31):
        horizon.advance(number * ROUND_S)
    whole = horizon.cells
    horizon.fade((30 + ASKED_ROUNDS / 2) * ROUND_S)
    assert horizon.cells == pytest.approx(whole / 2)
