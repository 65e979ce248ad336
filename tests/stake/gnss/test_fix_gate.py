"""Which fixes a track takes."""

import math
import random
from dataclasses import replace

import pytest

from icestake.stake.gnss.fix_gate import FixGate
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Fix, TerrainSheet
from tests.stake.net import BOX, MODEL, ROUND_S, SHEET

INTERVAL_S = SHEET.gps.interval_s


class Feed:
    def __init__(self, model=MODEL, sigma_m=SHEET.gps.sigma_m) -> None:
        self.screen, self.t_s, self._rng, self._sigma_m = FixGate(model), 0.0, random.Random(1), sigma_m

    def give(self, place: complex, count: int = 1, late_s: float = 0.0) -> FixGate:
        for _ in range(count):
            self.t_s += INTERVAL_S
            x, y = (self._rng.gauss(part, self._sigma_m) for part in (place.real, place.imag))
            self.screen.take(Fix(self.t_s + late_s, x, y), self.t_s - ROUND_S, self.t_s)
        return self.screen

    @property
    def place(self) -> complex:
        return self.screen.current.track(self.t_s).position


@pytest.mark.parametrize(
    ("place", "late_s"),
    [(8j, 0), (200j, 0), (-4e5 - 5e6j, 0), (complex(math.nan), 0), (0j, 6e8), (0j, -DAY_S), (0j, math.nan)],
)
def test_an_impossible_fix_is_reported_and_changes_nothing(place, late_s):
    feed = Feed()
    before = feed.give(0j, 10).current.track(DAY_S)
    screen = feed.give(place, late_s=late_s)
    assert screen.faulty and screen.current.track(DAY_S) == before
    assert not feed.give(0j).faulty and screen.current.fixes == 11 and screen.former is None


def test_a_fix_that_is_misdated_by_too_little_to_matter_is_reported_and_used():
    screen = Feed().give(0j, 5, late_s=1800.0)
    assert screen.faulty and screen.current.fixes == 5 and screen.current.fixed_s == 5 * INTERVAL_S


def test_a_frozen_receiver_gives_no_news():
    screen = FixGate(MODEL)
    for t_s in range(0, 6000, 600):
        screen.take(Fix(t_s, 1.0, 2.0), t_s - ROUND_S, t_s)
    assert screen.faulty and screen.current.fixed_s == 0


def test_a_lasting_jump_starts_a_track_and_a_jump_back_regains_the_old_one():
    feed = Feed()
    old = feed.give(0j, 20).current
    assert feed.give(30j, 2).former is old and abs(feed.place - 30j) < 1.5
    assert feed.give(90j, 5).former is old and abs(feed.place - 90j) < 1.5
    assert feed.give(0j).current is old and feed.screen.former is None


def test_a_bad_first_fix_is_outvoted():
    feed = Feed()
    feed.give(20j)
    assert feed.give(0j).former is not None
    assert feed.give(0j, 2).former is None and abs(feed.place) < 1.0


@pytest.mark.parametrize("m_per_day", [3.0, 25.0, 200.0])
def test_surges_and_halts_at_the_speed_bound_are_no_fault(m_per_day):
    feed, place = Feed(model_of(replace(SHEET, terrain=TerrainSheet(1.0, m_per_day)), BOX, ROUND_S)), 0j
    track = feed.give(place, 2).current
    for number in range(1500):
        place += (number // 100 % 2) * m_per_day * INTERVAL_S / DAY_S
        assert not feed.give(place).faulty and feed.screen.current is track
    assert track.fixes > 1490


@pytest.mark.parametrize("worse", [2.0, 4.0])
def test_a_receiver_that_is_noisier_than_its_data_sheet_keeps_one_honest_track(worse):
    feed = Feed(sigma_m=worse * SHEET.gps.sigma_m)
    track = feed.give(0j, 30).current
    errors = []
    for _ in range(300):
        assert not feed.give(0j).faulty and feed.screen.current is track
        errors.append(abs(feed.place) / track.track(feed.t_s).noise_m)
    assert sum(error < 2.45 for error in errors) > 0.85 * len(errors)


def repeat(screen: FixGate, first_s: float, count: int, x: float = 1.0) -> FixGate:
    for t_s in (first_s + INTERVAL_S * number for number in range(count)):
        screen.take(Fix(t_s, x, 2.0), t_s - ROUND_S, t_s)
    return screen


@pytest.mark.parametrize("earlier", [0, 5], ids=["a restart", "a pause"])
def test_a_place_that_first_comes_after_a_gap_and_then_repeats_leaves_no_track(earlier):
    screen = Feed().give(0j, earlier)
    assert repeat(screen, 3 * DAY_S, 1).current is not None
    assert repeat(screen, 3 * DAY_S + INTERVAL_S, 1).current is None and screen.faulty
    assert repeat(screen, 4 * DAY_S, 1, x=9.0).current.fixes == 1 and not screen.faulty


def test_a_receiver_that_freezes_between_two_fixes_keeps_its_track():
    feed = Feed()
    track = feed.give(0j, 500).current
    assert repeat(feed.screen, feed.t_s + INTERVAL_S, 9, x=0.0).current is track and feed.screen.faulty


def test_an_rtk_receiver_at_five_decimals_is_not_called_frozen_until_it_is():
    screen, rng = (
        FixGate(model_of(replace(SHEET, gps=replace(SHEET.gps, sigma_m=0.01)), BOX, ROUND_S)),
        random.Random(1),
    )
    for t_s in range(0, 5000 * int(INTERVAL_S), int(INTERVAL_S)):
        x, y = (unit_m * round(rng.gauss(0.0, 0.01) / unit_m) for unit_m in (0.0185, 0.013))
        screen.take(Fix(t_s, x, y), t_s - ROUND_S, t_s)
        assert not screen.faulty
    fixes = screen.current.fixes
    for later_s in range(t_s, t_s + 20 * int(INTERVAL_S), int(INTERVAL_S)):
        screen.take(Fix(later_s, x, y), later_s - ROUND_S, later_s)
    assert screen.faulty and screen.current.fixes == fixes > 3000
