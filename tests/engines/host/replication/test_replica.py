"""Mirrors on a pretend network that loses, repeats and reorders packets."""

import errno
import math
import os
import random
import shutil
from types import SimpleNamespace

import pytest

from icestake.engines.host.addresses import Address
from icestake.engines.host.replication import replica
from icestake.engines.host.replication.placement import Keepers
from icestake.engines.host.replication.pulse import Pulse
from icestake.engines.host.transport.packets import BODY_BYTES, Kind
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack, Sign

HOSTS = [Address(f"machine{n}", 1) for n in range(6)]


def buddies(index):
    return Keepers(HOSTS, index, index).usual


def some_acks(host, first, count):
    """Submitted readings, single results and normal points."""
    tails = {n: ("é" * (n % 60),) if n % 3 != 2 else ("", n, 5.0, 7.0) for n in range(first, first + count)}
    return [Ack(n, host, Reading(host, 9, n, n / 7, *tail)) for n, tail in tails.items()]


class Machine:
    """Plays the part of a host's `Network`."""

    def __init__(self, world, index):
        self.hosts, self.index, self.life, self.beat_s = world.hosts, index, round(1000 * world.now_s), 0.1
        self.watched, self.handlers, self.heard, self.retired = set(), {}, {}, frozenset()
        self.released, self.restored, self._world = [], [], world
        self.mirror = replica.Mirror(self, world.folder / str(index), self._release, self.restored.extend)

    def clock(self):
        return self._world.now_s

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
        self.hosts, self.machines, self.in_flight = HOSTS, {}, []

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
    monkeypatch.setattr(replica, "time", SimpleNamespace(monotonic=lambda: world.now_s))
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


def test_nothing_is_released_by_a_host_that_does_not_hear_most_machines(world):
    owner = world.machines[2]
    owner.mirror.is_in_touch = lambda _: False
    owner.mirror.add(acks := some_acks(2, 0, 100))
    world.run(20)
    assert not owner.released
    owner.mirror.is_in_touch = lambda _: True
    world.run(20)
    assert owner.released == acks


@pytest.mark.parametrize("left", [[0, 1, 3, 5], [0]], ids=["a stand-in", "one usual keeper"])
def test_other_keepers_than_the_usual_count_only_after_later_word_of_most_machines(world, left):
    """They may have been chosen behind a cut, under a lease from before it."""
    owner, word_s = world.machines[2], world.now_s
    owner.mirror.is_in_touch = lambda since_s: word_s > since_s
    owner.mirror.add(acks := some_acks(2, 0, 20))
    world.run(10)
    for index in set(world.machines) - {2, *left}:
        world.lose(index)
    owner.mirror.add(later := some_acks(2, 20, 20))
    world.run(30)
    assert owner.released == acks
    word_s = math.inf
    world.run(5)
    assert owner.released == acks + later


def test_hosts_that_meet_before_the_start_note_it_on_their_own_disks_and_copy_it_only_later(world):
    def noted_by(index):
        paths = (world.folder / str(index)).glob("2-*")
        entries = (entry.reading for path in paths for _, entry in ack_log.decode(path.read_bytes()))
        return {entry[0] for entry in entries if entry[1] == Sign.HEARD}

    pulse = Pulse(witness := world.machines[2], witness.mirror, lambda: 0.0)
    for _ in range(5):
        world.run(1)
        pulse.beat(-math.inf, 0)
    assert noted_by(2) >= set(buddies(2))
    assert not any(map(noted_by, set(world.machines) - {2}))
    pulse.beat(60.0, 0)
    world.run(10)
    assert all(noted_by(buddy) == noted_by(2) for buddy in buddies(2))


def test_dead_buddies_are_replaced_by_a_machine_further_off(world):
    for index in buddies(2):
        world.lose(index)
    world.run(2)
    world.machines[2].mirror.add(acks := some_acks(2, 0, 100))
    world.run(20)
    assert world.machines[2].released == acks
    world.lose(2)
    world.run(2)
    further = [machine.mirror for machine in world.machines.values()]
    assert [(each.lost_hosts(), list(each.logged())) for each in further].count(({2}, acks)) >= 2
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

    for index in buddies(2):
        monkeypatch.setattr(world.machines[index].mirror, "_log", full)
    world.machines[2].mirror.add(acks := some_acks(2, 0, 20))
    world.run(20)
    assert world.machines[2].released == acks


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
    machine.mirror = replica.Mirror(machine, world.folder / "2", machine._release, restore)
    assert not machine.mirror.has_restored
    world.run(10)
    assert machine.restored == acks and machine.mirror.has_restored


def rot(world, holder, owner, bits=0xFF, count=1):
    """Damages the middle of one machine's copy of a log."""
    with next((world.folder / str(holder)).glob(f"{owner}-*{ack_log.SUFFIX}")).open("r+b") as file:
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
    first, second = buddies(0)
    rot(world, first, 0, count=2000)
    for index in set(range(1, len(HOSTS))) - (set() if has_restarted else {first}):
        world.machines.pop(index).mirror.close()
    if has_restarted:
        world.start(first)
    replace(world, 0)
    again = world.machines[0]
    assert acks[-1] in again.restored and len(set(again.restored)) < len(acks)
    world.start(second)
    world.run(30)
    assert set(again.restored) == set(acks) and sorted(again.released) == acks
    assert list(world.machines[first].mirror.logged()) == acks


def test_logs_that_are_removed_while_in_use_are_written_again(world):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 50))
    world.run(10)
    for index in world.machines:
        shutil.rmtree(world.folder / str(index))
    world.run(2)
    for index in range(len(HOSTS)):
        world.machines.pop(index).mirror.close()
    for index in (0, buddies(0)[0]):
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


def offer_a_gap(world, monkeypatch, unreadable_s):
    def pread(fd, count, start, real=os.pread):
        if os.path.samestat(os.fstat(fd), spoilt):
            raise OSError(errno.EIO, "Input/output error")
        return real(fd, count, start)

    owner = world.machines[0]
    owner.mirror.add(acks := some_acks(0, 0, 20))
    owner.mirror.secure()
    world.in_flight.clear()
    (spoilt,) = (path.stat() for path in ack_log.log_files(world.folder / "0"))
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", pread)
        world.run(unreadable_s)
    return acks


@pytest.mark.parametrize("unreadable_s", [10, 1], ids=["answered", "before the answer"])
def test_what_was_unreadable_when_it_was_offered_is_released_only_once_a_buddy_has_it(world, monkeypatch, unreadable_s):
    owner, acks = world.machines[0], offer_a_gap(world, monkeypatch, unreadable_s)
    with monkeypatch.context() as patch:
        patch.setattr(owner, "send", lambda *_: None)
        world.run(10)
    assert owner.released == []
    world.run(20)
    assert owner.released == acks
    replace(world, 0)
    assert set(world.machines[0].restored) == set(acks)


def test_a_host_that_restarts_after_offering_a_gap_releases_only_what_a_buddy_has(world, monkeypatch):
    def send(host, kind, body=b""):
        """Its entries do not get through, but for the first, which lies before the gap."""
        if kind == Kind.OFFER:
            body = body[: replica.PLACE.size] + ack_log.encode(acks[0]) * (replica.PLACE.unpack_from(body)[2] == 0)
        Machine.send(again, host, kind, body)

    acks = offer_a_gap(world, monkeypatch, 1)
    world.machines.pop(0).mirror.close()
    again = world.start(0)
    with monkeypatch.context() as patch:
        patch.setattr(again, "send", send)
        world.run(10)
    assert set(again.released) <= {acks[0]}
    world.run(20)
    assert again.released == acks


def anew(world, hosts):
    for index in list(world.machines):
        world.lose(index)
    world.hosts, world.in_flight = hosts, []
    for index in range(len(hosts)):
        world.start(index)


@pytest.mark.parametrize("racks", ["aaaaaaaab", "abcabcabc", "aaabbbccc", "aabbbbbbb"])
def test_at_the_moment_of_its_release_a_reading_is_on_three_machines_in_two_racks(world, racks):
    def release(acks):
        for ack in acks:
            holders = {index for index, each in world.machines.items() if ack in each.mirror.logged()}
            assert len(holders) >= 3 and len({racks[index] for index in holders}) >= 2
        released.extend(acks)

    anew(world, [Address(f"machine{n}", 1, rack) for n, rack in enumerate(racks)])
    released = []
    for index, machine in world.machines.items():
        machine.mirror._release = release
        machine.mirror.add(some_acks(index, 0, 5))
    world.run(3)
    world.lose(3)
    world.run(2)
    for index, machine in world.machines.items():
        machine.mirror.add(some_acks(index, 5, 5))
    world.run(10)
    assert len(released) >= 8 * 10


def test_a_host_that_reaches_one_other_of_forty_copies_to_it_and_acknowledges_once_another_rack_returns(world):
    anew(world, [Address(f"machine{n}", 1, f"rack{n // 20}") for n in range(40)])
    for index in range(2, 40):
        world.lose(index)
    world.machines[0].mirror.add(acks := some_acks(0, 0, 20))
    world.run(20)
    assert list(world.machines[1].mirror.logged()) == acks and not world.machines[0].released
    world.start(39)
    world.run(10)
    assert list(world.machines[39].mirror.logged()) == acks == world.machines[0].released


def test_restarts_do_not_scatter_a_log_over_the_cluster(world):
    anew(world, [Address(f"machine{n}", 1) for n in range(30)])
    world.machines[0].mirror.add(some_acks(0, 0, 5))
    for _ in range(4):
        world.run(3)
        for index in range(30):
            world.machines.pop(index).mirror.close()
            world.start(index).watched.update({(index + 1) % 30, (index + 7) % 30})
    world.run(3)
    holders = {int(path.parent.name) for path in world.folder.glob(f"*/0-*{ack_log.SUFFIX}")}
    assert holders <= {0, *Keepers(world.hosts, 0, 0).likely}


def test_logs_come_back_from_wherever_they_were_placed(world):
    anew(world, [Address(f"machine{n}", 1) for n in range(20)])
    stranger = 1  # the next line, where releases up to 0.8.0 put them
    assert stranger not in world.machines[0].mirror.keepers()
    world.machines.pop(stranger).mirror.close()
    log = world.folder / str(stranger) / f"0-1{ack_log.SUFFIX}"
    log.write_bytes(b"".join(map(ack_log.encode, acks := some_acks(0, 0, 20))))
    world.start(stranger)
    world.run(10)
    assert world.machines[0].restored == world.machines[0].released == acks


def test_a_gap_that_came_back_with_the_log_is_not_said_to_be_made_up_for(world):
    world.machines[0].mirror.add(some_acks(0, 0, 200))
    world.run(10)
    for holder in (0, *buddies(0)):
        rot(world, holder, 0)
    world.run(30)
    assert len(world.machines[0].mirror.notes_of_gaps()) == 1
    replace(world, 0)
    world.machines.pop(0).mirror.close()
    again = world.start(0).mirror
    assert any(held.gaps for held in again._logs.values()) and not again.notes_of_gaps()


def test_after_a_cut_the_first_host_that_is_heard_does_not_release_the_backlog_alone(world, monkeypatch):
    def take(sender, *packet):
        if world.now_s >= healed_s + (0 if sender == buddies(0)[0] else 0.45):
            Machine.take(owner, sender, *packet)

    def release(acks):
        holders = [each for each in world.machines.values() if set(acks) <= set(each.mirror.logged())]
        assert len(holders) >= 3
        owner.released += acks

    owner, healed_s = world.machines[0], world.now_s + 10
    monkeypatch.setattr(owner, "take", take)
    owner.mirror._release = release
    world.run(5)
    owner.mirror.add(acks := some_acks(0, 0, 5))
    world.run(15)
    assert owner.released == acks


def test_a_lost_hosts_logs_go_to_its_heirs_too(world):
    world.machines[0].mirror.add(acks := some_acks(0, 0, 20))
    world.run(10)
    world.lose(0)
    for index, machine in world.machines.items():
        machine.mirror.heirs_of = lambda owner, index=index: {1, 3, 5} - {index} if owner == 0 else set()
    world.run(20)
    assert all(list(world.machines[index].mirror.logged()) == acks for index in (1, 3, 5))


@pytest.mark.parametrize(
    ("racks", "third", "in_the_end"), [("aaa", "silent", True), ("aab", "silent", False), ("aaa", "slow", False)]
)
def test_a_reading_waits_for_another_rack_and_for_a_third_machine_that_may_answer(world, racks, third, in_the_end):
    anew(world, [Address(f"machine{n}", 1, rack) for n, rack in enumerate(racks)])
    world.run(15)
    first, keeper, takes = world.machines[0], world.machines[2], world.machines[2].handlers.pop(Kind.OFFER)
    if third == "silent":
        del world.machines[2]
    span = first.mirror.add(acks := some_acks(0, 0, 5))
    world.run(7)
    assert not first.released and not first.mirror.has_released(span)
    world.run(20)
    assert first.mirror.has_released(span) == (first.released == acks) == in_the_end
    world.machines[2], keeper.handlers[Kind.OFFER] = keeper, takes
    world.run(5)
    assert first.mirror.has_released(span) and list(keeper.mirror.logged()) == acks
