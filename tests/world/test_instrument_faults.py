import numpy as np
import pytest

from icestake.errors import UserError
from icestake.world import lifecycle
from tests.world.support import drive, fault, field, make, origin, pairs, partner

FLOWING = [{"gps": 1, "vx_m_per_day": 86400 / 100}]  # x is a hundredth of the time


def endless(kind, start_s, *rows, **keys):
    return {key: value for key, value in fault(kind, start_s, 0, *rows, **keys).items() if key != "duration_s"}


def fixes(folder, *faults, duration_s=3660):
    scenario = make(folder, FLOWING, duration_s=duration_s, fault=list(faults))
    return np.array([fix[:3] for wake in drive(scenario) for fix in wake.fixes])


def test_fixes_are_offset_and_misdated_only_during_the_fault(tmp_path):
    t_s, x, y = fixes(tmp_path, fault("gps_error", 600, 1200, offset_m=[100, -7], time_error_s=-5)).T
    assert t_s.tolist() == [0, 595, 1195, 1800, 2400, 3000, 3600]
    assert x == pytest.approx([0, 106, 112, 18, 24, 30, 36])
    assert y.tolist() == [0, -7, -7, 0, 0, 0, 0]


def test_a_frozen_receiver_repeats_its_last_sound_fix_with_new_stamps(tmp_path):
    t_s, x, _ = fixes(tmp_path, fault("gps_outage", 1100, 200), fault("gps_error", 1500, 1600, frozen=True)).T
    assert t_s.tolist() == [0, 600, 1800, 2400, 3000, 3600]
    assert x == pytest.approx([0, 6, 6, 6, 6, 36])


def test_a_share_of_fixes_is_spoiled(tmp_path):
    _, _, y = fixes(tmp_path, endless("gps_error", 0, offset_m=[0, 50], share_of_fixes=0.2), duration_s=120_000).T
    assert set(y) == {0, 50}
    assert 0.12 < np.mean(y == 50) < 0.28


def test_a_ranging_outage_stops_ranges_both_ways_and_passes_frames(tmp_path):
    wakes = drive(make(tmp_path, pairs(2, 50), duration_s=600, fault=[endless("ranging_outage", 300, 0)]), ask=partner)
    for wake in wakes:
        assert wake.ranges_m == [None if wake.row < 2 and wake.t_s >= 300 else 50]
    assert all(wake.frames for wake in wakes if wake.t_s > 120)


def test_each_faulty_end_lengthens_a_range(tmp_path):
    scenario = make(tmp_path, pairs(3, 50), duration_s=600, fault=[fault("range_error", 0, 300, 0, 2, 3, extra_m=8)])
    for wake in drive(scenario, ask=partner):
        assert wake.ranges_m == [[58, 66, 50][wake.row // 2] if wake.t_s < 300 else 50]


def test_a_move_shifts_the_truth_for_good_and_restarts_only_if_it_takes_time(tmp_path):
    moves = [fault("move", 100, 50, 0, by_m=[20, 0]), fault("move", 200, 0, by_m=[0, 5])]
    scenario = make(tmp_path, FLOWING * 2, fault=moves)
    assert scenario.ice.positions(99.0) == pytest.approx(np.array([[0.99, 0], [0.99, 0]]))
    assert scenario.ice.positions(100.0) == pytest.approx(np.array([[21, 0], [1, 0]]))
    assert scenario.ice.positions(900.0) == pytest.approx(np.array([[29, 5], [9, 5]]))
    events = [event[:3] for event in lifecycle.events(scenario, np.arange(2))]
    assert events == [(0, "boot", 0), (0, "boot", 1), (100, "kill", 0), (150, "boot", 0)]


@pytest.mark.parametrize("shares", [1, 2])
def test_a_moved_stake_hears_its_new_neighbours_at_once(tmp_path, shares):
    scenario = make(tmp_path, pairs(2, 50), duration_s=900, fault=[fault("move", 301, 0, 0, by_m=[1010, 0])])
    heard = [(wake.row, *origin(frame)) for wake in drive(scenario, shares=shares) for frame in wake.frames]
    assert {(row, t_s >= 301) for row, sender, t_s in heard if sender == 0} == {(1, False), (2, True), (3, True)}
    assert min(t_s for row, sender, t_s in heard if (row, sender) == (0, 2)) < 301 + 70


def test_clocks_step_and_restart_for_the_length_of_the_fault(tmp_path):
    faults = [fault("clock", 120, 240, 0, step_s=-86400), endless("clock", 240, 1, reset=True)]
    for wake in drive(make(tmp_path, pairs(1, 50), duration_s=600, fault=faults)):
        off_s = [-86400 * (120 <= wake.t_s < 360), -240 * (wake.t_s >= 240)][wake.row]
        assert wake.now_s == pytest.approx(wake.t_s + off_s)


def test_a_crash_without_an_end_is_for_good(tmp_path):
    wakes = drive(make(tmp_path, pairs(1, 50), duration_s=600, fault=[endless("crash", 120, 0)]))
    assert [sum(wake.row == row for wake in wakes) for row in (0, 1)] == [2, 10]


def test_the_new_faults_do_not_depend_on_the_sharing(tmp_path):
    kinds = [("move", {"by_m": [150, -80]}), ("clock", {"reset": True}), ("range_error", {"extra_m": 3})]
    kinds += [("ranging_outage", {}), ("gps_error", {"frozen": True, "share_of_fixes": 0.5})]
    some = {"select": {"all": True, "share": 0.3}}
    faults = [fault(kind, 100 + 70 * n, 200, **keys) | some for n, (kind, keys) in enumerate(kinds)]
    scenario = make(tmp_path, field(80), duration_s=720, gps={"interval_s": 30}, fault=faults)
    assert drive(scenario, ask=partner) == drive(scenario, ask=partner, shares=5)


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        (fault("gps_error", 0, 1), "needs the key 'offset_m' or 'frozen' or 'time_error_s'"),
        (fault("clock", 0, 1, by_m=[1, 1]), "'by_m' belongs to a move fault"),
        (fault("move", 0, 1, by_m=[1]), "by_m"),
    ],
)
def test_a_fault_with_the_wrong_keys_is_refused(tmp_path, table, cause):
    with pytest.raises(UserError, match=cause):
        make(tmp_path, FLOWING, fault=[table])
