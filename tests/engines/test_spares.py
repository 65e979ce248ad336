"""Spares and `status`, on hosts that really run. Deadlines are judged in `tests/benchmarks/test_cluster_spares.py`."""

import json
import time
from contextlib import suppress

import pytest

from icestake.engines import processes
from icestake.engines.host import client
from icestake.engines.host.addresses import read_listing
from icestake.errors import UserError
from icestake.record.gathering import gather
from icestake.world.scenario import load_scenario
from tests.engines.host.support import PATIENCE_S, Fleet, answer, estimates, eventually, fleet, frozen, held, line
from tests.engines.test_processes import cli
from tests.engines.test_retire import FOREVER_S, SPEEDUP
from tests.world.support import write


def states(run):
    with suppress(UserError):
        return [each["state"] for each in client.hosts(run)["hosts"]]


def test_any_host_names_a_dead_one_and_says_what_to_do(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        answer(run := hosts.runs[1], "s2", 200)
        eventually(lambda: states(run) == ["running"] * 3)
        hosts.hosts[2].kill()
        eventually(lambda: "host 2 (" in (run / "host.log").read_text() and states(run)[2] == "dead")
        said = eventually(lambda: "1 DEAD" in (output := cli("status", run).output) and output)
        assert f":{hosts.ports[2]}): dead, paused or cut off. Run the host's command again" in said
        cluster = eventually(lambda: json.loads(cli("status", *hosts.runs[::-1], "--json").output)["cluster"])
        assert cluster["spares"] is None and cluster["hosts"][2]["heard_s"] >= 5
        hosts.hosts[0].kill()
        eventually(lambda: "hears too few machines" in cli("status", run).output)
        hosts.start(0)
        hosts.start(2)
        eventually(lambda: states(run) == ["running"] * 3)
        hosts.stop()
    assert json.loads(cli("status", run, "--json").output)["cluster"] is None


@pytest.mark.parametrize("is_killed", [True, False])
def test_a_spare_takes_over_with_every_reading_and_no_wake_is_run_twice(tmp_path, is_killed):
    scenario = write(tmp_path / "scenario", line(6), duration_s=FOREVER_S)
    with fleet(tmp_path, scenario, 3, SPEEDUP, spares=2) as hosts:
        run, old = hosts.runs[1], hosts.hosts[0]
        eventually(lambda: states(run) == ["running"] * 3)
        hosts.start(3)
        hosts.start(4)
        client.submit(run, "s0", "s1", 40.0, "before", PATIENCE_S)
        eventually(lambda: client.hosts(run, PATIENCE_S)["spares"] == 2)
        with pytest.raises(UserError, match="spare that has taken no host's place"):
            client.ask(hosts.runs[3], "s0")
        if is_killed:
            old.kill()
        with frozen(old):
            eventually(lambda: client.hosts(run, PATIENCE_S)["hosts"][0]["is_replaced"])
            last = answer(run, "s0")
        if is_killed:
            hosts.start(0)
        assert hosts.hosts[0].process.wait(PATIENCE_S) == 2 and "host 0 was replaced by" in hosts.hosts[0].output
        (spare,) = (index for index in (3, 4) if "takes over as host 0" in hosts.hosts[index].output)
        eventually(lambda: ("s0", "before") in held([hosts.runs[spare]], ["s0"]))
        client.submit(hosts.runs[spare], "s0", "s1", 40.0, "after", PATIENCE_S)
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(run, "s0", "s1", 41.0, "before", PATIENCE_S)
        assert answer(run, "s0")["t_s"] >= last["t_s"]
        assert cli("status", *hosts.runs[::-1]).exit_code == 0
        hosts.stop()
        for index in (1, 2, spare):
            hosts.start(index)
        answer(hosts.runs[spare], "s0", hosts.now_s())
        hosts.stop()
    assert estimates(hosts.runs[0])["s0"][-1]["t_s"] < estimates(hosts.runs[spare])["s0"][0]["t_s"]
    for runs in (hosts.runs, hosts.runs[:0:-1]):
        found = gather(runs)
        assert not found.doubts and {"before", "after"} <= set(found.on_disks["reading"].to_pylist())


def test_a_host_without_a_lease_runs_no_round_and_answers_nobody_until_it_hears_the_others(tmp_path):
    scenario = write(tmp_path / "scenario", line(6), duration_s=FOREVER_S)
    with fleet(tmp_path, scenario, 3, SPEEDUP, spares=1) as hosts:
        for index in range(3):
            answer(run := hosts.runs[index], f"s{2 * index}")
        with frozen(hosts.hosts[0], hosts.hosts[1]):
            eventually(lambda: client.hosts(run, PATIENCE_S)["is_cut_off"] and states(run)[2] == "waiting")
            eventually(lambda: "stakes_stopped" in client.hosts(run, PATIENCE_S)["hosts"][2]["troubles"])
            stopped_s = hosts.now_s()
            with pytest.raises(UserError):
                client.ask(run, "s4", 2.0)
            thawed_s = hosts.now_s()
        answer(run, "s4", thawed_s)
        hosts.stop()
    assert not [row for row in estimates(run)["s4"] if stopped_s + 60 < row["t_s"] < thawed_s]


def test_a_spare_that_was_never_needed_ends_with_the_run_and_its_folder_does_no_harm(tmp_path):
    """The run is over before any host could have been silent for long enough."""
    with fleet(tmp_path, write(tmp_path / "scenario", line(6), duration_s=2400), 3, SPEEDUP, spares=1) as hosts:
        hosts.start(3)
        for host in hosts.hosts.values():
            host.finish()
    runs = hosts.runs[::-1]
    assert "takes over" not in hosts.hosts[3].output and gather(runs).doubts == gather(runs[1:]).doubts
    for command in ("status", "check"):
        with_it, without = (cli(command, *given, "--json") for given in (runs, runs[1:]))
        assert with_it.exit_code == without.exit_code
        assert with_it.output.replace(str(runs[0]), str(runs[1])) == without.output


def test_a_spare_that_no_host_ever_answered_says_so_and_fails(tmp_path, monkeypatch):
    scenario = write(tmp_path / "scenario", line(6), duration_s=600)
    Fleet(None, tmp_path, scenario, 3, SPEEDUP, spares=1)
    hosts, spares = read_listing(tmp_path / "hosts.txt")
    monkeypatch.setattr(processes, "_UNHEARD_S", 0.0)
    monkeypatch.setattr(processes.Share, "has_opened", lambda self: True)
    ages_s = iter([-1.0, 1.0])  # the run ends after one turn of waiting
    monkeypatch.setattr(processes.Share, "age_s", lambda self, t_s: next(ages_s))
    with pytest.raises(UserError, match="no host ever answered this spare"):
        processes.run_host(load_scenario(str(scenario)), tmp_path / "run", hosts, 3, time.time(), 600, spares=spares)
