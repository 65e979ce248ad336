"""An office that lacks news which once had its receipt: it was restored, or is a copy, or another took the parcels."""

import shutil
from types import SimpleNamespace

import pytest

from icestake.engines import backhaul
from icestake.engines.device.outlets import Outlets
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.stake.core.alarms import Alarms
from icestake.stake.ports import Alarm, address
from icestake.stake.uplink.parcels import Item
from icestake.world.scenario import load_scenario
from tests.office.desk import ESTIMATE, B
from tests.office.surveys import gap, grid, icestake, losing, route, rows_of

HOUR_S = 3600


def simulate(folder, monkeypatch, hours, restored_h=None, **keys):
    """The office is backed up just before a gap opens, after six hours, beyond the fourth of six columns."""
    path = grid(folder, 6, 4, (0, 3, 5, 18, 21, 23), [6], duration_s=hours * HOUR_S, fault=[gap(6 * HOUR_S, 3)], **keys)
    return backed_up(path, folder, monkeypatch, 5.9, restored_h)


def backed_up(path, folder, monkeypatch, backup_h, restored_h):
    office, backup, receipts = folder / "run" / "office", folder / "backup", backhaul.Backhaul.receipts
    steps = [
        (backup_h, office, backup),
        *([(restored_h, backup, office), (restored_h + 3, office, folder / "then")] if restored_h else []),
    ]

    def meddling(self, t_s):
        if steps and t_s >= steps[0][0] * HOUR_S:
            self.flush()
            _, source, target = steps.pop(0)
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        return receipts(self, t_s)

    monkeypatch.setattr(backhaul.Backhaul, "receipts", meddling)
    run_sim(load_scenario(path), folder / "run", 1)
    return office


@pytest.mark.parametrize("has_alarms", [True, False], ids=["alarms", "readings alone"])
def test_a_restored_office_closes_the_ground_until_the_stakes_have_told_it_again(tmp_path, monkeypatch, has_alarms):
    if not has_alarms:
        monkeypatch.setattr(Alarms, "take", lambda _: [])
    office, then = simulate(tmp_path, monkeypatch, 36, restored_h=14, round_s=120), tmp_path / "then"
    banks = [row for row in range(24) if row % 6 in (3, 4)]
    assert not rows_of(then, "alarms") and Survey([then]).at().vanished[banks].all()
    assert (route(then, 0.5, 1), route(then, 0.5, 4.5)) == (0, 1)
    assert not Survey([office]).at().vanished.any()
    assert (route(office, 0.5, 2), route(office, 0.5, 4.5)) == (0, 1)
    full, told = ({each[1:] for each in standing_alarms(Record(each))} for each in (office.parent, office))
    assert told == full and bool(full) == has_alarms


def test_a_restored_office_learns_within_a_day_that_an_alarm_was_cleared(tmp_path, monkeypatch):
    off = {"kind": "crash", "start_s": 6 * HOUR_S, "duration_s": 13 * HOUR_S, "disk": "keep", "select": {"ids": ["s4"]}}
    slow = {"round_s": 600, "terrain": {"max_speed_m_per_day": 0.5}}
    path = grid(tmp_path, 3, 3, (0, 2, 5, 6, 8), [3], duration_s=54 * HOUR_S, fault=[off], **slow)
    office = backed_up(path, tmp_path, monkeypatch, 18.9, restored_h=26)
    assert standing_alarms(Record(tmp_path / "backup")) and not standing_alarms(Record(office.parent))
    assert not standing_alarms(Record(office))


def test_a_copy_whose_estimates_are_newer_than_its_hazards_is_refused(tmp_path, monkeypatch):
    office = simulate(tmp_path, monkeypatch, 9, round_s=120)
    for number, late in enumerate([("acks",), ("alarms",), ("acks", "alarms", "reported", "collected", "parts.txt")]):
        laptop = shutil.copytree(tmp_path / "backup", tmp_path / str(number))
        shutil.copytree(office, laptop, dirs_exist_ok=True, ignore=shutil.ignore_patterns(*late))
        assert route(laptop, 0.5, 4.5) == 2 and str(laptop / late[0]) in icestake("status", laptop).output
    listing = icestake("readings", laptop, "--out", tmp_path / "readings.csv")
    assert listing.exit_code and "lacks rows" in listing.output


def alarmed(folder, changes, faults, hours, lost_h):
    """s0 makes these changes to an alarm, by the minute. Its gateway loses all parcels between those hours."""

    class Alarmed(losing(lambda t_s, _: lost_h[0] < t_s / HOUR_S < lost_h[1])):
        def speak(self, ranges_m):
            if self.address == address("s0") and changes and self.now_s >= 60 * changes[0][0]:
                self.alarms.set(address("s11"), "clock", changes.pop(0)[1])
            return super().speak(ranges_m)

    crashes = [
        {
            "kind": "crash",
            "start_s": start_h * HOUR_S,
            "duration_s": span_h * HOUR_S,
            "disk": "keep",
            "select": {"ids": [name]},
        }
        for name, start_h, span_h in faults
    ]
    path = grid(folder, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=hours * HOUR_S, fault=crashes)
    run_sim(load_scenario(path), folder / "run", 1, make_stake=Alarmed)
    return [row for row in rows_of(folder / "run" / "office", "alarms") if row["kind"] == "clock"]


def test_an_alarm_that_reached_no_office_outlasts_its_stakes_restart(tmp_path):
    rows = alarmed(tmp_path, [(120, True)], [("s0", 3, 0.1)], 4.5, (1.9, 2.9))
    assert [(row["t_s"] // HOUR_S, row["raised"]) for row in rows] == [(2, True), (3, False)]


def test_news_is_sent_again_as_soon_as_its_gateway_returns(tmp_path):
    rows = alarmed(tmp_path, [(120, True), (130, False)], [("s4", 2.5, 1.5)], 4.45, (1.9, 2.5))
    assert [row["raised"] for row in rows] == [True, False]


def test_a_history_that_lacks_the_day_of_an_alarm_vouches_only_once_it_has_repeated_it(desk):
    devices = SimpleNamespace(data=desk.root / "data", uplink=None)
    outlets = Outlets(SimpleNamespace(told=desk.told[0], devices=devices, office_key=None))
    for hour, alarms in (20, [Alarm(B, "opening", True)]), (30, []), (50, []):
        outlets.take(hour * HOUR_S, SimpleNamespace(estimate=ESTIMATE, fill=None, alarms=alarms), [])
    first = min((desk.root / "data" / "history").iterdir()).rename(desk.root / "first.parcels")
    for source, expected in ("data", [False, True] * 2), (first, [False, True] * 3):  # only its standings vouch
        assert desk.take(source).exit_code == 0 and [row["complete"] for row in desk.rows()["estimates"]] == expected
        assert [each.t_s for each in standing_alarms(Record(desk.root / "office"))] == [20 * HOUR_S]


def test_a_gateway_sets_aside_the_restart_that_its_wrong_clock_dated_ahead(desk):
    devices = SimpleNamespace(data=desk.root / "data", uplink=desk.root / "uplink")
    outlets = Outlets(SimpleNamespace(told=desk.told[0], devices=devices, office_key=None))
    for t_s, alarms in (9 * HOUR_S, []), (HOUR_S, [Alarm(B, "lost", True)]):
        sent = [desk.report(t_s, *alarms, is_boot=True)]
        outlets.take(t_s, SimpleNamespace(estimate=ESTIMATE, fill=None, alarms=alarms, parcels=sent), [])
    assert desk.take("uplink").exit_code == 0 and standing_alarms(Record(desk.root / "office"))


def test_a_restored_office_gets_its_lost_readings_from_the_stakes_within_a_day(tmp_path, monkeypatch):
    office = simulate(tmp_path, monkeypatch, 66, restored_h=40, round_s=600, terrain={"max_speed_m_per_day": 1})
    taken = {row["reading"] for row in rows_of(office.parent, "acks") if row["t_s"] < 24 * HOUR_S}
    held = {row["reading"] for row in rows_of(office, "acks")}
    assert taken & held
    assert taken <= held


def test_an_alarm_whose_clear_was_lost_ends_only_with_a_whole_standing_that_leaves_it_out(desk):
    items = [Item(HOUR_S, B, kind, True) for kind in ("gps", "lost", "cut")]

    def standing(hour, *parcels):
        desk.gateway("west", 0, hour * HOUR_S, *parcels)
        assert desk.take("west").exit_code == 0
        return {each.kind for each in standing_alarms(Record(desk.root / "office"))}

    assert standing(9, *desk.standing(HOUR_S, *items)) == {"gps", "lost", "cut"}
    first, second = desk.standing(300 * HOUR_S, *items[::2], most_bytes=30)
    assert (standing(301, first), standing(302, second)) == ({"gps", "lost", "cut"}, {"gps", "cut"})
    assert desk.take("west", out="anew").exit_code == 0 and desk.rows("anew") == desk.rows()


def test_a_restored_office_gets_again_what_a_stake_took_that_has_since_died(tmp_path, monkeypatch):
    death = {"kind": "crash", "start_s": 4.9 * HOUR_S, "disk": "empty", "select": {"ids": ["s4"]}}
    path = grid(tmp_path, 3, 3, (0, 2, 5, 6, 8), [3], duration_s=20 * HOUR_S, fault=[death], round_s=120)
    office = backed_up(path, tmp_path, monkeypatch, 0, restored_h=5)
    taken = {row["reading"] for row in rows_of(office.parent, "acks") if row["a"] == "s4"}
    assert taken and taken <= {row["reading"] for row in rows_of(office, "acks")}
