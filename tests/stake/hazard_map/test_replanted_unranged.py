"""A stake that was replanted while off is not where its earlier life's ranges put it."""

import random

import pyarrow.parquet as pq
import shapely

from tests.stake.net import ROUND_S
from tests.stake.schedule.watched import Watched, during


def test_a_replanted_stake_that_cannot_range_is_not_on_clear_ground(tmp_path):
    dice, receivers = random.Random(2), {(0, 0), (0, 4), (2, 0), (1, 2), (4, 0), (4, 4)}
    rows = [
        {"id": f"s{i}_{j}", "x": 45 * i + dice.uniform(-5, 5), "y": 45 * j + dice.uniform(-5, 5)}
        | {"gps": int((i, j) in receivers)}
        for i in range(5)
        for j in range(5)
    ]
    faults = [during("move", 150, 3, ["s3_3"], by_m=[-67, -22]), during("ranging_outage", 150, None, ["s3_3"])]
    team = {"id": "t", "x": 25, "y": 65, "at_s": 80 * ROUND_S}
    run = Watched(
        tmp_path, 220, rows, seed=2, fault=faults, handheld=[team], gps={"sigma_m": 0.1, "bias_sigma_m": 0.05}
    )
    place = shapely.Point(rows[18]["x"] - 67, rows[18]["y"] - 22)
    maps = [each for each in pq.read_table(run.out / "handhelds").to_pylist() if each["t_s"] > 160 * ROUND_S]
    assert maps
    assert not [each["t_s"] // ROUND_S for each in maps if shapely.from_wkb(each["clear"]).contains(place)]
