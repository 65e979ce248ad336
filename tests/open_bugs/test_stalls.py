"""Open bugs by which one host holds back the keys or the readings of all."""

import errno
import math
import os
from types import SimpleNamespace

from benchmarks.cluster.run import simulation
from icestake.engines.host.replication import replica
from icestake.storage import ack_log
from tests.benchmarks.test_cluster_spares import running
from tests.engines.host.replication.test_replica import HOSTS, World, some_acks
from tests.open_bugs.marks import expect_failure


def test_new_keys_are_granted_after_a_repaired_machine_takes_over_while_one_host_is_down(request):
    with simulation(1, 5, spares=2) as world:
        world.has_clients, repaired, old = False, world.spares[1], world.members[1]
        repaired.address = repaired.listed_spares[1] = repaired.address._replace(name=old.address.name)
        repaired.resumes_s = math.inf
        world.run(4)
        old.kill(math.inf)
        world.run(40)
        assert world.takeovers == 1
        repaired.resumes_s = 0.0
        world.run(15)
        for machine in world.members[2:4]:
            machine.kill(math.inf)
        world.run(60)
        assert world.takeovers == 2 and len(running(world)) == 4
        for _ in range(4):
            world.claim(world.members[0], world.new_key(), math.inf)
        world.run(20)
        expect_failure(request, "its name makes it seem to share a machine, so every host abstains until all answer")
        assert not world.claims


def test_one_full_disk_among_three_hosts_holds_back_no_other_hosts_readings(tmp_path, monkeypatch, request):
    def write_at(fd, data, at, real=ack_log.write_at):
        if f"{tmp_path}/0/" in os.readlink(f"/proc/self/fd/{fd}"):
            raise OSError(errno.ENOSPC, "full")
        real(fd, data, at)

    world, acks = World(tmp_path, 1), some_acks(2, 0, 20)
    world.hosts = HOSTS[:3]
    monkeypatch.setattr(replica, "time", SimpleNamespace(monotonic=lambda: world.now_s))
    monkeypatch.setattr(ack_log.os, "fdatasync", lambda fd: None)
    for index in range(3):
        request.addfinalizer(world.start(index).mirror.close)
    (sound := world.machines[2]).mirror.add(acks[:10])
    world.run(10)
    assert sound.released == acks[:10]
    monkeypatch.setattr(ack_log, "write_at", write_at)
    sound.mirror.add(acks[10:])
    world.run(75)
    expect_failure(request, "a host that is heard may yet answer, so its copy is awaited for good")
    assert sound.released == acks
