"""Open bugs that come of what a survey is given, or is not."""

import tomllib
from itertools import combinations

import numpy as np
import shapely
import tomli_w
from click.testing import CliRunner

import icestake
from icestake.cli import main
from icestake.engines.secret import Signer
from icestake.errors import noted_in
from icestake.field.plan.terrain import read_terrain
from tests.open_bugs.marks import expect_failure
from tests.open_bugs.test_tools import ICE, planned
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_ground_closes_within_30_rounds_of_a_field_logs_last_row(tmp_path, request):
    plot = Plot(4, 4, lambda z: 0 * z, round_s=300, receivers=6)
    links = [(a, b, abs(plot.places[a] - plot.places[b])) for a, b in combinations(range(16), 2)]
    rows = (f"{300 * n},s{a},s{b},{m:.2f}\n" for n in range(0, 25, 5) for a, b, m in links if m < 80)
    (tmp_path / "log.csv").write_text("t_s,a,b,range_m\n" + "".join(rows))
    judged(plot.scenario(tmp_path, 60, readings="log.csv"), tmp_path / "run")
    run = icestake.open_run(tmp_path / "run")
    assert run.at(30 * 300).ground.clear.area > 10_000
    expect_failure(request, "it closes only as the stakes' regions widen")
    assert run.at(55 * 300).ground.clear.is_empty


def test_a_scenarios_outline_of_polygons_that_nothing_tells_apart_is_refused(tmp_path, request):
    lake = shapely.affinity.translate(ICE, 0.005)
    assert planned(tmp_path, 40, (ICE, lake)).exit_code == 2
    with noted_in(refusals := []):
        read_terrain(tmp_path / "outline.geojson", None, "EPSG:32632", lambda: np.zeros((0, 2)))
    expect_failure(request, "only `plan` asks which are ice")
    assert refusals


def test_a_waypoint_that_is_mistyped_to_500_m_beyond_the_ice_is_refused(tmp_path, request):
    assert planned(tmp_path, 30).exit_code == 0
    head, *rows = (table := tmp_path / "30" / "stakes.csv").read_text().splitlines()
    stake, x, rest = rows[15].split(",", 2)
    rows[15] = f"{stake},{float(x) + 800},{rest}"
    settings = tomllib.loads((path := table.with_name("scenario.toml")).read_text())
    path.write_text(tomli_w.dumps(settings | {"terrain": settings["terrain"] | {"altimeter": "live"}}))
    arguments = ["provision", str(path), "--start", "2027-07-03", "--out"]
    assert CliRunner().invoke(main, [*arguments, str(tmp_path / "sound")]).exit_code == 0
    table.write_text("\n".join([head, *rows, ""]))
    result = CliRunner().invoke(main, [*arguments, str(tmp_path / "mistyped")])
    expect_failure(request, "waypoints are not held against the outline")
    assert result.exit_code == 2


def test_a_listener_cannot_read_a_frame_of_a_fleet_with_a_secret(request):
    frame = Signer(b"secret").sign(b"a stake's place")
    assert Signer(b"secret").take(frame) == b"a stake's place"
    expect_failure(request, "frames are signed, and not encrypted")
    assert b"a stake's place" not in frame
