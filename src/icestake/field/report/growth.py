"""Each crevasse's width and rate on every day, as all the readings up to the report's time show them."""

from typing import NamedTuple

import numpy as np
import shapely
from tqdm import tqdm

from icestake.field.cores import results_on_cores
from icestake.field.crevasses.entries import Entry, are_unsure
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.crevasses.opening import Gauge, Interval
from icestake.field.survey import Moment
from icestake.stake.ports import DAY_S

LATELY_S = 10 * DAY_S
_DAY_WORK_S = 0.03  # roughly, for one crevasse


class Day(NamedTuple):
    t_s: float
    line: shapely.LineString
    opening_m: Interval
    m_per_day: Interval | None


class Growth(NamedTuple):
    crevasse: Crevasse
    days: list[Day]  # from the first readings across it. The last has the figures of the inventory
    length_m: Interval | None  # on the ground. Its top is infinite if it may run on beyond the stakes
    lately_m_per_day: Interval | None  # the mean over `LATELY_S`, which is steadier than that of the last days


def growth_of(moment: Moment, times_s: np.ndarray) -> list[Growth]:
    """At these rising times, of which the last is the moment's."""
    survey, crevasses = moment.survey, moment.crevasses
    entries, gauge_of = survey.inventory.gauges(moment.search[0])
    places = {t_s: survey.places_at(t_s) for t_s in times_s[:-1].tolist()}

    def one(at: int) -> Growth:
        crevasse, entry, gauge = crevasses[at], entries[at], gauge_of(entries[at])
        days = [_day(entry, gauge, t_s, xy) for t_s, xy in places.items() if t_s > gauge.first_s]
        rate = crevasse.m_per_day if crevasse.has_rate else None
        days.append(Day(moment.t_s, crevasse.line, crevasse.opening_m, rate))
        length_m = gauge.length_m() if crevasse.opening_m.low > 0 else None
        length_m = length_m and Interval(*np.divide(length_m, survey.map_scale).tolist())
        return Growth(crevasse, days, length_m, rate and gauge.rate_around(gauge.last_s, LATELY_S))

    results = results_on_cores(one, range(len(crevasses)), _DAY_WORK_S * len(times_s))
    return list(tqdm(results, "measuring crevasses", len(crevasses), leave=False, delay=5, disable=None))


def _day(entry: Entry, gauge: Gauge, t_s: float, xy: np.ndarray) -> Day:
    opening_m = gauge.total_m(t_s)
    opening_m = opening_m._replace(low=0.0) if are_unsure(entry.sightings) else opening_m
    return Day(t_s, entry.line(xy), opening_m, gauge.rate_around(t_s))
