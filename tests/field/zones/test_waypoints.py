"""Stakes that were never heard, and have no x and y."""

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.survey import Survey
from tests.field.support import write
from tests.field.test_commands import icestake

XY = np.random.default_rng(2).uniform(0, 900, (600, 2))
IS_UNHEARD = np.arange(len(XY)) >= 552


def logged(folder, is_logged):
    rows = [f"0,S{a},S{b},{np.hypot(*(XY[a] - XY[b]))}\n" for a, b in staged.pairs_of(XY) if is_logged[[a, b]].all()]
    (folder / "plan").mkdir()
    (folder / "plan" / "log.csv").write_text("".join(["t_s,a,b,range_m\n", *rows]))
    waypoints = np.where(IS_UNHEARD[:, None], np.nan, XY)
    return write(folder, lambda _: XY, 8, runs=lambda _: ~IS_UNHEARD, waypoints=waypoints, readings="log.csv")


@pytest.mark.parametrize("is_logged", [True, False])
def test_no_stake_that_was_never_heard_stands_on_clear_ground_in_an_uneven_layout(tmp_path, is_logged):
    is_clear = shapely.intersects_xy(Survey([logged(tmp_path, ~IS_UNHEARD | is_logged)]).at().ground([]).clear, *XY.T)
    assert not is_clear[IS_UNHEARD].any() and (is_clear[~IS_UNHEARD].mean() > 0.75) == is_logged


def test_a_route_is_refused_until_such_a_stake_is_given_a_waypoint(tmp_path):
    run, ends = logged(tmp_path, np.arange(len(XY)) != 599), ("--from", "S0", "--to", "S0", "--margin", 0)
    assert "without x and y: 1 (S599)" in icestake("route", run, *ends, status=1)
    table = run / "scenario" / "stakes.csv"
    table.write_text(table.read_text().replace("S599,,", "S599,{},{}".format(*XY[599])))
    assert "without x and y" not in icestake("route", run, *ends)
