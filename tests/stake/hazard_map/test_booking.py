"""Bookings, and the ground that they name."""

import cmath

import numpy as np
import pytest
import shapely
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.hazard_map import booking
from icestake.stake.hazard_map.area import AHEAD_CELLS, Area
from icestake.stake.hazard_map.bearings import Bearings
from icestake.stake.hazard_map.booking import PARTS, Booking, Shift, bookings_in, sweep_of
from icestake.stake.hazard_map.itinerary import Itinerary
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, RadioSheet
from icestake.storage.memory import MemoryDisk

BOX = (-1e4, -1e4, 1e4, 1e4)
MODEL = model_of(DataSheet(), BOX, 60.0)
DISC = Booking(5, 100 * PARTS, (300 + 300j,), 23)
ROUTE = Booking(6, 100 * PARTS, (300 + 300j, 420 + 300j, 420 + 200j), 4, 0, 12 * PARTS, 22 * PARTS)


def test_bookings_read_back_from_one_frame():
    assert list(bookings_in(DISC.pack() + ROUTE.pack())) == [DISC, ROUTE]


@given(st.binary(max_size=40))
def test_any_body_gives_only_bookings_that_a_stake_can_serve(body):
    for each in bookings_in(body):
        assert 0 < len(each.area.cells) < 60_000 and each.shift(each.points[0], MODEL).last_s < np.inf


@pytest.mark.parametrize("each", [DISC, ROUTE])
def test_an_area_has_each_cell_within_its_radius_once(each):
    line = shapely.LineString([(at.real, at.imag) for at in 2 * each.points[:1] + each.points[1:]])
    columns, rows = np.mgrid[250:450, 150:350] + 0.5
    is_in = shapely.distance(line, shapely.points(columns, rows)) <= each.radius
    assert sorted(each.area.cells.tolist(), key=str) == sorted((columns + 1j * rows)[is_in].tolist(), key=str)


def test_cells_that_follow_each_other_in_a_word_mostly_touch():
    assert np.mean(np.abs(np.diff(Area(DISC.points, 23).cells)) == 1) > 0.95


def test_every_booking_expires_and_stakes_outside_it_have_no_shift():
    assert DISC.shift(310 + 300j, MODEL).last_s <= 60 * (100 + 60)
    assert ROUTE._replace(speed=1).shift(420 + 200j, MODEL).last_s <= 60 * (100 + booking.TOPIC.life_rounds)
    assert DISC.shift(330 + 300j, MODEL) == ROUTE.shift(350 + 310j, MODEL) == Shift()


def test_a_stake_sweeps_only_from_some_minutes_before_a_team_is_due_until_it_has_passed():
    first_s, carrying_s, last_s = ROUTE.shift(410 + 301j, MODEL)
    due_s = 60 * (112 + 110 / 22)
    assert due_s - 540 < first_s < carrying_s < due_s - sweep_of(MODEL).lead_s(AHEAD_CELLS) < due_s + 120 < last_s
    assert last_s < due_s + 420


def test_a_scarce_radio_sweeps_less_often():
    scarce = model_of(DataSheet(RadioSheet(budget_bytes_per_hour=2000)), BOX, 60.0)
    assert sweep_of(MODEL).period_s == 60 < sweep_of(scarce).period_s


def test_a_leg_ends_where_the_route_comes_back_beside_itself():
    route = Itinerary([0j, 100 + 0j, 2j])
    points, end = route.leg(900)
    assert 100 <= end <= 110 and max(at.real for at in points) == 100
    for place in (50 + 0j, 99 + 0j, 90 + 0.2j, 50 + 1j):
        route.follow(place)
    assert route.done == pytest.approx(150, abs=1) and not route.is_left


def test_a_winding_route_is_booked_in_legs_that_stay_beside_it():
    places = [complex(x, 0) + 6 * cmath.exp(1j * x / 4).imag * 1j for x in range(600)]
    points, end = Itinerary(places).leg(900)
    assert len(points) <= booking.MOST_POINTS and end > 100
    passed = np.array([each for each in places if each.real < points[-1].real])
    assert Area(points, 4).locate(passed)[1].max() < 1.5


def test_a_neighbours_stored_place_outlasts_a_change_of_range():
    Bearings(disk := MemoryDisk("s0"), 20.0, False).keep({7: (3j, 0.25)}, {7})
    assert Bearings(disk, 15.0, False).disc(7)[0] == 4j
