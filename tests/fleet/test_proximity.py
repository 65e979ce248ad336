import pyproj
import pytest
import shapely

from icestake.field.export import route_layer
from icestake.field.gis.formats import write_layers
from icestake.field.ground import Ground, Hazard
from icestake.fleet.proximity import RouteWatch, nearby

X, Y, CRS = 425e3, 5150e3, "EPSG:32632"
GARMIN = "http://www.garmin.com/xmlschemas/GpxExtensions/v3"
BOX = (X - 2000, Y - 2000, X + 2000, Y + 2000)
OPEN = Ground(0.0, CRS, BOX, shapely.box(X - 500, Y - 500, X + 500, Y + 500))
CRACKED = OPEN.avoiding([Hazard("crevasse", "opening links", shapely.box(X + 100, Y - 200, X + 140, Y + 200))])


@pytest.mark.parametrize(
    ("dx", "dy", "warning"),
    [
        (49, 0, ""),
        (60, 0, "a crevasse is within 50 m: 40 m to the east"),
        (120, 0, "you are on or beside a crevasse"),
        (0, -480, "uncertain ground is within 25 m: 20 m to the south"),
    ],
)
def test_barred_ground_within_50_m_is_named(dx, dy, warning):
    assert "".join(nearby(CRACKED, X + dx, Y + dy)) == warning


def test_a_route_is_watched_from_when_its_file_appears(tmp_path):
    watch = RouteWatch(path := tmp_path / "route.gpx", CRS, BOX)
    assert watch.problem(CRACKED) == ("", "")
    write_layers(path, [route_layer(shapely.LineString([(X, Y), (X + 400, Y)]), OPEN, 5.0)], CRS, BOX)
    assert watch.problem(OPEN) == ("", "")
    assert watch.problem(CRACKED) == ("the route is cut by a crevasse", ", at 425100,5150000")
    whole = path.read_bytes()
    for broken in (b"", whole[: whole.index(b"</rte>")], b'<?xml version="1.0"?><gpx version="1.1"></gpx>'):
        path.write_bytes(broken)
        assert watch.problem(OPEN)[0] == "the route is not watched"


def test_a_warning_that_stands_hides_no_new_one():
    rock = Hazard("off_ice", "", shapely.box(X - 900, Y + 30, X + 900, Y + 900))
    second = Hazard("crevasse", "opening links", shapely.box(X + 190, Y - 200, X + 200, Y + 200))
    ground = CRACKED.avoiding([rock, second])
    assert "".join(nearby(ground, X + 400, Y)) == "ground off the ice is within 50 m: 30 m to the north"
    assert "".join(nearby(ground, X + 460, Y)) == (
        "ground off the ice and uncertain ground are within 50 m: 30 m to the north and 40 m to the east"
    )
    assert nearby(ground, X + 510, Y)[0].startswith("you are on or beside uncertain ground; ground off the ice is")
    assert nearby(ground, X + 160, Y - 99)[1] == ": 20 m to the west and 30 m to the east"


def test_the_warning_changes_as_a_crevasse_comes_nearer():
    """A handheld rings whenever the problem's text changes."""
    said = dict.fromkeys(nearby(CRACKED, X + dx, Y)[0] for dx in range(55, 100))
    assert list(said) == [f"a crevasse is within {m} m" for m in (50, 25, 10)]


def test_a_route_is_read_whole_or_said_not_to_be_watched(tmp_path):
    degrees = pyproj.Transformer.from_crs(CRS, 4326, always_xy=True).transform
    a, b, c = ('lon="{:.8f}" lat="{:.8f}"'.format(*degrees(X + dx, Y + dy)) for dx, dy in ((0, 0), (120, 20), (0, 40)))
    course = f'<extensions><RoutePointExtension xmlns="{GARMIN}"><rpt {b}/></RoutePointExtension></extensions>'
    garmin = f"<rte><rtept {a}>{course}</rtept><rtept {c}/></rte>"
    track = f"<trk><trkseg><trkpt {a}/></trkseg><trkseg><trkpt {a}/><trkpt {b}/><trkpt {c}/></trkseg></trk>"
    watch = RouteWatch(path := tmp_path / "route.gpx", CRS, BOX)
    for body, problem in (garmin, "the route is not watched"), (track, "the route is cut by a crevasse"):
        path.write_text(f'<gpx version="1.1" creator="team" xmlns="http://www.topografix.com/GPX/1/1">{body}</gpx>')
        assert watch.problem(CRACKED)[0] == problem


@pytest.mark.parametrize("from_y", [-2, -20], ids=["apart", "joined"])
@pytest.mark.parametrize("kind", ["crevasse", "vanished", "off_ice", "steep", "uncertain"])
def test_a_hazard_beside_the_way_hides_none_of_its_kind_ahead(kind, from_y):
    areas = shapely.box(X - 200, Y - 60, X + 200, Y - 8), shapely.box(X + 20, Y + from_y, X + 60, Y + 40)
    ground = Ground(0.0, CRS, BOX, shapely.box(*BOX) - shapely.union_all(areas))
    if kind != "uncertain":
        ground = ground.avoiding([Hazard(kind, "", area) for area in areas])
    said = [nearby(ground, X + 20 - ahead_m, Y) for ahead_m in (60, 45, 20, 9)]
    assert len({problem for problem, _ in said}) == 4
    assert [where for _, where in said[1:]] == [f": 8 m to the south and {m} m to the east" for m in (45, 20, 9)]
