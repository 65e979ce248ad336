"""No one stake can tell a slow crevasse from noise as soon as the office can, so handhelds load the office's bars."""

import shapely

from icestake.field.handheld_map import Word, read_handheld_map
from icestake.world.run_folder import load_run_scenario
from tests.field.test_commands import icestake
from tests.stake.hazard_map.test_cracks import HOUR_S, LINE, Glacier


def test_a_handheld_bars_a_slow_crevasse_by_the_time_it_is_30_cm_wide(tmp_path):
    crevasse = {"line": [[187, -300], [187, 520]], "growth": [{"at_s": 96 * HOUR_S, "opening_m": 0.3}]}
    glacier = Glacier(tmp_path, 96, [], columns=6, round_s=1200, crevasse=[crevasse])
    icestake("handheld", glacier.run, "--ground", tmp_path / "ground.json")
    loaded, by_radio = read_handheld_map(tmp_path / "ground.json"), glacier.clear(90)[-1]
    assert loaded.box == load_run_scenario(glacier.run).box and loaded.ground().clear.is_empty
    clear = (
        loaded.model_copy(update={"clear": [Word(until_s=97 * HOUR_S, area=shapely.make_valid(by_radio))]})
        .ground()
        .clear
    )
    assert clear.area and not clear.intersection(LINE).length
