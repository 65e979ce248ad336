"""Keeps every acknowledged reading on a second machine, since most links have both their ends on one.

A host appends what its stakes acknowledge to a log, and offers that log to two buddies that it can hear. An
acknowledgement is released, to the record and to clients, once either buddy has synced it. When a host starts a new
life, whoever holds the logs of its earlier lives offers them back, and their readings return to the stakes' disks.
While a host is not heard, whoever holds its logs keeps them on other machines in its stead.
A damaged part of a log is passed over, and whoever lacks it keeps asking the log's other holders.
Logs are read a piece at a time, so memory does not grow with them.
"""

import logging
import math
import random
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from icestake.engines.host.network import Network
from icestake.engines.host.packets import BODY_BYTES, Kind
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack, AckLog, OwnLog

log = logging.getLogger(__name__)

COPIES = 2
MAX_CANDIDATES = 8
_PLACE = struct.Struct("<HQQ")  # a log's host and life, and an offset in it
_SPAN = struct.Struct("<HQQQ")  # the same, and a later offset
_WINDOW_BYTES = 32 * BODY_BYTES
_RETRY_S = 0.2
_RESTORE_AGAIN_S = 2.0
_LOOK_EVERY_S, _LOOK_BYTES = 1.0, 1 << 16
_SILENT_BEATS = 5
_WANT_AGAIN_S, _WANTS_AT_ONCE = 0.25, 16
_MENDING_S = 2.0  # after this long a gap may be in every copy, and is asked for less often

Name = tuple[int, int]  # of a log: host and life


@dataclass
class _Stream:
    """The progress of one log towards one machine."""

    held: int = 0
    sent: int = 0
    moved_s: float = 0.0
    is_known: bool = False  # until the machine says how much it has, one packet at a time is enough


@dataclass
class _Damage:
    """The gaps of one log."""

    found_s: float
    asked_s: float = -math.inf
    given_up: frozenset[int] = frozenset()  # their ends


def candidates(hosts: Sequence[tuple[str, int]], index: int, neighbours: Sequence[int]) -> list[int]:
    """Possible buddies, best first: on another machine, one of each machine, already a neighbour, near in the list."""
    near = {(index + step) % len(hosts) for step in range(-MAX_CANDIDATES, MAX_CANDIDATES + 1)}
    elsewhere = [host for host in range(len(hosts)) if hosts[host][0] != hosts[index][0]]
    pool = elsewhere or sorted((near | set(neighbours)) - {index})
    ranked, taken, turns = (
        sorted(pool, key=lambda host: (host not in neighbours, abs(host - index), -host)),
        Counter[str](),
        {},
    )
    for host in ranked:
        turns[host] = taken[hosts[host][0]]
        taken[hosts[host][0]] += 1
    return sorted(ranked, key=turns.__getitem__)[:MAX_CANDIDATES]


class Mirror:
    def __init__(
        self,
        network: Network,
        folder: Path,
        neighbours: Sequence[int],
        release: Callable[[Sequence[Ack]], None],
        restore: Callable[[Sequence[Ack]], None],
        released: dict[Name, int] | None = None,
    ) -> None:
        """`release` gets acknowledgements that are now on two machines, from the offsets in `released` on."""
        self.released = released or {}
        self.on_copy: Callable[[Sequence[Ack]], None] = lambda _: None  # gets all that other machines give it
        self.on_loss: Callable[[], None] = lambda: None  # when no other machine has filled a gap in this host's logs
        self._network, self._folder, self._release, self._restore = network, folder, release, restore
        self._candidates = candidates(network.hosts, network.index, neighbours)
        self._tried = COPIES
        self._widened_s = time.monotonic()
        self._silent_s = max(1.0, _SILENT_BEATS * network.beat_s)
        self._logs = {(found.host, found.life): found for found in ack_log.open_logs(folder)}
        self._streams: dict[tuple[int, Name], _Stream] = {}
        self._owed_replies: set[tuple[int, Name]] = set()
        self._safe: dict[Name, int] = {}  # how much of each of this host's logs another machine is known to hold
        self._waiting_s: dict[int, float] = {}  # since when each machine has taken nothing that it was offered
        self._heirs: dict[int, list[int]] = {}  # the candidates for the logs of each host that is not heard
        self._damage: dict[Name, _Damage] = {}
        self._passed_over: list[tuple[Name, range]] = []  # gaps whose entries were not released in their turn
        self._told_gaps: dict[Name, int] = {}  # where the last gap that was offered in each log ends
        self._looks = self._read_through()
        self._is_failing = False
        # From where each earlier life's log has yet to go back to the stakes.
        self._unrestored = {name: 0 for name in self._logs if name[0] == network.index}
        self._restore_s = self._look_s = -math.inf
        self._restore_own()
        network.watched.update({host for host, _ in self._logs} - {network.index})
        self._own = self._logs[network.index, network.life] = OwnLog(folder, network.index, network.life)
        network.watched.update(self._candidates[:COPIES])
        network.handlers |= {Kind.OFFER: self._offered, Kind.HAVE: self._has}
        network.handlers |= {Kind.GAP: self._told_of_gap, Kind.WANT: self._wanted}
        network.on_new_life = self._forget

    @property
    def held_back(self) -> int:
        return sum(len(acks) for held, start in self._unreleased() for _, acks in held.pieces(start))

    @property
    def secured(self) -> int:
        """How much of this life's log is synced, here or on another machine."""
        return max(self._own.synced, self._safe.get((self._own.host, self._own.life), 0))

    @property
    def has_restored(self) -> bool:
        """Whether the stakes have been given all that this machine kept of its own earlier lives."""
        return not self._unrestored

    def add(self, acks: Sequence[Ack]) -> None:
        self._own.append(b"".join(map(ack_log.encode, acks)))

    def secure(self) -> int:
        """Sends what was added on its way to the buddies, and syncs it here. It is safe once this much is `secured`."""
        try:
            for buddy in self._buddies():
                self._offer(buddy, (self._own.host, self._own.life))
            self._own.sync()
        except OSError as error:
            self._fail(error)
        return self._own.size

    def work(self) -> None:
        """Writes, syncs, answers and offers whatever is due."""
        if self._own.synced < self._own.size:
            self.secure()
        self._restore_own()
        self._ask_for_gaps()
        self._look_after_logs()
        try:
            for host, name in [owed for owed in self._owed_replies if not self._is_mending(owed[1])]:
                self._owed_replies.remove((host, name))
                self._logs[name].sync()
                self._network.send(host, Kind.HAVE, _PLACE.pack(*name, self._logs[name].size))
        except OSError as error:
            self._fail(error)
        for held, start in self._unreleased():
            name = held.host, held.life
            if piece := next(held.pieces(start, self._safe.get(name, 0)), None):
                if not piece[1]:
                    self._passed_over.append((name, range(start, piece[0])))
                self._release(piece[1])
                self.released[name] = piece[0]
        buddies = self._buddies()
        for name, held in self._logs.items():
            if held.host == self._network.index:
                for buddy in buddies:
                    self._offer(buddy, name)
            elif not self._is_heard(held.host):
                for heir in self._heirs_of(held.host):
                    self._offer(heir, name)
            elif self._is_owed_back(held):
                self._offer(held.host, name)

    def keepers(self) -> set[int]:
        """The hosts that may hold this one's logs, as its buddies or in its stead."""
        return {*self._candidates, *candidates(self._network.hosts, self._network.index, ())}

    def owes(self, host: int) -> bool:
        return any(held.host == host and self._is_owed_back(held) for held in self._logs.values())

    def lost_hosts(self) -> set[int]:
        """Those for which this machine keeps readings, and which it no longer hears or has not given them all back."""
        kept = [held for held in self._logs.values() if held.host != self._network.index and held.size]
        return {held.host for held in kept if not self._is_heard(held.host) or self._is_owed_back(held)}

    def logged(self) -> Iterator[Ack]:
        """What any host has acknowledged, as far as this machine has their logs."""
        return (ack for held in self._logs.values() for _, acks in held.pieces() for ack in acks)

    def own_lots(self) -> Iterator[list[Ack]]:
        """What a replacement of this machine would be given."""
        own = [held for held in self._logs.values() if held.host == self._network.index]
        return (acks for held in own for _, acks in held.pieces())

    def close(self) -> None:
        try:
            self._own.sync()
        except OSError as error:
            self._fail(error)
        for held in self._logs.values():
            held.close()

    def _restore_own(self) -> None:
        if not self._unrestored or time.monotonic() < self._restore_s:
            return
        try:
            for name, start in list(self._unrestored.items()):
                for end, acks in self._logs[name].pieces(start):
                    self._restore(acks)
                    self._unrestored[name] = end
                del self._unrestored[name]
        except OSError as error:
            self._restore_s = time.monotonic() + _RESTORE_AGAIN_S
            self._fail(error)

    def _look_after_logs(self) -> None:
        if time.monotonic() >= self._look_s:
            self._look_s = time.monotonic() + _LOOK_EVERY_S
            try:
                for held in self._logs.values():
                    held.keep_in_place()
                next(self._looks)
            except OSError as error:
                self._looks = self._read_through()
                self._fail(error)

    def _read_through(self) -> Iterator[None]:
        """Reads the logs over and over, a little in each step, so that damage is met while another copy is sound."""
        while True:
            for held in list(self._logs.values()):
                start = 0
                while start < held.size:
                    entries = held.read(start, _LOOK_BYTES)
                    start = start + len(entries) if entries else held.gap_end(start) or held.size
                    yield
            yield

    def _ask_for_gaps(self) -> None:
        network, now_s = self._network, time.monotonic()
        for name, held in self._logs.items():
            if not held.gaps:
                self._damage.pop(name, None)
                continue
            damage, is_own = self._damage.setdefault(name, _Damage(now_s)), held.host == network.index
            if now_s - damage.asked_s < (_WANT_AGAIN_S if self._is_mending(name) else _MENDING_S):
                continue
            damage.asked_s = now_s
            holders = self.keepers() if is_own else {held.host, *candidates(network.hosts, held.host, ())}
            for gap in random.sample(list(held.gaps.items()), min(len(held.gaps), _WANTS_AT_ONCE)):
                if not self._fills_itself(held, gap[0]):
                    for host in holders - {network.index}:
                        network.send(host, Kind.WANT, _SPAN.pack(*name, *gap))
            if is_own and not self._is_mending(name) and (ends := frozenset(held.gaps.values())) - damage.given_up:
                damage.given_up = ends
                self.on_loss()

    def _fills_itself(self, held: AckLog, start: int) -> bool:
        """A gap that a buddy may yet confirm waits to be passed over, or that answer would release what fills it."""
        name = held.host, held.life
        is_told = held.host == self._network.index and start < self._told_gaps.get(name, 0)
        if is_told and self.released.get(name, 0) < held.gaps.get(start, 0):
            return False
        try:
            if start in held.gaps and (entries := held.read_again(start)):
                self.add(self._fill(held, start, entries))  # the buddies may have only the gap, so these wait anew
                return True
        except OSError as error:
            self._fail(error)
        return False

    def _is_mending(self, name: Name) -> bool:
        """Meanwhile this machine does not say that it has the log."""
        return name in self._damage and time.monotonic() - self._damage[name].found_s < _MENDING_S

    def _unreleased(self) -> list[tuple[AckLog, int]]:
        """This host's logs that have entries yet to be released, and where those start."""
        own = (
            (held, self.released.get(name, 0)) for name, held in self._logs.items() if name[0] == self._network.index
        )
        return [(held, start) for held, start in own if start < held.size]

    def _buddies(self) -> list[int]:
        """The best candidates that take copies. While too few do, one more is tried from time to time."""
        chosen = self._first_keepers(self._candidates[: self._tried], COPIES)
        if sum(map(self._is_taking, chosen)) == COPIES or not (self._own.size or self._unreleased()):
            self._widened_s = time.monotonic()
        elif time.monotonic() - self._widened_s > self._silent_s:
            self._widened_s, self._tried = time.monotonic(), self._tried + 1
            self._network.watched.update(self._candidates[: self._tried])
        return chosen

    def _heirs_of(self, owner: int) -> list[int]:
        """All who hold its logs choose alike, so that those spread to a few machines only."""
        if owner not in self._heirs:
            self._heirs[owner] = candidates(self._network.hosts, owner, ())
            self._network.watched.update(set(self._heirs[owner]) - {self._network.index})
        return self._first_keepers([host for host in self._heirs[owner] if host != self._network.index], COPIES)

    def _first_keepers(self, hosts: Sequence[int], count: int) -> list[int]:
        """Those that are heard, up to the one with which so many take what they are offered."""
        chosen: list[int] = []
        for host in filter(self._is_heard, hosts):
            if sum(map(self._is_taking, chosen)) < count:
                chosen.append(host)
        return chosen

    def _is_taking(self, host: int) -> bool:
        """A machine with a full disk is heard, and stores nothing."""
        return time.monotonic() - self._waiting_s.get(host, math.inf) < self._silent_s

    def _is_heard(self, host: int) -> bool:
        return self._network.silent_s(host) < self._silent_s

    def _is_owed_back(self, held: AckLog) -> bool:
        stream = self._streams.get((held.host, (held.host, held.life)))
        return held.life != self._network.life_of(held.host) and held.size > (stream.held if stream else 0)

    def _offer(self, host: int, name: Name) -> None:
        held, now_s = self._logs[name], time.monotonic()
        stream = self._streams.get((host, name)) or self._streams.setdefault((host, name), _Stream())
        if stream.sent <= stream.held or now_s - stream.moved_s > _RETRY_S:
            stream.sent, stream.moved_s = stream.held, now_s
        while stream.sent < min(held.size, stream.held + (_WINDOW_BYTES if stream.is_known else 1)):
            if end := self._send_entries(host, name, stream.sent):
                stream.sent = end
            elif end := held.gap_end(stream.sent):
                self._network.send(host, Kind.GAP, _SPAN.pack(*name, stream.sent, end))
                self._told_gaps[name] = max(end, self._told_gaps.get(name, 0))
                stream.sent = end
            else:
                return
            self._waiting_s.setdefault(host, now_s)

    def _send_entries(self, host: int, name: Name, start: int) -> int | None:
        """A packet of them, if there are any at this offset. Returns where they end."""
        if not (entries := self._logs[name].read(start, BODY_BYTES - _PLACE.size)):
            return None
        self._network.send(host, Kind.OFFER, _PLACE.pack(*name, start) + entries)
        return start + len(entries)

    def _wanted(self, host: int, body: bytes) -> None:
        owner, life, start, end = _SPAN.unpack(body)
        if held := self._logs.get((owner, life)):
            for _ in range(_WINDOW_BYTES // BODY_BYTES):
                if start < min(end, held.size):
                    start = self._send_entries(host, (owner, life), start) or held.gap_end(start) or end

    def _told_of_gap(self, host: int, body: bytes) -> None:
        owner, life, start, end = _SPAN.unpack(body)
        if owner >= len(self._network.hosts):
            raise ValueError("malformed gap")
        try:
            if start <= (held := self._log((owner, life))).size < end:
                held.skip_to(end)
            self._owed_replies.add((host, (owner, life)))
        except OSError as error:
            self._fail(error)

    def _offered(self, host: int, body: bytes) -> None:
        owner, life, start = _PLACE.unpack_from(body)
        name, entries = (owner, life), body[_PLACE.size :]
        if owner >= len(self._network.hosts) or max(ack_log.entry_ends(entries), default=0) != len(entries):
            raise ValueError("malformed offer")
        try:
            held = self._log(name)
            self._network.watched.update({owner} - {self._network.index})
            while (lacking := held.lacking(start, entries))[1]:
                self._release(self._fill(held, *lacking))
            if start <= held.size < start + len(entries):
                self._take(owner, entries := entries[held.size - start :])
                held.append(entries)
                self._safe[name] = max(self._safe.get(name, 0), held.size)
            self._owed_replies.add((host, name))
        except OSError as error:
            self._fail(error)

    def _fill(self, held: AckLog, start: int, entries: bytes) -> list[Ack]:
        """Returns those that were not released in their turn."""
        self._take(held.host, entries)
        held.fill(start, entries)
        passed = [span for name, span in self._passed_over if name == (held.host, held.life)]
        return [ack for end, ack in ack_log.decode(entries) if any(start + end - 1 in span for span in passed)]

    def _take(self, owner: int, entries: bytes) -> None:
        self.on_copy(acks := [ack for _, ack in ack_log.decode(entries)])
        if owner == self._network.index:
            self._restore(acks)

    def _has(self, host: int, body: bytes) -> None:
        owner, life, size = _PLACE.unpack(body)
        stream = self._streams.get((host, (owner, life)))
        if stream and size > stream.held:
            stream.held, stream.moved_s, stream.is_known = size, time.monotonic(), True
            self._waiting_s.pop(host, None)
        self._safe[owner, life] = max(self._safe.get((owner, life), 0), size)

    def _forget(self, host: int) -> None:
        """A host in a new life may have lost its disk, so it is offered everything again."""
        self._streams = {key: stream for key, stream in self._streams.items() if key[0] != host}

    def _log(self, name: Name) -> AckLog:
        return self._logs.get(name) or self._logs.setdefault(name, AckLog(self._folder, *name))

    def _fail(self, error: OSError) -> None:
        if not self._is_failing:
            self._is_failing = True
            log.warning(
                "cannot write to %s (%s); acknowledgements wait for other machines to store them", self._folder, error
            )
