"""A gap tears every link across it, and stakes are then planted beside it."""

import random

import pytest

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from tests.world.support import make


@pytest.mark.parametrize(
    "others", [[], [{"kind": "crash", "start_s": 7200, "duration_s": 60, "select": {"all": True}}]]
)
def test_new_stakes_that_hear_the_far_bank_take_back_no_cut(tmp_path, others):
    rng, receivers = random.Random(1), {(0, 0), (0, 3), (2, 0), (2, 3), (3, 0), (3, 3), (5, 0), (5, 3)}
    stakes = [
        {"id": f"S{i}_{j}", "x": 45 * i + 31 * (i > 2) + rng.uniform(-1, 1), "y": 45 * j + rng.uniform(-5, 5)}
        | {"gps": int((i, j) in receivers), "planted_s": 0}
        for i in range(6)
        for j in range(4)
    ]
    stakes += [{"id": f"N{y}", "x": 120, "y": y, "gps": 0, "planted_s": 5400} for y in (20, 65, 110)]
    gap = {"kind": "move", "start_s": 3600, "duration_s": 0, "by_m": [18, 0], "select": {"box": [128, -99, 999, 999]}}
    run_sim(make(tmp_path, stakes, {}, duration_s=12_000, fault=[gap, *others]), tmp_path / "run", 1)
    alarms = Survey([tmp_path / "run"]).link_alarms
    before, after = ({each[1:] for each in alarms.unanswered(t_s) if each.kind == "cut"} for t_s in (5400, 12_000))
    assert before and before <= after
