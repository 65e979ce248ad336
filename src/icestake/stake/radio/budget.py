"""The bytes that a stake's parts plan with. The transmitter checks what they then send."""

import math
from collections.abc import Iterable
from enum import Enum

from icestake.stake.ports import RadioSheet
from icestake.stake.radio.air import Air
from icestake.stake.radio.bucket import Bucket
from icestake.stake.radio.shares import Service, Shares

ASIDE_SHARE = 0.5  # of the refill, for the map, until `most_aside` is reached
POOR_BYTES_PER_ROUND = 20  # 30 rounds of this pay for about 12 offers of a reading
LOSSY = 0.5  # at a higher loss, 20 offers in a row are lost more than once in a million


class Supply(Enum):
    """Whether the radio can be trusted to get a reading to the other end of its link within 30 rounds."""

    AMPLE = "it can"
    LOSSY = "too many frames may be lost"
    POOR = "too few frames can be paid for"


class Budget(Bucket):
    """Bytes that a stake may hand to its radio, overhead and ranging included."""

    def __init__(self, radio: RadioSheet, round_s: float, now_s: float, own_address: int = 0) -> None:
        super().__init__(radio, round_s, now_s)
        self.is_needed = False  # for readings that are at risk, so nothing is set aside or left over
        self.is_saving = False  # for a frame of the survey's, so nothing is left over for the uplink
        self.wanted_bytes = 0  # what that frame costs
        self.is_overdue = False  # the stake has also been silent for long, so tiles get only what is set aside
        self.is_busy = False  # with a mesh that steps in every round ...
        self.busy_share = 0.0  # ... so that only this share of the refill is set aside
        self.is_behind = False  # news for the mesh has waited long, so the map gets only what its alarms need
        self.aside = self.most_aside = 0  # bytes in the bucket that are not available until they are released
        self.least_aside = 0  # so many come before all else, even in a busy mesh ...
        self.recant_aside = 0  # ... but only so many before the survey's claim
        self.shares = Shares(self.depth, self.bytes_per_s * round_s)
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
        return int(self._level) - min(self.aside, int(self._level))

    def limit(self, service: Service) -> int:
        """The most that a service may spend now, whatever is set aside for it."""
        return self.shares.limit(service, self._level)

    def spend(self, count: int, service: Service = Service.SURVEY) -> None:
        if count > self.limit(service):
            raise ValueError(f"cannot spend {count} bytes of the {self.limit(service)} that {service.name} may")
        super().spend(count)
        self.shares.charge(service, count)

    def release(self, count: int) -> None:
        """Makes bytes that were set aside available."""
        self.aside -= count

    def refund(self, count: int, service: Service = Service.SURVEY) -> None:
        """Gives back bytes that were spent since the last refill, and not sent."""
        self._level += count
        self.shares.charge(service, -count)

    def _pour(self, gain: float, passed_s: float, most: float) -> None:
        air_bytes = None
        if air := self._air:
            gain = passed_s * air.share_bytes_per_s(gain / passed_s)
            air_bytes = lambda load: passed_s * air.share_bytes_per_s(gain / passed_s, load)  # noqa: E731
        super()._pour(gain, passed_s, most)
        wanted = self.wanted_bytes + self.recant_aside if self.wanted_bytes else 0
        self.shares.earn(gain, self._level, wanted, air_bytes)
        share = self.busy_share if self.is_busy else ASIDE_SHARE
        if self.is_needed or self.is_behind or not share:
            self.aside = 0
        elif self.aside < self.most_aside:
            self.aside = min(self.aside + math.ceil(share * gain), self.most_aside, int(self._level))
        if self.aside < self.least_aside and not self.is_needed:
            self.aside = min(self.least_aside, int(self._level))
        self.aside = min(self.aside, max(self.limit(Service.MAP), self.recant_aside))
