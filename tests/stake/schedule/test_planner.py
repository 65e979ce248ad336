"""The planner makes a sleep, and the effort of a wake, from the demands that stand and from nothing else."""

import pytest

from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Frame, Pattern, StakeConfig
from icestake.stake.radio.demands import Action, Agenda, Demand, Priority
from icestake.stake.schedule.planner import Effort, Planner
from tests.stake.net import BOX

NOW_S, TIMER_S = 7200.0, 900.0
ODD = Pattern(0, b"\1", b"\1")


@pytest.fixture
def planner():
    config = StakeConfig("a", 0.0, BOX, 60.0, DataSheet())
    planner = Planner(config, model_of(config.sheet, BOX, 60.0), Agenda(), NOW_S)
    planner.begin(NOW_S, TIMER_S, 1)
    planner.effort = Effort.NONE
    planner.agenda.post("beat", Demand(Action.WAKE, Priority.SURVEY, deadline_s=NOW_S + 590))
    return planner


def sleep(planner, held=()):
    return planner.sleep(TIMER_S, False, None, held)


def test_it_wakes_in_the_first_round_after_the_first_deadline_that_stands(planner):
    planner.agenda.post_due("ranges", Action.RANGE, NOW_S + 130)
    assert sleep(planner).wake_s == TIMER_S + 180
    planner.agenda.post_due("ranges", Action.RANGE, NOW_S + 250)
    assert sleep(planner).wake_s == TIMER_S + 300
    planner.agenda.post("ranges", None)
    assert sleep(planner).wake_s == TIMER_S + 600


def test_a_frame_that_a_demand_waits_for_ends_the_sleep_even_if_it_came_before_an_appointment(planner):
    planner.agenda.post("uplink", Demand(Action.SEND, Priority.ALARM, wake_on=(ODD,)))
    assert sleep(planner, [Frame(NOW_S, b"\2")]).wake_on == (ODD,)
    assert sleep(planner, [Frame(NOW_S, b"\3")]) is None


@pytest.mark.parametrize(
    ("action", "priority", "effort"),
    [
        (Action.RANGE, Priority.SURVEY, Effort.ERRAND),
        (Action.THINK, Priority.SURVEY, Effort.THOUGHT),
        (Action.WAKE, Priority.SURVEY, Effort.NONE),
        (Action.SEND, Priority.ALARM, Effort.NONE),
    ],
)
def test_only_the_surveys_own_work_rouses_it_and_only_from_its_earliest_time(planner, action, priority, effort):
    planner.agenda.post("work", Demand(action, priority, earliest_s=NOW_S + 60))
    planner.attend(NOW_S)
    assert planner.effort is Effort.NONE
    planner.attend(NOW_S + 60)
    assert planner.effort is effort


def test_a_new_life_inherits_no_demand(planner):
    planner.agenda.post_bytes(Priority.PLACE, 100)
    planner.begin_life()
    assert not planner.agenda.demands and not any(planner.agenda.sizes) and planner.effort is Effort.THOUGHT
