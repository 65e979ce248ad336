"""The hourly byte budget: a token bucket that needs no disk.

The bytes sent in any hour are at most what the bucket held at its start plus the hour's refill. The bucket starts
empty at each boot and its refill is a fixed function of time, so a restart can only lose tokens. That time runs on the
boot timer (`Timekeeper.budget_s`), so no step of the clock can stretch an hour.
"""

import math
from collections.abc import Iterable
from enum import Enum

from icestake.stake.ports import RadioSheet
from icestake.stake.radio.air import Air

WINDOW_S = 3601.0  # a second over the hour, so that rounding in time stamps cannot matter
DEPTH_SHARE = 1 / 15  # of the budget: four rounds' bytes at the default round
LONGEST_MESSAGE_BYTES = 255  # small frames carry a message in fragments, which must all go in one wake
RUSH_S = 960.0  # the start of the survey, when stakes have the most to say ...
RUSH_FACTOR = 1.93  # ... refills this much faster, and the rest of the first hour repays it
FILLED_S = 120.0  # nothing was sent before the survey began, so one bucketful comes free in this time
ASIDE_SHARE = 0.5  # of the refill, for the map, until `most_aside` is reached
POOR_BYTES_PER_ROUND = 20  # 30 rounds of this pay for about 12 offers of a reading
LOSSY = 0.5  # at a higher loss, 20 offers in a row are lost more than once in a million


class Supply(Enum):
    """Whether the radio can be trusted to get a reading to the other end of its link within 30 rounds."""

    AMPLE = "it can"
    LOSSY = "too many frames may be lost"
    POOR = "too few frames can be paid for"


class Budget:
    """Bytes that a stake may hand to its radio, overhead and ranging included."""

    def __init__(
        self, radio: RadioSheet, round_s: float, now_s: float, own_address: int = 0, head_start: bool = True
    ) -> None:
        budget = radio.budget_bytes_per_hour
        one_round = budget * round_s / (WINDOW_S + round_s)  # the depth that one round's refill exactly fills
        one_frame = min(max(radio.max_frame_bytes, LONGEST_MESSAGE_BYTES), 0.75 * budget)
        self.depth = max(one_round, one_frame, DEPTH_SHARE * budget)
        self.bytes_per_s = (budget - self.depth) / WINDOW_S
        # With long rounds the cold start outlasts the first hour, and a rush would only starve its middle.
        self._rush_bytes_per_s = max(self.bytes_per_s, min(RUSH_FACTOR * self.bytes_per_s, self.depth / (2 * round_s)))
        self._peak = (self._rush_bytes_per_s - self.bytes_per_s) * RUSH_S * head_start
        self._flat_from_s = WINDOW_S if head_start else -math.inf
        self._level, self._most = 0.0, math.inf
        self._debt = 0.0  # what is left to repay of a false start
        self.is_needed = False  # for readings that are at risk, so nothing is set aside or left over
        self.is_saving = False  # for a frame of the survey's, so nothing is left over for the uplink
        self.is_overdue = False  # the stake has also been silent for long, so tiles get only what is set aside
        self.is_busy = False  # with a mesh that steps in every round ...
        self.busy_share = 0.0  # ... so that only this share of the refill is set aside
        self.is_behind = False  # news for the mesh has waited long, so the map gets only what its alarms need
        self.aside = self.most_aside = 0  # bytes in the bucket that are not available until they are released
        self.least_aside = 0  # so many come before all else, even in a busy mesh
        self._refilled, self._refilled_s = self._refill_by(now_s), max(now_s, 0.0)
        self._since_s = self._refilled_s  # when it began to go by this time
        self._air = Air(own_address, radio.bandwidth_bps) if radio.collisions else None
        self.supply = Supply.LOSSY if radio.collisions or max(radio.loss, radio.edge_loss) > LOSSY else Supply.AMPLE
        if self.bytes_per_s * round_s < POOR_BYTES_PER_ROUND:
            self.supply = Supply.POOR

    def hear(self, senders: Iterable[int], is_hub: bool = False, refillers: int = 0, rounds: int = 1) -> None:
        """Takes the senders of so many rounds' frames. Where frames collide, a crowd slows the refill."""
        if self._air:
            self._air.hear(senders, is_hub, refillers, rounds)

    @property
    def available(self) -> int:
        """The bytes that may be spent."""
        return int(self._level) - self.aside

    def refill(self, now_s: float) -> int:
        """Returns what is then available."""
        refilled = self._refill_by(now_s)
        if self._debt:
            self._debt = max(self._refilled - refilled, 0.0)
        if refilled > self._refilled:
            level, passed_s = self._level + refilled - self._refilled, now_s - self._refilled_s
            if self._air:
                level = self._level + passed_s * self._air.share_bytes_per_s((refilled - self._refilled) / passed_s)
            gain = level - self._level
            self._level, self._refilled, self._refilled_s = min(self._lead(now_s), self._most, level), refilled, now_s
            share = self.busy_share if self.is_busy else ASIDE_SHARE
            if self.is_needed or self.is_behind or not share:
                self.aside = 0
            elif self.aside < self.most_aside:
                self.aside = min(self.aside + math.ceil(share * gain), self.most_aside, int(self._level))
            if self.aside < self.least_aside and not self.is_needed:
                self.aside = min(self.least_aside, int(self._level))
        return int(self._level) - self.aside

    def release(self, count: int) -> None:
        """Makes bytes that were set aside available."""
        self.aside -= count

    def skip_to(self, now_s: float, was_false_start: bool = False) -> None:
        """Goes on from a time that may not be the survey's, with no refill for the difference.

        The bucket then never holds the lead, since the repayment that makes that safe may be skipped too.
        After a false start, an earlier life has had the head start. This one gives it back before it sends any more.
        """
        owed, lived_s = 0.0, self._refilled_s - self._since_s
        was_false_start &= lived_s < WINDOW_S
        if was_false_start or now_s < min(self._refilled_s, WINDOW_S):  # it should have been repaying
            owed = self._peak * min(lived_s / (WINDOW_S - RUSH_S), 1.0)
        if was_false_start:
            owed += self._lead(self._refilled_s) - self._lead(self._since_s)
            self._level, owed, self.aside = max(self._level - owed, 0.0), max(owed - self._level, 0.0), 0
        owed += self._debt
        if was_false_start:
            self._debt = owed
        self._level, self._most = min(self._level, self.depth), self.depth
        self._refilled, self._refilled_s = self._refill_by(now_s) + owed, max(now_s, 0.0)
        self._since_s = self._refilled_s

    def spend(self, count: int) -> None:
        """Takes bytes out of what is available."""
        if not 0 <= count <= self._level - self.aside:
            raise ValueError(f"cannot spend {count} bytes of {self.available}")
        self._level -= count

    def refund(self, count: int) -> None:
        """Gives back bytes that were spent in this wake, and not sent."""
        self._level = min(self._level + count, self._most)

    def _refill_by(self, now_s: float) -> float:
        """All refill since the clock's zero."""
        return self.bytes_per_s * max(now_s, 0.0) + self._lead(now_s)

    def _lead(self, now_s: float) -> float:
        """How far the refill is ahead of the flat rate, which is also the most that the bucket may hold.

        An hour that starts with a full bucket then has its flat refill plus the lead at its end. From the first
        hour's end on, that is the depth. An hour that ends earlier began before zero, and has only the refill so far.
        """
        if now_s >= self._flat_from_s:
            return self.depth
        rushed = max(min(now_s / RUSH_S, (WINDOW_S - now_s) / (WINDOW_S - RUSH_S)), 0.0)
        return self.depth * min(max(now_s / FILLED_S, 0.0), 1.0) + self._peak * rushed
