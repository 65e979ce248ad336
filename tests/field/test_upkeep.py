"""`icestake upkeep` and `icestake writeoff`."""

import json
import shutil
import tomllib
from unittest import mock

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake import UserError, open_run, simulate
from icestake.record.writer import RecordWriter
from icestake.world.scenario import load_scenario
from tests.field.support import HOUR_S, write
from tests.field.test_commands import icestake, read, rows_of
from tests.field.zones.test_inspections import GAP, NOTE, ORIGIN, XY
from tests.office.surveys import X, grid

PATCH = np.argsort(np.hypot(*(XY - (250, 180)).T))[:9]
NAMES = [f"S{row}" for row in PATCH]


def dying(folder, dead=PATCH, is_dead=lambda hour: hour >= 8, xy=XY, **keys):
    def runs(hour):
        return ~(is_dead(hour) & np.isin(np.arange(len(xy)), dead))

    return write(folder, keys.pop("track", lambda hour: ORIGIN + xy), 36, runs=runs, crs="EPSG:32632", **keys)


def write_off(run, *names, at="20h", status=0):
    stakes = [word for name in names for word in ("--stake", name)]
    return icestake("writeoff", run, *stakes, "--note", NOTE, "--at", at, status=status)


def is_clear(run, row, at=None):
    return open_run(run).at(at).zones["clear"].contains(shapely.Point(ORIGIN + XY[row]).buffer(5))


def test_a_stake_that_is_written_off_bars_nothing_and_needs_no_visit(tmp_path):
    run = dying(tmp_path, [30, 76])
    with RecordWriter(run, "alarmed") as writer:
        writer.alarm(10 * HOUR_S, "S31", "S30", "cut", True)
    name = write_off(run, "S30").split()[-1].rstrip(".")
    assert is_clear(run, 30) and not is_clear(run, 30, "18h") and not is_clear(run, 76)
    status = json.loads(icestake("status", run, "--since", "1h", "--json"))
    assert [each["stakes"] for each in status["changes"]["visits"]] == [["S76"]]
    assert [each["id"] for each in status["written_off"]] == [name] and not status["inspections"]
    icestake("inspect", run, "--withdraw", name)
    assert not is_clear(run, 30)


def test_one_that_comes_back_and_vanishes_again_is_barred_again(tmp_path):
    run = dying(tmp_path, [30], lambda hour: 4 < hour < 18 or hour > 22)
    write_off(run, "S30", at="16h")
    assert is_clear(run, 30, "16h") and not is_clear(run, 30)


def test_a_write_off_lifts_no_gap_beside_the_stake(tmp_path):
    def track(hour):
        return ORIGIN + XY + np.outer((XY[:, 0] > 247) * 3 * (hour > 6), (1, 0))

    write_off(run := dying(tmp_path, PATCH[:2], lambda hour: hour > 12, track=track), *NAMES[:2], at="now")
    clear = open_run(run).at().zones["clear"]
    assert not clear.intersects(shapely.LineString(GAP)) and clear.area > 1e5


def test_only_the_dead_and_the_never_heard_can_be_written_off(tmp_path):
    run = dying(tmp_path, [30], lambda hour: True)
    assert "'S31' had not vanished" in write_off(run, "S30", "S31", status=2)
    assert "not a stake" in write_off(run, "nobody", status=2) and "future" in write_off(run, "S30", at="9d", status=2)
    assert not is_clear(run, 30)
    write_off(run, "S30")
    assert is_clear(run, 30)


def test_the_advice_fills_a_hole_by_as_much_as_it_says_and_beats_chance(tmp_path):
    write_off(run := dying(tmp_path), *NAMES)
    icestake("upkeep", run, "--stakes", 3, "--out", tmp_path / "sites")
    rows = rows_of(tmp_path / "sites" / "sites.csv")
    xy, forecast = np.array([(row["x"], row["y"]) for row in rows], float), [float(row["hectares"]) for row in rows]
    assert (
        shapely.distance(read(tmp_path / "sites" / "sites.gpx", "waypoints", True)[1], shapely.points(xy)).max() < 0.1
    )
    assert {row["kind"] for row in rows} == {"stake"}

    def won(name, more):
        write_off(planted := dying(tmp_path / name, xy=np.vstack([XY, more])), *NAMES)
        return 100 * (open_run(planted).at().ground.clear_km2 - open_run(run).at().ground.clear_km2)

    advised = won("advised", xy - ORIGIN)
    assert advised == pytest.approx(sum(forecast), rel=0.25) and advised > 1
    assert advised > 2 * won("random", np.random.default_rng(1).uniform(0, (500, 360), xy.shape))


def test_a_sound_survey_needs_nothing_and_no_site_is_under_a_bar(tmp_path):
    assert "No new stake" in icestake("upkeep", dying(tmp_path / "sound", []))
    now = open_run(dying(tmp_path / "dead")).at()
    sites = now.sites(50)
    assert not shapely.intersects_xy(now.zones["vanished"], sites["x"], sites["y"]).any()
    with pytest.raises(UserError, match="at least one"):
        open_run(tmp_path / "dead" / "run").write_off([], NOTE, "now")


def test_a_receiver_goes_to_the_far_end_whose_stakes_are_too_loose(tmp_path, monkeypatch):
    xy, estimates = staged.grid(20, 4, np.random.default_rng(1), 0.2), staged.estimates
    monkeypatch.setattr(staged, "estimates", lambda *given: estimates(*given, 2 + xy[:, 0] / 150))
    first, *_ = open_run(write(tmp_path, lambda hour: xy, 6)).at().sites(0, 2).to_pylist()
    assert first["kind"] == "receiver" and first["gps"] and first["x"] > 500 and first["hectares"] > 3


@pytest.fixture(scope="module")
def office(tmp_path_factory):
    """The western of its two gateways has died, and with it a column of stakes that joined the two halves."""
    folder, dead = tmp_path_factory.mktemp("fleet"), {"box": [X + 3.5 * 44, 0, X + 5.5 * 44, 1e7]}
    faults = [{"kind": "crash", "start_s": 3600, "select": each} for each in (dead, {"ids": ["s11"]})]
    settings = {"start": "2026-07-03", "survey": "ours", "round_s": 120, "duration_s": 4 * 3600, "fault": faults}
    path = grid(folder, 10, 3, [0, 3, 21, 6, 9, 28], [11, 18], **settings)
    icestake("provision", path, "--out", folder / "fleet")
    return simulate(path, folder / "run", workers=1) / "office", folder / "fleet"


def test_an_office_is_told_where_a_gateway_is_missing_and_its_fleet_gets_the_file(office, tmp_path):
    office, fleet = (shutil.copytree(each, tmp_path / each.name) for each in office)
    assert "gateway" in icestake("upkeep", office, "--stakes", 0, "--receivers", 0, "--fleet", fleet)
    stakes = load_scenario(fleet / "scenario.toml").stakes
    assert stakes.ids[30:] == ["new-1"] and stakes.gateway[30] and stakes.x[30] < X + 3.5 * 44 and stakes.z[30] == 2900
    new, old = (tomllib.loads((fleet / name / "stake.toml").read_text()) for name in ("new-1", "s18"))
    assert (new["secret"], new["devices"]) == (old["secret"], old["devices"]) and new["receipt_key"] != old[
        "receipt_key"
    ]
    assert "new-1" in (fleet / "manifest.csv").read_text() and "new-1" in (fleet / "planting.gpx").read_text()
    assert "import with" in icestake("upkeep", office, "--fleet", fleet, status=2)
    icestake("import", office, "--scenario", fleet / "scenario.toml", "--out", office)
    assert "new-2    gateway" not in icestake("upkeep", office)


@pytest.mark.parametrize(
    ("until_h", "written_off", "is_lifted"), [(99, "20h", False), (99, "30h", True), (8, "34h", True)]
)
def test_a_stake_that_is_heard_after_its_write_off_counts_again_though_it_has_no_place(
    tmp_path, until_h, written_off, is_lifted
):
    def published(xy, rng, t_s, sound=staged.estimates):
        (own := sound(xy, rng, t_s)).ellipses[30, 2:4] = 900.0
        return own

    def unranged(links):
        link = links.link_of(np.arange(len(links.t_s)))
        return links.without((links.a[link] == 30) | (links.b[link] == 30))

    with mock.patch.object(staged, "estimates", published):
        run = dying(tmp_path, [30], lambda hour: hour < 24 if until_h > 24 else hour > until_h, means=unranged)
    write_off(run, "S30", at=written_off)
    assert is_clear(run, 30) == is_lifted
