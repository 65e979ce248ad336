"""Open bugs that put stakes outside their regions, or leave a move unnamed."""

import numpy as np

from tests.open_bugs.marks import expect_failure
from tests.stake.bootstrap.test_neck import mirrored, spur_net
from tests.stake.gnss.test_hints import with_a_small_offset
from tests.stake.gnss.test_poor_receivers import POOR, TOLD
from tests.stake.gnss.test_unexcluded import thin, with_four_wrong
from tests.stake.net import grid
from tests.stake.plots import Plot
from tests.stake.publish.test_bent_traverses import bent_traverse
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_a_small_shared_offset_is_seen_before_the_first_map_opens(tmp_path, request):
    scores = with_a_small_offset(tmp_path, seed=6).scores
    assert scores.covered[20:].all()
    expect_failure(request, "the first baselines are too rough to hint at it")
    assert scores.covered.mean(axis=1).min() >= 0.9


def test_an_offset_that_all_receivers_but_one_have_from_the_start_misleads_nobody(tmp_path, request):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[1:]), offset_m=[40, 0])
    scores = judged(plot.scenario(tmp_path, 30, fault=[fault]), tmp_path / "run").scores
    expect_failure(request, "the sound receiver is outvoted, so that one wrong receiver closes no ground")
    assert not scores.misleading.any()


def test_regions_hold_from_the_first_fixes_of_receivers_that_all_scatter(tmp_path, request):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, receivers=6, seed=108)
    scores = judged(plot.scenario(tmp_path, 20, gps=POOR, datasheet=TOLD), tmp_path / "run").scores
    assert not scores.misleading.any()
    expect_failure(request, "first fixes can agree by chance, and a second has yet to show their scatter")
    assert scores.covered.mean(axis=1).min() >= 0.9


def test_regions_hold_the_error_of_one_receiver_of_four_that_a_bend_of_the_links_hides(request):
    net = bent_traverse(("0,0", "0,2", "7,0", "15,1"), 4.5)
    stake = net.stakes["15,1"]
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(y=f.y - 8) for f in fixes])
    net.run(60)
    expect_failure(request, "the error fits the links, so no test shows it")
    assert np.mean([net.covered(name) for name in net.places]) >= 0.9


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
    scores = with_four_wrong(tmp_path, thin(22), 30)
    expect_failure(
        request, "some stakes' baselines are too sharp to wait for the mesh, and too vague to show the offset"
    )
    assert not scores.misleading.any()


def test_wrong_receivers_mislead_nobody_before_the_sound_ones_are_switched_on(tmp_path, request):
    plot = Plot(8, 4, lambda z: 0.5 + 0 * z, receivers=11)
    west = plot.places.real < 0
    faults = [
        plot.fault("gps_error", 0, None, plot.select(west & plot.gps), offset_m=[0, 40]),
        plot.fault("crash", 0, 60, plot.select(~west)),
    ]
    scores = judged(plot.scenario(tmp_path, 100, fault=faults), tmp_path / "run").scores
    assert not scores.misleading[-1].any()
    expect_failure(request, "stakes are not told how many receivers to wait for")
    assert not scores.misleading.any()


def test_a_spur_keeps_its_true_side_though_its_only_beacon_lies(request):
    net, _ = spur_net()
    stake, lie = net.stakes["spur 3,2"], mirrored(net.places["spur 3,2"])
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(x=lie.real, y=lie.imag) for f in fixes])
    net.gps.add("spur 3,2")
    assert all(map(net.run(30).covered, grid()))
    expect_failure(request, "one beacon is enough to drop the other lobe")
    assert all(map(net.covered, net.places.keys() - {"spur 3,2"}))
