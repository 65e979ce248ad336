import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from icestake.errors import UserError
from icestake.record import reader
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Ellipse, Estimate


def random_estimate(rng):
    region = tuple(Ellipse(*rng.uniform(1, 7e6, 5)) for _ in range(rng.integers(1, 9)))
    return Estimate(int(rng.integers(2**62)), *rng.uniform(0, 7e6, 6), region)


def test_any_parquet_reader_gets_the_values_bit_for_bit(tmp_path):
    estimate = random_estimate(np.random.default_rng(1))
    with RecordWriter(tmp_path, "w") as writer:
        writer.estimate(0.1, "007", estimate)
        writer.traffic(0.2, "007", 255)
        writer.ack(0.3, "007", "key", "é/1", "007", 41.123456789, 3, -1.0, 0.25)
        writer.fault(2, "007")
    rows = {table: pq.read_table(tmp_path / table).to_pylist() for table in ("estimates", "traffic", "acks", "faults")}
    region = [lobe._asdict() for lobe in estimate.region]
    normal_point = {"count": 3, "first_s": -1.0, "last_s": 0.25}
    assert rows == {
        "estimates": [{"t_s": 0.1, "stake": "007", **estimate._asdict(), "region": region, "next_s": None}],
        "traffic": [{"t_s": 0.2, "stake": "007", "bytes": 255}],
        "acks": [
            {"t_s": 0.3, "stake": "007", "reading": "key", "a": "é/1", "b": "007", "range_m": 41.123456789}
            | normal_point
        ],
        "faults": [{"fault": 2, "stake": "007"}],
    }


def test_snapshots_match_a_plain_search_however_the_rows_are_split(tmp_path, monkeypatch):
    monkeypatch.setattr(reader, "BATCH_ROWS", 25)
    rng = np.random.default_rng(2)
    rows = [
        (float(t), f"s{rng.integers(12)}", random_estimate(rng))
        for t in np.argsort(np.arange(300) + rng.normal(0, 20, 300))
    ]
    writers = [
        RecordWriter(tmp_path / folder, "same", flush_rows=size)
        for folder, size in zip("aab", (7, 20, 99), strict=True)
    ]
    for row in rows:
        writers[rng.integers(3)].estimate(*row)
    for writer in writers:
        writer.close()
    record, times_s = Record([tmp_path / "a", tmp_path / "b"]), [-1, 0, 3, 3.5, 100, 101, 250, 299, 400]
    assert record.last_t_s == 299
    for t_s, snapshot in zip(times_s, record.snapshots(times_s), strict=True):
        newest = {stake: (t_s - at_s, estimate) for at_s, stake, estimate in sorted(rows) if at_s <= t_s}
        assert sorted(snapshot.ids) == sorted(newest)
        for row, stake in enumerate(snapshot.ids):
            dt_s, was = newest[stake]
            change = dt_s * np.array([was.vx, was.vy, was.growth_m_per_s, was.growth_m_per_s, 0])
            assert snapshot.region(row) == pytest.approx(np.array(was.region) + change)
            assert (snapshot.x[row], snapshot.age_s[row]) == pytest.approx((was.x + change[0], was.age_s + dt_s))


def test_a_run_with_no_rows_yet_is_empty(tmp_path):
    RecordWriter(tmp_path, "w").traffic(0, "unflushed", 1)
    record = Record(tmp_path)
    assert (record.last_t_s, len(record.snapshot(60)), len(record.table("traffic"))) == (None, 0, 0)


def test_another_kind_of_folder_is_refused(tmp_path):
    with pytest.raises(UserError, match="not a run folder"):
        Record(tmp_path)


def test_parts_of_one_name_and_size_are_copies_only_if_their_content_is_the_same(tmp_path):
    for folder, stake in (("south", "a"), ("north", "c"), ("copy", "c")):
        (tmp_path / folder / "alarms").mkdir(parents=True)
        alarm = {"t_s": 60.0, "stake": stake, "about": "b", "kind": "opening", "raised": True}
        pq.write_table(pa.Table.from_pylist([alarm]), tmp_path / folder / "alarms" / "all.parquet")
    assert len({path.stat().st_size for path in tmp_path.glob("*/alarms/*")}) == 1
    assert sorted(Record(tmp_path.iterdir()).table("alarms")["stake"].to_pylist()) == ["a", "c"]
