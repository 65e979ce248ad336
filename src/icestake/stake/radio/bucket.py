"""The hourly byte budget: a token bucket that needs no disk.

The bytes sent in any hour are at most what the bucket held at its start plus the hour's refill. The bucket starts
empty at each boot and its refill is a fixed function of time, so a restart can only lose tokens. That time counts from
the stake's planting, and runs on the boot timer (`Timekeeper.budget_s`), so no clock can stretch an hour.
"""

import math

from icestake.stake.ports import NOTICE_ROUNDS, RadioSheet, StakeConfig

WINDOW_S = 3601.0  # a second over the hour, so that rounding in time stamps cannot matter
DEPTH_SHARE = 1 / 15  # of the budget: four rounds' bytes at the default round
LONGEST_MESSAGE_BYTES = 255  # small frames carry a message in fragments, which must all go in one wake
RUSH_S = 960.0  # the head start: the time after its planting, when a stake has the most to say ...
RUSH_FACTOR = 1.93  # ... refills this much faster, and the rest of the first hour repays it
SPRINT_ROUNDS, SPRINT_BYTES = 10 / 3, 2500  # a sprint has it sooner, by which time a first map takes so many bytes
FILLED_S = 120.0  # nothing was sent in the hour before, so one bucketful comes free in this time


def _flat_refill(radio: RadioSheet, round_s: float) -> tuple[float, float]:
    """The bucket's depth, and its bytes a second."""
    budget = radio.budget_bytes_per_hour
    one_round = budget * round_s / (WINDOW_S + round_s)  # the depth that one round's refill exactly fills
    one_frame = min(max(radio.max_frame_bytes, LONGEST_MESSAGE_BYTES), 0.75 * budget)
    depth = max(one_round, one_frame, DEPTH_SHARE * budget)
    return depth, (budget - depth) / WINDOW_S


def _repaid_bytes_per_s(radio: RadioSheet, round_s: float) -> float:
    """With long rounds the cold start outlasts the first hour, and a rush would only starve its middle."""
    depth, flat = _flat_refill(radio, round_s)
    return max(min(RUSH_FACTOR * flat, depth / (2 * round_s)) - flat, 0.0) * RUSH_S / (WINDOW_S - RUSH_S)


def can_sprint(radio: RadioSheet, round_s: float) -> bool:
    """Whether the air can carry a frame from one quick wake to the next, and the budget can pay for a sprint."""
    trip_s = radio.delay_s + radio.jitter_s + 8 * radio.max_frame_bytes / radio.bandwidth_bps
    (depth, flat), by_s = _flat_refill(radio, round_s), SPRINT_ROUNDS * round_s
    paid = depth + flat * by_s + _repaid_bytes_per_s(radio, round_s) * max(WINDOW_S - by_s, 0.0)
    return trip_s <= NOTICE_ROUNDS * round_s and paid >= SPRINT_BYTES


def given_s(radio: RadioSheet, round_s: float) -> float:
    """The time from the planting by which all of the head start is given, and from which it is repaid.

    Where frames collide, the air could not carry it sooner for many stakes, and a lone newcomer needs little.
    """
    is_sooner = can_sprint(radio, round_s) and not radio.collisions
    return min(max(SPRINT_ROUNDS * round_s, FILLED_S), RUSH_S) if is_sooner else RUSH_S


def first_time_s(config: StakeConfig) -> float:
    """Where a blank disk begins. Unless it is told of its planting, it owes all that an earlier life may have taken."""
    if not config.head_start:
        return WINDOW_S
    return 0.0 if config.was_silent else given_s(config.sheet.radio, config.round_s)


class Bucket:
    """The bound holds only if it is refilled up to the very instant of each spending."""

    def __init__(self, radio: RadioSheet, round_s: float, now_s: float) -> None:
        """A life that begins after zero never holds the lead, since its time may be behind the true one."""
        self.depth, self.bytes_per_s = _flat_refill(radio, round_s)
        # A later life repays at once. Its time was set by the whole budget, of which answers may have taken a part.
        self._given_s = min(given_s(radio, round_s), now_s if now_s >= FILLED_S else math.inf)
        self._peak = _repaid_bytes_per_s(radio, round_s) * (WINDOW_S - self._given_s)
        self._level, self._most = 0.0, self.depth if now_s > 0 else math.inf
        self._refilled, self._refilled_s = self._refill_by(now_s), max(now_s, 0.0)

    @property
    def available(self) -> int:
        """The bytes that may be spent."""
        return int(self._level)

    def refill(self, now_s: float) -> int:
        """Returns what is then available."""
        self.top_up(now_s)
        return self.available

    def top_up(self, now_s: float) -> None:
        refilled = self._refill_by(now_s)
        if refilled > self._refilled:
            self._pour(refilled - self._refilled, now_s - self._refilled_s, min(self._lead(now_s), self._most))
            self._refilled, self._refilled_s = refilled, now_s

    def spend(self, count: int) -> None:
        """Takes bytes out of what is available."""
        if not 0 <= count <= self.available:
            raise ValueError(f"cannot spend {count} bytes of {self.available}")
        self._level -= count

    def skip_to(self, now_s: float) -> None:
        """Goes on from a later time, with no refill for the difference."""
        self._refilled, self._refilled_s = self._refill_by(now_s), now_s

    def _pour(self, gain: float, passed_s: float, most: float) -> None:
        """Adds the refill of that span of time."""
        self._level = min(self._level + gain, most)

    def _refill_by(self, now_s: float) -> float:
        """All refill since the planting."""
        return self.bytes_per_s * max(now_s, 0.0) + self._lead(now_s)

    def _lead(self, now_s: float) -> float:
        """How far the refill is ahead of the flat rate, which is also the most that the bucket may hold.

        An hour that starts with a full bucket then has its flat refill plus the lead at its end. From the first
        hour's end on, that is the depth. An hour that ends earlier began before zero, and has only the refill so far.
        """
        if now_s >= WINDOW_S:
            return self.depth
        rushed = max(min(now_s / self._given_s, (WINDOW_S - now_s) / (WINDOW_S - self._given_s)), 0.0)
        return self.depth * min(max(now_s / FILLED_S, 0.0), 1.0) + self._peak * rushed
