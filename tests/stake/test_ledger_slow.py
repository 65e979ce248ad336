"""Where frames collide, few get through, so a refill spends them on the links that need them."""

import pytest

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.records import Cargo
from icestake.stake.radio.budget import Supply
from icestake.storage.memory import MemoryDisk
from tests.stake.test_ledger_load import COLLIDING, HUB, KEPT, PEERS, ROUND_S, WIPED, hub, kinds_for

SLOW = Means(supply=Supply.LOSSY, shared_bps=250.0, batch_room=32, is_slow=True, is_brisk=False)


def roll_called(means: Means, until_s: float) -> Ledger:
    """All its neighbours but the first two were wiped at 600 s."""
    ledger = hub(30, means=means)
    ledger.sync(540.0)
    for peer in PEERS[2:30]:
        ledger.hear(peer, WIPED, 600.0)
    ledger.sync(600.0)
    ledger.sync(until_s)
    return ledger


@pytest.mark.parametrize(("section", "is_owed"), [(b"", False), (KEPT, True)])
def test_a_peer_that_was_presumed_to_have_restarted_is_owed_nothing_once_it_shows_that_it_has_not(section, is_owed):
    ledger = roll_called(COLLIDING, 1500.0)
    assert {*PEERS[:2]} <= set(ledger.awaited)
    ledger.hear(PEERS[0], section, 1560.0)
    ledger.sync(1560.0)
    assert (PEERS[0] in ledger.awaited) == is_owed and PEERS[1] in ledger.awaited


def test_a_peer_that_was_heard_to_restart_stays_owed_through_a_later_roll_call():
    ledger = roll_called(COLLIDING, 1500.0)
    for peer in PEERS[100:130]:
        ledger.hear(peer, wire.stamp(1560.0, ROUND_S, True), 1560.0)
    ledger.sync(1560.0)
    ledger.sync(2460.0)
    ledger.hear(PEERS[2], WIPED, 2520.0)
    ledger.sync(2520.0)
    assert PEERS[2] in ledger.awaited


def test_on_a_slow_channel_the_unheard_are_refilled_after_four_rounds():
    assert PEERS[0] in roll_called(SLOW, 840.0).awaited


@pytest.mark.parametrize("now_s", [600.0, 3480.0])
def test_on_a_slow_channel_one_short_refill_hushes_the_crowd_for_all_its_rounds(now_s):
    ledger = hub(30, means=SLOW)
    ledger.hear(PEERS[0], KEPT, 600.0)
    ledger.sync(600.0)
    ledger.sync(now_s)
    assert ledger.load.hushed and kinds_for(PEERS[0], ledger, now_s) == [Cargo.REFILL]


def test_on_a_slow_channel_a_wiped_stake_leaves_more_rounds_to_others_than_one_that_gives():
    def turns(ledger: Ledger) -> int:
        for peer in PEERS[:30]:
            ledger.hear(peer, wire.pack_notice(0.0, refilling=True), 720.0)
        ledger.sync(720.0)
        return sum(not ledger.load.sits_out(number * ROUND_S) for number in range(12, 60))

    assert (turns(hub(30, means=SLOW)), turns(Ledger(HUB, MemoryDisk("hub"), ROUND_S, 600.0, SLOW))) == (12, 8)
