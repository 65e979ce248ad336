"""Plans for a part of a glacier."""

import json

import pytest
import shapely
from pyproj import Transformer

from icestake import api
from icestake.errors import UserError
from icestake.field.plan import read_outline
from icestake.field.plan.picture import draw

TO_UTM = Transformer.from_crs(4326, 32632, always_xy=True).transform
GLACIER = shapely.box(8.0, 46.5, 8.05, 46.53)


def saved(path, shape):
    path.write_text(json.dumps(shape.__geo_interface__))
    return path


def in_utm(shape):
    return shapely.transform(shape, TO_UTM, interleaved=False)


@pytest.fixture
def ice(tmp_path):
    return saved(tmp_path / "ice.geojson", GLACIER)


def test_only_the_ice_of_an_area_is_planted_and_the_whole_outline_is_kept(ice, tmp_path):
    area = shapely.box(7.99, 46.51, 8.005, 46.513)
    plan = api.plan(ice, stakes=60, gps=5, gateways=1, within=saved(tmp_path / "area.geojson", area))
    assert shapely.intersects_xy(in_utm(area & GLACIER).buffer(1), *plan.survey.stakes.xy.T).all()
    assert plan.planted.area == pytest.approx(in_utm(area & GLACIER).area, rel=0.01) and not plan.warnings
    kept = read_outline(plan.write(tmp_path / "plan").with_name("outline.gpkg"))
    assert kept.ice.area == pytest.approx(in_utm(GLACIER).area, rel=0.001)
    draw(plan, tmp_path / "plan.png")


def test_a_round_trip_in_a_gpx_file_is_a_corridor_and_not_the_ground_inside_it(ice, tmp_path):
    loop = shapely.box(8.01, 46.51, 8.016, 46.514).exterior
    points = "".join(f'<trkpt lat="{lat}" lon="{lon}"/>' for lon, lat in loop.coords)
    hut = '<wpt lat="46.525" lon="8.04"><name>hut</name></wpt>'
    (gpx := tmp_path / "way.gpx").write_text(f'<gpx version="1.1">{hut}<trk><trkseg>{points}</trkseg></trk></gpx>')
    stakes = api.plan(ice, stakes=200, gps=6, within=gpx, width_m=200).survey.stakes
    assert 90 < shapely.distance(in_utm(loop), shapely.points(stakes.xy)).max() <= 100


@pytest.mark.parametrize(
    ("shape", "width_m", "message"),
    [
        (shapely.Point(8.01, 46.51), None, "no polygon or line"),
        (shapely.box(46.51, 8.01, 46.52, 8.02), None, "none of it lies on the ice"),
        (shapely.box(430e3, 515e4, 431e3, 516e4), None, "not valid in its CRS"),
        (shapely.box(8.01, 46.51, 8.02, 46.52), 100, "a width is for lines"),
        (shapely.LineString([(8.01, 46.51), (8.02, 46.52)]), -5, "positive number of metres"),
    ],
)
def test_a_part_that_names_no_ice_is_refused(ice, tmp_path, shape, width_m, message):
    with pytest.raises(UserError, match=message):
        api.plan(ice, stakes=60, gps=5, within=saved(tmp_path / "part.geojson", shape), width_m=width_m)
