"""Whether this host is in touch with most of the machines. If not, it grants no key and acknowledges no reading.

Each host keeps the age of its newest word of every other, and asks one host at a time for its table, as in van
Renesse, Minsky and Hayden, "A gossip-style failure detection service" (1998). Word passes only between hosts with the
same roster. A host is in touch while its word of most machines is younger than the lease. No clocks are compared.

A life that has not yet been in touch asks as a newcomer, and is noted on a disk before it is answered. So a minority
of the machines cannot acknowledge anything without leaving a trace among the rest.
"""

import math
import random
import struct
from collections.abc import Callable, Collection, Sequence

import numpy as np

from icestake.engines.host.addresses import group
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import BODY_BYTES, Kind

_GOSSIP_EVERY_S = 0.15
_SPARE_LEASE_S = 2.0  # on top of a second for each doubling of the hosts, which is some four times what gossip takes
_CASTING_VOTE = 1e-9  # far above rounding errors, and below any host's vote
_HALF = (1 + _CASTING_VOTE) / 2
_AGE_UNIT_S = 0.1
_OLDEST, _NEVER = 254, 255  # in those units
_HEAD = struct.Struct("<qd?H")  # the asker's life and clock, whether it is a newcomer, and the ages' first host
_AGES_A_PACKET = BODY_BYTES - _HEAD.size


def is_majority(machines: Sequence[Sequence[int]], hosts: Collection[int]) -> bool:
    votes = _votes(machines)
    return sum(votes.get(host, 0.0) for host in hosts) > _HALF


def _votes(machines: Sequence[Sequence[int]]) -> dict[int, float]:
    """Machines have equal parts of 1, which their hosts share. Of two halves, that with the first host counts."""
    votes = {host: 1 / (len(machine) * len(machines)) for machine in machines for host in machine}
    if votes:
        votes[machines[0][0]] += _CASTING_VOTE
    return votes


class Majority:
    def __init__(self, network: Network, has_opened: Callable[[], bool] = lambda: True) -> None:
        """No word counts from before the run `has_opened`."""
        self.on_newcomer: Callable[[int], None] = lambda host: None
        self._has_opened, self._opened_s, self._was_held = has_opened, math.inf, False
        self._network, self._random = network, random.Random(network.life + network.index)
        self._lease_s = _SPARE_LEASE_S + math.log2(len(network.hosts))
        self._due_s = self._word_s = self._counted_s = -math.inf
        self._begin()
        network.handlers[Kind.GOSSIP] = self._heard

    def is_held(self, since_s: float = -math.inf) -> bool:
        """Whether it has word of most machines from within the lease, and from after that time."""
        self._follow_roster()
        now_s = self._network.clock()
        since_s = max(since_s, now_s - self._lease_s, self._opened_s)
        if self._word_s <= since_s and now_s >= self._counted_s + _AGE_UNIT_S:
            self._counted_s = self._seen_s[self._network.index] = now_s
            self._word_s = self._newest_word_of_most()
        return self._word_s > since_s and not self._network.is_fenced

    def age_s(self, host: int) -> float:
        """Of the newest word of that host, by whomever it came."""
        self._follow_roster()
        return self._network.clock() - float(self._seen_s[host])

    def is_silent_to_all(self, host: int) -> bool:
        """Whether word of it would have come by now, if any host that this one reaches had heard it."""
        return self.has_outwaited and self.age_s(host) >= self._lease_s

    @property
    def has_outwaited(self) -> bool:
        """Whether no lease under an earlier roster can still rest on word of this host."""
        self._follow_roster()
        return self._network.clock() - self._begun_s >= self._lease_s

    def work(self) -> None:
        self._follow_roster()
        if (now_s := self._network.clock()) >= self._due_s and self._others:
            self._due_s = now_s + _GOSSIP_EVERY_S
            if self._opened_s == math.inf and self._has_opened():
                self._opened_s = now_s
            self._was_held = self._was_held or self.is_held()
            question = _HEAD.pack(self._network.life, now_s, self._opened_s <= now_s and not self._was_held, 0)
            self._network.send(self._random.choice(self._others), Kind.GOSSIP, question)
            if (roster := self._network.roster).agreed != roster.changes and np.isfinite(
                self._seen_s[self._others]
            ).all():
                roster.note_agreed(self._members)

    def _newest_word_of_most(self) -> float:
        hosts = np.argsort(-self._seen_s)
        return float(self._seen_s[hosts[np.argmax(np.cumsum(self._votes[hosts]) > _HALF)]])

    def _follow_roster(self) -> None:
        if self._members is not self._network.members:
            self._begin()

    def _begin(self) -> None:
        network = self._network
        self._members, votes = network.members, _votes(group(network.hosts, network.retired))
        self._votes = np.array([votes.get(host, 0.0) for host in range(len(network.hosts))])
        self._others = [host for host in votes if host != network.index]
        self._seen_s = np.full(len(network.hosts), -np.inf)
        self._begun_s = network.clock()
        self._word_s = self._counted_s = -math.inf

    def _tell(self, host: int, life: int, asked_s: float) -> None:
        now_s = self._seen_s[self._network.index] = self._network.clock()
        units = np.minimum(np.floor((now_s - self._seen_s) / _AGE_UNIT_S) + 1, _OLDEST)  # so each hop ages the word
        ages = np.where(np.isfinite(self._seen_s), units, _NEVER).astype(np.uint8).tobytes()
        for first in range(0, len(ages), _AGES_A_PACKET):
            head = _HEAD.pack(life, asked_s, False, first)
            self._network.send(host, Kind.GOSSIP, head + ages[first : first + _AGES_A_PACKET])

    def _heard(self, host: int, body: bytes) -> None:
        """A packet without ages is a question. An answer counts from its question, however long either took."""
        self._follow_roster()
        life, asked_s, is_newcomer, first = _HEAD.unpack_from(body)
        if not len(ages := np.frombuffer(body, np.uint8, offset=_HEAD.size)):
            if is_newcomer:
                self.on_newcomer(host)
            self._tell(host, life, asked_s)
        elif life == self._network.life:
            known_s = self._seen_s[first : first + len(ages)]
            np.maximum(known_s, asked_s - ages * _AGE_UNIT_S, out=known_s, where=ages != _NEVER)
