"""Scores a crevasse's listed width and rate after its stakes were moved: `python -m benchmarks.replanting --help`.

Each seed draws a layout, a crevasse, and one or two visits by a crew.
"""

import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks import staged
from icestake.engines.sim import run_sim
from icestake.field import survey as field
from icestake.field.crevasses.inventory import Crevasse
from icestake.record.crevasse_scores import RATE_S, showing
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Survey
from icestake.world.scenario import Scenario, load_scenario
from icestake.world.tables import Stakes

MOVES = "both banks", "a few", "a row", "a group", "scattered", "each its own way", "all", "none", "a row, a little"
DAYS, ASKED_DAYS = 30, (16.5, 18, 21, 25, 30)
_ORIGIN = np.array([426e3, 5150e3])
_WRONG_M = 1.0
_STAKES_A_VISIT = 12  # that are moved each its own way


def draw(seed: int, move: str) -> Survey:
    """The crevasse opens from day 3. Half of them stop before the crew comes, on about day 15."""
    rng = np.random.default_rng([seed, MOVES.index(move)])
    columns, rows, step_m = int(rng.integers(10, 14)), int(rng.integers(7, 11)), rng.uniform(38, 50)
    xy = staged.grid(columns, rows, rng, rng.uniform(0.08, 0.35), step_m)
    turn = np.exp(1j * (np.pi / 2 + rng.choice([0, 1]) * rng.uniform(-1, 1)))  # of the crevasse
    middle = step_m * complex(columns // 2 - 0.5, (rows - 1) / 2)
    tips = middle + turn * rng.choice([110, 150, 400]) * np.array([-1, 1])
    stop_day = rng.choice([13, DAYS])
    growth = [{"at_s": int(stop_day * DAY_S), "opening_m": round(rng.uniform(0.06, 0.16) * (stop_day - 3), 2)}]
    line = (_ORIGIN + np.c_[tips.real, tips.imag]).tolist()
    faults: list[dict[str, Any]] = []
    for day in (rng.uniform(14.5, 15.5), rng.uniform(19.5, 23))[: rng.choice([1, 1, 2])]:
        off_s = int(rng.choice([0, 21_600, 43_200]))
        for is_moved, by_m in _visit(move, (xy @ (1, 1j) - middle) / turn / step_m, rng):
            by_m, select = by_m * turn, {"ids": [f"S{row}" for row in np.flatnonzero(is_moved)]}
            times = {"start_s": round(day * DAY_S), "duration_s": off_s}
            faults += [{"kind": "move", **times, "by_m": [by_m.real, by_m.imag], "select": select}] * bool(
                is_moved.any()
            )
    count, shear = len(xy), rng.choice([0, 1]) * rng.uniform(0, 0.0004)
    gps = np.isin(range(count), [0, rows - 1, 2 * rows + 3, count - 2 * rows - 4, count - rows, count - 1])
    columns_of = *(_ORIGIN + xy).T, np.full(count, 2900.0), gps, 0.3 + shear * xy[:, 1], *np.zeros((2, count))
    settings = {"seed": seed, "duration_s": DAYS * DAY_S, "round_s": 21_600, "terrain": {"max_speed_m_per_day": 0.7}}
    settings |= {"fault": faults, "crevasse": [{"line": line, "start_s": 3 * DAY_S, "growth": growth}]}
    return Survey(Stakes([f"S{row}" for row in range(count)], *columns_of, [()] * count), settings)


def _visit(move: str, at: np.ndarray, rng: np.random.Generator) -> Iterator[tuple[np.ndarray, complex]]:
    """Which stakes go how far. `at` is in spacings along the crevasse, and to its left."""

    def any_way() -> complex:
        return complex(np.exp(rng.uniform(np.log(2), np.log(15)) + 2j * np.pi * rng.random()))

    left, right, back_m = (at.imag > 0) & (at.imag < 1), (at.imag < 0) & (at.imag > -1), 1j * abs(any_way())
    if move == "both banks":
        is_along = np.abs(at.real) < rng.choice([2, 99])
        yield from ((left & is_along, back_m + rng.normal()), (right & is_along, -back_m + rng.normal()))
    elif move == "a few":
        yield left & (np.abs(at.real - rng.uniform(-1, 1)) < rng.uniform(1, 2.2)), rng.choice([back_m, any_way()])
    elif move == "a row":
        yield left, rng.choice([back_m, -back_m / 2, any_way()])
    elif move == "a row, a little":
        yield left, rng.uniform(0.5, 1.5) * rng.choice([1j, -1j, np.exp(2j * np.pi * rng.random())])
    elif move == "a group":
        yield np.abs(at - complex(*rng.uniform(-1.5, 1.5, 2))) < rng.uniform(1.5, 3), any_way()
    elif move in ("scattered", "each its own way"):
        order = rng.permutation(len(at)) if move == "scattered" else np.argsort(np.abs(at.imag) + np.abs(at.real) / 3)
        yield from ((np.arange(len(at)) == row, any_way()) for row in order[:_STAKES_A_VISIT])
    elif move == "all":
        yield np.ones(len(at), bool), any_way()


def staged_lists(scenario: Scenario) -> Callable[[float], list[Crevasse]]:
    """Odd seeds have a mean a day. A moved stake is not read while it is off, and has no place for 12 hours more."""
    rng, is_daily, track = np.random.default_rng(scenario.seed), scenario.seed % 2, scenario.ice.positions

    def are_moving(stakes: np.ndarray, t_s: np.ndarray | float, longer_s: float = 0.0) -> np.ndarray:
        are = np.zeros(len(stakes), bool)
        for fault, rows in scenario.faults:
            are |= np.isin(stakes, rows) & (fault.start_s <= t_s) & (t_s < fault.end_s + longer_s)
        return are

    def places(t_s: float) -> np.ndarray:
        xy = staged.places(track, t_s, np.random.default_rng([scenario.seed, round(t_s)]))
        return np.where(are_moving(np.arange(len(xy)), t_s, DAY_S / 2)[:, None], np.nan, xy)

    each_day = 12 if is_daily else 4
    times_s = np.arange(1, each_day * DAYS + 1) * DAY_S / each_day
    links = staged.readings(track, times_s, rng, wild=0.001 * (not is_daily))
    link = links.link_of(np.arange(len(links.t_s)))
    links = links.without(are_moving(links.a[link], links.t_s) | are_moving(links.b[link], links.t_s))
    return partial(staged.inventory(staged.daily_means(links) if is_daily else links, places).at, with_history=False)


def faults_of(scenario: Scenario, t_s: float, listed: list[Crevasse]) -> Iterator[str]:
    """What is wrong with the list at that time."""
    (table,) = scenario.crevasses
    sure = [each for each in listed if each.state != "suspected"]
    own = showing(scenario, table, t_s, sure)
    if any(each.opening_m.low > 0 for each in sure if each.id not in {one.id for one in own}):
        yield "false line"
    if not own:
        yield "not listed"
    width_m = float(table.opening_m(t_s))
    m_per_day = (width_m - float(table.opening_m(t_s - RATE_S))) / RATE_S * DAY_S
    if any(each.opening_m.value > width_m + _WRONG_M for each in own) or any(
        each.opening_m.value < width_m - _WRONG_M for each in own[:1]
    ):
        yield "a metre off"
    for each in own[:1]:
        if not each.opening_m.low <= width_m <= each.opening_m.high:
            yield "width outside"
        if not each.m_per_day.low <= m_per_day <= each.m_per_day.high:
            yield "rate outside"
        if each.state in ("closing", "closed") or (each.state == "opening" and not m_per_day):
            yield "wrong state"


def _tried(folder: Path, is_sim: bool, says_each: bool, move: str, seed: int) -> tuple[Counter[str], list[float]]:
    folder /= f"{move.replace(',', '').replace(' ', '-')}-{seed}"
    scenario = load_scenario(draw(seed, move).write(folder))
    if is_sim and not (folder / "run").exists():
        run_sim(scenario, folder / "run", 1)
    at = partial(field.Survey([folder / "run"]).inventory.at, with_history=False) if is_sim else staged_lists(scenario)
    counts, spans_m = Counter[str](), []
    for day in ASKED_DAYS:
        counts.update(wrong := list(faults_of(scenario, day * DAY_S, listed := at(day * DAY_S))))
        spans_m += [each.opening_m.high - each.opening_m.low for each in listed[:1]]
        if wrong and says_each:
            said = [(each.state, *(np.round(one, 2).tolist() for one in each[5:7])) for each in listed]
            click.echo(
                f"{folder.name}, day {day}, {scenario.crevasses[0].opening_m(day * DAY_S):.2f} m: {wrong} {said}"
            )
    return counts, spans_m


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=10, show_default=True)
@click.option("--move", "moves", type=click.Choice(MOVES), multiple=True, default=MOVES)
@click.option("--sim", "is_sim", is_flag=True, help="Run real stakes. Default: stage their record.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs in this folder, and use those it has.")
@click.option("--each", is_flag=True, help="Print every wrong answer.")
@click.option("--jobs", default=2, show_default=True)
def main(seed: int, seeds: int, moves: tuple[str, ...], is_sim: bool, keep: Path | None, each: bool, jobs: int) -> None:
    kinds = "not listed", "a metre off", "width outside", "rate outside", "wrong state", "false line"
    rows = [
        f"{f'of {seeds * len(ASKED_DAYS)} answers':17}" + "".join(f"{kind:>15}" for kind in (*kinds, "interval, m"))
    ]
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(jobs) as pool:
        tried = partial(_tried, keep or Path(scratch), is_sim, each)
        results = {move: pool.map(partial(tried, move), range(seed, seed + seeds)) for move in moves}
        for move, own in results.items():
            counts, spans_m = zip(*own, strict=True)
            total = sum(counts, Counter[str]())
            figures = "".join(f"{total[kind]:15}" for kind in kinds)
            rows.append(f"{move:17}{figures}{np.median(np.concatenate(spans_m)):15.2f}")
    click.echo("\n".join(rows))


if __name__ == "__main__":
    main()
