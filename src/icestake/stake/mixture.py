"""Mixture reduction that keeps every distinct mode (Runnalls, 2007, with covariance union across modes)."""

import itertools
import math

from icestake.stake.gaussian import Gaussian, mahalanobis2

SAME_MODE = 16.0  # squared Mahalanobis distance within which two components are one mode

Component = tuple[float, Gaussian]  # with its weight


def _merge(first: Component, second: Component) -> Component:
    """The Gaussian with the pair's mean and covariance."""
    (w1, a), (w2, b) = first, second
    share, apart = w2 / (w1 + w2), b.mean - a.mean
    scatter = 0.5 * share * (1 - share)
    v = a.v + share * (b.v - a.v) + scatter * abs(apart) ** 2
    return w1 + w2, Gaussian(a.mean + share * apart, v, a.b + share * (b.b - a.b) + scatter * apart**2)


def _cover(first: Component, second: Component) -> Component:
    """A Gaussian whose ellipse of one standard deviation or more holds both of theirs, whatever their weights."""
    (w1, a), (w2, b) = first, second
    half = (b.mean - a.mean) / 2
    widest = max(a.major_m, b.major_m) ** 2
    return w1 + w2, Gaussian(a.mean + half, 2 * widest + abs(half) ** 2, half**2)


def _separation(first: Component, second: Component) -> float:
    a, b = first[1], second[1]
    return mahalanobis2(a.v + b.v, a.b + b.b, a.mean - b.mean)


def reduce_mixture(components: list[Component], most: int) -> list[Component]:
    """Merges within modes. If more than `most` modes remain, the nearest are covered by one; none is pruned."""
    parts = list(components)
    while len(parts) > 1:
        i, j = min(itertools.combinations(range(len(parts)), 2), key=lambda ij: _separation(parts[ij[0]], parts[ij[1]]))
        if _separation(parts[i], parts[j]) < SAME_MODE:
            merged = _merge(parts[i], parts[j])
            light = min(parts[i], parts[j], key=lambda part: part[0])[1]
            outside = mahalanobis2(merged[1].v, merged[1].b, light.mean - merged[1].mean) > SAME_MODE
            parts[i] = _merge((merged[0] / 2, parts[i][1]), (merged[0] / 2, parts[j][1])) if outside else merged
        elif len(parts) > most:
            parts[i] = _cover(parts[i], parts[j])
        else:
            break
        del parts[j]
    return [part for part in parts if math.isfinite(part[1].v)]
