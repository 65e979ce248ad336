"""A quick slice of the fault campaign: its first seeds, on small layouts."""

import json

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.campaign import draw, main, replay_command, run_seed
from benchmarks.instrument_faults import WIDE_SEEDS
from benchmarks.trial import run_trial
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_every_promise

STAKES = 120


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_faults_break_no_promise(seed):
    trial = run_seed(seed, STAKES, instruments=False)
    expect_every_promise(trial.broken, f"{trial.breaches()}\nreplay: {replay_command(seed, STAKES, instruments=False)}")


@pytest.mark.parametrize("seed", [1, 2, 3, WIDE_SEEDS + 1, WIDE_SEEDS + 2, WIDE_SEEDS + 3])
def test_random_faults_of_instruments_too_break_no_promise(seed):
    trial = run_seed(seed, STAKES)
    expect_every_promise(trial.broken, f"{trial.breaches()}\nreplay: {replay_command(seed, STAKES)}")


def test_a_wiped_district_that_hangs_on_stakes_without_ranges_stays_in_its_regions():
    drawn = draw(42189)
    trial = run_trial("mirrored", Survey(drawn.stakes, drawn.settings | {"duration_s": 115 * 60}))
    assert "honest" not in trial.broken, trial.breaches()


def test_wide_seeds_draw_what_the_lower_ones_leave_out(tmp_path):
    seen = set()
    for seed in range(WIDE_SEEDS, WIDE_SEEDS + 120):
        scenario = load_scenario(draw(seed, STAKES).write(tmp_path))
        gps = scenario.stakes.gps
        marks = {"few receivers": gps.sum() < 5, "collisions": scenario.hardware.radio.collisions}
        seen |= {
            name for name, is_so in (marks | {"visit": scenario.visits, "team": scenario.handhelds}).items() if is_so
        }
        for fault, rows in scenario.faults:
            marks = {
                "middling step": fault.kind == "clock" and -7200 < fault.step_s < -900,
                "group move": fault.kind == "move" and len(rows) > 1,
                "short ranges": fault.kind == "range_error" and fault.extra_m < 0,
                "lost receiver": fault.kind == "crash" and fault.duration_s is None and gps[rows].any(),
            }
            seen |= {name for name, is_so in marks.items() if is_so}
    assert len(seen) == 8, seen


def test_the_campaign_mixes_every_fault_in_and_after_the_cold_start(tmp_path):
    kinds, first_rounds = set(), []
    for seed in range(1, 31):
        scenario = load_scenario(draw(seed, instruments=False).write(tmp_path))
        faults = [selected.fault for selected in scenario.faults]
        kinds |= {fault.disk if fault.kind == "crash" else fault.kind for fault in faults}
        first_rounds.append(min(fault.start_s for fault in faults) / scenario.round_s)
        assert scenario.duration_s - max(fault.end_s for fault in faults) >= 60 * scenario.round_s
    assert kinds == {"keep", "empty", "old", "pause", "partition", "silence", "loss", "gps_outage", "surge"}
    assert min(first_rounds) < 10 and max(first_rounds) > 50


def test_instrument_faults_are_of_every_kind_and_can_be_detected(tmp_path):
    keys = set()
    for seed in range(1, 81):
        scenario = load_scenario(draw(seed, STAKES).write(tmp_path))
        keys |= {key for fault, _ in scenario.faults for key in (fault.kind, *fault.model_fields_set)}
        assert sum(len(rows) for fault, rows in scenario.faults if fault.kind in ("gps_error", "range_error")) <= 1
        for clock, rows in scenario.faults:
            if clock.kind == "clock" and (clock.step_s <= 0 or clock.duration_s is not None):
                wiped = [
                    each for fault, each in scenario.faults if fault.disk != "keep" and fault.end_s > clock.start_s
                ]
                assert not any(np.isin(rows, each).any() for each in wiped)
    assert keys >= {"offset_m", "frozen", "time_error_s", "share_of_fixes", "extra_m", "by_m", "step_s", "reset"}
    assert "ranging_outage" in keys


def test_a_disk_that_is_lost_during_a_pause_meets_no_clock_that_is_set_back(tmp_path):
    scenario = load_scenario(draw(6269).write(tmp_path))
    reset = np.concatenate([rows for fault, rows in scenario.faults if fault.reset and fault.start_s > 9000])
    old = np.concatenate([rows for fault, rows in scenario.faults if fault.disk == "old" and fault.start_s > 9000])
    assert len(reset) and not np.isin(reset, old).any()


def test_shards_are_summed_up_with_their_scars_and_misses(tmp_path):
    for seed, status, scar_m in ((2, "broken", 0.07), (1, "recovered", -0.01)):
        run = {"seed": seed, "summary": "", "breaches": "", "kinds": [], "replay": "", "open_share": 0.9}
        run["broken"] = ["recovery"] * (status == "broken")
        run["episodes"] = [{"status": status, "end_s": 600, "scar_m": scar_m, "twin_misses": seed == 2}]
        (tmp_path / f"{seed}.jsonl").write_text(json.dumps(run))
    result = CliRunner().invoke(main, ["--read", tmp_path / "2.jsonl", "--read", tmp_path / "1.jsonl"])
    assert result.exit_code == 1
    assert "missed recovery: seed 2, episode to 600 s, scar +0.070 m, and its twin misses too" in result.output
    assert "mean +0.0300 m; worst +0.070 m (seed 2)" in result.output


def test_a_seed_replays_its_faults():
    assert draw(7).settings == draw(7).settings != draw(8).settings


def test_a_run_that_fails_is_reported_as_broken():
    trial = run_trial("too fast", survey(Layout(50, speed_m_per_day=9), rounds=5))
    assert trial.broken == ["run"] and "max_speed_m_per_day" in trial.breaches()
