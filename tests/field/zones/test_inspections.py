"""`icestake inspect`, and what the other commands make of it."""

import json
import shutil
from dataclasses import replace

import numpy as np
import pyogrio
import pytest
import shapely

from benchmarks import staged
from icestake.engines.sim import run_sim
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.record.writer import RecordWriter
from icestake.world.scenario import load_scenario
from tests.field.support import HOUR_S, clear_m, write
from tests.field.test_commands import icestake, read
from tests.office.surveys import gap, grid, losing

ORIGIN = np.array([425_000.0, 5_150_000.0])
XY = staged.grid(12, 9, np.random.default_rng(1), 0.2)
GAP = ORIGIN + np.array([(247, 10), (247, 350)])
BRIDGE = shapely.box(425_120, 5_150_150, 425_380, 5_150_210)
ACROSS = ["--from", "425060,5150180", "--to", "425440,5150180"]
NOTE = '=Probed by "Änni" <b>twice</b>'


def gap_run(folder, width_m=lambda hour: 3 * (hour > 6), hours=24, every_h=2, m_per_day=0.0, **keys):
    def track(hour):
        return ORIGIN + XY + np.outer((XY[:, 0] > 247) * width_m(hour), (1, 0)) + (0, m_per_day * hour / 24)

    return write(folder, track, hours, every_h, crs="EPSG:32632", **keys)


def area_file(folder, shape=BRIDGE):
    path = folder / "area.gpkg"
    wkb = np.array([shape.wkb], object)
    pyogrio.raw.write(path, wkb, [], [], crs="EPSG:32632", geometry_type=shape.geom_type)
    return path


def inspect(*runs, span="10d", at=("--at", "now"), shape=BRIDGE, status=0):
    words = ["--area", area_file(runs[0].parent, shape), "--note", NOTE, "--for", span, *at]
    return icestake("inspect", *runs, *words, status=status)


def open_m(run, *hours):
    return [round(clear_m(each.ground(), GAP)) for each in Survey([run]).moments([hour * HOUR_S for hour in hours])]


def test_a_route_crosses_an_inspected_gap_and_says_so(tmp_path):
    run = gap_run(tmp_path)
    assert "No route" in icestake("route", run, *ACROSS, status=1)
    assert "0.00 of it stay closed" in inspect(run)
    said = icestake("route", run, *ACROSS)
    assert "Route: 380 m" in said and f"a crew found sound 0 h 00 min ago: {NOTE}" in said
    assert "Readings along the way are up to 3 h 00 min old" in said


def test_it_holds_from_the_crews_visit_until_its_span_ends(tmp_path):
    inspect(run := gap_run(tmp_path), span="4h", at=["--at", "16h"])
    assert open_m(run, 14, 16, 18, 20) == [0, 60, 60, 0]


@pytest.mark.parametrize(
    "more_m",
    [lambda hour: 2 * (hour > 18), lambda hour: max(hour - 16, 0) * 0.6 / 30, lambda hour: 70 * (hour > 18)],
    ids=["a second step", "a slow opening", "a tear"],
)
def test_it_gives_way_to_newer_evidence(tmp_path, more_m):
    inspect(run := gap_run(tmp_path, lambda hour: 3 * (hour > 6) + more_m(hour), 46), at=["--at", "16h"])
    assert open_m(run, 16, 46) == [60, 0]


def test_it_does_not_lift_the_bar_of_a_gap_that_opens_later(tmp_path):
    inspect(run := gap_run(tmp_path), at=["--at", "4h"])
    assert open_m(run, 6, 24) == [340, 0]


@pytest.mark.parametrize(("is_cut", "width_m"), [(True, 20), (False, 30), (True, 0)])
def test_it_gives_way_to_a_later_leap_of_unread_links_until_a_crew_has_seen_that(tmp_path, is_cut, width_m):
    """No link is read after hour 6. A crew comes in hour 8, the east bank leaps in hour 9, and they are back in 10."""
    run, is_east = gap_run(tmp_path, hours=6, duration_s=12 * HOUR_S), XY[:, 0] > 247
    for hour in np.arange(6.5, 12):
        xy = ORIGIN + XY + np.outer(is_east * width_m * (hour > 9), (1, 0))
        staged.write_estimates(run, f"later{int(hour)}", staged.estimates(xy, np.random.default_rng(6), hour * HOUR_S))
    links = Survey([run]).links
    with RecordWriter(run, "alarms") as writer:
        for a, b in zip(links.a, links.b, strict=True):
            if is_cut and is_east[a] != is_east[b]:
                writer.alarm(6.5 * HOUR_S, f"S{a}", f"S{b}", "cut", True)
    inspect(run, at=["--at", "8h"])
    assert [each > 0 for each in open_m(run, 8.6, 11.6)] == [True, not width_m]
    inspect(run, at=["--at", "10h"])
    assert open_m(run, 11.6) == [60]


@pytest.mark.parametrize(("dies_h", "is_clear"), [(0, True), (4, True), (20, False)])
def test_it_clears_the_ground_of_a_stake_that_died_before_it(tmp_path, dies_h, is_clear):
    run = gap_run(tmp_path, lambda _: 0, 40, runs=lambda hour: (np.arange(len(XY)) != 49) | (hour < dies_h))
    place = shapely.Point(ORIGIN + XY[49])
    assert not Survey([run]).at().ground().clear.intersects(place)
    inspect(run, at=["--at", "16h"])
    assert Survey([run]).at().ground().clear.intersects(place) == is_clear


@pytest.mark.parametrize("runs_until_h", [16, 20], ids=["between two rows", "in a silence"])
def test_it_does_not_clear_a_stake_that_was_last_heard_before_it_and_vanished_after(tmp_path, runs_until_h):
    run = gap_run(tmp_path, lambda _: 0, 40, runs=lambda hour: (np.arange(len(XY)) != 49) | (hour < 16))
    for hour in range(17, runs_until_h, 2):
        own = staged.estimates(ORIGIN + XY, np.random.default_rng(hour), hour * HOUR_S).take([49])
        staged.write_estimates(run, f"silent{hour}", replace(own, age_s=own.age_s + (hour - 15) * HOUR_S))
    assert "lifts the bar of" not in inspect(run, at=["--at", "15.5h"])
    assert [
        each.name for each in Survey([run]).at().ground().hazards if each.area.covers(shapely.Point(ORIGIN + XY[49]))
    ] == ["S49"]
    assert "It lifts the bar of the vanished stake S49." in inspect(run, at=["--at", "36h"])


def test_it_names_the_crevasse_that_it_lifts_and_none_that_is_newer(tmp_path):
    run = gap_run(tmp_path)
    assert "It lifts" not in inspect(run, at=["--at", "4h"])
    (crevasse,) = Survey([run]).at().listed
    assert f"It lifts the bar of {crevasse.id}, first seen at " in inspect(run)


@pytest.mark.parametrize("is_removed", [False, True], ids=["by the command", "by removing its file"])
def test_no_backup_or_other_folder_revives_one_that_was_withdrawn(tmp_path, is_removed):
    inspect(run := gap_run(tmp_path))
    backup, (path,) = shutil.copytree(run, tmp_path / "backup"), (run / "inspections").iterdir()
    assert "have no inspection" in icestake("inspect", run, "--withdraw", "../run", status=2)
    if is_removed:
        path.unlink()
    else:
        icestake("inspect", run, "--withdraw", path.stem)
    assert not Survey([backup, run]).inspections
    shutil.copytree(backup, run, dirs_exist_ok=True)
    assert open_m(run, 24) == [0]
    inspect(run)
    assert open_m(run, 24) == [60]


def test_it_rides_with_the_ice(tmp_path):
    inspect(run := gap_run(tmp_path, hours=600, every_h=6, m_per_day=2), span="30d", at=["--at", "1d"])
    _, low, _, high = Survey([run]).at().ground().clear.intersection(shapely.LineString(np.add(GAP, (0, 50)))).bounds
    assert 5_150_196 < low < 5_150_205 and 5_150_250 < high < 5_150_260


def test_one_from_before_any_stake_had_a_place_keeps_its_size(tmp_path):
    inspect(run := gap_run(tmp_path, lambda _: 0, 240, 6), span="30d", at=["--at", "0"])
    assert Survey([run]).at().ground([]).inspected[0].area.area > 0.8 * BRIDGE.area


def test_it_opens_no_ground_that_no_stake_vouches_for(tmp_path):
    inspect(run := gap_run(tmp_path), shape=shapely.box(*ORIGIN - 300, *ORIGIN + 900))
    clear = Survey([run]).at().ground().clear
    assert shapely.multipoints(ORIGIN + XY).convex_hull.buffer(15).covers(clear) and clear.area > 170_000


def test_exports_and_status_show_it(tmp_path):
    inspect(run := gap_run(tmp_path, start="2027-07-01T00:00:00Z"))
    for name, layer in (("all.gpkg", "inspections"), ("all.geojson", None)):
        icestake("export", run, "--out", tmp_path / name)
        rows, shapes = read(tmp_path / name, layer, degrees=not layer)
        assert rows[-1]["note"] == NOTE and rows[-1]["until_s"] == 11 * 24 * HOUR_S
        assert shapes[-1].symmetric_difference(BRIDGE).area < BRIDGE.area / 100
    icestake("export", run, "--out", tmp_path / "all.gpx")
    assert "&lt;b&gt;twice" in (tmp_path / "all.gpx").read_text()
    assert [each["note"] for each in json.loads(icestake("status", run, "--json"))["inspections"]] == [NOTE]


def test_any_of_several_folders_keeps_it_and_a_damaged_copy_lifts_nothing(tmp_path, caplog):
    other = shutil.copytree(run := gap_run(tmp_path), tmp_path / "other")
    inspect(run, other)
    inspect(run, other)
    (path,) = (run / "inspections").iterdir()
    assert len(Survey([run, other]).inspections) == 1
    path.write_text(path.read_text().replace("5150210", "5150290"))
    assert (open_m(run, 24), open_m(other, 24)) == ([0], [60]) and path.name in caplog.text


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"shape": BRIDGE.exterior.difference(shapely.Point(0, 0))}, "is no polygon"),
        ({"shape": shapely.Polygon(ORIGIN + np.array([(0, 0), (99, 99), (99, 0), (0, 99)]))}, "crosses itself"),
        ({"shape": shapely.affinity.translate(BRIDGE, 9000)}, "no polygon in the survey"),
        ({"span": "0"}, "longer than no time"),
        ({"span": "a week"}, "such as"),
        ({"at": ["--at", "2d"]}, "in the future"),
        ({"at": []}, "when the crew was there"),
    ],
)
def test_what_is_not_an_inspection_is_refused(tmp_path, keys, cause):
    assert cause in inspect(run := gap_run(tmp_path), status=2, **keys)
    assert not (run / "inspections").exists()


def test_a_new_step_is_barred_within_the_lifted_bar_of_a_crevasse(tmp_path):
    """One stake slides, which lists nothing. The bar is wide, as after a winter."""
    run = write(tmp_path, lambda hour: ORIGIN + XY + np.outer(np.arange(len(XY)) == 49, (3 * (hour > 12), 0)), 24)
    record_inspection([run], 8 * HOUR_S, 99 * HOUR_S, NOTE, wide := shapely.box(*ORIGIN - 99, *ORIGIN + 600))
    old = Crevasse("crevasse 1", 0.0, "open", shapely.LineString(GAP), wide, None, None, np.empty(0, int), [])
    before, after = (each.ground([old]).clear for each in Survey([run]).moments([10 * HOUR_S, 24 * HOUR_S]))
    behind = shapely.Point(ORIGIN + XY[49] - (10, 0))
    assert before.intersects(behind) and not after.intersects(behind)


@pytest.mark.parametrize("read", ["run", "backup", None])
def test_no_backup_revives_a_removed_inspection_that_is_older_than_the_register(tmp_path, read):
    inspect(run := gap_run(tmp_path))
    (path,) = (run / "inspections").iterdir()
    inspect(run, shape=shapely.box(425_120, 5_150_050, 425_380, 5_150_070))
    shutil.rmtree(run / "register")  # 0.9.0 wrote the same files, and no register
    backup = shutil.copytree(run, tmp_path / "backup")
    assert not read or open_m(tmp_path / read, 24) == [80]
    path.unlink()
    assert open_m(run, 24) == [20]
    shutil.copytree(backup, run, dirs_exist_ok=True)
    assert open_m(run, 24) == [20]
    inspect(run)
    assert open_m(run, 24) == [80]


def test_no_backup_revives_an_inspection_that_was_removed_with_its_folder_before_any_register(tmp_path):
    inspect(run := gap_run(tmp_path))
    shutil.rmtree(run / "register")  # 0.9.0 wrote the same file, and no register
    backup = shutil.copytree(run, tmp_path / "backup")
    shutil.rmtree(run / "inspections")
    assert open_m(run, 24) == [0]
    shutil.copytree(backup, run, dirs_exist_ok=True)
    assert open_m(run, 24) == [0]


def test_one_from_before_the_first_readings_lifts_no_field_of_crevasses_that_opens_later(tmp_path):
    run = write(tmp_path, lambda hour: XY + np.outer(hour / 240 * ((XY[:, 0] + 22) // 45), (1, 0)), 96)
    record_inspection([run], 0.0, 999 * HOUR_S, NOTE, shapely.box(-99, -99, 600, 600))
    assert not Survey([run]).at().ground([]).clear.intersects(shapely.box(50, 50, 450, 300))


@pytest.mark.parametrize("width_m", [0, 90])
def test_one_from_a_silence_gives_way_if_its_cut_links_stay_unread_once_both_ends_range_again(tmp_path, width_m):
    """The east is silent from hour 6 to 12. A crew comes in hour 8, and the bank leaves in 9, keeping its old place."""
    is_east = XY[:, 0] > 247
    run = gap_run(tmp_path, lambda hour: width_m * (hour > 9), 18, runs=lambda hour: ~is_east | (not 6 < hour < 12))
    for hour in range(1, 18, 2):
        stakes = staged.estimates(ORIGIN + XY, np.random.default_rng(6), hour * HOUR_S)
        staged.write_estimates(run, f"staged-{hour // 2}", stakes)
    links = Survey([run]).links
    with RecordWriter(run, "alarms") as writer:
        for a, b in zip(links.a, links.b, strict=True):
            if is_east[a] != is_east[b]:
                writer.alarm(6.5 * HOUR_S, f"S{a}", f"S{b}", "cut", True)
    inspect(run, at=["--at", "8h"])
    assert [each > 0 for each in open_m(run, 8.5, 18)] == [True, not width_m]
    inspect(run)
    assert open_m(run, 18) != [0]


def test_it_lifts_an_offices_alarms_whose_readings_have_not_come(tmp_path):
    keys = {"duration_s": 3 * HOUR_S, "fault": [{"kind": "silence", "start_s": HOUR_S, "select": gap(0, 1)["select"]}]}
    run_sim(load_scenario(grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], **keys)), tmp_path / "run", 1)
    office = tmp_path / "run" / "office"
    record_inspection([office], 2.5 * HOUR_S, 9 * HOUR_S, NOTE, shapely.box(*ORIGIN - 999, *ORIGIN + 999))
    survey = Survey([office])
    survey.links = survey.links.take(np.array([0]))
    before, after = (each.ground().broken for each in survey.moments([2.4 * HOUR_S, 2.6 * HOUR_S]))
    assert after.area < before.area / 2


def test_it_does_not_clear_a_stake_that_was_only_overdue_at_the_office_and_was_lost_later(tmp_path):
    fault = {"kind": "crash", "start_s": 4.9 * HOUR_S, "select": {"ids": ["s6"]}}
    scenario = load_scenario(grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=7 * HOUR_S, fault=[fault]))
    run_sim(scenario, tmp_path / "run", 1, make_stake=losing(lambda t_s, _: 1.5 * HOUR_S < t_s < 5 * HOUR_S))
    office, ground = tmp_path / "run" / "office", shapely.box(*ORIGIN - 999, *ORIGIN + 999)
    for hour, is_barred in ((4.7, True), (6.9, False)):
        record_inspection([office], hour * HOUR_S, 9 * HOUR_S, NOTE, ground)
        assert ("s6" in [each.name for each in Survey([office]).at(7 * HOUR_S).ground().hazards]) == is_barred


def test_now_is_not_the_end_of_a_round_that_is_still_running(tmp_path):
    """Rounds take two hours, and the record has reached hour 13. A gap may yet open in that round."""
    run = gap_run(tmp_path)
    for path in [*(run / "acks").iterdir(), *(run / "estimates" / f"staged-{n}.parquet" for n in range(7, 12))]:
        path.unlink()
    assert "in the future" in inspect(run, at=["--at", "13.5h"], status=2)
    inspect(run)
    assert [each.t_s for each in Survey([run]).inspections] == [13 * HOUR_S]
