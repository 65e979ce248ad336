"""A stake restarts beside a gap that opened by 1.5 m and slipped by 2.5 m. Only its neighbours' places tell it so."""

import cmath

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map import frames, word
from icestake.stake.hazard_map.booking import PARTS, Booking
from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.hazard_map.vicinity import VOUCHES, standing
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Ellipse, Estimate, Frame, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Meeting
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import Message, survey_seed
from icestake.storage.memory import MemoryDisk

ROUND_S, OWN, JUMP_M = 60.0, 99, 1.5 + 2.5j
MODEL = model_of(DataSheet(), (-1e3, -1e3, 1e3, 1e3), ROUND_S)
PLACES = {peer: cmath.rect(50, cmath.pi * (peer - 2) / 3) for peer in range(1, 7)}
ACROSS = 1, 2, 3


def readings():
    for peer, place in PLACES.items():
        yield from (Reading(OWN, peer, t_s, abs(place)) for t_s in (0, 600, 1200))
        yield from (Reading(OWN, peer, t_s, abs(place + JUMP_M * (peer in ACROSS))) for t_s in (3000, 3060))


def test_a_restarted_stake_raises_its_alarms_before_it_sends_any_clear_ground():
    neighbours, alarms, budget = Neighbours(OWN, 0, MODEL), Alarms(), Budget(MODEL.sheet.radio, ROUND_S, 0.0)
    seed, grid = survey_seed(MODEL), Grid(MODEL)
    mapper = Mapper(neighbours, alarms, budget, MemoryDisk("s0"), MODEL, seed)
    neighbours.round = 1  # so that it does not look for these readings on its disk
    mapper.take(list(readings()), 2 * ROUND_S)
    for peer in PLACES:
        neighbours.admit(Message(peer, 0, 2 * ROUND_S, 0, b""), 2 * ROUND_S)
    places = (standing(tag, VOUCHES, grid.place(at.real, at.imag)) for tag, at in PLACES.items())
    words, own = [frames.seal(seed, frames.PLAIN, each) for each in places], grid.place(0.0, 0.0)
    booking = Booking(1, 70 * PARTS, (complex(round(own.real), round(own.imag)),), 8)
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 2.0, 2.0, 0.0),))
    raised = []
    for number in range(2, 90):
        neighbours.round += 1
        budget.refill(now_s := number * ROUND_S)
        budget.agenda.mesh_s = now_s = min(now_s, budget.agenda.meetings.get("booking", Meeting()).at_s)
        mapper.note_watch(now_s, has_result=True, is_in_doubt=False)
        mapper.sweeper.flood.round = number
        mapper.sweeper.hear_bookings(booking.pack() * (number == 70), now_s)
        mapper.sift([Frame(now_s, each) for each in words] * (number >= 77))
        said = [word.unpack(each[frames.BODY]) for each in mapper.speak(now_s, estimate) if is_word(each)]
        if any(each.sets[word.CLEAR] or each.sets[word.OPENING] for each in said):
            raised.append(set(alarms.standing))
    assert raised[0] == {(2, "opening"), (3, "opening")}


def is_word(frame):
    return frames.kind_of(frame) == frames.SWEPT
