"""Open bugs that put stakes outside their regions, or leave a move unnamed."""

import numpy as np

from benchmarks.grounds import six_neighbours
from icestake.world.builtin import Survey
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_regions_hold_when_most_receivers_share_an_offset_of_a_few_metres(tmp_path, request):
    coverage = []
    for seed in range(1, 5):
        plot = Plot(10, 4, lambda z: 0.5 + 0 * z, receivers=8, seed=seed)
        fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:6]), offset_m=[0, 4.5])
        scores = judged(plot.scenario(tmp_path, 45, fault=[fault]), tmp_path / str(seed)).scores
        assert not scores.misleading.any()
        coverage.append(scores.covered.mean(axis=1).min())
    expect_failure(request, "so small an offset is not taken for a dispute")
    assert min(coverage) >= 0.9


def test_a_moved_group_on_few_links_is_named_within_30_rounds(tmp_path, request):
    """The survey's last column stands apart, and is moved 12 m further out."""
    plot = Plot(5, 4, lambda z: 0 * z, among=lambda z: z.real < 60)
    moved = plot.places.real > 60
    plot.places[moved] += 22
    fault = plot.fault("move", 50, 0, plot.select(moved), by_m=[12, 0])
    report = judged(plot.scenario(tmp_path, 80, fault=[fault]), tmp_path / "run")
    assert not report.scores.misleading[-1].any()
    alarms = report.run.record.table("alarms").to_pylist()
    expect_failure(request, "a few links that grow are first taken for blocked paths")
    assert {row["about"] for row in alarms if row["kind"] == "moved"} >= set(plot.ids[moved])


def test_four_of_six_receivers_that_share_an_offset_mislead_nobody_on_thin_ground(tmp_path, request):
    made = six_neighbours(1)
    ids = [made.stakes.ids[row] for row in np.flatnonzero(made.stakes.gps)[:4]]
    fault = {"kind": "gps_error", "start_s": 0, "offset_m": [15, 5], "select": {"ids": ids}}
    path = Survey(made.stakes, made.settings | {"duration_s": 2400, "fault": [fault]}).write(tmp_path)
    scores = judged(load_scenario(path), tmp_path / "run").scores
    expect_failure(request, "baselines over so few links are too vague to show the offset")
    assert not scores.misleading.any()
