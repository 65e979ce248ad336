"""A fault excuses nothing of other stakes or at another time: one record breaks every clause beside each kind."""

import pytest

from tests.record.planted import GROWTH, Planted, disc, fault

KINDS = {
    "silence": {},
    "partition": {},
    "crash": {},
    "crash, empty": {"disk": "empty"},
    "crash, old": {"disk": "old"},
    "pause": {},
    "loss": {"loss": 0.9},
    "gps_outage": {},
    "surge": {"factor": 2},
    "gps_error": {"offset_m": [20, 0]},
    "deaf": {},
    "ranging_outage": {},
    "range_error": {"extra_m": 5},
    "move": {"by_m": [0.1, 0]},
    "clock": {"step_s": 600},
}
WHERE = {"other stakes": (12, 68, range(19, 26)), "an earlier time": (4, 3, range(40))}
OWN = [fault("partition", 30, 50, [3, 4, 5]), fault("silence", 40, 10, [6, 7, 8])]
CLAUSES = {
    "honest": {
        "coverage",
        "misleading",
        "misleading_for_long",
        "group_coverage",
        "group_last_coverage",
        "form",
        "silent",
    },
    "budget": {"budget", "unlogged"},
    "durable": {"lost", "value", "twice", "late", "counted_twice"},
    "widening": {"containment", "growth", "age", "slack", "epoch", "partition"},
    "recovery": {"recovery"},
}
BREACHES = [  # rounds, stakes, and what they publish
    ([25], range(30, 36), lambda i, _: disc(i, off_m=12)),
    (range(26, 38), [30], lambda i, _: disc(i, off_m=12)),
    (range(80, 146), range(11, 19), lambda i, _: disc(i, off_m=3)),
    ([35], [9], lambda _, row: row._replace(age_s=-1.0)),
    ([35], [10], lambda *_: None),
    (range(30, 80), [3, 4, 5], lambda i, _: disc(i)),
    ([45], [6], lambda i, row: row._replace(region=disc(i, 1.5).region)),
    ([45], [7], lambda _, row: row._replace(growth_m_per_s=GROWTH / 2)),
    ([45], [8], lambda _, row: row._replace(age_s=0.0)),
    (range(20, 24), [11], lambda _, row: row._replace(growth_m_per_s=10 * GROWTH, slack_m=1.0, age_s=600.0)),
    ([35], [12], lambda _, row: row._replace(epoch=1)),
]


def edit(number, i, row):
    return next((change(i, row) for numbers, stakes, change in BREACHES if number in numbers and i in stakes), row)


def missed(folder, faults=(), declared=()):
    run = Planted(folder, rounds=145, faults=[*OWN, *faults], declared=[*declared], mute=(13,))
    run.traffic += [(5000.0, 12, 9001)]
    run.reading(1, 2, 1200, [1]).reading(1, 2, 1300, [1, 2], held_m=41.0).reading(1, 2, 1400, [1, 2, 2])
    run.reading(14, 15, 1200, [14, 15], wait_s=60 * 40)
    run.reading(16, 17, 1500, [16, 17], count=50, lead_s=60.0, lag_s=60.0)
    verdicts = run.check(edit).promises
    return {(name, clause) for name, clauses in CLAUSES.items() for clause in clauses - set(verdicts[name].counts)}


def test_a_breach_of_every_clause_is_caught(tmp_path):
    assert not missed(tmp_path)


@pytest.mark.parametrize("source", ["faults", "declared"])
@pytest.mark.parametrize("where", WHERE)
@pytest.mark.parametrize("kind", KINDS)
def test_no_fault_excuses_a_breach_that_it_is_not_about(tmp_path, kind, where, source):
    assert not missed(tmp_path, **{source: [fault(kind.partition(",")[0], *WHERE[where], **KINDS[kind])]})
