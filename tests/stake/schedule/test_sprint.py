"""A stake that was just planted wakes eight times a round, and its placed neighbours keep up with it."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.model import model_of
from icestake.stake.ports import RadioSheet, StakeConfig
from icestake.stake.radio.bucket import Bucket, can_sprint, given_s
from icestake.stake.radio.neighbours import Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.wire import Message
from icestake.stake.schedule.sprint import Sprint
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX, ROUND_S, SHEET
from tests.stake.plots import Plot
from tests.stake.radio.test_budget import worst_hour


def judged(scenario, folder):
    run_sim(scenario, folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    assert [name for name, verdict in report.promises.items() if verdict.checked and not verdict.holds] == []
    return report


@pytest.mark.parametrize(
    ("settings", "most_rounds"),
    [({}, 5), ({"power": {}}, 5), ({"radio": {"loss": 0.3, "edge_loss": 0.5}}, 8)],
    ids=["mains", "batteries", "loss"],
)
def test_a_survey_maps_within_a_few_rounds_and_then_wakes_once_in_each(tmp_path, settings, most_rounds):
    report = judged(Plot(10, 10, np.ones_like, receivers=6).scenario(tmp_path, 12, **settings), tmp_path)
    assert report.measures["rounds_to_map"] <= most_rounds
    rows = report.run.record.table("estimates").to_pylist()
    wakes = Counter(row["t_s"] // ROUND_S for row in rows)
    assert wakes[1] > 7 * 100 and wakes[10] < 2 * 100


def test_a_stake_that_is_planted_among_settled_ones_has_its_place_within_two_minutes(tmp_path):
    plot = Plot(9, 9, np.ones_like)
    late = [row for row in (20, 60, 24, 56, 13, 67) if not plot.gps[row]]
    planted_s = np.zeros(len(plot.ids))
    planted_s[late] = 6617 + 433 * np.arange(len(late))
    scenario = plot.scenario(tmp_path, 160, planted_s=planted_s)
    rows = judged(scenario, tmp_path).run.record.table("estimates").to_pylist()
    placed_s = {
        row["stake"]: row["t_s"] for row in sorted(rows, key=lambda row: -row["t_s"]) if row["region"][0]["a"] <= 5
    }
    waits_s = [placed_s[plot.ids[row]] - planted_s[row] for row in late]
    assert np.median(waits_s) <= 120 and max(waits_s) <= 300


@pytest.mark.parametrize(
    "told",
    [
        {"was_silent": False},
        {"head_start": False},
        {"replayed": True},
        {"round_s": 20.0},
        {"sheet": replace(SHEET, radio=RadioSheet(collisions=True))},
        {"sheet": replace(SHEET, radio=RadioSheet(budget_bytes_per_hour=3000))},
    ],
    ids=["restart", "no head start", "field log", "short round", "collisions", "poor budget"],
)
def test_a_stake_sprints_only_if_it_has_the_bytes_and_the_air(told):
    def sleep_s(config):
        (stake := Stake(config, MemoryDisk("a"), 0.0)).listen(1.0, [], [], 1.0)
        return (sleep := stake.speak([]).sleep) and sleep.wake_s - 1.0

    config = StakeConfig("a", 0.0, BOX, ROUND_S, SHEET, is_new=True, was_silent=True)
    assert sleep_s(config) == ROUND_S / 8
    assert (sleep_s(config := replace(config, **told)) or config.round_s) > config.round_s / 4


@pytest.mark.parametrize(("others", "is_quick"), [(2, True), (3, False)])
def test_where_frames_collide_a_late_stake_sprints_until_it_has_company(others, is_quick):
    config = StakeConfig(
        "a", 0.0, BOX, ROUND_S, replace(SHEET, radio=RadioSheet(collisions=True)), is_new=True, was_silent=True
    )
    sprint = Sprint(config, 9000.0, has_windows=False, may_sleep=True)
    assert ROUND_S / 8 <= sprint.sleep(0.0).wake_s < ROUND_S / 6
    newcomers = [Peer(each, each, 0, Message(each, 0, 0.0, 0, b"")) for each in range(others)]
    sprint.attend(8.0, newcomers, False, Neighbours(99, 0, model_of(config.sheet, BOX, ROUND_S)), Outbox())
    assert (sprint.sleep(8.0) is not None) == is_quick


@pytest.mark.parametrize("round_s", [30.0, 60.0])
@pytest.mark.parametrize("wiped_s", [50, 110, 200, 400, 960, 2000])
def test_no_hour_passes_the_budget_whenever_a_greedy_sprinter_loses_its_disk(round_s, wiped_s):
    radio, times_s, counts = RadioSheet(), range(0, 9000, 5), []
    assert can_sprint(radio, round_s)
    lives = (
        (Bucket(radio, round_s, 0.0), 0.0),
        (Bucket(radio, round_s, from_s := given_s(radio, round_s)), from_s - wiped_s),
    )
    for t_s in times_s:
        bucket, lead_s = lives[t_s > wiped_s]
        counts.append(bucket.refill(t_s + lead_s))
        bucket.spend(counts[-1])
    assert 8000 < worst_hour(times_s, counts) <= radio.budget_bytes_per_hour


def test_a_later_life_has_no_head_start_though_its_answers_leave_too_little_for_a_sprint():
    whole, left = RadioSheet(budget_bytes_per_hour=6200), RadioSheet(budget_bytes_per_hour=5700)
    assert can_sprint(whole, ROUND_S) and not can_sprint(left, ROUND_S)
    bucket = Bucket(left, ROUND_S, from_s := given_s(whole, ROUND_S))
    assert 0 < bucket.refill(from_s + ROUND_S) < bucket.bytes_per_s * ROUND_S


def test_receivers_without_marks_open_nothing_until_word_of_all_could_have_come(tmp_path):
    scenario = Plot(7, 7, np.ones_like, receivers=6).scenario(tmp_path, 26, gps={"mark_sigma_m": 1000})
    usable = judged(scenario, tmp_path).series["usable_share"]
    assert not usable[:4].any() and usable[-1] > 0.9
