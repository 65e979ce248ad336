"""Collections in both engines, by scenario and by command."""

import os
import signal

import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client
from icestake.engines.sim import run_sim
from icestake.errors import LaterError
from icestake.storage.collected import read_collected
from icestake.world.scenario import load_scenario
from tests.engines.host import double
from tests.engines.host.support import Launched, acks, answer, eventually, fleet, held, line, ranging_ends
from tests.world.support import fault, write

SPEEDUP = 600
FOREVER_S = 6_000_000  # which outlasts a test's time limit at any speed-up here


def collected(*runs):
    return {(row["stake"], row["reading"]): row["range_m"] for row in read_collected(runs).to_pylist()}


def at_both_ends(acknowledged):
    return {(ack[end], ack["reading"]): ack["range_m"] for ack in acknowledged for end in "ab"}


def collect(run):
    return CliRunner().invoke(main, ["collect", str(run)])


@pytest.mark.parametrize("engine", ["sim", "processes"])
def test_a_crew_takes_the_readings_of_the_selected_stakes_that_run(tmp_path, engine):
    faults = [fault("crash", 1800, 120, 1), fault("pause", 1700, 200, 2), fault("silence", 1700, 200, 3)]
    faults += [fault("crash", 1801, 120, 4, disk="empty")]
    visits = [{"at_s": 1800, "select": {"ids": [f"s{n}" for n in range(5)]}}, {"at_s": 3600}, {"at_s": 1e300}]
    scenario, run = write(tmp_path, line(6), duration_s=3600, fault=faults, collection=visits), tmp_path / "run"
    if engine == "sim":
        run_sim(load_scenario(scenario), run, 2, make_stake=double.Stake)
    else:
        with Launched(tmp_path / "output.txt", "run", scenario, "--out", run) as launched:
            launched.finish()
    rows = pq.read_table(run / "collected").to_pylist()
    first = {(row["stake"], row["reading"]): row["range_m"] for row in rows if row["collected_s"] == 1800}
    assert {stake for stake, _ in first} == {"s0", "s3", "s4"}
    due = at_both_ends(ack for ack in acks(run) if ack["t_s"] < 1800)
    assert {entry for entry in due.items() if entry[0][0] in ("s0", "s3", "s4")} <= first.items()
    assert {row["collected_s"] for row in rows} == {1800, 3600}
    assert {name for _, name in held([run], [f"s{n}" for n in range(6)])} <= {name for _, name in collected(run)}


def test_a_stake_is_told_only_once_its_readings_are_synced(tmp_path, monkeypatch):
    run, synced, told = tmp_path / "run", set(), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))

    def make_stake(config, disk, now_s):
        def check(mark):
            (part,) = (run / "collected").iterdir()
            told.append(config.id in read_collected([run])["stake"].to_pylist())
            assert {part.stat().st_ino, part.parent.stat().st_ino} <= synced

        stake = double.Stake(config, disk, now_s)
        stake.collected = check
        return stake

    scenario = write(tmp_path, line(4), duration_s=2400, collection=[{"at_s": 1800}])
    run_sim(load_scenario(scenario), run, 1, make_stake=make_stake)
    assert told == [True] * 4


def test_collect_reaches_every_host_and_names_one_that_it_cannot(tmp_path):
    scenario = write(tmp_path / "scenario", line(12), duration_s=FOREVER_S, fault=[fault("pause", 0, FOREVER_S, 11)])
    with fleet(tmp_path, scenario, 3, SPEEDUP / 2) as hosts:
        for stake in ("s0", "s4", "s8"):
            answer(hosts.runs[0], stake, after_s=1200)
        due = at_both_ends(eventually(lambda: all(map(acks, hosts.runs)) and acks(*hosts.runs)))
        result = collect(hosts.runs[1])
        assert result.exit_code == 0
        assert "from 11 stakes; 1 stakes are not running" in result.output
        assert due and due.items() <= collected(*hosts.runs).items()
        hosts.hosts[2].kill()
        result = collect(hosts.runs[0])
        assert result.exit_code == 75
        assert "from 8 stakes" in result.output and "1 hosts do not answer (2)" in result.output


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_host_killed_in_a_collection_leaves_nothing_out_of_the_next(tmp_path, monkeypatch, when):
    monkeypatch.setenv("KILLED", when)
    with fleet(tmp_path, write(tmp_path / "scenario", line(4), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        (run,) = hosts.runs
        hosts.hosts[0].kill()
        hosts.start(0, module="tests.engines.host.interrupted")
        answer(run, "s0", after_s=answer(run, "s0")["t_s"] + 1200)
        eventually(lambda: acks(run))
        with pytest.raises(LaterError, match="was killed"):
            client.collect(run)
        eventually(lambda: not hosts.hosts[0].family())
        assert bool(collected(run)) == (when == "after")
        due = at_both_ends(acks(run))
        hosts.start(0)
        answer(run, "s0")
        assert client.collect(run)["stakes"] == 4
    assert due and due.items() <= collected(run).items()
    assert len(read_collected([run])) == len(collected(run))


def test_a_frozen_stake_or_an_unwritable_folder_holds_up_nothing_and_loses_nothing(tmp_path):
    scenario, run = write(tmp_path, line(4), duration_s=FOREVER_S), tmp_path / "run"
    with Launched(tmp_path / "output.txt", "run", scenario, "--out", run, "--speedup", SPEEDUP * 2):
        frozen = answer(run, "s1", after_s=1200)["pid"]
        due = at_both_ends(acks(run))
        (run / "collected").touch()
        assert collect(run).exit_code == 75
        assert "cannot save collected readings" in (run / "host.log").read_text()
        (run / "collected").unlink()
        os.kill(frozen, signal.SIGSTOP)
        assert client.collect(run)["stakes"] == 3
        os.kill(frozen, signal.SIGCONT)
        answer(run, "s1")
        assert collect(run).exit_code == 0
    assert due and due.items() <= collected(run).items()


def test_each_collection_of_a_season_takes_only_what_is_new(tmp_path):
    visits = [{"at_s": 3600 * hours} for hours in (1, 2, 2, 3)]
    scenario, run = write(tmp_path, line(4), duration_s=3 * 3600, collection=visits), tmp_path / "run"
    run_sim(load_scenario(scenario), run, 1, make_stake=double.Stake)
    assert len(list((run / "collected").iterdir())) == 3
    assert len(pq.read_table(run / "collected")) == len(collected(run))
    on_disks = held([run], [f"s{n}" for n in range(4)])  # the last collection has freed all overheard copies
    assert on_disks.items() <= collected(run).items()
    assert {name for _, name in collected(run)} == {name for _, name in on_disks}


def test_a_full_stake_says_collect_first_and_takes_more_afterwards(tmp_path):
    def submit(number):
        arguments = "submit", str(run), "s0", "s1", "40", "--reading", f"{number:0120d}", "--timeout", "60"
        return CliRunner().invoke(main, arguments)

    scenario, run = write(tmp_path, line(2), duration_s=10 * FOREVER_S, fault=[ranging_ends(3600)]), tmp_path / "run"
    with Launched(tmp_path / "output.txt", "run", scenario, "--out", run, "--speedup", 4 * SPEEDUP):
        answer(run, "s0", after_s=3600)
        taken, refusal = next((n, result) for n in range(500) if (result := submit(n)).exit_code)
        assert taken > 5
        assert refusal.exit_code == 3 and "collect them first" in refusal.output
        assert collect(run).exit_code == 0
        assert submit(taken).exit_code == 0
    assert {("s1", f"{n:0120d}") for n in range(taken)} <= collected(run).keys()
