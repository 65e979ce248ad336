"""`icestake hazard`, and what the other commands make of it."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import shapely

from icestake import UserError, open_run, withdraw_hazard
from icestake.field.handheld_map import read_handheld_map
from icestake.field.zones.hazard_files import read_hazards, record_hazard
from icestake.record.hazards import copies_in, sound_copy
from tests.field.support import HOUR_S, write
from tests.field.test_commands import TO_METRES, icestake, read
from tests.field.zones.test_inspections import ACROSS, NOTE, ORIGIN, XY, area_file, inspect

HOLE = np.array([425_250.0, 5_150_180.0])  # on the straight way `ACROSS`
DAY = 24


def flowing(folder, velocity=lambda xy: (0, 0), days=1, moved=lambda hour: 0, **keys):
    """`velocity` is in metres a day, at the places of the planting."""

    def track(hour):
        return ORIGIN + XY + np.multiply(velocity(ORIGIN + XY), hour / DAY) + moved(hour)

    return write(folder, track, days * DAY, 2 if days == 1 else 6, crs="EPSG:32632", **keys)


def record(*runs, at="now", place=("--point", "425250,5150180"), status=0):
    said = icestake("hazard", *runs, *place, "--note", NOTE, "--at", at, status=status)
    return said if status else said.split()[2].rstrip(".")


def closed(run, time=None):
    return open_run(run).at(time).zones["hazard"]


@pytest.fixture
def run(tmp_path):
    return flowing(tmp_path)


def test_it_closes_its_ground_in_every_output_until_it_is_withdrawn(run, tmp_path):
    name, hole = record(run, at="12h"), shapely.Point(HOLE)
    icestake("route", run, *ACROSS, "--out", tmp_path / "way.gpkg")
    assert read(tmp_path / "way.gpkg")[1][0].distance(hole) > 10
    assert NOTE in icestake("route", run, "--from", "425250,5150180", "--to", "425060,5150180", status=1)
    assert "Route: 380 m" in icestake("route", run, *ACROSS, "--at", "11h")
    assert "Route: 380 m" not in icestake("route", run, *ACROSS, "--at", "11h", "--for", "2h")
    for suffix in ("gpkg", "geojson", "gpx"):
        icestake("export", run, "--out", tmp_path / f"all.{suffix}")
        assert name.encode() in (tmp_path / f"all.{suffix}").read_bytes()
    (row,), (area,) = read(tmp_path / "all.gpkg", "hazards")
    assert (row["note"], row["t_s"]) == (NOTE, 12 * HOUR_S) and area.contains(hole) and area.area < 400
    zones = zip(*read(tmp_path / "all.gpkg", "zones"), strict=True)
    assert [row["state"] for row, area in zones if area.contains(hole)] == ["hazard"]
    changes = json.loads(icestake("status", run, "--since", "18h", "--json"))["changes"]
    assert [(each["id"], each["new"]) for each in changes["hazards"]] == [(name, True)]
    assert [each["causes"] for each in changes["ground_lost"]] == [["hazard"]]
    assert name in icestake("status", run) and name in icestake("hazard", run)

    icestake("hazard", run, "--withdraw", name)
    assert "Route: 380 m" in icestake("route", run, *ACROSS) and f"{name}, withdrawn" in icestake("hazard", run)
    assert record(run, at="12h") != name and closed(run).contains(hole)


def test_a_handheld_s_file_has_it_and_widens_it_as_the_ice_may_move(run, tmp_path):
    record(run)
    icestake("handheld", run, "--ground", tmp_path / "ground.json")
    saved, sheet = read_handheld_map(tmp_path / "ground.json"), open_run(run).survey.sheet
    (hazard,) = saved.carried(saved.t_s + 10 * DAY * HOUR_S, sheet).ground().of_kind("hazard")
    assert NOTE in hazard.name and hazard.area.contains(shapely.Point(HOLE).buffer(30))


def test_no_inspection_lifts_it(run):
    name = record(run, at="2h")
    assert f"It does not lift the hazard {name}" in inspect(run)
    assert "no inspection" in icestake("inspect", run, "--withdraw", name, status=2)
    now = open_run(run).at()
    assert not now.zones["clear"].intersects(shapely.Point(HOLE).buffer(5)) and now.zones["clear"].area > 1e5
    assert not now.ground.found_sound[0].area.intersects(shapely.Point(HOLE))


def test_a_crew_s_waypoint_line_and_loop_are_taken_with_their_width(run, tmp_path):
    def points(tag, corners):
        degrees = (TO_METRES.transform(*(HOLE + each), direction="INVERSE") for each in corners)
        return "".join(f'<{tag} lat="{lat}" lon="{lon}"/>' for lon, lat in degrees)

    tracks = [(100, -50), (100, 50)], [(-100, 0), (-100, 60), (-160, 60), (-160, 0), (-104, 0)]
    body = "".join(f"<trk><trkseg>{points('trkpt', each)}</trkseg></trk>" for each in tracks)
    (gpx := tmp_path / "crew.gpx").write_text(f'<gpx version="1.1" creator="a">{points("wpt", [(0, 0)])}{body}</gpx>')
    record(run, place=("--area", gpx, "--width", 20))
    area = closed(run)
    assert all(area.contains(shapely.Point(HOLE + each)) for each in [(0, 14), (114, 0), (-130, 30)])
    assert not any(area.contains(shapely.Point(HOLE + each)) for each in [(0, 20), (50, 0), (120, 0)])


def shearing(xy):
    return np.outer(np.clip((xy[:, 1] - ORIGIN[1]) / 150, 0, 2), (1, 0))


def test_it_rides_for_a_month_in_a_shear_margin_and_stays_small(tmp_path):
    run = open_run(flowing(tmp_path, shearing, 32))
    holes = ORIGIN + np.random.default_rng(1).uniform((30, 30), (460, 330), (12, 2))
    names = [run.record_hazard(tuple(xy), "a hole", "2d") for xy in holes + 2 * shearing(holes)]
    areas = {each.name: each.area for each in run.at().hazards}
    for name, xy in zip(names, holes + 32 * shearing(holes), strict=True):
        assert areas[name].contains(shapely.Point(xy).buffer(5)) and areas[name].area < np.pi * 22**2


@pytest.mark.parametrize(
    "story",
    [
        {"moved": lambda hour: (-60 * (hour > 5 * DAY), 0)},
        {"moved": lambda hour: (0, 2 * (hour // DAY))},
        {"runs": lambda hour: hour < 6 * DAY or XY[:, 0] < 60},
        {"runs": lambda hour: not DAY / 2 < hour < 4 * DAY},
    ],
    ids=["replanted", "speeding sideways", "dead", "silent at the sighting"],
)
def test_it_holds_its_ice_whatever_becomes_of_the_stakes(tmp_path, story):
    run = flowing(tmp_path, lambda xy: (1, 0), 12, **story)
    record(run, at="2d")
    sideways = 20 if story.get("moved", lambda _: (0, 0))(DAY)[1] else 0
    assert closed(run).contains(shapely.Point(HOLE + np.array([10, sideways])).buffer(3))


def test_it_goes_with_a_slab_that_slid(tmp_path):
    run = flowing(tmp_path, days=4, moved=lambda hour: np.outer((XY[:, 0] > 150) * (hour > 50), (40, 0)))
    record(run, at="1d")
    assert closed(run).contains(shapely.Point(HOLE + np.array([40, 0])).buffer(3))


def test_far_from_any_stake_it_widens_at_the_speed_bound(tmp_path):
    run = open_run(flowing(tmp_path, lambda xy: (1, 0), 10))
    run.record_hazard(far := (425_250, 5_150_700), "a hole", 0)
    assert run.at().zones["hazard"].contains(shapely.Point(far).buffer(34))
    assert not run.at().zones["hazard"].intersects(shapely.Point(far).buffer(45).exterior)


def test_one_that_is_newer_than_the_record_closes_the_present_map(run):
    record(run, at="+3h")
    assert closed(run).contains(shapely.Point(HOLE)) and closed(run, "-2h").is_empty
    assert "in the future" in record(run, at="+2d", status=2)


@pytest.mark.parametrize("harm", ["remove", "cut", "remove the folder", "remove the register"])
def test_either_copy_mends_the_other(run, harm):
    path = run / "hazards" / f"{record(run)}.json"
    content = path.read_bytes()
    if harm == "cut":
        path.write_bytes(content[:50])
    elif harm == "remove":
        path.unlink()
    else:
        shutil.rmtree(run / ("hazards" if "folder" in harm else "register"))
    assert closed(run).contains(shapely.Point(HOLE))
    assert path.read_bytes() == content == next(run.glob("register/*.hazard")).read_bytes()


def test_with_no_sound_copy_no_ground_is_clear_until_it_is_withdrawn(run, tmp_path):
    name = record(run)
    for path in run.glob(f"*/{name}.*"):
        path.write_text(path.read_text().replace("425", "426"))
    for command in (["route", *ACROSS], ["map", "--out", tmp_path / "m.png"], ["export", "--out", tmp_path / "e.gpkg"]):
        assert f"--withdraw {name}" in icestake(command[0], run, *command[1:], status=2)
    assert "damaged" in icestake("status", run)
    again = record(run, at="3h")
    withdraw_hazard(run, name)
    assert [each.name for each in open_run(run).at().hazards] == [again]


def test_one_folder_s_copy_is_enough_and_so_is_its_withdrawal(run, tmp_path):
    other = shutil.copytree(run, tmp_path / "other")
    name = record(other)
    assert [each.name for each in read_hazards([run, other]).standing] == [name]
    backup = shutil.copytree(run, tmp_path / "backup")
    withdraw_hazard(run, name)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    assert not read_hazards([run, other]).standing


def test_none_is_lost_among_writers_and_readers_at_once(run):
    def one(number):
        name = record_hazard([run], number // 2, "a hole", shapely.Point(HOLE).buffer(1))
        return name in [each.name for each in read_hazards([run]).all_standing()]

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(one, range(32)))
    assert len(read_hazards([run]).standing) == 16


def test_bad_input_records_nothing(run, tmp_path):
    far = area_file(tmp_path, shapely.Point(300_000, 5_000_000))
    assert "none of its features" in record(run, place=("--area", far), status=2)
    assert "outside the survey" in record(run, place=("--point", "300000,5000000"), status=2)
    assert "width" in record(run, place=("--point", "425250,5150180", "--width", "nan"), status=2)
    assert "either --area or --point" in record(run, place=(), status=2)
    assert "no hazard '../run'" in icestake("hazard", run, "--withdraw", "../run", status=2)
    with pytest.raises(UserError, match="empty"):
        open_run(run).record_hazard(tuple(HOLE), " ", "now")
    assert "No recorded hazard" in icestake("hazard", run)


@pytest.mark.parametrize(
    ("sound", "slip"), [('"note": "', '"note": "2" wide'), ("POLYGON", "POLYGN"), ('"t_s"', '"ts"')]
)
def test_a_mistyped_copy_is_refused_by_name_and_is_not_kept_or_passed_on(run, sound, slip):
    good = run / "hazards" / f"{record(run)}.json"
    (stray := good.with_name("second moulin.json")).write_text(good.read_text().replace(sound, slip))
    assert "second moulin.json is missing, damaged or was edited" in icestake("hazard", run, status=2)
    assert [name for name, paths in copies_in([run]).items() if sound_copy(name, paths)] == [good.stem]
    stray.unlink()
    assert closed(run).area
