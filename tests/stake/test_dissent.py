import cmath

import numpy as np
import pytest

from icestake.stake.dissent import dissent_m2
from icestake.stake.neighbours import COLUMNS, MODES, RANGE, VARIANCE
from icestake.stake.particles import new_clouds


def added_m(misses_m: list[float]) -> float:
    peers, clouds = np.zeros((len(misses_m), COLUMNS)), new_clouds(len(misses_m), 2)
    peers[:, MODES], peers[:, RANGE], peers[:, VARIANCE] = 1, 60.0 + np.array(misses_m), 0.2
    clouds[:, 0, 0] = [cmath.rect(60.0, slot) for slot in range(len(misses_m))]
    return dissent_m2(0j, peers, clouds) ** 0.5


@pytest.mark.parametrize("misses_m", [[0, 0.4, 0, 5.9], [0.3, 0, 0.3, -0.4, 11.3], [0, 0, 0, -7]])
def test_a_gross_miss_among_few_links_widens_the_region_over_it(misses_m):
    assert 4.0 * added_m(misses_m) > max(map(abs, misses_m))


@pytest.mark.parametrize("misses_m", [[0, 0.4, -0.5], [0, 0, 0, 3], [0, 0, 0, 0, 0, 20]])
def test_a_small_miss_or_one_that_many_links_outvote_adds_nothing(misses_m):
    assert added_m(misses_m) == 0.0
