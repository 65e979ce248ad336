"""Links that have not been read of late, though stakes range on beside them. A gap may have torn them.

A wall that only radio cannot pass looks the same, so their ground is uncertain, and no crevasse is listed.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
import shapely
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.field.crevasses.sudden import breaks
from icestake.field.links.histories import GROWN_M, Histories
from icestake.field.links.holes import in_order
from icestake.field.links.rates import Ranging
from icestake.field.links.stepped import Suspects
from icestake.field.links.steps import WIDE_M
from icestake.field.shapes import polygons_of
from icestake.field.zones.bars import PARTED
from icestake.field.zones.trail import Trail
from icestake.field.zones.unanswered import raised_s
from icestake.record.alarms import Standing
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.departures import SHEAR

# Lengths, in radio ranges:
_IN_EARSHOT = 0.9  # a longer link may have drifted out of range
_BESIDE_A_BREAK, _ALONG = 4.0, 1.0
_NECK = 0.5  # about one spacing
_ON_A_PIECE = 0.5  # a receiver that is barred, or not usable, lies just outside clear ground
_LEAP = 0.25  # more than the errors of two rough places. Many links outlast a narrower gap
_FEWEST_TORN, _FEWEST_FRESH = 4, 3
_OVERDUE_HOPS, _BREAK_HOPS = 5, 3
_NEWEST_READINGS = 4  # a link that grew within these may span a gap that no step has yet confirmed
_LEAST_GAP_S = 7200.0  # a link's next reading is never due sooner
_AS_OLD_S = 900.0  # links that began together have had their first readings within this time


def cut_since_s(links: Histories, alarms: Sequence[Standing], names: Sequence[str]) -> np.ndarray:
    """For each link, when a `cut` alarm about it was raised. A storm's rim counts: a gap may silence its far bank."""
    return raised_s([alarm for alarm in alarms if alarm.kind == "cut"], links, names)


def torn_links(
    ranging: Ranging, t_s: float, xy: np.ndarray, range_m: float, cut_s: np.ndarray | float = -np.inf
) -> Suspects:
    """Those that no short chain of newer ones stands in for: long overdue, or unread since a cut or a break.

    A link that was first read after a gap opened has no step, though it may span the gap. So it mends no cut or break.
    """
    links = ranging.links
    newest_s, ends = links.newest_s(t_s), np.stack([xy[links.a], xy[links.b]], axis=1)
    middles = ends.mean(axis=1)
    length_m = np.where(np.isfinite(newest_s), np.hypot(*(ends[:, 0] - ends[:, 1]).T), np.inf)
    is_near = length_m <= PARTED * range_m
    if not is_near.any():
        return Suspects.none()
    broke_s, sound_s = np.full(len(links), cut_s), newest_s.copy()
    is_cut = newest_s < broke_s
    whole_s = newest_s + _AS_OLD_S  # links that had been read by then would have shown the gap
    sound_s[ranging.steps.link[ranging.steps.known_s <= t_s]] = -np.inf
    for steps in breaks(ranging, t_s, xy, range_m):
        if steps.weight > 1:
            rows = np.flatnonzero(is_near)
            rows = rows[cKDTree(middles[steps.link]).query(middles[rows])[0] <= _BESIDE_A_BREAK * range_m]
            broke_s[rows] = np.maximum(broke_s[rows], steps.to_s.min())
            rows = rows[~is_cut[rows]]
            whole_s[rows] = np.maximum(whole_s[rows], steps.from_s.max())
    gap_s, busy_s = max(links.last_gap_s(t_s), _LEAST_GAP_S), _ranged_on_s(links, sound_s, len(xy))
    busy_s = np.minimum(busy_s[links.a], busy_s[links.b])
    overdue = np.flatnonzero((length_m <= _IN_EARSHOT * range_m) & (newest_s < busy_s - gap_s / 2))
    unread = np.flatnonzero(is_near & (newest_s < broke_s))
    if not len(overdue) + len(unread):
        return Suspects.none()
    around = _Around(links, np.where(_has_just_grown(links, t_s), -np.inf, sound_s))
    due_s = np.maximum(newest_s[overdue] + gap_s / 2, busy_s[overdue] - gap_s)
    overdue = overdue[
        [not around.joins(link, since_s, _OVERDUE_HOPS) for link, since_s in zip(overdue, due_s, strict=True)]
    ]
    unread = unread[[not around.joins(link, broke_s[link], _BREAK_HOPS, whole_s[link]) for link in unread]]
    company = cKDTree(middles[overdue])
    _, line = connected_components(company.sparse_distance_matrix(company, _ALONG * range_m))
    torn = np.union1d(overdue[np.bincount(line)[line] >= _FEWEST_TORN], unread)
    since_s = np.where(newest_s < broke_s, broke_s, np.minimum(newest_s + gap_s, t_s))
    return Suspects(torn, newest_s[torn], since_s[torn])


def are_bridged(pairs: np.ndarray, links: Histories, t_s: float, by_s: np.ndarray, since_s: np.ndarray) -> np.ndarray:
    """For each pair of stakes, whether a few links join them that had been read by then, and have held since."""
    if not len(pairs) or not len(links.t_s):
        return np.zeros(len(pairs), bool)
    around = _Around(links, np.where(_has_just_grown(links, t_s), -np.inf, links.newest_s(t_s)))
    rows = zip(pairs.tolist(), since_s.tolist(), by_s.tolist(), strict=True)
    return np.array([around.joins_stakes(a, b, after_s, _BREAK_HOPS, before_s) for (a, b), after_s, before_s in rows])


def parted_links(links: Histories, t_s: float, trail: Trail, cut_s: np.ndarray, map_scale: float) -> Suspects:
    """Those whose ends have leapt apart since they were last read, and are still apart, whatever joins them now."""
    link, sound_s, seen_s = _leaps(links, t_s, trail, cut_s, map_scale)
    due_s = np.minimum(sound_s + max(links.last_gap_s(t_s), _LEAST_GAP_S), seen_s)
    return Suspects(link, sound_s, np.where((links.newest_s(t_s) < cut_s)[link], cut_s[link], due_s))


def leapt_since_s(
    links: Histories, t_s: float, visits: Sequence[Trail], cut_s: np.ndarray, map_scale: float
) -> np.ndarray:
    """For each link, just after the last visit since which its ends have leapt apart. Each trail starts at a visit."""
    since_s = np.full(len(links), -np.inf)
    for trail in visits:
        link, _, seen_s = _leaps(links, t_s, trail, cut_s, map_scale)
        np.maximum.at(since_s, link[seen_s > trail.times_s[0]], np.nextafter(trail.times_s[0], np.inf))
    return since_s


def dated_by_their_ends(torn: Suspects, links: Histories, t_s: float) -> Suspects:
    """It is newer evidence against a link that both its ends range again without it, as when a silence has ended."""
    if not len(torn.link):
        return torn
    ends = np.stack([links.a[torn.link], links.b[torn.link]])
    own = links.take(np.flatnonzero(np.isin(links.a, ends) | np.isin(links.b, ends))).until(t_s)
    stakes = np.concatenate([np.repeat(end, np.diff(own.offsets)) for end in (own.a, own.b)])
    order = np.argsort(keys := in_order(stakes, np.tile(own.t_s, 2)))
    nexts = order.take(keys[order].searchsorted(in_order(ends, torn.since_s), side="right"), mode="clip")
    have_ranged = ((stakes[nexts] == ends) & (keys[nexts].imag > torn.since_s)).all(axis=0)
    again_s = np.where(have_ranged, own.known_s.take(nexts, mode="wrap").max(axis=0), -np.inf)
    return torn._replace(since_s=np.maximum(torn.since_s, again_s))


def _leaps(links: Histories, t_s: float, trail: Trail, cut_s: np.ndarray, map_scale: float) -> Suspects:
    """Each is dated by the stop that showed its newest leap."""

    def length_m(xy: np.ndarray, rows: np.ndarray) -> np.ndarray:
        return np.hypot(*(xy[links.a[rows]] - xy[links.b[rows]]).T)

    counts, newest_s = links.counts_until(t_s), links.newest_s(t_s)
    is_cut, link = newest_s < cut_s, np.flatnonzero(counts)
    least_m = np.where(is_cut, WIDE_M, _LEAP * trail.range_m)
    last = (links.offsets[:-1] + counts - 1)[link]
    was_m = map_scale * np.maximum(links.range_m[last], links.range_m[last - (counts[link] > 1)])  # one may be wild
    is_apart = length_m(trail.last_places(), link) - was_m > least_m[link]
    link, was_m = link[is_apart], was_m[is_apart]
    was_s, sound_s, seen_s = newest_s[link], np.full(len(link), np.nan), np.full(len(link), np.nan)
    for stop_s, xy in zip(trail.times_s, trail.places, strict=True):
        now_m = length_m(xy, link)
        is_seen = np.isfinite(now_m) & (stop_s > was_s)
        flow_m = 2 * SHEAR * trail.m_per_day * (stop_s - was_s) / DAY_S
        leapt = is_seen & (was_m <= PARTED * trail.range_m) & (now_m - was_m > least_m[link] + flow_m)
        sound_s[leapt], seen_s[leapt] = np.fmin(sound_s, was_s)[leapt], stop_s
        was_m, was_s = np.where(is_seen, now_m, was_m), np.where(is_seen, stop_s, was_s)
    return Suspects(link, sound_s, seen_s).take(np.isfinite(seen_s))


def deserted_links(links: Histories, t_s: float, is_adrift: np.ndarray) -> Suspects:
    """Those one of whose ends `is_adrift`, with no place, and has since found new neighbours. It may have leapt."""
    newest_s, met_s = links.newest_s(t_s), np.full(len(is_adrift), -np.inf)
    read = np.flatnonzero(np.isfinite(newest_s) & (is_adrift[links.a] | is_adrift[links.b]))
    for ends in links.a, links.b:
        np.maximum.at(met_s, ends[read], links.t_s[links.offsets[read]])
    since_s = met_s[np.where(is_adrift[links.a], links.a, links.b)[read]]
    is_left = (is_adrift[links.a] != is_adrift[links.b])[read] & (since_s > newest_s[read] + _AS_OLD_S)
    return Suspects(read, newest_s[read], since_s).take(is_left)


def less_necks(clear: shapely.Geometry, torn: shapely.Geometry, range_m: float) -> shapely.Geometry:
    """Less narrow ground beside a tear. A gap may run on through it, and its one link may be the last to tell."""
    neck_m = _NECK * range_m
    near = shapely.MultiPolygon(polygons_of(clear.intersection(torn.buffer(3 * neck_m, quad_segs=2))).tolist())
    wide = near.buffer(-neck_m / 2, quad_segs=2).buffer(neck_m / 2 + 1, quad_segs=4)
    return clear.difference(torn.buffer(neck_m, quad_segs=2).difference(wide))


def less_carried_off(
    clear: shapely.Geometry, torn: shapely.Geometry, receivers: np.ndarray, is_alarmed: np.ndarray, range_m: float
) -> shapely.Geometry:
    """Less each piece beside torn ground where at least half of the `receivers`, at these places, have a `gps` alarm.

    A bank that a gap has carried off keeps its old place until its stakes notice, and that place is now in the gap.
    A piece with no receiver goes by the nearest.
    """
    shapely.prepare(pieces := polygons_of(clear))
    points = shapely.points(receivers)
    is_on = shapely.dwithin(pieces[:, None], points, _ON_A_PIECE * range_m)
    bare = np.flatnonzero(~is_on.any(axis=1))
    piece, nearest = shapely.STRtree(points).query_nearest(pieces[bare])
    is_on[bare[piece], nearest] = True
    is_gone = 2 * (is_on & is_alarmed).sum(axis=1) >= np.maximum(is_on.sum(axis=1), 1)
    is_gone[is_gone] = shapely.dwithin(pieces[is_gone], torn, 1.0)
    return shapely.MultiPolygon(pieces[~is_gone].tolist())


def _has_just_grown(links: Histories, t_s: float) -> np.ndarray:
    counts, has_grown = links.counts_until(t_s), np.zeros(len(links), bool)
    for back in range(1, _NEWEST_READINGS + 1):
        rows = (links.offsets[:-1] + counts - back)[has_two := counts > back]
        has_grown[has_two] |= links.range_m[rows] - links.range_m[rows - 1] >= GROWN_M
    return has_grown


def _ranged_on_s(links: Histories, newest_s: np.ndarray, stakes: int) -> np.ndarray:
    """For each stake, the time since which a few of its links have been read."""
    own, times_s = np.append(links.a, links.b), np.tile(newest_s, 2)
    order, sizes = np.lexsort((times_s, own)), np.bincount(own, minlength=stakes)
    return np.where(sizes >= _FEWEST_FRESH, times_s[order][np.maximum(np.cumsum(sizes) - _FEWEST_FRESH, 0)], -np.inf)


class _Around:
    def __init__(self, links: Histories, newest_s: np.ndarray) -> None:
        self._links, own = links, np.append(links.a, links.b)
        order = np.argsort(own, kind="stable")
        self._firsts = np.append(0, np.cumsum(np.bincount(own)))
        self._peers, self._times_s = np.append(links.b, links.a)[order], np.tile(newest_s, 2)[order]
        self._born_s = np.tile(links.t_s.take(links.offsets[:-1], mode="clip"), 2)[order]
        self._links_of = cache(self._list)

    def _list(self, stake: int) -> list[tuple[int, float, float]]:
        rows = slice(*self._firsts.take([stake, stake + 1], mode="clip"))
        return list(zip(*(each[rows].tolist() for each in (self._peers, self._times_s, self._born_s)), strict=True))

    def joins(self, link: np.integer, since_s: float, hops: int, by_s: float = np.inf) -> bool:
        """Whether so many links that have been read since then, and were first read by `by_s`, join this one's ends."""
        return self.joins_stakes(int(self._links.a[link]), int(self._links.b[link]), since_s, hops, by_s)

    def joins_stakes(self, a: int, b: int, since_s: float, hops: int, by_s: float) -> bool:
        near, far = {a}, {b}
        for _ in range(hops):
            own = (each for stake in near for each in self._links_of(stake))
            near, far = far, near | {peer for peer, t_s, born_s in own if t_s >= since_s and born_s <= by_s}
            if near & far:
                return True
        return False
