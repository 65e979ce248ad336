"""Draws seasons with stated crevasses, and makes up the record that their stakes would leave."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import shapely

from benchmarks import staged
from icestake.field.plan import plan_survey, read_outline
from icestake.record.estimates import Estimates
from icestake.record.tables import SCHEMAS, part_path, write_part
from icestake.stake.ports import DAY_S
from icestake.stake.radio.link import RANGE_AGAIN_S
from icestake.world.builtin import Layout, Survey, survey
from icestake.world.builtin.layout import with_group
from icestake.world.builtin.scenarios import weathered
from icestake.world.run_folder import start_run
from icestake.world.scenario import Scenario

DAYS_TO_FIND = {0.02: 10, 0.05: 4}  # by opening in m a day
LENGTHS_M = 150, 150, 300, 500
RESULTS_A_DAY = round(DAY_S / RANGE_AGAIN_S)
HEARD = 0.9  # of a link's turns give a result
_YOUNG_TURNS = 1, 2, 3, 5, 8, 13  # after which a link's first readings end; later ones are daily
_STAKES_A_CREW, _REPLANTED_M = 10, 2.0
_SLEEP_S = 3600.0
_PLACE_ERROR_M, _REACH_M, _GROWTH_M_PER_DAY = 0.6, 2.0, 1.0


def draw(seed: int, stakes: int, days: int, crevasses: int, round_s: float, data: Path | None = None) -> Survey:
    """On a made-up valley, or on a random piece of the glacier whose outline.geojson and field.csv are in `data`.

    A third of the crevasses open from the start, and the others from a random day.
    """
    rng = np.random.default_rng(seed)
    calm = survey(Layout(stakes, seed=seed, speed_m_per_day=1.9), round(days * DAY_S / round_s), round_s=round_s)
    if data:
        outline, field = read_outline(data / "outline.geojson"), data / "field.csv"
        middle = shapely.Point(rng.choice(shapely.get_coordinates(outline.ice.buffer(-400).segmentize(100))))
        for radius_m in np.geomspace(100, 30_000, 300):
            ice = max(shapely.get_parts(outline.ice.intersection(middle.buffer(radius_m))), key=shapely.area)
            if ice.area >= stakes * Layout.spacing_m**2:
                break
        real = plan_survey(
            replace(outline, ice=ice), stakes, max(5, stakes // 300), seed, field, [field], velocity_days=365.25
        ).survey
        calm = Survey(
            with_group(real.stakes, "body", np.ones(stakes, bool)), calm.settings | {"crs": real.settings["crs"]}
        )
    latest = max(1 - max(DAYS_TO_FIND.values()) / days, 0)
    kinds = [
        (length_m, float(rng.choice([*DAYS_TO_FIND])), (rng.random() > 1 / 3) * rng.uniform(0, latest), 1.0)
        for length_m in np.resize(rng.permutation(LENGTHS_M), crevasses).tolist()
    ]
    season = weathered(calm, days, kinds)
    xy, ids = season.stakes.xy, season.stakes.ids
    for _ in range(max(stakes // 500, 1)):
        start_s = round(rng.uniform(2, days) * DAY_S)
        for row in np.argsort(np.hypot(*(xy - rng.choice(xy)).T))[: 2 * _STAKES_A_CREW : 2]:
            move = {"kind": "move", "start_s": start_s, "duration_s": 3600, "select": {"ids": [ids[row]]}}
            season.settings["fault"].append(move | {"by_m": rng.normal(0, _REPLANTED_M, 2).round(2).tolist()})
    del season.settings["handheld"]
    return season


def write_record(scenario: Scenario, run: Path, told: Scenario | None = None) -> None:
    """In a part for each day. The folder's copy of the scenario is `told`, if that is given."""
    start_run(told or scenario, run, {"engine": "sim"})
    for table in SCHEMAS:
        (run / table).mkdir(exist_ok=True)
    rng = np.random.default_rng(scenario.seed)
    for day, acks in enumerate(_readings(scenario, rng)):
        write_part(part_path(run, "acks", f"staged-{day:03}"), acks)
    for day, rows in enumerate(_estimates(scenario, rng)):
        staged.write_estimates(run, f"staged-{day:03}", rows)


def _struck(scenario: Scenario, t_s: float, *kinds: str, slack_s: float = 0.0) -> np.ndarray:
    struck = np.zeros(len(scenario.stakes), bool)
    for fault, rows in scenario.faults:
        if fault.kind in kinds and fault.start_s <= t_s < fault.end_s + slack_s:
            struck[rows] = True
    return struck


def _is_down(scenario: Scenario, t_s: float, *kinds: str, slack_s: float = 0.0) -> np.ndarray:
    return _struck(scenario, t_s, "crash", "move", *kinds, slack_s=slack_s) | (scenario.stakes.planted_s > t_s)


def _readings(scenario: Scenario, rng: np.random.Generator) -> Iterator[pa.Table]:
    """Each link is ranged every hour while it is in range, and its results are averaged at its own time of day."""
    ice, ranging, count = scenario.ice, scenario.hardware.ranging, len(scenario.stakes)
    looks_s = np.linspace(0, scenario.duration_s, 5)
    a, b = np.divmod(np.unique(np.vstack([staged.pairs_of(ice.positions(t_s)) for t_s in looks_s]) @ (count, 1)), count)
    bias_m = rng.normal(0, ranging.link_bias_sigma_m, len(a))
    bias_m += (rng.random(len(a)) < ranging.nlos_share) * rng.exponential(ranging.nlos_mean_m, len(a))
    ids, codes = pa.array(scenario.stakes.ids), pa.array([f"{each:012x}" for each in scenario.addresses.tolist()])
    phase, sums, parts = rng.integers(RESULTS_A_DAY, size=len(a)), np.zeros((3, len(a))), []
    for turn in range(1, round(scenario.duration_s / RANGE_AGAIN_S) + 1):
        t_s = (turn - 0.5) * RANGE_AGAIN_S
        at, z = ice.positions(t_s) @ (1, 1j) / scenario.map_scale, ice.altitudes(t_s)
        true_m = np.hypot(np.abs(at[a] - at[b]), z[a] - z[b])
        is_off = _is_down(scenario, t_s, "silence", slack_s=RANGE_AGAIN_S)
        is_live = ~is_off[a] & ~is_off[b] & (true_m <= scenario.hardware.link_range_m)
        is_heard = is_live & (rng.random(len(a)) < HEARD)
        sums += is_heard, is_heard * t_s, is_heard * true_m
        is_due = turn in _YOUNG_TURNS if turn <= _YOUNG_TURNS[-1] else phase == turn % RESULTS_A_DAY
        rows = np.flatnonzero((sums[0] > 0) & (is_due | ~is_live))
        results, (mean_s, range_m) = sums[0, rows], sums[1:, rows] / sums[0, rows]
        sums[:, rows] = 0
        range_m += bias_m[rows] + rng.normal(0, ranging.sigma_m / np.sqrt(results))
        is_wild = (results == 1) & (rng.random(len(rows)) < ranging.glitch_share)
        range_m[is_wild] = rng.uniform(-10, 10, is_wild.sum()) * staged.RANGE_M
        when = pa.array(mean_s.astype(np.int64)).cast(pa.string())
        acks = {"t_s": np.full(len(rows), t_s + 300), "stake": ids.take(b[rows]), "range_m": range_m.round(3)}
        acks |= {"reading": pc.binary_join_element_wise("r", codes.take(a[rows]), codes.take(b[rows]), when, "-")}
        acks |= {"a": ids.take(a[rows]), "b": ids.take(b[rows]), "count": results.astype(np.int64)}
        parts.append(pa.table(acks | {"first_s": mean_s.round(), "last_s": mean_s.round()}, SCHEMAS["acks"]))
        if not turn % RESULTS_A_DAY:
            yield pa.concat_tables(parts).combine_chunks()
            parts = []


def _estimates(scenario: Scenario, rng: np.random.Generator) -> Iterator[Estimates]:
    """Hourly. Each stake keeps its error, and its region widens while it is silenced."""
    ice, parts = scenario.ice, []
    error_m, heard_s = rng.normal(0, _PLACE_ERROR_M, ice.xy.shape), np.zeros(len(ice.xy))
    for t_s in np.arange(_SLEEP_S, scenario.duration_s + 1, _SLEEP_S):
        heard_s[~_struck(scenario, t_s, "silence")] = t_s
        xy = ((ice.positions(t_s) + error_m) * 256).round() / 256
        reach_m = _REACH_M + _GROWTH_M_PER_DAY * (t_s - heard_s) / DAY_S
        rows = replace(
            staged.estimates(xy, rng, t_s),
            names=scenario.stakes.ids,
            age_s=t_s - heard_s,
            next_s=np.full(len(xy), t_s + _SLEEP_S),
            ellipses=np.column_stack([xy, reach_m, reach_m, 0 * reach_m]),
            growth_m_per_s=np.full(len(xy), _GROWTH_M_PER_DAY / DAY_S),
            **dict(zip(("x", "y", "vx", "vy"), np.hstack([xy, ice.velocity]).T, strict=True)),
        )
        parts.append(rows.take(~_is_down(scenario, t_s)))
        if not t_s % DAY_S:
            yield Estimates.concatenate(parts)
            parts = []
