import pytest

from tests.record.planted import BOX, GROWTH, Planted, breaches, disc, fault, grown, only

BOUND_M_PER_S = 3 / 86400
SILENCE = fault("silence", 3, 4, [5])


def smaller(_, estimate):
    return estimate._replace(region=(estimate.region[0]._replace(b=estimate.region[0].b - 1e-4),))


def moved(_, estimate):
    return estimate._replace(region=(estimate.region[0]._replace(x=estimate.region[0].x + 1e-4),))


@pytest.mark.parametrize(
    "faults",
    [
        [SILENCE],
        [fault("pause", 3, 2, [5])],
        [fault("crash", 3, 2, [5])],
        [fault("crash", 3, 2, [5], disk="old")],
        [fault("silence", 2, 7, [5]), fault("crash", 3, 2, [5], disk="empty")],
        [fault("silence", 1, 7, [5])],
    ],
)
@pytest.mark.parametrize("source", ["faults", "declared"])
def test_a_stake_that_widens_by_the_rules_passes(tmp_path, faults, source):
    report = Planted(tmp_path, stakes=8, **{source: faults}).check()
    assert report.holds
    assert report.promises["widening"].figures["estimates_without_evidence"] > 0


@pytest.mark.parametrize(
    ("change", "clause"),
    [
        (smaller, "containment"),
        (moved, "containment"),
        (lambda _, estimate: estimate._replace(growth_m_per_s=0.99 * GROWTH), "growth"),
        (lambda _, estimate: estimate._replace(age_s=estimate.age_s - 1), "age"),
    ],
)
@pytest.mark.parametrize(
    ("cause", "number"),
    [(SILENCE, 3), (SILENCE, 6), (fault("pause", 3, 2, [5]), 5), (fault("crash", 3, 2, [5]), 5)],
)
def test_each_clause_binds_a_stake_without_evidence(tmp_path, change, clause, cause, number):
    report = Planted(tmp_path, stakes=8, faults=[cause]).check(only([number], [5], change))
    assert breaches(report)[0] == ("widening", clause, number, "s5")


@pytest.mark.parametrize(("number", "holds"), [(3, True), (4, False), (5, False), (6, False), (7, True)])
def test_a_declared_silence_binds_from_its_second_wake_to_its_end(tmp_path, number, holds):
    assert Planted(tmp_path, stakes=8, declared=[SILENCE]).check(only([number], [5], smaller)).holds == holds


@pytest.mark.parametrize(("stake", "number", "holds"), [(3, 5, False), (3, 6, True), (5, 6, False)])
def test_only_a_late_machine_is_excused_the_end_of_a_declared_silence(tmp_path, stake, number, holds):
    run = Planted(tmp_path, stakes=8, machines=2, lag_s=60, declared=[fault("silence", 3, 4, [3, 5])])
    report = run.check(only([number], [stake], smaller))
    assert report.holds == holds
    assert "unchecked: up to the last 60 s of declared fault 0" in report.text()


def test_a_long_freeze_excuses_no_more_than_a_machine_can_run_late(tmp_path):
    run = Planted(tmp_path, stakes=8, rounds=20, lag_s=6000, declared=[fault("silence", 3, 16, [5])])
    assert not run.check(only([6], [5], smaller)).holds


def test_a_declared_fault_that_binds_nothing_is_unchecked(tmp_path):
    report = Planted(tmp_path, stakes=8, lag_s=300, declared=[SILENCE]).check()
    assert "unchecked: declared fault 0: no estimate" in report.text()


@pytest.mark.parametrize("source", ["faults", "declared"])
@pytest.mark.parametrize(
    "cause", [fault("pause", 3, 2, [5]), fault("crash", 3, 2, [5]), fault("crash", 5, 0.25, [5])], ids=str
)
def test_a_stake_cannot_excuse_itself_by_resetting_its_age(tmp_path, source, cause):
    report = Planted(tmp_path, stakes=8, **{source: [cause]}).check(only([5], [5], lambda i, _: disc(i)))
    assert breaches(report) == [("widening", clause, 5, "s5") for clause in ("containment", "age")]


def test_a_stake_with_evidence_may_shrink(tmp_path):
    assert Planted(tmp_path, stakes=8, faults=[SILENCE]).check(only([2, 7], [4], smaller)).holds


def test_a_restarted_stake_is_bound_for_as_long_as_its_age_counts(tmp_path):
    run = Planted(tmp_path, stakes=8, faults=[fault("crash", 3, 2, [5])])
    report = run.check(only([6], [5], lambda i, _: smaller(i, grown(disc(i), 240))))
    assert breaches(report) == [("widening", "containment", 6, "s5")]


def test_the_region_before_is_carried_forward_by_its_velocity(tmp_path):
    report = Planted(tmp_path, stakes=8, faults=[SILENCE]).check(only([4], [5], lambda _, e: e._replace(vy=1e-5)))
    assert breaches(report) == [("widening", "containment", 5, "s5")]


@pytest.mark.parametrize("source", ["faults", "declared"])
def test_a_lost_disk_starts_from_the_whole_box(tmp_path, source):
    corners_cut = BOX._replace(region=(BOX.region[0]._replace(a=2000.0, b=2000.0),))
    run = Planted(tmp_path, stakes=8, **{source: [fault("crash", 3, 2, [5], disk="empty")]})
    assert breaches(run.check(only([5], [5], lambda *_: corners_cut)))[0] == ("widening", "box", 5, "s5")


def test_an_epoch_never_falls(tmp_path):
    report = Planted(tmp_path, stakes=8).check(only([4], [5], lambda _, estimate: estimate._replace(epoch=1)))
    assert breaches(report) == [("widening", "epoch", 5, "s5")]


@pytest.mark.parametrize(
    ("members", "more", "stalled", "first"),
    [
        ([3, 4, 5], [], [], None),
        ([3, 4, 5], [], range(1, 32), None),
        ([3, 4, 5], [], range(1, 60), 42),
        ([0, 4, 5], [], range(1, 60), None),
        ([0, 4, 5], [fault("gps_outage", 1, 60, [0])], range(1, 60), 42),
    ],
)
def test_a_partition_without_gps_widens_from_its_thirtieth_round(tmp_path, members, more, stalled, first):
    run = Planted(tmp_path, stakes=8, rounds=60, faults=[fault("partition", 3, 50, members), *more])
    found = breaches(run.check(only(stalled, members, lambda i, _: disc(i))))
    assert [each[:3] for each in found[:1]] == ([("widening", "partition", first)] if first else [])


@pytest.mark.parametrize("cut", [fault("loss", 2, 12, [5], loss=1.0), fault("partition", 2, 12, [5])], ids=str)
def test_a_restarted_stake_that_can_hear_nobody_cannot_claim_evidence(tmp_path, cut):
    run = Planted(tmp_path, stakes=8, rounds=14, faults=[cut, fault("crash", 4, 2, [5])])
    found = breaches(run.check(only([7], [5], lambda i, _: disc(i))))
    assert found[0] == ("widening", "containment", 7, "s5") and ("widening", "age", 7, "s5") in found


def test_a_restart_that_nobody_declared_binds_too(tmp_path):
    report = Planted(tmp_path, stakes=8, health={"first_s": 240}).check(only([3, 4], range(8), lambda *_: None))
    assert breaches(report)[0] == ("widening", "containment", 5, "s0")


def test_a_frame_that_was_in_flight_when_a_restarted_stake_was_cut_off_is_evidence(tmp_path):
    faults = [fault("partition", 5, 9, [5]), fault("crash", 5, 1, [5])]
    run = Planted(tmp_path, stakes=8, rounds=14, faults=faults, settings={"radio": {"delay_s": 100, "jitter_s": 100}})
    assert not [
        each for each in breaches(run.check(only(range(8, 15), [5], lambda i, _: disc(i)))) if each[0] == "widening"
    ]


@pytest.mark.parametrize("faults", [[SILENCE], []])
def test_slack_absorbs_growth_once(tmp_path, faults):
    def check(name, is_spent):
        def edit(number, i, estimate):
            if i != 5 or not 2 <= number <= 6:
                return estimate
            fresh = disc(5)._replace(epoch=estimate.epoch, growth_m_per_s=10 * GROWTH, slack_m=1.0)
            now = fresh.carried(60.0 * (number - 2), BOUND_M_PER_S)
            return now if is_spent else now._replace(slack_m=1.0)

        (tmp_path / name).mkdir()
        return Planted(tmp_path / name, stakes=8, faults=faults).check(edit)

    assert check("spent", True).holds
    assert breaches(check("kept", False))[0] == ("widening", "slack", 3, "s5")
