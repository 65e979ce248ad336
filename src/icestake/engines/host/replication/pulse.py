"""Puts signs of life in a host's log. They go wherever it is copied, and tell a reader how far the host had come.

The hosts that it deals with are told of each, in case the log is lost with all its copies. Hosts that the rest have
never heard could be lost without a trace, so a host's copies count only once it is known to them.
"""

import math
import struct
import zlib
from collections.abc import Callable, Mapping

from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.storage.ack_log import Sign, sign

_SIGNED = struct.Struct("<d")  # how far the report goes that the sender's newest sign speaks of
_KNOWN = sign(Sign.KNOWN, 0.0)


class Pulse:
    def __init__(self, network: Network, mirror: Mirror, now_s: Callable[[], float]) -> None:
        """`now_s` gives the survey's time."""
        self._network, self._mirror, self._now_s, self._born_s = network, mirror, now_s, now_s()
        self._told: tuple[float, int] | None = None
        self._retired = frozenset[int]()
        self._heard = set[tuple[int, int]]()
        self.signed_s: dict[tuple[int, int], float] = {}  # what this life, and each that it hears, has last told
        self._is_in_touch: Callable[[], bool] = lambda: True
        self._searched_bytes = 0  # of the earlier lives' logs
        network.handlers[Kind.BEAT] = self._was_told

    def await_others(self, is_in_touch: Callable[[], bool]) -> None:
        """Takes whether it hears most machines."""
        self._is_in_touch, self._mirror.is_known = is_in_touch, False

    def beat(self, reported_s: float, returns: int) -> None:
        """Takes how far the report in the host's folder goes, and a count of the hosts that it has seen return."""
        network, news = self._network, (reported_s, returns)
        heard = {(host, network.life_of(host)) for host in network.watched if network.life_of(host)}
        if not self._mirror.is_known and (self._is_heard_widely() or self._was_known()):
            self._mirror.is_known = True
            self._mirror.add_synced([_KNOWN] if self._told else [])
        if (self._told, self._retired, self._heard) == (news, network.retired, heard):
            return
        is_early = reported_s == -math.inf and not self._mirror.needs_copies
        if is_early and not self._mirror.is_known:
            return
        now_s, machine = self._now_s(), zlib.crc32(network.hosts[network.index].name.encode())
        signs = [] if self._told else [sign(Sign.FOLLOWS, self._born_s, *self._mirror.found)]
        signs += [_KNOWN] if self._mirror.is_known and not self._told else []
        signs += [sign(Sign.RETIRED, now_s, host) for host in sorted(network.retired - self._retired)]
        signs += [sign(Sign.HEARD, now_s, *name) for name in sorted(heard - self._heard)]
        self._heard = heard
        self._mirror.add_synced([*signs, sign(Sign.ALIVE, now_s, machine, reported_s)])
        if is_early:  # with anything to copy, the first hosts to start would search all the others for keepers
            self._mirror.keep_at_home()
        self._told, self._retired = news, frozenset(network.retired)
        if reported_s > -math.inf:
            self.signed_s[network.index, network.life] = reported_s
            for host, _ in heard:
                network.send(host, Kind.BEAT, _SIGNED.pack(reported_s))

    def note_logged(self, recorded_s: Mapping[int, float]) -> bool:
        """Takes how far the record has each earlier life, once all its rows are in the logs. False if too soon."""
        if self._told:
            self._mirror.add_synced([sign(Sign.RECORDED, self._now_s(), *each) for each in recorded_s.items()])
        return bool(self._told)

    def end(self) -> None:
        """Nothing may be added to the log after this."""
        if self._told:
            self._mirror.add_synced([sign(Sign.ENDED, self._now_s())])
            self._mirror.secure()

    def _was_told(self, host: int, body: bytes) -> None:
        if body:
            name = host, self._network.life_of(host)
            self.signed_s[name] = max(_SIGNED.unpack(body)[0], self.signed_s.get(name, -math.inf))

    def _is_heard_widely(self) -> bool:
        if not self._is_in_touch():
            return False
        network, rack = self._network, self._network.hosts[self._network.index].rack
        apart = {host for host, address in enumerate(network.hosts) if address.rack != rack} - network.retired
        return not apart or any(map(network.life_of, apart & network.watched))

    def _was_known(self) -> bool:
        """In an earlier life, whose log may only now have come back."""
        searched_bytes, self._searched_bytes = self._searched_bytes, self._mirror.earlier_bytes
        return searched_bytes != self._searched_bytes and self._mirror.has_logged(_KNOWN)
