"""Teams that drive: their radios, their rows, and how much of the way ahead they are shown."""

import numpy as np
import pyarrow as pa
import pytest
import shapely

from icestake import api
from icestake.engines.sim import run_sim
from icestake.errors import UserError
from icestake.record import handhelds
from icestake.record.ahead_share import Drive
from icestake.storage import parquet
from icestake.world.trips import Trip
from tests.world.support import make

LEAVE_S, END_M, SPACING_M = 7200, 1000.0, 45.0


def driven(folder, speed_kmh, workers=1):
    """Along the middle of a strip of 25 by 4 stakes."""
    stakes = [
        {"x": SPACING_M * (i + j % 2 / 2), "y": 39.0 * j, "gps": int(i % 6 == 0 and j in (0, 3))}
        for j in range(4)
        for i in range(25)
    ]
    trip = {"route": [[END_M, 60]], "leave_s": LEAVE_S, "speed_kmh": speed_kmh}
    team = {"id": "team", "at_s": 6000, "x": 40, "y": 60} | trip
    rounds = (LEAVE_S + 3.6 * END_M / speed_kmh) // 60 + 3
    run_sim(make(folder, stakes, {}, duration_s=60 * rounds, handheld=[team]), folder / "run", workers)
    return folder / "run"


@pytest.fixture(scope="module")
def fast(tmp_path_factory):
    return driven(tmp_path_factory.mktemp("fast"), 30)


def test_a_slow_team_is_shown_the_way_far_beyond_the_range_of_its_first_place(tmp_path):
    report = api.check(run := driven(tmp_path, 4))
    (ahead,), last = report.clear_share["ahead"], handhelds.read_handhelds([run])["team"][-1]
    assert ahead["share"] > 0.5 and "ahead share" in report.text()
    assert shapely.from_wkb(last["clear"]).distance(shapely.Point(END_M, 60)) < 100
    assert report.handhelds["safe"] and not report.handhelds["unchecked"]


def test_a_team_at_30_km_an_hour_sees_the_way_ahead(fast):
    report = api.check(fast)
    (ahead,) = report.clear_share["ahead"]
    assert report.handhelds["safe"] and report.clear_share["central"] > 0.3
    assert ahead["share"] >= 0.8 and ahead["driven_share"] >= 0.95


def test_rows_give_the_place_every_15_s_whichever_workers_run_the_stakes(fast, tmp_path):
    rows = handhelds.read_handhelds([fast])["team"]
    t_s, x = np.array([(row["t_s"], row["x"]) for row in rows]).T
    assert x == pytest.approx(np.clip(40 + (t_s - LEAVE_S) * 30 / 3.6, 40, END_M))
    assert np.diff([LEAVE_S, *t_s[(x > 40) & (x < END_M)], LEAVE_S + (END_M - 40) * 3.6 / 30]).max() <= 15
    assert handhelds.read_handhelds([driven(tmp_path, 30, workers=3)])["team"] == rows


def test_only_what_the_field_tools_show_as_clear_counts_for_or_against_a_handheld():
    drive = Drive(Trip([(0, 0), (1000, 0)], 0.0, 10.0), 1.0)
    drive.see_central(0.0, shapely.box(100, -5, 500, 5))
    drive.see_central(100.0, shapely.box(500, -5, 2000, 5))
    shown = {0.0: shapely.box(-50, -5, 200, 5), 60.0: shapely.box(600, -5, 900, 5)}
    figures = drive.figures({"t_s": t_s, "clear": each.wkb} for t_s, each in shown.items())
    assert (figures["share"], figures["driven_share"]) == pytest.approx(((1 / 4 + 3 / 4) / 2, 400 / 800), abs=0.01)


@pytest.mark.parametrize(
    ("holes", "stops"),
    [
        ([(400, -30, 440, 30)], 0),
        ([(400, -99, 440, 99)], 1),
        ([(400, -99, 420, 0), (420, 0, 440, 99)], 1),
        ([(200, -4, 700, 4), (210, 0, 230, 99), (650, -99, 670, 0)], 1),
    ],
    ids=["round a hole", "a wall", "a corner", "a dead end"],
)
def test_a_team_stops_only_where_no_clear_way_leads_on(holes, stops):
    drive, ground = Drive(Trip([(0, 0), (1000, 0)], 0.0, 10.0), 1.0), shapely.box(-50, -90, 1050, 90)
    drive.see_central(0.0, ground)
    shown = ground - shapely.union_all([shapely.box(*each) for each in holes])
    figures = drive.figures({"t_s": t_s, "clear": shown.wkb} for t_s in range(0, 100, 15))
    assert (figures["stops"], figures["central_stops"]) == (stops, 0)


def test_rows_of_release_0_10_have_no_place(tmp_path):
    schema = pa.schema(list(handhelds.SCHEMA)[:5])
    row = {"t_s": 55.0, "handheld": "team", "clear": b"", "hazards": b"", "bytes": 0}
    (tmp_path / handhelds.TABLE).mkdir()
    with parquet.writing(tmp_path / handhelds.TABLE / "old.parquet", schema) as writer:
        writer.write_table(pa.Table.from_pylist([row], schema))
    assert handhelds.read_handhelds([tmp_path]) == {"team": [row | {"x": None, "y": None, "hedged": None}]}


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"speed_kmh": 20}, "speed_kmh needs a route"),
        ({"route": [[50, 0]], "at_s": 60, "leave_s": 0}, "leave_s is before at_s"),
        ({"route": [[50, 0], [90_000, 0]]}, "at 90000, 0 is"),
        ({"route": [[50, 0, 3]]}, "route"),
        ({"route": [[50, 0]], "speed_kmh": 0}, "speed_kmh"),
    ],
)
def test_a_trip_that_makes_no_sense_is_refused(tmp_path, keys, message):
    with pytest.raises(UserError, match=message):
        make(tmp_path, [{"gps": 1}, {"x": 50}], handheld=[{"id": "team", "x": 0, "y": 0} | keys])
