"""The double as real processes on batteries, where it chooses when it wakes and answers."""

import shutil

import numpy as np
import pytest

from benchmarks.audit import record as audit
from benchmarks.audit.history import _is_carried
from benchmarks.audit.truth import Truth
from icestake.engines.host import client
from icestake.engines.sim import run_sim
from icestake.record.reader import Record
from icestake.world.scenario import load_scenario
from tests.engines.host.double import Stake
from tests.engines.host.support import Launched, acks, answer, estimates, eventually, fleet, line
from tests.world.support import write


def energy(run, stake):
    return [row for row in Record(run).table("energy").sort_by("t_s").to_pylist() if row["stake"] == stake]


def test_processes_wake_and_draw_as_the_sim_does(tmp_path):
    path = write(tmp_path, line(4), duration_s=1500, power={"battery_wh": 0.05, "gps_mw": 2000})
    run_sim(load_scenario(path), sim := tmp_path / "sim", 1, make_stake=Stake)
    with Launched(tmp_path / "log.txt", "run", path, "--out", run := tmp_path / "run") as launched:
        launched.process.wait()
    for stake, rows in estimates(sim).items():
        assert [row["t_s"] for row in estimates(run)[stake]] == [row["t_s"] for row in rows]
        assert np.array([row["t_s"] for row in rows[1:]]) % 60 == pytest.approx(45, abs=1e-3)
        assert energy(run, stake)[-1]["wh"] == pytest.approx(energy(sim, stake)[-1]["wh"], rel=0.01)
    assert len(estimates(run)["s0"]) < 22 and len(estimates(run)["s1"]) == 25 and acks(run)


def test_a_relay_comes_an_eighth_of_a_round_later_and_moves_no_wake_in_either_engine(tmp_path):
    path = write(tmp_path, [{"x": 0}, {"id": "echo", "x": 40}], duration_s=900)
    run_sim(load_scenario(path), sim := tmp_path / "sim", 1, make_stake=Stake)
    with Launched(tmp_path / "log.txt", "run", path, "--out", run := tmp_path / "run") as launched:
        launched.process.wait()
    traffic = [Record(each).table("traffic").sort_by("t_s").to_pylist() for each in (sim, run)]
    said_s = np.array([row["t_s"] for row in traffic[0] if row["stake"] == "s0" and row["bytes"] > 16])
    woken_s = np.array([row["t_s"] for row in estimates(run)["echo"]])
    due_s = said_s[said_s > woken_s[0]] + 7.8
    due_s = due_s[~np.isin(due_s // 7.5, woken_s // 7.5)]  # a wake in the same eighth takes the relay's place
    for rows in traffic:
        assert [row["t_s"] for row in rows if row["bytes"] == 13] == pytest.approx(due_s, abs=0.2) and len(due_s) > 5
    assert (woken_s // 60).tolist() == list(range(15))


def test_a_sleeping_stake_answers_with_its_estimate_carried_forward_and_wakes_for_a_submission(tmp_path):
    path = write(tmp_path, [{"x": 0}, {"id": "dormouse", "x": 40}], duration_s=864_000)
    with fleet(tmp_path, path, 1, 300) as hosts:
        run = hosts.runs[0]
        said = eventually(lambda: (each := answer(run, "dormouse"))["age_s"] > 600 and each)
        client.submit(run, "dormouse", "s0", 40.0, "key", 120)
        hosts.stop()
    (row,) = [row for row in estimates(run)["dormouse"] if row["next_s"] == said["next_s"]]
    assert said["age_s"] == pytest.approx(said["t_s"] - row["t_s"])
    assert said["region"][0]["a"] == pytest.approx(1e9 + said["age_s"], abs=1e-3)
    assert np.diff([row["t_s"] for row in estimates(run)["dormouse"]]).min() < 2900
    audited = audit.Record([run], Truth(path))
    assert _is_carried(audited, 1, said) and not _is_carried(audited, 1, said | {"age_s": 0.0})


def test_a_restarted_host_goes_on_counting_and_leaves_a_flat_stake_off(tmp_path):
    path = write(tmp_path, line(4), duration_s=86_400, power={"gps_mw": 1e7})
    with fleet(tmp_path, path, 1, 300) as hosts:
        run = hosts.runs[0]
        answer(run, "s1")
        eventually(lambda: len(energy(run, "s1")) >= 2 and energy(run, "s0")[-1]["wh"] >= 80)
        hosts.hosts[0].kill()
        before, flat = energy(run, "s1"), estimates(run)["s0"]
        hosts.start(0)
        eventually(lambda: len(energy(run, "s1")) >= len(before) + 2)
        hosts.stop()
    assert estimates(run)["s0"] == flat
    for part in ("wh", "listened_s", "awake_wh", "answer_wh", "send_wh"):
        drawn = [row[part] for row in energy(run, "s1")]
        assert drawn == sorted(drawn) and drawn[-1] > before[-1][part]


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_host_whose_folder_is_lost_or_damaged_leaves_a_flat_stake_off(tmp_path, is_lost):
    path = write(tmp_path, line(4), duration_s=864_000, power={"gps_mw": 1e7})
    with fleet(tmp_path, path, 1, 300) as hosts:
        run = hosts.runs[0]
        answer(run, "s1")
        eventually(lambda: any(row["wh"] >= 80 for row in energy(run, "s0")))
        hosts.stop()
        stopped_s = Record(run).last_t_s
        next(run.glob("energy/*.parquet")).write_bytes(b"damaged")
        if is_lost:
            shutil.rmtree(run)  # its `--data` folder stays
        hosts.start(0)
        first_s = answer(run, "s1")["t_s"]
        eventually(lambda: answer(run, "s1")["t_s"] > first_s + 300)
        hosts.stop()
    assert not [row for row in estimates(run)["s0"] if is_lost or row["t_s"] > stopped_s]
