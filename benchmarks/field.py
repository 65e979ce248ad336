"""The field tools against the truth: `python -m benchmarks.field --help`."""

import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import click
import numpy as np
import shapely
from scipy.spatial import cKDTree

from benchmarks import staged
from icestake.engines.sim import run_sim
from icestake.field.links.rates import link_rates, tame
from icestake.field.plan import read_outline, surface
from icestake.field.plan.planner import JITTER
from icestake.field.survey import Survey
from icestake.field.zones.vouched import find_zones
from icestake.stake.ports import DAY_S, DataSheet
from icestake.world.builtin import Layout, lay, sites, survey
from icestake.world.run_folder import load_run_scenario
from icestake.world.scenario import Scenario, load_scenario

SEASON_ROUND_S = 21600.0
LOST_M = 9000.0
# Name: opening in m/day, length in m, day of onset, day of the search, speed of the ice in m/day.
SEASONS = {
    "none, day 10": (0, 600, 0, 10, 0.5),
    "none, day 60": (0, 600, 0, 60, 0.5),
    "none, day 120, fast shear": (0, 600, 0, 120, 1.5),
    "2 cm/day, 600 m, day 10": (0.02, 600, 0, 10, 0.5),
    "2 cm/day, 300 m, day 10": (0.02, 300, 0, 10, 0.5),
    "2 cm/day, 150 m, day 10": (0.02, 150, 0, 10, 0.5),
    "2 cm/day, 600 m, days 50-60": (0.02, 600, 50, 60, 0.5),
    "2 cm/day, 300 m, days 50-60": (0.02, 300, 50, 60, 0.5),
    "10 cm/day, 150 m, days 50-60": (0.1, 150, 50, 60, 0.5),
    "10 cm/day, 600 m, day 120": (0.1, 600, 0, 120, 0.5),
}
run_argument = click.argument("run", type=click.Path(exists=True, path_type=Path))
seed_option = click.option("--seed", default=1, show_default=True)


@click.group()
def main() -> None:
    """`zones`, `crevasses` and `glacier` stage their estimates and readings; the others use real stakes."""


@main.command()
@seed_option
def zones(seed: int) -> None:
    """Unusable stakes outside clear ground / clear share of the ground between usable neighbours."""
    rng = np.random.default_rng(seed)
    layouts = {
        "frostmark": lay(Layout(20_000, 60, seed, clusters=(300,) * 5, ridge=300)).xy,
        "6 neighbours": lay(Layout(4000, seed=seed, neighbours=6)).xy,
        "traverses": lay(Layout(4000, seed=seed, traverses=True)).xy,
        "even grid": staged.grid(64, 64, rng, jitter=0.2),
        "at random": rng.uniform(0, 2850, (4000, 2)),
    }
    cases = ["20% wide", "20% lost", "lost patches", "unheard patches", "1% unheard", "20% unheard"]
    click.echo(f"{'':14}" + "".join(f"{case:>17}" for case in cases))
    for name, xy in layouts.items():
        patches = cKDTree(xy[rng.integers(len(xy), size=len(xy) // 400)]).query(xy)[0] < 200
        cells = []
        for case in cases:
            bad = patches if "patches" in case else rng.random(len(xy)) < float(case.split("%")[0]) / 100
            stakes = staged.estimates(xy, rng, radius_m=np.where(bad, 8.0 if "wide" in case else LOST_M, 2.0))
            links = staged.readings(lambda _, xy=xy: xy, np.zeros(1), rng, 0.9, mute=bad & ("unheard" in case))
            outside, unusable, share = staged.zone_scores(find_zones(stakes, links, 0, 60, DataSheet()).clear, xy, ~bad)
            cells.append(f"{outside / unusable:.1%} / {share:.1%}")
        click.echo(f"{name:14}" + "".join(f"{cell:>17}" for cell in cells))


@main.command()
@seed_option
@click.option("--seeds", default=20, show_default=True)
@click.option("--only", default="", help="Only the rows whose name holds this text.")
def crevasses(seed: int, seeds: int, only: str) -> None:
    """Intervals, detection and false alarms on 1,350 stakes."""
    click.echo(f"{'':30} intervals hold   found  in strip  false alarms")
    for name, (opening, length_m, onset, day, speed) in SEASONS.items():
        if only not in name:
            continue
        rows = []
        for rng in map(np.random.default_rng, range(seed, seed + seeds)):
            flow = staged.Flow(staged.grid(45, 30, rng), speed, opening, onset, length_m, rng.uniform(-0.8, 0.8))
            t_s = day * DAY_S
            links = staged.readings(flow, np.arange(1, 4 * day + 1) * SEASON_ROUND_S, rng)
            rates = link_rates(tame(links, DataSheet()), t_s)
            found = staged.search(flow, links, t_s, rng)
            line = flow.line_at(t_s)
            true = staged.on_line(found, line) & bool(opening)
            strip = shapely.union_all([crevasse.hazard for crevasse in found])
            inside = line.intersection(strip).length / line.length if true.any() else np.nan
            rows.append((staged.interval_coverage(rates, flow).mean(), true.any(), inside, (~true).sum()))
        held, hits, inside, false = np.array(rows).T
        strip_text = f"{np.nanmean(inside):.0%}" if hits.any() else "-"
        click.echo(f"{name:30} {held.mean():14.1%} {hits.sum():4.0f}/{seeds} {strip_text:>9} {false.sum():13.0f}")


@main.command()
@seed_option
@click.option("--stakes", default=800, show_default=True)
@click.option("--days", default=120, show_default=True)
@click.option("--opening", default=0.02, show_default=True, help="m/day")
@click.option("--round-s", default=SEASON_ROUND_S, show_default=True)
@click.option("--workers", default=2, show_default=True)
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the run in this folder.")
def season(seed: int, stakes: int, days: int, opening: float, round_s: float, workers: int, keep: Path | None) -> None:
    """Runs real stakes through a season with shear and one crevasse, and searches it day by day."""
    layout = Layout(stakes, seed=seed, speed_m_per_day=0.6, crevasse_m_per_day=opening)
    with tempfile.TemporaryDirectory() as scratch:
        run = keep or Path(scratch) / "run"
        scenario = load_scenario(survey(layout, round(days * DAY_S / round_s), round_s=round_s).write(scratch))
        if not run.exists():
            run_sim(scenario, run, workers)
        # The ice that the crevasse moves shows where it is: between stakes that it moves apart.
        plain = lay(replace(layout, crevasse_m_per_day=0.0))
        pushed = np.column_stack(
            [scenario.stakes.vx_m_per_day - plain.vx_m_per_day, scenario.stakes.vy_m_per_day - plain.vy_m_per_day]
        )
        pairs = cKDTree(plain.xy).query_pairs(70, output_type="ndarray")
        pairs = pairs[(pushed[pairs[:, 0]] * pushed[pairs[:, 1]]).sum(axis=1) < -((opening / 20) ** 2)]
        searched = [day for day in (*range(2, 11), *range(15, days + 1, 15)) if day <= days]
        for moment in Survey([run]).moments([day * DAY_S for day in searched]):
            rates, found = moment.rates, moment.crevasses
            true = staged.on_line(found, shapely.multipoints(scenario.ice.positions(moment.t_s)[pairs].mean(axis=1)))
            held = staged.interval_coverage(rates, lambda t_s, rows: _in_space(scenario, t_s, rows))
            lines = ", ".join(
                f"{100 * line.m_per_day.value:.1f} cm/day over {line.line.length:.0f} m" for line in found
            )
            click.echo(
                f"day {moment.t_s / DAY_S:3.0f}: {held.mean():.1%} of {len(held):,} intervals hold, "
                f"{true.sum()} true and {(~true).sum()} false lines  {lines}"
            )


@main.command()
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@seed_option
@click.option("--stakes", default=45_000, show_default=True, help="Planned on the whole glacier.")
@click.option("--range-m", default=90.0, show_default=True, help="Staged by shrinking the map, not the velocities.")
@click.option("--days", default=60, show_default=True)
@click.option("--opening", default=0.0, show_default=True, help="m/day, of a 400 m crevasse added to each square")
@click.option("--squares", default=100, show_default=True, help="At most this many, drawn at random.")
@click.option("--workers", default=2, show_default=True)
def glacier(
    data: Path, seed: int, stakes: int, range_m: float, days: int, opening: float, squares: int, workers: int
) -> None:
    """Staged seasons on real velocities, in squares of 2 km. DATA holds outline.geojson and field.csv."""
    rng, outline = np.random.default_rng(seed), read_outline(data / "outline.geojson")
    xy = sites.fill(outline.ice, stakes, rng, JITTER, triangular=True)
    velocity, _ = surface.velocity([data / "field.csv"], outline, xy, None)
    xy *= staged.RANGE_M / range_m
    _, square, sizes = np.unique(
        (xy + rng.uniform(0, 2000, 2)) // 2000, axis=0, return_inverse=True, return_counts=True
    )
    flows = [
        staged.Flow(xy[square == at], 0, opening, 0, 400, rng.uniform(0, np.pi), velocity=velocity[square == at])
        for at in rng.permutation(np.flatnonzero(sizes >= 500))[:squares]
    ]
    with ProcessPoolExecutor(workers) as pool:
        found, false, still_open = np.sum(
            list(pool.map(_real_season, flows, [days] * len(flows), rng.spawn(len(flows)))), 0
        )
    count = sum(len(flow.xy) for flow in flows)
    area_km2 = outline.ice.area / 1e6 * count / stakes
    click.echo(
        f"{count:,} stakes on {area_km2:.0f} km² in {len(flows)} squares: "
        f"{found} added crevasses found; "
        f"{false} false ones in {days} days, of which {still_open} still open"
    )


def _real_season(flow: staged.Flow, days: int, rng: np.random.Generator) -> tuple[bool, int, int]:
    crevasses = staged.season(flow, days, rng)(days)
    true = staged.on_line(crevasses, flow.line_at(days * DAY_S)) & bool(flow.opening_m_per_day)
    false = [crevasse for crevasse, is_true in zip(crevasses, true, strict=True) if not is_true]
    return true.any(), len(false), sum(crevasse.state != "closed" for crevasse in false)


def _in_space(scenario: Scenario, t_s: np.ndarray, rows: np.ndarray) -> np.ndarray:
    return np.column_stack([scenario.ice.positions(t_s, rows), scenario.ice.z[rows]])


@main.command()
@run_argument
def score(run: Path) -> None:
    """Scores the zones of a simulated run through time, then its final intervals and crevasses."""
    scenario, field = load_run_scenario(run), Survey([run])
    last = round(field.latest_s / field.round_s)
    rounds = sorted({*(r for r in (4, 6, 8, 10, 12, 15, 20) if r < last), *np.linspace(last / 12, last, 12).round()})
    for moment in field.moments([r * field.round_s for r in rounds]):
        planted = scenario.stakes.planted_s < moment.t_s
        usable = np.isin(np.arange(len(planted)), moment.stakes.stake[moment.stakes.usable])
        found = moment.ground([])
        outside, unusable, share = staged.zone_scores(
            found.vouched, scenario.ice.positions(moment.t_s)[planted], usable[planted]
        )
        click.echo(
            f"round {moment.t_s / field.round_s:4.0f}: {outside:,} of {unusable:,} unusable stakes outside "
            f"({found.unplaced:,} unplaced), {share:.1%} of the ground between usable neighbours clear"
        )
    rates = moment.rates
    held = staged.interval_coverage(rates, lambda t_s, rows: _in_space(scenario, t_s, rows))
    click.echo(f"{held.mean():.1%} of {len(held):,} intervals hold; {len(moment.crevasses)} crevasse lines")


def far_ends(field: Survey, t_s: float) -> list[str]:
    """Of the largest piece of clear ground, as `route` takes them."""
    ground = max(shapely.get_parts(field.at(t_s).ground([]).clear.buffer(-6)), key=lambda part: part.area)
    corners = shapely.get_coordinates(ground.convex_hull)
    gaps_m = np.linalg.norm(corners[:, None] - corners, axis=2)
    return [f"{x:.1f},{y:.1f}" for x, y in corners[list(np.unravel_index(gaps_m.argmax(), gaps_m.shape))]]


@main.command()
@run_argument
def speed(run: Path) -> None:
    """Times each command. The route joins the two ends of the largest piece of clear ground, also at half time."""
    field = Survey([run])
    with tempfile.TemporaryDirectory() as scratch:
        commands = [["crevasses"]]
        commands += [["map", "--out", f"{scratch}/map.{suffix}"] for suffix in ("html", "png")]
        commands += [["export", "--out", f"{scratch}/all.{suffix}"] for suffix in ("gpkg", "geojson", "gpx", "csv")]
        for t_s in (field.latest_s, field.latest_s / 2):
            start, end = far_ends(field, t_s)
            commands.append(["route", "--at", str(t_s), "--from", start, "--to", end, "--out", f"{scratch}/route.gpx"])
        for name, *options in commands:
            started = time.monotonic()
            subprocess.run([sys.executable, "-m", "icestake", name, run, *options], check=True, capture_output=True)
            out = Path(options[-1]) if options else None
            written = f"{out.name:12} {out.stat().st_size / 1e6:5.1f} MB" if out else ""
            click.echo(f"{name:10} {time.monotonic() - started:5.1f} s  {written}")


if __name__ == "__main__":
    main()
