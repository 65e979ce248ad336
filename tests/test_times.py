"""Dates as users give them, and as they are shown."""

import time
from datetime import UTC, datetime

import pytest

from icestake.errors import UserError
from icestake.fleet.marks import parse_mark
from icestake.stake.ports import DAY_S
from icestake.times import iso_date, midnights_s, survey_s, when_text
from icestake.world.tables import read_readings

START = datetime(2027, 10, 28, 9, tzinfo=UTC)


@pytest.mark.parametrize("start", [START, datetime.fromisoformat("2027-10-28T09:00-03:00")])
def test_midnights_stay_midnights_when_the_clocks_change(monkeypatch, start):
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        shown = [when_text(t_s, start)[5:16] for t_s in midnights_s(5 * DAY_S, start)]
    time.tzset()
    assert shown == [f"{day} 00:00" for day in ("10-29", "10-30", "10-31", "11-01", "11-02")]


@pytest.mark.parametrize("text", ["2027-11-03 09.30Z", "2027-11-03T09.30.15+01:00", "2027-11-03T09:30,5Z"])
def test_a_time_with_a_dot_is_refused_and_not_taken_for_its_hour(text, tmp_path):
    (table := tmp_path / "tapes.csv").write_text(f"t_s;a;b;range_m\n{text};x;y;40\n")
    for read in (
        lambda: survey_s(text, START, 0),
        lambda: parse_mark("46.501234", "8.031234", text),
        lambda: read_readings(table, None, START),
    ):
        with pytest.raises(UserError, match=text[11:16]):
            read()


def test_a_fraction_of_a_second_is_read():
    assert iso_date("2027-10-28T09:00:00.25Z") == iso_date("20271028T090000.25Z") == START.replace(microsecond=250_000)
