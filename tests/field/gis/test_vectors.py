import json

import numpy as np
import pyogrio
import pytest
import shapely
from pyproj import Transformer

from icestake.errors import UserError
from icestake.field.gis.avoid import read_avoided, read_polygons
from icestake.field.plan import read_outline

CRS, X, Y = "EPSG:32632", 394_000, 6_842_000
BOX = (X - 500, Y - 500, X + 900, Y + 900)
PROBED, GLACIER = shapely.box(X, Y, X + 20, Y + 20), shapely.box(X + 20, Y - 100, X + 400, Y + 400)
DEGREES = Transformer.from_crs(CRS, 4326, always_xy=True).transform


def placemark(shape, more=""):
    ring = " ".join("{:.9f},{:.9f}".format(*DEGREES(*corner)) for corner in shape.exterior.coords)
    border = f"<outerBoundaryIs><LinearRing><coordinates>{ring}</coordinates></LinearRing></outerBoundaryIs>"
    return f"<Placemark>{more}<Polygon>{border}</Polygon></Placemark>"


def datum(name, value):
    cell = f'<SimpleData name="{name}">{value}</SimpleData>'
    return f'<ExtendedData><SchemaData schemaUrl="#a">{cell}</SchemaData></ExtendedData>'


def kml(folder, *members):
    text = f'<kml xmlns="http://www.opengis.net/kml/2.2"><Document>{"".join(members)}</Document></kml>'
    (folder / "a.kml").write_text(text)
    return folder / "a.kml"


def save(path, shape, crs, layer=None):
    pyogrio.raw.write(path, np.array([shape.wkb], object), [], [], geometry_type="Polygon", crs=crs, layer=layer)
    return path


def test_a_picture_is_neither_inspected_ground_nor_ice(tmp_path):
    (west, south), (east, north) = DEGREES(*BOX[:2]), DEGREES(*BOX[2:])
    sides = f"<north>{north}</north><south>{south}</south><east>{east}</east><west>{west}</west>"
    picture = f"<GroundOverlay><Icon><href>a.jpg</href></Icon><LatLonBox>{sides}</LatLonBox></GroundOverlay>"
    path = kml(tmp_path, picture, placemark(PROBED))
    assert read_polygons(path, CRS, BOX).hausdorff_distance(PROBED) < 1.5
    assert read_outline(path).ice.hausdorff_distance(PROBED) < 0.01


def test_an_inspection_takes_no_hidden_polygon_and_no_second_layer(tmp_path):
    with pytest.raises(UserError, match="switched off"):
        read_polygons(kml(tmp_path, placemark(PROBED), placemark(GLACIER, "<visibility>0</visibility>")), CRS, BOX)
    save(tmp_path / "a.gpkg", PROBED, CRS, "probed")
    with pytest.raises(UserError, match=r"several polygon layers \(probed, outline\)"):
        read_polygons(save(tmp_path / "a.gpkg", GLACIER, CRS, "outline"), CRS, BOX)


def test_attributes_that_gdal_drops_are_refused_where_they_matter(tmp_path):
    path = kml(tmp_path, placemark(GLACIER, datum("type", "ice")), placemark(PROBED, datum("type", "rock")))
    with pytest.raises(UserError, match="attribute 'type' cannot be read"):
        read_outline(path)
    assert read_avoided(path, CRS, BOX).features == 2
    point = "<Point><coordinates>{},{}</coordinates></Point>".format(*DEGREES(X, Y))
    with pytest.raises(UserError, match="attribute 'radius' cannot be read"):
        read_avoided(kml(tmp_path, f"<Placemark>{datum('radius', 40)}{point}</Placemark>"), CRS, BOX)


def test_a_file_is_checked_by_its_content_whatever_its_name(tmp_path):
    waypoint = '<wpt lon="{}" lat="{}"><extensions><proximity>40</proximity></extensions></wpt>'.format(*DEGREES(X, Y))
    (tmp_path / "a.gpx.xml").write_text(f'<?xml version="1.0"?><gpx version="1.1">{waypoint}</gpx>')
    with pytest.raises(UserError, match="has a radius"):
        read_avoided(tmp_path / "a.gpx.xml", CRS, BOX)
    first, second = (
        shapely.transform(each, DEGREES, interleaved=False).__geo_interface__ for each in (PROBED, GLACIER)
    )
    features = [{"type": "Feature", "properties": {}, "geometry": first}, {"properties": {}, "geometry": second}]
    (tmp_path / "a.geojson.txt").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    with pytest.raises(UserError, match="not a well-formed feature"):
        read_avoided(tmp_path / "a.geojson.txt", CRS, BOX)


def test_a_list_of_booleans_for_a_radius_is_refused(tmp_path):
    point = {"type": "Point", "coordinates": DEGREES(X, Y)}
    path = tmp_path / "a.geojson"
    path.write_text(json.dumps({"type": "Feature", "properties": {"radius": [True, False]}, "geometry": point}))
    if "radius" not in pyogrio.read_info(path)["fields"]:
        pytest.skip("this pyogrio reads no lists")
    with pytest.raises(UserError, match=r"a\.geojson"):
        read_avoided(path, CRS, BOX)


@pytest.mark.parametrize("survey", [CRS, "EPSG:25832"])
def test_an_area_on_an_old_datum_lands_where_a_receiver_finds_it(tmp_path, survey):
    drawn = shapely.transform(GLACIER, Transformer.from_crs(CRS, 23032, always_xy=True).transform, interleaved=False)
    area = read_avoided(save(tmp_path / "a.gpkg", drawn, "EPSG:23032"), survey, BOX).hazard.area
    assert area.hausdorff_distance(GLACIER) < 2


def test_a_datum_with_no_known_shift_is_refused(tmp_path):
    path = save(tmp_path / "a.gpkg", shapely.box(86.80, 43.11, 86.81, 43.12), "EPSG:4610")  # Xian 1980
    with pytest.raises(UserError, match="no datum shift"):
        read_avoided(path, "EPSG:32645", (483_000, 4_772_000, 486_000, 4_775_000))
    with pytest.raises(UserError, match="no datum shift"):
        read_outline(path)
