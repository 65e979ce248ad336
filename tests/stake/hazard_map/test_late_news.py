"""Real stakes on a strip, where no stake can tell a handheld at once."""

import pytest
import shapely

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.handhelds import read_handhelds
from icestake.stake.ports import address
from icestake.stake.schedule.ranging import Ranger
from tests.draws import progress
from tests.world.support import make

COLUMNS, ROWS, ROUND_S = 12, 4, 60


def between(west_m, east_m):
    return {"box": [west_m, -99, east_m, 999]}


BEHIND_A_SHORT_OUTAGE = [
    {"kind": "silence", "start_s": 120 * ROUND_S, "duration_s": 15 * ROUND_S, "select": between(190, 340)},
    {"kind": "crash", "start_s": 121 * ROUND_S, "duration_s": ROUND_S, "disk": "empty", "select": between(340, 999)},
]
MOVED = [{"kind": "move", "start_s": 121 * ROUND_S, "duration_s": 0, "by_m": [0, 12], "select": between(390, 460)}]


def run(tmp_path, faults, rounds=140, **keys):
    stakes = [
        {"x": 50 * i + 25 * (j % 2), "y": 43.3 * j, "gps": int(i % 3 == 0 and j in (0, ROWS - 1))}
        for j in range(ROWS)
        for i in range(COLUMNS)
    ]
    team = [{"id": "team", "at_s": 100 * ROUND_S, "x": 60, "y": 60}]
    run_sim(
        make(tmp_path, stakes, {}, duration_s=rounds * ROUND_S, fault=faults, handheld=team, **keys),
        tmp_path / "run",
        1,
    )
    return tmp_path / "run"


def test_a_handheld_is_safe_when_stakes_restart_behind_a_short_outage(tmp_path):
    judged = check_runs(run(tmp_path, BEHIND_A_SHORT_OUTAGE), central=False).handhelds
    assert judged["safe"] and judged["stake_rounds"] > 200


@pytest.mark.parametrize(
    ("kind", "cut_off", "restarted"),
    [
        pytest.param("silence", between(190, 300), between(300, 999), id="behind a band"),
        pytest.param("partition", between(240, 999), between(240, 999), id="in a partition"),
        pytest.param("silence", {"ids": ["s18"]}, {"ids": ["s18"]}, id="alone"),
        pytest.param("silence", between(-99, 220), between(-99, 999), id="round the handheld"),
    ],
)
def test_a_handheld_is_safe_when_stakes_restart_as_an_outage_hides_them(tmp_path, kind, cut_off, restarted):
    faults = [
        {"kind": kind, "start_s": 120.5 * ROUND_S, "duration_s": 15 * ROUND_S, "select": cut_off},
        {"kind": "crash", "start_s": 120.5 * ROUND_S, "duration_s": 1, "disk": "empty", "select": restarted},
    ]
    judged = check_runs(run(tmp_path, faults), central=False).handhelds
    assert judged["safe"] and judged["stake_rounds"] > 200


def test_a_handheld_is_safe_when_a_stake_restarts_as_it_falls_silent_where_frames_collide(tmp_path):
    struck = {"start_s": 120.5 * ROUND_S, "select": {"ids": ["s18"]}}
    faults = [struck | {"kind": "silence"}, struck | {"kind": "crash", "duration_s": 1, "disk": "empty"}]
    assert check_runs(run(tmp_path, faults, radio={"collisions": True}), central=False).handhelds["safe"]


def test_a_handheld_is_safe_when_the_rim_of_an_outage_wakes_all_at_once(tmp_path):
    struck = {"kind": "partition", "start_s": 118.01 * ROUND_S, "select": between(190, 999)}
    faults = [struck, struck | {"kind": "crash", "start_s": 118.31 * ROUND_S, "duration_s": 1, "disk": "empty"}]
    assert check_runs(run(tmp_path, faults, 126, seed=206), central=False).handhelds["safe"]


def test_a_handheld_is_safe_when_stakes_restart_behind_a_band_where_frames_collide(tmp_path):
    faults = [
        {"kind": "silence", "start_s": 7129.3, "select": between(290, 400)},
        {"kind": "crash", "start_s": 7129.3, "duration_s": 1, "disk": "empty", "select": between(400, 999)},
    ]
    assert check_runs(run(tmp_path, faults, 126, seed=402, radio={"collisions": True}), central=False).handhelds["safe"]


@pytest.mark.parametrize("hardware", [{}, {"radio": {"collisions": True}}, {"power": {"battery_wh": 80}}], ids=str)
def test_a_handheld_is_safe_when_an_outage_hid_restarts_just_before_it_came(tmp_path, hardware):
    struck = {"start_s": 96.5 * ROUND_S, "select": between(340, 999)}
    faults = [struck | {"kind": "silence"}, struck | {"kind": "crash", "duration_s": 1, "disk": "empty"}]
    judged = check_runs(run(tmp_path, faults, 125, **hardware), central=False).handhelds
    assert judged["safe"] and judged["stake_rounds"] > 50


def test_stakes_that_are_moved_while_running_are_off_the_map_within_30_rounds(tmp_path):
    """Until one of their links is ranged, every frame is that of a calm run."""
    rows = read_handhelds([run(tmp_path, MOVED, 160)])["team"]
    shown = [shapely.from_wkb(row["clear"]).intersects(shapely.box(400, 0, 450, 140)) for row in rows]
    assert shown[20] and not any(shown[51:])


def test_a_stake_that_is_moved_while_running_is_off_the_map_within_three_rounds(tmp_path):
    shown = []
    for seed in range(1, 4):
        folder = run(tmp_path / str(seed), [MOVED[0] | {"select": {"ids": ["s15"]}}], 135, seed=seed)
        rows = read_handhelds([folder])["team"]
        shown.append([shapely.from_wkb(row["clear"]).contains(shapely.Point(175, 55)) for row in rows])
    assert any(each[20] for each in shown)
    assert not any(each[24] for each in shown)


def test_a_listener_of_a_crowd_that_restarts_as_it_falls_silent_is_off_the_map_in_time(tmp_path):
    stakes = [
        {"x": 22 * i + 11 * (j % 2), "y": 19 * j, "gps": int(i in (0, 6) and j in (0, 3, 6))}
        for j in range(7)
        for i in range(7)
    ]
    listener = max((f"s{7 * j + i}" for j, i in ((3, 2), (3, 3), (2, 3), (4, 3))), key=address)
    struck = {"start_s": 130.5 * ROUND_S, "select": {"ids": [listener]}}
    faults = [struck | {"kind": "silence"}, struck | {"kind": "crash", "duration_s": 1, "disk": "empty"}]
    team = [{"id": "team", "at_s": 70 * ROUND_S, "x": 20, "y": 20}]
    run_sim(make(tmp_path, stakes, {}, duration_s=138 * ROUND_S, fault=faults, handheld=team), tmp_path / "run", 1)
    judged = check_runs(tmp_path / "run", central=False).handhelds
    assert not judged["unsafe"]
    progress("shows the listener before", judged["awaiting_news"] > 0, judged)


def test_a_stake_that_is_moved_among_settling_neighbours_is_soon_off_the_map(tmp_path):
    stakes = [
        {"x": 50 * i + 25 * (j % 2), "y": 43.3 * j, "gps": int(i % 3 == 0 and j in (0, ROWS - 1))}
        for j in range(ROWS)
        for i in range(7)
    ]
    keys = {"handheld": [{"id": "team", "at_s": 600, "x": 60, "y": 60}], "duration_s": 65 * ROUND_S}
    keys["fault"] = [MOVED[0] | {"start_s": 48 * ROUND_S, "select": {"ids": ["s10"]}}]
    unsafe = []
    for seed in range(1, 7):
        run_sim(make(tmp_path, stakes, {}, seed=seed, **keys), tmp_path / str(seed), 1)
        unsafe.append(check_runs(tmp_path / str(seed), central=False).handhelds["unsafe"])
    assert 0 < max(unsafe) <= 7


def test_stakes_that_can_range_nobody_give_a_handheld_no_word(tmp_path, monkeypatch):
    """As when their bytes are all needed. No exchange fails, since none is made."""
    review = Ranger._review
    monkeypatch.setattr(Ranger, "_review", lambda own, now_s, gps: review(own, now_s, gps) if now_s < 7200 else [])
    rows = read_handhelds([run(tmp_path, [], 149)])["team"]
    assert shapely.from_wkb(rows[19]["clear"]).area > 10_000 and shapely.from_wkb(rows[-1]["clear"]).is_empty
