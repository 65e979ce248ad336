import fcntl
import shutil

import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.errors import UserError
from icestake.record.journal import MAGIC, VERSION, journals, recover
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from tests.record.planted import BOX, Planted


def sizes(run):
    return sorted(Record(run).table("traffic")["bytes"].to_pylist())


def commit_three(run):
    writer = RecordWriter(run, "w")
    for size in (1, 2, 3):
        writer.estimate(size, "a", BOX)
        writer.traffic(size, "a", size)
        writer.commit()
    return writer


def orphan(run, keep=lambda data: data):
    """Leaves the journal of a writer that died after finishing its parts."""
    writer = commit_three(run)
    (path,) = journals(run)
    data = path.read_bytes()[: writer._journal.size]
    writer.close()
    path.write_bytes(keep(data))


def test_committed_rows_are_read_while_their_writer_lives(tmp_path):
    with commit_three(tmp_path):
        recover(tmp_path)
        assert (sizes(tmp_path), list(tmp_path.glob("*/*.parquet"))) == ([1, 2, 3], [])
    assert (sizes(tmp_path), journals(tmp_path)) == ([1, 2, 3], [])


@pytest.mark.parametrize("unwritten", ["traffic", "estimates", "*"])
def test_a_kill_between_parts_neither_loses_nor_repeats_a_row(tmp_path, unwritten):
    orphan(tmp_path)
    for part in tmp_path.glob(f"{unwritten}/*.parquet"):
        part.unlink()
    assert sizes(tmp_path) == [1, 2, 3]
    recover(tmp_path)
    assert journals(tmp_path) == []
    assert [pq.read_table(tmp_path / table)["t_s"].to_pylist() for table in ("traffic", "estimates")] == [[1, 2, 3]] * 2


@pytest.mark.parametrize(
    ("keep", "left"),
    [
        (lambda data: data[:-5], [1, 2]),
        (lambda data: data[:-5] + b"wrong", [1, 2]),
        (lambda data: data[:-8] + bytes(64), [1, 2]),
        (lambda data: data + bytes(64), [1, 2, 3]),
        (lambda data: data[:3], []),
    ],
)
def test_a_torn_tail_is_ignored(tmp_path, keep, left):
    orphan(tmp_path, keep)
    for part in tmp_path.glob("*/*.parquet"):
        part.unlink()
    assert sizes(tmp_path) == left


def test_a_journal_seldom_grows_and_holds_every_row(tmp_path):
    with RecordWriter(tmp_path, "w") as writer:
        lengths = set()
        for size in range(5000):
            writer.traffic(size, "a", size)
            writer.commit(sync=False)
            lengths.add(journals(tmp_path)[0].stat().st_size)
        assert 1 < len(lengths) < 5 and sizes(tmp_path) == list(range(5000))


def test_of_two_copies_of_a_running_folder_the_later_counts(tmp_path):
    with commit_three(tmp_path / "live") as writer:
        shutil.copytree(tmp_path / "live", tmp_path / "copy")
        writer.traffic(4, "a", 4)
        writer.commit()
        assert sizes([tmp_path / "live", tmp_path / "copy"]) == [1, 2, 3, 4]


def test_a_finished_copy_of_a_running_folder_neither_hides_nor_repeats_later_rows(tmp_path):
    live, copy = tmp_path / "live", tmp_path / "copy"
    with commit_three(live) as writer:
        shutil.copytree(live, copy)
        recover(copy)
        writer.traffic(4, "a", 4)
        writer.commit()
        assert sizes([live, copy]) == [1, 2, 3, 4]
        shutil.copytree(copy, tmp_path / "refreshed")
        shutil.copytree(live, tmp_path / "refreshed", dirs_exist_ok=True)
    assert sizes([live, copy]) == sizes([copy, live]) == [1, 2, 3, 4]
    recover(tmp_path / "refreshed")
    assert (sizes(tmp_path / "refreshed"), journals(tmp_path / "refreshed")) == ([1, 2, 3, 4], [])


@pytest.mark.parametrize("is_writable", [True, False])
@pytest.mark.parametrize("command", ["check", "readings"])
def test_check_finishes_a_killed_hosts_folder_if_it_can_and_readings_leaves_it(
    tmp_path, monkeypatch, command, is_writable
):
    def refuse(*_):
        raise PermissionError

    (run,) = Planted(tmp_path, mute=range(40)).write()
    with RecordWriter(tmp_path / "live", "w") as writer:
        writer.traffic(1, "s0", 77)
        writer.commit()
        shutil.copytree(tmp_path / "live" / "journal", run / "journal")
    if not is_writable:
        monkeypatch.setattr("icestake.record.journal.write_part", refuse)
    options = ["--out", str(tmp_path / "readings.csv")] if command == "readings" else []
    assert CliRunner().invoke(main, [command, str(run), *options]).exit_code == 0
    in_parquet = [size for part in run.glob("traffic/*.parquet") for size in pq.read_table(part)["bytes"].to_pylist()]
    is_finished = is_writable and command == "check"
    assert (sizes(run), in_parquet, len(journals(run))) == (([77], [77], 0) if is_finished else ([77], [], 1))


def test_a_journal_is_locked_as_nfs_demands_through_a_file_open_for_writing(tmp_path, monkeypatch):
    orphan(tmp_path)
    monkeypatch.setattr(fcntl, "flock", fcntl.lockf)  # which is what an NFS client makes of it
    recover(tmp_path)
    assert (sizes(tmp_path), journals(tmp_path)) == ([1, 2, 3], [])


def test_a_newer_journal_is_refused(tmp_path):
    orphan(tmp_path, lambda _: MAGIC + bytes([VERSION + 1]))
    with pytest.raises(UserError, match="newer icestake"):
        Record(tmp_path)
