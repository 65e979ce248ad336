"""What a host does with its run and its `--data` folder between two jobs."""

import errno
import os
import shutil
from contextlib import closing

import pytest

from icestake.engines.host import disk_full, saved_data
from icestake.engines.host.replication.recollection import collect_lost_parts, note_part
from icestake.engines.host.share import Share
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ports import Reading, address
from icestake.storage.collected import read_collected
from icestake.storage.holdings import disk_folder, dump_disks, read_holdings
from icestake.storage.sqlite import SqliteDisk, disk_path, sound_entries
from tests.engines.host.support import line
from tests.world.support import make

A, B = address("s0"), address("s1")
OLD, NEW = (Entry(B, Reading(A, B, 60.0, 40.0, key)) for key in ("old", "new"))


@pytest.fixture
def folders(tmp_path):
    return tmp_path / "run", disk_folder(tmp_path / "run", "host0", tmp_path / "data")


def commit(data, **changes):
    with closing(SqliteDisk(disk_path(data, "s0"))) as disk:
        disk.commit(Changes(**changes))


@pytest.mark.parametrize("ran_again", [False, True])
def test_a_cleaned_data_folder_is_no_problem_unless_the_host_ran_after_it_was_saved(folders, ran_again):
    run, data = folders
    commit(data, enter=[OLD])
    saved_data.save(run, data, False)
    if ran_again:
        saved_data.take_back(run, data)
    shutil.rmtree(data)
    assert bool(read_holdings([run], ["s0"]).problems) == ran_again


def test_a_submission_that_was_refused_after_a_stop_is_not_listed_at_the_end(folders):
    run, data = folders
    commit(data, enter=[OLD, waiting := NEW._replace(unconfirmed=True)])
    saved_data.save(run, data, False)
    commit(data, drop=[waiting])
    dump_disks(run, "host0-0", [disk_path(data, "s0")])
    saved_data.save(run, data, True)
    assert read_holdings([run], ["s0"]).table["reading"].to_pylist() == ["old"]


def test_a_new_run_takes_what_disks_without_a_list_call_collected_once(folders, tmp_path):
    run, data = folders
    commit(data, enter=[OLD._replace(collected=True), NEW])
    for _ in range(2):
        collect_lost_parts(Share(make(tmp_path, line(2)), run), data)
    assert read_collected([run])["reading"].to_pylist() == ["old"]
    assert len(list((run / "collected").iterdir())) == 1


def test_a_part_that_is_lost_with_the_data_folder_is_made_up_from_the_saved_disks(folders, tmp_path):
    run, data = folders
    share = Share(make(tmp_path, line(2)), run)
    (run / "estimates").mkdir()
    (run / "estimates" / "earlier.parquet").touch()
    commit(data, enter=[OLD._replace(collected=True)])
    note_part(run, data, run / "collected" / "lost.parquet")
    saved_data.save(run, data, False)
    shutil.rmtree(data)
    saved_data.take_back(run, disk_folder(run, "host0", data))
    collect_lost_parts(share, data)
    assert read_collected([run])["reading"].to_pylist() == ["old"]


def test_disks_that_were_written_again_after_a_removal_outrank_those_of_the_last_stop(folders):
    run, data = folders
    commit(data, slots=[("lost", b"at the stop")])
    saved_data.save(run, data, False)
    with closing(SqliteDisk(disk_path(data, "s0"))) as disk:
        disk.peers()
        shutil.rmtree(data)
        disk.commit(Changes(slots=[("lost", b"later")]))
        saved_data.look_after(run, data)
    saved_data.take_back(run, data)
    with closing(SqliteDisk(disk_path(data, "s0"))) as disk:
        assert disk.slot("lost") == b"later"


@pytest.mark.parametrize("does_pass", [True, False])
def test_an_io_error_while_the_disks_are_copied_is_waited_out_but_not_for_ever(tmp_path, monkeypatch, does_pass):
    def sync(descriptor, sound=os.fsync):
        if next(fails, not does_pass):
            raise OSError(errno.EIO, "Input/output error")
        sound(descriptor)

    (run := tmp_path / "run").mkdir()
    data, tape = disk_folder(run, "host0", tmp_path / "data"), Reading(address("s0"), address("s1"), 60, 40.0, "tape")
    (disk := SqliteDisk(disk_path(data, "s1"))).commit(Changes(add=[tape]))
    disk.close()
    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(saved_data, "with_room", disk_full._Patience())
    fails = iter([True, True, False, False, False, True])
    if does_pass:
        saved_data.save(run, data, False)
        disk.path.unlink()
        fails = iter([True, False, False, True])
        saved_data.take_back(run, data)
        assert [each.reading for each in sound_entries(disk.path, tape.b)] == [tape]
    else:
        monkeypatch.setattr(disk_full, "MOST_WAIT_S", 0.3)
        with pytest.raises(OSError, match="Input/output"):
            saved_data.save(run, data, False)
