"""The file for handhelds carries every bar, and each inspection's end."""

import json

import numpy as np
import pytest
import shapely

from icestake.field.handheld_map import Word, read_handheld_map
from icestake.field.survey import Survey
from icestake.field.zones.bars import Bar, are_amid, are_among
from tests.field.support import HOUR_S, clear_m, write
from tests.field.test_commands import icestake
from tests.field.zones.test_inspections import GAP, ORIGIN, XY, gap_run, inspect

ROWS = np.arange(len(XY))


def written(run):
    icestake("handheld", run, "--ground", path := run.with_name("ground.json"))
    return read_handheld_map(path)


def vouched_for(file, run, t_s):
    """As a handheld draws it then, if stakes vouch for all the ground."""
    clear = [Word(until_s=t_s + 600, area=shapely.box(*file.box))]
    return file.carried(t_s, Survey([run]).sheet).model_copy(update={"t_s": t_s, "clear": clear})


def test_an_inspection_opens_a_gap_on_a_handheld_until_it_ends_and_on_an_earlier_release_never(tmp_path):
    inspect(run := gap_run(tmp_path), span="1h")
    file = written(run)
    end_s, way = file.t_s + HOUR_S, shapely.LineString(GAP).intersection(shapely.box(0, 5_150_170, 1e6, 5_150_190))
    early, last, late = (vouched_for(file, run, end_s + off_s) for off_s in (-3000, -60, 60))
    assert clear_m(early.ground(), GAP) > 55 and clear_m(late.ground(), GAP) == 0
    assert last.lasts_until_s(way, last.t_s) == end_s and clear_m(last.ground(end_s), GAP) == 0
    assert shapely.union_all([each.area for each in file.hazards]).covers(shapely.LineString(GAP))


@pytest.mark.parametrize("width_m", [3, 70])
def test_a_stake_that_never_published_takes_no_bar_away_and_has_its_own(tmp_path, width_m):
    run = gap_run(tmp_path, lambda hour: width_m * (hour > 6), runs=lambda hour: ROWS != 13)
    ground = vouched_for(file := written(run), run, file.t_s).ground()
    assert not file.is_partial and clear_m(ground, GAP) == 0 and ground.clear.area
    assert not ground.clear.intersects(shapely.Point(ORIGIN + XY[13]))


def test_it_has_the_bar_of_a_vanished_stake(tmp_path):
    run = write(tmp_path, lambda hour: XY, 48, runs=lambda hour: (ROWS != 40) | (hour < 10))
    assert written(run).ground().of_kind("vanished")[0].area.contains(shapely.Point(XY[40]))


def test_one_hosts_folder_gives_the_bars_of_its_own_links_and_none_for_the_others(tmp_path):
    is_own = XY[:, 1] < 200
    run = gap_run(tmp_path, runs=lambda hour: is_own)
    (run / "hosts").mkdir(exist_ok=True)
    (run / "hosts" / "0.stakes.json").write_text(json.dumps([f"S{row}" for row in ROWS[is_own]]))
    ground = vouched_for(file := written(run), run, file.t_s).ground()
    assert file.is_partial and clear_m(ground, np.add(ORIGIN, [(247, 10), (247, 170)])) == 0
    assert ground.clear.covers(shapely.LineString(np.add(ORIGIN, [(100, 50), (100, 320)])))


def test_an_office_passes_on_an_unheard_stake_among_heard_ones_and_not_those_beyond_its_news():
    bars = [Bar(shapely.Point(x, 0).buffer(15), 0.0) for x in (0, 105, 200)]
    heard = shapely.box(-100, -100, 100, 100).difference(shapely.union_all([bar.area for bar in bars]))
    assert are_amid(bars, heard).tolist() == [True, False, False]
    waypoints, is_heard = np.vstack([XY, [np.nan, np.nan]]), np.append((XY[:, 0] < 200) & (ROWS != 13), False)
    assert ROWS[are_among(np.append(ROWS, len(XY)), waypoints, is_heard, 90.0)[:-1] & ~is_heard[:-1]].tolist() == [13]
