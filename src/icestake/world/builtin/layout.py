"""Fresh stake layouts of any size, from a seed."""

from bisect import bisect_left
from dataclasses import dataclass, replace

import numpy as np
import shapely

from icestake.world.builtin import ridges, sites
from icestake.world.builtin.valley import Valley
from icestake.world.crevasses import wall_share
from icestake.world.tables import Stakes

CRS = "EPSG:32606"  # UTM zone 6N; the glacier is invented, and set down in Alaska
CENTRE_M = (497_000.0, 6_795_000.0)
RADIO_RANGE_M = 90.0
STAKES_PER_GPS = 20_000 / 60
STAKES_ACROSS_TRAVERSE = 3.2


@dataclass(frozen=True)
class Layout:
    """The recipe for a layout. `stakes` and `gps` are totals: clusters, ridge and spur come out of them."""

    stakes: int = 400
    gps: int | None = None  # default: 60 in 20,000, and at least 5
    seed: int = 1
    gps_pattern: sites.GpsPattern = "spread"
    spacing_m: float = 45.0
    neighbours: float | None = None  # mean number in radio range; replaces spacing_m
    speed_m_per_day: float = 1.0  # of the fastest stake
    traverses: bool = False  # a narrow zigzag across the glacier, not full cover
    planting_s: float = 0.0  # the body is planted over this long, from the top down
    clusters: tuple[int, ...] = ()  # sizes; each lies as far from GPS as it can
    cluster_neighbours: int = 110  # the most that any stake has
    ridge: int = 0  # stakes in a mirror-ambiguous strip, two of them with GPS
    spur: int = 0  # stakes in a mirror-ambiguous spur
    late_gps_s: float | None = None  # when a GPS stake is planted off the axis of the ridge, and of the spur
    storm: int = 0  # this many stakes on the fastest ice form the group "storm"
    crevasse_m_per_day: float = 0.0  # opening rate at the middle of a crevasse across the flow
    sinks: bool = False  # stakes follow the surface down, and do not keep their altitudes


@dataclass
class _Part:
    groups: tuple[str, ...]
    points: np.ndarray
    gps: np.ndarray | tuple[int, ...] = ()
    planted_s: np.ndarray | float = 0.0
    rides_at: np.ndarray | None = None  # moves as one piece, with the ice at this place


def lay(layout: Layout) -> Stakes:
    """The stakes of a layout, in the groups body, cluster, ridge, spur, neck, late_gps, storm and crevasse."""
    rng = np.random.default_rng(layout.seed % 2**64)
    late = (layout.late_gps_s is not None) * (bool(layout.ridge) + bool(layout.spur))
    link = bool(layout.spur) * (len(ridges.NECK_OUT_M) + len(ridges.ABUTMENT))
    count = layout.stakes - sum(layout.clusters) - layout.ridge - layout.spur - link - late
    total_gps = max(5, round(layout.stakes / STAKES_PER_GPS)) if layout.gps is None else layout.gps
    body_gps = total_gps - 2 * bool(layout.ridge) - late
    if count < 3 or not 0 <= body_gps <= count:
        raise ValueError(f"this layout leaves {count} stakes and {body_gps} GPS stakes for the glacier's body")

    valley, width_m, body = _body(layout, count, rng)
    body.gps = sites.place_gps(body.points, body_gps, layout.gps_pattern, rng)
    parts = [body, *_clusters(layout, valley, width_m, body, rng)]
    parts += _ambiguous_parts(layout, np.vstack([part.points for part in parts]), rng)

    points = np.vstack([part.points for part in parts])
    carried_at = np.vstack([np.broadcast_to(_carried_at(part), part.points.shape) for part in parts])
    velocity = layout.speed_m_per_day * valley.flow(carried_at, width_m)
    groups = [part.groups for part in parts for _ in part.points]
    flanks = np.zeros(len(points), bool)
    if layout.crevasse_m_per_day:
        opening, flanks = _crevasse(points, valley.point(valley.icefall, 0) * width_m, width_m)
        velocity[:, 0] += layout.crevasse_m_per_day * opening
    groups, surface_m = _joined(groups, "crevasse", flanks), valley.surface_m(points, width_m)

    angle = rng.uniform(0, 2 * np.pi)
    turn = np.array([[np.cos(angle), np.sin(angle)], [-np.sin(angle), np.cos(angle)]])
    x, y = ((points - body.points.mean(axis=0)) @ turn + CENTRE_M).round(3).T
    vx, vy = (np.trunc(velocity @ turn * 1e6) / 1e6).T  # towards zero, so that no stake passes the top speed
    stakes = Stakes(
        ids=numbered_ids(len(points)),
        x=x,
        y=y,
        z=surface_m.round(2),
        gps=np.concatenate([np.isin(np.arange(len(part.points)), part.gps) for part in parts]),
        vx_m_per_day=vx,
        vy_m_per_day=vy,
        planted_s=np.concatenate([np.broadcast_to(part.planted_s, len(part.points)) for part in parts]).round(),
        groups=groups,
        vz_m_per_day=(valley.surface_m(points + velocity, width_m) - surface_m).round(6) if layout.sinks else None,
    )
    return with_group(stakes, "storm", fastest(stakes, layout.storm))


def numbered_ids(count: int) -> list[str]:
    return [f"S{number:0{len(str(count))}}" for number in range(1, count + 1)]


def fastest(stakes: Stakes, count: int, among: np.ndarray | bool = True) -> np.ndarray:
    """A mask of the `count` fastest stakes."""
    speed = np.where(among, np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day), -1)
    return np.isin(np.arange(len(stakes)), np.argsort(-speed, kind="stable")[:count])


def with_group(stakes: Stakes, name: str, members: np.ndarray) -> Stakes:
    """The same stakes, with those in the mask `members` also in the group `name`."""
    return replace(stakes, groups=_joined(stakes.groups, name, members))


def _joined(groups: list[tuple[str, ...]], name: str, members: np.ndarray) -> list[tuple[str, ...]]:
    return [(*names, name) if member else names for names, member in zip(groups, members, strict=True)]


def _carried_at(part: _Part) -> np.ndarray:
    return part.points if part.rides_at is None else part.rides_at


def _body(layout: Layout, count: int, rng: np.random.Generator) -> tuple[Valley, float, _Part]:
    valley = Valley.draw(max(1.8, 6.5 * (count / 18_000) ** 0.4), rng)
    ground = valley.outline()
    if layout.traverses:
        corners = max(4, round(2.5 * valley.length))
        path = shapely.LineString(valley.point(np.linspace(0, valley.length, corners), (-1.0) ** np.arange(corners)))
        ground = path.buffer(path.length * STAKES_ACROSS_TRAVERSE**2 / count / 2)
    points = sites.fill(ground, count, rng, jitter=0.35)
    if layout.neighbours is None:
        width_m = layout.spacing_m * np.sqrt(count / ground.area)
    else:
        width_m = RADIO_RANGE_M / sites.range_for_neighbours(points, layout.neighbours)
    walked = shapely.line_locate_point(path, shapely.points(points)) if layout.traverses else points[:, 0]
    planted_s = layout.planting_s * (walked - walked.min()) / np.ptp(walked)
    return valley, width_m, _Part(("body",), points * width_m, planted_s=planted_s)


def _clusters(layout: Layout, valley: Valley, width_m: float, body: _Part, rng: np.random.Generator) -> list[_Part]:
    if not layout.clusters:
        return []
    ice = shapely.transform(valley.outline(), lambda points: points * width_m)
    shapely.prepare(ice)
    depth_m = shapely.distance(ice.boundary, shapely.points(body.points))
    inland = body.points[depth_m >= min(250, 0.6 * depth_m.max())]
    centres = inland[sites.farthest(inland, len(layout.clusters), body.points[np.asarray(body.gps)])]
    parts: list[_Part] = []
    for number, (centre, size) in enumerate(zip(centres, layout.clusters, strict=True), start=1):
        others = np.vstack([body.points, *(part.points for part in parts)])
        points = _tightest_cluster(centre, size, layout.cluster_neighbours, others, ice, rng)
        parts.append(_Part(("cluster", f"cluster{number}"), points))
    return parts


def _tightest_cluster(
    centre: np.ndarray, size: int, neighbours: int, others: np.ndarray, ice: shapely.Geometry, rng: np.random.Generator
) -> np.ndarray:
    """A Gaussian blob on the ice, as tight as it can be without any stake in it having more than `neighbours`."""
    offsets = rng.standard_normal((8 * size, 2))
    near = others[np.hypot(*(others - centre).T) < 1000]

    def blob(sigma_m: float) -> np.ndarray:
        points = centre + sigma_m * offsets
        return points[shapely.contains_xy(ice, *points.T)][:size]

    def fits(sigma_m: float) -> bool:
        everyone = np.vstack([near, blob(sigma_m)])
        return sites.neighbour_counts(everyone, everyone, RADIO_RANGE_M)[len(near) :].max() <= neighbours

    sigmas_m = range(30, 300)
    found = bisect_left(sigmas_m, True, key=fits)
    if found == len(sigmas_m) or len(blob(sigmas_m[found])) < size:
        raise ValueError(f"a cluster of {size} stakes with at most {neighbours} neighbours each does not fit")
    return blob(sigmas_m[found])


def _ambiguous_parts(layout: Layout, glacier: np.ndarray, rng: np.random.Generator) -> list[_Part]:
    parts, off_axis = [], []
    if layout.ridge:
        strip = ridges.strip(glacier, layout.ridge, rng)
        head = glacier[glacier[:, 0].argmin()]  # where the ice is slow
        parts.append(_Part(("ridge",), strip.points, gps=(0, layout.ridge - 1), rides_at=head))
        off_axis.append((strip.off_axis, head))
    if layout.spur:
        spur = ridges.spur(glacier, layout.spur, rng)
        root = spur.abutment[1]
        pieces = {"body": spur.abutment, "neck": spur.neck, "spur": spur.points}
        parts += [_Part((name,), points, rides_at=root) for name, points in pieces.items()]
        off_axis.append((spur.off_axis, root))
    if layout.late_gps_s is not None:
        parts += [_Part(("late_gps",), point[None], (0,), layout.late_gps_s, ice) for point, ice in off_axis]
    return parts


def _crevasse(points: np.ndarray, middle: np.ndarray, width_m: float) -> tuple[np.ndarray, np.ndarray]:
    """Speed along the valley that opens a crack at unit rate, and a mask of the stakes beside it."""
    half_length_m = min(300.0, 0.35 * width_m)
    along_m, across_m = (points - middle).T
    beside = (np.abs(across_m) < half_length_m) & (np.abs(along_m) < RADIO_RANGE_M)
    return wall_share(across_m, along_m, half_length_m), beside
