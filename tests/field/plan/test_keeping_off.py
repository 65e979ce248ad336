"""No crew is sent onto ground that routes would refuse."""

import numpy as np
import pytest
import shapely

import icestake
from tests.field.plan.test_terrain import EAST, ROCK, SMALL, raster, save


def test_no_stake_is_put_on_an_icefall_or_in_a_no_go_area(tmp_path):
    heights = raster(tmp_path / "z.tif", lambda x, y: 2000 + 0.7 * np.clip(x - 450, 0, None), 10)
    outline, no_go = save(tmp_path / "ice.gpkg", SMALL), save(tmp_path / "lake.gpkg", ROCK)
    plan = icestake.plan(outline, stakes=150, gps=5, elevation=heights, avoid=no_go)
    stakes = plan.survey.stakes
    assert len(stakes) == 150 and 400 < stakes.x.max() - EAST < 455
    assert ROCK.distance(shapely.points(stakes.xy)).min() >= 4.9 and not plan.terrain.ice.intersects(ROCK)


def test_ice_that_is_steep_or_barred_all_over_is_refused(tmp_path):
    outline, heights = save(tmp_path / "ice.gpkg", SMALL), raster(tmp_path / "z.tif", lambda x, y: 2000 + 0.7 * x, 10)
    with pytest.raises(icestake.UserError, match="100% of the ice is over the slope limit"):
        icestake.plan(outline, stakes=150, gps=5, elevation=heights)
    with pytest.raises(icestake.UserError, match="leaves none of the ice"):
        icestake.plan(outline, stakes=150, gps=5, avoid=outline)


def test_no_stake_is_put_in_a_void_of_the_elevations_and_none_is_called_steep(tmp_path):
    heights = raster(tmp_path / "z.tif", lambda x, y: np.where(np.hypot(x - 300, y - 300) < 100, np.nan, 2000.0), 10)
    plan = icestake.plan(save(tmp_path / "ice.gpkg", SMALL), stakes=150, gps=5, elevation=heights)
    assert np.hypot(*(plan.survey.stakes.xy - SMALL.centroid.coords[0]).T).min() > 100
    assert "the 0% of the ice that is steeper" in plan.summary() and "has no elevation" in plan.warnings[-1]
