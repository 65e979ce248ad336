"""Scenarios with which no run or fleet may begin."""

import json

import pytest
import shapely
from click.testing import CliRunner

import icestake
from icestake.cli import main
from icestake.field.fitness import refuse_to_run
from icestake.field.plan.terrain import read_terrain
from tests.field.plan.test_joints import provision
from tests.field.plan.test_terrain import CRS, EAST, NORTH, SMALL, STAKES, save
from tests.world import support

PAIR = [{"x": EAST + 50, "y": NORTH + 50, "gps": 1}, {"x": EAST + 90, "y": NORTH + 50}]
SINKING = [stake | {"z": 2000, "vz_m_per_day": -0.5} for stake in PAIR]
FIXED = {"terrain": {"altimeter": "fixed"}}
PARTITION, STORM = ([support.fault(kind, 600, 300, 1)] for kind in ("partition", "silence"))


@pytest.mark.parametrize("engine", ["sim", "processes", "host"])
@pytest.mark.parametrize(
    ("stakes", "keys", "cure"),
    [
        (SINKING, FIXED | {"duration_s": 5 * 86400}, 'altimeter = "live"'),
        (PAIR, {"round_s": 5, "fault": PARTITION}, "Set round_s to 16 or more"),
        (PAIR, {"gps": {"interval_s": 86400}, "fault": STORM}, "Set gps.interval_s to 57660 or less"),
    ],
    ids=["fixed altitudes", "short rounds", "rare fixes"],
)
def test_no_run_begins_that_could_not_keep_its_promises(tmp_path, engine, stakes, keys, cure):
    path, out = support.write(tmp_path, stakes, {}, **keys), tmp_path / "run"
    (hosts := tmp_path / "hosts").write_text("127.0.0.1\n")
    as_host = ["host", "--hosts", hosts, "--index", 0, "--start-at", 0, "--speedup", 1]
    words = as_host if engine == "host" else ["run", "--engine", engine]
    result = CliRunner().invoke(main, [*map(str, words), str(path), "--out", str(out)])
    assert result.exit_code == 2 and cure in result.output and not (out / "run.json").exists()


@pytest.mark.parametrize(
    ("stakes", "keys"),
    [
        (SINKING, FIXED | {"duration_s": 7200}),
        (SINKING, {"duration_s": 5 * 86400}),
        (PAIR, {"round_s": 5, "fault": STORM}),
        (PAIR, {"round_s": 16, "fault": [support.fault("partition", 400, 3000, 1)]}),
        (PAIR, {"gps": {"interval_s": 86400}}),
        (PAIR, {"gps": {"interval_s": 86400}, "fault": STORM, "duration_s": 4000}),
        (PAIR, {"gps": {"interval_s": 57660}, "fault": STORM}),
        (PAIR, {"gps": {"interval_s": 86400}, "round_s": 86400, "duration_s": 864000, "fault": STORM}),
    ],
)
def test_the_same_settings_pass_where_they_break_no_promise(tmp_path, stakes, keys):
    assert refuse_to_run(support.make(tmp_path, stakes, {}, **keys)) is None


def test_no_fleet_with_fixed_altitudes_is_provisioned_on_ice_that_sinks(tmp_path):
    result = provision(support.write(tmp_path, SINKING, {}, crs=CRS, duration_s=7200, **FIXED))
    assert result.exit_code == 2 and 'altimeter = "live"' in result.output


def test_an_outline_of_polygons_that_nothing_tells_apart_is_refused_but_a_stored_run_keeps_its_own(tmp_path):
    outline = save(tmp_path / "ice.gpkg", SMALL, lake := shapely.affinity.translate(SMALL, 700))
    path = support.write(tmp_path, PAIR, {}, crs=CRS, ground={"outline": outline.name})
    with pytest.raises(icestake.UserError, match="nothing shows that features 1 and 2 are both ice"):
        icestake.simulate(path, tmp_path / "run")
    assert "nothing shows" in provision(path).output
    assert read_terrain(outline, None, CRS, lambda: STAKES).ice.contains(lake.centroid)


def test_a_waypoint_that_is_mistyped_to_500_m_beyond_the_ice_is_refused(tmp_path):
    path = icestake.plan(save(tmp_path / "ice.gpkg", SMALL), stakes=150, gps=6, max_speed_m_per_day=3).write(
        tmp_path / "p"
    )
    head, *rows = (table := path.with_name("stakes.csv")).read_text().splitlines()
    stake, _, rest = rows[15].split(",", 2)
    table.write_text("\n".join([head, *rows[:15], f"{stake},{EAST + 1100},{rest}", *rows[16:], ""]))
    result = provision(path)
    assert result.exit_code == 2 and f"{stake!r} is 500 m off the ice" in result.output


def test_a_plan_that_was_made_without_the_ices_speed_is_not_provisioned(tmp_path):
    (outline := tmp_path / "ice.geojson").write_text(json.dumps(shapely.box(8, 46.5, 8.004, 46.502).__geo_interface__))
    words = ["plan", str(outline), "--stakes", "40", "--gps", "6", "--overwrite", "--out", str(tmp_path / "p")]
    assert CliRunner().invoke(main, words).exit_code == 0
    result = provision(path := tmp_path / "p" / "scenario.toml")
    assert result.exit_code == 2 and "--max-speed" in result.output
    assert CliRunner().invoke(main, [*words, "--max-speed", "nan"]).exit_code == 2
    assert CliRunner().invoke(main, [*words, "--max-speed", "14"]).exit_code == provision(path).exit_code == 0
    assert icestake.load_scenario(path).sheet.terrain.max_speed_m_per_day == 14
