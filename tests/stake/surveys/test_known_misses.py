"""Surveys whose regions are known to miss. Each rests on its draw, so none of the marks is strict."""

import os
from pathlib import Path

import pytest

from icestake.world.scenario import load_scenario
from tests.stake.bootstrap.test_neck import AXIS_Y, mirrored, spur_net
from tests.stake.net import Net, grid
from tests.stake.surveys.test_stake_in_the_sim import judged

CASES = Path(__file__).parents[2] / "cases"
LONG = pytest.mark.skipif("ICESTAKE_LONG_TESTS" not in os.environ, reason="takes half an hour: set ICESTAKE_LONG_TESTS")


def missed(case: str, reason: str, *marks: pytest.MarkDecorator):
    return pytest.param(case, marks=[pytest.mark.xfail(reason=reason, raises=AssertionError, strict=False), *marks])


@pytest.mark.parametrize(
    "case",
    [
        "unchecked-receiver",
        "wide-strip",
        "group-back-in-its-old-place",
        missed("traverses-five-days", "about 1 draw in 150 bends a traverse just out of its regions", LONG),
    ],
)
def test_the_regions_are_honest(tmp_path, case):
    report = judged(load_scenario(CASES / case / "scenario.toml"), tmp_path)
    assert report.to_json()["promises"]["honest"]["holds"], report.text()


FOLDED = pytest.mark.xfail(raises=AssertionError, reason="patches that old ranges have folded can outlast round 30")


@pytest.mark.parametrize("seed", [23, 202, 226, 228, pytest.param(205, marks=FOLDED)])
def test_regions_hold_long_after_a_pair_was_replanted(tmp_path, seed):
    report = judged(load_scenario(CASES / "replanted-pair" / "scenario.toml", seed), tmp_path)
    assert report.scores.covered[30:].mean(axis=1).min() >= 0.9


@pytest.mark.xfail(raises=AssertionError, reason="on few bytes a round, news from before the cut is still arriving")
def test_regions_grow_from_30_rounds_into_a_partition_with_short_rounds(tmp_path):
    report = judged(load_scenario(CASES / "short-rounds-partition" / "scenario.toml"), tmp_path)
    assert report.promises["widening"].holds, report.text()


def block(net: Net, these: set[str], those: set[str], extra_m: float) -> Net:
    """Makes every path between the two sets that much longer."""
    clear = net._range_m
    net._range_m = lambda a, b: (m := clear(a, b)) and m + extra_m * bool({a, b} & these and {a, b} & those)
    return net


@pytest.mark.xfail(raises=AssertionError, reason="blocked paths on all the few links to a district pass for a gap")
def test_a_district_that_hangs_on_six_blocked_links_stays_in_its_regions():
    district = {f"far {name}": place + 210 for name, place in grid().items()}
    net = block(Net(grid() | district), set(grid()), set(district), 6.0).run(30)
    assert all(map(net.covered, district))


@pytest.mark.xfail(raises=AssertionError, reason="blocked paths on one side of a neck pass for a turn")
def test_a_spur_does_not_turn_out_of_its_lobes():
    net, far = spur_net()
    side = {name for name, place in net.places.items() if name.startswith("spur") and place.imag > AXIS_Y}
    block(net, side, {name for name in net.places if name.startswith("neck")}, 8.0).run(30)
    assert all(map(net.covered, far))


@pytest.mark.xfail(raises=AssertionError, reason="a spur's only beacon fits all ranges at its mirror image too")
def test_a_forged_beacon_does_not_choose_a_spurs_side():
    net, far = spur_net()
    stake, lie = net.stakes["spur 3,2"], mirrored(net.places["spur 3,2"])
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(x=lie.real, y=lie.imag) for f in fixes])
    net.gps.add("spur 3,2")
    assert all(map(net.run(30).covered, set(far) - {"spur 3,2"}))
