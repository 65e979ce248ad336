"""A journal's damage is told from what a crash leaves."""

import shutil

import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.journal import journals, recover
from icestake.record.writer import RecordWriter
from tests.record.planted import Planted


def killed(folder, rows, synced):
    """A journal of acknowledgements, one an entry, of which only the first are synced. Also where each entry ends."""
    with RecordWriter(folder / "live", "w") as writer:
        ends = []
        for number in range(rows):
            writer.ack(number, "s0", f"tape-{number}", "s0", "s1", 40.0)
            writer.commit(sync=number < synced)
            ends.append(writer._journal.size)
        (path,) = journals(folder / "live")
        return path.name, bytearray(path.read_bytes()), ends


def recovered(run, name, data):
    """The keys that are saved, and whether the journal is kept."""
    shutil.rmtree(run, ignore_errors=True)
    (run / "journal").mkdir(parents=True)
    (run / "journal" / name).write_bytes(data)
    recover(run)
    keys = [key for path in run.glob("acks/*.parquet") for key in pq.read_table(path)["reading"].to_pylist()]
    return keys, any((run / "journal").iterdir())


def test_no_flipped_bit_loses_an_acknowledgement_in_silence_even_in_the_last_entry(tmp_path):
    name, data, ends = killed(tmp_path, 2, 2)
    for at in range(7, ends[-1]):
        data[at] ^= 1 << at % 8
        keys, is_kept = recovered(tmp_path / "run", name, data[: ends[-1] + 2000])
        assert len(keys) == 2 or (len(keys) == 1 and is_kept), at
        data[at] ^= 1 << at % 8


@pytest.mark.parametrize(("synced", "is_damage"), [(30, True), (2, False)])
def test_a_blank_sector_is_damage_unless_a_power_cut_explains_it(tmp_path, synced, is_damage):
    name, data, _ = killed(tmp_path, 30, synced)
    data[1024:1536] = bytes(512)
    keys, is_kept = recovered(tmp_path / "run", name, data)
    assert (is_kept, keys[:2]) == (is_damage, ["tape-0", "tape-1"])
    assert "tape-29" in keys or not is_damage


@pytest.mark.parametrize("is_synced", [True, False])
@pytest.mark.parametrize("rows", [1, 30])
@pytest.mark.parametrize("harm", ["zeros", "cut"])
def test_the_last_write_is_damaged_if_it_was_synced_and_torn_if_not(tmp_path, harm, rows, is_synced):
    name, data, ends = killed(tmp_path, rows, rows - (not is_synced))
    data[ends[-1] - 20 :] = bytes(2000 * (harm != "cut"))
    assert recovered(tmp_path / "run", name, data) == ([f"tape-{number}" for number in range(rows - 1)], is_synced)


@pytest.mark.parametrize("start", [bytes(512), b"icewal\3"])
def test_a_journal_with_a_blank_start_or_of_format_3_gives_all_its_rows(tmp_path, start):
    name, data, _ = killed(tmp_path, 3, 0)
    assert recovered(tmp_path / "run", name, start + data[512:]) == (["tape-0", "tape-1", "tape-2"], False)


def test_a_journal_outlives_its_part_if_that_is_damaged(tmp_path):
    name, data, _ = killed(tmp_path, 3, 3)
    (part,) = (tmp_path / "live").glob("acks/*.parquet")
    damaged = bytearray(part.read_bytes())
    damaged[damaged.index(b"tape-")] ^= 1
    part.write_bytes(damaged)
    (tmp_path / "live" / "journal" / name).write_bytes(data)
    recover(tmp_path / "live")
    assert any((tmp_path / "live" / "journal").iterdir())


def test_check_names_a_damaged_journal_every_time(tmp_path):
    (run,) = Planted(tmp_path / "planted").write()
    name, data, _ = killed(tmp_path, 3, 3)
    data[525] ^= 1
    (run / "journal").mkdir(exist_ok=True)
    (run / "journal" / name).write_bytes(data)
    for _ in range(2):
        result = CliRunner().invoke(main, ["check", str(run)])
        assert (result.exit_code, name in result.stderr) == (2, True)
