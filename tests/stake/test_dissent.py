import cmath

import numpy as np
import pytest

from icestake.stake.dissent import dissent_m2
from icestake.stake.neighbours import COLUMNS, MODES, RANGE, VARIANCE
from icestake.stake.particles import new_clouds


def added_m(misses_m: list[float], two_sided: int = 0, many_modes: bool = False) -> float:
    """The first `two_sided` peers have another mode, far off."""
    peers, clouds = np.zeros((len(misses_m), COLUMNS)), new_clouds(len(misses_m), 2)
    peers[:, MODES], peers[:, RANGE], peers[:, VARIANCE] = 1, 60.0 + np.array(misses_m), 0.2
    clouds[:, 0, 0] = [cmath.rect(60.0, slot) for slot in range(len(misses_m))]
    peers[:two_sided, MODES], clouds[:, 1, 0] = 2, 200.0
    return dissent_m2(0j, peers, clouds, many_modes) ** 0.5


@pytest.mark.parametrize("misses_m", [[0, 0.4, 0, 5.9], [0.3, 0, 0.3, -0.4, 11.3], [0, 0, 0, -7]])
def test_a_gross_miss_among_few_links_widens_the_region_over_it(misses_m):
    assert 4.0 * added_m(misses_m) > max(map(abs, misses_m))


@pytest.mark.parametrize("misses_m", [[0, 0.4, -0.5], [0, 0, 0, 3], [0, 0, 0, 0, 0, 20]])
def test_a_small_miss_or_one_that_many_links_outvote_adds_nothing(misses_m):
    assert added_m(misses_m) == 0.0


def test_a_peer_with_two_modes_dissents_only_where_it_is_leant_on_and_neither_fits():
    assert added_m([4, 0, 0, 0], two_sided=2, many_modes=True) > 1.0
    assert added_m([4, 0, 0, 0], two_sided=2, many_modes=False) == 0.0
    assert added_m([0.3, 0, 0, 0], two_sided=2, many_modes=True) == 0.0
