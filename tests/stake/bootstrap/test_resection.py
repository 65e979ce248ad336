"""The two images that the GPS stakes at the ends of a bowed strip give."""

import cmath
import math

import numpy as np
import pytest

from icestake.stake.bootstrap.path_lengths import BASELINE_FIELDS, BX, BY, PX, PY, ROAD, V
from icestake.stake.bootstrap.resection import CLOUDS, SEED, STRIP_SCALE, contradicted, misled, resect
from icestake.stake.core import particles
from icestake.stake.core.gaussian import mahalanobis2
from icestake.stake.core.particles import as_gaussian, new_clouds
from icestake.stake.gnss.beacons import BASELINE_DRAWS, PATH, TAG, VARIANCE, X
from tests.stake.net import MODEL

ENDS, HERE = (0j, 4000 + 0j), 1500 + 370j


def images(
    seed: int,
    bend_rad: float = 0.0,
    strip: bool = True,
    stretch: float = 1.0,
    sigmas: float = 1.0,
    short_m: float = 0.0,
):
    """`bend_rad` turns one baseline against the other, `stretch` lengthens both, and `sigmas` scales their doubt.
    `short_m` shortens the longer one."""
    table, clouds, baselines, out = (
        np.zeros((2, 10)),
        new_clouds(2, 3),
        np.zeros((2, BASELINE_FIELDS)),
        new_clouds(CLOUDS),
    )
    for slot, end in enumerate(ENDS):
        baseline = (end - HERE) * cmath.rect(stretch - slot * short_m / abs(end - HERE), slot * bend_rad)
        across = 0.5 * (0.02j * baseline) ** 2
        table[slot, [X, VARIANCE, PATH, TAG]] = end.real, 0.1, abs(baseline), slot
        baselines[slot, [PX, PY, ROAD]] = baseline.real, baseline.imag, abs(baseline)
        baselines[slot, [V, BX, BY]] = 1.0 + abs(across), across.real, across.imag
        clouds[slot, BASELINE_DRAWS] = particles.draws(particles.BASELINE, 2 * seed + slot)
    ice = 0.0, 0.0, MODEL.bound_m_per_s, sigmas * MODEL.scale_sigma, MODEL.range_m
    assert resect(table, clouds, baselines, 0j, new_clouds(), *ice, False, strip, out) == (0.0, 2)
    return [as_gaussian(cloud) for cloud in out[:SEED]]


def widths_m(seed: int, bend_rad: float = 0.0, strip: bool = True) -> list[float]:
    """Of both images, with the same allowance for the radios' scale in a strip as elsewhere."""
    return [math.sqrt(image.v) for image in images(seed, bend_rad, strip, sigmas=1 / STRIP_SCALE if strip else 1.0)]


@pytest.mark.parametrize("seed", range(5))
def test_mirror_images_are_equally_wide(seed):
    one, other = widths_m(seed)
    assert one == pytest.approx(other)


def test_a_strip_is_widened_only_by_a_bend_that_its_baselines_do_not_allow_for():
    assert widths_m(0)[0] == pytest.approx(widths_m(0, strip=False)[0], rel=0.01)
    assert widths_m(0, 0.05)[0] < 0.9 * widths_m(0, 0.05, strip=False)[0]
    assert widths_m(0, 0.15)[0] > 2 * widths_m(0)[0]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("stretch", [0.996, 1.004])
def test_an_antenna_delay_of_a_quarter_metre_leaves_a_strip_half_its_slack(seed, stretch):
    """The ends cannot tell long ranges from a deeper bow. The other half of 4.5 deviations is for chance."""
    squares = [mahalanobis2(image.v, image.b, image.mean - HERE) for image in images(seed, stretch=stretch)]
    assert min(squares) < 2.25**2


@pytest.mark.parametrize("seed", range(5))
def test_the_allowance_for_scale_widens_a_strip_by_under_a_half(seed):
    strip, sheet = (images(seed, strip=each)[0].v for each in (True, False))
    assert sheet < strip < 1.45**2 * sheet


@pytest.mark.parametrize("short_m", [60.0, 120.0])
def test_one_short_baseline_of_two_does_not_pass_for_the_radios_scale(short_m):
    """It came through a fold. A scale error would also fit, and put the images at the wrong depth of the bow."""
    squares = [mahalanobis2(image.v, image.b, image.mean - HERE) for image in images(0, short_m=short_m)]
    assert min(squares) < 3.0**2


@pytest.mark.parametrize(
    ("roads_m", "beyond_m", "is_misled"),
    [
        pytest.param((700.0, 300.0), 60.0, True, id="a detour outvotes a straight road"),
        pytest.param((700.0, 300.0), 10.0, False, id="within the place's own error"),
        pytest.param((300.0, 300.0), 60.0, False, id="a wrong fix"),
        pytest.param((700.0, 380.0), 60.0, False, id="a beacon that a moved stake brought"),
        pytest.param((math.inf, 300.0), 60.0, False, id="no baseline"),
    ],
)
def test_baselines_that_went_far_round_cannot_place_a_stake_beyond_two_roads(roads_m, beyond_m, is_misled):
    table, baselines = np.zeros((2, 10)), np.zeros((2, BASELINE_FIELDS))
    table[:, [VARIANCE, PATH]], baselines[:, ROAD] = (0.1, 300.0), roads_m
    place = 300.0 + beyond_m + 0j, 3.0, 0.0, MODEL.bound_m_per_s, MODEL.range_m
    assert misled(table, baselines, *place) == contradicted(table, baselines, 0j, *place, False) == is_misled
