from icestake.field.links.acks import read_histories
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import Reading, address


def test_readings_are_dated_when_taken_and_counted_once(tmp_path):
    with RecordWriter(tmp_path, "one") as writer:
        for acked_s, a, b, taken_s in [(900, "A", "B", 600), (950, "B", "A", -2), (990, "A", "B", 600)]:
            writer.ack(acked_s, b, reading_id(Reading(address(a), address(b), taken_s, 50.0)), a, b, 50.0)
        for acked_s, key in [(100, "tape 1"), (200, "tape 2"), (300, "tape 1")]:
            writer.ack(acked_s, "C", key, "A", "C", 70.0)
    links = read_histories(Record(tmp_path, "ABC"))
    assert (links.a.tolist(), links.b.tolist()) == ([0, 0], [1, 2])
    assert links.t_s.tolist() == [-2, 600, 100, 200]
    assert [links.counts_until(t_s).tolist() for t_s in (150, 900)] == [[0, 1], [2, 2]]


def test_a_run_without_readings_has_no_links(tmp_path):
    RecordWriter(tmp_path, "one").close()
    assert len(read_histories(Record(tmp_path))) == 0
