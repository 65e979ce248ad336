"""Disks that fail to sync, fill up, lose their power or are damaged cost no acknowledged reading."""

import random
import sqlite3
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from icestake.errors import LaterError
from icestake.stake.ledger.disk import DiskError
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk
from tests.stake.ledger.net import Net
from tests.stake.ledger.test_ledger import PAIR, TRIANGLE, assert_settled, deliver, no_file_may_grow, with_history
from tests.stake.ledger.test_season import DAY_ROUNDS
from tests.storage.medium import Medium


@pytest.fixture
def medium():
    with Medium().under_sqlite() as medium:
        yield medium


@pytest.fixture
def new_disk(tmp_path):
    return lambda name: SqliteDisk(disk_path(tmp_path.resolve(), name))


class Flaky(MemoryDisk):
    """While it is failing it cannot be read either, and a commit may be made though it raises."""

    is_failing = commits_anyway = False

    def commit(self, changes):
        if self.commits_anyway or not self.is_failing:
            super().commit(changes)
        if self.commits_anyway or self.is_failing:
            raise DiskError("no")

    def log(self, *span):
        if self.is_failing:
            raise DiskError("no")
        return super().log(*span)


@pytest.mark.parametrize("seed", range(6))
def test_no_acknowledged_reading_goes_with_the_unsynced_writes(seed, medium, new_disk, tmp_path):
    net, rng, checked = Net(TRIANGLE, seed, new_disk=new_disk), random.Random(seed), 0
    (cut := tmp_path / "cut").mkdir()
    for step in range(150):
        node, dice = rng.choice(net.nodes), rng.random()
        if dice < 0.15:
            medium.kill(node.disk, is_power_cut=rng.random() < 0.6)
            net.restart(node)
        elif dice < 0.3:
            medium.failing = {str(node.disk.path)} if dice < 0.22 else set()
        elif dice < 0.45:
            with suppress(LaterError):
                net.submit(node, f"k{step}", rng.choice(node.neighbours), 40.0)
        net.run(1, ranging=0.5)
        if len(net.acks) > checked:
            left = {each.address: read_disk(medium.image(each.disk.path, cut)) for each in net.nodes}
            assert all(reading in left[end] for _, _, reading in net.acks for end in reading[:2])
            checked = len(net.acks)
    medium.failing.clear()
    net.run(50)
    assert_settled(net)
    assert checked > 50 and not list(tmp_path.glob("*.damaged"))


def test_a_reading_that_was_written_but_never_synced_is_not_acknowledged_after_a_restart(medium, new_disk):
    net = with_history(PAIR, 3, new_disk=new_disk)
    (asker, peer), acks = net.nodes, len(net.acks)
    medium.failing = {str(peer.disk.path)}
    asker.ledger.measured(peer.address, net.t_s, 50.0)
    deliver(net, asker, peer)
    medium.kill(peer.disk, is_power_cut=False)
    net.restart(peer)
    net.run(30)
    assert len(net.acks) == acks and len(peer.held()) >= 3
    medium.failing.clear()
    net.run(30)
    assert_settled(net)
    assert len(net.acks) == acks + 1


def test_failed_syncs_do_not_pass_for_damage(medium, new_disk, tmp_path):
    net = with_history([*TRIANGLE, (2, 3)], 5, new_disk=new_disk)
    lost, holder, *others = net.nodes
    lost.silent, readings = True, set(holder.held(lost))
    net.run(DAY_ROUNDS - 200)
    medium.failing = {str(node.disk.path) for node in (holder, others[1])}
    net.run(300)
    medium.failing.clear()
    net.run(100)
    assert not list(tmp_path.glob("*.damaged"))
    assert all(readings <= set(node.held()) for node in (holder, others[0]))


def test_a_commit_that_was_made_though_it_raised_is_acknowledged_and_counted_once():
    net = Net(PAIR, new_disk=Flaky)
    for node in net.nodes:
        net.run(10, ranging=0.5)
        node.disk.commits_anyway = True
        net.run(10, ranging=0.5)
        node.disk.commits_anyway = False
    net.run(40)
    assert_settled(net)
    assert net.used == set(net.nodes[0].held()) == set(net.nodes[1].held())


def test_a_reading_whose_commit_was_made_again_is_acknowledged_though_its_asker_lost_it():
    net = with_history(PAIR, 3, loss=0, new_disk=Flaky)
    (asker, peer), acks = net.nodes, len(net.acks)
    asker.ledger.measured(peer.address, net.t_s, 50.0)
    peer.disk.commit = Mock(side_effect=DiskError)
    deliver(net, asker, peer)
    del peer.disk.commit
    assert peer.ledger.sync(net.t_s)[:2] == ([], [])
    (stored,) = peer.held()[3:]
    net.restart(peer)
    net.wipe(asker)
    net.run(20)
    assert [reading for _, _, reading in net.acks[acks:]] == [stored]


@pytest.mark.parametrize("from_boot", [False, True])
def test_a_refill_is_not_forgotten_while_the_disk_cannot_be_read(from_boot):
    net = with_history(PAIR, 20, new_disk=Flaky)
    holder, wiped = net.nodes
    holder.disk.is_failing = True
    if from_boot:
        net.restart(holder)
    net.wipe(wiped)
    net.run(30)
    holder.disk.is_failing = False
    net.run(30)
    assert net.missing() == 0


@pytest.mark.parametrize("from_boot", [False, True])
def test_a_full_disk_refills_its_neighbour(from_boot, new_disk):
    net = with_history(PAIR, 20, new_disk=new_disk)
    full, wiped = net.nodes
    if from_boot:
        full.disk.close()
    with no_file_may_grow():
        if from_boot:
            net.restart(full)
        full.ledger.measured(wiped.address, net.t_s, 50.0)
        net.restart(wiped, MemoryDisk(wiped.name))
        net.run(30)
        assert len(wiped.held()) == len(read_disk(full.disk.path)) == 20


@pytest.mark.parametrize("damage", ["row", "page"])
def test_damage_does_not_cost_the_only_good_disk_its_sound_readings(damage, new_disk, tmp_path):
    net = with_history(PAIR, 300, new_disk=new_disk)
    node, lost = net.nodes
    lost.silent = True
    for _ in range(2):
        before = set(node.held())
        node.disk.close()
        if damage == "row":
            with closing(sqlite3.connect(node.disk.path)) as connection, connection:
                connection.execute("UPDATE logs SET range_m = 1 WHERE t_s = ?", (min(each.t_s for each in before),))
        else:
            data = bytearray(node.disk.path.read_bytes())
            at = data.rindex(b"\x0a\0\0", 0, len(data) - 4096) // 1024 * 1024
            data[at : at + 1024] = bytes(1024)
            node.disk.path.write_bytes(data)
        net.restart(node)
        assert set(node.held()) < before and len(node.held()) >= len(before) - (1 if damage == "row" else 25)
    assert len(list(tmp_path.glob("*.sqlite.*damaged"))) == 2
    lost.silent = False
    net.run(60)
    assert net.missing() == 0


def test_a_stake_that_sets_its_disk_aside_goes_on_with_the_refills_that_it_owes(new_disk):
    net = with_history(TRIANGLE, 300, new_disk=new_disk)
    holder, wiped, other = net.nodes
    net.restart(wiped, MemoryDisk(wiped.name))
    wiped.neighbours.remove(holder), holder.neighbours.remove(wiped)
    holder.ledger.hear(wiped.address, wiped.ledger.head, net.t_s)
    net.run(1)
    holder.disk._connection.execute("UPDATE logs SET range_m = 1 WHERE t_s = 0 AND peer = ?", (other.address,))
    holder.disk._stamps.clear()  # decay leaves no sign of a write, which would simply be undone
    net.restart(other)
    net.run(10)
    wiped.neighbours.append(holder), holder.neighbours.append(wiped)
    net.run(50)
    assert net.missing() == 0 and "damaged" in holder.notes[0]
