"""Decides when a stake sends a standing, and which of those that it has sent its bit vouches for.

The bit names a time, and vouches for every standing since then. So whatever the office has lost or has yet to get, it
can tell whether the one that it holds is good. No receipt is needed for that, and no serial.
"""

import math

from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, USABLE_REACH_M, Estimate, address
from icestake.stake.uplink import periods, standings
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.shipping import Shipper
from icestake.stake.uplink.standings import Standing
from icestake.stake.uplink.words import Label, roundest

# journal/office/the-sweep.md has the figures behind these.
MARGIN_M, WIDE_MARGIN = 2.0, 2.0  # a circle is so much wider than the region; or so many times, if that is not usable
LEAST_MARGIN_M = 0.3  # with less, a circle that is usable would soon be left
FIRST_ROUNDS = 60  # the first standing waits so long for a usable place
MOST_DOUBLINGS = 4  # of the time between standings, while the region keeps leaving its circle
ALARMED_S = 3600.0
MOST_TOLD = 32


class Voucher:
    """In each wake: `note_news` if there is any, and `review`."""

    def __init__(
        self, stake_id: str, number: int, model: Model, account: Account, shipper: Shipper, boot_s: float | None
    ) -> None:
        """`boot_s` is None unless an earlier life may have sent standings."""
        self._origin, self._model, self._account, self._shipper = (address(stake_id), number), model, account, shipper
        self._period_s, self._fresh_s = periods.period_s(model.round_s), periods.fresh_s(model.round_s)
        self._carried_s = periods.row_s(model.round_s) + periods.lease_s(model.round_s)  # by the office, at most
        self._told: list[Standing] = []  # that still hold, the oldest first
        self._void_s = -math.inf if boot_s is None else boot_s  # those until then may not
        self._sent_s = self._safe_s = -math.inf  # of the newest that was sent, and that has its receipts
        self._parcels: list[bytes] = []  # of the newest, until their receipts come
        self._alarmed_s = -math.inf  # when it last raised an alarm
        self._first_s = math.inf
        self._is_urgent = self._has_news = False
        self._strays = 0  # standings in a row that held for under a few hours
        self._daily_s = (1 + self._origin[0] % 1024 / 1024) * periods.STANDING_S / 2  # spreads the first repeats

    @property
    def is_awaiting(self) -> bool:
        return bool(self._parcels)

    def has_gone_ahead(self, now_s: float) -> bool:
        """Whether its first standing has its receipt, or has had time for that. Readings wait until then."""
        return self._safe_s > -math.inf or now_s > self._first_s

    def note_news(self, now_s: float, may_bar: bool, is_alarm: bool) -> None:
        self._has_news = True
        if may_bar:
            self._void(self._sent_s)
            self._is_urgent = True
        if is_alarm:
            self._alarmed_s = now_s

    def review(self, now_s: float, estimate: Estimate, most_bytes: int) -> bool:
        """Sends a standing, if one is due. Returns whether it has."""
        self._first_s = min(self._first_s, now_s + FIRST_ROUNDS * self._model.round_s)
        if self._parcels and not any(map(self._shipper.is_awaited, self._parcels)):
            self._parcels, self._safe_s = [], self._sent_s
            if self._told:
                self._account.drop_told(self._told[-1].items)
        if now_s < max(self._sent_s + self._period_s, self._void_s + 1, 0) or not self._is_due(now_s, estimate):
            return False
        is_repeat = now_s >= self._sent_s + self._daily_s > -math.inf
        self._strays = 0 if now_s > self._sent_s + DAY_S / 6 else self._strays + (not (self._told or self._has_news))
        standing = self._standing(now_s, estimate)._replace(items=self._account.items(now_s))
        for parcel in self._parcels:
            self._shipper.withdraw(parcel)
        self._parcels = standings.pack(standing, *self._origin, self._model, most_bytes)
        is_news = self._is_urgent or self._safe_s <= self._void_s > -math.inf  # the office has none that holds
        for parcel in self._parcels:
            self._shipper.send(parcel, is_news or not is_repeat, is_news)
        self._sent_s, self._is_urgent, self._has_news = standing.t_s, False, False
        self._daily_s = periods.STANDING_S if is_repeat else self._daily_s
        self._told = [each for each in self._told if now_s - each.t_s < 1.5 * periods.KEPT_S] + [standing]
        if len(self._told) > MOST_TOLD:
            self._void(self._told[0].t_s)
        return True

    def label(self, now_s: float, estimate: Estimate, ahead_s: float = 0.0) -> Label | None:
        """For a sweep that ends so much later. None if the stake has nothing to say."""
        estimate = estimate.carried(ahead_s, self._model.bound_m_per_s)
        for each in self._told:
            if each.needed_m(estimate, now_s + ahead_s) > each.radius_m:
                self._void(each.t_s)
        is_alarmed = now_s < self._alarmed_s + max(ALARMED_S, 3 * self._period_s) and self._safe_s < self._alarmed_s - 1
        if not is_alarmed and (estimate.age_s - ahead_s > self._fresh_s or self._sent_s < 0):
            return None
        if self._void_s < now_s - 1.1 * periods.KEPT_S - ahead_s and self._told and estimate.age_s <= self._fresh_s:
            return Label(0, is_alarmed)
        return Label(self._since_s(now_s, estimate.age_s - ahead_s <= self._fresh_s), is_alarmed)

    def _since_s(self, now_s: float, is_fresh: bool) -> int:
        """After each standing that is void, and no later than the first good one that the office may have or get."""
        after_s = max(self._void_s, 0.0 if is_fresh else self._sent_s, 0.0)
        if self._told and is_fresh:
            return roundest(after_s, max(self._told[0].t_s, self._safe_s))
        return roundest(after_s, max(self._sent_s + self._period_s, after_s + 1, now_s))

    def _void(self, until_s: float) -> None:
        self._void_s = max(self._void_s, until_s)
        self._told = [each for each in self._told if each.t_s > self._void_s]

    def _is_due(self, now_s: float, estimate: Estimate) -> bool:
        if self._is_urgent or (self._has_news and now_s >= self._first_s):
            return True
        if estimate.age_s > self._fresh_s:
            return False
        new, last = self._standing(now_s, estimate), self._told[-1] if self._told else None
        is_usable = new.radius_m <= USABLE_REACH_M
        if self._sent_s < 0:
            return is_usable or now_s >= self._first_s
        if now_s < self._sent_s + self._period_s * 2 ** min(self._strays, MOST_DOUBLINGS):
            return False
        if not last or now_s >= self._sent_s + self._daily_s:
            return True
        ahead_s = 3 * self._period_s  # a new one should arrive before this one is left
        drift_m = abs(complex(estimate.vx, estimate.vy) - last.velocity) * ahead_s
        is_leaving = last.needed_m(estimate, now_s) + drift_m + LEAST_MARGIN_M / 2 > last.radius_m
        return is_usable and (is_leaving or last.radius_m > USABLE_REACH_M)

    def _standing(self, now_s: float, estimate: Estimate) -> Standing:
        """Its circle is as wide as keeps the stake usable at the office, so that it holds for long."""
        tight = standings.rounded(now_s, estimate, self._model)
        usable_m = USABLE_REACH_M - tight.growth_m_per_s * self._carried_s
        if tight.radius_m + LEAST_MARGIN_M <= usable_m:
            return standings.widened(tight, min(tight.radius_m + MARGIN_M, usable_m))
        return standings.widened(tight, max(WIDE_MARGIN * tight.radius_m, 2 * USABLE_REACH_M))
