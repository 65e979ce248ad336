"""Surveys whose regions once missed."""

import os
from pathlib import Path

import pytest

from icestake.field.fitness import refuse_to_run
from icestake.world.scenario import load_scenario
from tests.stake.bootstrap.test_neck import AXIS_Y, mirrored, spur_net
from tests.stake.net import Net, grid, holds
from tests.stake.surveys.test_stake_in_the_sim import judged

CASES = Path(__file__).parents[2] / "cases"
LONG = pytest.mark.skipif("ICESTAKE_LONG_TESTS" not in os.environ, reason="takes half an hour: set ICESTAKE_LONG_TESTS")


@LONG
def test_regions_on_narrow_lines_hold_for_five_days(tmp_path):
    report = judged(load_scenario(CASES / "traverses-five-days" / "scenario.toml"), tmp_path)
    assert report.to_json()["promises"]["honest"]["holds"], report.text()


@pytest.mark.parametrize("seed", range(1, 13))
def test_regions_grow_from_30_rounds_into_a_partition_on_the_scarcest_radio_that_a_run_accepts(tmp_path, seed):
    scenario = load_scenario(CASES / "scarce-partition" / "scenario.toml", seed)
    refuse_to_run(scenario)
    report = judged(scenario, tmp_path)
    assert report.promises["widening"].holds, report.text()


def block(net: Net, these: set[str], those: set[str], extra_m: float) -> Net:
    """Makes every path between the two sets that much longer."""
    clear = net._range_m
    net._range_m = lambda a, b: (m := clear(a, b)) and m + extra_m * bool({a, b} & these and {a, b} & those)
    return net


def test_a_district_whose_few_links_are_all_blocked_is_off_by_no_more_than_they_add():
    """Its ranges are those of a district that stands further off."""
    district, extra_m = {f"far {name}": place + 210 for name, place in grid().items()}, 6.0
    net = block(Net(grid() | district), set(grid()), set(district), extra_m).run(30)
    assert all(map(net.is_open, grid()))
    for name in district:
        lobes = [each._replace(a=each.a + extra_m, b=each.b + extra_m) for each in net.estimate(name).region]
        assert any(holds(each, net.truth(name)) for each in lobes)


@pytest.mark.parametrize(
    ("extra_m", "neck", "seed"), [(6.0, 5, 0), (8.0, 5, 0), (10.0, 5, 0), (13.0, 10, 23), (10.0, 7, 24)]
)
def test_a_spur_does_not_turn_out_of_its_lobes(extra_m, neck, seed):
    net, far = spur_net(neck, seed=seed)
    side = {name for name, place in net.places.items() if name.startswith("spur") and place.imag > AXIS_Y}
    block(net, side, {name for name in net.places if name.startswith("neck")}, extra_m).run(30)
    assert all(map(net.covered, far))


def spur_behind_a_blocked_side(extra_m: float, neck: int, seed: int) -> tuple[Net, list[str]]:
    """One obstacle stands between the neck and half of the glacier."""
    net, far = spur_net(neck, seed=seed)
    side = {name for name, place in grid().items() if place.imag > AXIS_Y}
    return block(net, side, {name for name in net.places if name.startswith("neck")}, extra_m).run(30), far


@pytest.mark.parametrize(("extra_m", "neck", "seed"), [(9.0, 5, 126), (17.0, 6, 134), (18.0, 6, 709)])
def test_an_obstacle_on_the_glaciers_side_leaves_the_neck_and_the_spur_in_their_regions(extra_m, neck, seed):
    net, _ = spur_behind_a_blocked_side(extra_m, neck, seed)
    assert all(map(net.covered, net.places))
    assert net.is_open("0,1")


@pytest.mark.parametrize(("extra_m", "neck", "seed"), [(4.0, 7, 306), (3.5, 4, 400)])
def test_a_spurs_lobes_hold_the_turn_by_an_obstacle_that_leaves_no_sign(extra_m, neck, seed):
    net, far = spur_behind_a_blocked_side(extra_m, neck, seed)
    assert all(map(net.covered, far))


@pytest.mark.parametrize(("extra_m", "neck", "seed"), [*((4.5, 5, seed) for seed in range(1, 7)), (4.0, 7, 847)])
def test_an_obstacle_that_leaves_no_sign_leaves_the_stakes_of_the_neck_in_their_regions(extra_m, neck, seed):
    net, _ = spur_behind_a_blocked_side(extra_m, neck, seed)
    assert all(map(net.covered, net.places))


def test_the_allowance_for_such_an_obstacle_closes_no_stake_beside_the_neck():
    net, _ = spur_net()
    assert all(map(net.run(30).is_open, grid()))


def test_a_spurs_only_beacon_cannot_turn_the_glacier_by_lying_about_its_side():
    """The lie is what it would say if the spur did lie on that side, so the spur itself believes it."""
    net, _ = spur_net()
    stake, lie = net.stakes["spur 3,2"], mirrored(net.places["spur 3,2"])
    listen = stake.listen
    stake.listen = lambda t_s, frames, fixes: listen(t_s, frames, [f._replace(x=lie.real, y=lie.imag) for f in fixes])
    net.gps.add("spur 3,2")
    other, _ = spur_net(side=-1)
    links = [(a, b) for a in net.places for b in net.places if net.linked(a, b) or other.linked(a, b)]
    lengths_m = [[abs(each.places[a] - each.places[b]) for a, b in links] for each in (net, other)]
    assert lengths_m[0] == pytest.approx(lengths_m[1]) and lie == other.places["spur 3,2"]
    assert all(map(net.run(30).covered, grid()))
