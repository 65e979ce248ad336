"""One search for crevasses: cracks from overlapping windows are joined into lines, and tested against rough flow."""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
import shapely
from scipy import special
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, dijkstra
from scipy.spatial import cKDTree

from icestake.field.cores import on_cores
from icestake.field.crevasses.drift import Drift
from icestake.field.crevasses.line_fit import Window, find_cracks
from icestake.field.crevasses.opening import OUT_OF_DATE_S, Interval, Jump, Relink
from icestake.field.crevasses.opening_rate import (
    Banks,
    Flow,
    Gape,
    Links,
    banks_of,
    links_on,
    measure,
    relocate,
    settle,
    without_a_sliding_edge,
    without_one_stake,
)
from icestake.field.crevasses.parts import Stands
from icestake.field.crevasses.short_cracks import ShortCracks
from icestake.field.links.rates import SUDDEN_DAYS, Rates, Slopes
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S

MIN_RATE_M_PER_DAY = 0.01
FALSE_PER_KM2_MONTH = 0.3  # an upper bound from seasons on the Aletsch Glacier's velocities; see docs/field.md
_NOISE_LINES = 0.05  # that ranging noise alone should send to the test against rough flow, whatever the survey's size
_NOISE_SIGMAS, _ROUGH_SIGMAS = 4.0, 8.0  # that test; the roughness of real ice has long tails
_CLEAR_OF_ROUGH = (
    1.6  # times that test. Sound ice drew no clearer line: journal/crevasses/lines-that-rough-ice-draws.md
)
# A short crack's own test. See journal/crevasses/young-crevasses.md.
_HINTED_SIGMAS, _MOST_SLIP, _FEWEST_HINTED = 4.4, 3.0, 20
_LEFT_SHARE = 0.5  # of an opening must remain when any one stake is let move freely, or a gain's earlier rate is added
_LEAST_HINTED = 0.013  # m a day. Bands of stretching ice pass that test at about 1 cm
_AT_A_MARGIN, _IF_LONGER = 1.25, 1.15  # times a short crack's test
_REDRAWN = 1.5  # times that test: what a line must pass once the best of thousands has replaced it
_SUDDEN_M = 0.5  # ice moves in jerks, so an opening of under `SUDDEN_DAYS` must be this wide
_TRIES_PER_WINDOW = 1000  # in effect independent; set from surveys without a crevasse
_MODEL_ERROR_M_PER_DAY = 0.002
_FOLLOW = 0.65  # share of the full test that a piece must pass to prolong a crevasse
_BLIND_GAIN = 6.0  # in noise variances: a stretch that would explain less may have been missed
_FOUND_AT_SIGMAS = 1.6  # of one link's rate: nine in ten crevasses of 300 m are found
_MOST_LINKS = 1500
# Of a window's clearest short crack: to seek long ones there, the same among the onsets, and to test it by itself.
_LOOK_SIGMAS, _ONSET_SIGMAS, _HINT_SIGMAS = 3.0, 3.5, 4.0
_WINDOWS_A_BATCH, _BATCH_S, _TEST_S = 32, 0.5, 0.2  # with the rough times of a batch, and of testing one line
# Lengths, in long links:
_CELL, _WINDOW, _CORE = 1.5, 2.5, 1.3
_JOIN, _STEP, _HALF_WIDTH, _TIP = 0.35, 0.5, 0.4, 0.3
_SHORT = 7.0  # a line up to this long may be a short crack drawn askew
_LONE = 3.0  # and one up to this long, a stake in a new hole
_ASIDE = 0.25  # a line so far from the middle of the stakes round it is at a margin
_JOIN_COSINE = np.cos(np.radians(40))


class Sighting(NamedTuple):
    line: shapely.LineString
    hazard: shapely.Polygon  # it may run anywhere between the stakes on its two banks, and its tips are too slow to see
    links: np.ndarray  # across it, as rows of the rates
    banks: Banks
    m_per_day: Interval  # how fast they part at the widest, beyond the stretching of the ice around
    strength: float  # as a multiple of what the test asks
    jump: Jump | None = None  # if it opened wide at once
    drift: Drift | None = None  # up to the inventory's search, if that is a later one
    stands: Stands | None = None  # likewise
    is_faint: bool = False  # so that rough flow, or a few new holes that were not found, could have made it

    @property
    def is_suspected(self) -> bool:
        return bool(self.jump and not self.jump.is_sure)

    def relinked(self, new: Relink) -> "Sighting":
        return self._replace(links=new(self.links), jump=self.jump and self.jump.relinked(new))


class _Candidate(NamedTuple):
    line: shapely.LineString
    hazard: shapely.Polygon
    links: np.ndarray
    spans: list[int]
    is_hint: bool = False  # it is the best of many short cracks, and no window drew it


class _Hint(NamedTuple):
    sigmas: float
    line: shapely.LineString
    span: int


class _Piece(NamedTuple):
    ends: np.ndarray
    links: np.ndarray
    rate: float
    sigma: float
    span: int  # which of the rates' slopes it was found in
    blind_m: float  # how far it could run on unseen

    def passes(self, sigmas: float, min_rate: float) -> bool:
        return self.rate >= max(min_rate, sigmas * self.sigma)


def places_of(stakes: Estimates, range_m: float, silent_s: float = 0.0) -> np.ndarray:
    """Every stake's x and y, or NaN unless it is placed to within a third of the radio's range.

    What its region has grown in a silence of up to `silent_s` is not held against it.
    """
    xy = np.full((len(stakes.names), 2), np.nan)
    placed = stakes.reach_m - stakes.growth_m_per_s * stakes.age_s * (stakes.age_s <= silent_s) <= range_m / 3
    xy[stakes.stake[placed]] = np.column_stack([stakes.x, stakes.y])[placed]
    return xy


def find_crevasses(rates: Rates, xy: np.ndarray, range_m: float, around: np.ndarray | None = None) -> list[Sighting]:
    """Fastest first. `around` narrows the search to the surroundings of these links."""
    spans = [*rates.latest, rates.net, rates.sudden, *rates.onsets]
    a, b = xy[rates.a], xy[rates.b]
    length_m = np.hypot(*(b - a).T)
    known = (
        (length_m > 1)
        & (length_m < 2 * range_m)
        & np.isfinite([each.m_per_day for each in (rates.latest[0], rates.net, rates.sudden)]).any(axis=0)
    )
    if known.sum() < 6:
        return []
    scale_m = float(np.quantile(length_m[known], 0.98))
    rows = np.flatnonzero(known)
    middles = (a[rows] + b[rows]) / 2
    centres = (np.unique(np.floor(middles / (_CELL * scale_m)), axis=0) + 0.5) * _CELL * scale_m
    windows = len(centres) * len(rates.latest) * max(1, np.isfinite(length_m).sum() / len(rows) * (around is not None))
    sigmas = -special.ndtri(_NOISE_LINES / (_TRIES_PER_WINDOW * windows))
    tree = cKDTree(middles)
    if around is not None:
        if not np.isin(rows, around).any():
            return []
        centres = centres[cKDTree(middles[np.isin(rows, around)]).query(centres)[0] <= _CORE * scale_m]

    def look(centre: np.ndarray) -> tuple[list[_Piece], list[_Hint]]:
        near = rows[tree.query_ball_point(centre, _WINDOW * scale_m)]
        return _in_window(rates, spans, near[:: len(near) // _MOST_LINKS + 1], xy, centre, scale_m)

    batches = np.array_split(centres, len(centres) // _WINDOWS_A_BATCH + 1)
    looks = list(chain.from_iterable(on_cores(lambda own: list(map(look, own)), batches, _BATCH_S)))
    pieces = [each for own, _ in looks for each in own if each.passes(_FOLLOW * sigmas, _FOLLOW * MIN_RATE_M_PER_DAY)]

    def passing(candidates: list[_Candidate], rivals: Sequence[_Candidate | Sighting]) -> list[Sighting]:
        def clearest(candidate: _Candidate) -> Sighting | None:
            others = [other.line for other in rivals if other is not candidate]
            tried = [_sighted(candidate, others, rates, spans[span], xy, scale_m) for span in candidate.spans]
            return max(filter(None, tried), key=lambda sighting: sighting.strength, default=None)

        return list(filter(None, on_cores(clearest, candidates, _TEST_S)))

    steady = len(spans) - len(rates.onsets)
    candidates = list(_join([each for each in pieces if each.span < steady], sigmas, scale_m))
    sightings = passing(candidates, candidates)
    barred = shapely.union_all([each.hazard for each in sightings])
    young = [each for each in pieces if each.span >= steady and not barred.contains(shapely.Point(each.ends.mean(0)))]
    sightings = _added(sightings, passing(list(_join(young, sigmas, scale_m)), sightings))
    hinted = _hinted([each for _, own in looks for each in own], sightings, scale_m)
    sightings = _added(sightings, passing(hinted, sightings))
    return sorted(_distinct(sightings), key=lambda sighting: -sighting.m_per_day.value)


def slowest_shown(rates: Rates, xy: np.ndarray, t_s: float) -> float | None:
    """How slow a crevasse of 300 m these readings could show, in m/day. None if they are too few to tell."""
    slopes = rates.latest[-1]
    placed = np.isfinite(xy[rates.a, 0] + xy[rates.b, 0])
    telling = placed & np.isfinite(slopes.m_per_day) & (slopes.days >= SUDDEN_DAYS)
    telling &= rates.to_s >= t_s - OUT_OF_DATE_S
    if telling.sum() < max(6, len(rates.a) / 4):
        return None
    return max(_FOUND_AT_SIGMAS * float(np.median(slopes.sigma[telling])), MIN_RATE_M_PER_DAY)


def expected_false(xy: np.ndarray, range_m: float, t_s: float) -> float:
    """How many false crevasses real ice may have given by then. A shorter time counts as a month."""
    squares = len(np.unique(xy[np.isfinite(xy[:, 0])] // range_m, axis=0))
    return FALSE_PER_KM2_MONTH * squares * range_m**2 / 1e6 * max(t_s / (30 * DAY_S), 1)


def _sighted(
    candidate: _Candidate,
    others: list[shapely.LineString],
    rates: Rates,
    slopes: Slopes,
    xy: np.ndarray,
    scale_m: float,
) -> Sighting | None:
    """As it was drawn, or redrawn if that makes it far clearer."""
    noise_sigmas, least = (_HINTED_SIGMAS, _LEAST_HINTED) if candidate.is_hint else (_NOISE_SIGMAS, MIN_RATE_M_PER_DAY)

    def on(banks: Banks, slopes: Slopes) -> Links:
        return links_on(banks, xy, rates.a, rates.b, slopes.m_per_day, slopes.sigma)

    def tested(candidate: _Candidate, others: list[shapely.LineString]) -> tuple[Sighting, Gape, Flow]:
        banks = banks_of(candidate.line, xy, scale_m)
        near = np.array(others, object)[shapely.dwithin(np.array(others, object), candidate.line, 2 * scale_m)]
        banks, gape = settle(banks, flow := Flow(banks, on(banks, slopes), list(near)))
        noise, rough = noise_sigmas**2 * (gape.sigma**2 - gape.rough**2), (_ROUGH_SIGMAS * gape.rough) ** 2
        strength = gape.opening / np.sqrt(noise + rough)
        across, rate = banks.across(rates.a, rates.b), Interval.around(gape)
        is_faint = bool(strength < _CLEAR_OF_ROUGH and rough > noise)
        return Sighting(candidate.line, candidate.hazard, across, banks, rate, strength, is_faint=is_faint), gape, flow

    if candidate.is_hint and len(on(banks_of(candidate.line, xy, scale_m), slopes).a) < _FEWEST_HINTED:
        return None
    best, gape, flow = tested(candidate, others)
    if candidate.is_hint and (
        best.strength < _asked_of_a_hint(best.banks) or abs(gape.slip) > _MOST_SLIP * gape.opening
    ):
        return None
    if candidate.line.length <= _SHORT * scale_m and best.strength < 2 * _REDRAWN:
        line = relocate(best.banks, flow.alone())
        hazard = strip_along(line, scale_m)
        apart = [other for other in others if not other.intersects(hazard)]
        redrawn, _, its_flow = tested(candidate._replace(line=line, hazard=hazard), apart)
        if redrawn.strength > _REDRAWN * max(best.strength, 1) and _has_two_banks(redrawn, rates):
            best, flow = redrawn._replace(hazard=hazard.union(best.hazard) if best.strength >= 1 else hazard), its_flow
    rate, days = best.m_per_day, slopes.days[best.links if candidate.is_hint else candidate.links]
    if best.strength < 1 or rate.value < least or not np.isfinite(days).any():
        return None
    days = np.nanmedian(days)
    width_m = days * (rate.value if slopes is rates.sudden else rate.low)  # a fitted slope overstates a step
    if days < SUDDEN_DAYS and width_m < _SUDDEN_M:
        return None
    if best.line.length <= _LONE * scale_m and without_one_stake(best.banks, flow) < _LEFT_SHARE * rate.value:
        return None
    if best.line.length <= _SHORT * scale_m and without_a_sliding_edge(best.banks, flow) < _LEFT_SHARE * rate.value:
        return None
    if slopes.whole and measure(best.banks, on(best.banks, slopes.whole), []).opening < _LEFT_SHARE * rate.value:
        return None  # it has only stopped closing
    return best


def _asked_of_a_hint(banks: Banks) -> float:
    """A band of stretching ice mimics a longer crack better, and at a margin the flow is fitted from one side only."""
    is_one_sided = banks.line.centroid.distance(shapely.Point(banks.xy.mean(axis=0))) > _ASIDE * banks.scale_m
    return _AT_A_MARGIN if is_one_sided else _IF_LONGER if banks.line.length > 2 * banks.scale_m else 1.0


def strip_along(line: shapely.LineString, scale_m: float) -> shapely.Polygon:
    return _prolonged(line, 2 * _TIP * scale_m).buffer(_HALF_WIDTH * scale_m, quad_segs=2)


def _has_two_banks(sighting: Sighting, rates: Rates) -> bool:
    """One toppled stake is no crevasse."""
    ends = np.append(rates.a[sighting.links], rates.b[sighting.links])
    return len(sighting.links) >= 3 and np.bincount(ends).max() < len(sighting.links)


def _added(known: list[Sighting], more: list[Sighting]) -> list[Sighting]:
    """Of two whose lines mostly share a strip, the clearer stands for both, and bars the ground of both."""
    known = known.copy()
    for new in more:
        shared_m = [
            new.line.intersection(old.hazard).length - min(new.line.length, old.line.length) / 2 for old in known
        ]
        if max(shared_m, default=0) > 0:
            old = known.pop(int(np.argmax(shared_m)))
            new = max(old, new, key=lambda each: each.strength)._replace(hazard=old.hazard.union(new.hazard))
        known.append(new)
    return known


def _distinct(sightings: list[Sighting]) -> list[Sighting]:
    """Two lines may have been redrawn as the same crack."""
    kept: list[Sighting] = []
    for sighting in sorted(sightings, key=lambda sighting: -sighting.strength):
        if not any(other.hazard.covers(sighting.line) for other in kept):
            kept.append(sighting)
    return kept


def _in_window(
    rates: Rates, spans: list[Slopes], near: np.ndarray, xy: np.ndarray, centre: np.ndarray, scale_m: float
) -> tuple[list[_Piece], list[_Hint]]:
    """Long lines are sought only where a short stretch of one shows."""
    pieces, hints, radius_m = list[_Piece](), list[_Hint](), _WINDOW * scale_m
    stakes, ends = np.unique([rates.a[near], rates.b[near]], return_inverse=True)
    local, (a, b) = (xy[stakes] - centre) / radius_m, ends.reshape(2, -1)
    short = ShortCracks(local, a, b)
    for span, slopes in enumerate(spans):
        own = np.isfinite(slopes.m_per_day[near])
        if own.sum() < 6 or (slopes is rates.net and rates.changed[near].sum() < 3):
            continue
        weight = np.where(own, 1 / np.hypot(slopes.sigma[near], _MODEL_ERROR_M_PER_DAY), 0.0)
        window = Window(local[a], local[b], np.where(own, slopes.m_per_day[near], 0.0), weight)
        rate, over_noise, over_misfit, tips = short.best(window.rate, weight)
        is_onset = any(slopes is each for each in rates.onsets)
        if rate < _FOLLOW * MIN_RATE_M_PER_DAY:
            continue
        if over_misfit >= _ONSET_SIGMAS if is_onset else over_noise >= _LOOK_SIGMAS:
            pieces += _pieces(window.take(own), near[own], centre, radius_m, span)
        if over_misfit >= _HINT_SIGMAS and rate >= _LEAST_HINTED and (is_onset or slopes is rates.latest[-1]):
            line = _prolonged(shapely.LineString(centre + radius_m * tips), -_TIP * scale_m)
            hints.append(_Hint(over_misfit, line, span))
    return pieces, hints


def _hinted(hints: list[_Hint], sightings: list[Sighting], scale_m: float) -> list[_Candidate]:
    """The clearest hint at each place where nothing has been sighted."""
    hints = sorted(hints, key=lambda hint: -hint.sigmas)
    middles = shapely.centroid(np.array([hint.line for hint in hints], object))
    is_left, found = ~shapely.intersects(shapely.union_all([each.hazard for each in sightings]), middles), []
    while is_left.any():
        line = hints[is_left.argmax()].line
        own = np.flatnonzero(is_left & shapely.dwithin(line, middles, _STEP * scale_m))
        is_left[own] = False
        found.append(
            _Candidate(line, strip_along(line, scale_m), own[:0], sorted({hints[at].span for at in own}), True)
        )
    return found


def _pieces(window: Window, rows: np.ndarray, centre: np.ndarray, radius_m: float, span: int) -> Iterator[_Piece]:
    """The cracks of one window, cut to its core: other windows see the rest better."""
    for crack in find_cracks(window):
        inside = crack.crossings**2 + crack.middle @ crack.middle <= (_CORE / _WINDOW) ** 2
        if inside.sum() >= 2 and np.ptp(crack.crossings[inside]) > 0:
            ends = centre + radius_m * (crack.middle + np.outer(crack.crossings[inside][[0, -1]], crack.along))
            blind_m = _BLIND_GAIN * radius_m * float(np.ptp(crack.crossings)) * (crack.sigma / crack.rate) ** 2
            yield _Piece(ends, rows[crack.links[inside]], crack.rate, crack.sigma, span, blind_m)


def _join(pieces: list[_Piece], sigmas: float, scale_m: float) -> Iterator[_Candidate]:
    """Pieces that nearly touch and run the same way are one crevasse, if one of them passes the full test.

    A weaker echo of another crevasse is dropped.
    """
    if not pieces:
        return
    ends = np.array([piece.ends for piece in pieces])
    lines = shapely.linestrings(ends)
    along = (ends[:, 1] - ends[:, 0]) / shapely.length(lines)[:, None]
    i, j = shapely.STRtree(lines).query(lines, "dwithin", _JOIN * scale_m)
    aligned = np.abs((along[i] * along[j]).sum(axis=1)) >= _JOIN_COSINE
    _, group = connected_components(coo_array((np.ones(aligned.sum()), (i[aligned], j[aligned]))), directed=False)
    strength = np.bincount(group, [(piece.rate / piece.sigma) ** 2 for piece in pieces])
    taken: list[_Candidate] = []
    for label in np.argsort(-strength):
        own = [pieces[k] for k in np.flatnonzero(group == label)]
        if not any(piece.passes(sigmas, MIN_RATE_M_PER_DAY) for piece in own):
            continue
        crevasse = _candidate(own, scale_m)
        near = [other.hazard for other in taken if other.hazard.intersects(crevasse.line)]
        new_m = crevasse.line.difference(shapely.union_all(near)).length
        new_links = np.setdiff1d(crevasse.links, np.concatenate([[], *(other.links for other in taken)]))
        if new_m > 0.3 * max(crevasse.line.length, scale_m) and len(new_links) >= max(3, len(crevasse.links) / 2):
            taken.append(crevasse)
            yield crevasse


def _candidate(pieces: list[_Piece], scale_m: float) -> _Candidate:
    line = _trace(pieces, np.array([(piece.rate / piece.sigma) ** 2 for piece in pieces]), scale_m)
    tip_m = min(_TIP * scale_m + float(np.median([piece.blind_m for piece in pieces])), _CELL * scale_m)
    banks = [_prolonged(line, tip_m), *(shapely.LineString(piece.ends) for piece in pieces)]
    hazard = shapely.multilinestrings(banks).buffer(_HALF_WIDTH * scale_m, quad_segs=2)
    links = np.unique(np.concatenate([piece.links for piece in pieces]))
    return _Candidate(line, hazard, links, sorted({piece.span for piece in pieces}))


def _prolonged(line: shapely.LineString, tip_m: float) -> shapely.LineString:
    corners = shapely.get_coordinates(line)
    for tip, inner in ((0, 1), (-1, -2)):
        outward = corners[tip] - corners[inner]
        corners[tip] += outward * tip_m / max(np.hypot(*outward), 1e-9)
    return shapely.LineString(corners)


def _trace(pieces: list[_Piece], weights: np.ndarray, scale_m: float) -> shapely.LineString:
    """One line down the middle of the pieces: their points are averaged by distance from one end."""
    lines = shapely.segmentize(shapely.linestrings([piece.ends for piece in pieces]), scale_m / 10)
    points, weights = shapely.get_coordinates(lines), np.repeat(weights, shapely.get_num_coordinates(lines))
    tree = cKDTree(points)
    graph = tree.sparse_distance_matrix(tree, 1.5 * _JOIN * scale_m, output_type="coo_matrix").tocsr()
    start = dijkstra(graph, indices=0).argmax()
    distance_m = dijkstra(graph, indices=start)
    steps = max(2, round(distance_m.max() / (_STEP * scale_m)))
    _, step = np.unique(np.minimum(distance_m / distance_m.max() * steps, steps - 0.5).astype(int), return_inverse=True)
    corners = (
        np.column_stack([np.bincount(step, weights * axis) for axis in points.T]) / np.bincount(step, weights)[:, None]
    )
    # The first and last means lie half a step short of the tips.
    tips = []
    for end, inner, own in ((0, 1, step == 0), (-1, -2, step == step.max())):
        outward = (corners[end] - corners[inner]) / max(np.hypot(*(corners[end] - corners[inner])), 1e-9)
        tips.append(corners[end] + outward * ((points[own] - corners[end]) @ outward).max())
    return shapely.LineString([tips[0], *corners, tips[1]]).simplify(0.02 * scale_m)
