"""The three failures that bite at scale, in small: each shows with its defence off, and is gone with it on."""

from dataclasses import replace

import pytest

from benchmarks.defences import clusters, ridge, storm
from benchmarks.defences.__main__ import table
from benchmarks.defences.common import Criterion, run
from icestake.cores import forked_map
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.layout import fastest, with_group
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY, SURGE_FACTOR, storm_fault
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.open_bugs.marks import broken, expect_every_promise

# A repair cannot sleep, so its bytes are held to what calm fast ice costs without sleep and with a quick heartbeat.
# Release 0.6.0 sent 6,900 to 7,030 an hour in these storms' twins, and never under 6,230 in any ten rounds.
UNSLEEPING_CALM = 6200.0
NECK_MISS = "glacier near the neck: open share lost to the liars"
SPUR_SLACK = "spur: the same, over the central solve's"
WORST_MOVE = "move a round over reach, worst of all stakes"
SPUR_MISS = "spur: two tight lobes, last 10 ambiguous rounds"
STORM_PROGRESS = "rounds to reopen", "bytes in the last hour, over calm weather's"


def missed(criteria: list[Criterion]) -> list[str]:
    return [f"{each.name}: {each}, {each.limit}" for each in criteria if not (each.met or each.timed)]


def expect(criteria: list[Criterion], of_progress: tuple[str, ...], text: str) -> None:
    for each in criteria:
        progress(each.name, each.name not in of_progress or each.met, text)
    assert not missed([each for each in criteria if each.name not in of_progress]), text


def judged_clusters(folder, *without):
    """Stakes share their error, so on a lucky seed even textbook variances cover it. This seed is not lucky."""
    return list(clusters.judge(run(load_scenario("clusters-small", seed=3), folder / "run", 1, without)))


def test_clusters_are_honest_with_aligned_particles(tmp_path):
    on = judged_clusters(tmp_path)
    expect(on, (WORST_MOVE,), "\n".join(table({"on": on})))


def test_clusters_are_not_honest_without_them(tmp_path):
    assert any("coverage" in line for line in missed(judged_clusters(tmp_path, "alignment")))


def test_a_ridge_loses_an_image_without_modes(tmp_path):
    scenario = load_scenario("ridge-small")
    off = list(ridge.judge(run(scenario, tmp_path / "run", 1, ["modes"]), ridge.parts_of(scenario)))
    for part in ("strip", "spur"):
        assert any(line.startswith(f"{part}: both images held") for line in missed(off))


def test_a_ridge_keeps_both_images_against_a_liar_until_gps_decides(tmp_path, request):
    columns = ridge.compare(load_scenario("ridge-small"), tmp_path, 1, undefended=False)
    defended = columns["on"] + columns["on, with liars"]
    on = [each for each in defended if each.name not in (SPUR_MISS, SPUR_SLACK, NECK_MISS)]
    assert not missed(on), "\n".join(table(columns))
    for column in (columns["on"], columns["on, with liars"]):
        values = {each.name: each.value for each in column}
        assert values["spur: usable at the end"] >= 0.9, "\n".join(table(columns))
    assert values[NECK_MISS] <= 0.05, "\n".join(table(columns))
    reason = (
        "a spur's lobes allow for an obstacle, so under 80% are tight, and a liar can close a few stakes by the neck"
    )
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert all(each.value >= 0.8 for each in defended if each.name == SPUR_MISS)
    assert not missed(defended)


def test_a_lie_that_nearly_fits_a_range_does_not_bend_the_spur(tmp_path):
    """On this seed the liar's image misses its range to a stake near the axis by no more than a blocked path would."""
    outcome = ridge.run_with_liars(load_scenario("ridge-small", seed=3076), tmp_path / "liars", 1)
    assert outcome.promises().met, outcome.report.text()
    assert outcome.share(outcome.report.scores.covered, outcome.group("spur")).min() >= 0.9


def six_hour_storm(kind: str) -> Survey:
    faults = [storm_fault(kind, 60, 360), storm_fault("surge", 120, 240, factor=SURGE_FACTOR)]
    whole = survey(Layout(80, 6, seed=1, speed_m_per_day=FAST_ICE_M_PER_DAY), 490, terrain=FAST_BOUND, fault=faults)
    stakes = whole.stakes
    return replace(whole, stakes=with_group(stakes, "storm", fastest(stakes, 32, among=~stakes.gps)))


@pytest.mark.parametrize("kind", ["silence", "partition"])
def test_a_six_hour_storm_is_weathered(tmp_path, kind):
    """The small built-in storms end before the ice has left even a region that never grew."""
    scenario = load_scenario(six_hour_storm(kind).write(tmp_path))
    calm = run(storm.without_faults(scenario, tmp_path), tmp_path / "calm", 1)
    outcome = run(scenario, tmp_path / "on", 1)
    on = [*storm.judge(outcome), storm.later_traffic(outcome, calm, floor=UNSLEEPING_CALM)]
    text = "\n".join([*table({"on": on}), outcome.report.text()])
    expect_every_promise(broken(outcome.report), text)
    expect([each for each in on if each.name != outcome.promises().name], STORM_PROGRESS, text)


def test_a_six_hour_silence_is_not_weathered_without_widening(tmp_path):
    off = run(load_scenario(six_hour_storm("silence").write(tmp_path)), tmp_path / "off", 1, ["widening"])
    assert any("coverage" in line for line in missed(list(storm.judge(off))))


@pytest.mark.parametrize("kind", ["silence", "partition"])
def test_traffic_returns_to_calm_once_a_six_hour_storm_is_repaired(tmp_path, kind):
    scenario = storm.extended(load_scenario(six_hour_storm(kind).write(tmp_path)), tmp_path)
    calm = run(storm.without_faults(scenario, tmp_path), tmp_path / "calm", 1)
    later = storm.later_traffic(run(scenario, tmp_path / "on", 1), calm)
    assert later.met, later


def test_a_storm_leaves_far_stakes_and_later_traffic_undisturbed(tmp_path):
    """The three forms differ only in their faults, so one calm run serves them all. All four run side by side."""
    scenarios = {name: load_scenario(f"{name}-small") for name in ("storm", "storm-partition", "storm-split")}
    scenarios["calm"] = storm.without_faults(scenarios["storm"], tmp_path)
    *outcomes, calm = forked_map(lambda name: run(scenarios[name], tmp_path / name, 1), scenarios, len(scenarios))
    columns = {}
    for name, outcome in zip(scenarios, outcomes, strict=False):
        columns[name] = [*storm.judge(outcome), *storm.against_calm(outcome, calm, floor=UNSLEEPING_CALM)]
    assert not any(map(missed, columns.values())), "\n".join(table(columns))


def test_a_figure_that_is_not_a_number_misses_its_limit():
    assert missed([Criterion("share", float("nan"), least=0.9), Criterion("rounds", float("nan"), most=30)]) == [
        "share: nan MISSED, at least 0.90",
        "rounds: nan MISSED, at most 30.00",
    ]


def test_censoring_resumes_after_a_storm_on_slow_ice(tmp_path):
    """On fast ice a stake spends most of its budget in any weather, so only slow ice can show thresholds collapsing."""
    plan = survey(Layout(80, 6, seed=1, speed_m_per_day=1), 360, fault=[storm_fault("silence", 150, 90)])
    stormy = with_group(plan.stakes, "storm", fastest(plan.stakes, 32, among=~plan.stakes.gps))
    scenario = load_scenario(replace(plan, stakes=stormy).write(tmp_path))
    calm = run(storm.without_faults(scenario, tmp_path), tmp_path / "calm", 1)
    censored = storm.later_traffic(run(scenario, tmp_path / "on", 1), calm)
    assert not storm.later_traffic(run(scenario, tmp_path / "off", 1, ["censoring"]), calm).met
    assert censored.met
