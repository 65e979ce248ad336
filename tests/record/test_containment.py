import numpy as np
import pytest
import shapely

from icestake.record.containment import contains
from icestake.record.estimates import Estimates


def regions(*each):
    zeros = np.zeros(len(each))
    lobes, ellipses = np.array([len(region) for region in each]), np.vstack(each).astype(float)
    return Estimates([], *[zeros] * 10, lobes=lobes, ellipses=ellipses)


def polygon(region, scale):
    turn = np.linspace(0, 2 * np.pi, 500)
    edges = [
        x + 1j * y + scale * np.exp(1j * t) * (a * np.cos(turn) + 1j * b * np.sin(turn)) for x, y, a, b, t in region
    ]
    return shapely.union_all([shapely.Polygon(np.column_stack([edge.real, edge.imag])) for edge in edges])


def test_agrees_with_shapely_on_random_unions():
    rng = np.random.default_rng(3)
    outer = [rng.uniform((-2, -2, 2, 2, 0), (2, 2, 6, 6, 7), (rng.integers(1, 4), 5)) for _ in range(200)]
    inner = [rng.uniform((-2, -2, 0.1, 0.1, 0), (2, 2, 3, 3, 7), (rng.integers(1, 3), 5)) for _ in range(200)]
    found = contains(regions(*outer), regions(*inner))
    assert 40 < found.sum() < 160
    for large, small, held in zip(outer, inner, found, strict=True):
        assert polygon(large, 1.005 if held else 0.995).contains(polygon(small, 1)) == held


@pytest.mark.parametrize(("radius", "held"), [(0.9, False), (1.1, True)])
def test_a_hole_in_a_ring_of_lobes_is_seen(radius, held):
    ring = [(np.cos(turn), np.sin(turn), radius, radius, 0) for turn in np.arange(8) * np.pi / 4]
    assert contains(regions(ring), regions([(0, 0, 1, 1, 0)])).tolist() == [held]


def test_an_ellipse_contains_itself_however_it_is_written():
    assert contains(regions([(5e5, 7e6, 3, 1, 0.3)]), regions([(5e5, 7e6, 1, 3, 0.3 + np.pi / 2)])).all()
