"""The built-in scenarios: each is a function from a seed to a survey."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, Literal

import numpy as np
import tomli_w

from icestake.stake.ports import DAY_S
from icestake.world.builtin import sites
from icestake.world.builtin.layout import CRS, Layout, fastest, lay, with_group
from icestake.world.tables import Stakes, write_stakes

ROUND_S = 60
FAST_ICE_M_PER_DAY = 14.0
FAST_BOUND = {"max_speed_m_per_day": 25.0}
SURGE_FACTOR = 1.75  # takes the fastest ice to just under the bound
FROSTMARK = Layout(20_000, 60, speed_m_per_day=FAST_ICE_M_PER_DAY, clusters=(300,) * 5, ridge=300, storm=4000)
STAKES_PER_GATEWAY = 2000
SPEED_UP = 1.4  # takes a season's fastest ice, of 2 m a day, to just under its bound of 3
# A season's: length in m, opening in m a day, and its start and stop as shares of the season.
CREVASSES = (
    (500, 0.1, 0.0, 1.0), (300, 0.05, 0.4, 1.0), (150, 0.02, 0.2, 1.0), (600, 0.1, 0.1, 0.5), (300, 0.02, 0.0, 1.0),
    (150, 0.05, 0.7, 1.0), (400, 0.03, 0.5, 1.0), (200, 0.1, 0.3, 0.8),
)  # fmt: skip


@dataclass(frozen=True)
class Survey:
    """Stakes, and the keys of a scenario file other than `stakes`."""

    stakes: Stakes
    settings: dict[str, Any] = field(default_factory=dict)

    def write(self, folder: Path | str) -> Path:
        """Write scenario.toml and stakes.csv into `folder`, and return the path of the first."""
        path = Path(folder) / "scenario.toml"
        path.parent.mkdir(parents=True, exist_ok=True)
        write_stakes(path.with_name("stakes.csv"), self.stakes)
        path.write_text(tomli_w.dumps({"stakes": "stakes.csv", **self.settings}), encoding="utf-8")
        return path


def survey(layout: Layout, rounds: int, **settings: Any) -> Survey:
    """A fresh layout that runs for `rounds` under its own seed. Keywords are keys of the scenario file."""
    duration_s = rounds * settings.get("round_s", ROUND_S)
    return Survey(lay(layout), {"seed": layout.seed, "duration_s": duration_s, "crs": CRS, **settings})


def storm_fault(kind: str, first_round: int, rounds: int, **keys: Any) -> dict[str, Any]:
    times = {"start_s": first_round * ROUND_S, "duration_s": rounds * ROUND_S}
    return {"kind": kind, **times, **keys, "select": {"group": "storm"}}


def demo(seed: int) -> Survey:
    layout = Layout(400, 6, seed, speed_m_per_day=FAST_ICE_M_PER_DAY, storm=80)
    return survey(layout, 120, terrain=FAST_BOUND, fault=[storm_fault("silence", 45, 15)])


def frostmark(seed: int, small: bool = False) -> Survey:
    layout = replace(FROSTMARK, seed=seed)
    terrain = FAST_BOUND | {"altimeter": "fixed"}
    if small:
        layout = replace(layout, stakes=600, gps=7, clusters=(80,), cluster_neighbours=50, ridge=36, storm=120)
        return survey(layout, 160, terrain=terrain, fault=[storm_fault("silence", 60, 40)])
    return survey(layout, 480, terrain=terrain, fault=[storm_fault("silence", 120, 240)])


def frostmark_field(seed: int, small: bool = False) -> Survey:
    """`frostmark` with radios and receivers as they are sold."""
    plain = frostmark(seed, small)
    radio = {"range_m": 120.0, "max_frame_bytes": 128, "frame_overhead_bytes": 21, "one_way_share": 0.05}
    radio |= {"collisions": True, "clock_drift_ppm": 20.0}
    ranging = {"range_m": 90.0, "answer_bytes": 8}
    gps = {"sigma_m": 0.7, "wander_sigma_m": 0.7, "shared_sigma_m": 0.3}
    hardware = {"radio": radio, "ranging": ranging, "gps": gps}
    return replace(plain, settings=plain.settings | hardware)


def season(seed: int, small: bool = False) -> Survey:
    """`frostmark`'s layout on slow ice, for as long as crevasses take to show."""
    layout, days = replace(FROSTMARK, seed=seed, storm=0, sinks=True), 120
    layout = replace(layout, speed_m_per_day=1.9)
    if small:
        layout = replace(layout, stakes=1000, gps=9, clusters=(80,), cluster_neighbours=50, ridge=36)
        days = 30
    calm = survey(layout, days * int(DAY_S) // ROUND_S, terrain={"max_speed_m_per_day": 3.0, "altimeter": "live"})
    return weathered(calm, days, CREVASSES[: 3 if small else None])


def weathered(calm: Survey, days: int, kinds: Sequence[tuple[float, float, float, float]]) -> Survey:
    """With a season's gateways, deaths, storms, speed-ups and visits, and crevasses like those of `CREVASSES`."""
    stakes, rng = calm.stakes, np.random.default_rng([calm.settings["seed"] % 2**64, days])
    rows, body = np.arange(len(stakes)), np.flatnonzero(stakes.in_group("body"))
    gateways = body[sites.central(stakes.xy[body], max(len(stakes) // STAKES_PER_GATEWAY, 2))]
    stakes = replace(stakes, gateway=np.isin(rows, gateways))
    doomed = rng.choice(np.setdiff1d(rows, gateways), len(stakes) // 10, replace=False)
    faults: list[dict[str, Any]] = [
        {"kind": "crash", "start_s": (day + 0.25) * DAY_S, "select": {"ids": [stakes.ids[row] for row in dying]}}
        for day, dying in enumerate(np.array_split(doomed, days))
    ]
    for week, day in enumerate(range(3, days, 7), 1):
        nearest = np.argsort(np.hypot(*(stakes.xy - stakes.xy[rng.choice(body)]).T))
        stakes = with_group(stakes, f"storm{week}", np.isin(rows, nearest[: len(stakes) // 5]))
        times = {"start_s": (day + 0.5) * DAY_S, "duration_s": DAY_S / 2}
        faults.append({"kind": "silence", **times, "select": {"group": f"storm{week}"}})
    for day in range(6, days - 2, 14):
        times = {"start_s": (day + 0.5) * DAY_S, "duration_s": 2 * DAY_S}
        faults.append({"kind": "surge", **times, "factor": SPEED_UP, "select": {"all": True}})
    x, y = stakes.xy[rng.choice(body)].tolist()
    team = {"id": "team", "at_s": 120 * ROUND_S, "x": x, "y": y}
    visits = [{"at_s": (day - 0.125) * DAY_S, "select": {"all": True}} for day in range(30, days + 1, 30)]
    events = {"fault": faults, "handheld": [team], "collection": visits}
    events["crevasse"] = _crevasses(stakes, kinds, days, rng)
    return Survey(with_group(stakes, "living", ~np.isin(rows, doomed)), calm.settings | events)


def _crevasses(
    stakes: Stakes, kinds: Sequence[tuple[float, float, float, float]], days: float, rng: np.random.Generator
) -> list[dict[str, Any]]:
    """Far apart, away from the margins, and roughly across the flow."""
    body = np.flatnonzero(stakes.in_group("body"))
    around = sites.neighbour_counts(stakes.xy[body], stakes.xy[body], max((kind[0] for kind in kinds), default=0) / 2)
    inland = body[around >= 0.9 * np.quantile(around, 0.9)]
    middles = inland[sites.farthest(stakes.xy[inland], len(kinds), stakes.xy[rng.choice(inland, 1)])]
    tables = []
    for row, (length_m, m_per_day, start, stop) in zip(middles, kinds, strict=True):
        angle = np.arctan2(stakes.vy_m_per_day[row], stakes.vx_m_per_day[row]) + rng.uniform(0.25, 0.75) * np.pi
        tips = stakes.xy[row] + np.outer([-0.5, 0.5], [np.cos(angle), np.sin(angle)]) * length_m
        opening_m = round(m_per_day * (stop - start) * days, 3)
        slip_m = round(opening_m * rng.uniform(-0.5, 0.5), 3)
        growth = [{"at_s": round(stop * days * DAY_S), "opening_m": opening_m, "slip_m": slip_m}]
        tables.append({"line": tips.round(1).tolist(), "start_s": round(start * days * DAY_S), "growth": growth})
    return tables


def clusters(seed: int, small: bool = False) -> Survey:
    layout = Layout(20_000, 60, seed, speed_m_per_day=0.0, clusters=(900, 900, 600, 300, 300), cluster_neighbours=250)
    if small:
        return survey(replace(layout, stakes=600, gps=5, clusters=(250,), cluster_neighbours=200), 100)
    return survey(layout, 180)


def ridge(seed: int, small: bool = False) -> Survey:
    layout = Layout(20_000, 62, seed, ridge=300, spur=300, late_gps_s=120 * ROUND_S)
    if small:
        return survey(replace(layout, stakes=400, gps=9, ridge=62, spur=60, late_gps_s=70 * ROUND_S), 130)
    return survey(layout, 240)


def storm(seed: int, small: bool = False, form: Literal["silence", "partition", "split"] = "silence") -> Survey:
    layout = Layout(500 if small else 20_000, 6 if small else 60, seed, speed_m_per_day=FAST_ICE_M_PER_DAY)
    first_round, rounds = (60, 60) if small else (120, 360)
    faults = [
        storm_fault("silence" if form == "silence" else "partition", first_round, rounds),
        storm_fault("surge", first_round + rounds // 6, rounds * 2 // 3, factor=SURGE_FACTOR),
    ]
    calm = survey(layout, first_round + rounds + 70, terrain=FAST_BOUND, fault=faults)
    stakes = calm.stakes
    if form == "split":
        downhill_m = stakes.xy @ (stakes.vx_m_per_day.mean(), stakes.vy_m_per_day.mean())
        members = downhill_m > np.median(downhill_m)
    else:
        members = fastest(stakes, len(stakes) // 5, among=~stakes.gps if form == "partition" else True)
    return replace(calm, stakes=with_group(stakes, "storm", members))


_IN_TWO_SIZES: dict[str, Callable[..., Survey]] = {
    "frostmark": frostmark,
    "frostmark-field": frostmark_field,
    "season": season,
    "clusters": clusters,
    "ridge": ridge,
    "storm": storm,
    "storm-partition": partial(storm, form="partition"),
    "storm-split": partial(storm, form="split"),
}
BUILT_IN: dict[str, Callable[[int], Survey]] = {
    "demo": demo,
    **_IN_TWO_SIZES,
    **{f"{name}-small": partial(make, small=True) for name, make in _IN_TWO_SIZES.items()},
}
