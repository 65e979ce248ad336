"""A quick slice of the fault campaign: its first seeds, on small layouts."""

import pytest

from benchmarks.campaign import draw, replay_command, run_seed
from benchmarks.trial import run_trial
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario

STAKES = 120


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_faults_break_no_promise(seed):
    trial = run_seed(seed, STAKES)
    assert not trial.broken, f"{trial.breaches()}\nreplay: {replay_command(seed, STAKES)}"


def test_the_campaign_mixes_every_fault_in_and_after_the_cold_start(tmp_path):
    kinds, first_rounds = set(), []
    for seed in range(1, 31):
        scenario = load_scenario(draw(seed).write(tmp_path))
        faults = [selected.fault for selected in scenario.faults]
        kinds |= {fault.disk if fault.kind == "crash" else fault.kind for fault in faults}
        first_rounds.append(min(fault.start_s for fault in faults) / scenario.round_s)
        assert scenario.duration_s - max(fault.end_s for fault in faults) >= 60 * scenario.round_s
    assert kinds == {"keep", "empty", "old", "pause", "partition", "silence", "loss", "gps_outage", "surge"}
    assert min(first_rounds) < 10 and max(first_rounds) > 50


def test_a_seed_replays_its_faults():
    assert draw(7).settings == draw(7).settings != draw(8).settings


def test_a_run_that_fails_is_reported_as_broken():
    trial = run_trial("too fast", survey(Layout(50, speed_m_per_day=9), rounds=5))
    assert trial.broken == ["run"] and "max_speed_m_per_day" in trial.breaches()
