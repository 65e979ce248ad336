"""The readings of a stake that is lost for good go to many disks, which hand them on as waves of disks are lost."""

import math
import tracemalloc
from unittest.mock import Mock

import pytest

from icestake.stake.ledger import broadcast_replicas
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.broadcast_replicas import MOST_LIMITS, RELAYS
from icestake.stake.ledger.capacity import BULK_ROUNDS, Means
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.packing import rough_bytes
from icestake.stake.ports import Reading, address
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk
from tests.stake.ledger.net import ROUND_S, grid
from tests.stake.ledger.test_ledger import TRIANGLE, with_history
from tests.stake.ledger.test_season import DAY_ROUNDS, collect

A, B, OWN, TELLER = map(address, ("a", "b", "own", "teller"))


def bereaved(links, **options):
    """The first stake has been gone for a day and 50 rounds. Returns the others, and its readings."""
    net = with_history(links, 10, **options)
    lost, *others = net.nodes
    lost.silent = True
    net.run(DAY_ROUNDS + 50)
    return net, others, set(lost.held())


def told(ledger, readings, relays=0, now_s=60.0):
    ledger.hear(TELLER, wire.pack_spare(relays, readings, 255)[0], now_s)
    return ledger.sync(now_s)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("waves", ["near first", "far first", "all but two", "by turns"])
def test_a_lost_stakes_readings_outlive_waves_that_take_every_disk(waves, seed):
    net, others, readings = bereaved(grid(5), seed=seed, loss=0.3)
    acks = len(net.acks)
    first = {"near first": others[:14], "far first": others[14:], "all but two": others[:-2], "by turns": others[::2]}
    for wave in (first[waves], [node for node in others if node not in first[waves]]):
        for node in wave:
            net.wipe(node)
        net.run(50)
    assert readings <= {reading for node in others for reading in node.disk} and len(net.acks) == acks


def test_spares_go_a_bounded_way_and_then_the_air_is_quiet_and_no_debt_has_grown(monkeypatch):
    """Not a byte is sent but a link's daily comparison, once, and its answer."""
    monkeypatch.setattr(broadcast_replicas, "RELAYS", relays := 24)
    net, others, readings = bereaved([(index, index + 1) for index in range(relays + 5)], loss=0.0)
    assert [readings <= set(node.disk) for node in others] == [True] * (relays + 2) + [False] * 3
    assert others[4].ledger.load.fill == pytest.approx(others[-2].ledger.load.fill, rel=0.1)
    sent, broadcast = [], net._broadcast
    net._broadcast = lambda node, t_s, section: (sent.append((node, section)), broadcast(node, t_s, section))
    net.run(200)
    heard = [
        (frozenset((node, peer)), record)
        for node, section in sent
        for peer in node.neighbours
        for record in wire.unpack(section, node.address, peer.address)
    ]
    daily = [(link, record.code) for link, record in heard if isinstance(record, wire.Cursor)]
    assert len(daily) == len(dict(daily)) < len(others) / 2
    answers = {record for _, record in heard if not isinstance(record, wire.Cursor)}
    assert answers <= {wire.Answers(wire.Reply.HELD, code) for _, code in daily}
    assert sum(len(section) for _, section in sent) <= len(daily) * (wire.CURSOR_BYTES + 2 * (1 + wire.CODE_BYTES))


def outlives_one_wipe(links, count, seed=0):
    net, others, readings = bereaved(links, seed=seed, loss=0.3)
    for node in others[:count]:
        net.wipe(node)
    return readings <= {reading for node in others for reading in node.disk}


@pytest.mark.parametrize("seed", range(2))
def test_a_lost_stakes_readings_outlive_a_district_of_a_kilometre(seed):
    """Three rows at 45 m."""
    spots = [divmod(index, 3) for index in range(3 * 28)]
    links = [(i, j) for i, a in enumerate(spots) for j, b in enumerate(spots[:i]) if math.dist(a, b) <= 2]
    assert outlives_one_wipe(links, 3 * 24, seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_lost_stakes_readings_outlive_a_wipe_that_leaves_some_disks(seed):
    assert outlives_one_wipe([(index, index + 1) for index in range(29)], 28, seed)


def test_collected_readings_get_no_spares():
    net = with_history([*TRIANGLE, (2, 3)], 10)
    collect(*net.nodes)
    net.nodes[0].silent = True
    net.run(DAY_ROUNDS + 50)
    assert len(net.nodes[3].held()) == 10


def test_spares_last_through_a_restart_and_are_handed_to_a_crew_which_frees_their_room(tmp_path):
    path, readings = disk_path(tmp_path, "own"), [Reading(A, B, 30.0, 41.5, "key"), Reading(B, A, 20.0, 41.25)]
    assert told(Ledger(OWN, SqliteDisk(path), ROUND_S, 0.0), readings) == ([], [], [])
    ledger = Ledger(OWN, SqliteDisk(path), ROUND_S, 600.0, is_restart=True)
    assert told(ledger, readings[1:], now_s=660.0).notes == []
    handed, mark = ledger.uncollected()
    assert sorted(handed) == sorted(readings) == sorted(read_disk(path))
    assert ledger.recall(per_link=8) == [] and ledger.load.fill == 0
    assert ledger.collected(mark) and read_disk(path) == []


def test_a_stake_takes_only_so_many_spares_and_keeps_room_for_the_nearer():
    disk, limit = MemoryDisk("own"), BULK_ROUNDS * Means().delivered_bytes
    ledger, sizes = Ledger(OWN, disk, ROUND_S, 0.0), []
    for relays in (0, RELAYS - 1):
        for batch in range(200):
            told(ledger, [Reading(A, B + relays, 20.0 * batch - t_s, 40.0) for t_s in range(20)], relays)
        sizes.append(sum(map(rough_bytes, disk)) / limit)
    assert 1 < sizes[0] < sizes[1] / 2 < MOST_LIMITS / 2


def test_a_stake_without_room_for_a_nearby_stakes_spares_says_so_once():
    ledger, notes = Ledger(OWN, MemoryDisk("own"), ROUND_S, 0.0), []
    for batch in range(200):
        notes += told(ledger, [Reading(A, B, 20.0 * batch - t_s, 40.0) for t_s in range(20)], RELAYS - 1).notes
    assert len(notes) == 1 and "no room for more spare copies" in notes[0] and ledger.is_short_of_room
    assert ledger.collected(ledger.uncollected()[1]) and not ledger.is_short_of_room


def test_a_spare_is_not_said_once_others_have_said_it_often_enough():
    readings, said = [Reading(A, B, 20.0, 40.0)], []
    for relayed in (0, 2):
        ledger = Ledger(OWN, MemoryDisk("own"), ROUND_S, 0.0)
        for relays in (3, *[2] * relayed):
            told(ledger, readings, relays)
        sections = [ledger.compose(ROUND_S * number, 200) for number in range(1, 30)]
        said.append([record for section in sections for record in wire.unpack(section, OWN, TELLER)])
    assert said == [[wire.Spare(2, readings)] * 2, []]


def test_a_spare_that_no_frame_holds_does_not_block_the_rest():
    ledger = Ledger(OWN, MemoryDisk("own"), ROUND_S, 0.0, Means(max_room=60, batch_room=60))
    short = Reading(A, B, 20.0, 40.0)
    told(ledger, [Reading(A, B, 30.0, 40.0, "é" * 50), short], relays=1)
    sections = [ledger.compose(ROUND_S * number, ledger.least_room(ROUND_S * number)) for number in range(1, 30)]
    assert {each for section in sections for spare in wire.unpack(section, OWN, TELLER) for each in spare[1]} == {short}
    assert ledger.urgency(30 * ROUND_S) == 0


def test_stakes_in_one_process_unpack_a_broadcast_once(monkeypatch):
    unpack, readings = Mock(wraps=wire.packing.unpack), [Reading(A, B, 21.0, 40.0)]
    monkeypatch.setattr(wire.packing, "unpack", unpack)
    disks = [MemoryDisk(name) for name in "xyz"]
    ledgers = [Ledger(disk.owner, disk, ROUND_S, 0.0) for disk in disks]
    for ledger in ledgers:
        told(ledger, readings)
    assert unpack.call_count == 1 and [list(disk) for disk in disks] == [readings] * 3


def test_a_spare_takes_little_memory():
    disk = MemoryDisk("own")
    ledger = Ledger(OWN, disk, ROUND_S, 0.0, Means(round_bytes=4000.0))
    tracemalloc.start()
    for batch in range(500):
        told(ledger, [Reading(A, B + batch % 50, 20.0 * batch - t_s, 40.0) for t_s in range(20)])
    held_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert len(list(disk)) == 10_000 and held_bytes < 50 * 10_000
