"""Runs a built-in survey as a season would have it, and prints what its teams and its office get from it.

\b
    python -m benchmarks.main_job --out runs/job --twin
    python -m benchmarks.main_job frostmark-field-small --teams 2 --gateways 1 --out runs/small

The stakes run on batteries, and 5% die before the first fault. Each team books a route of 5 km, or the longest that
there is room for, and drives it at 30 km/h. The routes keep out of the storm, and the teams leave one after another.
It exits with 1 if a promise breaks, a handheld is unsafe or over its budget, or any stake raises `moved`.
So it does if the record is too short or too thin to rule those out.
With `--twin`, it also does if the survey ends over two points less usable than it does without teams and gateways.
"""

import json
import random
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra
from scipy.spatial import KDTree
from shapely.ops import substring

from benchmarks.gateways import with_gateways
from benchmarks.gateways.measures import lines
from icestake import api
from icestake.engines.sim import run_sim
from icestake.world.builtin import sites
from icestake.world.builtin.scenarios import BUILT_IN, Survey
from icestake.world.scenario import load_scenario

MOST_COST = 0.02  # of the usable share, over the last rounds
LAST_ROUNDS = 10
TRIP_M, SPEED_KMH, LEAD_S = 5000.0, 30.0, 900.0  # a team switches its handheld on so long before it leaves
DEAD_SHARE = 0.05
_LINK_M, _AROUND_M, _STRAIGHT_M = 90.0, 150.0, 45.0


def _first_fault_s(plain: Survey) -> float:
    return float(min((each["start_s"] for each in plain.settings.get("fault", ())), default=7200))


def weathered(plain: Survey, dead_share: float, has_batteries: bool) -> Survey:
    """No gateway dies."""
    stakes, rng = plain.stakes, np.random.default_rng([plain.settings["seed"], 1])
    mortal = [row for row in range(len(stakes)) if not stakes.is_gateway(row)]
    doomed = [stakes.ids[row] for row in sorted(rng.choice(mortal, round(dead_share * len(stakes)), replace=False))]
    death = {"kind": "crash", "start_s": round(0.6 * _first_fault_s(plain)), "select": {"ids": doomed}}
    faults = {"fault": [*plain.settings.get("fault", ()), *[death] * bool(doomed)]}
    return replace(plain, settings=plain.settings | faults | ({"power": {}} if has_batteries else {}))


def routes(plain: Survey, count: int) -> list[np.ndarray]:
    """From places far apart, and inland. They are drawn by the stakes' waypoints, and know nothing of the dead."""
    stakes, rng = plain.stakes, np.random.default_rng(plain.settings["seed"])
    xy = stakes.xy[stakes.in_group("body") & ~stakes.in_group("storm")]
    around = sites.neighbour_counts(xy, xy, _AROUND_M)
    xy = xy[around >= 0.75 * np.median(around)]
    a, b = KDTree(xy).query_pairs(_LINK_M, output_type="ndarray").T
    links = coo_array((np.hypot(*(xy[a] - xy[b]).T), (a, b)), shape=(len(xy),) * 2).tocsr()
    found = []
    for start in sites.spread(xy, count, rng):
        lengths_m, before = dijkstra(links, directed=False, indices=start, return_predecessors=True)
        lengths_m[np.isinf(lengths_m)] = 0.0
        way = [rng.choice(np.flatnonzero(lengths_m >= min(1.1 * TRIP_M, lengths_m.max())))]
        while way[-1] != start:
            way.append(before[way[-1]])
        if len(way) > 1:
            line = shapely.LineString(xy[way[::-1]]).simplify(_STRAIGHT_M)
            found.append(shapely.get_coordinates(substring(line, 0, TRIP_M)).round(1))
    return found


def with_teams(plain: Survey, count: int, first_s: float) -> Survey:
    ways, last_s = routes(plain, count), plain.settings["duration_s"] - 3.6 * TRIP_M / SPEED_KMH - LEAD_S / 3
    leaves_s = np.linspace(first_s, last_s, len(ways)).round().tolist()
    teams = [
        {"id": f"team-{number}", "at_s": max(leave_s - LEAD_S, 0), "x": way[0, 0].item(), "y": way[0, 1].item()}
        | {"route": way[1:].tolist(), "leave_s": leave_s, "speed_kmh": SPEED_KMH}
        for number, (leave_s, way) in enumerate(zip(leaves_s, ways, strict=True), 1)
    ]
    return replace(plain, settings=plain.settings | {"handheld": teams})


def judged(survey: Survey, folder: Path, workers: int | None) -> dict[str, Any]:
    """Prints the check, and leaves it beside the record. A run that is there already is only judged."""
    if not (folder / "run").exists():
        run_sim(load_scenario(survey.write(folder)), folder / "run", workers)
    report = api.check(folder / "run")
    (folder / "check.json").write_text(json.dumps(figures := report.to_json()))
    click.echo(f"{folder.name}\n{report.text()}\n")
    return figures


def missed(figures: dict[str, Any]) -> list[str]:
    misses = [name for name, each in figures["promises"].items() if not each["holds"]]
    if handhelds := figures.get("handhelds"):
        misses += ["a handheld's safety"] * (not handhelds["safe"])
        misses += ["a handheld's budget"] * (not handhelds["within_budget"])
    misses += ["a whole record"] * (not (figures["complete"] and (misses or figures["holds"])))
    return misses + ["a false `moved`"] * ("moved" in figures["measures"]["alarms"])


def usable_at_end(figures: dict[str, Any]) -> float:
    return float(np.mean(figures["series"]["usable_share"][-LAST_ROUNDS:]))


def print_trips(figures: dict[str, Any]) -> None:
    """A trip is on calm ground if the central map has an unbroken way for it."""
    if not (trips := figures.get("clear_share", {}).get("ahead")):
        return click.echo("ahead share: unknown, since the central map showed none of any route as clear")
    shares, calm = [each["share"] for each in trips], [each for each in trips if not each["central_stops"]]
    click.echo(
        f"ahead share: {np.mean(shares):.3f} over {len(trips)} trips, and {min(shares):.3f} at worst (target 0.8)"
    )
    unbroken = sum(not each["stops"] for each in trips), sum(not each["stops"] for each in calm)
    click.echo(
        f"unbroken trips: {unbroken[1]} of {len(calm)} on calm ground (target 9 in 10), and {unbroken[0]} in all"
    )


@click.command(help=__doc__)
@click.argument("name", type=click.Choice(list(BUILT_IN)), default="frostmark-field", metavar="[SCENARIO]")
@click.option("--out", type=click.Path(path_type=Path), required=True)
@click.option("--seed", type=int, help="Default: a fresh one.")
@click.option("--teams", type=click.IntRange(1), default=10)
@click.option("--gateways", type=click.IntRange(1), default=10)
@click.option("--dead", type=click.FloatRange(0, 0.5), default=DEAD_SHARE, help="The share of the stakes that die.")
@click.option("--mains", is_flag=True, help="Leave out the batteries.")
@click.option("--twin", is_flag=True, help="Run the survey without teams and gateways too.")
@click.option("--workers", type=click.IntRange(1), help="Default: as `icestake run` chooses.")
def main(
    name: str,
    out: Path,
    seed: int | None,
    teams: int,
    gateways: int,
    dead: float,
    mains: bool,
    twin: bool,
    workers: int | None,
) -> None:
    plain = BUILT_IN[name](seed := random.randrange(10**6) if seed is None else seed)
    click.echo(f"{name}, seed {seed}")
    aged = weathered(with_gateways(plain, gateways), dead, not mains)
    busy = judged(with_teams(aged, teams, _first_fault_s(plain) + LEAD_S), out / "busy", workers)
    misses = missed(busy)
    print_trips(busy)
    click.echo(f"usable at the end: {usable_at_end(busy):.3f}")
    if twin:
        alone = judged(replace(aged, stakes=plain.stakes), out / "twin", workers)
        cost = alone["measures"]["open_share"] - busy["measures"]["open_share"]
        click.echo(f"usable at the end, without teams and gateways: {usable_at_end(alone):.3f}")
        click.echo(f"their cost in open share: {cost:.4f} (target 0.005)")
        misses += [f"{each} without teams and gateways" for each in missed(alone)]
        misses += ["the usable share"] * (usable_at_end(alone) - usable_at_end(busy) > MOST_COST)
    for line in lines(out / "busy" / "run"):
        click.echo(line)
    click.echo(f"missed: {', '.join(misses) or 'nothing'}")
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
