"""The survey's time is the one that clocks show, whichever stake was switched on first."""

import pytest

from icestake.stake.ports import DAY_S
from tests.stake.net import ROUND_S
from tests.stake.schedule.watched import Watched, during

YEAR_S = 365 * DAY_S
NAMES = [f"s{n}" for n in range(12)]
ROUNDS = 200


def planted_in_turn(folder, faults):
    rows = [
        {"id": name, "x": 42.0 * (n % 4) + n, "y": 42.0 * (n // 4), "gps": int(n in (0, 2, 5, 8, 11))}
        | {"planted_s": (30 + 10 * n) * ROUND_S}
        for n, name in enumerate(NAMES)
    ]
    return Watched(folder, ROUNDS, rows, fault=faults, terrain={"max_slope_deg": 30})


@pytest.mark.parametrize(
    ("wrong", "step_s", "restarts"),
    [
        (1, YEAR_S, False),
        (1, 3600, False),
        (1, -1800, False),
        (3, DAY_S, False),
        (1, YEAR_S, True),
        (5, DAY_S, False),
    ],
)
def test_sound_clocks_outvote_the_wrong_ones_that_were_planted_first(tmp_path, wrong, step_s, restarts):
    faults = [during("clock", 0, None, NAMES[:wrong], step_s=step_s)] + [during("crash", 47, 1, NAMES[:2])] * restarts
    run = planted_in_turn(tmp_path, faults)
    assert [each.now_s / ROUND_S for each in run.stakes.values()] == pytest.approx([ROUNDS] * 12, abs=15)
    alarmed = {name for name, each in run.stakes.items() if (each.address, "clock") in each.alarms.standing}
    assert alarmed == set(NAMES[:wrong])
    assert run.report.series["usable_share"][-1] >= 0.9
    acks = run.report.run.record.table("acks").to_pylist()
    assert all(row["last_s"] <= row["t_s"] + 100 for row in acks)
