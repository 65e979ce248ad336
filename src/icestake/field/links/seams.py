"""Places where the links have grown by enough to hold a gap of a metre, over any time, with or without readings.

Shear changes links by far more, but smoothly, and it makes no new ground. A gap is a jump in the flow, and a field of
gaps is ice whose area has grown. Where the flow is too rough to show either, ground stays open only if a gap of 2 m can
be ruled out. journal/crevasses/no-gap-of-a-metre-is-clear.md and ruling-out-two-metres.md have the measurements.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.spatial import cKDTree

from icestake.field.cores import on_cores
from icestake.field.links.histories import GROWN_M, Histories
from icestake.field.links.rates import Ranging
from icestake.field.links.seam_fit import Fits, Windows, fit_windows, least_grain
from icestake.field.links.stepped import Outran, Suspects
from icestake.field.links.steps import find_steps
from icestake.stake.ports import DAY_S
from icestake.stake.uplink.departures import PAUSE_S, SHEAR, STEP_SIGMAS

_JUMP_M, _JUMP_SIGMAS = 0.6, 5.5  # a short gap of a metre is fitted as no less
_ROOM_M = 0.85  # ice that has gained so much in each spacing has room for a field of such gaps
_FIELD_SIGMAS = 4.5  # asked of that gain; and of a jump where there is half as much, since gaps blur each other
_WIDE_M = 1.5  # a sure gap of this width is barred and then left out, or its taper would pass for others beside it
_SMOOTH = 0.5  # ice that shows less than this share of a field's grain has only stretched ...
_PLAIN_GRAIN, _PLAIN_M = 30.0, 0.1  # ... if that grain is so many noise variances, and so much in a link
_AMONG = 0.25  # with seams round this share of a stake's peers, half the gain is part of their field ...
_AMONG_SIGMAS = 4.0  # ... and so is a jump of so many errors
_SHUT_M = 0.5  # links that are on average so near their old lengths are back
_AROUND, _FEWEST_AROUND = 64, 12  # links in a window
_CORE, _REACH = 0.75, 4.0  # in spacings: a window bars links whose middles are so near, and is fitted to none further
_ALIKE = 1.5  # links are compared if their spans of time are within this factor of the usual one
_MOST = 0.9  # of the links round a place: if fewer cover a span, shorter spans are tried too
_SHORTEST_S = 8 * DAY_S
_LEVEL_READINGS, _LEVEL_S = 4, 0.8 * DAY_S  # a length is the mean of so many readings, within this time of one
_MODEL_ERROR_M = 0.05
_UNSTEADY = 0.2  # of a link's growth that is scaled to another span of time, since the ice speeds up and slows
_MOVED, _FEWEST_MOVED = 0.25, 3  # if so many of a stake's links have stepped, its others may have by too little to show
_BATCH, _BATCH_S = 500, 0.1  # windows, and the rough time that they take


class Seams(NamedTuple):
    """A row for each link across each."""

    stake: np.ndarray  # that it was found round
    pair: np.ndarray  # the link, as in `Histories.pairs`
    sound_s: np.ndarray
    sound_m: np.ndarray  # its length then
    grown_m: np.ndarray  # since
    is_shown: np.ndarray  # or else the flow is only too rough to rule out a gap

    @classmethod
    def joined(cls, parts: Sequence["Seams"]) -> "Seams":
        none = cls(np.empty(0, int), np.empty(0, int), np.empty(0), np.empty(0), np.empty(0), np.empty(0, bool))
        return cls(*map(np.concatenate, zip(none, *parts, strict=True)))

    def take(self, rows: np.ndarray) -> "Seams":
        return Seams(*(column[rows] for column in self))


class _Levels(NamedTuple):
    """Each link's length at about one time. NaN if it has none."""

    range_m: np.ndarray
    t_s: np.ndarray
    results: np.ndarray


class _Look(NamedTuple):
    sure: Seams
    faint: Seams  # where the ice has gained half the room, or the jump is less sure
    unsure: Seams  # where the flow is too rough to rule out a gap of 2 m
    wide: Seams
    settled: np.ndarray

    @classmethod
    def joined(cls, looks: Sequence["_Look"]) -> "_Look":
        *seams, settled = zip(*looks, strict=True)
        sure, faint, unsure, wide = map(Seams.joined, seams)
        return cls(sure, faint, unsure, wide, np.concatenate(settled))

    def without(self, stakes: np.ndarray) -> "_Look":
        """What was found round these, but for wide gaps."""
        sure, faint, unsure = (each.take(~np.isin(each.stake, stakes)) for each in (self.sure, self.faint, self.unsure))
        return _Look(sure, faint, unsure, self.wide, np.setdiff1d(self.settled, stakes))


class SeamSearch:
    def __init__(self, ranging: Ranging, t_s: float, xy: np.ndarray, stepped: Suspects) -> None:
        """By the readings known at `t_s`. No growth is taken over a step that has its own bar, or that shortened."""
        self._links = links = ranging.links
        self._t_s, self._sigma_m, self._at = t_s, ranging.sigma_m, xy @ (1, 1j)
        self._now = _levels(links, t_s, t_s)
        self._is_live = np.isfinite(self._now.t_s) & (np.abs(self._at[links.a] - self._at[links.b]) > 1)
        self._xy, self._middles = xy, (xy[links.a] + xy[links.b]) / 2
        steps = find_steps(links, STEP_SIGMAS * ranging.sigma_m, SHEAR * ranging.fastest_m_per_day / DAY_S, np.inf)
        steps = steps.take((steps.after_m < steps.before_m) & (steps.known_s <= t_s))
        stepped_s = np.full(len(links), -np.inf)
        np.maximum.at(stepped_s, np.append(steps.link, stepped.link), np.append(steps.to_s, stepped.since_s))
        self._stepped_s = _by_their_stakes(stepped_s, links, np.isfinite(self._now.t_s), len(xy))

    def ever(self) -> Seams:
        """Since the first readings; and where those leave a doubt, in the last half of that time, and so on."""
        stakes = np.union1d(self._links.a[self._is_live], self._links.b[self._is_live])
        found, span_s = list[Seams](), self._t_s
        while len(stakes) and (not found or span_s >= _SHORTEST_S):
            seams, settled = self.since(self._t_s - span_s, stakes)
            stakes, span_s = np.setdiff1d(stakes, settled), span_s / 2
            found.append(seams)
        return Seams.joined(found)

    def since(self, from_s: float, stakes: np.ndarray) -> tuple[Seams, np.ndarray]:
        """Those round these stakes; and the stakes round which no shorter span could show more."""
        then, now = _levels(self._links, from_s, self._t_s), self._now
        span_s = np.where(self._is_live & (then.t_s >= self._stepped_s), now.t_s - then.t_s, 0.0)
        rows = np.flatnonzero(span_s > min(span_s.max(initial=0.0), max(self._t_s - from_s, 0)) / 2)
        stakes = stakes[np.isfinite(self._at[stakes])]
        if len(rows) < _FEWEST_AROUND or not len(stakes):
            return Seams.joined([]), stakes[:0]
        live = np.flatnonzero(self._is_live & (now.t_s > from_s))
        ends = np.stack([self._links.a[live], self._links.b[live]])

        def share(is_counted: np.ndarray) -> np.ndarray:
            """Of each stake's links."""
            counts = np.bincount(ends[np.broadcast_to(is_counted, ends.shape)], minlength=len(self._at))
            return counts / np.maximum(np.bincount(ends.ravel(), minlength=len(self._at)), 1)

        sure, faint, unsure, wide, settled = self._beside_wide_gaps(stakes, rows, then)
        field = np.union1d(sure.stake, faint.stake[share(np.isin(ends[::-1], sure.stake))[faint.stake] >= _AMONG])
        link = self._links.pairs.searchsorted(faint.pair)
        faint = faint.take(np.isin([faint.stake, self._links.a[link], self._links.b[link]], field).sum(axis=0) >= 2)
        return Seams.joined([wide, sure, faint, unsure]), settled[share(np.isin(live, rows))[settled] >= _MOST]

    def suspects(self, found: Mapping[float, Seams], visits_s: Sequence[float]) -> Suspects:
        """The links of the seams that were `found` at each time. One that shows since a crew's visit is newer than it.

        Each is given from when it was sound and from when it was found, as stakes may have been moved between.
        """
        pairs, stakes = self._links.pairs, np.unique(Seams.joined([*found.values()]).stake)
        (sound_s, found_s), since_s = np.full((2, len(pairs)), np.inf), np.full(len(pairs), -np.inf)
        for then_s, seams in found.items():
            np.minimum.at(sound_s, rows := pairs.searchsorted(seams.pair), seams.sound_s)
            np.minimum.at(found_s, rows, then_s)
        for visit_s in sorted({*visits_s}) if len(stakes) else ():
            since_s[pairs.searchsorted(self.since(visit_s, stakes)[0].pair)] = np.nextafter(visit_s, np.inf)
        rows = np.flatnonzero(np.isfinite(found_s))
        return Suspects(np.tile(rows, 2), np.append(sound_s[rows], found_s[rows]), np.tile(since_s[rows], 2))

    def _beside_wide_gaps(self, stakes: np.ndarray, rows: np.ndarray, then: _Levels) -> _Look:
        """By these links; and where a window holds a wide gap, again without those across it."""

        def windows(stakes: np.ndarray, rows: np.ndarray) -> np.ndarray:
            return rows[cKDTree(self._middles[rows]).query(self._xy[stakes], min(_AROUND, len(rows)))[1]]

        def look(stakes: np.ndarray, near: np.ndarray) -> _Look:
            batches = np.array_split(np.arange(len(stakes)), len(stakes) // _BATCH + 1)
            return _Look.joined(on_cores(lambda own: self._look(stakes[own], near[own], then), batches, _BATCH_S))

        first = look(stakes, near := windows(stakes, rows))
        across = self._links.pairs.searchsorted(first.wide.pair)
        beside, rows = stakes[np.isin(near, across).any(axis=1)], np.setdiff1d(rows, across)
        if not len(beside) or len(rows) < _FEWEST_AROUND:
            return first
        return _Look.joined([first.without(beside), look(beside, windows(beside, rows))])

    def _look(self, stakes: np.ndarray, near: np.ndarray, then: _Levels) -> _Look:
        links, now = self._links, self._now
        a, b = (self._at[end[near]] - self._at[stakes, None] for end in (links.a, links.b))
        spacing_m = np.quantile(np.abs(b - a), 0.25, axis=1, keepdims=True)
        share = (span_s := now.t_s[near] - then.t_s[near]) / np.median(span_s, axis=1, keepdims=True)
        away = np.abs(a + b) / 2 / spacing_m
        is_used = (share > 1 / _ALIKE) & (share < _ALIKE) & (away <= _REACH)
        grown_m = now.range_m[near] - then.range_m[near]
        is_asked = is_used.sum(axis=1) >= _FEWEST_AROUND
        is_still = is_asked & ((is_used & (np.abs(grown_m) > _JUMP_M)).sum(axis=1) < 2)
        if not len(own := np.flatnonzero(is_asked & ~is_still)):
            return _Look(none := Seams.joined([]), none, none, none, stakes[is_still])

        growth_m, variance = grown_m / share, self._sigma_m**2 * (1 / now.results[near] + 1 / then.results[near])
        error_m = np.sqrt(variance + _MODEL_ERROR_M**2 + (_UNSTEADY * (share - 1) * growth_m) ** 2)
        columns = a / spacing_m, b / spacing_m, (b - a) / share, growth_m, is_used / error_m
        windows = Windows(*(each[own] for each in columns))
        fits, away = fit_windows(windows), np.where(is_used, away, np.inf)[own]
        spread_m = _spread_m(fits, spacing_m[own, 0])
        least_m = np.where(spread_m > _ROOM_M / 2, _FIELD_SIGMAS, _JUMP_SIGMAS) * fits.jump_error_m

        def parted(sure_m: np.ndarray) -> np.ndarray:
            """A line that is drawn a little aside also crosses links that have not changed at all."""
            is_across = fits.is_across & (away <= _CORE) & (np.abs(grown_m[own]) > _JUMP_M / 2)
            return (fits.jump_m > np.maximum(_JUMP_M, sure_m))[:, None] & is_across

        is_barred, is_faint = parted(least_m), parted(_AMONG_SIGMAS * fits.jump_error_m)
        is_wide = parted(np.maximum(_WIDE_M, least_m))
        is_wide |= is_wide.any(axis=1, keepdims=True) & fits.is_across & (away <= 2 * _CORE) & (grown_m[own] > _WIDE_M)
        is_unsure = fits.is_unsure & (away <= _CORE)
        away[grown_m[own] < _ROOM_M / 2] = np.inf
        may_be_field = spread_m > _ROOM_M / 2
        may_be_field[may_be_field] = ~_are_smooth(windows, fits, may_be_field)
        is_nearest = away == away.min(axis=1, keepdims=True, initial=_REACH)
        is_barred |= (may_be_field & (spread_m > _ROOM_M))[:, None] & is_nearest
        is_faint |= may_be_field[:, None] & (away <= 1)
        is_still[own] = is_barred.any(axis=1) | (least_m < _ROOM_M)

        def seams(is_across: np.ndarray, is_shown: bool = True) -> Seams:
            window, rank = np.nonzero(is_across)
            link, grown = near[own[window], rank], grown_m[own[window], rank]
            sound = then.t_s[link], then.range_m[link]
            return Seams(stakes[own[window]], links.pairs[link], *sound, grown, np.full(len(link), is_shown))

        return _Look(seams(is_barred), seams(is_faint), seams(is_unsure, False), seams(is_wide), stakes[is_still])


def _by_their_stakes(stepped_s: np.ndarray, links: Histories, is_read: np.ndarray, stakes: int) -> np.ndarray:
    """When each link last stepped, or one of its stakes seems to have moved."""
    ends, moved_s = np.stack([links.a, links.b]), np.full(stakes, -np.inf)
    np.maximum.at(moved_s, ends.ravel(), np.tile(stepped_s, 2))
    stepped, read = (np.bincount(ends[:, mask].ravel(), minlength=stakes) for mask in (stepped_s > -np.inf, is_read))
    moved_s[stepped < np.maximum(_FEWEST_MOVED, _MOVED * read)] = -np.inf
    return np.maximum(stepped_s, moved_s[ends].max(axis=0))


def _spread_m(fits: Fits, spacing_m: np.ndarray) -> np.ndarray:
    """The width of new ground in each spacing, along the most stretched direction. 0 if it is not sure."""
    along_x, along_y, shear = fits.strain_m.T / spacing_m
    even, uneven = np.hypot(2 - along_x - along_y, shear) / 2, np.hypot(along_x - along_y, shear) / 2
    was = np.abs(even - uneven) * np.maximum(even + uneven, 1)  # the former lengths of a unit, along its two main axes
    spread_m = spacing_m * (1 - np.minimum(was, 1))
    return spread_m * (spread_m > _FIELD_SIGMAS * fits.strain_error_m)


def _are_smooth(windows: Windows, fits: Fits, rows: np.ndarray) -> np.ndarray:
    least = least_grain(Windows(*(each[rows] for each in windows)), fits.precision[rows])
    is_plain = least > np.maximum(_PLAIN_GRAIN, _PLAIN_M**2 * (windows.weight[rows] ** 2).sum(axis=1))
    return is_plain & (fits.grain[rows] < _SMOOTH * least)


def still_open(seams: Seams, links: Histories, t_s: float, outran: Outran) -> Seams:
    """Less those whose links have been seen to go back. A crew may have reset stakes that were off, or went far."""
    pairs, row = np.unique(seams.pair, return_inverse=True)
    links = links.take(links.pairs.searchsorted(pairs)).until(t_s)
    left_m, seam = _levels(links, t_s, t_s).range_m[row] - seams.sound_m, np.unique(seams.stake, return_inverse=True)[1]
    left, grown = (np.bincount(seam, each**2) for each in (left_m, seams.grown_m))
    is_shut = (left < np.minimum(grown / 2, _SHUT_M**2 * np.bincount(seam)))[seam]
    if len(back := np.unique(row[is_shut & (np.diff(links.offsets)[row] > 1)])):
        firsts, stops = links.offsets[back], links.offsets[back + 1]
        fell = firsts + [np.diff(links.range_m[first:stop]).argmin() for first, stop in zip(firsts, stops, strict=True)]
        is_reset = outran(links.a[back], links.t_s[fell + 1]) & outran(links.b[back], links.t_s[fell + 1])
        is_reset |= links.t_s[fell + 1] - links.t_s[fell] >= 2 * PAUSE_S
        is_shut &= (2 * np.bincount(seam, np.isin(row, back[is_reset])) < np.bincount(seam))[seam]
    return seams.take(~is_shut)


def _levels(links: Histories, at_s: float, known_s: float) -> _Levels:
    """By each link's last readings up to `at_s`; or if it began later, by its first."""
    if not len(links.t_s):
        return _Levels(*np.full((3, len(links)), np.nan))
    first = links.offsets[:-1]
    stop = first + links.counts_until(known_s)
    last = np.minimum(links.last_by(np.arange(len(links)), np.full(len(links), at_s)), stop - 1)
    more = np.arange(_LEVEL_READINGS)
    rows = np.where((last < first)[:, None], first[:, None] + more, last[:, None] - more)
    range_m, t_s, results = (each.take(rows, mode="clip") for each in (links.range_m, links.t_s, links.results))
    is_near = np.abs(t_s - t_s[:, :1]) <= min(_LEVEL_S, known_s / 8)
    is_near &= np.abs(range_m - range_m[:, :1]) < GROWN_M
    weights = results * ((first[:, None] <= rows) & (rows < stop[:, None]) & is_near)
    total = np.where(weights.any(axis=1), weights.sum(axis=1), np.nan)
    return _Levels((weights * range_m).sum(axis=1) / total, (weights * t_s).sum(axis=1) / total, total)
