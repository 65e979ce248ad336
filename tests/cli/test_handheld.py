"""From real stakes to a route on a handheld's map.

A handheld rightly goes blank when a host stalls, so these hosts go in lockstep, and wait for each visitor.
"""

import fcntl
import json
import os
from contextlib import ExitStack

import numpy as np
import pytest
import shapely
from click.testing import CliRunner

from icestake.cli import main
from icestake.field.handheld_map import read_handheld_map
from icestake.field.shapes import polygons_of
from icestake.record.check import check_runs
from icestake.record.handhelds import read_handhelds
from icestake.world.builtin import Layout, survey
from icestake.world.placement import place
from icestake.world.run_folder import load_run_scenario
from tests.engines.host import visited
from tests.engines.host.support import PATIENCE_S, Fleet, answer, estimates, line
from tests.field.browser import CHROMIUM, browser
from tests.field.test_map import route, share_of
from tests.world.support import write

ROUND_S = 60
MADE = survey(Layout(48, 8, seed=3), 100_000)
X, Y = MADE.stakes.xy.mean(axis=0).tolist()
PATIENT = "--timeout", PATIENCE_S


def icestake(*arguments, code=0):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == code, result.output
    return result.output


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """The first visitor's map, and the hosts' folders. One run serves all the workers that take tests from here."""
    base = tmp_path_factory.getbasetemp()
    link = (base.parent if "PYTEST_XDIST_WORKER" in os.environ else base) / "handheld"
    with link.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not link.exists():
            visit_two_hosts(folder := tmp_path_factory.mktemp("visited"))
            link.symlink_to(folder)
    return link.resolve() / "team.json", sorted(link.resolve().glob("run?"))


def visit_two_hosts(folder):
    """They share the ground under the handhelds."""
    path = MADE.write(folder / "scenario")
    path.write_text(f'{path.read_text()}\n[[handheld]]\nid = "=team 1"\nat_s = 600\nx = {X}\ny = {Y}\n')
    (folder / "way.csv").write_text(f"x,y\n{X - 60},{Y}\n{X + 60},{Y}\n")
    with ExitStack() as stack:
        hosts = Fleet(stack, folder, path, 2, 120)
        for index in range(2):
            hosts.start(index, module=visited.__name__)

        def visit(host, round_number, name, *options, code=0):
            visited.await_stop(folder, round_number)
            return icestake("handheld", hosts.runs[host], *options, "--out", folder / name, *PATIENT, code=code)

        (second, third, end), (first,) = visited.STOPS
        visit(1, first, "team.json", "--at", f"{X},{Y}")
        along = visit(0, second, "way.json", "--route", folder / "way.csv")
        blank = visit(0, third, "far.json", "--at", f"{X + 900},{Y}", code=1)
        outside = visit(0, end, "no.json", "--at", f"{X + 9000},{Y}", code=2)
        hosts.stop()
    assert "no ground is clear" in blank and "outside the survey" in outside and "the way is clear" in along


def clear_of(path):
    return read_handheld_map(path).ground().clear


def assert_covers_both_hosts(clear, runs):
    """Cells cost a quarter of each half's ground, along the survey's edge."""
    hosts = place(load_run_scenario(runs[0]), 2)
    halves = [shapely.MultiPoint(MADE.stakes.xy[hosts == index]).convex_hull for index in range(2)]
    assert all(clear.intersection(half).area > 0.4 * half.area for half in halves)
    assert clear.distance(shapely.Point(X, Y)) < 45


def ends_on(path):
    """At least 60 m apart from west to east, as near the handheld as its holes allow, on ground with no narrow neck."""
    inner = max(polygons_of(clear_of(path).buffer(-8, join_style="mitre")), key=shapely.area)
    reached = inner.buffer(7, join_style="mitre")  # to a metre from the edge, well within a route's margin

    def nearest(ground, x):
        return shapely.get_coordinates(shapely.shortest_line(ground, shapely.Point(x, Y)))[0].tolist()

    start = nearest(reached, X - 30)
    return start, nearest(reached - shapely.box(start[0] - 60, Y - 900, start[0] + 60, Y + 900), X + 30)


def options(start, end):
    return "--from", ",".join(map(str, start)), "--to", ",".join(map(str, end))


def test_a_scenarios_handheld_is_recorded_and_judged_on_several_hosts(saved):
    rows, report = read_handhelds(saved[1])["=team 1"], check_runs(saved[1], central=False)
    assert_covers_both_hosts(shapely.from_wkb(rows[-1]["clear"]), saved[1])
    assert report.handhelds["stake_rounds"] > 500 and "their clear ground held" in report.text()
    assert report.handhelds["within_budget"] and not report.handhelds["unusable"]


def test_a_visitor_saves_the_ground_of_both_hosts(saved):
    assert_covers_both_hosts(clear_of(saved[0]), saved[1])


@pytest.mark.parametrize("name", ["team.json", "way.json"])
def test_a_visitor_saves_only_ground_among_stakes_that_had_their_places(saved, name):
    shown, rows = read_handheld_map(saved[0].with_name(name)), estimates(*saved[1])
    clear = shown.ground().clear
    assert clear.area and shapely.MultiPoint(MADE.stakes.xy).convex_hull.buffer(15).covers(clear)
    for stake in np.array(MADE.stakes.ids)[shapely.contains_xy(clear, *MADE.stakes.xy.T)]:
        *_, last = (row for row in rows[stake] if row["t_s"] <= shown.t_s)
        assert max(each["a"] for each in last["region"]) < 10
        lately = (row for row in rows[stake] if shown.t_s - 6 * ROUND_S < row["t_s"] <= shown.t_s)
        assert any(max(each["a"] for each in row["region"]) <= 5 for row in lately)


@pytest.mark.parametrize(
    ("options", "refusal"),
    [
        (["--at", "0,0", "--radius", "2001"], "--radius"),
        (["--at", "0,0", "--radius", "nan"], "--radius"),
        (["--route", "way.csv", "--radius", "100"], "does not go with --route"),
        (["--route", "team.json"], "team.json"),
        ([], "Missing option '--at'"),
    ],
)
def test_a_visit_that_makes_no_sense_is_refused(saved, monkeypatch, options, refusal):
    monkeypatch.chdir(saved[0].parent)
    assert refusal in icestake("handheld", saved[1][0], *options, "--out", "no.json", code=2)


def test_a_route_keeps_to_the_saved_ground_until_its_word_runs_out(saved, tmp_path):
    ends = options(*ends_on(saved[0]))
    assert "vouch for this way until" in icestake("route", saved[0], *ends, "--out", tmp_path / "way.gpx")
    last_s = max(word["until_s"] for word in json.loads(saved[0].read_text())["clear"])
    assert "no ground is clear" in icestake("route", saved[0], *ends, "--at", last_s, code=1)
    assert "nothing of an earlier time" in icestake("route", saved[0], *ends, "--at", 0, code=2)


def test_a_saved_hazard_bars_a_route(saved, tmp_path):
    document, ends = json.loads(saved[0].read_text()), ends_on(saved[0])
    x, _ = np.mean(ends, axis=0)
    wall = shapely.box(x - 5, Y - 900, x + 5, Y + 900).wkt
    document["hazards"].append({"kind": "crevasse", "name": "opening links", "area": wall})
    (tmp_path / "cut.json").write_text(json.dumps(document))
    assert "a crevasse separates" in icestake("route", tmp_path / "cut.json", *options(*ends), code=1)


def test_the_saved_map_is_drawn(saved, tmp_path):
    icestake("map", saved[0], "--out", tmp_path / "map.png")
    assert share_of(tmp_path / "map.png", "clear") > 0.05
    icestake("map", saved[0], "--out", tmp_path / "map.html")
    if CHROMIUM:
        with browser(tmp_path / "profile") as page:
            page.open(tmp_path / "map.html")
            assert "of ground clear, until" in page.text("summary")
            ends = ends_on(saved[0])
            route(page, *ends)
            assert page.text("info-title").startswith("Route: "), page.text("info-facts")
            way = np.add(page.run("view.selected.route.way"), page.run("view.survey.origin"))
            assert way[[0, -1]] == pytest.approx(np.array(ends), abs=1) and not page.errors
            assert clear_of(saved[0]).covers(shapely.LineString(way))


def test_a_killed_host_has_recorded_its_handheld_up_to_the_kill(tmp_path):
    team = [{"id": "team", "x": 20, "y": 0}]
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, write(tmp_path, line(3), duration_s=1e6, handheld=team), 1, 120)
        hosts.start(0)
        answer(hosts.runs[0], "s0", after_s=answer(hosts.runs[0], "s0")["t_s"] + 4 * ROUND_S)
        hosts.hosts[0].kill()
    last_s = max(rows[-1]["t_s"] for rows in estimates(*hosts.runs).values())
    assert read_handhelds(hosts.runs)["team"][-1]["t_s"] > last_s - 2 * ROUND_S


@pytest.mark.parametrize("content", [b"", b"\x89PNG", b'{"type": "FeatureCollection"}', b"[1, 2"])
def test_another_file_is_refused(tmp_path, content):
    (tmp_path / "other.json").write_bytes(content)
    assert "nor a map from `icestake handheld`" in icestake("map", tmp_path / "other.json", code=2)


@pytest.mark.parametrize(("second", "refusal"), [("a", "two handhelds have the id 'a'"), ("b", "outside the survey")])
def test_a_scenario_with_a_wrong_handheld_is_refused(tmp_path, second, refusal):
    path = MADE.write(tmp_path)
    tables = "".join(f'\n[[handheld]]\nid = "{name}"\nx = 0\ny = 0\n' for name in ("a", second))
    path.write_text(path.read_text() + tables)
    assert refusal in icestake("run", path, "--out", tmp_path / "run", code=2)
