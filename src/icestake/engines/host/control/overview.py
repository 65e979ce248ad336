"""The host's side of `status`: what it has heard of every host, by gossip. It also names the silent ones in its log."""

import logging
import math

import numpy as np

from icestake.engines.host.client import Message, packed
from icestake.engines.host.transport.majority import Majority, State
from icestake.engines.host.transport.network import Network

log = logging.getLogger(__name__)

_LEAST_SILENCE_S = 5.0
_LOOK_EVERY_S = 1.0
_KEPT_S = 0.001  # for each host in it, a report is given again for this long, so that it costs the same at any size
_TROUBLES = {  # the first that a host has gives its state
    State.STARTING: ("starting", "starting"),
    State.STOPPED: ("waiting", "stakes_stopped"),
    State.BLOCKED: ("waiting", "keys_blocked"),
    State.LEARNING: ("waiting", "learning_keys"),
    State.REFILLING: ("waiting", "refilling"),
    State.SHORT: ("waiting", "short_of_copies"),
    State.LATE: ("late", "late"),
}


class Overview:
    def __init__(self, network: Network, majority: Majority, has_spares: bool) -> None:
        self._network, self._majority, self._has_spares = network, majority, has_spares
        self._silence_s = max(majority.lease_s, _LEAST_SILENCE_S)
        self._listening_s = self._awake_s = self._looked_s = network.clock()
        self._named: set[int] = set()
        self._report: Message = {}
        self._reported_s, self._members = -math.inf, network.members

    def work(self, is_running: bool) -> None:
        if (now_s := self._network.clock()) - self._looked_s < _LOOK_EVERY_S:
            return
        self._looked_s = now_s
        if self._is_running_again(now_s) or not is_running:
            return
        dead = set(np.flatnonzero(self._are_dead()).tolist())
        for host in sorted(dead - self._named):
            log.info("host %d (%s) is dead, paused or cut off from this one", host, self._network.hosts[host])
        for host in sorted(self._named - dead - self._network.retired):
            log.info("host %d (%s) is heard again", host, self._network.hosts[host])
        self._named = dead

    def report(self) -> Message:
        network = self._network
        if network.clock() >= self._reported_s + _KEPT_S * len(network.hosts) or self._members is not network.members:
            self._report, self._members, self._reported_s = self._new_report(), network.members, network.clock()
        return self._report

    def _new_report(self) -> Message:
        network, majority, now_s = self._network, self._majority, self._network.clock()
        self._is_running_again(now_s)
        ages_s, states, are_dead = now_s - majority.last_s, majority.states.copy(), self._are_dead()
        ages_s[network.index], states[network.index] = 0.0, majority.state
        hosts, are_heard = [], ages_s < self._silence_s
        columns = states.tolist(), ages_s.round(1).tolist(), are_heard.tolist(), are_dead.tolist()
        for host, (address, bits, age_s, is_heard, is_dead) in enumerate(zip(network.hosts, *columns, strict=True)):
            troubles = [names for flag, names in _TROUBLES.items() if bits & flag] if bits and is_heard else []
            state = troubles[0][0] if troubles else "running" if is_heard else "unknown"
            hosts.append(
                {
                    "host": host,
                    "address": str(address),
                    "rack": address.rack,
                    "state": "retired" if host in network.retired else "dead" if is_dead else state,
                    "troubles": [name for _, name in troubles if host not in network.retired],
                    "heard_s": age_s if math.isfinite(age_s) else None,
                    "is_replaced": address[:2] != network.members.listed[host][:2],
                }
            )
        spares = int(states[are_heard].max() // State.SPARES) if self._has_spares else None
        is_cut_off = not majority.hears_most(are_heard) and now_s - self._listening_s >= self._silence_s
        about = {"asked": network.index, "is_cut_off": is_cut_off, "spares": spares}
        return packed(about | {"are_spares_held": bool((states[are_heard] & State.WARY).any()), "hosts": hosts})

    def _is_running_again(self, now_s: float) -> bool:
        """After a pause of its own, it listens afresh."""
        if was_paused := now_s - self._awake_s > self._silence_s / 2:
            self._listening_s = now_s
        self._awake_s = now_s
        return was_paused

    def _are_dead(self) -> np.ndarray:
        network = self._network
        are_dead = network.clock() - np.maximum(self._majority.last_s, self._listening_s) >= self._silence_s
        are_dead[[network.index, *network.retired]] = False
        return are_dead
