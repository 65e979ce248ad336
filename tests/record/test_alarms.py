import json

import pyarrow.parquet as pq
import pytest

from icestake.record.alarms import AlarmLog, standing_alarms
from icestake.record.journal import recover
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Alarm

NAMES = {1: "a", 2: "b", 3: "c"}


def test_an_alarm_stands_until_its_own_stake_clears_it(tmp_path):
    with RecordWriter(tmp_path, "w") as writer:
        log = AlarmLog(writer, NAMES)
        log.take(10, "a", [Alarm(3, "lost", True), Alarm(1, "clock", True)])
        log.take(20, "b", [Alarm(3, "lost", True)])
        log.take(30, "a", [Alarm(3, "lost", False)])
    record = Record(tmp_path)
    assert standing_alarms(record, 5) == []
    assert standing_alarms(record, 20) == [(10, "a", "a", "clock"), (10, "a", "c", "lost"), (20, "b", "c", "lost")]
    assert standing_alarms(record) == [(10, "a", "a", "clock"), (20, "b", "c", "lost")]
    last = {"t_s": 30, "stake": "a", "about": "c", "kind": "lost", "raised": False}
    assert pq.read_table(tmp_path / "alarms").to_pylist()[-1] == last


def test_a_restart_clears_what_is_not_raised_again_even_after_the_writer_was_killed(tmp_path):
    killed = RecordWriter(tmp_path, "w")
    AlarmLog(killed, NAMES).take(10, "a", [Alarm(3, "lost", True), Alarm(2, "gps", True)])
    killed.commit()
    with RecordWriter(tmp_path, "w") as writer:
        log = AlarmLog(writer, NAMES, standing_alarms(Record(tmp_path)))
        log.restart("a")
        log.take(70, "a", [Alarm(3, "lost", True)])
    killed.close()
    recover(tmp_path)
    assert standing_alarms(Record(tmp_path)) == [(10, "a", "c", "lost")]
    assert Record(tmp_path).table("alarms").num_rows == 3


def test_a_record_without_the_table_has_no_alarms(tmp_path):
    RecordWriter(tmp_path, "w").close()
    (tmp_path / "alarms").rmdir()
    assert standing_alarms(Record(tmp_path)) == []


@pytest.mark.parametrize("order", [1, -1])
def test_a_replaced_machine_takes_its_alarms_with_it(tmp_path, order):
    for name, host, first_s, stake in (("old", 0, 0, "a"), ("other", 1, 0, "b"), ("new", 0, 600, "c")):
        with RecordWriter(tmp_path / name, name) as writer:
            writer.alarm(first_s + 100.0, stake, stake, "gps", True)
        (tmp_path / name / "hosts").mkdir()
        report = {"host": host, "hosts": 2, "first_s": first_s}
        (tmp_path / name / "hosts" / f"{host}-{first_s}.json").write_text(json.dumps(report))
    record = Record([tmp_path / name for name in ("old", "other", "new")][::order])
    assert {each.stake for each in standing_alarms(record, 500)} == {"a", "b"}
    assert {each.stake for each in standing_alarms(record)} == {"b", "c"}


def test_a_replaced_machine_that_was_switched_on_again_hides_no_alarm_of_its_replacement(tmp_path):
    for name, generation, first_s in (("old", 0, 0), ("new", 1, 600), ("old", 0, 900)):
        with RecordWriter(tmp_path / name, name) as writer:
            writer.alarm(first_s + 1000.0, name, name, "gps", True)
        (tmp_path / name / "hosts").mkdir(exist_ok=True)
        report = {"host": 0, "hosts": 2, "first_s": first_s, "generation": generation}
        (tmp_path / name / "hosts" / f"0-{first_s}.json").write_text(json.dumps(report))
    assert [each.stake for each in standing_alarms(Record([tmp_path / "old", tmp_path / "new"]))] == ["new"]
