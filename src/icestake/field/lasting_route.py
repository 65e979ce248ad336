"""A route whose ground stays clear for a span of time."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
import shapely

from icestake.field.ground import Ground
from icestake.field.routing.route import NoRouteError
from icestake.field.survey import Moment, time_text
from icestake.stake.ports import DAY_S

_STEP_M = 2.0  # that the ice may move between two grounds, against bars that are tens of metres wide
_MOST_STEPS = 24

Router = Callable[[Ground], shapely.LineString]


def throughout(grounds: Sequence[Ground]) -> Ground:
    """What is clear in every one of them."""
    hazards = dict.fromkeys(hazard for ground in grounds for hazard in ground.hazards)
    vouched = shapely.intersection_all([ground.vouched for ground in grounds])
    return replace(grounds[0], vouched=vouched, hazards=list(hazards))


def route_over(grounds: Sequence[Ground], router: Router) -> shapely.LineString:
    router(grounds[0])  # if there is none even now, that is the reason to give
    try:
        return router(throughout(grounds))
    except NoRouteError as reason:
        until = time_text(max(ground.t_s for ground in grounds))
        raise NoRouteError(f"there is one now, but none stays clear until {until}: {reason}") from None


def lasting_route(moment: Moment, ground: Ground, until_s: float, router: Router) -> shapely.LineString:
    """`ground` is the moment's own.

    Past the record's end ground only drifts and shrinks, so a few times stand for all. Within the record it can
    close for a single round, so every round in which a stake beside the way is not usable, or raises an alarm, counts.
    """
    survey, grounds = moment.survey, [ground]
    travel_m = survey.sheet.terrain.max_speed_m_per_day * (until_s - moment.t_s) / DAY_S
    steps = min(max(math.ceil(travel_m / _STEP_M), 1), _MOST_STEPS)
    times_s = np.linspace(moment.t_s, until_s, steps + 1)[1:].tolist()
    closing_s, closing_at = _closings(moment, until_s)
    while True:
        grounds += [each.ground() for each in survey.moments(times_s)]
        way = route_over(grounds, router)
        near_s = closing_s[shapely.dwithin(way, closing_at, survey.range_m)]
        if not (times_s := np.setdiff1d(near_s, [each.t_s for each in grounds]).tolist()):
            return way


def _closings(moment: Moment, until_s: float) -> tuple[np.ndarray, np.ndarray]:
    """The ends of the rounds on record in which a stake stopped being usable or raised an alarm, and its places."""
    survey, record = moment.survey, moment.survey.record
    rounds = np.arange(moment.t_s // survey.round_s + 1, min(until_s, survey.latest_s) // survey.round_s + 1)
    alarms = record.table("alarms")
    alarms = alarms.filter(alarms["raised"])
    alarm_round, alarmed = np.ceil(alarms["t_s"].to_numpy() / survey.round_s), record.places(alarms["stake"])
    rows, before = [np.empty((0, 3))], moment.stakes.take(moment.stakes.usable)
    for number, stakes in zip(rounds, record.snapshots(rounds * survey.round_s), strict=True):
        usable = stakes.take(stakes.usable)
        closed = before.take(~np.isin(before.stake, np.setdiff1d(usable.stake, alarmed[alarm_round == number])))
        rows.append(np.column_stack([np.full(len(closed), number * survey.round_s), closed.x, closed.y]))
        before = usable
    table = np.vstack(rows)
    return table[:, 0], shapely.points(table[:, 1:])
