"""The hosts' promises: those that hold at every moment, and those that hold once the faults have ended."""

from collections.abc import Iterator, Sequence

from benchmarks.cluster.machine import Machine
from icestake.engines.host.addresses import group
from icestake.engines.host.idempotency.homes import Machines, homes
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack


class BrokenPromiseError(AssertionError):
    pass


class Checker:
    def __init__(self, machines: list[Machine]) -> None:
        """`machines` are all that there have been."""
        self.released: dict[Reading, None] = {}
        self.granted: dict[str, float] = {}
        self.is_calm = False  # no host has been cut off from the others for a while
        self._machines = machines
        self._runners: dict[int, list[Machine]] = {}  # of each host's stakes, in turn
        self._layouts: list[Machines] = []  # under which keys may have been granted since every member last knew all

    def release(self, machine: Machine, acks: Sequence[Ack]) -> None:
        for reading in (ack.reading for ack in acks if ack.reading not in self.released):
            holders = [each for each in self._machines if reading in each.disk.ever_held]
            if len({each.address.rack for each in holders}) < 2 or (self.is_calm and not _is_spread(holders)):
                raise BrokenPromiseError(f"{machine} acknowledged {reading}, which only {holders} had synced")
            self.released[reading] = None

    def grant(self, machine: Machine, key: str, range_m: float) -> None:
        if self.granted.setdefault(key, range_m) != range_m:
            raise BrokenPromiseError(f"{machine} granted the key {key!r} to a second reading")

    def run_stakes(self, machine: Machine) -> None:
        """Called in each tick in which it does. No machine runs them again once another has begun."""
        if machine not in (runners := self._runners.setdefault(machine.index, [])):
            runners.append(machine)
        elif machine is not runners[-1]:
            raise BrokenPromiseError(f"{machine} ran its stakes after {runners[-1]} had begun to")

    def watch_layouts(self, members: Sequence[Machine]) -> None:
        networks = {each.network.members.digest: each.network for each in members if each.host}
        if len(networks) == 1 and all(each.host and each.host.keys.is_caught_up for each in members):
            self._layouts.clear()
        layouts = (group(network.hosts, network.retired) for network in networks.values())
        self._layouts += [each for each in layouts if each not in self._layouts]

    def allow_unblocking(self, blocked: Machine, members: Sequence[Machine]) -> None:
        """A host may need the operator only if most homes of some key have really lost votes, or were retired."""
        whole = {each.index for each in members if not each.disk.may_lack_votes} - blocked.network.retired
        for machines in self._layouts:
            ailing = {host for hosts in machines if not whole.issuperset(hosts) for host in hosts}
            for seats in (homes(machines, first.to_bytes(2)) for first in range(len(machines))):
                if 2 * len(ailing.intersection(seats)) > len(seats):
                    return
        raise BrokenPromiseError(f"{blocked} waits for `unblock`, though hosts {whole} have their votes")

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
