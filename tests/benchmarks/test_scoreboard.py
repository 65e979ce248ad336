import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from benchmarks.scoreboard import why
from benchmarks.scoreboard.__main__ import newly_broken, row
from benchmarks.scoreboard.boards import BOARDS, is_ground, write_ground
from benchmarks.scoreboard.measure import measure, need
from benchmarks.scoreboard.versions import Result
from icestake.stake.ports import Ellipse
from icestake.world.scenario import load_scenario
from tests.record.planted import Planted, place


@pytest.mark.parametrize(("strays", "expected"), [(3, 0.5), (5, 2.0)])
def test_need_is_the_factor_at_which_the_worst_round_is_just_covered(tmp_path, strays, expected):
    def edit(number, i, estimate):
        x, y = place(i)
        off_m = 4.0 if number == 5 and i < strays else 1.0
        return estimate._replace(x=x + off_m, y=y, region=(Ellipse(x + off_m, y, 2.0, 2.0, 0.0),))

    assert need(Planted(tmp_path, stakes=40).check(edit)) == pytest.approx(expected, abs=0.01)


def test_a_case_keeps_its_layout_and_is_measured(tmp_path):
    first, third = (write_ground("put-back", seed, 0, tmp_path, tmp_path / str(seed)) for seed in (1, 3))
    assert load_scenario(third).seed == load_scenario(first).seed + 2
    figures = measure(first)["figures"]
    assert 0.5 < figures["open"] < 1 and 0.5 < figures["clear"] < 1 and 0 < figures["need"] < 1


def test_only_a_breach_that_the_other_version_lacks_counts_against_a_change():
    def results(*broken):
        return {1: Result({"open": 0.5}, list(broken))}

    assert newly_broken(results(), results("honest"))
    assert not newly_broken(results("honest"), results("honest", "recovery"))
    assert row("ground", "this tree", results("honest")).endswith("BROKEN seed 1: honest")


def test_every_board_names_grounds_that_exist():
    assert all(is_ground(name) for names in BOARDS.values() for name in names)


def test_why_records_the_budgets_and_names_what_closes_a_ground(tmp_path):
    result = CliRunner().invoke(why.main, ["four-corners", "--out", str(tmp_path / "budgets.parquet")])
    assert result.exit_code == 0 and "unchecked_receivers" in result.output
    last = pq.read_table(tmp_path / "budgets.parquet").to_pylist()[-30:]
    assert any(row["basis"] == "mesh" and row["error_budget_m"]["particles"] > 0 for row in last)
