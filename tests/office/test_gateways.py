"""From the stakes to RUN/office/ and back, in emulated runs."""

import csv
import math
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest

from icestake import open_run
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.field.status import read_status
from icestake.field.survey import Survey
from icestake.record.alarms import standing_alarms
from icestake.record.check import check_runs
from icestake.record.reader import Record
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import address
from icestake.stake.uplink import cargo, words
from icestake.stake.uplink.periods import sweep_of
from icestake.storage.salvage import entries_in
from icestake.world.run_folder import load_run_scenario
from icestake.world.scenario import load_scenario
from tests.office.surveys import X, Y, gap, grid, icestake, losing, readings_in, route, rows_of

HOUR_S = 3600
GPS = 0, 5, 11, 36, 42, 47


def simulate(folder, gateways, hours, *faults, workers=1, make_stake=None):
    path = grid(folder, 12, 4, GPS, gateways, duration_s=hours * HOUR_S, fault=list(faults))
    run_sim(load_scenario(path), folder / "run", workers, make_stake=make_stake)
    return folder / "run"


def fault(kind, start_h, hours, rows, **keys):
    times = {"start_s": start_h * HOUR_S} | ({"duration_s": hours * HOUR_S} if hours else {})
    return {"kind": kind, **times, "select": {"ids": [f"s{row}" for row in rows]}, **keys}


@pytest.fixture(scope="module")
def gapped(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("gap"), [12], 3.5, gap(3 * HOUR_S, 7))


def test_a_gap_is_barred_in_the_office_within_30_rounds(gapped):
    office = gapped / "office"
    assert route(office, 1, 10, "--at", "175m") == 0
    assert route(office, 1, 10) == 1
    assert route(office, 1, 3) == 0


def test_every_field_tool_takes_the_office_and_check_refuses_it(gapped, tmp_path):
    office = gapped / "office"
    for command, out in ("map", "m.html"), ("export", "e.gpkg"), ("crevasses", "c.csv"), ("readings", "r.csv"):
        assert icestake(command, office, "--out", tmp_path / out).exit_code == 0
    assert "opening" in (status := icestake("status", office).output) and "the oldest is" in status
    assert "no truth" in icestake("check", office).output
    assert "needs a simulated run" in icestake("map", office, "--truth", "--out", tmp_path / "t.png").output
    assert not load_run_scenario(office).faults


def test_a_report_holds_the_whole_region_that_its_stake_published(gapped):
    published = rows_of(gapped, "estimates")
    lead_s = sweep_of(60.0).lead_s(12)
    reports = rows_of(gapped / "office", "estimates")
    assert len(reports) > 5 * 48
    for report in reports:
        own, (circle,) = [row for row in published if row["stake"] == report["stake"]], report["region"]
        rows = [min(own, key=lambda row: abs(row["t_s"] - report["t_s"]))]
        if report["items"] is None:  # a bit, which was set in the stake's turn before that time
            rows = [row for row in own if 0 <= report["t_s"] + 2 - row["t_s"] <= lead_s]
        assert any(
            all(math.hypot(e["x"] - circle["x"], e["y"] - circle["y"]) + e["a"] <= circle["a"] for e in row["region"])
            for row in rows
        )


def test_ground_closes_when_its_only_gateway_falls_quiet(tmp_path):
    """The wall leaves the east with a dead gateway, while its last reports are still narrow."""
    east = [row for row in range(48) if row % 12 > 5]
    run = simulate(tmp_path, [12, 23], 3.5, fault("crash", 2, None, [23]), fault("partition", 2, None, east))
    now = Survey([run / "office"]).at(2.4 * HOUR_S)
    far_east = now.stakes.stake % 12 > 8
    assert now.stakes.usable[far_east].all() and not now.usable[far_east].any()
    assert not Survey([run / "office"]).at().usable[far_east].any()
    assert route(run / "office", 1, 3) == 0
    visits = open_run(run / "office").at().changes("2h")["visits"]
    assert [visit["cause"] for visit in visits if "s47" in visit["stakes"]] == ["overdue"]


def test_a_gateway_whose_uplink_has_failed_gives_its_stakes_to_another(tmp_path):
    class Unplugged(Stake):
        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            return (
                output._replace(parcels=[]) if self.address == address("s23") and self.now_s > 1.5 * HOUR_S else output
            )

    assert not Survey([simulate(tmp_path, [12, 23], 5, make_stake=Unplugged) / "office"]).at().vanished.any()


def test_routes_heal_and_no_collected_reading_is_lost_while_gateways_and_relays_fail(tmp_path):
    disks = []

    def make_stake(config, disk, now_s):
        disks.append(disk)
        return Stake(config, disk, now_s)

    faults = [
        fault("crash", 1.05, 0.5, [23], disk="empty"),
        fault("crash", 1.1, 0.2, [2, 14, 26, 38], disk="empty"),
        fault("crash", 1.6, 1, [7, 19], disk="old"),
        fault("silence", 3, 1, [3, 4, 15, 16, 27, 28, 39, 40]),
        fault("crash", 12.05, None, [12]),
    ]
    run = simulate(tmp_path, [12, 23], 18, *faults, make_stake=make_stake)
    entries = [entry for disk in disks for peer in disk.peers() for entry in disk.log(peer)]
    told = {(reading_id(each.reading), each.reading.range_m) for each in entries if each.collected}
    held = Counter((row["reading"], row["range_m"]) for row in rows_of(run / "office", "acks"))
    assert told <= held.keys() and max(held.values()) == 1
    assert len(told) > 0.5 * len({row["reading"] for row in rows_of(run, "acks")})
    lately = [row for row in rows_of(run / "office", "estimates") if row["t_s"] > 12.5 * HOUR_S]
    assert len({row["stake"] for row in lately}) == 47 and {row["gateway"] for row in lately} == {"s23"}
    full, sent = ({each[1:] for each in standing_alarms(Record(folder))} for folder in (run, run / "office"))
    assert full and sent == full
    assert check_runs(run, central=False).to_json()["promises"]["budget"]["holds"]


def test_the_office_has_the_same_rows_on_any_number_of_workers(tmp_path):
    runs = [simulate(tmp_path / str(workers), [12, 23], 1.7, workers=workers) for workers in (1, 2)]
    for table in "estimates", "acks":
        assert rows_of(runs[0] / "office", table) == rows_of(runs[1] / "office", table) != []


def test_stakes_whose_gateway_never_starts_send_nothing_for_it(tmp_path):
    kinds = set()

    class Overheard(Stake):
        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            kinds.update(payload[:1] for payload in output.payloads)
            return output

    simulate(tmp_path, [12], 1.5, fault("crash", 0, None, [12]), gap(HOUR_S, 7), make_stake=Overheard)
    assert kinds and not kinds & {words.MARK, cargo.MARK}


def test_stakes_as_processes_reach_the_office_and_get_their_receipts(tmp_path):
    path, run = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=3 * HOUR_S), tmp_path / "run"
    command = [sys.executable, "-m", "icestake", "run", path, "--out", run]
    assert subprocess.run(command, capture_output=True, check=False).returncode == 0
    assert np.mean(Survey([run / "office"]).at().usable) > 0.9
    told = {reading_id(each.reading) for _, log in entries_in(run / "disks") for each in log if each.collected}
    assert told and told <= {row["reading"] for row in rows_of(run / "office", "acks")}


def test_a_later_report_does_not_reopen_a_gap_whose_alarms_were_lost(tmp_path):
    path = grid(tmp_path, 5, 4, (0, 4, 7, 15, 19), [5], duration_s=17 * HOUR_S, fault=[gap(2 * HOUR_S, 2)])
    run_sim(load_scenario(path), tmp_path / "run", 1, make_stake=losing(lambda t_s, _: 2 < t_s / HOUR_S < 12.2))
    office = tmp_path / "run" / "office"
    assert not Survey([office]).at().vanished.any() and route(office, 0.5, 3.5) == 1
    raised = Counter((row["stake"], row["about"], row["kind"], row["raised"]) for row in rows_of(office, "alarms"))
    assert max(raised.values()) == 1


def test_ground_whose_readings_do_not_arrive_is_first_said_to_have_none_and_then_closes(tmp_path):
    east = {address(f"s{row}") for row in range(48) if row % 12 > 5}

    def is_lost(_, parcel):
        return any(east & {each.a, each.b} for each in readings_in(parcel, 48))

    path = grid(tmp_path, 12, 4, GPS, [12], duration_s=54 * HOUR_S, round_s=600, terrain={"max_speed_m_per_day": 1})
    run_sim(load_scenario(path), tmp_path / "run", 1, make_stake=losing(is_lost))
    office, ends = tmp_path / "run" / "office", ("--from", f"{X + 44},{Y + 66}", "--to", f"{X + 440},{Y + 66}")
    assert "No range has been read along part of the way" in icestake("route", office, *ends, "--at", "20h").output
    assert (route(office, 1, 2), route(office, 1, 10)) == (0, 1)
    assert len(read_status([office])["silent"]) == Survey([office]).at().vanished.sum() > 0


def test_readings_that_only_the_office_still_has_are_listed_and_count_as_collected(tmp_path):
    wipe = fault("crash", 3.5, 0.1, range(12), disk="empty")
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=4 * HOUR_S, fault=[wipe])
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    sent = {row["reading"] for row in rows_of(run / "office", "acks")}
    code = icestake("readings", run, "--out", tmp_path / "all.csv").exit_code
    listed = {row["reading"] for row in csv.DictReader((tmp_path / "all.csv").read_text().splitlines())}
    assert sent and sent <= listed and code == bool({row["reading"] for row in rows_of(run, "acks")} - listed)
    durable = check_runs(run, central=False).to_json()["promises"]["durable"]
    assert durable["holds"] and durable["collected"] == len(sent)
