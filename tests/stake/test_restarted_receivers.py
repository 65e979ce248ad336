"""What a stake held against its receiver outlives a restart, and the silence of the others."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import Verdict
from tests.stake.plots import Plot

ALL = {"all": True}
LONG_RADIOS = "a new life lays its patches on the faulty links, and can bend further than their error"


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
def test_a_charge_is_read_as_it_was_written_or_not_at_all(former):
    charge = Charge(Verdict.of(True, True, 27.0), 2, former)
    assert Charge.unpack(charge.pack()) == charge
    assert Charge.unpack(charge.pack()[:-1]) is Charge.unpack(b"") is None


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


@pytest.mark.parametrize("extra_m", [-8, pytest.param(6, marks=pytest.mark.xfail(strict=False, reason=LONG_RADIOS))])
def test_the_faulty_radios_of_gps_stakes_are_allowed_for_after_a_restart(tmp_path, extra_m):
    plot = Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6, seed=8 if extra_m < 0 else 1)
    faults = [
        plot.fault("range_error", 35, None, plot.select(plot.gps), extra_m=extra_m),
        plot.fault("crash", 65, 1, ALL),
    ]
    assert judged(plot, tmp_path, 100, faults).scores.covered[65:].mean(axis=1).min() >= 0.9
