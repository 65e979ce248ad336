"""Second copies are made in time, overfill nobody, and go once they are not needed."""

import math
from contextlib import suppress
from unittest.mock import patch

import pytest

from icestake.errors import CollectFirstError, LaterError
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.records import FIRST_NOTICED
from icestake.stake.ledger.senders import CLOSED
from tests.stake.ledger.net import ROUND_S
from tests.stake.ledger.test_disks import Flaky
from tests.stake.ledger.test_ledger import TRIANGLE, with_history
from tests.stake.ledger.test_season import DAY_ROUNDS, collect, parted

CROSS = [(0, 1), (0, 2), (0, 3), (0, 4), (2, 5), (3, 6), (4, 7)]  # 0 is the only other neighbour of 2, 3 and 4


def copies_on(node):
    logs = (node.disk.log(peer) for peer in node.disk.peers() if peer != node.address)
    return {each.reading for log in logs for each in log if each.is_copy(node.address)}


def elsewhere(net, readings, *ends):
    return readings <= {reading for node in net.nodes if node not in ends for reading in node.disk}


@pytest.mark.parametrize("seed", range(3))
def test_a_keeper_takes_no_more_copies_than_it_could_give_back_and_holds_the_rest_as_spares(seed):
    net = with_history(CROSS, 200, seed=seed, loss=0.3)
    keeper, *others = net.nodes
    outer = {reading for node in net.nodes[5:] for reading in node.held()}
    for node in net.nodes[5:]:
        node.silent = True
    for _ in range(DAY_ROUNDS // 10 + 5):
        net.run(10)
        assert keeper.ledger.load.fill < CLOSED + 0.02
    assert outer <= set(keeper.disk) and 0 < len(copies_on(keeper)) < len(outer)
    for node in others[:4]:
        net.wipe(node)
    net.run(50)
    assert all(node.held(keeper)[-1:] and set(keeper.held(node)) <= set(node.held()) for node in others[:4])


def test_copies_that_one_keeper_refuses_go_to_another():
    net = with_history([(0, 1), (0, 2), (0, 3), (2, 4), (2, 5), (2, 6), (2, 7)], 240)
    node, lost, full, free = net.nodes[:4]
    node.ledger.copies.hears = lambda neighbour, other: neighbour == full.address
    lost.silent = True
    assert full.ledger.load.fill < FIRST_NOTICED  # so it has not said how full it is
    net.run(DAY_ROUNDS)
    assert copies_on(free) and copies_on(full) | copies_on(free) == set(lost.held())
    assert full.ledger.load.fill < CLOSED + 0.02


def test_copies_are_released_once_their_ends_have_met_again():
    net, link = parted()
    p, q, keeper, _ = net.nodes
    assert copies_on(keeper) == link
    p.neighbours.append(q), q.neighbours.append(p)
    net.run(150)
    assert not any(map(copies_on, net.nodes)) and net.missing() == 0
    assert keeper.ledger.load.fill == pytest.approx(p.ledger.load.fill, rel=0.1)


def test_keepers_that_come_and_go_do_not_add_up():
    net = with_history([(0, spoke) for spoke in range(1, 7)], 50)
    node, lost, *others = net.nodes
    lost.silent = True
    net.run(DAY_ROUNDS)
    fill = node.ledger.load.fill
    for _ in range(4):
        (keeper,) = filter(copies_on, others)
        for keeper.silent in (True, False):
            net.run(120)
    assert node.ledger.load.fill == pytest.approx(fill, rel=0.05)


def test_a_submission_that_times_out_does_not_put_the_second_copy_off_and_gets_none():
    net = with_history(TRIANGLE, 10)
    node, lost, _ = net.nodes
    lost.silent, readings = True, set(node.held(lost))
    net.run(500)
    net.submit(node, "timed out", lost, 45.0)
    net.run(100)
    net.restart(node)
    net.run(DAY_ROUNDS - 600 + 50)
    assert elsewhere(net, readings, node, lost) and not elsewhere(net, {node.disk.find("timed out")}, node)


@patch.object(Load, "link_limit_bytes", math.inf)
def with_full_log(seed, tries, *refusals):
    """All on one link, as release 0.9.0 could leave it."""
    net = with_history([(0, 1), (0, 2)], 1, seed=seed, loss=0.3)
    node, lost, _ = net.nodes
    for number in range(tries):
        with suppress(LaterError, *refusals):
            net.submit(node, f"{net.rng.getrandbits(144):036x}", lost, 45.0)
        net.run(2 + 60 * (number == 0))
    net.run(30)
    return net, node, lost, set(node.held(lost))


def is_copied_after_downtime(net, node, lost, readings):
    lost.silent = True
    net.round += DAY_ROUNDS + 60
    net.restart(node)
    net.run(50)
    return len(readings) > 80 and elsewhere(net, readings, node, lost)


def is_refilled(net, node, wiped, readings):
    net.wipe(wiped)
    net.run(50)
    return len(readings) > 80 and readings <= set(wiped.held(node))


@pytest.mark.parametrize("seed", range(8))
def test_a_full_log_gets_its_second_copy_within_50_rounds_of_a_days_downtime(seed):
    assert is_copied_after_downtime(*with_full_log(seed, 85))


@pytest.mark.parametrize("is_in_time", [is_copied_after_downtime, is_refilled])
def test_the_fullest_log_crosses_the_worst_link_in_time_on_every_draw(is_in_time):
    assert [seed for seed in range(200) if not is_in_time(*with_full_log(seed, 130, CollectFirstError))] == []


def test_the_fullest_log_gets_its_second_copy_in_time_on_the_unluckiest_draws():
    assert all(is_copied_after_downtime(*with_full_log(seed, 130, CollectFirstError)) for seed in (304, 483, 633))


def test_a_long_history_sends_its_next_batch_without_waiting_for_an_answer():
    net, node, wiped, _ = with_full_log(0, 85)
    node.ledger.hear(wiped.address, wire.stamp(net.t_s, ROUND_S, empty=True), net.t_s)
    firsts = []
    for now_s in (net.t_s + number * ROUND_S for number in range(4)):
        node.ledger.sync(now_s)
        records = wire.unpack(node.ledger.compose(now_s, 200), node.address, wiped.address)
        firsts += [record.readings[0] for record in records if isinstance(record, wire.Batch)]
    assert len(set(firsts)) == 4


def test_a_peer_that_talks_but_cannot_store_counts_as_out_of_reach():
    net = with_history([(0, 1), (0, 2)], 20, new_disk=Flaky)
    node, deaf, _ = net.nodes
    readings = set(node.held(deaf))
    net.wipe(deaf)
    deaf.disk.is_failing = True
    net.run(200)
    assert elsewhere(net, readings, node, deaf)


@pytest.mark.parametrize("dead", [0, 1])
@pytest.mark.parametrize("wait", [0, 45])
def test_a_submission_outlasts_the_death_of_one_end_and_a_wipe_of_the_other_an_hour_later(dead, wait):
    net = with_history(TRIANGLE, 10, seed=wait)
    net.run(100)
    asker, peer, _ = net.nodes
    for _ in range(20):
        if is_confirmed := net.submit(asker, "tape", peer, 45.0):
            break
        net.run(1)
    net.run(wait)
    net.nodes[dead].silent = True
    net.run(51)
    net.wipe(left := net.nodes[1 - dead])
    net.run(50)
    assert is_confirmed and "tape" in {reading.key for node in (left, net.nodes[2]) for reading in node.disk}


def test_a_measured_reading_outlasts_the_death_of_one_end_and_a_wipe_of_the_other_two_hours_later():
    net = with_history(TRIANGLE, 10)
    left, dead, _ = net.nodes
    dead.silent, readings = True, set(left.held(dead))
    net.run(120)
    net.wipe(left)
    net.run(50)
    assert elsewhere(net, readings, dead)


def test_readings_that_only_one_folder_has_collected_are_still_protected():
    """That folder is lost. One end dies, and the other loses its disk over a day later."""
    net = with_history(TRIANGLE, 10)
    dead, *others = net.nodes
    readings = set(dead.held())
    assert readings
    for node in net.nodes:
        collect(node)
    dead.silent = True
    net.run(DAY_ROUNDS + 50)
    net.wipe(others[0])
    assert readings <= {reading for node in others for reading in node.disk}


@pytest.mark.parametrize("wait", range(0, 30, 5))
def test_an_outage_brings_copies_two_hops_out_within_120_rounds_that_take_no_room_and_go_with_a_collection(wait):
    net = with_history([(0, 1), (0, 2), (2, 3), (3, 4)], 20, seed=wait)
    node, out, first, second, beyond = net.nodes
    net.run(100 + wait)
    out.silent, fills = True, [each.ledger.load.fill for each in net.nodes]
    net.run(120)
    assert set(node.held(out)) <= first.overheard() & second.overheard() and not beyond.overheard()
    assert [each.ledger.load.fill for each in net.nodes] == fills
    out.silent = False
    net.run(100)
    collect(*net.nodes)
    assert not any(copies_on(each) or each.overheard() for each in net.nodes) and net.missing() == 0


def test_copies_of_collected_readings_take_no_room_and_are_given_back():
    net = with_history([(0, 1), (0, 2)], 100)
    node, dead, keeper = net.nodes
    collect(*net.nodes)
    dead.silent = True
    net.run(DAY_ROUNDS)
    assert keeper.ledger.load.fill == node.ledger.load.fill == 0
    for wiped in node, keeper:
        net.wipe(wiped)
        net.run(100)
        assert set(dead.held()) <= set(wiped.disk) and not wiped.ledger.uncollected()[0]


def test_a_scarce_radio_copies_the_log_of_a_stake_that_is_reported_lost(monkeypatch):
    net = with_history([(0, 1), (0, 2)], 10)
    survivor, dead, keeper = net.nodes
    monkeypatch.setattr(type(survivor.ledger.means), "is_scarce", True)
    dead.silent, survivor.ledger.copies.is_lost = True, lambda peer: peer == dead.address
    net.run(120)
    assert set(dead.held()) <= set(keeper.disk)
