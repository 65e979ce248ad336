import itertools

from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox


def send(outbox, room=200):
    """One round, in which a frame goes whether or not anything is pressing."""
    outbox.round += 1
    return wire.sections(outbox.take(outbox.waiting()[0], room)[0])


def test_a_newer_record_replaces_the_one_that_waits():
    outbox = Outbox()
    for number in range(200):
        outbox.post(wire.BELIEF, None, bytes([number]), eager=1)
    assert not outbox.was_sent(wire.BELIEF, None)
    assert send(outbox) == [(wire.BELIEF, bytes([199]))] and outbox.was_sent(wire.BELIEF, None)


def test_a_record_is_reworded_or_withdrawn_in_place():
    outbox = Outbox()
    for key in "ab":
        outbox.post(wire.BEACONS, key, key.encode(), eager=1)
    outbox.reword(wire.BEACONS, "a", b"A")
    outbox.withdraw(wire.BEACONS, "b")
    outbox.reword(wire.BEACONS, "b", b"B")
    assert send(outbox) == [(wire.BEACONS, b"A")]


def test_repeats_thin_out_but_never_stop_and_only_eager_ones_press():
    outbox, rounds, pressed = Outbox(), [], 0
    outbox.post(wire.PATCH, None, b"patch", eager=2)
    while outbox.round < 2000:
        outbox.round += 1
        items, pressing = outbox.waiting()
        pressed += pressing
        rounds += [outbox.round] * bool(outbox.take(items, 200)[0])
    gaps = [later - earlier for earlier, later in itertools.pairwise(rounds)]
    assert pressed == 2 and gaps == sorted(gaps) and len(rounds) < 30 and rounds[-1] > 1500


def test_a_newcomer_gets_everything_again_at_once():
    outbox = Outbox()
    outbox.post(wire.PATCH, None, b"patch", eager=1)
    outbox.post(wire.BEACONS, "a", b"beacon", eager=1)
    for _ in range(60):
        send(outbox)
    outbox.repeat_since(0)
    assert outbox.waiting()[1]
    assert send(outbox) == [(wire.PATCH, b"patch"), (wire.BEACONS, b"beacon")]


def test_a_neighbour_that_is_back_gets_only_what_it_missed():
    outbox = Outbox()
    for kind in (wire.PATCH, wire.BEACONS):
        outbox.post(kind, None, b"record", eager=1)
        for _ in range(60):
            send(outbox)
    outbox.repeat_since(30)
    assert send(outbox) == [(wire.BEACONS, b"record")]


def test_what_others_have_said_is_put_off_but_not_lost():
    outbox = Outbox()
    outbox.post(wire.BEACONS, "a", b"beacon", eager=1)
    outbox.suppress(wire.BEACONS, "a")
    assert send(outbox) == []
    assert any(send(outbox) for _ in range(300))


def test_a_record_that_keeps_changing_is_not_starved_by_more_urgent_ones():
    outbox, kinds = Outbox(), []
    for _ in range(60):
        for kind in (wire.RANGES, wire.BELIEF):
            outbox.post(kind, None, bytes(40), eager=1)
        kinds += [kind for kind, _ in send(outbox, room=60)]
    assert min(kinds.count(wire.RANGES), kinds.count(wire.BELIEF)) >= 4


@given(
    st.lists(st.tuples(st.sampled_from([wire.RANGES, wire.BEACONS, wire.TIE_POINT]), st.integers(1, 70)), max_size=30),
    st.integers(72, 255),
)
def test_every_record_goes_whole_and_once_within_the_room(records, room):
    outbox, sent = Outbox(), []
    for key, (kind, size) in enumerate(records):
        outbox.post(kind, key, bytes([key]) * size, eager=1)
    items = outbox.waiting()[0]
    while items:
        body, items = outbox.take(items, room)
        assert 0 < len(body) <= room
        sent += [
            (key, kind, len(list(run))) for kind, data in wire.sections(body) for key, run in itertools.groupby(data)
        ]
    assert sorted(sent) == [(key, *record) for key, record in enumerate(records)]


def test_a_renewed_record_goes_at_once_and_is_repeated_only_once_in_the_next_hours():
    outbox = Outbox()
    outbox.renew(wire.PATCH, None, b"patch")
    assert outbox.waiting()[1] and send(outbox) == [(wire.PATCH, b"patch")]
    assert sum(bool(send(outbox)) for _ in range(200)) == 1


def test_on_a_strained_radio_a_new_beacon_waits_one_round_at_most_behind_older_records():
    outbox = Outbox(is_strained=True)
    outbox.round = 40
    outbox.post(wire.PATCH, None, b"patch", eager=2)
    outbox.round = 48
    outbox.post(wire.BEACONS, b"tag", b"beacon", eager=1)
    outbox.round = 49
    assert [item.kind for item in outbox.waiting()[0]] == [wire.BEACONS, wire.PATCH]


def test_a_beacon_is_starved_only_if_it_waits_at_a_stake_that_has_long_sent_none():
    outbox = Outbox()
    outbox.round = 20
    outbox.post(wire.BEACONS, "near", b"a", eager=1)
    outbox.post(wire.BEACONS, "far", b"b", eager=1, rank=0.5)
    assert outbox.starved_beacon() is None
    outbox.round += 1
    assert outbox.starved_beacon().body == b"a"
    outbox.take([outbox.starved_beacon()], 100)
    assert outbox.starved_beacon() is None
    outbox.round += 15
    assert outbox.starved_beacon().body == b"b"
