"""What a team carries: dates, the briefing's page and round trip, and the check of a saved route."""

import json
import time
from datetime import UTC, datetime
from xml.etree import ElementTree

import numpy as np
import pytest
import shapely

from icestake import NoRouteError, UserError, open_run
from icestake.field.gis.coordinates import parse_point
from icestake.field.handheld_map import read_handheld_map
from icestake.field.routing.trip import _tour
from icestake.record.writer import RecordWriter
from icestake.times import survey_s, when_text
from icestake.world.energy import PARTS, Accounts
from tests.field.browser import CHROMIUM, browser
from tests.field.support import HOUR_S, write
from tests.field.test_commands import icestake, read
from tests.field.zones.test_hazards import record
from tests.field.zones.test_inspections import ACROSS, BRIDGE, NOTE, ORIGIN, XY, gap_run, inspect

START = "2027-06-01T06:00+02:00"
DEAD = 2, 33, 84  # the first has GPS
BASE = ["--from", "425250,5150080"]


@pytest.fixture
def run(tmp_path):
    def runs(hour):
        return (hour < 8) | ~np.isin(np.arange(len(XY)), DEAD)

    return write(tmp_path, lambda hour: ORIGIN + XY, 24, runs=runs, crs="EPSG:32632", start=START)


def names_in(path, tag):
    return [each.findtext("{*}name") for each in ElementTree.parse(path).getroot().iterfind("{*}" + tag)]


def test_a_time_is_shown_in_the_survey_s_zone_or_the_computer_s_as_at_takes_it(monkeypatch):
    start, shown = datetime(2027, 6, 1, tzinfo=UTC), []
    for zone in ("AKST9AKDT,M3.2.0,M11.1.0", "UTC"):
        with monkeypatch.context() as patch:
            patch.setenv("TZ", zone)
            time.tzset()
            shown += [when_text(5400, start), when_text(5400, datetime.fromisoformat(START))]
    time.tzset()
    assert shown == ["2027-05-31 17:30-08:00", "2027-06-01 07:30+02:00", "2027-06-01 01:30 UTC", shown[1]]
    assert survey_s(shown[0], start, 0) == survey_s(shown[2], start, 0) == 5400


@pytest.mark.parametrize("text", ["46°30.15'N, 8°02.1'E", "N46 30.15 E008 02.100", "46°30'09\"N 8°2'6\"E"])
def test_a_place_may_be_in_degrees_and_minutes(text):
    known = "--to", "EPSG:32632", (420_000, 5_145_000, 430_000, 5_155_000)
    assert parse_point(text, *known) == pytest.approx(parse_point("46.5025N,8.035E", *known), abs=0.01)
    with pytest.raises(UserError):
        parse_point(text.replace("N", ""), *known)


def test_status_gives_dates_and_hazards_first_at_any_time(run):
    with RecordWriter(run, "alarmed") as writer:
        writer.alarm(13 * HOUR_S, "S7", "S7", "clock", True)
    name = record(run, at="12h")
    said = icestake("status", run, "--since", "6h")
    assert said.startswith(f"From 2027-06-02 00:00+02:00 to 2027-06-02 06:00+02:00:\n\nhazards     {name} closes")
    assert "by 'S7' at 2027-06-01 19:00+02:00" in said and "a GPS stake that has stopped; replace it: 1" in said
    then = json.loads(icestake("status", run, "--json", "--since", "1h", "--at", "2027-06-01 12:00+02:00"))
    assert (then["t_s"], then["changes"]["t_s"], then["alarms"], then["silent"]) == (6 * HOUR_S, 6 * HOUR_S, [], [])


def test_it_says_what_an_inspection_lifts_when_that_ends_and_where_it_is_overtaken(tmp_path):
    run = gap_run(tmp_path, lambda hour: 3 * (hour > 6) + 3 * (hour > 30), 48, start=START)
    inspect(run, span="26h", at=("--at", "20h"))

    def briefed(at):
        return icestake("status", run, "--since", "6h", "--at", at).partition("inspections ")[2].partition("\n")[0]

    assert "until 2027-06-03 04:00+02:00 lifts crevasse" in briefed("24h") and "OVERTAKEN" not in briefed("24h")
    assert "OVERTAKEN" in briefed("40h") and "crevasse" not in briefed("40h")
    assert "ENDED 2027-06-03 04:00+02:00" in briefed("48h")
    (piece,) = open_run(run).at("40h").changes("6h")["inspections"][0]["overtaken"]
    assert BRIDGE.contains(shapely.Point(piece["at"]["x"], piece["at"]["y"]))


def test_a_round_trip_goes_near_each_dead_stake_on_clear_ground_and_names_its_stops(run, tmp_path):
    name, out = record(run, at="12h"), tmp_path / "today"
    assert "with 3 stops" in icestake("briefing", run, "--out", out, *BASE)
    base, *stops, hazard = names_in(out / "trip.gpx", "wpt")
    assert (base, hazard) == ("base", f"HAZARD {name[:4]}") and [each[0] for each in stops] == list("123")
    assert {each[2:] for each in stops} == {f"S{row}" for row in DEAD}
    (way,), marks = (read(out / "trip.gpx", layer, degrees=True)[1] for layer in ("tracks", "waypoints"))
    assert way.is_closed and open_run(run).at("+8h").zones["clear"].buffer(-4.9).covers(way)
    assert (way.distance(marks[:4]) < 0.01).all() and (way.distance(shapely.points(ORIGIN + XY[[*DEAD]])) < 70).all()
    assert name in read_handheld_map(out / "ground.json").ground().of_kind("hazard")[0].name
    assert "are clear" in icestake("recheck", run, "--route", out / "trip.gpx", "--for", "8h")

    assert "No trip: the start is on or beside a hazard" in icestake(
        "briefing", run, "--out", out, "--from", "425250,5150180", status=1
    )
    assert not (out / "trip.gpx").exists() and "No trip" in (out / "briefing.html").read_text()


def test_a_trip_to_chosen_places_says_which_it_cannot_reach(run, tmp_path):
    words = "briefing", run, "--out", tmp_path, *BASE, "--visit", "S33", "--visit", "425900,5150900"
    said = icestake(*words, status=1)
    assert "with 1 stop." in said and "comes near 1 of the places" in said
    assert "briefing --visit" in icestake("route", run, *BASE, "--to", "S33", status=1)
    with pytest.raises(NoRouteError, match="none stays clear until 2027-07-02"):
        open_run(run).at().round_trip("S50", ["S33"], lasting="30d")


def test_a_long_row_of_dead_stakes_is_one_visit_and_several_stops(tmp_path):
    run = write(tmp_path, lambda hour: XY, 24, runs=lambda hour: (hour < 8) | (np.arange(len(XY)) % 9 != 7))
    now = open_run(run).at()
    assert len(now.changes("1h")["visits"]) == 1 and len(now.round_trip("S48", most=2).stops) == 2
    goals = shapely.multipoints([each.goal for each in now.round_trip("S48").stops])
    assert (goals.distance(shapely.points(XY[7::9])) < 95).all()


def test_stops_are_put_in_a_short_order():
    turns = np.random.default_rng(1).permutation(12) / 12 * 2 * np.pi
    order = _tour(np.column_stack([3 * np.cos(turns), np.sin(turns)]))
    assert order[0] == 0 and len({*np.round(np.diff(turns[order]) % (2 * np.pi), 6)}) == 1


@pytest.mark.skipif(CHROMIUM is None, reason="no Chromium on PATH")
def test_the_page_has_hazards_first_and_users_text_stays_text(run, tmp_path):
    record(run, at="12h")
    icestake("briefing", run, "--out", tmp_path, *BASE)
    with browser(tmp_path / "profile") as page:
        page.resize(390, 720)
        page.load(tmp_path / "briefing.html")
        heads = page.run("[...document.querySelectorAll('h2')].map((each) => each.innerText)")
        assert heads == ["Hazards", "Crevasses", "Ground", "Trip", "To visit"]
        text = page.run("document.body.innerText")
        assert NOTE in text and "stays clear until 2027-06-02 14:00+02:00" in text and not page.errors
        assert page.run("document.images[0].naturalWidth > 500 && document.documentElement.scrollWidth <= innerWidth")


@pytest.mark.parametrize("suffix", ["gpx", "gpkg", "geojson", "csv"])
def test_a_saved_route_is_cut_by_a_new_gap_a_hazard_or_old_news(tmp_path, suffix):
    run, path = gap_run(tmp_path, lambda hour: 3 * (hour > 16)), tmp_path / f"way.{suffix}"
    icestake("route", run, *ACROSS, "--at", "10h", "--out", path)

    def rechecked(*words, status=1):
        return icestake("recheck", run, "--route", path, *words, status=status)

    assert "all 380 m are clear" in rechecked("--at", "12h", status=0)
    assert (
        "CUT" in (said := rechecked())
        and "a crevasse" in said
        and "a crevasse" in rechecked("--at", "12h", "--for", "12h")
    )
    assert "uncertain ground takes" in rechecked("--at", "+30d")
    record(run, at="11h", place=("--point", "425100,5150182"))
    (cut,) = open_run(run).at("12h").cuts(path)
    assert cut.kind == "hazard" and 30 < cut.along_m < 36 and NOTE in rechecked("--at", "12h")


def test_a_table_of_stakes_is_no_route(run, tmp_path):
    (path := tmp_path / "stakes.csv").write_text("id,x,y\ns0,425000,5150000\ns1,425045,5150000\n")
    assert "lists stakes or places" in icestake("recheck", run, "--route", path, status=2)
    assert "lists stakes" in icestake("handheld", run, "--route", path, "--out", tmp_path / "a.json", status=2)


def test_a_file_with_no_way_is_never_called_clear(run, tmp_path):
    (path := tmp_path / "way.gpx").write_text('<gpx version="1.1" creator="a"><wpt lat="46.5" lon="8.02"/></gpx>')
    assert "no route or track" in icestake("recheck", run, "--route", path, status=2)
    far = '<trk><trkseg><trkpt lat="46.9" lon="8.02"/><trkpt lat="46.901" lon="8.02"/></trkseg></trk>'
    path.write_text(f'<gpx version="1.1" creator="a">{far}</gpx>')
    assert "outside the survey" in icestake("recheck", run, "--route", path, status=2)


def test_no_two_tracks_have_the_same_name(tmp_path):
    run = gap_run(tmp_path, start=START)
    for at in ("2h", "4h"):
        icestake("route", run, *ACROSS, "--via", "S30", "--at", at, "--out", tmp_path / "today.gpx")
        assert names_in(tmp_path / "today.gpx", "wpt") == ["1 S30", "2 425440,5150180"]
    assert names_in(tmp_path / "today.gpx", "trk") == ["today 2027-06-01 10:00+02:00"]
    icestake("export", run, "--out", tmp_path / "all.gpx")
    assert len(names := names_in(tmp_path / "all.gpx", "trk")) == len(set(names)) > 2


def test_a_crew_is_sent_to_batteries_that_are_flat_or_nearly(tmp_path):
    def runs(hour):
        return (hour < 8) | (np.arange(len(XY)) != 40)

    run, ids = write(tmp_path, lambda hour: ORIGIN + XY, 24, runs=runs, power={"battery_wh": 10}), ["S40", "S50", "S60"]
    parts_wh = np.outer([10, 2, 1], np.eye(len(PARTS))[0])
    with RecordWriter(run, "drawn") as writer:
        writer.energy(Accounts(HOUR_S * np.array([8, 24, 24]), np.arange(3), np.zeros(3), parts_wh), ids)
    visits = open_run(run).at().changes("1h")["visits"]
    assert [(each["cause"], each["stakes"]) for each in visits] == [("flat", ["S40"]), ("battery", ["S50"])]


def test_a_team_is_given_every_piece_of_a_hazard_and_the_whole_length_of_a_long_one(run, tmp_path):
    moulins = shapely.points(ORIGIN + np.array([(60, 200), (180, 200), (330, 280)]))
    crevasse = shapely.LineString(ORIGIN + np.array([(60, 330), (330, 340)]))
    (seen := tmp_path / "seen.geojson").write_text(
        json.dumps(
            {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "EPSG:32632"}}}
            | {"features": [{"type": "Feature", "geometry": each.__geo_interface__} for each in (*moulins, crevasse)]}
        )
    )
    record(run, place=("--area", seen))
    said = icestake("briefing", run, "--out", tmp_path / "today", *BASE, "--for", "0")
    known = "--to", "EPSG:32632", (420_000, 5_145_000, 430_000, 5_155_000)
    named = said.partition(" ha at ")[2].partition(";")[0].split(" and ")
    assert shapely.distance(moulins, shapely.MultiPoint([parse_point(each, *known) for each in named])).max() < 5
    points = ElementTree.parse(tmp_path / "today" / "trip.gpx").getroot().findall("{*}wpt")
    marks = [each for each in points if each.findtext("{*}name").startswith("HAZARD")]
    places = shapely.MultiPoint([parse_point(f"{each.get('lat')}N,{each.get('lon')}E", *known) for each in marks])
    assert len({each.findtext("{*}name") for each in marks}) == len(marks)
    assert shapely.distance([*moulins, *shapely.points(crevasse.segmentize(5).coords)], places).max() < 30


def test_status_at_a_time_lists_no_later_hazard_or_write_off(run):
    record(run, at="12h")
    icestake("writeoff", run, "--stake", "S33", "--note", NOTE, "--at", "20h")
    lists = [json.loads(icestake("status", run, "--json", "--at", at)) for at in ("6h", "13h", "21h")]
    assert [(len(each["hazards"]), len(each["written_off"])) for each in lists] == [(0, 0), (1, 0), (1, 1)]
