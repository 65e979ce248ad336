import re

import numpy as np
import pyarrow as pa
import pytest
import shapely

from icestake.record import handhelds
from icestake.record.check import check_runs
from icestake.record.clear_ground import news_rounds
from icestake.storage import parquet
from tests.record.planted import Planted, disc, only, place
from tests.record.test_check import run_check

ROUNDS = 40
NEWS = 7  # rounds: two, and five for the ten hops from the first stake to the last


def record(folder, shown, spent_bytes=0, rounds=ROUNDS, unusable=(), change=None, at=0):
    """Each handheld shows the ground round the stakes that `shown` lists for it."""
    teams = [{"id": name, "at_s": 0, "x": place(at)[0], "y": place(at)[1]} for name in shown]
    planted = Planted(folder, rounds=ROUNDS, settings={"handheld": teams})
    (run,) = planted.write(only(unusable, [39], change or (lambda i, _: disc(i, radius_m=9.0))))
    rows = [
        {"t_s": 60.0 * number + 55, "handheld": name, "clear": ground, "hazards": b"", "bytes": spent_bytes}
        for name, stakes in shown.items()
        for ground in [shapely.multipoints([place(i) for i in stakes]).buffer(5).wkb]
        for number in range(rounds)
    ]
    (run / handhelds.TABLE).mkdir()
    with parquet.writing(run / handhelds.TABLE / "planted.parquet", handhelds.SCHEMA) as writer:
        writer.write_table(pa.Table.from_pylist(rows, handhelds.SCHEMA))
    return run


@pytest.mark.parametrize(
    ("shown", "options", "code", "last_line"),
    [
        ({"one": range(40)}, {"unusable": range(5, 5 + NEWS + 1), "spent_bytes": 225}, 0, "All five promises hold."),
        ({"one": range(40)}, {"unusable": range(5, 5 + NEWS + 2)}, 1, "Broken: handhelds."),
        ({"one": range(39), "other": [39]}, {"unusable": range(5, 5 + NEWS + 1)}, 1, "Broken: handhelds."),
        ({"one": range(40)}, {"spent_bytes": 226}, 1, "Broken: handhelds."),
    ],
)
def test_each_handheld_must_be_safe_and_keep_its_budget(tmp_path, shown, options, code, last_line):
    result = run_check(record(tmp_path, shown, **options))
    assert result.exit_code == code
    assert result.output.strip().endswith(last_line)


@pytest.mark.parametrize(
    ("options", "left_out", "unsafe"),
    [
        ({"unusable": range(5, 25)}, NEWS, 20 - NEWS),
        ({"unusable": range(5, 25), "at": 39}, 2, 18),
        ({"unusable": [5, 6, 7, 9, 10, 11], "at": 39}, 4, 2),
        ({"unusable": range(1, 4)}, 0, 3),
        ({"unusable": [5], "change": lambda i, _: disc(i, radius_m=9.0, off_m=20.0)}, 0, 1),
        ({"unusable": [5], "change": lambda i, _: disc(i, radius_m=2.0, off_m=3.0)}, 0, 1),
    ],
    ids=["far", "near", "twice", "never usable", "unusable and outside its region", "outside its region"],
)
def test_only_the_rounds_that_no_news_could_reach_are_left_out(tmp_path, options, left_out, unsafe):
    judged = check_runs(record(tmp_path, {"one": [39]}, **options), central=False).handhelds
    assert (judged["awaiting_news"], judged["unsafe"], judged["safe"]) == (left_out, unsafe, False)
    assert judged["stake_rounds"] == ROUNDS - left_out


@pytest.mark.parametrize(("unusable", "unsafe"), [(range(5, 25), 20 - NEWS - 1), (range(5, 5 + NEWS + 1), 0)])
def test_every_row_of_a_round_is_judged_by_both_its_ends(tmp_path, unusable, unsafe):
    """The last row of each round shows another stake."""
    run = record(tmp_path, {"one": [0]}, unusable=unusable)
    row = {"handheld": "one", "clear": shapely.Point(place(39)).buffer(5).wkb, "hazards": b"", "bytes": 0}
    rows = [row | {"t_s": 60.0 * number + part_s} for number in range(ROUNDS) for part_s in (7.5, 22.5)]
    with parquet.writing(run / handhelds.TABLE / "between.parquet", handhelds.SCHEMA) as writer:
        writer.write_table(pa.Table.from_pylist(rows, handhelds.SCHEMA))
    judged = check_runs(run, central=False).handhelds
    assert (judged["unsafe"], judged["stake_rounds"] + judged["awaiting_news"]) == (unsafe, 2 * ROUNDS)


def test_news_may_take_fifteen_rounds_at_most():
    xy = np.column_stack([80.0 * np.arange(1, 41), np.zeros(40)])
    assert news_rounds(xy, (0.0, 0.0), 90.0).tolist() == [min(2 + hops // 2, 15) for hops in range(1, 41)]


def test_a_stake_that_drifts_off_an_unchanged_map_no_longer_counts(tmp_path):
    run = record(tmp_path, {"one": [0]})
    head, *rows = (stakes := run / "scenario" / "stakes.csv").read_text().splitlines()
    stakes.write_text("\n".join([f"{head},vx_m_per_day", *(f"{row},360" for row in rows)]))  # 5 m in 20 rounds
    with (run / "scenario" / "scenario.toml").open("a") as scenario:
        scenario.write("\n[terrain]\nmax_speed_m_per_day = 400\n")
    assert check_runs(run, central=False).handhelds["stake_rounds"] == 19


def test_check_prints_the_clear_share_of_the_central_map_and_of_each_handheld(tmp_path):
    """Of the 26 stakes within 500 m, they show 10 and 23."""
    text = run_check(record(tmp_path, {"one": range(10), "other": range(30)})).output
    assert re.search(r"clear share +1\.000 on the central map", text)
    assert "0.385 on handheld 'one', against 1.000" in text and "0.885 on handheld 'other'" in text


@pytest.mark.parametrize("rounds", [0, ROUNDS - 10])
def test_a_record_that_lacks_a_handhelds_rows_is_not_judged(tmp_path, rounds):
    result = run_check(record(tmp_path, {"one": range(40)}, rounds=rounds))
    assert result.exit_code == 2 and "handhelds/ lacks rows" in result.output
