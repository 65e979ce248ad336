import numpy as np
import pytest

from icestake.world.builtin import NAMES
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.builtin.sites import neighbour_counts
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize("name", [name for name in NAMES if not name.startswith("season")])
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


@pytest.mark.parametrize(
    ("name", "count", "days", "gateways"), [("season", 20_000, 120, 10), ("season-small", 1000, 30, 2)]
)
def test_a_season_has_its_deaths_storms_gateways_and_collections(name, count, days, gateways):
    scenario = load_scenario(name, 9)
    struck = {kind: [rows for each, rows in scenario.faults if each.kind == kind] for kind in ("crash", "silence")}
    assert len(np.unique(np.concatenate(struck["crash"]))) == count // 10 and len(struck["crash"]) == days
    assert [len(rows) for rows in struck["silence"]] == [count // 5] * (days // 7)
    assert (scenario.rounds, len(scenario.visits), len(scenario.handhelds)) == (1440 * days, days // 30, 1)
    stakes = scenario.stakes
    assert (len(stakes), stakes.gateway.sum()) == (count, gateways) and np.median(stakes.vz_m_per_day) < 0
    assert (
        np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day).max() <= 2 < 86400 * scenario.ice.top_speed_m_per_s().max()
    )
