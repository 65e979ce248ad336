"""The sim collects garbage rarely, and reads the footer of every collected part at each audit of a gateway."""

import gc

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from icestake.record.office_parts import Count, shortfalls
from icestake.record.reader import Record
from icestake.record.tables import SCHEMAS, part_path, write_part


@pytest.fixture
def footers_left():
    """How many are still in memory, with the collector off."""
    gc.collect()
    gc.disable()
    before = sum(type(each) is pq.FileMetaData for each in gc.get_objects())
    yield lambda: sum(type(each) is pq.FileMetaData for each in gc.get_objects()) - before
    gc.enable()


def test_no_footer_waits_for_the_garbage_collector(tmp_path, footers_left):
    (tmp_path / "traffic").mkdir()
    rows = pa.table({"t_s": [1.0], "stake": ["S0"], "bytes": [20]}, SCHEMAS["traffic"])
    write_part(path := part_path(tmp_path, "traffic", "first"), rows)
    assert not shortfalls(tmp_path, [Count.of(path.relative_to(tmp_path).as_posix(), rows)])
    assert footers_left() == 0
    assert Record(tmp_path).count("traffic") == 1
    assert footers_left() == 0
