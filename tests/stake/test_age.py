"""A stake's work does not grow with its logs, and what it keeps to that end agrees with a fresh look at its disk."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.gaps import replay
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.history import History
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.log import Log
from icestake.stake.ports import DAY_S, Reading, address
from icestake.stake.uplink.audits import Audits
from icestake.stake.uplink.parcels import pack_readings
from icestake.stake.uplink.shipping import Shipper
from icestake.storage.memory import MemoryDisk
from tests.stake.hazard_map.test_both_ends import MODEL, suspicions

OWN, PEERS = address("s"), range(1, 8)
OFFSETS = {peer: 2.5 * np.exp(0.9j * peer) for peer in PEERS}


class Counted(MemoryDisk):
    read = 0

    def log(self, *arguments, **span):
        entries = super().log(*arguments, **span)
        self.read += len(entries)
        return entries


def read_for_a_record(days):
    """The entries that a stake reads to send a record and to take word of its last day, if all before is collected."""
    disk, now_s, posted = Counted("s"), days * DAY_S, []
    times_s = [hours * 3600.0 for hours in range(0, 24 * days, 6)]
    own = [Entry(peer, Reading(OWN, peer, t_s, 40.0), False, t_s < now_s - DAY_S) for peer in PEERS for t_s in times_s]
    overheard = [Entry(OWN, Reading(8, 9, t_s, 40.0), unconfirmed=True) for t_s in times_s]
    disk.commit(Changes(enter=own + overheard))
    carrier = Mock(parcel_bytes=120, released=[], holds=lambda _: False, post=lambda parcel, *_: posted.append(parcel))
    ledger, shipper = (
        Ledger(OWN, disk, 60.0, now_s),
        Shipper(Mock(id="s", receipt_key=b"", round_s=60.0), carrier, disk),
    )
    for hours in (0, 2):
        shipper.step(now_s + hours * 3600, ledger, None, None, True)
    disk.read, posted[:] = 0, []
    carrier.released += pack_readings([each.reading for each in own if not each.collected], 120)
    shipper.step(now_s + 2 * DAY_S, ledger, None, None, True)
    assert posted and not ledger.uncollected(overheard=False)[0]
    return disk.read


def test_a_record_for_the_office_reads_no_more_of_the_disk_in_the_third_month_than_in_the_first_week():
    assert read_for_a_record(90) == read_for_a_record(7)


class Bank:
    """A stake beside a crack that opened from day 5 to day 15, and then stood still."""

    def __init__(self):
        self.disk, self.rng, self.days = MemoryDisk("s"), random.Random(1), 0
        neighbours = SimpleNamespace(address=OWN, peers=dict.fromkeys(PEERS), round=9, plausible=bool, crowded=False)
        self.watch = CrackWatch(neighbours, suspicions(), Alarms(), self.disk, MODEL)

    def read(self, day, peers=PEERS):
        opened_m = 0.2 * min(max(day - 5, 0), 10)
        ranges_m = {peer: 50 + opened_m * (peer in (1, 7)) + self.rng.gauss(0, 0.02) for peer in peers}
        readings = [Reading(OWN, peer, float(round(day * DAY_S)), round(ranges_m[peer], 2), "", 9) for peer in peers]
        self.disk.commit(Changes(add=readings))
        self.watch.take(readings, self.days * DAY_S)

    def look_back(self, days, late_days):
        """After so many more days, of which one brings a late reading. Returns all that the look leaves."""
        for quarter in range(4 * self.days, 4 * (self.days + days)):
            self.read(quarter / 4)
        self.days += days
        self.read(self.days - late_days, [3])
        assert self.watch.has_past
        found = self.watch._look_back(self.days * DAY_S, OFFSETS, replay.LEAST_M_PER_S)
        histories = self.watch._histories.items()
        return found, [(peer, each.link, each.rates(), each.steps, each.grown()) for peer, each in histories]


@pytest.mark.parametrize("most_views", [replay.MOST_VIEWS, 3])
def test_a_look_back_that_goes_on_from_the_last_finds_what_one_from_the_start_does(monkeypatch, most_views):
    monkeypatch.setattr(replay, "MOST_VIEWS", most_views)
    kept, fresh = Bank(), Bank()
    for days, late_days in [(9, 2.1), (4, 1.6), (12, 3.1), (1, 20.1), (5, 1.1)]:
        fresh.watch._replay = replay.Replay()
        assert (last := kept.look_back(days, late_days)) == fresh.look_back(days, late_days)
    assert last[0].keys() == {1, 7}


def test_a_late_reading_costs_no_more_in_the_third_month_than_in_the_first(monkeypatch):
    bank, taken, counts = Bank(), [], []
    monkeypatch.setattr(History, "take", lambda *arguments, take=History.take: taken.append(0) or take(*arguments))
    for _ in range(10):
        bank.look_back(8, 2.1)
        counts.append(len(taken))
    assert counts[9] - counts[8] == counts[2] - counts[1]


@pytest.mark.parametrize("seed", range(4))
def test_tallies_and_audits_that_are_kept_agree_with_a_fresh_count(seed):
    rng, disk = random.Random(seed), MemoryDisk("s")
    book, audits = Log(OWN, disk, Means()), Audits(OWN, disk, 120)
    for step in range(300):
        now_s, peer, absent = step * DAY_S / 4, rng.choice([1, 2, 3]), frozenset([2] * (step // 70 % 2))
        ends = rng.choice([(OWN, peer), (OWN, peer), (peer, OWN), (OWN, 9), (8, 9)])
        t_s = max(now_s - DAY_S * rng.choice([0] * 8 + [3, 30]), 0.0) + step
        book.add(Entry(peer, Reading(*ends, t_s, 40 + step / 100), collected=rng.random() < 0.1))
        held = book.log(peer)
        book.collect([each for each in held if not each.collected and rng.random() < 0.5])
        if held and rng.random() < 0.1:
            book.drop(rng.choice([held[-1], rng.choice(held)]))
        book.commit(None)
        book.recount()
        counted, fresh = Log(OWN, disk, Means()), Audits(OWN, disk, 120)
        assert book.uncollected(peer) == [each for each in book.log(peer) if not each.collected]
        tally, whole = book.tallies[peer], counted.tallies[peer]
        assert (tally.oldest_s, tally.newest_s) == (whole.oldest_s, whole.newest_s)
        assert tally.guessed_bytes or tally == whole
        audits.follow(book.revised_s, absent)
        fresh._last_link = audits._last_link
        assert audits.of_own(now_s) == fresh.of_own(now_s)
        assert audits.of_absent(now_s, absent) == fresh.of_absent(now_s, absent)
