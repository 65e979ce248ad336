import shapely

from icestake.field.ground import Ground, Hazard
from icestake.field.handheld_map import Word, blank_map
from icestake.fleet.saved_bars import SavedBars
from icestake.stake.ports import DAY_S, DataSheet


def test_a_saved_crevasse_ends_only_where_its_ground_is_drawn_again():
    ground = Ground(0.0, None, (0, 0, 1000, 1000), shapely.Polygon())
    saved = blank_map("", ground.avoiding([Hazard("crevasse", "opening links", shapely.box(100, 0, 140, 900))]))
    bars, clear = SavedBars(saved, DataSheet()), shapely.box(0, 0, 300, 200)
    live = blank_map("", ground).model_copy(update={"t_s": DAY_S, "clear": [Word(until_s=2 * DAY_S, area=clear)]})
    bars.give_way(live)
    shown = bars.added_to(live).ground()
    (crevasse,) = shown.hazards
    assert crevasse.area.covers(shapely.box(100, 201, 140, 900)) and shown.clear.covers(clear.buffer(-0.01))
