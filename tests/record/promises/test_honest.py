import math

import pytest

from tests.record.planted import Planted, breaches, disc, fault, only


def wrong(i, _):
    return disc(i, off_m=3.0)


def misleading(i, _):
    return disc(i, radius_m=4.99, off_m=10.5)


def test_coverage_of_exactly_ninety_percent_holds(tmp_path):
    assert Planted(tmp_path).check(only([3], range(36, 40), wrong)).holds


def test_one_round_under_ninety_percent_is_named(tmp_path):
    report = Planted(tmp_path).check(only([3], range(35, 40), wrong))
    assert breaches(report) == [("honest", "coverage", 3, "s35")]
    assert report.measures["open_share_counts"] is False


@pytest.mark.parametrize(
    ("stakes", "misled", "holds"), [(40, 1, True), (40, 2, False), (2000, 2, True), (2999, 3, False)]
)
def test_one_stake_or_a_thousandth_may_mislead(tmp_path, stakes, misled, holds):
    report = Planted(tmp_path, stakes=stakes, rounds=2).check(only([2], range(31, 31 + misled), misleading))
    assert [each[:3] for each in breaches(report)] == ([] if holds else [("honest", "misleading", 2)])


def test_a_wide_region_that_is_far_off_does_not_mislead(tmp_path):
    assert Planted(tmp_path).check(only([2], [1, 2], lambda i, _: disc(i, radius_m=5.01, off_m=20))).holds


def test_a_group_is_judged_over_the_whole_run(tmp_path):
    report = Planted(tmp_path, rounds=40).check(only(range(1, 37), range(4), wrong))
    assert ("honest", "group_coverage", 1, "s0") in breaches(report)


def test_a_group_is_judged_over_the_last_thirty_rounds(tmp_path):
    report = Planted(tmp_path, rounds=60).check(only(range(31, 61), range(4), wrong))
    assert breaches(report) == [("honest", "group_last_coverage", 31, "s0")]


@pytest.mark.parametrize(("first", "holds"), [(10, False), (11, True)])
def test_a_faults_selection_counts_from_thirty_stakes(tmp_path, first, holds):
    run = Planted(tmp_path, faults=[fault("gps_outage", 2, 1, range(first, 40))])
    assert run.check(only(range(1, 9), range(36, 40), wrong)).holds == holds


def test_a_stake_that_has_not_published_has_two_rounds_of_grace(tmp_path):
    report = Planted(tmp_path).check(only([1, 2], range(35, 40), lambda *_: None))
    assert report.series["coverage"][:3].tolist() == [1, 35 / 40, 1]
    assert report.series["usable_share"][0] == 35 / 40


def test_grace_counts_only_time_spent_running(tmp_path):
    run = Planted(tmp_path, faults=[fault("crash", 1, 5, range(30, 35))], planted_s=dict.fromkeys(range(35, 40), 280))
    report = run.check()
    assert report.series["coverage"].tolist() == [1] * 8
    assert report.series["stakes"].tolist() == [35] * 4 + [40] * 4


def test_a_silent_stakes_estimate_is_carried_forward(tmp_path):
    def drifting(number, i, estimate):
        return estimate if i else estimate._replace(vx=0.01, growth_m_per_s=0.001) if number == 1 else None

    scores = Planted(tmp_path).check(drifting).scores
    assert scores.error_m[:3, 0] == pytest.approx([0.8, 1.4, 2.0])
    assert scores.reach_m[:3, 0] == pytest.approx([2.03, 2.09, 2.15])
    assert scores.covered[:4, 0].tolist() == [True, True, True, False]


@pytest.mark.parametrize(
    "change",
    [
        lambda _, estimate: estimate._replace(x=math.nan),
        lambda _, estimate: estimate._replace(age_s=-1.0),
        lambda _, estimate: estimate._replace(region=()),
        lambda _, estimate: estimate._replace(region=estimate.region * 9),
    ],
)
def test_a_malformed_estimate_is_a_breach(tmp_path, change):
    assert breaches(Planted(tmp_path).check(only([4], [7], change))) == [("honest", "form", 4, "s7")]


@pytest.mark.parametrize(
    ("numbers", "found"),
    [(range(2, 12), []), ([*range(1, 9), *range(10, 18)], []), (range(2, 15), [("misleading_for_long", 12, "s35")])],
)
def test_no_stake_may_mislead_for_more_than_ten_rounds_running(tmp_path, numbers, found):
    assert [each[1:] for each in breaches(Planted(tmp_path, rounds=20).check(only(numbers, [35], misleading)))] == found


def first_misleading_round(report):
    return min(number for _, clause, number, _ in breaches(report) if clause == "misleading")


def test_stakes_moved_while_off_are_excused_and_counted_until_two_rounds_after_the_restart(tmp_path):
    report = Planted(tmp_path, rounds=30, faults=[fault("move", 3, 15, [38, 39], by_m=[20, 0])]).check()
    assert first_misleading_round(report) == 19  # they restart as round 17 ends
    assert report.promises["honest"].figures["moved_and_misleading"] == 2 * len(range(2, 19))
    assert report.series["coverage"][10] == 38 / 40


@pytest.mark.parametrize(
    ("hindrance", "first"),
    [([], 32), ([fault("ranging_outage", 5, 4, [38, 39])], 36), ([fault("silence", 5, 4, range(38))], 32)],
)
def test_stakes_moved_while_running_are_excused_for_thirty_rounds_of_ranging(tmp_path, hindrance, first):
    run = Planted(tmp_path, rounds=40, faults=[fault("move", 3, 0, [38, 39], by_m=[20, 0]), *hindrance])
    assert first_misleading_round(run.check()) == first


def test_a_stake_moved_out_of_everyones_range_stays_excused(tmp_path):
    assert Planted(tmp_path, rounds=50, faults=[fault("move", 3, 0, [39], by_m=[0, 500])]).check().holds


def test_a_declared_move_shifts_the_truth(tmp_path):
    scores = Planted(tmp_path, declared=[fault("move", 3, 0, [39], by_m=[20, 0])]).check().scores
    assert scores.error_m[[0, -1], 39] == pytest.approx([0.5, 19.5])
