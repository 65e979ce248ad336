"""Where frames collide, few get through, so a refill spends them on the links that need them."""

from dataclasses import replace

import pytest

from icestake.errors import UserError
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.backlog import TOO_CROWDED, TOO_SCARCE
from icestake.stake.ledger.capacity import COUNTING_ROUNDS, Means
from icestake.stake.ledger.disk import Changes
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.pending import OWN_FRAME
from icestake.stake.ledger.records import Cargo, Reply
from icestake.stake.ports import Reading
from icestake.stake.radio.budget import Supply
from icestake.storage.memory import MemoryDisk
from tests.stake.ledger.test_load import COLLIDING, HUB, KEPT, PEERS, ROUND_S, WIPED, hub, kinds_for

SLOW = Means(supply=Supply.LOSSY, shared_bps=250.0, batch_room=32, is_slow=True, is_brisk=False)
CRAMPED = replace(SLOW, loss=0.76)  # as the default data sheet gives it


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

    assert (
        turns(hub(30, means=SLOW)),
        turns(Ledger(HUB, MemoryDisk("hub"), ROUND_S, 600.0, SLOW, is_restart=True)),
    ) == (12, 8)


def offered(ledger: Ledger, now_s: float) -> tuple[list[Reading], list]:
    """What it acknowledges, and what it replies."""
    offer = wire.pack_batch(PEERS[0], HUB, Cargo.OFFER, [Reading(PEERS[0], HUB, now_s, 40.0)], 200)[0]
    ledger.hear(PEERS[0], offer, now_s)
    acks, kinds = ledger.sync(now_s).acks, kinds_for(PEERS[0], ledger, now_s)
    return acks + ledger.take_said().acks, kinds


def test_on_a_cramped_channel_no_reading_is_taken_before_the_neighbours_are_counted():
    ledger, counted_s = Ledger(HUB, MemoryDisk("hub"), ROUND_S, 0.0, CRAMPED), COUNTING_ROUNDS * ROUND_S
    assert offered(ledger, 60.0) == ([], [Reply.LATER])
    assert not ledger.may_range(PEERS[:1], 180.0) and ledger.idle_until_s <= counted_s
    ledger.sync(counted_s)
    assert offered(ledger, counted_s + ROUND_S)[0] and ledger.may_range(PEERS[:1], counted_s + ROUND_S)


@pytest.mark.parametrize(
    ("bandwidth_bps", "round_s", "most"), [(125, 60, 1), (250, 60, 5), (500, 60, 14), (1000, 60, 35), (250, 240, 35)]
)
def test_a_stake_with_too_many_rivals_for_the_air_takes_no_reading_and_says_why(bandwidth_bps, round_s, most):
    for census in (most, most + 1):
        ledger = Ledger(HUB, MemoryDisk("hub"), round_s, 0.0, replace(CRAMPED, shared_bps=bandwidth_bps))
        for peer in PEERS[:census]:
            ledger.hear(peer, b"", 3600.0)
        assert ledger.sync(3600.0).notes == [TOO_CROWDED] * (census > most)
        assert bool(offered(ledger, 3600.0 + round_s)[0]) == (census == most)
    with pytest.raises(UserError, match="too many stakes"):
        ledger.submit(3600.0 + 2 * round_s, "tape", PEERS[1], 40.0)


def test_a_slow_channel_whose_budget_pays_for_too_few_tries_takes_no_reading_and_says_why():
    ledger = Ledger(HUB, MemoryDisk("hub"), ROUND_S, 0.0, replace(CRAMPED, round_bytes=15.0))
    assert ledger.sync(3600.0).notes == [TOO_SCARCE] and ledger.load.fill == 1.0
    assert not offered(ledger, 3720.0)[0]


def test_on_a_cramped_channel_one_restart_has_every_unheard_peer_refilled_though_the_air_has_room():
    disk = MemoryDisk("hub")
    disk.commit(Changes(add=[Reading(HUB, peer, 60.0 * n, 40.0 + n) for peer in PEERS[:2] for n in range(6)]))
    ledger = Ledger(HUB, disk, ROUND_S, 600.0, CRAMPED, is_restart=True)
    ledger.hear(PEERS[2], WIPED, 600.0)
    ledger.sync(600.0)
    ledger.sync(840.0)
    assert {*PEERS[:2]} <= set(ledger.awaited) and kinds_for(PEERS[0], ledger, 840.0) == [Cargo.REFILL]


def test_a_wiped_stake_among_few_on_a_slow_channel_sits_out_no_round_and_goes_on_announcing_itself():
    ledger, spoke = Ledger(HUB, MemoryDisk("hub"), ROUND_S, 600.0, CRAMPED, is_restart=True), 0
    for now_s in (600.0 + number * ROUND_S for number in range(45)):
        for peer in PEERS[:5]:
            ledger.hear(peer, wire.pack_notice(0.0, refilling=True), now_s)
        ledger.sync(now_s)
        spoke += ledger.urgency(now_s) == OWN_FRAME and bool(ledger.compose(now_s, 200))
    assert ledger.load.hushed and spoke == 15
