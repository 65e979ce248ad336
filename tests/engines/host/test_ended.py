"""A submission that is repeated after the end of the run."""

import json

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Reading, address
from icestake.storage.copies import disk_folder
from icestake.world.run_folder import start_run
from tests.engines.host.support import line
from tests.storage.test_holdings import sqlite_disk
from tests.world.support import make


@pytest.mark.parametrize(
    ("about", "has_both_disks", "codes"),
    [
        ({}, False, [0, 75, 2, 2]),
        ({"hosts": 2, "host": 0}, True, [75, 75, 2, 2]),
        ({"hosts": 6, "host": 0}, False, [75, 75, 2, 75]),
    ],
)
def test_a_reading_that_may_be_stored_is_not_called_refused(tmp_path, about, has_both_disks, codes):
    start_run(make(tmp_path, line(2)), run := tmp_path / "run", {"engine": "processes", **about})
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "s0", "recorded", "s0", "s1", 40.0)
    sqlite_disk(disk_folder(run), "s1", [Reading(address("s1"), address("s0"), 90.0, 40.0, "waiting")]).close()
    if has_both_disks:
        sqlite_disk(disk_folder(run), "s0", []).close()
    (run / "finished").touch()
    calls = ("recorded", "40"), ("waiting", "40"), ("recorded", "41"), ("new", "40")
    results = [CliRunner().invoke(main, ["submit", str(run), "s1", "s0", m, "--reading", key]) for key, m in calls]
    assert [result.exit_code for result in results] == codes


@pytest.mark.parametrize(("lacks_readings", "code"), [(False, 2), (True, 75)])
def test_disks_that_were_never_refilled_do_not_show_that_nothing_was_stored(tmp_path, lacks_readings, code):
    about = {"hosts": 3, "host": 0}
    start_run(make(tmp_path, line(2)), run := tmp_path / "run", {"engine": "processes", **about})
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "s0", "recorded", "s0", "s1", 40.0)
    for stake in ("s0", "s1"):
        sqlite_disk(disk_folder(run), stake, []).close()
    (run / "hosts").mkdir(exist_ok=True)
    (run / "hosts" / "0-1.json").write_text(json.dumps({**about, "lacks_readings": lacks_readings}))
    (run / "finished").touch()
    assert CliRunner().invoke(main, ["submit", str(run), "s1", "s0", "40", "--reading", "tape"]).exit_code == code
