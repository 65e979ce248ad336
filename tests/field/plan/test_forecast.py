import re
from types import SimpleNamespace

import pytest

import icestake
from tests.field.plan.test_terrain import SMALL, save


@pytest.fixture
def outline(tmp_path, monkeypatch):
    monkeypatch.setattr("icestake.field.plan.planner.secrets", SimpleNamespace(token_hex=str))  # so that runs repeat
    return save(tmp_path / "ice.gpkg", SMALL)


def usable(plan, folder):
    run = icestake.simulate(plan.write(folder / "plan"), folder / "run", workers=1)
    return icestake.open_run(run).at().stakes["usable"].to_numpy().mean()


def test_a_sparse_plan_names_a_design_that_does_better(outline, tmp_path):
    sparse = icestake.plan(outline, stakes=90, gps=5)
    design = sparse.better_design()
    assert f"95% would take about {design.stakes}, {design.gps} with GPS" in sparse.forecast_text()
    assert usable(icestake.plan(outline, **design._asdict()), tmp_path) >= 0.9 > sparse.usable_share


def test_a_small_plan_foresees_its_stakes_own_share(outline, tmp_path):
    sparse = icestake.plan(outline, stakes=90, gps=5)
    least, most = (int(each) / 100 for each in re.search(r"(\d+)% to (\d+)%", sparse.forecast_text()).groups())
    assert least <= usable(sparse, tmp_path) <= most < least + 0.5
    assert re.findall(r"\d+%", sparse.forecast_text()) == [
        f"{least:.0%}",
        f"{most:.0%}",
        "95%",
    ]  # no likeliest share
