"""Compares the field tools' list of crevasses with those that the scenario states."""

from collections.abc import Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import shapely
from scipy.spatial import KDTree

from icestake.stake.ports import DAY_S
from icestake.world.crevasses import CrevasseTable
from icestake.world.scenario import Scenario

RATE_S = 3 * DAY_S  # the true rate is the mean over so long
MONTH_S = 30 * DAY_S
_BESIDE = 2 / 3  # in radio ranges: a listed line this near a true one is that crevasse
_CARRIERS = 4  # a point of a true line moves with the ice under so many stakes


class Listed(Protocol):
    """Its intervals are a value, a low end and a high end."""

    @property
    def id(self) -> str: ...
    @property
    def first_seen_s(self) -> float: ...
    @property
    def line(self) -> shapely.LineString: ...
    @property
    def opening_m(self) -> tuple[float, float, float]: ...
    @property
    def m_per_day(self) -> tuple[float, float, float]: ...


def crevasse_scores(scenario: Scenario, lists: Mapping[float, Sequence[Listed]]) -> dict[str, Any]:
    """`lists` has the inventory at rising times. Intervals are judged at each, and all else at the last."""
    end_s = max(lists)
    each = [_score(scenario, table, lists) for table in scenario.crevasses]
    true = {name for one in each for name in one["listed_as"]}
    false = [listed.id for listed in lists[end_s] if listed.id not in true]
    figures = {name: sum(one[name] for one in each) for name in ("intervals", "widths_inside", "rates_inside")}
    return figures | {
        "begun": sum(table.start_s < end_s for table in scenario.crevasses),
        "found": sum(bool(one["listed_as"]) for one in each),
        "false": false,
        "false_per_km2_month": len(false) / area_km2(scenario) / (end_s / MONTH_S),
        "times_s": list(lists),
        "each": each,
    }


def area_km2(scenario: Scenario) -> float:
    """Of the squares, a radio range wide, that hold a stake."""
    squares = np.unique(scenario.ice.xy // scenario.map_range_m, axis=0)
    return len(squares) * scenario.hardware.radio.range_m**2 / 1e6


def true_line(scenario: Scenario, table: CrevasseTable, t_s: float) -> shapely.LineString:
    """Where the flow has carried it. A stake that is moved does not take it along."""
    ice = scenario.ice
    points = shapely.get_coordinates(shapely.LineString(table.line).segmentize(table.length_m / 20))
    near = KDTree(ice.xy).query(points, range(1, min(_CARRIERS, len(ice.xy)) + 1))[1]
    return shapely.LineString(points + ice.flowed_m(t_s)[near].mean(axis=1))


def showing(scenario: Scenario, table: CrevasseTable, t_s: float, listed: Sequence[Listed]) -> list[Listed]:
    """Those that lie mostly beside this crevasse, or that it lies mostly beside. The one that covers most is first."""
    if t_s <= table.start_s:
        return []
    line, beside_m = true_line(scenario, table, t_s), _BESIDE * scenario.map_range_m

    def share(of: shapely.LineString, beside: shapely.LineString) -> float:
        return of.intersection(beside.buffer(beside_m)).length / max(of.length, 1e-9)

    near = [each for each in listed if each.line.dwithin(line, beside_m)]
    same = [each for each in near if max(share(each.line, line), share(line, each.line)) > 0.5]
    return sorted(same, key=lambda each: -share(line, each.line))


def _score(scenario: Scenario, table: CrevasseTable, lists: Mapping[float, Sequence[Listed]]) -> dict[str, Any]:
    widths_inside, rates_inside, figures = [], [], dict[str, Any]()
    for t_s, listed in lists.items():
        same, width_m = showing(scenario, table, t_s, listed), float(table.opening_m(t_s))
        from_s = max(t_s - RATE_S, 0.0)
        m_per_day = (width_m - float(table.opening_m(from_s))) / (t_s - from_s) * DAY_S
        figures = {"listed_as": [each.id for each in same], "opening_m": width_m, "m_per_day": m_per_day}
        if same:
            widths_inside.append(same[0].opening_m[1] <= width_m <= same[0].opening_m[2])
            rates_inside.append(same[0].m_per_day[1] <= m_per_day <= same[0].m_per_day[2])
            figures |= {
                "days_to_find": (min(each.first_seen_s for each in same) - table.start_s) / DAY_S,
                "listed_opening_m": list(same[0].opening_m),
                "listed_m_per_day": list(same[0].m_per_day),
            }
    counts = {"intervals": len(widths_inside), "widths_inside": sum(widths_inside), "rates_inside": sum(rates_inside)}
    return {"length_m": table.length_m / scenario.map_scale, "start_s": table.start_s, **figures, **counts}
