"""Which editions a stake sits out, and whether it then carries the last one forward.

A word stands until it is taken back, or until the next general edition. So a calm district that no handheld asks
sends nothing but new bars, and its relays still hold a whole map for one that arrives.
"""

import math

from icestake.stake.hazard_map.calendar import Calendar

STIRRED_EDITIONS = 3  # are drawn after a fault, by which time its stakes are usable again
NEWS_EDITIONS = 2  # a new hazard is flooded again in so many, in case an outage stopped it
DEAF_ROUNDS = 12  # over a heartbeat. A stake that has heard nothing for so long may have missed bars
_LONG_AGO = -9  # an edition


class Rest:
    __slots__ = ("_calendar", "_deaf_s", "_heard_s", "_leased", "_missed", "_news", "_stirred", "is_resting")

    def __init__(self, calendar: Calendar, round_s: float) -> None:
        self._calendar, self._deaf_s, self._heard_s = calendar, DEAF_ROUNDS * round_s, math.inf
        self._stirred = self._news = self._missed = _LONG_AGO  # the last edition with a fault; a hazard; a silence
        self._leased = 0  # editions running that began under a lease
        self.is_resting = False

    def stir(self, edition: int, has_hazard: bool = False) -> None:
        self._stirred = max(self._stirred, edition)
        if has_hazard:
            self._news = edition

    def hear(self, edition: int, first_s: float, last_s: float) -> None:
        """Takes the arrivals of a wake's first and last frames."""
        if first_s > self._heard_s + self._deaf_s:
            self._stirred = self._missed = edition
        self._heard_s = last_s

    def draws(self, edition: int) -> bool:
        """Even with no handheld near."""
        return self._calendar.is_general(edition) or edition <= self._stirred + STIRRED_EDITIONS

    def begin(self, edition: int, is_leased: bool) -> None:
        self._leased = (self._leased + 1) * is_leased
        self.is_resting = not (is_leased or self.draws(edition))

    def has_news(self, edition: int) -> bool:
        """Whether its bars must pass resting relays."""
        return edition <= self._news + NEWS_EDITIONS and not self._calendar.is_general(edition)

    def carries(self, edition: int, now_s: float) -> bool:
        """Whether the edition before lives on in this. A lease of a whole edition has had all the map drawn anew."""
        is_in_touch = edition > self._missed + 1 and now_s < self._heard_s + self._deaf_s
        return is_in_touch and self._leased < 2 and not self._calendar.is_general(edition)
