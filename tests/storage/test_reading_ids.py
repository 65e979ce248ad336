"""A measured reading's id has its range. Release 0.10.0's had none, and what it wrote is neither doubled nor lost."""

import csv
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pytest

from icestake.record.check import check_runs
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import Changes, Entry, reading_id
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Reading, address
from icestake.storage.holdings import held_table
from icestake.storage.memory import MemoryDisk
from icestake.storage.reading_ids import as_recorded
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk, read_entries
from tests.office.surveys import icestake, rows_of

A, B, KEEPER = map(address, "abk")
CASE = Path(__file__).parents[1] / "cases" / "release-0.10.0" / "survey.tar.xz"


@pytest.fixture
def old(tmp_path):
    """Two stopped hosts with their `--data` folders, a sim, the lists of both, and an office made of the first list."""
    shutil.unpack_archive(CASE, tmp_path)
    for host in "01":
        (data,) = (tmp_path / f"data{host}").iterdir()
        (note := tmp_path / f"run{host}" / "disks" / f"host{host}.folder").write_text(
            note.read_text().replace(note.read_text().strip(), str(data))
        )
    return tmp_path


def listed(path):
    return sorted(tuple(row.values())[:7] for row in csv.DictReader(path.read_text().splitlines()))


def taken_on(disk, range_m):
    ledger = Ledger(A, disk, 60.0, 0.0)
    ledger.measured(B, 92.0, range_m)
    ledger.sync(92.0)
    (reading,) = disk
    return reading


def test_readings_of_two_lives_at_one_second_have_two_ids():
    old, new = (taken_on(MemoryDisk("a"), range_m) for range_m in (54.71, 54.47))
    assert reading_id(old) != reading_id(new)


def test_a_crew_gets_the_copy_of_an_earlier_lifes_reading_of_the_same_second():
    old, new = taken_on(MemoryDisk("a"), 54.71), taken_on(disk := MemoryDisk("a"), 54.47)
    disk.commit(Changes(enter=[Entry(KEEPER, old)]))
    assert sorted(Ledger(A, disk, 60.0, 600.0, is_restart=True).uncollected()[0]) == [new, old]


@pytest.mark.parametrize("is_file", [False, True])
def test_a_disk_keeps_two_readings_of_one_second_apart(tmp_path, is_file):
    disk = SqliteDisk(disk_path(tmp_path, "a")) if is_file else MemoryDisk("a")
    low, middle, high = (Entry(B, Reading(A, B, 92.0, range_m)) for range_m in (54.47, 54.6, 54.71))
    disk.commit(Changes(enter=[high, low, middle, low]))
    disk.commit(Changes(drop=[middle], collected=[low]))
    assert disk.log(B) == [low._replace(collected=True), high]


def test_a_table_names_readings_as_a_stake_does():
    readings = [Reading(A, B, -5.0, range_m) for range_m in (0.0, 0.07, 40.0, 54.7, 123456.78)]
    assert held_table([("a", readings)], {})["reading"].to_pylist() == list(map(reading_id, readings))


def test_of_two_readings_that_had_one_id_the_first_keeps_it():
    stem = reading_id(Reading(A, B, 92.0, 1.5)).partition("@")[0]
    recorded = pa.table({"reading": [stem, stem], "range_m": [1.5, 2.5]})
    rows = pa.table({"reading": [f"{stem}@1.5", stem, f"{stem}@3.5", "key@1.5"], "range_m": [1.5, 2.5, 3.5, 1.5]})
    assert as_recorded(rows, recorded)["reading"].to_pylist() == [stem, f"{stem}@2.5", f"{stem}@3.5", "key@1.5"]


def test_a_disk_of_format_2_opens_whole_and_stays_one_that_its_release_can_open(old):
    path = next(old.glob("data0/*/s0-*.sqlite"))
    entries = read_entries(path)
    with closing(sqlite3.connect(path)) as before:
        slots, header = (before.execute(each).fetchall() for each in ("SELECT * FROM slots", "PRAGMA user_version"))
    first = next(each for each in entries if not each.reading.key)
    namesake = first._replace(reading=first.reading._replace(range_m=1.0))
    with closing(SqliteDisk(path)) as disk:
        assert disk.memo() and disk.find("tape").range_m == 45.3
        disk.commit(Changes(enter=[namesake]))
    assert sorted(read_entries(path)) == sorted([*entries, namesake]) and any(each.collected for each in entries)
    with closing(sqlite3.connect(path)) as after:
        assert [after.execute(each).fetchall() for each in ("SELECT * FROM slots", "PRAGMA user_version")] == [
            slots,
            header,
        ]


@pytest.mark.parametrize("disks", ["as they were", "rewritten", "gone"])
def test_hosts_readings_are_listed_once_under_the_ids_that_they_were_acknowledged_with(old, disks):
    then = listed(out := old / "readings.csv")
    for path in [*old.glob("data?/*/*.sqlite"), *old.glob("run?/disks/*.sqlite")] * (disks == "rewritten"):
        readings = read_disk(path)
        with closing(SqliteDisk(path)) as disk:
            disk.peers()
        assert sorted(read_disk(path)) == sorted(readings)
    for folder in ("run1", "data1") * (disks == "gone"):  # the other host's mirror stands in
        shutil.rmtree(old / folder)
    assert icestake("readings", *old.glob("run?"), "--out", out).exit_code == 0
    if disks == "gone":
        assert {row[1].partition("@")[0] for row in listed(out)} == {row[1] for row in then}
        assert len({row[1] for row in listed(out)}) == len({row[1] for row in then})
    else:
        assert listed(out) == then
    assert not list(old.glob("*.earlier-*"))


def test_a_sim_is_judged_and_listed_as_then_though_a_later_release_acknowledges_its_readings_again(old):
    then, acks = listed(old / "sim.csv"), Record(old / "sim").table("acks").to_pylist()
    with RecordWriter(old / "sim", "later") as writer:
        for row in acks:
            writer.ack(*(row | {"reading": f"{row['reading']}@{row['range_m']}"}).values())
    durable = check_runs([old / "sim"], central=False).to_json()["promises"]["durable"]
    assert (durable["holds"], durable["acknowledged"]) == (True, len({row["reading"] for row in acks}))
    assert icestake("readings", old / "sim", "--out", old / "now.csv").exit_code == 0
    assert listed(old / "now.csv") == then


@pytest.mark.parametrize("is_old_first", [True, False])
def test_an_office_takes_each_reading_once_under_either_id(old, is_old_first):
    then = rows_of(old / "office", "collected")
    sources = [old / "readings.csv", *old.glob("data?/*/*.sqlite"), old / "office"]
    out = shutil.copytree(old / "office", old / "going-on") if is_old_first else old / "new"
    for source in sources:
        more = [
            "--scenario",
            old / "scenario.toml",
            "--out",
            out,
            *["--of-this-survey", source] * (source.suffix == ".sqlite"),
        ]
        assert icestake("import", source, *more).exit_code == 0
    now = rows_of(out, "collected")
    assert len(now) == len(rows_of(out, "acks")) == len(then) and not rows_of(out, "conflicts")
    names = sorted(row["reading"] if is_old_first else row["reading"].partition("@")[0] for row in now)
    assert names == sorted(row["reading"] for row in then)
