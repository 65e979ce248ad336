"""What `submit` and `readings` say when machines are lost with their disks, together or in turn."""

import shutil
import signal
from contextlib import ExitStack

import pytest

from icestake.engines.host import client
from icestake.errors import LaterError, noted_in
from icestake.field.links.held_back import held_readings
from icestake.record.accounting import traces_in
from icestake.record.gathering import gather
from icestake.record.machines import reports_in
from icestake.record.run import open_run
from icestake.storage.holdings import read_holdings
from icestake.storage.lives import LAUNCH_GRACE_S
from tests.engines.host.cut_off import CUT, MODULE, RACK, RANGE
from tests.engines.host.support import LOOPBACK, PATIENCE_S, Fleet, acks, answer, eventually, fleet, frozen, line
from tests.engines.test_retire import FOREVER_S, SPEEDUP
from tests.world.support import write


def in_racks(stack, folder, racks):
    hosts = Fleet(stack, folder, write(folder / "s", line(2 * len(racks)), duration_s=FOREVER_S), len(racks), SPEEDUP)
    lines = (f"{LOOPBACK}:{port} rack={rack}\n" for port, rack in zip(hosts.ports, racks, strict=True))
    (folder / "hosts.txt").write_text("".join(lines))
    return hosts


def keys(*runs):
    return {row["reading"] for row in acks(*runs)}


def listed(found):
    return {key for rows in found[:3] for key in rows["reading"].to_pylist()}


def reported_s(runs, host):
    """How far these folders' logs show that host to have come."""
    lives = read_holdings(runs, [], []).lives
    return max((life.reported_s for name, life in lives.items() if name[0] == host), default=0)


def logged_again(runs):
    return {name[0] for name, life in read_holdings(runs, [], []).lives.items() if life.recorded_s}


def heard_s(runs, host):
    """How far these folders' reports show that host to have come."""
    return max((trace.signed_s for name, trace in traces_in(runs).items() if name[0] == host), default=0)


def test_no_submission_is_confirmed_while_the_other_rack_stalls(tmp_path):
    with ExitStack() as stack:
        hosts = in_racks(stack, tmp_path, "aab")
        for index in range(3):
            hosts.start(index)
        answer(hosts.runs[0], "s0")
        client.submit(hosts.runs[0], "s0", "s1", 40.0, "before", 120)
        hosts.hosts[2].process.send_signal(signal.SIGSTOP)

        def is_stored_unconfirmed():
            with pytest.raises(LaterError) as refusal:
                client.submit(hosts.runs[0], "s0", "s1", 40.5, "tape", 3)
            return "both stakes have stored it" in str(refusal.value)

        eventually(is_stored_unconfirmed)
        with pytest.raises(LaterError):
            client.submit(hosts.runs[0], "s0", "s1", 40.5, "tape", 12)  # a silent host is given up after 10 s
        assert "tape" not in keys(hosts.runs[0])
        hosts.hosts[2].process.send_signal(signal.SIGCONT)
        client.submit(hosts.runs[0], "s0", "s1", 40.5, "tape", 120)
    assert "tape" in listed(gather(hosts.runs[2:]))


def test_neither_a_backup_nor_an_empty_machine_passes_for_a_rack_that_was_lost_behind_a_cut(tmp_path, monkeypatch):
    monkeypatch.setenv(RANGE, str(tmp_path / "cut"))
    with ExitStack() as stack:
        hosts = in_racks(stack, tmp_path, "aaabb")
        hosts.data = [run / "data" for run in hosts.runs]
        for index in range(5):
            with pytest.MonkeyPatch.context() as patch:
                if index in RACK:
                    patch.setenv(CUT, str(tmp_path / "cut"))
                hosts.start(index, module=MODULE)
        living, rack = hosts.runs[:3], hosts.runs[3:]
        eventually(lambda: all(answer(run, f"s{2 * index}") and acks(run) for index, run in enumerate(hosts.runs)))
        with frozen(hosts.hosts[3]):
            backup, copied_s = shutil.copytree(rack[0], tmp_path / "backup"), hosts.now_s()
        eventually(lambda: all(reported_s(living, host) > copied_s + 60 for host in RACK))
        assert not gather(hosts.runs).doubts
        (tmp_path / "cut").touch()
        cut_s = hosts.now_s()
        eventually(
            lambda: any(
                each["acks_held_back"] and each["last_s"] > cut_s + 15 * SPEEDUP for each in reports_in(rack[1])
            )
        )
        for index in RACK:
            hosts.hosts[index].kill()
        lost = [run.rename(f"{run} lost") for run in rack]
        for run in (backup, *lost):  # as if they had run without --data
            (run / "disks").rename(run / "pointer")
            next((run / "data").iterdir()).rename(run / "disks")
        assert "hosts 3, 4 fell silent together" in gather([*living, backup]).doubts[0]
        for index in RACK:
            hosts.start(index, module=MODULE)
        for index in RACK:
            answer(hosts.runs[index], f"s{2 * index}")
        hosts.stop()
    found = gather(hosts.runs)
    assert keys(*lost) <= listed(found) and "hosts 3, 4 fell silent together" in found.doubts[0]
    found = gather(hosts.runs + lost)
    assert keys(*lost) <= listed(found) and not found.doubts


@pytest.mark.parametrize("is_slow", [False, True], ids=["loaded in time", "launched in time"])
def test_machines_that_are_lost_in_turn_and_then_all_their_runs_leave_no_doubt_under_a_new_hosts_file(
    tmp_path, is_slow
):
    with fleet(tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        if is_slow:
            with frozen(*hosts.hosts.values()):
                eventually(lambda: hosts.now_s() > LAUNCH_GRACE_S * SPEEDUP)
        for index, run in enumerate(hosts.runs):
            answer(run, f"s{2 * index}")
            client.submit(run, f"s{2 * index}", f"s{2 * index + 1}", 40.0, f"on {index}", 120)
            hosts.hosts[index].kill()
            shutil.rmtree(run)
            shutil.rmtree(hosts.data[index])
            hosts.start(index)
            answer(run, f"s{2 * index}")
        assert not gather(hosts.runs).doubts
        for index, run in enumerate(hosts.runs):
            hosts.hosts[index].kill()
            shutil.rmtree(run)
        (tmp_path / "hosts.txt").write_text("".join(f"{LOOPBACK}:{port}\n" for port in hosts.ports[::-1]))
        for index in range(3):
            hosts.start(index)
        for index, run in enumerate(hosts.runs):
            answer(run, f"s{2 * index}")
        found = gather(hosts.runs)
    assert {"on 0", "on 1", "on 2"} <= listed(found) and not found.doubts


def test_the_field_tools_refuse_an_empty_host_until_a_keeper_has_given_its_readings_back(tmp_path):
    def refusal():
        with noted_in(said := []):
            held_readings(open_run(hosts.runs), hosts.runs)
        return "".join(said)

    with fleet(tmp_path, write(tmp_path / "s", line(4), duration_s=FOREVER_S), 2, SPEEDUP) as hosts:
        answer(hosts.runs[0], "s0")
        client.submit(hosts.runs[0], "s0", "s1", 40.0, "tape", 120)
        for host in hosts.hosts.values():
            host.kill()
        shutil.rmtree(hosts.runs[0])
        shutil.rmtree(hosts.data[0])
        hosts.start(0)
        eventually(lambda: reports_in(hosts.runs[0]))
        assert "has not got its earlier readings back" in refusal()
        hosts.start(1)
        eventually(lambda: not refusal() and "tape" in keys(hosts.runs[0]))


def start_empty(hosts, *indices):
    for index in indices:
        hosts.hosts[index].kill()
    for index in indices:
        shutil.rmtree(hosts.runs[index])
        shutil.rmtree(hosts.data[index])
        hosts.start(index)


def unblock(hosts):
    """The lost disks had the only record of a key."""
    answer(hosts.runs[0], "s0")
    client.unblock(hosts.runs[0])


def confirm_on_each(hosts, key, indices):
    for index in indices:
        answer(hosts.runs[index], f"s{2 * index}")
        client.submit(hosts.runs[index], f"s{2 * index}", f"s{2 * index + 1}", 40.0, f"{key} {index}", 120)


def test_a_clean_stop_does_not_hide_two_machines_that_ran_and_were_lost_after_it(tmp_path):
    with fleet(tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        confirm_on_each(hosts, "first", range(3))
        for index in range(3):
            hosts.hosts[index].process.terminate()
            hosts.hosts[index].process.wait(PATIENCE_S)
        for index in (0, 1):
            hosts.start(index)
        confirm_on_each(hosts, "lost", [0])
        start_empty(hosts, 0, 1)
        hosts.start(2)
        unblock(hosts)
        confirm_on_each(hosts, "last", range(3))
    assert "hosts 0, 1 fell silent together" in "".join(gather(hosts.runs).doubts)


@pytest.mark.parametrize("has_backups", [False, True])
def test_a_host_that_is_lost_with_both_its_keepers_is_missed(tmp_path, has_backups):
    with fleet(tmp_path, write(tmp_path / "s", line(12), duration_s=FOREVER_S), 6, SPEEDUP) as hosts:
        confirm_on_each(hosts, "first", range(6))
        with frozen(*(hosts.hosts[index] for index in (0, 2, 4))):
            backups = [shutil.copytree(run, tmp_path / f"old {run.name}") for run in hosts.runs[::2]]
            for backup, data in zip(backups, hosts.data[::2], strict=True):
                shutil.rmtree(backup / "disks")
                shutil.copytree(next(data.iterdir()), backup / "disks")
        copied_s = hosts.now_s()
        confirm_on_each(hosts, "lost", [0])
        if has_backups:
            eventually(lambda: all(heard_s(hosts.runs[1::2], host) > copied_s + 60 for host in (0, 2, 4)))
        else:
            start_empty(hosts, 0, 2, 4)
            unblock(hosts)
            confirm_on_each(hosts, "last", (0, 2, 4))
    for data in hosts.data[1::2]:  # on a busy machine, these may have stood in for a keeper
        for path in data.glob("*/mirror/[024]-*") if has_backups else ():
            path.unlink()
    found = gather(hosts.runs[1::2] + backups if has_backups else hosts.runs)
    assert "lost 0" in listed(found) or "hosts 0, 2, 4 fell silent together" in "".join(found.doubts)


def test_a_rack_that_the_others_have_never_heard_acknowledges_nothing_until_they_do(tmp_path):
    with ExitStack() as stack:
        hosts = in_racks(stack, tmp_path, "aaabb")
        for index in RACK:
            hosts.start(index)
        answer(run := hosts.runs[3], "s6")
        eventually(lambda: acks(run) or any(each["acks_held_back"] and each["wall_s"] > 10 for each in reports_in(run)))
        assert not acks(run)
        hosts.start(0)
        eventually(lambda: acks(run))


def test_a_machine_may_be_lost_in_the_job_after_all_were_killed_and_cleaned(tmp_path):
    with fleet(tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        confirm_on_each(hosts, "first", range(3))
        eventually(lambda: all(heard_s([run], 0) for run in hosts.runs[1:]))
        for host in hosts.hosts.values():
            host.kill()
        for index, data in enumerate(hosts.data):
            shutil.rmtree(data)
            hosts.start(index)
        eventually(lambda: len(logged_again(hosts.runs[1:])) == 3)
        back_s = hosts.now_s()
        eventually(lambda: reported_s(hosts.runs[1:], 0) > back_s)
    found = gather(hosts.runs[1:])
    assert "first 0" in listed(found) and not found.doubts


def test_two_empty_hosts_do_not_vouch_for_each_other_while_their_other_keeper_is_down(tmp_path):
    with fleet(tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP) as hosts:
        confirm_on_each(hosts, "first", range(3))
        hosts.hosts[2].kill()
        start_empty(hosts, 0, 1)
        answer(hosts.runs[0], "s2")
        met_s = hosts.now_s()
        eventually(lambda: any(report["last_s"] > met_s + 10 * SPEEDUP for report in reports_in(hosts.runs[0])))
        assert reports_in(hosts.runs[0])[0]["lacks_readings"]
        hosts.start(2)
        eventually(lambda: not reports_in(hosts.runs[0])[0]["lacks_readings"])


def test_hosts_that_are_all_launched_just_after_the_start_need_no_operator(tmp_path):
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP, lead_s=0)
        for index in range(3):
            hosts.start(index)
        confirm_on_each(hosts, "first", range(3))
        assert hosts.now_s() >= LAUNCH_GRACE_S * SPEEDUP
    found = gather(hosts.runs)  # they were killed
    assert {"first 0", "first 1", "first 2"} <= listed(found) and not found.doubts


def test_most_machines_that_ran_and_were_lost_before_the_rest_were_launched_are_missed(tmp_path):
    with ExitStack() as stack:
        hosts = Fleet(stack, tmp_path, write(tmp_path / "s", line(6), duration_s=FOREVER_S), 3, SPEEDUP)
        for index in (0, 1):
            hosts.start(index)
        confirm_on_each(hosts, "lost", [0])
        start_empty(hosts, 0, 1)
        hosts.start(2)
        eventually(lambda: "icestake unblock" in hosts.hosts[0].output)
        with pytest.raises(LaterError):
            client.submit(hosts.runs[0], "s0", "s1", 41.0, "lost 0", 3)
        unblock(hosts)
        confirm_on_each(hosts, "last", range(3))
        hosts.stop()
    assert "hosts 0, 1, 2 fell silent together" in "".join(gather(hosts.runs).doubts)
