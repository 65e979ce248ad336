"""Several hosts on one machine, which are killed, frozen and replaced."""

import os
import re
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from itertools import pairwise

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines import processes
from icestake.engines.host import client
from icestake.engines.host.addresses import read_hosts
from icestake.engines.host.idempotency import quorum, store
from icestake.engines.host.pace import STALE_ROUNDS
from icestake.engines.host.share import Share
from icestake.engines.host.transport import packets
from icestake.errors import LaterError, UserError
from icestake.record.folders import refuse_other_runs
from icestake.record.machines import reports_in
from icestake.record.reader import Record
from icestake.stake.ledger.disk import Changes
from icestake.storage.collected import collected_parts, read_collected
from icestake.storage.holdings import read_holdings
from icestake.storage.sqlite import SqliteDisk, disk_path
from icestake.world.run_folder import load_run_scenario, start_run
from icestake.world.scenario import load_scenario
from tests.engines.host import hurried
from tests.engines.host.support import (
    LOOPBACK,
    PATIENCE_S,
    Fleet,
    acks,
    answer,
    estimates,
    eventually,
    fleet,
    frozen,
    held,
    line,
    timeout_once_told,
    total,
)
from tests.world.support import fault, write

ROUND_S = 60
SPEEDUP = 240
IDS = [f"s{n}" for n in range(12)]  # four to a host, in order
FOREVER_S = 600_000
LOCKSTEP = "tests.engines.host.lockstep_double"


@pytest.fixture
def three(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        for stake in IDS[::4]:
            answer(hosts.runs[0], stake)
        yield hosts


def assert_durable(runs, acknowledged):
    on_disks = held(runs, IDS)
    assert acknowledged
    for ack in acknowledged:
        assert on_disks[ack["a"], ack["reading"]] == on_disks[ack["b"], ack["reading"]] == ack["range_m"]


def test_a_killed_host_rejoins_and_loses_nothing(three):
    client.submit(three.runs[2], "s3", "s4", 40.5, "across", 120)
    client.submit(three.runs[1], "s5", "s6", 40.25, "within", 120)
    before = answer(three.runs[1], "s5")
    three.hosts[1].kill()
    killed_s = three.now_s()
    answer(three.runs[0], "s3", after_s=killed_s + 3 * ROUND_S)
    client.submit(three.runs[0], "s0", "s1", 39.5, "meanwhile", 120)
    with timeout_once_told("host 1 .* does not answer", 3) as timeout_s:
        asked = CliRunner().invoke(main, ["ask", str(three.runs[0]), "s5", "--timeout", str(timeout_s)])
    assert asked.exit_code == 2 and re.search("host 1 .* does not answer", asked.output)
    restarted_s = three.now_s()
    three.start(1)
    eventually(lambda: answer(three.runs[0], "s4", after_s=restarted_s)["y"] == 4)
    for run, key in ((1, "within"), (1, "across"), (2, "within"), (1, "meanwhile")):
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(three.runs[run], *IDS[4 * run + 2 : 4 * run + 4], 1.0, key, 120)
    client.submit(three.runs[1], "s5", "s6", 40.25, "within", 120)
    three.stop()

    rows = estimates(three.runs[1])["s5"]
    assert before["t_s"] in [row["t_s"] for row in rows]
    back = [row for row in rows if row["x"] != before["x"]]
    assert back[0]["t_s"] >= back[0]["vy"] > restarted_s
    assert back[0]["y"] == 0
    assert all(one["t_s"] // ROUND_S < next_one["t_s"] // ROUND_S for one, next_one in pairwise(rows))
    acknowledged = acks(*three.runs)
    assert {"across", "within", "meanwhile"} <= {ack["reading"] for ack in acknowledged}
    assert_durable(three.runs, acknowledged)
    on_disks = read_holdings(three.runs, IDS).table.to_pylist()
    cut_off = [row for row in on_disks if killed_s + 2 * ROUND_S < row["t_s"] < restarted_s]
    assert not [row for row in cut_off if row["b"] in IDS[4:8]]  # a dead machine's stakes answer no ranging


def test_alarms_outlive_a_killed_host_whose_restart_clears_them(three):
    answer(three.runs[1], "s5", after_s=answer(three.runs[1], "s5")["t_s"] + 2 * ROUND_S)
    three.hosts[1].kill()
    restarted_s = three.now_s()
    three.start(1)
    answer(three.runs[0], "s5", after_s=answer(three.runs[0], "s5", after_s=restarted_s)["t_s"] + 2 * ROUND_S)
    three.stop()
    rows = [row for row in Record(three.runs).table("alarms").sort_by("t_s").to_pylist() if row["stake"] == "s5"]
    assert [(row["about"], row["kind"], row["raised"], row["t_s"] > restarted_s) for row in rows] == [
        ("s5", "gps", True, False),
        ("s5", "gps", False, True),
        ("s5", "gps", True, True),
    ]


def test_readings_outlive_each_machine_in_turn(three):
    acknowledged = []
    for index in (1, 0):
        a, b = IDS[4 * index + 1 : 4 * index + 3]
        client.submit(three.runs[index], a, b, 41.0 + index, f"on {index}", 120)
        three.hosts[index].kill()
        acknowledged += acks(three.runs[index])
        shutil.rmtree(three.runs[index])
        shutil.rmtree(three.data[index])
        three.start(index)
        answer(three.runs[index], a)
        # Other machines' acknowledgements count too: the radio brings those readings back to their end on this one.
        wanted = {(ack[end], ack["reading"]) for ack in acknowledged + acks(*three.runs) for end in "ab"}
        eventually(lambda wanted=wanted: wanted <= held(three.runs, IDS).keys())
    three.stop()
    assert_durable(three.runs, acknowledged + acks(*three.runs))
    assert {"on 0", "on 1"} <= {ack["reading"] for ack in acks(*three.runs)}


@pytest.mark.parametrize("only_logs", [False, True])
def test_readings_return_from_the_run_after_every_data_folder_was_cleaned(three, only_logs):
    client.submit(three.runs[1], "s5", "s6", 40.0, "tape", 120)
    three.stop()
    acknowledged = acks(*three.runs)
    for index, folder in enumerate(three.data):
        shutil.rmtree(folder)
        for saved in (three.runs[index] / "disks").glob("*.sqlite") if only_logs else ():
            saved.unlink()
        three.start(index)
    for stake in IDS:
        answer(three.runs[0], stake)
    eventually(lambda: not any(map(client.collect(three.runs[0]).get, ("failed", "unreached", "absent"))))
    assert {ack["reading"] for ack in acknowledged} <= set(read_collected(three.runs)["reading"].to_pylist())


def test_a_replaced_host_collects_again_what_would_fill_its_stakes(three):
    def submit(key):
        client.submit(three.runs[1], "s5", "s6", 40.0, key, 300)

    def collected():
        return set(read_collected([three.runs[1]])["reading"].to_pylist())

    names = [f"{number:036}" for number in range(90)]
    with ThreadPoolExecutor(30) as pool:
        for start in range(0, len(names), 30):
            client.collect(three.runs[1])
            list(pool.map(submit, names[start : start + 30]))
    three.hosts[1].kill()
    shutil.rmtree(three.runs[1])
    shutil.rmtree(three.data[1])
    three.start(1)
    answer(three.runs[1], "s5")
    eventually(lambda: collected() >= set(names))
    submit("one more")


def test_readings_whose_other_end_is_long_lost_outlive_the_machine_of_their_last_copies(tmp_path):
    """s3 is the only stake of host 0 that s4 hears, so the second copies of their link stay on host 1."""
    hour_s, stakes = 3600, line(12)
    for stake in stakes[4:]:
        stake["x"] += 40
    settings = {
        "round_s": hour_s,
        "duration_s": 50_000 * hour_s,
        "fault": [fault("crash", 60 * hour_s, 1e9, 3, disk="empty")],
    }

    def across():
        return {("s4", ack["reading"]) for ack in acks(three.runs[0]) if (ack["a"], ack["b"]) == ("s4", "s3")}

    with ExitStack() as stack:  # no host may skip the rounds before the crash
        three = Fleet(stack, tmp_path, write(tmp_path / "scenario", stakes, **settings), 3, 8 * hour_s)
        for index in range(3):
            three.start(index, module=LOCKSTEP)
        answer(three.runs[1], "s4", after_s=110 * hour_s)
        wanted = eventually(across)
        three.hosts[1].kill()
        shutil.rmtree(three.runs[1])
        shutil.rmtree(three.data[1])
        three.start(1, module=LOCKSTEP)
        answer(three.runs[1], "s4", after_s=answer(three.runs[1], "s4")["t_s"] + 30 * hour_s)
        eventually(lambda: wanted <= held(three.runs, IDS).keys())
        three.stop()
    assert wanted and wanted <= held(three.runs, IDS).keys()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_reading_that_was_answered_as_its_host_died_is_acknowledged(tmp_path, is_replaced):
    radio = {"loss": 0, "edge_loss": 0, "outage_share": 0}
    with fleet(
        tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S, radio=radio), 3, SPEEDUP
    ) as three:
        three.hosts[1].kill()
        three.start(1, module="tests.engines.host.doomed")
        name = eventually(lambda: re.search(r"died holding (\S+)\n", three.hosts[1].output))[1]
        three.hosts[1].kill()
        if is_replaced:
            shutil.rmtree(three.runs[1])
            shutil.rmtree(three.data[1])
        three.start(1)
        answer(three.runs[1], "s5", after_s=answer(three.runs[1], "s5")["t_s"] + 15 * ROUND_S)
        found = eventually(lambda: [ack for ack in acks(*three.runs) if ack["reading"] == name])
        eventually(lambda: {(found[0][end], name) for end in "ab"} <= held(three.runs, IDS).keys())
        three.stop()
    assert_durable(three.runs, [ack for ack in acks(*three.runs) if ack["reading"] == name])


def test_a_replacement_and_the_folder_that_it_replaced_list_a_faults_stakes_once(tmp_path):
    scenario = write(tmp_path / "scenario", line(4), duration_s=FOREVER_S, fault=[fault("gps_outage", 60, 60)])
    with fleet(tmp_path, scenario, 1, SPEEDUP) as hosts:
        answer(hosts.runs[0], "s1")
        hosts.hosts[0].kill()
        old = hosts.runs[0].rename(tmp_path / "old")
        hosts.start(0)
        answer(hosts.runs[0], "s1")
        hosts.stop()
    for runs in ([old], hosts.runs, [old, *hosts.runs]):
        assert sorted(Record(runs).table("faults")["stake"].to_pylist()) == IDS[:4]


def back_up(hosts, folder):
    """Between two jobs of a lone host."""
    answer(hosts.runs[0], "s1")
    hosts.stop()
    shutil.copytree(folder, folder.with_name("backup"))
    hosts.start(0)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_lone_host_that_loses_its_folder_records_again_what_its_disks_hold(tmp_path, has_backup):
    with fleet(tmp_path, write(tmp_path / "scenario", line(4), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        if has_backup:
            back_up(hosts, hosts.runs[0])
        answer(hosts.runs[0], "s1", after_s=answer(hosts.runs[0], "s1")["t_s"] + 12 * ROUND_S)
        eventually(lambda: acks(hosts.runs[0]))  # a busy host may have skipped those rounds
        client.submit(hosts.runs[0], "s1", "s2", 40.0, "tape", 120)
        hosts.hosts[0].kill()
        before = {(ack["reading"], ack["range_m"]) for ack in acks(hosts.runs[0])}
        shutil.rmtree(hosts.runs[0])
        if has_backup:
            (tmp_path / "backup").rename(hosts.runs[0])
        hosts.start(0)
        answer(hosts.runs[0], "s1")
        client.submit(hosts.runs[0], "s1", "s2", 40.0, "tape", 120)
        hosts.stop()
    after = [(ack["reading"], ack["range_m"]) for ack in acks(hosts.runs[0])]
    assert len(before) > 1 and before <= set(after) and after.count(("tape", 40.0)) == 1


@pytest.mark.parametrize("has_backup", [False, True])
def test_what_was_collected_into_a_folder_that_is_lost_is_collected_again(tmp_path, has_backup):
    with fleet(tmp_path, write(tmp_path / "scenario", line(4), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        (run,) = hosts.runs
        if has_backup:
            back_up(hosts, run)
        answer(run, "s1")
        client.submit(run, "s1", "s2", 40.0, "tape", 120)
        eventually(lambda: not client.collect(run)["failed"])
        hosts.hosts[0].kill()
        before = set(read_collected([run])["reading"].to_pylist())
        shutil.rmtree(run)
        if has_backup:
            (tmp_path / "backup").rename(run)
        hosts.start(0)
        for stake in IDS[:4]:
            answer(run, stake)
        eventually(lambda: not client.collect(run)["failed"])
    assert "tape" in before and before <= set(read_collected([run])["reading"].to_pylist())


def test_a_lone_host_keeps_its_readings_though_its_data_folder_is_cleaned_between_jobs(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(4), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        for key in ("tape", "laser"):
            answer(hosts.runs[0], "s1")
            client.submit(hosts.runs[0], "s1", "s2", 40.0, key, 120)
            hosts.stop()
            shutil.rmtree(hosts.data[0])
            hosts.start(0)
        for stake in ("s1", "s2"):
            answer(hosts.runs[0], stake)
        client.collect(hosts.runs[0])
    assert {"tape", "laser"} <= set(read_collected(hosts.runs)["reading"].to_pylist())


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_lone_host_catches_up_when_its_data_folder_is_restored_from_a_backup(tmp_path, is_killed):
    with fleet(tmp_path, write(tmp_path / "scenario", line(4), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        back_up(hosts, hosts.data[0])
        answer(hosts.runs[0], "s1", after_s=answer(hosts.runs[0], "s1")["t_s"] + 8 * ROUND_S)
        client.submit(hosts.runs[0], "s1", "s2", 40.0, "tape", 120)
        hosts.hosts[0].kill() if is_killed else hosts.stop()
        acknowledged = acks(hosts.runs[0])
        shutil.rmtree(hosts.data[0])
        (tmp_path / "backup").rename(hosts.data[0])
        hosts.start(0)
        for stake in IDS[:4]:
            answer(hosts.runs[0], stake)
        assert not client.collect(hosts.runs[0])["failed"]
        hosts.stop()
    assert_durable(hosts.runs, acknowledged)
    assert {ack["reading"] for ack in acknowledged} <= set(read_collected(hosts.runs)["reading"].to_pylist())


def test_new_keys_are_granted_after_a_cleaning_while_one_of_six_hosts_is_dead(tmp_path):
    with fleet(tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S), 6, SPEEDUP) as hosts:
        for stake in IDS[::2]:
            answer(hosts.runs[0], stake)
        client.submit(hosts.runs[0], "s0", "s1", 40.0, "tape", 120)
        hosts.stop()
        for index in range(5):
            shutil.rmtree(hosts.data[index])
            hosts.start(index)
        for index in range(5):
            answer(hosts.runs[index], f"s{2 * index}")
        client.submit(hosts.runs[0], "s0", "s1", 41.0, "laser", 30)


def test_new_keys_are_granted_while_one_of_three_hosts_is_dead_and_the_others_restart(three):
    client.submit(three.runs[0], "s0", "s1", 40.0, "tape", 120)
    for index in (0, 1):
        three.hosts[index].kill()
    three.start(1)
    answer(three.runs[2], "s5")
    client.submit(three.runs[2], "s9", "s10", 40.0, "laser", 60)
    three.stop()
    for index in (1, 2):
        shutil.rmtree(three.data[index])
        three.start(index)
    answer(three.runs[2], "s5")
    client.submit(three.runs[2], "s5", "s6", 40.0, "radar", 60)
    with pytest.raises(UserError, match="already names another reading"):
        client.submit(three.runs[2], "s9", "s10", 41.0, "tape", 60)


@pytest.mark.parametrize("loses_votes", [False, True])
def test_a_lone_host_keeps_the_key_of_a_waiting_submission_through_a_cleaning(tmp_path, loses_votes):
    with fleet(tmp_path, write(tmp_path / "scenario", line(6), duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        answer(hosts.runs[0], "s0")
        with suppress(LaterError), timeout_once_told("no word that 's5'", 3) as timeout_s:  # they are out of range
            client.submit(hosts.runs[0], "s0", "s5", 200.0, "tape", timeout_s)
        hosts.stop()
        shutil.rmtree(hosts.data[0])
        if loses_votes:
            (hosts.runs[0] / "disks" / store.FILE).write_bytes(b"junk" * 500)
        hosts.start(0)
        answer(hosts.runs[0], "s1")
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(hosts.runs[0], "s1", "s2", 40.0, "tape", 120)


def test_a_stakes_slots_outlive_a_cleaning_among_several_hosts(three):
    def disk():
        return closing(SqliteDisk(disk_path(next(three.data[1].iterdir()), "s5")))

    client.submit(three.runs[1], "s5", "s6", 40.0, "tape", 120)
    three.stop()
    with disk() as before:
        before.commit(Changes(slots=[("lost", b"a neighbour")]))
    for is_cleaned in (False, True):
        if is_cleaned:
            shutil.rmtree(three.data[1])
        three.start(1)
        answer(three.runs[1], "s5")
        three.stop()
    with disk() as after:
        assert after.slot("lost") == b"a neighbour"


def begun_without_a_scale(stack, folder, monkeypatch):
    """Two hosts in a polar grid, of which the first has a folder as 0.6.0 wrote it. The second has none."""
    stakes = [stake | {"y": -1_200_000} for stake in line(8)]
    scenario = write(folder / "scenario", stakes, duration_s=FOREVER_S, crs="EPSG:3413")
    hosts = Fleet(stack, folder, scenario, 2, SPEEDUP, lead_s=0)
    details = {"engine": "processes", "speedup": SPEEDUP, "start_at": hosts.start_at, "hosts": 2, "host": 0}
    with monkeypatch.context() as patch:
        patch.setattr("icestake.world.scenario._with_map_scale", lambda settings, *_: settings)
        start_run(load_scenario(scenario), hosts.runs[0], details)
    return hosts


def test_hosts_go_on_with_a_run_that_began_without_a_scale_only_once_their_scenario_says_so(tmp_path, monkeypatch):
    with ExitStack() as stack:
        hosts = begun_without_a_scale(stack, tmp_path, monkeypatch)
        hosts.start(0)
        assert hosts.hosts[0].process.wait(PATIENCE_S) == 2 and "`map_scale = 1.0`" in hosts.hosts[0].output
        hosts._scenario.write_text(hosts._scenario.read_text().replace("[terrain]", "[terrain]\nmap_scale = 1.0"))
        for index in (0, 1):
            hosts.start(index)
        answer(hosts.runs[0], "s0")
        answer(hosts.runs[1], "s4")
        refuse_other_runs(hosts.runs)
        client.unblock(hosts.runs[0])  # if the refusal took over 10 s, both count as having lost their disks
        client.submit(hosts.runs[0], "s5", "s6", 40.0, "tape", 120)


@pytest.mark.parametrize("started", [3, 2])
def test_hosts_that_all_start_late_with_nothing_take_the_maps_true_scale(tmp_path, started):
    stakes = [stake | {"y": -1_200_000} for stake in line(12)]
    scenario = write(tmp_path / "scenario", stakes, duration_s=FOREVER_S, crs="EPSG:3413")
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, scenario, 3, SPEEDUP, lead_s=-1)
        for index in range(started):
            hosts.start(index)
        for stake in IDS[::4][:started]:
            answer(hosts.runs[0], stake)
        hosts.stop()
    runs = hosts.runs[:started]
    assert {load_run_scenario(run).map_scale for run in runs} == {load_scenario(scenario).map_scale} != {1}
    assert not any(total(run, "packets_foreign") for run in runs)


def test_a_frozen_host_stalls_nobody_and_wakes_to_nothing_stale(three):
    frozen = three.hosts[1].process.pid
    os.killpg(frozen, signal.SIGSTOP)
    frozen_s = three.now_s()
    answer(three.runs[0], "s3", after_s=frozen_s + 8 * ROUND_S)
    client.submit(three.runs[2], "s9", "s10", 40.0, "meanwhile", 120)
    thawed_s = three.now_s()
    os.killpg(frozen, signal.SIGCONT)
    for stake in IDS[4:8]:
        answer(three.runs[1], stake, after_s=thawed_s + 2 * ROUND_S)
    three.stop()
    rows = estimates(*three.runs)
    for stake in IDS[4:8]:
        first = next(row for row in rows[stake] if row["t_s"] > frozen_s + ROUND_S)
        assert first["t_s"] >= thawed_s
        assert first["y"] == 0
    assert max(row["vx"] for stake in rows.values() for row in stake) <= STALE_ROUNDS * ROUND_S
    assert total(three.runs[1], "skipped_rounds") >= 7


def test_a_question_that_waited_for_a_frozen_host_gets_a_fresh_answer(three):
    frozen = three.hosts[1].process.pid
    os.killpg(frozen, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(client.ask, three.runs[1], "s5", 120)
        answer(three.runs[0], "s0", after_s=three.now_s() + 16 * ROUND_S)
        thawed_s = three.now_s()
        os.killpg(frozen, signal.SIGCONT)
        assert waiting.result()["t_s"] >= thawed_s


def test_nothing_is_acknowledged_while_no_other_machine_can_keep_it(three):
    def waits_for(reason, key="alone"):
        with pytest.raises(UserError) as refusal:
            client.submit(three.runs[1], "s5", "s6", 40.0, key, 1)
        return reason in str(refusal.value)

    peer = answer(three.runs[1], "s6")["pid"]
    os.kill(peer, signal.SIGSTOP)
    eventually(lambda: waits_for("has no word that 's6' has stored it"))  # so the key has been granted
    for index in (0, 2):
        os.killpg(three.hosts[index].process.pid, signal.SIGSTOP)
    os.kill(peer, signal.SIGCONT)
    eventually(lambda: waits_for("no second machine"))
    eventually(lambda: waits_for("too few machines answer", "new"))
    assert "alone" not in {ack["reading"] for ack in acks(three.runs[1])}
    os.killpg(three.hosts[2].process.pid, signal.SIGCONT)
    client.submit(three.runs[1], "s5", "s6", 40.0, "alone", 120)
    assert "alone" in {ack["reading"] for ack in acks(three.runs[1])}


def test_a_host_that_is_slow_to_boot_publishes_in_the_round_that_it_joined(tmp_path):
    stakes = line(4)
    stakes[0]["id"] = "slow to boot"
    with fleet(tmp_path, write(tmp_path / "scenario", stakes, duration_s=FOREVER_S), 1, SPEEDUP) as hosts:
        answer(hosts.runs[0], "s1")
        hosts.hosts[0].kill()
        hosts.start(0)
        answer(hosts.runs[0], "s1", after_s=hosts.now_s() + 30 * ROUND_S)
        hosts.stop()
    for rows in estimates(hosts.runs[0]).values():
        first = next(row for row in rows if row["x"] == rows[-1]["x"])
        assert 0 < first["vy"] <= first["t_s"] < first["vy"] + ROUND_S


def test_a_finished_run_has_whole_files_counts_strangers_and_keeps_a_lost_machines_readings(tmp_path, monkeypatch):
    (tmp_path / "ahead").touch()
    monkeypatch.setenv(hurried.AHEAD, str(tmp_path / "ahead"))
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S), 3, SPEEDUP)
        for index in range(3):
            hosts.start(index, module=hurried.MODULE)
        answer(hosts.runs[0], "s0")
        other_run = packets.seal(packets.run_key("another run"), 0, packets.Packet(packets.Kind.BEAT, 1, 1, 0, b""))
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger:
            for datagram in (b"", b"hello", bytes(3000), other_run):
                stranger.sendto(datagram, (LOOPBACK, hosts.ports[0]))
        answer(hosts.runs[2], "s9")
        client.submit(hosts.runs[2], "s9", "s10", 40.0, "orphan", 120)
        answer(hosts.runs[1], "s4")
        hosts.hosts[2].kill()
        hurried.put_forward((FOREVER_S - 60 * ROUND_S - hosts.now_s()) / SPEEDUP)
        for index in (0, 1):
            hosts.hosts[index].finish()
            shutil.rmtree(hosts.data[index])
        hosts.start(0, module=hurried.MODULE)
        hosts.hosts[0].finish()
    assert "already finished" in hosts.hosts[0].output
    assert total(hosts.runs[0], "packets_foreign") == 4
    assert total(hosts.runs[0], "bytes_sent") > 0
    assert not list((hosts.runs[0] / "journal").iterdir())
    (report,) = reports_in(hosts.runs[0])
    last_s = Record(hosts.runs[0]).last_t_s
    skipped_s = sum(end_s - max(start_s, last_s) for start_s, end_s in report["skips_s"] if end_s > last_s)
    assert report["last_s"] == FOREVER_S and last_s + skipped_s > FOREVER_S - 3 * ROUND_S
    assert_durable(hosts.runs[:2], acks(*hosts.runs))


def secret_option(path, content):
    path.write_bytes(content)
    return "--secret", path


def test_hosts_with_one_secret_keep_their_disks_and_name_a_host_with_another(three, tmp_path):
    client.submit(three.runs[0], "s0", "s1", 40.0, "before", 120)
    three.stop()
    for index, ending in enumerate((b"", b"\r\n", b"!")):
        three.start(index, *secret_option(tmp_path / f"secret{index}", b"0123456789abcdef" + ending))
    answer(three.runs[0], "s5")
    eventually(lambda: re.search("host 2 .* is ignored: .*secret", three.hosts[1].output))
    assert [len(list(folder.iterdir())) for folder in three.data] == [1] * 3


@pytest.mark.parametrize("has_secret", [True, False])
def test_it_takes_a_secret_to_keep_a_program_that_knows_the_settings_from_speaking_for_a_host(tmp_path, has_secret):
    scenario = write(tmp_path / "scenario", line(12), duration_s=FOREVER_S)
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, scenario, 2, SPEEDUP)
        hosts.start(0, *secret_option(tmp_path / "secret", b"0123456789abcdef") * has_secret)
        answer(hosts.runs[0], "s0")
        addresses = read_hosts(tmp_path / "hosts.txt")
        share = Share(loaded := load_scenario(scenario), tmp_path, SPEEDUP, hosts.start_at, addresses)
        key = processes._key(share, loaded.key)
        stranger = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        stranger.bind(addresses[1][:2])
        life = packets._HEADER.unpack_from(stranger.recv(packets.PACKET_BYTES), packets._TAG_BYTES)[3]
        stranger.sendto(packets.seal(key, 0, packets.Packet(packets.Kind.BEAT, 1, 1, 0, b"", life)), addresses[0][:2])
        answer(hosts.runs[0], "s0", after_s=hosts.now_s() + 2 * ROUND_S)
        hosts.stop()
    assert (total(hosts.runs[0], "packets_received") == 0) == has_secret


def test_a_collection_from_a_replaced_host_waits_for_mirrors_that_answer_late(three):
    client.submit(three.runs[0], "s0", "s1", 40.0, "tape", 120)
    three.hosts[0].kill()
    for folder in (three.runs[0], three.data[0]):
        shutil.rmtree(folder)
    for index in (1, 2):
        os.killpg(three.hosts[index].process.pid, signal.SIGSTOP)
    three.start(0)
    answer(three.runs[0], "s0")
    with ThreadPoolExecutor() as pool:
        collecting = pool.submit(client.collect, three.runs[0])
        answer(three.runs[0], "s0", after_s=three.now_s() + 12 * ROUND_S)
        for index in (1, 2):
            os.killpg(three.hosts[index].process.pid, signal.SIGCONT)
        done = collecting.result()

    def is_collected():
        return "tape" in read_collected(three.runs)["reading"].to_pylist()

    assert done["failed"] or done["unreached"] or is_collected()
    eventually(lambda: not any(map(client.collect(three.runs[0]).get, ("failed", "unreached"))))
    assert is_collected()


def test_new_keys_wait_for_unblock_after_two_of_three_hosts_lose_their_disks_together(three):
    for index in range(3):
        client.submit(three.runs[index], *IDS[4 * index : 4 * index + 2], 40.0, f"tape {index}", 120)
    answer(three.runs[0], "s0", after_s=three.now_s() + 2 * SPEEDUP)
    for index in (1, 2):
        three.hosts[index].kill()
        shutil.rmtree(three.runs[index])
        shutil.rmtree(three.data[index])
    with frozen(three.hosts[0]):
        for index in (1, 2):
            three.start(index)
        for index in (1, 2):
            answer(three.runs[index], IDS[4 * index])
    eventually(lambda: "icestake unblock" in three.hosts[1].output)
    with (
        pytest.raises(UserError, match=r"try again later.*icestake unblock"),
        timeout_once_told("icestake unblock", 3) as timeout_s,
    ):
        client.submit(three.runs[0], "s0", "s1", 41.0, "laser", timeout_s)
    assert CliRunner().invoke(main, ["unblock", str(three.runs[0])]).exit_code == 0
    client.submit(three.runs[0], "s0", "s1", 41.0, "laser", 120)


def test_a_key_outlives_every_machine_but_one_that_keeps_a_copy_of_its_reading(tmp_path):
    machines = [[index] for index in range(4)]
    key = next(
        name for name in map("tape {}".format, range(99)) if 1 not in quorum.homes(machines, quorum._digest(name))
    )
    with fleet(tmp_path, write(tmp_path / "scenario", line(12), duration_s=FOREVER_S), 4, SPEEDUP) as four:
        for stake in IDS[::3]:
            answer(four.runs[0], stake)
        client.submit(four.runs[0], "s0", "s1", 40.0, key, 120)
        eventually(lambda: any(key.encode() in path.read_bytes() for path in four.data[1].glob("*/mirror/0-*")))
        for index in (0, 2, 3):
            four.hosts[index].kill()
            shutil.rmtree(four.runs[index])
            shutil.rmtree(four.data[index])
        for index in (0, 2, 3):
            four.start(index)
        answer(four.runs[3], "s10")
        with pytest.raises(UserError, match="already names another reading"):
            client.submit(four.runs[3], "s10", "s11", 41.0, key, 120)


def test_a_reading_from_before_an_upgrade_is_collected_under_its_old_id_by_a_replacement_too(three):
    def collect():
        eventually(lambda: not any(map(client.collect(three.runs[0]).get, ("failed", "unreached", "absent"))))
        return [row for part in collected_parts(three.runs) for row in part.to_pylist()]

    eventually(lambda: all(map(acks, three.runs)))
    three.stop()
    stopped_s = three.now_s()
    for path in (path for run in three.runs for path in run.glob("hosts/*-*.json")):
        path.write_text(path.read_text().replace("has_ranges_in_ids", "as in 0.10.0"))
    for index in range(3):
        three.start(index)
    started_s = three.now_s()
    eventually(lambda: any(ack["last_s"] > started_s for ack in acks(three.runs[1])))
    three.hosts[1].kill()
    shutil.rmtree(three.runs[1])
    shutil.rmtree(three.data[1])
    three.start(1)
    eventually(lambda: any(row["stake"] == "s5" and row["t_s"] < stopped_s for row in collect()))
    assert {("@" in row["reading"], row["t_s"] > stopped_s) for row in collect()} == {(False, False), (True, True)}
