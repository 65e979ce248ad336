import random
import zlib
from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.model import model_of
from icestake.stake.ports import Frame, RadioSheet
from icestake.stake.radio import wire
from icestake.stake.radio.duplicates import Duplicates
from tests.stake.net import BOX, MODEL, ROUND_S, SHEET

SENDER, RECEIVER, SEED, OVERHEAD = 0xA1A2A3A4A5A6, 7, 1234, 12
MEMORY_S = 15.0
payload_limits = st.integers(48, 300)


def framer(max_payload=243, boot=1, sender=SENDER, seed=SEED):
    return wire.Framer(sender, boot, 0x1234, seed, max_payload, OVERHEAD)


def deliver(deframer, payloads, t_s=5.0):
    return deframer.messages([Frame(t_s, payload) for payload in payloads])


def bodies(deframer, payloads, t_s=5.0):
    return [message.body for message in deliver(deframer, payloads, t_s)]


def test_a_frame_has_the_documented_layout():
    data = bytes.fromhex("04 a6a5a4a3a2a1 01 01 3412 0000 06 00")
    assert framer().frames(wire.section(wire.BELIEF, b"")) == [data + zlib.crc32(data, SEED).to_bytes(4, "little")]


def test_a_gps_stake_says_so_in_every_frame():
    out, deframer = framer(52), wire.Deframer(RECEIVER, SEED, MEMORY_S)
    out.has_gps = True
    payloads = out.frames(b"whole") + out.frames(b"in fragments" * 9)
    assert {payload[0] for payload in payloads} == {0x84, 0x85}
    assert [message.has_gps for message in deliver(deframer, payloads)] == [True, True]


@given(payload_limits, st.integers(0, 2**48 - 1), st.integers(0, 255), st.randoms(use_true_random=True))
def test_a_message_arrives_once_in_any_order_and_with_any_repeats(max_payload, sender, boot, rng):
    out = framer(max_payload, boot, sender)
    body = rng.randbytes(rng.randint(0, out.max_body))
    payloads = out.frames(body)
    assert max(map(len, payloads)) <= max_payload
    assert sum(len(payload) + OVERHEAD for payload in payloads) == out.cost(len(body))
    copies = payloads + rng.choices(payloads, k=5)
    rng.shuffle(copies)
    deframer = wire.Deframer(sender ^ 1, SEED, MEMORY_S)
    duplicates, frames = Duplicates(RadioSheet()), [Frame(5.0, payload) for payload in copies]
    assert deframer.messages(duplicates.sift(frames, 5.0)) == [wire.Message(sender, boot, 5.0, 0x1234, body, serial=1)]
    assert deframer.messages(duplicates.sift(frames, 65.0)) == [] and deframer.dropped == 0


@given(payload_limits, st.integers(0, 700))
def test_room_is_the_largest_body_that_a_budget_pays_for(max_payload, budget):
    out = framer(max_payload)
    affordable = [size for size in range(out.max_body + 1) if out.cost(size) <= budget]
    assert out.room(budget) == affordable[-1] if affordable else out.room(budget) < 0


@given(st.binary(max_size=200), st.data())
def test_a_changed_or_cut_frame_is_dropped_and_counted(body, data):
    (payload,) = framer().frames(body)
    at, bits = data.draw(st.integers(0, len(payload) - 1)), data.draw(st.integers(1, 255))
    deframer = wire.Deframer(RECEIVER, SEED, MEMORY_S)
    assert deliver(deframer, [payload[:at] + bytes([payload[at] ^ bits]) + payload[at + 1 :], payload[:at]]) == []
    assert deframer.dropped == 2
    assert bodies(deframer, [payload]) == [body]


@pytest.mark.parametrize(
    "other",
    [
        model_of(SHEET, (*BOX[:3], BOX[3] + 1000), ROUND_S),
        model_of(SHEET, BOX, 2 * ROUND_S),
        model_of(replace(SHEET, terrain=replace(SHEET.terrain, max_speed_m_per_day=4.0)), BOX, ROUND_S),
        model_of(replace(SHEET, radio=replace(SHEET.radio, range_m=120.0)), BOX, ROUND_S),
        model_of(replace(SHEET, ranging=replace(SHEET.ranging, range_m=89.0)), BOX, ROUND_S),
    ],
    ids=["box", "round", "speed bound", "range", "ranging's range"],
)
def test_frames_of_another_survey_or_version_are_dropped_and_counted(other):
    here, there = wire.survey_seed(MODEL), wire.survey_seed(other)
    newer = bytes([wire.VERSION + 1 << 1]) + framer().frames(b"body")[0][1:-4]
    newer += zlib.crc32(newer, here).to_bytes(4, "little")
    deframer = wire.Deframer(RECEIVER, here, MEMORY_S)
    assert deliver(deframer, [*framer(seed=there).frames(b"body"), newer]) == [] and deframer.dropped == 2


def test_stakes_whose_altitudes_give_other_map_scales_are_of_one_survey():
    high = replace(SHEET, terrain=replace(SHEET.terrain, map_scale=0.9991))
    assert wire.survey_seed(model_of(high, BOX, ROUND_S)) == wire.survey_seed(MODEL)


def test_a_stake_ignores_its_own_echo():
    assert deliver(wire.Deframer(SENDER, SEED, MEMORY_S), framer().frames(b"body")) == []


def test_the_same_body_sent_again_is_a_new_message():
    out, duplicates, deframer = framer(), Duplicates(RadioSheet()), wire.Deframer(RECEIVER, SEED, MEMORY_S)
    for t_s in range(0, 36000, 60):
        frames = duplicates.sift([Frame(t_s, payload) for payload in out.frames(b"same")], t_s)
        assert [message.body for message in deframer.messages(frames)] == [b"same"]


def test_fragments_of_several_senders_join_across_wakes():
    first, second = framer(52).frames(b"a" * 100), framer(52, sender=9).frames(b"b" * 100)
    deframer = wire.Deframer(RECEIVER, SEED, MEMORY_S)
    assert bodies(deframer, first[1:] + second[:-1]) == []
    assert bodies(deframer, first[:1] + second[-1:]) == [b"a" * 100, b"b" * 100]


def test_lost_fragments_lose_their_message_and_corrupt_no_other():
    rng, out, deframer, whole = random.Random(1), framer(52), wire.Deframer(RECEIVER, SEED, MEMORY_S), 0
    for i in range(2000):
        body = rng.randbytes(rng.randrange(121))
        payloads = out.frames(body)
        heard = [payload for payload in payloads if rng.random() < 0.7]
        assert bodies(deframer, heard, 60.0 * i) == [body] * (heard == payloads)
        whole += heard == payloads
    assert whole > 500


def test_a_fragment_from_before_an_outage_never_joins_a_later_message():
    out, deframer = framer(52), wire.Deframer(RECEIVER, SEED, MEMORY_S)
    deliver(deframer, out.frames(b"o" * 60)[1:])
    for _ in range(255):
        out.frames(b"unheard")
    assert bodies(deframer, out.frames(b"n" * 60), 256 * 60.0) == [b"n" * 60]


def test_a_fragment_from_an_earlier_life_never_joins_a_later_message():
    deframer = wire.Deframer(RECEIVER, SEED, MEMORY_S)
    deliver(deframer, framer(52, boot=1).frames(b"o" * 60)[1:])
    assert bodies(deframer, framer(52, boot=2).frames(b"n" * 60)) == [b"n" * 60]


@given(st.lists(st.tuples(st.integers(0, 255), st.binary(max_size=255)), max_size=6), st.integers(1, 300))
def test_sections_round_trip_and_a_cut_loses_only_the_last(parts, cut):
    body = b"".join(wire.section(*part) for part in parts)
    assert wire.sections(body) == parts
    left = wire.sections(body[:-cut])
    assert left == parts[: len(left)] and len(left) < max(len(parts), 1)


@given(st.lists(st.tuples(st.integers(1, 24), st.integers(-5, 2**25) | st.floats(-5, 70)), min_size=1, max_size=9))
def test_bit_fields_round_and_clip_without_touching_each_other(columns):
    fields = wire.Fields(*(bits for bits, _ in columns))
    data = fields.pack(*(value for _, value in columns))
    assert fields.unpack(data) == [min(max(round(value), 0), 2**bits - 1) for bits, value in columns]
    assert fields.records(data * 3 + data[:-1]) == [data] * 3


@given(st.floats(-20_000, 20_000), st.floats(-2000, 2000))
def test_altitude_codes_give_the_height_difference_even_where_they_wrap(altitude_m, above_m):
    height_m = wire.height_between(wire.altitude_code(altitude_m + above_m), wire.altitude_code(altitude_m))
    assert height_m == pytest.approx(above_m, abs=wire.ALTITUDE_UNIT_M * 1.001)
