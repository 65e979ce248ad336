"""The first news of a crack may pass the map's limit. That must be short and rare, since the survey pays for it."""

import numpy as np

from icestake.stake.hazard_map import frames, tiles
from icestake.stake.hazard_map.sheet import Sheet, has_new_bars

HERE, COST, ROOM = 100 + 100j, 18, 237


def guessed(sheet: Sheet, place: complex = HERE, is_new: bool = True) -> Sheet:
    for plane in tiles.GUESS:
        sheet.bar(plane, place, 1.0, is_new)
    return sheet


def test_it_holds_the_bar_and_nothing_else():
    sheet, listener = guessed(Sheet(HERE)), Sheet(HERE)
    sheet.bar(tiles.DOUBT, HERE + 8, 1.0, True)
    sheet.tiles[:, 0] = 1
    frame = frames.Editions(1, 0).seal(frames.TILES, 0, sheet.tell_cracks(100, COST, ROOM))
    listener.hear([frame])
    assert has_new_bars(frame) and np.array_equal(listener.tiles, guessed(Sheet(HERE)).tiles)
    assert sheet.owes_hazard


def test_it_waits_for_its_bytes_and_goes_once_however_often_a_handheld_asks():
    sheet = guessed(Sheet(HERE))
    assert not sheet.tell_cracks(COST + 4, COST, ROOM)
    assert sheet.tell_cracks(100, COST, ROOM)
    assert sheet.answer(Sheet(HERE).request()) and not sheet.has_untold_cracks
    assert guessed(sheet, HERE + 4).has_untold_cracks


def test_no_other_tile_is_such_news():
    sent, lost = guessed(Sheet(HERE)), Sheet(HERE)
    assert sent.compose(tiles.FAR, 200, 200, COST, ROOM)
    lost.bar(tiles.LOST, HERE, 1.0, True)
    assert not any(each.has_untold_cracks for each in (sent, lost, guessed(Sheet(HERE), is_new=False)))
