"""A run as the field teams may know it: the stakes' estimates and readings, and the plan. Never the truth."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.field.crevasses import Crevasse, find_crevasses
from icestake.field.histories import Histories, read_histories
from icestake.field.rates import Ranging, Rates, link_rates, tame
from icestake.field.zones import Zones, find_zones, is_silent
from icestake.record.estimates import Estimates
from icestake.record.run import open_run
from icestake.world.run_folder import read_run

STATES = ("usable", "silent", "ambiguous", "wide", "lost")


class Survey:
    """The folders of one run. Of its scenario, only what a team would know is kept."""

    def __init__(self, runs: Sequence[Path]) -> None:
        run = open_run(runs)
        scenario = run.scenario
        self.runs = list(runs)
        source = Path(read_run(runs[0]).get("scenario", "scenario"))
        self.name = source.stem if source.stem != "scenario" else source.parent.name or runs[0].resolve().name
        self.crs, self.box, self.sheet = scenario.crs, scenario.box, scenario.sheet
        self.round_s = scenario.round_s
        self.gps, self.planted_s = scenario.stakes.gps, scenario.stakes.planted_s
        self.record = run.record
        if self.record.last_t_s is None:
            raise UserError(f"{runs[0]} holds no estimates yet; try again after its first round")
        self.latest_s = max(math.ceil(self.record.last_t_s / self.round_s), 1) * self.round_s

    @cached_property
    def links(self) -> Histories:
        return read_histories(self.record)

    @cached_property
    def ranging(self) -> Ranging:
        return tame(self.links, self.sheet)

    def at(self, t_s: float | None = None) -> "Moment":
        """By default, the end of the newest round on record."""
        t_s = self.latest_s if t_s is None else t_s
        return Moment(self, t_s, self.record.snapshot(t_s))

    def moments(self, times_s: Sequence[float]) -> Iterator["Moment"]:
        for t_s, stakes in zip(times_s, self.record.snapshots(times_s), strict=True):
            yield Moment(self, t_s, stakes)


@dataclass(frozen=True, eq=False)
class Moment:
    """The survey at one time, with every estimate carried forward to then."""

    survey: Survey
    t_s: float
    stakes: Estimates

    @property
    def states(self) -> np.ndarray:
        """Each stake's place in `STATES`."""
        stakes = self.stakes
        longest_m = np.zeros(len(stakes))
        np.maximum.at(longest_m, stakes.owner, stakes.ellipses[:, 2:4].max(axis=1))
        silent = is_silent(stakes, self.survey.round_s)
        lost = ~(stakes.reach_m < math.inf) | (longest_m >= 1000)
        ambiguous = stakes.reach_m > 4 * longest_m
        cases = {"usable": stakes.usable & ~silent, "lost": lost, "silent": silent, "ambiguous": ambiguous}
        return np.select(list(cases.values()), [STATES.index(name) for name in cases], STATES.index("wide"))

    @property
    def unpublished(self) -> np.ndarray:
        """Stakes that are planted and have no estimate in these folders."""
        return np.setdiff1d(np.flatnonzero(self.survey.planted_s < self.t_s), self.stakes.stake)

    @property
    def planted(self) -> int:
        return len(self.stakes) + len(self.unpublished)

    def silent_near(self, shape: shapely.Geometry) -> int:
        """How many silent stakes lie within half the radio's range."""
        silent = self.stakes.take(self.states == STATES.index("silent"))
        return int(
            shapely.dwithin(shape, shapely.points(silent.x, silent.y), self.survey.sheet.radio.range_m / 2).sum()
        )

    def zones(self) -> Zones:
        survey = self.survey
        return find_zones(self.stakes, survey.links, self.t_s, survey.round_s, survey.sheet, len(self.unpublished))

    def rates(self) -> Rates:
        return link_rates(self.survey.ranging, self.t_s, self.stakes)

    def crevasses(self, rates: Rates | None = None) -> list[Crevasse]:
        return find_crevasses(rates or self.rates(), self.stakes, self.survey.sheet.radio.range_m)


def time_text(t_s: float) -> str:
    """Such as `8 h 00 min` or `12 d 06 h`."""
    minutes, seconds = divmod(round(t_s), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    parts = [f"{days} d {hours:02} h"] if days else [f"{hours} h"]
    parts += [f"{minutes:02} min"] * bool(minutes or seconds or not days) + [f"{seconds:02} s"] * bool(seconds)
    return " ".join(parts)
