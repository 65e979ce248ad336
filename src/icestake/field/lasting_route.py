"""A route whose ground stays clear for a span of time."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from datetime import datetime

import numpy as np
import shapely
from tqdm import tqdm

from icestake.field.ground import Ground
from icestake.field.routing.route import NoRouteError
from icestake.field.survey import Moment
from icestake.stake.ports import DAY_S
from icestake.times import when_text

_STEP_M = 2.0  # that the ice may move between two grounds, against bars that are tens of metres wide
_MOST_STEPS = 24

Router = Callable[[Ground], shapely.LineString]


def throughout(grounds: Sequence[Ground]) -> Ground:
    """What is clear in every one of them."""
    hazards = dict.fromkeys(hazard for ground in grounds for hazard in ground.hazards)
    vouched = shapely.intersection_all([ground.vouched for ground in grounds])
    return replace(grounds[0], vouched=vouched, hazards=list(hazards))


def route_over(grounds: Sequence[Ground], router: Router, start: datetime | None = None) -> shapely.LineString:
    router(grounds[0])  # if there is none even now, that is the reason to give
    try:
        return router(throughout(grounds))
    except NoRouteError as reason:
        until = when_text(max(ground.t_s for ground in grounds), start)
        raise NoRouteError(f"there is one now, but none stays clear until {until}: {reason}") from None


def lasting_route(moment: Moment, ground: Ground, until_s: float, router: Router) -> shapely.LineString:
    """`ground` is the moment's own."""
    later = replace(lasting_ground(moment, ground, until_s), t_s=until_s)
    return route_over([ground, later], router, moment.survey.start)


def lasting_ground(moment: Moment, ground: Ground, until_s: float) -> Ground:
    """What stays clear of the moment's own `ground`."""
    if until_s <= moment.t_s:
        return ground
    times_s = _times_s(moment, until_s)
    moments = moment.survey.moments(times_s)
    for each in tqdm(moments, "drawing later zones", len(times_s), leave=False, delay=2):
        ground = throughout([ground, each.ground()])
    return ground


def _times_s(moment: Moment, until_s: float) -> list[float]:
    """Within the record, ground can close for a single round, so every round counts. So does an inspection's end.

    Past the record's end ground otherwise only drifts and shrinks, so a few times stand for all.
    """
    survey, round_s = moment.survey, moment.survey.round_s
    rounds = np.arange(moment.t_s // round_s + 1, min(until_s, survey.latest_s) // round_s + 1)
    ends_s = [each.until_s for each in survey.inspections if moment.t_s < each.until_s < until_s]
    travel_m = survey.sheet.terrain.max_speed_m_per_day * (until_s - moment.t_s) / DAY_S
    steps = min(max(math.ceil(travel_m / _STEP_M), 1), _MOST_STEPS)
    return np.unique([*rounds * round_s, *ends_s, *np.linspace(moment.t_s, until_s, steps + 1)[1:]]).tolist()
