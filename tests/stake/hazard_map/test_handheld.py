"""A handheld alone, with words that the test makes up."""

import math

import numpy as np
import pytest
import shapely

from icestake.errors import UserError
from icestake.record.clear_ground import news_rounds
from icestake.record.handhelds import shape_of
from icestake.stake.flood import relay
from icestake.stake.hazard_map import frames, word
from icestake.stake.hazard_map.booking import PARTS, bookings_in, sweep_of
from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.handheld import Handheld, Waiting
from icestake.stake.hazard_map.word import CLEAR, DOUBT, DUE_PARTS, LOST, MENDED, OPENING, ROUGH, SETS, Word
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Frame, StakeConfig
from icestake.stake.radio.wire import survey_seed

ROUND_S, START_S = 60.0, 6000.0
CONFIG = StakeConfig("team", 0.0, (-1e4, -1e4, 1e4, 1e4), ROUND_S, DataSheet())
MODEL = model_of(CONFIG.sheet, CONFIG.box, ROUND_S)
SEED, GRID = survey_seed(MODEL), Grid(MODEL)
EVERYWHERE = (0.0, 0.0, 1e4)


class Team:
    """Stakes pass its bookings on at once, if they `answer`."""

    def __init__(self, route=None, answer=True):
        self.handheld, self.bookings, self.now_s, self.sent_bytes = Handheld(CONFIG, 0.0, 0.0, START_S), [], START_S, 0
        self._answer = answer
        if route:
            self.handheld.book_route(*route)
        self.wait(0.0)

    def wait(self, seconds, heard=(), place=None):
        """`place` gives its x and y at each time."""
        for now_s in np.linspace(self.now_s, self.now_s + seconds, min(math.ceil(seconds / 10), 400) + 1).tolist():
            if place:
                self.handheld.move_to(*place(now_s))
            for frame in self.handheld.wake(now_s, heard):
                self.sent_bytes += len(frame) + 12
                body = relay.unpack(SEED, frame).body
                self.bookings += [each for each in bookings_in(body) if each not in self.bookings]
                self.handheld.wake(now_s, [Frame(now_s, relay.pack(SEED, frame[1], body, 0, 1))] * self._answer)
            self.now_s, heard = now_s, ()

    def hear(self, discs, age_s=0.0, seed=SEED, **keys):
        """A word whose sweep ends as it arrives. `discs` gives x, y and a radius for each set."""
        area, sets = self.bookings[-1].area, [0 for _ in SETS]
        for kind, (x, y, radius_m) in discs.items():
            sets[kind] = word.bits_of(np.abs(area.cells - GRID.place(x, y)) <= radius_m / GRID.cell_m)
        body = Word(b"ab", 2 * DUE_PARTS // 60, sets, **keys).pack()
        self.wait(0.0, [Frame(self.now_s - age_s, frames.seal(seed, frames.SWEPT, body, area=area.name))])

    def shown(self, name="until_s"):
        chart = self.handheld.chart()
        return shape_of(chart, getattr(chart, name) > (self.now_s if "until" in name else 0))

    def shows(self, x, name="until_s"):
        return self.shown(name).contains(shapely.Point(x, 5.0))


def test_no_cell_is_shown_for_longer_than_check_allows_news_to_take():
    (team := Team()).hear({CLEAR: EVERYWHERE})
    chart, sweep = team.handheld.chart(), sweep_of(MODEL)
    xy = np.column_stack([np.arange(5.0, 480.0, 89.0 / 8), np.full(43, 5.0)])
    for (x, y), rounds in zip(xy, news_rounds(xy, (0.0, 0.0), 90.0), strict=True):
        cell = (complex(x, y) - chart.corner) / chart.cell_m
        spoke_s = START_S - sweep.lead_s(abs(complex(x, y)) / chart.cell_m)
        assert START_S + ROUND_S < chart.until_s[int(cell.imag), int(cell.real)] < spoke_s + rounds * ROUND_S
    team.wait(4 * ROUND_S)
    assert team.shown().is_empty


def test_a_word_lives_less_long_as_the_team_nears_its_cell():
    (team := Team()).hear({CLEAR: EVERYWHERE})
    team.wait(100.0)
    assert team.shows(480)
    team.handheld.move_to(480.0, 0.0)
    assert not team.shows(480)


@pytest.mark.parametrize("keys", [{"age_s": 300.0}, {"seed": SEED + 1}], ids=["held in a pause", "foreign"])
def test_an_old_or_foreign_word_shows_nothing(keys):
    (team := Team()).hear({CLEAR: EVERYWHERE}, **keys)
    assert team.shown().is_empty


@pytest.mark.parametrize(("kind", "sweeps"), [(DOUBT, 3), (LOST, 7)])
def test_a_mark_overrules_other_stakes_words_until_it_has_not_been_said_for_some_sweeps(kind, sweeps):
    (team := Team()).hear({kind: (200, 0, 40)})
    shown = []
    for _ in range(sweeps + 1):
        team.hear({CLEAR: EVERYWHERE})
        assert team.shows(100) and team.shows(200, "lost") == (kind == LOST and not team.shows(200))
        shown.append(team.shows(200))
        team.wait(ROUND_S)
    assert shown == [False] * sweeps + [True]


def test_a_crevasse_is_kept_whatever_is_called_clear_and_widens_until_it_is_said_to_be_mended():
    (team := Team()).hear({OPENING: (200, 0, 40)})
    bar = team.shown("opening")
    team.wait(15 * DAY_S)
    team.hear({CLEAR: EVERYWHERE})
    assert team.shown("opening").covers(bar.buffer(44)) and team.shows(50) and not team.shows(200)
    team.hear({CLEAR: EVERYWHERE, MENDED: (200, 0, 130)})
    assert team.shown("opening").is_empty and team.shows(200)


def test_one_links_mending_does_not_lift_a_bar_that_is_still_said():
    (team := Team()).hear({OPENING: (200, 0, 40)})
    team.wait(ROUND_S)
    team.hear({CLEAR: EVERYWHERE, MENDED: (200, 0, 130)})
    assert team.shows(200, "opening")


@pytest.mark.parametrize(("far_end", "is_bridged"), [((0, 200), True), ((130, 150), True), ((0, 400), False)])
def test_a_hole_between_two_bars_of_a_crack_is_barred(far_end, is_bridged):
    (team := Team()).hear({CLEAR: EVERYWHERE, OPENING: (0, 0, 35)})
    team.hear({OPENING: (*far_end, 35)})
    assert team.shown("opening").covers(shapely.LineString([(0, 0), far_end])) == is_bridged


def test_rough_cells_are_only_hedged_and_the_stakes_doubts_reach_the_chart():
    (team := Team()).hear({CLEAR: EVERYWHERE, ROUGH: (200, 0, 60)}, is_unproven=True, forgotten_s=600.0)
    team.hear({CLEAR: EVERYWHERE})
    assert team.shows(200, "hedged_until_s") and not team.shows(200)
    assert team.shows(50) and not team.shows(50, "hedged_until_s")
    assert team.handheld.chart()[-2:] == (True, 600.0)


def test_a_standing_handheld_books_again_before_its_booking_expires():
    team = Team()
    for _ in range(120):
        team.hear({CLEAR: EVERYWHERE})
        assert team.now_s + 10 * ROUND_S < team.bookings[-1].shift(GRID.place(0.0, 0.0), MODEL).last_s
        team.wait(ROUND_S)
    assert len(team.bookings) <= 6 and team.handheld.outlook().waiting is Waiting.NOTHING


def test_a_handheld_that_is_not_answered_says_so_and_keeps_to_its_budget():
    (team := Team(answer=False)).wait(3600.0)
    assert team.handheld.outlook() == (None, Waiting.NO_STAKES) and 3000 < team.sent_bytes < 9000
    team.wait(0.0, [Frame(team.now_s, frames.seal(SEED, frames.PLAIN, bytes(8)))])
    assert team.handheld.outlook() == (None, Waiting.NO_ANSWER)


def test_a_longer_route_must_be_booked_longer_ahead():
    short, long = (Team(([(length_m, 0.0)], 30 / 3.6)).handheld.outlook() for length_m in (700.0, 5000.0))
    assert short.waiting is Waiting.BOOKING and START_S + 240 < short.leave_s < long.leave_s < START_S + 900


def test_a_team_that_stops_books_again_from_where_it_stands_and_has_a_disc_once_it_has_arrived():
    team = Team(([(3000.0, 0.0)], 10.0, START_S))
    team.wait(400.0, place=lambda t_s: (min(10 * (t_s - START_S), 1000.0), 0.0))
    first, last = team.bookings[0], team.bookings[-1]
    assert last.points == first.points and last.mark == pytest.approx(1000 / GRID.cell_m, abs=2)
    assert last.version / PARTS * ROUND_S > START_S + 200
    team.wait(400.0, place=lambda _: (3000.0, 0.0))
    assert team.bookings[-1].area.is_disc and abs(team.bookings[-1].points[0] - GRID.place(3000.0, 0.0)) < 1


def test_a_route_that_is_longer_than_a_leg_is_booked_on_before_the_leg_ends():
    team = Team(([(9000.0, 0.0)], 1.5, START_S))
    team.wait(3600.0, place=lambda t_s: (1.5 * (t_s - START_S), 0.0))
    assert team.bookings[-1].points[-1].real > GRID.place(8900.0, 0.0).real > team.bookings[0].points[-1].real
    assert team.bookings[-1].key != team.bookings[0].key


@pytest.mark.parametrize(
    "book",
    [
        lambda handheld: handheld.book_disc(2001.0),
        lambda handheld: handheld.book_disc(math.nan),
        lambda handheld: handheld.book_route([], 5.0),
        lambda handheld: handheld.book_route([(1e7, 0.0)], 5.0),
        lambda handheld: handheld.book_route([(math.nan, 0.0)], 5.0),
        lambda handheld: handheld.book_route([(100.0, 0.0)], 0.0),
        lambda handheld: handheld.book_route([(100.0, 0.0)], 5.0, math.inf),
    ],
)
def test_a_bad_booking_is_refused_and_the_last_one_stands(book):
    team = Team()
    with pytest.raises(UserError):
        book(team.handheld)
    team.wait(ROUND_S)
    assert len(team.bookings) == 1
