"""Each kind of site is chosen greedily: the one that wins most, then the best of what is left.

See journal/survey/where-to-plant-next.md.
"""

import heapq
from collections.abc import Iterator

import numpy as np
import shapely
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import cKDTree
from scipy.special import expit

from icestake.field.plan.receivers import FIX_SIGMA_M, RECEIVER_LINKS, error_ensemble
from icestake.field.upkeep.losses import Losses, Site
from icestake.field.zones.vouched import ground_between
from icestake.stake.ports import USABLE_REACH_M

_LEAST_HECTARES = 0.05  # any less is no reason for a trip
_MOST_TRIED = 400  # receivers and gateways
_STEP = 1 / 4  # in radio ranges, between the places that are tried for a stake
_SURE = 0.9  # of the radio's range: a new stake is counted on to hear those within it
_USUAL_SIGMAS = 3.0  # in a stake's reach, if no stake shows it
_BLUR = 0.08  # of a reach that is forecast
_FEWEST_RECEIVERS = 3
_NEARER = 0.5  # a gateway helps the stakes whose way to one it shortens by this much


def stake_sites(losses: Losses) -> Iterator[Site]:
    """Where one would fill a hole between usable stakes. It needs enough of them round it to become usable itself."""
    cells, xy, range_m = losses.cells[losses.owners < 0], losses.xy[losses.usable], losses.range_m
    tried = cells[np.unique(cells // (_STEP * range_m), axis=0, return_index=True)[1]]
    tried, cell_tree, is_lost = tried[losses.can_plant(tried)], cKDTree(cells), np.ones(len(cells), bool)
    stake_tree, tried_tree, planted = cKDTree(xy), cKDTree(tried), np.empty((0, 2))

    def won(at: np.ndarray) -> np.ndarray:
        near = np.vstack([xy[stake_tree.query_ball_point(at, 2 * range_m)], planted])
        away_m = np.hypot(*(near - at).T)
        if (away_m <= _SURE * range_m).sum() < RECEIVER_LINKS:
            return np.empty(0, int)
        near, own = near[away_m <= 2 * range_m], np.array(cell_tree.query_ball_point(at, range_m), int)
        before, after = (ground_between(each, losses.moment.survey.sheet) for each in (near, np.vstack([near, at])))
        x, y = cells[own].T
        return own[is_lost[own] & shapely.contains_xy(after, x, y) & ~shapely.contains_xy(before, x, y)]

    # No place wins more than the lost cells round it, so most are never tried in full.
    most = cell_tree.query_ball_point(tried, range_m, return_length=True)
    heapq.heapify(queue := [(-int(count), row, -1) for row, count in enumerate(most)])
    while queue and -queue[0][0] * losses.cell_hectares >= _LEAST_HECTARES:
        count, row, as_of = heapq.heappop(queue)
        if as_of < len(planted):
            heapq.heappush(queue, (-len(won(tried[row])), row, len(planted)))
            continue
        is_lost[won(tried[row])], planted = False, np.vstack([planted, tried[row]])
        yield Site("stake", tried[row], -count * losses.cell_hectares)
        changed = {*tried_tree.query_ball_point(tried[row], 2 * range_m)}
        kept = [(count, at, as_of + (as_of >= 0)) for count, at, as_of in queue if at not in changed]
        heapq.heapify(queue := [*kept, *((-int(most[at]), at, -1) for at in changed - {row})])


def receiver_sites(losses: Losses) -> Iterator[Site]:
    """Where a fix would bring the most loose stakes within the limit, by the linearised network of those that run."""
    moment, rows, rng = losses.moment, losses.running, np.random.default_rng(0)
    xy, hectares, reach_m = (
        losses.xy[rows],
        losses.hectares[rows] * np.isin(rows, losses.loose),
        np.full(len(losses.xy), np.nan),
    )
    if hectares.sum() < _LEAST_HECTARES:
        return
    reach_m[moment.stakes.stake] = moment.stakes.reach_m
    reach_m, links = reach_m[rows], cKDTree(xy).query_pairs(losses.range_m, output_type="ndarray")
    links = links[(xy[links[:, 0]] != xy[links[:, 1]]).any(axis=1)]
    picks = np.flatnonzero(np.isin(rows, moment.sound_receivers)).tolist()
    places = losses.beside(rows)
    free = np.flatnonzero(
        np.isfinite(places[:, 0]) & (np.bincount(links.ravel(), minlength=len(rows)) >= RECEIVER_LINKS)
    )
    missing = _FEWEST_RECEIVERS - len(picks) if len(free) else 0
    for _ in range(missing):  # fewer hold no map, so they share all that is lost, and stand far apart
        picks.append(int(free[cKDTree(xy[picks] if picks else xy.mean(axis=0)[None]).query(xy[free])[0].argmax()]))
        yield Site("receiver", places[picks[-1]], float(hectares.sum()) / missing)
    loose = np.flatnonzero(hectares * (missing <= 0))
    if not (len(loose) and len(free)):
        return
    errors = error_ensemble(xy, links, picks, rng)
    sigma_m = np.sqrt((errors**2).sum(axis=(1, 2)) / 2)
    is_usable = reach_m <= USABLE_REACH_M
    usual = np.median((reach_m / sigma_m)[is_usable]) if is_usable.any() else _USUAL_SIGMAS
    sigmas, chance = np.fmax(reach_m / sigma_m, usual)[loose, None], np.zeros((len(loose), 1))
    near = free[np.argsort(cKDTree(xy[loose]).query(xy[free])[0] + rng.random(len(free)))[: 4 * _MOST_TRIED]]
    tried = rng.permutation(near)[:_MOST_TRIED]
    while True:
        own, seen = errors[loose].astype(np.float32), errors[tried].astype(np.float32)
        whitened = np.linalg.solve(np.linalg.cholesky(seen @ seen.swapaxes(1, 2) + FIX_SIGMA_M**2 * np.eye(2)), seen)
        removed = (np.tensordot(own, whitened.astype(np.float32), (2, 2)) ** 2).sum(axis=(1, 3))
        after_m = sigmas * np.sqrt(np.maximum((own**2).sum(axis=(1, 2))[:, None] - removed, 1e-6) / 2)
        chances = np.maximum(
            expit(np.log(USABLE_REACH_M / after_m) / _BLUR) * (after_m < 0.95 * reach_m[loose, None]), chance
        )
        if (gains := hectares[loose] @ (chances - chance)).max(initial=0) < _LEAST_HECTARES:
            return
        picks.append(int(tried[best := gains.argmax()]))
        yield Site("receiver", places[picks[-1]], float(gains[best]))
        errors, chance, tried = error_ensemble(xy, links, picks, rng), chances[:, [best]], np.delete(tried, best)


def gateway_sites(losses: Losses) -> Iterator[Site]:
    """Among an office's overdue stakes that are far from any working gateway. It takes them to be running."""
    rows = losses.running
    late, places = np.flatnonzero(np.isin(rows, losses.overdue)), losses.beside(rows)
    tried = np.random.default_rng(0).permutation(late[np.isfinite(places[late, 0])])[:_MOST_TRIED]
    if not len(tried):
        return
    tree = cKDTree(losses.xy[rows])
    graph = tree.sparse_distance_matrix(tree, losses.range_m, output_type="coo_matrix").tocsr()
    working = np.flatnonzero(np.isin(rows, np.setdiff1d(losses.moment.survey.gateways, losses.overdue)))
    now = dijkstra(graph, indices=working, unweighted=True, min_only=True)[late] if len(working) else np.inf
    hops = dijkstra(graph, indices=tried, unweighted=True)[:, late] + 1
    is_helped, hectares = hops < _NEARER * now, losses.hectares[rows[late]]
    while (gains := is_helped @ hectares).max() >= _LEAST_HECTARES:
        best = np.lexsort((np.where(is_helped, hops, 0).sum(axis=1), -gains.round(6)))[0]  # the most central of equals
        yield Site("gateway", places[tried[best]], float(gains[best]))
        hectares = hectares * ~is_helped[best]


def best_sites(losses: Losses, counts: dict[str, int]) -> list[Site]:
    """Up to so many of each kind, the most rewarding first."""
    kinds = {"stake": stake_sites, "receiver": receiver_sites, "gateway": gateway_sites}
    found = (zip(range(count), kinds[kind](losses), strict=False) for kind, count in counts.items())
    return list(heapq.merge(*([site for _, site in each] for each in found), key=lambda site: -site.hectares))
