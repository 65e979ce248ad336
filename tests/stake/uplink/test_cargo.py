"""Carriers in ranks, each of which has the rank before it for its parents. The first is one gateway."""

import random
import zlib
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Frame
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.uplink.cargo import MARK, MOST_BYTES, Carrier
from icestake.stake.uplink.parcels import code_of
from icestake.stake.uplink.receipts import shortened

MODEL = model_of(DataSheet(), (0.0, 0.0, 1000.0, 1000.0), 60.0)


class Ranks:
    """A stake wakes in every tenth round, when it asks to, and when a frame rouses it. The office answers at once."""

    def __init__(self, ranks, width, loss):
        self.rank = [0] + [1 + n // width for n in range(ranks * width)]
        self.budgets = [Budget(MODEL.sheet.radio, 60.0, 7200.0) for _ in self.rank]
        self.carriers = [Carrier(n, MODEL, budget, 7) for n, budget in enumerate(self.budgets)]
        self.round, self.loss, self.rng, self.dead = 120, loss, random.Random(1), set()
        self.inbox = [[] for _ in self.rank]
        self.arrived, self.receipts, self.wakes = Counter(), [set() for _ in self.rank], Counter()

    def run(self, rounds):
        for self.round in range(self.round + 1, self.round + 1 + rounds):  # noqa: B020
            for n, carrier in enumerate(self.carriers):
                is_roused = any(each.fits(frame.payload) for each in carrier.wake_on for frame in self.inbox[n])
                if n not in self.dead and (is_roused or (self.round + n) % 10 == 0 or carrier.due_s <= 60 * self.round):
                    self._wake(n, carrier, 60.0 * self.round)

    def _wake(self, n, carrier, now_s):
        self.wakes[n] += 1
        self.budgets[n].refill(now_s)
        assert not carrier.sift(self.inbox[n])
        self.inbox[n] = []
        for receipt in carrier.hear(now_s):
            self.receipts[n].add(receipt)
        for frame in carrier.speak([m for m, rank in enumerate(self.rank) if rank == self.rank[n] - 1], n == 0):
            for m, rank in enumerate(self.rank):
                if m != n and abs(rank - self.rank[n]) <= 1 and self.rng.random() > self.loss:
                    self.inbox[m].append(Frame(now_s, frame))
        self.arrived.update(carrier.arrived)
        carrier.take_receipts(map(code_of, carrier.arrived))
        carrier.arrived = []


def parcel(number, size=60):
    return number.to_bytes(size)


def test_parcels_reach_the_gateway_and_their_receipts_return_though_frames_are_lost():
    net = Ranks(8, 3, loss=0.3)
    for n in range(1, 25):
        net.carriers[n].post(parcel(n))
    net.run(900)
    assert net.arrived.keys() == set(map(parcel, range(1, 25))) and net.arrived.total() < 36
    assert sum(shortened(code_of(parcel(n))) in net.receipts[n] for n in range(1, 25)) >= 23


@pytest.mark.parametrize(("is_urgent", "rounds"), [(False, 90), (True, 9)])
def test_only_an_urgent_parcel_wakes_the_stakes_on_its_way(is_urgent, rounds):
    net = Ranks(8, 1, loss=0)
    net.run(10)
    net.carriers[8].post(parcel(1), is_urgent)
    net.run(rounds)
    assert net.arrived == {parcel(1): 1} and (max(net.wakes.values()) > 1 + (rounds + 1) // 10) == is_urgent


def test_cargo_goes_round_a_parent_that_has_died():
    net = Ranks(2, 2, loss=0)
    net.dead = {1}
    net.carriers[3].post(parcel(1))
    net.run(80)
    assert parcel(1) in net.arrived


def test_a_backlog_waits_at_its_origins_and_an_urgent_parcel_passes_it():
    net = Ranks(3, 1, loss=0)
    net.dead = {0}
    for number in range(100):
        net.carriers[3].post(parcel(number))
    net.run(200)
    assert all(each.load_bytes < MOST_BYTES + 255 for each in net.carriers[1:3])
    net.dead = set()
    net.carriers[3].post(parcel(1000), is_urgent=True)
    net.run(30)
    assert parcel(1000) in net.arrived and len(net.arrived) < 70
    net.run(300)
    assert len(net.arrived) == 101


@settings(deadline=None)
@given(st.lists(st.tuples(st.binary(min_size=2, max_size=2), st.lists(st.tuples(st.integers(0, 7), st.binary())))))
def test_junk_behind_a_sound_checksum_does_not_stop_a_carrier(junk):
    net = Ranks(1, 1, loss=0)
    for numbers, sections in junk:
        data = MARK + b"\0\0\0\1\0\0" + numbers + b"".join(wire.section(kind, body[:255]) for kind, body in sections)
        net.inbox[1].append(Frame(0.0, data + zlib.crc32(data, 7).to_bytes(4, "little")))
        net.run(1)
    net.carriers[1].post(parcel(1), is_urgent=True)
    net.run(120)
    assert parcel(1) in net.arrived


def test_a_flood_of_urgent_parcels_lets_the_survey_save_up_for_a_frame():
    net = Ranks(1, 1, loss=0)
    net.run(10)
    budget = net.budgets[1]
    budget.spend(budget.available)
    budget.agenda.post_bytes(Priority.SURVEY, MODEL.sheet.radio.max_frame_bytes)
    for number in range(100):
        net.carriers[1].post(parcel(number, 32), is_urgent=True)
    net.run(3)
    budget.refill(60.0 * net.round)
    assert budget.available >= MODEL.sheet.radio.max_frame_bytes


def test_cargo_gets_its_share_of_a_busy_mesh_that_wants_every_byte():
    net = Ranks(1, 1, loss=0)
    net.run(10)
    net.budgets[1].agenda.post_bytes(Priority.SURVEY, MODEL.sheet.radio.max_frame_bytes)
    net.budgets[1].agenda.post_bytes(Priority.SETTLING, int(net.budgets[1].depth))
    net.carriers[1].post(parcel(1))
    net.run(30)
    assert parcel(1) in net.arrived


def test_a_receipt_waits_for_a_stake_that_was_out_of_reach_for_all_its_tries():
    net = Ranks(2, 1, loss=0)
    net.dead = {0}
    net.carriers[2].post(parcel(1))
    net.run(20)
    net.dead = {2}
    net.run(200)
    net.dead, net.inbox[2] = set(), []
    net.carriers[2].post(parcel(2))
    net.run(40)
    assert shortened(code_of(parcel(1))) in net.receipts[2]
