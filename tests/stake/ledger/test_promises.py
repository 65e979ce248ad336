"""What anyone was told is saved stays saved, and what nobody was told holds nothing else up."""

import math
import random
from contextlib import suppress
from unittest.mock import Mock, patch

import pytest

from icestake.errors import CollectFirstError, LaterError, UserError
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.disk import Changes, DiskError, Entry, reading_id
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Reading, StakeConfig, address
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake import net as bench
from tests.stake.ledger.net import ROUND_S, Mishaps, Net, grid
from tests.stake.ledger.test_disks import Flaky
from tests.stake.ledger.test_ledger import PAIR, TRIANGLE, assert_settled, deliver, submit, with_history
from tests.stake.ledger.test_season import DAY_ROUNDS, collect


@patch.object(Load, "link_limit_bytes", math.inf)  # so that the stakes are full, and not only their link
def fill_up(net, node, peer):
    """Submits until a collection is needed."""
    with pytest.raises(CollectFirstError):
        for number in range(10_000):
            with suppress(LaterError):
                net.submit(node, f"{node.name} {number}".zfill(36), peer, 45.0)
            net.run(number % 2)
    net.run(30)
    assert min(node.ledger.load.fill, peer.ledger.load.fill) > 0.8  # submissions end just short of 85%


@pytest.mark.parametrize("is_answer_heard", [False, True])
def test_a_submission_that_either_end_called_saved_outlives_a_wipe_and_a_refusal(is_answer_heard):
    net = with_history(TRIANGLE, 2, loss=0)
    (asker, peer, third), key = net.nodes, "tape".zfill(100)
    net.submit(asker, key, peer, 50.0)
    deliver(net, asker, peer)
    net.run(15 * is_answer_heard)
    asker.silent = True
    is_saved = submit(net, peer, key, asker, 50.0)
    net.wipe(peer)
    fill_up(net, peer, third)
    asker.silent = False
    net.restart(asker)
    net.run(50)
    assert not is_saved or (asker.disk.find(key) and peer.disk.find(key))
    assert is_saved == is_answer_heard


def test_a_submission_is_not_called_saved_until_its_answer_is_synced():
    net = with_history(PAIR, 2, loss=0, new_disk=Flaky)
    asker, peer = net.nodes
    net.submit(asker, "k", peer, 50.0)
    deliver(net, asker, peer)
    asker.disk.commit = Mock(side_effect=DiskError)
    assert not (deliver(net, peer, asker).acks or submit(net, asker, "k", peer, 50.0))
    del asker.disk.commit
    assert submit(net, asker, "k", peer, 50.0) and submit(net, peer, "k", asker, 50.0)


def test_the_offered_end_does_not_use_a_submission_before_it_is_acknowledged():
    net = Net(PAIR, loss=0)
    asker, peer = net.nodes
    net.run(20)
    net.submit(asker, "k", peer, 50.0)
    assert deliver(net, asker, peer).fresh == [] == peer.ledger.recall(per_link=8)
    net.run(12)
    assert_settled(net)
    assert peer.fresh == asker.fresh == {"k": 1}


@pytest.mark.parametrize("were_heard", [False, True])
def test_submissions_that_time_out_do_not_keep_a_collected_stake_full(were_heard):
    net = Net([(0, spoke) for spoke in range(1, 9)])
    node, live, *gone = net.nodes
    net.run(30 * were_heard)
    for each in gone:
        each.silent = True
    net.run(70)
    for number in range(300):
        with suppress(LaterError, CollectFirstError):
            net.submit(node, str(number).zfill(36), gone[number // 20 % len(gone)], 45.0)
        net.run(1)
    collect(node)
    assert 0.1 < node.ledger.load.fill < 0.3
    since = net.round
    assert all(submit(net, node, f"live {number}".zfill(36), live, 45.0) for number in range(10))
    assert net.round - since < 40


def test_an_acknowledgement_lost_in_a_crash_is_made_again_after_any_number_of_restarts():
    net = with_history(PAIR, 3, loss=0)
    (asker, peer), acks = net.nodes, len(net.acks)
    asker.ledger.measured(peer.address, net.t_s, 50.0)
    deliver(net, asker, peer)
    peer.ledger.compose(net.t_s, 200)
    (lost,) = peer.ledger.take_said().acks
    asker.silent = True
    for _ in range(3):
        net.restart(peer)
        net.run(100)
        peer.disk.commit(Changes(evidence_s=net.t_s))
    asker.silent = False
    net.wipe(asker)
    net.run(20)
    assert [reading for _, _, reading in net.acks[acks:]] == [lost]


def test_a_reading_of_a_second_for_which_the_other_end_holds_another_value_is_kept_beside_it():
    """A stake whose clock ran ahead comes to the same second again, on an empty disk."""
    net = Net(PAIR, loss=0)
    asker, peer = net.nodes
    net.run(5)
    peer.disk.commit(Changes(add=[first := Reading(asker.address, peer.address, net.t_s, 50.0)]))
    asker.ledger.measured(peer.address, net.t_s, 51.0)
    net.run(20)
    assert first in peer.held() and asker.held() == [second := first._replace(range_m=51.0)]
    net.restart(asker)
    net.run(20)
    assert asker.held() == peer.held() == [first, second] and net.used == {first, second}


def test_a_key_is_taken_only_if_a_message_holds_its_second_copy():
    means, key = Means(max_room=118, batch_room=100), "я" * 46
    with pytest.raises(UserError, match="so long a key"):
        Ledger(1, MemoryDisk("a"), ROUND_S, 0.0, means).submit(0.0, key, 2, 35.3568)
    assert not Ledger(1, MemoryDisk("a"), ROUND_S, 0.0, means).submit(0.0, "k" * 94, 2, 35.3568)


def test_a_copy_that_no_message_holds_does_not_silence_its_stake():
    net = with_history(PAIR, 2, room=118)
    node, keeper = net.nodes
    reading = Reading(node.address, address("gone"), 0.0, 35.3568, "я" * 46)
    node.disk.commit(Changes(add=[reading], enter=[Entry(keeper.address, reading, unconfirmed=True)]))
    net.restart(node)
    net.run(DAY_ROUNDS)
    assert not node.ledger.load.saving and node.ledger.urgency(net.t_s) < 2


def test_a_submission_is_dated_only_once_the_neighbours_have_agreed_on_the_time():
    net, name, year_s = bench.Net(bench.grid(3), gps=("0,0", "0,2", "2,0")).run(30), "1,1", 365 * 86400.0
    stake = Stake(StakeConfig(name, 0.0, bench.BOX, ROUND_S, bench.SHEET), net.disks[name], 30 * ROUND_S + year_s)
    listen, net.stakes[name] = stake.listen, stake
    stake.listen = lambda now_s, frames, fixes: listen(
        now_s + year_s, [frame._replace(t_s=frame.t_s + year_s) for frame in frames], fixes
    )
    while not stake.submit(net.rounds * ROUND_S + year_s, "k", address("1,2"), 42.0):
        assert net.run(1).rounds < 60
    assert 29 * ROUND_S < net.disks["1,2"].find("k").t_s < 60 * ROUND_S


def test_a_stake_whose_address_is_nearly_the_addressees_takes_none_of_its_readings():
    asker, addressee = Ledger(1, MemoryDisk("a"), ROUND_S, 0.0), address("b")
    asker.measured(addressee, 0.0, 50.0)
    asker.sync(0.0)
    offer = asker.compose(0.0, 200)
    for bit in range(48):
        disk = MemoryDisk("c")
        disk.owner = addressee ^ 1 << bit
        (other := Ledger(disk.owner, disk, ROUND_S, 0.0)).hear(1, offer, 1.0)
        assert other.sync(1.0) == ([], [], [])


@pytest.mark.parametrize("end", [0, 1])
def test_logs_are_compared_within_a_day_or_two_though_nothing_has_happened(end):
    net = with_history(TRIANGLE, 20)
    node = net.nodes[end]
    node.disk.commit(Changes(drop=node.disk.log(net.nodes[2].address)[3:9]))
    net.run(2 * DAY_ROUNDS + 50)
    assert net.missing() == 0 and net.section_bytes < 500


@pytest.mark.parametrize("seed", range(3))
def test_two_ends_that_each_hold_the_others_submission_of_one_key_settle_on_one(seed):
    net = Net(PAIR, seed)
    net.run(10)
    for t_s, (node, peer) in enumerate((net.nodes, net.nodes[::-1])):
        reading = Reading(peer.address, node.address, float(t_s), 40.0 + t_s, "k")
        node.disk.commit(Changes(enter=[Entry(peer.address, reading, unconfirmed=True)]))
        net.restart(node)
    net.run(50)
    assert_settled(net)
    assert len({reading for _, _, reading in net.acks}) == 1


def test_open_submissions_on_a_disk_of_an_earlier_release_are_never_given_up():
    """There the other end may have called them saved."""
    net = Net(TRIANGLE)
    node, peer, third = net.nodes
    node.silent = True
    fill_up(net, peer, third)
    old = [Reading(node.address, peer.address, float(t_s), 45.0, str(t_s).zfill(36)) for t_s in range(40)]
    node.disk.commit(Changes(enter=[Entry(peer.address, reading, unconfirmed=True) for reading in old]))
    for _ in range(2):
        net.restart(node)
        assert set(node.ledger.uncollected()[0]) >= set(old)
        node.ledger.measured(third.address, net.t_s, 40.0)
        net.run(30)
    collect(node)
    node.silent = False
    net.run(80)
    assert set(old) <= set(node.held()) & set(peer.held()) & {reading for _, _, reading in net.acks}


@pytest.mark.parametrize("seed", range(12))
def test_logs_agree_within_50_rounds_of_stalls_late_frames_and_old_disks_under_submissions(seed):
    """As on overloaded hosts, stakes skip wakes, and frames are rounds later than the data sheet says."""
    net, rng = Net(grid(3), seed, loss=0.3), random.Random(seed)
    net.run(70, ranging=0.2)
    mishaps, victims, asks, saved = Mishaps(net, rng, restarts=0.1, backups=0.2), rng.sample(net.nodes, 4), [], set()
    net.late_s = 200.0
    for step in range(150):
        if step >= 120 and len(saved) > 10:  # chance decides how many the faults let through
            break
        node, dice = mishaps.throw()
        if 0.2 <= dice < 0.3:
            node.stalled_until = net.round + rng.randrange(12)
        elif 0.3 <= dice < 0.36 and node in victims:
            mishaps.lose_disk(node)
        asks.append((node, rng.choice(node.neighbours), f"{rng.getrandbits(60):x}"))
        for *ends, key in (asks[-1], rng.choice(asks[-12:])):
            a, b = rng.sample(ends, 2)
            with suppress(UserError):
                if net.submit(a, key, b, 40.0) and not {a, b} <= set(victims):
                    saved.add((key, a, b))
        net.run(1, ranging=0.2)
    net.run(12 + 50)
    assert all(node.held(peer) == peer.held(node) for node in net.nodes for peer in node.neighbours)
    assert len(saved) > 10 and all(a.disk.find(key) and b.disk.find(key) for key, a, b in saved)
    assert {reading_id(each) for node in net.nodes for each in node.held()} <= {
        reading_id(each[2]) for each in net.acks
    }


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_repeated", [True, False])
def test_a_submission_that_returns_with_an_old_disk_is_unused_until_acknowledged_within_30_rounds(seed, is_repeated):
    """Unless its client repeats it, it is dropped: it may have been refused since."""
    net = with_history(grid(3), 10, seed=seed, loss=0.3)
    asker, peer = net.nodes[:2]
    asker.silent = True
    net.submit(asker, "tape", peer, 40.0)
    net.run(5)
    old = {node: node.disk.copy() for node in net.nodes}
    asker.silent = False
    for node in net.nodes:
        net.wipe(node)
    net.run(40)
    for node in net.nodes:
        net.restart(node, old[node])
    if is_repeated:
        net.submit(asker, "tape", peer, 40.0)
    for _ in range(30):
        net.run(1)
        assert net.used <= {reading for _, _, reading in net.acks}
    assert ("tape" in {reading.key for _, _, reading in net.acks}) == is_repeated
    assert bool(asker.disk.find("tape")) == bool(peer.disk.find("tape")) == is_repeated


@pytest.mark.parametrize("seed", range(5))
def test_a_submission_that_was_acknowledged_after_its_askers_backup_is_kept(seed):
    net = with_history([(0, 1)], 3, seed=seed, loss=0.3)
    asker, peer = net.nodes
    asker.silent = True
    net.submit(asker, "tape", peer, 40.0)
    net.run(2)
    asker.silent, old = False, asker.disk.copy()
    net.run(30)
    assert net.submit(asker, "tape", peer, 40.0)
    net.restart(asker, old)
    net.run(30)
    assert asker.disk.find("tape") and net.submit(asker, "tape", peer, 40.0)


def test_at_70_percent_loss_submissions_are_acknowledged_as_fast_as_one_round_trip_a_round_allows(request):
    """Thirty of those all fail with odds of 0.91^30, which is 12 times in 200."""
    late = 0
    for seed in range(200):
        net = with_history([(0, 1)], 0, seed=seed, loss=0.7)
        net.submit(net.nodes[0], "tape", net.nodes[1], 40.0)
        for number in range(1, 151):
            net.run(1)
            acknowledged = {reading for _, _, reading in net.acks}
            assert net.used <= acknowledged
            if is_acknowledged := "tape" in {reading.key for reading in acknowledged}:
                break
            late += number == 30
        assert is_acknowledged
    assert late <= 12
    expect_failure(request, "one round trip a round is too few")
    assert not late


def test_a_survey_stays_open_and_refills_a_disk_as_16_bit_round_stamps_wrap():
    """After 45 days with rounds of a minute. The boot stamps wrap then too."""
    net = bench.Net(bench.grid(4))
    net.rounds = 2**16 - 90
    for name in net.places:
        net.boot(name, wiped=True)
    held = {each for each in net.run(88).disks["1,1"] if address("1,1") in each[:2]}
    net.boot("1,1", wiped=True)
    for _ in range(50):
        net.run(1)
        assert all(map(net.covered, net.places)) and sum(map(net.is_open, net.places)) >= 15
    assert held and held <= set(net.disks["1,1"]) and net.is_open("1,1")
    assert max(net.estimate(name).age_s for name in net.places) < 15 * ROUND_S
