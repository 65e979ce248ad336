import shapely

from icestake.field.handheld_map import blank_map
from icestake.fleet.handheld import with_saved_bars
from icestake.stake.ports import DAY_S, DataSheet
from tests.fleet.test_proximity import CRACKED, OPEN, X, Y


def test_a_handheld_that_starts_again_keeps_the_bars_of_its_saved_map(tmp_path):
    blank, path = blank_map("trial", OPEN), tmp_path / "map.json"
    assert with_saved_bars(blank, path, 0.0, DataSheet()) == blank
    blank_map("trial", CRACKED).save(path)
    (bar,) = with_saved_bars(blank, path, DAY_S / 3, DataSheet()).hazards
    assert bar.area.equals(shapely.box(X + 99, Y - 201, X + 141, Y + 201))
    assert with_saved_bars(blank, path, 2 * DAY_S, DataSheet()) == blank
