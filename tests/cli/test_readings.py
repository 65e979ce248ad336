import csv
import re

import pyarrow as pa
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.errors import UserError
from icestake.stake.ledger.disk import Changes, reading_id
from icestake.stake.ports import Reading, address
from icestake.storage.collected import save_collected
from icestake.storage.csv_file import write_csv
from icestake.storage.holdings import disk_folder, dump_disks, held_table
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path
from icestake.world.run_folder import refuse_own_file, start_run
from icestake.world.scenario import load_scenario

IDS = ["007", 'é, "x"/..', "=1+1", "-5"]


def new_run(folder, seed=1):
    folder.mkdir()
    with (folder / "stakes.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([("id", "x", "y", "gps"), *((name, 40 * i, 0, 1) for i, name in enumerate(IDS))])
    (folder / "s.toml").write_text(f'stakes = "stakes.csv"\nseed = {seed}\n')
    start_run(load_scenario(str(folder / "s.toml")), folder / "run", {})
    return folder / "run"


def readings(*args):
    return CliRunner().invoke(main, ["readings", *map(str, args)])


def test_two_machines_give_one_file_with_exact_values_and_no_formulas(tmp_path):
    first, second = new_run(tmp_path / "a"), new_run(tmp_path / "b")
    measured = Reading(address(IDS[0]), address(IDS[1]), 61.0, 45.67)
    submitted = Reading(address(IDS[2]), address(IDS[3]), 5.0, 0.1 + 0.2, "@tape")
    finished = MemoryDisk(IDS[0])
    finished.commit(Changes(add=[measured]))
    dump_disks(first, "host0", [finished])
    running = SqliteDisk(disk_path(disk_folder(second), IDS[3]))
    running.commit(Changes(add=[submitted]))
    disk_path(disk_folder(second), IDS[1]).write_bytes(b"junk" * 500)

    mean = Reading(address(IDS[0]), address(IDS[1]), 900.0, 45.5, "", 4, 600.0, 500.0)
    for run, t_s in ((first, 2000.0), (first, 3000.0), (second, 2000.0)):
        save_collected(run, "crew", t_s, held_table([(IDS[0], [mean])], {address(name): name for name in IDS}))

    result = readings(first, second, "--out", tmp_path / "out.csv")

    assert result.exit_code == 1
    assert "2 of 4 stakes" in result.output
    assert "cannot be read" in result.stderr
    with (tmp_path / "out.csv").open(newline="", encoding="utf-8") as file:
        assert [row[:-2] for row in csv.reader(file)] == [
            ["stake", "reading", "a", "b", "t_s", "range_m", "source", "count", "first_s", "last_s"],
            ["007", reading_id(measured), "007", IDS[1], "61", "45.67", "disk", "1", "61", "61"],
            ["-5", "'@tape", "'=1+1", "-5", "5", "0.30000000000000004", "disk", "1", "5", "5"],
            ["007", reading_id(mean), "007", IDS[1], "900", "45.5", "collected", "4", "300", "1400"],
        ]


def test_only_formulas_are_guarded_and_the_documented_rule_gives_every_id_back(tmp_path):
    plain = ["-5", "+3", "007", "-5.50", "+.5", "-1e3", "-", "1-2", "a=b", "'q"]
    guarded = ["=1+1", "@x", "-A1", "+3a", "-5-3", "-e3", " =1", "\t=1", "-5\n", "'=1+1", "''=1+1", "'-5"]
    write_csv(pa.table({"id": plain + guarded}), tmp_path / "ids.csv")
    with (tmp_path / "ids.csv").open(newline="", encoding="utf-8") as file:
        cells = [row["id"] for row in csv.DictReader(file)]
    assert cells == plain + [f"'{text}" for text in guarded]
    assert [re.sub(r"^'(?='*\s*[=@+-])", "", cell) for cell in cells] == plain + guarded


def test_a_run_with_no_disks_yet_gives_the_header(tmp_path):
    assert readings(new_run(tmp_path / "a"), "--out", tmp_path / "out.csv").exit_code == 0
    assert (
        tmp_path / "out.csv"
    ).read_text() == "stake,reading,a,b,t_s,range_m,source,count,first_s,last_s,survey,check\n"


@pytest.mark.parametrize(
    ("folders", "out", "cause"),
    [
        (["a"], "o.csv", "not a run folder"),
        (["a/run", "b/run"], "o.csv", "different"),
        (["a/run"], "no/o.csv", "cannot write"),
    ],
)
def test_refusals_name_the_cause(tmp_path, folders, out, cause):
    new_run(tmp_path / "a")
    new_run(tmp_path / "b", seed=2)
    result = readings(*(tmp_path / folder for folder in folders), "--out", tmp_path / out)
    assert result.exit_code == 2
    assert cause in result.stderr


@pytest.mark.parametrize("name", ["stakes.csv", "run/scenario/stakes.csv", "log.csv"])
def test_it_replaces_no_input_and_no_other_table(tmp_path, name):
    run = new_run(tmp_path / "a")
    (tmp_path / "a" / "log.csv").write_text("t_s,a,b,range_m\n")
    before = (tmp_path / "a" / name).read_bytes()
    assert readings(run, "--out", tmp_path / "a" / name).exit_code == 2
    assert (tmp_path / "a" / name).read_bytes() == before


def test_an_earlier_list_is_kept_beside_one_that_may_lack_readings(tmp_path):
    run = new_run(tmp_path / "a")
    data = disk_folder(run, "host0", tmp_path / "data")
    assert [readings(run, "--out", tmp_path / "out.csv").exit_code for _ in range(2)] == [0, 0]
    data.rmdir()
    assert [readings(run, "--out", tmp_path / name).exit_code for name in ("out.csv", "new.csv")] == [1, 1]
    assert [path.name for path in tmp_path.glob("*earlier*")] == ["out.earlier-1.csv"]


@pytest.mark.parametrize(("key", "range_m", "is_kept"), [("=a", 40.1, False), ("b", 40.1, True), ("=a", 40.2, True)])
def test_an_earlier_list_is_kept_if_it_has_a_reading_that_a_sound_run_lacks(tmp_path, key, range_m, is_kept):
    for name, meant in (("newer", (40.1, "=a")), ("restored", (range_m, key))):
        run, disk = new_run(tmp_path / name), MemoryDisk(IDS[0])
        disk.commit(Changes(add=[Reading(address(IDS[0]), address(IDS[1]), 5.0, *meant)]))
        dump_disks(run, "host0", [disk])
        assert readings(run, "--out", tmp_path / "out.csv").exit_code == 0
    assert (tmp_path / "out.earlier-1.csv").exists() == is_kept


def test_an_earlier_list_is_kept_if_it_is_named_by_a_link(tmp_path):
    run = new_run(tmp_path / "a")
    readings(run, "--out", tmp_path / "dated.csv")
    (tmp_path / "latest.csv").symlink_to("dated.csv")
    disk_folder(run, "host0", tmp_path / "data").rmdir()
    assert readings(run, "--out", tmp_path / "latest.csv").exit_code == 1
    assert (tmp_path / "dated.earlier-1.csv").exists() and (tmp_path / "latest.csv").exists()


@pytest.mark.parametrize("edit", [lambda text: text + b"new,0,9,0\r\n", lambda text: text.replace(b"40", b"41")])
def test_a_table_that_has_changed_since_the_run_is_still_its_input(tmp_path, edit):
    run, table = new_run(tmp_path / "a"), tmp_path / "a" / "stakes.csv"
    table.write_bytes(edit(table.read_bytes()))
    with pytest.raises(UserError, match="made from"):
        refuse_own_file(table, [run])
