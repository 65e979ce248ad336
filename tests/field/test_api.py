import json
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import shapely
from click.testing import CliRunner

import icestake
from benchmarks import staged
from icestake.cli import main
from icestake.record.writer import RecordWriter
from tests.field.support import write

EXAMPLE = Path(__file__).parents[2] / "examples" / "first_route.py"


@pytest.fixture(scope="module")
def now(glacier):
    return icestake.open_run(str(glacier.run)).at()


@pytest.fixture(scope="module")
def ends(glacier):
    return [tuple(xy) for xy in glacier.flow(glacier.end_s)[[7 * 14 + 7, 13 * 14 + 7]]]


def test_the_example_runs_as_typed(tmp_path):
    said = subprocess.run([sys.executable, EXAMPLE, tmp_path], capture_output=True, text=True)
    assert "The promises hold: True" in said.stdout and "the way across is" in said.stdout, said.stderr


def test_importing_the_package_loads_no_library():
    script = "import sys, icestake; assert 'open_run' in dir(icestake) and 'numpy' not in sys.modules"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_snapshot_agrees_with_the_commands(glacier, now, ends):
    listed = json.loads(CliRunner().invoke(main, ["crevasses", str(glacier.run), "--json"]).stdout)["crevasses"]
    assert [each.id for each in now.crevasses] == [each["id"] for each in listed] != []
    first, last = ("{},{}".format(*each) for each in ends)
    way = now.route(ends[0], shapely.Point(ends[1]))
    said = CliRunner().invoke(main, ["route", str(glacier.run), "--from", first, "--to", last]).stdout
    assert f"Route: {way.length:,.0f} m" in said
    assert now.zones["clear"].covers(way) and now.zones["crevasse"].covers(now.crevasses[0].line)
    assert now.stakes["id"].to_pylist() == list(now.regions) == glacier.ids
    assert now.alarms.column_names == ["t_s", "stake", "about", "kind"]


def test_an_earlier_snapshot_has_only_the_readings_of_its_time(glacier, now):
    earlier = icestake.open_run([glacier.run]).at(timedelta(days=5))
    assert 0.45 < len(earlier.readings) / len(now.readings) < 0.55
    assert max(earlier.readings["t_s"].to_pylist()) <= earlier.t_s == 432_000


def test_a_route_keeps_off_what_it_is_told_to_avoid(now, ends):
    area = now.route(*ends).interpolate(0.5, normalized=True).buffer(10)
    assert now.route(*ends, avoid=[area]).distance(area) >= 5
    with pytest.raises(icestake.NoRouteError, match="no-go area"):
        now.route(*ends, avoid=[shapely.Point(ends[0]).buffer(1)])


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"avoid": [shapely.box(8, 46, 9, 47)]}, "outside the survey"),
        ({"avoid": [shapely.LineString([(0, 0), (1e7, 1e7)])]}, "not a valid polygon"),
        ({"avoid": shapely.box(8, 46, 9, 47)}, "outside the survey"),
        ({"margin_m": -20}, "margin"),
        ({"lasting": float("inf")}, "no number of seconds"),
        ({"via": (425_000, 5_150_000)}, "is no place"),
    ],
)
def test_a_route_refuses_what_it_would_pass_over(now, ends, keys, cause):
    with pytest.raises(icestake.UserError, match=cause):
        now.route(*ends, **keys)


@pytest.mark.parametrize("time", [-1, "two hours", float("nan"), datetime(2027, 7, 1, tzinfo=UTC)])
def test_a_time_that_the_run_cannot_place_is_refused(glacier, time):
    with pytest.raises(icestake.UserError):
        icestake.open_run(glacier.run).at(time)


@pytest.mark.parametrize(
    ("degrees", "cause"), [(10, "needs elevations"), (float("nan"), "up to 90"), (250, "up to 90")]
)
def test_a_slope_limit_that_routes_would_not_keep_is_refused(glacier, degrees, cause):
    with pytest.raises(icestake.UserError, match=cause):
        icestake.open_run(glacier.run, max_slope_deg=degrees)


def test_a_sim_without_workers_leaves_no_folder(tmp_path):
    with pytest.raises(icestake.UserError, match="one worker"):
        icestake.simulate("demo", tmp_path / "run", workers=-1)
    assert not any(tmp_path.iterdir())


def test_a_snapshot_has_every_submitted_reading_once_and_as_it_was_given(tmp_path):
    xy = staged.grid(3, 3, np.random.default_rng(1))
    run = write(tmp_path, lambda hour: xy, 10)
    radioed = icestake.open_run(run).at("12h").readings.to_pylist()
    taped = [("S1", "S0", "tape 0", 45.123), *(("S3", "S4", f"tape {n}", 44 + n / 1000) for n in range(8))]
    with RecordWriter(run, "crew") as writer:
        for number, (a, b, key, range_m) in enumerate(taped * 2):
            writer.ack(8 * 3600 + 600 * number, a, key, a, b, range_m)
    rows = icestake.open_run(run).at("12h").readings.to_pylist()
    assert [(row["a"], row["b"], row["reading"], row["range_m"]) for row in rows if row not in radioed] == taped
    assert len(rows) == len(radioed) + len(taped)
