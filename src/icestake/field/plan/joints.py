"""Where a survey hangs on so few links that one obstacle could block them all, and move a district unnoticed.

Ranges that are all too long fit a district that stands further off, so no stake could tell. Only a layout can.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import shapely
from scipy.sparse import coo_array, csr_array, diags_array
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import cKDTree

from icestake.errors import UserError
from icestake.field.plan.receivers import RECEIVER_LINKS, pieces
from icestake.record.inverse import factorise
from icestake.stake.hazard_map.necks import NECK_LINKS
from icestake.world.tables import Stakes

JOINT_LINKS = 8  # see journal/planning/weak-joints-are-refused.md
DISTRICT_STAKES = 10  # on a grid, fewer stakes than this in a corner have under `JOINT_LINKS` too
CHECKED_HOPS = 4  # a receiver this near to another cannot move its district alone, however few its links
_TRIED_PLACES = 64
_MOST_PASSES = 200


class Part(NamedTuple):
    rows: np.ndarray  # the furthest from any receiver first
    joint: np.ndarray  # its links to the rest


def links_of(places: np.ndarray, range_m: float) -> np.ndarray:
    return cKDTree(places).query_pairs(range_m, output_type="ndarray")


def refuse_weak_joints(stakes: Stakes, range_m: float, source: object) -> None:
    """Stakes without a place are left out."""
    rows = np.flatnonzero(~np.isnan(stakes.x))
    links, has_gps = links_of(np.column_stack([stakes.xy, stakes.z])[rows], range_m), stakes.gps[rows]
    counts = np.bincount(links.ravel(), minlength=len(rows))
    for row in np.flatnonzero(has_gps & (counts < RECEIVER_LINKS) & _is_placeable(links, has_gps)):
        is_near = np.isfinite(dijkstra(_graph(links, len(rows)), indices=row, limit=CHECKED_HOPS))
        if has_gps[is_near].sum() > 1:
            continue
        raise UserError(
            f"{source}: the GPS stake {stakes.ids[rows[row]]!r} has only {counts[row]} of the {RECEIVER_LINKS} links "
            "that it takes to show a blocked path, and no other is near enough to check it. Move its receiver, set the "
            "stakes closer, or use a longer range"
        )
    for part in weak_parts(links, has_gps):
        raise UserError(
            f"{source}: {len(part.rows):,} stakes, out to {stakes.ids[rows[part.rows[0]]]!r}, have no receiver and "
            f"only {len(part.joint)} of the {JOINT_LINKS} links to the rest that it takes to show a blocked path. "
            f"Give them a receiver, or add stakes near {stakes.ids[rows[part.joint[0, 0]]]!r}"
        )


def weak_parts(links: np.ndarray, has_gps: np.ndarray) -> list[Part]:
    """Districts without a receiver that too few links join to the rest. Of two that are nested, only the outer."""
    is_taken, found = np.zeros(len(has_gps), bool), []
    for rows in _districts(links, has_gps, _is_placeable(links, has_gps), JOINT_LINKS):
        if not is_taken[rows].any():
            is_taken[rows] = True
            found.append(Part(np.array(rows), links[_is_joint(links, rows)]))
    return found


def behind_weak_joints(links: np.ndarray, has_gps: np.ndarray) -> np.ndarray:
    """For each stake, whether it is in any such district."""
    is_behind = np.zeros(len(has_gps), bool)
    for rows in _districts(links, has_gps, _is_placeable(links, has_gps), JOINT_LINKS):
        is_behind[rows] = True
    return is_behind


def in_necks(links: np.ndarray, count: int) -> np.ndarray:
    """For each link, whether it is one of the few between two districts, with receivers or without."""
    piece, is_in_neck = pieces(count, links), np.zeros(len(links), bool)
    is_root, sizes = np.zeros(count, bool), np.bincount(piece)[piece]
    is_root[np.unique(piece, return_index=True)[1]] = True
    for rows in _districts(links, is_root, sizes >= 2 * DISTRICT_STAKES, NECK_LINKS):
        if sizes[rows[0]] - len(rows) >= DISTRICT_STAKES:
            is_in_neck |= _is_joint(links, rows)
    return is_in_neck


def _districts(links: np.ndarray, is_root: np.ndarray, is_judged: np.ndarray, joint_links: int) -> Iterator[list[int]]:
    """Those that fewer links than that part from the roots. Each list is valid only until the next.

    It is a sweep cut: if a current flows from every stake to the roots, the potential steps at a narrow joint.
    """
    count, free = len(is_root), np.flatnonzero(~is_root & is_judged)
    if len(free) < DISTRICT_STAKES:
        return
    graph = _graph(links, count)
    grounded = (diags_array(graph.sum(axis=1)) - graph).tocsr()[free][:, free]
    order = free[np.argsort(-factorise(grounded).solve(np.ones(len(free))), kind="stable")].tolist()
    starts, peers = graph.indptr.tolist(), graph.indices.tolist()
    label, members, cut = [-1] * count, dict[int, list[int]](), dict[int, int]()
    for row in order:
        beside = [label[peer] for peer in peers[starts[row] : starts[row + 1]]]
        joined = sorted({each for each in beside if each >= 0}, key=lambda each: -len(members[each]))
        own = label[row] = joined[0] if joined else row
        members.setdefault(own, []).append(row)
        cut[own] = sum(cut[each] for each in joined) + 2 * beside.count(-1) - len(beside)
        for each in joined[1:]:
            for member in members[each]:
                label[member] = own
            members[own] += members.pop(each)
        if cut[own] < joint_links and len(members[own]) >= DISTRICT_STAKES:
            yield members[own]


def _is_joint(links: np.ndarray, rows: list[int]) -> np.ndarray:
    is_inside = np.isin(links, rows)
    return np.not_equal(is_inside[:, 0], is_inside[:, 1])


def _graph(links: np.ndarray, count: int) -> csr_array:
    one_way = coo_array((np.ones(len(links)), links.T.astype(np.int32)), (count, count))
    return (one_way + one_way.T).tocsr()


def _is_placeable(links: np.ndarray, has_gps: np.ndarray) -> np.ndarray:
    """For each stake, whether its piece is a district with two receivers. With fewer it can turn, and opens nothing."""
    piece = pieces(len(has_gps), links)
    return ((np.bincount(piece) >= DISTRICT_STAKES) & (np.bincount(piece, has_gps) >= 2))[piece]


def strengthened(
    places: np.ndarray, has_gps: np.ndarray, range_m: float, ice: shapely.Geometry, rng: np.random.Generator
) -> np.ndarray:
    """Moves the furthest stake of each weak part to its joint, until no part is weak. Places have x, y and z."""
    places = places.copy()
    for _ in range(_MOST_PASSES):
        if not (parts := weak_parts(links_of(places, range_m), has_gps)):
            break
        tree = cKDTree(places.copy())
        for rows, joint in parts:
            ends = tree.data[joint[rng.integers(len(joint), size=_TRIED_PLACES)]]
            tried = ends[:, 0] + rng.random((_TRIED_PLACES, 1)) * (ends[:, 1] - ends[:, 0])
            tried[:, :2] += rng.normal(0, range_m / 8, (_TRIED_PLACES, 2))
            tried = tried[shapely.contains_xy(ice, *tried[:, :2].T)].round(3)
            inside = [np.isin(near, rows[1:]) for near in tree.query_ball_point(tried, range_m)]
            gained = [min(each.sum(), (~each).sum()) for each in inside] + tree.query(tried)[0] / range_m * 4
            if len(tried):
                places[rows[0]] = tried[gained.argmax()]
    return places
