"""Whatever handhelds and gateways ask for, the survey keeps its share of the bytes and of the air."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.hazard_map.budget import MapBudget
from icestake.stake.ports import RadioSheet
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.shares import SHARES, Service

START_S, ROUNDS = 7200.0, 240


def spend_all(budget: Budget, map_budget: MapBudget, rng: random.Random) -> dict[Service, int]:
    """The map and the uplink take all that they can, in either order."""
    spent = {}
    for service in rng.sample([Service.MAP, Service.UPLINK], 2):
        if service is Service.MAP:
            map_budget.spend(count := map_budget.alarm_bytes)
        else:
            budget.spend(count := min(budget.available, budget.limit(service)), service)
        spent[service] = count
    return spent


def contest(radio: RadioSheet, heard: int, message_bytes: int, is_busy: bool, seed: int) -> dict[Service, float]:
    """The bytes a round of each service. The survey speaks at wakes, and the others between them as well."""
    budget, rng, totals = Budget(radio, 60.0, START_S), random.Random(seed), dict.fromkeys(Service, 0.0)
    map_budget, budget.is_busy = MapBudget(budget, 26), is_busy
    map_budget.reserve(True)
    map_budget.widen()
    map_budget.want(True, 23)
    budget.shares.enrol(Service.UPLINK)
    for step in range(1, 8 * ROUNDS + 1):
        if is_wake := step % 8 == 0:
            budget.hear(range(1, heard + 1))
        budget.refill(START_S + 7.5 * step)
        if is_wake and message_bytes:
            budget.spend(count := budget.available // message_bytes * message_bytes)
            budget.wanted_bytes = message_bytes
            totals[Service.SURVEY] += count / ROUNDS
        for service, count in spend_all(budget, map_budget, rng).items():
            totals[service] += count / ROUNDS
    return totals


@settings(max_examples=60, deadline=None)
@given(
    per_hour=st.integers(3000, 30_000),
    collisions=st.booleans(),
    message_bytes=st.integers(20, 200),
    is_busy=st.booleans(),
    seed=st.integers(0, 2**32),
)
def test_the_survey_has_its_share_of_the_bytes(per_hour, collisions, message_bytes, is_busy, seed):
    radio = RadioSheet(budget_bytes_per_hour=per_hour, collisions=collisions)
    round_bytes = 60.0 * Budget(radio, 60.0, START_S).bytes_per_s
    assert contest(radio, 8, message_bytes, is_busy, seed)[Service.SURVEY] > 0.6 * round_bytes


def test_the_others_have_what_a_busy_survey_may_not_claim():
    totals = contest(RadioSheet(), 8, 40, True, 1)
    assert totals[Service.UPLINK] > 0.09 * 140 and totals[Service.MAP] > 0.1 * 140


def test_the_others_have_all_that_an_idle_survey_leaves():
    assert sum(contest(RadioSheet(), 8, 0, False, 1).values()) > 0.98 * 140


@pytest.mark.parametrize("heard", [15, 25, 100])
def test_where_frames_collide_the_others_leave_most_of_the_air_clear(heard):
    totals, air_bytes = contest(RadioSheet(collisions=True), heard, 0, False, 1), 60 * 2000 / 8
    weights = min(heard + 1, 16) + 0.25 * max(heard - 15, 0)  # a crowd's listeners send a quarter of what this one does
    for service in Service.MAP, Service.UPLINK:
        assert 0 < weights * totals[service] / air_bytes < 1.1 * SHARES[service].load
