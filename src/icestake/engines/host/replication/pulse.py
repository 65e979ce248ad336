"""Puts signs of life in a host's log. They go wherever it is copied, and tell a reader how far the host had come."""

import math
import zlib
from collections.abc import Callable

from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.storage.ack_log import Sign, sign


class Pulse:
    def __init__(self, network: Network, mirror: Mirror, now_s: Callable[[], float]) -> None:
        """`now_s` gives the survey's time."""
        self._network, self._mirror, self._now_s, self._born_s = network, mirror, now_s, now_s()
        self._told: tuple[float, int] | None = None
        self._retired = frozenset[int]()
        self._heard = set[tuple[int, int]]()

    def beat(self, reported_s: float, returns: int) -> None:
        """Takes how far the report in the host's folder goes, and a count of the hosts that it has seen return."""
        network, news = self._network, (reported_s, returns)
        heard = {(host, network.life_of(host)) for host in network.watched if network.life_of(host)}
        if (self._told, self._retired, self._heard) == (news, network.retired, heard):
            return
        if not (self._told or reported_s > -math.inf or self._mirror.bytes_of({network.index})):
            return  # with anything to copy, the first host to start would search all the others for keepers
        now_s, machine = self._now_s(), zlib.crc32(network.hosts[network.index].name.encode())
        signs = [] if self._told else [sign(Sign.FOLLOWS, self._born_s, *self._mirror.found)]
        signs += [sign(Sign.RETIRED, now_s, host) for host in sorted(network.retired - self._retired)]
        signs += [sign(Sign.HEARD, now_s, *name) for name in sorted(heard - self._heard)]
        self._heard = heard
        self._mirror.add_synced([*signs, sign(Sign.ALIVE, now_s, machine, reported_s)])
        self._told, self._retired = news, frozenset(network.retired)

    def end(self) -> None:
        """Nothing may be added to the log after this."""
        if self._told:
            self._mirror.add_synced([sign(Sign.ENDED, self._now_s())])
            self._mirror.secure()
