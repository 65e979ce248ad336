"""Tables as they come from the field: each gives the clean result, or a refusal with its cause."""

from contextlib import nullcontext
from datetime import UTC, datetime, timedelta, timezone

import numpy as np
import pytest

from icestake.errors import UserError
from icestake.world.run_folder import load_run_scenario, start_run
from icestake.world.scenario import load_scenario
from tests.world.support import DEFAULTS, make

GRID = [{"x": 420_000 + 45 * (n % 4), "y": 5_140_000 + 45 * (n // 4), "gps": int(n % 5 == 0)} for n in range(16)]
UNPLACED = [stake if stake["gps"] else {"x": "", "y": ""} for stake in GRID]
LINKS = [(n, n + step) for n in range(16) for step in (1, 4) if n + step < 16 and (step == 4 or n % 4 < 3)]
LOG = [(t_s, f"s{a}", f"s{b}", 45.0) for t_s in (0, 600, 1200) for a, b in LINKS]
START = datetime(2024, 7, 3, 9, 30, tzinfo=UTC)
TWINS = "t81566", "t230065"  # their addresses share all 35 bits that a range list carries
ALASKA = timezone(timedelta(hours=-8))


def replay(folder, log=LOG, stakes=GRID, **keys):
    (folder / "log.csv").write_text("\n".join(["t_s,a,b,range_m", *(",".join(map(str, row)) for row in log)]))
    return make(folder, stakes, DEFAULTS, readings="log.csv", duration_s=3600, **keys)


def retyped(row, **cells):
    return [stake | cells if n == row else stake for n, stake in enumerate(GRID)]


def timed(spell):
    return [(spell(START + timedelta(seconds=t_s)), *rest) for t_s, *rest in LOG]


@pytest.mark.parametrize(
    ("log", "start"),
    [
        (timed(datetime.timestamp), START),
        (timed(datetime.isoformat), "2024-07-03 09:30"),
        (timed(lambda when: f"{when:%Y-%m-%d %H:%M:%S} UTC"), START.astimezone(ALASKA)),
        (timed(lambda when: f"{when.astimezone(ALASKA):%Y-%m-%d %H:%M:%S}"), START.astimezone(ALASKA)),
        (timed(lambda when: f"{when:%Y/%m/%d %H:%M}"), START),
        ([(t_s + 1719964800, *rest) for t_s, *rest in LOG], START.date()),
        ([*LOG[:9], (7, "s0", "s1", ""), (8, "s0", "s1", "NaN"), *LOG[9:]], START),
        ([(t_s, f" {a}", f"{b}\N{NO-BREAK SPACE}", range_m) for t_s, a, b, range_m in LOG], START),
    ],
)
def test_a_log_gives_the_clean_readings_and_so_does_the_runs_copy(tmp_path, log, start):
    clean, scenario = replay(tmp_path).readings, replay(tmp_path, log, start=start)
    start_run(scenario, tmp_path / "run", {})
    assert np.array_equal(scenario.readings, clean) and set(clean.t_s) == {0, 600, 1200}
    assert np.array_equal(load_run_scenario(tmp_path / "run").readings, clean)


def test_a_log_may_outlast_the_run_a_thousand_times(tmp_path):
    assert len(replay(tmp_path, [*LOG, (3_600_000, *LOG[0][1:])]).readings.t_s) == len(LOG) + 1


def test_padded_ids_are_the_plain_ones(tmp_path):
    scenario = replay(tmp_path, stakes=[stake | {"id": f"s{n}".center(5)} for n, stake in enumerate(GRID)])
    start_run(scenario, tmp_path / "run", {})
    assert scenario.stakes.ids == load_run_scenario(tmp_path / "run").stakes.ids == [f"s{n}" for n in range(16)]


def test_an_accent_matches_however_it_is_stored(tmp_path):
    scenario = replay(tmp_path, [(0, "s0", "Te\N{COMBINING CIRCUMFLEX ACCENT}te", 45)], retyped(1, id="Tête"))
    assert scenario.readings.b.tolist() == [1]


def scaled(factor, log=LOG):
    return [(*rest, factor * range_m) for *rest, range_m in log]


@pytest.mark.parametrize(
    ("case", "message"),
    [
        ({"log": timed(datetime.timestamp)}, "log.csv, line 2: .*Unix time.* start = 2024-07-03T09:30:00Z"),
        ({"log": timed(datetime.isoformat)}, "log.csv, line 2: t_s is a date.* start = 2024-07-03T09:30:00"),
        ({"log": timed(lambda when: f"{when:%d/%m/%Y %H:%M}"), "start": START}, "line 2: t_s is '03/07/2024 09:30'"),
        ({"log": timed(lambda when: 1000 * when.timestamp()), "start": START}, "no reading falls within.*in seconds"),
        ({"log": timed(datetime.isoformat), "start": "2023-07-03"}, "no reading falls within"),
        ({"log": timed(datetime.isoformat), "start": "2025-07-03"}, "line 2: the reading is older than"),
        ({"log": [(45476.4 + t_s / 86400, *rest) for t_s, *rest in LOG]}, "like a spreadsheet's count of days"),
        ({"log": [(1000 * (t_s + 2 * n), *rest) for n, (t_s, *rest) in enumerate(LOG)]}, "only 2 pairs.*milliseconds"),
        ({"start": "July"}, "start: 'July' is not a date"),
        ({"log": scaled(1000)}, "log.csv: ranges are 1000 times .* ranges were in millimetres"),
        ({"log": scaled(3.281)}, "ranges were in feet"),
        ({"log": scaled(100), "stakes": UNPLACED}, "median range_m is 4500, but radio.range_m is 90"),
        ({"log": scaled(0.001), "stakes": UNPLACED}, "median range_m is 0.045"),
        ({"log": LOG + scaled(1000, LOG[:30])}, "line 74: this and 29 more ranges are over 10 times"),
        ({"stakes": [{"x": s["x"] * 3.281, "y": s["y"] * 3.281} for s in GRID]}, "x and y were in feet"),
        ({"log": [(0, "s0", "s1", "")]}, "range_m is empty in every row"),
        ({"log": [(0, "s0", "7", 9)], "stakes": retyped(7, id="007")}, "line 2: stake '7' is not in .* has '007'"),
        ({"stakes": retyped(3, id="s2 ")}, "stakes.csv, line 5: the id 's2' is already used on line 4"),
        ({"stakes": retyped(5, x=421_045)}, "stakes.csv, line 7: stake 's5' is far out of range of every stake"),
    ],
)
def test_a_log_that_cannot_be_meant_is_refused(tmp_path, case, message):
    with pytest.raises(UserError, match=message):
        replay(tmp_path, **case)


@pytest.mark.parametrize(
    ("stakes", "message"),
    [
        (retyped(6, x=420_090_000), "line 8: stake 's6' lies 419,670 km from the middle"),
        (retyped(6, x=42_090), "line 8: stake 's6' lies 378 km"),
        (retyped(0, x=0, y=0), "line 2: stake 's0' lies 5,157 km"),
        (retyped(2, z=-9999), "line 4: stake 's2' has a z of -9999"),
        ([{"x": 8 + s["x"] % 1000 / 77e3, "y": -46 + s["y"] % 1000 / 111e3} for s in GRID], "look like degrees"),
        ([{"x": s["x"] / 1000, "y": s["y"] / 1000} for s in GRID], "look like kilometres"),
    ],
)
def test_positions_that_cannot_be_meant_are_refused(tmp_path, stakes, message):
    with pytest.raises(UserError, match=f"stakes.csv.*{message}"):
        make(tmp_path, stakes, crs="EPSG:32632")


def test_errors_in_millimetres_are_refused(tmp_path):
    (tmp_path / "e.csv").write_text("error_m\n37\n-75\n94\n")
    with pytest.raises(UserError, match=r"e\.csv: the median size of error_m is 75"):
        make(tmp_path, GRID, ranging={"errors": "e.csv"})


@pytest.mark.parametrize(
    "stakes",
    [
        retyped(6, x=480_000, group="lone"),  # isolated
        GRID + [stake | {"y": stake["y"] + 300_000} for stake in GRID[:4]],  # split
        [{"x": 5000 * n} for n in range(3)],  # sparse
        [{"x": n % 7 / 7, "y": n // 7 / 7} for n in range(49)],  # still in their crate
        [{}, {}],
    ],
)
def test_odd_but_sound_surveys_load(tmp_path, stakes):
    assert len(make(tmp_path, stakes).stakes) == len(stakes)


def test_glitches_unplaced_stakes_and_a_log_longer_than_the_run_load(tmp_path):
    log = [*LOG, (5, "s0", "s1", -161641.2), (6, "s0", "s1", 98765.4), *((t_s + 9000, *rest) for t_s, *rest in LOG)]
    for stakes in (GRID, UNPLACED):
        assert len(replay(tmp_path, log, stakes).readings.t_s) == len(log)


@pytest.mark.parametrize("name", ["altitude", "Elevation (m)", "height_m", "ELE", "H"])
def test_heights_under_another_name_are_refused(tmp_path, name):
    (tmp_path / "stakes.csv").write_text(f"id,x,y,gps,{name}\na,0,0,1,2900\nb,40,0,0,2910\n")
    (tmp_path / "survey.toml").write_text('stakes = "stakes.csv"')
    with pytest.raises(UserError, match="name it z"):
        load_scenario(tmp_path / "survey.toml")
    assert len(load_scenario(tmp_path / "survey.toml", as_run=True).stakes) == 2


def test_swiss_coordinates_with_x_as_the_northing_are_refused(tmp_path):
    (tmp_path / "stakes.csv").write_text("id,x,y,gps\na,1150000,2646000,1\nb,1150040,2646000,0\n")
    (tmp_path / "survey.toml").write_text('stakes = "stakes.csv"\ncrs = "EPSG:2056"')
    with pytest.raises(UserError, match="inside it when swapped"):
        load_scenario(tmp_path / "survey.toml")


@pytest.mark.parametrize(("apart_m", "is_refused"), [(150, True), (400, True), (900, False)])
def test_ids_that_a_patch_cannot_tell_apart_are_refused_near_each_other(tmp_path, apart_m, is_refused):
    first, twin = TWINS
    stakes = [{"id": first, "x": 0}, {"x": 70}, {"id": twin, "x": apart_m}]
    with pytest.raises(UserError, match=f"{twin}.*{first}.*rename one") if is_refused else nullcontext():
        make(tmp_path, stakes)
    assert load_scenario(tmp_path / "survey.toml", as_run=True)
