"""Decides when a stake sends a standing, and which of those that it has sent its bit vouches for.

The bit names a time, and vouches for every standing since then. So whatever the office has lost or has yet to get, it
can tell whether the one that it holds is good. No receipt is needed for that, and no serial.
"""

import math

from icestake.stake.model import Model
from icestake.stake.ports import DAY_S, LEAST_GROWTH, USABLE_REACH_M, Estimate, address, reach_m
from icestake.stake.uplink import periods, standings
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.shipping import Shipper
from icestake.stake.uplink.standings import Standing
from icestake.stake.uplink.words import Label, roundest

# journal/office/what-a-bit-vouches-for.md has the figures behind these.
MARGIN_M, WIDE_MARGIN = 2.5, 2.0  # a circle is so much wider than the region; or so many times, if that is not usable
LEAST_MARGIN_M = 0.15  # with less left, a new standing is sent, so that it arrives in time ...
GOOD_MARGIN_M = 1.0  # ... if that would have this much
WAIT_ROUNDS = 60  # for such a region, after which any will do
WARY_ROUNDS = 15  # after a restart, a pause or a silence, it vouches for nothing until its links have been ranged
MOST_TOLD = 32
MOST_DOUBLINGS = 2  # of `WAIT_ROUNDS`, as the wait for a receipt. See journal/radio/adrift-round-each-gateway.md


class Voucher:
    """In each wake: `note_news` if there is any, and `review`."""

    def __init__(
        self, stake_id: str, number: int, model: Model, account: Account, shipper: Shipper, boot_s: float | None
    ) -> None:
        """`boot_s` is None unless an earlier life may have sent standings."""
        self._origin, self._model, self._account, self._shipper = (address(stake_id), number), model, account, shipper
        self._period_s, self._fresh_s = periods.period_s(model.round_s), periods.fresh_s(model.round_s)
        self._held_s, self._wait_s = periods.held_s(model.round_s), min(WAIT_ROUNDS * model.round_s, DAY_S / 4)
        self._usable_m = USABLE_REACH_M - LEAST_GROWTH * model.bound_m_per_s * self._held_s
        self._told: list[Standing] = []  # that have all its news, the oldest first
        self._void_s = -math.inf if boot_s is None else boot_s  # those until then may lack some
        self._sent_s = self._safe_s = -math.inf  # of the newest that was sent, and that has its receipts
        self._away_s = max(periods.lease_s(model.round_s), 1.5 * WARY_ROUNDS * model.round_s)  # such a pause or silence
        self._woke_s, self._wary_s = math.inf, self._void_s + WARY_ROUNDS * model.round_s  # until when
        self._next_s = 0.0  # before which it sends no other
        self._parcels: list[bytes] = []  # of the newest, until their receipts come
        self._unreceipted = 0  # standings running that were replaced before their receipts came
        self._held_back_s = -math.inf  # until then only news that bars ground replaces one that has no receipt
        self._alarmed_s = -math.inf  # when it last raised an alarm
        self._unheld_s = math.inf  # since when no circle has held its region
        self._first_s = math.inf  # when it had first had a way to a gateway for `WAIT_ROUNDS`
        self._has_bar = self._has_news = False  # that no standing has yet
        self._daily_s = (1 + self._origin[0] % 1024 / 1024) * periods.STANDING_S / 2  # spreads the first repeats

    @property
    def is_awaiting(self) -> bool:
        return bool(self._parcels)

    def has_gone_ahead(self, now_s: float, distance: int) -> bool:
        """Whether its first standing has its receipt, or has had time for that from so far. Readings wait for it."""
        return self._safe_s > -math.inf or now_s > self._first_s + min((distance - 1) * self._wait_s, DAY_S / 2)

    def note_news(self, now_s: float, may_bar: bool, is_alarm: bool) -> None:
        self._has_news, self._has_bar = True, self._has_bar or may_bar
        if may_bar:
            self._told, self._void_s = [], max(self._void_s, self._sent_s)
        if is_alarm:
            self._alarmed_s = now_s

    def note_wipe(self, now_s: float) -> None:
        """A stake whose disk was old, or whose clock was lost, learns of that late, and may have sent standings."""
        if self._told:
            self.note_news(now_s, may_bar=True, is_alarm=False)

    def hasten(self) -> None:
        """For the first alarm of a gap, which should not wait a period behind the readings that foretold it."""
        self._next_s = min(self._next_s, self._sent_s + 1)

    def repeat(self) -> None:
        """The way to the gateway has been out, so a standing without a receipt may be lost."""
        self._has_news |= bool(self._parcels)
        self._held_back_s, self._unreceipted = -math.inf, 0

    def withdraw(self) -> float:
        """Stops repeating its newest standing, and returns the time of that."""
        for parcel in self._parcels:
            self._shipper.withdraw(parcel)
        return self._sent_s

    def review(self, now_s: float, estimate: Estimate, most_bytes: int) -> bool:
        """Sends a standing, if one is due. Returns whether it has."""
        if max(now_s - self._woke_s, estimate.age_s * (self._sent_s >= 0)) > self._away_s:
            self._wary_s = now_s + WARY_ROUNDS * self._model.round_s
        self._woke_s, self._first_s = now_s, min(self._first_s, now_s + self._wait_s)
        if self._parcels and not any(map(self._shipper.is_awaited, self._parcels)):
            self._parcels, self._safe_s = [], self._sent_s
            if self._told:
                self._account.drop_told(self._told[-1].items)
        if now_s < max(self._next_s, self._void_s + 1) or not self._is_due(now_s, estimate):
            return False
        if self._parcels and self._told and now_s < self._held_back_s:  # or a gateway's backlog would only grow
            return False
        self._unreceipted = self._unreceipted + 1 if self._parcels else 0
        self._held_back_s = now_s + min(self._wait_s * 2 ** min(self._unreceipted, MOST_DOUBLINGS), DAY_S / 4)
        is_repeat = now_s >= self._sent_s + self._daily_s > -math.inf
        is_news = self._has_bar or self._safe_s <= max(self._void_s, self._outgrown_s(now_s, estimate)) > -math.inf
        standing = self._standing(now_s, estimate)._replace(items=self._account.items(now_s))
        self.withdraw()
        self._parcels = standings.pack(standing, *self._origin, self._model, most_bytes)
        for parcel in self._parcels:
            self._shipper.send(parcel, is_news or not is_repeat, is_news)
        self._sent_s, self._has_bar, self._has_news, self._unheld_s = standing.t_s, False, False, math.inf
        self._next_s = standing.t_s + self._period_s
        self._daily_s = periods.STANDING_S if is_repeat else self._daily_s
        self._told = [each for each in self._told if now_s - each.t_s < 1.5 * periods.KEPT_S] + [standing]
        if len(self._told) > MOST_TOLD:
            self._void_s = self._told.pop(0).t_s
        return True

    def label(self, now_s: float, estimate: Estimate, ahead_s: float = 0.0) -> Label | None:
        """For a sweep that ends so much later. None if the stake has nothing to say.

        Its time is after each standing that does not hold, and no later than a good one that is sent or due.
        """
        is_alarmed = self._safe_s + 1 < self._alarmed_s > now_s - max(periods.ALARMED_S, 2 * self._period_s)
        is_fresh = estimate.age_s <= self._fresh_s and now_s >= self._wary_s
        if not is_alarmed and (not is_fresh or self._sent_s < 0):
            return None
        after_s = max(self._void_s, self._outgrown_s(now_s, estimate, ahead_s) if is_fresh else self._sent_s)
        good_s = next((each.t_s for each in self._told if each.t_s > after_s), None)
        if good_s is None:
            next_s = max(self._next_s, after_s + 1, now_s, 1.0)
            return Label(roundest(max(after_s, 0.0), next_s), is_alarmed)
        if after_s < now_s - 1.1 * periods.KEPT_S:  # the office uses none so old
            return Label(0, is_alarmed)
        return Label(roundest(max(after_s, 0.0), good_s), is_alarmed)

    def _outgrown_s(self, now_s: float, estimate: Estimate, ahead_s: float = 0.0) -> float:
        """The time of the newest standing whose circle does not hold the region."""
        left = (each for each in reversed(self._told) if self._needed_m(each, estimate, now_s, ahead_s) > each.radius_m)
        return next((each.t_s for each in left), -math.inf)

    def _is_due(self, now_s: float, estimate: Estimate) -> bool:
        if self._has_bar or (self._has_news and self._told):
            return True
        if estimate.age_s > self._fresh_s or now_s < self._wary_s:
            self._unheld_s = math.inf
            return False
        last = self._told[-1] if self._told else None
        if last and now_s >= self._sent_s + self._daily_s:
            return True
        left_m = last.radius_m - self._needed_m(last, estimate, now_s, self._period_s) if last else -math.inf
        self._unheld_s = math.inf if left_m >= 0 else min(self._unheld_s, now_s)
        if last and left_m >= LEAST_MARGIN_M and last.radius_m <= USABLE_REACH_M:
            return False
        return self._is_usable(estimate, GOOD_MARGIN_M) or now_s >= self._unheld_s + self._wait_s

    def _is_usable(self, estimate: Estimate, margin_m: float) -> bool:
        grown_m = estimate.grown_m(self._held_s, self._model.bound_m_per_s)
        return reach_m(estimate) + grown_m + margin_m <= self._usable_m

    def _needed_m(self, standing: Standing, estimate: Estimate, now_s: float, ahead_s: float) -> float:
        """The radius that holds the region from now until the office stops using a bit that arrives so much later."""
        span_s = ahead_s + self._held_s
        later = estimate.carried(span_s, self._model.bound_m_per_s)
        return max(standing.needed_m(estimate, now_s), standing.needed_m(later, now_s + span_s))

    def _standing(self, now_s: float, estimate: Estimate) -> Standing:
        """Its circle is as wide as keeps the stake usable at the office, so that it holds for long."""
        tight = standings.rounded(now_s, estimate, self._model)
        needed_m = self._needed_m(tight, estimate, now_s, 0.0)
        if needed_m + LEAST_MARGIN_M <= self._usable_m:
            return standings.widened(tight, needed_m, min(needed_m + MARGIN_M, self._usable_m))
        return standings.widened(tight, needed_m, WIDE_MARGIN * max(needed_m, USABLE_REACH_M))
