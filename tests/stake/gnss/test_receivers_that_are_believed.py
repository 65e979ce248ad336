"""No receiver is believed for want of evidence."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.charge import Charge
from icestake.world import builtin
from icestake.world.scenario import load_scenario
from tests.stake.plots import Plot

ALL = {"all": True}


def survey(columns=5, rows=4, seed=1):
    return Plot(columns, rows, lambda z: 0.5 + 0 * z, receivers=6, seed=seed)


def judged(plot, folder, rounds, faults, **settings):
    run_sim(plot.scenario(folder, rounds, fault=faults, **settings), folder / "run", 1)
    return check_runs(folder / "run", central=False)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_wrong_receiver_stays_out_after_its_disk_is_lost_in_a_partition(tmp_path, disk):
    plot = survey()
    corner = plot.select(abs(plot.places - plot.places[0]) < 80)
    faults = [
        plot.fault("gps_error", 35, None, plot.select([0]), offset_m=[25, 10]),
        plot.fault("partition", 55, None, corner),
        plot.fault("crash", 58, 1, corner, disk=disk),
    ]
    assert not judged(plot, tmp_path, 95, faults).scores.misleading[58:].any()


def test_one_other_receiver_in_the_partition_does_not_acquit_it(tmp_path):
    """Its error lies across the line between the two. A further restart, with the disks kept, changes nothing."""
    plot = survey()
    inside = abs(plot.places - plot.places[0]) < 80
    plot.gps[5], corner = True, plot.select(inside)
    assert plot.gps[inside].sum() == 2
    faults = [
        plot.fault("gps_error", 35, None, plot.select([0]), offset_m=[-14, 20]),
        plot.fault("partition", 55, 80, corner),
        plot.fault("crash", 58, 1, corner, disk="empty"),
        plot.fault("crash", 100, 1, corner),
    ]
    scores = judged(plot, tmp_path, 175, faults).scores
    assert not scores.misleading[58:].any() and scores.covered[58:].mean(axis=1).min() >= 0.9
    assert scores.usable[-1].mean() >= 0.8


def test_a_wrong_receiver_is_not_believed_by_its_stake_when_that_is_wiped_and_alone(tmp_path):
    plot = survey(3, 3)
    own = plot.select([0])
    faults = [
        plot.fault("gps_error", 15, None, own, offset_m=[25, 10]),
        plot.fault("partition", 25, None, own),
        plot.fault("crash", 28, 1, own, disk="empty"),
    ]
    assert not judged(plot, tmp_path, 55, faults).scores.misleading.any()


def test_four_of_six_that_share_an_offset_mislead_nobody(tmp_path):
    plot = survey()
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:4]), offset_m=[15, 5])
    assert not judged(plot, tmp_path, 40, [fault]).scores.misleading.any()


def test_eight_of_twelve_that_share_an_offset_mislead_nobody_in_the_first_rounds(tmp_path):
    plot = Plot(14, 8, lambda z: 0.5 + 0 * z, receivers=12)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:8]), offset_m=[15, 5])
    assert not judged(plot, tmp_path, 15, [fault]).scores.misleading.any()


def test_regions_hold_both_halves_of_the_receivers_that_are_300_m_apart(tmp_path):
    plot = survey(6, 5, seed=21)
    fault = plot.fault("gps_error", 0, None, {"ids": ["s0", "s29", "s12"]}, offset_m=[169.46, -247.56])
    assert judged(plot, tmp_path, 40, [fault]).scores.covered[30:].mean(axis=1).min() >= 0.9


def test_a_wrong_first_fix_waits_for_witnesses_that_are_slow(tmp_path):
    plot = survey()
    faults = [
        plot.fault("gps_error", 0, None, plot.select([0]), offset_m=[25, 10]),
        plot.fault("ranging_outage", 0, None, ALL),
    ]
    assert not judged(plot, tmp_path, 40, faults).scores.misleading.any()


def test_the_map_is_back_within_50_rounds_of_a_restart_between_hourly_fixes(tmp_path):
    plot = survey()
    report = judged(plot, tmp_path, 125, [plot.fault("crash", 62, 2, ALL)], gps={"interval_s": 3600})
    assert report.scores.usable[114:].mean(axis=1).min() >= 0.8


@pytest.mark.parametrize("restarts", [[], [124]], ids=["once", "again before the second fix"])
def test_receivers_that_freeze_while_their_stakes_are_off_mislead_nobody(tmp_path, restarts):
    plot = Plot(4, 4, lambda z: 2.7 + 0 * z, round_s=3600)
    faults = [plot.fault("gps_error", 20, None, ALL, frozen=True), plot.fault("crash", 20, 100, ALL)]
    faults += [plot.fault("crash", first, 1, ALL) for first in restarts]
    assert judged(plot, tmp_path, 145, faults, gps={"interval_s": 43_200}).scores.covered[120:].mean() >= 0.9


def test_the_ground_stays_open_when_one_of_three_is_left_out(tmp_path):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=3)
    fault = plot.fault("gps_error", 20, None, plot.select([0]), offset_m=[-6, 15])
    assert judged(plot, tmp_path, 60, [fault]).scores.usable[-1].mean() >= 0.7


def test_a_named_receiver_stays_out_in_a_partition_if_its_disk_has_only_the_alarm(tmp_path, monkeypatch):
    monkeypatch.setattr(Charge, "pack", lambda _: b"")
    plot = survey()
    corner = plot.select(abs(plot.places - plot.places[0]) < 80)
    faults = [
        plot.fault("gps_error", 35, None, plot.select([0]), offset_m=[25, 10]),
        plot.fault("partition", 55, None, corner),
        plot.fault("crash", 58, 1, corner),
    ]
    assert not judged(plot, tmp_path, 95, faults).scores.misleading[58:].any()


def test_two_that_jumped_side_by_side_stay_out_when_the_ice_has_left_their_old_tracks_behind(tmp_path):
    """At the end of a strip their error passes for a bend, so only the jump shows it."""
    plot = Plot(10, 4, lambda z: 0.5 + 0 * z, round_s=14_400, receivers=8, seed=107)
    jump = plot.fault("gps_error", 10, None, plot.select(np.flatnonzero(plot.gps)[:3]), offset_m=[2.8, -16.0])
    scores = judged(plot, tmp_path, 85, [jump, plot.fault("crash", 60, 1, ALL)]).scores
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any() and scores.usable[-1].mean() > 0.3


@pytest.mark.parametrize("apart_m", [0, 5000], ids=["small survey", "large survey"])
def test_a_far_receiver_that_is_wrong_across_a_strip_is_not_used_before_it_is_checked(tmp_path, apart_m):
    plot = Plot(21, 4, lambda z: 0.5 + 0 * z, receivers=5, seed=101, among=lambda z: z.real < z.real.min() + 220)
    plot.gps[80] = True
    plot.places[[1, 2, 5, 6]] -= apart_m
    scores = judged(plot, tmp_path, 25, [plot.fault("gps_error", 0, None, plot.select([80]), offset_m=[0, -28])]).scores
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any()


def test_a_receiver_that_alone_sets_the_turn_places_no_stake_wrongly(tmp_path):
    plot = Plot(12, 5, lambda z: 0.5 + 0 * z, receivers=1)
    plot.gps[[1, 57]] = True
    scores = judged(plot, tmp_path, 35, [plot.fault("gps_error", 0, None, plot.select([57]), offset_m=[-3, 18])]).scores
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any()


def test_the_mesh_opens_the_ground_between_three_receivers_that_baselines_cannot_clear(tmp_path):
    made = builtin.survey(builtin.Layout(130, 3, 2), 90)
    run_sim(load_scenario(made.write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds and report.scores.usable[-1].mean() >= 0.5


@pytest.mark.parametrize(
    ("gps", "seed", "stake", "by_m"), [(4, 110, "S119", [-1.0, 7.6]), (3, 405, "S004", [-3.0, 4.2])]
)
def test_regions_hold_an_error_in_the_direction_that_few_others_check_least(tmp_path, gps, seed, stake, by_m):
    fault = {"kind": "gps_error", "start_s": 0, "offset_m": by_m, "select": {"ids": [stake]}}
    made = builtin.survey(builtin.Layout(130, gps, seed), 80, fault=[fault])
    run_sim(load_scenario(made.write(tmp_path)), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).promises["honest"].holds
