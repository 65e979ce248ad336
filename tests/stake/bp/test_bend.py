"""A strip's regions hold the bend between its anchors."""

import math

import numpy as np
import pytest

from icestake.stake.bp.bend import blended, is_in_span, with_bend
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, X, Y

SAMPLED = Gaussian(0j, 0.41, -0.23 + 0j)  # 0.8 m across a strip that runs east, and 0.42 m along it
WORLD = Gaussian(5j, 0.45, -0.1 + 0j)


@pytest.mark.parametrize(("image_m2", "across_m2"), [(0.3, 0.55), (1.2, 1.8), (50.0, 2.56)])
def test_a_wider_image_widens_a_region_across_the_strip_alone_and_within_limits(image_m2, across_m2):
    mean, v, b = with_bend(WORLD, SAMPLED, Gaussian(0j, image_m2, -0.5 * image_m2 + 0j))
    assert (mean, v + b, v - b) == pytest.approx((5j, 0.35, across_m2))


@pytest.mark.parametrize(
    ("anchors", "expected"),
    [
        ([-300 + 40j, 250 - 60j, 700 + 30j], True),
        ([250 - 60j, 700 + 30j, 900], False),
        ([-300 + 40j, 250 - 60j, 300j], False),
        ([], False),
    ],
    ids=["between", "beyond the last", "one beside it", "none"],
)
@pytest.mark.parametrize("turn", [1, 1j, 0.6 - 0.8j])
def test_a_stake_is_in_a_span_if_its_anchors_lie_ahead_and_behind(anchors, expected, turn):
    table, place = np.full((MAX_BEACONS, 10), math.inf), 1000 + 500j
    for row, arm in zip(table, anchors, strict=False):
        row[[X, Y, PATH]] = (place + turn * arm).real, (place + turn * arm).imag, abs(arm)
    assert is_in_span(table, place) == expected


@pytest.mark.parametrize(("image_m2", "step_m"), [(0.45, 1.0), (1.35, 0.5), (1e6, 0.0)])
def test_a_blend_moves_towards_the_image_by_its_precision_and_widens_along_that_step(image_m2, step_m):
    mean, v, b = blended(WORLD, Gaussian(7j, image_m2, 0j))
    assert (mean, v + b, v - b) == pytest.approx((5j + 1j * step_m, 0.35, 0.55 + step_m**2), abs=1e-5)
