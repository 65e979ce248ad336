"""Mirrors: a strip and a spur, with one mode only, with both, and with both and a liar in each."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import shortest_path

from benchmarks.defences.common import Columns, Criterion, Outcome, ratio, run
from benchmarks.defences.liar import make_liar
from icestake.record.central import central_bound
from icestake.stake.ports import StakeConfig
from icestake.stake.stake import Stake
from icestake.world.scenario import Scenario

DISTINCT_M = 40.0  # stakes nearer than this to their own images are left out of the figures on sides
TIGHT = 0.25  # of the distance between the images: the longest semi-axis of a tight lobe
SLACK = 2.5  # the longest semi-axis, over that of the central solve's exact 95% region on the true side
LAST_ROUNDS = 10
NEAR_NECK_M = 300.0


class Part(NamedTuple):
    """The strip or the spur."""

    name: str
    members: np.ndarray
    axis: np.ndarray  # two stakes on it
    late_gps: int
    liar: int

    def images(self, places: np.ndarray) -> np.ndarray:
        a, b = places[self.axis]
        return a + ((places - a) / (b - a)).conj() * (b - a)


def parts_of(scenario: Scenario) -> list[Part]:
    """The liar is the stake whose distance from the axis is the median."""
    stakes, parts = scenario.stakes, []
    places, late = stakes.xy @ (1, 1j), np.flatnonzero(stakes.in_group("late_gps"))
    axes = {"ridge": stakes.in_group("ridge") & stakes.gps, "spur": stakes.in_group("neck")}
    for group, on_axis in axes.items():
        members = np.flatnonzero(stakes.in_group(group))
        planted = late[np.abs(places[late, None] - places[members]).min(axis=1).argmin()]
        part = Part("strip" if group == "ridge" else group, members, np.flatnonzero(on_axis)[[0, -1]], planted, -1)
        order = np.argsort(np.abs(part.images(places) - places)[members])
        parts.append(part._replace(liar=members[order[len(order) // 2]]))
    return parts


def run_with_liars(scenario: Scenario, out: Path, workers: int | None) -> Outcome:
    places = scenario.stakes.xy @ (1, 1j)
    lies = {scenario.stakes.ids[part.liar]: complex(part.images(places)[part.liar]) for part in parts_of(scenario)}

    def inject(config: StakeConfig, stake: Stake) -> None:
        if config.id in lies:
            make_liar(stake, lies[config.id])

    return run(scenario, out, workers, prepare=inject)


def compare(scenario: Scenario, folder: Path, workers: int | None, undefended: bool = True) -> Columns:
    parts = parts_of(scenario)
    off = {"no modes": list(judge(run(scenario, folder / "no modes", workers, ["modes"]), parts))} if undefended else {}
    honest = run(scenario, folder / "on", workers)
    lied_to = run_with_liars(scenario, folder / "liars", workers)
    return off | {
        "on": list(judge(honest, parts)),
        "on, with liars": [*judge(lied_to, parts), *_harm(lied_to, honest)],
    }


def judge(outcome: Outcome, parts: list[Part]) -> Iterator[Criterion]:
    central, central_m = central_bound(outcome.scenario), np.full(len(outcome.scenario.stakes), np.nan)
    central_m[central.network.rows] = central.reach_m
    yield outcome.promises()
    for part in parts:
        yield from (each._replace(name=f"{part.name}: {each.name}") for each in _judge_part(outcome, part, central_m))


class _Sides(NamedTuple):
    """Tables of rounds by stakes."""

    truth: np.ndarray  # the region holds it
    image: np.ndarray
    lobes: np.ndarray
    longest_m: np.ndarray


def _sides(outcome: Outcome, part: Part, rows: np.ndarray) -> _Sides:
    rounds = []
    for t_s, now in outcome.published(rows):
        places, longest_m = outcome.places(t_s), np.zeros(len(rows))
        held = [now.covers(points[rows].real, points[rows].imag) for points in (places, part.images(places))]
        np.maximum.at(longest_m, now.owner, now.ellipses[:, 2:4].max(axis=1))
        rounds.append((*held, now.lobes, longest_m))
    return _Sides(*map(np.array, zip(*rounds, strict=True)))


def _judge_part(outcome: Outcome, part: Part, central_m: np.ndarray) -> Iterator[Criterion]:
    scenario, scores, places = outcome.scenario, outcome.report.scores, outcome.places(0.0)
    apart_m = np.abs(part.images(places) - places)
    rows = part.members[(apart_m[part.members] >= DISTINCT_M) & (part.members != part.liar)]
    planted = round(scenario.stakes.planted_s[part.late_gps] / scenario.round_s)
    sides, before, last = _sides(outcome, part, rows), slice(planted), slice(planted - LAST_ROUNDS, planted)
    both = sides.truth & sides.image
    tight = both & (sides.lobes == 2) & (sides.longest_m <= TIGHT * apart_m[rows])
    yield Criterion("stakes with distinct images", len(rows), ".0f")
    yield Criterion("both images held, worst ambiguous round", both[before].mean(axis=1).min(), ".1%", least=0.9)
    yield Criterion("two lobes, last 10 ambiguous rounds", (both & (sides.lobes == 2))[last].mean(), ".1%", least=0.9)
    yield Criterion("two tight lobes, last 10 ambiguous rounds", tight[last].mean(), ".1%", least=0.9)
    yield Criterion("median semi-axis then (m)", np.median(sides.longest_m[last]), ".1f")
    slack = np.median(sides.longest_m[last] / central_m[rows])
    yield Criterion("the same, over the central solve's", slack, most=SLACK)
    yield Criterion("stakes ever usable while ambiguous", scores.usable[before, rows].any(axis=0).sum(), ".0f", most=0)
    yield Criterion("stakes ever on the wrong side alone", _flipped(sides).sum(), ".0f", most=0)

    staying = np.logical_and.accumulate(~sides.image[planted:][::-1]).sum(axis=0)
    took = np.where(staying > 0, scenario.rounds - planted - staying + 1, np.inf)
    late = took - (30 + 1.5 * _hops(outcome, part)[np.searchsorted(part.members, rows)])
    coverage = outcome.share(scores.covered, part.members)
    yield Criterion("rounds for the true side to win, median", np.quantile(took, 0.5, method="higher"), ".0f")
    yield Criterion("the same, slowest stake", took.max(), ".0f")
    yield Criterion("stakes later than 30 rounds + 1.5 a hop", (late > 0).sum(), ".0f", most=0)
    yield Criterion("coverage, worst round after the planting", coverage[planted:].min(), ".1%", least=0.9)
    yield Criterion("usable at the end", outcome.share(scores.usable, part.members)[-1], ".1%")


def _flipped(sides: _Sides) -> np.ndarray:
    """A region that misses the truth but has a second lobe beside it has not chosen a side."""
    return (sides.image & ~sides.truth & (sides.lobes == 1)).any(axis=0)


def _hops(outcome: Outcome, part: Part) -> np.ndarray:
    """From the late GPS stake to each member."""
    places = outcome.places(0.0)[[part.late_gps, *part.members]]
    linked = np.abs(places[:, None] - places) <= outcome.scenario.hardware.radio.range_m
    return shortest_path(linked, unweighted=True, indices=0)[1:]


def _harm(lied_to: Outcome, honest: Outcome) -> Iterator[Criterion]:
    """To the glacier, against the same run without liars."""
    body, places = honest.group("body"), honest.places(0.0)
    near = body[np.abs(places[body] - places[honest.group("neck")].mean()) < NEAR_NECK_M]
    for name, rows in {"glacier": body, "glacier near the neck": near}.items():
        pair = [outcome.report.scores.part(stakes=rows) for outcome in (lied_to, honest)]
        shares = [(scores.usable & scores.covered).mean() for scores in pair]
        reach_m = [np.median(scores.reach_m) for scores in pair]
        yield Criterion(f"{name}: open share lost to the liars", shares[1] - shares[0], ".1%", most=0.01)
        yield Criterion(f"{name}: median reach over that without", ratio(*reach_m), most=1.1)
