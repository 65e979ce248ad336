"""Surveys whose instruments stop or lie while the ice moves on. Each once claimed 5 m and was far off."""

import math
import tomllib
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.alarms import standing_alarms
from icestake.record.check import check_runs
from icestake.stake.ports import address
from icestake.stake.schedule.ration import Ration
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.scenarios import FAST_BOUND
from icestake.world.scenario import load_scenario
from icestake.world.tables import read_stakes
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot

CASES = Path(__file__).parents[2] / "cases"


def judged(tmp_path, path, promises=("honest", "budget", "durable", "widening", "recovery")):
    run_sim(load_scenario(path), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert all(report.to_json()["promises"][name]["holds"] for name in promises), report.text()
    assert not report.scores.misleading.any()
    return report


def case(tmp_path, name: str, later_s: float = 0.0, **changed):
    """Longer rounds let the ice move as far in fewer of them. The first fault may then have to start `later_s`."""
    folder = CASES / name
    if not changed:
        return judged(tmp_path, folder / "scenario.toml")
    settings = tomllib.loads((folder / "scenario.toml").read_text()) | changed
    settings["fault"][0]["start_s"] += later_s
    return judged(tmp_path, Survey(read_stakes(folder / settings.pop("stakes")), settings).write(tmp_path))


def last_ages_s(report):
    last = report.run.record.snapshot(float(report.run.ends_s[-1]))
    return dict(zip(last.ids, last.age_s.tolist(), strict=True))


@pytest.mark.parametrize(
    ("name", "round_s", "later_s"),
    [("one-gps-left-fast", 200, 0), ("one-gps-left-own-glacier", 900, 0), ("one-gps-left-own-glacier", 900, 18000)],
)
def test_regions_widen_with_the_turn_that_one_receiver_cannot_see(tmp_path, name, round_s, later_s):
    scores = case(tmp_path, name, later_s, round_s=round_s).scores
    assert scores.covered[-1].all() and scores.usable[-1].mean() < 0.2


def test_when_ranges_end_regions_widen_and_tell_the_age_of_the_last(tmp_path):
    report = case(tmp_path, "ranges-end")
    stakes, ages_s = report.run.scenario.stakes, last_ages_s(report)
    assert report.scores.usable[15, ~stakes.gps].any() and not report.scores.usable[-1, ~stakes.gps].any()
    for name, gps in zip(stakes.ids, stakes.gps, strict=True):
        assert ages_s[name] == (pytest.approx(0.0, abs=1200) if gps else pytest.approx(93 * 3600, abs=1200))
    assert report.scores.usable[15].mean() > 0.8


def test_fixes_that_no_range_ties_to_the_ice_do_not_hold_it_still(tmp_path):
    plot = Plot(8, 6, lambda z: 2.5 + 0 * z, round_s=1800, receivers=6)
    plot.velocities[plot.gps] = 0.0
    outage = plot.fault("ranging_outage", 30, 130, plot.select(plot.gps))
    run_sim(plot.scenario(tmp_path, 210, fault=[outage]), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.promises["honest"].holds, report.text()
    assert report.scores.usable[-1].mean() > 0.7


@pytest.mark.parametrize("later_s", [0, 150_000])
def test_a_restart_does_not_refresh_links_that_cannot_be_ranged(tmp_path, later_s):
    folder = CASES / "unranged-restart"
    settings = tomllib.loads((folder / "scenario.toml").read_text())
    settings["fault"][1]["start_s"] += later_s
    settings["duration_s"] += later_s
    judged(tmp_path, Survey(read_stakes(folder / settings.pop("stakes")), settings).write(tmp_path))


def with_a_full_bank(tmp_path, monkeypatch, **changed):
    """The row that had no ranges has them, but from round 12 no room for readings."""
    folder, gap_s = CASES / "unranged-bank", Ration.gap_s
    settings = tomllib.loads((folder / "scenario.toml").read_text())
    bank = set(map(address, settings.pop("fault")[0]["select"]["ids"]))

    def rationed(ration, peer):
        is_full = ration._neighbours.round > 12 and bank & {peer.address, ration._neighbours.address}
        return math.inf if is_full else gap_s(ration, peer)

    monkeypatch.setattr(Ration, "gap_s", rationed)
    stakes = replace(read_stakes(folder / settings.pop("stakes")), **changed)
    return judged(tmp_path, Survey(stakes, settings).write(tmp_path)).scores


def test_nor_do_links_that_get_no_readings_since_an_end_is_full(tmp_path, monkeypatch):
    assert with_a_full_bank(tmp_path, monkeypatch).usable[20:40].mean() > 0.8


def test_a_full_stake_stays_usable_while_its_results_agree_with_its_ranges(tmp_path, monkeypatch):
    usable = with_a_full_bank(tmp_path, monkeypatch, vx_m_per_day=np.full(36, 2.9)).usable[-60:]
    assert usable.mean() > 0.9 and usable[:, :6].mean() > 0.9


def test_stakes_that_surged_unseen_and_return_without_gps_stay_covered(tmp_path):
    assert case(tmp_path, "return-after-surge", round_s=240).scores.covered.mean(axis=1).min() >= 0.95


def test_radios_with_long_ranges_mislead_nobody_and_are_named_where_peers_outvote_them(tmp_path):
    report = case(tmp_path, "one-radio-long")
    faulty, scores = report.run.scenario.faults[0].stakes, report.scores
    assert not (scores.usable & ~scores.covered)[:, faulty].any() and scores.usable[-1].mean() > 0.95
    alarms = standing_alarms(report.run.record, float(report.run.ends_s[-1]))
    assert {"s5_6", "s0_5"} <= {about for *_, about, kind in alarms if kind == "ranging"} <= {"s5_6", "s0_5", "s11_11"}


def slipped_without_ranges(tmp_path, **terrain):
    """A block slips by 10 m while no range joins it to a receiver. Returns the report, and its last usable share."""
    made = survey(Layout(100, 5, 3, speed_m_per_day=4.0), 240, round_s=300, terrain=FAST_BOUND | terrain)
    stakes = made.stakes
    apart_m = np.linalg.norm(stakes.xy[:, None] - stakes.xy[stakes.gps], axis=2).min(axis=1)
    ids = np.array(stakes.ids)
    cut, beyond = ids[apart_m < 100].tolist(), apart_m >= 100
    times = {"start_s": 9000, "duration_s": 42000}
    faults = [
        {"kind": "ranging_outage", "select": {"ids": cut}, **times},
        {"kind": "surge", "factor": 6, "select": {"ids": ids[beyond].tolist()}, **times},
    ]
    path = Survey(stakes, made.settings | {"fault": faults}).write(tmp_path)
    report = judged(tmp_path, path, ("honest", "budget", "durable", "widening"))
    scores = report.scores
    assert beyond.sum() > 20 and not scores.usable[165, beyond].any()
    return report, scores.usable[-1, beyond].mean()


def test_ground_that_only_stakes_without_ranges_join_to_the_receivers_widens_too_and_reopens(tmp_path):
    _, usable = slipped_without_ranges(tmp_path, altimeter="fixed")
    assert usable > 0.5


def test_with_live_altimeters_such_ground_reopens(tmp_path, request):
    report, usable = slipped_without_ranges(tmp_path, altimeter="live")
    assert usable > 0.5
    expect_failure(request, "a block that slipped 10 m unseen takes over 50 rounds to regain its accuracy")
    assert report.promises["recovery"].holds, report.text()


def test_radios_whose_ranges_turn_short_stop_pulling_their_peers(tmp_path):
    fault = {"kind": "range_error", "start_s": 2400, "extra_m": -3, "select": {"all": True, "share": 0.03}}
    path = survey(Layout(250, 6, 12), 100, fault=[fault]).write(tmp_path)
    report = judged(tmp_path, path, ("honest", "budget", "durable", "widening"))
    assert report.scores.usable[-1].mean() > 0.7
    alarms = standing_alarms(report.run.record, float(report.run.ends_s[-1]))
    faulty = {report.run.ids[row] for row in report.run.scenario.faults[0].stakes}
    assert {about for *_, about, kind in alarms if kind == "ranging"} == faulty  # one has GPS, and stands at a corner
    assert report.promises["recovery"].holds, report.text()


def test_radios_whose_ranges_are_short_from_the_start_do_not_bend_the_mesh(tmp_path):
    fault = {"kind": "range_error", "start_s": 0, "extra_m": -8, "select": {"all": True, "share": 0.03}}
    scores = judged(tmp_path, survey(Layout(250, 6, 13), 40, fault=[fault]).write(tmp_path)).scores
    assert scores.usable[-1].mean() > 0.85 and np.median(scores.error_m[-1]) < 1.0
