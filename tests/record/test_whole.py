"""A part that has its name, but not all its rows."""

import os
import shutil
from contextlib import nullcontext

import pytest

from icestake.errors import UserError
from icestake.record.journal import recover
from icestake.record.torn import torn_lists
from icestake.record.whole import open_record
from icestake.record.writer import RecordWriter
from icestake.world.run_folder import start_run
from tests.record.planted import disc
from tests.world.support import make


@pytest.mark.parametrize(("table", "later_s"), [("acks", 60.0), ("traffic", 120.0)])
def test_a_part_that_was_made_from_a_copy_of_its_journal_does_not_pass_for_the_whole(tmp_path, table, later_s):
    run, copy = tmp_path / "run", tmp_path / "copy"
    start_run(make(tmp_path, [{"id": "a", "x": 0.0, "gps": 1}, {"id": "b", "x": 40.0, "gps": 1}]), run, {})
    with RecordWriter(run, "host0") as writer:
        for key, t_s in (("first", 60.0), ("second", later_s)):
            writer.ack(t_s, "a", key, "a", "b", 40.0)
            writer.traffic(t_s, "a", 30)
            writer.commit()
            if key == "first":
                recover(shutil.copytree(run, copy))
    assert open_record([copy], [table]).record.count(table) == 1
    shutil.copytree(run / "parts", copy / "parts", dirs_exist_ok=True)
    with pytest.raises(UserError, match=f"{table}/host0-.* lacks rows"):
        open_record([copy], [table])
    assert open_record([copy, run], [table]).record.count(table) == 2
    assert torn_lists(copy)


@pytest.mark.parametrize("takes_newer", [True, False])
def test_a_backup_that_was_checked_is_mended_by_the_next_copy_or_refused(tmp_path, takes_newer):
    def update(source, target):
        if not os.path.exists(target) or (takes_newer and os.path.getmtime(source) > os.path.getmtime(target)):
            shutil.copy2(source, target)

    run, copy = tmp_path / "run", tmp_path / "copy"
    start_run(make(tmp_path, [{"id": "a", "x": 0.0, "gps": 1}, {"id": "b", "x": 40.0, "gps": 1}]), run, {})
    with RecordWriter(run, "host0") as writer:
        writer.ack(60.0, "a", "first", "a", "b", 40.0)
        writer.commit()
        for path in run.rglob("*"):
            os.utime(path, (0, 0))
        shutil.copytree(run, copy)
        writer.ack(120.0, "a", "second", "a", "b", 40.0)
        writer.estimate(120.0, "a", disc(0))
    (run / "finished").touch()
    recover(copy)
    shutil.copytree(run, copy, copy_function=update, dirs_exist_ok=True)
    with nullcontext() if takes_newer else pytest.raises(UserError, match="lacks 1 rows of acks"):
        assert open_record([copy], ["acks"]).record.count("acks") == 2
