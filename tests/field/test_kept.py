import os
import shutil
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from benchmarks import staged
from benchmarks.staged_seasons import draw, write_record
from icestake.field.crevasses import inventory
from icestake.field.export import crevasse_facts
from icestake.field.kept import Kept
from icestake.field.survey import Survey
from icestake.record.tables import write_part
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario
from tests.field.support import write
from tests.office.surveys import icestake

DAYS = 23


@pytest.fixture(scope="module")
def season(tmp_path_factory):
    folder = tmp_path_factory.mktemp("season")
    write_record(load_scenario(draw(5, 300, DAYS, 1, 60).write(folder)), folder / "run")
    fresh = answers(folder / "run")
    assert fresh[0]
    return folder / "run", fresh


@pytest.fixture
def run(season, tmp_path):
    return Path(shutil.copytree(season[0], tmp_path / "run"))


@pytest.fixture
def searched_days(monkeypatch):
    days, sight = [], inventory.sight
    monkeypatch.setattr("icestake.field.cores.cores", lambda: 1)
    monkeypatch.setattr(inventory, "sight", lambda *given: days.append(given[1].t_s / DAY_S) or sight(*given))
    return days


def answers(run):
    now = Survey([run]).at()
    listed = [(crevasse_facts(each, now.survey), each.hazard.wkb, each.links.tolist()) for each in now.crevasses]
    return listed, now.ground().clear.wkb, now.rates.m_per_day.tobytes(), now.stakes.ellipses.tobytes()


def test_a_second_command_searches_nothing(season, run, searched_days):
    assert answers(run) == season[1] and not searched_days


def test_only_the_new_days_are_searched(season, run, searched_days):
    new = [path for path in run.glob("*/staged-*.parquet") if int(path.stem[-3:]) >= 17]
    for path in new:
        path.rename(path.with_suffix(".later"))
    shutil.rmtree(run / "kept")
    assert answers(run) != season[1] and len(Survey([run]).links) < len(Survey([season[0]]).links)
    for path in new:
        path.with_suffix(".later").rename(path)
    searched_days.clear()
    assert answers(run) == season[1] and sorted(searched_days) == [20, DAYS]


@pytest.mark.parametrize("table", ["acks", "estimates"])
def test_rows_that_come_late_are_not_hidden_by_the_work_before_them(season, run, table, searched_days):
    whole = {path: pq.read_table(path) for path in (run / table).glob("staged-01?.parquet")}
    for path, rows in whole.items():
        write_part(path, rows.slice(0, len(rows) // 3))
    assert answers(run) != season[1]
    for path, rows in whole.items():
        write_part(path, rows)
    assert answers(run) == season[1] and min(searched_days) > 10


def test_damaged_and_missing_files_are_made_again(season, run, searched_days):
    rng = np.random.default_rng(1)
    for path in sorted(run.glob("kept/*/*")):
        content = bytearray(path.read_bytes())
        content[at := rng.integers(len(content))] ^= 1
        path.write_bytes(content[: rng.choice([0, at, len(content), len(content)])])
    shutil.rmtree(run / "kept" / "places")
    assert answers(run) == season[1] and searched_days
    searched_days.clear()
    assert answers(run) == season[1] and not searched_days


def test_a_folder_that_takes_no_files_gives_the_same_answers(season, run):
    shutil.rmtree(run / "kept")
    (run / "kept").write_text("")  # permissions would not stop the superuser
    assert answers(run) == season[1]


def test_snapshots_in_any_order_are_the_records(run):
    survey = Survey([run])
    for day in 12.3, 12.1, 0.0, 12.31, 3.0, 40.0, 0.5:
        own, due = survey.past.snapshot(day * DAY_S), survey.record.snapshot(day * DAY_S)
        assert own.ids == due.ids and np.array_equal(own.ellipses, due.ellipses)


def test_a_file_cannot_make_its_reader_call_a_function(tmp_path):
    class Call:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "called"),)

    kept = Kept(tmp_path / "kept", None, lambda: True)
    kept.put("places", 1, (), Call())
    assert (tmp_path / "kept" / "places" / "1").exists()
    assert kept.get("places", 1, ()) is None and not (tmp_path / "called").exists()


def test_another_users_file_is_never_loaded(tmp_path, monkeypatch):
    kept = Kept(tmp_path / "kept", None, lambda: True)
    kept.put("places", 1, (), "theirs")
    assert kept.get("places", 1, ()) == "theirs"
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another"))
    assert kept.value("places", 1, (), lambda: "ours") == "ours" == kept.get("places", 1, ())


def test_a_link_does_not_lead_the_pruning_to_the_users_files(tmp_path):
    for folder in ("kept", "own"):
        (tmp_path / folder).mkdir()
    (tmp_path / "own" / "notes").touch()
    (tmp_path / "kept" / "places").symlink_to(tmp_path / "own")
    Kept(tmp_path / "kept", None, lambda: True).put("places", 1, (), "value", most=0)
    assert os.listdir(tmp_path / "own") == ["notes"]


def test_damaged_readings_give_the_same_answer_with_kept_as_without(tmp_path):
    xy = staged.grid(12, 9, np.random.default_rng(8))
    run = write(tmp_path, lambda hour: xy, 120)
    assert icestake("crevasses", run).exit_code == 0
    (part,) = (run / "acks").glob("*.parquet")
    before, data = part.stat(), bytearray(part.read_bytes())
    column = pq.read_metadata(part).row_group(0).column(pq.read_schema(part).names.index("range_m"))
    data[column.data_page_offset + 200] ^= 1
    part.write_bytes(data)
    os.utime(part, ns=(before.st_atime_ns, before.st_mtime_ns))
    with_kept = icestake("crevasses", run).exit_code
    shutil.rmtree(run / "kept")
    assert icestake("crevasses", run).exit_code == 2
    assert with_kept == 2
