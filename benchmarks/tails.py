"""The slowest and widest stakes of a run, by what most likely holds each one back."""

from collections.abc import Iterator

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from icestake.record.report import Report

HEADER = (
    "cause",
    "stakes",
    "median reach",
    "99th percentile",
    "central's 99th",
    "median rounds until usable",
    "99th percentile",
    "share of closed stake-rounds",
)
FEW_NEIGHBOURS = 6
MANY_NEIGHBOURS = 30
EDGE_GAP = np.radians(150)  # the widest angle with no neighbour in it
FAR_QUANTILE = 0.9


def causes(report: Report) -> dict[str, np.ndarray]:
    """Masks over the stakes of the central bound. Each stake falls under the first cause that fits it."""
    network = report.central.network
    count = len(network.xy)
    a, b = np.vstack([network.links, network.links[:, ::-1]]).T
    neighbours = np.bincount(a, minlength=count)
    hops = dijkstra(coo_array((np.ones(len(a)), (a, b)), (count, count)).tocsr(), indices=network.gps, min_only=True)
    far_hops = np.quantile(hops, FAR_QUANTILE, method="lower")
    fits = {
        "mirror-ambiguous (ridge)": report.central.ambiguous,
        f"cluster (over {MANY_NEIGHBOURS} neighbours)": neighbours > MANY_NEIGHBOURS,
        f"few neighbours (up to {FEW_NEIGHBOURS})": neighbours <= FEW_NEIGHBOURS,
        "edge": _widest_gaps(network.xy, a, b) >= EDGE_GAP,
        f"far from GPS (over {far_hops:.0f} hops)": hops > far_hops,
        "none of these": np.ones(count, bool),
    }
    first = np.argmax(list(fits.values()), axis=0)
    return {cause: first == place for place, cause in enumerate(fits)}


def tails(report: Report) -> Iterator[tuple[str, ...]]:
    """Rows under HEADER, over the rounds up to the settled one. A stake is usable from when it stays so."""
    scores = report.scores.part(slice(report.settled_round), report.central.network.rows)
    usable = scores.usable
    steady = np.logical_and.accumulate(usable[::-1]).sum(axis=0)
    until = np.where(steady > 0, scores.counted.sum(axis=0) - steady + 1, np.inf)
    closed = (scores.counted & ~(usable & scores.covered)).sum(axis=0)
    for cause, stakes in {"all": np.ones(len(until), bool), **causes(report)}.items():
        if stakes.any():
            reach_m = *_median_and_tail(scores.reach_m[-1, stakes]), _median_and_tail(report.central.reach_m[stakes])[1]
            rounds = (f"{value:.0f}" if np.isfinite(value) else "never" for value in _median_and_tail(until[stakes]))
            share = closed[stakes].sum() / max(closed.sum(), 1)
            yield cause, f"{stakes.sum():,}", *(f"{value:.2f} m" for value in reach_m), *rounds, f"{share:.1%}"


def _median_and_tail(values: np.ndarray) -> np.ndarray:
    return np.quantile(values, [0.5, 0.99], method="higher")


def _widest_gaps(xy: np.ndarray, a: np.ndarray, b: np.ndarray) -> np.ndarray:
    dx, dy = (xy[b] - xy[a]).T
    bearing, owner = np.arctan2(dy, dx), np.tile(a, 2)
    bearing = np.concatenate([bearing, bearing + 2 * np.pi])
    order = np.lexsort((bearing, owner))
    owner, gaps = owner[order], np.diff(bearing[order])
    widest, same = np.zeros(len(xy)), owner[1:] == owner[:-1]
    np.maximum.at(widest, owner[1:][same], gaps[same])
    return widest
