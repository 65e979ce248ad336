"""`readings` on folders that are old, partial, damaged or missing. Host N runs the stakes sN and tN."""

import csv
import itertools
import json
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack, encode
from icestake.storage.collected import save_collected
from icestake.storage.holdings import disk_folder, dump_disks, held_table, read_holdings
from icestake.storage.sqlite import SqliteDisk, disk_path, seal
from icestake.world.run_folder import start_run
from tests.record.planted import disc
from tests.world.support import fault, make

IDS = [f"{letter}{host}" for host in range(3) for letter in "st"]
NAMES = {address(name): name for name in IDS}


def tapes(host, count):
    return [Reading(address(f"s{host}"), address(f"t{host}"), 60.0 * n, 40.0 + n, f"{host}-{n}") for n in range(count)]


def keys(host, count):
    return {each.key for each in tapes(host, count)}


class Survey:
    def __init__(self, folder, **settings):
        self.folder, self.out = folder, folder / "out.csv"
        self.scenario = make(folder, [{"id": name, "x": 40.0 * n, "gps": 1} for n, name in enumerate(IDS)], **settings)

    def host(self, index, count=3, name=None, data=None, logs=None):
        """A stopped host's folder. `logs` has how many entries of each other host's log it keeps."""
        run = self.folder / (name or f"run{index}")
        start_run(self.scenario, run, {"engine": "processes", "start_at": 5.0, "hosts": 3, "host": index})
        (run / "hosts").mkdir()
        (run / "hosts" / f"{index}.stakes.json").write_text(json.dumps(IDS[2 * index : 2 * index + 2]))
        disks = disk_folder(run, f"host{index}", data)
        for stake in IDS[2 * index : 2 * index + 2]:
            disk = SqliteDisk(disk_path(disks, stake))
            disk.commit(Changes(add=tapes(index, count)))
            disk.close()
        (disks / "mirror").mkdir()
        for host, length in ({index: count} | (logs or {})).items():
            entries = b"".join(encode(Ack(each.t_s, each.a, each)) for each in tapes(host, length))
            (disks / "mirror" / f"{host}-7.acks1").write_bytes(entries + bytes(999))
        with RecordWriter(run, f"host{index}") as writer:
            for each in tapes(index, count):
                writer.acknowledged(each.t_s, f"s{index}", each, NAMES)
        return run

    def readings(self, *runs):
        """The result, and each stake's keys."""
        self.out.unlink(missing_ok=True)
        result = CliRunner().invoke(main, ["readings", *map(str, runs), "--out", str(self.out)], catch_exceptions=False)
        held = {}
        if self.out.exists():
            with self.out.open(newline="") as file:
                for row in (row for row in csv.DictReader(file) if row["source"] == "disk"):
                    assert row["reading"] not in held.setdefault(row["stake"], set())
                    held[row["stake"]].add(row["reading"])
        return result, held


@pytest.fixture
def survey(tmp_path):
    return Survey(tmp_path)


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


def finish(run):
    dump_disks(run, "host", sorted((run / "disks").glob("*.sqlite")))
    (run / "finished").touch()


def test_old_folders_and_short_logs_hide_nothing_in_any_order(survey):
    runs = [survey.host(0, 2, "old"), survey.host(0, 4), survey.host(1, logs={0: 9}), survey.host(2, logs={0: 6})]
    finish(runs[0])
    for order in itertools.permutations(runs):
        result, held = survey.readings(*order)
        assert (result.exit_code, held["s0"], held["t0"]) == (0, keys(0, 9), keys(0, 9))


def test_a_dump_does_not_hide_the_fuller_disks_that_were_restored_beside_it(survey):
    run, fuller = survey.host(0, 1), survey.host(0, 5, "found")
    finish(run)
    for path in (fuller / "disks").glob("*.sqlite"):
        shutil.copy(path, run / "disks")
    assert survey.readings(run, survey.host(1), survey.host(2))[1]["s0"] == keys(0, 5)


def test_a_hosts_own_log_does_not_pass_for_the_disks_that_its_scenario_wiped(tmp_path):
    survey = Survey(tmp_path, fault=[{**fault("crash", 600, 1e9, disk="empty"), "select": {"ids": ["s0", "t0"]}}])
    runs = [survey.host(0), survey.host(1, logs={0: 3}), survey.host(2)]
    for path in (runs[0] / "disks").glob("*.sqlite*"):
        path.unlink()
    assert set(read_holdings(runs, IDS).table["stake"].to_pylist()) == set(IDS[2:])  # which is what `check` judges
    result, held = survey.readings(*runs)
    assert (result.exit_code, set(held)) == (0, set(IDS[2:]))
    with survey.out.open(newline="") as file:
        assert {row["reading"] for row in csv.DictReader(file) if row["source"] == "log"} == keys(0, 3)


def test_one_absent_host_is_made_up_from_its_logs_but_two_may_not_be(survey):
    runs = [survey.host(1, logs={0: 3, 2: 1}), survey.host(2, logs={0: 4})]
    result, held = survey.readings(*runs)
    assert (result.exit_code, held["t0"]) == (0, keys(0, 4))
    result, held = survey.readings(runs[0])
    assert (result.exit_code, held["t0"]) == (1, keys(0, 3))
    assert "hosts 0, 2 are in none" in result.stderr


def test_a_host_with_neither_folder_nor_log_is_named(survey):
    result, _ = survey.readings(survey.host(1), survey.host(2))
    assert (result.exit_code, "host 0 " in result.stderr) == (1, True)


def test_a_copy_of_a_folder_that_lacks_disks_does_not_pass_for_whole(survey):
    runs = [survey.host(index) for index in range(3)]
    shutil.rmtree(runs[0] / "disks")
    result, held = survey.readings(*runs)
    assert (result.exit_code, held["s1"]) == (1, keys(1, 3))
    assert "3 acknowledged readings" in result.stderr


@pytest.mark.parametrize(
    ("wiped_s", "has_disks"),
    [(600, True), (600, False), (9000, True), (0, True)],
    ids=["it came", "the disks are not there", "it is yet to come", "it came before"],
)
def test_a_wipe_excuses_no_missing_reading(tmp_path, wiped_s, has_disks):
    survey = Survey(tmp_path, duration_s=10_000, fault=[fault("crash", wiped_s, 1, disk="empty")])
    runs = [survey.host(0, 0), survey.host(1), survey.host(2)]
    with RecordWriter(runs[0], "later") as writer:
        writer.acknowledged(500.0, "s0", tapes(0, 9)[-1], NAMES)
        writer.estimate(1200.0, "s0", disc(0))
    if not has_disks:
        shutil.rmtree(runs[0] / "disks")
    result, _ = survey.readings(*runs)
    assert result.exit_code == 1 and "1 acknowledged readings" in result.stderr


def test_a_missing_data_folder_is_named_and_an_earlier_list_survives(survey):
    runs = [survey.host(0, data=survey.folder / "scratch"), survey.host(1), survey.host(2)]
    survey.readings(*runs)
    whole = survey.out.read_bytes()
    (survey.folder / "scratch").rename(survey.folder / "moved")
    result = CliRunner().invoke(main, ["readings", *map(str, runs), "--out", str(survey.out)])
    assert result.exit_code != 0 and "scratch" in result.stderr
    assert whole in [path.read_bytes() for path in survey.folder.glob("out*.csv")]


def test_a_table_of_stakes_that_is_cut_short_hides_no_disk(survey):
    runs = [survey.host(index) for index in range(3)]
    table = runs[0] / "scenario" / "stakes.csv"
    table.write_text("".join(table.read_text().splitlines(keepends=True)[:5]))
    result, held = survey.readings(*runs)
    assert "2 disks" in result.stderr
    assert held[f"{address('s2'):012x}"] == keys(2, 3)


@pytest.mark.parametrize("pattern", ["disks/*.parquet", "collected/*.parquet"])
def test_a_damaged_part_is_named_and_hides_no_other_copy(survey, pattern):
    runs = [survey.host(index) for index in range(3)]
    finish(runs[0])
    save_collected(runs[0], "crew", 0.0, held_table([("s0", tapes(0, 3))], NAMES))
    (path,) = runs[0].glob(pattern)
    flip(path, -30)
    result, held = survey.readings(*runs)
    assert (result.exit_code, path.name in result.stderr, held.get("s0")) == (1, True, keys(0, 3))


def test_damage_in_each_copy_of_a_log_loses_only_what_both_lack(survey):
    runs = [survey.host(1, logs={0: 9}), survey.host(2, logs={0: 9})]
    for run, at in zip(runs, (60, 200), strict=True):
        flip(run / "disks" / "mirror" / "0-7.acks1", at)
    assert survey.readings(*runs)[1]["s0"] == keys(0, 9)
    flip(runs[1] / "disks" / "mirror" / "0-7.acks1", 60)
    result, held = survey.readings(*runs)
    assert (result.exit_code, "0-7.acks1" in result.stderr, held["s0"]) == (1, True, keys(0, 9) - {"0-1"})


def test_a_file_that_was_set_aside_is_read_with_its_log(survey):
    runs = [survey.host(index, 1) for index in range(3)]
    (survey.folder / "killed").mkdir()
    disk = SqliteDisk(disk_path(survey.folder / "killed", "s0"))
    disk.commit(Changes(add=tapes(0, 4)))
    for path in (survey.folder / "killed").iterdir():
        shutil.copy(path, runs[0] / "disks" / f"{path.name}.2.damaged")
    disk.close()
    result, held = survey.readings(*runs)
    assert (result.exit_code, held["s0"]) == (0, keys(0, 4))


def test_a_disk_of_a_newer_format_stops_neither_the_dump_nor_the_other_disks(survey):
    runs = [survey.host(index) for index in range(3)]
    path = disk_path(runs[0] / "disks", "s0")
    data = bytearray(path.read_bytes())
    data[60:64], data[68:72] = (99).to_bytes(4), seal(99).to_bytes(4)
    path.write_bytes(data)
    finish(runs[0])
    result, held = survey.readings(*runs)
    assert ("upgrade icestake" in result.stderr, held["t0"]) == (True, keys(0, 3))


def test_a_flipped_bit_anywhere_in_a_killed_stakes_log_is_named_or_harmless(survey):
    run = survey.host(0, 0)
    live = SqliteDisk(disk_path(run / "disks", "s0"))
    for each in tapes(0, 6):
        live.commit(Changes(add=[each]))
    files = {path: path.read_bytes() for path in (run / "disks").glob(f"{live.path.name}*")}
    live.close()
    log, saved = live.path.with_name(f"{live.path.name}-wal"), 0
    used = len(files[log].rstrip(b"\0"))
    for at in (places := [*range(0, 60, 3), *range(60, used, 211)]):
        for path, content in files.items():
            path.write_bytes(content)
        flip(log, at)
        for _ in range(2):  # the first reading must not destroy the evidence
            found = read_holdings([run], IDS)
            is_whole = set(found.table["reading"].to_pylist()) == keys(0, 6)
            assert is_whole or log.name in "".join(found.problems), at
        saved += is_whole
    assert saved > 0.9 * len(places)


@pytest.mark.parametrize("own", ["run.json", "acks/all.csv", "disks/host0.folder", "scenario/stakes.csv"])
def test_no_file_of_a_run_is_written_over(survey, own):
    runs = [survey.host(index, data=survey.folder / f"data{index}") for index in range(3)]
    before = {path: path.read_bytes() for path in runs[0].rglob("*") if path.is_file()}
    result = CliRunner().invoke(main, ["readings", *map(str, runs), "--out", str(runs[0] / own)])
    assert result.exit_code == 2
    assert {path: path.read_bytes() for path in runs[0].rglob("*") if path.is_file()} == before


@pytest.mark.parametrize("lacking", [("acks", "disks"), ("acks", "disks", "parts")])
@pytest.mark.parametrize("hosts", [1, 3])
def test_a_copy_that_lacks_both_the_disks_and_the_acknowledgements_does_not_pass_for_empty(survey, lacking, hosts):
    runs = [survey.host(index) for index in range(hosts)]
    (runs[0] / "run.json").write_text(json.dumps(json.loads((runs[0] / "run.json").read_text()) | {"hosts": hosts}))
    finish(runs[0])
    assert survey.readings(*runs)[0].exit_code == 0
    for name in lacking:
        shutil.rmtree(runs[0] / name)
    assert survey.readings(*runs)[0].exit_code == 1


def test_a_killed_sim_does_not_pass_for_one_without_readings(survey):
    start_run(survey.scenario, run := survey.folder / "sim", {"engine": "sim"})
    (run / "checkpoint").mkdir()
    RecordWriter(run, "sim-000")
    result, _ = survey.readings(run)
    assert result.exit_code == 1 and "--resume" in result.stderr


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_host_was_not_retired_alone_if_another_was_replaced_with_it(survey, is_alone):
    runs = [survey.host(0, logs={1: 3, 2: 3}), survey.host(1)]
    changes = [[1, 1, False, "spare", 1, "", 0], [2, 1, True, "", 0, "", 0]]
    (runs[0] / "roster.json").write_text(json.dumps({"changes": changes, "alone": changes * is_alone}))
    (runs[0] / "retirements.json").write_text("[[[2, 1]]]")
    assert survey.readings(*runs)[0].exit_code == (0 if is_alone else 1)


def test_a_key_that_names_two_readings_is_named_and_both_are_listed(survey):
    runs = [survey.host(index) for index in range(3)]
    assert "names" not in survey.readings(*runs)[0].stderr
    disk = SqliteDisk(disk_path(runs[1] / "disks", "s1"))
    disk.commit(Changes(add=[tapes(1, 9)[-1]._replace(key="0-1")]))
    disk.close()
    result, held = survey.readings(*runs)
    assert "'0-1' names more than one reading" in result.stderr and "0-1" in held["s0"] & held["s1"]


@pytest.mark.parametrize("names", [["run0", "run1"], ["run1"]])
def test_hosts_of_release_0_9_0_are_accounted_for_without_counts_or_signs_of_life(survey, names):
    shutil.unpack_archive(Path(__file__).parents[1] / "cases/release-0.9.0/two-stopped-hosts.tar.xz", survey.folder)
    result, held = survey.readings(*(runs := [survey.folder / name for name in names]))
    assert (result.exit_code, sum(map(len, held.values())), "tape" in held["s0"]) == (0, 22, True)
    assert CliRunner().invoke(main, ["status", *map(str, runs)]).exit_code == 0
