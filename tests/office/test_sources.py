"""What crews and timers really leave for `import`."""

import csv
import os
import shutil
from contextlib import closing
from pathlib import Path

import pyarrow as pa
import pytest

from icestake.office import importing
from icestake.office.reports import pack_items, with_serial
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ports import Reading, address
from icestake.stake.uplink.parcels import Item
from icestake.storage.csv_file import write_csv
from icestake.storage.holdings import dump_disks, held_table
from icestake.storage.lists import as_list
from tests.office.desk import START, A, B, Desk, contents, parcel, some, values
from tests.office.surveys import X, icestake, rows_of


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path, start=START)


def fetched(desk, survey="ours"):
    """The copy of a running stake's folder."""
    with closing(desk.disk("data", survey)) as disk:
        for reading in some(0, 12):
            disk.commit(Changes(add=[reading]))
        return shutil.copytree(desk.root / "data", desk.root / "stick") / disk.path.name


def test_a_folder_that_was_copied_twice_to_one_place_gives_all_its_readings(desk):
    fetched(desk)
    with closing(desk.disk("data")) as disk:
        disk.commit(Changes(add=some(12, 15)))
    shutil.copytree(desk.root / "data", desk.root / "stick", dirs_exist_ok=True)
    assert desk.take("stick").exit_code == 0 and desk.held() == values(some(0, 15))


@pytest.mark.parametrize(
    "spoil", [lambda log: log[:32768].ljust(len(log), b"\0"), lambda log: log[:32768], lambda _: b""]
)
def test_a_log_whose_end_is_zeros_or_missing_is_named_and_left_as_it_is(desk, spoil):
    log = Path(f"{fetched(desk)}-wal")
    log.write_bytes(spoil(log.read_bytes()))
    before, result = contents(log.parent), desk.take("stick")
    assert result.exit_code == 1 and str(log) in result.output and contents(log.parent) == before


def visited_twice(desk, first, restarts):
    """The second copy to the stick ends after the disk's file. Returns the first one's log. `whole` has it all."""
    disk = desk.disk("data", is_counted=True)
    disk.commit(first)
    stick = shutil.copytree(desk.root / "data", desk.root / "stick")
    for reading in some(3, 3 + restarts):
        disk.close()
        disk = desk.disk("data", is_counted=True)
        disk.commit(Changes(add=[reading]))
    with closing(disk):
        shutil.copytree(desk.root / "data", desk.root / "whole")
        return f"{shutil.copy(disk.path, stick)}-wal"


@pytest.mark.parametrize("restarts", [1, 2])
@pytest.mark.parametrize("first", [Changes(add=some(0, 3)), Changes(evidence_s=9.0)], ids=["readings", "none"])
def test_an_earlier_visits_log_does_not_pass_for_the_missing_one(desk, first, restarts):
    log, result = visited_twice(desk, first, restarts), desk.take("stick")
    assert result.exit_code == 1 and log in result.output
    assert desk.held() == values([*first.add, *some(3, 2 + restarts)])
    assert desk.take("whole").exit_code == 0 and desk.held() == values([*first.add, *some(3, 3 + restarts)])


def test_a_log_that_has_dropped_its_files_readings_is_not_taken_for_an_earlier_one(desk):
    with closing(desk.disk("data", is_counted=True)) as disk:
        disk.commit(Changes(add=some(0, 3)))
    with closing(desk.disk("data", is_counted=True)) as disk:
        entries = disk.log(some(0, 1)[0].b)
        disk.commit(Changes(collected=entries))
        disk.commit(Changes(drop=entries))
        assert entries and desk.take("data").exit_code == 0


def test_a_disk_that_an_earlier_release_took_back_and_closed_is_whole(desk):
    for is_counted, readings in (True, some(0, 3)), (False, some(3, 6)):
        with closing(desk.disk("data", is_counted=is_counted)) as disk:
            disk.commit(Changes(add=readings))
    result = desk.take("data")
    assert desk.held() == values(some(0, 6))
    assert result.exit_code == 0


def test_another_surveys_disk_is_refused_though_it_is_cut_short(desk):
    with closing(desk.disk("stick", "theirs")) as disk:
        disk.commit(Changes(add=some(0, 200)))
    os.truncate(disk.path, disk.path.stat().st_size - 1024)
    result = desk.take("stick", more=["--of-this-survey", disk.path])
    assert "is of the survey 'theirs" in result.output and not desk.held()


def test_sources_are_found_under_any_name_behind_links_and_inside_the_office(desk):
    with closing(desk.disk("elsewhere")) as disk:
        disk.commit(Changes(add=some(0, 3)))
    disk.path.rename(disk.path.with_name("by the hut.db"))
    desk.gateway("elsewhere", 0, 9000.0, parcel(some(3, 6)))
    next((desk.root / "elsewhere").glob("*.parcels")).rename(desk.root / "elsewhere" / "FILE0001.CHK")
    desk.listing("office/monday.txt", some(6, 9))
    assert desk.take("office").exit_code == 0
    (desk.root / "office" / "spool").symlink_to(desk.root / "elsewhere")
    (desk.root / "elsewhere" / "loop").symlink_to(desk.root / "office")
    assert desk.take("office").exit_code == 0 and desk.held() == values(some(0, 9))


def test_what_may_hold_readings_and_cannot_be_taken_is_named(desk):
    (disk := fetched(desk)).unlink()
    (desk.root / "stick" / "a1").symlink_to("private/icestake")
    shutil.make_archive(desk.root / "stick" / "b1", "zip", desk.root / "data")
    result = desk.take("stick")
    assert result.exit_code == 1 and all(name in result.output for name in (f"{disk}-wal", "stick/a1", "b1.zip"))


@pytest.mark.parametrize("filler", [b"\0", b"\xff"])
@pytest.mark.parametrize("kept", [0, 400])
def test_parcels_that_end_in_a_blank_sector_are_named(desk, filler, kept):
    desk.gateway("west", 0, 9000.0, *(parcel([each]) for each in some(0, 12)))
    (file,) = (desk.root / "west").iterdir()
    file.write_bytes(file.read_bytes()[:kept].ljust(file.stat().st_size, filler))
    assert f"{file} is damaged" in desk.take("west").output


def test_one_bad_byte_anywhere_costs_at_most_its_own_row(desk):
    desk.gateway("west", 0, 9000.0, *(parcel([each]) for each in some(0, 5)))
    for file in next((desk.root / "west").iterdir()), desk.listing("crew.csv", some(0, 5)):
        sound = file.read_bytes()
        for at in *range(0, len(sound), 23), sound.index(b"\n"), sound.index(b'"', sound.index(b"\n")):
            file.write_bytes(sound[:at] + bytes([sound[at] ^ 0x40]) + sound[at + 1 :])
            result, held = desk.take(file, out=f"{file.stem}{at}"), desk.held(f"{file.stem}{at}")
            assert len(held) >= 5 - result.exit_code and {*held} <= {*values(some(0, 5))}, (file, at)


def test_parcels_outlast_the_loss_of_their_files_first_block(desk):
    desk.gateway("west", 0, 9000.0, *(parcel([each]) for each in some(0, 200)))
    (file,) = (desk.root / "west").iterdir()
    file.write_bytes(bytes(4096) + file.read_bytes()[4096:])
    assert desk.take("west").exit_code == 1 and desk.held()[-130:] == values(some(70, 200))


def saved_again(path, change, columns=None):
    """As by a spreadsheet. Release 0.9.0 wrote the first ten columns, and 0.8.0 nine."""
    head, *rows = csv.reader(path.read_text().splitlines())
    with (saved := path.with_name("a copy.csv")).open("w", newline="", encoding="utf-8-sig") as file:
        csv.writer(file).writerows(row[:columns] for row in (head, *map(change, reversed(rows))))
    return saved


def rounded(decimals):
    return lambda row: [*row[:5], f"{float(row[5]):.{decimals}f}", *row[6:]]


def test_a_list_that_a_spreadsheet_saved_gives_its_rows_unless_it_changed_them(desk):
    path = desk.listing("crew.csv", some(0, 8))
    assert "4 rows that are cut short, damaged or edited" in desk.take(saved_again(path, rounded(1))).output
    assert desk.held() == values(some(0, 8)[::2])
    assert desk.take(saved_again(path, rounded(3))).exit_code == 0 and desk.held() == values(some(0, 8))
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
    assert "lacks some of the rows" in desk.take(path).output


@pytest.mark.parametrize(
    ("change", "said", "conflicts"),
    [
        (rounded(1), "has 4 rows that are cut short, damaged or edited", 0),  # they differ from their own ids
        (lambda row: [*row[:6], "2", *row[7:]], "gives 4 readings otherwise", 4),
    ],
    ids=["range", "count"],
)
def test_another_value_for_a_reading_is_reported_and_neither_counts_nor_replaces_it(desk, change, said, conflicts):
    readings = [each._replace(count=3) for each in some(0, 8)[1::2]]
    path = desk.listing("crew.csv", readings)
    result = desk.take(path, saved := saved_again(path, change, 10))
    assert result.exit_code == 1 and f"{saved} {said}" in result.output
    assert desk.held() == values(readings) and len(rows_of(desk.root / "office", "conflicts")) == conflicts
    assert [(row["range_m"], row["count"]) for row in desk.rows()["acks"]] == [each[1:] for each in values(readings)]


def test_a_rounded_list_from_before_checksums_and_ranges_in_ids_doubles_no_reading(desk):
    path = desk.listing("crew.csv", readings := some(0, 8)[1::2])
    saved = saved_again(path, lambda row: rounded(1)([row[0], row[1].partition("@")[0], *row[2:]]), 10)
    assert f"{saved} gives 4 readings otherwise" in desk.take(path, saved).output
    assert desk.held() == values(readings)


def test_a_key_is_one_reading_on_whichever_day_it_comes(desk):
    first = some(0, 1)[0]._replace(key="tape")
    assert desk.take(desk.listing("1.csv", [first]), desk.listing("2.csv", [first._replace(t_s=9e5)])).exit_code == 0
    assert desk.take(desk.listing("3.csv", [first._replace(t_s=5e5, range_m=9.0)])).exit_code == 1
    assert desk.held() == values([first])


def test_a_list_that_names_no_survey_is_taken_only_on_the_users_word(desk):
    old = saved_again(desk.listing("crew.csv", some(0, 4)), list, 9)
    assert "names no survey" in desk.take(old).output and not desk.held()
    assert desk.take(old, more=["--of-this-survey", old]).exit_code == 0 and desk.held() == values(some(0, 4))


def test_the_list_of_an_office_is_taken_by_its_own_survey_alone(desk):
    desk.take(desk.listing("crew.csv", some(0, 4)))
    assert icestake("readings", desk.root / "office", "--out", desk.root / "all.csv").exit_code == 0
    assert desk.take("all.csv", out="again").exit_code == 0 and desk.held("again") == desk.held()
    later = Desk(desk.root / "later", start=START.replace(year=2025))
    assert "is of the survey" in later.take(desk.root / "all.csv").output and not later.held()


def test_a_restore_during_an_import_is_noticed_and_the_next_import_mends_it(desk, monkeypatch):
    desk.gateway("west", 0, 9000.0, parcel(some(0, 3)))
    desk.take("west")
    backup = shutil.copytree(desk.root / "office", desk.root / "backup")
    desk.gateway("west", 0, 9000.0, parcel(some(3, 6)))
    desk.take("west")

    def restoring(*_):
        shutil.copytree(backup, desk.root / "office", dirs_exist_ok=True)
        return some(6, 12), True

    with monkeypatch.context() as patch:
        patch.setattr(importing, "read_crew_list", restoring)
        assert "lacks rows" in desk.take("west", desk.listing("crew.csv", [])).output
    assert desk.take("west").exit_code == 0 and desk.held() == values(some(0, 12))


def test_the_users_own_scenario_is_not_replaced_by_the_offices_copy(tmp_path):
    desk = Desk(tmp_path / "scenario", seed=7)
    before = desk.path.read_bytes()
    assert desk.take(desk.listing("crew.csv", []), out="..").exit_code == 2 and desk.path.read_bytes() == before


def test_an_id_without_its_range_is_no_second_reading(desk):
    held = held_table([("s0", some(0, 1))], {})
    renamed = held.set_column(1, "reading", pa.array([held["reading"][0].as_py().removesuffix("@40.0")]))
    write_csv(as_list(pa.concat_tables([held, renamed]), desk.told[0].survey), desk.root / "all.csv")
    assert desk.take("all.csv").exit_code == 0 and desk.held() == values(some(0, 1))


def test_what_a_gateway_warns_of_is_shown_by_every_import(desk):
    desk.gateway("west", 0, 9000.0, parcel(some(0, 3)))
    (desk.root / "west" / "problems.txt").write_text("notice 3 was passed over\n")
    assert all("notice 3 was passed over" in desk.take("west").stderr for _ in range(2))


OFFER = Entry(B, Reading(A, B, 700.0, 44.5, "tape"), unconfirmed=True)


@pytest.mark.parametrize("is_refused", [True, False])
def test_a_submission_whose_outcome_a_copy_cannot_know_is_named_until_another_source_has_it(desk, is_refused):
    with closing(desk.disk("data")) as disk:
        disk.commit(Changes(add=some(0, 2), enter=[OFFER]))
        shutil.copytree(desk.root / "data", desk.root / "stick")
        disk.commit(Changes(drop=[OFFER]) if is_refused else Changes(confirmed=[OFFER]))
    result = desk.take("stick")
    assert result.exit_code == 1 and "'tape' (44.5 m" in result.output and desk.held() == values(some(0, 2))
    assert desk.take("stick", "data").exit_code == is_refused
    assert desk.held() == values(some(0, 2) + [OFFER.reading] * (not is_refused))


def test_a_submission_is_taken_if_its_confirmation_may_be_in_a_lost_log(desk):
    with closing(desk.disk("data", is_counted=True)) as disk:
        disk.commit(Changes(enter=[OFFER]))
    with closing(desk.disk("data", is_counted=True)) as disk:
        disk.commit(Changes(confirmed=[OFFER]))
        shutil.copytree(desk.root / "data", desk.root / "stick", ignore=shutil.ignore_patterns("*-wal", "*-shm"))
    assert desk.take("stick").exit_code == 1 and desk.held() == values([OFFER.reading])


def test_news_of_a_stake_that_is_added_later_leaves_the_same_rows_as_if_it_had_been_there(desk):
    (items,) = pack_items(A, 600.0, [Item(590.0, address("new"), "opening", True)], 120)
    desk.gateway("west", 0, 900.0, with_serial(items, 1, True))
    assert desk.take("west").exit_code == 1
    lines = (table := desk.path.with_name("stakes.csv")).read_text().splitlines()
    added = dict(zip(lines[0].split(","), lines[-1].split(","), strict=True)) | {"id": "new", "x": str(X + 99)}
    table.write_text("\n".join([*lines, ",".join(added.values())]))
    assert desk.take("west").exit_code == desk.take("west", out="fresh").exit_code == 0
    assert desk.rows()["news"] == desk.rows("fresh")["news"] != []


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_a_hosts_saved_disks_still_know_an_open_submission(desk, is_confirmed):
    with closing(desk.disk("data")) as disk:
        disk.commit(Changes(enter=[OFFER._replace(unconfirmed=not is_confirmed)]))
    dump_disks(desk.root / "run", "host0-0", [disk.path])
    result = desk.take("run/disks", more=["--of-this-survey", desk.root / "run" / "disks"])
    assert (result.exit_code == 0) == is_confirmed and desk.held() == values([OFFER.reading] * is_confirmed)


def test_an_open_submission_that_is_taken_from_a_damaged_disk_is_named(desk):
    with closing(desk.disk("data")) as disk:
        disk.commit(Changes(enter=[OFFER]))
    disk.path.rename(f"{disk.path}.damaged")
    assert "'tape' may have been refused" in desk.take("data").output and desk.held() == values([OFFER.reading])
