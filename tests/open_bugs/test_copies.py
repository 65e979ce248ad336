"""Open bugs that leave a reading with too few copies."""

from contextlib import closing

from icestake.stake.ledger.disk import Changes
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.open_bugs.marks import expect_failure
from tests.storage.test_power_cuts import BLOCK_BYTES, copy_of, log_end, spoil_block
from tests.storage.test_sqlite import some


def test_a_synced_reading_outlives_a_power_cut_that_spoils_32_kib(tmp_path, request):
    """On the disks of `icestake run`, which have no twins."""
    (live := tmp_path / "live").mkdir()
    with closing(SqliteDisk(disk_path(live, "own"))) as disk:
        for number in range(1, 9):
            disk.commit(Changes(add=some(1, number)))
        end, copy = log_end(disk.path), copy_of(disk.path, tmp_path / "cut")
    synced, _ = salvage(disk.path)
    assert len(synced) == 8
    for block in range(8):
        spoil_block(f"{copy}-wal", end - block * BLOCK_BYTES, b"\xff")
    kept, _ = salvage(copy)
    expect_failure(request, "each commit is in one place")
    assert set(kept) == set(synced)
