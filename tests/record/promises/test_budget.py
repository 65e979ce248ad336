from tests.record.planted import Planted, breaches

STEADY = [(30 + 60 * n, i, 150) for n in range(130) for i in (2, 3)]


def test_exactly_the_budget_holds(tmp_path):
    report = Planted(tmp_path, stakes=4, rounds=130, traffic=STEADY).check()
    assert report.holds
    assert report.promises["budget"].figures["peak_bytes_per_hour"] == 9000
    assert report.series["bytes"].tolist() == [300] * 130


def test_one_byte_more_is_named(tmp_path):
    report = Planted(tmp_path, stakes=4, rounds=130, traffic=[*STEADY, (4000, 3, 1)]).check()
    assert breaches(report) == [("budget", "budget", 67, "s3")]


def test_the_hour_slides(tmp_path):
    report = Planted(tmp_path, stakes=4, rounds=130, traffic=[(7099.999, 1, 5000), (3500, 1, 5000)]).check()
    assert breaches(report) == [("budget", "budget", 119, "s1")]


def test_a_running_stake_with_no_traffic_on_record_is_named(tmp_path):
    assert breaches(Planted(tmp_path, stakes=4, rounds=20, mute=[2]).check()) == [("budget", "unlogged", 20, "s2")]


def test_a_stake_that_has_hardly_run_may_have_sent_nothing(tmp_path):
    report = Planted(tmp_path, stakes=4, rounds=2, mute=[2]).check()
    assert report.holds and report.text().endswith("Partly unchecked: budget.")
