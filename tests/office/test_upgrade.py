"""An office's folder, and the gateway's file that it was made of, as earlier releases wrote them."""

import shutil
from pathlib import Path

import pytest

from tests.office.surveys import icestake, route, rows_of

CASES = Path(__file__).parents[1] / "cases"


@pytest.mark.parametrize("release", ["0.9.0", "0.10.0"])
def test_they_open_whole_and_give_the_same_rows_as_then(tmp_path, release):
    kept = CASES / f"release-{release}-office"
    case = shutil.copytree(kept, tmp_path / "case")
    old, scenario = case / "office", kept / "office" / "scenario" / "scenario.toml"
    assert (route(old, 0.5, 2.5, "--at", "119m"), route(old, 0.5, 2.5)) == (0, 1)
    for source, out in (old, tmp_path / "copy"), (case / "gateway", tmp_path / "new"), (case / "gateway", old):
        assert icestake("import", source, "--scenario", scenario, "--out", out).exit_code == 0
        for table in "acks", "collected", "alarms", "estimates":
            then = rows_of(kept / "office", table)
            now = [{name: row[name] for name in then[0]} for row in rows_of(out, table)]
            if out.name == "new" and "reading" in then[0]:  # a reading that it has no row of yet gets today's id
                then = [row | {"reading": f"{row['reading']}@{row['range_m']}"} for row in then]
            assert now == then
        assert (route(out, 0.5, 2.5, "--at", "119m"), route(out, 0.5, 2.5)) == (0, 1)
