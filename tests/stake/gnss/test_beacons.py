"""Beacon, tie point and baseline records, from the stake that makes them to those that hear them."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.bootstrap.path_lengths import PX, PY, V
from icestake.stake.core.particles import CLOUD_BYTES, new_clouds, pack_cloud
from icestake.stake.gnss.beacons import (
    BEACON_BYTES,
    EXPIRED_ROUNDS,
    MAX_BEACONS,
    PATH,
    SPEED_SIGMA,
    TIE_POINT_BYTES,
    TIME,
    VARIANCE,
    VX,
    VY,
    Beacons,
    X,
    Y,
    beacon_tag,
)
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import SOUND, Verdict
from icestake.stake.ports import Frame, address
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.range_list import unpack_lists
from tests.stake.net import BOX, MODEL, ROUND_S, Net, grid, opened

BOUND = MODEL.bound_m_per_s
places = st.builds(complex, st.floats(BOX[0], BOX[2]), st.floats(BOX[1], BOX[3]))
velocities = st.builds(complex, st.floats(-BOUND, BOUND), st.floats(-BOUND, BOUND))


class Radio:
    def __init__(self, own_address: int, now_s: float) -> None:
        self.outbox = Outbox()
        self.beacons = Beacons(own_address, self.outbox, MODEL)
        self.beacons.begin_round(now_s)

    def said(self) -> bytes:
        return dict(wire.sections(self.outbox.take(self.outbox.waiting()[0], 250)[0]))[wire.BEACONS]


def test_the_track_of_a_receiver_that_may_have_been_moved_reaches_no_later_life():
    """Neither from the disk, nor from a neighbour that says everything again."""
    now_s = 100 * ROUND_S
    witness, cloud = Radio(3, now_s), bytes(1 + CLOUD_BYTES)
    for own_address, fixed_s, road_m in (1, 60 * ROUND_S, 40.0), (2, now_s, 80.0):
        receiver = Radio(own_address, fixed_s)
        receiver.beacons.announce(Track(fixed_s, complex(road_m), 0j, 0.5, 0.0))
        receiver.beacons.announce_tie_point(cloud)
        witness.beacons.hear(receiver.said(), road_m)
        witness.beacons.hear_tie_points(receiver.beacons.held[beacon_tag(own_address)].tie_point)
    witness.beacons.doubt_silent()
    told, resumed = Radio(4, now_s).beacons, Radio(3, now_s).beacons
    told.hear(witness.said(), 50.0)
    resumed.remembered = witness.beacons.remember()
    resumed.recall()
    assert told.held.keys() == resumed.held.keys() == {beacon_tag(2)}


def announced(gps_address: int, t_s: float, place: complex = 0j, velocity: complex = 0j, verdict=SOUND) -> bytes:
    gps = Radio(gps_address, t_s)
    gps.beacons.announce(Track(t_s, place, velocity, 0.3, 0.1 * BOUND), verdict)
    return gps.said()


@given(st.integers(0, 10**7), places, velocities, st.lists(st.floats(0.1, 90), min_size=1, max_size=8))
def test_a_track_keeps_its_time_and_place_over_any_road(number, place, velocity, hops_m):
    record = announced(1, number * ROUND_S, place, velocity)
    for hop, hop_m in enumerate(hops_m):
        radio = Radio(2 + hop, (number + 3 * hop) * ROUND_S)
        radio.beacons.hear(record, hop_m)
        record = radio.said()
    row = radio.beacons.table[0]
    assert row[TIME] == number * ROUND_S
    assert max(abs(row[X] - place.real), abs(row[Y] - place.imag)) <= 0.501 * MODEL.position_unit_m < 1e-3
    assert abs(complex(row[VX], row[VY]) - velocity) < 2e-3 * BOUND and 1 <= row[SPEED_SIGMA] / (0.1 * BOUND) < 1.05
    assert sum(hops_m) - 1e-9 <= row[PATH] <= sum(hops_m) + 1.5 * len(hops_m)


def test_the_disc_holds_a_stake_whose_road_a_wild_reading_has_shortened():
    """A road never grows back, even once the reading has been outvoted."""
    radio, place = Radio(2, 600.0), 85.0
    radio.beacons.hear(announced(1, 600.0), 10.0)
    radio.beacons.begin_round(1200.0)
    radio.beacons.hear(announced(1, 1200.0), place)
    centre, radius_m = radio.beacons.disc(1200.0)
    assert abs(place - centre) < radius_m


def test_a_replayed_or_older_track_is_no_news():
    radio = Radio(2, 600.0)
    radio.beacons.hear(announced(1, 600.0), 50.0)
    radio.beacons.begin_round(6000.0)
    radio.beacons.hear(announced(1, 600.0) + announced(1, 0.0, 500j), 50.0)
    assert (radio.beacons.news_s, radio.beacons.table[0, TIME]) == (600.0, 600.0)


@pytest.mark.parametrize("rounds", [0.0, 0.4, 7.0, 1440.0])
def test_a_new_stamp_does_not_make_an_old_fix_younger(rounds):
    now_s = 600.0 + rounds * ROUND_S
    gps, radio = Radio(1, now_s), Radio(2, now_s)
    gps.beacons.announce(Track(600.0, 0j, 0.5 * BOUND + 0j, 0.3, 0.1 * BOUND))
    radio.beacons.hear(gps.said(), 50.0)
    row = radio.beacons.table[0]
    assert 600.0 - 0.05 * (rounds + 2) * ROUND_S < row[TIME] <= 600.0
    assert row[X] == pytest.approx(0.5 * BOUND * (row[TIME] - 600.0), abs=1e-3)
    assert radio.beacons.news_s == now_s and radio.beacons.fixed_s < 600.0 + 6 * ROUND_S


@pytest.mark.parametrize("step", [240, 2**16], ids=["awake", "paused"])
def test_a_dead_receivers_track_expires_before_its_stamp_comes_round(step):
    """Two stakes go on repeating it to each other for 50 days."""
    radios = [Radio(2, 600.0), Radio(3, 600.0)]
    radios[0].beacons.hear(announced(1, 600.0), 50.0)
    for number in range(10 + step, 72_000, step):
        for radio in radios:
            radio.outbox.round = number
            radio.beacons.begin_round(number * ROUND_S)
        for radio, other in radios, radios[::-1]:
            if radio.outbox.waiting()[0]:
                other.beacons.hear(radio.said(), 50.0)
        assert all(bool(radio.beacons.held) for radio in radios) or number > EXPIRED_ROUNDS
    for radio in radios:
        assert not radio.beacons.held and radio.beacons.nearest_m == math.inf and radio.beacons.news_s < 3600.0
        radio.beacons.hear(announced(1, number * ROUND_S), 50.0)
        assert radio.beacons.table[0, TIME] == number * ROUND_S


def test_a_receiver_that_falls_silent_while_others_are_heard_may_have_any_speed():
    radio = Radio(9, 0.0)
    radio.beacons.hear(announced(1, 0.0) + announced(2, 0.0), 50.0)
    for number, overdue in (30, False), (90, True):
        radio.beacons.begin_round(number * ROUND_S)
        radio.beacons.hear(announced(2, number * ROUND_S), 50.0)
        assert (radio.beacons.table[:2, SPEED_SIGMA] > 0.4 * BOUND).tolist() == [overdue, False]


@pytest.mark.parametrize(("before", "place"), [(Verdict(True, True, 40.0), 0j), (SOUND, 40 + 0j)])
def test_a_restart_does_not_clear_a_receiver_that_was_wrong_or_has_jumped(before, place):
    radio = Radio(9, 1800.0)
    radio.beacons.hear(announced(1, 600.0, verdict=before), 50.0)
    radio.beacons.hear(announced(1, 1200.0, place, verdict=Verdict(checked=False)), 50.0)
    assert radio.beacons.table[0, VARIANCE] > 30.0**2
    radio.beacons.hear(announced(1, 1800.0, place), 50.0)
    assert radio.beacons.table[0, VARIANCE] < 1.0


def test_no_disc_rests_on_a_receiver_that_is_unchecked_or_left_out():
    radio = Radio(9, 0.0)
    radio.beacons.hear(announced(1, 0.0, 900j, verdict=Verdict(checked=False)), 10.0)
    radio.beacons.hear(announced(2, 0.0, 800j, verdict=Verdict(True, True, 800.0)), 20.0)
    assert radio.beacons.disc(0.0) is None
    radio.beacons.hear(announced(3, 0.0, 50j), 50.0)
    assert radio.beacons.disc(0.0)[0] == pytest.approx(50j, abs=0.01)


def test_only_the_nearest_gps_stakes_are_held():
    radio = Radio(1000, 0.0)
    for number in np.random.default_rng(1).permutation(np.arange(1, 30)).tolist():
        radio.beacons.hear(announced(number, 0.0), 100.0 * number)
    assert set(radio.beacons.held) == {beacon_tag(number) for number in range(1, MAX_BEACONS + 1)}


@pytest.fixture(scope="module")
def wide():
    """The far corner is four hops from every GPS stake."""
    return Net(grid(7), gps=("0,0", "0,2", "2,0")).run(40)


def test_baselines_carried_through_many_frames_keep_their_length_and_know_their_error(wide):
    misses = []
    for name in ("6,6", "6,3", "3,6", "5,5"):
        anchors = wide.stakes[name].anchors
        for gps in wide.gps:
            row = anchors.baselines.own[anchors.beacons.held[beacon_tag(address(gps))].slot]
            miss_m = abs(complex(row[PX], row[PY]) - anchors.frame.patch.points[0]) - abs(
                wide.places[gps] - wide.places[name]
            )
            misses.append((abs(miss_m), abs(miss_m) / math.sqrt(row[V])))
    assert (np.max(misses, axis=0) < (3.0, 4.0)).all()


def test_sections_have_the_documented_sizes_and_order(wide):
    sizes = {  # a fixed part, and a unit
        wire.RANGES: (0, 1),
        wire.PATCH: (0, 2),
        wire.BEACONS: (0, 20),
        wire.BASELINES: (0, 17),
        wire.TIE_POINT: (0, 45),
        wire.BELIEF: (3, 39),
        wire.HAND: (0, 7),
    }
    assert (BEACON_BYTES, TIE_POINT_BYTES) == (20, 45)
    met = set()
    outputs = [output for each in wide.outputs.values() for output in each]
    for message in opened([Frame(0.0, payload) for output in outputs for payload in output.payloads]):
        sections = wire.sections(message.body)
        assert [kind for kind, _ in sections] == sorted(dict(sections))
        for kind, body in sections:
            fixed, unit = sizes.get(kind, (0, 1))
            assert not body or (len(body) - fixed) % unit == 0
            assert kind != wire.RANGES or sum(4 + 6 * len(each.tags) for each in unpack_lists(body)) == len(body)
            met.add(kind)
    assert met == {wire.LEDGER, *sizes}


@pytest.mark.parametrize(("copies", "sendings"), [(0, 4), (5, 1)], ids=["alone", "among others who pass it on"])
def test_among_few_neighbours_a_beacon_is_always_sent_once_and_repeated_only_if_others_do_not(copies, sendings):
    radio, record, sent = Radio(2, 600.0), announced(1, 600.0), 0
    radio.beacons.thorough = True
    radio.beacons.hear(record, 50.0)
    for radio.outbox.round in range(20):
        radio.beacons.hear(record * copies * (radio.outbox.round < 2), 50.0)
        sent += bool(radio.outbox.take(radio.outbox.waiting()[0], 250)[0])
    assert sent == sendings


@pytest.mark.parametrize(("moved_m", "first"), [(0.3, wire.BELIEF), (3.0, wire.TIE_POINT)])
def test_a_tie_point_that_has_jumped_goes_ahead_of_a_young_belief(moved_m, first):
    radio = Radio(2, 10 * ROUND_S)
    radio.beacons.hear(announced(1, 10 * ROUND_S), 50.0)
    for stamp, place in enumerate((0.0, moved_m), start=5):
        cloud, packed = new_clouds(), np.zeros(CLOUD_BYTES, np.uint8)
        cloud[0] = place
        pack_cloud(cloud, MODEL.origin, MODEL.position_unit_m, 0, packed)
        radio.beacons.hear_tie_points(beacon_tag(1) + bytes((stamp, 0, 80)) + packed.tobytes())
    radio.outbox.withdraw(wire.BEACONS, beacon_tag(1))
    radio.outbox.post(wire.BELIEF, None, b"", eager=1)
    assert radio.outbox.waiting()[0][0].kind == first


def test_only_a_track_from_before_its_first_announcement_is_a_stakes_earlier_life():
    """On air a track's time is rounded down, so its echo would seem older than the fix that it came from."""
    gps, track = Radio(1, 6010.0), Track(6010.0, 0j, 0j, 0.5, 0.45 * BOUND)
    gps.beacons.announce(track, Verdict(checked=False))
    first = gps.said()
    gps.beacons.begin_round(6070.0)
    gps.beacons.announce(track)
    gps.beacons.hear(first, 40.0)
    assert gps.beacons.own_echo is None
    gps.beacons.hear(announced(1, 5400.0), 40.0)
    assert gps.beacons.own_echo.t_s == 5400.0


@pytest.mark.parametrize(("rounds", "is_back"), [(20, False), (240, False), (480, True)])
def test_news_that_ends_a_long_gap_goes_first_and_is_not_left_to_others(rounds, is_back):
    radio = Radio(2, 600.0)
    radio.beacons.hear(announced(1, 600.0), 40.0)
    radio.beacons.begin_round(now_s := 600.0 + rounds * ROUND_S)
    radio.outbox.post(wire.RANGES, None, bytes(40), eager=1)
    for _ in range(4):
        radio.beacons.hear(announced(1, now_s), 40.0)
    assert [item.kind for item in radio.outbox.waiting()[0]] == [wire.BEACONS] * is_back + [wire.RANGES]
