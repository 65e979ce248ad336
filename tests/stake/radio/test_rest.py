"""On a real radio, what is not pressing leaves bytes and air for the survey's news, for teams and for the office."""

import math

import pytest

from icestake.stake.gnss.beacons import NEWS_M
from icestake.stake.gnss.receiver import coarseness
from icestake.stake.ledger import records
from icestake.stake.ledger.broadcast_replicas import BYTES_SHARE, HAULING_SHARE, ONWARD_SHARE, RELAYS, Spares
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.senders import Senders
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, GpsSheet, RadioSheet, Reading
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.schedule.windows import COMMON_SHARE
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX, ROUND_S
from tests.stake.schedule.test_windows import HARDWARE
from tests.stake.schedule.watched import Watched
from tests.stake.uplink.test_cargo import Ranks

MEANS = Means(shared_bps=2000.0)
LOGS = [[Reading(100 + link, 500, 600.0 * n, 50.0 + n) for n in range(1, 5)] for link in range(120)]


def share_spent(spares, first, rounds, is_hauling=False):
    """Of a stake's bytes."""
    times_s = [ROUND_S * number for number in range(first, first + rounds)]
    sizes = [len(spares.compose(t_s, 90, is_hauling)) + MEANS.frame_bytes for t_s in times_s if t_s >= spares.due_s]
    return sum(sizes) / (rounds * MEANS.round_bytes)


def relaying():
    spares = Spares(1, MemoryDisk("one"), Senders(ROUND_S), MEANS, ROUND_S)
    spares.hear([records.Spare(RELAYS, log) for log in LOGS], [], 0.0)
    return spares


def test_lost_stakes_logs_are_passed_on_slowly_but_in_full():
    spares = relaying()
    assert 0.8 * ONWARD_SHARE < share_spent(spares, 0, 100) < 1.2 * ONWARD_SHARE
    share_spent(spares, 100, 2000)
    assert spares.due_s == math.inf


def test_a_stake_that_hauls_passes_them_on_more_slowly_still_and_drops_none():
    spares = relaying()
    assert 0.8 * HAULING_SHARE < share_spent(spares, 0, 400, is_hauling=True) < 1.2 * HAULING_SHARE < ONWARD_SHARE / 2
    share_spent(spares, 400, 8000, is_hauling=True)
    assert spares.due_s == math.inf


def test_the_end_that_is_left_and_a_restarted_neighbour_do_not_wait_for_those():
    spares = relaying()
    share_spent(spares, 0, 1)
    spares.spread([Reading(1, 7, 600.0, 50.0)], ROUND_S)
    assert spares.due_s <= ROUND_S
    share_spent(spares, 1, 20)
    spares.say_again(21 * ROUND_S)
    assert share_spent(spares, 31, 30) > 0.9 * BYTES_SHARE


def words_paid(budget):
    """Bytes a round, beside a survey and an uplink that take all that they may."""
    paid = 0
    for priority, size_bytes in (Priority.WORD, 204), (Priority.REPORT, 128):
        budget.agenda.post_bytes(priority, size_bytes)
    for number in range(1, 201):
        budget.hear(range(1, 19))
        budget.refill(7200 + ROUND_S * number)
        budget.spend(budget.available)
        budget.spend(budget.limit(Priority.REPORT), Priority.REPORT)
        budget.spend(count := budget.limit(Priority.WORD), Priority.WORD)
        paid += count
    return paid / 200


@pytest.mark.parametrize("own_address", [0, 99], ids=["lowest address", "highest"])
@pytest.mark.parametrize("is_hauling", [False, True])
def test_each_stake_can_pay_for_a_word_in_each_sweep_while_a_team_drives_by(own_address, is_hauling):
    budget = Budget(RadioSheet(collisions=True), ROUND_S, 7200.0, own_address)
    budget.agenda.is_passing, budget.agenda.is_hauling = True, is_hauling
    assert words_paid(budget) > 55


@pytest.mark.parametrize(("backlog_bytes", "least", "most"), [(0, 0.35, 0.5), (120, 0.6, 0.7)])
def test_a_stake_lends_to_the_uplink_only_while_its_own_news_does_not_wait(backlog_bytes, least, most):
    budget, survey, cargo = Budget(RadioSheet(), ROUND_S, 7200.0), 0, 0
    budget.agenda.is_hauling = True
    budget.agenda.post_bytes(Priority.BACKLOG, backlog_bytes)
    budget.agenda.post_bytes(Priority.REPORT, 128)
    for number in range(1, 201):
        budget.refill(7200 + ROUND_S * number)
        budget.spend(count := budget.available)
        budget.spend(hauled := budget.limit(Priority.REPORT), Priority.REPORT)
        survey, cargo = survey + count, cargo + hauled
    assert least < survey / (survey + cargo) < most


def test_a_gateway_and_its_neighbours_haul_for_a_single_urgent_parcel():
    ranks = Ranks(1, 1, 0.0)
    gateway, neighbour = ranks.carriers
    neighbour.post(b"\x09a standing", is_urgent=True)
    assert neighbour.is_behind(1) and not neighbour.is_behind(5)
    ranks.run(12)
    assert ranks.arrived and not neighbour.is_behind(1)
    neighbour.post(b"\x09another", is_urgent=True)
    ranks.run(3)
    assert gateway.is_behind(0)
    ranks.run(20)
    assert not gateway.is_behind(0)


def test_news_of_an_anchor_is_coarser_only_where_its_fix_is_off_by_far_more():
    sheets = GpsSheet(), GpsSheet(wander_sigma_m=0.7, shared_sigma_m=0.3), GpsSheet(bias_sigma_m=9.0)
    plain, field, worst = (coarseness(model_of(DataSheet(gps=each), BOX, ROUND_S)) for each in sheets)
    assert plain == 1 < field < worst and worst * NEWS_M <= 0.5


def test_calm_stakes_leave_a_common_window_that_could_not_carry_their_frames(tmp_path):
    """Long framing overloads it, with no news at all."""
    radio = HARDWARE["radio"] | {"frame_overhead_bytes": 21, "bandwidth_bps": 1000}
    run = Watched(tmp_path, 130, **HARDWARE | {"radio": radio})
    sent = [
        (wake.round * ROUND_S + run.stakes[name].timetable.time.offset_s) % ROUND_S
        for name, wakes in run.wakes.items()
        for wake in wakes
        if wake.round > 100 and wake.output.payloads
    ]
    outside = sum(phase_s > 2 * COMMON_SHARE * ROUND_S for phase_s in sent) / len(sent)
    assert outside > 0.4
    run.assert_safe()
