"""The keys that make the emulated world as unkind as ice: altitudes that change, and radios that are not alike."""

import json
from collections import Counter

import numpy as np
import pytest

from icestake.errors import UserError
from icestake.record.network import read_network
from icestake.world.emulator import Emulator
from icestake.world.instruments import stake_configs
from icestake.world.placement import place
from icestake.world.run_folder import RUN_FILE, load_run_scenario, load_to_rejoin, start_run
from icestake.world.scenario import load_scenario
from icestake.world.schedule import SLOTS
from icestake.world.tables import read_stakes, write_stakes
from icestake.world.transmissions import Transmissions
from tests.world.support import drive, fault, field, make, pairs, partner, write

SINKING = [{"z": 100, "vz_m_per_day": 0}, {"x": 30, "z": 100, "vz_m_per_day": -8640, "planted_s": 60}]  # 0.1 m/s


def test_ranges_follow_the_altitudes_and_a_surge_hastens_them(tmp_path):
    scenario = make(tmp_path, SINKING, duration_s=420, fault=[fault("surge", 120, 1000, factor=2)])
    wakes = [wake for wake in drive(scenario, ask=partner) if wake.t_s > 120]
    assert len(wakes) == 10
    for wake in wakes:
        assert wake.ranges_m == pytest.approx([np.hypot(30, 12 + 0.2 * (wake.t_s - 120))])


@pytest.mark.parametrize(("altimeter", "level_m"), [("fixed", np.sqrt(30**2 + 40**2 - 6**2)), ("live", 30)])
def test_an_altimeter_tells_z_as_planted_or_at_each_wake(tmp_path, altimeter, level_m):
    scenario, rows = make(tmp_path, SINKING, terrain={"altimeter": altimeter}), np.arange(2)
    assert [config.altitude_m for config in stake_configs(scenario, rows)] == pytest.approx([100, 94])
    told = [each.altitude_m for each in Emulator(scenario).gauges(rows, np.array([400.0, 400.0])).values()]
    assert told == pytest.approx([100, 60] if altimeter == "live" else [])
    assert read_network(scenario, 400.0).range_m == pytest.approx([level_m])


@pytest.mark.parametrize(
    ("stakes", "terrain", "told_deg"),
    [([{}, {"x": 9}], {}, 0), ([{}, {"z": 1}], {}, 30), (SINKING, {}, 30), (SINKING, {"max_slope_deg": 5}, 5)],
)
def test_only_a_level_plane_has_no_slopes_unless_the_data_sheet_bounds_them(tmp_path, stakes, terrain, told_deg):
    assert make(tmp_path, stakes, terrain=terrain).sheet.terrain.max_slope_deg == told_deg


def test_a_table_keeps_its_climbs(tmp_path):
    write_stakes(tmp_path / "copy.csv", make(tmp_path, SINKING).stakes)
    assert read_stakes(tmp_path / "copy.csv").vz_m_per_day.tolist() == [0, -8640]


def test_a_column_that_is_nearly_vz_is_refused_but_a_run_that_was_made_with_it_opens(tmp_path):
    path = write(tmp_path, [{"vz (m/d)": 1}])
    with pytest.raises(UserError, match="name it vz_m_per_day"):
        load_scenario(path)
    assert load_scenario(path, as_run=True).stakes.vz_m_per_day is None


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"terrain": {"altimeter": "baro"}}, "'fixed' or 'live'"),
        ({"terrain": {"max_slope_deg": 90}}, "terrain.max_slope_deg"),
        ({"terrain": {"max_speed_m_per_day": 3}}, "vz_m_per_day of -8640"),
        ({"ranging": {"answer_bytes": 17}}, "a part of exchange_bytes"),
        ({"ranging": {"range_m": 0}}, "ranging.range_m"),
        ({"radio": {"one_way_share": 2}}, "radio.one_way_share"),
        ({"survey": "a|b"}, "survey"),
        ({"datasheet": {"ranging": {"answer_bytes": 17}}}, "datasheet.ranging: answer_bytes"),
        ({"datasheet": {"radio": {"max_frame_bytes": 300}}}, "longer frames"),
        ({"datasheet": {"radio": {"max_frame_bytes": 20}}}, "datasheet.radio: max_frame_bytes"),
    ],
)
def test_a_wrong_key_is_refused_with_its_cause(tmp_path, keys, cause):
    with pytest.raises(UserError, match=cause):
        make(tmp_path, SINKING, **keys)


def test_stakes_can_be_told_of_another_radio(tmp_path):
    scenario = make(tmp_path, [{}], radio={"range_m": 150}, datasheet={"radio": {"range_m": 90}})
    assert (scenario.hardware.radio.range_m, scenario.sheet.radio.range_m) == (150, 90)


def hears_and_ranges(scenario, after_s=0):
    """For each stake, whether it ever heard its partner, and whether it ever ranged it."""
    did = np.zeros((len(scenario.stakes), 2), bool)
    for wake in drive(scenario, ask=partner):
        did[wake.row] |= np.array([bool(wake.frames), wake.ranges_m != [None]]) & (wake.t_s > after_s)
    return did.T


@pytest.mark.parametrize(("distance_m", "is_ranged"), [(59, True), (61, False)])
def test_ranging_can_end_before_frames_do(tmp_path, distance_m, is_ranged):
    scenario = make(tmp_path, pairs(1, distance_m), duration_s=180, ranging={"range_m": 60})
    assert hears_and_ranges(scenario).tolist() == [[True, True], [is_ranged] * 2]
    assert len(read_network(scenario).links) == is_ranged


def test_a_one_way_link_carries_frames_one_way_and_no_ranges(tmp_path):
    scenario = make(tmp_path, pairs(1000, 50), duration_s=180, radio={"one_way_share": 0.3})
    hears, ranges = (each.reshape(-1, 2) for each in hears_and_ranges(scenario))
    assert hears.any(axis=1).all() and (ranges == hears.all(axis=1, keepdims=True)).all()
    assert (~hears).mean(axis=0) == pytest.approx([0.15, 0.15], abs=0.04)
    assert len(read_network(scenario).links) == ranges[:, 0].sum()


def test_a_deaf_stake_is_heard_but_neither_hears_nor_answers(tmp_path):
    scenario = make(tmp_path, pairs(1, 50), duration_s=300, fault=[fault("deaf", 0, 300, 1)])
    assert hears_and_ranges(scenario).tolist() == [[True, False], [False, False]]


def traffic_of(scenario, allowed, shares):
    """Every stake ranges the first in every round. Returns the traffic, the ranges, and the first's last count."""
    owners, traffic, ranged, mail, total = place(scenario, shares), [], [], [[] for _ in range(shares)], 0
    emulators = [Emulator(scenario, owners, share) for share in range(shares)]
    for step in range((scenario.rounds + 2) * SLOTS):
        arrived, mail = mail, [[] for _ in emulators]
        for share, emulator in enumerate(emulators):
            emulator.hear(Transmissions.from_bytes(arrived[share]))
            rows, t_s = emulator.wake(step)[:2]
            total = emulator.gauges(rows, t_s).get(0, (None, total))[1]
            asked = [[int(scenario.addresses[0])] * (step < scenario.rounds * SLOTS) for _ in rows]
            ranged += [each for results in emulator.measure(rows, t_s, asked) for each in results if each]
            emulator.allow(rows, [allowed] * len(rows))
            logged, sent = emulator.send(rows, t_s, [[]] * len(rows))
            traffic += zip(*(column.tolist() for column in logged), strict=True)
            for peer, part in {share: sent, **emulator.route(sent)}.items():
                mail[peer].append(part.to_bytes())
    return sorted(traffic), len(ranged), total


@pytest.mark.parametrize("allowed", [0, 3, 100])
def test_the_far_end_pays_for_its_answers_and_stops_soon_after_its_limit(tmp_path, allowed):
    crowd = [{"x": each["x"] / 8, "y": each["y"] / 8} for each in field(41)]
    scenario = make(tmp_path, crowd, duration_s=600, ranging={"answer_bytes": 6})
    traffic, ranged, total = traffic_of(scenario, allowed, 1)
    sizes = Counter((row == 0, size) for _, row, size in traffic)
    assert sizes[False, 10] == 400 and sizes[True, 6] == ranged == total and not sizes[False, 6]
    assert {0: ranged == 0, 3: 27 <= ranged < 200, 100: ranged > 360}[allowed]
    assert traffic_of(scenario, allowed, 3) == (traffic, ranged, total)


def test_altimeters_are_live_by_default_but_a_run_of_an_earlier_release_keeps_its_fixed_ones(tmp_path):
    scenario, run = make(tmp_path, SINKING), tmp_path / "run"
    start_run(scenario, run, {})
    assert scenario.sheet.terrain.altimeter == load_run_scenario(run).sheet.terrain.altimeter == "live"
    (run / RUN_FILE).write_text(json.dumps({"version": 1, "scenario": scenario.name, "digest": scenario.digest}))
    for begun in load_run_scenario(run), load_to_rejoin(scenario.name, None, run):
        assert (begun.sheet.terrain.altimeter, begun.digest) == ("fixed", scenario.digest)
