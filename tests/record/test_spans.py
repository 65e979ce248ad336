"""A record gets the same report however it is cut into spans and shards, in memory that its length does not set."""

import itertools
import json
import tracemalloc

import pytest

from icestake.record import check, spans
from icestake.record.check import check_runs
from icestake.record.promises import durable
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
