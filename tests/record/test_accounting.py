"""Whether `readings` can tell, from four hosts' folders, that no acknowledged reading is missing."""

import json
import os
import shutil
from contextlib import closing
from itertools import product
from pathlib import Path

import pytest

from icestake.engines.host.idempotency.index import meaning
from icestake.engines.host.idempotency.quorum import Keys
from icestake.engines.host.idempotency.store import Places
from icestake.record.gathering import gather
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack, Sign, encode, log_files, name_of, sign
from icestake.storage.holdings import dump_disks
from icestake.storage.lives import Evidence, LoggedLife, Trace, lost_together
from icestake.storage.releases import Releases, save_releases
from icestake.storage.seal import sealed
from icestake.storage.sqlite import SqliteDisk, disk_path
from icestake.world.run_folder import start_run
from tests.engines.host.support import line
from tests.engines.test_lost_together import keys, listed
from tests.office.surveys import icestake
from tests.world.support import make

ALL, RACK, OTHERS = range(4), (0, 1), (2, 3)
LOSSES = "nothing", "record", "logs", "both"


class Hosts:
    """Writes the logs, reports and record that hosts do. Those that run together copy all of each other's logs."""

    def __init__(self, scenario, folder):
        self._scenario, self._runs = scenario, [folder / f"run{host}" for host in ALL]
        self._lives, self._now_s, self._acknowledged = {}, 0, {}
        self._seals, self._killed = {}, []

    def run(self, *groups):
        self._now_s += 60
        for group in groups:
            for host in set(group) - self._lives.keys():
                self._start(host)
            for host in group:
                self._acknowledge(host)
                self._report(host, group)
            self._copy(group)

    def acknowledge_between_reports(self, host, keeper):
        self._now_s += 1
        self._acknowledge(host)
        self._copy((host, keeper))

    def back_up(self, host):
        return shutil.copytree(run := self._runs[host], run.with_name(f"backup{host}"))

    def end(self, group, is_clean):
        for host in group if is_clean else ():
            self._log(host, sign(Sign.ENDED, self._now_s))
            self._seals[host].__exit__(None, None, None)
        self._copy(group)
        self._lives = {host: life for host, life in self._lives.items() if host not in group}

    def lose(self, host, loss):
        parts = {"nothing": [], "logs": ["disks"], "record": ["acks", "parts", "hosts"], "both": ["."]}[loss]
        for part in parts:
            shutil.rmtree(self._runs[host] / part)

    def verdict(self, *backups):
        found = gather([run for run in (*self._runs, *backups) if run.exists()])
        return (
            "doubted" if found.doubts else "whole" if self._acknowledged.keys() <= listed(found) else "silently short"
        )

    def _start(self, host):
        start_run(self._scenario, self._runs[host], {"engine": "processes", "hosts": 4, "host": host}, rejoin=True)
        self._seals[host] = sealed((self._runs[host] / "hosts", self._logs(host)))
        self._seals[host].__enter__()
        self._killed.append(self._seals[host])  # a seal that is dropped would be removed
        own = [(name_of(path)[1], path.stat().st_size) for path in self._logs(host).glob(f"{host}-*")]
        self._lives[host] = self._now_s
        self._log(host, sign(Sign.FOLLOWS, self._now_s, *max(own, default=(0, 0))))
        for key in keys(self._runs[host]):
            self._log(host, self._acknowledged[key])

    def _acknowledge(self, host):
        names = {address(stake): stake for stake in self._scenario.stakes.ids[2 * host : 2 * host + 2]}
        reading = Reading(*names, self._now_s, 40.0, f"{host} at {self._now_s}")
        self._acknowledged[reading.key] = Ack(self._now_s, reading.a, reading)
        self._log(host, self._acknowledged[reading.key])
        with RecordWriter(self._runs[host], f"host{host}") as writer:
            writer.acknowledged(self._now_s, names[reading.a], reading, names)
        save_releases(self._runs[host], Releases({(host, self._lives[host]): 1}, {}, 0))

    def _report(self, host, group):
        life, path = self._lives[host], self._runs[host] / "hosts" / f"{host}-{self._lives[host]}.json"
        heard = json.loads(path.read_text())["heard"] if path.exists() else []
        for other in set(group) - {host}:
            self._log(host, sign(Sign.HEARD, self._now_s, other, self._lives[other]))
            heard.append((other, self._lives[other], self._now_s))
        report = {"host": host, "hosts": 4, "life": life, "first_s": life, "last_s": self._now_s, "heard": heard}
        path.write_text(json.dumps(report))
        self._log(host, sign(Sign.ALIVE, self._now_s, host, self._now_s))

    def _copy(self, group):
        for path, host in product([log for each in group for log in log_files(self._logs(each))], group):
            if not (copy := self._logs(host) / path.name).exists() or copy.stat().st_size < path.stat().st_size:
                shutil.copy(path, copy)

    def _log(self, host, entry):
        with (self._logs(host) / f"{host}-{self._lives[host]}.acks1").open("ab") as file:
            file.write(encode(entry))

    def _logs(self, host):
        return self._runs[host] / "disks" / "mirror"


@pytest.fixture
def hosts(tmp_path):
    made = Hosts(make(tmp_path, line(8), duration_s=86_400), tmp_path)
    made.run(ALL)
    return made


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("back", [(), (0,), (1,), RACK])
@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_host_that_is_lost_behind_a_cut_is_missed_unless_its_keepers_logs_are_here(hosts, was_stopped, back, loss):
    if was_stopped:
        hosts.end(ALL, is_clean=True)
    hosts.run(RACK, OTHERS)
    hosts.end(RACK, is_clean=False)
    hosts.lose(0, "both")
    hosts.lose(1, loss)
    hosts.run(back + OTHERS)
    assert hosts.verdict() == ("doubted" if loss in ("logs", "both") else "whole")


@pytest.mark.parametrize(("loss", "verdict"), [("logs", "whole"), ("both", "doubted")])
def test_after_all_logs_were_lost_every_record_is_needed(hosts, loss, verdict):
    hosts.end(ALL, is_clean=False)
    for host in ALL:
        hosts.lose(host, "logs" if host else loss)
    hosts.run(ALL)
    assert hosts.verdict() == verdict


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("loss", LOSSES)
def test_machines_that_are_lost_in_turn_leave_no_doubt(hosts, loss, is_clean):
    for host in ALL:
        hosts.end(ALL, is_clean)
        hosts.lose(host, loss)
        hosts.run(set(ALL) - {host})
        assert hosts.verdict() == "whole"
        hosts.run(ALL)
    assert hosts.verdict() == "whole"


def test_a_host_that_has_only_begun_to_restart_is_no_second_loss(hosts, tmp_path):
    hosts.end(ALL, is_clean=False)
    hosts.lose(0, "both")
    (tmp_path / "run1" / "disks" / "mirror" / "1-999.acks1").touch()
    assert hosts.verdict() == "whole"
    hosts._start(0)
    next(hosts._logs(0).iterdir()).write_bytes(b"")
    assert hosts.verdict() == "whole"


@pytest.mark.parametrize("were_heard_since", [True, False])
def test_backups_do_not_hide_what_a_host_and_its_keeper_acknowledged_after_them(hosts, were_heard_since):
    backups = [hosts.back_up(host) for host in RACK]
    if were_heard_since:
        hosts.run(ALL)
    hosts.acknowledge_between_reports(*RACK)
    assert hosts.verdict() == "whole"
    for host in RACK:
        hosts.lose(host, "both")
    assert hosts.verdict() == "doubted"
    assert hosts.verdict(*backups) == "doubted"


@pytest.mark.parametrize("how", ["whole", "without the logs", "in place"])
def test_nor_do_backups_that_are_put_back(hosts, tmp_path, how):
    """In place, only the files that have changed are copied, with their times."""
    backups = [hosts.back_up(host) for host in RACK]
    hosts.acknowledge_between_reports(*RACK)
    hosts.end(ALL, is_clean=False)
    assert hosts.verdict() == "whole"
    for host, backup in zip(RACK, backups, strict=True):
        run = tmp_path / f"run{host}"
        if how == "in place":
            for log in log_files(backup / "disks" / "mirror"):
                os.utime(shutil.copy(log, run / "disks" / "mirror"), (0, 0))
        else:
            shutil.rmtree(run)
            shutil.copytree(backup, run, ignore=shutil.ignore_patterns("mirror") if how != "whole" else None)
            disk_path(run / "disks", f"s{2 * host}").touch()
    if how == "in place":
        hosts.lose(0, "record")
    assert hosts.verdict() == "doubted"


def test_the_folders_of_hosts_that_have_stopped_may_be_copied(hosts):
    hosts.end(ALL, is_clean=True)
    backups = [hosts.back_up(host) for host in ALL]
    for host in ALL:
        hosts.lose(host, "both")
    assert hosts.verdict(*backups) == "whole"


@pytest.mark.parametrize(
    ("first_s", "doubted"),
    [
        ([9, 9, 9, 9, 9], []),
        ([0, 0, 0, 60, 60], []),
        ([0, 0, 60, 60, 60], [2, 3, 4]),
        ([0, 0, 60, 60], []),
        ([60, 0, 0, 60], [0, 3]),
        ([60, 0], []),
    ],
)
def test_most_machines_that_nobody_met_may_have_run_and_been_lost(first_s, doubted):
    lives = {(host, 2): LoggedLife(9, t_s, 600.0, 9, is_home=True, machine=host) for host, t_s in enumerate(first_s)}
    assert lost_together(Evidence(lives, {}, {}, 600.0, first_s, 10.0)) == doubted


@pytest.mark.parametrize(("keeper_s", "doubted"), [(100, []), (300, [0, 1])])
def test_a_host_that_nobody_met_may_have_been_a_lost_ones_only_keeper(keeper_s, doubted):
    first_s = [0, keeper_s, 0, 0, 0]
    lives = {(host, 2): LoggedLife(9, t_s, 600.0, 9, is_home=True, machine=host) for host, t_s in enumerate(first_s)}
    lives[0, 1], lives[0, 2] = LoggedLife(9, 0.0, 200.0, 9), LoggedLife(9, 400.0, 600.0, 9, is_home=True)
    assert lost_together(Evidence(lives, {}, {}, 600.0, first_s, 10.0)) == doubted


@pytest.mark.parametrize(("back_s", "doubted"), [(-60.0, []), (60.0, [0, 1])])
def test_hosts_that_are_lost_and_back_before_the_start_have_lost_nothing(back_s, doubted):
    lives = {(host, 2): LoggedLife(9, back_s, 600.0, 9, is_home=True, machine=host) for host in (0, 1)}
    assert lost_together(Evidence(lives, {(host, 1): Trace(-600.0) for host in (0, 1)}, {}, 600.0)) == doubted


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_backup_revives_no_submission_that_was_only_on_offer_unless_it_may_have_been_confirmed(hosts, is_whole):
    backup, ends = hosts.back_up(0), (address("s0"), address("s1"))
    hosts.run(ALL)
    marks = {"refused": True, "0 at 120": True, "confirmed": False, "at both ends": True}
    entries = [Entry(ends[1], Reading(*ends, 60, 40.0, key), mark) for key, mark in marks.items()]
    for stake, changes in ("s0", Changes(enter=entries)), ("s1", Changes(add=[entries[-1].reading])):
        (disk := SqliteDisk(disk_path(backup / "disks", stake))).commit(changes)
        disk.close()
    found = gather([backup, *(backup.with_name(f"run{host}") for host in ALL if is_whole)])
    assert bool(found.doubts) != is_whole
    assert marks.keys() - listed(found) == ({"refused"} if is_whole else set())
    assert any("'refused'" in note for note in found.notes) == is_whole


def test_a_submission_that_was_on_offer_at_a_backup_is_listed_if_a_log_has_it(hosts):
    backup, ends = hosts.back_up(0), (address("s0"), address("s1"))
    hosts.run(ALL)
    hosts.run(ALL)
    hosts.end(ALL, is_clean=True)
    hosts.lose(0, "record")
    offer = Entry(ends[1], Reading(*ends, 120, 40.0, "0 at 120"), True)
    (disk := SqliteDisk(disk_path(backup / "disks", "s0"))).commit(Changes(enter=[offer]))
    disk.close()
    (backup / "hosts" / "0.stakes.json").write_text(json.dumps(["s0", "s1"]))
    assert hosts.verdict(backup) == "whole"


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_final_dump_says_which_submissions_were_only_on_offer(hosts, tmp_path, has_backup):
    def offer(folder, **marks):
        a, b, disk = address("s0"), address("s1"), SqliteDisk(disk_path(folder, "s0"))
        disk.commit(Changes(enter=[Entry(b, Reading(a, b, 60, 40.0, key), mark) for key, mark in marks.items()]))
        disk.close()
        return disk.path

    offer((backup := hosts.back_up(0)) / "disks", refused=True, confirmed=True)
    hosts.run(ALL)
    runs = [backup.with_name(f"run{host}") for host in ALL]
    dump_disks(runs[0], "host0-0", [offer(tmp_path, refused=True, confirmed=False)])
    found = gather(runs + [backup] * has_backup)
    assert not found.doubts
    assert {"refused", "confirmed"} & set(listed(found)) == {"confirmed"}


@pytest.mark.parametrize("other", ["backup", "spare"])
def test_neither_a_backup_nor_a_waiting_spare_stands_for_hosts_that_were_retired_together(hosts, other):
    backup = hosts.back_up(0)
    hosts.run(ALL)
    hosts.run(RACK, OTHERS)
    for host, witness in product(RACK, OTHERS):
        hosts._log(witness, sign(Sign.RETIRED, 200.0, host))
    for host in RACK:
        hosts.lose(host, "both")
    if other == "spare":  # it has a folder, and has never run a stake
        for part in ("acks", "parts", "hosts", "disks/mirror"):
            shutil.rmtree(backup / part)
        (backup / "released.json").unlink()
    assert hosts.verdict(backup) == "doubted"


def test_the_logs_journals_and_votes_of_hosts_that_were_killed_under_0_10_0_open_whole(tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "cases/release-0.10.0/three-killed-hosts.tar.xz", tmp_path)
    runs = [tmp_path / f"run{host}" for host in range(3)]
    for given in (runs, runs[1:]):
        assert not (found := gather(given)).doubts and {"tape 0", "tape 1", "tape 2"} <= listed(found)
    for host, run in enumerate(runs):
        assert f"tape {host}" in keys(run)
        with closing(Keys(None, Places(run / "disks"), is_new=False)) as votes:
            ends = f"s{2 * host}", f"s{2 * host + 1}"
            assert [votes.claim(f"tape {host}", meaning(*ends, range_m)) for range_m in (41.0, 40.0)] == [False, True]


def test_readings_leaves_no_doubt_after_two_machines_lost_their_folders_and_no_reading(hosts, tmp_path):
    """Once an operator accepts that, since they may have been cut off first. The next such loss is doubted again."""

    def readings(*options, given=ALL):
        return icestake(
            "readings", *(tmp_path / f"run{host}" for host in given), "--out", tmp_path / "out.csv", *options
        )

    for _ in range(2):
        hosts.end(RACK, is_clean=False)
        for host in RACK:
            hosts.lose(host, "both")
        hosts.run(ALL)
        assert hosts.verdict() == "doubted" and "see --accept-loss" in readings().output
        assert readings("--accept-loss").exit_code == 0
        hosts.run(ALL)
        assert hosts.verdict() == "whole" and "An operator has accepted" in readings().output
    assert readings("--accept-loss", given=OTHERS).exit_code == 1
