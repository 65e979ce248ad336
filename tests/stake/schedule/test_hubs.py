"""What a crowd's hubs and listeners do about their shared air."""

from dataclasses import replace

import pytest

from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, PowerSheet, RadioSheet
from icestake.stake.schedule.windows import Windows
from tests.stake.net import BOX, ROUND_S


def appointment_s(links: list[int], collides: bool = True) -> float:
    sheet = replace(DataSheet(), radio=RadioSheet(collisions=collides))
    windows = Windows(model_of(sheet, BOX, ROUND_S), PowerSheet(), 1, 0.5)
    for count in links:
        windows.make_room(count)
    return windows.answering(0.0, is_alone=False, has_pulsed=False)[0].length_s


def test_an_appointment_grows_with_the_links_where_frames_collide_and_never_shrinks():
    usual_s = appointment_s([])
    assert usual_s == appointment_s([12]) == appointment_s([45], collides=False)
    assert usual_s < appointment_s([20]) < appointment_s([45]) == appointment_s([45, 3])
    assert appointment_s([1000]) == pytest.approx(appointment_s([45]))
