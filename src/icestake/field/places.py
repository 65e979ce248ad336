"""Where the stakes that cannot vouch for ground may be standing.

A tight region says so itself. A lost stake publishes the whole survey box, which would blot out the map, so it is
placed by its last ranges to usable stakes instead.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.field.links.histories import Histories
from icestake.field.shapes import outlines
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S, DataSheet

TIGHT_M = 30.0  # a longer lobe than this says too little
REGION_SCALE = 1.5  # takes a Gaussian's 95% ellipse to 99.9%
PAD_M = 8.0
_CARRIERS = 5
_BEARINGS, _RINGS, _SECTORS = 72, 5, 8
_ANCHORS = 6
_RANGE_SLACK_M = 6.0  # the anchor's own error, the link's bias and half the step between candidates
_BLOCKED_M = 10.0  # extra path that a blocked link may have
_SLANT = 0.8  # horizontal over slant distance on the steepest ice
_WELL_LINKED = 5
_BOUNDED = 3  # in radio ranges: a longer lobe is no place at all
_CHUNK = 2000


class Places(NamedTuple):
    polygons: np.ndarray
    unplaced: int  # stakes that may be anywhere


class _Ranges(NamedTuple):
    """The newest reading of each link, once in each direction. Ends are rows of the estimates."""

    own: np.ndarray
    peer: np.ndarray
    range_m: np.ndarray
    age_s: np.ndarray


def doubtful_places(
    stakes: Estimates, silent: np.ndarray, links: Histories, t_s: float, sheet: DataSheet, barred: np.ndarray | np.bool_
) -> Places:
    """Ground that may lie under an unusable or silent stake, but for the `barred` ones."""
    usable = stakes.usable
    longest_m = longest_axis_m(stakes)
    tight = longest_m <= TIGHT_M
    polygons = [
        _lobes(stakes.take(tight & ~usable & ~barred), REGION_SCALE, PAD_M),
        _lobes(stakes.take(usable & silent & ~barred), 1, 1),
    ]
    if tight.all():
        return Places(np.concatenate(polygons), 0)

    ranges = _newest_ranges(stakes, links, t_s, sheet)
    anchored = np.zeros(len(stakes), bool)
    anchored[ranges.own[tight[ranges.peer] & usable[ranges.peer]]] = True
    anchored &= ~tight & ~barred
    polygons += [octagons for _, octagons in _by_ranges(stakes, np.flatnonzero(anchored), ranges, sheet)]

    # A stake that ranges only other unusable ones lies behind them, as long as one of them has a place.
    graph = coo_array((np.ones(len(ranges.own)), (ranges.own, ranges.peer)), shape=(len(stakes), len(stakes)))
    _, group = connected_components(graph, directed=False)
    adrift = ~np.isin(group, group[tight]) & ~barred
    bounded = adrift & (longest_m <= _BOUNDED * sheet.radio.range_m)
    polygons.append(_lobes(stakes.take(bounded), REGION_SCALE, PAD_M))
    return Places(np.concatenate(polygons), int((adrift & ~bounded).sum()))


def likely_places(
    stakes: Estimates, rows: np.ndarray, links: Histories, t_s: float, sheet: DataSheet
) -> dict[int, shapely.Geometry]:
    """Where each of these rows may stand: in its region if that is tight, or else where its last ranges put it."""
    longest_m, parts = longest_axis_m(stakes), defaultdict(list)
    if len(wide := rows[longest_m[rows] > TIGHT_M]):
        ranges = _newest_ranges(stakes, links, t_s, sheet)
        anchored = np.intersect1d(wide, ranges.own[stakes.usable[ranges.peer]])
        for owners, octagons in _by_ranges(stakes, anchored, ranges, sheet):
            for row, octagon in zip(owners.tolist(), octagons, strict=True):
                parts[row].append(octagon)
    rest = np.setdiff1d(rows[longest_m[rows] <= _BOUNDED * sheet.radio.range_m], np.array(list(parts), int))
    own = stakes.take(rest)
    for row, lobe in zip(rest[own.owner].tolist(), _lobes(own, 1, 0), strict=True):
        parts[row].append(lobe)
    return {row: shapely.union_all(parts[row]) for row in sorted(parts)}


def longest_axis_m(stakes: Estimates) -> np.ndarray:
    longest_m = np.where(stakes.lobes > 0, 0.0, np.inf)
    np.maximum.at(longest_m, stakes.owner, np.nan_to_num(stakes.ellipses[:, 2:4].max(axis=1), nan=np.inf))
    return longest_m


def _lobes(stakes: Estimates, scale: float, pad_m: float) -> np.ndarray:
    ellipses = stakes.ellipses.copy()
    ellipses[:, 2:4] = ellipses[:, 2:4] * scale + pad_m
    return shapely.polygons(outlines(ellipses, 8))


def _newest_ranges(stakes: Estimates, links: Histories, t_s: float, sheet: DataSheet) -> _Ranges:
    counts = links.counts_until(t_s)
    row = np.full(len(stakes.names), -1)
    row[stakes.stake] = np.arange(len(stakes))
    a, b, newest = row[links.a], row[links.b], links.offsets[:-1] + counts - 1
    range_m = links.range_m[newest]
    sound = (counts > 0) & (a >= 0) & (b >= 0) & (range_m > -_RANGE_SLACK_M) & (range_m < 1.5 * sheet.radio.range_m)
    a, b, range_m, age_s = a[sound], b[sound], range_m[sound] * sheet.terrain.map_scale, t_s - links.t_s[newest[sound]]
    return _Ranges(np.concatenate([a, b]), np.concatenate([b, a]), np.tile(range_m, 2), np.tile(age_s, 2))


def _by_ranges(
    stakes: Estimates, rows: np.ndarray, ranges: _Ranges, sheet: DataSheet
) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Octagons and the row that each belongs to, a batch at a time."""
    return (_fitting(stakes, rows[at : at + _CHUNK], ranges, sheet) for at in range(0, len(rows), _CHUNK))


def _fitting(stakes: Estimates, rows: np.ndarray, ranges: _Ranges, sheet: DataSheet) -> tuple[np.ndarray, np.ndarray]:
    """Tries points on a ring about each stake's nearest usable neighbour, and keeps those that fit the others."""
    xy = np.column_stack([stakes.x, stakes.y])
    anchor, low_m, high_m = _rings(stakes, rows, ranges, sheet)
    turn = np.repeat(2 * np.pi * np.arange(_BEARINGS) / _BEARINGS, _RINGS)
    radius_m = low_m[:, :1] + (high_m - low_m)[:, :1] * np.tile(np.linspace(0.05, 0.95, _RINGS), _BEARINGS)
    x, y = xy[anchor[:, :1], 0] + radius_m * np.cos(turn), xy[anchor[:, :1], 1] + radius_m * np.sin(turn)
    misfits = np.zeros(x.shape, np.int8)
    for k in range(1, _ANCHORS):
        squared = (x - xy[anchor[:, k : k + 1], 0]) ** 2 + (y - xy[anchor[:, k : k + 1], 1]) ** 2
        misfits += (squared < low_m[:, k : k + 1] ** 2) | (squared > high_m[:, k : k + 1] ** 2)
    owner, tried = np.nonzero(misfits == misfits.min(axis=1, keepdims=True))
    points = np.column_stack([x[owner, tried], y[owner, tried]])
    keep = _plausible(stakes, rows, owner, points, ranges, sheet)
    sectors, piece = np.unique((owner * _SECTORS + tried * _SECTORS // len(turn))[keep], return_inverse=True)
    return rows[sectors // _SECTORS], _octagons(points[keep], piece, PAD_M)


def _rings(
    stakes: Estimates, rows: np.ndarray, ranges: _Ranges, sheet: DataSheet
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each stake, its nearest usable neighbours and the least and most that it can be from each."""
    chosen = np.flatnonzero(np.isin(ranges.own, rows) & stakes.usable[ranges.peer])
    # Neighbours share most of their motion: between them, allow a tenth of the speed bound.
    drift_m = ranges.age_s[chosen] * sheet.terrain.max_speed_m_per_day / DAY_S / 10
    high_m = np.maximum(ranges.range_m[chosen], 0) + _RANGE_SLACK_M + drift_m
    low_m = np.maximum(_SLANT * (ranges.range_m[chosen] - _BLOCKED_M) - _RANGE_SLACK_M - drift_m, 0)
    order = np.lexsort((high_m, ranges.own[chosen]))
    own = ranges.own[chosen][order]
    first, stop = np.searchsorted(own, rows), np.searchsorted(own, rows, side="right")
    picks = first[:, None] + np.arange(_ANCHORS)
    picks = order[np.where(picks < stop[:, None], picks, first[:, None])]
    at = (stakes.x + 1j * stakes.y)[ranges.peer[chosen][picks]]
    # One that stands too far from the others has been replanted since, and may not come first.
    is_far = np.abs(at[:, :, None] - at[:, None]) > high_m[picks][:, :, None] + high_m[picks][:, None]
    is_real = first[:, None] + np.arange(_ANCHORS) < stop[:, None]
    picks = np.take_along_axis(picks, np.argsort((is_far & is_real[:, None]).sum(axis=2), kind="stable"), axis=1)
    return ranges.peer[chosen][picks], low_m[picks], high_m[picks]


def _plausible(
    stakes: Estimates, rows: np.ndarray, owner: np.ndarray, points: np.ndarray, ranges: _Ranges, sheet: DataSheet
) -> np.ndarray:
    """Rules out points among usable stakes that a well-linked stake never ranged, if it has a better point."""
    usable = np.flatnonzero(stakes.usable)
    tree = cKDTree(np.column_stack([stakes.x, stakes.y])[usable])
    gap_m, near = tree.query(points, 4, distance_upper_bound=0.7 * sheet.radio.range_m)
    size = len(stakes)
    pairs = rows[owner, None] * size + np.append(usable, 0)[near]
    own = np.isin(ranges.own, rows)
    strangers = (np.isfinite(gap_m) & ~np.isin(pairs, ranges.own[own] * size + ranges.peer[own])).sum(axis=1)
    has_better = np.bincount(owner, strangers == 0, len(rows)) > 0
    well_linked = np.bincount(ranges.own, minlength=size)[rows] >= _WELL_LINKED
    return (strangers < 2) | ~(has_better & well_linked)[owner]


def _octagons(points: np.ndarray, piece: np.ndarray, pad_m: float) -> np.ndarray:
    """The padded octagon around each piece's points. `piece` rises from 0."""
    turn = np.pi / 4 * np.arange(8)
    normals = np.column_stack([np.cos(turn), np.sin(turn)])
    starts = np.flatnonzero(np.diff(piece, prepend=-1))
    origin = points[starts]
    local = points - origin[piece]
    extent_m = np.maximum.reduceat(local[:, :1] * normals[:, 0] + local[:, 1:] * normals[:, 1], starts) + pad_m
    sideways_m = np.roll(extent_m, -1, axis=1) * np.sqrt(2) - extent_m
    corners = extent_m[..., None] * normals + sideways_m[..., None] * np.roll(normals, -2, axis=0)
    return shapely.polygons(origin[:, None] + corners)


def fill_places(then: np.ndarray, later: np.ndarray) -> None:
    """Gives stakes that had no place `then` their `later` one, less what the nearest that had both have moved since.

    Their readings hold, though a storm hid their places then, or their machine's estimates were lost with it.
    """
    had, has = np.isfinite(then[:, 0]), np.isfinite(later[: len(then), 0])
    missing, both = np.flatnonzero(has & ~had), np.flatnonzero(has & had)
    then[missing] = later[missing]
    if len(missing) and len(both):
        nearest = cKDTree(later[both]).query(later[missing], range(1, min(_CARRIERS, len(both)) + 1))[1]
        then[missing] -= np.median((later[both] - then[both])[nearest], axis=1)
