import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from icestake.stake.hazard_map.frames import CHECK, RECANT, Sender
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, RadioSheet
from icestake.stake.radio.budget import Budget, Supply
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.shares import SHARES, Service
from icestake.stake.schedule.speaker import SETTLING_SHARE


def worst_hour(times_s, counts):
    totals = np.concatenate([[0], np.cumsum(counts)])
    ends = np.searchsorted(times_s, np.array(times_s) + 3600, side="right")
    return int((totals[ends] - totals[:-1]).max())


def greedy(radio, round_s, rounds):
    budget, spent = Budget(radio, round_s, 0.0), []
    for index in range(1, rounds + 1):
        spent.append(budget.refill(index * round_s))
        budget.spend(spent[-1])
    return spent


@settings(max_examples=300)
@given(
    per_hour=st.integers(100, 90_000),
    round_s=st.sampled_from([10, 17, 60, 61, 300, 900, 1800, 3600, 21600]),
    clock_error_s=st.floats(-600, 600),
    hoarding=st.sampled_from([0, 0.5, 0.95]),
    crashing=st.sampled_from([0, 0.01, 0.3]),
    seed=st.integers(0, 2**32),
)
def test_no_sliding_hour_exceeds_the_budget(per_hour, round_s, clock_error_s, hoarding, crashing, seed):
    rng, radio = random.Random(seed), RadioSheet(budget_bytes_per_hour=per_hour)
    budget = Budget(radio, round_s, clock_error_s)
    times_s, counts = [], []
    for index in range(max(20, 3 * 3600 // round_s)):
        if rng.random() < crashing:
            budget = Budget(radio, round_s, index * round_s + clock_error_s)
        times_s.append((index + rng.choice([0, rng.random()])) * round_s)
        available = budget.refill(times_s[-1] + clock_error_s)
        counts.append(0 if rng.random() < hoarding else available)
        budget.spend(counts[-1])
    assert worst_hour(times_s, counts) <= per_hour


@pytest.mark.parametrize("hoard_until_s", range(0, 7201, 300))
def test_a_full_bucket_and_a_greedy_hour_stay_within_the_budget(hoard_until_s):
    budget, total = Budget(RadioSheet(), 60, 0.0), 0
    for now_s in range(hoard_until_s, hoard_until_s + 3601):
        count = budget.refill(now_s)
        budget.spend(count)
        total += count
    assert total <= 9000
    assert hoard_until_s < 3600 or total > 8990


@pytest.mark.parametrize("collisions", [False, True])
def test_the_first_hour_is_front_loaded(collisions):
    spent = greedy(RadioSheet(collisions=collisions), 60, 120)
    assert min(np.cumsum(spent[:16]) / np.arange(1, 17)) >= 269 and min(spent[:16]) >= (269 if collisions else 90)
    assert sum(spent[:4]) > 3600 or collisions
    assert min(spent[16:60]) >= 90
    assert min(spent[61:]) >= 139


@pytest.mark.parametrize("quiet_rounds", [0, 10, 16, 30])
def test_what_the_rush_leaves_unspent_is_kept_for_the_rest_of_the_first_hour(quiet_rounds):
    budget, total = Budget(RadioSheet(), 60, 0.0), 0
    for index in range(1, 61):
        available = budget.refill(60 * index)
        count = available if index > quiet_rounds else min(available, 140)
        budget.spend(count)
        total += count
    assert 9000 - 150 < total <= 9000  # all but the first round


@pytest.mark.parametrize(("round_s", "least"), [(600, 1280), (3600, 4490), (21600, 7700)])
def test_long_rounds_get_a_rounds_worth(round_s, least):
    assert min(greedy(RadioSheet(), round_s, 12)) >= least


@pytest.mark.parametrize("per_hour", [900, 9000, 90_000])
@pytest.mark.parametrize("round_s", [10, 60, 21600])
def test_a_full_frame_fits(per_hour, round_s):
    radio = RadioSheet(budget_bytes_per_hour=per_hour)
    assert Budget(radio, round_s, 0.0).refill(86400) >= radio.max_frame_bytes


def test_a_boot_starts_empty_and_a_clock_going_back_earns_nothing():
    budget = Budget(RadioSheet(), 60, 5000.0)
    assert budget.refill(5000.0) == 0
    budget.spend(budget.refill(5060.0))
    assert budget.refill(5000.0) == budget.refill(5060.0) == 0
    with pytest.raises(ValueError, match="cannot spend"):
        budget.spend(1)


def crowd_round(stakes, collisions=True, rounds=100):
    """What each of a crowd, all in earshot and in order of address, may spend in a round."""
    spent = []
    for own in range(stakes):
        budget = Budget(RadioSheet(collisions=collisions), 60, 7200.0, own)
        for index in range(1, rounds + 1):
            budget.hear(other for other in range(stakes) if other != own and other % 5 == index % 5)
            budget.spend(last := budget.refill(7200 + 60 * index))
        spent.append(last)
    return spent


@pytest.mark.parametrize("stakes", [60, 250])
def test_a_crowd_whose_frames_collide_leaves_over_half_the_air_clear_and_favours_its_backbone(stakes):
    spent = crowd_round(stakes)
    assert 0.35 < sum(spent) * 8 / 2000 / 60 < 0.45
    assert min(spent[:16]) > 1.5 * max(spent[16:]) > 0


@pytest.mark.parametrize(("stakes", "collisions"), [(1, True), (40, True), (100, False)])
def test_nobody_is_slowed_where_the_air_has_room(stakes, collisions):
    assert min(crowd_round(stakes, collisions)) >= 139


def test_a_hub_has_the_backbones_share_whatever_its_address():
    budget = Budget(RadioSheet(collisions=True), 60, 7200.0, 119)
    budget.hear(range(119), is_hub=True)
    assert budget.refill(7260.0) == pytest.approx(crowd_round(120)[0], abs=1)


def test_the_refill_recovers_when_the_crowd_has_gone():
    budget, spent = Budget(RadioSheet(collisions=True), 60, 7200.0, 10**6), []
    for index in range(1, 131):
        budget.hear(range(5000 if index == 1 else 10))
        spent.append(budget.refill(7200 + 60 * index))
        budget.spend(spent[-1])
    assert spent[0] < 10
    assert spent[-1] >= 139


@pytest.mark.parametrize(
    ("radio", "round_s", "supply"),
    [
        (RadioSheet(), 60, Supply.AMPLE),
        (RadioSheet(), 10, Supply.AMPLE),
        (RadioSheet(), 5, Supply.POOR),
        (RadioSheet(budget_bytes_per_hour=900), 60, Supply.POOR),
        (RadioSheet(budget_bytes_per_hour=900), 600, Supply.AMPLE),
        (RadioSheet(collisions=True), 60, Supply.LOSSY),
        (RadioSheet(edge_loss=0.7), 60, Supply.LOSSY),
    ],
)
def test_the_supply_follows_from_the_data_sheet(radio, round_s, supply):
    assert Budget(radio, round_s, 0.0).supply is supply


def with_a_map(radio: RadioSheet, is_settling: bool = False) -> tuple[Budget, Sender]:
    budget = Budget(radio, 60.0, 7200.0)
    budget.agenda.post_bytes(Priority.SETTLING, int(SETTLING_SHARE * budget.depth) * is_settling)
    budget.agenda.post_bytes(Priority.ALERT, 26)
    return budget, Sender(budget, model_of(DataSheet(radio), (0.0, 0.0, 3e3, 3e3), 60.0), 0)


@pytest.mark.parametrize("collisions", [True, False])
def test_while_readings_are_at_risk_nothing_is_reserved_for_the_map_but_it_can_recant(collisions):
    budget, sender = with_a_map(RadioSheet(collisions=collisions))
    budget.agenda.post_bytes(Priority.PLACE, 150)
    budget.refill(7330.0)
    whole = budget.limit(Priority.RECANT)
    assert budget.available < whole and budget.limit(Priority.PLACE) > 0
    budget.agenda.post_bytes(Priority.RESCUE, 60)
    assert budget.available == whole and budget.limit(Priority.WORD) == budget.limit(Priority.PLACE) == 0
    assert budget.is_map_hushed == collisions and sender.send(RECANT, bytes(8), Priority.RECANT)
    assert budget.refill(9000.0) and (budget.limit(Priority.ALERT) == 0) == collisions


def test_a_young_mesh_leaves_the_map_only_its_urgent_frames_and_what_the_bucket_cannot_keep():
    budget, _ = with_a_map(RadioSheet(), is_settling=True)
    available = budget.refill(7380.0)
    unclaimed = available - int(SHARES[Service.SURVEY].bucket * budget.depth)
    assert available > budget.depth / 2 and not budget.limit(Priority.PLACE)
    assert budget.limit(Priority.WORD) == pytest.approx(unclaimed, abs=1)
    assert budget.refill(9000.0) and budget.is_full and 0 < budget.limit(Priority.PLACE) < 0.3 * budget.depth


def test_a_young_mesh_keeps_the_bytes_of_one_alert_from_the_survey_and_from_words():
    budget, sender = with_a_map(RadioSheet(), is_settling=True)
    for now_s in 7212.0, 7236.0:
        budget.spend(budget.refill(now_s))
    assert budget.limit(Priority.ALERT) == 26 and budget.limit(Priority.WORD) == budget.limit(Priority.PLACE) == 0
    assert sender.send(CHECK, bytes(26 - sender.frame_cost), Priority.ALERT) and budget.limit(Priority.ALERT) == 0
