"""Crowds whose frames collide, where stakes must keep quiet at times."""

import numpy as np
import pytest

from icestake.stake.hazard_map import drawing, roll
from icestake.stake.hazard_map.vicinity import VOUCHES, Vicinity, standing
from icestake.stake.model import model_of
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import Message
from icestake.world.instruments import stake_configs
from icestake.world.scenario import load_scenario
from tests.stake.net import Net, grid
from tests.world.support import write


def test_a_stake_that_keeps_quiet_answers_those_who_ask_after_it(monkeypatch):
    net = Net(grid(4)).run(40)
    monkeypatch.setattr(net.stakes["1,1"].life, "_unheard", lambda: True)
    for _ in range(20):
        assert not any(stake.alarms.standing for stake in net.run(5).stakes.values())


def test_a_crowd_draws_no_ground_while_a_stake_that_said_only_hello_may_stand_on_it(tmp_path):
    scenario = load_scenario(write(tmp_path, [{"x": 0, "y": 0, "gps": 1}], {}, radio={"collisions": True}))
    told, own = stake_configs(scenario, np.arange(1))[0], 100 + 100j
    model = model_of(told.sheet, told.box, told.round_s)
    vicinity = Vicinity(neighbours := Neighbours(1, 0, model), model)
    neighbours.count([Message(sender, 0, 0.0, 0, b"") for sender in range(2, 42)], False)

    def clear_cells(*tags):
        for tag in tags:
            vicinity.hear(600.0, standing(tag, VOUCHES, own + (1 + tag % 3) * np.exp(1j * tag)))
            vicinity.hear_roll(600.0, tag, roll.pack(tag, {}, []))
        return drawing.draw(vicinity.around(600.0, 0.0, own, 0.0), 100.0, 100.0, 0.3, 0.3, np.full((5, 5), 60.0)).sum()

    assert not clear_cells(*range(2, 41)) and clear_cells(41)


@pytest.mark.parametrize(("hearer", "is_drawn"), [(2, False), (41, True)])
def test_a_stake_that_missed_a_listeners_hellos_learns_of_it_from_its_nearest_neighbours(tmp_path, hearer, is_drawn):
    """The furthest hears much that lies beyond this stake's ground, so its word closes none."""
    scenario = load_scenario(write(tmp_path, [{"x": 0, "y": 0, "gps": 1}], {}, radio={"collisions": True}))
    told, own = stake_configs(scenario, np.arange(1))[0], 100 + 100j
    model = model_of(told.sheet, told.box, told.round_s)
    places = {1: own} | {tag: own + tag / 12 * np.exp(1j * tag) for tag in range(2, 42)}
    drawer, witness = Vicinity(Neighbours(1, 0, model), model), Vicinity(hearing := Neighbours(hearer, 0, model), model)
    hearing.count([Message(sender, 0, 0.0, 0, b"") for sender in {*places, 99} - {hearer}], False)
    for tag, place in places.items():
        witness.hear(600.0, body := standing(tag, VOUCHES, place))
        drawer.hear(600.0, body)
        drawer.hear_roll(600.0, tag, roll.pack(tag, {}, []))
    drawer.hear_roll(600.0, hearer, roll.pack(hearer, *witness.roll_call(places[hearer])))
    cells = drawing.draw(drawer.around(600.0, 0.0, own, 0.0), 100.0, 100.0, 0.3, 0.3, np.full((5, 5), 60.0))
    assert cells.any() == is_drawn
