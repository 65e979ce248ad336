"""A client is told to collect first only if its reading cannot come back from the other end."""

from unittest.mock import patch

import pytest

from icestake.errors import CollectFirstError, LaterError, OpenOutcomeError
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading, address
from icestake.storage.memory import MemoryDisk
from tests.stake.ledger.net import Net


def too_many(node):
    return [Reading(node.address, address("gone"), float(n), 40.0, f"{n:036}") for n in range(200)]


def fill(disk, node):
    disk.commit(Changes(add=too_many(node)))
    return disk


def outcome(net, asker, peer, key="tape", rounds=30):
    """The exit code of a client that waits so long."""
    for _ in range(rounds):
        try:
            if net.submit(asker, key, peer, 40.0):
                return 0
        except CollectFirstError as error:
            return error.exit_code
        except LaterError:
            pass
        net.run(1)
    return LaterError.exit_code


@pytest.mark.parametrize("has_company", [False, True])
@pytest.mark.parametrize("asker_restarts", [None, "while it waits", "after the refusal"])
def test_the_other_ends_backup_does_not_revive_a_submission_that_its_later_life_refused(asker_restarts, has_company):
    net = Net([(0, 1)], loss=0)
    asker, peer = net.nodes
    net.run(20)
    if has_company:  # acknowledged, but not yet echoed, so the two come back in one batch
        assert outcome(net, asker, peer, "kept") == 0
    peer.neighbours = []
    assert outcome(net, asker, peer, rounds=5) == 75 and peer.disk.find("tape")
    backup, peer.neighbours = peer.disk.copy(), [asker]
    net.restart(peer, fill(MemoryDisk(peer.name), peer))
    if asker_restarts == "while it waits":
        net.restart(asker)
    assert outcome(net, asker, peer, rounds=80) == 3
    if asker_restarts == "after the refusal":
        net.restart(asker)
    net.restart(peer, backup)
    net.run(40)
    for node in net.nodes:
        assert {reading.key for reading in node.held()} == ({"kept"} if has_company else set())
        assert not node.ledger.awaited
    assert outcome(net, asker, peer, rounds=80) == 0


def test_no_refusal_is_final_for_a_key_that_was_given_up_while_the_other_end_was_silent():
    net = Net([(0, 1)], loss=0)
    asker, peer = net.nodes
    net.run(70)
    peer.neighbours = []
    assert outcome(net, asker, peer, rounds=3) == 75
    with patch.object(asker.ledger.admission, "stranded", return_value=asker.held()):
        assert asker.ledger.collected(b"")
    assert peer.disk.find("tape") and not asker.disk.find("tape")
    assert asker.ledger.restore(too_many(asker))
    assert [outcome(net, asker, peer, key, rounds=2) for key in ("tape", "another")] == [75, 3]


def test_an_offer_that_an_earlier_life_refused_is_not_stored_when_its_duplicate_comes_late():
    net = Net([(0, 1)], loss=0, jitter_s=100)
    asker, peer = net.nodes
    net.restart(peer, fill(peer.disk, peer))
    net.run(20)
    asker.ledger.collected(asker.ledger.uncollected()[1])
    net.submit(asker, "tape", peer, 40.0)
    asker.ledger.sync(net.t_s)
    offer = asker.ledger.compose(net.t_s, 200)
    peer.ledger.hear(asker.address, offer, net.t_s)
    peer.ledger.sync(net.t_s)
    asker.ledger.hear(peer.address, peer.ledger.compose(net.t_s, 200), net.t_s)
    asker.ledger.sync(net.t_s)
    assert outcome(net, asker, peer) == 3
    net.wipe(peer)
    peer.inbox.append((net.t_s + 90, asker.address, offer))
    net.run(30)
    assert not (asker.disk.find("tape") or peer.disk.find("tape"))


def test_a_stake_whose_link_always_loses_70_percent_takes_no_more_than_it_can_give_back():
    net = Net([(0, 1)], loss=0.7)
    asker, peer = net.nodes
    for number in range(100):
        outcome(net, asker, peer, f"{number:036}", rounds=60)
    net.wipe(peer)
    net.run(50)
    assert net.missing() == 0


def test_a_refusal_says_that_the_outcome_is_open_if_an_earlier_life_of_the_other_end_may_hold_the_reading():
    net = Net([(0, 1)], loss=0)
    asker, peer = net.nodes
    net.run(20)
    peer.neighbours = []
    assert outcome(net, asker, peer, rounds=5) == 75 and peer.disk.find("tape")
    peer.neighbours = [asker]
    net.restart(peer, fill(MemoryDisk(peer.name), peer))
    net.run(80)
    for key, words in (("tape", "^collect first; the outcome .* is open"), ("another", "was not taken")):
        with pytest.raises(CollectFirstError, match=words) as refusal:
            net.submit(asker, key, peer, 40.0)
        assert (refusal.type is OpenOutcomeError) == (key == "tape")


def test_a_full_log_is_refilled_in_50_rounds_though_its_link_has_got_worse():
    late = []
    for seed in range(20):
        net = Net([(0, 1)], seed, loss=0.3, chatter=1.0)
        for number in range(90):
            outcome(net, *net.nodes, f"{number:036}", rounds=60)
        net.loss, net.frames = 0.6, 8
        net.wipe(net.nodes[1])
        net.run(50)
        late.append(net.missing())
        net.run(50)
        assert net.acks and not net.missing()
    assert not any(late)


def test_a_pair_that_is_full_leaves_room_for_others_and_takes_more_once_it_is_collected():
    net = Net([(0, 1), (0, 2)], loss=0)
    asker, peer, other = net.nodes
    codes = [outcome(net, asker, peer, f"{number:036}") for number in range(45)]
    assert codes == sorted(codes) and 30 < codes.index(3) < 45
    assert (outcome(net, peer, asker, "a" * 36), outcome(net, asker, other, "b" * 36)) == (3, 0)
    for node in asker, peer:
        node.ledger.collected(node.ledger.uncollected()[1])
    assert outcome(net, asker, peer, "c" * 36) == 0


def test_a_stake_takes_no_more_submissions_on_all_its_links_than_it_could_give_back_over_much_worse_ones():
    net = Net([(0, spoke) for spoke in range(1, 5)], loss=0)
    hub, *spokes = net.nodes
    net.run(70)
    codes = [outcome(net, spokes[number % 4], hub, f"{number:036}") for number in range(60)]
    assert codes == sorted(codes) and 40 < codes.index(3) < 52
    hub.ledger.collected(hub.ledger.uncollected()[1])
    assert outcome(net, hub, spokes[0], "a" * 36) == 0
