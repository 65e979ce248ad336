"""The host's side of `retire`, `replace` and `unblock`. The client's repeated requests drive it.

A change ousts machines for good, so it begins with a roll call, and goes ahead only if no host hears them. One that
gives keys new homes also needs an answer from all the other hosts, since new keys wait until each has taken part.
A silent host may only be cut off, and still run. So its stakes are started elsewhere only on the operator's word that
it is off.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from icestake.engines.host.addresses import Address, group
from icestake.engines.host.client import Message
from icestake.engines.host.control.calls import Calls
from icestake.engines.host.control.verdict import Verdict
from icestake.engines.host.idempotency.quorum import Keys
from icestake.engines.host.transport.majority import Majority, is_majority
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.roster import Change, Members
from icestake.engines.host.transport.rpc import Call, Reply, Rpc
from icestake.errors import LaterError, UserError

ROLL_CALL_S = 3.0  # how long the named hosts must stay silent
_IN_FLIGHT_S = 1.0  # the last packets of a host that has just died may be read this late
_MOST_CALLS, _MOST_NAMED = 64, 20


@dataclass
class _Call:
    begun_s: float
    poll: tuple[int, Call] | None = None  # of all other hosts, under the roster of this digest
    has_stood: bool = False  # what it asks for has been in the roster


class Membership:
    def __init__(
        self, network: Network, majority: Majority, verdict: Verdict, keys: Keys, has_spread: Callable[[], bool]
    ) -> None:
        """`has_spread` says whether this host has made up the copies."""
        self._network, self._majority, self._keys, self._has_spread = network, majority, keys, has_spread
        self._verdict = verdict
        self._calls = Calls(_MOST_CALLS, "changes of its hosts", lambda: _Call(network.clock()))
        self._settling = Rpc(network, Kind.SETTLING, self._asked)
        self._unblocking = Rpc(network, Kind.UNBLOCK, self._unblocked)

    def retire(self, number: int, hosts: Collection[int], are_off: bool) -> Message:
        """`are_off` is the operator's word that the machines will not run again."""
        network, call = self._network, self._call(number, hosts)
        if gone := set(hosts) - network.retired:
            if hindrance := self._hindrance(
                call, {Change(host, network.roster.next_generation(host)) for host in gone}, are_off
            ):
                return {"waiting": f"{hindrance}; no host is retired yet"}
            if not network.retire(gone):
                return {"waiting": "this host cannot write to its disks; no host is retired yet"}
        call.has_stood = True
        if busy := self._ask_the_busy(number, self._settling) + [network.index] * (not self._is_settled()):
            if self._keys.is_blocked:
                raise LaterError(
                    "the retirement stands, but hosts that are retired or have lost their disks may have had the only "
                    "record of some keys. New keys wait until you run `icestake unblock`; then run this command again"
                )
            due = f"keys or copies are still due at host {_named(busy)}"
            return {"waiting": f"the retirement stands, but {due}; if several lost their disks, see `icestake unblock`"}
        return {"done": {"living": len(network.hosts) - len(network.retired)}}

    def unblock(self, number: int) -> Message:
        self._keys.accept_loss()
        if busy := self._ask_the_busy(number, self._unblocking) + [self._network.index] * (not self._keys.is_caught_up):
            return {"waiting": f"host {_named(busy)} does not answer, or waits for one that does not"}
        return {"done": {}}

    def replace(self, number: int, places: Mapping[int, Address], are_off: bool) -> Message:
        network, call = self._network, self._call(number, places)
        moves = {
            Change(host, network.roster.next_generation(host), False, *wanted, network.members.listing)
            for host, address in places.items()
            if (wanted := (*address[:2], self._rack_of(address))) != network.hosts[host][:3] or host in network.retired
        }
        if moves:
            if hindrance := self._hindrance(call, moves, are_off):
                return {"waiting": f"{hindrance}; no host is replaced yet"}
            if not network.amend(moves):
                return {"waiting": "this host cannot write to its disks; no host is replaced yet"}
        call.has_stood = True
        for host in places.keys() - {network.index}:
            network.send(host, Kind.PING)
        if absent := [host for host in places if host != network.index and network.silent_s(host) > ROLL_CALL_S]:
            advice = f"run host {absent[0]}'s command there, with --address {network.hosts[absent[0]]}"
            return {"waiting": f"the replacement stands, but the new machine does not answer; {advice}"}
        return {"done": {}} if self._majority.has_outwaited else {"waiting": "the replacement stands, and is spreading"}

    def _call(self, number: int, hosts: Collection[int]) -> _Call:
        count = len(self._network.hosts)
        if strangers := set(hosts) - set(range(count)):
            raise UserError(f"there is no host {min(strangers)}: the hosts are numbered from 0 to {count - 1}")
        return self._calls.asked(number)

    def _ask_the_busy(self, number: int, rpc: Rpc) -> list[int]:
        """Returns the other hosts that have yet to answer this call."""
        network, call = self._network, self._calls.asked(number)
        if not call.poll or call.poll[0] != network.members.digest:
            call.poll = network.members.digest, rpc.call(set(range(len(network.hosts))) - {network.index})
        return list(call.poll[1].ask())

    def _rack_of(self, address: Address) -> str:
        racks = {each.name: each.rack for each in self._network.hosts}
        if not address.rack and address.name not in racks and any(racks.values()):
            raise UserError(f"the hosts have racks, so give that of {address.name} with --rack")
        return address.rack or racks.get(address.name, "")

    def _hindrance(self, call: _Call, changes: set[Change], are_off: bool) -> str:
        """Why the changes must wait, if they must. Raises `UserError` if they must not be made."""
        network, age_s = self._network, self._network.clock() - call.begun_s
        named, after = (
            {change.host for change in changes},
            Members(network.members.listed, network.roster.changes | changes),
        )
        if call.has_stood:
            raise UserError(f"another command has since retired or replaced host {_named(named)}, and that stands")
        self._refuse_slips(named, after)
        if running := [host for host in named if self._unheard_s(host) < min(age_s - _IN_FLIGHT_S, ROLL_CALL_S)]:
            raise UserError(f"host {_named(running)} still answers; stop it first")
        others = set(range(len(after.hosts))) - after.retired - named - {network.index}
        silent = [host for host in others if network.silent_s(host) > min(age_s, ROLL_CALL_S)]
        for host in named | others:
            network.send(host, Kind.PING)
        if age_s < ROLL_CALL_S or not named <= network.retired.union(self._verdict.gone()):
            return "the hosts are being called"
        if silent and after.view != network.view:
            return f"host {_named(silent)} does not answer either: start it, or name it too"
        if not are_off:
            self._refuse_split(named)
            if moved := {change.host for change in changes if not change.is_retired}:
                raise UserError(
                    f"host {_named(moved)} may only be cut off, and its stakes would then run twice. "
                    "Make sure that the old machine is off for good, and then add --switched-off"
                )
        return ""

    def _unheard_s(self, host: int) -> float:
        """By this host, or by any that has gossiped to it."""
        return min(self._network.silent_s(host), self._majority.age_s(host))

    def _refuse_slips(self, named: set[int], after: Members) -> None:
        if self._network.index in named:
            raise UserError(f"host {self._network.index} is the one that was asked, and is running; stop it first")
        living = {host: address for host, address in enumerate(after.hosts) if host not in after.retired}
        least_machines = min(len({each.name for each in self._network.hosts}), 2)
        if len(living) < 2 or len({each.name for each in living.values()}) < least_machines:
            raise UserError(
                "that would leave no second machine for copies, so nothing could be acknowledged again; "
                "`icestake replace` the lost host by another machine instead"
            )
        holders: dict[str, int] = {}
        for host, address in living.items():
            if (other := holders.setdefault(str(address), host)) != host:
                raise UserError(f"hosts {other} and {host} cannot both be at {address}; give them different ports")

    def _refuse_split(self, named: set[int]) -> None:
        """Machines that were ousted since the last roster that all took may still share it."""
        roster = self._network.roster
        before = Members(self._network.members.listed, roster.agreed)
        ousted = (named | {change.host for change in roster.changes - roster.agreed}) - before.retired
        if len(ousted) > 1 and is_majority(group(before.hosts, before.retired), ousted):
            raise UserError(
                f"hosts {_named(ousted)} are half of the machines or more. If they are only cut off, they would go on "
                "granting keys. Make sure that they are off for good, and then add --switched-off"
            )

    def _is_settled(self) -> bool:
        roster = self._network.roster
        is_agreed = self._majority.has_outwaited and roster.agreed == roster.changes
        return is_agreed and self._keys.is_caught_up and self._has_spread()

    def _unblocked(self, host: int, _: bytes, reply: Reply) -> None:
        self._keys.accept_loss()
        if self._keys.is_caught_up:
            reply(b"")

    def _asked(self, host: int, _: bytes, reply: Reply) -> None:
        if self._is_settled():
            reply(b"")


def _named(hosts: Collection[int]) -> str:
    return ", ".join(map(str, sorted(hosts)[:_MOST_NAMED])) + ", ..." * (len(hosts) > _MOST_NAMED)
