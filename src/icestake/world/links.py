"""Who can hear whom: by distance on moving ice, or by the pairs in a file of field readings.

A share numbers stakes by their place in `known`: its own rows and those that they can ever hear, ascending.
"""

import math
from itertools import pairwise

import numpy as np
from scipy.spatial import KDTree

from icestake.stake.ports import Logged
from icestake.world.ice import Ice
from icestake.world.ragged import find, spread
from icestake.world.scenario import FieldReadings, Scenario

_MAX_LOOKS = 64
_SKIN = 0.1  # how far past radio range, as a share of it, candidates are listed


def ever_linked(scenario: Scenario, own: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Pairs of rows, one of `own` and one not, that include every such link of the whole run."""
    foreign = np.ones(len(scenario.stakes), bool)
    foreign[own] = False
    if scenario.readings is not None:
        a, b = _both_ways(scenario.readings.a, scenario.readings.b)
        crossing = ~foreign[a] & foreign[b]
        return np.divmod(np.unique(a[crossing] * len(foreign) + b[crossing]), len(foreign))
    others, pairs = np.flatnonzero(foreign), np.empty(0, np.int64)
    range_m = scenario.map_range_m
    travel_m = scenario.ice.top_speed_m_per_s().max() * scenario.duration_s
    looks = min(_MAX_LOOKS, 1 + math.floor(travel_m / (_SKIN * range_m))) if len(own) and len(others) else 0
    spans_s = pairwise(np.linspace(0, scenario.duration_s, looks + 1))
    for xy in (xy for span_s in spans_s for xy in scenario.ice.layouts(*span_s)):
        radius_m = range_m + travel_m / looks
        low, high = xy[own].min(axis=0) - radius_m, xy[own].max(axis=0) + radius_m
        near = others[((low <= xy) & (xy <= high)).all(axis=1)[others]]
        i, j = _within(xy[own], xy[near], radius_m)
        pairs = np.union1d(pairs, own[i] * len(foreign) + near[j])
    return np.divmod(pairs, len(foreign))


def neighbour_counts(scenario: Scenario) -> np.ndarray:
    """About how many links each stake starts with."""
    xy, readings = scenario.ice.xy, scenario.readings
    if readings is None:
        return KDTree(xy).query_ball_point(xy, scenario.map_range_m, return_length=True) - 1
    return np.bincount(np.concatenate(np.divmod(np.unique(readings.a * len(xy) + readings.b), len(xy))), None, len(xy))


def _within(a: np.ndarray, b: np.ndarray, radius_m: float) -> tuple[np.ndarray, np.ndarray]:
    pairs = KDTree(a).sparse_distance_matrix(KDTree(b), radius_m * (1 + 1e-9), output_type="ndarray")
    return pairs["i"], pairs["j"]


def _both_ways(a: np.ndarray, b: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return np.concatenate([a, b]), np.concatenate([b, a])


class _Listeners:
    """For each known stake, the share's own stakes that might hear it."""

    def __init__(self, senders: np.ndarray, listeners: np.ndarray, known: int) -> None:
        self._listeners = listeners[np.argsort(senders, kind="stable")].astype(np.int32)
        self._starts = np.concatenate([[0], np.cumsum(np.bincount(senders, minlength=known))])

    def of(self, senders: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        starts = self._starts[senders]
        which, nth = spread(self._starts[senders + 1] - starts)
        return which, self._listeners[starts[which] + nth].astype(np.int64)


class IceLinks:
    """Stakes are linked while their slant distance is at most `range_m`."""

    def __init__(self, ice: Ice, own: np.ndarray, range_m: float, map_scale: float) -> None:
        self._ice, self._own, self._range_m = ice, own, range_m * map_scale  # on the map
        self._ground_range_m, self._map_scale = range_m, map_scale
        self._closing_m_per_s = max(2 * float(ice.top_speed_m_per_s().max(initial=0)), 1e-12)
        self._list(0.0, 0.0)

    def candidates(self, senders: np.ndarray, t_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Pairs of a place in `senders` and an own stake, which include all that are linked at these times."""
        if len(t_s) and not self._valid_s[0] <= t_s.min() <= t_s.max() <= self._valid_s[1]:
            self._list(t_s.min(), t_s.max())
        return self._listeners.of(senders)

    def measure(self, a: np.ndarray, b: np.ndarray, t_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Slant distances, and which pairs are linked."""
        dx, dy = (self._ice.positions(t_s, a) - self._ice.positions(t_s, b)).T / self._map_scale
        dz = self._ice.altitudes(t_s, a) - self._ice.altitudes(t_s, b)
        distance_m = np.sqrt(dx * dx + dy * dy + dz * dz)
        return distance_m, distance_m <= self._ground_range_m

    def _list(self, from_s: float, to_s: float) -> None:
        middle_s = (from_s + to_s) / 2
        half_s = to_s - from_s + _SKIN * self._range_m / self._closing_m_per_s
        radius_m, count = self._range_m + half_s * self._closing_m_per_s, len(self._ice.xy)
        pairs = [_within(xy, xy[self._own], radius_m) for xy in self._ice.layouts(from_s, to_s)]
        senders, place = np.divmod(np.unique(np.concatenate([i * count + j for i, j in pairs])), count)
        apart = senders != self._own[place]
        self._listeners = _Listeners(senders[apart], self._own[place[apart]], count)
        moves_s = self._ice.moves_s
        self._valid_s = (
            moves_s[moves_s <= from_s].max(initial=middle_s - half_s),
            np.nextafter(moves_s[moves_s > to_s], 0).min(initial=middle_s + half_s),
        )


class FieldLinks:
    """The links are the pairs in the file. A pair's distance, which sets its loss, is its median reading."""

    def __init__(self, readings: FieldReadings, known: np.ndarray, own: np.ndarray) -> None:
        ours = np.flatnonzero(np.isin(readings.a, known[own]) | np.isin(readings.b, known[own]))
        self._known = len(known)
        codes = self._codes(np.searchsorted(known, readings.a[ours]), np.searchsorted(known, readings.b[ours]))
        self._numbers = ours[np.argsort(codes, kind="stable")]  # places in the file, by pair and then by time
        self._t_s, self._ranges_m = readings.t_s[self._numbers], readings.range_m[self._numbers]
        self._pairs, counts = np.unique(codes, return_counts=True)
        self._starts = np.concatenate([[0], np.cumsum(counts)])
        self._distances_m = readings.range_m[ours][np.lexsort([readings.range_m[ours], codes])][
            self._starts[:-1] + counts // 2
        ]
        self._used: set[int] = set()
        self.doubted_s = -np.inf  # the rows up to this time are withheld ...
        self.released_s = np.inf  # ... until this one
        senders, listeners = _both_ways(*np.divmod(self._pairs, self._known))
        heard = np.isin(listeners, own)
        self._listeners = _Listeners(senders[heard], listeners[heard], self._known)

    def candidates(self, senders: np.ndarray, t_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return self._listeners.of(senders)

    def measure(self, a: np.ndarray, b: np.ndarray, t_s: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        pair, linked = find(self._pairs, self._codes(a, b))
        distances_m = np.zeros(len(a))
        distances_m[linked] = self._distances_m[pair[linked]]
        return distances_m, linked

    def take(self, a: int, b: int, t_s: float) -> tuple[int, Logged] | None:
        """Uses up a linked pair's newest reading up to `t_s`, if unused. Returns it with its place in the file."""
        pair = int(np.searchsorted(self._pairs, self._codes(np.array(a), np.array(b))))
        first = self._starts[pair]
        place = first + int(np.searchsorted(self._t_s[first : self._starts[pair + 1]], t_s, side="right")) - 1
        if place < first or (self._t_s[place] <= self.doubted_s and t_s < self.released_s):
            return None
        if (number := int(self._numbers[place])) in self._used:
            return None
        self._used.add(number)
        return number, Logged(self._ranges_m[place], self._t_s[place], t_s - self._t_s[place])

    def mark_used(self, numbers: np.ndarray) -> None:
        self._used.update(numbers.tolist())

    def _codes(self, a: np.ndarray, b: np.ndarray) -> np.ndarray:
        return np.minimum(a, b) * self._known + np.maximum(a, b)
