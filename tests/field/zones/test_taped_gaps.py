"""One taped range that shows a gap must not mend the torn links across that gap."""

from itertools import combinations

import numpy as np
import pytest
import shapely

from icestake.field.links.rates import tame
from icestake.field.links.stepped import Suspects
from icestake.field.survey import Survey
from icestake.field.zones.bars import link_bars
from icestake.field.zones.broken_links import torn_links
from icestake.field.zones.trail import Trail
from icestake.record.writer import RecordWriter
from icestake.stake.ports import DataSheet, Reading, address
from tests.field.links.test_rates import gather
from tests.field.support import HOUR_S, write
from tests.field.zones.test_inspections import XY


@pytest.mark.parametrize("tapes", [0, 1, 3])
def test_a_tape_that_shows_a_gap_leaves_its_links_torn(tapes):
    xy = 45.0 * np.array([(column, row) for column in range(8) for row in range(4)])
    pairs = [(a, b, m) for a, b in combinations(range(32), 2) if (m := np.hypot(*(xy[a] - xy[b]))) < 78]
    rows = [
        (a, b, t_s, m, True)
        for t_s in np.arange(0.0, 16000, 1200)
        for a, b, m in pairs
        if t_s < 4200 or not a < 16 <= b
    ]
    rows += [(13, 17, 15700.0 + 60 * n, 47.4, False) for n in range(tapes)]
    links = gather(*map(np.array, zip(*rows, strict=True)))
    assert len(torn_links(tame(links, DataSheet()), 16000.0, xy, 90.0).link) >= 9  # of the 10 across it


def test_a_link_whose_ends_have_had_no_place_since_it_was_sound_is_barred_where_they_last_had_one():
    xy, links = np.array([(0.0, 0), (45, 0)]), gather(*map(np.array, ([0], [1], [0.0], [45.0], [True])))
    trail = Trail(86400.0 * np.arange(4), [xy, np.nan * xy, np.nan * xy, np.nan * xy], 90.0, 1.0)
    (bar,) = link_bars(Suspects(np.array([0]), *np.array([[2e5], [2.5e5]])), links, trail, shapely.Polygon())
    assert bar.area.contains(shapely.Point(22, 0).buffer(30))


@pytest.mark.parametrize("placed", [(), (0,), (0, 1)])
def test_a_link_whose_ends_never_had_places_together_is_still_barred(placed):
    xy, links = np.array([(0.0, 0), (45, 0)]), gather(*map(np.array, ([0], [1], [0.0], [45.0], [True])))
    places = [np.nan * xy for _ in range(3)]
    for stake in placed:
        places[stake][stake] = xy[stake]
    trail = Trail(86400.0 * np.arange(3), places, 90.0, 1.0, xy)
    bars = link_bars(Suspects(np.array([0]), *np.array([[1e5], [1.5e5]])), links, trail, shapely.Polygon())
    assert shapely.union_all([bar.area for bar in bars]).contains(shapely.Point(22, 0).buffer(30))


@pytest.mark.parametrize(("gap_m", "is_barred"), [(3.0, True), (0.0, False)])
def test_one_tape_on_each_of_some_parallel_links_bars_a_gap(tmp_path, gap_m, is_barred):
    run = write(tmp_path, lambda hour: XY, 24)
    links, ends = Survey([run]).links, [(row, row + 9) for row in range(45, 54, 2)]
    with RecordWriter(run, "taped") as writer:
        for a, b in ends:
            (link,) = np.flatnonzero((links.a == a) & (links.b == b))
            range_m = links.range_m[links.offsets[link + 1] - 1] + gap_m
            tape = Reading(address(f"S{a}"), address(f"S{b}"), 23.9 * HOUR_S, range_m, f"tape-{a}")
            writer.acknowledged(tape.t_s, f"S{a}", tape, {tape.a: f"S{a}", tape.b: f"S{b}"})
    is_clear = shapely.intersects_xy(Survey([run]).at().ground().clear, *XY[ends].mean(axis=1).T)
    assert (is_clear != is_barred).all()
