"""Every direction that a crew is told is from true north."""

import pyproj
import pytest
import shapely

from icestake.engines.device.mark import finding_text
from icestake.field.ground import Ground, Hazard
from icestake.field.report.carried import _remark
from icestake.field.routing.trip import Stop
from icestake.fleet.proximity import nearby
from icestake.stake.ports import MarkFinding
from icestake.world.compass import compass_point

SITES = [("EPSG:3031", 166.9, -77.95), ("EPSG:3413", 15.6, 78.2), ("EPSG:32632", 8.03, 46.5), ("EPSG:2193", 170, -43.5)]


@pytest.mark.parametrize(("crs", "lon", "lat"), SITES)
@pytest.mark.parametrize(("bearing", "point"), [(0, "north"), (100, "east"), (215, "south-west")])
def test_briefings_handhelds_and_marks_give_true_directions(crs, lon, lat, bearing, point):
    grid = pyproj.Transformer.from_crs(4326, crs, always_xy=True).transform
    here, there = grid(lon, lat), grid(*pyproj.Geod(ellps="WGS84").fwd(lon, lat, bearing, 30)[:2])
    ice, moulin = shapely.Point(here).buffer(1000), Hazard("hazard", "moulin", shapely.Point(there).buffer(2))
    ground = Ground(0.0, crs, ice.bounds, ice, [moulin], ice)
    assert f"further {point}, " in _remark(Stop("s1", "", there, here), ground)
    assert nearby(ground, *here)[1].endswith(f"to the {point}")
    miss = complex(*there) - complex(*here)
    assert f"m {point} of it" in finding_text(MarkFinding(False, False, miss), True, crs, ice.bounds)


def test_without_a_crs_y_points_north():
    assert [compass_point(None, 0j, way) for way in (1j, 1, -1 - 1j, -1)] == ["north", "east", "south-west", "west"]
