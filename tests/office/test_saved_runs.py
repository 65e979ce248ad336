"""What hosts and sims save is taken by `import`, or named."""

import pytest

from icestake.record import journal
from icestake.storage import ack_log
from icestake.storage.collected import save_collected
from icestake.storage.holdings import disk_folder, dump_disks, held_table
from tests.office.desk import A, some, values


class Disk(list):
    owner = A


def test_saved_disks_are_taken_on_the_users_word_under_any_name(desk):
    dump_disks(desk.root / "run", "host0-0", [Disk(some(0, 5))])
    (disks := desk.root / "run" / "disks").joinpath("host0-0.parquet").rename(disks / "FILE0001.CHK")
    result = desk.take("run/disks")
    assert result.exit_code == 1 and "names no survey" in result.output and not desk.held()
    assert desk.take("run/disks", more=["--of-this-survey", disks]).exit_code == 0
    assert desk.held() == values(some(0, 5))


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_hosts_log_gives_its_sound_readings(desk, is_damaged):
    entries = [ack_log.encode(ack_log.Ack(9e3, A, each)) for each in some(0, 5)]
    entries[2] = entries[2][::-1] if is_damaged else b""
    (path := desk.root / "0-1.acks1").write_bytes(b"".join(entries) + bytes(999))
    result = desk.take(path, more=["--of-this-survey", path])
    assert result.exit_code == is_damaged and desk.held() == values(some(0, 2) + some(3, 5))


def test_the_other_files_of_a_run_that_may_hold_readings_are_named(desk):
    (stick := desk.root / "stick").mkdir()
    save_collected(stick, "crew", 0.0, held_table([("s0", some(0, 2))], {A: "s0"})).rename(stick / "part")
    (stick / "rows.wal").write_bytes(journal.MAGIC + bytes(600))
    (stick / "cut.parquet").write_bytes((stick / "part").read_bytes()[:-20])
    result = desk.take("stick")
    assert result.exit_code == 1 and all(
        f"stick/{name} " in result.output for name in ("part", "rows.wal", "cut.parquet")
    )


def test_a_folder_that_only_says_where_the_disks_are_is_named(desk):
    disk_folder(desk.root / "run", data=desk.root / "data")
    result = desk.take("run/disks")
    assert result.exit_code == 1 and "--data" in result.output
    assert desk.take("run/disks", "data").exit_code == 0
