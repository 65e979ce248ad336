import json
import os
import shutil
import time
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import permutations
from pathlib import Path
from types import SimpleNamespace

import pytest
import shapely

from icestake.engines.backhaul import Backhaul
from icestake.engines.device import collection
from icestake.engines.device.outlets import Outlets
from icestake.field.survey import Survey
from icestake.field.zones.inspections import read_inspections, record_inspection, withdraw_inspection
from icestake.office.spool import Arrival, Label, Spool
from icestake.office.tables import Tables
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S, Alarm, Reading, address
from icestake.stake.uplink.parcels import code_of
from icestake.storage.csv_file import write_csv
from icestake.storage.holdings import held_table
from icestake.storage.lists import as_list
from icestake.world.scenario import load_scenario
from tests.office.desk import ESTIMATE, READINGS, A, B, Desk, contents, parcel, values
from tests.office.surveys import icestake, rows_of
from tests.world import support


def test_any_order_and_any_repeat_give_the_same_rows(desk):
    lost, cut = Alarm(B, "lost", True), Alarm(B, "cut", True)
    desk.gateway("west", 0, 200_000.0, parcel(READINGS[:3]), desk.report(1000, lost, cut))
    desk.gateway("east", 1, 190_000.0, parcel(READINGS[1:3]), desk.report(2000, cut, is_boot=True))
    write_csv(as_list(held_table([("s1", READINGS)], {A: "s0", B: "s1"}), desk.told[0].survey), desk.root / "crew.csv")
    assert desk.take("west", "east", "crew.csv").exit_code == 0
    assert [row["received_s"] for row in desk.rows()["acks"]] == [200_000, 190_000, 190_000, None]
    assert [each.kind for each in standing_alarms(Record(desk.root / "office"))] == ["cut"]
    for number, order in enumerate(permutations(("west", "east", "crew.csv"))):
        for source in (*order, order[0]):
            assert desk.take(source, out=str(number)).exit_code == 0
        assert desk.rows(str(number)) == desk.rows()
    assert desk.take("office", out="copy").exit_code == 0 and desk.rows("copy") == desk.rows()


@pytest.mark.parametrize("writes", range(8))
def test_no_receipt_is_left_until_every_row_is_synced(desk, monkeypatch, writes):
    parcels = parcel(READINGS), desk.report(1000, Alarm(B, "opening", True))
    spool, write, left = desk.gateway("west", 0, 200_000.0, *parcels), Tables._write, iter(range(writes))

    def dying(*arguments):
        if next(left, None) is None:
            raise KeyboardInterrupt
        write(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(Tables, "_write", dying)
        assert desk.take("west").exit_code
    assert spool.new_receipts() == []
    assert desk.take("west").exit_code == desk.take("west", out="calm").exit_code == 0
    assert spool.new_receipts() == list(map(code_of, parcels)) and desk.rows() == desk.rows("calm")


def test_what_cannot_be_taken_is_named_and_gets_no_receipt(desk):
    sound, stranger = parcel(READINGS[2:]), parcel([READINGS[0]._replace(b=address("new"))])
    foreign = desk.gateway("foreign", 0, 2e5, parcel(READINGS[:1]), survey="theirs")
    damaged, unlisted = desk.gateway("bad", 0, 2e5, parcel(READINGS[1:2]), sound), desk.gateway("new", 0, 2e5, stranger)
    (file,) = (desk.root / "bad").glob("*.parcels")
    file.write_bytes(file.read_bytes().replace(b"[200000.0", b"[200001.0", 1) + b'[2000,"02')
    result = desk.take("foreign", "bad", "new")
    assert result.exit_code == 1
    assert all(text in result.output for text in ("survey 'theirs'", f"{file} is damaged in 1 lines", "names 1 stakes"))
    assert [each.new_receipts() for each in (foreign, damaged, unlisted)] == [[], [code_of(sound)], []]
    assert [row["range_m"] for row in desk.rows()["acks"]] == [44.5, 44.75]


def test_an_office_that_has_lost_a_part_is_refused(desk):
    desk.gateway("west", 0, 2e5, parcel(READINGS), desk.report(1000, Alarm(B, "opening", True)))
    desk.take("west")
    shutil.rmtree(desk.root / "office" / "alarms")
    assert "is missing" in icestake("status", desk.root / "office").output and "is missing" in desk.take("west").output


def test_ids_and_keys_that_a_crews_list_guards_come_back_as_they_were(tmp_path):
    path = support.write(tmp_path, [{"id": "=a"}, {"id": "NA", "x": 40}], {})
    ids = {address(name): name for name in ("=a", "NA")}
    write_csv(
        as_list(held_table([("NA", [Reading(*ids, 60.0, 40.125, "+tape\u00e9")])], ids), ""), tmp_path / "crew.csv"
    )
    assert icestake("import", tmp_path / "crew.csv", "--scenario", path, "--out", tmp_path / "office").exit_code == 0
    (row,) = rows_of(tmp_path / "office", "acks")
    assert (row["reading"], row["a"], row["b"], row["range_m"]) == ("+tape\u00e9", "=a", "NA", 40.125)


def test_a_disk_of_the_first_format_is_taken_whole_and_left_as_it_is(tmp_path):
    old = Path(shutil.copytree(Path(__file__).parents[1] / "storage" / "format-1", tmp_path / "old"))
    before = {each: each.read_bytes() for each in old.iterdir()}
    stakes = [{"id": f"{n // 3},{n % 3}", "x": n // 3 * 40, "y": n % 3 * 40} for n in range(9)]
    path = support.write(tmp_path, [each | {"id": f'"{each["id"]}"'} for each in stakes], {})
    command = "import", old, "--scenario", path, "--out", tmp_path / "office"
    assert "names no survey" in icestake(*command).output and not rows_of(tmp_path / "office", "acks")
    assert icestake(*command, "--of-this-survey", old).exit_code == 0
    expected = sorted(reading[3] for reading in json.loads(before[old / "contents.json"])["readings"])
    assert sorted(row["range_m"] for row in rows_of(tmp_path / "office", "acks")) == expected
    assert {each: each.read_bytes() for each in old.iterdir()} == before


def collected_by_a_crew(desk, monkeypatch, readings, **changes):
    """As `stake --collect` writes it on a stake, which has no scenario to name its neighbours by."""
    monkeypatch.setattr(collection.control_socket, "request", lambda *_, **__: {"readings": readings, "mark": ""})
    config = SimpleNamespace(told=replace(desk.told[0], **changes), disk=Path("s0.sqlite"), survey="ours")
    return collection.collect(config, desk.root, {A: "s0"})[1]


def test_a_list_that_gives_neighbours_by_their_addresses_is_taken_whole(desk, monkeypatch):
    readings = [*READINGS, Reading(B, A, 700.0, 44.1), Reading(A, B, 800.0, 44.125, "tape")]
    assert desk.take(collected_by_a_crew(desk, monkeypatch, readings)).exit_code == 0
    assert [{row["a"], row["b"]} for row in desk.rows()["acks"]] == [{"s0", "s1"}] * len(readings)


def test_another_surveys_list_is_refused_though_its_stakes_have_the_same_ids(desk, monkeypatch):
    result = desk.take(collected_by_a_crew(desk, monkeypatch, READINGS, survey="theirs"))
    assert result.exit_code == 1 and "survey 'theirs'" in result.output and not desk.rows()["acks"]


@pytest.mark.parametrize(("survey", "taken"), [(None, len(READINGS)), ("last season's", 0)])
def test_a_copy_of_a_stakes_readings_is_taken_only_by_its_own_survey(desk, monkeypatch, survey, taken):
    monkeypatch.setattr(collection, "read_fetched", lambda _: (READINGS, set(), None, []))
    config = SimpleNamespace(
        told=replace(desk.told[0], survey=survey or desk.told[0].survey), disk=desk.path, survey="ours"
    )
    collection.copy_readings(config, desk.root / "copy.csv", {A: "s0"}, print)
    assert desk.take("copy.csv").exit_code == (not taken) and len(desk.rows()["acks"]) == taken


def test_a_part_that_is_put_back_from_an_old_backup_is_made_whole_again(desk):
    desk.gateway("west", 0, 2e5, parcel(READINGS[:1]))
    desk.take("west")
    old = (part := desk.root / "office" / "collected" / "day00000.parquet").read_bytes()
    desk.gateway("west", 0, 2e5, parcel(READINGS[1:]))
    desk.take("west")
    whole = desk.rows()
    part.write_bytes(old)
    assert desk.take("west").exit_code == 0 and desk.rows() == whole
    assert "Took 0 " in desk.take("west").output


@pytest.mark.parametrize("received_s", [None, 40 * DAY_S], ids=["in its own history", "at a gateway"])
def test_a_report_from_the_future_is_never_taken(tmp_path, monkeypatch, received_s):
    desk = Desk(tmp_path, start=datetime.now(UTC) - timedelta(hours=1))
    for t_s, at_s in (3500, received_s and 3500), (40 * DAY_S, received_s):
        Spool(tmp_path / "files", Label.of(desk.told[0]), DAY_S).append(t_s, [Arrival(at_s, desk.report(t_s))])
    assert "wrong clock" in desk.take("files").output
    assert Survey([tmp_path / "office"]).at().usable.all()
    later_s = time.time() + 40 * DAY_S
    monkeypatch.setattr(time, "time", lambda: later_s)
    (tmp_path / "office" / "imported.json").unlink()
    assert desk.take("files").exit_code == 0 and [row["t_s"] for row in desk.rows()["estimates"]] == [3500]


def test_a_stake_whose_time_is_put_back_sets_aside_what_it_had_dated_ahead(desk):
    """A crew may fetch it only after that date, when nothing else would show it to be wrong."""
    devices = SimpleNamespace(data=desk.root / "data", uplink=None)
    outlets = Outlets(SimpleNamespace(told=desk.told[0], devices=devices, office_key=None))
    for t_s in 3 * DAY_S, 5000, 9000, 8900:
        outlets.take(t_s, SimpleNamespace(estimate=ESTIMATE, fill=None, alarms=[]), [])
    assert desk.take("data").exit_code == 0 and [row["t_s"] for row in desk.rows()["estimates"]] == [5000, 9000]


def test_a_host_whose_office_was_lost_as_it_ran_makes_a_new_one_and_starts_without_any(desk):
    given = load_scenario(desk.path), desk.root, {A: "s0", B: "s1"}
    backhaul = Backhaul(*given)
    shutil.rmtree(desk.root / "office")
    backhaul.take(desk.told[0], 2e5, [parcel(READINGS)])
    assert backhaul.receipts(2e5) and desk.take("office", out="copy").exit_code == 0 and len(desk.held("copy")) == 4
    (desk.root / "office" / "run.json").unlink()
    Backhaul(*given)


def test_the_readings_in_a_file_that_a_gateway_set_aside_are_taken_and_nothing_else(desk):
    spool = desk.gateway("west", 0, 9e5, parcel(READINGS), desk.report(9e5, Alarm(B, "lost", True)))
    spool.set_aside_after(2e5)
    assert desk.take("west").exit_code == 0
    assert {name: len(rows) for name, rows in desk.rows().items() if rows} == {"acks": 4, "collected": 4}


def test_a_file_stays_set_aside_after_a_power_cut(desk, monkeypatch):
    spool, synced = desk.gateway("west", 0, 9e5, desk.report(9e5, Alarm(B, "lost", True))), []
    monkeypatch.setattr("os.fsync", lambda fd: synced.append(os.listdir(fd)))
    spool.set_aside_after(2e5)
    assert [name.rpartition(".")[2] for name in synced[-1]] == ["misdated"]


def test_a_list_that_is_cut_in_or_after_its_header_is_named_but_not_a_stakes_empty_one(desk, monkeypatch):
    assert desk.take(collected_by_a_crew(desk, monkeypatch, [])).exit_code == 0
    content = (path := collected_by_a_crew(desk, monkeypatch, READINGS)).read_bytes()
    for size in range(content.index(b"last_s"), content.index(b"\n") + 3):
        path.write_bytes(content[:size])
        assert (result := desk.take(path)).exit_code == 1 and str(path) in result.output, size


def test_another_value_from_a_gateway_is_kept_by_the_time_of_its_receipt_and_in_any_copy(desk):
    desk.take(desk.listing("crew.csv", [*READINGS, tape := READINGS[0]._replace(key="tape")]))
    spool = desk.gateway("west", 0, 2e5, sent := parcel([tape._replace(range_m=50.0)]))
    assert desk.take("west").exit_code == 1 and spool.new_receipts() == [code_of(sent)]
    desk.take("office", out="copy")
    assert [row["range_m"] for out in ("office", "copy") for row in desk.rows(out)["conflicts"]] == [50, 50]


def test_two_measured_readings_of_one_second_are_both_kept(desk):
    desk.take(desk.listing("crew.csv", READINGS))
    desk.gateway("west", 0, 2e5, parcel([namesake := READINGS[0]._replace(range_m=50.0)]))
    assert desk.take("west").exit_code == 0 and desk.held() == values([*READINGS, namesake])


def test_another_offices_inspections_come_with_its_rows_and_no_withdrawn_one_returns(desk):
    desk.take(desk.listing("crew.csv", READINGS))
    office, new = desk.root / "office", desk.root / "new"
    names = [record_inspection([office], t_s, 9e5, "", shapely.box(0, 0, 9, 9)) for t_s in range(4)]
    assert desk.take(shutil.copytree(office, desk.root / "backup"), out="new").exit_code == 0
    assert [each.name for each in read_inspections([new])] == names
    withdraw_inspection([office], names[0])
    for folder, name in (office, names[1]), (new, names[2]):
        (folder / "inspections" / f"{name}.json").unlink()
    before = contents(office)
    assert desk.take("office", "backup", out="new").exit_code == 0 and contents(office) == before
    assert [each.name for each in read_inspections([new])] == names[3:]
    (damaged := office / "inspections" / f"{names[3]}.json").write_text("{}")
    assert (result := desk.take("office", out="third")).exit_code == 1 and str(damaged) in result.output


def test_what_a_torn_office_made_of_its_lost_rows_still_bars_ground_and_shows_the_loss(desk):
    desk.gateway("west", 0, 2e5, parcel(READINGS), desk.report(1000, Alarm(B, "opening", True)))
    desk.take("west")
    whole = desk.rows()
    for name in "reported", "collected":
        shutil.rmtree(desk.root / "office" / name)
    assert desk.take("office", out="new").exit_code == 1 and desk.rows("new") == whole | {"collected": []}
    assert icestake("readings", desk.root / "new", "--out", desk.root / "all.csv").exit_code == 1
    assert desk.take("west", out="new").exit_code == 0 and desk.rows("new") == whole
