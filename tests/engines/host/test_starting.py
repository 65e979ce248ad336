"""What a host refuses to start on, and which disks it takes."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from icestake.engines import processes
from icestake.engines.host import system
from icestake.engines.host.addresses import Address
from icestake.engines.host.share import Share
from icestake.engines.host.transport import platform
from icestake.errors import UserError
from icestake.storage.copies import disk_folder
from icestake.storage.sqlite import disk_path
from tests.engines.host.support import PATIENCE_S, answer, eventually, fleet, line
from tests.world.support import make, write

IPS = {"a": "192.0.2.1", "debian": "127.0.1.1", "localhost": "127.0.0.1", "127.0.0.2": "127.0.0.2"}


@pytest.mark.parametrize("name", IPS)
@pytest.mark.parametrize("is_spare", [False, True])
def test_a_host_that_other_machines_can_reach_needs_a_secret(tmp_path, monkeypatch, name, is_spare):
    started, own = [], Address(name, 3)
    monkeypatch.setattr(platform, "ips_of", lambda name: (IPS[name],))
    monkeypatch.setattr(processes, "_run", started.append)
    (secret := tmp_path / "secret").write_text("x" * 32)

    def start(**options):
        hosts = [Address("localhost", 1) if is_spare else own, Address("localhost", 2)]
        address = own if is_spare else None
        processes.run_host(make(tmp_path, line(2)), tmp_path, hosts, 0, time.time(), 30, address=address, **options)

    if name in ("a", "debian"):
        with pytest.raises(UserError, match="openssl rand"):
            start()
    else:
        start()
        started.pop()
    start(secret=secret)
    start(insecure=True)
    assert [bool(share.secret) for share in started] == [True, False]


def test_a_data_folder_that_0_9_0_named_is_found_without_the_run_and_then_under_any_hosts_file(tmp_path):
    scenario = make(tmp_path, line(2))
    then, now = (Share(scenario, tmp_path / name, 30.0, 5.0, [Address(name, 1)]) for name in ("then", "now"))
    (old := tmp_path / f"icestake-{processes._run_key(then, scenario.digest).hex()[:12]}-host0").mkdir()
    for share in (then, now):
        assert disk_folder(share.out, "host0", processes._data_folder(share, tmp_path)).resolve() == old.resolve()
    old.rmdir()
    assert disk_folder(now.out, "host0", processes._data_folder(now, tmp_path)).is_dir()


@pytest.mark.parametrize("whose", ["this run's", "an earlier run's", "another host's stakes", "a linked run's"])
def test_a_data_folder_that_0_9_0_named_under_another_hosts_file_is_not_passed_over(tmp_path, whose):
    share = Share(make(tmp_path, line(2)), tmp_path / "lost", 30.0, time.time() - 100, [Address("now", 1)])
    (old := tmp_path / "icestake-0123456789ab-host0").mkdir()
    (disk := disk_path(old, "other" if whose == "another host's stakes" else "s1")).touch()
    if whose == "an earlier run's":
        os.utime(disk, (0, share.start_at - 1))
    elif whose == "a linked run's":
        (tmp_path / "icestake-ba9876543210-host0").symlink_to(old.name)
    if whose != "this run's":
        assert not processes._data_folder(share, tmp_path).exists()
        return
    with pytest.raises(UserError, match="may be this run's") as refusal:
        processes._data_folder(share, tmp_path)
    subprocess.run(str(refusal.value).split("`")[1].split(), check=True)
    assert processes._data_folder(share, tmp_path).resolve() == old


@pytest.mark.parametrize("data", [None, "shared"])
def test_a_host_keeps_no_disks_on_a_network_file_system(tmp_path, monkeypatch, data):
    assert system.file_system(Path("/proc/self")) == "proc"
    monkeypatch.setattr(system, "file_system", lambda _: "nfs4")
    with pytest.raises(UserError, match=r"network file system \(nfs4\).* --data"):
        scenario, hosts = make(tmp_path, line(2)), [Address("localhost", 1)]
        processes.run_host(scenario, tmp_path / "run", hosts, 0, time.time(), 30, data and tmp_path / data)
    assert not list(tmp_path.rglob("*.sqlite"))


def test_a_host_on_a_copy_of_a_run_leaves_the_disks_of_the_live_one_alone(tmp_path):
    with fleet(tmp_path, write(tmp_path / "s", line(2), duration_s=600_000), 1, 240) as hosts:
        answer(live := hosts.runs[0], "s0")
        eventually(lambda: list(hosts.data[0].glob("*/*.sqlite-twin")))  # a lone host's stakes keep them
        for name in ("scenario", "disks"):
            shutil.copytree(live / name, tmp_path / "trial" / name)
        shutil.copy(live / "run.json", tmp_path / "trial")
        hosts.runs[0], hosts.data[0] = tmp_path / "trial", tmp_path / "other data"
        hosts.start(0)
        eventually(lambda: hosts.hosts[0].process.poll() or (tmp_path / "trial" / "control.json").exists())
        assert f"already running in {tmp_path / 'data0'}" in hosts.hosts[0].output
        assert hosts.hosts[0].process.wait(PATIENCE_S) == 2
        answer(live, "s0", hosts.now_s())
