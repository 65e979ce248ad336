"""Who may have a stake's bytes and its air: one table of priorities, with guaranteed shares.

Each service earns a claim on its share of the refill. No service below it may touch a claim, so nothing that a handheld
or a gateway asks for can slow the survey by more than the table allows. What a service leaves unused goes to those
below it. Where frames collide, bytes are not enough, since one stake's frames destroy another's. So each service is
also held to a load on the channel.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple


class Service(IntEnum):
    """In order of priority."""

    SURVEY = 0  # localization and readings, and a stake's word that it is no longer usable
    UPLINK = 1  # to and from the gateways
    MAP = 2  # for handhelds


class Share(NamedTuple):
    refill: float  # of the refill, that it earns a claim on ...
    bucket: float  # ... up to this much of the bucket
    load: float | None  # of the channel's time, for all stakes in earshot together. None: whatever `Air` allows


# journal/radio/handhelds-starved-the-survey.md has the measurements behind these.
SHARES = Share(0.65, 0.4, None), Share(0.1, 0.15, 0.1), Share(0.0, 0.0, 0.1)


class Shares:
    """The accounts of one bucket."""

    def __init__(self, depth: float, round_bytes: float) -> None:
        self._depth, self._round_bytes = depth, round_bytes
        self._claims, self._most = [0.0 for _ in SHARES], [0.0 for _ in SHARES]
        self._air = [depth for _ in SHARES]  # the bytes that each may put on the channel
        self.enrol(Service.SURVEY)

    def enrol(self, service: Service) -> None:
        """Only a service that has work here earns a claim."""
        share = SHARES[service]
        self._most[service] = max(share.bucket * self._depth, share.refill * self._round_bytes)

    def earn(self, gain: float, level: float, wanted: int, air_bytes: Callable[[float], float] | None) -> None:
        """After a refill. The survey may claim as many bytes as it has `wanted` for one message.

        `air_bytes` gives this stake's part of a load in that time, if frames collide.
        """
        for service, share in enumerate(SHARES):
            most = self._most[service]
            if service == Service.SURVEY:  # with what it earns until its next wake
                most = max(most, wanted + share.refill * self._round_bytes)
            self._claims[service] = min(self._claims[service] + share.refill * gain, most, level)
            level -= self._claims[service]
            more = air_bytes(share.load) if air_bytes and share.load else self._depth
            self._air[service] = min(self._air[service] + more, self._depth)

    def limit(self, service: Service, level: float) -> int:
        """The most that it may spend of a bucket at that level."""
        unclaimed = level - sum(self._claims[:service])
        return max(int(min(unclaimed, self._air[service]) if SHARES[service].load else unclaimed), 0)

    def charge(self, service: Service, count: int) -> None:
        """A negative count is a refund."""
        self._claims[service] = min(max(self._claims[service] - count, 0.0), self._depth * bool(self._most[service]))
        self._air[service] -= count
