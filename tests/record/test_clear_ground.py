import pyarrow as pa
import pytest
import shapely

from icestake.record import handhelds
from icestake.record.check import check_runs
from icestake.storage import parquet
from tests.record.planted import Planted, disc, only, place
from tests.record.test_check import run_check

ROUNDS = 40


def record(folder, shown, spent_bytes=0, rounds=ROUNDS, unusable=()):
    """Each handheld shows the ground round the stakes that `shown` lists for it."""
    teams = [{"id": name, "at_s": 0, "x": place(0)[0], "y": place(0)[1]} for name in shown]
    planted = Planted(folder, rounds=ROUNDS, settings={"handheld": teams})
    (run,) = planted.write(only(unusable, [39], lambda i, _: disc(i, radius_m=9.0)))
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
        ({"one": range(40)}, {"unusable": [5], "spent_bytes": 225}, 0, "All five promises hold."),
        ({"one": range(40)}, {"unusable": [5, 6]}, 1, "Broken: handhelds."),
        ({"one": range(39), "other": [39]}, {"unusable": [5]}, 1, "Broken: handhelds."),
        ({"one": range(40)}, {"spent_bytes": 226}, 1, "Broken: handhelds."),
        ({"one": range(40)}, {"rounds": 0}, 0, "Partly unchecked: handhelds."),
    ],
)
def test_each_handheld_must_be_safe_and_keep_its_budget(tmp_path, shown, options, code, last_line):
    result = run_check(record(tmp_path, shown, **options))
    assert result.exit_code == code
    assert result.output.strip().endswith(last_line)


def test_a_stake_that_drifts_off_an_unchanged_map_no_longer_counts(tmp_path):
    run = record(tmp_path, {"one": [0]})
    head, *rows = (stakes := run / "scenario" / "stakes.csv").read_text().splitlines()
    stakes.write_text("\n".join([f"{head},vx_m_per_day", *(f"{row},360" for row in rows)]))  # 5 m in 20 rounds
    with (run / "scenario" / "scenario.toml").open("a") as scenario:
        scenario.write("\n[terrain]\nmax_speed_m_per_day = 400\n")
    assert check_runs(run, central=False).handhelds["stake_rounds"] == 19
