"""A record that is old or has lost rows gives no answer as if it were whole and new."""

import base64
import json
import os
import re
import shutil
import sqlite3
import sys
import time
import zlib
from contextlib import closing

import pytest

from icestake.engines.sim import run_sim
from icestake.errors import UserError
from icestake.field.survey import Survey
from icestake.record.parts import PartList
from icestake.record.torn import refuse_torn, torn_lists
from icestake.record.writer import RecordWriter
from icestake.stake.ports import DAY_S, Ellipse, Estimate
from icestake.world.run_lock import sole_use
from icestake.world.scenario import load_scenario
from tests.field.test_commands import icestake
from tests.field.test_map import OLD_MAP
from tests.stake.plots import Plot

WAY = "--from", "-50,-40", "--to", "50,40"


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    folder = tmp_path_factory.mktemp("whole")
    run_sim(Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6).scenario(folder, 30), folder / "run", 1)
    return folder / "run"


@pytest.fixture
def run(whole, tmp_path):
    return shutil.copytree(whole, tmp_path / "run")


def cut_short(run, **details):
    """As if it had been meant to go on for a month."""
    path = run / "scenario" / "scenario.toml"
    path.write_text(re.sub("duration_s = .*", f"duration_s = {30 * DAY_S}", path.read_text()))
    assert load_scenario(path).rounds > 30
    for listed in (run / "parts").iterdir():
        listed.write_text(listed.read_text().replace("closed\n", ""))
    (run / "run.json").write_text(json.dumps(json.loads((run / "run.json").read_text()) | details))


@pytest.mark.parametrize("command", ["route", "crevasses", "export", "map", "status"])
def test_a_record_that_lacks_a_part_is_refused(run, tmp_path, command):
    words = {"route": WAY, "export": ("--out", tmp_path / "a.csv"), "map": ("--out", tmp_path / "a.png")}
    lost = PartList(run, "lost")
    lost.add("alarms" if command == "status" else "acks", "lost-0-0", 60.0)
    lost.close()
    assert "the record lacks" in icestake(command, run, *words.get(command, ()), status=2)


@pytest.mark.parametrize(("table", "command"), [("acks", "route"), ("alarms", "route"), ("alarms", "status")])
def test_a_copy_of_a_running_folder_that_lacks_its_newest_readings_or_alarms_is_refused(run, table, command):
    PartList(run, "running").add(table, "running-0-0", 60.0)
    assert "the record lacks" in icestake(command, run, *WAY * (command == "route"), status=2)


def test_a_copy_whose_lists_are_older_than_its_estimates_is_refused(run):
    PartList(run, "running").begin()
    for number, status in enumerate((0, 2)):
        shutil.copy(next((run / "estimates").glob("*.parquet")), run / "estimates" / f"running-00000{number}.parquet")
        said = icestake("route", run, *WAY, status=status)
    assert "older than the estimates" in said


def test_a_torn_copy_is_taken_once_a_later_life_has_made_up_for_it(run):
    listed = PartList(run, "running")
    for number in range(2):
        listed.add("acks", f"running-00000{number}", 60.0)
    shutil.copy(next((run / "acks").glob("*.parquet")), run / "acks" / "running-000001.parquet")  # from its journal
    icestake("route", run, *WAY, status=2)
    listed.mark_redone()
    assert "Route:" in icestake("route", run, *WAY)
    (run / "acks" / "running-000001.parquet").unlink()
    icestake("route", run, *WAY, status=2)


def test_a_route_needs_no_traffic(run):
    shutil.rmtree(run / "traffic")
    assert "Route:" in icestake("route", run, *WAY)


def test_a_survey_whose_hosts_stopped_days_ago_is_routed_as_of_now(run):
    cut_short(run, start_at=time.time() - 3 * DAY_S, speedup=1.0)
    said = icestake("route", run, *WAY, status=1)
    assert "STOPPED 2 d 23 h" in said and "No route" in said
    assert "Route:" in icestake("route", run, *WAY, "--at", "30m")


@pytest.mark.parametrize(("late_rounds", "rounds_on"), [(-0.5, 0), (0.5, 1), (1.5, 2), (6.5, 7)])
def test_with_long_rounds_the_present_is_the_round_that_the_clock_is_in(tmp_path, late_rounds, rounds_on):
    round_s, plot = DAY_S / 4, Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6)
    run_sim(plot.scenario(tmp_path, 24, round_s=round_s, duration_s=24 * round_s), run := tmp_path / "run", 1)
    cut_short(run, start_at=time.time() - (24 + late_rounds) * round_s, speedup=1.0)
    assert Survey([run]).at().t_s == (24 + rounds_on) * round_s
    assert ("STOPPED" in icestake("status", run)) == (late_rounds > 1)


def test_a_survey_whose_stakes_all_stopped_is_routed_as_of_its_last_round(tmp_path):
    crash = {"kind": "crash", "start_s": 1800, "select": {"all": True}}
    run_sim(Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6).scenario(tmp_path, 2880, fault=[crash]), tmp_path / "run", 1)
    said = icestake("route", tmp_path / "run", *WAY, status=1)
    assert "At 2 d 00 h" in said and "No route" in said
    assert "Route:" in icestake("route", tmp_path / "run", *WAY, "--at", "30m")


def test_a_run_that_was_killed_is_not_usable_now(run):
    assert "STOPPED" not in icestake("status", run)
    cut_short(run)
    assert "STOPPED before its end" in (said := icestake("status", run)) and "usable now" not in said
    with sole_use(run):
        assert "usable now" in icestake("status", run)


def test_a_route_is_not_written_over_the_areas_that_it_avoids(run, tmp_path):
    (areas := tmp_path / "areas.geojson").write_text(text := '{"type": "Point", "coordinates": [900, 900]}')
    (link := tmp_path / "way.geojson").symlink_to(areas)
    for out in (areas, link):
        assert "is an input" in icestake("route", run, *WAY, "--avoid", areas, "--out", out, status=2)
    assert areas.read_text() == text


def test_a_copy_that_took_its_lists_and_readings_one_part_before_its_estimates_is_refused(run):
    for listed in (run / "parts").iterdir():
        listed.write_text("")
    shutil.rmtree(run / "acks")
    icestake("route", run, *WAY, status=2)


def test_a_route_is_not_written_over_a_file_in_the_folder_that_it_avoids(run, tmp_path):
    (tmp_path / "areas").mkdir()
    (out := tmp_path / "areas" / "a.geojson").write_text(text := '{"type": "Point", "coordinates": [900, 900]}')
    assert "an input" in icestake("route", run, *WAY, "--avoid", out.parent, "--out", out, status=2)
    assert out.read_text() == text


def test_a_geopackage_that_another_program_has_open_is_not_replaced(run, tmp_path):
    icestake("export", run, "--out", out := tmp_path / "survey.gpkg")
    with closing(sqlite3.connect(out, isolation_level=None)) as gis:
        gis.executescript("PRAGMA journal_mode=WAL; CREATE TABLE notes (text)")
        assert "has it open" in icestake("export", run, "--out", out, status=2)
    assert "'notes'" in icestake("export", run, "--out", out, status=2)
    with closing(sqlite3.connect(out, isolation_level=None)) as gis:
        gis.execute("DROP TABLE notes")
    icestake("export", run, "--out", out)


@pytest.mark.parametrize("late", ["estimates", "journal"])
def test_a_slow_copy_of_a_host_whose_readings_have_their_own_writer_is_refused(tmp_path, late):
    live, copy = tmp_path / "live", tmp_path / "copy"
    acks, estimates = RecordWriter(live, "host0"), RecordWriter(live, "host0-e0")
    shutil.copytree(live, copy)
    for t_s in (60.0, 120.0):
        acks.ack(t_s, "a", str(t_s), "a", "b", 50.0)
        acks.commit()
        estimates.estimate(t_s, "a", Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 1e-5, (Ellipse(0.0, 0.0, 1.0, 1.0, 0.0),)))
        estimates.commit()
        if t_s == 60:
            acks.flush()
            estimates.flush()
        refuse_torn([live], ["acks"])
    shutil.copytree(live / late, copy / late, dirs_exist_ok=True)
    with pytest.raises(UserError, match="lacks 1 rows of acks/"):
        refuse_torn([copy], ["acks"])
    for listed in torn_lists(copy):
        listed.mark_redone()
    refuse_torn([copy], ["acks"])


def test_the_watched_page_of_hosts_that_have_stopped_keeps_the_date_of_their_last_news(run, tmp_path, monkeypatch):
    cut_short(run, start_at=(then_s := int(time.time() - 3600)) - 1800, speedup=1.0)
    os.utime(run / "estimates", (then_s, then_s))
    monkeypatch.setattr(time, "sleep", lambda _: sys.exit(0))
    icestake("map", run, "--watch", "--out", tmp_path / "map.html")
    data = max(re.findall(r"[\w+/=]+", (tmp_path / "map.html").read_text()), key=len)
    assert f'"written":{then_s}.0,'.encode() in zlib.decompress(base64.b64decode(data))


@pytest.mark.parametrize(("slow_s", "status"), [(60, 0), (DAY_S, 2)])
def test_a_clock_that_was_set_back_does_not_make_a_handhelds_map_new(tmp_path, slow_s, status):
    stamp = {"unix_s": time.time() + slow_s}
    (path := tmp_path / "map.json").write_text(json.dumps(json.loads(OLD_MAP.read_text()) | {"stamp": stamp}))
    assert ("age is unknown" in icestake("map", path, "--out", tmp_path / "map.html", status=status)) == bool(status)
