import json
import shutil
import zipfile
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pyogrio
import pyproj
import pytest
import shapely
from matplotlib.path import Path as Drawn

from icestake.errors import UserError
from icestake.field.gis.avoid import read_avoided, read_way
from icestake.field.ground import Ground
from icestake.field.routing.route import find_route
from icestake.field.team_way import TeamWay

PLACES = {"alps": ("EPSG:32632", 8.03, 46.5), "180 degrees": ("EPSG:3031", 180, -80), "west": ("EPSG:32606", -147, 63)}
SQUARE = np.array([(-50, -60), (50, -60), (50, 60), (-50, 60), (-50, -60)], float)


class Site:
    """Points are given in metres from its middle."""

    def __init__(self, name="alps"):
        self.crs, *middle = PLACES[name]
        self.to_degrees = pyproj.Transformer.from_crs(self.crs, 4326, always_xy=True)
        self.middle = np.array(self.to_degrees.transform(*middle, direction="INVERSE"))
        self.box = (*(self.middle - 2000), *(self.middle + 2000))

    def degrees(self, xy):
        return np.column_stack(self.to_degrees.transform(*(xy + self.middle).T)).tolist()

    def read(self, path):
        return read_avoided(path, self.crs, self.box)

    def area(self, path):
        return shapely.transform(self.read(path).hazard.area, lambda xy: xy - self.middle)


def geojson(path, **geometries):
    features = [
        {"type": "Feature", "properties": {"name": name}, "geometry": each} for name, each in geometries.items()
    ]
    (path := path / "avoid.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def polygon(*rings):
    return {"type": "Polygon", "coordinates": rings}


def gpx(path, *segments):
    points = ("".join(f'<trkpt lat="{lat}" lon="{lon}"/>' for lon, lat in segment) for segment in segments)
    track = "".join(f"<trkseg>{each}</trkseg>" for each in points)
    (path := path / "avoid.gpx").write_text(f'<gpx version="1.1" creator="test"><trk>{track}</trk></gpx>')
    return path


def as_tracks(path):
    path.write_text(path.read_text().replace("</trkseg><trkseg>", "</trkseg></trk><trk><trkseg>"))
    return path


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("seed", range(20))
def test_no_route_enters_a_crossed_collapsed_or_wrapped_shape(tmp_path, place, seed):
    rng, site = np.random.default_rng(seed), Site(place)
    corners = rng.uniform(-100, 100, (rng.integers(3, 9), 2))
    if seed % 3 == 0:  # out, and back through some of the same points
        corners = np.vstack([corners, corners[rng.integers(1, len(corners) - 1) : 0 : -1]])
    ring = np.vstack([corners, corners[:1]])
    path = gpx(tmp_path, site.degrees(ring)) if seed % 2 else geojson(tmp_path, a=polygon(site.degrees(ring)))
    area = site.area(path)
    points = rng.uniform(-100, 100, (2000, 2))
    assert shapely.intersects_xy(area, *points[Drawn(ring).contains_points(points)].T).all()
    assert area.covers(shapely.LineString(ring)) and shapely.MultiPoint(ring).convex_hull.buffer(1.1).covers(area)
    ground = Ground(0, None, (-300, -300, 300, 300), shapely.box(-300, -300, 300, 300))
    ground = ground.avoiding([site.read(path).hazard._replace(area=area)])
    assert find_route(ground, (-200, 0), (200, 0)).distance(shapely.LineString(ring)) >= 5


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("segments", [1, 3])
@pytest.mark.parametrize("laps", [0.96, 1.0, 1.05, 1.4, 2.5])
def test_a_loop_that_was_driven_bars_its_inside_though_it_stops_short_or_overshoots(tmp_path, place, segments, laps):
    site, turns = Site(place), np.linspace(0, laps, 200)
    track = (60 + 3 * turns[:, None]) * np.column_stack([np.cos(2 * np.pi * turns), np.sin(2 * np.pi * turns)])
    area = site.area(gpx(tmp_path, *map(site.degrees, np.array_split(track, segments))))
    assert area.covers(shapely.Point(0, 0).buffer(55)) and shapely.Point(0, 0).buffer(70).covers(area)


@pytest.mark.parametrize("seed", range(40))
def test_a_loop_with_breaks_bars_its_inside_whatever_else_was_driven(tmp_path, seed):
    rng, site, turns = np.random.default_rng(seed), Site(), np.linspace(0, 1, 300)
    radii = rng.uniform(30, 200, 2)
    lap = radii * np.column_stack([np.cos(2 * np.pi * turns), np.sin(2 * np.pi * turns)])
    lap = np.roll(lap[:-1], rng.integers(300), axis=0) + rng.normal(0, 0.3, (299, 2))
    pieces = np.array_split(lap, count := rng.integers(1, 5))
    segments = [piece[: -28 // count][:: rng.choice([-1, 1])] for piece in pieces]
    segments[0] = np.vstack([2 * segments[0][:1], segments[0]])  # the way there
    segments.append(rng.uniform(500, 900, (3, 2)))
    rng.shuffle(segments)
    path = gpx(tmp_path, *map(site.degrees, segments))
    if seed % 2:
        as_tracks(path)
    area = site.area(path)
    assert area.covers(shapely.Polygon(0.8 * lap)) and not area.intersects(shapely.Point(0, 450).buffer(40))


def test_a_loop_on_the_way_is_barred_and_a_bend_or_a_row_of_lines_is_not(tmp_path):
    site = Site()
    on_the_way = np.array([(-500, 0), (50, 0), (50, 90), (-50, 90), (0, -50), (500, -50)])
    assert site.area(gpx(tmp_path, site.degrees(on_the_way))).covers(shapely.Point(10, 50))
    for lines in ([SQUARE[:4]], [SQUARE[:2], SQUARE[2:4], SQUARE[1::-1] + np.array([0, 8])]):
        path = as_tracks(gpx(tmp_path, *map(site.degrees, lines)))
        assert not site.area(path).intersects(shapely.Point(0, 0).buffer(40))


@pytest.mark.parametrize("break_m", [5, 90, 900])
def test_a_track_is_one_way_across_its_breaks(tmp_path, break_m):
    site, south = Site(), np.array([(0, -300), (0, -100), (0, 0)]) - (0, break_m / 2)
    across = shapely.LineString([south[0], -south[0]])
    path = gpx(tmp_path, site.degrees(south), site.degrees(-south[::-1]))
    assert site.area(path).covers(across) and across.buffer(2).covers(site.area(path))
    assert read_way(path, site.crs, site.box).length == pytest.approx(across.length)
    assert TeamWay.read(path, site.crs, site.box).ahead.length == pytest.approx(across.length)


@pytest.mark.parametrize(("break_m", "is_joined"), [(5, True), (90, True), (200, False)])
@pytest.mark.parametrize("form", ["tracks", "parts"])
def test_the_next_track_or_part_goes_on_across_a_short_break(tmp_path, form, break_m, is_joined):
    site, south = Site(), np.array([(60, -300), (10, -100), (0, 0)]) - (0, break_m / 2)
    lines = site.degrees(south), site.degrees(-south[::-1])
    if form == "tracks":
        path = as_tracks(gpx(tmp_path, *lines))
    else:
        path = geojson(tmp_path, a={"type": "MultiLineString", "coordinates": lines})
    assert site.area(path).covers(shapely.Point(0, 0)) == is_joined
    assert len(read_way(path, site.crs, site.box).geoms) == 2 - is_joined


def test_features_that_were_drawn_apart_and_exported_borders_stay_apart(tmp_path):
    site, south = Site(), np.array([(0, -300), (0, -20)])
    a, b = ({"type": "LineString", "coordinates": site.degrees(each)} for each in (south, -south[::-1]))
    assert not site.area(geojson(tmp_path, a=a, b=b)).intersects(shapely.Point(0, 0))
    moulins = {"type": "MultiPoint", "coordinates": site.degrees(np.array([(0, -20), (0, 20)]))}
    assert not site.area(geojson(tmp_path, a=moulins)).intersects(shapely.Point(0, 0))
    borders = as_tracks(gpx(tmp_path, *(site.degrees(SQUARE / 10 + (east, 0)) for east in (-40, 40))))
    assert not site.area(borders).intersects(shapely.LineString([(0, -50), (0, 50)]))


def test_a_true_hole_stays_clear_and_a_second_area_typed_as_a_ring_does_not(tmp_path):
    site = Site()
    area = site.area(geojson(tmp_path, a=polygon(*map(site.degrees, (SQUARE, SQUARE / 2, SQUARE + 300)))))
    assert area.covers(shapely.Polygon(SQUARE + 300)) and area.covers(shapely.Point(40, 0))
    assert not area.intersects(shapely.Point(0, 0))


def test_a_cap_round_the_pole_is_avoided(tmp_path):
    round_it = [(lon, -89.999) for lon in (-135, -45, 45, 135, -135)]
    for shape in (polygon(round_it), shapely.box(-180, -90, 180, -89.999).__geo_interface__):
        area = read_avoided(geojson(tmp_path, a=shape), "EPSG:3031", (-1000, -1000, 1000, 1000)).hazard.area
        assert area.covers(shapely.Point(0, 0).buffer(108)) and area.area < np.pi * 110**2


def test_a_log_with_still_single_and_empty_segments_is_read_whole(tmp_path):
    site = Site()
    still, single = site.degrees(np.array([(300, 0), (400, 0)]))
    area = site.area(gpx(tmp_path, site.degrees(SQUARE), [still] * 3, [], [single]))
    assert area.covers(shapely.Polygon(SQUARE)) and area.covers(shapely.MultiPoint([(300, 0), (400, 0)]))
    assert site.area(gpx(tmp_path, site.degrees(SQUARE[:2]), site.degrees(SQUARE[2:]))).covers(shapely.Polygon(SQUARE))


@pytest.mark.parametrize(
    "slip",
    [lambda ring: ring[:, ::-1], np.abs, lambda ring: np.vstack([ring[:2], ring[2, ::-1], ring[3:]])],
    ids=["latitude first", "no sign", "one corner latitude first"],
)
def test_a_misread_feature_beside_a_good_one_is_refused_by_name(tmp_path, slip):
    site = Site("west")
    path = geojson(
        tmp_path, good=polygon(site.degrees(SQUARE)), hut=polygon(slip(np.array(site.degrees(SQUARE))).tolist())
    )
    with pytest.raises(UserError, match=r"feature 2 \('hut'\)"):
        site.read(path)


def test_a_layer_in_degrees_with_no_crs_is_refused_beside_a_good_one(tmp_path):
    site = Site()
    wkb = np.array([shapely.Polygon(site.degrees(SQUARE)).wkb], object)
    for layer, crs in (("good", "EPSG:4326"), ("new", None)):
        with pytest.warns() if crs is None else nullcontext():
            pyogrio.raw.write(tmp_path / "a.gpkg", wkb, [], [], layer=layer, geometry_type="Polygon", crs=crs)
    with pytest.raises(UserError, match=r"layer 'new' .* if it were in degrees"):
        site.read(tmp_path / "a.gpkg")


def test_a_feature_on_another_glacier_is_counted_and_is_no_fault(tmp_path):
    site = Site()
    read = site.read(geojson(tmp_path, a=polygon(site.degrees(SQUARE)), b=polygon(site.degrees(SQUARE + 80_000))))
    assert (read.features, read.outside) == (2, 1)


def test_a_survey_with_no_crs_takes_metres_and_refuses_degrees(tmp_path):
    box, degrees = (-1000, -1000, 1000, 1000), Site().degrees(SQUARE)
    for path in (gpx(tmp_path, degrees), geojson(tmp_path, a=polygon(degrees))):
        with pytest.raises(UserError, match="has no `crs`"):
            read_avoided(path, None, box)
    path = geojson(tmp_path, a=polygon(SQUARE.tolist()), b={"type": "Point", "coordinates": (70, 80)})
    assert read_avoided(path, None, box).hazard.area.covers(shapely.Polygon(SQUARE))


def test_a_shape_that_gdal_would_skip_is_refused(tmp_path):
    site = Site()
    a, b = site.degrees(SQUARE), site.degrees(SQUARE + 300)
    good = {"type": "Feature", "properties": {}, "geometry": polygon(a)}
    members = (
        polygon(b),
        {"geometry": polygon(b)},
        good | {"geometry": {"type": "MultiPolygon", "coordinates": [[a], b]}},
    )
    texts = [(".geojson", json.dumps({"type": "FeatureCollection", "features": [good, each]})) for each in members]
    texts.append((".geojson", f"{json.dumps(good)}\n{json.dumps(good)[:-2]}"))
    corners = (" ".join(f"{x},{y}" for x, y in each) for each in (a, b))
    rings = [f"<LinearRing><coordinates>{each}</coordinates></LinearRing>" for each in corners]
    areas = [f"<Polygon><outerBoundaryIs>{ring}</outerBoundaryIs></Polygon>" for ring in rings]
    kml = '<kml xmlns="http://www.opengis.net/kml/2.2"><Document><Placemark>{}</Placemark></Document></kml>'.format
    for suffix, text in (*texts, (".kml", kml("".join(areas))), (".kml", kml(rings[0]))):
        (path := tmp_path / f"a{suffix}").write_text(text)
        with pytest.raises(UserError, match=r"mend or remove it|cut short"):
            site.read(path)
    path.write_text(kml(areas[0]))
    assert site.area(path).covers(shapely.Polygon(SQUARE))


@pytest.mark.parametrize(
    "slip",
    [
        lambda text: text.replace("<trkseg>", "").replace("</trkseg>", ""),
        lambda text: text.replace("lon=", "lng=", 1),
        lambda text: text.replace(".", ","),
        lambda text: text.replace("<trk><trkseg>", "<rte>").replace("</trkseg></trk>", "</rte>"),
        lambda text: '<wpt lat="46.5" lng="8.03"/>',
    ],
    ids=["no segment", "lng", "decimal commas", "track points in a route", "a waypoint with lng"],
)
def test_a_gpx_point_that_gdal_would_skip_or_misread_is_refused(tmp_path, slip):
    site = Site()
    track = gpx(tmp_path, site.degrees(SQUARE + 300)).read_text().partition(">")[2].removesuffix("</gpx>")
    path = gpx(tmp_path, site.degrees(SQUARE))
    path.write_text(path.read_text().replace("</gpx>", f"{slip(track)}</gpx>"))
    with pytest.raises(UserError, match=r"mend or remove it|malformed"):
        site.read(path)


@pytest.mark.parametrize("packed", [False, True], ids=["folder", "zip"])
def test_every_file_of_a_folder_or_a_zip_is_avoided_or_named(tmp_path, packed):
    site, folder = Site(), tmp_path / "areas"
    (folder / "2027").mkdir(parents=True)
    for name, east_m in (("a.shp", 0), ("2027/b.shp", 500)):
        wkb = np.array([shapely.Polygon(SQUARE + site.middle + (east_m, 0)).wkb], object)
        pyogrio.raw.write(folder / name, wkb, [], [], geometry_type="Polygon", crs=site.crs)
    (folder / "._a.shp").write_bytes(b"\0\5\26\7")
    (folder / "about.json").write_text('{"by": "team 2", "base": {"coordinates": "unknown"}}')
    (folder / "c.csv").write_text(f'WKT,name\n"{shapely.Point(site.middle + np.array([0, 500])).wkt}",moulin\n')
    with zipfile.ZipFile(folder / "more.zip", "w") as inner:
        inner.writestr("notes.txt", "none")
        inner.writestr("d.geojsonl", json.dumps({"type": "Point", "coordinates": site.degrees([[0, -500]])[0]}))

    def given():
        return Path(shutil.make_archive(folder, "zip", folder)) if packed else folder

    assert site.area(given()).covers(shapely.MultiPoint([(0, 0), (500, 0), (0, 500), (0, -500)]))
    (folder / "2027" / "b.shx").unlink()
    with pytest.raises(UserError, match=r"areas(\.zip)?/2027/b\.shp: cannot be read"):
        site.read(given())


@pytest.mark.parametrize("name", ["b.gpx.gz", "b.tcx", "b.csv", "b.xlsx", "b.shx", "b.dbf", "b.7z", "b.tif"])
def test_a_member_that_may_hold_shapes_and_cannot_be_read_is_named(tmp_path, name):
    site, path = Site(), tmp_path / "areas.zip"
    with zipfile.ZipFile(path, "w") as file:
        file.write(gpx(tmp_path, site.degrees(SQUARE)), "a.gpx")
        for harmless in ("README", "about.pdf", "photos/a.JPG", "a.qml", "a.xsl", "__MACOSX/._a.gpx", ".git/a.pack"):
            file.writestr(harmless, "none")
    assert site.area(path).covers(shapely.Point(0, 0))
    with zipfile.ZipFile(path, "a") as file:
        file.writestr(name, "name,lat,lon\nmoulin,46.501,8.03\n")
    with pytest.raises(UserError, match=f"areas.zip/{name}: "):
        site.read(path)


def test_a_damaged_feature_or_a_linked_folder_beside_a_sound_file_is_named(tmp_path):
    site, folder = Site(), tmp_path / "areas"
    folder.mkdir()
    gpx(folder, site.degrees(SQUARE))
    (folder / "b.json").write_text(json.dumps(polygon(site.degrees(SQUARE + 300)))[:-9])
    with pytest.raises(UserError, match=r"b\.json: "):
        site.read(folder)
    (folder / "b.json").unlink()
    (folder / "today").symlink_to(tmp_path)
    with pytest.raises(UserError, match="today: is a link"):
        site.read(folder)


def test_a_kmz_is_read_unless_it_links_to_other_shapes(tmp_path):
    site, path = Site(), tmp_path / "areas.kmz"
    corners = " ".join(f"{lon},{lat}" for lon, lat in site.degrees(SQUARE))

    def save(more):
        mark = f"<Placemark><LineString><coordinates>{corners}</coordinates></LineString></Placemark>"
        with zipfile.ZipFile(path, "w") as file:
            file.writestr(
                "doc.kml",
                f'<kml xmlns="http://www.opengis.net/kml/2.2" xsi:type=""><Document>{mark}{more}</Document></kml>',
            )
        return path

    assert site.area(save("")).covers(shapely.Point(0, 0))
    with pytest.raises(UserError, match="links to shapes in another file"):
        site.read(save("<NetworkLink><Link><href>b.kml</href></Link></NetworkLink>"))


@pytest.mark.parametrize(("href", "is_read"), [("layers/a.kml", True), ("../a.kml", False), ("layers/b.kml", False)])
def test_a_kmz_may_link_only_to_its_own_files(tmp_path, href, is_read):
    kml = '<kml xmlns="http://www.opengis.net/kml/2.2"><Document>{}</Document></kml>'
    mark = "<Placemark><Point><coordinates>9,46</coordinates></Point></Placemark>"
    with zipfile.ZipFile(path := tmp_path / "all.kmz", "w") as kmz:
        kmz.writestr("doc.kml", kml.format(f"<NetworkLink><Link><href>{href}</href></Link></NetworkLink>{mark}"))
        kmz.writestr("layers/a.kml", kml.format(mark))
    with nullcontext() if is_read else pytest.raises(UserError, match="links to shapes in another file"):
        assert read_avoided(path, "EPSG:32632", (499_000, 5_093_000, 501_000, 5_095_000)).features == 2


GARMIN = '<gpx version="1.1" creator="test" xmlns:gpxx="http://www.garmin.com/xmlschemas/GpxExtensions/v3">{}</gpx>'


def test_a_garmin_route_is_not_shrunk_to_its_via_points(tmp_path):
    site, path = Site(), tmp_path / "a.gpx"
    first, *course = (f'lat="{lat}" lon="{lon}"' for lon, lat in site.degrees(SQUARE))
    between = "".join(f"<gpxx:rpt {each}/>" for each in course)
    path.write_text(
        GARMIN.format(f"<rte><rtept {first}><extensions>{between}</extensions></rtept><rtept {first}/></rte>")
    )
    with pytest.raises(UserError, match="save a route as a track"):
        site.read(path)


@pytest.mark.parametrize("form", ["gpx", "property", "quoted", "member", "gpkg"])
@pytest.mark.parametrize("radius", [0, 60])
def test_a_circle_is_not_shrunk_to_its_centre(tmp_path, form, radius):
    site, path = Site(), tmp_path / f"a.{form if form.startswith('gp') else 'geojson'}"
    ((lon, lat),) = site.degrees(np.zeros((1, 2)))
    point = {"type": "Point", "coordinates": [lon, lat]}
    if form == "gpx":
        near = f"<extensions><gpxx:Proximity>{radius}</gpxx:Proximity></extensions>"
        path.write_text(GARMIN.format(f'<wpt lat="{lat}" lon="{lon}">{near}</wpt>'))
    elif form == "gpkg":
        wkb = np.array([shapely.Point(lon, lat).wkb], object)
        pyogrio.raw.write(path, wkb, [np.array([radius])], ["Radius_m"], geometry_type="Point", crs="EPSG:4326")
    elif form == "member":
        path.write_text(json.dumps(point | {"radius": radius}))
    else:
        properties = {"radius": f"{radius} m" if form == "quoted" else radius}
        path.write_text(json.dumps({"type": "Feature", "properties": properties, "geometry": point}))
    with pytest.raises(UserError, match="draw its circle as a polygon") if radius else nullcontext():
        assert site.area(path).covers(shapely.Point(0, 0))


def test_a_quoted_member_of_a_multipolygon_is_not_dropped(tmp_path):
    site = Site()
    members = [[site.degrees(SQUARE + 300)], [np.array(site.degrees(SQUARE)).astype(str).tolist()]]
    with pytest.raises(UserError, match="mend or remove it"):
        site.read(geojson(tmp_path, both={"type": "MultiPolygon", "coordinates": members}))


@pytest.mark.parametrize("stale", [[".dbf"], [".shx"], [".shx", ".dbf"]])
def test_a_shapefile_beside_older_parts_does_not_lose_its_newer_shapes(tmp_path, stale):
    site = Site()
    wkb = np.array([shapely.Polygon(SQUARE + site.middle + (east_m, 0)).wkb for east_m in (0, 500)], object)
    for name, count in (("old.shp", 1), ("new.shp", 2)):
        pyogrio.raw.write(
            tmp_path / name, wkb[:count], [np.arange(count)], ["n"], geometry_type="Polygon", crs=site.crs
        )
    assert site.read(tmp_path / "new.shp").features == 2
    for suffix in stale:
        shutil.copy(tmp_path / f"old{suffix}", tmp_path / f"new{suffix}")
    with pytest.raises(UserError, match=f"new{stale[0]} lists other shapes"):
        site.read(tmp_path / "new.shp")


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("b.json", json.dumps(polygon(Site().degrees(SQUARE + 300))).encode("utf-16")),
        ("b.json", b""),
        ("b.gpx.xml", b'<?xml version="1.0"?><gp'),
        (".b.gpx.icloud", b"bplist00"),
    ],
    ids=["utf-16", "empty", "renamed and cut", "in the cloud"],
)
def test_a_file_of_shapes_does_not_pass_for_a_document(tmp_path, name, content):
    site = Site()
    gpx(tmp_path, site.degrees(SQUARE))
    (tmp_path / "about.json").write_text('{"by": "team 2"}', "utf-16")
    assert site.read(tmp_path).features == 1
    (tmp_path / name).write_bytes(content)
    with pytest.raises(UserError, match=f"{name}: "):
        site.read(tmp_path)


@pytest.mark.parametrize("has_cpg", [False, True])
def test_points_with_attributes_in_a_windows_code_page_are_avoided(tmp_path, has_cpg):
    site, path = Site(), tmp_path / "a.shp"
    wkb, values = np.array([shapely.Point(site.middle).wkb], object), [np.array(["Mühle"], object)]
    pyogrio.raw.write(path, wkb, values, ["Höhe"], geometry_type="Point", crs=site.crs, encoding="cp1252")
    if not has_cpg:
        path.with_suffix(".cpg").unlink()
    assert site.area(path).covers(shapely.Point(0, 0))


def test_a_files_metadata_is_not_taken_for_a_renamed_file(tmp_path):
    site = Site()
    gpx(tmp_path, site.degrees(SQUARE)).with_suffix(".gpx.xml").write_text("<metadata/>")
    assert site.read(tmp_path).features == 1


@pytest.mark.parametrize("column", ["name", "Höhe"])
def test_a_table_that_is_not_utf_8_is_refused_with_the_cause(tmp_path, column):
    site, path = Site(), tmp_path / "a.csv"
    path.write_text(f'WKT,{column}\n"{shapely.Point(site.middle).wkt}",Mühle\n', "cp1252")
    with pytest.raises(UserError, match="save it as UTF-8"):
        site.read(path)


def test_a_point_with_a_list_of_booleans_among_its_attributes_is_avoided(tmp_path):
    site, path = Site(), tmp_path / "a.geojson"
    point = {"type": "Point", "coordinates": site.degrees(np.zeros((1, 2)))[0]}
    path.write_text(json.dumps({"type": "Feature", "properties": {"checked": [True, False]}, "geometry": point}))
    assert site.area(path).covers(shapely.Point(0, 0))


def test_a_circle_is_refused_though_its_column_is_in_a_windows_code_page(tmp_path):
    site, path = Site(), tmp_path / "a.shp"
    wkb, values = np.array([shapely.Point(site.middle).wkb], object), [np.array([5]), np.array([60])]
    pyogrio.raw.write(path, wkb, values, ["Höhe", "Radius_ä"], geometry_type="Point", crs=site.crs, encoding="cp1252")
    path.with_suffix(".cpg").unlink()
    with pytest.raises(UserError, match="draw its circle as a polygon"):
        site.read(path)


def test_a_point_with_a_list_of_names_is_refused_with_the_cause(tmp_path):
    site, path = Site(), tmp_path / "a.geojson"
    point = {"type": "Point", "coordinates": site.degrees(np.zeros((1, 2)))[0]}
    path.write_text(json.dumps({"type": "Feature", "properties": {"name": ["a", "b"], "radius": 5}, "geometry": point}))
    with pytest.raises(UserError, match="draw its circle as a polygon"):
        site.read(path)
