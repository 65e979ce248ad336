"""`status --since`, routes between stakes that last, dates, and a page that is kept current."""

import json
import math
import re
from datetime import UTC, datetime

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake import NoRouteError, UserError, open_run
from icestake.engines.sim import run_sim
from icestake.field.briefing import describe_changes, visit_stops, with_trip
from icestake.field.ground import Hazard
from icestake.field.links.seam_fit import fit_windows
from icestake.field.routing.route import find_route
from icestake.field.routing.trip import round_trip
from icestake.field.zones.inspections import record_inspection
from icestake.record.writer import RecordWriter
from icestake.stake.ports import DAY_S
from icestake.times import survey_s
from icestake.world.scenario import load_scenario
from tests.field.conftest import stage
from tests.field.support import HOUR_S, write
from tests.field.test_commands import icestake, read
from tests.field.zones.test_inspections import gap_run, inspect
from tests.office.surveys import grid, unheard

START = datetime(2027, 6, 1, tzinfo=UTC)


@pytest.fixture(scope="module")
def dated(tmp_path_factory):
    return stage(tmp_path_factory.mktemp("dated"), crs="EPSG:32632", start="2027-06-01")


@pytest.mark.parametrize(
    ("text", "hours"),
    [("90m", 1.5), ("+8h", 56), ("-1d", 24), ("2027-06-02", 24), ("2027-06-02 08:00+02:00", 30), (None, 48)],
)
def test_a_time_counts_from_the_start_or_the_present_or_is_a_date(text, hours):
    assert survey_s(text, START, 48 * HOUR_S) == hours * HOUR_S


@pytest.mark.parametrize(
    ("text", "start", "cause"),
    [
        ("2027-06-02 08:00", START, "time zone"),
        ("2027-06-02", None, "`start`"),
        ("2027-05-31", START, "before the survey's start"),
        ("-3d", START, "before the survey's start"),
        ("2027-13-01", START, "not a date"),
        ("02.06.2027", START, "not a time"),
    ],
)
def test_a_time_that_would_be_a_guess_is_refused(text, start, cause):
    with pytest.raises(UserError, match=cause):
        survey_s(text, start, 48 * HOUR_S)


def test_a_briefing_places_the_new_crevasse_the_ground_that_it_took_and_the_stakes_to_visit(glacier):
    found = json.loads(icestake("status", glacier.run, "--since", "9d", "--json"))["changes"]
    line, xy = glacier.flow.line_at(glacier.end_s), glacier.flow(glacier.end_s)
    [crevasse] = found["crevasses"]
    assert crevasse["change"] == "new" and line.distance(shapely.Point(crevasse["at"]["x"], crevasse["at"]["y"])) < 30
    assert sorted(piece["causes"] for piece in found["ground_lost"][:2]) == [["crevasse"], ["vanished"]]
    gone, lost = found["visits"]
    assert (gone["cause"], gone["stakes"], gone["new"]) == ("vanished", glacier.ids[glacier.quiet], 14)
    assert (lost["cause"], lost["stakes"], lost["new"]) == ("lost", [glacier.ids[glacier.lost]], 0)
    assert math.dist((lost["at"]["x"], lost["at"]["y"]), xy[glacier.lost]) < 10


def test_a_route_can_end_where_a_briefing_says(glacier, tmp_path):
    said = icestake("briefing", glacier.run, "--from", "S100", "--for", "0", "--out", tmp_path)
    assert "(growing)" in said and "14 (0 new)" in said
    assert (ends := re.findall(r"short, at (\S+)", said))
    assert all("Route: " in icestake("route", glacier.run, "--from", "S100", "--to", end) for end in ends)


def test_no_crew_is_sent_to_clear_ground_that_its_base_may_not_reach(glacier, tmp_path):
    said = icestake("status", glacier.run, "--since", "24h")
    assert "m from any clear ground" in said and "routes end" not in said
    now = open_run(glacier.run).at()
    found = now.changes(DAY_S)
    gone = shapely.Point(found["visits"][0]["at"]["x"], found["visits"][0]["at"]["y"])
    nearest = shapely.Point(found["visits"][0]["nearest_clear"]["x"], found["visits"][0]["nearest_clear"]["y"])
    moat = Hazard("hazard", "moat", gone.buffer(gone.distance(nearest) + 30).exterior.buffer(3))
    ground, base = now.ground.avoiding([moat]), now.place("S100")
    assert not moat.area.convex_hull.intersects(shapely.Point(base))
    trip = round_trip(ground, base, visit_stops(found, now.moment), 5.0, 500.0, 10)
    end = with_trip(found, trip, now.moment.survey)["visits"][0]["trip_ends"]
    assert find_route(ground, base, (end["x"], end["y"])).length
    with pytest.raises(NoRouteError):
        find_route(ground, base, (nearest.x, nearest.y))
    cut_off = with_trip(
        found, round_trip(ground, base, visit_stops(found, now.moment), 5.0, 1.0, 10), now.moment.survey
    )
    assert "no way from the base comes near" in describe_changes(cut_off, None)


def test_ice_that_only_flows_on_loses_no_ground(tmp_path):
    xy = staged.grid(8, 6, np.random.default_rng(1))
    found = open_run(write(tmp_path, lambda hour: xy + np.array([hour / 8.5, 0]), 240, 6)).at().changes("9d")
    assert found["clear_km2"]["then"] > 0.03 and found["ground_lost"] == found["visits"] == []


def test_a_route_between_stakes_passes_its_stops_and_its_gpx_says_when_it_expires(dated, tmp_path):
    words = ["--from", "S100", "--via", "S107", "--via", "S190", "--to", "S200", "--for", "8h"]
    assert "until 2027-06-11 08:00 UTC" in icestake("route", dated.run, *words, "--out", tmp_path / "way.gpx")
    [row], [way] = read(tmp_path / "way.gpx", "routes", degrees=True)
    stops = shapely.points(dated.flow(dated.end_s)[[100, 107, 190, 200]])
    assert way.distance(stops).max() < 3 and (np.diff(shapely.line_locate_point(way, stops)) > 0).all()
    assert "until 2027-06-11T08:00:00+00:00" in row["desc"]
    assert all(open_run(dated.run).at(f"+{hour}h").zones["clear"].covers(way) for hour in (0, 3, 8))


@pytest.mark.parametrize(
    ("words", "status", "cause"),
    [
        (["--to", "S46"], 1, "stake 'S46' is not usable, but lost"),
        (["--to", "S1000"], 2, "or a stake's id, not 'S1000'"),
        (["--to", "S200", "--for", "30d"], 1, "none stays clear until 40 d"),
        (["--to", "S200", "--for", "9999d"], 2, "a time may be at most 3,650 days"),
        (["--to", "S200", "--via", "424500,5149500"], 1, "on stage 1 of 2, the destination is on uncertain"),
    ],
)
def test_a_route_says_why_a_stop_or_a_span_cannot_be_had(glacier, words, status, cause):
    assert cause in icestake("route", glacier.run, "--from", "S100", *words, status=status)


def test_a_lasting_route_keeps_off_ground_that_closes_for_one_round(tmp_path, monkeypatch):
    xy, estimates = staged.grid(9, 7, np.random.default_rng(1)), staged.estimates

    def flicker(places, rng, t_s):
        return estimates(places, rng, t_s, np.where((np.arange(len(xy)) == 31) & (t_s == 2.5 * HOUR_S), 30, 2))

    monkeypatch.setattr(staged, "estimates", flicker)
    run = open_run(write(tmp_path, lambda hour: xy, 8, 1))
    now, closed = run.at("2h"), run.at("3h").zones["clear"]
    assert not closed.covers(now.route("S10", "S52")) and closed.covers(now.route("S10", "S52", lasting="5h"))
    with pytest.raises(NoRouteError, match="none stays clear"):
        now.route("S10", "S31", lasting="5h")


def test_a_lasting_route_keeps_off_a_gap_that_opens_and_shuts_with_no_alarm_and_every_stake_usable(tmp_path):
    xy = staged.grid(9, 7, np.random.default_rng(1))
    east = (xy[:, 0] > xy[:, 0].mean() + 20)[:, None] * np.array([2.0, 0])
    run = open_run(write(tmp_path, lambda hour: xy + east * (4 < hour < 8), 14, 1))
    ends = [f"S{row}" for row in np.argsort(xy[:, 0])[[10, -10]]]
    assert run.at("3h").route(*ends) and run.at("13h").route(*ends) and run.at("7h").moment.usable.all()
    for time, span in ("7h", 0), ("3h", "10h"):
        with pytest.raises(NoRouteError):
            run.at(time).route(*ends, lasting=span)


def test_a_route_that_outlasts_its_stakes_word_stops_beside_them(tmp_path):
    xy = staged.grid(9, 7, np.random.default_rng(1))
    run, out = write(tmp_path, lambda hour: xy, 0.5, 1 / 60, crs="EPSG:32632"), tmp_path / "way.gpkg"
    said = icestake("route", run, "--from", "S0", "--via", "S31", "--to", "S52", "--for", "8h", "--out", out)
    [way] = read(out, "route")[1]
    assert "m short of stake 'S31'" in said and way.distance(shapely.points(xy[[0, 31, 52]])).max() < 12
    assert all(open_run(run).at(f"+{hour}h").zones["clear"].covers(way) for hour in (0, 1, 8))


def test_a_geopackage_has_each_links_rate_on_its_line(glacier, tmp_path):
    icestake("export", glacier.run, "--out", tmp_path / "all.gpkg")
    rows, lines = read(tmp_path / "all.gpkg", "links")
    crosses = lines[[bool(row["crevasse"]) for row in rows]]
    assert len(crosses) > 10 and shapely.distance(crosses, glacier.flow.line_at(glacier.end_s)).max() < 60


def test_a_watched_map_is_rewritten_and_outlasts_a_record_that_cannot_be_read(tmp_path, monkeypatch):
    xy = staged.grid(4, 4, np.random.default_rng(1))
    run, page = write(tmp_path, lambda hour: xy, 4), tmp_path / "map.html"
    steps = [lambda: run.rename(tmp_path / "away"), lambda: (page.unlink(), (tmp_path / "away").rename(run))]

    def sleep(_):
        if not steps:
            raise SystemExit(0)
        steps.pop(0)()

    monkeypatch.setattr("icestake.cli.map.time.sleep", sleep)
    assert icestake("map", run, "--out", page, "--watch").count("Wrote") == 2 and page.exists()


def test_a_briefing_names_a_gap_that_alarms_show_before_readings_do(tmp_path):
    xy = staged.grid(8, 6, np.random.default_rng(1))
    run = write(tmp_path, lambda hour: xy, 3, 0.5)
    said = icestake("status", run, "--since", "1h")
    assert "crevasses   too few readings to tell" in said and "to visit    none" in said
    with RecordWriter(run, "alarmed") as writer:
        for row in range(18, 24):
            writer.alarm(2.9 * HOUR_S, f"S{row}", f"S{row + 6}", "opening", True)
    assert "crevasses   a possible gap (new)" in icestake("status", run, "--since", "1h")
    found = open_run(run).at().changes("1h")
    [gap], [visit] = found["possible_gaps"], found["visits"]
    assert abs(gap["at"]["x"] - xy[18:30, 0].mean()) < 30 and found["ground_lost"][0]["causes"] == ["gap"]
    assert visit["cause"] == "gap" and {"S20", "S26"} <= set(visit["stakes"])
    assert [each["new"] for each in open_run(run).at("+1h").changes("1h")["possible_gaps"]] == [False]


@pytest.mark.parametrize("seed", [1, 2])
def test_the_bars_of_a_listed_gaps_own_links_are_no_possible_gaps(tmp_path, seed):
    xy = staged.grid(9, 6, np.random.default_rng(seed), 0.2)
    run = write(tmp_path, lambda hour: xy + np.outer((xy @ (1, 0.5) > 240) * (hour > 6), (20, 10)), 14)
    found = open_run(run).at().changes("9h")
    assert found["crevasses"] and found["possible_gaps"] == []


def test_a_briefing_does_not_give_an_unknown_rate_as_none(tmp_path):
    xy = staged.grid(9, 6, np.random.default_rng(1), 0.2)
    run = write(tmp_path, lambda hour: xy + np.outer((xy[:, 0] > 200) * (hour > 2), (20, 0)), 3, 0.5)
    said = icestake("status", run, "--since", "2h")
    assert "; its rate is not known" in said and "cm/day" not in said
    assert "at a rate that is not known" in icestake("crevasses", run)


def test_a_briefing_says_that_an_inspection_has_opened_a_crevasse_to_routes(tmp_path):
    inspect(run := gap_run(tmp_path), at=["--at", "16h"])
    assert "OPEN TO ROUTES by inspection" in icestake("status", run, "--since", "2h")


def test_a_gps_alarm_is_not_briefed_as_fixes_that_disagree_since_there_may_be_none(tmp_path):
    xy = staged.grid(4, 4, np.random.default_rng(1))
    with RecordWriter(run := write(tmp_path, lambda hour: xy, 3, 0.5), "alarmed") as writer:
        writer.alarm(2.9 * HOUR_S, "S1", "S1", "gps", True)
    assert "gives no fixes, or wrong ones" in icestake("status", run, "--since", "1h")


def test_the_cut_links_of_a_dead_stake_are_no_possible_gap_and_do_not_undo_its_inspection(tmp_path):
    xy = staged.grid(8, 6, np.random.default_rng(1))
    run = write(tmp_path, lambda hour: xy, 40, runs=lambda hour: (np.arange(48) != 20) | (hour < 8))
    with RecordWriter(run, "alarmed") as writer:
        for number, row in enumerate((13, 14, 15, 19, 21, 25, 26, 27)):
            writer.alarm((24 + 2 * number) * HOUR_S, f"S{row}", "S20", "cut", True)
    found = open_run(run).at().changes("20h")
    assert found["possible_gaps"] == [] and [visit["cause"] for visit in found["visits"]] == ["vanished"]
    assert [piece["causes"] for piece in found["ground_lost"]] == [["vanished"]] * len(found["ground_lost"])
    record_inspection([run], 30 * HOUR_S, 99 * HOUR_S, "It only lost its battery", shapely.Point(xy[20]).buffer(120))
    assert open_run(run).at().ground.broken.is_empty


def test_an_office_sends_no_crew_to_stakes_whose_reports_are_only_late(tmp_path):
    """Nothing arrives for four hours but the gateway's own reports, while the stakes go on hearing each other."""

    scenario = load_scenario(grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=6 * HOUR_S))
    run_sim(scenario, tmp_path / "run", 1, make_stake=unheard(scenario, {*scenario.stakes.ids} - {"s4"}, 2 * HOUR_S))
    found = open_run(office := tmp_path / "run" / "office").at().changes("4h")
    assert found["late"] and found["visits"] == []
    assert "Vanished" not in icestake("crevasses", office)


def test_ice_that_is_only_too_rough_to_rule_out_a_gap_is_closed_but_is_no_possible_gap(tmp_path, monkeypatch):
    def fit(windows):
        return (fits := fit_windows(windows))._replace(is_unsure=np.ones_like(fits.is_unsure))

    monkeypatch.setattr("icestake.field.links.seams.fit_windows", fit)
    xy = staged.grid(8, 6, np.random.default_rng(1))
    run = write(tmp_path, lambda hour: xy + np.outer(xy[:, 1] * hour / 9600, (1, 0)), 240, 6)
    found = open_run(run).at().changes("9d")
    assert found["ground_lost"][0]["causes"] == ["uncertain"] and found["possible_gaps"] == found["visits"] == []
