"""Open bugs in the figures that the field tools give."""

import math
import re

import numpy as np

from benchmarks import staged
from icestake import open_run
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Reading, address
from tests.field.support import HOUR_S, write
from tests.field.test_commands import icestake
from tests.field.zones.test_inspections import ORIGIN
from tests.open_bugs.marks import expect_failure

XY = ORIGIN + staged.grid(6, 4, np.random.default_rng(1), 0.1)


def test_the_report_gives_no_bare_strain_rate_for_ice_that_did_not_stretch(tmp_path, request):
    run = write(tmp_path / "run", lambda hour: np.add(XY, (0, hour / 120)), 30 * 24, 6, crs="EPSG:32632")
    icestake("report", run, "--out", tmp_path / "client", "--from", "-2d")
    page = (tmp_path / "client" / "report.html").read_text()
    assert "The ice moved" in page
    bare = re.findall(r"stretched by ([\d.]+) a year at the median", page)
    expect_failure(request, "it takes quantiles of noisy point estimates, and gives no interval")
    assert all(float(each) < 0.05 for each in bare)


def test_no_gap_is_listed_as_wider_than_the_tapes_across_it_are_long(tmp_path, request):
    run = write(tmp_path, lambda hour: XY, 48, 0.5, crs="EPSG:32632")
    with RecordWriter(run, "taped") as writer:
        for a, b in [(10, 11), (14, 15), (10, 15), (14, 11)]:
            names = {address(f"S{row}"): f"S{row}" for row in (a, b)}
            tape = Reading(*names, 47.9 * HOUR_S, math.dist(XY[a], XY[b]) + 3, f"tape {a} {b}")
            writer.acknowledged(tape.t_s, f"S{a}", tape, names)
    listed = open_run(run).at("48h").crevasses
    expect_failure(request, "nothing bounds the fit by the links' own growth")
    assert all(each.opening_m.high < 90 for each in listed)
