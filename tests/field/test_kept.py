import os
import shutil
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import shapely

from benchmarks import staged
from benchmarks.staged_seasons import draw, write_record
from icestake import api
from icestake.field.crevasses import inventory
from icestake.field.export import crevasse_facts
from icestake.field.kept import Kept
from icestake.field.links import rates
from icestake.field.links.seams import SeamSearch
from icestake.field.map.frames import draw_frames
from icestake.field.survey import Moment, Survey
from icestake.field.zones.inspections import record_inspection
from icestake.record.tables import write_part
from icestake.record.writer import RecordWriter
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


@pytest.fixture
def drawn_days(monkeypatch):
    days, ground = [], Moment.ground
    monkeypatch.setattr("icestake.field.cores.cores", lambda: 1)
    monkeypatch.setattr(Moment, "ground", lambda *given: days.append(given[0].t_s / DAY_S) or ground(*given))
    return days


def frames(run):
    grounds = [frame.ground for frame in draw_frames(Survey([run]), [day * DAY_S for day in (6, 16, DAYS)], str)]
    return [(each.clear.wkb, each.gaping.wkb, [(name, area.wkb) for _, name, area in each.hazards]) for each in grounds]


def fresh_frames(run):
    return frames(Path(shutil.copytree(run, run.with_name("fresh"), ignore=shutil.ignore_patterns("kept"))))


def late_readings(run):
    """Those of a day, by which some links were 6 m longer."""
    (part,) = (run / "acks").glob("staged-012.parquet")
    rows = pq.read_table(part)
    longer_m = rows["range_m"].to_numpy() + 6.0 * (np.arange(len(rows)) % 9 == 0)
    write_part(part, rows.set_column(rows.column_names.index("range_m"), rows.field("range_m"), [longer_m]))


def late_estimates(run):
    (part,) = (run / "estimates").glob("staged-015.parquet")
    write_part(part, pq.read_table(part).slice(0, 100))


def late_alarms(run):
    links, names = (survey := Survey([run])).links, survey.record.names
    with RecordWriter(run, "late") as writer:
        for link in range(0, len(links), 50):
            writer.alarm(12 * DAY_S, names[links.a[link]], names[links.b[link]], "opening", True)


def late_hazard(run):
    opened = api.open_run(run)
    opened.record_hazard(opened.at(12 * DAY_S).ground.clear.representative_point(), "a hole", 12 * DAY_S, width_m=5)


def late_inspection(run):
    record_inspection([run], 15.9 * DAY_S, 17 * DAY_S, "probed", shapely.box(*Survey([run]).box))


@pytest.mark.parametrize("news", [late_readings, late_estimates, late_alarms, late_hazard, late_inspection])
def test_news_of_an_earlier_day_outdates_the_frames_from_then_on(run, drawn_days, news):
    before = frames(run)
    news(run)
    drawn_days.clear()
    after = frames(run)
    assert {16, DAYS} <= {*drawn_days} and after[1] != before[1]
    assert (6 in drawn_days) == (news is late_readings)  # any reading changes the noise of so small a record
    assert after == fresh_frames(run)


def test_the_newest_frame_and_a_damaged_one_are_always_drawn(run, drawn_days):
    first = frames(run)
    content = bytearray((path := run / "kept" / "frames" / str(6 * DAY_S)).read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    drawn_days.clear()
    assert frames(run) == first and sorted(drawn_days) == [6, DAYS]


def test_a_frame_of_another_day_or_survey_is_not_taken(run, tmp_path, drawn_days):
    write_record(
        load_scenario(draw(6, 300, DAYS, 1, 60).write(tmp_path / "other")), other := tmp_path / "other" / "run"
    )
    own, folder = frames(run), run / "kept" / "frames"
    shutil.copytree(run / "kept", other / "kept")
    shutil.copy(folder / str(6 * DAY_S), folder / str(16 * DAY_S))
    assert frames(run) == own and frames(other) == fresh_frames(other)


def test_a_new_day_of_a_large_season_leaves_the_old_seams_as_they_are(run, monkeypatch):
    monkeypatch.setattr(rates, "_NOISE_SAMPLE", 10_000)
    shutil.rmtree(run / "kept")
    days, ever = [], SeamSearch.ever
    monkeypatch.setattr(SeamSearch, "ever", lambda search: days.append(search._t_s / DAY_S) or ever(search))
    new = [*run.glob(f"*/staged-{DAYS - 1:03}.parquet")]
    for path in new:
        path.rename(path.with_suffix(".later"))
    answers(run)
    for path in new:
        path.with_suffix(".later").rename(path)
    days.clear()
    kept = answers(run)
    assert answers(run) == kept and days == [DAYS]
    shutil.rmtree(run / "kept")
    assert answers(run) == kept


def test_a_late_reading_outdates_the_seams_of_the_records_end(season, run, monkeypatch):
    days, ever = [], SeamSearch.ever
    monkeypatch.setattr(SeamSearch, "ever", lambda search: days.append(search._t_s / DAY_S) or ever(search))
    assert answers(run) == season[1] and not days
    (part,) = (run / "acks").glob(f"staged-{DAYS - 1:03}.parquet")
    write_part(part, pq.read_table(part).slice(1))
    answers(run)
    assert DAYS in days
