import numpy as np
import pytest

from icestake.world.builtin import NAMES
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.builtin.sites import neighbour_counts
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize("name", NAMES)
def test_every_built_in_loads_under_another_seed(name):
    scenario = load_scenario(name, seed=9)
    assert scenario.seed == 9
    assert len(scenario.stakes) == 20_000 or (len(scenario.stakes) <= 600 and name.endswith(("demo", "-small")))
    for selected in scenario.faults:  # leave room for recovery to be judged
        assert selected.fault.start_s >= 10 * scenario.round_s
        assert selected.fault.end_s + 60 * scenario.round_s <= scenario.duration_s


def test_frostmark_is_the_survey():
    scenario = load_scenario("frostmark")
    stakes, (storm,) = scenario.stakes, scenario.faults
    assert (stakes.gps.sum(), scenario.rounds) == (60, 480)
    assert (storm.fault.kind, storm.fault.start_s / 60, storm.fault.end_s / 60) == ("silence", 120, 360)
    speed = np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day)
    assert len(storm.stakes) == 4000 and speed[storm.stakes].min() >= np.delete(speed, storm.stakes).max()
    assert [stakes.in_group(f"cluster{number}").sum() for number in range(1, 6)] == [300] * 5
    assert (stakes.in_group("ridge").sum(), (stakes.in_group("ridge") & stakes.gps).sum()) == (300, 2)


def test_clusters_are_crowded_and_far_from_gps():
    stakes = BUILT_IN["clusters"](3).stakes
    assert 240 <= neighbour_counts(stakes.xy, stakes.xy, 90).max() <= 250
    centre = stakes.xy[stakes.in_group("cluster1")].mean(axis=0)
    assert np.hypot(*(stakes.xy[stakes.gps] - centre).T).min() > 450


def test_the_partition_has_no_gps_inside_and_the_split_has_some_on_each_side():
    stakes = BUILT_IN["storm-partition"](2).stakes
    assert stakes.in_group("storm").sum() == 4000 and not stakes.gps[stakes.in_group("storm")].any()
    stakes = BUILT_IN["storm-split"](2).stakes
    assert stakes.in_group("storm").sum() == 10_000 and 20 < stakes.gps[stakes.in_group("storm")].sum() < 40
