"""The `lost` alarm where a few lost stakes and a storm look alike."""

import pytest

from benchmarks.lost import run_event

SEEDS = range(101, 104)


@pytest.mark.xfail(reason="a storm's rim looks like a few lost stakes", raises=AssertionError, strict=True)
def test_a_storm_names_no_stake():
    assert not any(run_event(("storm", seed), neighbours=7).figures["named"] for seed in SEEDS)


def test_five_stakes_that_are_lost_together_are_all_named():
    assert all(run_event(("five", seed), neighbours=7).figures["named"] == 5 for seed in SEEDS)


def test_a_power_cut_of_twelve_stakes_names_none():
    assert not any(run_event(("twelve", seed), neighbours=12).figures["named"] for seed in SEEDS)
