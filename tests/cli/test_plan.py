import json
from pathlib import Path

import numpy as np
import pytest
import shapely
from click.testing import CliRunner
from scipy.spatial import cKDTree

from icestake.cli import main
from icestake.world.scenario import load_scenario

DATA = Path(__file__).resolve().parents[3] / "shared" / "data"


def plan(*arguments):
    return CliRunner().invoke(main, ["plan", *map(str, arguments)])


@pytest.fixture
def small(tmp_path):
    (tmp_path / "ice.geojson").write_text(json.dumps(shapely.box(8.0, 46.5, 8.005, 46.503).__geo_interface__))
    rows = [f"{8 + i / 1000},{46.5 + j / 1000},{2000 + 10 * j},0,-1461" for i in range(6) for j in range(4)]
    (tmp_path / "field.csv").write_text("\n".join(["x,y,z,vx,vy", *rows]))
    field = ["--elevation", tmp_path / "field.csv", "--velocity", tmp_path / "field.csv"]
    return [tmp_path / "ice.geojson", "--stakes", 60, "--gps", 4, "--out", tmp_path / "plan", *field]


def test_a_plan_has_its_own_name_real_hardware_and_stakes_that_follow_the_surface(small, tmp_path):
    scenarios = []
    for _ in range(2):
        assert plan(*small, "--overwrite").exit_code == 0
        scenarios.append(load_scenario(tmp_path / "plan" / "scenario.toml"))
    first, second = scenarios
    assert first.survey != second.survey and first.stakes.ids == second.stakes.ids
    assert first.sheet.radio.clock_drift_ppm and first.sheet.ranging.answer_bytes and first.sheet.gps.wander_sigma_m
    assert np.median(first.stakes.vz_m_per_day) == pytest.approx(-4 * 10 / 111.2, rel=0.05)


def test_an_outline_in_degrees_becomes_a_scenario_in_metres(small, tmp_path):
    result = plan(*small)
    assert result.exit_code == 0, result.output
    scenario = load_scenario(tmp_path / "plan" / "scenario.toml")
    stakes = scenario.stakes
    assert (len(stakes), stakes.gps.sum(), scenario.crs) == (60, 4, "EPSG:32632")
    assert np.allclose(stakes.vy_m_per_day, -4, atol=0.01) and scenario.sheet.terrain.max_speed_m_per_day >= 8
    assert np.corrcoef(stakes.y, stakes.z)[0, 1] > 0.99
    assert (tmp_path / "plan" / "plan.png").read_bytes().startswith(b"\x89PNG")


def test_a_plan_is_replaced_only_on_request(small, tmp_path):
    (tmp_path / "plan").mkdir()
    (tmp_path / "plan" / "stakes.csv").write_text("mine")
    result = plan(*small)
    assert result.exit_code == 2 and "--overwrite" in result.output
    assert (tmp_path / "plan" / "stakes.csv").read_text() == "mine"
    assert plan(*small, "--overwrite").exit_code == 0


def test_the_wrong_velocity_unit_is_refused(small, tmp_path):
    result = plan(*small, "--velocity-unit", "m/day")
    assert result.exit_code == 2 and "1,461 m a day; check --velocity-unit" in result.output
    assert not (tmp_path / "plan").exists()


def planned_on(glacier, out, *options):
    sizes = "--stakes", 1500, "--gps", 12, "--max-slope", 90
    result = plan(DATA / f"glacier-{glacier}" / "outline.geojson", *sizes, "--out", out, *options)
    assert result.exit_code == 0 and "The spacing is too wide" in result.output
    stakes = load_scenario(out / "scenario.toml").stakes
    assert len(stakes) == 1500
    return stakes, np.median(np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day)) * 365.25


@pytest.mark.skipif(not DATA.is_dir(), reason="the real glaciers are not part of the repository")
def test_real_glaciers(tmp_path):
    field = DATA / "glacier-aletsch" / "field.csv"
    assert planned_on("gorner", tmp_path / "gorner")[1] == 0
    assert planned_on("aletsch", tmp_path / "all", "--velocity", field)[1] == pytest.approx(32, abs=4)

    # The slow rim lies beside cells without an elevation, and gets no stakes.
    stakes, median = planned_on("aletsch", tmp_path / "inner", "--velocity", field, "--elevation", field)
    cells = np.loadtxt(field, delimiter=",", skiprows=1)
    under = cells[cKDTree(cells[:, :2]).query(stakes.xy)[1]]
    assert median == pytest.approx(np.median(np.hypot(*under[:, 3:].T)), abs=2)
