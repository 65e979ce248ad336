"""The hosts' side of a takeover. The first host that runs its stakes gives silent hosts' places to waiting spares.

Two hosts may both believe that they are the first, and the silent one may only be paused or cut off. Neither matters
for safety, which rests on the `Lease` alone. But a machine that is ousted takes its copies with it. So spares are used
only while the machines that are missing are no more than an acknowledged reading outlives: two, or one rack.
Nor do they gather all hosts in one rack, where later readings would outlive no rack. Only the operator may do that.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from icestake.engines.host.addresses import Address, group
from icestake.engines.host.control.verdict import DEAD_S, Verdict
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import Majority, State, is_majority
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind, Packet
from icestake.engines.host.transport.roster import Change, Members
from icestake.engines.host.transport.standby import ANSWER, OFFER_EVERY_S, Offer
from icestake.errors import UserError

log = logging.getLogger(__name__)

LOADING_S = 45.0  # the silence that ousts a host whose last word, if any, was that it is starting
_LAUNCH_LEASES = 5  # from its own start, it waits so long for first word of a host: a minute among 1,000
_READY_S = 5 * OFFER_EVERY_S
_LOOK_EVERY_S = 0.2
_MOST_SPARES = 4096


class _Spare(NamedTuple):
    packet: tuple[int, int]  # the life and sequence of its newest offer
    heard_s: float


class Takeovers:
    def __init__(
        self, network: Network, majority: Majority, verdict: Verdict, lease: Lease, is_open: Callable[[], bool]
    ) -> None:
        """No host counts as silent while the run is not open."""
        self._network, self._majority, self._lease, self._is_open = network, majority, lease, is_open
        self._verdict = verdict
        self._spares: dict[Address, _Spare] = {}
        self._watching_s, self._due_s, self._chooser = network.clock(), -math.inf, 0
        self._is_wary, self._born_s = False, network.clock()
        network.on_spare = self._offered

    @property
    def ready(self) -> int:
        """How many spares wait. Only the host that chooses hears them all."""
        return len(self._spares) * (self._chooser == self._network.index)

    @property
    def state(self) -> int:
        """Its bits of `State`, and those of the lease."""
        return State.SPARES * min(self.ready, 127) | State.WARY * self._is_wary | self._lease.state

    def work(self) -> None:
        network, majority = self._network, self._majority
        self._lease.work()
        if (now_s := network.clock()) < self._due_s:
            return
        self._due_s = now_s + _LOOK_EVERY_S
        if self._spares:
            taken = {each[:2] for host, each in enumerate(network.hosts) if host not in network.retired}
            fresh = (each for each in self._spares.items() if now_s - each[1].heard_s < _READY_S)
            self._spares = {address: spare for address, spare in fresh if address[:2] not in taken}
        may_choose = (now_s - majority.last_s < self._lease.span_s) & (majority.states & State.STOPPED.value == 0)
        may_choose[network.index], may_choose[list(network.retired)] = self._lease.is_held(), False
        self._chooser = int(np.argmax(may_choose))
        self._is_wary = False
        if not (may_choose[network.index] and self._is_open()):
            self._watching_s = now_s
        elif self.ready:
            self._take_over()

    def _take_over(self) -> None:
        """A silence counts only as far as word of most machines has come since, so this host's own proves nothing.

        It is wary as soon as hosts are missing, so that `status` promises no spare that will not come.
        """
        network = self._network
        if not (missing := self._verdict.missing()):
            return
        if not (self._leaves_a_copy(missing) and self._outvotes_the_retired()):
            self._is_wary = True
            return
        self._is_wary = len(self._successors(missing)) < min(len(missing), len(self._spares))
        changes = []
        gone = self._verdict.gone(DEAD_S, self._watching_s, self._lease.word_s)
        for host, spare in self._successors([host for host in gone if not self._may_be_loading(host)]).items():
            del self._spares[spare]
            log.warning("host %d (%s) is silent, so the spare at %s takes over", host, network.hosts[host], spare)
            generation = network.roster.next_generation(host)
            changes.append(Change(host, generation, False, *spare[:3], network.members.listing))
        network.amend(changes)

    def _may_be_loading(self, host: int) -> bool:
        """A successor gives no word until it has opened its folders, which is slow on a busy machine.

        Nor does a host that was launched along with this one. The more there are, the later is the last.
        """
        majority = self._majority
        if majority.last_s[host] == -math.inf:
            return self._lease.word_s - self._born_s < _LAUNCH_LEASES * majority.lease_s
        return bool(majority.states[host] & State.STARTING) and self._lease.word_s - majority.last_s[host] < LOADING_S

    def _successors(self, hosts: list[int]) -> dict[int, Address]:
        network, chosen = self._network, dict[int, Address]()
        racks = Counter(each.rack for host, each in enumerate(network.hosts) if host not in network.retired)
        free = set(self._spares)
        for host in hosts:
            own = network.hosts[host].rack
            others = racks - Counter([own])
            if fit := [each for each in free if each.rack == own or len({*others, each.rack}) > 1]:
                free.remove(spare := min(fit, key=lambda each: (each.rack != own, each)))
                chosen[host], racks = spare, others + Counter([spare.rack])
        return chosen

    def _leaves_a_copy(self, silent: list[int]) -> bool:
        """Among three or four machines, a reading may have been acknowledged on two."""
        network, majority = self._network, self._majority
        refilling = set(np.flatnonzero(majority.states & State.REFILLING).tolist()) - network.retired - {network.index}
        refilling |= {network.index} if majority.state & State.REFILLING else set()
        missing = {host: network.members.former(host) for host in refilling}
        missing |= {host: network.hosts[host] for host in silent}
        machines = group(network.hosts, network.retired)
        is_shared = len({each.name for each in network.members.listed}) < 3
        lost = len(missing if is_shared else {each.name for each in missing.values()})
        racks = {network.hosts[hosts[0]].rack for hosts in machines}
        return lost <= 1 + (len(machines) >= 5) or len({each.rack for each in missing.values()}) == 1 < len(racks)

    def _outvotes_the_retired(self) -> bool:
        """A host that never heard of a retirement could still get its lease from the retired."""
        network, listed = self._network, self._network.members.listed
        if (known := Members(listed, network.roster.agreed).retired) >= network.retired:
            return True
        heard = [host for host in range(len(listed)) if self._majority.age_s(host) < self._lease.span_s]
        return is_majority(group(listed, known), {*heard, network.index} - network.retired)

    def _offered(self, packet: Packet, source: tuple[str, int]) -> None:
        network, now_s = self._network, self._network.clock()
        with suppress(ValueError, TypeError, UserError):
            address, answered_s = Offer.from_bytes(packet.body)
            known, number = self._spares.get(address), (packet.life, packet.sequence)
            is_fresh = packet.to_life == network.life and 0 <= now_s - answered_s < _READY_S
            is_new = number > known.packet if known else len(self._spares) < _MOST_SPARES
            if is_fresh and is_new and source[1] == address.port:
                self._spares[address] = _Spare(number, min(now_s, answered_s + OFFER_EVERY_S))
            network.answer_spare(packet, source, Kind.STANDBY, ANSWER.pack(now_s, self._chooser))
