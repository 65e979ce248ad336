"""`icestake replace`, on hosts that really run."""

import shutil
import signal
import time

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client
from icestake.errors import UserError
from icestake.field.status import describe, read_status
from icestake.record.gathering import gather
from icestake.record.reader import Record
from tests.engines.host.support import LOOPBACK, PATIENCE_S, PORTS, answer, eventually, fleet, held, line
from tests.engines.test_retire import FOREVER_S, SPEEDUP, retire
from tests.world.support import write


def replace(run, *arguments):
    result = CliRunner().invoke(main, ["replace", str(run), *arguments])
    return result.exit_code, result.output


def start_elsewhere(hosts, index, **options):
    address = f"{LOOPBACK}:{next(PORTS)}"
    for folders in (hosts.runs, hosts.data):
        folders[index] = folders[index].with_name(f"new {folders[index].name}")
    hosts.start(index, "--address", address, **options)
    return address


def test_new_machines_take_the_places_of_a_dead_host_and_a_retired_one_and_the_old_one_is_fenced(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(8), duration_s=FOREVER_S), 4, SPEEDUP) as hosts:
        run, old = hosts.runs[0], (hosts.runs[2], hosts.data[2])
        for index in range(4):
            answer(hosts.runs[index], f"s{2 * index}")
            client.submit(run, f"s{2 * index}", f"s{2 * index + 1}", 40.0, f"on {index}", 120)
        for place, cause in (
            (f"2={LOOPBACK}:1", "still answers"),
            (f"2={LOOPBACK}:{hosts.ports[1]}", "different ports"),
            (f"4={LOOPBACK}", "no host 4"),
            ("2=two words", "not a host name"),
            ("2", "such as"),
        ):
            code, said = replace(run, place)
            assert code == 2 and cause in said

        hosts.hosts[3].kill()
        hosts.await_silence(0, 3)
        assert retire(run, 3)[0] == 0
        hosts.hosts[2].kill()
        addresses = {index: start_elsewhere(hosts, index) for index in (2, 3)}
        eventually(lambda: "waiting for word" in hosts.hosts[3].output)
        hosts.await_silence(0, 2)
        assert replace(run, *(f"{index}={address}" for index, address in addresses.items()), "--switched-off")[0] == 0
        for index, stake in ((2, "s4"), (3, "s6")):
            eventually(lambda: (stake, f"on {index}") in held([hosts.runs[index]], [stake]))  # noqa: B023
        client.unblock(run)  # two empty disks are most homes of some keys
        client.submit(run, "s5", "s6", 40.0, "new", 120)
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(run, "s6", "s7", 41.0, "on 0", 120)
        eventually(lambda: not any(map(client.collect(run).get, ("failed", "unreached"))))

        new, hosts.runs[2], hosts.data[2] = hosts.hosts[2], *old
        hosts.start(2)
        assert hosts.hosts[2].process.wait(PATIENCE_S) == 2
        assert f"host 2 was replaced by {addresses[2]}" in hosts.hosts[2].output
        answer(run, "s4", hosts.now_s())
        new.kill()
        hosts.stop()
    shutil.rmtree(hosts.data[3])
    assert gather(hosts.runs[:2]).doubts == ["the disks of hosts 2, 3 are in none of these folders"]


def test_a_spare_runs_no_round_from_before_it_has_the_place_and_the_old_machine_none_once_it_is_told(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        for index in range(3):
            answer(hosts.runs[index], f"s{2 * index}")
        old, old_run = hosts.hosts[2], hosts.runs[2]
        address = start_elsewhere(hosts, 2)
        eventually(lambda: "waiting for word" in hosts.hosts[2].output)
        answer(old_run, "s4", hosts.now_s() + 120)
        old.process.send_signal(signal.SIGSTOP)
        frozen_s = hosts.now_s()
        hosts.await_silence(0, 2)
        assert replace(hosts.runs[0], f"2={address}", "--switched-off")[0] == 0
        answer(hosts.runs[0], "s4", hosts.now_s())
        old.process.send_signal(signal.SIGCONT)
        eventually(lambda: "host 2 now runs at" in (old_run / "host.log").read_text())
        told_s = hosts.now_s()
        assert old.process.wait(PATIENCE_S) == 2
        hosts.stop()
    assert min(Record(hosts.runs[2]).table("estimates")["t_s"].to_pylist()) > frozen_s
    assert Record(old_run).last_t_s < told_s + 60


def test_status_names_hosts_whose_copies_are_on_too_few_machines_until_the_lost_one_is_back(tmp_path):
    def short():
        return read_status(hosts.runs)["short_of_copies"]

    with fleet(tmp_path, write(tmp_path / "scenario", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        for index in range(3):
            answer(hosts.runs[index], f"s{2 * index}", 200)
        hosts.hosts[2].kill()
        eventually(lambda: time.sleep(1) or short() == [0, 1])
        assert "Host 0, 1 reached too few others" in describe(read_status(hosts.runs))
        hosts.start(2)
        eventually(lambda: time.sleep(1) or not short())
