"""What the emulated world has used up stays so, whichever of a host's folders are lost."""

import json
import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.engines.host.replication.spent import FILE, Spent
from icestake.storage.ack_log import Sign, decode
from icestake.world.energy import PARTS, Accounts
from tests.engines.host.support import acks, answer, estimates, eventually, fleet, line
from tests.world.support import write

POWER = SimpleNamespace(battery_wh=80.0)


def account(t_s, wh):
    return Accounts(np.array([t_s]), np.array([7]), np.array([t_s / 2]), np.eye(1, len(PARTS), 2) * wh)


def mirrored(data, host, kind):
    """That host's signs of this kind, in the logs of a `--data` folder."""
    entries = (entry for path in data.glob(f"*/mirror/{host}-*.acks1") for _, entry in decode(path.read_bytes()))
    return [entry.reading for entry in entries if entry.reading.b == kind]


def test_a_battery_takes_a_hundred_signs_and_the_last_shows_it_flat(tmp_path):
    spent = Spent([tmp_path], POWER, (logged := []).extend)
    for number in range(1, 1200):
        spent.draw(account(60.0 * number, min(0.07 * number, 80.0)))
    assert len(logged) == 101
    (tmp_path / "empty").mkdir()
    (again := Spent([tmp_path / "empty"], POWER, logged.extend)).unite(logged)
    assert len(logged) == 101
    for found in (again, Spent([tmp_path / "empty"], POWER, print), Spent([tmp_path], POWER, print)):
        assert all(map(np.array_equal, found.accounts, account(60.0 * 1143, 80.0)))


def test_each_folder_and_the_log_get_what_they_lack(tmp_path):
    (data := tmp_path / "data").mkdir()
    Spent([tmp_path, data], None, list).use(0.0, [3, 5])
    (tmp_path / FILE).write_bytes(b"torn")
    Spent([tmp_path, data], None, (logged := []).extend).unite([])
    assert sorted(Spent([tmp_path], None, print).rows) == sorted(entry.reading.a for entry in logged) == [3, 5]


def test_the_accounts_that_0_10_0_kept_beside_the_disks_are_taken_over(tmp_path):
    (tmp_path / "host0-0.batteries.json").write_text(json.dumps([[600.0, 7.0, 300.0, 0.0, 0.0, 80.5, 0.0, 0.0, 0.0]]))
    spent = Spent([tmp_path], POWER, (logged := []).extend)
    assert all(map(np.array_equal, spent.accounts, account(600.0, 80.5))) and len(logged) == 1


def test_a_host_that_lost_both_its_folders_waits_for_its_log_and_leaves_a_flat_stake_off(tmp_path):
    with fleet(tmp_path, write(tmp_path, line(4), duration_s=864_000, power={"gps_mw": 1e7}), 2, 300) as hosts:
        answer(run := hosts.runs[0], "s1")
        eventually(lambda: any(each.a == 0 and each.range_m >= 80 for each in mirrored(hosts.data[1], 0, Sign.DRAWN)))
        for host in hosts.hosts.values():
            host.kill()
        for folder in (run, hosts.data[0]):
            shutil.rmtree(folder)
        said = len(hosts.hosts[0].output)
        hosts.start(0)
        eventually(lambda: "given this one's log back" in hosts.hosts[0].output[said:] or estimates_in(run))
        hosts.start(1)
        answer(run, "s1", answer(run, "s1")["t_s"] + 300)
        hosts.stop()
    assert not estimates(run)["s0"]


def estimates_in(run):
    return (run / "estimates").exists() and estimates(run)


@pytest.mark.parametrize(("count", "is_lost"), [(1, False), (2, False), (2, True)])
def test_a_restarted_host_hands_out_no_row_of_a_field_log_again(tmp_path, count, is_lost):
    """The double cannot tell a row that it holds, like a stake that has lost it and now dates it otherwise."""
    (tmp_path / "field.csv").write_text("t_s,a,b,range_m\n0,s0,s1,40")
    with fleet(tmp_path, write(tmp_path, line(2), readings="field.csv", duration_s=864_000), count, 600) as hosts:
        answer(hosts.runs[0], "s1")
        eventually(lambda: acks(*hosts.runs))
        index = min(range(count), key=lambda index: len(acks(hosts.runs[index])))
        eventually(lambda: count == 1 or mirrored(hosts.data[1 - index], index, Sign.USED))
        hosts.hosts[index].kill()
        killed_s = hosts.now_s()
        wakes = 0 if is_lost else len(estimates(hosts.runs[index])[f"s{index}"])
        for folder in (hosts.runs[index], hosts.data[index]) * is_lost:
            shutil.rmtree(folder)
        hosts.start(index)
        answer(hosts.runs[index], f"s{index}")
        eventually(lambda: len(estimates(hosts.runs[index])[f"s{index}"]) > wakes + 80)
        hosts.stop()
    # Two hosts may each hand it out before either hears of the other, but none may after the restart.
    assert (rows := acks(*hosts.runs)) and all(row["last_s"] < killed_s for row in rows)
