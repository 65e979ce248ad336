"""The ground that stakes vouch for: what lies between usable neighbours, less wherever another may stand."""

from typing import NamedTuple

import numpy as np
import shapely
from scipy.spatial import Delaunay, cKDTree

from icestake.field.links.histories import Histories
from icestake.field.places import doubtful_places
from icestake.field.shapes import polygons_of
from icestake.record.estimates import Estimates
from icestake.stake.ports import DataSheet

APRON_M = 6.0  # a usable stake, or a link between two, vouches for this much ground beside it
SILENT_ROUNDS = 10
ROW_ROUNDS = 30  # a field log's row vouches for so long: as long as stakes that range may take to show a gap
_DIAGONAL = 1.15  # in radio ranges: a triangle's longest side may be just out of earshot
_GAP_SHARE = 0.08  # of the ground, given up at most for a few stakes that may be anywhere
_STRAY_GAPS = 0.02  # share of the ground that looks like a missing stake's gap in any uneven layout
_SCATTER_COST = 10.0  # ground given up for each further share


class Zones(NamedTuple):
    clear: shapely.MultiPolygon
    unplaced: int  # planted stakes with neither a useful region nor a range to one that has


def is_silent(stakes: Estimates, round_s: float) -> np.ndarray:
    return stakes.unheard_s > SILENT_ROUNDS * round_s


def is_unlogged(stakes: Estimates, links: Histories, t_s: float, round_s: float) -> np.ndarray:
    """Whether a field log has no recent row for any link of each stake."""
    is_fresh = links.newest_s(t_s) >= t_s - ROW_ROUNDS * round_s
    return ~np.isin(stakes.stake, np.append(links.a[is_fresh], links.b[is_fresh]))


def find_zones(
    stakes: Estimates,
    links: Histories,
    t_s: float,
    round_s: float,
    sheet: DataSheet,
    unpublished: int = 0,
    vanished: np.ndarray | np.bool_ = np.False_,
    barred: np.ndarray | np.bool_ = np.False_,
) -> Zones:
    """`stakes` are carried forward to `t_s`. `unpublished` more are planted but have no estimate.

    The ground of the `barred` stakes is left to the caller.
    """
    vouching = stakes.usable & ~vanished
    if not vouching.any():
        return Zones(shapely.MultiPolygon(), 0)
    places = doubtful_places(stakes, is_silent(stakes, round_s), links, t_s, sheet, barred)
    unplaced = places.unplaced + unpublished
    xy = np.unique(np.column_stack([stakes.x, stakes.y])[vouching], axis=0)
    ground = _vouched(xy, sheet.link_range_m * sheet.terrain.map_scale, unplaced)
    shapely.prepare(ground)
    holes = places.polygons[shapely.intersects(ground, places.polygons)]
    clear = ground.difference(shapely.disjoint_subset_union_all(holes)) if len(holes) else ground
    return Zones(shapely.MultiPolygon(polygons_of(clear).tolist()), unplaced)


def ground_between(xy: np.ndarray, sheet: DataSheet) -> shapely.Geometry:
    """What usable stakes at these places would vouch for."""
    return _vouched(np.unique(xy, axis=0), sheet.link_range_m * sheet.terrain.map_scale, 0)


def neighbours_among(xy: np.ndarray, range_m: float) -> np.ndarray:
    """The pairs of rows within range that are sides of the triangles between these places. A row may be NaN."""
    if len(rows := np.flatnonzero(np.isfinite(xy[:, 0]))) < 2:
        return np.empty((0, 2), int)
    corners = _triangulate(xy[rows]).simplices
    sides = np.unique(np.sort(np.stack([corners, np.roll(corners, 1, axis=1)], axis=-1).reshape(-1, 2)), axis=0)
    pairs = rows[sides[sides[:, 1] < len(rows)]]
    return pairs[np.hypot(*(xy[pairs[:, 0]] - xy[pairs[:, 1]]).T) <= range_m]


def _vouched(xy: np.ndarray, range_m: float, unplaced: int) -> shapely.Geometry:
    """Triangles of neighbours, then links and stakes that are in none, each with its apron."""
    mesh = _triangulate(xy)
    triangles = mesh.simplices
    sides_m, area_m2, radius_m = _measure(mesh)
    real = (triangles < len(xy)).all(axis=1)
    _, middle_m, longest_m = np.sort(sides_m, axis=1).T
    kept = real & (middle_m <= range_m) & (longest_m <= _DIAGONAL * range_m)
    link_m = range_m
    if kept.any():
        # Radios that carry far beyond the spacing do not vouch for the empty ground that they span.
        usual_m = _quantile(longest_m[kept], 0.5, area_m2[kept])
        kept &= longest_m <= 2 * usual_m
        link_m = min(link_m, 2 * usual_m)
    if unplaced and kept.any():
        gap_m = _suspect_radius(xy, triangles, np.where(real, radius_m, np.inf), area_m2 * real, kept, unplaced)
        kept &= radius_m < gap_m
        link_m = min(link_m, gap_m)

    # Side k of a triangle lies opposite its corner k, as does its neighbour k.
    ends = np.stack([np.roll(triangles, 1, axis=1), np.roll(triangles, 2, axis=1)], axis=-1)
    loose = ~kept[:, None] & ~kept[mesh.neighbors] & (ends[..., 0] < ends[..., 1]) & (ends[..., 1] < len(xy))
    links = ends[loose & (sides_m <= link_m)]
    alone = np.setdiff1d(np.arange(len(xy)), np.concatenate([triangles[kept].ravel(), links.ravel()]))
    parts = [*shapely.linestrings(xy[links]), *shapely.points(xy[alone]), *_merge(xy, triangles, kept, mesh.neighbors)]
    return shapely.union_all(shapely.buffer(parts, APRON_M, quad_segs=2))


def _triangulate(xy: np.ndarray) -> Delaunay:
    """Four far corners come last, so that one stake or a straight row can be triangulated too."""
    local = xy - xy[0]
    far_m = 3 * np.abs(local).max() + 10_000
    return Delaunay(np.vstack([local, far_m * np.array([[-1, -1], [1, -1], [1, 1], [-1, 1]])]))


def _measure(mesh: Delaunay) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Each triangle's sides, its area, and the radius of the empty circle through its corners."""
    corners = mesh.points[mesh.simplices]
    sides = np.roll(corners, 1, axis=1) - np.roll(corners, 2, axis=1)
    sides_m = np.hypot(sides[..., 0], sides[..., 1])
    area_m2 = np.abs(sides[:, 0, 0] * sides[:, 1, 1] - sides[:, 0, 1] * sides[:, 1, 0]) / 2 + 1e-12
    return sides_m, area_m2, sides_m.prod(axis=1) / (4 * area_m2)


def _merge(xy: np.ndarray, triangles: np.ndarray, kept: np.ndarray, neighbours: np.ndarray) -> np.ndarray:
    """The kept triangles as polygons, built from their outer sides alone."""
    triangle, corner = np.nonzero(kept[:, None] & ~kept[neighbours])
    if not len(triangle):
        return np.empty(0, object)
    # SciPy's corners run anticlockwise, so kept ground lies to the left of these sides.
    sides = xy[np.column_stack([triangles[triangle, (corner + 1) % 3], triangles[triangle, (corner + 2) % 3]])]
    faces = shapely.orient_polygons(shapely.get_parts(shapely.polygonize(shapely.linestrings(sides))))
    rims = shapely.get_exterior_ring(faces)
    first_sides = np.hstack([shapely.get_coordinates(shapely.get_point(rims, at)) for at in (0, 1)])
    return faces[cKDTree(sides.reshape(-1, 4)).query(first_sides)[0] == 0]


def _suspect_radius(
    xy: np.ndarray, triangles: np.ndarray, radius_m: np.ndarray, area_m2: np.ndarray, kept: np.ndarray, unplaced: int
) -> float:
    """The size from which the empty circle of one of these triangles may hide a stake that was never heard.

    Leaving usable stakes out shows what gap a missing one makes. Where ordinary gaps are as wide, only the widest are
    given up: a fixed share of the ground, and more if the missing stakes seem to be scattered over it.
    """
    rank = np.random.default_rng(0).permutation(len(xy))
    left_out = rank == rank[cKDTree(xy).query(xy, min(9, len(xy)))[1]].min(axis=1)
    mesh = _triangulate(xy[~left_out])
    gaps_m = _measure(mesh)[2][mesh.find_simplex(xy[left_out] - xy[~left_out][0])]
    ground_m = _quantile(radius_m[kept], 0.5, area_m2[kept])
    weights = np.minimum(gaps_m, ground_m) ** 2  # a dense cluster counts for the ground that it covers
    smallest_m, small_m, usual_m = (_quantile(gaps_m, share, weights) for share in (0.005, 0.05, 0.5))
    if small_m > 0.8 * ground_m:  # evenly spaced, so the gaps of single stakes can be counted
        inland = ~np.isin(triangles, triangles[radius_m > 1.5 * usual_m]).any(axis=1)
        scattered = unplaced / len(xy)
        if area_m2[inland].sum() > area_m2[kept].sum() / 2:  # along an edge, every bay looks like a gap
            scattered = min(scattered, float(np.average(radius_m[inland] >= usual_m, weights=area_m2[inland])))
    else:  # those that the voids have no room for
        scattered = unplaced / len(xy) - area_m2[radius_m > 2 * usual_m].sum() / area_m2[kept].sum()
    kept_share = max(1 - _GAP_SHARE - _SCATTER_COST * max(scattered - _STRAY_GAPS, 0), 0)
    return max(_quantile(radius_m[kept], kept_share, area_m2[kept]), 0.95 * smallest_m, 0.85 * small_m)


def _quantile(values: np.ndarray, share: float, weights: np.ndarray) -> float:
    return float(np.quantile(values, share, weights=weights, method="inverted_cdf"))
