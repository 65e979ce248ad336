"""Adds gaps to staged seasons on rough ice, and counts those that stay clear: `python -m benchmarks.gaps.rough`."""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import shapely
from scipy.interpolate import LinearNDInterpolator

from benchmarks.staged_seasons import draw, write_record
from icestake.field.survey import Moment, Survey
from icestake.stake.ports import DAY_S
from icestake.world.builtin import sites
from icestake.world.scenario import Scenario, load_scenario

KINDS = "sound", "single", "field"
_STAKES = 600
_SINGLES, _FIELDS, _GAPS_A_FIELD = 10, 2, 7
_HALF_M, _APART_M = 75.0, (30.0, 75.0)
_AT_THE_WIDEST = 1.05  # times the width that is asked about
_NEWS_DAYS = 2


class Trial(NamedTuple):
    kind: str
    day: int
    seed: int
    width_m: float
    data: Path | None = None

    @property
    def name(self) -> str:
        return f"{self.data.name if self.data else 'valley'}-{self.kind}-{self.day}-{self.seed}-{self.width_m:g}"

    def played(self, folder: Path) -> tuple[Moment, list[shapely.LineString]]:
        """On its last day; and the part of each gap that is wide enough, where its ice then is."""
        if not (run := folder / self.name / "run").exists():
            season = draw(self.seed, _STAKES, self.day, 0, 60, self.data)
            season.settings["crevasse"] = self.gaps(season.stakes.xy)
            write_record(load_scenario(season.write(run.parent)), run)
        scenario, moment = load_scenario(run.with_name("scenario.toml")), Survey([run]).at()
        return moment, wide_parts(scenario, self.width_m, moment.t_s)

    def gaps(self, xy: np.ndarray, slip: float = 0.0) -> list[dict[str, Any]]:
        """At any place and angle, so some lie in ice that shrinks. Each grows evenly from a day in the first third."""
        rng, tables = np.random.default_rng([self.seed, self.day]), []
        count, side_by_side = {"sound": (0, 0), "single": (_SINGLES, 1), "field": (_FIELDS, _GAPS_A_FIELD)}[self.kind]
        around = sites.neighbour_counts(xy, xy, _HALF_M)
        inland = xy[around >= np.quantile(around, 0.4)]
        widest_m = _AT_THE_WIDEST * self.width_m
        growth = [{"at_s": (self.day - _NEWS_DAYS) * DAY_S, "opening_m": widest_m, "slip_m": slip * widest_m}]
        for middle in inland[sites.farthest(inland, count, rng.choice(inland, 1))] @ (1, 1j) if count else ():
            turn, apart_m = np.exp(2j * np.pi * rng.random()), rng.uniform(*_APART_M)
            middle, start_s = middle + complex(*rng.uniform(-20, 20, 2)), round(rng.uniform(0, self.day / 3) * DAY_S)
            for number in np.arange(side_by_side) - (side_by_side - 1) / 2:
                tips = middle + turn * (1j * number * apart_m + np.array([-1, 1]) * _HALF_M * (1 + (side_by_side > 1)))
                tables.append({"line": np.c_[tips.real, tips.imag].tolist(), "start_s": start_s, "growth": growth})
        return tables


def wide_parts(scenario: Scenario, width_m: float, t_s: float) -> list[shapely.LineString]:
    """Only those among the stakes."""
    xy, along, lines = scenario.ice.xy, np.linspace(-1, 1, 101), []
    carried = LinearNDInterpolator(xy, scenario.ice.positions(t_s))
    for table in scenario.crevasses:
        first, last = np.array(table.line)
        shares = along[(1 - along**4) * table.opening_m(t_s) >= width_m]
        points = carried((first + last) / 2 + np.outer(shares, last - first) / 2)
        if len(points := points[np.isfinite(points[:, 0])]) > 1:
            lines.append(shapely.LineString(points))
    return lines


def _score(folder: Path, trial: Trial) -> tuple[int, int, float]:
    """Gaps of which some part is clear, all gaps, and the share of the usable stakes that stand on clear ground."""
    moment, gaps = trial.played(folder)
    clear, stakes = moment.ground().clear, moment.stakes.take(moment.usable)
    is_open = shapely.intersects(clear, np.array(gaps, object))
    return int(is_open.sum()), len(gaps), float(shapely.intersects_xy(clear, stakes.x, stakes.y).mean())


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=3, show_default=True)
@click.option("--day", "days", multiple=True, default=(30, 60, 119), show_default=True)
@click.option("--width", "width_m", default=2.0, show_default=True, help="In metres.")
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="A glacier's outline.geojson and field.csv.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs in this folder, and use those it has.")
@click.option("--jobs", default=2, show_default=True)
def main(
    seed: int, seeds: int, days: tuple[int, ...], width_m: float, data: Path | None, keep: Path | None, jobs: int
) -> None:
    """Single gaps are 150 m long. Those of a field are 300 m long, and 30 to 75 m apart."""
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(jobs) as pool:
        for day, kind in product(days, KINDS):
            trials = [Trial(kind, day, each, width_m * (kind != "sound"), data) for each in range(seed, seed + seeds)]
            is_open, gaps, shares = np.transpose([*pool.map(partial(_score, keep or Path(scratch)), trials)])
            gapped = f"{is_open.sum():.0f} of {gaps.sum():.0f} gaps are partly clear; " * (kind != "sound")
            click.echo(f"day {day}, {kind}: {gapped}{shares.mean():.0%} of the usable stakes stand on clear ground")


if __name__ == "__main__":
    main()
