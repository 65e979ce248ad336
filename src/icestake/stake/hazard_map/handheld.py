"""A team's radio. It knows its own place and the time, books the ground that the team needs, and reads its sweeps."""

import math
from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

from icestake.errors import UserError
from icestake.stake.flood import relay
from icestake.stake.hazard_map import booking, frames, word
from icestake.stake.hazard_map.area import AHEAD_CELLS
from icestake.stake.hazard_map.booking import PARTS, TOPIC, WARMING_ROUNDS, Booking, sweep_of
from icestake.stake.hazard_map.grid import RANGE_CELLS, Chart, Grid
from icestake.stake.hazard_map.itinerary import STEP_CELLS, Itinerary
from icestake.stake.hazard_map.notebook import Notebook
from icestake.stake.model import Model, model_of
from icestake.stake.ports import Frame, StakeConfig, address
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.schedule.visitor import Visitor

RADIUS_M, MOST_RADIUS_M = 500.0, 2000.0
FLOOD_CELLS_A_ROUND = 15.0  # a booking's speed, as measured on batteries whose frames collide
RENEWAL_ROUNDS = 23  # of a disc, so that one may be lost
REBOOKING_ROUNDS = 3  # between two bookings, at least. A team that is so far off its times books again
WORDLESS_SWEEPS = 6  # so does one whose booking was heard, and has brought no word for so many, and then twice as many
SILENT_ROUNDS = 12  # over a heartbeat
LEG_ROUNDS = 60  # that a leg may take
EARLY_ROUNDS = 10  # a route is booked at most so much sooner than it need be. Until then the team has a disc
STAYED_CELLS = 2.0  # from a disc's centre, the handheld still hears the words of all sides
COPIES, TRIES = 2, 4  # of a booking in a round; rounds in which it is sent while the last one's words still come


class Waiting(Enum):
    NO_STAKES = "It hears no stake."
    NO_ANSWER = "No stake has passed its booking on yet."
    BOOKING = "Its booking is on its way."
    NOTHING = "It waits for nothing."


class Outlook(NamedTuple):
    leave_s: float | None  # from when the stakes will be ready all along the booked way. None if that is not known
    waiting: Waiting


def listening_s(config: StakeConfig, radius_m: float = RADIUS_M) -> float:
    """From the booking of a disc until the words of its rim have come."""
    model = model_of(config.sheet, config.box, config.round_s)
    return _first_words_s(model, _radius_cells(model, radius_m)) + sweep_of(model).period_s


def _radius_cells(model: Model, radius_m: float) -> int:
    return min(math.ceil(radius_m * model.sheet.terrain.map_scale / Grid(model).cell_m), booking.MOST_RADIUS_CELLS)


class Handheld:
    """Its `config` is what every radio of the survey is told. Call `wake` several times in a round."""

    def __init__(self, config: StakeConfig, x: float, y: float, now_s: float) -> None:
        self._model = model = model_of(config.sheet, config.box, config.round_s)
        self._grid, self._round_s, self._period_s = Grid(model), config.round_s, sweep_of(model).period_s
        self._place, self._survey = self._grid.place(x, y), wire.survey_seed(model, config.survey)
        self._budget = Budget(config.sheet.radio, config.round_s, now_s - config.round_s)  # its radio has been off
        self._visitor, self._notebook = Visitor(config), Notebook(model)
        self._key, self._serial = address(config.id) % 2**21, 0
        self._radius = _radius_cells(model, RADIUS_M)
        self._route: Itinerary | None = None
        self._speed, self._leave_s = 0.0, -math.inf  # on that, in cells a round
        self._leg_end = 0.0  # how far along it the booking reaches
        self._booking: Booking | None = None
        self._is_replaced = False  # by the team, so it books at once
        self._now_s, self._ready_s = now_s, math.inf
        self._heard_s = self._word_s = self._sent_s = -math.inf  # any stake; a word of its booking; that booking
        self._tries, self._is_answered = 0, False
        self._vain = 0  # bookings running that have brought no word

    def book_disc(self, radius_m: float = RADIUS_M) -> None:
        """Round wherever the handheld is, in place of what was booked."""
        if not 0 < radius_m <= MOST_RADIUS_M:
            raise UserError(f"a handheld's radius must be above 0 and at most {MOST_RADIUS_M:,.0f} m, not {radius_m:g}")
        self._radius, self._route, self._is_replaced = _radius_cells(self._model, radius_m), None, True

    def book_route(self, points: Sequence[Sequence[float]], speed_m_per_s: float, leave_s: float | None = None) -> None:
        """From the handheld's place through those, in place of what was booked. It leaves as soon as it can, or then.

        Off the route, and after its end, the handheld books a disc.
        """
        places = [self._place, *(self._grid.place(x, y) for x, y in points)]
        if not all(map(self._is_on_grid, places[1:])) or len(places) < 2:
            raise UserError("a route needs at least one point, and all its points must lie in the survey")
        if not 0 < speed_m_per_s < math.inf or (leave_s is not None and not math.isfinite(leave_s)):
            raise UserError("a route needs a speed above 0, and a finite time to leave")
        self._route, self._is_replaced = Itinerary(places), True
        self._speed = speed_m_per_s * self._round_s / self._grid.cell_m
        self._leave_s = self._now_s + self._lead_s(self._route) if leave_s is None else leave_s

    def move_to(self, x: float, y: float) -> None:
        """Call it before a wake."""
        self._place = self._grid.place(x, y)
        if self._route:
            self._route.follow(self._place)

    def wake(self, now_s: float, heard: Sequence[Frame]) -> list[bytes]:
        """Returns the frames to send at `send_s`."""
        self._now_s = now_s
        self._visitor.hear(heard)
        for arrived_s, frame in heard:
            self._hear(min(arrived_s, now_s), frame)
        if self._is_on_grid(self._place):
            self._review()
        self._budget.refill(now_s)
        is_served = self._is_answered or (self._tries >= TRIES and now_s < self._word_s + 2 * self._period_s)
        if not self._booking or is_served or now_s < self._sent_s + self._round_s / 2:
            return []
        sent = []
        for _ in range(COPIES):
            self._serial += 1
            frame = relay.pack(self._survey, TOPIC.section, self._booking.pack(), self._serial)
            if (cost := len(frame) + self._model.sheet.radio.frame_overhead_bytes) <= self._budget.available:
                self._budget.spend(cost)
                sent.append(frame)
        if sent:
            self._sent_s, self._tries = self.send_s(now_s) + self._round_s / 4, self._tries + 1
        return sent

    def send_s(self, now_s: float) -> float:
        """The first instant from then on at which sleeping stakes listen."""
        return self._visitor.send_s(now_s)

    def chart(self) -> Chart:
        """As of the last wake."""
        return self._notebook.chart(self._now_s, self._place)

    def outlook(self) -> Outlook:
        now_s, is_early = self._now_s, self._route is not None and not (self._booking and self._booking.speed)
        if now_s > self._heard_s + SILENT_ROUNDS * self._round_s:
            return Outlook(None, Waiting.NO_STAKES)
        if not self._is_answered and now_s > self._word_s + 2 * self._period_s:
            return Outlook(None, Waiting.NO_ANSWER)
        ready_s = max(self._ready_s, self._leave_s) if is_early else self._ready_s
        return Outlook(ready_s, Waiting.BOOKING if now_s < ready_s else Waiting.NOTHING)

    def _is_on_grid(self, place: complex) -> bool:
        width = 2 * self._model.room_m / self._grid.cell_m
        return 0 <= place.real <= width and 0 <= place.imag <= width

    def _hear(self, arrived_s: float, frame: bytes) -> None:
        radio, own = self._model.sheet.radio, self._booking
        if names := [each for each in self._notebook.names if frames.is_sound(frame, self._survey, each)]:
            if heard := word.unpack(frame[frames.BODY]):
                air_s = 8 * (len(frame) + radio.frame_overhead_bytes) / radio.bandwidth_bps
                self._notebook.hear(names[0], arrived_s - air_s - radio.delay_s - radio.jitter_s / 2, heard)
            self._heard_s, self._word_s = arrived_s, arrived_s if own and own.area.name in names else self._word_s
        elif (urgent := relay.unpack(self._survey, frame)) and urgent.section == TOPIC.section:
            for each in booking.bookings_in(urgent.body):  # other teams' words serve it too
                self._notebook.open(each.area)
                self._is_answered |= each == own
            self._heard_s = arrived_s if urgent.round else self._heard_s
            if own:
                self._notebook.open(own.area)
        elif frames.is_sound(frame, self._survey) or wire.is_sound(frame, self._survey):
            self._heard_s = arrived_s

    def _review(self) -> None:
        """Books anew, if that is due."""
        route, last, now = self._route, self._booking, self._now_s / self._round_s
        age = now - last.version / PARTS if last and not self._is_replaced else math.inf
        if 0 <= age < REBOOKING_ROUNDS:
            return
        if route and len(route.ahead) * STEP_CELLS <= 1:
            route = self._route = None
        wordless_s = WORDLESS_SWEEPS * 2 ** min(self._vain, 2) * self._period_s
        is_wordless = min(age * self._round_s, self._now_s - self._word_s) > wordless_s
        self._vain = (self._vain + is_wordless) * (self._word_s < self._now_s - wordless_s) * (age < math.inf)
        is_due = is_wordless or not 0 <= age < math.inf
        is_soon = route and self._now_s >= self._leave_s - self._lead_s(route) - EARLY_ROUNDS * self._round_s
        if route and not route.is_left and (is_soon or route.done > RANGE_CELLS):
            self._review_route(route, last if last and last.speed and not self._is_replaced else None, is_due)
        elif not last or last.speed or abs(last.points[0] - self._place) > STAYED_CELLS or self._is_replaced:
            self._book((complex(round(self._place.real), round(self._place.imag)),), self._radius)
            self._ready_s = self._now_s + _first_words_s(self._model, self._radius)
        elif is_due or age >= RENEWAL_ROUNDS:
            self._book(last.points, last.radius)

    def _review_route(self, route: Itinerary, last: Booking | None, is_due: bool) -> None:
        now_s, round_s = self._now_s, self._round_s
        wait = max(round((self._leave_s - now_s) / round_s * PARTS), 0) * (route.done <= RANGE_CELLS)
        speed = max(round(self._speed * PARTS), 1)
        if not last or self._leg_end < route.done + AHEAD_CELLS:
            points, end = route.leg(self._speed * LEG_ROUNDS)
            if not last or end > self._leg_end + RANGE_CELLS:
                self._key ^= last is not None  # the last leg's words are still needed
                self._book(points, booking.CORRIDOR_CELLS, 0, wait, speed)
                self._leg_end, self._ready_s = end, now_s + self._lead_s(route)
                return
        mark = last.area.locate_one(self._place)[0]
        late = now_s / round_s - last.due_round(mark)
        if is_due or late > REBOOKING_ROUNDS or (late < -REBOOKING_ROUNDS / 2 and mark > last.mark + RANGE_CELLS):
            self._book(last.points, last.radius, int(mark), wait, speed)

    def _book(self, points: tuple[complex, ...], radius: int, *schedule: int) -> None:
        last, made = self._booking, max(math.floor(self._now_s / self._round_s * PARTS), 0)
        made += last is not None and last.version == made
        self._booking = Booking(self._key, made, points, radius, *schedule)
        self._is_replaced, self._is_answered, self._tries = False, False, 0
        self._notebook.open(self._booking.area)

    def _lead_s(self, route: Itinerary) -> float:
        """By which a leg must be booked, since a team may be faster than its booking."""
        length = min(len(route.ahead) * STEP_CELLS, self._speed * LEG_ROUNDS, booking.MOST_LENGTH_CELLS)
        rounds = max(length - AHEAD_CELLS, 0.0) * max(1 / FLOOD_CELLS_A_ROUND - 1 / self._speed, 0.0)
        return rounds * self._round_s + _first_words_s(self._model, min(length, AHEAD_CELLS * 2 / 3))


def _first_words_s(model: Model, cells: float) -> float:
    """From a booking until the words from so far off have come."""
    sweep, rounds = sweep_of(model), 1 + cells / FLOOD_CELLS_A_ROUND
    return rounds * model.round_s + sweep.lead_s(cells) + WARMING_ROUNDS * sweep.period_s
