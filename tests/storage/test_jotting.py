from contextlib import closing

from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.ledger.disk import Changes
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet
from icestake.storage import jotting
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.stake.net import BOX


def test_a_clock_from_before_the_last_wake_is_seen_at_no_cost_in_syncs(tmp_path):
    model, path = model_of(DataSheet(), BOX, 60.0), disk_path(tmp_path, "a")
    with closing(SqliteDisk(path)) as disk:
        Timekeeper(model, disk, 0, 0.0)
        disk.commit(Changes(evidence_s=9000.0))
        keeper, syncs = Timekeeper(model, disk, 0, 9000.0), disk.syncs
        keeper.wake(9300.0, 300.0, [], [])
        assert disk.syncs == syncs
    with closing(SqliteDisk(path)) as disk:
        assert Timekeeper(model, disk, 0, 9200.0).is_clock_wrong


def test_a_note_that_is_torn_or_cannot_be_written_is_none(tmp_path):
    jotting.write(str(tmp_path / "absent" / "a"), b"note")
    jotting.write(stem := str(tmp_path / "a"), b"note")
    assert jotting.read(stem) == b"note"
    (file := tmp_path / f"a{jotting.SUFFIX}").write_bytes(b"N" + file.read_bytes()[1:])
    assert jotting.read(stem) == jotting.read(str(tmp_path / "absent" / "a")) == b""
