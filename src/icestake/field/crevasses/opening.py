"""How far a crevasse has opened, and how fast it is opening, with 95% intervals."""

from collections.abc import Callable, Sequence
from functools import cached_property, reduce
from itertools import starmap
from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.crevasses.jerks import Jerk, without_jerks
from icestake.field.crevasses.legs import Nudge, Span, legs_between, moves_across
from icestake.field.crevasses.neighbours import whole_parting
from icestake.field.crevasses.opening_rate import Gape, Links, links_on, measure
from icestake.field.crevasses.parts import Parts
from icestake.field.crevasses.tips import length_m
from icestake.field.links.rates import Ranging, gains_since
from icestake.field.links.steps import Steps
from icestake.stake.ports import DAY_S

OUT_OF_DATE_S = 5 * DAY_S  # older readings say nothing of now
_SHAPE_ERROR = 0.15  # the gap is not quite the ellipse that is fitted
# A faint sighting has stakes on the wrong bank, which can only hide a share of the opening.
# See journal/crevasses/young-crevasses.md.
_STRENGTHS, _HIDDEN_SHARES = (1.0, 3.0), (0.5, 0.0)
_GRAINY = 4.0  # the banks of a clear line have no other gaps if they have less grain
_MOST_MORE = 4.0  # times what is measured: the most that gaps beside it are taken to hide
_LEVEL_S = 3 * DAY_S  # a link's length at a time comes from a line through its readings this near
_DIRECTION_ERROR = 0.03  # of links, from their ends' published places; it turns shear into a change of length
_RATE_S, _CHANGE_SIGMAS = 10 * DAY_S, 2.5
_KINK_DAYS, _GAIN_SIGMAS = (3.5, 6.0), 2.2  # ago, at which a change of pace is sought; and how sure it must be
_LEAST_SPREAD = 0.03  # of the times of a line's readings, as a share of its span
_BENT = 2.0
_LEAST_LINKS = 2
_OFF_SIGMAS = 3.0  # by which the readings nearest to a time may together lie off the lines through that time
_UNREAD_M_PER_DAY = 0.1  # by which it may open faster while its stakes are moved than it did before
_VISIT_S = DAY_S / 2  # holes that were left within this time of each other were left at one visit of a crew
_NARROWED = 0.75
_BACK_M = 1.0  # a jump is undone once its links are this near their old lengths

Relink = Callable[[np.ndarray], np.ndarray]  # from one numbering of the links to another


class Interval(NamedTuple):
    value: float
    low: float
    high: float

    @staticmethod
    def around(gape: Gape) -> "Interval":
        half = float(np.hypot(1.96 * gape.sigma, _SHAPE_ERROR * gape.opening))
        return Interval(gape.opening, gape.opening - half, gape.opening + half)


class Jump(NamedTuple):
    """An opening so wide and sudden that it turned or tore the links across it."""

    t_s: float
    width_m: Interval
    steps: Steps
    is_sure: bool = True  # or else stakes that were replanted together would have given the same steps

    @property
    def known_s(self) -> float:
        """One step alone shows no gap."""
        return float(np.sort(self.steps.known_s)[:2].max())

    def relinked(self, new: Relink) -> "Jump":
        return self._replace(steps=self.steps._replace(link=new(self.steps.link)))

    def precedes(self, other: "Jump") -> bool:
        return bool(np.median(self.steps.to_s) <= np.median(other.steps.from_s))

    def left_m(self, parts: Parts, t_s: float) -> tuple[np.ndarray, bool]:
        """By how much its links are still longer than before it, and whether all have been read since.

        Readings from after a further change of holes do not count.
        """
        links, steps = parts.links, self.steps
        newest, now_m = links.offsets[:-1] + links.counts_until(t_s) - 1, steps.after_m.copy()
        is_read = np.zeros(len(now_m), bool)
        for at, (link, to_s) in enumerate(zip(steps.link, steps.to_s, strict=True)):
            own = (parts.link == link) & (links.t_s[links.offsets[:-1]] <= to_s) & (newest >= links.offsets[:-1])
            for row in newest[own & (links.t_s[newest] > to_s)]:
                now_m[at], is_read[at] = links.range_m[row], True
        return now_m - steps.before_m, bool(is_read.all())

    def is_undone(self, parts: Parts, t_s: float) -> bool:
        left_m, is_read = self.left_m(parts, t_s)
        return bool(is_read and np.median(np.abs(left_m)) < _BACK_M)

    def share_left(self, parts: Parts, t_s: float) -> float:
        return float(np.median(self.left_m(parts, t_s)[0] / (self.steps.after_m - self.steps.before_m)))


class _Lines(NamedTuple):
    """Through each link's readings near one time. NaN without enough of them."""

    length_m: np.ndarray
    length_variance: np.ndarray
    m_per_day: np.ndarray
    rate_variance: np.ndarray
    misfit: np.ndarray  # in noise variances


def _says_nothing(gape: Gape, any_sigma: float) -> bool:
    """Too few links leave a fit free to take any value. It is then less sure than the speed bound alone."""
    return gape.sigma > max(any_sigma, abs(gape.opening) / 1.96)


def _added(one: Gape, other: Gape) -> Gape:
    sigma, rough, slip = np.hypot(one[1:4], other[1:4]).tolist()
    opening, widest = one.opening + other.opening, max(one.opening, 0) + max(other.opening, 0)
    share = opening / widest if opening > 0 else 0.0
    return Gape(opening, sigma, rough, slip, 0.0, share * (one.more + other.more), share * (one.likely + other.likely))


def _baseline_s(first_s: np.ndarray, gap_s: float) -> float:
    """When the links across began to be read. Those that came much later do not count, however many they are."""
    usual_s = float(np.quantile(first_s, 0.25))
    earlier_s = first_s[first_s < usual_s - gap_s]
    return _baseline_s(earlier_s, gap_s) if len(earlier_s) >= _LEAST_LINKS else usual_s


class Gauge:
    """The links on one crevasse's banks, as known at `t_s`. `places` gives every stake's x and y at a time.

    After the last of the `jumps`, the links measure only what has been added to it and to what came before.
    """

    last_s: float
    _moves: list[Span]

    def __init__(
        self,
        parts: Parts,
        others: Sequence[shapely.LineString],
        ranging: Ranging,
        t_s: float,
        places: Callable[[float], np.ndarray],
        jumps: Sequence[Jump] = (),
        before_s: float = np.inf,
        strength: float = np.inf,
        nudges: Sequence[Nudge] = (),
    ) -> None:
        self._nudges = nudges
        self._hidden = float(np.interp(strength, _STRENGTHS, _HIDDEN_SHARES))
        self._parts, self._banks, self._others, self._places = parts, parts.banks, others, places
        self._jump = jump = jumps[-1] if jumps and not jumps[-1].is_undone(parts, t_s) else None
        links = parts.links
        links = links.without((links.t_s < (jump.t_s if jump else -np.inf)) | (links.t_s > before_s))
        self._across = parts.banks.crossed_by(links.a, links.b)
        links, self._jerks = without_jerks(links, self._across, ranging.sigma_m, ranging.fastest_m_per_day)
        self._links = links
        self._base_m, self._missed_s = jump.width_m if jump else Interval(0.0, 0.0, 0.0), 0.0
        if jump:
            then_s = float(jump.steps.from_s.max())
            earlier = Gauge(parts, others, ranging, t_s, places, jumps[:-1], then_s)
            self._missed_s = earlier.unmeasured_s(then_s)
            if (opened_m := earlier.total_m(min(earlier.last_s, then_s))).low > 0:
                self._base_m = Interval(*np.add(self._base_m, opened_m).tolist())
        self._owner = np.repeat(np.arange(len(links)), np.diff(links.offsets))
        self._weight = links.results / ranging.sigma_m**2
        self._ranging, self._fastest_m_per_day = ranging, ranging.fastest_m_per_day
        sizes = np.diff(links.offsets)
        read = self._across & (sizes > 1)
        first_s, last_s = links.t_s[links.offsets[:-1][read]], links.t_s[links.offsets[1:][read] - 1]
        self.first_s, self.last_s, self._near_s, self._moves = t_s, t_s, _LEVEL_S, []
        if jump:
            self.first_s = self.last_s = jump.t_s
        if read.any():
            gap_s = float(np.median((last_s - first_s) / (sizes[read] - 1)))
            newest_s = np.maximum.reduceat(last_s, np.unique(parts.link[read], return_index=True)[1])  # of each link
            self.first_s, self.last_s = _baseline_s(first_s, gap_s), float(np.quantile(newest_s, 0.75))
            self._near_s = max(min(_LEVEL_S, (self.last_s - self.first_s) / 3), 2.5 * gap_s)
            self._moves = moves_across(links, parts.link, self._across, max(1.5 * gap_s, _VISIT_S))

    def total_m(self, t_s: float) -> Interval:
        """Since the first readings across it, and never below 0. After the last, it may have gone on as it was.

        The value leaves out whatever it did while its stakes were moved. The interval allows for its earlier pace.
        """
        legs = legs_between(self._moves, self.first_s, min(t_s, self.last_s))
        measured = self._interval(reduce(_added, starmap(self._change, legs), self._jerked(t_s)))
        value, low, high = np.add(measured, self._base_m).tolist()
        for (from_s, to_s), pace in zip(self._moves, self._paces, strict=True):
            days = max(min(to_s, t_s) - from_s, 0) / DAY_S
            low, high = low + min(pace.value, 0) * days, high + (max(pace.high, 0) + _UNREAD_M_PER_DAY) * days
        for step_m in (each.step_m for each in self._nudges if each.t_s < t_s):
            low, high = low + min(step_m, 0), high + max(step_m, 0)
        if self._jump and 0 < (share := self._jump.share_left(self._parts, t_s)) < _NARROWED:
            # The links that it tore were not read while it was wide, so they do not show that it has narrowed.
            value, low = share * self._base_m.value, min(low, _NARROWED * share * self._base_m.low)
            high = max(high, share * self._base_m.high)
        if t_s > self.last_s and (rate := self._last_rate or (self._jump and self.any_rate)):
            days = (t_s - self.last_s) / DAY_S
            low, high = low + (rate.high < 0) * rate.low * days, high + max(rate.high, 0) * days
        # A measure below 0 does not make the width surer than its own standard error.
        return Interval(max(value, 0.0), max(low, 0.0), max(high, (high - value) / 2))

    def unmeasured_s(self, t_s: float) -> float:
        """How long its stakes have been between holes, in all."""
        return self._missed_s + sum(max(min(to_s, t_s) - from_s, 0.0) for from_s, to_s in self._moves)

    def rate_m_per_day(self, t_s: float) -> Interval | None:
        """None unless recent readings give one."""
        return self._last_rate if t_s - self.last_s <= OUT_OF_DATE_S + self._near_s else None

    def rate_around(self, t_s: float, least_s: float = 0.0) -> Interval | None:
        """The mean over about three days to either side, or `least_s`, in the same holes. None if those give none."""
        near_s = max(self._near_s, least_s)
        legs = [leg for leg in legs_between(self._moves, self.first_s, self.last_s) if leg[0] <= t_s <= leg[1]]
        if not legs or self._crossing(lines := self._lines(t_s, near_s, self._within(*legs[0]))).sum() < 2:
            return None
        rate = self._measured(self._where(t_s), lines.m_per_day, lines.rate_variance)
        return None if _says_nothing(rate, self._fastest_m_per_day / 2) else self._interval(rate)

    def length_m(self) -> Interval | None:
        """In x and y, from its longest time between the same holes. None if it opened at once, or was not measured."""
        legs = legs_between(self._moves, self.first_s, self.last_s)
        if self._jump or not legs:
            return None
        from_s, to_s = max(legs, key=lambda leg: leg[1] - leg[0])
        first, last = (self._levels(each, self._within(from_s, to_s)) for each in (from_s, to_s))
        if (self._crossing(first) & self._crossing(last)).sum() < _LEAST_LINKS:
            return None
        xy, variance = (self._where(from_s) + self._where(to_s)) / 2, first.length_variance + last.length_variance
        return Interval(
            *length_m(self._banks, self._links_of(xy, last.length_m - first.length_m, variance), self._others)
        )

    @property
    def any_rate(self) -> Interval:
        return Interval(0.0, -self._fastest_m_per_day, self._fastest_m_per_day)

    @cached_property
    def _paces(self) -> list[Interval]:
        """Just before each move."""
        rates = (self._rate_of(self._lines(from_s, _RATE_S, self._links.t_s <= from_s)) for from_s, _ in self._moves)
        return [Interval.around(rate or Gape(0.0, _UNREAD_M_PER_DAY, 0.0)) for rate in rates]

    @cached_property
    def _is_current(self) -> np.ndarray:
        """A mask of the readings since the last move, between holes that are still in use. No other gives a rate."""
        links, since_s = self._links, max((to_s for _, to_s in self._moves), default=-np.inf)
        lately_s = np.full(len(links), self.last_s - self._near_s)
        is_left = links.last_by(np.arange(len(links)), lately_s) == links.offsets[1:] - 1
        is_left |= np.diff(self._parts.link, append=-1) == 0
        return ~is_left[self._owner] & (links.t_s >= since_s)

    @cached_property
    def _last_rate(self) -> Interval | None:
        """The mean over ten days, unless the pace has changed in them, or the last three do not show it moving."""
        spans_s = max(_RATE_S, self._near_s), self._near_s
        long, short = (self._rate_of(self._lines(self.last_s, span_s, self._is_current)) for span_s in spans_s)
        if not long or not short:
            return None
        long = self._new_pace() or long
        mean, lately = self._interval(long), self._interval(short)
        has_changed = abs(short.opening - long.opening) > _CHANGE_SIGMAS * short.sigma
        return lately if has_changed or lately.low <= 0 < mean.low or mean.high < 0 <= lately.high else mean

    def _new_pace(self) -> Gape | None:
        """The rate since the time from which it differs most surely from the earlier one, if it does."""
        links = self._links.without(~self._is_current | (self._links.t_s < self.last_s - _RATE_S))
        clearest, since = _GAIN_SIGMAS, None
        ranging, xy = self._ranging._replace(links=links), self._where(self.last_s)
        for days in _KINK_DAYS:
            gains = gains_since(
                ranging, links.offsets[:-1], np.diff(links.offsets), self.last_s - days * DAY_S, self.last_s
            )
            if (np.isfinite(gains.m_per_day) & self._across).sum() > _LEAST_LINKS:
                gain = self._measured(xy, gains.m_per_day, gains.sigma**2)
                if abs(gain.opening) > clearest * gain.sigma:
                    clearest, since = abs(gain.opening) / gain.sigma, gains.whole
        return since and self._measured(xy, since.m_per_day, since.sigma**2)

    def _interval(self, gape: Gape) -> Interval:
        value, low, high = Interval.around(gape)
        more = max(self._hidden * value, (1 + _SHAPE_ERROR) * gape.more)
        return Interval(value + gape.likely, low + self._hidden * min(value, 0), high + more)

    def _rate_of(self, lines: _Lines) -> Gape | None:
        if self._crossing(lines).sum() < _LEAST_LINKS:
            return None
        rate = self._measured(self._where(self.last_s), lines.m_per_day, lines.rate_variance)
        any_sigma = self._fastest_m_per_day / 2
        return None if (self._jump and rate.sigma > any_sigma) or _says_nothing(rate, any_sigma) else rate

    def _links_of(self, xy: np.ndarray, change: np.ndarray, variance: np.ndarray) -> Links:
        sigma = np.sqrt(variance + _DIRECTION_ERROR**2 * np.nanmean(change**2))
        return links_on(self._banks, xy, self._links.a, self._links.b, change, sigma)

    def _measured(self, xy: np.ndarray, change: np.ndarray, variance: np.ndarray) -> Gape:
        links = self._links_of(xy, change, variance)
        gape = measure(self._banks, links, self._others)
        if gape.grain < _GRAINY and not self._hidden:  # a line in a field of gaps barely stands out, so it is faint
            return gape
        hidden = np.subtract(whole_parting(self._banks, links), gape.opening)
        likely, more = np.clip(hidden, 0, _MOST_MORE * max(gape.opening, 0)).tolist()
        return gape._replace(more=max(more, likely), likely=likely)

    def _within(self, from_s: float, to_s: float) -> np.ndarray:
        """A mask of the readings of the leg that holds this span."""
        before_s = max((end_s for _, end_s in self._moves if end_s <= from_s), default=-np.inf)
        after_s = min((start_s for start_s, _ in self._moves if start_s >= to_s), default=np.inf)
        return (before_s <= self._links.t_s) & (self._links.t_s <= after_s)

    def _change(self, from_s: float, to_s: float) -> Gape:
        """Within one leg. It is taken in halves, if shear has meanwhile replaced the links across it."""
        is_own = self._within(from_s, to_s)
        first, last = self._levels(from_s, is_own), self._levels(to_s, is_own)
        at_first, at_last = self._crossing(first), self._crossing(last)
        both, is_long = (at_first & at_last).sum(), to_s - from_s > self._near_s
        if both < max(_LEAST_LINKS, max(at_first.sum(), at_last.sum()) / 2) and is_long:
            return self._in_halves(from_s, to_s)
        unknown = Gape(0.0, self._fastest_m_per_day * (to_s - from_s) / DAY_S / 2, 0.0)
        if both < _LEAST_LINKS:
            return unknown
        xy = (self._where(from_s) + self._where(to_s)) / 2  # exact: a length changes along its mean direction
        change = self._measured(xy, last.length_m - first.length_m, first.length_variance + last.length_variance)
        if self._jump:
            return unknown if change.sigma > max(unknown.sigma, abs(change.opening) / 4) else change
        if _says_nothing(change, unknown.sigma):
            return self._in_halves(from_s, to_s) if is_long else unknown
        return change

    def _in_halves(self, from_s: float, to_s: float) -> Gape:
        return _added(self._change(from_s, (from_s + to_s) / 2), self._change((from_s + to_s) / 2, to_s))

    def _jerked(self, t_s: float) -> Gape:
        """By all its jerks up to then. They are measured as one if enough links saw them all, so they can cancel."""
        jerks, total = [each for each in self._jerks if each.t_s <= t_s], Gape(0.0, 0.0, 0.0)
        if len(jerks) > 1:
            whole = Jerk(jerks[0].t_s, *np.sum([each[1:] for each in jerks], axis=0))
            seen = [(np.isfinite(each.change_m) & self._across).sum() for each in (whole, *jerks)]
            jerks = [whole] if seen[0] >= max(_LEAST_LINKS, min(seen[1:]) / 2) else jerks
        for then_s, change_m, variance in jerks:
            total = _added(total, self._measured(self._where(then_s), change_m, variance))
        return total

    def _crossing(self, lines: _Lines) -> np.ndarray:
        return np.isfinite(lines.length_m) & self._across

    def _levels(self, t_s: float, is_used: np.ndarray) -> _Lines:
        """From the nearest readings alone if they lie off the lines across, or from ever nearer ones while those bend.

        A few readings from before an opening are outvoted by all those after it, so they are asked by themselves.
        """
        near_s = self._near_s
        lines = self._lines(t_s, near_s, is_used)
        if self._crossing(lines).any() and len(off := self._off_their_lines(lines, nearest := self._nearest(t_s), t_s)):
            return self._by_themselves(lines, nearest, off, t_s)
        while self._crossing(lines).any() and np.median(lines.misfit[self._crossing(lines)]) > _BENT:
            near_s *= 0.7
            nearer = self._lines(t_s, near_s, is_used)
            if self._crossing(nearer).sum() < self._crossing(lines).sum() / 2:
                break
            lines = nearer
        return lines

    def _nearest(self, t_s: float) -> np.ndarray:
        """Each link's reading nearest to a time; at either end of the record, its first or last. Any, if none."""
        offsets = self._links.offsets
        rows = offsets[:-1] if t_s <= self.first_s else offsets[1:] - 1
        if self.first_s < t_s < self.last_s:
            order = np.lexsort((np.abs(self._links.t_s - t_s), self._owner))
            rows = np.append(order, 0)[offsets[:-1]]
        return np.clip(rows, 0, len(self._owner) - 1)

    def _off_their_lines(self, lines: _Lines, nearest: np.ndarray, t_s: float) -> np.ndarray:
        """The links across whose nearest readings, from the very nearest on, most surely lie to one side. Or none."""
        across = np.flatnonzero(self._crossing(lines) & (np.abs(self._links.t_s[nearest] - t_s) <= self._near_s))
        days = (self._links.t_s[nearest[across]] - t_s) / DAY_S
        order = np.argsort(days if t_s <= self.first_s else -days if t_s >= self.last_s else np.abs(days))
        across, days = across[order], days[order]
        off_m = self._links.range_m[nearest[across]] - lines.length_m[across] - lines.m_per_day[across] * days
        weight = self._weight[nearest[across]]
        sigmas = np.abs(np.cumsum(weight * off_m)) / np.sqrt(np.cumsum(weight))
        sigmas[: 2 * _LEAST_LINKS - 1] = 0
        return across[: sigmas.argmax() + 1] if sigmas.max(initial=0) > _OFF_SIGMAS else across[:0]

    def _by_themselves(self, lines: _Lines, nearest: np.ndarray, off: np.ndarray, t_s: float) -> _Lines:
        """These links' nearest readings as their lengths. The other links across were read too far from that time."""
        length_m, variance = np.where(self._across, np.nan, lines.length_m), lines.length_variance.copy()
        days = (self._links.t_s[nearest[off]] - t_s) / DAY_S
        length_m[off] = self._links.range_m[nearest[off]]
        variance[off] = 1 / self._weight[nearest[off]] + (lines.m_per_day[off] * days) ** 2
        return lines._replace(length_m=length_m, length_variance=variance)

    def _lines(self, t_s: float, near_s: float, is_used: np.ndarray) -> _Lines:
        links = self._links
        near = is_used & (np.abs(links.t_s - t_s) <= near_s)
        days, range_m, weight = (links.t_s[near] - t_s) / DAY_S, links.range_m[near], self._weight[near]
        count, total, on_days, on_days2, on_range, on_both, on_range2 = (
            np.bincount(self._owner[near], weight * term, len(links))
            for term in (1 / weight, 1, days, days**2, range_m, days * range_m, range_m**2)
        )
        spread = total * on_days2 - on_days**2
        spread = np.where(spread > (_LEAST_SPREAD * near_s / DAY_S * total) ** 2, spread, np.nan)
        length_m = (on_days2 * on_range - on_days * on_both) / spread
        m_per_day = (total * on_both - on_days * on_range) / spread
        misfit = np.fmax((on_range2 - length_m * on_range - m_per_day * on_both) / np.maximum(count, 1), 1)
        return _Lines(length_m, misfit * on_days2 / spread, m_per_day, misfit * total / spread, misfit)

    def _where(self, t_s: float) -> np.ndarray:
        """Each hole's place. One that holds no placed stake is put where it lay among the others."""
        rider = self._parts.rider
        shift = self._places(t_s)[rider] - self._banks.xy
        placed = np.isfinite(shift[:, :1]) & (rider[:, None] >= 0)
        usual = np.median(shift[placed[:, 0]], axis=0) if placed.any() else 0
        return self._banks.xy + np.where(placed, shift, usual)
