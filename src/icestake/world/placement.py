"""Sharing stakes out by geography, so that most links stay inside a share."""

from collections.abc import Sequence

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from icestake.world.scenario import Scenario


def place(
    scenario: Scenario, shares: int | Sequence[float], rows: np.ndarray | None = None, weights: np.ndarray | None = None
) -> np.ndarray:
    """A share for each of `rows`, or of all stakes. Shares are compact, and equal in size or in weight.

    In place of their number, `shares` may give the proportion of each.
    """
    sizes = np.ones(shares) if isinstance(shares, int) else np.asarray(shares)
    xy = _rough_positions(scenario)[slice(None) if rows is None else rows]
    owners = np.zeros(len(xy), np.int64)
    weights = np.ones(len(xy)) if weights is None else weights
    pending = [(np.arange(len(xy)), 0, len(sizes))]
    while pending:
        members, first, count = pending.pop()
        if count == 1 or not len(members):
            owners[members] = first
            continue
        longer = np.ptp(xy[members], axis=0).argmax()
        members = members[np.argsort(xy[members, longer], kind="stable")]
        half = count // 2
        weight = weights[members]
        wanted = weight.sum() * sizes[first : first + half].sum() / sizes[first : first + count].sum()
        cut = np.searchsorted(np.cumsum(weight) - weight / 2, wanted)
        pending += [(members[:cut], first, half), (members[cut:], first + half, count - half)]
    return owners


def _rough_positions(scenario: Scenario) -> np.ndarray:
    """Starting positions. A stake without one borrows that of the fewest links away."""
    xy, readings = scenario.ice.xy, scenario.readings
    placed = np.flatnonzero(~np.isnan(xy[:, 0]))
    if readings is None or len(placed) == len(xy):
        return xy
    ends = (readings.a.astype(np.int32), readings.b.astype(np.int32))
    graph = coo_array((np.ones(len(readings.a)), ends), shape=(len(xy), len(xy))).tocsr()
    *_, nearest = dijkstra(graph, False, placed, return_predecessors=True, unweighted=True, min_only=True)
    return xy[np.where(nearest < 0, placed[0], nearest)]
