"""What a season is asked for, beside the promises."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.closed_ground import shares
from benchmarks.whole_season.costs import COSTS_FILE
from icestake.field.survey import Survey
from icestake.record.crevasse_scores import crevasse_scores
from icestake.stake.ports import DAY_S
from icestake.world.scenario import Scenario, load_scenario

_WEEK_S = np.arange(-6.6, 0, 1.1) * DAY_S  # before its end: seven looks, at different hours
_COST_DAYS = 14  # storms and speed-ups come round in so many


def measures(folder: Path, days: list[int]) -> Iterator[str]:
    scenario = load_scenario(folder / "scenario.toml")
    central, office = Survey([folder / "run"]), Survey([folder / "run" / "office"])
    for name, survey in (("central", central), ("office", office)):
        for day in days:
            yield f"{name}, week to day {day}: {_week(scenario, survey, day * DAY_S + _WEEK_S)}"
        yield from _crevasses(scenario, survey, days[-1] * DAY_S)
    yield _batteries(scenario, central)
    yield from _costs(folder)


def _week(scenario: Scenario, survey: Survey, times_s: np.ndarray) -> str:
    """A living stake is one that no fault has killed. It may be silenced by a storm, or have a flat battery."""
    usable, causes = [], []
    for moment in survey.moments(times_s[(times_s > 0)].tolist()):
        dead = [rows for fault, rows in scenario.faults if fault.kind == "crash" and fault.start_s < moment.t_s]
        living = np.setdiff1d(range(len(scenario.stakes)), np.concatenate([[], *dead]))
        usable.append(np.isin(living, moment.stakes.stake[moment.usable]).mean())
        causes.append(shares(moment, scenario.ice.positions(moment.t_s)))
    means = {cause: np.mean([each[cause] for each in causes]) for cause in causes[0]}
    said = ", ".join(f"{cause} {share:.1%}" for cause, share in means.items() if share)
    return f"{np.mean(usable):.1%} of the living usable; {said}"


def _crevasses(scenario: Scenario, survey: Survey, end_s: float) -> Iterator[str]:
    times_s = np.arange(end_s, 0, -5 * DAY_S)[::-1].tolist()
    scores = crevasse_scores(scenario, {moment.t_s: moment.crevasses for moment in survey.moments(times_s)})
    for one in scores["each"]:
        said = f"  the crevasse of {one['length_m']:.0f} m, {one['opening_m']:.2f} m wide: "
        if not one["listed_as"]:
            yield said + "not listed"
            continue
        yield said + (
            f"listed after {one['days_to_find']:.1f} days, now as {np.round(one['listed_opening_m'], 2)}; "
            f"{one['widths_inside']} widths and {one['rates_inside']} rates of {one['intervals']} held"
        )
    yield f"  {len(scores['false'])} false"


def _batteries(scenario: Scenario, survey: Survey) -> str:
    """At each one's mean power until it last drew any."""
    stakes, battery_wh, last = scenario.stakes, survey.sheet.power.battery_wh, dict[str, dict[str, float]]()
    for row in survey.record.table("energy").sort_by("t_s").to_pylist():
        if row["wh"] > last.get(row["stake"], {"wh": 0.0})["wh"]:
            last[row["stake"]] = row
    plain = [last[stakes.ids[row]] for row in np.flatnonzero(~stakes.gps & stakes.in_group("living"))]
    days = np.array([battery_wh / row["wh"] * row["t_s"] / DAY_S for row in plain])
    return (
        f"batteries without GPS last {days.min():.0f} to {days.max():.0f} days, median {np.median(days):.0f}; "
        f"{np.mean(days >= 120):.0%} last 120"
    )


def _costs(folder: Path) -> Iterator[str]:
    """The first day, with its cold start, is left out."""
    days, cpu_s, mib = np.loadtxt(folder / COSTS_FILE, delimiter=",", ndmin=2).T
    for first in range(1, len(days), _COST_DAYS):
        own = slice(first, first + _COST_DAYS)
        mean_s, span = np.diff(cpu_s, prepend=0)[own].mean(), f"days {days[own][0]:.0f} to {days[own][-1]:.0f}"
        yield f"{span}: {mean_s:.0f} CPU s a day, {mib[own].max():.0f} MiB"
