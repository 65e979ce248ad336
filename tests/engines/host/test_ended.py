"""A submission that is repeated after the end of the run."""

import json
import uuid

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Reading, address
from icestake.storage.copies import disk_folder
from icestake.world.run_folder import start_run
from tests.engines.host.support import line
from tests.storage.test_holdings import sqlite_disk
from tests.world.support import make


def report_life(run, about, first_s, last_s):
    (run / "hosts").mkdir(exist_ok=True)
    (run / "hosts" / f"0-{first_s}.json").write_text(json.dumps(about | {"first_s": first_s, "last_s": last_s}))


@pytest.mark.parametrize(
    ("about", "has_both_disks", "codes"),
    [
        ({}, False, [0, 75, 2, 2]),
        ({"hosts": 2, "host": 0}, True, [75, 75, 2, 2]),
        ({"hosts": 6, "host": 0}, False, [75, 75, 2, 75]),
    ],
)
def test_a_reading_that_may_be_stored_is_not_called_refused(tmp_path, about, has_both_disks, codes):
    start_run(make(tmp_path, line(2), duration_s=600), run := tmp_path / "run", {"engine": "processes", **about})
    if about:
        report_life(run, about, 0, 600)
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "s0", "recorded", "s0", "s1", 40.0)
    sqlite_disk(disk_folder(run), "s1", [Reading(address("s1"), address("s0"), 90.0, 40.0, "waiting")]).close()
    if has_both_disks:
        sqlite_disk(disk_folder(run), "s0", []).close()
    (run / "finished").touch()
    calls = ("recorded", "40"), ("waiting", "40"), ("recorded", "41"), ("new", "40")
    results = [CliRunner().invoke(main, ["submit", str(run), "s1", "s0", m, "--reading", key]) for key, m in calls]
    assert [result.exit_code for result in results] == codes


@pytest.mark.parametrize(
    ("lives_s", "lacks_readings", "code"),
    [
        ([(0, 600)], False, 2),
        ([(0, 600)], True, 75),
        ([(0, 300), (600, 600)], False, 75),
        ([(0, 600), (600, 600)], False, 2),
    ],
    ids=["whole", "not refilled", "a backup, run after the end", "run again"],
)
def test_disks_that_were_never_refilled_do_not_show_that_nothing_was_stored(tmp_path, lives_s, lacks_readings, code):
    about = {"hosts": 3, "host": 0}
    start_run(make(tmp_path, line(2), duration_s=600), run := tmp_path / "run", {"engine": "processes", **about})
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "s0", "recorded", "s0", "s1", 40.0)
    for stake in ("s0", "s1"):
        sqlite_disk(disk_folder(run), stake, []).close()
    for life_s in lives_s:
        report_life(run, about | {"lacks_readings": lacks_readings}, *life_s)
    (run / "finished").touch()
    assert CliRunner().invoke(main, ["submit", str(run), "s1", "s0", "40", "--reading", "tape"]).exit_code == code


def test_a_client_that_finds_the_run_ended_only_as_it_sends_looks_in_the_folder_too(tmp_path, monkeypatch):
    start_run(make(tmp_path, line(2)), run := tmp_path / "run", {"engine": "processes", "hosts": 3, "host": 0})
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "s0", "tape", "s0", "s1", 40.0)
    (run / "finished").touch()
    monkeypatch.setattr(client, "_read_control", lambda _: {"socket": f"icestake-{uuid.uuid4()}", "token": ""})
    result = CliRunner().invoke(main, ["submit", str(run), "s1", "s0", "40", "--reading", "tape"])
    assert result.exit_code == 75 and "An earlier try has stored" in result.output
