"""The three failures that bite at scale, in small: each shows with its defence off, and is gone with it on."""

from dataclasses import replace

import pytest

from benchmarks.defences import clusters, ridge, storm
from benchmarks.defences.__main__ import table
from benchmarks.defences.common import Criterion, run
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.layout import fastest, with_group
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY, SURGE_FACTOR, storm_fault
from icestake.world.scenario import load_scenario


def missed(criteria: list[Criterion]) -> list[str]:
    return [f"{each.name}: {each}, {each.limit}" for each in criteria if not (each.met or each.timed)]


def test_clusters_are_honest_only_with_aligned_particles(tmp_path):
    columns = clusters.compare(load_scenario("clusters-small"), tmp_path, 1)
    assert not missed(columns["on"]), "\n".join(table(columns))
    assert any("coverage" in line for line in missed(columns["no alignment"]))


def test_a_ridge_keeps_both_images_against_a_liar_until_gps_decides(tmp_path):
    columns = ridge.compare(load_scenario("ridge-small"), tmp_path, 1)
    assert not missed(columns["on"] + columns["on, with liars"]), "\n".join(table(columns))
    for part in ("strip", "spur"):
        assert any(line.startswith(f"{part}: both images held") for line in missed(columns["no modes"]))


def six_hour_storm(kind: str, split: bool) -> Survey:
    """The small built-in storms end before the ice has left even a region that never grew."""
    faults = [storm_fault(kind, 60, 360), storm_fault("surge", 120, 240, factor=SURGE_FACTOR)]
    layout = Layout(80, 6, seed=1, speed_m_per_day=FAST_ICE_M_PER_DAY)
    whole = survey(layout, 490, terrain=FAST_BOUND, fault=faults)
    stakes = whole.stakes
    members = stakes.x > sorted(stakes.x)[40] if split else fastest(stakes, 32, among=~stakes.gps)
    return replace(whole, stakes=with_group(stakes, "storm", members))


@pytest.fixture(scope="module")
def calm(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    scenario = load_scenario(six_hour_storm("silence", split=False).write(folder))
    return run(storm.without_faults(scenario, folder), folder / "run", 1)


@pytest.mark.parametrize("form", ["silence", "partition", "split"])
def test_a_storm_is_weathered_only_by_widening(tmp_path, calm, form):
    path = six_hour_storm("silence" if form == "silence" else "partition", form == "split").write(tmp_path)
    scenario = load_scenario(path)
    on = list(storm.judge(run(scenario, tmp_path / "on", 1), calm))
    assert not missed(on), "\n".join(table({"on": on}))
    if form == "silence":
        off = storm.judge(run(scenario, tmp_path / "off", 1, ["widening"]), calm)
        assert any("coverage" in line for line in missed(list(off)))


def test_a_figure_that_is_not_a_number_misses_its_limit():
    assert missed([Criterion("share", float("nan"), least=0.9), Criterion("rounds", float("nan"), most=30)]) == [
        "share: nan MISSED, at least 0.90",
        "rounds: nan MISSED, at most 30.00",
    ]
