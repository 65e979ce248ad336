"""What crews bring to the office by hand: taped ranges, and hazards from another folder."""

import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.field.zones.hazard_files import read_hazards, record_hazard, withdraw_hazard
from icestake.office.news import News
from icestake.record.run import open_run
from icestake.world.scenario import load_scenario
from tests.office.desk import READINGS, START, Desk
from tests.office.surveys import grid, icestake, rows_of

TABLE = "t_s,a,b,range_m\n3600,s0,s1,45.25\n2026-07-03T04:00+02:00,s1,s0,47.5\n"
TAPED = [(3600.0, 45.25, 1), (7200.0, 47.5, 1)]


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path, start=START)


def test_a_table_of_taped_ranges_is_taken_once_however_it_is_saved(desk):
    (desk.root / "tape.csv").write_text(TABLE)
    (desk.root / "again.csv").write_text("Taped by AB\nB;A;Range_m;t_s;note\ns0;s1;47,5;7200;\ns0;s1;45,25;3600;wet\n")
    for name in ("tape.csv", "again.csv", "tape.csv"):
        assert desk.take(name).exit_code == 0 and desk.held() == TAPED
    assert [row["range_m"] for row in desk.rows()["acks"]] == [45.25, 47.5]


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("60,s0,S1,45", "line 4: stake 'S1' is not"),
        ("60,s0,s1,4525", "line 4: range_m is 4525"),
        ("60,s0,s1,45 m", "line 4: range_m is '45 m'"),
        ("-60,s0,s1,45", "line 4: t_s is before"),
    ],
)
def test_a_table_with_a_slip_is_named_by_its_line_and_none_of_it_is_taken(desk, row, cause):
    (desk.root / "tape.csv").write_text(TABLE + row)
    result = desk.take("tape.csv")
    assert result.exit_code == 1 and cause in result.output and not desk.held()


@pytest.mark.parametrize("day", [0.5, 100])
def test_an_emulated_office_takes_no_tape_from_after_its_run(tmp_path, day):
    path = grid(tmp_path, 2, 2, [0], [0], duration_s=3 * 3600)
    run_sim(load_scenario(path), tmp_path / "run", 1)
    (tape := tmp_path / "tape.csv").write_text(f"t_s,a,b,range_m\n{day * 86400},s0,s1,45\n")
    result = icestake("import", tape, tmp_path / "run" / "office", "--scenario", path, "--out", tmp_path / "office")
    is_taken = any(row["reading"].startswith("tape-") for row in rows_of(tmp_path / "office", "acks"))
    assert (result.exit_code, is_taken, "in the future" in result.output) == ((0, True, False), (1, False, True))[
        day > 1
    ]


def test_a_table_that_is_only_found_in_a_folder_is_named_and_left(desk):
    desk.listing("stick/list.csv", READINGS[:1])
    (desk.root / "stick" / "tape.csv").write_text(TABLE)
    result = desk.take("stick")
    assert result.exit_code == 1 and "give it as a source by itself" in result.output and len(desk.held()) == 1


def test_an_office_takes_another_s_hazards_and_withdrawals_and_its_damage(desk):
    desk.listing("list.csv", READINGS)
    desk.take("list.csv", out="laptop")
    laptop, office = desk.root / "laptop", desk.root / "office"
    kept, gone, spoilt = (record_hazard([laptop], t_s, "a hole", shapely.box(0, 0, 1, 1)) for t_s in (1, 2, 3))
    withdraw_hazard([laptop], gone)
    for path in laptop.glob(f"*/{spoilt}.*"):
        path.write_text("")
    result = desk.take("laptop")
    standing, withdrawn, damaged = read_hazards([office])
    assert result.exit_code == 1 and spoilt in result.output
    assert ([each.name for each in (*standing, *withdrawn)], list(damaged)) == ([kept, gone], [spoilt])


def test_a_tape_does_not_stand_in_for_a_stake_s_own_readings(desk):
    desk.gateway("spool", 0, 200_000.0, desk.report(200_000.0))
    (desk.root / "tape.csv").write_text("t_s,a,b,range_m\n199000,s0,s1,45\n")
    desk.listing("list.csv", [READINGS[0]._replace(t_s=199_500.0)])
    is_unread = []
    for source in ("spool", "tape.csv", "list.csv"):
        desk.take(source)
        is_unread.append(bool(News(open_run([desk.root / "office"]))._unread(200_000.0)[0]))
    assert is_unread == [True, True, False]


def test_a_tapes_time_may_have_a_fraction_of_a_second_and_import_says_when_they_were_taken(desk):
    (desk.root / "tape.csv").write_text("t_s,a,b,range_m\n7200.345,s0,s1,47.5\n3600.9,s0,s1,45.25\n")
    result = desk.take("tape.csv")
    assert result.exit_code == 0 and desk.held() == TAPED and "2 taped ranges, from " in result.output
