"""One machine, with real processes, signals and files. See `double` for what the estimates mean here."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client, system
from icestake.engines.host.capacity import STAKE_BYTES, TWIN_MEMORY_BYTES
from icestake.engines.host.forkserver.heap import HAS_IMMORTALS
from icestake.errors import LaterError, UserError
from icestake.record.reader import Record
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import disk_path, read_disk
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.engines.host import patient
from tests.engines.host.support import (
    PATIENCE_S,
    Launched,
    acks,
    answer,
    estimates,
    eventually,
    frozen,
    held,
    line,
    ranging_ends,
    timeout_once_told,
    total,
)
from tests.storage.test_power_cuts import BLOCK_BYTES, log_end, spoil_block
from tests.world.support import drive, every_fault, fault, field, write

ROUND_S = 60
FOREVER_S = 6_000_000  # which outlasts a test's time limit at any speed-up here


def launch(folder, stakes, *options, out="run", **keys):
    scenario = write(folder / "scenario", stakes, **keys)
    return Launched(folder / "output.txt", "run", scenario, "--out", folder / out, *options)


def cli(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)))


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setenv(patient.IMPATIENT, "")


def test_stakes_wake_and_hear_exactly_as_the_world_says_through_every_fault(tmp_path):
    stakes = field(210)  # enough for two emulators, given the cores
    stakes[5]["planted_s"] = 333
    keys = {"duration_s": 14 * ROUND_S, "fault": every_fault(), "radio": {"budget_bytes_per_hour": 900_000}}
    with launch(tmp_path, stakes, **keys) as run:
        run.finish()
    scenario = load_scenario(tmp_path / "scenario" / "survey.toml")
    record, ids = Record(tmp_path / "run"), scenario.stakes.ids
    sent = {
        (row["stake"], row["t_s"]): row["bytes"] for row in record.table("traffic").to_pylist() if row["bytes"] > 16
    }

    def say(row, t_s):
        return [bytes(sent[ids[row], t_s] - 12)] if (ids[row], t_s) in sent else []

    def ask(row):
        return []

    expected = {(ids[wake.row], wake.t_s): len(wake.frames) for wake in drive(scenario, say, ask, sprints=True)}
    published = {(row["stake"], row["t_s"]): row["y"] for rows in estimates(tmp_path / "run").values() for row in rows}
    assert published.keys() == expected.keys()
    # Ranging, which `drive` leaves out, delays a frame by 64 ms, so that a few reach the following wake.
    assert sum(abs(published[wake] - frames) for wake, frames in expected.items()) < 0.02 * sum(expected.values())
    assert record.table("faults").num_rows == sum(len(rows) for _, rows in scenario.faults)
    assert total(tmp_path / "run", "unexpected_deaths") == total(tmp_path / "run", "skipped_wakes") == 0
    assert total(tmp_path / "run", "simulated_losses") > 0


def test_crashes_end_the_process_and_change_the_disk(tmp_path):
    faults = [fault("crash", 1800, 120, row, disk=disk) for row, disk in enumerate(("keep", "empty", "old"))]
    faults += [fault("pause", 1800, 120, 3), fault("silence", 1800, 600)]  # so that no neighbour refills a disk
    out = Path("a long name with spaces " * 8) / "100% #run?"
    with launch(tmp_path, line(5), out=out, duration_s=2400, fault=faults) as run:
        run.finish()
    rows = estimates(tmp_path / out)
    assert [len({row["x"] for row in rows[f"s{n}"]}) for n in range(5)] == [2, 2, 2, 1, 1]
    assert len({row["x"] for stake in rows.values() for row in stake}) == 8
    assert [rows[f"s{n}"][-1]["vy"] for n in range(5)] == [1920, 1920, 1920, 0, 0]
    keep, empty, old, *_ = (read_disk(disk_path(tmp_path / out / "disks", f"s{n}")) for n in range(5))
    assert max(reading.t_s for reading in keep) > 1400
    assert empty == []
    assert 500 < max(reading.t_s for reading in old) <= 900


def test_a_stake_that_fails_or_hangs_holds_up_nobody(tmp_path, impatient):
    stakes = line(4)
    stakes[1]["id"], stakes[2]["id"] = "faulty", "sleepy"
    with launch(tmp_path, stakes, duration_s=10 * ROUND_S) as run:
        run.finish()
    rows = estimates(tmp_path / "run")
    assert [len(rows[stake]) for stake in ("s0", "faulty", "sleepy", "s3")] == [10, 7, 2, 10]
    assert total(tmp_path / "run", "unexpected_deaths") == 3
    assert total(tmp_path / "run", "skipped_wakes") == 7
    assert "RuntimeError: a bug in the stake" in (tmp_path / "run" / "host.log").read_text()


def test_a_stake_that_hangs_for_good_is_named_and_restarted(tmp_path, impatient):
    stakes = line(2)
    stakes[1]["id"] = "sleepy"
    with launch(tmp_path, stakes, "--speedup", 60, duration_s=FOREVER_S):
        answer(tmp_path / "run", "s0")
        eventually(lambda: len({row["x"] for row in estimates(tmp_path / "run")["sleepy"]}) > 1 or time.sleep(1))
    assert "'sleepy' will be restarted" in (tmp_path / "run" / "host.log").read_text()


def test_an_impossible_speedup_costs_time_only(tmp_path, impatient):
    stakes = line(6)
    stakes[2]["id"] = "slow once"
    with launch(tmp_path, stakes, "--speedup", 1e9, duration_s=20 * ROUND_S) as run:
        run.finish()
    for rows in estimates(tmp_path / "run").values():
        assert [row["t_s"] // ROUND_S for row in rows] == list(range(20))
        assert all(row["epoch"] == int(row["t_s"]) for row in rows)
    assert total(tmp_path / "run", "late_rounds") == 20


@pytest.mark.parametrize("how", ["interrupt", "terminate", "kill", "kill an emulator", "kill the zygote"])
def test_nothing_is_left_running_and_nothing_published_is_lost(tmp_path, how):
    keys = {"duration_s": FOREVER_S, "fault": [fault("pause", 60, FOREVER_S, 1)]}
    with launch(tmp_path, line(4), "--speedup", 600, **keys) as run:
        last = answer(tmp_path / "run", "s0", after_s=180)
        pids = {name: pid for pid, name in run.family().items()}
        assert system.is_stopped(pids["stake s1"])
        target, number, status = {
            "interrupt": (-run.process.pid, signal.SIGINT, 130),
            "terminate": (run.process.pid, signal.SIGTERM, 143),
            "kill": (run.process.pid, signal.SIGKILL, -9),
            "kill an emulator": (pids["emulator 0"], signal.SIGKILL, 2),
            "kill the zygote": (pids["zygote"], signal.SIGKILL, 2),
        }[how]
        os.kill(target, number)
        assert run.process.wait(120) == status
        if "kill" in how:
            eventually(lambda: not run.family())
        assert not run.family()
        assert "Traceback" not in run.output
    assert last["t_s"] in [row["t_s"] for row in estimates(tmp_path / "run")["s0"]]
    assert how == "kill" or not list((tmp_path / "run" / "journal").iterdir())
    with pytest.raises(UserError, match="was killed" if how == "kill" else "has ended"):
        client.ask(tmp_path / "run", "s0")
    with pytest.raises(LaterError):  # exit 75, since `run --resume` can take it
        client.submit(tmp_path / "run", "s0", "s2", 80.0, "tape")


@pytest.fixture(scope="module")
def own_bytes(tmp_path_factory):
    """A real stake's, late in a run. What it shares with the others is left out: under 0.05 MiB each among thousands.

    It gives pages back every 64 wakes, at a moment that its process id decides, so over a cycle is averaged.
    """
    tmp_path = tmp_path_factory.mktemp("memory")
    scenario = survey(Layout(16, gps=3), FOREVER_S // ROUND_S).write(tmp_path)
    first = load_scenario(scenario).stakes.ids[0]
    with Launched(tmp_path / "output.txt", "run", scenario, "--out", tmp_path / "run", module="icestake") as run:
        own_bytes = []
        for number in range(480, 576, 12):
            answer(tmp_path / "run", first, after_s=number * ROUND_S)
            own_bytes += [
                system.kib_field(f"/proc/{pid}/smaps_rollup", "Private_Dirty")
                + system.kib_field(f"/proc/{pid}/status", "VmPTE")
                for pid, name in run.family().items()
                if name.startswith("stake ")
            ]
    assert len(own_bytes) == 8 * 16
    return sum(own_bytes) / len(own_bytes)


@pytest.mark.xfail(
    not HAS_IMMORTALS,
    strict=True,
    raises=AssertionError,
    reason="a stake writes to more of the pages that it inherits, and takes 5.4 MiB",
)
def test_a_real_stake_takes_under_four_mib_late_in_a_run(own_bytes):
    assert own_bytes < 3.9 * 2**20


def test_a_real_stake_takes_less_than_a_machine_must_have_for_it(own_bytes):
    assert own_bytes < STAKE_BYTES + TWIN_MEMORY_BYTES


@pytest.fixture
def live(tmp_path):
    faults = [fault("crash", 0, FOREVER_S, 8), fault("pause", 30, FOREVER_S, 9), ranging_ends(4 * 3600)]
    with launch(tmp_path, line(10), "--speedup", 1200, duration_s=FOREVER_S, fault=faults) as run:
        answer(tmp_path / "run", "s0", after_s=120)
        yield SimpleNamespace(run=tmp_path / "run", launched=run)


def test_ask_is_answered_by_the_stakes_own_process_with_a_row_of_the_record(live):
    reply = json.loads(cli("ask", live.run, "s3", "--json", "--timeout", 60).output)
    assert live.launched.family()[reply["x"]] == "stake s3"
    assert (reply.pop("basis"), reply.pop("error_budget_m")) == ("mesh", {"particles": 0.5})
    assert {name: reply[name] for name in reply.keys() - {"host", "pid"}} in estimates(live.run)["s3"]
    text = cli("ask", live.run, "s3", "--timeout", 60).output
    assert "95% lobe" in text and "its record does not say" in text and "particles      0.50 m" in text


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["ask", "nobody"], "has no stake 'nobody'"),
        (["ask", "s8"], "stake 's8' is not running"),
        (["ask", "s9"], "stake 's9' is paused"),
        (["submit", "s0", "nobody", 5, "--reading", "k"], "has no stake 'nobody'"),
        (["submit", "s0", "s0", 5, "--reading", "k"], "two different stakes"),
        (["submit", "s0", "s1", "nan", "--reading", "k"], "finite"),
        (["submit", "s0", "s1", -5, "--reading", "k"], "impossible"),
        (["submit", "s0", "s1", 1e300, "--reading", "k"], "impossible"),
        (["submit", "s0", "s1", 5, "--reading", ""], "printable text"),
        (["submit", "s9", "s7", 5, "--reading", "paused"], "stake 's9' is paused"),
        (["submit", "s7", "s8", 5, "--reading", "crashed"], "no word that 's8' has stored it"),
    ],
)
def test_clients_are_told_the_cause(live, arguments, cause):
    with timeout_once_told(cause, 2) as timeout_s:
        result = cli(arguments[0], live.run, *arguments[1:], "--timeout", timeout_s)
    assert result.exit_code == (75 if arguments[-1] in ("paused", "crashed") else 2)
    assert cause in result.output
    assert not {"paused", "crashed"} & {ack["reading"] for ack in acks(live.run)}


def test_a_client_of_a_stalled_host_is_told_so_and_then_the_cause(live):
    os.kill(live.launched.process.pid, signal.SIGSTOP)
    try:
        assert "the host does not answer" in cli("ask", live.run, "s8", "--timeout", 2).output
    finally:
        os.kill(live.launched.process.pid, signal.SIGCONT)
    with timeout_once_told(cause := "stake 's8' is not running", 2) as timeout_s:
        assert cause in cli("ask", live.run, "s8", "--timeout", timeout_s).output


def test_submitted_readings_are_on_both_disks_and_in_the_record_once(live):
    def submit(n):
        a, b, key = f"s{n % 6}", f"s{n % 6 + 1}", f"tape {n % 12}"
        client.submit(live.run, a, b, 40.125 + n % 12, key, 120)
        on_disks = held([live.run], [a, b])
        assert on_disks[a, key] == on_disks[b, key] == 40.125 + n % 12

    with ThreadPoolExecutor(36) as pool:
        list(pool.map(submit, range(36)))
    taped = [ack["reading"] for ack in acks(live.run) if ack["reading"].startswith("tape")]
    assert sorted(taped) == sorted(f"tape {n}" for n in range(12))
    assert cli("submit", live.run, "s0", "s1", "-0.5", "--reading", "negative", "--timeout", 120).exit_code == 0
    for other in (("s0", "s1", 7), ("s3", "s4", 40.125)):
        assert "already names another reading" in cli("submit", live.run, *other, "--reading", "tape 0").output


def test_of_rivals_for_one_key_exactly_one_is_acknowledged(live):
    def submit(n):
        with suppress(UserError):
            client.submit(live.run, f"s{n % 3 * 2}", f"s{n % 3 * 2 + 1}", 30.0 + n, f"rival {n // 3}", 120)
            return f"rival {n // 3}", 30.0 + n

    with ThreadPoolExecutor(30) as pool:
        winners = sorted(filter(None, pool.map(submit, range(30))))
    assert [key for key, _ in winners] == [f"rival {n}" for n in range(10)]
    assert sorted((ack["reading"], ack["range_m"]) for ack in acks(live.run) if "rival" in ack["reading"]) == winners


def test_a_stake_killed_or_frozen_from_outside_comes_back_with_an_empty_inbox(live):
    killed, frozen = answer(live.run, "s4"), answer(live.run, "s5")
    os.kill(killed["pid"], signal.SIGKILL)
    os.kill(frozen["pid"], signal.SIGSTOP)
    eventually(lambda: system.is_stopped(frozen["pid"]))
    answer(live.run, "s6", after_s=answer(live.run, "s6")["t_s"] + 6 * ROUND_S)
    os.kill(frozen["pid"], signal.SIGCONT)
    assert answer(live.run, "s4")["pid"] != killed["pid"]
    assert answer(live.run, "s5", after_s=frozen["t_s"] + 6 * ROUND_S)["pid"] == frozen["pid"]
    rows = estimates(live.run)
    assert next(row for row in rows["s4"] if row["x"] != killed["pid"])["y"] == 0
    after_gaps = [row["y"] for before, row in pairwise(rows["s5"]) if row["t_s"] - before["t_s"] > 4 * ROUND_S]
    assert after_gaps and not any(after_gaps)


def test_one_machine_uses_no_network_and_stakes_hold_only_their_own_files(live):
    def are_unix(sockets):
        table = Path("/proc/net/unix").read_text(errors="replace")
        return set(sockets) <= {f"socket:[{entry.split()[6]}]" for entry in table.splitlines()}

    def holds_only_its_own(pid, stake):
        files = (file for file in open_in(pid) if not file.startswith("socket:"))
        return all(file.endswith("/disks") or f"/disks/{stake}-" in file for file in files)

    def open_in(pid):
        files = []
        for fd in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                files += [os.readlink(fd)] if int(fd.name) > 2 else []
        return files

    for pid, name in live.launched.family().items():
        sockets = [file for file in open_in(pid) if file.startswith("socket:")]
        eventually(partial(are_unix, sockets))  # a reader can miss a row while other programs' rows come and go
        if name.startswith("stake "):
            assert len(sockets) == 1
            eventually(partial(holds_only_its_own, pid, name[6:]))  # it opens some for a moment, such as its page map
            assert len(os.listdir(f"/proc/{pid}/task")) == 1
            assert "pydantic" not in Path(f"/proc/{pid}/maps").read_text()  # which any reader of scenarios loads


def test_real_stakes_read_live_altimeters_and_pay_for_their_answers(tmp_path):
    """A stake at the side sinks 25 m in the run, which lengthens its links by up to 7 m."""
    stakes = [{"x": 40 * (n % 3) + n, "y": 40 * (n // 3), "z": 900, "gps": int(n in (0, 2, 6, 8))} for n in range(9)]
    stakes = [stake | {"vz_m_per_day": -1200 * (n == 1)} for n, stake in enumerate(stakes)]
    terrain = {"altimeter": "live", "max_speed_m_per_day": 600}
    scenario = write(tmp_path / "scenario", stakes, {}, duration_s=1800, terrain=terrain, ranging={"answer_bytes": 7})
    for engine in ("processes", "sim"):
        arguments = "run", scenario, "--out", tmp_path / engine, "--engine", engine
        with Launched(tmp_path / "output.txt", *arguments, module=patient.MODULE) as run:
            run.finish()
        sizes = Record(tmp_path / engine).table("traffic")["bytes"].to_pylist()
        errors_m = [abs(complex(row["x"] - 41, row["y"])) for row in estimates(tmp_path / engine)["s1"][-10:]]
        assert sizes.count(9) >= sizes.count(7) > 100 and sum(errors_m) / 10 < 2  # it is 3 with a fixed altitude


def test_a_synced_reading_outlives_a_power_cut_that_spoils_32_kib(tmp_path):
    """At both ends of its link. It is cut when the newest reading is only in the last 32 KiB of one end's log."""
    run, keys = tmp_path / "run", set()

    def submit():
        keys.add(key := f"tape {len(keys):03}")
        client.submit(run, "s0", "s1", 40.0, key, PATIENCE_S)
        return key.encode()

    def cut_after(key):
        with frozen(launched):
            cut = shutil.copytree(run / "disks", tmp_path / f"cut {len(keys)}")
        if all(log_end(disk_path(cut, stake)) >= 8 * BLOCK_BYTES for stake in ("s0", "s1")):  # it starts over at times
            end = log_end(path := disk_path(cut, "s1"))
            at = Path(f"{path}-wal").read_bytes().find(key)
            return at // BLOCK_BYTES > end // BLOCK_BYTES - 8 and key not in path.read_bytes() and cut

    with launch(tmp_path, line(2), "--speedup", 600, duration_s=FOREVER_S, fault=[ranging_ends(3600)]) as launched:
        answer(run, "s0")
        for _ in range(7):
            submit()
        cut = eventually(lambda: cut_after(submit()))
    for path in (disk_path(cut, stake) for stake in ("s0", "s1")):
        end = log_end(path)
        for block in range(8):
            spoil_block(f"{path}-wal", end - block * BLOCK_BYTES, b"\xff")
        assert keys <= {each.key for each in salvage(path)[0]}
        Path(f"{path}-twin").unlink()
    assert not keys <= {each.key for each in salvage(path)[0]}


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_run_resumes_where_it_stopped_with_its_readings_and_keys(tmp_path, is_killed):
    run, keys = tmp_path / "run", {"duration_s": FOREVER_S, "fault": [ranging_ends(4 * 3600)]}
    with launch(tmp_path, line(3), "--speedup", 1200, "--resume", **keys) as first:
        answer(run, "s0", 1200)
        client.submit(run, "s0", "s1", 40.0, "before", PATIENCE_S)
        if not is_killed:
            first.process.terminate()
            first.process.wait(PATIENCE_S)
    stopped_s = Record(run).last_t_s
    with launch(tmp_path, line(3), **keys) as refused:
        assert refused.process.wait(PATIENCE_S) == 2 and "--resume" in refused.output
    with launch(tmp_path, line(4), "--resume", **keys) as refused:
        assert refused.process.wait(PATIENCE_S) == 2 and "a different scenario" in refused.output
    with launch(tmp_path, line(3), "--speedup", 600, "--resume", **keys):
        answer(run, "s0", stopped_s + 600)
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(run, "s1", "s2", 41.0, "before", PATIENCE_S)
        client.submit(run, "s0", "s1", 40.0, "before", PATIENCE_S)
    for rows in estimates(run).values():
        assert all(0 < later["t_s"] - row["t_s"] < 2.5 * ROUND_S for row, later in pairwise(rows))
    assert len(names := [ack["reading"] for ack in acks(run)]) == len(set(names)) and "before" in names
