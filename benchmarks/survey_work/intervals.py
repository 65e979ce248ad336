"""Whether the report's intervals hold the truth, and how much wider they are than its errors."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

import icestake
from benchmarks.survey_work.seasons import ice_at
from icestake.field.report.figures import Figures
from icestake.field.report.growth import LATELY_S
from icestake.field.report.strain import YEAR_DAYS
from icestake.record.crevasse_scores import RATE_S, showing, true_line
from icestake.stake.ports import DAY_S
from icestake.world.scenario import Scenario

Row = dict[str, float | str]


def judge(scenario: Scenario, run: Path) -> list[Row]:
    """Of the whole season, and of its last ten days."""
    now = icestake.open_run(run).at()
    whole, lately = (Figures(now.moment, from_s) for from_s in (0.0, now.t_s - 10 * DAY_S))
    rows = [*_crevasses(scenario, whole), *_strain(scenario, whole, ""), *_velocities(scenario, whole, "")]
    return [*rows, *_strain(scenario, lately, ", ten days"), *_velocities(scenario, lately, ", ten days")]


def _row(kind: str, interval: tuple[float, float, float], true: float) -> Row:
    value, low, high = interval
    return {"kind": kind, "holds": low <= true <= high, "error": abs(value - true), "half": (high - low) / 2}


def _crevasses(scenario: Scenario, figures: Figures) -> Iterator[Row]:
    end_s, growth = figures.moment.t_s, {each.crevasse.id: each for each in figures.growth}
    for table in scenario.crevasses:
        for listed in showing(scenario, table, end_s, figures.moment.crevasses)[:1]:
            true_m = true_line(scenario, table, end_s).length / scenario.map_scale
            if length_m := growth[listed.id].length_m:
                yield _row("length, m" if length_m.high < np.inf else "length, with no top", length_m, true_m)
            if lately := growth[listed.id].lately_m_per_day:
                opened_m = np.ptp(table.opening_m(np.array([end_s - LATELY_S, end_s])))
                yield _row("rate, ten days, m/day", lately, opened_m / LATELY_S * DAY_S)
            for t_s, _, opening_m, m_per_day in growth[listed.id].days:
                yield _row("width, m", opening_m, float(table.opening_m(t_s)))
                times_s = np.linspace(max(t_s - RATE_S, 0), min(t_s + RATE_S, end_s), 2)
                if m_per_day:
                    yield _row("rate, m/day", m_per_day, np.ptp(table.opening_m(times_s)) / np.ptp(times_s) * DAY_S)


def _strain(scenario: Scenario, figures: Figures, label: str) -> Iterator[Row]:
    """The truth is the plane through the true motion of the ice under each square's stakes."""
    strain, links, (from_s, to_s) = figures.strain, figures.moment.survey.links, (figures.from_s, figures.moment.t_s)
    before, after = ice_at(scenario, from_s), ice_at(scenario, to_s)
    for square in range(len(strain.corner)):
        own = strain.links[strain.square == square]
        stakes = np.union1d(links.a[own], links.b[own])
        middle = (before[stakes] + after[stakes]) / 2
        terms = np.column_stack([middle - middle.mean(axis=0), np.ones(len(stakes))])
        gradient = np.linalg.lstsq(terms, (after - before)[stakes])[0][:2] * YEAR_DAYS * DAY_S / (to_s - from_s)
        (second, first), ways = np.linalg.eigh((gradient + gradient.T) / 2)
        yield _row(f"strain{label}, a year", strain.first[square], first)
        yield _row(f"strain{label}, a year", strain.second[square], second)
        off_deg = (np.degrees(np.arctan2(*ways[:, 1])) - strain.bearing_deg[square] + 90) % 180 - 90
        yield _row(
            f"its bearing{label}", (0, -strain.bearing_error_deg[square], strain.bearing_error_deg[square]), off_deg
        )


def _velocities(scenario: Scenario, figures: Figures, label: str) -> Iterator[Row]:
    for row in figures.velocities.table.to_pylist():
        stake = scenario.stakes.index[row["id"]]
        gone_m = (ice_at(scenario, row["t_s"]) - ice_at(scenario, row["from_s"]))[stake] / scenario.map_scale
        for axis, true in zip("xy", gone_m * DAY_S / (row["t_s"] - row["from_s"]), strict=True):
            interval = tuple(row[f"v{axis}_{end}m_per_day"] for end in ("", "low_", "high_"))
            yield _row(f"velocity{label}, m/day", interval, true)


def table(rows: list[Row]) -> str:
    lines = [f"{'':28} intervals   hold  median error  nine in ten  median half-width"]
    for kind in sorted({row["kind"] for row in rows}):
        holds, error, half = np.array(
            [[row[name] for name in ("holds", "error", "half")] for row in rows if row["kind"] == kind]
        ).T
        lines.append(
            f"{kind:28} {len(holds):9,} {holds.mean():6.1%} {np.median(error):13.3g} {np.quantile(error, 0.9):12.3g} "
            f"{np.median(half):18.3g}"
        )
    return "\n".join(lines)
