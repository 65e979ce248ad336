import cmath
import math

import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from icestake.stake.core.gaussian import Gaussian, mahalanobis2
from icestake.stake.core.mixture import reduce_mixture

seeded = settings(phases=[Phase.generate])  # shrinking a mixture takes a minute
weights = st.floats(-30, 0).map(math.exp)


def gaussians(means):
    def build(mean, v, skew, angle):
        return Gaussian(mean, v, cmath.rect(skew * v, angle))

    return st.builds(build, means, st.floats(0.05, 9), st.floats(0, 0.9), st.floats(0, math.tau))


def within(size_m):
    return st.builds(complex, st.floats(-size_m, size_m), st.floats(-size_m, size_m))


far_apart = st.lists(st.tuples(weights, gaussians(within(20))), min_size=1, max_size=12).map(
    lambda parts: [(w, part._replace(mean=part.mean + 100 * i)) for i, (w, part) in enumerate(parts)]
)
anywhere = st.lists(st.tuples(weights, gaussians(within(30))), min_size=1, max_size=12)


def sigmas_outside(point, mixture):
    return math.sqrt(min(mahalanobis2(part.v, part.b, point - part.mean) for _, part in mixture))


@seeded
@given(far_apart)
def test_distinct_modes_are_kept_as_they_are_however_light(mixture):
    assert reduce_mixture(mixture, 12) == mixture


@seeded
@given(far_apart, st.integers(1, 8))
def test_modes_beyond_the_limit_are_covered_and_never_pruned(mixture, most):
    reduced = reduce_mixture(mixture, most)
    assert 1 <= len(reduced) <= most
    assert all(sigmas_outside(part.mean, reduced) <= 4.0 for _, part in mixture)


@seeded
@given(anywhere, st.integers(1, 8))
def test_no_component_falls_outside_the_reduced_regions(mixture, most):
    reduced = reduce_mixture(mixture, most)
    assert sum(w for w, _ in reduced) == pytest.approx(sum(w for w, _ in mixture))
    assert len(reduced) <= most and all(part.v > abs(part.b) for _, part in reduced)
    assert all(sigmas_outside(part.mean, reduced) <= 4.001 for _, part in mixture)


def test_one_mode_in_two_parts_merges_with_their_mean_and_covariance():
    ((weight, merged),) = reduce_mixture([(1.0, Gaussian(0j, 1.0, 0j)), (3.0, Gaussian(2j, 1.0, 0j))], 8)
    assert (weight, merged.mean) == (4.0, 1.5j)
    assert (merged.v + merged.b.real, merged.v - merged.b.real, merged.b.imag) == pytest.approx((1.0, 1.75, 0.0))


def test_an_empty_mixture_stays_empty():
    assert reduce_mixture([], 8) == []
