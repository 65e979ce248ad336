import json

import numpy as np
import pyarrow as pa
import pyproj
import pytest
import shapely

from icestake.field.gis.coordinates import parse_point, to_degrees
from icestake.field.gis.formats import Layer, write_layers
from icestake.world.datum import from_degrees

FIJI = pyproj.Transformer.from_crs(4326, 32760, always_xy=True).transform(180, -17)
PLACES = {
    "round the South Pole": ("EPSG:3031", (130, -70)),
    "the South Pole in the zone": ("EPSG:3031", (900, 500)),
    "the South Pole at a corner": ("EPSG:3031", (1000, 1000)),
    "round the North Pole": ("EPSG:3413", (-40, 90)),
    "a pole in UTM": ("EPSG:32731", (500_050, 2100)),
    "across 180 degrees": ("EPSG:32760", FIJI),
    "across 180 degrees on the Ross Ice Shelf": ("EPSG:3031", (100, -1_000_000)),
}


def written(path, kind, shapes, crs):
    write_layers(
        path,
        [Layer("zones", kind, np.array(shapes, object), pa.table({"id": ["a"] * len(shapes)}))],
        crs,
        shapely.total_bounds(shapes),
    )
    document = json.loads(path.read_text())
    assert "crs" not in document
    return [shapely.geometry.shape(feature["geometry"]) for feature in document["features"]]


@pytest.mark.parametrize(("crs", "centre"), PLACES.values(), ids=list(PLACES))
def test_geojson_covers_the_same_ground_as_the_map(tmp_path, crs, centre):
    x, y = centre
    island = shapely.Point(centre).buffer(200)
    clear = shapely.Point(centre).buffer(600).difference(shapely.box(x + 300, y - 50, x + 700, y + 80))
    zones = [shapely.box(x - 1000, y - 1000, x + 1000, y + 1000).difference(clear), island]
    points = np.add(centre, np.random.default_rng(1).uniform(-1200, 1200, (20_000, 2)))
    degrees = pyproj.Transformer.from_crs(crs, 4326, always_xy=True).transform(*points.T)
    for zone, read in zip(zones, written(tmp_path / "a.geojson", "Polygon", zones, crs), strict=True):
        wrong = shapely.contains_xy(zone, *points.T) != shapely.contains_xy(read, *degrees)
        assert read.is_valid and all(part.exterior.is_ccw for part in shapely.get_parts(read))
        assert shapely.dwithin(zone.boundary, shapely.points(points[wrong]), 0.1).all()


def test_a_line_is_cut_at_180_degrees_and_does_not_circle_the_earth(tmp_path):
    line = shapely.LineString(np.add(FIJI, [(-500, 0), (500, 100)]))
    (read,) = written(tmp_path / "a.geojson", "LineString", [line], "EPSG:32760")
    assert len(read.geoms) == 2 and pyproj.Geod(ellps="WGS84").geometry_length(read) == pytest.approx(1005, abs=2)
    assert read.length < 0.02


def test_one_datum_transformation_holds_for_the_whole_survey():
    """PROJ's own choice for this CRS changes at 47.1 degrees north, by 81 m."""
    crs = "EPSG:3003"
    x, y = pyproj.Transformer.from_crs(4326, crs, always_xy=True).transform(11.5, 47.095)
    box, ys = (x - 2000, y - 2000, x + 2000, y + 2000), y + np.arange(-1000, 1500, 100)
    degrees = shapely.get_coordinates(to_degrees(shapely.points(np.full(len(ys), x), ys), crs, box))
    assert np.column_stack(from_degrees(crs, box).transform(*degrees.T))[:, 1] == pytest.approx(ys, abs=0.01)
    for (lon, lat), each in zip(degrees, ys, strict=True):
        assert parse_point(f"{lat}N,{lon}E", "--from", crs, box) == pytest.approx((x, each), abs=0.01)
