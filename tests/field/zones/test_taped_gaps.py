"""One taped range that shows a gap must not mend the torn links across that gap."""

from itertools import combinations

import numpy as np
import pytest

from icestake.field.links.rates import tame
from icestake.field.zones.broken_links import torn_links
from icestake.stake.ports import DataSheet
from tests.field.links.test_rates import gather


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
