"""The table of cases: scenarios with what their records must show. `pytest -m quick` runs its quick tier."""

import pytest

from benchmarks import cases
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.world.scenario import load_scenario

ROWS = [
    pytest.param(name, seed, id=name if seed is None else f"{name}-{seed}", marks=[pytest.mark.quick] * case.quick)
    for name, case in cases.table().items()
    for seed in case.seeds or [None]
]


@pytest.mark.parametrize(("name", "seed"), ROWS)
def test_case(name, seed):
    assert not cases.misses(name, seed)


def test_the_judge_names_what_a_record_misses(tmp_path):
    """Stake S22 is moved in rounds 30 and 95."""
    run_sim(load_scenario(cases.CASES / "put-back" / "scenario.toml"), tmp_path, 1)
    report = check_runs(tmp_path, central=False)

    def missed(**keys):
        return cases.Case.model_validate({"shows": ""} | keys).misses(report)

    usable = {"measure": "usable_share", "least": 0.5}
    assert not missed(limit=[usable | {"first": -5}, usable | {"of": "mean"}, usable | {"of": "highest"}])
    assert missed(limit=[usable | {"last": 9}]) == ["usable_share (each, rounds 1 to 9) is 0; least = 0.5"]
    assert missed(limit=[{"measure": "coverage", "most": 0.5}]) and missed(limit=[{"measure": "coverage", "above": 1}])
    assert missed(alarm=[{"kind": "moved", "fault": 0, "last": 29}]) == ["`moved` does not name S22"]
    assert "S22" in missed(alarm=[{"kind": "moved", "never": True}])[0]
    report.promises["budget"].breach("hour", 1, "S22", "too much")
    assert missed() == ["`budget`: too much"]
