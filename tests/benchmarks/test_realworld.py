import pytest

from benchmarks.realworld import CASES, LEAST_USABLE, NEEDS_DATA, make_case, run_case
from benchmarks.trial import DATA
from icestake.world.scenario import load_scenario

needs_data = pytest.mark.skipif(not DATA.is_dir(), reason="the real data are not part of the repository")


@pytest.mark.parametrize("name", [pytest.param(name, marks=needs_data if name in NEEDS_DATA else ()) for name in CASES])
def test_every_case_is_a_valid_scenario(name, tmp_path):
    scenario = load_scenario(make_case(name, seed=3, stakes=200).write(tmp_path))
    assert (scenario.seed, len(scenario.stakes)) == (3, 7 if name == "michigan" else 200)


def test_worse_hardware_is_hidden_from_the_stakes(tmp_path):
    scenario = load_scenario(make_case("worse-hardware", seed=1, stakes=100).write(tmp_path))
    assert scenario.hardware.ranging.link_bias_sigma_m == pytest.approx(1.3 * scenario.sheet.ranging.link_bias_sigma_m)
    assert scenario.hardware.gps.sigma_m == pytest.approx(1.3 * scenario.sheet.gps.sigma_m)


@needs_data
def test_the_real_mesh_is_placed_honestly():
    trial = run_case("michigan", seed=1, stakes=100, data=DATA, keep=None, workers=1)
    assert not trial.broken, trial.breaches()
    assert trial.figures["placed"] == 7
    assert trial.figures["usable"] >= LEAST_USABLE
