"""Who may have a stake's bytes and its air: one table of priorities, with guaranteed shares.

A priority may spend only what the demands above it leave in the bucket. But each service also earns credit for its
share of the refill. As far as that covers its demands, those bytes are reserved for it, even from higher priorities.
So a service that has work gets its share, and one that has none holds nothing back. Where frames collide, bytes are not
enough, since one stake's frames destroy another's. So each service is also held to a load on the channel.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple

from icestake.stake.radio.demands import Agenda, Priority


class Service(IntEnum):
    """Their reserves are filled in this order, but the map's comes before the uplink's for routine cargo."""

    SURVEY = 0  # localization and readings
    UPLINK = 1  # to and from the gateways
    MAP = 2  # for handhelds


class Share(NamedTuple):
    refill: float  # of the refill, that it earns as credit ...
    bucket: float  # ... up to this much of the bucket, or as much as it demands
    load: float | None  # of the channel's time, for all stakes in earshot together. None: whatever `Air` allows


# journal/radio/one-table-of-priorities.md has the measurements behind these.
SHARES = Share(0.65, 0.4, None), Share(0.35, 0.5, 0.1), Share(0.35, 0.4, 0.1)
PAYERS = {  # nothing is spent at the other priorities, whose demands only hold lower ones back
    Priority.RECANT: Service.SURVEY,
    Priority.APPOINTMENT: Service.SURVEY,
    Priority.SURVEY: Service.SURVEY,
    Priority.ALARM: Service.UPLINK,
    Priority.ALERT: Service.MAP,
    Priority.WORD: Service.MAP,
    Priority.REPORT: Service.UPLINK,
    Priority.PLACE: Service.MAP,
    Priority.BULK: Service.UPLINK,
}
LENT = -0.25, 0.25, 0.0  # of the refill, while the stake `is_hauling` and the survey has no backlog of its own
PASSED = -0.2, 0.0, 0.1  # in place of that, while it sweeps for a team that drives by
YIELDED = 0.0, 0.11, 0.0  # and while it is booked, so that even alarms leave the map so much
_NOBODY = len(Service)


class Shares:
    """The accounts of one bucket. The survey always demands its part of that, since it cannot foresee its news."""

    def __init__(self, agenda: Agenda, depth: float, round_bytes: float) -> None:
        self._agenda, self._depth, self._round_share = agenda, depth, SHARES[Service.SURVEY].refill * round_bytes
        self._credits = [0.0 for _ in SHARES]
        self._air = [depth for _ in SHARES]  # the bytes that each may put on the channel
        self._sizes: list[int] = []  # of the agenda's demands, when the next two were summed
        self._above: list[list[float]] = []  # by priority and service: what is demanded at higher priorities
        self._wanted: list[float] = []  # by service: what may be reserved

    def earn(self, gain: float, air_bytes: Callable[[float], float] | None) -> None:
        """After a refill. `air_bytes` gives this stake's part of a load in that time, if frames collide."""
        self._sum_demands()
        agenda, is_booked = self._agenda, bool(self._agenda.sizes[Priority.WORD])
        lends = agenda.is_hauling and not agenda.sizes[Priority.BACKLOG]
        for service, share in enumerate(SHARES):
            lent = PASSED[service] if is_booked and agenda.is_passing else LENT[service] * lends
            refill = share.refill + lent - YIELDED[service] * is_booked
            most = max(share.bucket * self._depth, self._wanted[service])
            self._credits[service] = min(self._credits[service] + refill * gain, most)
            more = air_bytes(share.load) if air_bytes and share.load else self._depth
            self._air[service] = min(self._air[service] + more, self._depth)

    def limit(self, priority: Priority, level: float) -> int:
        """The most that may be spent of a bucket at that level."""
        if priority is Priority.RECANT:
            return int(level)
        payer, (free, reserved) = PAYERS[priority], self._parts(priority, level)
        most = min(max(free, reserved), self._air[payer]) if SHARES[payer].load else max(free, reserved)
        return max(int(most - self._above[priority][payer]), 0)

    def charge(self, priority: Priority, count: int, level: float) -> None:
        """Bytes that the survey has left over cost no credit, so a service still has its own when trouble comes."""
        payer = PAYERS[priority]
        left_over = 0.0 if payer is Service.SURVEY else max(self._parts(priority, level)[0], 0.0)
        self._credits[payer] = max(self._credits[payer] - max(count - left_over, 0.0), 0.0)
        self._air[payer] -= count

    def _parts(self, priority: Priority, level: float) -> tuple[float, float]:
        """What the other services leave, and what is reserved for this one."""
        self._sum_demands()
        payer, above = PAYERS[priority], self._above[priority]
        credits, wanted = self._credits, self._wanted
        survey = min(credits[Service.SURVEY], wanted[Service.SURVEY], level)
        uplink = min(credits[Service.UPLINK], wanted[Service.UPLINK], level - survey)
        pressing = min(
            uplink, self._above[Priority.ALERT if self._agenda.is_passing else Priority.BULK][Service.UPLINK]
        )
        words = min(credits[Service.MAP], wanted[Service.MAP], level - survey - pressing)
        reserves, free = (survey, min(uplink, level - survey - words), words), level - above[_NOBODY]
        for service, reserved in enumerate(reserves):
            free -= max(reserved, above[service]) if service != payer else 0.0
        return free, reserves[payer]

    def _sum_demands(self) -> None:
        """While readings are at risk, nothing below them is reserved."""
        if self._sizes == self._agenda.sizes:
            return
        self._sizes, self._above, sums = list(self._agenda.sizes), [], [0.0] * (_NOBODY + 1)
        for priority, size in zip(Priority, map(float, self._sizes), strict=True):
            self._above.append(list(sums))
            if priority is Priority.SURVEY:  # with what it earns until its next wake, or it would lose that
                size = max(size + self._round_share, SHARES[Service.SURVEY].bucket * self._depth)
            sums[PAYERS.get(priority, _NOBODY)] += size
        self._wanted = self._above[Priority.RESCUE] if self._sizes[Priority.RESCUE] else sums
