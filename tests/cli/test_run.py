import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.world.run_folder import load_run_scenario
from tests.world.support import DEFAULTS, write

STAKES = [{"gps": 1}, {"x": 50, "gps": 1}, {"y": 50, "gps": 1}, {"x": 40, "y": 40}]


def run(folder, *options, **keys):
    scenario = write(folder, STAKES, DEFAULTS, duration_s=300, **keys)
    return CliRunner().invoke(main, ["run", str(scenario), "--out", str(folder / "run"), *options])


def test_a_run_prints_its_check_and_is_never_overwritten(tmp_path):
    result = run(tmp_path, "--engine", "sim", "--seed", "7")
    assert result.exit_code == 0, result.output
    assert all(promise in result.output for promise in ("honest", "budget", "durable", "widening", "recovery"))
    again = run(tmp_path, "--engine", "sim")
    assert again.exit_code == 2
    assert "already holds a run" in again.output
    assert load_run_scenario(tmp_path / "run").seed == 7


@pytest.mark.parametrize(
    ("options", "keys", "message"),
    [
        ([], {"radio": {"los": 0.1}}, "survey.toml: radio: unknown key 'los'"),
        (["--speedup", "0"], {}, "--speedup"),
        (["--speedup", "nan"], {}, "--speedup"),
        (["--engine", "sim", "--workers", "0"], {}, "--workers"),
    ],
)
def test_bad_input_is_refused_before_anything_is_written(tmp_path, options, keys, message):
    result = run(tmp_path, *options, **keys)
    assert result.exit_code == 2
    assert message in result.output
    assert not (tmp_path / "run").exists()
