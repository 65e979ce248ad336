"""A strip's regions hold the bend between its anchors."""

import pytest

from icestake.stake.bp.bend import with_bend
from icestake.stake.core.gaussian import Gaussian

SAMPLED = Gaussian(0j, 0.41, -0.23 + 0j)  # 0.8 m across a strip that runs east, and 0.42 m along it
WORLD = Gaussian(5j, 0.45, -0.1 + 0j)


@pytest.mark.parametrize(("image_m2", "across_m2"), [(0.3, 0.55), (1.2, 1.8), (50.0, 2.56)])
def test_a_wider_image_widens_a_region_across_the_strip_alone_and_within_limits(image_m2, across_m2):
    mean, v, b = with_bend(WORLD, SAMPLED, Gaussian(0j, image_m2, -0.5 * image_m2 + 0j))
    assert (mean, v + b, v - b) == pytest.approx((5j, 0.35, across_m2))
