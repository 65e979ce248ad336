"""Which unread links count as torn."""

import numpy as np
import pytest

from icestake.field.links.histories import Histories
from icestake.field.links.rates import tame
from icestake.field.zones.broken_links import torn_links
from icestake.stake.ports import DataSheet


@pytest.mark.parametrize(
    ("last_m", "is_torn"),
    [
        pytest.param((43.7, 50.0, 50.1, 50.0), False, id="a glitch that the flow of eleven hours could explain"),
        pytest.param((50.0, 56.3, 56.4, 56.3), True, id="a gap of that size"),
        pytest.param((9.0, 36.0, 50.0, 50.1), False, id="two glitches running"),
    ],
)
def test_a_lone_step_bars_the_links_round_it_unless_it_only_undoes_a_glitch(last_m, is_torn):
    """Five stakes in a row. Only the first link has been read since hour 12."""
    t_s = 3600 * np.array([2, 6, 12, 23.0, 23.02, 23.04, 23.06, *[2, 6, 12] * 3])
    range_m = np.array([*[50.0] * 3, *last_m, *[50.0] * 9])
    links = Histories(
        np.arange(4), np.arange(1, 5), np.array([0, 7, 10, 13, 16]), t_s, range_m, np.ones(16), t_s, 0 * t_s
    )
    xy = np.column_stack([50.0 * np.arange(5), np.zeros(5)])
    torn = torn_links(tame(links, DataSheet()), 24 * 3600.0, xy, 90.0)
    assert torn.link[torn.link > 0].tolist() == [1, 2, 3] * is_torn
