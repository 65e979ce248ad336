"""A reader sees one moment of an office, whatever the imports do meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from icestake import open_run
from icestake.office.folder import adding, locked
from icestake.office.tables import read_parts
from icestake.record import office_moment, whole
from icestake.stake.ports import Alarm
from tests.office.desk import B, parcel, some

LATER_S, OPENING = 9000.0, Alarm(B, "opening", True)


@pytest.fixture(autouse=True)
def sources(desk):
    desk.gateway("first", 0, 3000.0, desk.report(3000.0), parcel(some(0, 3)))
    desk.gateway("second", 0, LATER_S, desk.report(1200.0, OPENING), desk.report(LATER_S), parcel(some(3, 5)))
    desk.take("first")


def seen(run):
    return run.end_s, len(run.at(LATER_S).readings), len(run.at().stakes)


def test_an_open_office_stays_as_it_was_through_an_import(desk):
    before, run = seen(open_run(desk.root / "office")), open_run(desk.root / "office")
    desk.take("second")
    assert seen(run) == before != seen(open_run(desk.root / "office"))


def test_an_import_that_overtakes_a_reader_is_seen_whole(desk, monkeypatch):
    record, due = whole.Record, ["second"]

    def overtaken(*arguments):
        opened = record(*arguments)
        assert not due or desk.take(due.pop()).exit_code == 0
        return opened

    monkeypatch.setattr(whole, "Record", overtaken)
    run = open_run(desk.root / "office")
    assert seen(run)[:2] == (LATER_S, 5) and len(run.at().alarms) == 1


def test_a_reader_waits_for_the_rest_of_an_import(desk, monkeypatch):
    monkeypatch.setattr(office_moment, "STALLED_S", 3600.0)  # or a pause of this test would pass for a stalled import
    desk.take("second", out="other")
    with ThreadPoolExecutor() as pool:
        with adding(desk.root / "office") as tables:
            tables.add("collected", *read_parts(desk.root / "other", "collected"))
            reader = pool.submit(lambda: seen(open_run(desk.root / "office")))
            time.sleep(1.5)
            tables.add("estimates", *read_parts(desk.root / "other", "estimates"))
        assert reader.result()[:2] == (LATER_S, 5)


def test_a_paused_import_does_not_hang_a_reader(desk, monkeypatch):
    monkeypatch.setattr(office_moment, "STALLED_S", 0.3)
    with locked(desk.root / "office"):
        assert seen(open_run(desk.root / "office"))[1] == 3


def test_a_paused_reader_does_not_hang_an_import(desk, monkeypatch):
    stamps, is_paused, goes_on = office_moment._stamps, Event(), Event()

    def paused(office):
        is_paused.set()
        goes_on.wait()
        return stamps(office)

    monkeypatch.setattr(office_moment, "_stamps", paused)
    with ThreadPoolExecutor() as pool:
        reader = pool.submit(lambda: seen(open_run(desk.root / "office")))
        try:
            assert is_paused.wait(60) and pool.submit(desk.take, "second").result(60).exit_code == 0
        finally:
            goes_on.set()
        assert reader.result()[:2] == (LATER_S, 5)
