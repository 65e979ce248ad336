"""Real stakes on a strip, where news reaches a handheld later than `check` allows. Editions are drawn in round 114."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from tests.world.support import make

COLUMNS, ROWS, ROUND_S = 12, 4, 60


def between(west_m, east_m):
    return {"box": [west_m, -99, east_m, 999]}


BEHIND_A_SHORT_OUTAGE = [
    {"kind": "silence", "start_s": 120 * ROUND_S, "duration_s": 15 * ROUND_S, "select": between(190, 340)},
    {"kind": "crash", "start_s": 121 * ROUND_S, "duration_s": ROUND_S, "disk": "empty", "select": between(340, 999)},
]
MOVED = [{"kind": "move", "start_s": 121 * ROUND_S, "duration_s": 0, "by_m": [0, 12], "select": between(390, 460)}]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="heartbeats and ranges come only every ten rounds or so")
@pytest.mark.parametrize("faults", [BEHIND_A_SHORT_OUTAGE, MOVED], ids=["restarts behind a short outage", "a move"])
def test_a_handheld_is_safe_when_no_stake_can_tell_it(tmp_path, faults):
    stakes = [
        {"x": 50 * i + 25 * (j % 2), "y": 43.3 * j, "gps": int(i % 3 == 0 and j in (0, ROWS - 1))}
        for j in range(ROWS)
        for i in range(COLUMNS)
    ]
    team = [{"id": "team", "at_s": 100 * ROUND_S, "x": 60, "y": 60}]
    run_sim(make(tmp_path, stakes, {}, duration_s=140 * ROUND_S, fault=faults, handheld=team), tmp_path / "run", 1)
    assert check_runs(tmp_path / "run", central=False).handhelds["safe"]
