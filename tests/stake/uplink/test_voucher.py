"""Whichever of a stake's standings an office holds, a label never passes one that is wrong."""

import random

import pytest

from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Alarm, DataSheet, Ellipse, Estimate, address
from icestake.stake.uplink import periods, standings, words
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.voucher import Voucher
from icestake.stake.uplink.words import Label

MODEL = model_of(DataSheet(), (0.0, 0.0, 3e3, 3e3), 60.0)


class Office:
    """Stands in for the shipper. It gets every parcel, and gives no receipt."""

    def __init__(self):
        self.standings = []

    def send(self, parcel, is_urgent, is_news):
        self.standings.append(standings.unpack(parcel, MODEL))

    def withdraw(self, parcel):
        pass

    def is_awaited(self, parcel):
        return True


def estimate(x, reach_m, age_s=0.0):
    return Estimate(0, age_s, x, 900.0, 0.0, 0.0, MODEL.bound_m_per_s, (Ellipse(x, 900.0, reach_m, 1.0, 0.0),), 0.8)


@pytest.mark.parametrize("seed", range(3))
def test_every_standing_that_a_label_passes_holds_the_region_and_has_every_alarm(seed):
    rng, office, x, raised, passed = random.Random(seed), Office(), 900.0, set(), 0
    voucher = Voucher("a", 7, MODEL, account := Account(address("a")), office, None)
    for now_s in range(60, int(5 * DAY_S), 300):
        x += rng.gauss(0, 0.05) + 20 * (rng.random() < 0.003)
        now = estimate(x, rng.choices([2.0, 4.0, 30.0], [50, 1, 1])[0], 4000.0 * (rng.random() < 0.02))
        if rng.random() < 0.003:  # a restart on a wiped disk
            voucher, raised = Voucher("a", 7, MODEL, account := Account(address("a")), office, now_s), set()
        if rng.random() < 0.01:
            raised.add(now_s)
            account.take(now_s, [Alarm(now_s, "opening", True)])
            voucher.note_news(now_s, may_bar=True, is_alarm=True)
        voucher.review(now_s, now, 255)
        label = voucher.label(now_s, now)
        for each in office.standings if label else ():
            if each.t_s >= max(label.since_s, now_s - periods.KEPT_S):
                assert each.needed_m(now, now_s) <= each.radius_m and raised <= {item.about for item in each.items}
        passed += bool(label and office.standings and office.standings[-1].t_s >= label.since_s)
    assert passed > 0.85 * 5 * DAY_S / 300 and len(office.standings) < 100


def times_of_standings(office, may_bar):
    """In rounds, at a stake that has news in every round for twelve hours."""
    voucher = Voucher("a", 7, MODEL, Account(address("a")), office, None)
    for now_s in range(60, int(DAY_S / 2), 60):
        voucher.review(now_s, estimate(900.0, 2.0), 255)
        voucher.note_news(now_s, may_bar, is_alarm=True)
    return [each.t_s / 60 for each in office.standings]


def test_standings_thin_out_while_no_receipt_comes_unless_they_bar_ground():
    assert times_of_standings(Office(), may_bar=False) == [1, 61, 181, 421, 661]
    assert times_of_standings(Office(), may_bar=True) == list(range(1, 720, 10))
    prompt = Office()
    prompt.is_awaited = lambda parcel: False
    assert times_of_standings(prompt, may_bar=False) == list(range(1, 720, 10))


def test_a_calm_stake_sends_a_standing_a_day_and_shares_the_commonest_label():
    voucher = Voucher("a", 7, MODEL, Account(address("a")), office := Office(), None)
    for now_s in range(60, int(4 * DAY_S), 600):
        voucher.review(now_s, estimate(900.0, 2.0), 255)
        assert voucher.label(now_s, estimate(900.0, 2.0)) == Label()
    assert len(office.standings) in (4, 5)


@pytest.mark.parametrize("outage", ["pause", "silence"])
def test_after_an_outage_a_stake_sets_no_bit_until_it_has_had_time_to_range_its_links(outage):
    voucher, said = Voucher("a", 7, MODEL, Account(address("a")), Office(), None), {}
    for now_s in range(60, 7200, 60):
        if not (is_out := 3000 <= now_s < 4800) or outage == "silence":
            voucher.review(now_s, now := estimate(900.0, 2.0, (now_s - 3000.0) * is_out), 255)
            said[now_s] = voucher.label(now_s, now) is not None
    assert said[2940] and not any(said[now_s] for now_s in range(4800, 5600, 60)) and said[5700]


def test_a_word_comes_back_whole_from_small_frames_of_its_own_sweep_alone():
    rng, seed, heard = random.Random(1), words.seed_of(5, 100), {}
    word = {label: rng.getrandbits(900) << 19_000 for label in (Label(), Label(10**9 + 1, True), Label(8192))}
    frames = words.frames(word, 19_500, 3, seed, 40)
    for frame in frames:
        sender, distance, body = words.opened(frame, seed)
        words.merge(heard, words.read(body))
        assert (sender, distance) == (19_500, 3) and len(frame) <= 40 and not words.opened(frame, words.seed_of(5, 101))
    assert heard == word == words.unpack(words.pack(words.Swept(0.0, True, word))).word
