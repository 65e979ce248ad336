"""A full log stores no reading, so a gap that opens then has to show in some other way."""

import pytest

from icestake.field.survey import Survey
from icestake.record.reader import Record
from icestake.stake.ledger.backlog import Load
from tests.stake.hazard_map.test_cracks import HOUR_S, LINE, Glacier, move


@pytest.fixture(autouse=True)
def logs_are_full_after_two_hours(monkeypatch):
    review = Load.review

    def fill_up(load, book, outbox, now_s):
        if now_s > 2 * HOUR_S:
            load._take_census()
            load._own_bytes = load._hub_bytes = max(book.debt_bytes - 1.0, 1.0)
        return review(load, book, outbox, now_s)

    monkeypatch.setattr(Load, "review", fill_up)


@pytest.mark.parametrize("width_m", [2, 6])
def test_a_gap_is_barred_though_no_reading_of_it_can_be_stored(tmp_path, width_m):
    glacier = Glacier(tmp_path, 5.2, [move([width_m, 0], hour=4)])
    survey = Survey([glacier.run])
    assert survey.links.t_s.max() < 3 * HOUR_S
    before, after = (each.ground().clear for each in survey.moments([4 * HOUR_S, 4.5 * HOUR_S]))
    assert before.intersection(LINE).length > 200 and not after.intersects(LINE), "the field tools bar the gap"
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(4.5)), "the handheld bars it"
    assert any(clear.intersection(LINE).length for clear in glacier.clear(3.5, 4)), "it showed that ground before"
    if width_m == 2:  # a bank that has moved further needs new readings to find its place
        assert glacier.clear(4.5)[-1].area > 10_000


def test_full_logs_alone_cut_no_link(tmp_path):
    assert "cut" not in Record(Glacier(tmp_path, 8, []).run).table("alarms")["kind"].to_pylist()
