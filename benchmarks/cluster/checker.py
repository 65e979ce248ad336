"""The hosts' promises: those that hold at every moment, and those that hold once the faults have ended."""

from collections.abc import Iterator, Sequence

from benchmarks.cluster.machine import Machine
from icestake.engines.host.addresses import group
from icestake.engines.host.idempotency.homes import copysets_of
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack

_MENDING_S = 5.0  # after so long in good health, a loss is over


class BrokenPromiseError(AssertionError):
    pass


class Checker:
    def __init__(self, machines: list[Machine]) -> None:
        """`machines` are all that there have been."""
        self.released: dict[Reading, None] = {}
        self.granted: dict[str, float] = {}
        self.is_calm = False  # no host has been cut off from the others for a while
        self._machines = machines
        self._lost_racks: set[str] = set()  # in which votes have gone, in the loss at hand
        self._ailing_s = 0.0  # when a member last lacked votes, was down, or may have been cut off

    def release(self, machine: Machine, acks: Sequence[Ack]) -> None:
        for reading in (ack.reading for ack in acks if ack.reading not in self.released):
            holders = [each for each in self._machines if reading in each.disk.ever_held]
            if len({each.address.name for each in holders}) < 2 or (self.is_calm and not _is_spread(holders)):
                raise BrokenPromiseError(f"{machine} acknowledged {reading}, which only {holders} had synced")
            self.released[reading] = None

    def grant(self, machine: Machine, key: str, range_m: float) -> None:
        if self.granted.setdefault(key, range_m) != range_m:
            raise BrokenPromiseError(f"{machine} granted the key {key!r} to a second reading")

    def watch_losses(self, members: Sequence[Machine], now_s: float, is_cut: bool) -> None:
        racks = {each.address.rack for each in members if each.disk.may_lack_votes}
        self._lost_racks |= racks
        if racks or is_cut or not all(each.host and each.resumes_s <= now_s for each in members):
            self._ailing_s = now_s
        elif now_s - self._ailing_s >= _MENDING_S:
            self._lost_racks.clear()

    def allow_unblocking(self, blocked: Machine, members: Sequence[Machine]) -> None:
        """A host may need the operator only if it and most other homes of some key have really lost votes.

        Never for a loss within one of several racks.
        """
        if len(self._lost_racks) == 1 < len({each.address.rack for each in members}):
            raise BrokenPromiseError(f"{blocked} waits for `unblock`, though the loss is within {self._lost_racks}")
        lost = {each.index for each in members if each.disk.may_lack_votes}
        copysets = copysets_of(group(blocked.network.hosts, blocked.network.retired), blocked.index)
        shares = (sum(not lost.isdisjoint(hosts) for hosts in each) / len(each) for each in copysets)
        if blocked.index not in lost or max(shares) <= 0.5:
            raise BrokenPromiseError(f"{blocked} waits for `unblock`, though only hosts {lost} have lost votes")

    def unmet(self, members: Sequence[Machine]) -> Iterator[str]:
        """What has yet to be made up. Every member must be running."""
        hosts = {machine.index: machine.host for machine in members}
        for machine in members:
            if machine.host.catch_up.awaited:
                yield f"{machine} waits for its logs from hosts {machine.host.catch_up.awaited}"
            if machine.host.mirror.held_back:
                yield f"{machine} holds acknowledgements back"
        for reading in self.released:
            if not _is_spread(holders := [each for each in members if reading in each.disk.held]):
                yield f"{reading} is only on {holders}"
            if reading.a in hosts and reading not in hosts[reading.a].on_stakes:
                yield f"{reading} is not back on its stakes"


def _is_spread(holders: Sequence[Machine]) -> bool:
    return len({each.address.name for each in holders}) >= 3 and len({each.address.rack for each in holders}) >= 2
