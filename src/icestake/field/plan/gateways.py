"""Chooses the stakes that get an uplink to the office, and warns of those that it would serve badly."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, dijkstra

from icestake.world.builtin import sites
from icestake.world.builtin.scenarios import STAKES_PER_GATEWAY

_UNEVEN = 1.25  # no layout shares its stakes out quite equally


def place_gateways(xy: np.ndarray, links: np.ndarray, count: int) -> np.ndarray:
    """Parts that no link joins share the gateways by their sizes (Sainte-Laguë). Each is central to its district."""
    part = connected_components(_graph(len(xy), links), directed=False)[1]
    sizes = np.bincount(part)
    shares = np.zeros(len(sizes), int)
    for _ in range(count):
        shares[np.argmax(sizes / (2 * shares + 1) * (shares < sizes))] += 1
    members = {each: np.flatnonzero(part == each) for each in np.flatnonzero(shares)}
    return np.concatenate([rows[sites.central(xy[rows], shares[each])] for each, rows in members.items()])


def gateway_warnings(stakes: int, links: np.ndarray, gateways: np.ndarray) -> list[str]:
    graph = _graph(stakes, links)
    nearest = dijkstra(graph, False, gateways, return_predecessors=True, unweighted=True, min_only=True)[2]
    warnings = []
    if cut_off := int((nearest < 0).sum()):
        warnings.append(f"no links join {cut_off:,} stakes to a gateway, so crews must visit them.")
    if (most := np.bincount(nearest[nearest >= 0]).max()) > _UNEVEN * STAKES_PER_GATEWAY:
        warnings.append(
            f"one gateway is the nearest to {most:,} stakes. Beyond about {STAKES_PER_GATEWAY:,}, readings fall behind."
        )
    return warnings


def _graph(stakes: int, links: np.ndarray) -> coo_array:
    return coo_array((np.ones(len(links)), tuple(links.T.astype(np.int32))), shape=(stakes, stakes))
