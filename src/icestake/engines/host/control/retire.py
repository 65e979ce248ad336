"""The host's side of `retire`. The client's repeated requests drive it.

A retirement cannot be undone, and new keys wait until every other host has taken part in it. So it begins with a roll
call, and goes ahead only if the named hosts are silent and all the others answer.
"""

import struct
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from icestake.engines.host.client import Message
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.errors import UserError

ROLL_CALL_S = 3.0  # how long the named hosts must stay silent
_IN_FLIGHT_S = 1.0  # the last packets of a host that has just died may be read this late
_CALL = struct.Struct("<Q")
_MOST_CALLS, _MOST_NAMED = 64, 20


@dataclass
class _Call:
    begun_s: float
    settled: dict[int, int] = field(default_factory=dict)  # the view in which each host said so


class Retiring:
    def __init__(self, network: Network, is_settled: Callable[[], bool]) -> None:
        """`is_settled` says whether this host has all the keys that are now its own, and has made up the copies."""
        self._network, self._is_settled = network, is_settled
        self._calls: dict[int, _Call] = {}
        network.handlers |= {Kind.SETTLING: self._asked, Kind.SETTLED: self._answered}

    def retire(self, number: int, hosts: Collection[int]) -> Message:
        network, gone = self._network, set(hosts) - self._network.retired
        living = [host for host in range(len(network.hosts)) if host not in gone and host not in network.retired]
        self._refuse_slips(gone, living)
        if number not in self._calls and len(self._calls) >= _MOST_CALLS:
            del self._calls[next(iter(self._calls))]
        call = self._calls.setdefault(number, _Call(self._network.clock()))
        others = [host for host in living if host != network.index]
        if gone:
            if hindrance := self._call_the_roll(call, gone, others):
                return {"waiting": f"{hindrance}; no host is retired yet"}
            if not network.retire(gone):
                return {"waiting": "this host cannot write to its disks; no host is retired yet"}
        busy = [host for host in others if call.settled.get(host) != network.view]
        for host in busy:
            network.send(host, Kind.SETTLING, _CALL.pack(number))
        if busy := busy + [network.index] * (not self._is_settled()):
            return {"waiting": f"the retirement stands, but keys or copies are still due at host {_named(busy)}"}
        return {"done": {"living": len(living)}}

    def _refuse_slips(self, gone: set[int], living: list[int]) -> None:
        hosts = self._network.hosts
        if strangers := gone - set(range(len(hosts))):
            raise UserError(f"there is no host {min(strangers)}: the hosts are numbered from 0 to {len(hosts) - 1}")
        if self._network.index in gone:
            raise UserError(f"host {self._network.index} is the one that was asked, and is running; stop it first")
        if len(living) < 2 or len({hosts[host].name for host in living}) < min(len({each.name for each in hosts}), 2):
            raise UserError(
                "that would leave no second machine for copies, so nothing could be acknowledged again; "
                "run the lost host's command on another machine instead"
            )

    def _call_the_roll(self, call: _Call, gone: set[int], others: list[int]) -> str:
        """Why the retirement must wait, if it must."""
        network, age_s = self._network, self._network.clock() - call.begun_s
        if running := [host for host in gone if network.silent_s(host) < min(age_s - _IN_FLIGHT_S, ROLL_CALL_S)]:
            raise UserError(f"host {_named(running)} still answers; stop it first")
        silent = [host for host in others if network.silent_s(host) > min(age_s, ROLL_CALL_S)]
        for host in (*gone, *others):
            network.send(host, Kind.PING)
        if age_s < ROLL_CALL_S:
            return "the hosts are being called"
        return f"host {_named(silent)} does not answer either: start it, or name it too" if silent else ""

    def _asked(self, host: int, body: bytes) -> None:
        if self._is_settled():
            self._network.send(host, Kind.SETTLED, body)

    def _answered(self, host: int, body: bytes) -> None:
        if call := self._calls.get(_CALL.unpack(body)[0]):
            call.settled[host] = self._network.view


def _named(hosts: Collection[int]) -> str:
    return ", ".join(map(str, sorted(hosts)[:_MOST_NAMED])) + ", ..." * (len(hosts) > _MOST_NAMED)
