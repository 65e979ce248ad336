"""Ground that is closed on evidence. It stays so until its links are back, or while a crew's inspection lifts it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import cKDTree

from icestake.field.ground import Inspection
from icestake.field.links.histories import Histories
from icestake.field.links.rates import Ranging
from icestake.field.links.stepped import Suspects, level_m
from icestake.field.shapes import polygons_of
from icestake.field.zones.trail import Trail

PARTED = 2.0  # in radio ranges: no clear ground spans a longer link
_HALF_WIDTH = 0.4  # in radio ranges: the bars of neighbouring links then meet
_POCKET = 0.5  # likewise, half the width of the widest
_GROWTH_SIGMAS = 4.0
_LINK_GROWTH_M, _MEAN_GROWTH_M = 0.5, 0.1  # the least that is newer evidence: in one link, and in all of a bar's


class Bar(NamedTuple):
    area: shapely.Geometry
    since_s: float  # of its newest evidence, but for the growth of its links
    links: np.ndarray = np.empty(0, int)  # across it
    shows_a_gap: bool = True  # or else one only cannot be ruled out, or the links end in a stake that has vanished


def beside(ends: np.ndarray, range_m: float) -> np.ndarray:
    """For each link, all the ground in which a gap across it may run on to the next."""
    halves = (ends + ends.mean(axis=1, keepdims=True)) / 2
    return shapely.buffer(shapely.linestrings(halves), _HALF_WIDTH * range_m, quad_segs=2)


def link_bars(
    suspects: Suspects, links: Histories, trail: Trail, listed: shapely.Geometry, share: float = 1.0
) -> list[Bar]:
    """Round each link where it is now, and where its ice is, which differ if its stakes were replanted or are dead.

    A link whose middle `share` lies well within the bars of `listed` crevasses is left to those.
    """
    stakes = np.column_stack([links.a, links.b])[suspects.link]

    def is_short(ends: np.ndarray) -> np.ndarray:
        return np.hypot(*(ends[:, 0] - ends[:, 1]).T) <= PARTED * trail.range_m

    now = trail.places[-1][stakes]
    is_drawn, is_wanted = is_short(now), np.ones(len(stakes), bool)
    middles = share * now + (1 - share) * now.mean(axis=1, keepdims=True)
    is_wanted[is_drawn] = ~shapely.covers(listed, shapely.linestrings(middles[is_drawn]))
    cores = shapely.points(now[~is_wanted].mean(axis=1))
    is_wanted[~is_wanted] = shapely.dwithin(
        shapely.MultiPolygon(polygons_of(listed).tolist()).boundary, cores, share * _HALF_WIDTH / 2 * trail.range_m
    )
    then, stops, first = now.copy(), np.full(len(stakes), -1), trail.stop_before(suspects.sound_s)
    for stop, xy in enumerate(trail.places[:-1]):
        rows = (stops < 0) & (first <= stop) & is_short(xy[stakes])
        then[rows], stops[rows] = xy[stakes[rows]], stop
    for stop, xy in reversed(list(enumerate(trail.places[:-1]))):  # an office may have only older places of its ends
        rows = (stops < 0) & ~is_drawn & is_short(xy[stakes])
        then[rows], stops[rows] = xy[stakes[rows]], stop
    earlier, present = np.flatnonzero(is_wanted & (stops >= 0)), np.flatnonzero(is_wanted & is_drawn)
    areas = [*trail.carried(beside(then[earlier], trail.range_m), stops[earlier]), *beside(now[present], trail.range_m)]
    unplaced = np.flatnonzero((stops < 0) & ~is_drawn)
    guessed, guesses = _anywhere_near(stakes[unplaced], trail)
    rows = np.concatenate([earlier, present, unplaced[guessed]])
    return list(map(Bar, areas + guesses, suspects.since_s[rows].tolist(), suspects.link[rows, None]))


def _anywhere_near(stakes: np.ndarray, trail: Trail) -> tuple[np.ndarray, list[shapely.Geometry]]:
    """Rows of these links, whose ends never had places together, with the ground in which each may lie.

    That is in any direction from an end's last place, as when the other's machine was lost. If neither end ever had
    one, it is round their waypoints. A stake with no waypoint either closes all the ground on which it may stand.
    """
    last = trail.last_places()
    planned = np.full(last.shape, np.nan)
    planned[: len(trail.waypoints)] = trail.waypoints
    is_known = np.isfinite(last[stakes, 0])
    is_planned = np.isfinite(planned[stakes, 0]) & ~is_known.any(axis=1, keepdims=True)
    round_last, round_planned = (
        shapely.buffer(shapely.points(xy), trail.range_m, quad_segs=2)
        for xy in (last[stakes[is_known]], planned[stakes[is_planned]])
    )
    rows = np.append(np.nonzero(is_known)[0], np.nonzero(is_planned)[0])
    return rows, [*round_last, *trail.carried(round_planned, np.zeros(len(round_planned), int))]


def pockets(barred: shapely.Geometry, xy: np.ndarray, range_m: float) -> shapely.Geometry:
    """The narrow holes and lanes in barred ground near these places. Gaps side by side can hide one between them."""
    closed = barred.buffer(_POCKET * range_m, quad_segs=2).buffer(-_POCKET * range_m, quad_segs=2)
    pieces, near = polygons_of(closed.difference(barred).buffer(-1)), shapely.multipoints(xy[np.isfinite(xy[:, 0])])
    return shapely.union_all(shapely.buffer(pieces[shapely.dwithin(pieces, near, range_m)], 2, quad_segs=1))


def bars_over(ground: shapely.Geometry, links: Histories, xy: np.ndarray) -> list[Bar]:
    """For ground whose only evidence is the growth of the links on it."""
    x, y = np.ascontiguousarray((xy[links.a] + xy[links.b]).T) / 2

    def links_on(area: shapely.Polygon) -> np.ndarray:
        west, south, east, north = area.bounds
        near = np.flatnonzero((west <= x) & (x <= east) & (south <= y) & (y <= north))
        return near[shapely.contains_xy(area, x[near], y[near])]

    return [Bar(each, -np.inf, links_on(each)) for each in polygons_of(ground)]


def are_among(stakes: np.ndarray, waypoints: np.ndarray, is_heard: np.ndarray, range_m: float) -> np.ndarray:
    """Whether four in five of each one's planned neighbours have been heard. No later silence undoes that."""
    is_placed, is_among = np.isfinite(waypoints[:, 0]), np.zeros(len(stakes), bool)
    own = waypoints[stakes[is_placed[stakes]]]
    planned, heard = (
        cKDTree(waypoints[rows]).query_ball_point(own, range_m, return_length=True)
        for rows in (is_placed, is_placed & is_heard)
    )
    is_among[is_placed[stakes]] = heard >= 0.8 * np.maximum(planned - 1, 1)
    return is_among


def are_amid(bars: Sequence[Bar], ground: shapely.Geometry) -> np.ndarray:
    """Whether each has this ground on most sides."""
    rims = shapely.buffer(np.array([bar.area for bar in bars], object), 2.0, quad_segs=1)
    corners, owner = shapely.get_coordinates(shapely.segmentize(rims, 20.0), return_index=True)
    shapely.prepare(ground)
    inside = np.bincount(owner, shapely.contains_xy(ground, *corners.T) - 0.5, len(bars))
    return inside > 0


class Lifts(NamedTuple):
    """What the inspections that are in force at `t_s` do to bars."""

    inspected: Sequence[Inspection]
    ranging: Ranging
    t_s: float

    def of(self, bar: Bar) -> list[Inspection]:
        """Those of its ground that are newer than all its evidence."""
        newer = [each for each in self.inspected if bar.since_s <= each.t_s and each.area.intersects(bar.area)]
        return [each for each in newer if not _grew(self.ranging, bar.links, each.t_s, self.t_s)]

    def left_of(self, bar: Bar) -> shapely.Geometry:
        areas = [each.area for each in self.of(bar)]
        return bar.area.difference(shapely.union_all(areas)) if areas else bar.area


def _grew(ranging: Ranging, rows: np.ndarray, since_s: float, t_s: float) -> bool:
    """Whether one of these links, or their mean, has surely lengthened since its last readings before then.

    One that began later is held against its first reading.
    """
    links = ranging.links.take(rows).until(t_s)
    first, stop = links.offsets[:-1], links.offsets[1:]
    middle = first + np.diff(np.append(0, np.cumsum(links.t_s <= since_s))[links.offsets])
    middle = np.minimum(np.maximum(middle, first + 1), stop)
    before_m, earlier = level_m(links, middle, first, ranging.sigma_m)
    after_m, later = level_m(links, stop, middle, ranging.sigma_m)
    growth_m, variance = after_m - before_m, ranging.sigma_m**2 * (1 / earlier + 1 / later)
    if not (is_read := np.isfinite(growth_m)).any():
        return False
    growth_m, weight = growth_m[is_read], 1 / variance[is_read]
    if (growth_m > np.maximum(_LINK_GROWTH_M, _GROWTH_SIGMAS / np.sqrt(weight))).any():
        return True
    return bool(np.average(growth_m, weights=weight) > max(_MEAN_GROWTH_M, _GROWTH_SIGMAS / np.sqrt(weight.sum())))
