import json

import numpy as np
import pyogrio
import pytest
import shapely
from pyproj import Transformer

import icestake
from icestake.errors import UserError
from icestake.field.plan import read_outline

ICE = shapely.box(430_000, 5_150_000, 432_000, 5_151_000).difference(shapely.Point(431_000, 5_150_500).buffer(100))


def save(path, shapes, crs, layer=None):
    geometry = np.array([shape.wkb for shape in shapes], dtype=object)
    driver = "KML" if path.suffix == ".kml" else None
    pyogrio.raw.write(path, geometry, [], [], driver=driver, crs=crs, geometry_type=shapes[0].geom_type, layer=layer)
    return path


def moved(shape, crs):
    return shapely.transform(shape, Transformer.from_crs(32632, crs, always_xy=True).transform, interleaved=False)


@pytest.mark.parametrize(
    ("name", "crs", "survey_epsg"),
    [
        ("a.geojson", "EPSG:32632", 32632),
        ("a.geojson", "EPSG:4326", 32632),
        ("a.kml", "EPSG:4326", 32632),
        ("a.gpkg", "EPSG:2056", 2056),
        ("a.shp", "EPSG:3857", 32632),  # metres, but 45% too long here
        ("a.gpkg", "EPSG:3413", 32632),
        ("a.gpkg", "+proj=utm +zone=32 +datum=WGS84 +units=ft", 32632),
    ],
)
def test_any_format_and_crs_gives_the_same_ground(tmp_path, name, crs, survey_epsg):
    outline = read_outline(save(tmp_path / name, [moved(ICE, crs)], crs))
    assert outline.crs.to_epsg() == survey_epsg
    assert outline.ice.hausdorff_distance(moved(ICE, survey_epsg)) < 0.05


def test_pieces_are_joined_and_self_crossings_mended(tmp_path):
    bow_tie = shapely.Polygon(np.array([(0, 0), (100, 100), (100, 0), (0, 100)]) + np.array([433_000, 5_150_000]))
    outline = read_outline(save(tmp_path / "a.geojson", [ICE, ICE, bow_tie], "EPSG:32632"))
    assert outline.ice.area == pytest.approx(ICE.area + 5000)


def test_an_outline_across_the_date_line_stays_whole(tmp_path):
    halves = [shapely.box(179.98, -78, 180, -77.99), shapely.box(-180, -78, -179.98, -77.99)]
    assert read_outline(save(tmp_path / "a.geojson", halves, "EPSG:4326")).ice.envelope.area < 2e6


def features(path, *kinds_and_shapes):
    members = [
        {"type": "Feature", "properties": {"line_type": kind}, "geometry": shape.__geo_interface__}
        for kind, shape in kinds_and_shapes
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": members}))
    return str(path)


@pytest.mark.parametrize(("kind", "lost_m2"), [("intrnl_rock", 40_000), ("Nunatak", 40_000), ("debris_cov", 0)])
def test_a_polygon_marked_as_rock_is_not_ice(tmp_path, kind, lost_m2):
    inner = shapely.box(430_200, 5_150_200, 430_400, 5_150_400)
    path = features(tmp_path / "a.geojson", (kind, inner), ("Black Rock Glacier", ICE))
    assert read_outline(path, "EPSG:32632").ice.area == pytest.approx(ICE.area - lost_m2)
    with pytest.raises(UserError, match="polygon 2, of 40,000 m2, lies inside another"):
        read_outline(features(tmp_path / "a.geojson", ("", ICE), ("", inner)), "EPSG:32632")


@pytest.mark.parametrize("damage", ["null", '"n/a"', "NaN"])
def test_a_damaged_polygon_is_not_dropped_in_silence(tmp_path, damage):
    path = tmp_path / "a.geojson"
    features(path, ("", ICE), ("rock", shapely.box(430_200, 5_150_200, 430_400, 5_150_400)))
    path.write_text(path.read_text().replace("430200.0", damage, 1))
    with pytest.raises(UserError, match=r"feature 2 of the layer 'a' has no geometry|coordinates are not valid"):
        read_outline(path, "EPSG:32632")


def test_one_polygon_across_the_date_line_keeps_its_hole(tmp_path):
    hole = shapely.box(179.99, -77.997, 179.995, -77.993).exterior
    across = shapely.Polygon(shapely.box(179.98, -78, -179.98, -77.99).exterior, [hole])
    ice = read_outline(save(tmp_path / "a.geojson", [across], "EPSG:4326")).ice
    assert ice.area == pytest.approx(0.95 * shapely.Polygon(ice.exterior).area, rel=1e-3)


def test_metres_without_a_crs_are_refused_until_it_is_named(tmp_path):
    path = tmp_path / "a.geojson"
    path.write_text(json.dumps(ICE.__geo_interface__))
    with pytest.raises(UserError, match="not valid in WGS 84; name the right system with --crs"):
        read_outline(path)
    with pytest.raises(UserError, match="'EPSG:0' is not a known"):
        read_outline(path, "EPSG:0")
    assert read_outline(path, "EPSG:32632").ice.equals(ICE)


def test_files_that_hold_no_one_outline_are_refused(tmp_path):
    (tmp_path / "text.geojson").write_text("not a map")
    (tmp_path / "table.csv").write_text("a,b\n1,2\n")
    save(tmp_path / "line.geojson", [ICE.exterior.difference(shapely.Point(0, 0))], "EPSG:32632")
    save(tmp_path / "bare.shp", [ICE], "EPSG:32632").with_suffix(".prj").unlink()
    for layer in ("ice", "lakes"):
        save(tmp_path / "two.gpkg", [ICE], "EPSG:32632", layer)
    causes = {
        "text.geojson": "cannot be read",
        "table.csv": "no polygon",
        "line.geojson": "no polygon",
        "bare.shp": "states no coordinate system",
        "two.gpkg": r"several polygon layers \(ice, lakes\)",
    }
    for name, cause in causes.items():
        with pytest.raises(UserError, match=f"{name}: .*{cause}"):
            read_outline(tmp_path / name)


def cover(path, *shapes_and_properties):
    members = [
        {"type": "Feature", "properties": properties, "geometry": shape.__geo_interface__}
        for shape, properties in shapes_and_properties
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": members}))
    return read_outline(path, "EPSG:32632").ice


@pytest.mark.parametrize("radius_m", [100, 40])
def test_a_polygon_in_a_hole_is_ice_only_if_it_says_so(tmp_path, radius_m):
    path, inner = tmp_path / "a.geojson", shapely.Point(431_000, 5_150_500).buffer(radius_m)
    with pytest.raises(UserError, match="feature 2 lies in a hole of another"):
        cover(path, (ICE, {"objektart": "Gletscher"}), (inner, {"objektart": "Fels"}))
    assert cover(path, (ICE, {}), (inner, {"type": "rock"})).area == pytest.approx(ICE.area)
    assert cover(path, (ICE, {"type": "ice"}), (inner, {"type": "ice"})).area == pytest.approx(ICE.area + inner.area)
    assert cover(path, (shapely.MultiPolygon([ICE, inner]), {})).area == pytest.approx(ICE.area + inner.area)


@pytest.mark.parametrize(
    ("glacier", "other"),
    [({"natural": "glacier"}, {"natural": "fell"}), ({"rock": 0}, {"rock": 1}), ({}, {"a": "scree"})],
)
def test_other_land_cover_beside_the_ice_is_not_taken_for_it(tmp_path, glacier, other):
    path, beside = tmp_path / "a.geojson", shapely.box(432_000, 5_150_000, 433_000, 5_151_000)
    with pytest.raises(UserError, match=r"feature 2 is called .*, so it may not be ice"):
        cover(path, (ICE, glacier), (beside, other))
    assert cover(path, (ICE, glacier), (beside, glacier)).area == pytest.approx(ICE.area + beside.area)


@pytest.mark.parametrize("width_m", [1000, 5000])
@pytest.mark.parametrize(("glacier", "rock"), [("Gletscher", "Fels"), ("ледник", "скала"), (7, 12)])
def test_rock_beside_the_ice_in_another_language_is_refused(tmp_path, glacier, rock, width_m):
    path, beside = tmp_path / "a.geojson", shapely.box(432_000, 5_150_000, 432_000 + width_m, 5_151_000)
    with pytest.raises(UserError, match=r"may not be ice.*--ice"):
        cover(path, (ICE, {"objektart": glacier}), (beside, {"objektart": rock}))
    assert read_outline(path, "EPSG:32632", [f"objektart={glacier}"]).ice.area == pytest.approx(ICE.area)
    assert read_outline(path, "EPSG:32632", ["all"]).ice.area == pytest.approx(ICE.area + beside.area)
    for choice, cause in (("art=Eis", "The attributes are: objektart"), ("objektart=Eis", "no feature has that value")):
        with pytest.raises(UserError, match=cause):
            read_outline(path, "EPSG:32632", [choice])


@pytest.mark.parametrize("ids", [("RGI60-11.01450", "RGI60-11.01451"), ("RGI2000-v7.0-G-11-02596", "G008032E46504N")])
def test_an_inventorys_glaciers_are_all_ice(tmp_path, ids):
    beside = shapely.box(432_000, 5_150_000, 433_000, 5_151_000)
    ice = cover(tmp_path / "a.geojson", (ICE, {"name": ids[0]}), (beside, {"name": ids[1]}))
    assert ice.area == pytest.approx(ICE.area + beside.area)


@pytest.mark.parametrize("glacier", ["G008032E46504N", "Fee Glacier"])
def test_a_name_that_rock_shares_with_its_glacier_does_not_make_it_ice(tmp_path, glacier):
    beside = shapely.box(432_000, 5_150_000, 433_000, 5_151_000)
    with pytest.raises(UserError, match="art = Fels"):
        cover(tmp_path / "a.geojson", (ICE, {"of": glacier, "art": "Eis"}), (beside, {"of": glacier, "art": "Fels"}))


def test_ice_is_chosen_by_a_whole_number_though_some_feature_has_none(tmp_path):
    path, beside = tmp_path / "a.geojson", shapely.box(432_000, 5_150_000, 433_000, 5_151_000)
    cover(path, (ICE, {"type": "ice", "code": 7}), (beside, {"type": "ice", "code": None}))
    assert read_outline(path, "EPSG:32632", ["code=7"]).ice.area == pytest.approx(ICE.area)


BESIDE = shapely.box(432_000, 5_150_000, 433_000, 5_151_000)


@pytest.mark.parametrize("attribute", ["class", "name", "cover"])
@pytest.mark.parametrize("label", ["non-glacier", "NonGlacier", "former glacier"])
def test_no_word_that_ends_in_glacier_makes_ice(tmp_path, attribute, label):
    with pytest.raises(UserError, match="may not be ice"):
        cover(tmp_path / "a.geojson", (ICE, {attribute: "glacier"}), (BESIDE, {attribute: label}))
    assert read_outline(tmp_path / "a.geojson", "EPSG:32632", [f"{attribute}=glacier"]).ice.equals(ICE)


def test_a_polygon_of_no_type_beside_one_of_ice_is_refused(tmp_path):
    with pytest.raises(UserError, match=r"feature 2 .* may not be ice"):
        cover(tmp_path / "a.geojson", (ICE, {"type": "ice"}), (BESIDE, {}))


def test_debris_adds_ice_only_if_it_is_chosen(tmp_path):
    path = tmp_path / "a.geojson"
    assert cover(path, (ICE, {"type": "ice"}), (BESIDE, {"type": "debris"})).equals(ICE)
    assert read_outline(path, "EPSG:32632", ["type=ice"]).ice.equals(ICE)
    assert read_outline(path, "EPSG:32632", ["type=ice", "type=debris"]).ice.equals(ICE | BESIDE)


@pytest.mark.parametrize("turn", [1, -1])
def test_a_hole_that_is_drawn_in_one_line_with_the_outline_stays_a_hole(tmp_path, turn):
    loop = [(40, 40), (60, 40), (60, 60), (40, 60), (40, 40)][::turn]
    line = np.add([(0, 0), (100, 0), (100, 100), (0, 100), (0, 0), *loop], (430_000, 5_150_000))
    assert cover(tmp_path / "a.geojson", (shapely.Polygon(line), {})).area == pytest.approx(100**2 - 20**2)


def test_two_outlines_of_one_glacier_are_refused(tmp_path):
    path, older = tmp_path / "a.geojson", shapely.box(430_050, 5_150_000, 432_050, 5_151_000)
    with pytest.raises(UserError, match="one covers a hole of the other"):
        cover(path, (older, {"type": "ice"}), (ICE, {"type": "ice"}))
    with pytest.raises(UserError, match="features 1 and 2 overlap"):
        cover(path, (older, {}), (ICE.envelope, {}))
    assert read_outline(path, "EPSG:32632", ["all"]).ice.equals(older | ICE.envelope)


def test_a_glaciers_name_does_not_show_what_its_neighbour_is(tmp_path):
    with pytest.raises(UserError, match="--ice all"):
        cover(tmp_path / "a.geojson", (ICE, {"name": "Fee Glacier"}), (BESIDE, {"name": ""}))


def test_plan_asks_which_of_two_unlabelled_polygons_is_ice(tmp_path):
    pieces = [shapely.box(8.0, 46.5, 8.004, 46.502), shapely.box(8.004, 46.5, 8.005, 46.502)]
    path = save(tmp_path / "a.geojson", pieces, "EPSG:4326")
    with pytest.raises(UserError, match="nothing shows that features 1 and 2 are both ice"):
        icestake.plan(path, stakes=40, gps=6)
    assert icestake.plan(path, stakes=40, gps=6, ice="all").outline.ice.equals(read_outline(path).ice)


def test_a_long_side_that_is_straight_in_degrees_stays_on_its_parallel(tmp_path):
    outline = read_outline(save(tmp_path / "a.geojson", [shapely.box(14.5, 78, 15.5, 78.05)], "EPSG:4326"))
    middle = Transformer.from_crs(4326, outline.crs, always_xy=True).transform(15, 78)
    assert outline.ice.boundary.distance(shapely.Point(middle)) < 0.5
