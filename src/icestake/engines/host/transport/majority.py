"""Whether this host is in touch with most of the machines. If not, it grants no key and acknowledges no reading.

Each host keeps the age of its newest word of every other, and asks one host at a time for its table, as in van
Renesse, Minsky and Hayden, "A gossip-style failure detection service" (1998). Word passes only between hosts with the
same roster. A host is in touch while its word of most machines is younger than the lease. No clocks are compared.
Each word comes with the state that its host was then in.

A life that has not yet been in touch asks as a newcomer, and is noted on a disk before it is answered. So a minority
of the machines cannot acknowledge anything without leaving a trace among the rest.
"""

import math
import random
import struct
import zlib
from collections.abc import Callable, Collection, Sequence
from enum import IntEnum

import numpy as np

from icestake.engines.host.addresses import group
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Joiner, Kind, cut

_GOSSIP_EVERY_S = 0.15
_SPARE_LEASE_S = 2.0  # on top of a second for each doubling of the hosts, which is some four times what gossip takes
_CASTING_VOTE = 1e-9  # far above rounding errors, and below any host's vote
_HALF = (1 + _CASTING_VOTE) / 2
_AGE_UNIT_S = 0.1
_OLDEST, _NEVER = 254, 255  # in those units
_AGES_S = np.append(np.arange(_NEVER) * _AGE_UNIT_S, np.inf)
_QUESTION = struct.Struct("<qd?")  # the asker's life and clock, and whether it is a newcomer. An answer repeats it


class State(IntEnum):
    """The bits of what a host says of itself."""

    STARTING = 1
    UNSURE = 2  # as `Lease` has it
    STOPPED = 4  # it has no lease
    LATE = 8
    SHORT = 16  # of hosts to keep its copies
    LEARNING = 32  # the granted keys
    BLOCKED = 64  # until `unblock`
    REFILLING = 128  # it began without its logs, and its usual keepers have yet to give them back
    WARY = 256  # it uses no spare, since too many machines are silent, or only one rack would be left
    REBOOTED = 512  # it is unsure, but its disk looks like the one that it left
    SPARES = 1024  # times the number that wait, up to 127


def is_majority(machines: Sequence[Sequence[int]], hosts: Collection[int]) -> bool:
    votes = _votes(machines)
    return sum(votes.get(host, 0.0) for host in hosts) > _HALF


def votes_of(machines: Sequence[Sequence[int]], hosts: int) -> np.ndarray:
    votes = _votes(machines)
    return np.array([votes.get(host, 0.0) for host in range(hosts)])


def newest_word_of_most(seen_s: np.ndarray, votes: np.ndarray) -> float:
    hosts = np.argsort(-seen_s)
    return float(seen_s[hosts[np.argmax(np.cumsum(votes[hosts]) > _HALF)]])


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
        self.on_new_roster: Callable[[], None] = lambda: None  # before it gives any word under that
        self._has_opened, self._opened_s, self._was_held = has_opened, math.inf, False
        self._network, self._random = network, random.Random(network.life + network.index)
        self.state = 0  # this host's, as others are told it
        self.states = np.zeros(len(network.hosts), np.uint32)
        self.last_s = np.full(len(network.hosts), -np.inf)  # under any roster. A move counts as word
        self._word_of_s = self.last_s.copy()  # the same, without that
        self.returns = 0  # rises whenever some host starts, or is heard after a silence
        self._hosts, self._joiner, self._answers = network.hosts, Joiner(), 0
        self.lease_s = _SPARE_LEASE_S + math.log2(len(network.hosts))
        self._due_s = self._word_s = self._counted_s = -math.inf
        self._begin()
        network.handlers |= {Kind.GOSSIP: self._asked, Kind.RUMOURS: self._answered}

    def is_held(self, since_s: float = -math.inf) -> bool:
        """Whether it has word of most machines from within the lease, and from after that time."""
        self._follow_roster()
        now_s = self._network.clock()
        since_s = max(since_s, now_s - self.lease_s, self._opened_s)
        if self._word_s <= since_s and now_s >= self._counted_s + _AGE_UNIT_S:
            self._counted_s = self._seen_s[self._network.index] = now_s
            self._word_s = newest_word_of_most(self._seen_s, self._votes)
        return self._word_s > since_s and not self._network.is_fenced

    def hears_most(self, are_heard: np.ndarray) -> bool:
        self._follow_roster()
        return bool(self._votes[are_heard].sum() > _HALF)

    def word_s(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The newest of each host under this roster: any, one in which it was sure or only rebooted, and a sure one."""
        self._follow_roster()
        return self._seen_s.copy(), self._kept_s.copy(), self._sure_s.copy()

    def age_s(self, host: int) -> float:
        """Of the newest word of that host, by whomever it came."""
        self._follow_roster()
        return self._network.clock() - float(self._seen_s[host])

    def is_alive(self, host: int) -> bool:
        """Whether any host has heard it within the lease, though this one may be too busy to."""
        return self._network.clock() - float(self._word_of_s[host]) < self.lease_s

    def heard_s(self) -> np.ndarray:
        """`last_s`, with the moves of the newest roster."""
        self._follow_roster()
        return self.last_s

    @property
    def has_outwaited(self) -> bool:
        """Whether no lease under an earlier roster can still rest on word of this host."""
        self._follow_roster()
        return self._network.clock() - self._begun_s >= self.lease_s

    def work(self) -> float:
        """Returns how long it is until it next has any."""
        self._follow_roster()
        if not self._others:
            return math.inf
        if (now_s := self._network.clock()) >= self._due_s:
            self._due_s = now_s + _GOSSIP_EVERY_S
            if self._opened_s == math.inf and self._has_opened():
                self._opened_s = now_s
            self._was_held = self._was_held or self.is_held()
            question = _QUESTION.pack(self._network.life, now_s, self._opened_s <= now_s and not self._was_held)
            self._network.send(self._random.choice(self._others), Kind.GOSSIP, question)
            if (roster := self._network.roster).agreed != roster.changes and np.isfinite(
                self._seen_s[self._others]
            ).all():
                roster.note_agreed(self._members)
        return self._due_s - now_s

    def _follow_roster(self) -> None:
        if self._members is not self._network.members:
            self._begin()
            self.on_new_roster()

    def _begin(self) -> None:
        network = self._network
        self._members, machines = network.members, group(network.hosts, network.retired)
        self._votes = votes_of(machines, len(network.hosts))
        self._others = [host for machine in machines for host in machine if host != network.index]
        self._seen_s, self._kept_s, self._sure_s = np.full((3, len(network.hosts)), -np.inf)
        moved = [host for host, address in enumerate(network.hosts) if address != self._hosts[host]]
        self._hosts, self.last_s[moved] = network.hosts, network.clock()
        self.states[moved] = State.STARTING | State.STOPPED | State.REFILLING
        self._begun_s = network.clock()
        self._word_s = self._counted_s = -math.inf

    def _asked(self, host: int, question: bytes) -> None:
        self._follow_roster()
        if _QUESTION.unpack(question)[2]:
            self.on_newcomer(host)
        now_s = self._seen_s[self._network.index] = self._network.clock()
        self.states[self._network.index], self._answers = self.state, self._answers + 1
        ages = np.minimum((now_s - self._seen_s) / _AGE_UNIT_S + 1, _OLDEST).astype(np.uint8)  # each hop ages the word
        ages[self._seen_s == -np.inf] = _NEVER
        packer = zlib.compressobj(1, wbits=9, memLevel=4, strategy=zlib.Z_RLE)  # the usual one clears 256 KiB first
        table = packer.compress(self.states.astype("<u4").tobytes() + ages.tobytes()) + packer.flush()
        for body in cut(question + table, self._answers):
            self._network.send(host, Kind.RUMOURS, body)

    def _answered(self, host: int, body: bytes) -> None:
        """An answer counts from its question, however long either took."""
        self._follow_roster()
        if not (answer := self._joiner.join(host, body)):
            return
        life, asked_s, _ = _QUESTION.unpack_from(answer)
        table, count = zlib.decompress(answer[_QUESTION.size :]), len(self.states)
        states, ages = np.frombuffer(table, "<u4", count), np.frombuffer(table, np.uint8, count, 4 * count)
        if life == self._network.life:
            seen_s = asked_s - _AGES_S.take(ages)
            if states.tobytes() != self.states.tobytes():
                is_news = seen_s > self._seen_s
                self.returns += bool(((self.states ^ states)[is_news] & State.STARTING.value).any())
                np.copyto(self.states, states, where=is_news)
            np.maximum(self._seen_s, seen_s, out=self._seen_s)
            seen_s[ages == _OLDEST] = -np.inf  # it may be any older
            self.returns += bool((seen_s > self._word_of_s + self.lease_s / 2).any())
            np.maximum(self._word_of_s, seen_s, out=self._word_of_s)
            np.maximum(self.last_s, seen_s, out=self.last_s)
            are_sure = states & State.UNSURE.value == 0
            np.maximum(self._sure_s, seen_s, out=self._sure_s, where=are_sure)
            np.maximum(self._kept_s, seen_s, out=self._kept_s, where=are_sure | (states & State.REBOOTED.value != 0))
