"""Planned and simulated surveys, from an outline to a route."""

import json

import numpy as np
import pyproj
import pytest
import shapely

from icestake.field.survey import Survey
from tests.field.test_commands import icestake, read, rows_of
from tests.field.test_map import share_of

EAST, NORTH = 425_000, 5_150_000
ROCK = shapely.box(EAST + 140, NORTH + 100, EAST + 165, NORTH + 220)  # narrower than the stakes' spacing
ICE = shapely.box(EAST, NORTH, EAST + 600, NORTH + 320).difference(ROCK)
TO_DEGREES = pyproj.Transformer.from_crs(32632, 4326, always_xy=True).transform


def save(path, *shapes):
    shapes = shapely.transform(shapes, TO_DEGREES, interleaved=False)
    path.write_text(json.dumps(shapely.GeometryCollection(shapes.tolist()).__geo_interface__))
    return path


def ends(x0, y0, x1, y1):
    return ["--from", f"{EAST + x0},{NORTH + y0}", "--to", f"{EAST + x1},{NORTH + y1}"]


def way(run, tmp_path, *words):
    icestake("route", run, *words, "--out", tmp_path / "way.csv")
    return shapely.LineString([(float(row["x"]), float(row["y"])) for row in rows_of(tmp_path / "way.csv")])


def slope_deg(x, y):
    """Of a round knoll, whose flanks reach 36 degrees."""
    r = np.hypot(x - EAST - 430, y - NORTH - 160)
    return np.degrees(np.arctan(30 * r / 25**2 * np.exp(-((r / 25) ** 2) / 2)))


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """One stake is lost for good in round 30. The files given to `plan` are gone before anyone asks for a route."""
    folder = tmp_path_factory.mktemp("planned")
    x, y = np.mgrid[-20:620:5, -20:340:5].reshape(2, -1)
    z = 2500 + 30 * np.exp(-((x - 430) ** 2 + (y - 160) ** 2) / 2 / 25**2)
    table = np.column_stack([*TO_DEGREES(x + EAST, y + NORTH), z])
    np.savetxt(folder / "z.csv", table, "%.8f", ",", header="x,y,z", comments="")
    sizes = "--stakes", 110, "--gps", 5, "--max-slope", 45  # so that stakes stand on the knoll too
    icestake("plan", save(folder / "ice.geojson", ICE), *sizes, "--elevation", folder / "z.csv", "--out", folder / "p")
    scenario = folder / "p" / "scenario.toml"
    crash = f'[[fault]]\nkind = "crash"\nstart_s = 1800\nselect = {{ circle = [{EAST + 280}, {NORTH + 60}, 24] }}\n'
    text = scenario.read_text().replace("7200", "3000").replace("max_slope_deg = 45", "max_slope_deg = 25")
    scenario.write_text(text + crash)
    icestake("run", scenario, "--out", folder / "run", "--engine", "sim", "--workers", 1)
    for path in [*(folder / "p").iterdir(), folder / "z.csv", folder / "ice.geojson"]:
        path.unlink()
    return folder / "run"


def test_a_route_stays_on_the_ice(run, tmp_path):
    route = way(run, tmp_path, *ends(60, 160, 260, 160))
    assert route.distance(ROCK) >= 4.99 and route.length < 260
    assert "beside ground off the ice" in icestake("route", run, *ends(60, 160, 150, 160), status=1)


def test_a_route_keeps_off_ice_that_is_steeper_than_the_limit(run, tmp_path):
    for words, limit_deg in (([], 25), (["--max-slope", 10], 10)):
        route = way(run, tmp_path, *ends(300, 160, 550, 160), *words)
        assert slope_deg(*shapely.get_coordinates(route.segmentize(1)).T).max() <= limit_deg and route.length < 330
    assert way(run, tmp_path, *ends(300, 160, 550, 160), "--max-slope", 45).length == pytest.approx(250)


@pytest.mark.parametrize("drawn", [lambda area: area, lambda area: shapely.LineString(area.exterior)])
def test_a_route_goes_round_the_teams_own_areas(run, tmp_path, drawn):
    area = shapely.box(EAST + 260, NORTH + 200, EAST + 300, NORTH + 310)
    avoid = "--avoid", save(tmp_path / "avoid.geojson", drawn(area))
    assert way(run, tmp_path, *ends(210, 250, 350, 250)).intersects(area)
    assert way(run, tmp_path, *ends(210, 250, 350, 250), *avoid).distance(area) == pytest.approx(5, abs=0.2)
    assert "beside a no-go area" in icestake("route", run, *ends(210, 250, 280, 250), *avoid, status=1)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (json.dumps(shapely.box(46.49, 8.02, 46.5, 8.03).__geo_interface__), "is longitude first"),
        (json.dumps(shapely.box(9.02, 46.49, 9.03, 46.5).__geo_interface__), "none of its features lies in the survey"),
        (json.dumps(ROCK.__geo_interface__), "not valid in EPSG:4326"),
        ('{"type": "FeatureCollection", "features": []}', "no feature"),
        ("rock", "cannot be read"),
    ],
)
def test_a_file_that_would_avoid_nothing_is_refused(run, tmp_path, text, cause):
    (tmp_path / "avoid.geojson").write_text(text)
    assert cause in icestake("route", run, *ends(60, 60, 90, 90), "--avoid", tmp_path / "avoid.geojson", status=2)


def test_a_vanished_stake_is_not_counted_and_is_given_a_wide_berth(run, tmp_path):
    moment = Survey([run]).at()
    gone = moment.stakes.take(moment.vanished)
    assert len(gone) == 1 and gone.usable.all()
    assert way(run, tmp_path, *ends(200, 60, 360, 60)).distance(shapely.Point(gone.x[0], gone.y[0])) > 38
    said = icestake("export", run, "--out", tmp_path / "all.gpkg")
    assert f"{moment.stakes.usable.sum() - 1} of 110 stakes usable" in said and f"1 ({gone.ids[0]})" in said
    zones = {(zone["state"], zone["id"]) for zone in read(tmp_path / "all.gpkg", "zones")[0]}
    assert ("vanished", gone.ids[0]) in zones and {"off_ice", "steep"} < {state for state, _ in zones}


def test_the_picture_shows_the_outline_and_the_steep_ice(run, tmp_path):
    icestake("map", run, "--out", tmp_path / "map.png")
    assert all(share_of(tmp_path / "map.png", colour) > 1e-4 for colour in ("outline", "off_ice", "steep"))


@pytest.mark.parametrize("suffix", ["gpx", "geojson", "gpkg", "csv"])
def test_a_route_of_no_length_is_written(run, tmp_path, suffix):
    assert "Route: 0 m" in icestake("route", run, *ends(60, 60, 60, 60), "--out", tmp_path / f"way.{suffix}")
    assert (tmp_path / f"way.{suffix}").stat().st_size
