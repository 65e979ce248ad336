"""Readings cross the air exactly, in few bytes, and no bytes can pass for unsound ones."""

import math
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.ledger import cursor, packing
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.records import Answers, Cargo, Notice, Reply
from icestake.stake.ports import DAY_S, Reading

A, B, C = 0x060504030201, 0x161514131211, 0x262524232221
KEYS = (
    st.text(min_size=1, max_size=20).filter(packing.is_key)
    | st.uuids().map(str)
    | st.text("tape-07", min_size=1, max_size=20)
)


@st.composite
def readings(draw, ends=(A, B)):
    a, b = draw(st.permutations(ends))
    unit_s, kind = draw(st.sampled_from([1, 300])), draw(st.sampled_from(["single", "mean", "submitted"]))
    t_s = float(unit_s * draw(st.integers(-100, 10**5)))
    if kind == "submitted":
        range_m = draw(st.floats(-1, 1e6) | st.integers(1, 10**6).map(lambda mm: mm / 1000))
        return Reading(a, b, t_s, range_m + 0.0, draw(KEYS))
    spans_s = [float(unit_s * draw(st.integers(0, 140))) for _ in range(2)]
    interval = (draw(st.integers(2, 400)), *spans_s) if kind == "mean" else ()
    return Reading(a, b, t_s, draw(st.integers(0, 30_000)) / 100, "", *interval)


@given(st.lists(readings(), min_size=1) | st.lists(readings((A, C)), min_size=1), st.integers(0, 255), st.booleans())
def test_a_batch_fits_its_room_and_arrives_exactly_and_only_at_its_addressee(log, room, collected):
    cargo = Cargo.COLLECTED if collected else Cargo.REFILL
    record, count = wire.pack_batch(A, B, cargo, log, room)
    assert len(record) <= room and (count or room < 130)
    assert wire.unpack(record, A, B) == [wire.Batch(wire.code(record, A, B), cargo, log[:count])] * bool(count)
    assert wire.unpack(record, A, C) == []


def test_a_batch_holds_one_links_readings():
    log = [Reading(A, B, 9.0, 1.0), Reading(B, A, 8.0, 1.0), Reading(A, C, 7.0, 1.0), Reading(A, B, 6.0, 1.0)]
    assert wire.pack_batch(A, B, Cargo.REFILL, log, 200)[1] == 2


@pytest.mark.parametrize("m_per_day", [0.0, 1.0])
def test_a_daily_normal_point_takes_under_two_bytes(m_per_day):
    rng, half_s = random.Random(1), 11 * 3600.0
    ranges_m = [round(150 + m_per_day * day + rng.gauss(0, 0.06), 2) for day in range(100)]
    log = [Reading(A, B, day * DAY_S, range_m, "", 12, half_s, half_s) for day, range_m in enumerate(ranges_m)]
    record, count = wire.pack_batch(A, B, Cargo.REFILL, log[::-1], 255)
    assert count == 100 and len(record) < 190


@given(st.integers(0, 127), st.binary(max_size=60))
def test_any_bytes_give_sound_readings_or_a_value_error(header, rest):
    try:
        records = wire.unpack(bytes([header]) + wire.tag(B) + rest, A, B)
    except ValueError:
        return
    for reading in (each for record in records for each in getattr(record, "readings", ())):
        assert math.isfinite(reading.range_m) and reading.first_s <= reading.t_s <= reading.last_s
        assert packing.is_key(reading.key) or not reading.key


def test_a_cut_record_is_malformed_whoever_it_is_for():
    long_batch, _ = wire.pack_batch(A, B, Cargo.REFILL, [Reading(A, B, 7.0 * t * t, 40.0) for t in range(60)], 200)
    for record in (long_batch, wire.pack_cursor(B, 3, 4, False), wire.pack_answers({b"code": Reply.HELD}, 9)[0]):
        for length in range(1, len(record)):
            for receiver in (B, C):
                with pytest.raises(ValueError, match="ends early"):
                    wire.unpack(record[:length], A, receiver)


def test_the_layout_is_as_documented():
    offer, _ = wire.pack_batch(A, B, Cargo.OFFER, [Reading(A, B, 600.0, 45.67)], 200)
    assert (wire.stamp(600.0, 60.0) + offer).hex(" ") == "80 14 4a 11 12 13 14 15 16 da 57 e3 ae"


def test_answers_that_do_not_all_fit_say_so():
    replies = {bytes([index]) * 4: Reply.HELD for index in range(20)} | {b"full": Reply.FULL}
    section, sent = wire.pack_answers(replies, 14)
    assert sent == [b"full", bytes(4), b"\1" * 4]
    assert wire.unpack(section, A, B) == [Answers(Reply.FULL, b"full"), Answers(Reply.HELD, b"".join(sent[1:]), True)]
    assert not wire.unpack(wire.pack_answers(replies, 200)[0], A, B)[-1].busy


def test_a_stamp_says_whether_the_disk_was_empty_and_a_notice_is_no_record():
    for empty in (False, True):
        head = wire.stamp(600.0, 60.0, empty) + wire.pack_notice(1.01, refilling=empty)
        assert (wire.began_empty(wire.stamp_of(head)), wire.notice_of(head[2:])) == (empty, Notice(1.0, empty))
        assert (wire.head_of(head + wire.pack_cursor(B, 1, 1, False)), wire.unpack(head, A, B)) == (head, [])


LOG = [Reading(A, B, float(t_s), 40.0) for t_s in range(300)]


@pytest.mark.parametrize(
    "lost",
    [
        [],
        range(300),
        range(200),
        range(120, 290),
        range(250, 300),
        [*range(100, 150), 299],
        [*range(90), *range(110, 140)],
    ],
)
def test_a_cursor_shows_what_a_lost_or_old_disk_lacks(lost):
    held = [each for place, each in enumerate(LOG) if place not in lost]
    assert cursor.lacking(LOG, len(held), cursor.total_of(held)) == [LOG[place] for place in lost]


@pytest.mark.parametrize(
    "held", [[*LOG, Reading(B, A, 5.0, 40.0)], [*LOG[1:], LOG[0]._replace(range_m=41.0)], LOG[::2]]
)
def test_a_cursor_of_other_readings_matches_nothing(held):
    assert cursor.lacking(LOG, len(held), cursor.total_of(held)) is None
