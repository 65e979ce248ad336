"""Whatever handhelds and gateways ask for, the survey keeps its share of the bytes and of the air."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.ports import RadioSheet
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.shares import PAYERS, SHARES, Service

START_S, ROUNDS = 7200.0, 240


def spend_all(budget: Budget, rng: random.Random) -> dict[Service, int]:
    """The map and the uplink take all that they can for their words, in either order."""
    spent = {}
    for priority in rng.sample([Priority.WORD, Priority.ALARM], 2):
        budget.spend(count := budget.limit(priority), priority)
        spent[PAYERS[priority]] = count
    return spent


def contest(radio: RadioSheet, heard: int, message_bytes: int, is_busy: bool, seed: int) -> dict[Service, float]:
    """The bytes a round of each service. The survey speaks at wakes, and the others between them as well."""
    budget, rng, totals = Budget(radio, 60.0, START_S), random.Random(seed), dict.fromkeys(Service, 0.0)
    for priority, share in (Priority.WORD, 0.4), (Priority.ALARM, 0.25), (Priority.SETTLING, 0.3 * is_busy):
        budget.agenda.post_bytes(priority, int(share * budget.depth))
    for step in range(1, 8 * ROUNDS + 1):
        if is_wake := step % 8 == 0:
            budget.hear(range(1, heard + 1))
        budget.refill(START_S + 7.5 * step)
        if is_wake and message_bytes:
            budget.spend(count := budget.available // message_bytes * message_bytes)
            budget.agenda.post_bytes(Priority.SURVEY, message_bytes)
            totals[Service.SURVEY] += count / ROUNDS
        for service, count in spend_all(budget, rng).items():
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


@pytest.mark.parametrize("is_passing", [True, False])
def test_only_a_team_that_drives_by_comes_before_the_offices_reports(is_passing):
    budget = Budget(RadioSheet(), 60.0, START_S)
    for priority in Priority.WORD, Priority.REPORT:
        budget.agenda.post_bytes(priority, 100)
    budget.agenda.is_passing = is_passing
    for number in range(1, 30):
        budget.refill(START_S + 60 * number)
        budget.spend(budget.available)
    budget.spend(100, Priority.RECANT)
    assert (budget.limit(Priority.WORD) > 90, budget.limit(Priority.REPORT) > 90) == (is_passing, not is_passing)


def test_the_others_have_all_that_an_idle_survey_leaves():
    assert sum(contest(RadioSheet(), 8, 0, False, 1).values()) > 0.98 * 140


@pytest.mark.parametrize("heard", [15, 25, 100])
def test_where_frames_collide_the_others_leave_most_of_the_air_clear(heard):
    totals, air_bytes = contest(RadioSheet(collisions=True), heard, 0, False, 1), 60 * 2000 / 8
    weights = min(heard + 1, 16) + 0.25 * max(heard - 15, 0)  # a crowd's listeners send a quarter of what this one does
    for service in Service.MAP, Service.UPLINK:
        assert 0 < weights * totals[service] / air_bytes < 1.1 * SHARES[service].load


SPENDERS = st.sampled_from(list(PAYERS))
DEMANDS = st.dictionaries(st.sampled_from(list(Priority)), st.integers(0, 300))


@given(st.lists(st.tuples(st.floats(0, 200), DEMANDS, SPENDERS, st.floats(0, 1)), max_size=30), st.booleans())
def test_what_a_part_was_told_that_it_may_spend_can_be_spent_in_pieces(wakes, collisions):
    budget, now_s = Budget(RadioSheet(collisions=collisions), 60.0, START_S), START_S
    for passed_s, demands, priority, share in wakes:
        for each in demands.items():
            budget.agenda.post_bytes(*each)
        budget.refill(now_s := now_s + passed_s)
        most = budget.limit(priority)
        assert most <= budget.limit(Priority.RECANT) <= budget.depth
        budget.spend(first := int(share * most), priority)
        assert budget.limit(priority) >= most - first


def test_services_without_demands_hold_nothing_back_from_the_survey():
    budget = Budget(RadioSheet(), 60.0, START_S)
    assert budget.refill(START_S + 3600) == int(budget.depth)


@pytest.mark.parametrize("per_hour", [2400, 3800, 9000])
def test_the_longest_message_is_paid_for_in_the_end_whatever_the_others_demand(per_hour):
    assert contest(RadioSheet(budget_bytes_per_hour=per_hour), 8, 255, True, 1)[Service.SURVEY] > 0.5 * per_hour / 60
