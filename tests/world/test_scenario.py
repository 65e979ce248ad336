import json
import shutil

import numpy as np
import pytest

from icestake.errors import UserError
from icestake.stake.ports import DataSheet
from icestake.world import scenario as scenario_module
from icestake.world.faults import load_faults
from icestake.world.run_folder import load_run_scenario, read_run, start_run
from icestake.world.scenario import load_scenario
from tests.world.support import DEFAULTS, fault, make, write

STAKES = [{"gps": 1, "group": "a|b"}, {"x": 50, "vx_m_per_day": 2, "group": "b"}, {"x": 50, "y": 80}]
FAULT = '[[fault]]\nstart_s = 0\nduration_s = 60\nkind = "'
PAUSE = FAULT + 'pause"\nselect = '


def load(folder, text):
    path = write(folder, STAKES, DEFAULTS)
    path.write_text(path.read_text() + text)
    return load_scenario(path)


def test_defaults(tmp_path):
    scenario = load(tmp_path, "")
    assert (scenario.seed, scenario.rounds, scenario.round_s, scenario.crs, scenario.faults) == (1, 360, 60, None, [])
    assert scenario.hardware == scenario.sheet == DataSheet()
    assert scenario.box == (-1000, -1000, 2000, 2000)


def test_the_data_sheet_overrides_only_its_own_keys_and_only_what_stakes_are_told(tmp_path):
    scenario = load(tmp_path, "[ranging]\nsigma_m = 1\nnlos_share = 0.5\n[datasheet.ranging]\nsigma_m = 0.2")
    assert (scenario.hardware.ranging.sigma_m, scenario.hardware.ranging.nlos_share) == (1, 0.5)
    assert (scenario.sheet.ranging.sigma_m, scenario.sheet.ranging.nlos_share) == (0.2, 0.5)


def test_a_file_saved_on_windows_with_whole_floats_loads(tmp_path):
    path = write(tmp_path, STAKES, DEFAULTS)
    path.write_bytes(b'\xef\xbb\xbfstakes = "stakes.csv"\r\n[radio]\r\nbudget_bytes_per_hour = 900.0\r\n')
    assert repr(load_scenario(path).sheet.radio.budget_bytes_per_hour) == "900"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sed = 1", "unknown key 'sed'; did you mean 'seed'"),
        ("[radio]\nrange = 1", "radio: unknown key 'range'; did you mean 'range_m'"),
        ("[datasheet.ground]\nloss = 0", "datasheet: unknown key 'ground'"),
        ("radio = 3", "radio: must be a table"),
        ("seed = = 1", "not valid TOML.*line 2"),
        ("seed = 1.5", "seed: .*integer; got 1.5"),
        ('round_s = "60"', "round_s: .*number; got '60'"),
        ("round_s = 0", "round_s: .*greater than 0"),
        ("duration_s = inf", "duration_s: .*finite"),
        ("duration_s = 30", "duration_s must be from 1 to"),
        ("[radio]\nloss = 10", r"radio\.loss: .*less than or equal to 1"),
        ("[radio]\nloss = true", r"radio\.loss: .*number"),
        ("[gps]\nsigma_m = nan", r"gps\.sigma_m: "),
        ("[gps]\ninterval_s = 1e-9", r"gps\.interval_s gives more than"),
        ("[radio]\nmax_frame_bytes = 63", "max_frame_bytes is 63; stakes work with 64"),
        ("[radio]\nframe_overhead_bytes = 250", "frame_overhead_bytes must leave"),
        ('crs = "EPSG:4326"', "crs: .*not a projected"),
        ('crs = "EPSG:2263"', "crs: .*in metres"),
        ('crs = "nowhere"', "crs: .*not a known"),
        ('readings = "lost.csv"', "readings: there is no file .*lost.csv"),
        ("[terrain]\nmax_speed_m_per_day = 1", "max_speed_m_per_day is 1, but stake 's1' moves at 2 m/day$"),
        (FAULT + 'surge"\nfactor = 2\nselect = {all = true}', r"'s1' moves at 4 m/day in the surge of fault\[0\]"),
        (FAULT + 'surge"\nselect = {all = true}', r"fault\[0\]: a surge fault needs the key 'factor'"),
        (FAULT + 'storm"\nselect = {all = true}', r"fault\[0\]\.kind: .*'silence'"),
        (FAULT + 'pause"', r"fault\[0\]\.select: this key is required"),
        (PAUSE + '{all = true}\ndisk = "old"', "'disk' belongs to a crash fault"),
        (PAUSE + '{all = true, group = "a"}', "exactly one of"),
        (PAUSE + '{group = "c"}', r"fault\[0\]\.select\.group: no stake is in the group 'c'"),
        (PAUSE + '{ids = ["s0", 9]}', r"select\.ids: no stake has the id '9'"),
        (PAUSE + "{circle = [1, 2]}", r"select\.circle: .*at least 3"),
        (PAUSE + "{box = [5, 0, 1, 9]}", "x0 <= x1"),
    ],
)
def test_a_bad_scenario_is_refused_with_file_key_and_cause(tmp_path, text, message):
    with pytest.raises(UserError, match=f"survey.toml: .*{message}"):
        load(tmp_path, text)


def test_missing_and_unusable_tables_are_refused(tmp_path, monkeypatch):
    with pytest.raises(UserError, match=r"absent\.toml: No such file"):
        load_scenario(str(tmp_path / "absent.toml"))
    with pytest.raises(UserError, match=r"neither .* nor a built-in scenario .*demo"):
        load_scenario("dmeo")
    with pytest.raises(UserError, match=r"stakes\.csv: stake 's1' has no x and y"):
        make(tmp_path, [{}, {"x": "", "y": ""}])
    with pytest.raises(UserError, match="are x and y in metres"):
        make(tmp_path, [{"x": 8 + n / 1e5, "y": 46} for n in range(10_100)])
    monkeypatch.setattr(scenario_module, "address", lambda stake_id: int(stake_id[1:]) % 2)
    with pytest.raises(UserError, match="'s0' and 's2' give the same radio address"):
        make(tmp_path, STAKES)


@pytest.mark.parametrize(
    ("select", "rows"),
    [
        ('group = "b"', [0, 1]),
        ('ids = ["s2", "s0", "s2"]', [0, 2]),
        ("circle = [0, 0, 50]", [0, 1]),
        ("box = [50, 0, 60, 80]", [1, 2]),
        ("box = [500, 0, 600, 80]", []),
        ("all = true", [0, 1, 2]),
    ],
)
def test_selections_in_a_scenario_and_in_a_file_of_faults(tmp_path, select, rows):
    scenario = load(tmp_path, f"{PAUSE}{{{select}}}")
    (tmp_path / "faults.toml").write_text(f"{PAUSE}{{{select}}}")
    (declared,) = load_faults(tmp_path / "faults.toml", scenario.stakes, scenario.seed)
    assert scenario.faults[0].stakes.tolist() == declared.stakes.tolist() == rows


def test_a_share_is_seeded_and_differs_between_faults(tmp_path):
    some = fault("pause", 0, 60) | {"select": {"box": [0, 0, 99, 0], "share": 0.2}}
    path = write(tmp_path, [{"x": n} for n in range(200)], fault=[some, some])
    first, again, other = ([s.stakes.tolist() for s in load_scenario(path, seed).faults] for seed in (1, 1, 2))
    assert first == again != other
    assert first[0] != first[1]
    assert len(first[0]) == 20 and max(first[0]) < 100


def test_surges_scale_the_velocity_while_they_last(tmp_path):
    surges = [fault("surge", 100, 100, 0, 1, factor=3), fault("surge", 150, 150, 1, 2, factor=0.5)]
    ice = make(tmp_path, [{"x": 7, "vx_m_per_day": 86400}] * 4, fault=surges).ice
    assert ice.positions(1000.0)[:, 0] - 7 == pytest.approx([1200, 1075, 925, 1000])
    assert ice.positions(np.array([50.0, 120, 160]), np.array([1, 1, 1]))[:, 0] - 7 == pytest.approx([50, 160, 265])


def test_a_run_holds_a_copy_that_needs_nothing_else(tmp_path):
    source = tmp_path / "source"
    keys = {"readings": "r.csv", "ranging": {"errors": "e.csv"}, "crs": "EPSG:32606", "fault": [fault("pause", 1, 2)]}
    path = write(source, STAKES, **keys)
    (source / "r.csv").write_text("t_s,a,b,range_m\n0,s0,s1,49\n")
    (source / "e.csv").write_text("error_m\n0.5\n")
    scenario = load_scenario(path, seed=9)
    shutil.rmtree(source)
    start_run(scenario, tmp_path / "run", {"engine": "sim"})
    copy = load_run_scenario(tmp_path / "run")
    assert (copy.seed, copy.crs, copy.digest, copy.hardware) == (9, "EPSG:32606", scenario.digest, scenario.hardware)
    assert (copy.readings.range_m.tolist(), copy.errors_m.tolist(), len(copy.faults)) == ([49], [0.5], 1)


def test_only_the_same_run_may_rejoin_a_folder(tmp_path):
    path, out = write(tmp_path, STAKES), tmp_path / "run"
    for _ in range(2):
        start_run(load_scenario(path), out, {"start_at": 5}, rejoin=True)
    with pytest.raises(UserError, match="already holds a run"):
        start_run(load_scenario(path), out, {"start_at": 5})
    with pytest.raises(UserError, match="different start_at"):
        start_run(load_scenario(path), out, {"start_at": 6}, rejoin=True)
    with pytest.raises(UserError, match="different scenario"):
        start_run(load_scenario(path, seed=2), out, {"start_at": 5}, rejoin=True)


def test_a_host_that_rejoins_keeps_a_crs_that_was_added_to_its_copy(tmp_path):
    scenario, out = make(tmp_path, STAKES), tmp_path / "run"
    start_run(scenario, out, {}, rejoin=True)
    copy = out / "scenario" / "scenario.toml"
    copy.write_text('crs = "EPSG:32607"\n' + copy.read_text())
    assert start_run(scenario, out, {}, rejoin=True).key == scenario.key
    assert load_run_scenario(out).crs


def test_a_host_that_rejoins_mends_a_damaged_copy_of_its_scenario(tmp_path):
    scenario, out = make(tmp_path, STAKES), tmp_path / "run"
    start_run(scenario, out, {}, rejoin=True)
    copy = out / "scenario" / "scenario.toml"
    copy.write_bytes(bytes(copy.stat().st_size))
    start_run(scenario, out, {}, rejoin=True)
    assert load_run_scenario(out).digest == scenario.digest


@pytest.mark.parametrize(("content", "message"), [(json.dumps({"version": 99}), "newer"), ("{", "damaged")])
def test_an_unreadable_run_is_refused(tmp_path, content, message):
    with pytest.raises(UserError, match="not a run folder"):
        read_run(tmp_path)
    (tmp_path / "run.json").write_text(content)
    with pytest.raises(UserError, match=message):
        read_run(tmp_path)
