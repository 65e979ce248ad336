import json
import os
import random
import shutil
import zlib
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest
from click.testing import CliRunner
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from icestake.cli import main
from icestake.engines.device.config import load_config
from icestake.engines.device.notice import NONE, sign
from icestake.engines.device.trickle import Trickle
from icestake.engines.device.updates import Updates
from icestake.engines.sim import run_sim
from icestake.fleet.handheld import HandheldFile
from icestake.record.check import check_runs
from icestake.stake.ports import Frame
from icestake.stake.radio import wire
from icestake.world.scenario import load_scenario
from icestake.world.settings import MIN_PAYLOAD_BYTES
from tests.draws import progress
from tests.fleet.test_provision import provision
from tests.fleet.test_rehearsal import survey
from tests.open_bugs.marks import expect_failure

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
PUBLIC = KEY.public_key().public_bytes_raw()
BOUND = "terrain.max_speed_m_per_day"
NOTICE = sign(1, 86400, {}, {BOUND: 6}, KEY)


class Strip:
    """Radios in a line, each in earshot of two on either side, at 30% loss."""

    def __init__(self, count, seed=0):
        self.rng, self.t_s, self.off, self.sent_bytes = random.Random(seed), 0.0, set(), 0
        self.radios = [Trickle(n, PUBLIC, NONE, 60.0, self.rng) for n in range(count)]
        self.clock_errors_s = [0.0] * count

    def run(self, rounds):
        for _ in range(rounds):
            self.t_s += 60.0
            said = [
                radio.speak(self.t_s, self.t_s + error_s, lambda size: size <= MIN_PAYLOAD_BYTES)
                for radio, error_s in zip(self.radios, self.clock_errors_s, strict=True)
            ]
            self.sent_bytes += sum(len(frame) + 12 for frames in said for frame in frames)
            for n, radio in enumerate(self.radios):
                senders = {n - 2, n - 1, n + 1, n + 2} & set(range(len(said))) - self.off
                for frame in (frame for sender in sorted(senders) for frame in said[sender]):
                    assert n in self.off or self.rng.random() < 0.3 or radio.hear(frame, self.t_s)
        return [radio.notice for radio in self.radios]


@pytest.mark.parametrize("seed", range(10))
def test_a_notice_crosses_100_hops_and_then_costs_almost_nothing(seed):
    strip = Strip(200, seed)
    strip.run(200)
    strip.radios[0].offer(NOTICE)
    assert strip.run(300) == [NOTICE] * 200
    strip.run(120)
    strip.sent_bytes = 0
    strip.run(600)
    assert strip.sent_bytes / 200 / 10 < 0.01 * 9000


def test_a_district_that_was_silent_learns_the_newest_of_two_notices_with_one_number():
    strip, rival = Strip(30), sign(1, 86400, {}, {BOUND: 7}, KEY)
    strip.off = set(range(10, 20))
    strip.radios[0].offer(NOTICE)
    strip.radios[-1].offer(rival)
    assert strip.run(300)[9:21] == [NOTICE, *[NONE] * 10, rival]
    strip.off = set()
    assert strip.run(120) == [max(NOTICE, rival, key=lambda each: each.rank)] * 30


def test_a_notice_under_another_key_goes_nowhere_and_blocks_no_true_one():
    strip = Strip(10)
    strip.radios[0].offer(sign(9, 0, {}, {BOUND: 0.1}, Ed25519PrivateKey.from_private_bytes(b"x" * 32)))
    assert strip.run(60)[1:] == [NONE] * 9
    strip.radios[-1].offer(NOTICE)
    assert strip.run(60)[1:] == [NOTICE] * 9


def test_a_stake_whose_clock_is_a_day_off_changes_with_its_neighbours():
    strip = Strip(9)
    strip.clock_errors_s[4] = 86400.0
    strip.run(60)
    agreed_s = [radio.agreed_s(strip.t_s, strip.t_s + strip.clock_errors_s[n]) for n, radio in enumerate(strip.radios)]
    assert agreed_s == [strip.t_s] * 9


class Clock:
    t_s = 0.0

    def now_s(self):
        return self.t_s

    timer_s = now_s


@pytest.fixture
def fleet(tmp_path):
    provision(tmp_path, "--start", (datetime.now(UTC) - timedelta(days=1)).isoformat())
    return tmp_path / "fleet"


def settings(fleet, *arguments):
    return CliRunner().invoke(main, ["settings", str(fleet), *arguments])


def test_a_stake_keeps_its_notice_and_stays_on_its_release_if_the_new_one_is_missing(fleet):
    path, clock = fleet / "S1" / "stake.toml", Clock()
    path.write_text(
        path.read_text().replace("/var/lib/icestake", ".").replace("[devices]", '[devices]\nreleases = "."')
    )
    assert settings(fleet, f"{BOUND}=6", "--release", "9.9").exit_code == 0
    updates = Updates(partial(load_config, path), clock, [fleet])
    assert updates.report()["settings"]["pending"]["changes"] == {BOUND: 6, "release": "9.9"} and not updates.apply()
    clock.t_s = 3 * 86400.0
    assert updates.apply() and not updates.apply()
    restarted = Updates(partial(load_config, path), clock)
    assert restarted.config.told.sheet.terrain.max_speed_m_per_day == 6
    assert "release 9.9 is due" in restarted.report()["settings"]["problems"][0]
    assert load_scenario(fleet / "scenario.toml").sheet.terrain.max_speed_m_per_day == 6


def test_a_new_gateway_has_the_folder_that_notices_are_copied_into(fleet):
    Updates(partial(load_config, fleet / "S1" / "stake.toml"), Clock(), [inbox := fleet / "uplink" / "receipts"])
    assert inbox.is_dir()


def test_a_pending_change_can_be_called_off(fleet):
    settings(fleet, "radio.loss=0.2")
    assert "the settings that were provisioned" in settings(fleet).output
    assert (fleet / "settings-0002.notice").exists()


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["round_s=30"], "cannot change"),
        (['terrain.altimeter="live"'], "cannot change"),
        (["terrain.max_sped=6"], "max_sped"),
        ([f"{BOUND}=-1"], "max_speed_m_per_day"),
        ([f"{BOUND}=6,5"], "TABLE.KEY=VALUE"),
        (["--release", "../x"], "not the version"),
        (["release=0.9"], "--release"),
        (["radio.budget_bytes_per_hour=900"], "takes it back"),
        (["radio.collisions=true", "radio.bandwidth_bps=2.4"], "takes it back"),
        ([f"{BOUND}=6", "--at", "2020-01-01"], "must lie ahead"),
    ],
)
def test_a_change_that_no_stake_could_take_is_not_signed(fleet, arguments, cause):
    result = settings(fleet, *arguments)
    assert result.exit_code == 2 and cause in result.output and not list(fleet.glob("*.notice"))


@pytest.mark.parametrize(
    ("change", "cause"), [(f"{BOUND}=0.6", "2 m/day"), ("radio.frame_overhead_bytes=193", "gateway")]
)
def test_a_change_that_only_some_stakes_could_live_with_is_not_signed(fleet, change, cause):
    rows = ["id,x,y,z,gps,gateway,vx_m_per_day", "a,425000,5150000,2900,1,0,0", "b,425050,5150000,2900,0,1,2"]
    (fleet / "stakes.csv").write_text("\n".join(rows))
    assert cause in settings(fleet, change).output and not list(fleet.glob("*.notice"))
    assert settings(fleet, f"{BOUND}=2.5", "radio.budget_bytes_per_hour=3000", "--collected").exit_code == 0


def test_the_restart_at_a_change_closes_the_ground_for_20_rounds_at_most(tmp_path):
    path = survey(tmp_path, fault=[{"kind": "crash", "start_s": 3000, "duration_s": 1, "select": {"all": True}}])
    path.write_text(path.read_text().replace("30000", "6000"))
    run_sim(load_scenario(path), tmp_path / "run", 1)
    is_closed = check_runs(tmp_path / "run", central=False).scores.usable.mean(axis=1) < 0.9
    progress("reopens in 20 rounds", is_closed[45:].sum() <= 20, is_closed[45:].sum())


def test_a_neighbour_differs_only_if_it_has_said_so_since_the_change(fleet):
    settings(fleet, f"{BOUND}=6")
    clock, paths = Clock(), [fleet / name / "stake.toml" for name in ("S1", "=1+1")]
    for path in paths:
        path.write_text(path.read_text().replace("/var/lib/icestake", "."))
    own, other = Updates(partial(load_config, paths[0]), clock, [fleet]), Updates(partial(load_config, paths[1]), clock)
    for differing in ([], ["settings"]):
        own.sift([Frame(clock.t_s, payload) for payload in other.speak(lambda _: True)])
        clock.t_s = 3 * 86400.0
        own.apply()
        assert list(own.report()["settings"]["differing"].values()) == differing


@pytest.mark.parametrize(
    "change",
    ["radio.budget_bytes_per_hour=3000", "radio.edge_loss=0.6", "radio.bandwidth_bps=1000", "ranging.answer_bytes=16"],
)
def test_a_change_that_could_strand_readings_waits_for_their_collection(fleet, change):
    result = settings(fleet, change)
    assert result.exit_code == 2 and "collected" in result.output and not list(fleet.glob("*.notice"))
    assert settings(fleet, change, "--collected").exit_code == 0
    assert settings(fleet, "radio.budget_bytes_per_hour=12000").exit_code == 0


def test_changes_before_the_start_add_up_and_strand_nothing(tmp_path):
    provision(tmp_path, "--start", (datetime.now(UTC) + timedelta(days=9)).isoformat())
    settings(tmp_path / "fleet", "radio.budget_bytes_per_hour=3000")
    assert "3000" in settings(tmp_path / "fleet", f"{BOUND}=6").output
    assert settings(tmp_path / "fleet", "gps.interval_s=900", "--at", "+30d").exit_code == 0
    updates = Updates(partial(load_config, at_home(tmp_path / "fleet")), Clock(), [tmp_path / "fleet"])
    assert updates.report()["settings"]["changes"] == {"radio.budget_bytes_per_hour": 3000, BOUND: 6}


def at_home(fleet):
    path = fleet / "S1" / "stake.toml"
    path.write_text(path.read_text().replace("/var/lib/icestake", "."))
    return path


@pytest.mark.parametrize(("kept", "again"), [(0, 1), (1, 1), (1, 2)])
def test_a_notice_from_a_restored_folder_undoes_nothing_and_is_reported(fleet, monkeypatch, kept, again):
    path, clock = at_home(fleet), Clock()
    monkeypatch.setattr("icestake.fleet.settings.Clock", lambda *_: clock)
    updates = Updates(partial(load_config, path), clock)

    def send(change):
        notice = settings(fleet, change).output.split("Wrote ")[1].split(". Copy")[0]
        clock.t_s += 2 * 86400
        os.utime(shutil.copy(notice, path.with_name("sent.notice")), (2**32, 2**32))
        updates.apply()
        return updates.report()["settings"]

    send("radio.loss=0.2")
    in_force = send(f"{BOUND}=6")["changes"]
    for lost in sorted(fleet.glob("*.notice"))[kept:]:
        lost.unlink()
    for _ in range(again):
        state = send("gps.interval_s=300")
        assert state["changes"] == in_force and "lacks the fleet's notice 2" in state["problems"][0]
    shutil.copy(next(path.parent.glob("S1*.notice")), fleet)
    assert not kept or "different copies" in settings(fleet, "gps.interval_s=300").output
    for stray in list(fleet.glob("settings-*.notice")):
        stray.unlink()
    state = send("gps.interval_s=300")
    assert state["changes"] == in_force | {"gps.interval_s": 300} and not state["problems"]


def test_a_stake_without_the_offices_key_says_that_it_passes_a_notice_over(fleet):
    settings(fleet, f"{BOUND}=6")
    (path := at_home(fleet)).write_text(path.read_text().replace("office_key", "# office_key"))
    assert "office_key" in Updates(partial(load_config, path), Clock(), [fleet]).report()["settings"]["problems"][0]


@pytest.mark.parametrize("has_own_file", [True, False])
def test_a_replacement_gets_what_its_fleet_has_even_after_a_change(fleet, has_own_file):
    settings(fleet, f"{BOUND}=6")
    provisioned, spare = load_config(fleet / "S1" / "stake.toml"), fleet.parent / "spare.toml"
    if not has_own_file:
        shutil.rmtree(fleet / "S1")
    CliRunner().invoke(main, ["stake", str(spare), "--write", "S1", "--scenario", str(fleet / "scenario.toml")])
    assert load_config(spare) == provisioned and provisioned.office_key


def test_a_replacement_holds_the_newest_notice_before_it_has_heard_anyone(fleet):
    settings(fleet, f"{BOUND}=6")
    words = ["stake", str(spare := fleet.parent / "spare.toml"), "--write", "S1", "--data", str(fleet.parent / "data")]
    assert "notices" in CliRunner().invoke(main, [*words, "--scenario", str(fleet / "scenario.toml")]).output
    updates = Updates(partial(load_config, spare), Clock(), spare=spare.parent / "notices", is_stake=True)
    assert updates.report()["settings"]["notice"] == 1


def test_no_replacement_is_written_from_a_fleets_scenario_alone(fleet):
    for path in list(fleet.glob("*/stake.toml")):
        path.unlink()
    spare = fleet.parent / "spare.toml"
    result = CliRunner().invoke(
        main, ["stake", str(spare), "--write", "S1", "--scenario", str(fleet / "scenario.toml")]
    )
    assert result.exit_code == 2 and "the fleet's keys" in result.output and not spare.exists()


def two_stakes(fleet):
    """Their files, after a change that is due in a day."""
    settings(fleet, f"{BOUND}=6")
    paths = [fleet / name / "stake.toml" for name in ("S1", "=1+1")]
    for path in paths:
        path.write_text(path.read_text().replace("/var/lib/icestake", "."))
    return [partial(load_config, path) for path in paths]


def converse(clock, rounds, *devices):
    for _ in range(rounds):
        clock.t_s += 60
        for each in devices:
            said = [Frame(clock.t_s, payload) for payload in each.speak(lambda _: True)]
            for other in set(devices) - {each}:
                other.sift(said)
            each.apply()
    return [each.report()["settings"]["changes"] for each in devices]


def test_clocks_that_are_reset_undo_no_change(fleet):
    loads, clock = two_stakes(fleet), Clock()
    for clock.t_s in 3 * 86400.0, -30 * 86400.0:
        assert converse(clock, 3, *(Updates(load, clock, [fleet]) for load in loads)) == [{BOUND: 6}] * 2


def test_one_fast_clock_brings_no_change_forward_for_good(fleet):
    (load, other), clock = two_stakes(fleet), Clock()
    fast = Updates(load, clock, [fleet])
    fast.lead_s = 9 * 86400.0
    converse(clock, 3, fast, Updates(other, clock, [fleet]))
    assert converse(clock, 1, Updates(load, clock)) == [{}]


def test_a_stake_that_lost_its_notice_in_a_storm_asks_as_soon_as_it_hears_frames_that_it_cannot_read(fleet):
    (load, other), clock = two_stakes(fleet), Clock()
    clock.t_s = 3 * 86400.0
    for _ in range(5):
        wiped, holder = Updates(load, clock), Updates(other, clock, [fleet])
        for _ in range(200):
            converse(clock, 1, wiped), converse(clock, 1, holder)
        wiped.sift([Frame(clock.t_s, *wire.Framer(7, 0, 0, 1234, 243, 12).frames(b""))])
        listened = wiped.must_listen
        assert converse(clock, 25, wiped, holder)[0] == {BOUND: 6} and listened and not wiped.must_listen
        next(fleet.glob("S1/*.notice")).unlink()


@pytest.mark.parametrize("signed", [2, 3, 20])
def test_a_restored_folder_that_gets_ahead_undoes_nothing(fleet, signed):
    (load, _), clock = two_stakes(fleet), Clock()
    clock.t_s = 3 * 86400.0
    updates = Updates(load, clock, [fleet])
    assert converse(clock, 1, updates) == [{BOUND: 6}]
    (fleet / "settings-0001.notice").unlink()
    assert all(settings(fleet, "gps.interval_s=300").exit_code == 0 for _ in range(signed))
    assert BOUND in converse(clock, 1, updates)[0]


def test_a_stake_that_missed_some_notices_takes_the_newest(fleet):
    (load, _), clock = two_stakes(fleet), Clock()
    updates = Updates(load, clock, [fleet])
    assert all(settings(fleet, f"gps.interval_s={n}00").exit_code == 0 for n in (2, 3, 4))
    for missed in sorted(fleet.glob("*.notice"))[:-1]:
        missed.unlink()
    updates.apply()
    assert updates.report()["settings"]["notice"] == 4


def test_a_notice_with_forebears_reads_as_it_did_without():
    signed = sign(3, 0, {}, {BOUND: 6}, KEY, (7, 8)).signed
    assert json.loads(zlib.decompress(signed[70:], wbits=-15)) == [{}, {BOUND: 6}]


def test_a_scenario_that_a_windows_editor_saved_can_be_changed(fleet):
    (path := fleet / "scenario.toml").write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert settings(fleet, f"{BOUND}=6").exit_code == 0


def test_a_stake_that_loses_its_data_folder_while_cut_off_keeps_the_settings_in_force(fleet, tmp_path):
    (load, other), clock, spare = two_stakes(fleet), Clock(), tmp_path / "etc"
    clock.t_s = 3 * 86400.0
    converse(clock, 3, Updates(load, clock, [fleet], spare=spare), Updates(other, clock, [fleet]))
    for clock.t_s in 4 * 86400.0, -30 * 86400.0:
        for path in list(fleet.glob("S1/S1-*")):
            path.unlink()
        assert converse(clock, 1, Updates(load, clock, spare=spare)) == [{BOUND: 6}]


def test_no_stake_is_added_outside_its_fleets_box(fleet):
    rows = (f"{name},{425_000 + 800 * n},5150000,2900,1\n" for n, name in enumerate(["S1", "near", "in", "out"]))
    (fleet / "stakes.csv").write_text("id,x,y,z,gps\n" + "".join(rows))
    for name, code in ("in", 0), ("out", 2):
        words = ["stake", str(path := fleet.parent / name), "--write", name, "--scenario", str(fleet / "scenario.toml")]
        result = CliRunner().invoke(main, words)
        assert (result.exit_code, path.exists(), "fleet's box" in result.output) == (code, not code, bool(code))


def test_a_stake_that_loses_every_copy_of_its_notice_while_cut_off_waits_for_the_settings_in_force(fleet):
    (load, other), clock = two_stakes(fleet), Clock()
    clock.t_s = 3 * 86400.0
    holder, blank = Updates(other, clock, [fleet]), Updates(load, clock, is_stake=True)
    for _ in range(300):
        converse(clock, 1, blank), converse(clock, 1, holder)
    for _ in range(150):
        assert blank.is_asking and blank.config == load({})
        converse(clock, 1, blank, holder)
        if not blank.is_asking:
            break
    assert blank.report()["settings"]["notice"] == 1
    assert converse(clock, 3, blank, holder)[0] == {BOUND: 6}


def test_a_blank_card_is_answered_at_once_in_a_fleet_without_notices_and_asks_only_in_its_first_life(fleet):
    (load, other), clock = two_stakes(fleet), Clock()
    converse(clock, 300, settled := Updates(other, clock))
    blank = Updates(load, clock, is_stake=True)
    assert blank.is_asking
    converse(clock, 2, blank, settled)
    assert not blank.is_asking and not Updates(load, clock, is_stake=True).is_asking
    assert not settled.report()["settings"]["differing"]


def test_the_office_judges_by_the_worst_radios_that_stakes_were_told_of(fleet, monkeypatch):
    clock = Clock()
    monkeypatch.setattr("icestake.fleet.settings.Clock", lambda *_: clock)
    for changes in ["radio.range_m=70", "ranging.sigma_m=0.5"], ["radio.range_m=120", "ranging.sigma_m=0.1"]:
        clock.t_s += 2 * 86400
        assert settings(fleet, *changes, "--collected").exit_code == 0
    sheet = load_scenario(fleet / "scenario.toml").sheet
    assert (sheet.link_range_m, sheet.radio.range_m, sheet.ranging.sigma_m) == (70, 120, 0.5)


def offices(fleet):
    sheet = load_scenario(fleet / "scenario.toml").sheet
    return sheet.terrain.max_speed_m_per_day, sheet.radio.range_m, sheet.ranging.sigma_m, sheet.link_range_m


@pytest.mark.parametrize("next_changes", [[], ["gps.interval_s=300"]])
def test_a_notice_that_never_came_into_force_leaves_the_office_as_it_was(fleet, next_changes):
    before, changes = offices(fleet), [f"{BOUND}=30", "radio.range_m=120", "ranging.sigma_m=2", "ranging.range_m=70"]
    assert settings(fleet, *changes, "--collected").exit_code == 0 and offices(fleet) == (30, 120, 2, 70)
    assert settings(fleet, *next_changes).exit_code == 0 and offices(fleet) == before


def test_calling_a_notice_off_keeps_what_stakes_once_ran_on(fleet, monkeypatch):
    clock = Clock()
    monkeypatch.setattr("icestake.fleet.settings.Clock", lambda *_: clock)
    for clock.t_s, changes in (1e5, [f"{BOUND}=6"]), (3e5, [f"{BOUND}=4"]), (5e5, [f"{BOUND}=9"]), (5e5, []):
        assert settings(fleet, *changes).exit_code == 0
    assert offices(fleet)[0] == 6


@pytest.mark.parametrize(
    "change",
    [
        *("radio.range_m=0.09", "radio.range_m=9", "radio.range_m=90000", "ranging.range_m=8", "ranging.sigma_m=0"),
        *("ranging.exchange_bytes=1000", "ranging.exchange_bytes=160", "gps.sigma_m=500", "gps.interval_s=600000"),
    ],
)
def test_a_slip_of_a_unit_or_a_digit_is_not_signed(fleet, change):
    result = settings(fleet, change, "--collected")
    assert result.exit_code == 2 and change.partition("=")[0] in result.output and not list(fleet.glob("*.notice"))


def rebooted(fleet, load, ahead_s):
    """It knew of the notice before that was due, and boots with its clock so far ahead of its timer."""
    Updates(load, clock := Clock(), [fleet])
    own = Clock()
    own.timer_s, own.now_s = clock.timer_s, lambda: clock.t_s + ahead_s
    return clock, Updates(load, own, is_stake=True)


def test_a_stake_that_boots_with_its_clock_far_ahead_takes_no_notice_early(fleet):
    load, other = two_stakes(fleet)
    clock, fast = rebooted(fleet, load, 30 * 86400.0)
    assert converse(clock, 60, fast) == [{}]
    assert converse(clock, 60, fast, neighbour := Updates(other, clock, [fleet])) == [{}, {}]
    fast.lead_s, fast.doubts_clock, clock.t_s = -30 * 86400.0, False, 3 * 86400.0
    assert converse(clock, 1, fast, neighbour) == [{BOUND: 6}] * 2


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_stake_that_was_off_at_a_change_still_makes_it(fleet, is_alone):
    load, other = two_stakes(fleet)
    clock, late = rebooted(fleet, load, 3 * 86400.0)
    (neighbour := Updates(other, clock, [fleet])).lead_s = 3 * 86400.0
    late.doubts_clock = not is_alone  # its own receiver has proved the time
    assert (converse(clock, 1, late) if is_alone else converse(clock, 2, late, neighbour))[0] == {BOUND: 6}


def test_a_fast_clock_takes_no_notice_early_though_the_data_folder_is_lost_too(fleet, tmp_path):
    (load, _), clock = two_stakes(fleet), Clock()
    Updates(load, clock, [fleet], spare=tmp_path / "etc")
    for path in list(fleet.glob("S1/S1-*")):
        path.unlink()
    clock.t_s = 30 * 86400.0
    assert converse(clock, 3, Updates(load, clock, spare=tmp_path / "etc", is_stake=True)) == [{}]


def test_the_office_goes_by_a_longer_range_again_once_stakes_do(fleet, monkeypatch, request):
    clock = Clock()
    monkeypatch.setattr("icestake.fleet.settings.Clock", lambda *_: clock)
    for clock.t_s, changes in (1e5, ["ranging.range_m=70"]), (3e5, ["ranging.range_m=90"]), (5e5, []):
        assert settings(fleet, *changes, "--collected").exit_code == 0
    expect_failure(request, "the office has one data sheet for a whole season")
    assert offices(fleet)[-1] == 90


def test_a_handheld_that_was_off_at_a_change_starts_on_the_new_speed_bound(fleet):
    settings(fleet, f"{BOUND}=6")
    load, clock = partial(load_config, fleet / "handheld.toml", model=HandheldFile), Clock()
    for clock.t_s, bound in (0.0, 3), (3 * 86400.0, 6):
        assert Updates(load, clock).config.told.sheet.terrain.max_speed_m_per_day == bound


@pytest.mark.parametrize(("heard_rounds", "is_listed"), [(10, False), (180, True)])
def test_a_neighbour_that_differed_briefly_is_not_listed_for_hours_after_its_link_fails(fleet, heard_rounds, is_listed):
    (load, other), clock = two_stakes(fleet), Clock()
    clock.t_s = 3 * 86400.0
    own, behind = Updates(load, clock, [fleet]), Updates(other, clock)
    for _ in range(heard_rounds):
        converse(clock, 1, own)
        own.sift([Frame(clock.t_s, payload) for payload in behind.speak(lambda _: True)])
        assert own.report()["settings"]["differing"]
    converse(clock, 61, own)
    assert bool(own.report()["settings"]["differing"]) == is_listed


@pytest.mark.parametrize("ahead_s", [3 * 86400.0, -30 * 86400.0])
@pytest.mark.parametrize(("bound", "budget"), [(6, 7000), (2.5, 12000)])
def test_a_lone_stake_that_was_off_at_a_change_takes_the_safer_of_each_setting(fleet, ahead_s, bound, budget):
    assert settings(fleet, f"{BOUND}={bound}", f"radio.budget_bytes_per_hour={budget}", "--collected").exit_code == 0
    clock, late = rebooted(fleet, partial(load_config, at_home(fleet)), ahead_s)
    for rounds in 0, 300:
        converse(clock, rounds, late)
        sheet = late.config.told.sheet
        assert sheet.terrain.max_speed_m_per_day == max(bound, 3)
        assert sheet.radio.budget_bytes_per_hour == min(budget, 9000)
