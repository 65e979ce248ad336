"""Mirrors on a pretend network that loses, repeats and reorders packets."""

import errno
import os
import random
import shutil
from types import SimpleNamespace

import pytest

from icestake.engines.host import mirror
from icestake.engines.host.addresses import Address
from icestake.engines.host.packets import BODY_BYTES
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack

HOSTS = [Address(f"machine{n}", 1) for n in range(6)]


def some_acks(host, first, count):
    """Submitted readings, single results and normal points."""
    tails = {n: ("é" * (n % 60),) if n % 3 != 2 else ("", n, 5.0, 7.0) for n in range(first, first + count)}
    return [Ack(n, host, Reading(host, 9, n, n / 7, *tail)) for n, tail in tails.items()]


class Machine:
    """Plays the part of a host's `Network`. The hosts lie in a line."""

    def __init__(self, world, index):
        self.hosts, self.index, self.life, self.beat_s = HOSTS, index, round(1000 * world.now_s), 0.1
        self.watched, self.handlers, self.heard = set(), {}, {}
        self.released, self.restored, self._world = [], [], world
        neighbours = [host for host in (index - 1, index + 1) if 0 <= host < len(HOSTS)]
        self.mirror = mirror.Mirror(self, world.folder / str(index), neighbours, self._release, self.restored.extend)

    def _release(self, acks):
        self.released += acks

    def send(self, host, kind, body=b""):
        assert len(body) <= BODY_BYTES
        self._world.in_flight += [(host, self.index, self.life, kind, body)] * self._world.random.choice((0, 1, 1, 2))

    def take(self, sender, life, kind, body):
        if life > self.life_of(sender):
            self.on_new_life(sender)
        if life >= self.life_of(sender):
            self.heard[sender] = life, self._world.now_s
            self.watched.add(sender)
            self.handlers.get(kind, lambda *_: None)(sender, body)

    def life_of(self, host):
        return self.heard.get(host, (0, 0))[0]

    def silent_s(self, host):
        return self._world.now_s - self.heard.get(host, (0, -1e9))[1]


class World:
    def __init__(self, folder, seed):
        self.folder, self.random, self.now_s = folder, random.Random(seed), 1.0
        self.machines, self.in_flight = {}, []

    def start(self, index):
        self.machines[index] = Machine(self, index)
        return self.machines[index]

    def lose(self, index):
        self.machines.pop(index).mirror.close()
        shutil.rmtree(self.folder / str(index))

    def run(self, seconds):
        for _ in range(10 * seconds):
            self.now_s += 0.1
            for machine in self.machines.values():
                machine.mirror.work()
                for host in machine.watched:
                    machine.send(host, None)
            arriving, self.in_flight = self.in_flight, []
            for host, *packet in self.random.sample(arriving, len(arriving)):
                if host in self.machines:
                    self.machines[host].take(*packet)


@pytest.fixture(params=range(3))
def world(request, tmp_path, monkeypatch):
    world = World(tmp_path, request.param)
    monkeypatch.setattr(mirror, "time", SimpleNamespace(monotonic=lambda: world.now_s))
    monkeypatch.setattr(ack_log.os, "fdatasync", lambda fd: None)
    for index in range(len(HOSTS)):
        world.start(index)
    yield world
    for machine in world.machines.values():
        machine.mirror.close()


def test_what_was_released_comes_back_to_each_lost_machine_in_turn(world):
    released = {index: set() for index in world.machines}
    for turn in range(12):
        for index, machine in world.machines.items():
            machine.mirror.add(some_acks(index, 40 * turn, 40))
        world.run(1)  # so that some are still on their way
        index = world.random.randrange(len(HOSTS))
        released[index] |= set(world.machines[index].released)
        world.lose(index)
        replacement = world.start(index)
        world.run(30)
        assert released[index] <= set(replacement.restored)
        assert not any(machine.mirror.held_back for machine in world.machines.values())
    assert sum(map(len, released.values())) > 400


def test_dead_buddies_are_replaced_by_a_machine_further_off(world):
    for index in (1, 3):
        world.lose(index)
    world.run(2)
    world.machines[2].mirror.add(acks := some_acks(2, 0, 100))
    world.run(20)
    assert world.machines[2].released == acks
    world.lose(2)
    world.run(2)
    assert (world.machines[4].mirror.lost_hosts(), list(world.machines[4].mirror.logged())) == ({2}, acks)
    replacement = world.start(2)
    world.run(20)
    assert replacement.restored == acks


def test_a_host_that_is_cut_off_keeps_what_it_secured_through_a_power_cut(world, monkeypatch):
    synced = []
    monkeypatch.setattr(ack_log.os, "fdatasync", lambda fd: synced.append(ack_log.os.pread(fd, 1 << 20, 0)))
    alone = world.machines[2].mirror
    alone.add(acks := some_acks(2, 0, 10))
    alone.secure()
    assert [ack for _, ack in ack_log.decode(synced[-1])] == acks


def test_a_buddy_is_on_another_machine_if_there_is_one():
    hosts = [Address(name, port) for name in "ab" for port in (1, 2, 3)]
    assert mirror.candidates(hosts, 1, [0, 2]) == [3, 4, 5]
    assert mirror.candidates(hosts[:3], 1, [0]) == [0, 2]
    assert len(mirror.candidates([Address(f"m{n}", 1) for n in range(1000)], 500, [7])) == mirror.MAX_CANDIDATES


def test_a_log_cut_at_any_byte_keeps_its_whole_entries(tmp_path):
    entries = [ack_log.encode(ack) for ack in some_acks(0, 0, 3)]
    whole = b"".join(entries)
    for size in range(len(whole)):
        (tmp_path / f"0-1{ack_log.SUFFIX}").write_bytes(whole[:size] + bytes(100))
        (log,) = ack_log.open_logs(tmp_path)
        log.append(whole[log.size :])
        assert [ack for _, ack in ack_log.decode(log.read(0, log.size))] == some_acks(0, 0, 3)
        log.close()


def test_a_lost_machines_log_outlives_the_replacement_of_every_other_in_turn(world):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 50))
    world.run(10)
    world.lose(0)
    for index in (1, 2, 3, 4, 5, 1, 2):
        world.run(10)
        world.lose(index)
        world.start(index)
    world.run(10)
    assert sum(list(machine.mirror.logged()) == acks for machine in world.machines.values()) >= 2


def test_buddies_that_are_heard_and_store_nothing_are_passed_over(world, monkeypatch):
    def full(*_):
        raise OSError("no space")

    for index in (1, 3):
        monkeypatch.setattr(world.machines[index].mirror, "_log", full)
    world.machines[2].mirror.add(acks := some_acks(2, 0, 20))
    world.run(20)
    assert world.machines[2].released == acks


def test_the_first_buddies_are_on_different_machines():
    assert mirror.candidates([Address(name, port) for name in "abc" for port in (1, 2)], 1, [0, 2])[:2] == [2, 4]


def test_a_machine_whose_own_disk_is_full_is_secured_by_its_buddies_alone(world, monkeypatch):
    def write_at(fd, data, at, real=ack_log.write_at):
        if f"{world.folder}/2/" in os.readlink(f"/proc/self/fd/{fd}"):
            raise OSError(errno.ENOSPC, "full")
        real(fd, data, at)

    full, acks = world.machines[2], some_acks(2, 0, 300)
    full.mirror.add(acks[:100])
    world.run(10)
    with monkeypatch.context() as patch:
        patch.setattr(ack_log, "write_at", write_at)
        full.mirror.add(acks[100:])
        needed = full.mirror.secure()
        world.run(10)
        assert full.released == acks and full.mirror.secured == needed
        full.mirror.add(some_acks(2, 300, 1))
        assert full.mirror.secure() > full.mirror.secured
        world.machines.pop(2).mirror.close()
    again = world.start(2)
    world.run(10)
    assert set(acks) <= set(again.restored)


def test_readings_that_a_full_disk_kept_from_the_stakes_at_a_restart_come_later(world):
    def restore(acks):
        if world.now_s < full_until_s:
            raise OSError(errno.ENOSPC, "full")
        machine.restored.extend(acks)

    machine, acks, full_until_s = world.machines[2], some_acks(2, 0, 50), world.now_s + 5
    machine.mirror.add(acks)
    machine.mirror.close()
    machine.life += 1
    machine.mirror = mirror.Mirror(machine, world.folder / "2", [1, 3], machine._release, restore)
    assert not machine.mirror.has_restored
    world.run(10)
    assert machine.restored == acks and machine.mirror.has_restored


def rot(world, holder, owner, bits=0xFF, count=1):
    """Damages the middle of one machine's copy of a log."""
    with next((world.folder / str(holder)).glob(f"{owner}-*")).open("r+b") as file:
        data = file.read()
        file.seek(at := len(data.rstrip(b"\0")) // 2)
        file.write(bytes(byte ^ bits for byte in data[at : at + count]))


def replace(world, index):
    world.lose(index)
    world.start(index)
    world.run(30)


@pytest.mark.parametrize(("bits", "count"), [(0x10, 1), (0xFF, 1), (0xFF, 4096), (0xFF, 10**6)])
def test_a_log_that_rots_while_its_host_runs_still_reaches_new_buddies(world, bits, count):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 200))
    world.run(10)
    rot(world, 0, 0, bits, count)
    for index in (*range(1, len(HOSTS)), 0):
        replace(world, index)
    assert set(world.machines[0].restored) >= set(acks)


def test_one_bad_bit_is_mended_with_no_other_copy(world):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 50))
    world.run(10)
    rot(world, 0, 0, 0x10)
    for index in range(1, len(HOSTS)):
        world.lose(index)
        world.start(index)
    world.run(30)
    replace(world, 0)
    assert set(world.machines[0].restored) >= set(acks)


def test_a_gap_that_is_in_every_copy_stops_nothing_and_is_reported_once(world):
    owner, acks, losses = world.machines[0], some_acks(0, 0, 200), []
    owner.mirror.on_loss = lambda: losses.append(world.now_s)
    owner.mirror.add(acks[:100])
    world.run(10)
    rot(world, 0, 0)
    for index in range(1, len(HOSTS)):
        world.lose(index)
        world.start(index)
    owner.mirror.add(acks[100:])
    world.run(30)
    assert owner.released == acks and len(losses) == 1
    replace(world, 0)
    assert len(set(acks) - set(world.machines[0].restored)) == 1
    assert not any(world.machines[index].mirror.owes(0) for index in range(1, len(HOSTS)))


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_gap_from_one_keeper_is_filled_when_the_other_returns(world, has_restarted):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 200))
    world.run(10)
    rot(world, 1, 0, count=2000)
    for index in range(1 if has_restarted else 2, len(HOSTS)):
        world.machines.pop(index).mirror.close()
    if has_restarted:
        world.start(1)
    replace(world, 0)
    again = world.machines[0]
    assert acks[-1] in again.restored and len(set(again.restored)) < len(acks)
    world.start(2)
    world.run(30)
    assert set(again.restored) == set(acks) and sorted(again.released) == acks
    assert list(world.machines[1].mirror.logged()) == acks


def test_logs_that_are_removed_while_in_use_are_written_again(world):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 50))
    world.run(10)
    for index in world.machines:
        shutil.rmtree(world.folder / str(index))
    world.run(2)
    for index in range(len(HOSTS)):
        world.machines.pop(index).mirror.close()
    for index in (0, 1):
        world.start(index)
    replace(world, 0)
    assert world.machines[0].restored == acks


def test_a_lost_machines_only_copy_is_mended_while_there_is_time(world):
    for index in range(2, len(HOSTS)):
        world.lose(index)
    world.machines[0].mirror.add(acks := some_acks(0, 0, 50))
    world.run(10)
    rot(world, 1, 0)
    world.run(60)
    replace(world, 0)
    assert world.machines[0].restored == acks


def test_read_errors_that_pass_cost_no_machine_its_logs(world, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    world.machines[0].mirror.add(acks := some_acks(0, 0, 200))
    world.run(10)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail)
        world.run(8)
    world.run(10)
    replace(world, 0)
    assert world.machines[0].restored == acks


@pytest.mark.parametrize("unreadable_s", [10, 1], ids=["answered", "before the answer"])
def test_what_was_unreadable_when_it_was_offered_is_released_only_once_a_buddy_has_it(world, monkeypatch, unreadable_s):
    def pread(fd, count, start, real=os.pread):
        if os.path.samestat(os.fstat(fd), spoilt):
            raise OSError(errno.EIO, "Input/output error")
        return real(fd, count, start)

    owner = world.machines[0]
    owner.mirror.add(acks := some_acks(0, 0, 20))
    owner.mirror.secure()
    world.in_flight.clear()
    (spoilt,) = (path.stat() for path in (world.folder / "0").iterdir())
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", pread)
        world.run(unreadable_s)
    with monkeypatch.context() as patch:
        patch.setattr(owner, "send", lambda *_: None)
        world.run(10)
    assert owner.released == []
    world.run(20)
    assert owner.released == acks
    replace(world, 0)
    assert set(world.machines[0].restored) == set(acks)
