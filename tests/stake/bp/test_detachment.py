"""A block that drifts away from the receivers."""

import pytest

from icestake.stake.bp.detachment import Detachment
from icestake.stake.ports import DAY_S
from tests.stake.net import MODEL


def least_after_a_day(*wakes: tuple[float, float, bool | None]) -> float:
    """Each wake has the particles' deviation, the shear, and whether the baselines are stale."""
    parting = Detachment(MODEL, 1.6)
    for sampled_m, sheared_m, is_stale in wakes:
        parting.take(0.0, sampled_m, sampled_m, sheared_m, is_stale)
    return parting.least_m(DAY_S)


@pytest.mark.parametrize(
    "wakes",
    [[(0.7, 2.0, False), (3.0, 0.0, False), (2.0, 0.0, False)], [(3.0, 0.0, True), (2.0, 0.0, None)]],
    ids=["came loose in a shear", "no new baseline"],
)
def test_a_parting_block_does_not_narrow_and_allows_for_the_ice(wakes):
    assert least_after_a_day(*wakes) > 3.0 + MODEL.bound_m_per_s * DAY_S / 3


@pytest.mark.parametrize(
    "wakes",
    [
        [(3.0, 2.0, False)] * 2,
        [(3.0, 0.0, None)],
        [(0.7, 0.0, False), (3.0, 0.0, False)],
        [(0.7, 2.0, False), (3.0, 0.0, True), (1.0, 0.0, True)],
    ],
    ids=["always loose", "behind a neck", "lost peers on still ice", "firm again"],
)
def test_other_stakes_keep_their_own_width(wakes):
    assert least_after_a_day(*wakes) == 0.0
