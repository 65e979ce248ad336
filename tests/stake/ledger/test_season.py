"""Over a season: collections lift the debt, no flood overfills a stake, and a lone copy gets a second."""

import math
from contextlib import suppress
from itertools import takewhile
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from icestake.errors import CollectFirstError, LaterError
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.senders import CLOSED
from icestake.stake.ports import DAY_S, Reading, address
from icestake.stake.schedule.ration import Ration
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.stake.ledger.net import ROUND_S, Net
from tests.stake.ledger.test_ledger import PAIR, TRIANGLE, submit, with_history
from tests.stake.ledger.test_refusals import fill

DAY_ROUNDS = round(DAY_S / ROUND_S)


def collect(*nodes):
    for node in nodes:
        assert node.ledger.collected(node.ledger.uncollected()[1])


def test_a_collection_takes_what_was_handed_over_and_lasts_through_a_restart(tmp_path):
    net = with_history(PAIR, 50, new_disk=lambda name: SqliteDisk(disk_path(tmp_path, name)))
    node, peer = net.nodes
    readings, mark = node.ledger.uncollected()
    assert sorted(readings) == sorted(node.held()) and node.ledger.load.fill > 0.03
    assert submit(net, node, "since", peer, 45.0)
    net.submit(node, "may be refused", peer, 45.0)
    assert node.ledger.collected(mark) and node.ledger.collected(mark)
    assert [each.key for each in node.ledger.uncollected()[0]] == ["since"]
    net.run(10)
    net.restart(node)
    assert [each.key for each in node.ledger.uncollected()[0]] == ["since", "may be refused"]
    assert node.ledger.load.fill < 0.025 and len(node.held()) == 52


def test_a_wiped_stake_gets_the_uncollected_at_once_and_the_collected_at_leisure_and_as_such():
    net = with_history(PAIR, 3000)
    wiped, holder = net.nodes
    collect(wiped, holder)
    net.run(40, ranging=0.5)
    net.run(10)
    newest = set(holder.ledger.uncollected()[0])
    net.wipe(wiped)
    for _ in range(15):
        net.run(1)
        assert not holder.ledger.load.pressed
    assert newest <= set(wiped.held()) and 20 < len(newest) < len(wiped.held()) < 1000
    net.run(400)
    assert net.missing() == 0 and set(wiped.ledger.uncollected()[0]) == newest


def test_one_stake_takes_a_thousand_submissions_across_collections():
    net, collections = Net(TRIANGLE), 0
    node, *peers = net.nodes
    waiting = {str(number).zfill(36): peers[number % 2] for number in range(1000)}
    while waiting:
        for key, peer in list(waiting.items())[:12]:
            try:
                with suppress(LaterError):
                    if net.submit(node, key, peer, 45.678):
                        del waiting[key]
            except CollectFirstError:
                collect(*net.nodes)
                collections += 1
        net.run(1)
        assert node.ledger.load.fill < 1.0 and net.round < 2000
    assert len(node.held()) == len(net.acks) == 1000 and net.missing() == 0 and collections < 30


def outcome(net, node, key, peer):
    """What a waiting client is told in the end."""
    for _ in range(30):
        try:
            with suppress(LaterError):
                if net.submit(node, key, peer, 45.0):
                    return "acknowledged"
        except CollectFirstError:
            return "collect first"
        net.run(1)
    return "timeout"


@pytest.mark.parametrize(("is_peer_collected", "told"), [(True, "acknowledged"), (False, "collect first")])
@pytest.mark.parametrize("rounds_between", range(3))
def test_after_a_collection_only_the_other_end_can_say_that_it_is_still_full(is_peer_collected, told, rounds_between):
    net = Net(PAIR, chatter=1.0)
    node, peer = net.nodes
    net.run(70)
    keys = (str(number).zfill(36) for number in range(500))
    refused = next(key for key in keys if outcome(net, node, key, peer) == "collect first")
    while node.ledger.senders.fill_of(peer.address) < CLOSED:
        net.run(1, ranging=5)
    collect(node, *[peer] * is_peer_collected)
    net.run(rounds_between)
    assert [outcome(net, node, key, peer) for key in (refused, next(keys))] == [told] * 2


@pytest.mark.parametrize("next_key", ["tape", "laser"])
@pytest.mark.parametrize("is_measured", [True, False])
def test_a_refusal_that_was_on_its_way_during_a_collection_refuses_nothing_afterwards(is_measured, next_key):
    net = Net(PAIR, loss=0, chatter=1.0)
    node, peer = net.nodes
    node.slot, peer.slot = 0, 4  # so the peer answers in the same round, and is heard in the next
    net.run(70)
    net.restart(peer, fill(MemoryDisk(peer.name), peer))
    net.run(60)
    collect(node)  # so that it asks the peer, whose notice says that it is full
    node.ledger.measured(peer.address, net.t_s, 45.0) if is_measured else net.submit(node, "tape", peer, 45.0)
    net.run(1)
    collect(node, peer)
    net.run(1)
    assert not node.held() and node.ledger.senders.fill_of(peer.address) >= CLOSED
    assert outcome(net, node, next_key, peer) == "acknowledged"


@pytest.mark.parametrize("restart", [None, "keep", "empty"])
@pytest.mark.parametrize("seed", range(3))
@patch.object(Load, "submitted_limit_bytes", math.inf)  # so that the hub is full, as release 0.10.0 let it be
def test_twelve_neighbours_that_flood_one_stake_lose_nothing_to_two_wipes(seed, restart):
    net = Net([(0, spoke) for spoke in range(1, 13)], seed, loss=0.3)
    hub, *spokes = net.nodes
    net.run(70)
    waiting = {f"{spoke.name} {number}".zfill(36): spoke for number in range(17) for spoke in spokes}
    refused = set()
    for number in range(90):
        for key, spoke in list(waiting.items()):
            try:
                with suppress(LaterError):
                    if net.submit(spoke, key, hub, 45.0):
                        del waiting[key]
            except CollectFirstError:
                refused.add(key)
                del waiting[key]
        if restart and number == 2:
            net.wipe(hub) if restart == "empty" else net.restart(hub)
        net.run(1)
    assert not waiting and len(hub.held()) + len(refused) == 12 * 17
    assert CLOSED - 0.03 < hub.ledger.load.fill < CLOSED + (0.15 if restart == "empty" else 0.03)
    assert not refused & {each.key for node in net.nodes for each in node.held()}
    for spoke in spokes:
        net.wipe(spoke)
    net.run(50)
    assert net.missing() == 0


def parted(seed=0):
    """Two of four stakes have been out of each other's reach for a day and 50 rounds. Only one hears both."""
    net = with_history([*TRIANGLE, (0, 3), (2, 3)], 30, seed=seed)
    p, q, keeper, _ = net.nodes
    p.neighbours.remove(q)
    q.neighbours.remove(p)
    p.ledger.copies.hears = lambda neighbour, other: neighbour == keeper.address
    link = set(p.held(q))
    net.run(60)
    assert not link & set(keeper.disk)
    net.run(DAY_ROUNDS - 10)
    return net, link


@pytest.mark.parametrize("waves", [[(0, 2), (1,)], [(0, 1), (2,)], [(2,), (0, 1)], [(0,), (1,), (2,), (0, 1)]])
def test_the_readings_of_stakes_that_have_parted_outlive_waves_of_lost_disks(waves):
    net, link = parted()
    acks = len(net.acks)
    assert link <= set(net.nodes[2].disk)
    for wave in waves:
        for index in wave:
            net.wipe(net.nodes[index])
        net.run(50)
    assert sum(link <= set(node.disk) for node in net.nodes) >= 2 and len(net.acks) == acks
    assert all(len(list(node.disk)) == len(set(node.disk)) for node in net.nodes)


@pytest.mark.parametrize("first", [(1, 2), (1, 2, 3)])
def test_a_keeper_that_is_out_of_reach_as_the_first_wave_comes_is_replaced_in_time(first):
    net, link = parted()
    p, q, keeper, spare = net.nodes
    for a, b in ((q, spare), (spare, q)):
        a.neighbours.append(b)
    p.neighbours.remove(keeper)
    keeper.neighbours.remove(p)
    net.run(10)
    for wave in (first, {0, 1, 2, 3} - set(first)):
        for index in wave:
            net.wipe(net.nodes[index])
        net.run(55)
    assert link <= set(p.disk) and link <= set(q.disk)


def test_a_keeper_whose_other_holders_are_gone_for_good_finds_another():
    net, link = parted()
    net.nodes[0].silent = net.nodes[1].silent = True
    net.run(DAY_ROUNDS + 50)
    assert link <= set(net.nodes[3].disk)


def test_a_storm_of_two_days_brings_no_copies():
    net = with_history(TRIANGLE, 10)
    for silent in (True, False):
        for node in net.nodes:
            node.silent = silent
        net.run(2 * DAY_ROUNDS if silent else 200)
    assert [len(node.held()) for node in net.nodes] == [20] * 3


@pytest.mark.parametrize(("days", "leaves_days_out"), [(8, True), (28, False), (33, True)])
def test_room_that_lasts_to_the_monthly_collection_is_spent_on_daily_readings(days, leaves_days_out):
    """The log is 85% full after so many days, with a dozen links."""
    ledger, now_s, peers = Ledger(address("own"), MemoryDisk("own"), 60.0, 0.0), days * DAY_S, range(1, 13)
    for peer in peers:
        ledger.hear(peer, b"", now_s)
    ledger.sync(now_s)
    for t_s in takewhile(lambda _: ledger.load.fill < 0.85, range(0, 10**6, 3001)):
        ledger.restore([Reading(address("own"), peer, float(t_s), 40.0) for peer in peers])
    assert (Ration(None, ledger).gap_s(SimpleNamespace(address=1)) > DAY_S) == leaves_days_out
