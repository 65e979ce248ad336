"""Puts signs of life in a host's log. They go wherever it is copied, and tell a reader how far the host had come.

The hosts that it deals with are told of each, in case the log is lost with all its copies. A sign is needed
only after the disk has taken readings, to tell it from a backup, and after a host has returned, to show that the two
were not lost together. So a log grows with its readings, and not with time.
"""

import math
import struct
import zlib
from collections.abc import Callable, Mapping

from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.storage.ack_log import Ack, Sign, sign

_MOST_QUIET_S = 3600.0
_REPORTS_OWED = 2  # the first may have been begun before the change
_SIGNED = struct.Struct("<d")  # how far the report goes that the sender's newest sign speaks of


class Pulse:
    def __init__(self, network: Network, mirror: Mirror, now_s: Callable[[], float]) -> None:
        """`now_s` gives the survey's time."""
        self._network, self._mirror, self._now_s, self._born_s = network, mirror, now_s, now_s()
        self._told: tuple[float, int] | None = None
        self._retired = frozenset[int]()
        self._heard = set[tuple[int, int]]()
        self.signed_s: dict[tuple[int, int], float] = {}  # what this life, and each that it hears, has last told
        self._newcomers = set[tuple[int, int]]()
        self._changes, self._owed, self._signed_s = (0, 0), _REPORTS_OWED, -math.inf
        network.handlers[Kind.ECHO] = self._was_told

    def beat(self, reported_s: float, returns: int, far_returns: int = 0) -> None:
        """Takes how far the report in the host's folder goes, and counts of the hosts that it has seen return.

        Those that asked it for their logs count at once, and those of which it has only had word by the next report.
        """
        network, news = self._network, (reported_s, returns)
        heard = {(host, network.life_of(host)) for host in network.watched if network.life_of(host)}
        if self._changes != (changes := (self._mirror.changes, far_returns)):
            self._changes, self._owed = changes, _REPORTS_OWED
        if self._told and (self._told[1], self._retired) == (returns, network.retired) and heard <= self._heard:
            is_due = self._owed > 0 or network.clock() - self._signed_s >= _MOST_QUIET_S
            if self._told == news or not is_due:
                self._told = news
                return
            self._owed -= 1
        self._signed_s = network.clock()
        now_s, machine = self._now_s(), zlib.crc32(network.hosts[network.index].name.encode())
        signs = [] if self._told else [sign(Sign.FOLLOWS, self._born_s, *self._mirror.found)]
        signs += [sign(Sign.RETIRED, now_s, host) for host in sorted(network.retired - self._retired)]
        signs += [sign(Sign.HEARD, now_s, *name) for name in sorted(heard - self._heard)]
        self._told, self._retired, self._heard = news, frozenset(network.retired), self._heard | heard
        self._sign([*signs, sign(Sign.ALIVE, now_s, machine, reported_s)])
        if reported_s > -math.inf:
            self.signed_s[network.index, network.life] = reported_s
            for host, _ in heard:
                network.send(host, Kind.ECHO, _SIGNED.pack(reported_s))

    def note_newcomer(self, host: int) -> None:
        """It may deal with no host but those that are lost with it. This life must have had its first `beat`."""
        if (name := (host, self._network.life_of(host))) not in self._heard | self._newcomers:
            self._newcomers.add(name)
            self._sign([sign(Sign.HEARD, self._now_s(), *name)])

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

    def _sign(self, signs: list[Ack]) -> None:
        is_early = not (self._told and self._told[0] > -math.inf) and not self._mirror.needs_copies
        self._mirror.add_synced(signs)
        if is_early:  # with anything to copy, the first hosts to start would search all the others for keepers
            self._mirror.keep_at_home()
