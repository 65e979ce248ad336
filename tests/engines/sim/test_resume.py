"""A sim that was stopped or killed goes on to the rows of one that was not."""

import errno
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import numpy as np
import pytest

from benchmarks.same_twin import rows
from icestake.engines.processes import run_processes
from icestake.engines.sim import checkpoints, pickling, run_sim
from icestake.engines.sim.share import Share
from icestake.errors import UserError
from icestake.record.check import check_runs
from icestake.world.run_folder import start_run
from icestake.world.scenario import load_scenario
from tests.engines.sim.test_run import table
from tests.world.support import DEFAULTS, every_fault, fault, field, make, write

ROUNDS = 40


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unbroken")
    faults = [*every_fault(), fault("move", 1200, 120, 7, by_m=[30, 0]), fault("clock", 1300, 300, 8, step_s=500)]
    path = write(
        folder,
        [stake | {"vx_m_per_day": 1, "gateway": int(row == 0)} for row, stake in enumerate(field(40))],
        DEFAULTS,
        duration_s=ROUNDS * 60,
        fault=faults,
        handheld=[{"id": "team", "at_s": 300, "x": 100, "y": 100}],
        collection=[{"at_s": at_s, "select": {"all": True}} for at_s in (600, 1500)],
    )
    run_sim(load_scenario(path), folder / "run", 1)
    return path, rows(folder / "run")


def cut_short(monkeypatch, scenario, out, steps, workers=1, how=signal.SIGINT):
    """Runs or resumes until one of these steps. SIGKILL leaves what a kill would: nothing more is written."""
    step, parent = Share.step, os.getpid()

    def stepping(share, number, mail):
        if number in steps and how == signal.SIGKILL:
            raise KeyboardInterrupt
        if number in steps:
            os.kill(parent, how)
        return step(share, number, mail)

    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with monkeypatch.context() as patched, suppress(KeyboardInterrupt):
        patched.setattr(Share, "step", stepping)
        run_sim(scenario, out, workers, resume=True)
    signal.signal(signal.SIGINT, handler)


@pytest.mark.parametrize(("workers", "stride"), [(1, 23), (3, 110)])
def test_a_sim_that_is_stopped_again_and_again_and_moved_ends_with_the_same_rows(
    tmp_path, monkeypatch, unbroken, workers, stride
):
    scenario, out, steps = load_scenario(unbroken[0]), tmp_path / "run", range(5, 8 * ROUNDS - 1, stride)
    for step in steps:
        cut_short(monkeypatch, scenario, out, steps, workers)
        assert checkpoints.read_checkpoint(out).step == step + 1 and any(out.glob("disks/*.parquet"))
        out = out.rename(tmp_path / str(step))
    usage = run_sim(scenario, out, 2, resume=True)
    assert rows(out) == unbroken[1] and {"collected", "disks", "handhelds", "alarms"} <= unbroken[1].keys()
    woken = {(row["stake"], row["t_s"] // scenario.round_s): row["next_s"] for row in table(out, "estimates")}
    slept = {(stake, at + 1) for (stake, at), next_s in woken.items() if next_s and (stake, at + 2) in woken}
    stake_rounds = woken.keys() | slept  # a sleep of just over a round can pass one by
    assert (usage.workers, usage.stake_rounds) == (workers, len(stake_rounds))
    assert check_runs(out).to_json() == check_runs(unbroken[0].parent / "run").to_json()
    assert not (out / "checkpoint").exists()
    assert run_sim(scenario, out, resume=True) == usage and rows(out) == unbroken[1]


KILLED = """
import os, sys
from icestake.cli import main
from icestake.engines.sim import run, share, workers
def step(self, number, step=workers.Workers.step):
    run.CHECKPOINT_S = 0 if number == 101 else 1e9
    if number == 250:
        os.kill(int(sys.argv[1]) * os.getpid(), 9)
    step(self, number)
workers.Workers.step, share._FLUSH_STAKE_ROUNDS = step, 100
main(sys.argv[2:])
"""


@pytest.mark.parametrize("target", ["1", "-1"], ids=["the parent", "the group"])
def test_a_killed_sim_goes_on_from_its_last_checkpoint(tmp_path, unbroken, target):
    command = ["run", unbroken[0], "--out", tmp_path / "run", "--engine", "sim", "--workers", "2"]
    killed = subprocess.run([sys.executable, "-c", KILLED, target, *command], start_new_session=True)
    assert killed.returncode == -signal.SIGKILL
    (tmp_path / "run/logs").mkdir(exist_ok=True)
    (tmp_path / "run/logs/my notes.txt").touch()
    resumed = subprocess.run([sys.executable, "-m", "icestake", *command, "--resume"], capture_output=True, text=True)
    assert resumed.returncode == 0 and "resuming after round 12," in resumed.stderr
    assert rows(tmp_path / "run") == unbroken[1] and (tmp_path / "run/logs/my notes.txt").exists()


def test_a_sim_that_was_killed_before_its_first_checkpoint_begins_again(tmp_path, monkeypatch, unbroken):
    cut_short(monkeypatch, scenario := load_scenario(unbroken[0]), tmp_path / "run", [90], how=signal.SIGKILL)
    assert any(tmp_path.glob("run/collected/*.parquet"))
    run_sim(scenario, tmp_path / "run", resume=True)
    assert rows(tmp_path / "run") == unbroken[1]


def _other_code(out):
    (path := out / "checkpoint/manifest.json").write_text(path.read_text().replace('"numpy":"', '"numpy":"1'))


@pytest.mark.parametrize(
    ("spoil", "seed", "message"),
    [
        (lambda out: None, 2, "different scenario"),
        (_other_code, 1, "other code: numpy"),
        (lambda out: os.truncate(next(out.glob("checkpoint/*.zst")), 99), 1, "zst is missing or damaged"),
        (lambda out: os.truncate(out / "checkpoint/manifest.json", 99), 1, "json is damaged"),
        (lambda out: shutil.rmtree(out / "collected"), 1, "parquet is missing or damaged"),
        (lambda out: shutil.rmtree(out / "checkpoint"), 1, "has no checkpoint"),
    ],
)
def test_what_cannot_lead_to_the_same_rows_is_refused_and_left_alone(tmp_path, monkeypatch, spoil, seed, message):
    stakes, out = [stake | {"vx_m_per_day": 0} for stake in field(6)], tmp_path / "run"
    keys = {"collection": [{"at_s": 300, "select": {"all": True}}]}
    cut_short(monkeypatch, make(tmp_path, stakes, DEFAULTS, seed=1, **keys), out, [50])
    spoil(out)
    before = rows(out)
    with pytest.raises(UserError, match=message):
        run_sim(make(tmp_path, stakes, DEFAULTS, seed=seed, **keys), out, resume=True)
    assert rows(out) == before and before["disks"]


def test_processes_do_not_resume_a_sim(tmp_path):
    scenario, run = write(tmp_path, field(9), duration_s=60), tmp_path / "run"
    start_run(load_scenario(scenario), run, {"engine": "sim"})
    before = sorted(run.rglob("*"))
    with pytest.raises(UserError, match="a different engine"):
        run_processes(load_scenario(scenario), run, resume=True)
    assert sorted(run.rglob("*")) == before


def test_views_still_share_their_arrays_memory(tmp_path):
    table = np.zeros((4, 6))
    pickling.dump([table[::-1, 2], table, table.view(complex)[1], table.T], tmp_path / "state", [], tmp_path)
    column, table, row, turned = pickling.load(tmp_path / "state", [], tmp_path)
    table[1, 2] = 7.0
    assert column[2] == row[1] == turned[2, 1] == 7.0


@pytest.mark.parametrize("failing", ["001.pickle.zst", "manifest.json"])
def test_checkpoints_that_do_not_fit_take_no_room_and_stop_nothing(tmp_path, monkeypatch, unbroken, failing):
    scenario, out = load_scenario(unbroken[0]), tmp_path / "run"
    cut_short(monkeypatch, scenario, out, [50], 2)
    before = set(out.glob("checkpoint/*"))

    def short_of_room(write):
        def writing(*arguments):
            if any(str(each).endswith(failing) for each in arguments[:2]):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            write(*arguments)

        return writing

    with monkeypatch.context() as patched:
        patched.setattr("icestake.engines.sim.run.CHECKPOINT_S", 0)
        patched.setattr(pickling, "dump", short_of_room(pickling.dump))
        patched.setattr(checkpoints, "write_whole", short_of_room(checkpoints.write_whole))
        cut_short(monkeypatch, scenario, out, [54])
    assert set(out.glob("checkpoint/*")) == before and len(list(out.glob("disks/*.parquet"))) == 2
    run_sim(scenario, out, resume=True)
    assert rows(out) == unbroken[1]
