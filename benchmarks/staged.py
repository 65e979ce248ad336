"""Estimates and readings staged from a known truth, so that the field tools can be judged apart from the stakes."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import shapely
from scipy.spatial import Delaunay, cKDTree

from icestake.field.crevasses.detect import Sighting, find_crevasses, places_of
from icestake.field.crevasses.inventory import Crevasse, Inventory
from icestake.field.crevasses.searches import Published
from icestake.field.links.histories import Histories, gather
from icestake.field.links.rates import Rates, link_rates, tame
from icestake.record.estimates import Estimates
from icestake.record.tables import ELLIPSE, SCHEMAS, part_path, write_part
from icestake.stake.ports import DAY_S, DataSheet
from icestake.world.builtin import Survey
from icestake.world.run_folder import start_run
from icestake.world.scenario import load_scenario

RANGE_M = 90.0
Track = Callable[[float], np.ndarray]  # true positions at a time


def grid(columns: int, rows: int, rng: np.random.Generator, jitter: float = 0.35, step_m: float = 45.0) -> np.ndarray:
    points = np.mgrid[:columns, :rows].reshape(2, -1).T
    return step_m * (points + rng.uniform(-jitter, jitter, points.shape))


def estimates(
    xy: np.ndarray, rng: np.random.Generator, t_s: float = 0.0, radius_m: float | np.ndarray = 2.0
) -> Estimates:
    """Round regions that hold the truth 95% of the time. From 1 km on, a stake is lost and publishes the centre."""
    count = len(xy)
    radius_m = np.broadcast_to(radius_m, count).astype(float)
    point = xy + rng.normal(size=xy.shape) * radius_m[:, None] / 2.45
    point[radius_m >= 1000] = xy.mean(axis=0)
    zeros = np.zeros(count)
    return Estimates(
        [f"S{row}" for row in range(count)],
        stake=np.arange(count),
        t_s=zeros + t_s,
        epoch=np.zeros(count, np.int64),
        age_s=zeros,
        x=point[:, 0].copy(),
        y=point[:, 1].copy(),
        vx=zeros,
        vy=zeros,
        slack_m=zeros,
        growth_m_per_s=zeros + 3 / DAY_S,
        lobes=np.ones(count, np.int64),
        ellipses=np.column_stack([point, radius_m, radius_m, zeros]),
    )


def mirrored(stakes: Estimates, rows: np.ndarray, images: np.ndarray) -> Estimates:
    """Gives these rows a second lobe."""
    second = np.column_stack([images, stakes.ellipses[rows, 2:]])
    order = np.argsort(np.concatenate([stakes.owner, rows]), kind="stable")
    lobes = stakes.lobes + np.isin(np.arange(len(stakes)), rows)
    return replace(stakes, lobes=lobes, ellipses=np.vstack([stakes.ellipses, second])[order])


def pairs_of(xy: np.ndarray) -> np.ndarray:
    """A stake ranges its 16 nearest."""
    gap_m, near = cKDTree(xy).query(xy, 17, distance_upper_bound=RANGE_M)
    own, rank = np.nonzero(np.isfinite(gap_m[:, 1:]))
    return np.unique(np.sort(np.column_stack([own, near[own, rank + 1]]), axis=1), axis=0)


def readings(
    track: Track,
    times_s: np.ndarray,
    rng: np.random.Generator,
    heard: float = 0.8,
    sigma_m: float = 0.2,
    wild: float = 0.001,
    mute: np.ndarray | None = None,
) -> Histories:
    """Each link has its own bias, and 5% are blocked. `mute` stakes have none."""
    pairs = pairs_of(track(0.0))
    if mute is not None:
        pairs = pairs[~mute[pairs].any(axis=1)]
    bias_m = rng.normal(0, 0.4, len(pairs)) + (rng.random(len(pairs)) < 0.05) * rng.exponential(3, len(pairs))
    parts = []
    for t_s in times_s:
        true_m = lengths(track(t_s), *pairs.T)
        range_m = true_m + bias_m + rng.normal(0, sigma_m, len(pairs))
        range_m = np.where(rng.random(len(pairs)) < wild, rng.uniform(-10, 10, len(pairs)) * RANGE_M, range_m)
        taken = (rng.random(len(pairs)) < heard) & (true_m <= RANGE_M)
        parts.append((*pairs[taken].T, np.full(taken.sum(), float(t_s)), range_m[taken], np.ones(taken.sum(), bool)))
    return gather(*map(np.concatenate, zip(*parts, strict=True)))


def daily_means(links: Histories) -> Histories:
    """As normal points: a reading for each link and day, at the mean time of its results, known at the day's end."""
    link, day = links.link_of(np.arange(len(links.t_s))), np.ceil(links.t_s / DAY_S)
    _, first, group, count = np.unique(link * 100_000 + day, return_index=True, return_inverse=True, return_counts=True)
    t_s, range_m = (np.bincount(group, column) / count for column in (links.t_s, links.range_m))
    ends = links.a[link[first]], links.b[link[first]]
    return gather(*ends, t_s, range_m, np.ones(len(t_s), bool), count, day[first] * DAY_S)


def places(track: Track, t_s: float, rng: np.random.Generator) -> np.ndarray:
    return places_of(estimates(track(t_s), rng), RANGE_M)


def search(track: Track, links: Histories, t_s: float, rng: np.random.Generator) -> list[Sighting]:
    return find_crevasses(link_rates(tame(links, DataSheet()), t_s), places(track, t_s, rng), RANGE_M)


def inventory(
    links: Histories,
    places_at: Track,
    ages_at: Callable[[float], float] = lambda _: 0.0,
    sheet: DataSheet | None = None,
) -> Inventory:
    """`places_at` gives what the stakes publish at a time, and `ages_at` the age of their evidence."""

    def published(t_s: float) -> Published:
        xy = places_at(t_s)
        return Published(xy, xy, np.full(len(xy), ages_at(t_s)))

    return Inventory(links, sheet or DataSheet(), RANGE_M, published)


def season(track: Track, days: int, rng: np.random.Generator) -> Callable[[float], list[Crevasse]]:
    """Four results a day on each link. Returns the inventory on any day."""
    links = readings(track, np.arange(1, 4 * days + 1) * DAY_S / 4, rng)
    listed = inventory(links, lambda t_s: places(track, t_s, rng))
    return lambda day: listed.at(day * DAY_S)


def lengths(xy: np.ndarray, a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return np.hypot(*(xy[a] - xy[b]).T)


@dataclass(frozen=True)
class Flow:
    """Ice that flows along x, fastest in the middle, with a crevasse that fades towards its tips."""

    xy: np.ndarray
    speed_m_per_day: float = 0.5
    opening_m_per_day: float = 0.0
    onset_day: float = 0.0
    length_m: float = 600.0
    angle: float = 0.0  # of its normal
    stop_day: float = np.inf
    closing_day: float = np.inf  # from then it shuts as fast as it opened
    velocity: np.ndarray | None = None  # of each stake in m/day, in place of the valley's flow

    @property
    def crevasse(self) -> shapely.LineString:
        along = np.array([-np.sin(self.angle), np.cos(self.angle)]) * self.length_m / 2
        return shapely.LineString([self.xy.mean(axis=0) - along, self.xy.mean(axis=0) + along])

    def line_at(self, t_s: float) -> shapely.LineString:
        points = shapely.get_coordinates(self.crevasse.segmentize(20))
        return shapely.LineString(points + self._flow(points) * t_s / DAY_S)

    def __call__(self, t_s: float | np.ndarray, rows: np.ndarray | slice = slice(None)) -> np.ndarray:
        normal = np.array([np.cos(self.angle), np.sin(self.angle)])
        local = self.xy - self.xy.mean(axis=0)
        out_m, along_m = local @ normal, local @ (-normal[1], normal[0])
        gape = np.maximum(1 - (2 * along_m / self.length_m) ** 4, 0) * np.exp(-((out_m / self.length_m) ** 2))
        days = np.reshape(t_s, (-1, 1)) / DAY_S
        opened_m = self.opened_m(days)
        velocity = self._flow(self.xy) if self.velocity is None else self.velocity
        return self.xy[rows] + velocity[rows] * days + np.outer(np.sign(out_m) * gape / 2, normal)[rows] * opened_m

    def opened_m(self, days: float | np.ndarray) -> np.ndarray:
        """At its widest."""
        opening_days = np.minimum(days, self.stop_day) - self.onset_day - np.maximum(days - self.closing_day, 0)
        return self.opening_m_per_day * np.maximum(opening_days, 0)

    def _flow(self, points: np.ndarray) -> np.ndarray:
        if self.velocity is not None:
            return self.velocity[cKDTree(self.xy).query(points)[1]]
        x, y = ((points - self.xy.mean(axis=0)) / (np.ptp(self.xy, axis=0) / 2)).T
        return self.speed_m_per_day * np.column_stack([(1 - 0.8 * y**4) * (0.85 + 0.15 * np.sin(2 * x)), 0 * x])


def zone_scores(clear: shapely.Geometry, xy: np.ndarray, usable: np.ndarray) -> tuple[int, int, float]:
    """Unusable stakes outside clear ground, all unusable stakes, and the clear share of the ground between neighbours.

    That ground is the Delaunay triangles of all true positions with three usable corners in range of each other.
    """
    shapely.prepare(clear)
    outside = ~shapely.intersects_xy(clear, *xy[~usable].T)
    triangles = Delaunay(xy - xy[0]).simplices
    corners = xy[triangles]
    sides_m = np.linalg.norm(corners - np.roll(corners, 1, axis=1), axis=2)
    corners = corners[usable[triangles].all(axis=1) & (sides_m.max(axis=1) <= RANGE_M)]
    if not len(corners):
        return int(outside.sum()), len(outside), 1.0
    mix = np.random.default_rng(0).dirichlet([1, 1, 1], (len(corners), 8))
    covered = shapely.intersects_xy(clear, *np.moveaxis(mix @ corners, -1, 0)).mean(axis=1)
    return int(outside.sum()), len(outside), float(np.average(covered, weights=shapely.area(shapely.polygons(corners))))


def interval_coverage(rates: Rates, positions: Callable[[np.ndarray, np.ndarray], np.ndarray]) -> np.ndarray:
    """Whether each interval holds its link's true mean rate. `positions` takes a time and a row for each point."""
    rated = np.isfinite(rates.m_per_day)
    first_m, last_m = (
        np.linalg.norm(positions(t_s[rated], rates.a[rated]) - positions(t_s[rated], rates.b[rated]), axis=1)
        for t_s in (rates.from_s, rates.to_s)
    )
    true = (last_m - first_m) / (rates.to_s - rates.from_s)[rated] * DAY_S
    return (rates.low[rated] <= true) & (true <= rates.high[rated])


def on_line(crevasses: Sequence[Sighting | Crevasse], true_line: shapely.Geometry) -> np.ndarray:
    """Which of the lines lie mostly within 60 m of the true one. The others are false alarms."""
    lines = np.array([crevasse.line for crevasse in crevasses], object)
    return shapely.length(shapely.intersection(lines, true_line.buffer(60))) > shapely.length(lines) / 2


def write_estimates(run: Path, part: str, stakes: Estimates) -> None:
    lobes = pa.StructArray.from_arrays(list(stakes.ellipses.T), fields=list(ELLIPSE))
    columns = {"stake": pa.array(stakes.ids, pa.string()), "region": pa.ListArray.from_arrays(stakes.offsets, lobes)}
    columns["cause"] = [""] * len(stakes)
    columns |= {name: getattr(stakes, name) for name in SCHEMAS["estimates"].names if name not in columns}
    write_part(part_path(run, "estimates", part), pa.table(columns, SCHEMAS["estimates"]))


def write_run(folder: Path, survey: Survey, published: list[Estimates], links: Histories) -> Path:
    """A run folder whose record holds these estimates and readings. Their rows are those of the survey's stakes."""
    scenario = load_scenario(survey.write(folder / "plan"))
    run = folder / "run"
    start_run(scenario, run, {"engine": "sim"})
    ids = pa.array(scenario.stakes.ids)
    for table in SCHEMAS:
        (run / table).mkdir(exist_ok=True)
    for number, stakes in enumerate(published):
        write_estimates(run, f"staged-{number}", replace(stakes, names=scenario.stakes.ids))
    a, b = (np.repeat(end, np.diff(links.offsets)) for end in (links.a, links.b))
    ends = zip(scenario.addresses[a].tolist(), scenario.addresses[b].tolist(), links.t_s.tolist(), strict=True)
    acks = {"t_s": links.known_s + scenario.round_s, "stake": ids.take(b), "a": ids.take(a), "b": ids.take(b)}
    acks |= {"reading": [f"r-{a:012x}-{b:012x}-{int(t_s)}" for a, b, t_s in ends], "range_m": links.range_m}
    acks |= {"count": links.results.astype(np.int64), "first_s": links.t_s, "last_s": links.t_s}
    write_part(part_path(run, "acks", "staged"), pa.table(acks, SCHEMAS["acks"]))
    return run
