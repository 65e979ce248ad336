"""A stake's limit follows what its links are seen to deliver, once that refutes the data sheet."""

import random

import pytest

from icestake.stake.ledger.delivery import LEAST_SHARE, Delivery
from icestake.stake.radio.wire import SERIALS
from tests.stake.ledger.net import Net
from tests.stake.ledger.test_refusals import outcome
from tests.stake.net import Net as Stakes
from tests.stake.net import grid


def shares(delivery, serials, loss, seed=0, peer=1):
    rng, seen = random.Random(seed), []
    for serial in serials:
        if rng.random() >= loss:
            delivery.hear(peer, 0, serial % SERIALS)
            seen.append(delivery.share_of(peer))
    return seen


def test_links_that_are_as_bad_as_stated_keep_nearly_all_of_their_limit():
    seen = [share for seed in range(50) for share in shares(Delivery(0.3), range(1000), 0.3, seed)]
    assert sum(share < 1.0 for share in seen) < 0.002 * len(seen)


def test_outages_repeats_and_overtaking_are_not_loss():
    swapped = [serial ^ 3 for serial in range(200) for _ in range(2)]
    assert min(shares(Delivery(0.1), [*swapped, *range(290, 400)], 0.0)) == 1.0


def test_one_bad_link_among_good_ones_cuts_only_its_own_share_and_only_while_it_is_bad():
    delivery = Delivery(0.3)
    for peer in range(2, 10):
        shares(delivery, range(300), 0.2, peer, peer)
    assert shares(delivery, range(300), 0.8)[-1] == LEAST_SHARE and delivery.share_of(2) == 1.0
    assert shares(delivery, range(300, 350), 0.2)[-1] == 1.0


def test_a_restart_does_not_lift_the_limit():
    net = Net([(0, 1)], loss=0.6)
    asker, peer = net.nodes
    for number in range(40):
        outcome(net, asker, peer, f"{number:036}", rounds=60)
    net.restart(asker)
    assert asker.ledger.load.limit_bytes < 0.5 * asker.ledger.load.rated_limit_bytes


@pytest.mark.parametrize("loss", [0.6, 0.7])
def test_lively_ice_cannot_fill_a_log_beyond_what_its_poor_link_gives_back(loss):
    net = Net([(0, 1)], loss=loss, chatter=1.0)
    while net.round < 3000 and max(node.ledger.load.fill for node in net.nodes) < 1.0:
        net.run(5, ranging=1.0)
    net.run(30)
    assert net.round < 3000 and len(net.acks) > 50
    net.wipe(net.nodes[1])
    net.run(50)
    assert net.missing() == 0


@pytest.mark.parametrize(("loss", "least", "most"), [(0.25, 0.95, 1.0), (0.6, LEAST_SHARE, 0.5)])
def test_whole_stakes_measure_their_links(loss, least, most):
    net, rng = Stakes(grid(3), gps=("0,0", "0,2", "2,0", "2,2")), random.Random(1)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > loss]
    for load in (stake.life.ledger.load for stake in net.run(120).stakes.values()):
        assert least <= round(load.limit_bytes / load.rated_limit_bytes, 6) <= most
