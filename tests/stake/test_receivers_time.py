"""Receivers overrule clocks that are wrong alike, and a receiver that is wrong by itself overrules nothing."""

import pytest

from icestake.errors import LaterError
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Fix, RadioSheet
from icestake.stake.radio import wire
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX, ROUND_S, Net
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

ROLLOVER_S = 1024 * 7 * DAY_S
BOOT_S, COUNT = 90 * DAY_S, 20


def chain(clock_error_s, receivers, rounds=80, drift_ppm=0.0, later=None):
    """Each stake hears one on either side. `receivers` has their errors by place. Returns each round's errors too."""
    model = model_of(DataSheet(radio=RadioSheet(clock_drift_ppm=drift_ppm)), BOX, ROUND_S)
    keepers = [Timekeeper(model, MemoryDisk("a"), n, BOOT_S + clock_error_s) for n in range(COUNT)]
    said, errors_s, booted_s = [], [], [0.0] * COUNT
    for number in range(1, rounds + 1):
        true_s = BOOT_S + (timer_s := number * ROUND_S)
        if later and number == 40:
            receivers = later
            for own in 3, 9:
                keepers[own], booted_s[own] = Timekeeper(model, MemoryDisk("a"), own, true_s), timer_s
        for own, keeper in enumerate(keepers):
            fixes = [Fix(true_s + clock_error_s, 0.0, 0.0, true_s + receivers[own])] if own in receivers else []
            keeper.wake(true_s + clock_error_s, timer_s - booted_s[own], [], fixes * (number % 10 == 0))
            heard_s, near = keeper.now_s - 59, [each for each in said if abs(each[0] - own) == 1]
            keeper.agreeing([wire.Message(n, 0, heard_s, 0, body, False, tick) for n, tick, body in near])
            keeper.settle()
        said = [(n, each.tick, wire.section(wire.TIME, each.call())) for n, each in enumerate(keepers)]
        errors_s.append([each.now_s - true_s for each in keepers])
    return keepers, errors_s


@pytest.mark.parametrize("error_s", [400, -3600, 365 * DAY_S])
def test_two_receivers_at_the_ends_set_the_time_of_all(error_s):
    keepers, errors_s = chain(error_s, {0: 0.0, 7: 5 * DAY_S, COUNT - 1: 0.0})
    assert errors_s[-1] == pytest.approx([0] * COUNT, abs=10)
    assert all(each.may_date and each.is_clock_wrong for each in keepers)


@pytest.mark.parametrize(
    "receivers", [{3: DAY_S}, {3: DAY_S, 9: -3600}, {3: -ROLLOVER_S, 9: -ROLLOVER_S}, {3: ROLLOVER_S, 9: ROLLOVER_S}]
)
def test_a_lone_or_impossible_date_moves_no_time_and_proves_none(receivers):
    keepers, errors_s = chain(0.0, receivers)
    assert not any(map(any, errors_s)) and not any(each.may_date for each in keepers)
    keepers, errors_s = chain(0.0, receivers | {COUNT - 1: 0.0})
    assert not any(map(any, errors_s)) and all(each.may_date for each in keepers)


def test_a_lone_receiver_that_objects_raises_the_alarm():
    keepers, _ = chain(3600.0, {3: 0.0})
    assert [n for n, each in enumerate(keepers) if each.is_clock_wrong] == [3]


def test_a_receiver_that_agrees_with_the_clocks_wins_against_two_that_do_not():
    _, errors_s = chain(0.0, {0: DAY_S, 2: DAY_S, COUNT - 1: 0.0}, 160)
    assert errors_s[-1] == pytest.approx([0] * COUNT, abs=10)


def test_a_seasons_drift_restarts_nobody_whose_time_was_proven():
    """From round 40 the receivers are as far off as the drift allows, and two that restart then object."""
    keepers, errors_s = chain(0.0, {0: 0.0, 5: 0.0}, drift_ppm=50, later={0: 400.0, 3: 400.0, 9: 400.0})
    assert not any(map(any, errors_s)) and all(each.may_date for each in keepers)


@pytest.mark.parametrize("step_s", [86400, 3600])
def test_no_reading_is_misdated_after_all_stakes_restart_with_one_wrong_clock(tmp_path, step_s):
    plot = Plot(4, 3, lambda z: 0.5 + 0 * z)
    faults = [plot.fault("crash", 30, 3, {"all": True}), plot.fault("clock", 31, None, {"all": True}, step_s=step_s)]
    acks = judged(plot.scenario(tmp_path, 70, fault=faults), tmp_path / "run").run.record.table("acks")
    assert len(acks)
    assert max(acks["last_s"].to_pylist()) < 80 * ROUND_S


@pytest.mark.parametrize(("disk", "step_s"), [("empty", 86400), ("keep", 86400), ("keep", 1800), ("empty", 0)])
def test_no_reading_is_misdated_far_from_receivers_after_all_restart_with_one_wrong_clock(tmp_path, disk, step_s):
    plot = Plot(16, 2, lambda z: 0.5 + 0 * z, among=lambda z: z.real < -200)
    faults = [plot.fault("crash", 10, 3, {"all": True}, disk=disk)]
    faults += [plot.fault("clock", 11, None, {"all": True}, step_s=step_s)] * bool(step_s)
    acks = judged(plot.scenario(tmp_path, 40, fault=faults), tmp_path / "run").run.record.table("acks").to_pylist()
    assert max(row["last_s"] for row in acks) < 41 * ROUND_S
    assert {row["stake"] for row in acks if row["last_s"] > 13 * ROUND_S} & set(plot.ids[-4:])


def test_readings_wait_for_ever_where_no_receiver_is_heard():
    assert not any(each.may_date for each in chain(0.0, {}, 200)[0])


@pytest.mark.parametrize(
    ("off_rounds", "step_s", "outage_rounds"),
    [(3, 86400, 45), (3, 240, 0), (30, -1700, 8), (0, 3600, 45), (0, 240, 0)],
    ids=["late word", "small error", "hidden downtime", "first boot, late word", "first boot, small error"],
)
def test_no_reading_is_dated_before_a_receiver_has_proved_the_time(tmp_path, off_rounds, step_s, outage_rounds):
    plot, everyone, from_round = Plot(4, 3, lambda z: 0.5 + 0 * z), {"all": True}, 10 * bool(off_rounds)
    back_round = from_round + off_rounds
    faults = [plot.fault("clock", from_round, None, everyone, step_s=step_s)]
    faults += [plot.fault("crash", from_round, off_rounds, everyone)] * bool(off_rounds)
    faults += [plot.fault("gps_outage", back_round, outage_rounds, everyone)] * bool(outage_rounds)
    report = judged(plot.scenario(tmp_path, back_round + outage_rounds + 45, fault=faults), tmp_path / "run")
    acks = [row for row in report.run.record.table("acks").to_pylist() if row["last_s"] > from_round * ROUND_S]
    assert {row["a"] for row in acks} | {row["b"] for row in acks} == set(plot.ids)
    assert all((back_round + outage_rounds) * ROUND_S <= row["last_s"] <= row["t_s"] + 10 for row in acks)
    assert report.series["usable_share"][-1] >= 0.9


def test_the_proof_crosses_a_resting_survey_at_about_a_hop_a_round(tmp_path):
    plot, everyone = Plot(16, 2, lambda z: 0.5 + 0 * z, among=lambda z: z.real < -200), {"all": True}
    faults = [plot.fault("gps_outage", 0, 39, everyone)]
    acks = judged(plot.scenario(tmp_path, 56, fault=faults), tmp_path / "run").run.record.table("acks")
    assert set(acks["a"].to_pylist()) | set(acks["b"].to_pylist()) == set(plot.ids)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_reading_is_dated_by_a_time_that_only_won_among_wrong_clocks(tmp_path, seed):
    plot = Plot(16, 2, lambda z: 0.5 + 0 * z, among=lambda z: z.real < -200, seed=seed)
    record = judged(plot.scenario(tmp_path, 35, radio={"clock_error_s": DAY_S}), tmp_path / "run").run.record
    assert 0 < max(record.table("acks")["last_s"].to_pylist()) < 36 * ROUND_S


def test_a_second_restart_does_not_end_the_wait():
    model, disk = model_of(DataSheet(), BOX, ROUND_S), MemoryDisk("a")
    Timekeeper(model, disk, 0, BOOT_S)
    assert not Timekeeper(model, disk, 0, BOOT_S + 30).may_date


def test_a_client_is_told_why_a_stake_that_hears_no_receiver_takes_no_submission():
    net = Net({"a": 0j, "b": 40 + 0j, "far": 900 + 0j}, gps=["far"]).run(25)
    with pytest.raises(LaterError, match="no receiver's date"):
        net.stakes["a"].submit(net.rounds * ROUND_S, "tape", net.stakes["b"].address, 40.0)
    assert not list(net.run(5).disks["a"])
