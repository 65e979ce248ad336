"""Surveys whose regions are known to miss. Each rests on its draw, so none of the marks is strict."""

import os
from pathlib import Path

import pytest

from icestake.world.scenario import load_scenario
from tests.stake.test_stake_in_the_sim import judged

CASES = Path(__file__).parents[1] / "cases"
LONG = pytest.mark.skipif("ICESTAKE_LONG_TESTS" not in os.environ, reason="takes half an hour: set ICESTAKE_LONG_TESTS")


def missed(case: str, reason: str, *marks: pytest.MarkDecorator):
    return pytest.param(case, marks=[pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False), *marks])


@pytest.mark.parametrize(
    "case",
    [
        missed("unchecked-receiver", "two receivers side by side cannot show a third's error across their line"),
        missed("traverses-five-days", "a narrow traverse bends sideways by more than its regions allow", LONG),
    ],
)
def test_the_regions_are_honest(tmp_path, case):
    report = judged(load_scenario(CASES / case / "scenario.toml"), tmp_path)
    assert report.to_json()["promises"]["honest"]["holds"], report.text()
