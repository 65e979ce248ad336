"""The grounds. Each is a function from a seed, the size of the large ones and the folder of real data to a survey."""

from collections.abc import Callable
from dataclasses import fields, replace
from functools import partial
from pathlib import Path

import numpy as np
import shapely

from benchmarks.realworld import worse_hardware
from icestake.field.plan import read_outline
from icestake.field.plan.planner import JITTER
from icestake.world.builtin import Layout, Survey, sites, survey
from icestake.world.builtin.layout import CENTRE_M, CRS, STAKES_PER_GPS, numbered_ids, with_group
from icestake.world.builtin.scenarios import (
    BUILT_IN,
    FAST_BOUND,
    FAST_ICE_M_PER_DAY,
    FROSTMARK,
    ROUND_S,
    demo,
    frostmark,
    frostmark_field,
    storm,
    storm_fault,
)
from icestake.world.tables import Stakes

SPACING_M = 45.0
STRIP_PLANTED_ROUND = 60
DISTRICT_RECEIVERS = 8  # the six that a strain net keeps, and two more for the stakes round it
Ground = Callable[[int, int, Path], Survey]


def _survey(xy: np.ndarray, gps: np.ndarray, flow: np.ndarray, seed: int, rounds: int) -> Survey:
    count = len(xy)
    x, y = (xy - xy.mean(axis=0) + CENTRE_M).round(3).T
    has_gps, zero = np.isin(np.arange(count), gps), np.zeros(count)
    stakes = Stakes(numbered_ids(count), x, y, zero, has_gps, *flow.round(6).T, zero, [()] * count)
    return Survey(stakes, {"seed": seed, "duration_s": rounds * ROUND_S, "crs": CRS})


def _receivers(stakes: int) -> int:
    return max(6, round(stakes / STAKES_PER_GPS))


def _smooth_flow(xy: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """About a metre a day, changing in speed and heading over a few kilometres."""
    phases = (xy - xy.mean(axis=0)) @ rng.normal(0, 1 / 1500, (2, 2)) + rng.uniform(0, 2 * np.pi, 2)
    speed, heading = 0.8 + 0.5 * np.sin(phases[:, 0]), rng.uniform(0, 2 * np.pi) + 0.5 * np.sin(phases[:, 1])
    return speed[:, None] * np.column_stack([np.cos(heading), np.sin(heading)])


def built_in(seed: int, stakes: int, _: Path) -> Survey:
    """`frostmark`, or at another size a calm survey in its proportions."""
    if stakes == 20_000:
        return frostmark(seed)
    return survey(Layout(stakes, _receivers(stakes), seed, speed_m_per_day=FAST_ICE_M_PER_DAY), 120, terrain=FAST_BOUND)


def branching(seed: int, stakes: int, data: Path) -> Survey:
    """The Gorner Glacier's outline, scaled to the stakes, with a tenth of them in dense nets far from GPS."""
    rng, nets = np.random.default_rng(seed), max(1, stakes // 4000)
    each = stakes // 10 // nets
    ice = read_outline(data / "glacier-gorner" / "outline.geojson").ice
    scale = SPACING_M * np.sqrt((stakes - nets * each) / ice.area)
    ice = shapely.transform(ice, lambda points: points * scale)
    body = sites.fill(ice, stakes - nets * each, rng, jitter=0.35)
    gps = sites.spread(body, _receivers(stakes), rng)
    centres = body[sites.farthest(body, nets, body[gps])]
    discs = shapely.intersection(shapely.buffer(shapely.points(centres), 13 * np.sqrt(each)), ice)
    xy = np.vstack([body, *(sites.fill(disc, each, rng, jitter=0.5) for disc in discs)])
    return _survey(xy, gps, _smooth_flow(xy, rng), seed, 90)


def ice_cap(seed: int, stakes: int, _: Path) -> Survey:
    """A round cap that spreads from its summit. Its receivers stand along a few straight tracks."""
    rng, radius_m = np.random.default_rng(seed), SPACING_M * np.sqrt(stakes / np.pi)
    xy = sites.fill(shapely.Point(0, 0).buffer(radius_m), stakes, rng, jitter=0.35)
    tracks = 4 if stakes >= 10_000 else 2
    each, gps = max(8, _receivers(stakes) // tracks), []
    heading = rng.uniform(0, np.pi)
    for across in np.linspace(-1, 1, 2 * tracks + 1)[1::2]:
        along = np.linspace(-0.95, 0.95, each) * np.sqrt(1 - across**2)
        marks = radius_m * (along + 1j * across) * np.exp(1j * (heading + rng.normal(0, 0.1)))
        gps += [np.abs(xy @ (1, 1j) - mark).argmin() for mark in marks]
    return _survey(xy, np.array(gps), 1.5 * xy / radius_m, seed, 90)


def winding_strip(seed: int, *_: object) -> Survey:
    """300 stakes, four abreast, that wind about a line of ten receivers. Later one more is planted off that line."""
    rng, width_m = np.random.default_rng(seed), 4 * SPACING_M
    along = np.linspace(0, 289 * SPACING_M**2 / width_m, 200)
    wave = rng.uniform(0.2, 0.4) * width_m * np.sin(2 * np.pi * along / rng.uniform(700, 1300) + rng.uniform(0, 7))
    strip = sites.fill(shapely.LineString(np.column_stack([along, wave])).buffer(width_m / 2), 289, rng, jitter=0.35)
    axis = np.column_stack([np.linspace(0, along[-1], 10), rng.normal(0, 0.3, 10)])
    middle = strip[np.abs(strip[:, 0] / along[-1] - 0.5) < 0.15]
    late = middle[np.abs(middle[:, 1]).argmax()] * (1, 1.1) + (15, 0)
    xy = (np.vstack([strip, axis, late]) @ (1, 1j) * np.exp(1j * rng.uniform(0, 7)))[:, None].view(float)
    made = _survey(xy, np.arange(289, 300), _smooth_flow(xy, rng), seed, STRIP_PLANTED_ROUND + 90)
    planted_s = (np.arange(300) == 299) * float(STRIP_PLANTED_ROUND * ROUND_S)
    return replace(made, stakes=replace(made.stakes, planted_s=planted_s))


def one_end(seed: int, _: int, data: Path) -> Survey:
    """All six receivers at one end, and hardware 30% worse than its data sheet."""
    made = worse_hardware(Layout(600, 6, seed, gps_pattern="bunched"), data)
    return replace(made, settings=made.settings | {"duration_s": 120 * ROUND_S})


def six_neighbours(seed: int, *_: object) -> Survey:
    return survey(Layout(600, 6, seed, neighbours=6), 120)


def thin_valleys(seed: int, *_: object) -> Survey:
    """Like the Aletsch under 20,000 stakes: three valleys that meet, stakes 64 m apart, and a receiver for 300."""
    rng, count, width_m = np.random.default_rng(seed), 1800, 1200.0
    ends = 1800 * np.exp(2j * np.pi * (np.arange(3) + rng.uniform(-0.2, 0.2, 3)) / 3)
    ice = shapely.MultiLineString([[(0, 0), (end.real, end.imag)] for end in ends]).buffer(width_m / 2)
    scale = 64 * np.sqrt(count / ice.area)
    xy = sites.fill(shapely.transform(ice, lambda points: points * scale), count, rng, JITTER, triangular=True)
    return _survey(xy, sites.spread(xy, 6, rng), _smooth_flow(xy, rng), seed, 120)


def random_receivers(seed: int, *_: object) -> Survey:
    return survey(Layout(2000, 6, seed, gps_pattern="random"), 90)


def restart(seed: int, *_: object, disk: str) -> Survey:
    """One machine's stakes, a compact quarter of the survey, are off for five rounds."""
    crash = {"kind": "crash", "start_s": 60 * ROUND_S, "duration_s": 5 * ROUND_S, "disk": disk}
    made = survey(Layout(1000, 8, seed), 130, fault=[crash | {"select": {"group": "machine"}}])
    apart_m = np.hypot(*(made.stakes.xy - made.stakes.xy[seed % 1000]).T)
    return replace(made, stakes=with_group(made.stakes, "machine", apart_m < np.quantile(apart_m, 0.25)))


def settled(seed: int, *_: object, speed_m_per_day: float) -> Survey:
    """Long enough for the traffic to settle."""
    bound = {"terrain": FAST_BOUND} if speed_m_per_day > 3 else {}
    return survey(Layout(1000, 5, seed, speed_m_per_day=speed_m_per_day), 240, **bound)


def _with_handheld(made: Survey) -> Survey:
    """One is switched on in round 30, beside the stake that is nearest to the middle."""
    xy = made.stakes.xy
    x, y = (xy[np.hypot(*(xy - xy.mean(axis=0)).T).argmin()] + 5).tolist()
    handheld = {"id": "team", "at_s": 30 * ROUND_S, "x": x, "y": y}
    return replace(made, settings=made.settings | {"handheld": [handheld]})


def frostmark_storm(seed: int, *_: object) -> Survey:
    """1,200 stakes with `frostmark`'s ice, times and storm, and one cluster."""
    layout = Layout(1200, 6, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(90,), cluster_neighbours=60, storm=240)
    return _with_handheld(survey(layout, 480, terrain=FAST_BOUND, fault=[storm_fault("silence", 120, 240)]))


def frostmark_district(seed: int, *_: object) -> Survey:
    """An eighth of the full `frostmark`: the ground round the strain net that is most nearly half in the storm.

    The outermost stakes stay in the file and are never planted, so the others are told the whole survey's box.
    """
    whole = frostmark(seed)
    stakes, xy = whole.stakes, whole.stakes.xy
    districts = [_district(stakes, f"cluster{n + 1}") for n in range(len(FROSTMARK.clusters))]
    is_planted = min(districts, key=lambda members: abs(stakes.in_group("storm")[members].mean() - 0.5))
    rows = np.union1d(np.flatnonzero(is_planted), [*xy.argmin(axis=0), *xy.argmax(axis=0)])
    planted_s = np.where(is_planted, 0.0, 2.0 * whole.settings["duration_s"])
    stakes = replace(with_group(stakes, "lone", ~is_planted), planted_s=planted_s)
    return replace(whole, stakes=_subset(stakes, rows))


def _district(stakes: Stakes, group: str) -> np.ndarray:
    """A mask of the stakes among the receivers that are nearest to a group."""
    middle, receivers = stakes.xy[stakes.in_group(group)].mean(axis=0), stakes.xy[stakes.gps & stakes.in_group("body")]
    nearest = receivers[np.argsort(np.hypot(*(receivers - middle).T))[:DISTRICT_RECEIVERS]]
    return shapely.contains_xy(shapely.MultiPoint([middle, *nearest]).convex_hull.buffer(3 * SPACING_M), *stakes.xy.T)


def _subset(stakes: Stakes, rows: np.ndarray) -> Stakes:
    columns = {each.name: getattr(stakes, each.name) for each in fields(stakes)}
    arrays = {name: column[rows] for name, column in columns.items() if isinstance(column, np.ndarray)}
    return replace(stakes, ids=[stakes.ids[row] for row in rows], groups=[stakes.groups[row] for row in rows], **arrays)


def strain_nets(seed: int, *_: object) -> Survey:
    """Two dense nets, far from GPS, in a survey of the usual spacing."""
    return survey(Layout(1100, 6, seed, clusters=(250, 80), cluster_neighbours=200), 90)


def cross_profiles(seed: int, *_: object) -> Survey:
    """Uneven rows across a valley, with four receivers and collisions, for two days of five-minute rounds."""
    rng = np.random.default_rng(seed)
    rows = []
    for along_m in np.cumsum(rng.uniform(50, 77, 9)):
        across_m = np.cumsum(rng.uniform(20, 55, rng.integers(9, 14)))
        rows.append(np.column_stack([rng.normal(along_m, 6, len(across_m)), across_m - across_m.mean()]))
    xy = np.vstack(rows)
    made = _survey(xy, sites.spread(xy, 4, rng), _smooth_flow(xy, rng), seed, 2880)
    return replace(made, settings=made.settings | {"round_s": 300, "radio": {"collisions": True}})


def colliding_crowd(seed: int, *_: object) -> Survey:
    return survey(Layout(400, 6, seed, clusters=(150,)), 120, radio={"collisions": True})


def _on_field_hardware(made: Survey, rounds: int) -> Survey:
    """`frostmark-field`'s radios, receivers and speed bound, with no faults."""
    field = frostmark_field(1, small=True).settings
    hardware = {key: field[key] for key in ("radio", "ranging", "gps", "terrain")}
    calm = {key: value for key, value in made.settings.items() if key != "fault"}
    return replace(made, settings=calm | hardware | {"duration_s": rounds * ROUND_S})


def field_net(seed: int, *_: object) -> Survey:
    """One of `frostmark-field`'s strain nets, across a valley of 500 other stakes."""
    return _on_field_hardware(survey(Layout(800, 6, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(300,)), 60), 60)


def three_receivers(seed: int, *_: object) -> Survey:
    return survey(Layout(300, 3, seed), 120)


def noisy_gps(seed: int, *_: object) -> Survey:
    return survey(Layout(150, 6, seed), 360, gps={"sigma_m": 2.0})


def heavy_loss(seed: int, *_: object) -> Survey:
    return _with_handheld(survey(Layout(200, 6, seed), 180, radio={"loss": 0.5, "edge_loss": 0.7}))


GROUNDS: dict[str, Ground] = {
    "frostmark": built_in,
    "frostmark-storm": frostmark_storm,
    "frostmark-district": frostmark_district,
    "field-district": lambda seed, *_: _on_field_hardware(frostmark_district(seed), 120),
    "field-net": field_net,
    "frostmark-field-small": lambda seed, *_: _with_handheld(BUILT_IN["frostmark-field-small"](seed)),
    "demo": lambda seed, *_: _with_handheld(demo(seed)),
    "storm-and-surge": lambda seed, *_: _with_handheld(storm(seed, small=True)),
    "strain-nets": strain_nets,
    "cross-profiles": cross_profiles,
    "colliding-crowd": colliding_crowd,
    "three-receivers": three_receivers,
    "noisy-gps": noisy_gps,
    "heavy-loss": heavy_loss,
    "branching": branching,
    "ice-cap": ice_cap,
    "strip": winding_strip,
    "one-end": one_end,
    "six-neighbours": six_neighbours,
    "thin-valleys": thin_valleys,
    "random-receivers": random_receivers,
    "restart-kept": partial(restart, disk="keep"),
    "restart-empty": partial(restart, disk="empty"),
    "settled-slow": partial(settled, speed_m_per_day=1.0),
    "settled-fast": partial(settled, speed_m_per_day=FAST_ICE_M_PER_DAY),
}
