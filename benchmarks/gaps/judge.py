"""Runs a story, and finds where a route could have crossed one of its gaps after the news was due."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np
import shapely

from benchmarks.gaps.draw import BOOKED_ROUNDS, Story
from benchmarks.staged_seasons import write_record
from icestake.engines.backhaul import IMPORT_ROUNDS, Backhaul
from icestake.engines.sim import run_sim
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.record.handhelds import handheld_rows
from icestake.stake.ports import DAY_S
from icestake.stake.radio.link import RANGE_AGAIN_S
from icestake.stake.uplink.periods import lease_s
from icestake.world.scenario import load_scenario

LOOKS = 10  # at the central map and the office's
_MARGIN_M = 5.0  # that a route keeps by default
_NEWS_ROUNDS = 30
_BESIDE_M = 60.0  # a listed line so near a gap is that gap


class Miss(NamedTuple):
    map: str
    t_s: float
    open_m: float  # of gaps that were due, and that a route could cross


class Verdict(NamedTuple):
    misses: list[Miss]
    judged: dict[str, int]  # by map: the looks at which a gap was due, and some ground was clear
    clear_share: float  # of the most that the central map showed, at the end
    widths_inside: list[bool]
    false: int  # lines at the end that are sure of a width, and lie beside no gap


def allowed_s(story: Story) -> dict[str, float]:
    """For each map: from a gap's reaching its width, with no outage, until its links are read and the news has come.

    A link that changes slowly is stored as a daily mean, as are all links of a staged record.
    """
    round_s, is_sudden = story.tempo.round_s, story.kinds[0] in ("sudden", "slab")
    ranged_s = _NEWS_ROUNDS * round_s + RANGE_AGAIN_S * (not is_sudden)
    read_s = ranged_s if is_sudden and not story.tempo.is_staged else 2 * DAY_S if story.tempo.is_staged else DAY_S
    allowed = {"central": read_s, "office": read_s + lease_s(round_s), "handheld": ranged_s + _NEWS_ROUNDS * round_s}
    return allowed | {"driver's": BOOKED_ROUNDS * round_s if is_sudden else allowed["handheld"]}


def play(story: Story, folder: Path) -> None:
    """Leaves `run`, and in `offices` a copy of the office from each look."""
    scenario, run = load_scenario(story.survey().write(folder)), folder / "run"
    if story.tempo.is_staged:
        write_record(scenario, run)
    else:
        office, backup, receipts = run / "office", folder / "backup", Backhaul.receipts
        copies = [(t_s, office, folder / "offices" / f"{t_s:.0f}") for t_s in _looks_s(story)]
        if story.restore_s:
            copies += zip(story.restore_s, (office, backup), (backup, office), strict=True)
        copies.sort()

        def copying(backhaul: Backhaul, t_s: float) -> dict[str, list[bytes]]:
            given = receipts(backhaul, t_s)
            while copies and copies[0][0] <= t_s:
                _, source, target = copies.pop(0)
                backhaul.flush()
                shutil.rmtree(target, ignore_errors=True)
                shutil.copytree(source, target)
            return given

        with mock.patch.object(Backhaul, "receipts", copying):
            run_sim(scenario, run, 1)
    for t_s, area in story.inspections:
        record_inspection([run, *folder.glob("offices/*")], t_s, 2 * story.end_s, "Sound", area)


def judge(story: Story, folder: Path) -> Verdict:
    moments = list(Survey([folder / "run"]).moments(_looks_s(story)))
    central = [(moment.t_s, moment.ground().clear) for moment in moments]
    maps = {"central": central, "office": [*_offices(folder)], "handheld": [], "driver's": []}
    for row in handheld_rows([folder / "run"]):
        maps["handheld" if row["handheld"] == "team" else "driver's"].append(
            (row["t_s"], shapely.from_wkb(row["clear"]))
        )
    misses, judged = [], {}
    for name, looks in maps.items():
        judged[name] = 0
        for t_s, clear in looks:
            known_s = story.known_by_s(t_s, allowed_s(story)[name])
            due = shapely.union_all([gap.line(t_s, known_s) for gap in story.gaps])
            if due.length and clear.area:
                judged[name] += 1
                if open_m := clear.buffer(-_MARGIN_M).intersection(due).length:
                    misses.append(Miss(name, t_s, open_m))
    widths = [each for moment in moments for each in _widths_inside(story, moment.t_s, moment.listed)]
    t_s, sure = moments[-1].t_s, [each for each in moments[-1].listed if each.opening_m.low > 0]
    false = sum(not any(gap.line(t_s).dwithin(each.line, _BESIDE_M) for gap in story.gaps) for each in sure)
    return Verdict(misses, judged, central[-1][1].area / max(1, *(clear.area for _, clear in central)), widths, false)


def _looks_s(story: Story) -> list[float]:
    """Each comes just after an import."""
    every_s = IMPORT_ROUNDS * story.tempo.round_s
    return (np.linspace(0, story.end_s - every_s / 2, LOOKS + 1)[1:] // every_s * every_s).tolist()


def _offices(folder: Path) -> Iterator[tuple[float, shapely.Geometry]]:
    for t_s, office in sorted((float(each.name), each) for each in folder.glob("offices/*")):
        if any(office.glob("estimates/*.parquet")):
            survey = Survey([office])
            survey.present_s = max(survey.present_s, t_s)  # a real office has a clock, and a rehearsal's has none
            yield t_s, survey.at(t_s).ground().clear


def _widths_inside(story: Story, t_s: float, listed: list[Crevasse]) -> Iterator[bool]:
    """For each gap that is listed, by the line that lies most beside it."""
    for gap in story.gaps:
        beside = gap.line(t_s).buffer(_BESIDE_M)
        own = [each for each in listed if each.line.intersection(beside).length > each.line.length / 2]
        if own and gap.from_s < t_s:
            _, low_m, high_m = max(own, key=lambda each: each.line.intersection(beside).length).opening_m
            yield bool(low_m <= gap.width_m(t_s) * gap.shares.max() <= high_m)
