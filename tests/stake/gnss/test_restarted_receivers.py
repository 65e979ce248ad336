"""What a stake held against its receiver outlives a restart, and the silence of the others."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import Verdict
from tests.stake.plots import Plot

ALL = {"all": True}


def judged(plot, folder, rounds, faults):
    run_sim(plot.scenario(folder, rounds, fault=faults), folder / "run", 1)
    return check_runs(folder / "run", central=False)


@pytest.mark.parametrize("disk", ["keep", "old", "empty"])
def test_frozen_receivers_are_not_believed_after_a_restart(tmp_path, disk):
    plot = Plot(4, 4, lambda z: 2.7 + 0 * z, round_s=7200)
    faults = [plot.fault("gps_error", 15, None, ALL, frozen=True), plot.fault("crash", 60, 1, ALL, disk=disk)]
    report = judged(plot, tmp_path, 80, faults)
    assert report.promises["honest"].holds, report.text()


def cut_off_and_restarted(folder, error_rounds):
    """The report, and the stake whose receiver goes wrong. It is then restarted where it hears no other."""
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z)
    corner = abs(plot.places - plot.places[0]) < 80
    assert plot.gps[0] and plot.gps[corner].sum() == 1
    faults = [
        plot.fault("gps_error", 25, error_rounds, plot.select([0]), offset_m=[25, 10]),
        plot.fault("partition", 55, None, plot.select(corner)),
        plot.fault("crash", 58, 1, plot.select(corner)),
        plot.fault("crash", 86, 1, plot.select(corner)),
    ]
    report = judged(plot, folder, 125, faults)
    return report, list(report.run.ids).index(plot.ids[0])


def test_a_wrong_receiver_stays_out_through_restarts_while_no_other_is_heard(tmp_path):
    report, stake = cut_off_and_restarted(tmp_path, None)
    assert report.scores.covered[55:, stake].all() and not report.scores.misleading.any()


def test_one_that_comes_back_to_its_old_track_is_used_again_though_no_other_is_heard(tmp_path):
    report, stake = cut_off_and_restarted(tmp_path, 70)
    assert report.scores.covered[55:, stake].all() and report.scores.usable[-1, stake]


@pytest.mark.parametrize("former", [None, Track(600.0, 3 - 4j, 1e-6j, 0.3, 1e-7)])
@pytest.mark.parametrize(("is_disputed", "jump"), [(False, 0j), (False, 25 + 10j), (True, 0j)])
def test_a_charge_is_read_as_it_was_written_or_not_at_all(former, is_disputed, jump):
    charge = Charge(Verdict.of(True, not is_disputed, 27.0, is_disputed), 2, 5, former, jump)
    assert Charge.unpack(charge.pack()) == charge
    assert Charge.unpack(charge.pack()[:-1]) is Charge.unpack(b"") is None


@pytest.mark.parametrize(("stored", "excluded"), [("d80205", True), ("580205", True), ("980205", False)])
def test_a_charge_that_release_0_8_0_stored_is_read(stored, excluded):
    assert Charge.unpack(bytes.fromhex(stored)) == Charge(Verdict.of(True, excluded, 29.0), 2, 5, None)


def test_a_stake_whose_receiver_is_out_claims_no_exact_place_from_one_other(tmp_path):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, round_s=600, receivers=2)
    wrong = plot.fault("gps_error", 25, None, plot.select([0]), offset_m=[26, 6])
    scores = judged(plot, tmp_path, 60, [wrong, plot.fault("crash", 45, 1, ALL)]).scores
    assert scores.reach_m[45:].min() > 0.5 and not scores.misleading[45:].any()


@pytest.mark.parametrize("restarts", [[], [0]], ids=["running", "restarted"])
def test_a_wrong_receiver_stays_out_for_as_long_as_the_others_are_silent(tmp_path, restarts):
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, round_s=21_600)
    faults = [
        plot.fault("gps_error", 20, 65, plot.select([0]), offset_m=[14, 8]),
        plot.fault("gps_outage", 35, 50, plot.select(plot.gps & (plot.ids != "s0"))),
        *(plot.fault("crash", 65, 1, plot.select([stake])) for stake in restarts),
    ]
    report = judged(plot, tmp_path, 110, faults)
    assert report.promises["honest"].holds, report.text()
    stake = list(report.run.ids).index("s0")
    assert report.scores.reach_m[-1, stake] < 1.2 * report.scores.reach_m[15, stake]  # it is used again once mended


@pytest.mark.parametrize("extra_m", [-8, 8])
def test_the_faulty_radios_of_gps_stakes_are_allowed_for_after_a_restart(tmp_path, extra_m):
    plot = Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6, seed=8 if extra_m < 0 else 18)
    faulty = np.flatnonzero(plot.gps)[: 6 if extra_m < 0 else 4]
    faults = [
        plot.fault("range_error", 35, None, plot.select(faulty), extra_m=extra_m),
        plot.fault("crash", 65, 1, ALL),
    ]
    assert judged(plot, tmp_path, 100, faults).scores.covered[65:].mean(axis=1).min() >= 0.9


def test_three_that_are_out_do_not_clear_each_other_while_the_sound_ones_are_silent(tmp_path):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, receivers=8)
    receivers = np.flatnonzero(plot.gps)
    faults = [
        plot.fault("gps_error", 0, None, plot.select(receivers[::3]), offset_m=[25, 10]),
        plot.fault("gps_outage", 55, None, plot.select(np.setdiff1d(receivers, receivers[::3]))),
        plot.fault("crash", 65, 1, ALL),
    ]
    assert not judged(plot, tmp_path, 110, faults).scores.misleading[55:].any()


def test_a_wrong_fix_that_the_ice_carries_onto_its_old_track_has_not_come_right(tmp_path):
    plot = Plot(5, 4, lambda z: 2.7 + 0 * z, round_s=7200)
    faults = [
        plot.fault("gps_error", 20, None, plot.select([0]), offset_m=[-16, 0]),
        plot.fault("gps_outage", 35, None, plot.select(plot.gps & (plot.ids != "s0"))),
        plot.fault("crash", 47, 1, ALL),
    ]
    assert not judged(plot, tmp_path, 65, faults).scores.misleading[35:].any()


def test_one_wild_fix_does_not_lock_out_receivers_that_give_one_fix_a_life(tmp_path):
    plot = Plot(4, 4, lambda z: 0.3 + 0 * z, round_s=3600, bound=1.0)
    nights = [plot.fault("crash", first, 11, ALL) for first in (21, 45)]
    faults = [plot.fault("gps_error", 11, 3, ALL, offset_m=[30, 0]), *nights]
    run_sim(plot.scenario(tmp_path, 69, fault=faults, gps={"interval_s": 43_200}), tmp_path / "run", 1)
    assert np.median(check_runs(tmp_path / "run", central=False).scores.reach_m[-1]) < 10.0


def test_a_frozen_receiver_founds_no_track_after_a_restart_though_its_fixes_are_rare(tmp_path):
    plot = Plot(4, 4, lambda z: 2.7 + 0 * z, round_s=3600)
    faults = [plot.fault("gps_error", 15, None, ALL, frozen=True), plot.fault("crash", 30, 90, ALL)]
    run_sim(plot.scenario(tmp_path, 145, fault=faults, gps={"interval_s": 43_200}), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).scores.covered[120:].mean(axis=1).min() >= 0.9


def test_a_restart_opens_the_ground_once_all_receivers_are_put_right(tmp_path):
    plot = Plot(6, 4, lambda z: 0.5 + 0 * z, round_s=600, receivers=6)
    faults = [plot.fault("gps_error", 0, 30, ALL, offset_m=[25, 10]), plot.fault("crash", 45, 1, ALL)]
    scores = judged(plot, tmp_path, 90, faults).scores
    assert (scores.usable[-1] & scores.covered[-1]).mean() > 0.8
