"""Clocks that step, restart and drift, in the sim."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.alarms import standing_alarms
from icestake.record.check import check_runs
from icestake.stake.clock.election import AGREED, ALONE, Claim, merit_of, unpack_claim
from icestake.stake.clock.logbook import UNKNOWN_DOWNTIME_S
from icestake.stake.clock.slew import Slew
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.ledger.disk import Changes
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Ellipse, Estimate, Fix, Frame, RadioSheet, StakeConfig
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.wire import Message
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.open_bugs.marks import expect_failure
from tests.stake.net import BOX, ROUND_S, SEED, SHEET, Net

CASES = Path(__file__).parents[1] / "cases"
DAY_S = 86400
ALL = {"all": True}
TURN_S = wire.TICKS * Timekeeper(model_of(DataSheet(), BOX, 60.0), MemoryDisk("a"), 0, 0.0).tolerance_s / 16
CIRCLE = Ellipse(0.0, 0.0, 1e4, 1e4, 0.0)


def checked(path, folder):
    run_sim(load_scenario(path), folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    broken = {name: each.breaches for name, each in report.promises.items() if not each.holds}
    assert not broken
    return report


def run(folder, faults, rounds=70, **settings):
    """`faults` makes the tables from the ids of 50 stakes, nearest to the first one first."""
    drawn = survey(Layout(50, gps=5, seed=3), rounds, **settings)
    ids = [drawn.stakes.ids[row] for row in np.argsort(np.hypot(*(drawn.stakes.xy - drawn.stakes.xy[0]).T))]
    drawn.settings["fault"] = faults(ids)
    return checked(drawn.write(folder), folder), ids


def clock(start_s, select, **keys):
    return {"kind": "clock", "start_s": start_s, "select": select, **keys}


def crash(start_s, select, duration_s=150, **keys):
    return {"kind": "crash", "start_s": start_s, "duration_s": duration_s, "select": select, **keys}


def alarmed(report):
    return {each.about for each in standing_alarms(report.run.record) if each.kind == "clock"}


def epochs_ahead_s(report):
    last = report.run.record.snapshot(report.run.ends_s[-1])
    return dict(zip(last.ids, last.epoch - report.run.ends_s[-1], strict=True))


def test_a_stake_whose_clock_restarts_at_zero_rejoins_and_says_so(tmp_path):
    report = checked(CASES / "clock-restarts-at-zero" / "scenario.toml", tmp_path)
    assert report.measures["rounds_to_reopen"][0] <= 15
    assert alarmed(report) == {"s5_6"}
    assert report.measures["alarms"]["clock"] == {"named": 1, "standing": 1}


def test_clocks_that_are_a_day_off_come_to_agree(tmp_path):
    run_sim(load_scenario(CASES / "clock-day" / "scenario.toml"), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    broken = {name: each.breaches for name, each in report.promises.items() if not each.holds}
    assert report.series["usable_share"][-1] >= 0.9
    assert not broken


@pytest.mark.parametrize("error", [{"step_s": DAY_S}, {"step_s": -1000}, {"reset": True}])
def test_a_step_while_running_changes_nothing_but_the_alarm(tmp_path, error):
    calm, _ = run(tmp_path / "calm", lambda ids: [], 30)
    report, ids = run(tmp_path, lambda ids: [clock(610, {"ids": ids[:20]}, duration_s=600, **error)], 30)
    assert report.scores.reach_m == pytest.approx(calm.scores.reach_m, rel=0.1)
    rows = [row for row in report.run.record.table("alarms").to_pylist() if row["kind"] == "clock"]
    assert sorted((row["about"], row["raised"]) for row in rows) == sorted((i, r) for i in ids[:20] for r in (0, 1))


@pytest.mark.parametrize("wrong", [1, 30])
@pytest.mark.parametrize("error", [{"step_s": 20 * 365 * DAY_S}, {"step_s": -DAY_S}, {"reset": True}])
def test_stakes_that_restart_with_one_wrong_time_take_that_of_those_that_kept_running(tmp_path, wrong, error):
    report, ids = run(tmp_path, lambda ids: [clock(1900, s := {"ids": ids[:wrong]}, **error), crash(1830, s)])
    assert alarmed(report) == set(ids[:wrong])
    last = {row["stake"]: row for row in report.run.record.table("estimates").sort_by("t_s").to_pylist()}
    assert all(abs(last[stake]["epoch"] - last[stake]["t_s"]) < 60 for stake in ids[wrong:])  # some are asleep by now
    assert report.series["usable_share"][-1] >= 0.9


@pytest.mark.parametrize(("wrong", "turns", "disk"), [(1, 1, "keep"), (15, 3, "keep"), (3, 1, "empty")])
def test_a_clock_that_is_whole_turns_of_the_ticks_ahead_is_found_out(tmp_path, wrong, turns, disk):
    def faults(ids):
        return [clock(3900, s := {"ids": ids[:wrong]}, step_s=turns * TURN_S), crash(3830, s, disk=disk)]

    report, ids = run(tmp_path, faults, 90)
    assert alarmed(report) == set(ids[:wrong])
    assert report.scores.usable[-1].mean() >= 0.9
    assert wrong > 1 or max(report.run.record.table("acks")["last_s"].to_pylist()) < DAY_S
    assert report.scores.reach_m[-1].max() < 90  # every stake is placed to within the radio's range
    assert report.scores.reach_m[-1].max() < 20


def test_a_clock_that_is_a_whole_turn_behind_is_found_out():
    model = model_of(DataSheet(), BOX, 60.0)
    sound = [Timekeeper(model, MemoryDisk("a"), n, 0.0) for n in (0, 40, 80)]
    late = Timekeeper(model, MemoryDisk("b"), 1, 0.0)
    keepers = dict.fromkeys(sound, TURN_S) | {late: 0.0}
    for timer_s in range(60, 3600, 60):
        said = [(each, each.tick, wire.section(wire.TIME, each.call())) for each in keepers if timer_s > 60]
        for keeper, lead_s in keepers.items():
            keeper.wake(lead_s + timer_s, lead_s + timer_s, [], [])
            others = [(n, tick, body) for n, (each, tick, body) in enumerate(said) if each is not keeper]
            keeper.agreeing([Message(n, 0, keeper.now_s - 59, 0, body, False, tick) for n, tick, body in others])
            keeper.settle()
    assert [each.now_s for each in keepers] == pytest.approx([TURN_S + timer_s] * 4, abs=5)


@pytest.mark.parametrize("lead_s", [-70, 70])
def test_a_time_that_is_just_within_the_tolerance_slews_to_its_neighbours(lead_s):
    model = model_of(DataSheet(), BOX, 60.0)
    keepers = {Timekeeper(model, MemoryDisk("a"), n, DAY_S + lead_s * (n == 0)): lead_s * (n == 0) for n in range(4)}
    for timer_s in range(0, 7200, 60):
        for keeper, ahead_s in keepers.items():
            keeper.wake(DAY_S + ahead_s + timer_s, timer_s, [], [])
        said = [(each, each.tick, wire.section(wire.TIME, each.call())) for each in keepers]
        for keeper in keepers:
            others = [(n, tick, body) for n, (each, tick, body) in enumerate(said) if each is not keeper]
            keeper.agreeing([Message(n, 0, keeper.now_s, 0, body, False, tick) for n, tick, body in others])
            assert not keeper.settle()
    assert np.ptp([each.now_s for each in keepers]) < abs(lead_s) / 2


def is_heard_after(delay_s: float) -> bool:
    """A frame is kept from a stake, and played to it so much later, when its sender is gone."""
    net, recorded = Net({"a": 0j, "b": 40 + 0j}, gps=()), []
    net.tamper = lambda name, frames: recorded.extend(frames * (name == "b")) or []
    net.run(12)
    frame = Frame(recorded[-1].t_s + delay_s, recorded[-1].payload)
    net.rounds, net.only = int(frame.t_s // ROUND_S), {"a": set()}
    net.boot("b")
    net.run(1).tamper = lambda name, _: [frame] * (name == "b")
    return bool(net.run(1).stakes["b"].neighbours.peers)


def test_a_recorded_frame_that_a_stake_never_heard_is_not_taken_a_day_later():
    """To the listener it is the frame of a stake whose clock is a whole turn behind."""
    assert not is_heard_after(TURN_S / 2)
    assert not is_heard_after(TURN_S)


def test_the_survey_keeps_its_time_though_every_stake_that_has_it_restarts_in_turn(tmp_path):
    def faults(ids):
        wrong, first, second = {"ids": ids[:15]}, {"ids": ids[15::2]}, {"ids": ids[16::2]}
        apart = {"kind": "partition", "start_s": 1200, "duration_s": 1800, "select": wrong}
        return [apart, clock(1250, wrong, step_s=DAY_S), crash(1200, wrong), crash(1800, first), crash(2400, second)]

    report, ids = run(tmp_path, faults)
    assert alarmed(report) == set(ids[:15])


@pytest.mark.parametrize("step_s", [3600, -3600])
def test_a_patch_that_is_wrong_from_the_start_is_outvoted(tmp_path, step_s):
    report, ids = run(tmp_path, lambda ids: [clock(0, {"ids": ids[:8]}, step_s=step_s)], 40)
    assert alarmed(report) == set(ids[:8])
    assert report.series["usable_share"][-1] >= 0.9


@pytest.mark.parametrize("error", [{"step_s": 7200}, {"reset": True}])
def test_a_whole_survey_that_restarts_with_wrong_clocks_keeps_its_budget_and_maps_again(tmp_path, error):
    report, _ = run(tmp_path, lambda ids: [clock(1000, ALL, **error), crash(990, ALL, 30)])
    assert report.series["usable_share"][-1] >= 0.9


def test_a_stake_that_loses_its_disk_and_its_clock_rejoins_and_drags_nobody(tmp_path):
    drawn = survey(Layout(50, gps=5, seed=3), 70)
    some = {"ids": drawn.stakes.ids[20:23]}
    drawn.settings["fault"] = [clock(1950, some, reset=True), crash(1830, some, disk="empty")]
    run_sim(load_scenario(drawn.write(tmp_path)), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert alarmed(report) == set(some["ids"])
    assert report.promises["honest"].holds and report.promises["durable"].holds
    assert report.scores.usable[-1, 20:23].all()


def test_stakes_that_lose_their_disks_and_skip_the_first_hour_still_repay_its_head_start(tmp_path):
    def faults(ids):
        return [clock(1000, {"ids": ids[:3]}, step_s=DAY_S), crash(990, {"ids": ids[:3]}, 20, disk="empty")]

    report, ids = run(tmp_path, faults, radio={"budget_bytes_per_hour": 5000})
    assert alarmed(report) == set(ids[:3])


def test_new_disks_repay_the_head_start_though_every_clock_says_that_the_first_hour_is_over(tmp_path):
    def faults(ids):
        return [clock(900, ALL, step_s=DAY_S), crash(900, ALL, 20), crash(1000, {"ids": ids[:15]}, 20, disk="empty")]

    run(tmp_path, faults, radio={"budget_bytes_per_hour": 5000})


def test_an_old_disk_from_the_first_hour_does_not_silence_a_survey_that_was_wiped(tmp_path):
    def faults(ids):
        some = {"ids": ids[::8]}
        return [crash(3700, {"ids": sorted({*ids} - {*ids[::8]})}, disk="empty"), crash(3700, some, 2200, disk="old")]

    report, _ = run(tmp_path, faults, 120)
    sent = {(row["stake"], row["t_s"] // 720) for row in report.run.record.table("traffic").to_pylist()}
    assert all((stake, span) in sent for stake in report.run.ids for span in (8, 9))


def test_a_step_in_the_middle_of_an_election_invents_no_time(tmp_path):
    def faults(ids):
        some = {"ids": ids[:12]}
        steps = [clock(start_s, some, step_s=DAY_S, duration_s=50) for start_s in range(1400, 1800, 100)]
        return [clock(1250, some, reset=True), crash(1200, some, 100), *steps]

    report, ids = run(tmp_path, faults, 45)
    assert alarmed(report) == set(ids[:12])


@pytest.mark.parametrize("step_s", [-77, 75, 79])
@pytest.mark.parametrize("nth", [0, 1], ids=["three links", "its neighbour"])
def test_a_time_at_the_edge_of_the_tolerance_is_drawn_in(request, tmp_path, step_s, nth):
    report, ids = run(tmp_path, lambda ids: [clock(1250, s := {"ids": [ids[nth]]}, step_s=step_s), crash(1200, s)], 50)
    before_m, after_m = report.scores.reach_m[[19, -1], report.run.scenario.stakes.index[ids[nth]]]
    assert after_m <= 1.25 * before_m
    if nth == 0:
        expect_failure(request, "a stake on three links is still loose in round 20")
    assert 1.25 * before_m < 20


def test_an_old_disk_does_not_save_up_the_first_hours_lead_in_silence(tmp_path):
    def faults(ids):
        some = {"ids": ids[:25]}
        return [
            {"kind": "silence", "start_s": 3500, "duration_s": 1300, "select": some},
            crash(3600, some, 30, disk="old"),
        ]

    report, ids = run(tmp_path, faults, 85)
    rows = [row for row in report.run.record.table("traffic").to_pylist() if row["stake"] in ids[:25]]
    bursts = Counter()
    for row in rows:
        bursts[row["stake"], row["t_s"]] += row["bytes"] * (row["t_s"] > 3600)
    assert 400 < max(bursts.values()) <= Budget(DataSheet().radio, 60.0, 0.0).depth


def test_a_crash_loop_in_silence_with_a_clock_that_comes_and_goes_keeps_widening(tmp_path):
    def faults(ids):
        some = {"ids": ids[:5]}
        silence = {"kind": "silence", "start_s": 1500, "duration_s": 1500, "select": some}
        steps = [clock(1650, some, step_s=30 * DAY_S, duration_s=400), clock(2450, some, reset=True, duration_s=400)]
        return [silence, *steps, *(crash(start_s, some) for start_s in (1600, 2000, 2400, 2800))]

    report, _ = run(tmp_path, faults)
    assert not alarmed(report)


def test_each_restart_allows_for_a_clock_that_was_set_back_by_less_than_the_downtime(tmp_path):
    def faults(ids):
        some = {"ids": ids[:5]}
        silence = {"kind": "silence", "start_s": 4000, "duration_s": 3000, "select": some}
        steps = [clock(4150, some, step_s=-1250), clock(6300, some, step_s=-400)]
        return [silence, *steps, crash(4100, some, 1800), crash(6200, some, 600)]

    report, _ = run(tmp_path, faults, 125)
    rows = report.run.record.table("estimates").to_pylist()
    assert all(row["age_s"] <= row["t_s"] + 0.01 for row in rows if not 5900 <= row["t_s"] < 7400)


def test_a_restart_allows_for_a_hidden_downtime_of_half_the_stakes_life(tmp_path):
    run(tmp_path, lambda ids: [clock(3100, s := {"ids": ids[:15]}, step_s=-1600), crash(3000, s, 1700)], 85)


def test_the_age_is_exact_again_once_a_neighbour_vouches_for_the_time():
    model, disk = model_of(DataSheet(), BOX, 60.0), MemoryDisk("a")
    witness, estimate = Timekeeper(model, MemoryDisk("b"), 0, 0.0), Estimate(0, 600.0, 0, 0, 0, 0, 0, (CIRCLE,))
    Timekeeper(model, disk, 1, 0.0)
    disk.commit(Changes(evidence_s=9000.0))
    restarted = Timekeeper(model, disk, 1, 9600.0)
    restarted.wake(9600.0, 0.0, [], [])
    assert restarted.vouch(estimate).age_s == 600 + UNKNOWN_DOWNTIME_S
    witness.wake(9660.0, 9660.0, [], [Fix(9660.0, 0.0, 0.0, 9660.0)])
    restarted.wake(9660.0, 60.0, [], [])
    restarted.agreeing([Message(0, 0, 9660.0, 0, b"", False, witness.tick)])
    assert restarted.vouch(estimate._replace(age_s=660.0)).age_s == 660


@pytest.mark.parametrize("is_proven", [False, True])
def test_the_age_is_not_too_young_after_a_clock_that_dated_evidence_ahead_is_mended(is_proven):
    """Unless the first life has a proof, its evidence is from 1,000 s, and not from 9,000 s."""
    model, disk = model_of(DataSheet(), BOX, 60.0), MemoryDisk("a")
    first, estimate = Timekeeper(model, disk, 1, 9000.0), Estimate(0, 0.0, 0, 0, 0, 0, 0, (CIRCLE,))
    first.wake(9000.0, 0.0, [], [Fix(9000.0, 0.0, 0.0, 9000.0)] * is_proven)
    first.vouch(estimate)
    disk.commit(Changes(evidence_s=9000.0))
    second = Timekeeper(model, disk, 1, 9600.0)
    second.wake(9600.0, 0.0, [], [])
    second.vouch(estimate._replace(age_s=600.0))
    second.wake(9660.0, 60.0, [], [Fix(9660.0, 0.0, 0.0, 9660.0)])
    age_s = second.vouch(estimate._replace(age_s=660.0)).age_s
    assert age_s == 660 if is_proven else 8660 <= age_s <= 9660


@pytest.mark.parametrize(("evidence_s", "least_s"), [(4000.0, 220), (4400.0, 120)])
def test_a_stake_that_has_heard_others_but_has_no_evidence_counts_from_its_boot(evidence_s, least_s):
    def age_s(keeper, since_s):
        return keeper.vouch(Estimate(0, keeper.now_s - since_s, 0, 0, 0, 0, 0, (CIRCLE,))).age_s

    model, disk = model_of(DataSheet(), BOX, 60.0), MemoryDisk("a")
    Timekeeper(model, disk, 1, 4000.0)
    disk.commit(Changes(evidence_s=4000.0))
    second, ages_s = Timekeeper(model, disk, 1, 4300.0), []
    for timer_s in (0.0, 60.0, 120.0):
        second.wake(4300 + timer_s, timer_s, [], [])
        second.agreeing([Message(0, 0, second.now_s, 0, b"", False, second.tick)] * (timer_s == 60))
        ages_s.append(age_s(second, 4000))
    assert ages_s == [300 + UNKNOWN_DOWNTIME_S, 60, 120]
    disk.commit(Changes(evidence_s=evidence_s))
    assert least_s <= age_s(Timekeeper(model, disk, 1, 4520 - 61.0), evidence_s)


def test_a_stake_with_no_evidence_to_date_back_sees_even_a_small_step_back(tmp_path):
    def faults(ids):
        some = {"ids": ids[:5]}
        return [{"kind": "silence", "start_s": 0, "select": some}, clock(550, some, step_s=-300), crash(540, some, 60)]

    report, ids = run(tmp_path, faults, 20)
    assert alarmed(report) == set(ids[:5])


def silent_restart(folder, down_s, step_s):
    drawn = survey(Layout(50, gps=5, seed=3), 70)
    some = {"ids": drawn.stakes.ids[20:23]}
    silence = {"kind": "silence", "start_s": 0, "select": some}
    drawn.settings["fault"] = [silence, clock(400, some, step_s=step_s), crash(300, some, down_s)]
    run_sim(load_scenario(drawn.write(folder)), folder / "run", 1)
    return check_runs(folder / "run", central=False)


def test_region_and_age_allow_for_a_downtime_that_the_clock_hides_entirely(tmp_path):
    assert silent_restart(tmp_path, 3100, -3000).promises["widening"].holds


def test_a_step_back_that_is_two_rounds_longer_than_the_downtime_is_seen(tmp_path):
    drawn, everyone = survey(Layout(20, gps=4, seed=3), 80), {"all": True}
    drawn.settings["fault"] = [crash(2700, everyone, 2000), clock(2800, everyone, step_s=-2120)]
    run_sim(load_scenario(drawn.write(tmp_path)), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).promises["widening"].holds


@pytest.mark.parametrize(("step_s", "until_s"), [(0.001, 3000), (-1000, 3000), (DAY_S, 3600)])
def test_no_evidence_is_older_than_its_stake_once_the_time_is_proven_after_a_restart(tmp_path, step_s, until_s):
    """A district whose clocks are ahead must first be outvoted, stake by stake."""
    report, _ = run(
        tmp_path, lambda ids: [clock(1300, s := {"ids": ids[:15]}, step_s=step_s), crash(1200, s, 1200)], 65
    )
    rows = report.run.record.table("estimates").to_pylist()
    assert all(row["age_s"] <= row["t_s"] + 0.01 for row in rows if not 2400 <= row["t_s"] < until_s)


@pytest.mark.parametrize("has_fixes", [False, True])
def test_a_sound_clock_keeps_its_epoch_through_a_wrong_survey_time_and_a_lost_disk(tmp_path, has_fixes):
    def faults(ids):
        wrong, sound = {"ids": ids[3:]}, {"ids": ids[:3]}
        outage = [] if has_fixes else [{"kind": "gps_outage", "start_s": 0, "select": ALL}]
        return [clock(0, wrong, step_s=DAY_S), crash(0, sound, 600), crash(1500, sound, disk="empty"), *outage]

    report, ids = run(tmp_path, faults, 40)
    assert alarmed(report) == set(ids[3:] if has_fixes else ids[:3])


def test_drifting_clocks_stay_together_and_within_the_budget(tmp_path):
    def faults(ids):
        return [{"kind": "silence", "start_s": 30_000, "duration_s": 1200, "select": {"ids": ids[:10]}}]

    report, _ = run(tmp_path, faults, 600, radio={"clock_drift_ppm": 3000})
    assert not list((tmp_path / "run").glob("logs/*"))  # no stake had to take another's time
    assert report.series["usable_share"][-1] >= 0.9


def test_the_allowance_for_drift_is_not_taken_back_when_a_silent_stake_slows_down():
    model = model_of(DataSheet(radio=RadioSheet(clock_drift_ppm=50)), BOX, 60.0)
    keeper, lobe = Timekeeper(model, MemoryDisk("a"), 0, 0.0), CIRCLE._replace(a=2.0, b=2.0)
    fast, slow = (Estimate(0, age_s, 0, 0, vx, 0, 1e-5, (lobe,)) for age_s, vx in ((3000.0, 3e-5), (3060.0, 0.0)))
    widths_m = [keeper.vouch(each).region[0].a for each in (fast, slow, slow._replace(age_s=0.0))]
    assert widths_m[1] > widths_m[0] > widths_m[2] == 2


def test_a_slew_follows_most_neighbours_and_outlasts_a_restart():
    model, disk = model_of(DataSheet(), (0, 0, 1000, 1000), 60.0), MemoryDisk("a")
    own = Timekeeper(model, disk, 0, 0.0)
    others = [Timekeeper(model, MemoryDisk("b"), 0, 0.0) for _ in range(4)]
    for t_s in np.arange(60.0, 900.0, 60.0).tolist():
        for other, lead_s in zip(others, (50, 50, 50, -70), strict=True):
            other.wake(t_s + lead_s, None, [], [])
        own.wake(t_s, t_s, [], [])
        own.agreeing([Message(n, 0, own.now_s, 0, b"", False, other.tick) for n, other in enumerate(others)])
    assert own.now_s - t_s == pytest.approx(50, abs=5)
    assert Timekeeper(model, disk, 0, t_s + 10).now_s == pytest.approx(own.now_s + 10)


def keep_time(leads_s, queue_s, rounds):
    """Stakes that all hear each other, with clocks so far ahead. Returns how far ahead their times end."""
    model, rng = model_of(DataSheet(), BOX, 60.0), np.random.default_rng(0)
    keepers = [Timekeeper(model, MemoryDisk("a"), n, DAY_S + lead_s) for n, lead_s in enumerate(leads_s)]
    for timer_s in range(60, 60 * rounds + 1, 60):
        for keeper, lead_s in zip(keepers, leads_s, strict=True):
            keeper.wake(DAY_S + lead_s + timer_s, timer_s, [], [])
        said = [(n, each.tick, wire.section(wire.TIME, each.call())) for n, each in enumerate(keepers)]
        for own, keeper in enumerate(keepers):
            heard_s = (keeper.now_s + 1 + rng.uniform(*queue_s, len(said))).tolist()
            keeper.agreeing([Message(n, 0, heard_s[n], 0, body, False, tick) for n, tick, body in said if n != own])
    return [each.now_s - DAY_S - 60 * rounds for each in keepers]


@pytest.mark.parametrize("queue_s", [(22, 22), (25, 25), (40, 40), (60, 60), (0, 38), (0, 60), (10, 30)])
def test_radios_that_queue_their_frames_do_not_drag_the_time(queue_s):
    assert keep_time([0] * 6, queue_s, 1440) == [0] * 6


def test_a_stake_that_is_ahead_by_what_a_queue_could_explain_is_still_drawn_in():
    assert keep_time([50, 0, 0, 0, 0, 0], (0, 0), 60) == pytest.approx([0] * 6, abs=5)


def test_neighbours_that_see_a_little_lag_do_not_excuse_a_stake_that_is_far_ahead():
    ahead, little = Slew(20.0), Slew(20.0)
    little.leads = dict.fromkeys(range(6), -10.0)
    assert little.decide(4) == 0
    echoes = [Message(n, 0, 0.0, 0, wire.section(wire.TIME, little.say(4 * n + 4)), False, 1) for n in range(6)]
    steps_s = []
    for wake in (4, 12):
        ahead.hear(wake, echoes)
        ahead.leads = dict.fromkeys(range(6), -65.0)
        steps_s.append(ahead.decide(wake))
    assert steps_s == [0, -65]


def test_districts_of_drifting_clocks_stay_together(tmp_path):
    drawn = survey(Layout(50, gps=5, seed=8), 600, radio={"clock_drift_ppm": 3000})
    run_sim(load_scenario(drawn.write(tmp_path)), tmp_path / "run", 1)
    assert not list((tmp_path / "run").glob("logs/*"))


def test_a_neighbour_that_stays_ahead_is_followed_and_the_others_do_not_undo_that():
    slew, steps_s = Slew(20.0), []
    for wake, leads_s in enumerate([(0, 0, 0, 30)] * 3 + [(-25, -25, -25, 5)] * 2):
        slew.leads = dict(enumerate(map(float, leads_s)))
        steps_s.append(slew.decide(16 * wake + 4))
    assert steps_s == [0, 0, 15, 0, 0]


def test_three_claims_that_each_beat_the_next_cost_one_new_life():
    claims = [
        Claim(time_s, kept_s, merit_of(time_s - kept_s, False), AGREED)
        for time_s, kept_s in ((2000.0, 400.0), (6000.0, 600.0), (9000.0, 800.0))
    ]
    assert all(a.beats(b, 300) for a, b in zip(claims, [*claims[1:], claims[0]], strict=True))
    frames = []
    for sender, claim in enumerate(claims):
        framer = wire.Framer(sender, 0, 0, SEED, 243, 12)
        framer.tick = Timekeeper(model_of(SHEET, BOX, 60.0), MemoryDisk("b"), 0, claim.time_s).tick
        frames.append(Frame(50_000.0, *framer.frames(wire.section(wire.TIME, claim.pack()))))
    stake = Stake(StakeConfig("a", 0.0, BOX, 60.0, SHEET), MemoryDisk("a"), 50_000.0)
    stake.listen(50_000.0, frames, [], 0.0)
    assert sum("took the time" in note for note in stake.speak([]).notes) == 1


def test_claims_are_in_one_order_and_junk_is_none():
    lone_elder = Claim(9000.0, 9000.0, merit_of(0.0, False), ALONE)
    guess = Claim(5000.0, 100.0, merit_of(4900.0, True), AGREED)
    late = Claim(90_000.0, 100.0, merit_of(89_900.0, False), AGREED)
    early = Claim(9000.0, 130.0, merit_of(8870.0, False), AGREED)
    elder = Claim(99_000.0, 9000.0, merit_of(90_000.0, False), AGREED)
    ranked = [lone_elder, guess, late, early, elder]
    assert all(a.beats(b, 300) == (i > j) for i, a in enumerate(ranked) for j, b in enumerate(ranked))
    assert unpack_claim(elder.pack()) == elder
    assert unpack_claim(elder._replace(time_s=np.nan).pack()) is unpack_claim(b"short") is None


def lose_disk_and_clock(folder, first_round):
    drawn = survey(Layout(50, gps=5, seed=3), first_round + 70, radio={"budget_bytes_per_hour": 5000})
    drawn.settings["fault"] = [clock(60 * first_round, ALL, reset=True), crash(60 * first_round, ALL, 20, disk="empty")]
    run_sim(load_scenario(drawn.write(folder)), folder / "run", 1)
    return check_runs(folder / "run", central=False).promises


def test_the_loss_of_both_disk_and_clock_leaves_regions_honest_and_only_the_epoch_falls(tmp_path):
    promises = lose_disk_and_clock(tmp_path, 40)
    assert promises["honest"].holds and promises["widening"].counts.keys() <= {"epoch"}


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_the_epoch_of_every_placed_estimate_outlasts_the_loss_of_both_disk_and_clock(tmp_path, disk):
    drawn = survey(Layout(30, gps=5, seed=3), 110)  # a wiped receiver waits for witnesses, within `recovery`'s 50
    some = {"ids": drawn.stakes.ids[:8]}
    drawn.settings["fault"] = [clock(3600, some, reset=True), crash(3600, some, disk=disk)]
    run_sim(load_scenario(drawn.write(tmp_path)), tmp_path / "run", 1)
    rows = check_runs(tmp_path / "run", central=False).run.record.table("estimates").sort_by("t_s").to_pylist()
    for stake in some["ids"]:
        own = [row for row in rows if row["stake"] == stake]
        placed = [row["epoch"] for row in own if row["t_s"] > 3600 and row["region"][0]["a"] < 100]
        assert placed == sorted(placed) and placed[0] >= max(row["epoch"] for row in own if row["t_s"] < 3600)


@pytest.mark.parametrize("first_round", [3, 8, 16, 30, 56])
def test_the_budget_outlasts_the_loss_of_both_disk_and_clock(tmp_path, first_round):
    assert lose_disk_and_clock(tmp_path, first_round)["budget"].holds
