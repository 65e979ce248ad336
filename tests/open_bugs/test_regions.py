"""Open bugs that put stakes outside their regions, or leave a move unnamed."""

from tests.open_bugs.marks import expect_failure
from tests.stake.bootstrap.test_neck import mirrored, spur_net
from tests.stake.net import Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_known_misses import block
from tests.stake.surveys.test_stake_in_the_sim import judged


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


def test_a_spur_keeps_its_true_side_though_its_only_beacon_lies(request):
    net, _ = spur_net()
    stake, lie = net.stakes["spur 3,2"], mirrored(net.places["spur 3,2"])
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(x=lie.real, y=lie.imag) for f in fixes])
    net.gps.add("spur 3,2")
    assert all(map(net.run(30).covered, grid()))
    expect_failure(request, "one beacon is enough to drop the other lobe")
    assert all(map(net.covered, net.places.keys() - {"spur 3,2"}))


def test_regions_hold_in_a_district_whose_few_links_are_all_blocked(request):
    district = {f"far {name}": place + 210 for name, place in grid().items()}
    net = block(Net(grid() | district), set(grid()), set(district), 6.0).run(60)
    assert all(map(net.covered, grid()))
    expect_failure(request, "no spare link exposes the error, and regions do not allow for it")
    assert all(map(net.covered, district))
