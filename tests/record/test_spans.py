"""A record gets the same report however it is cut into spans and shards, in memory that its length does not set."""

import itertools
import json
import math
import os
import tracemalloc

import pytest

from icestake import api
from icestake.record import check, spans
from icestake.record.check import check_runs
from icestake.record.promises import durable
from icestake.record.promises.reading_rules import logged_before_losses
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from tests.record.planted import BOX, Planted, disc, fault
from tests.record.test_clear_ground import record


def reported(runs, **options):
    report = json.loads(json.dumps(check_runs(runs, central=False, **options).to_json()))
    for verdict in report["promises"].values():
        verdict["breaches"].sort(key=repr)
    return report


def troubled(folder):
    """It breaks every promise, and each kind of state lasts across many rounds."""
    faults = [
        fault("crash", 12, 4, [3]),
        fault("crash", 12, 4, [4], disk="empty"),
        fault("crash", 14, None, [5]),
        fault("pause", 13, 30, [6]),
        fault("move", 20, 0, [39], by_m=[20, 0]),
        fault("partition", 15, 50, [10, 11, 12]),
    ]
    planted = Planted(folder, rounds=130, faults=faults, traffic=[(t_s, 7, 250) for t_s in range(900, 4400, 90)])
    for number in range(20):
        planted.reading(number, number + 1, 4200.0 + number, [number, number + 1][: 1 + (number != 8)])
    planted.reading(1, 2, 4300.0, [1, 2, 2], collected_m=40.0)
    planted.reading(1, 2, 4290.0, [1, 2], count=9, lead_s=50.0, lag_s=50.0)

    def edit(number, i, estimate):
        if i == 3 and 16 < number < 40:  # it claims no evidence since its restart, and does not grow
            return disc(i, age_s=60.0 * number)
        if i == 4 and 16 <= number < 40:
            return BOX._replace(age_s=60.0 * number)
        if i == 8 and 20 <= number < 45:
            return None
        if i in (10, 11) and 57 <= number < 60:
            return disc(i)
        return disc(i, off_m=20.0 if i < 3 else 3.0) if number > 70 and i < 25 else estimate

    return planted.write(edit)


@pytest.mark.parametrize(("rounds", "workers"), [(1, 1), (7, 1), (3, 3)])
def test_the_report_is_the_same_in_any_spans_and_shards(tmp_path, monkeypatch, rounds, workers):
    records = troubled(tmp_path / "troubled"), record(tmp_path / "team", {"one": [38, 39]}, 226, unusable=range(5, 25))
    whole = list(map(reported, records))
    scores = check_runs(records[0], central=False).scores
    assert not any(verdict["holds"] for verdict in whole[0]["promises"].values()) and not whole[1]["handhelds"]["safe"]
    monkeypatch.setattr(spans, "SPAN_STAKE_ROUNDS", 40 * rounds)
    monkeypatch.setattr(durable, "SHARD_ACKS", 6)
    monkeypatch.setattr(check, "KEPT_STAKE_ROUNDS", 0)
    assert [reported(runs, workers=workers) for runs in records] == whole
    assert (check_runs(records[0], central=False).scores.reach_m == scores.reach_m).all()


def test_memory_does_not_grow_with_the_stake_rounds(tmp_path, monkeypatch):
    """Each round's totals and parts take about 430 bytes, so there are enough stakes for those not to count."""
    stakes, peaks = 500, []
    monkeypatch.setattr(spans, "SPAN_STAKE_ROUNDS", 20 * stakes)
    monkeypatch.setattr(check, "KEPT_STAKE_ROUNDS", 0)
    for rounds in (100, 500):
        (run,) = Planted(tmp_path / str(rounds), stakes=stakes, rounds=rounds).write(lambda *_: None)
        with RecordWriter(run, "in-order", flush_rows=20 * stakes) as writer:
            for number, i in itertools.product(range(rounds), range(stakes)):
                writer.estimate(60.0 * number + 30, f"s{i}", disc(i))
                writer.traffic(60.0 * number + 30, f"s{i}", 100)
        if not peaks:
            check_runs(run, central=False)  # what a first call loads would hide growth
        tracemalloc.start()
        assert check_runs(run, central=False).holds
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] - peaks[0] < 1.25 * 400 * stakes  # bytes


def test_the_report_is_the_same_when_its_parts_are_made_side_by_side(tmp_path, monkeypatch):
    records = troubled(tmp_path / "troubled"), record(tmp_path / "team", {"one": [38, 39]}, 226, unusable=range(5, 25))
    monkeypatch.setattr(durable, "SHARD_ACKS", 6)
    in_turn = [json.dumps(api.check(runs).to_json()) for runs in records]
    assert all(json.loads(each)["clear_share"]["central"] > 0 for each in in_turn)
    monkeypatch.setattr(check, "LARGE_STAKE_ROUNDS", 0)
    monkeypatch.setattr("icestake.storage.holdings._PART_BYTES", 500)
    monkeypatch.setattr(api, "_checkers", lambda shares=1: 3)
    monkeypatch.setattr(api.Survey, "read_ahead", lambda _: (tmp_path / f"drawn-by-{os.getpid()}").touch())
    assert [json.dumps(api.check(runs).to_json()) for runs in records] == in_turn
    assert len(list(tmp_path.glob("drawn-by-*"))) == 2 and not (tmp_path / f"drawn-by-{os.getpid()}").exists()


def test_traffic_is_read_as_often_for_many_lost_disks_and_shards_as_for_one(tmp_path, monkeypatch):
    def passes(losses, shard_acks):
        declared = [fault("crash", 3 + number % 4, 1, [number], disk="empty") for number in range(losses)]
        planted, tables = Planted(tmp_path / str(losses), declared=declared), []
        for number in range(12):
            planted.reading(number, number + 1, 400.0, [number, number + 1])
        with monkeypatch.context() as patch:
            batches = Record.batches
            patch.setattr(durable, "SHARD_ACKS", shard_acks)
            patch.setattr(Record, "batches", lambda *given, **more: tables.append(given[1]) or batches(*given, **more))
            planted.check()
        return tables.count("traffic")

    assert passes(12, 3) == passes(1, 100)


def test_each_lost_disk_goes_by_its_own_stakes_last_traffic_before_it(tmp_path):
    declared = [
        fault("crash", first, 1, stakes, disk="empty") for first, stakes in ((3, [1, 2]), (5, [2, 3]), (7, [1]))
    ]
    traffic = [(120.0, 1, 9), (121.0, 2, 9), (100.0, 2, 9), (239.0, 4, 9), (400.0, 1, 9)]
    run = Planted(tmp_path, stakes=5, declared=declared, traffic=traffic, mute=(3,)).check().run
    found = [last_s.tolist() for _, last_s in logged_before_losses(run)]
    assert found == [[120.0, 100.0], [121.0, -math.inf], [120.0]]
