"""The crevasse inventory through whole seasons: `python -m benchmarks.field_seasons --help`."""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
from scipy import special

from benchmarks import staged
from benchmarks.field import far_ends
from benchmarks.field_speed import ENDS_FILE
from benchmarks.staged_seasons import DAYS_TO_FIND, HEARD, RESULTS_A_DAY, draw, write_record
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.crevasse_scores import MONTH_S, area_km2, crevasse_scores, showing
from icestake.stake.ports import DAY_S
from icestake.world.scenario import Scenario, load_scenario

LIMIT_SIGMAS = 4.5  # noise alone passes this about 0.15 times in the 50,000 lines and days of a km² and month
_LAG_DAYS = 0.5  # a daily mean is on average so old


@click.group()
def main() -> None:
    """Seasons have shear margins, speed-ups, storms, deaths and replanting."""


@main.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=12, show_default=True)
@click.option("--stakes", default=1500, show_default=True)
@click.option("--days", default=30, show_default=True)
@click.option("--crevasses", default=4, show_default=True, help="In each season.")
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="A glacier's outline.geojson and field.csv.")
@click.option("--round-s", type=float, help="Run real stakes with such rounds. Default: stage their record.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs in this folder, and use those it has.")
@click.option("--each", is_flag=True, help="Print every crevasse.")
@click.option("--jobs", default=2, show_default=True)
def score(seed: int, seeds: int, keep: Path | None, each: bool, jobs: int, **season: Any) -> None:
    """How many crevasses are listed in time, and how many the ranging noise would allow."""
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(jobs) as pool:
        scores = list(pool.map(partial(_season, keep or Path(scratch), **season), range(seed, seed + seeds)))
    every = [one for scored in scores for one in scored["each"]]
    for one in every * each:
        click.echo({name: np.round(value, 3).tolist() for name, value in one.items() if name != "listed_as"})
    click.echo(f"{'':32} stated  in time  limit  at the end  widths inside  rates inside")
    for kind in [*sorted({_kind(one) for one in every}), "all"]:
        own = [one for one in every if kind in ("all", _kind(one))]
        in_time, limit, count, widths, rates = (
            sum(one[name] for one in own) for name in ("in_time", "limit", "intervals", "widths_inside", "rates_inside")
        )
        found = sum(bool(one["listed_as"]) for one in own)
        click.echo(
            f"{kind:32} {len(own):6} {in_time:8} {limit:6.1f} {found:11} "
            f"{widths / max(count, 1):14.0%} {rates / max(count, 1):13.0%}"
        )
    false, km2_months = sum(len(scored["false"]) for scored in scores), sum(scored["km2_months"] for scored in scores)
    click.echo(f"{false} false crevasses, or {false / km2_months:.2f} a km² and month")


def _kind(one: dict[str, Any]) -> str:
    size, start = "150 m" if one["length_m"] < 200 else "longer", "later" if one["start_s"] else "from day 0"
    return f"{100 * one['m_per_day']:.0f} cm/day, {size}, {start}"


def _season(
    folder: Path, seed: int, stakes: int, days: int, crevasses: int, data: Path | None, round_s: float | None
) -> dict[str, Any]:
    run = folder / str(seed) / "run"
    if not run.exists():
        scenario = load_scenario(draw(seed, stakes, days, crevasses, round_s or 60, data).write(run.parent))
        run_sim(scenario, run, 1) if round_s else write_record(scenario, run)
    scenario = load_scenario(run.with_name("scenario.toml"))
    tables, end_s = scenario.crevasses, scenario.duration_s
    rates = [round(table.opening_m(end_s) / (end_s - table.start_s) * DAY_S, 2) for table in tables]
    dues_s = [min(table.start_s + DAYS_TO_FIND[rate] * DAY_S, end_s) for table, rate in zip(tables, rates, strict=True)]
    lists = {moment.t_s: moment.crevasses for moment in Survey([run]).moments(sorted({*dues_s, end_s}))}
    scored = crevasse_scores(scenario, lists)
    for number, (one, table, due_s) in enumerate(zip(scored["each"], tables, dues_s, strict=True)):
        one["in_time"] = int(bool(showing(scenario, table, due_s, lists[due_s])))
        one["limit"], one["seed"] = special.ndtr(_sigmas(scenario, number, due_s) - LIMIT_SIGMAS), seed
    return scored | {"km2_months": area_km2(scenario) * end_s / MONTH_S}


def _sigmas(scenario: Scenario, number: int, t_s: float) -> float:
    """A crevasse's signal over the ranging noise, for a test that is told its line, its start and the flow around.

    Only each link's bias is unknown.
    """
    table, xy = scenario.crevasses[number], scenario.ice.xy
    (a, b), shares = staged.pairs_of(xy).T, scenario.ice.partings.shares[:, number]
    effects = (shares[b] - shares[a]) * ((xy[b] - xy[a]) @ table.axes[1]) / staged.lengths(xy, a, b)
    opening_m = table.opening_m(np.arange(0, t_s - _LAG_DAYS * DAY_S, DAY_S / RESULTS_A_DAY))
    return np.sqrt(HEARD * len(opening_m) * opening_m.var() * (effects**2).sum()) / scenario.hardware.ranging.sigma_m


@main.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--seed", default=1, show_default=True)
@click.option("--stakes", default=20_000, show_default=True)
@click.option("--days", default=120, show_default=True)
def record(run: Path, seed: int, stakes: int, days: int) -> None:
    """Makes up a season's record for benchmarks/field_speed.py, with a crevasse for each thousand stakes."""
    season = draw(seed, stakes, days, max(stakes // 1000, 1), 60)
    plan = replace(season, settings={key: season.settings[key] for key in ("duration_s", "crs")})
    with tempfile.TemporaryDirectory() as scratch:
        write_record(load_scenario(season.write(scratch)), run, load_scenario(plan.write(scratch)))
    (run / ENDS_FILE).write_text(" ".join(far_ends(Survey([run]), days * DAY_S)))


if __name__ == "__main__":
    main()
