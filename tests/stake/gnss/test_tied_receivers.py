"""Some receivers share an offset from their first fix. Without marks, nothing says which group is right."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from benchmarks.receivers import named
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.raim import Figure, is_fold, tied_m
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import demo
from icestake.world.scenario import load_scenario
from tests.stake.gnss.test_marks import UNMARKED
from tests.stake.plots import Plot

PLACES = np.array([0, 220, 180j, 215 + 185j, 100 + 90j, 110 - 5j])


@pytest.mark.parametrize("is_mirrored", [False, True])
@pytest.mark.parametrize(
    ("count", "wrong", "is_tied"),
    [
        (6, [0, 2, 4], True),
        (6, [1, 2, 3], True),
        (4, [0, 3], True),
        (5, [1, 3], True),
        (6, [1, 3], True),
        (6, [0, 1, 3, 5], True),
        (6, [3], False),
        (4, [0], False),
        (6, [], False),
    ],
)
def test_an_offset_that_two_or_more_share_is_a_tie(count, wrong, is_tied, is_mirrored):
    places, noise = PLACES[:count], np.random.default_rng(1).normal(0.0, 0.7, (count, 2)) @ [1, 1j]
    fixes = places * np.exp(0.7j) + 5e5 + noise + (15 + 5j) * np.isin(np.arange(count), wrong)
    figure = Figure(places.conj() if is_mirrored else places, np.full(count, 0.5), np.zeros(count, complex))
    assert tied_m(figure, fixes, 1e-3) == pytest.approx(15.8 * is_tied, abs=2.5)


def test_an_offset_shows_in_the_lengths_of_long_baselines_that_are_vague_across():
    places = np.r_[0, 900 * np.exp(1j * np.array([0.1, 1.3, 2.6, 3.7, 5.0]))]
    v, b = np.r_[0.5, np.full(5, 51.0)], np.r_[0, -49 * (places[1:] / 900) ** 2]  # 1.4 m along, and 10 m across
    assert tied_m(Figure(places, v, b), places + 10 * np.isin(np.arange(6), [1, 3, 4]), 5e-4) == pytest.approx(10, 0.1)
    assert not tied_m(Figure(places, v, b), places * np.exp(0.01j * np.array([0, 1, 1, -1, -1, 0])), 5e-4)


def test_two_baselines_through_a_folded_patch_are_told_from_a_vast_offset():
    """A sound receiver at the edge of `frostmark` had this figure, which feigns an offset of 968 m."""
    places = np.array([0, -815 - 431j, 372 + 793j, -117 - 969j, 1271 + 577j, -328 + 1461j])
    fixes = np.array([0, 238 + 891j, -799 + 539j, 915 + 334j, -1518 - 39j, -472 + 1439j])
    spread = np.ones(6), np.zeros(6, complex)
    assert is_fold(Figure(places, *spread), fixes, 968.0)
    for offset in 968 * np.exp(1j * np.arange(0, 6.3, 0.1)):
        assert not is_fold(Figure(fixes, *spread), fixes + offset * np.isin(np.arange(6), [2, 4]), 968.0)


@pytest.fixture(scope="module")
def scores(tmp_path_factory):
    """For each half in turn as the wrong one. Whichever a vote would favour, it is wrong in one of the runs."""
    plot, both = Plot(6, 5, lambda z: 0.5 + 0 * z, receivers=6), []
    for half, offset_m in zip(np.split(np.flatnonzero(plot.gps), 2), ([38, 12], [-38, -12]), strict=True):
        folder = tmp_path_factory.mktemp("tie")
        fault = plot.fault("gps_error", 0, None, plot.select(half), offset_m=offset_m)
        run_sim(plot.scenario(folder, 45, fault=[fault], gps=UNMARKED), folder / "run", 1)
        both.append(check_runs(folder / "run", central=False).scores)
    return both


def test_regions_come_to_hold_both_accounts(scores):
    assert all(each.covered[20:].mean(axis=1).min() >= 0.9 and not each.misleading[20:].any() for each in scores)


def test_they_do_so_from_the_first_round(scores):
    assert all(each.covered.mean(axis=1).min() >= 0.9 for each in scores)


def disputed(folder, rounds, error_rounds, *faults):
    """Four of six are off. Each further fault is a kind, a first round, its rounds, and places among the six."""
    plot = Plot(5, 4, lambda z: 0.5 + 0 * z, round_s=21_600, receivers=6)
    receivers = np.flatnonzero(plot.gps)
    tables = [plot.fault("gps_error", 0, error_rounds, plot.select(receivers[:4]), offset_m=[15, 5])]
    tables += [plot.fault(*fault, plot.select(receivers[which])) for *fault, which in faults]
    run_sim(plot.scenario(folder, rounds, fault=tables, gps=UNMARKED), folder / "run", 1)
    return check_runs(folder / "run", central=False).scores, named(folder / "run")


def test_a_dispute_outlasts_the_death_of_the_sound_side_and_a_restart(tmp_path):
    scores, (_, standing) = disputed(tmp_path, 110, None, ("gps_outage", 20, None, [4, 5]), ("crash", 60, 1, slice(6)))
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any() and len(standing) == 6


def test_a_dispute_raises_the_alarm_and_ends_when_the_receivers_are_put_right(tmp_path):
    scores, (ever, standing) = disputed(tmp_path, 70, 25)
    assert len(ever) == 6 and not standing and not scores.misleading.any() and scores.usable[-1].mean() > 0.9


def test_one_gps_stake_that_its_links_misplace_does_not_close_a_survey_for_good(tmp_path):
    made = demo(713)
    path = Survey(made.stakes, made.settings | {"fault": [], "duration_s": 3600}).write(tmp_path)
    run_sim(load_scenario(path), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.holds and report.scores.usable[-1].mean() > 0.8


def test_a_dispute_among_twelve_reaches_every_stake_and_stands_when_the_sound_ones_leave_themselves_out(tmp_path):
    made = survey(Layout(200, 12, 201, speed_m_per_day=1.0), 42)
    select = {"ids": ["S162", "S006", "S196", "S075", "S049", "S065", "S098", "S121"]}
    fault = {"kind": "gps_error", "start_s": 0, "offset_m": [83, 13], "select": select}
    run_sim(
        load_scenario(Survey(made.stakes, made.settings | {"fault": [fault], "gps": UNMARKED}).write(tmp_path)),
        tmp_path / "run",
        1,
    )
    scores = check_runs(tmp_path / "run", central=False).scores
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any()


def test_a_dispute_among_twelve_misleads_nobody_after_every_disk_is_wiped(tmp_path):
    plot = Plot(12, 7, lambda z: 0.5 + 0 * z, receivers=12, seed=305)
    wrong = plot.select([17, 21, 30, 49, 62, 66, 78, 83])
    faults = [
        plot.fault("gps_error", 0, None, wrong, offset_m=[11.5, -19.6]),
        plot.fault("crash", 30, 2, {"all": True}, disk="empty"),
    ]
    run_sim(plot.scenario(tmp_path, 62, fault=faults, gps=UNMARKED), tmp_path / "run", 1)
    assert not check_runs(tmp_path / "run", central=False).scores.misleading.any()


def test_two_sound_receivers_at_opposite_ends_are_not_outvoted_by_ten(tmp_path):
    plot = Plot(14, 4, lambda z: 0.5 + 0 * z, receivers=12)
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[1:-1]), offset_m=[18, 6])
    run_sim(plot.scenario(tmp_path, 45, fault=[fault], gps=UNMARKED), tmp_path / "run", 1)
    scores = check_runs(tmp_path / "run", central=False).scores
    assert scores.covered.mean(axis=1).min() >= 0.9 and not scores.misleading.any()


def test_until_sound_receivers_are_heard_a_wrong_district_is_a_sound_survey_somewhere_else(tmp_path):
    """However long a first map waits, the others may come later. Once they have come, nobody misleads."""
    estimates = []
    for shift_m in (0, 16):
        plot, folder = Plot(8, 4, lambda z: 0 * z, receivers=8), tmp_path / str(shift_m)
        plot.places -= shift_m
        early, late = np.split(np.flatnonzero(plot.gps), [5])
        faults = [plot.fault("gps_outage", 0, 40, plot.select(late))]
        faults += [plot.fault("gps_error", 0, None, plot.select(early), offset_m=[shift_m, 0])] * bool(shift_m)
        folder.mkdir()
        run_sim(plot.scenario(folder, 65, fault=faults, gps=UNMARKED), folder / "run", 1)
        rows = pq.read_table(folder / "run" / "estimates", filters=[("t_s", "<", 2400)])
        estimates.append(np.array(rows.sort_by([("stake", "ascending"), ("t_s", "ascending")]).select(["x", "y"])))
    scores = check_runs(folder / "run", central=False).scores
    assert estimates[0] == pytest.approx(estimates[1], abs=0.01)
    assert scores.usable[39].mean() > 0.5 and not scores.misleading[58:].any()


@pytest.fixture(scope="module")
def district(tmp_path_factory):
    """Twelve receivers along a strip are off, and the last four are not. A far group makes the survey a large one."""
    folder = tmp_path_factory.mktemp("district")
    plot = Plot(32, 4, lambda z: 0.5 + 0 * z, receivers=16, among=lambda z: z.real < z.real.max() - 30)
    plot.places[-4:] += 5000
    fault = plot.fault("gps_error", 0, None, plot.select(np.flatnonzero(plot.gps)[:12]), offset_m=[15, 5])
    run_sim(plot.scenario(folder, 35, fault=[fault], gps=UNMARKED), folder / "run", 1)
    return check_runs(folder / "run", central=False).scores


def test_word_of_a_dispute_reaches_the_far_end_of_a_district_of_wrong_receivers_in_a_large_survey(district):
    assert district.covered[25:].mean(axis=1).min() >= 0.9 and not district.misleading[25:].any()


def test_such_a_district_misleads_nobody_before_that(district):
    assert not district.misleading.any()
