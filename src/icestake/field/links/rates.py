"""How fast each link is lengthening. Its fixed bias drops out of a slope; wild readings and changes of pace do not."""

import math
from typing import NamedTuple

import numpy as np
from scipy import special

from icestake.field.cores import over_links
from icestake.field.links.histories import Histories
from icestake.field.links.link_fit import (
    FIT_COLUMNS,
    MONTH_DAYS,
    NET_DAYS,
    PRIOR_READINGS,
    RECENT_DAYS,
    WORK_ROWS,
    YOUNG_DAYS,
    fit_kinks,
    fit_links,
    mark_sound,
)
from icestake.field.links.steps import WIDE_M, Steps, find_steps
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S, DataSheet, TerrainSheet
from icestake.stake.uplink.departures import SHEAR

SUDDEN_DAYS = 2.0
_WILD_SIGMAS = 5.0
_TURNING_SLACK = 1.3  # for the error of the published velocities
_SAME_KINK_S = 3 * DAY_S  # one link dates a change of pace no better
_NOISE_SAMPLE = 500_000
_NOISE_STEP = 1.02  # a season's is known only in such steps, or each new reading would outdate all that is kept
_LONGEST = 1.5  # in radio ranges: any longer reading is wild


class Slopes(NamedTuple):
    """One a link, NaN where its readings give none."""

    m_per_day: np.ndarray
    sigma: np.ndarray
    days: np.ndarray  # that each spans
    whole: "Slopes | None" = None  # if these are only what those have gained on the days before


class Rates(NamedTuple):
    """Mean rates from `from_s`, the link's last change of pace or its first reading, to `to_s`, its newest."""

    a: np.ndarray
    b: np.ndarray
    readings: np.ndarray
    from_s: np.ndarray
    to_s: np.ndarray
    m_per_day: np.ndarray
    low: np.ndarray
    high: np.ndarray
    latest: list[Slopes]  # over the newest days only: what crevasses are sought in
    net: Slopes  # over `NET_DAYS`, across any change of pace or pause: it shows an opening that has stopped
    changed: np.ndarray  # whether the pace changed in those days, or the readings paused
    sudden: Slopes  # from the first reading of the newest `SUDDEN_DAYS` to the last
    onsets: list[Slopes]  # since one time for all links. A gain leaves out steady flow, however rough


class Ranging(NamedTuple):
    """Histories without their wild readings, and the noise that is left."""

    links: Histories
    sigma_m: float  # of one ranging result
    fastest_m_per_day: float  # at which two stakes can part
    steps: Steps
    terrain: TerrainSheet

    def compacted(self) -> tuple["Ranging", np.ndarray]:
        """As `Histories.compacted`."""
        links, rows = self.links.compacted()
        return self._replace(links=links, steps=self.steps._replace(link=rows.searchsorted(self.steps.link))), rows


def tame(links: Histories, sheet: DataSheet) -> Ranging:
    sigma_m = _noise(links, sheet.ranging.sigma_m)
    speed_m_per_s = 2 * sheet.terrain.max_speed_m_per_day / DAY_S
    slack_m = _WILD_SIGMAS * max(sigma_m, sheet.ranging.sigma_m)
    sound = np.zeros(len(links.t_s), bool)
    over_links(
        lambda own: mark_sound(links.bounds(own), links.t_s, links.range_m, slack_m, speed_m_per_s, sound), len(links)
    )
    longest_m = _LONGEST * sheet.radio.range_m
    sound[find_steps(links, slack_m, SHEAR * speed_m_per_s, longest_m).in_company(links).readings] = True
    sound[_lone(links, sound, longest_m)] = True
    steps = find_steps(links, max(WIDE_M, slack_m), speed_m_per_s, longest_m)
    return Ranging(links.without(~sound), sigma_m, speed_m_per_s * DAY_S, steps, sheet.terrain)


def _lone(links: Histories, sound: np.ndarray, longest_m: float) -> np.ndarray:
    """The first reading of each link that has no sound one. It gives no slope, but shows that there was a link."""
    rows = np.flatnonzero(~sound)
    has_sound = np.bincount(links.link_of(rows), minlength=len(links)) < np.diff(links.offsets)
    rows = rows[(links.range_m[rows] > 0) & (links.range_m[rows] < longest_m)]
    owners, firsts = np.unique(links.link_of(rows), return_index=True)
    return rows[firsts[~has_sound[owners]]]


def link_rates(
    ranging: Ranging,
    t_s: float,
    stakes: Estimates | None = None,
    wanted: np.ndarray | bool = True,
    within_s: tuple[np.ndarray, np.ndarray] | None = None,
) -> Rates:
    """From the readings known by `t_s`, for the links under the mask `wanted`. `stakes` tell how links turn.

    Each link's readings may be held `within_s` its own first and last time.
    """
    links = ranging.links
    starts, counts = links.offsets[:-1], links.counts_until(t_s) * wanted
    if within_s:
        every, (from_s, to_s), stops = np.arange(len(links)), within_s, starts + counts
        starts = links.last_by(every, np.nextafter(from_s, -np.inf)) + 1
        counts = np.maximum(np.minimum(stops, links.last_by(every, to_s) + 1) - starts, 0)
    fits = np.full((len(links), FIT_COLUMNS), np.nan)

    def fit(own: slice) -> None:
        work = np.empty((WORK_ROWS, counts[own].max()))
        fit_links(starts[own], counts[own], links.t_s, links.range_m, links.results, ranging.sigma_m, work, fits[own])

    over_links(fit, len(links))
    readings, from_s, to_s, rate, sigma, swing, recent, recent_sigma, month, month_sigma, net, net_sigma, net_days = (
        fits.T
    )
    readings = np.nan_to_num(readings).astype(np.int64)
    spread = special.stdtrit(np.arange(readings.max(initial=0) + 1) + PRIOR_READINGS - 2, 0.975)
    if stakes is not None and len(links.range_m):
        length_m = links.range_m[starts + counts - 1]
        swing = np.fmax(swing, _TURNING_SLACK * _turning(stakes, links, rate, length_m) * (to_s - from_s) / DAY_S / 2)
    half = spread[readings] * sigma + swing
    # A link that parted long ago tells of other ice, and lay another way.
    stale = to_s < np.nanmax(to_s, initial=0) - 1.5 * RECENT_DAYS * DAY_S
    recent[stale] = month[stale] = net[stale] = np.nan
    days, all_days = (to_s - from_s) / DAY_S, to_s / DAY_S
    all_days[counts > 0] = (to_s[counts > 0] - links.t_s[starts[counts > 0]]) / DAY_S
    latest = [Slopes(month, month_sigma, np.minimum(days, MONTH_DAYS))]
    if np.any(recent_sigma != month_sigma, where=np.isfinite(recent_sigma)):
        latest.append(Slopes(recent, recent_sigma, np.minimum(days, RECENT_DAYS)))
    across = Slopes(net, net_sigma, np.minimum(all_days, NET_DAYS))
    changed = (days < across.days) | (net_days > NET_DAYS)
    sudden = _end_to_end(ranging, starts, counts)
    sudden.m_per_day[stale] = np.nan
    onsets = _onsets(ranging, starts + counts, counts > 0, from_s, to_s, within_s[0] if within_s else -np.inf)
    means = readings, from_s, to_s, rate, rate - half, rate + half
    return Rates(links.a, links.b, *means, latest, across, changed, sudden, onsets)


def _onsets(
    ranging: Ranging,
    stops: np.ndarray,
    wanted: np.ndarray,
    paced_s: np.ndarray,
    to_s: np.ndarray,
    cut_s: np.ndarray | float,
) -> list[Slopes]:
    """The earlier rate is that since the link last changed its pace, and since any link of its ends was cut."""
    links, every = ranging.links, np.arange(len(stops))
    settled_s, gains = np.full(links.b.max(initial=0) + 1, -np.inf), []
    for ends in links.a, links.b:
        np.maximum.at(settled_s, ends, cut_s)
    for kink_s in np.nanmax(to_s, initial=0) - np.multiply((YOUNG_DAYS, RECENT_DAYS), DAY_S):
        since_s = np.where(paced_s < kink_s - _SAME_KINK_S, paced_s, -np.inf), settled_s[links.a], settled_s[links.b]
        starts = links.last_by(every, np.max(since_s, axis=0)) + 1
        gains.append(gains_since(ranging, starts, (stops - starts) * wanted, kink_s, to_s))
    return [each for each in (gains[0].whole, *gains) if each and np.isfinite(each.m_per_day).any()]


def gains_since(
    ranging: Ranging, starts: np.ndarray, counts: np.ndarray, kink_s: float, to_s: np.ndarray | float
) -> Slopes:
    """What each link's rate from `kink_s` on has gained on its earlier one, in these runs of readings."""
    links, fits, days = ranging.links, np.full((len(counts), 4), np.nan), np.full(len(counts), to_s - kink_s) / DAY_S
    given = links.t_s, links.range_m, links.results, ranging.sigma_m, kink_s
    over_links(lambda own: fit_kinks(starts[own], counts[own], *given, fits[own]), len(counts))
    rate, rate_sigma, gain, gain_sigma = fits.T
    return Slopes(gain, gain_sigma, days, Slopes(rate, rate_sigma, days))


def _end_to_end(ranging: Ranging, starts: np.ndarray, counts: np.ndarray) -> Slopes:
    """A fitted slope hardly shows an opening that came just after a link's first reading, or just before its newest."""
    links, slopes = ranging.links, Slopes(*np.full((3, len(counts)), np.nan))
    read = np.flatnonzero(counts > 1)
    first, last = starts[read], starts[read] + counts[read] - 1
    since_s, beyond = links.t_s[last] - SUDDEN_DAYS * DAY_S, last
    while (first < beyond).any():  # a binary search in every link at once
        middle = (first + beyond) // 2
        is_early = links.t_s[middle] <= since_s
        first, beyond = np.where(is_early, middle + 1, first), np.where(is_early, beyond, middle)
    spanned = links.t_s[first] < links.t_s[last]
    wanted, first, last = read[spanned], first[spanned], last[spanned]
    slopes.days[wanted] = days = (links.t_s[last] - links.t_s[first]) / DAY_S
    slopes.m_per_day[wanted] = (links.range_m[last] - links.range_m[first]) / days
    slopes.sigma[wanted] = ranging.sigma_m * np.sqrt(1 / links.results[first] + 1 / links.results[last]) / days
    return slopes


def _turning(stakes: Estimates, links: Histories, rate: np.ndarray, length_m: np.ndarray) -> np.ndarray:
    """How much a link's rate grows a day as its ends pass each other, by their published velocities."""
    velocity = np.full((len(stakes.names), 2), np.nan)
    velocity[stakes.stake[stakes.usable]] = DAY_S * np.column_stack([stakes.vx, stakes.vy])[stakes.usable]
    passing_squared = ((velocity[links.a] - velocity[links.b]) ** 2).sum(axis=1) - rate**2
    return passing_squared / np.maximum(length_m, 1)


def _noise(links: Histories, sheet_sigma_m: float) -> float:
    """Measured from how far readings lie off the line through their two neighbours, given enough of them."""
    middle = np.arange(1, len(links.t_s) - 1, max(1, len(links.t_s) // _NOISE_SAMPLE))
    t_s, range_m = links.t_s, links.range_m
    middle = middle[(links.link_of(middle - 1) == links.link_of(middle + 1)) & (t_s[middle + 1] > t_s[middle - 1])]
    sigma_m = sheet_sigma_m
    if len(middle) >= 200:
        late = (t_s[middle] - t_s[middle - 1]) / (t_s[middle + 1] - t_s[middle - 1])
        off_m = range_m[middle] - (1 - late) * range_m[middle - 1] - late * range_m[middle + 1]
        before, own, after = (links.results[middle + step] for step in (-1, 0, 1))
        sigma_m = 1.4826 * float(
            np.median(np.abs(off_m) / np.sqrt(1 / own + late**2 / after + (1 - late) ** 2 / before))
        )
    sigma_m = max(sigma_m, 0.005)
    if len(t_s) > _NOISE_SAMPLE and np.ptp(t_s) > DAY_S:
        unit_m = sheet_sigma_m or 1.0  # a true sheet then lies in the middle of a step
        return unit_m * _NOISE_STEP ** round(math.log(sigma_m / unit_m, _NOISE_STEP))
    return sigma_m
