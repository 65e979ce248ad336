"""Versions, hops, scope, expiry and suppression, at one stake."""

from typing import NamedTuple

from icestake.stake.flood.flood import ENOUGH_COPIES, ENOUGH_FOR_REPEATS, Flood, Topic
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

TOPIC = Topic(wire.DISPUTE, life_rounds=20, sendings=2, most_held=3, is_urgent=True)
RELAYED = Topic(wire.DISPUTE, life_rounds=20, sendings=0, repeats=3)
TICK_S = 10.0


class Note(NamedTuple):
    key: int
    version: int = 0
    hops: int = 0

    def pack(self):
        return bytes(self)


def said(flood, outbox, rounds=1):
    """The notes that ride in that many rounds' frames."""
    notes = []
    for _ in range(rounds):
        flood.review()
        body = dict(wire.sections(outbox.take(outbox.waiting()[0], 200)[0])).get(wire.DISPUTE, b"")
        notes += [Note(*body[at : at + 3]) for at in range(0, len(body), 3)]
        outbox.round += 1
    return notes


def relayed(flood, mesh_s=0.0, room_bytes=100, is_listener=False):
    return flood.to_relay(room_bytes, room_bytes, mesh_s, TICK_S, is_listener)


def test_only_a_newer_version_or_more_hops_replace_an_item():
    flood = Flood(TOPIC, outbox := Outbox())
    notes = Note(1, 5, 2), Note(1, 5, 2), Note(1, 4, 9), Note(1, 5, 1), Note(1, 5, 3), Note(1, 6, 0)
    assert list(map(flood.take, notes)) == [True, False, False, False, True, True]
    assert said(flood, outbox) == [Note(1, 6, 0)]


def test_a_neighbour_that_is_behind_is_answered():
    flood = Flood(TOPIC._replace(life_rounds=1000), outbox := Outbox())
    flood.take(Note(1, 5))
    assert len(said(flood, outbox, 20)) == 4 and not said(flood, outbox, 20)
    flood.take(Note(1, 4))
    assert said(flood, outbox, 20) == [Note(1, 5)]


def test_an_item_expires_by_when_it_was_made():
    flood = Flood(TOPIC, outbox := Outbox())
    assert not flood.take(Note(1), age_rounds=20) and flood.take(Note(2), age_rounds=15) and flood.take(Note(3))
    said(flood, outbox, 6)
    assert list(flood) == [Note(3)]


def test_an_item_is_passed_on_only_while_it_is_in_scope():
    scope = set()
    flood = Flood(TOPIC, outbox := Outbox(), lambda note: note.key in scope)
    flood.take(Note(1))
    assert not said(flood, outbox, 3) and not relayed(flood)
    scope.add(1)
    assert said(flood, outbox) == [Note(1)]
    scope.clear()
    assert not said(flood, outbox, 10) and flood.get(1)


def test_a_full_table_drops_the_oldest_that_is_out_of_scope():
    flood = Flood(TOPIC, Outbox(), lambda note: note.key == 0)
    for key in range(4):
        flood.take(Note(key), age_rounds=10 - key)
    assert [note.key for note in flood] == [0, 2, 3]


def test_news_is_relayed_once_and_a_renewal_never():
    flood = Flood(TOPIC, outbox := Outbox())
    flood.take(Note(1))
    assert relayed(flood) == Note(1).pack() and not relayed(flood)
    said(flood, outbox)
    flood.take(Note(1, 1), is_news=False)
    assert not relayed(flood) and said(flood, outbox) == [Note(1, 1)]


def test_many_copies_suppress_the_relay_but_not_the_next_wakes_word():
    flood = Flood(TOPIC, outbox := Outbox())
    for _ in range(ENOUGH_COPIES):
        flood.take(Note(1))
    assert not relayed(flood) and said(flood, outbox) == [Note(1)]


def test_repeats_come_at_doubling_gaps_until_enough_copies_are_heard():
    flood = Flood(RELAYED, None)
    flood.take(Note(1))
    assert [tick for tick in range(30) if relayed(flood, tick * TICK_S)] == [0, 2, 6, 14]
    flood.take(Note(2))
    assert relayed(flood) == Note(2).pack()
    for _ in range(ENOUGH_FOR_REPEATS):
        flood.take(Note(2))
    assert not relayed(flood, 100 * TICK_S)


def test_a_crowds_listener_relays_only_its_own_items():
    flood = Flood(RELAYED, None)
    flood.take(Note(1))
    flood.take(Note(2), is_own=True)
    assert relayed(flood, is_listener=True) == Note(2).pack()


def test_an_item_that_finds_no_room_waits_for_a_later_tick():
    flood = Flood(RELAYED, None)
    flood.take(Note(1))
    flood.take(Note(2))
    assert relayed(flood, room_bytes=3) == Note(1).pack() and relayed(flood, TICK_S) == Note(2).pack()
