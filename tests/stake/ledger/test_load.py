"""A ledger knows what it could give back, says when it holds that much, and puts a long refill first."""

import pytest

from icestake.errors import CollectFirstError, LaterError
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.backlog import FILLING, FULL, TOO_SCARCE
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.records import Cargo, Cursor, Reply
from icestake.stake.ports import Reading, address
from icestake.stake.radio.budget import Supply
from icestake.storage.memory import MemoryDisk

ROUND_S = 60.0
HUB, PEERS = address("hub"), [address(f"peer {index}") for index in range(500)]
WIPED, KEPT = (wire.stamp(600.0, ROUND_S, empty) for empty in (True, False))
COLLIDING = Means(supply=Supply.LOSSY, shared_bps=2000.0)


def hub(links: int, per_link: int = 1, means: Means | None = None) -> Ledger:
    """It has heard each of its peers, in their first lives."""
    disk = MemoryDisk("hub")
    disk.commit(
        Changes(add=[Reading(peer, HUB, float(t_s), 40.0) for peer in PEERS[:links] for t_s in range(per_link)])
    )
    ledger = Ledger(HUB, disk, ROUND_S, 0.0, means)
    for peer in PEERS[:links]:
        ledger.hear(peer, b"", 0.0)
    return ledger


def hearing(section: bytes, means: Means | None = None) -> Ledger:
    ledger = Ledger(PEERS[0], MemoryDisk("peer 0"), ROUND_S, 0.0, means)
    ledger.hear(HUB, section, 600.0)
    ledger.sync(600.0)
    return ledger


def kinds_for(peer: int, ledger: Ledger, now_s: float) -> list:
    records = wire.unpack(ledger.compose(now_s, 200), HUB, peer)
    return [getattr(record, "cargo", getattr(record, "reply", Cursor)) for record in records]


@pytest.mark.parametrize(("links", "fill", "notes"), [(138, 0.0, []), (174, 0.8, [FILLING]), (250, 1.0, [FULL])])
def test_a_hub_tells_its_neighbours_how_full_it_is_and_asks_once_for_a_collection(links, fill, notes):
    ledger = hub(links)
    assert [ledger.sync(t_s).notes for t_s in (60.0, 120.0)] == [notes, []]
    assert fill <= hearing(ledger.compose(120.0, 200)).load.fill_with(HUB) <= fill * 1.2


def test_nobody_ranges_a_hub_while_it_refills():
    ledger = hub(150)
    for peer in PEERS[:150]:
        ledger.hear(peer, WIPED, 600.0)
    ledger.sync(600.0)
    assert ledger.load.pressed and ledger.least_room(600.0) == ledger.means.batch_room
    listener = hearing(ledger.compose(600.0, 200))
    assert listener.may_range([HUB], 600.0) == set()
    listener.hear(HUB, b"", 660.0)
    assert listener.may_range([HUB], 660.0) == {HUB}


@pytest.mark.parametrize(("round_bytes", "pressed"), [(140.0, False), (20.0, True)])
def test_one_lost_disk_presses_only_a_stake_with_few_bytes(round_bytes, pressed):
    ledger = hub(12, means=Means(round_bytes=round_bytes))
    ledger.hear(PEERS[0], WIPED, 600.0)
    ledger.sync(600.0)
    assert ledger.load.pressed == pressed


def test_a_refill_of_many_submitted_readings_presses_though_few_are_under_way_at_once():
    ledger = hub(1)
    ledger.restore([Reading(HUB, PEERS[0], float(t_s), 40.0, f"{t_s:é>20}") for t_s in range(48)])
    ledger.hear(PEERS[0], WIPED, 600.0)
    ledger.sync(600.0)
    assert ledger.load.pressed


@pytest.mark.parametrize(("section", "boot", "kind"), [(WIPED, 0, Cargo.REFILL), (KEPT, 0, Cursor), (b"", 1, Cursor)])
def test_only_a_disk_that_was_empty_is_refilled_without_a_check(section, boot, kind):
    ledger = hub(1, per_link=20)
    ledger.hear(PEERS[0], section, 600.0, boot)
    ledger.sync(600.0)
    assert kinds_for(PEERS[0], ledger, 600.0) == [kind]


def test_a_new_reading_from_a_stamped_stranger_is_not_sent_back():
    ledger = hub(0)
    ledger.hear(
        PEERS[0],
        WIPED + wire.pack_batch(PEERS[0], HUB, Cargo.OFFER, [Reading(PEERS[0], HUB, 600.0, 40.0)], 200)[0],
        600.0,
    )
    ledger.sync(600.0)
    assert kinds_for(PEERS[0], ledger, 600.0) == [Reply.HELD] and len(ledger.take_said().acks) == 1


def test_a_refill_goes_on_in_short_records_while_the_peer_stays_unheard():
    ledger = hub(1, per_link=300)
    ledger.hear(PEERS[0], WIPED, 600.0)
    sections = []
    for now_s in range(600, 12_600, 60):
        ledger.sync(now_s)
        sections.append(ledger.compose(now_s, 200))
    assert 0 < max(map(len, sections[100:])) <= 32
    assert sum(map(bool, sections[100:])) <= 25


@pytest.mark.parametrize("restarted", [False, True])
def test_where_frames_collide_an_offer_waits_for_a_refill_unless_its_peer_may_have_lost_it(restarted):
    ledger = hub(30, per_link=0, means=COLLIDING)
    ledger.measured(PEERS[0], 540.0, 40.0)
    ledger.sync(540.0)
    ledger.hear(PEERS[1], wire.pack_notice(0.0, refilling=True), 600.0)
    ledger.hear(PEERS[0], WIPED * restarted, 600.0)
    ledger.sync(600.0)
    assert ledger.may_range(PEERS[2:5], 600.0) == set()
    assert kinds_for(PEERS[0], ledger, 600.0) == [Cargo.REOFFER] * restarted
    ledger.sync(1200.0)
    assert kinds_for(PEERS[0], ledger, 1200.0) == [Cargo.REOFFER if restarted else Cargo.OFFER]


def test_where_frames_collide_a_listener_can_promise_less_than_the_backbone():
    ranked = sorted(PEERS[:120])
    backbone, listener = (COLLIDING.limit_bytes(each, ranked, ROUND_S) for each in (ranked[0], ranked[-1]))
    assert listener < 0.3 * backbone


@pytest.mark.parametrize(
    ("means", "heard", "presumed_s"),
    [(COLLIDING, 28, 1500), (COLLIDING, 15, 1500), (COLLIDING, 4, 1500), (COLLIDING, 3, None), (Means(), 28, None)],
)
def test_where_frames_collide_the_unheard_are_refilled_too_if_many_neighbours_restarted(means, heard, presumed_s):
    ledger, (*others, talker, unheard) = hub(30, means=means), sorted(PEERS[:30])
    ledger.sync(540.0)
    for peer in others[:heard]:
        ledger.hear(peer, WIPED, 600.0)
    sent = {}
    for now_s in range(600, 2400, 60):
        ledger.sync(now_s)
        ledger.hear(talker, b"", now_s)
        section = ledger.compose(now_s, 200)
        sent = {peer: now_s for peer in (talker, unheard) if wire.tag(peer) in section} | sent
    assert talker not in sent and (sent.get(unheard) is None) == (presumed_s is None)
    assert presumed_s is None or presumed_s <= sent[unheard] <= presumed_s + 60


@pytest.mark.parametrize(("links", "is_hub"), [(12, False), (30, True)])
def test_where_frames_collide_a_stake_that_refills_many_links_is_a_hub(links, is_hub):
    ledger = hub(links, means=COLLIDING)
    for peer in PEERS[:60]:
        ledger.hear(peer, WIPED, 600.0)
    ledger.sync(600.0)
    assert ledger.load.pressed and ledger.load.is_hub == is_hub


def test_where_frames_collide_an_unheard_stake_of_the_backbone_is_refilled_after_any_restart():
    ledger, ranked = hub(30, means=COLLIDING), sorted(PEERS[:30])
    ledger.sync(540.0)
    ledger.hear(ranked[0], WIPED, 600.0)
    for now_s in range(600, 1560, 60):
        ledger.sync(now_s)
        for talker in ranked[2:16]:
            ledger.hear(talker, b"", now_s)
    section = ledger.compose(1500.0, 200)
    assert [peer for peer in ranked if wire.tag(peer) in section] == ranked[:2]


def test_where_frames_collide_the_restarts_of_strangers_call_the_roll_too():
    ledger, unheard = hub(1, means=COLLIDING), PEERS[0]
    for stranger in sorted(PEERS[1:])[:40]:
        ledger.hear(stranger, b"", 540.0)
    ledger.sync(540.0)
    for stranger in sorted(PEERS[1:])[:10]:
        ledger.hear(stranger, WIPED, 600.0)
    ledger.sync(600.0)
    ledger.sync(1500.0)
    assert kinds_for(unheard, ledger, 1500.0) == [Cargo.REFILL]


@pytest.mark.parametrize(
    ("heard_s", "is_hushed", "is_late"), [(660.0, False, False), (1500.0, True, False), (2100.0, True, True)]
)
def test_where_frames_collide_one_short_refill_is_as_urgent_as_the_restart_is_old(heard_s, is_hushed, is_late):
    ledger = hub(30, means=COLLIDING)
    ledger.sync(540.0)
    ledger.hear(PEERS[0], WIPED, heard_s)
    ledger.sync(heard_s)
    assert (ledger.load.hushed, ledger.load.saving, ledger.load.late) == (is_hushed, is_hushed, is_late)


@pytest.mark.parametrize(("links", "gap_rounds"), [(12, 3), (30, 1)])
def test_in_a_hushed_crowd_a_hub_answers_in_every_round_and_the_others_pause(links, gap_rounds):
    ledger, spoke = hub(links, means=COLLIDING), []
    for number in range(10, 20):
        now_s, peer = number * ROUND_S, PEERS[number - 10]
        for stranger in PEERS[100:130]:
            ledger.hear(stranger, wire.pack_notice(0.0, refilling=True), now_s)
        ledger.hear(peer, wire.pack_batch(peer, HUB, Cargo.REFILL, [Reading(peer, HUB, 9.0, 40.0)], 200)[0], now_s)
        ledger.sync(now_s)
        if ledger.urgency(now_s) == 2 and ledger.compose(now_s, 200):
            spoke.append(number)
    assert ledger.load.saving and spoke == list(range(10, 20, gap_rounds))


@pytest.mark.parametrize(("round_bytes", "share"), [(140.0, 1.0), (30.0, 1.0), (10.0, 0.6), (5.0, 0.0)])
def test_the_scarcer_the_radio_the_more_of_a_refill_is_kept_for_repeats(round_bytes, share):
    means = Means(round_bytes=round_bytes)
    assert means.limit_bytes(HUB, [], ROUND_S) / (30 * means.delivered_bytes) == pytest.approx(share, abs=0.02)


def test_a_radio_that_could_not_repeat_one_reading_often_enough_takes_none_and_says_why():
    ledger = hub(0, means=Means(supply=Supply.POOR, round_bytes=5.0))
    offer = wire.pack_batch(PEERS[0], HUB, Cargo.OFFER, [Reading(PEERS[0], HUB, 60.0, 40.0)], 200)[0]
    ledger.hear(PEERS[0], offer, 60.0)
    assert ledger.sync(60.0) == ([], [], [TOO_SCARCE])
    assert ledger.load.fill == 1.0 and kinds_for(PEERS[0], ledger, 60.0) == [Reply.FULL]


@pytest.mark.parametrize(("rounds", "pressed"), [(2, False), (24, True), (200, False)])
def test_a_holder_that_restarts_during_a_refill_knows_from_the_stamp_how_late_it_is(rounds, pressed):
    disk, now_s = MemoryDisk("hub"), 600.0 + rounds * ROUND_S
    disk.commit(Changes(add=[Reading(PEERS[0], HUB, float(t_s), 40.0) for t_s in range(50)]))
    ledger = Ledger(HUB, disk, ROUND_S, now_s, is_restart=True)
    ledger.hear(PEERS[0], WIPED, now_s)
    ledger.sync(now_s)
    assert ledger.load.pressed == pressed


@pytest.mark.parametrize(("round_bytes", "waits"), [(140.0, False), (29.0, True)])
def test_on_a_scarce_radio_the_map_waits_while_a_wiped_stake_asks_for_its_readings(round_bytes, waits):
    assert (
        Ledger(HUB, MemoryDisk("hub"), ROUND_S, 600.0, Means(round_bytes=round_bytes), is_restart=True).load.needs_air
        == waits
    )


@pytest.mark.parametrize(("bandwidth_bps", "is_hushed"), [(2000.0, False), (250.0, True)])
def test_where_frames_collide_a_few_stakes_are_a_crowd_if_they_fill_a_slow_channel(bandwidth_bps, is_hushed):
    ledger = hub(10, per_link=3, means=Means(supply=Supply.LOSSY, shared_bps=bandwidth_bps))
    for peer in PEERS[:5]:
        ledger.hear(peer, WIPED, 600.0)
    ledger.sync(600.0)
    assert ledger.load.hushed == is_hushed


@pytest.mark.parametrize(("now_s", "refusal"), [(660.0, LaterError), (3660.0, CollectFirstError)])
def test_a_wiped_stake_refuses_no_key_for_good_that_its_full_peer_may_yet_give_back(now_s, refusal):
    ledger = Ledger(HUB, MemoryDisk("hub"), ROUND_S, 600.0, is_restart=True)
    ledger.hear(PEERS[0], wire.pack_notice(0.9, refilling=False), now_s)
    ledger.sync(now_s)
    with pytest.raises(refusal):
        ledger.submit(now_s, "tape", PEERS[0], 40.0)


@pytest.mark.parametrize("is_full_itself", [False, True])
@pytest.mark.parametrize(("later_s", "refusal"), [(-60.0, LaterError), (60.0, CollectFirstError)])
def test_nor_does_one_whose_disk_may_be_old(later_s, refusal, is_full_itself):
    disk, now_s = MemoryDisk("hub"), 600.0 + 50 * ROUND_S + later_s
    count = 200 if is_full_itself else 1
    disk.commit(Changes(add=[Reading(HUB, PEERS[0], float(n), 40.0, f"{n:036}") for n in range(count)]))
    ledger = Ledger(HUB, disk, ROUND_S, 600.0, is_restart=True)
    ledger.hear(PEERS[0], b"" if is_full_itself else wire.pack_notice(0.9, refilling=False), now_s)
    ledger.sync(now_s)
    with pytest.raises(refusal):
        ledger.submit(now_s, "tape", PEERS[0], 40.0)


def test_an_old_disk_does_not_revive_a_submission_that_was_refused():
    def talk(ledgers, start_s):
        for now_s in (start_s + ROUND_S * n for n in range(30)):
            for (sender, one), (_, other) in (ledgers, ledgers[::-1]):
                one.sync(now_s)
                other.hear(sender, one.compose(now_s, 200), now_s)

    peer, full, is_kept = PEERS[0], MemoryDisk("peer 0"), []
    full.commit(Changes(add=[Reading(peer, PEERS[1], float(n), 40.0, f"{n:036}") for n in range(200)]))
    waiting = Changes(
        enter=[Entry(peer, Reading(HUB, peer, 0.0, 40.0, "tape"), unconfirmed=True)], slots=[("inherited", b"\1")]
    )
    for start_s in (600.0, 6000.0):  # the second time from a backup, after a collection
        (disk := MemoryDisk("hub")).commit(waiting)
        asked = Ledger(peer, full, ROUND_S, start_s, is_restart=True)
        talk([(HUB, Ledger(HUB, disk, ROUND_S, start_s, is_restart=True)), (peer, asked)], start_s)
        asked.collected(asked.uncollected()[1])
        is_kept.append(bool(disk.find("tape") or full.find("tape")))
    assert is_kept == [False, False]


@pytest.mark.parametrize("section", [WIPED, KEPT], ids=["a refill", "a cursor"])
def test_an_old_repair_goes_before_new_readings_in_every_frame(section):
    ledger = hub(4, per_link=40)
    for peer in PEERS[1:4]:
        ledger.measured(peer, 540.0, 40.0)
    ledger.sync(540.0)
    ledger.hear(PEERS[0], section, 600.0)
    ledger.sync(600.0)
    for now_s in (1260.0, 1500.0, 1740.0, 1980.0):
        ledger.sync(now_s)
        assert wire.unpack(ledger.compose(now_s, 32), HUB, PEERS[0])


def test_a_stake_whose_refills_need_all_its_bytes_takes_one_new_reading_at_a_time():
    ledger = hub(4, per_link=400)
    for peer in PEERS[:2]:
        ledger.hear(peer, WIPED, 600.0)
    ledger.sync(600.0)
    for now_s, peer in ((660.0, PEERS[2]), (720.0, PEERS[3])):
        ledger.measured(peer, now_s + 10**6, 40.0)
        ledger.sync(now_s)
    assert ledger.load.pressed and ledger.backlog == 1


def sent_to(ledger: Ledger, peer: int, now_s: float, room: int = 40) -> list:
    ledger.sync(now_s)
    return wire.unpack(ledger.compose(now_s, room), HUB, peer) if ledger.urgency(now_s) else []


def test_a_refill_goes_on_after_its_giver_restarts_from_where_it_was():
    ledger = hub(1, per_link=40)
    ledger.hear(PEERS[0], WIPED, 600.0)
    (first,) = sent_to(ledger, PEERS[0], 600.0)
    ledger.hear(PEERS[0], WIPED + wire.pack_answers({first.code: Reply.HELD}, 40)[0], 660.0)
    ledger.sync(660.0)
    (batch,) = sent_to(Ledger(HUB, ledger._disk.copy(), ROUND_S, 720.0, is_restart=True), PEERS[0], 720.0, room=200)
    assert sorted(reading.t_s for reading in (*first.readings, *batch.readings)) == list(range(40))
    assert not sent_to(Ledger(HUB, ledger._disk.copy(), ROUND_S, 60_000.0, is_restart=True), PEERS[0], 60_000.0)


def test_a_refill_keeps_its_age_when_its_taker_restarts_and_then_goes_in_every_round():
    ledger = hub(1, per_link=20, means=Means(trip_s=100.0))
    ledger.hear(PEERS[0], WIPED, 600.0)
    ledger.sync(600.0)
    ledger.hear(PEERS[0], wire.stamp(1260.0, ROUND_S), 1260.0)
    for now_s in (1260.0, 1320.0, 1380.0):
        assert any(isinstance(record, wire.Batch) for record in sent_to(ledger, PEERS[0], now_s, room=200))
    assert ledger.load.behind and not ledger.load.pressed


def test_word_that_readings_are_lacking_goes_in_every_round():
    ledger = hub(1, per_link=5, means=Means(trip_s=100.0))
    ledger.hear(PEERS[0], wire.pack_cursor(HUB, 30, 1, is_reply=False), 600.0)
    for now_s in (600.0, 660.0, 720.0):
        assert [record.is_reply for record in sent_to(ledger, PEERS[0], now_s)] == [True]


def test_a_refill_goes_on_after_its_giver_restarts_where_frames_collide():
    ledger = hub(1, per_link=40, means=COLLIDING)
    ledger.hear(PEERS[0], WIPED, 600.0)
    (first,) = sent_to(ledger, PEERS[0], 600.0)
    assert len(first.readings) < 40
    ledger.hear(PEERS[0], WIPED + wire.pack_answers({first.code: wire.Reply.HELD}, 40)[0], 660.0)
    ledger.sync(660.0)
    batches = sent_to(
        Ledger(HUB, ledger._disk.copy(), ROUND_S, 720.0, COLLIDING, is_restart=True), PEERS[0], 720.0, room=200
    )
    assert sum(len(each.readings) for each in (first, *batches)) == 40
