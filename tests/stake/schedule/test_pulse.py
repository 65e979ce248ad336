"""A calm survey thinks about once in ten rounds, and still keeps its deadlines."""

import statistics
from itertools import pairwise

import pytest

from icestake.stake.gnss.beacons import beacon_tag
from icestake.stake.gnss.verdict import SOUND
from icestake.stake.ports import address
from tests.stake.net import reach_m
from tests.stake.schedule.watched import PLACES, RECEIVERS, Watched, during

CALM = 200  # a round by which every stake is on its pulse


def test_a_calm_survey_sleeps_through_most_rounds_and_stays_open(tmp_path):
    run = Watched(tmp_path, CALM + 100)
    wakes = [[each for each in run.wakes[name] if each.round > CALM] for name in PLACES.keys() - RECEIVERS]
    assert statistics.median(map(len, wakes)) < 50
    gaps = [b - a for own in wakes for a, b in pairwise(each.round for each in own if not each.output.estimate.age_s)]
    assert statistics.mode(round(gap) for gap in gaps if gap > 1.5) == 10
    assert run.report.series["usable_share"][CALM:].min() > 0.95
    run.assert_safe()


@pytest.mark.parametrize("start", [CALM + 1, CALM + 4, CALM + 8])
def test_a_gap_that_tears_every_link_is_called_within_30_rounds(tmp_path, start):
    bank = [name for name in PLACES if name < "3"]
    run = Watched(tmp_path, start + 28, fault=[during("partition", start, None, bank)])
    cuts = [
        name for name, wakes in run.wakes.items() for each in wakes if each.round > start for _ in each.output.alarms
    ]
    assert set(cuts) & set(bank) and set(cuts) - set(bank)


@pytest.mark.parametrize("start", [CALM + 2, CALM + 7])
def test_a_sleeping_stake_that_is_moved_gives_up_its_place_within_30_rounds(tmp_path, start):
    run = Watched(tmp_path, start + 40, fault=[during("move", start, 0, ["2-3"], by_m=[14.0, 9.0])])
    assert run.first("2-3", start, lambda output: reach_m(output.estimate) > 5) < start + 30
    run.assert_safe()


def test_sleeping_neighbours_refill_a_lost_disk_and_place_its_stake_at_once(tmp_path):
    run = Watched(tmp_path, CALM + 55, fault=[during("crash", CALM, 3, ["2-3"], disk="empty")])
    assert run.usable_again("2-3", CALM + 3) < CALM + 25
    run.assert_safe()


def test_word_of_a_wrong_receiver_runs_against_the_waves_without_waiting_for_them(tmp_path):
    receivers = "0-0", "1-3", "12-0", "13-3", "24-0", "25-3"
    cells = [(f"{x}-{y}", 42.0 * x + 7 * (x * y % 3), 42.0 * y + 5 * (x % 3)) for x in range(26) for y in range(4)]
    rows = [{"id": name, "x": x, "y": y, "gps": int(name in receivers)} for name, x, y in cells]
    run = Watched(tmp_path, CALM + 25, rows, fault=[during("gps_error", CALM - 1, None, ["0-0"], offset_m=[25.0, 0.0])])
    for name in ("3-1", "22-2"):
        assert run.stakes[name].anchors.beacons.held[beacon_tag(address("0-0"))].verdict != SOUND
