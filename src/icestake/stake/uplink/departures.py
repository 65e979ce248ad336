"""Picks the links whose readings must reach the office at once, since the field tools may bar ground on them.

A step in `field/links/stepped.py` needs a second reading, or a second link of one stake, so some stake sees all of that
by itself. A narrower opening needs a row of links, and puts each off its trend.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from icestake.stake.ledger.disk import peer_of
from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.link import KEPT_READINGS, link_range, noise_m

STEP_SIGMAS = 5.0  # of one ranging result: 3.5 of the difference of two, and a second such difference must agree
FAINT_SIGMAS = 3.5  # likewise: a smaller change is none, and one this small counts only beside a clear step
SHEAR = 0.1  # of the fastest that two stakes can part: how much a link's rate may change in sound ice
PAUSE_S = 1.5 * DAY_S  # running stakes read a link daily
_TREND_SIGMAS, _LEAST_M = 3.0, 0.35  # off its trend. The narrowest sudden opening, 0.5 m, does that to a link at 45°
_WATCHED_S = DAY_S / 2  # a departure hurries its link's later readings for as long as a shipment could have waited
_MOST_LINKS = 64


class _Departure(NamedTuple):
    peer: int
    from_s: float
    to_s: float
    is_enough: bool  # without another link's


class Departures:
    def __init__(self, own_address: int, model: Model) -> None:
        self._own, self._model = own_address, model
        self._links: dict[int, list[Reading]] = {}  # the one that was read longest ago comes first
        self._found: dict[int, list[_Departure]] = {}  # for the links that have not changed since

    def take(self, readings: Iterable[Reading]) -> None:
        for reading in readings:
            peer = peer_of(reading, self._own)
            held = sorted({*self._links.pop(peer, ()), reading}, key=lambda each: (each.t_s, each))
            self._links[peer] = held[-KEPT_READINGS:]
            self._found.pop(peer, None)
            if len(self._links) > _MOST_LINKS:
                del self._links[oldest := next(iter(self._links))]
                self._found.pop(oldest, None)

    def review(self) -> dict[Reading, bool]:
        """The readings that show a departure (True) or follow one, if any reading has come since the last call."""
        if len(self._found) == len(self._links):
            return {}
        for peer in self._links.keys() - self._found.keys():
            self._found[peer] = list(self._departures(peer, self._links[peer]))
        found = [each for of_link in self._found.values() for each in of_link]
        hurried: dict[Reading, bool] = {}
        for one in found:
            is_seconded = any(o.peer != one.peer and o.from_s < one.to_s and one.from_s < o.to_s for o in found)
            if one.is_enough or is_seconded:
                link = self._links[one.peer]
                later = [each for each in link if each.t_s > one.to_s]
                shown = [each for each in link if each.t_s in (one.from_s, one.to_s)] + later[: not is_seconded]
                watched = (each for each in later if each.t_s <= one.to_s + _WATCHED_S)
                hurried = dict.fromkeys(watched, False) | hurried | dict.fromkeys(shown, True)
        return hurried

    def holds(self, reading: Reading) -> bool:
        return reading in self._links.get(peer_of(reading, self._own), ())

    def _departures(self, peer: int, readings: Sequence[Reading]) -> Iterator[_Departure]:
        model, sigma_m = self._model, self._model.sheet.ranging.sigma_m
        sound = [readings[0]]
        for reading, after in zip(readings[1:], [*readings[2:], None], strict=False):
            last = sound[-1]
            change_m, apart_s = abs(reading.range_m - last.range_m), reading.t_s - last.t_s
            step_m = STEP_SIGMAS * sigma_m if apart_s < PAUSE_S else FAINT_SIGMAS * sigma_m
            flow_m = 2 * SHEAR * model.bound_m_per_s * apart_s if apart_s < PAUSE_S else 0.0
            is_step = change_m > max(step_m, FAINT_SIGMAS * sigma_m + flow_m)
            if is_step or (change_m > _LEAST_M and self._is_off(reading, sound)):
                if after and abs(after.range_m - last.range_m) < change_m / 4:  # a glitch
                    continue
                yield _Departure(peer, last.t_s, reading.t_s, is_step and after is not None)
            sound.append(reading)

    def _is_off(self, reading: Reading, earlier: Sequence[Reading]) -> bool:
        trend = link_range(earlier, self._model)
        sigma_m = math.sqrt(trend.variance_m2(reading.t_s) + noise_m(self._model) ** 2 / reading.count)
        return abs(reading.range_m - trend.at(reading.t_s)) > max(_TREND_SIGMAS * sigma_m, _LEAST_M)
