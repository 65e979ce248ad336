import csv
import hashlib
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial

import pyarrow.parquet as pq
import pytest

from icestake.engines import backhaul
from icestake.engines.sim import USAGE_FILE, checkpoints, run_sim
from icestake.engines.sim.post import Post
from icestake.engines.sim.run import default_workers, share_out
from icestake.engines.sim.workers import WorkerError, Workers
from icestake.errors import UserError
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Ellipse, Estimate, Output, Reading, address
from icestake.storage.holdings import read_holdings
from tests.world.support import DEFAULTS, every_fault, fault, field, make, pairs, write


class Diarist:
    """Writes one reading a wake. Its estimate shows its boot time, its wakes since, and a digest of all it has met."""

    def __init__(self, config, disk, now_s):
        self.id, self.address, self.disk, self.boot_s = config.id, address(config.id), disk, now_s
        self.met, self.wakes = hashlib.blake2b(repr(config).encode()), 0

    def listen(self, now_s, frames, fixes, timer_s):
        self.met.update(repr((now_s, frames, fixes)).encode())
        self.now_s, self.wakes = now_s, self.wakes + 1
        return [int.from_bytes(frame.payload[:6]) for frame in frames[:2]]

    def speak(self, ranges_m):
        self.met.update(repr(ranges_m).encode())
        digest = self.met.digest()
        reading = Reading(self.address, address("s1" if self.id == "s0" else "s0"), self.now_s // 60, digest[0])
        if not self.disk.log(reading.b, reading.t_s, reading.t_s):
            self.disk.commit(Changes(add=[reading]))
        estimate = Estimate(self.wakes, 0, self.boot_s, int.from_bytes(digest[:6]), 0, 0, 0, (Ellipse(0, 0, 1, 1, 0),))
        return Output([self.address.to_bytes(6) + digest[: digest[1] // 4]], estimate, [reading], ["hello"])


def table(run, name):
    return sorted(pq.read_table(run / name).to_pylist(), key=repr)


@pytest.mark.parametrize("collisions", [False, True])
def test_any_number_of_workers_gives_the_same_record(tmp_path, collisions):
    keys = {"radio": {"collisions": collisions}, "terrain": {"max_speed_m_per_day": 1e6}, "fault": every_fault()}
    scenario = make(tmp_path, field(120), DEFAULTS, duration_s=900, **keys)
    records = []
    for workers in (1, 2, 5):
        run = tmp_path / str(workers)
        assert run_sim(scenario, run, workers, make_stake=Diarist).workers == workers
        held = read_holdings([run], scenario.stakes.ids).table.to_pylist()
        records.append([held, *(table(run, name) for name in ("estimates", "traffic", "acks", "faults"))])
    assert records[0] == records[1] == records[2]
    assert all(records[0])
    assert len(records[0][-1]) == 9 * 24


def test_workers_that_wait_only_for_their_neighbours_give_the_same_record(tmp_path, monkeypatch):
    """The handheld alone joins the two halves."""
    stakes = [{"x": 5 * row + 100 * (row >= 240), "y": 7 * (row % 5)} for row in range(480)]
    scenario = make(tmp_path, stakes, DEFAULTS, duration_s=600, handheld=[{"id": "team", "x": 1248, "y": 0}])
    legs, step = [], Workers.step
    monkeypatch.setattr(Workers, "step", lambda workers, number: (legs.append(number), step(workers, number)))
    for workers in (1, 8):
        run_sim(scenario, tmp_path / str(workers), workers, make_stake=Diarist)
    assert table(tmp_path / "1", "estimates") == table(tmp_path / "8", "estimates") and len(legs) < 14


@pytest.mark.parametrize(
    ("cores", "stakes", "workers"), [(32, 50, 1), (32, 1000, 10), (32, 9000, 32), (32, 20_000, 128), (1, 20_000, 1)]
)
def test_only_a_large_survey_has_more_workers_than_cores(monkeypatch, cores, stakes, workers):
    monkeypatch.setattr("icestake.engines.sim.run.cores", lambda: cores)
    assert default_workers(stakes) == workers


def test_workers_that_share_cores_get_one_region_each_and_keep_it_on_another_machine(tmp_path, monkeypatch):
    stakes = [{"x": 5 * row, "y": 7 * (row % 5)} for row in range(400)]
    scenario = make(tmp_path, stakes, DEFAULTS, duration_s=120, handheld=[{"id": "team", "x": 0, "y": 0}])
    assert list(owners := share_out(scenario, 4, 2)) == sorted(owners) != list(share_out(scenario, 4, 4))
    dealt = []
    monkeypatch.setattr(Workers, "__init__", lambda _, job, *rest: dealt.append(list(job.owners)) or 1 / 0)
    for cores in (2, 4):
        monkeypatch.setattr(checkpoints, "cores", partial(int, cores))
        with pytest.raises(ZeroDivisionError):
            run_sim(scenario, tmp_path / "run", 4, make_stake=Diarist, resume=True)
    assert dealt == [list(owners)] * 2


def test_a_worker_does_not_take_its_next_order_for_the_death_of_its_parent(monkeypatch):
    monkeypatch.setattr("icestake.engines.sim.post._ORPHAN_MS", 0)
    parent, worker = multiprocessing.Pipe()
    parent.send("the next leg")
    with closing(Post(2)) as post, ThreadPoolExecutor(1) as pool:
        early = pool.submit(post.exchange, 0, 0, {1: b"early"}, [1], worker.fileno())
        assert not wait([early], 0.2).done
        assert post.exchange(1, 0, {0: b"late"}, [0], worker.fileno()) == [b"early"] and early.result() == [b"late"]
        parent.close()
        with pytest.raises(EOFError):
            post.exchange(0, 1, {}, [1], worker.fileno())


def test_the_office_is_opened_once_for_all_workers(tmp_path, monkeypatch):
    def noting(*arguments, open_office=backhaul.open_office):
        (tmp_path / f"opened-{os.getpid()}").touch()
        open_office(*arguments)

    monkeypatch.setattr(backhaul, "open_office", noting)
    stakes = [stake | {"gateway": int(row == 0)} for row, stake in enumerate(pairs(3, 50))]
    run_sim(make(tmp_path, stakes, duration_s=60), tmp_path / "run", 3, make_stake=Diarist)
    assert len(list(tmp_path.glob("opened-*"))) == 1 and (tmp_path / "run/office/run.json").exists()


@pytest.mark.parametrize(
    ("faults", "lives", "held"),
    [
        ([fault("pause", 240, 120)], {0: [0, 1, 2, 3, 6, 7]}, [0, 1, 2, 3, 6, 7]),
        ([fault("crash", 240, 120)], {0: [0, 1, 2, 3], 360: [6, 7]}, [0, 1, 2, 3, 6, 7]),
        ([fault("crash", 240, 120, disk="empty")], {0: [0, 1, 2, 3], 360: [6, 7]}, [6, 7]),
        ([fault("crash", 240, 120, disk="old")], {0: [0, 1, 2, 3], 360: [6, 7]}, [0, 1, 6, 7]),
        ([fault("crash", 420, 900, disk="empty")], {0: list(range(7))}, []),
        ([fault("crash", 60 * n, 0) for n in range(8)], {60 * n: [n] for n in range(8)}, list(range(8))),
        (
            [fault("crash", 180, 60, disk="empty"), fault("pause", 120, 180), fault("crash", 240, 120, disk="old")],
            {0: [0, 1], 360: [6, 7]},
            [0, 1, 6, 7],
        ),
    ],
)
def test_what_a_stake_and_its_disk_keep_through_faults(tmp_path, faults, lives, held):
    scenario = make(tmp_path, pairs(8, 50), duration_s=480, fault=faults)
    run_sim(scenario, tmp_path / "run", 1, make_stake=Diarist)
    estimates, disks = table(tmp_path / "run", "estimates"), read_holdings([tmp_path / "run"], scenario.stakes.ids)
    expected = [(boot_s, wakes, n) for boot_s, rounds in lives.items() for wakes, n in enumerate(rounds, 1)]
    for stake in scenario.stakes.ids:
        assert sorted((e["x"], e["epoch"], e["t_s"] // 60) for e in estimates if e["stake"] == stake) == expected
        assert [row["t_s"] for row in disks.table.to_pylist() if row["stake"] == stake] == held


def test_a_run_leaves_its_usage_and_the_stakes_notes(tmp_path):
    usage = run_sim(make(tmp_path, pairs(2, 50), duration_s=180), tmp_path / "run", 64, make_stake=Diarist)
    assert json.loads((tmp_path / "run" / USAGE_FILE).read_text()) == usage._asdict()
    assert (usage.workers, usage.stake_rounds) == (4, 12)
    assert usage.cpu_s >= usage.stake_cpu_s >= 0
    assert "".join(log.read_text() for log in (tmp_path / "run/logs").iterdir()).count("stake 's3': hello") == 3


def failing(mishap):
    class Failing(Diarist):
        def speak(self, ranges_m):
            if self.id == "s3" and self.wakes == 3:
                mishap()
            return super().speak(ranges_m)

    return Failing


@pytest.mark.parametrize(
    ("mishap", "error", "message"),
    [
        (lambda: 1 / 0, WorkerError, "ZeroDivisionError.*\nin stake 's3'"),
        (lambda: os.kill(os.getpid(), signal.SIGKILL), UserError, "died with exit code -9"),
    ],
)
def test_a_failure_ends_the_run_and_every_worker(tmp_path, mishap, error, message):
    before = set(multiprocessing.active_children())
    with pytest.raises(error, match=message):
        run_sim(make(tmp_path, pairs(20, 50)), tmp_path / "run", 3, make_stake=failing(mishap))
    assert set(multiprocessing.active_children()) <= before


@pytest.mark.parametrize("workers", [1, 3])
def test_an_interrupt_keeps_the_record_so_far_and_leaves_no_worker(tmp_path, workers):
    before, parent = set(multiprocessing.active_children()), os.getpid()
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            interrupting = failing(lambda: os.kill(parent, signal.SIGINT))
            run_sim(make(tmp_path, pairs(20, 50)), tmp_path / "run", workers, make_stake=interrupting)
    finally:
        signal.signal(signal.SIGINT, handler)
    assert set(multiprocessing.active_children()) <= before
    assert sum(row["t_s"] < 120 for row in table(tmp_path / "run", "estimates")) == 80


def test_real_stakes_give_the_same_record_on_any_number_of_workers(tmp_path):
    stakes = [stake | {"vx_m_per_day": 1} for stake in field(40)]
    scenario = make(tmp_path, stakes, DEFAULTS, duration_s=1200, fault=every_fault())
    for workers in (1, 3):
        run_sim(scenario, tmp_path / str(workers), workers)
    for name in ("estimates", "traffic", "acks"):
        assert table(tmp_path / "1", name) == table(tmp_path / "3", name) != []


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGHUP])
def test_a_sim_whose_whole_group_is_told_to_stop_writes_its_disks(tmp_path, stop, workers):
    stakes = [stake | {"vx_m_per_day": 0} for stake in field(40)]
    scenario, run = write(tmp_path, stakes, DEFAULTS, duration_s=30 * 86400), tmp_path / "run"
    command = [sys.executable, "-m", "icestake", "run", scenario, "--out", run, "--engine", "sim", "--workers"]
    heed = partial(signal.signal, stop, signal.SIG_DFL)  # under nohup, the sim would rightly ignore SIGHUP
    with subprocess.Popen([*command, str(workers)], start_new_session=True, preexec_fn=heed) as sim:
        try:
            deadline_s = time.monotonic() + 300
            while sim.poll() is None and not list(run.glob("acks/*.parquet")):
                assert time.monotonic() < deadline_s
                time.sleep(0.1)
            os.killpg(sim.pid, stop)
            sim.wait(300)
        finally:
            if sim.poll() is None:
                os.killpg(sim.pid, signal.SIGKILL)
    assert sim.returncode == 128 + stop
    subprocess.run([*command[:3], "readings", run, "--out", tmp_path / "readings.csv"], check=True)
    with (tmp_path / "readings.csv").open() as file:
        held = {row["reading"] for row in csv.DictReader(file)}
    assert held >= {row["reading"] for row in table(run, "acks")} != set()


def test_parts_grow_with_the_run(tmp_path, monkeypatch):
    monkeypatch.setattr("icestake.engines.sim.share._MOST_FLUSH_ROUNDS", 1)
    run_sim(make(tmp_path, pairs(1, 50), duration_s=300 * 60), tmp_path / "run", make_stake=Diarist)
    assert len(list(tmp_path.glob("run/estimates/*"))) < 60 and len(table(tmp_path / "run", "estimates")) == 600
