"""Keeps every acknowledged reading on two other machines, since most links have both their ends on one.

A host appends what its stakes acknowledge to a log, and offers that log to two buddies that it can hear. An
acknowledgement is released, to the record and to clients, once both say that they have synced those very bytes, and
only while the host hears most machines. A new buddy need not have the older ones yet.
 One buddy does only when no other host answers, and one rack alone never does.
When a host starts a new life, whoever holds its earlier logs offers them back, and their readings return to the stakes.
While a host is not heard, whoever holds its logs keeps them on other machines in its stead. Those are among a few
that all holders agree on, since each new holder does the same. Such a stand-in drops its copy once the log's own host
says that it and its usual buddies have it all.
A damaged part of a log is passed over, and whoever lacks it keeps asking the log's other holders.
Logs are read a piece at a time, so memory does not grow with them.
"""

import logging
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Container, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from icestake.engines.host.replication.placement import Keepers
from icestake.engines.host.replication.transfer import (
    BULK_BYTES,
    GAP,
    GAPS_AT_ONCE,
    PLACE,
    SPAN,
    WINDOW,
    Copy,
    Early,
    Sender,
    holding,
)
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.rpc import Call, Reply, Rpc
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack, AckLog, OwnLog
from icestake.storage.releases import Name, Span, holes, joined

log = logging.getLogger(__name__)

_CALLS_AT_ONCE = 32
_RESTORE_AGAIN_S = 2.0
_LOOK_EVERY_S, _LOOK_BYTES = 1.0, 1 << 16
_FIRST_LOTS, _LATER_LOTS = 16, 2  # of that size go back to the stakes: before they start, and then at a time
_SILENT_BEATS = 5
_UNREACHABLE_S = 10.0  # until then a silent host may only have stalled, and acknowledgements wait for it
_FREE_STAND_INS, _MOST_BACKOFF_S = 4, 60.0  # each one beyond those puts off the next by another such silence
_SURPLUS_S = 10.0  # a copy that nobody has offered for so long may be surplus
_WANT_AGAIN_S = 0.25
_MENDING_S = 2.0  # after this long a gap may be in every copy, and is asked for less often


@dataclass
class _Search:
    """For hosts to stand in for the usual keepers of one host's logs."""

    begun_s: float
    short_s: float | None = None  # since when those that were found outlive less than the usual ones
    alone_s: float = -math.inf  # when none at all was last found
    asked_s: float = -math.inf


@dataclass
class _Damage:
    """The gaps of one log."""

    found_s: float
    asked_s: float = -math.inf
    given_up: frozenset[int] = frozenset()  # their ends


class _Idle(NamedTuple):
    """A copy of another host's log, since it was last offered or asked about."""

    since_s: float
    call: Call | None = None  # to the log's own host, whose answer lets it go


class Mirror:
    def __init__(
        self,
        network: Network,
        folder: Path,
        release: Callable[[Sequence[Ack]], None],
        restore: Callable[[Sequence[Ack]], None],
        released: dict[Name, int] | None = None,
        clock: Callable[[], float] | None = None,
        may_restore: Callable[[], bool] = lambda: True,
    ) -> None:
        """`release` gets acknowledgements that the buddies now have, from the offsets in `released` on.

        `restore` gets those of earlier lives: what comes back at once, and what is here already once it `may_restore`.
        """
        self._may_restore = may_restore
        self.released = released or {}
        # What it has got, which leaves out the gaps that were passed over.
        self.recorded: dict[Name, list[Span]] = {name: [(0, end)] for name, end in self.released.items()}
        self._clock, self._random = clock or time.monotonic, random.Random(network.life)
        self.on_copy: Callable[[Sequence[Ack]], None] = lambda _: None  # gets all that other machines give it
        self.on_signs: Callable[[Sequence[Ack], bool], None] = lambda *_: None  # likewise, and if they are this host's
        self.on_loss: Callable[[], None] = lambda: None  # when no other machine has filled a gap in this host's logs
        self.heirs_of: Callable[[int], set[int]] = lambda _: set()  # who else needs a lost host's logs
        self.is_in_touch: Callable[[float], bool] = lambda _: True  # with most machines, and since that time
        self.is_alive: Callable[[int], bool] = lambda _: False  # to some other host
        self.changes = 0  # rises with each lot of readings that this machine logs, copies or releases
        self.sender, self._early = Sender(network, self._clock), Early()
        self._network, self._folder, self._release, self._restore = network, folder, release, restore
        self._keepers: dict[int, Keepers] = {}  # of this host's logs, and of those of each host that is not heard
        self._searches: dict[int, _Search] = {}  # by the same hosts, while a usual keeper fails
        self._stand_ins: set[int] = set()  # that have been chosen for this host's logs, and so are preferred
        self._widen_s = -math.inf  # no further one is sought until then
        self._started_s = self._listening_s = self._worked_s = self._clock()
        self._silent_s = max(1.0, _SILENT_BEATS * network.beat_s)
        self._logs = {(found.host, found.life): found for found in ack_log.open_logs(folder)}
        self._streams: dict[tuple[int, Name], Copy] = {}
        self._owed_replies: set[tuple[int, Name]] = set()
        self._copied = 0  # how much of this life's log another machine is known to hold
        self._waiting_s: dict[int, float] = {}  # since when each machine has taken nothing that it was offered
        self._home_bytes = 0  # this life's log needs no copy until it is longer
        self._damage: dict[Name, _Damage] = {}
        self._idle: dict[Name, _Idle] = {}
        self._lent: Counter[Name] = Counter()  # to readers that are not done with them
        self._taking: set[int] = set()  # the machines to which this turn had logs to offer
        self._behind: set[int] = set()  # the machines that lacked some of what this turn had to offer
        self._looks = self._read_through()
        self._is_failing = False
        # From where each earlier life's log has yet to go back to the stakes.
        self._unrestored = {name: 0 for name in self._logs if name[0] == network.index}
        earlier = ((life, self._logs[host, life].size) for host, life in self._unrestored)
        self.found = max(
            (each for each in earlier if each[1]), default=(0, 0)
        )  # the newest of those lives, and its size
        self._buddies: list[int] = []
        self._chosen_s = -math.inf  # when they were, unless they are the usual ones
        self._restore_s = self._look_s = -math.inf
        self._restore_own(_FIRST_LOTS)
        network.watched.update({host for host, _ in self._logs} - {network.index})
        self._own = self._logs[network.index, network.life] = OwnLog(folder, network.index, network.life)
        self._own.mark_unbroken()
        self._keepers_of(network.index)
        network.handlers |= {Kind.OFFER: self._offered, Kind.HAVE: self._has}
        network.handlers |= {Kind.GAP: self._told_of_gap, Kind.WANT: self._wanted}
        self._surplus = Rpc(network, Kind.SURPLUS, self._asked_if_surplus)
        network.on_new_life, network.needed_for_copies = self._forget, self._needed

    @property
    def held_back(self) -> int:
        return sum(len(acks) for held, start, stop in self._unrecorded() for _, acks in held.pieces(start, stop))

    @property
    def unreleased_since_s(self) -> float:
        lots = (acks for held, start in self._unreleased() for _, acks in held.pieces(start))
        return min((ack.t_s for acks in lots for ack in acks if ack.stake), default=math.inf)

    @property
    def secured(self) -> int:
        """How much of this life's log is synced, here or on another machine."""
        return max(self._own.synced, self._copied)

    @property
    def has_restored(self) -> bool:
        """Whether the stakes have been given all that this machine kept of its own earlier lives."""
        return not self._unrestored

    @property
    def is_restoring(self) -> bool:
        """Whether `work` has more of that to give them at once."""
        return bool(self._unrestored) and self._clock() >= self._restore_s and self._may_restore()

    @property
    def is_short_of_keepers(self) -> bool:
        """Whether this host's copies have for some time outlived less than its hosts file allows."""
        search = self._searches.get(self._network.index)
        return bool(search and search.short_s is not None and self._clock() - search.short_s >= self._silent_s)

    @property
    def owes_earlier(self) -> bool:
        """Whether some of those are yet to be released."""
        return any(held is not self._own for held, *_ in self._unrecorded())

    @property
    def needs_copies(self) -> bool:
        return self.bytes_of({self._own.host}) > self._home_bytes

    def keep_at_home(self) -> None:
        """What this life has logged so far is copied only along with whatever follows."""
        self._home_bytes = self._own.size

    def add(self, acks: Sequence[Ack]) -> Span:
        """Returns their place in this life's log."""
        start = self._own.size
        self.changes += not all(map(ack_log.is_note, acks))
        self._own.append(b"".join(map(ack_log.encode, acks)))
        return start, self._own.size

    def add_synced(self, entries: Sequence[Ack]) -> None:
        """So that no other machine has them first, unless the disk fails."""
        self.add(entries)
        try:
            self._own.sync()
        except OSError as error:
            self._fail(error)

    def has_released(self, span: Span) -> bool:
        """Takes bytes of this life's log."""
        start, end = span
        spans = self.recorded.get((self._own.host, self._own.life), ())
        return any(first <= start and end <= last for first, last in spans)

    def secure(self) -> int:
        """Sends what was added on its way to the buddies, and syncs it here. It is safe once this much is `secured`."""
        try:
            for buddy in self._takers(self._network.index):
                self._offer(buddy, (self._own.host, self._own.life))
            self._own.sync()
        except OSError as error:
            self._fail(error)
        return self._own.size

    def work(self) -> None:
        """Writes, syncs, answers and offers whatever is due."""
        worked_s, self._worked_s = self._worked_s, self._clock()
        if self._worked_s - worked_s > self._silent_s / 2:  # it was this host that was silent
            self._widen_s = max(self._widen_s, self._worked_s + self._silent_s)
        if self._worked_s - worked_s > _UNREACHABLE_S / 2:
            self._listening_s = self._worked_s
        if self._own.synced < self._own.size:
            self.secure()
        self._restore_own(_LATER_LOTS)
        self._ask_for_gaps()
        self._look_after_logs()
        try:
            for host, name in [owed for owed in self._owed_replies if not self._is_mending(owed[1])]:
                self._owed_replies.remove((host, name))
                self._logs[name].sync()
                self._network.send(host, Kind.HAVE, holding(self._logs[name]))
        except OSError as error:
            self._fail(error)
        self._release_what_is_kept()
        takers, self._behind = {self._network.index: self._takers(self._network.index)}, set()
        for name, held in self._logs.items():
            if held.host == self._network.index or self._is_lost(held.host):
                if held.host not in takers:
                    takers[held.host] = self._takers(held.host) | self._heard_heirs(held.host)
                for host in takers[held.host]:
                    self._offer(host, name)
            elif self._is_heard(held.host) and self._is_owed_back(held):
                self._offer(held.host, name)
        self._taking = set().union(*takers.values())
        self._searches = {owner: search for owner, search in self._searches.items() if owner in takers}
        self._waiting_s = {host: since_s for host, since_s in self._waiting_s.items() if host in self._behind}
        for host, name in [key for key in self._streams if key[1][0] not in takers and key[0] != key[1][0]]:
            del self._streams[host, name]  # the log's own host is back, so that copy may be dropped

    def keepers(self) -> set[int]:
        """The hosts that are likely to hold this one's logs, as its buddies or in its stead."""
        return set(self._keepers_of(self._network.index).likely)

    def usual_keepers(self) -> set[int]:
        return set(self._keepers_of(self._network.index).usual)

    def notes_of_gaps(self) -> list[Ack]:
        """To `add` once the disks have been logged again. Gaps that the disks may never have had are left out."""
        own = (held for held in self._logs.values() if held.host == self._network.index and held.is_unbroken)
        return [ack_log.made_up(held.life, *gap) for held in own for gap in held.gaps.items()]

    def has_spread(self) -> bool:
        """Whether the best keepers that are left have what this host has released, and the retired hosts' logs."""
        due = {name: min(self.released[name], held.size) for name, held in self._logs.items() if name in self.released}
        due |= {name: held.size for name, held in self._logs.items() if held.host in self._network.retired}
        keepers = {owner: self._settled_keepers(owner) for owner in {owner for owner, _ in due}}
        copies = (
            (self._stream(host, name), self._logs[name], size)
            for name, size in due.items()
            for host in {*keepers[name[0]], *self.heirs_of(name[0])}
        )
        return all(keepers.values()) and not any(copy.lacks(held, size) for copy, held, size in copies)

    def owes(self, host: int) -> bool:
        return any(held.host == host and self._is_owed_back(held) for held in self._logs.values())

    def lost_hosts(self) -> set[int]:
        """Those for which this machine keeps readings, and which it no longer hears or has not given them all back."""
        kept = [held for held in self._logs.values() if held.host != self._network.index and held.size]
        return {held.host for held in kept if not self._is_heard(held.host) or self._is_owed_back(held)}

    def logged(self, only_keyed: bool = False) -> Iterator[Ack]:
        """What any host has acknowledged, as far as this machine has their logs."""
        return (ack for held in self._logs.values() for _, acks in held.pieces(only_keyed=only_keyed) for ack in acks)

    def own_signs(self, only_worded: bool = False) -> Iterator[Ack]:
        """Of all this host's lives."""
        return (each for held in self._logs.values() if held.host == self._own.host for each in held.signs(only_worded))

    def bytes_of(self, hosts: Container[int]) -> int:
        return sum(held.size for held in self._logs.values() if held.host in hosts)

    def lots_of(self, hosts: Container[int]) -> Iterator[list[Ack]]:
        """The entries of these hosts' logs."""
        logs = [held for held in self._logs.values() if held.host in hosts]
        self._lent += (names := Counter((held.host, held.life) for held in logs))
        try:
            yield from (acks for held in logs for _, acks in held.pieces(lot_bytes=_LOOK_BYTES))
        finally:
            self._lent -= names

    def close(self) -> None:
        try:
            self._own.sync()
        except OSError as error:
            self._fail(error)
        for held in self._logs.values():
            held.close()

    def _restore_own(self, lots: int) -> None:
        if not self.is_restoring:
            return
        try:
            for name, start in list(self._unrestored.items()):
                for end, acks in self._logs[name].pieces(start, lot_bytes=_LOOK_BYTES):
                    self._restore(acks)
                    self._unrestored[name] = end
                    if (lots := lots - 1) <= 0 and end < self._logs[name].size:
                        return
                del self._unrestored[name]
                if not self._logs[name].gaps:
                    self._logs[name].mark_unbroken()
        except OSError as error:
            self._restore_s = self._clock() + _RESTORE_AGAIN_S
            self._fail(error)

    def _look_after_logs(self) -> None:
        if self._clock() >= self._look_s:
            self._look_s = self._clock() + _LOOK_EVERY_S
            self._ask_if_surplus()
            try:
                for held in self._logs.values():
                    held.keep_in_place()
                next(self._looks)
            except OSError as error:
                self._looks = self._read_through()
                self._fail(error)

    def _ask_if_surplus(self) -> None:
        network, now_s = self._network, self._clock()
        for name, held in self._logs.items():
            if held.host != network.index and now_s - self._idle.setdefault(name, _Idle(now_s)).since_s >= _SURPLUS_S:
                usual = Keepers(network.hosts, held.host, held.host, network.retired).usual
                self._idle[name] = _Idle(now_s, call := self._surplus.call([held.host], PLACE.pack(*name, held.size)))
                call.on_answer = partial(self._told_to_drop, name, now_s)
                if network.index not in usual and self._is_heard(held.host):
                    call.ask()

    def _asked_if_surplus(self, host: int, body: bytes, reply: Reply) -> None:
        owner, life, size = PLACE.unpack(body)
        if owner != self._network.index or not (held := self._logs.get(name := (owner, life))) or held.gaps:
            return
        usual = self._keepers_of(owner).usual
        sizes = (
            self._own.synced if held is self._own else held.size,
            *(self._stream(keeper, name).sound_to(0) for keeper in usual),
        )
        if host not in usual and all(map(self._is_fit, usual)) and min(sizes) >= size:
            self._streams.pop((host, name), None)
            reply(b"")

    def _told_to_drop(self, name: Name, asked_s: float, host: int, _: bytes) -> None:
        """Not if it has been offered since, for its sender then counts on it."""
        if (idle := self._idle.get(name)) and idle.call and idle.since_s == asked_s and name not in self._lent:
            try:
                self._logs[name].delete()
            except OSError as error:
                return self._fail(error)
            del self._logs[name], self._idle[name]
            self._damage.pop(name, None)
            self._streams.pop((host, name), None)
            self._owed_replies = {owed for owed in self._owed_replies if owed[1] != name}
            self._looks = self._read_through()

    def _read_through(self) -> Iterator[None]:
        """Reads the logs over and over, a little in each step, so that damage is met while another copy is sound."""
        while True:
            for held in list(self._logs.values()):
                for _ in _lots(held):
                    yield
            yield

    def _ask_for_gaps(self) -> None:
        network, now_s = self._network, self._clock()
        for name, held in self._logs.items():
            if not held.gaps:
                self._damage.pop(name, None)
                continue
            damage, is_own = self._damage.setdefault(name, _Damage(now_s)), held.host == network.index
            if now_s - damage.asked_s < (_WANT_AGAIN_S if self._is_mending(name) else _MENDING_S):
                continue
            damage.asked_s = now_s
            if not is_own and (wide := next(_wide_gaps(held), None)) is not None:
                damage.found_s = -math.inf
                if not self._fills_itself(held, wide):  # a stream is for the others to offer, once they know
                    told = (
                        {held.host} if self._is_heard(held.host) else self._taking | self._keepers_of(held.host).likely
                    )
                    self._owed_replies.update((host, name) for host in told - {network.index})
                continue
            holders = {held.host, *self._keepers_of(held.host).likely, *network.watched}
            for gap in self._random.sample(list(held.gaps.items()), min(len(held.gaps), GAPS_AT_ONCE)):
                if not self._fills_itself(held, gap[0]):
                    for host in holders - {network.index}:
                        network.send(host, Kind.WANT, SPAN.pack(*name, *gap))
            if is_own and not self._is_mending(name) and (ends := frozenset(held.gaps.values())) - damage.given_up:
                damage.given_up = ends
                self.on_loss()

    def _fills_itself(self, held: AckLog, start: int) -> bool:
        try:
            if start in held.gaps and (entries := held.read_again(start)):
                self._fill(held, start, entries)
                return True
        except OSError as error:
            self._fail(error)
        return False

    def _is_mending(self, name: Name) -> bool:
        """Meanwhile this machine does not say that it has the log."""
        return name in self._damage and self._clock() - self._damage[name].found_s < _MENDING_S

    def _unreleased(self) -> list[tuple[AckLog, int]]:
        """This host's logs that have entries yet to be released, and where those start."""
        own = (
            (held, self.released.get(name, 0)) for name, held in self._logs.items() if name[0] == self._network.index
        )
        return [(held, start) for held, start in own if start < held.size]

    def _passed_over(self) -> list[tuple[AckLog, int, int]]:
        """The spans of this host's logs that were gaps when their turn came, and have been filled since."""
        return [
            (held, *span)
            for name, end in self.released.items()
            if (spans := self.recorded.get(name, [])) != [(0, end)] and (held := self._logs.get(name))
            for span in holes([*spans, *held.gaps.items()], min(end, held.size))
        ]

    def _unrecorded(self) -> list[tuple[AckLog, int, int]]:
        return self._passed_over() + [(held, start, held.size) for held, start in self._unreleased()]

    def _release_what_is_kept(self) -> None:
        """Other buddies than the usual may have been chosen behind a cut, so they need later word of most machines."""
        keepers, buddies = self._keepers_of(self._network.index), self._settled_keepers(self._network.index)
        if not keepers.are_enough(buddies, self._may_answer):
            return
        if buddies != self._buddies:
            self._buddies, self._chosen_s = buddies, -math.inf if buddies == keepers.usual else self._clock()
        if not self.is_in_touch(self._chosen_s):
            return

        def copies(name: Name) -> list[Copy]:
            return [self._streams.get((buddy, name)) or Copy() for buddy in buddies]

        def release(name: Name, start: int, stop: int) -> int:
            """A lot of entries that are here and at every buddy. Returns where it ends."""
            held, stop = self._logs[name], min(stop, *(copy.sound_to(start) for copy in copies(name)))
            end, acks = next(held.pieces(start, stop), (start, []))
            if held.gap_end(start):
                return start
            self._release(acks)
            self.changes += bool(acks)
            if end > start:
                self.recorded[name] = joined([*self.recorded.get(name, ()), (start, end)])
            return end

        for held, start, stop in self._passed_over():
            release((held.host, held.life), start, stop)
        for held, start in self._unreleased():
            name = held.host, held.life
            self.released[name] = release(name, start, held.size)
            if (end := held.gap_end(start)) and all(copy.held >= end for copy in copies(name)):
                self.released[name] = end

    def _needed(self) -> set[int]:
        """The hosts that it must go on hearing."""
        owners = {host for host, _ in self._logs}
        return (owners | self._taking | self.usual_keepers()) - {self._network.index}

    def _keepers_of(self, owner: int) -> Keepers:
        if owner not in self._keepers or self._keepers[owner].hosts is not self._network.hosts:
            self._keepers[owner] = Keepers(self._network.hosts, owner, self._network.index, self._network.retired)
            self._network.watched.update(self._keepers[owner].usual)
        return self._keepers[owner]

    def _takers(self, owner: int) -> set[int]:
        """Those to whom its logs are offered: the keepers, and better ones that may take them again."""
        takers = set(self._chosen(owner))
        for host in [host for host in self._waiting_s if not self._is_taking(host)]:
            if not self._is_heard(host):
                del self._waiting_s[host]
            elif host in self._eligible(owner):
                takers.add(host)
        self._network.watched.update(takers)
        return takers

    def _eligible(self, owner: int) -> set[int]:
        """Without a search, its logs go to no other keepers."""
        likely = self._keepers_of(owner).likely
        return likely | self._stand_ins if owner == self._network.index else likely

    def _heard_heirs(self, owner: int) -> set[int]:
        self._network.watched.update(heirs := self.heirs_of(owner))
        return set(filter(self._is_heard, heirs))

    def _chosen(self, owner: int) -> list[int]:
        """The best keepers that take copies. A copy is costly, so the likelier hosts get time to answer first."""
        keepers, now_s = self._keepers_of(owner), self._clock()
        if all(map(self._is_fit, keepers.usual)):
            self._searches.pop(owner, None)
            return keepers.usual
        search = self._searches.setdefault(owner, _Search(now_s))
        is_own = owner == self._network.index
        must_wait = is_own and now_s < self._widen_s and len(keepers.likely) < len(keepers.candidates)
        if now_s - self._started_s < self._silent_s:
            chosen = list(filter(self._is_fit, keepers.usual))
        else:
            known = self._eligible(owner)
            chosen = keepers.among(set(filter(self._is_fit, known)).__contains__)
            if is_own and not (must_wait or keepers.are_best(chosen)) and now_s - search.begun_s >= self._silent_s / 2:
                chosen = keepers.better_of(chosen, keepers.among(self._is_fit))
                if new := set(chosen) - known:
                    self._stand_ins |= new
                    backoff_s = (len(self._stand_ins) - _FREE_STAND_INS) * self._silent_s
                    self._widen_s = now_s + min(backoff_s, _MOST_BACKOFF_S)
        if not chosen:
            search.alone_s = now_s
        needs_copies = self.needs_copies if is_own else self.bytes_of({owner})
        if keepers.are_best(chosen):
            search.short_s = None
        elif search.short_s is None or must_wait or not needs_copies:  # the first to start need not call all
            search.short_s = now_s
        if now_s - search.asked_s >= self._silent_s / _SILENT_BEATS:
            search.asked_s = now_s
            self._call_candidates(owner, search.short_s)
        return chosen

    def _call_candidates(self, owner: int, short_s: float | None) -> None:
        """All of them only while acknowledgements wait for the outcome, and if those that are heard do not suffice."""
        keepers = self._keepers_of(owner)
        called = set(keepers.likely)
        is_short = owner == self._network.index and not keepers.are_best(keepers.among(self._is_fit))
        if is_short and short_s is not None and (age_s := self._clock() - short_s) >= self._silent_s / _SILENT_BEATS:
            count, is_awaited = len(keepers.candidates), age_s < self._silent_s
            called.update(self._random.sample(keepers.candidates, count if is_awaited else min(count, _CALLS_AT_ONCE)))
        for host in called:
            if self._network.silent_s(host) > self._silent_s / _SILENT_BEATS:
                self._network.send(host, Kind.PING)

    def _settled_keepers(self, owner: int) -> list[int]:
        """None until better ones have had their time to answer. The usual ones have been called since the start.

        They get it again after a cut, since hosts are then heard one by one.
        """
        keepers, chosen = self._keepers_of(owner), self._chosen(owner)
        if (search := self._searches.get(owner)) and search.short_s is not None:
            since_s = self._started_s if len(keepers.usual) == len(keepers.candidates) else search.short_s
            return chosen if self._clock() - max(since_s, search.alone_s) >= self._silent_s else []
        return chosen

    def _is_fit(self, host: int) -> bool:
        return self._is_heard(host) and self._is_taking(host)

    def _is_taking(self, host: int) -> bool:
        """A machine with a full disk is heard, and stores nothing."""
        return self._clock() - self._waiting_s.get(host, math.inf) < self._silent_s

    def _is_heard(self, host: int) -> bool:
        return self._network.silent_s(host) < self._silent_s

    def _may_answer(self, host: int) -> bool:
        """A host counts as silent only for as long as this one has been listening."""
        return min(self._network.silent_s(host), self._clock() - self._listening_s) < _UNREACHABLE_S

    def _is_lost(self, host: int) -> bool:
        is_silent = not self._is_heard(host) and self._clock() - self._started_s >= self._silent_s
        return is_silent and (host in self._network.retired or not self.is_alive(host))

    def _is_owed_back(self, held: AckLog) -> bool:
        copy = self._streams.get((held.host, (held.host, held.life))) or Copy()
        return held.life != self._network.life_of(held.host) and copy.lacks(held, held.size)

    def _offer(self, host: int, name: Name) -> None:
        held, now_s = self._logs[name], self._clock()
        if held is self._own and held.size <= self._home_bytes and not self.needs_copies:
            return
        if (copy := self._stream(host, name)).held < held.size:
            self._behind.add(host)
        is_awaited = held is self._own or self.released.get(name, held.size) < held.size
        if self.sender.offer(host, held, copy, self.released.get(name, 0) * is_awaited):
            self._waiting_s.setdefault(host, now_s)

    def _wanted(self, host: int, body: bytes) -> None:
        owner, life, start, end = SPAN.unpack(body)
        if held := self._logs.get((owner, life)):
            self.sender.send_span(host, held, start, end, WINDOW)

    def _told_of_gap(self, host: int, body: bytes) -> None:
        owner, life, start, end = SPAN.unpack(body)
        if owner >= len(self._network.hosts):
            raise ValueError("malformed gap")
        try:
            if start <= (held := self._log((owner, life))).size < end:
                held.skip_to(end)
                if owner != self._network.index and list(_wide_gaps(held)):  # so it is no damage
                    self._damage[owner, life] = _Damage(-math.inf, self._clock())
                self._go_on(held, self._early.take(held))
            self._owed_replies.add((host, (owner, life)))
        except OSError as error:
            self._fail(error)

    def _offered(self, host: int, body: bytes) -> None:
        owner, life, start = PLACE.unpack_from(body)
        name, entries = (owner, life), body[PLACE.size :]
        if owner >= len(self._network.hosts) or max(ack_log.entry_ends(entries), default=0) != len(entries):
            raise ValueError("malformed offer")
        try:
            held = self._log(name)
            self._network.watched.update({owner} - {self._network.index})
            if start > held.size:
                self._early.keep(held, start, entries)
            else:
                self._go_on(held, (start, entries))
            self._owed_replies.add((host, name))
        except OSError as error:
            self._fail(error)

    def _go_on(self, held: AckLog, offered: tuple[int, bytes] | None) -> None:
        """Takes these entries, and any that came early and follow them."""
        while offered:
            start, entries = offered
            while (lacking := held.lacking(start, entries))[1]:
                self._fill(held, *lacking)
            if held.size < start + len(entries):
                self._take(held.host, entries := entries[held.size - start :])
                held.append(entries)
            offered = self._early.take(held)

    def _fill(self, held: AckLog, start: int, entries: bytes) -> None:
        self._take(held.host, entries)
        held.fill(start, entries)
        if damage := self._damage.get((held.host, held.life)):
            damage.asked_s = self._clock()  # more may be on its way

    def _take(self, owner: int, entries: bytes) -> None:
        decoded = list(ack_log.decode(entries))
        self.on_copy(acks := ack_log.without_notes(decoded))
        self.changes += bool(acks)
        if len(acks) < len(decoded):
            self.on_signs([entry for _, entry in decoded if ack_log.is_note(entry)], owner == self._network.index)
        if owner == self._network.index:
            self._restore(acks)

    def _has(self, host: int, body: bytes) -> None:
        owner, life, size = PLACE.unpack_from(body)
        if not (stream := self._streams.get((host, (owner, life)))):  # it is late, and that copy may be gone
            return
        if size >= stream.held:
            stream.gaps = list(GAP.iter_unpack(body[PLACE.size :]))
        if size > stream.held:
            stream.held, stream.is_known = size, True
            self._waiting_s.pop(host, None)
        if (owner, life) == (self._own.host, self._own.life):
            self._copied = max(self._copied, size)

    def _stream(self, host: int, name: Name) -> Copy:
        return self._streams.get((host, name)) or self._streams.setdefault((host, name), Copy())

    def _forget(self, host: int) -> None:
        """A host in a new life may have lost its disk, so it is offered everything again."""
        self._streams = {key: stream for key, stream in self._streams.items() if key[0] != host}
        self._waiting_s.pop(host, None)

    def _log(self, name: Name) -> AckLog:
        """For an offer, whose sender will count on this copy."""
        self._idle[name] = _Idle(self._clock())
        if name not in self._logs:
            self._logs[name] = AckLog(self._folder, *name)
            if name[0] == self._network.index:
                self._logs[name].mark_unbroken()
        return self._logs[name]

    def _fail(self, error: OSError) -> None:
        if not self._is_failing:
            self._is_failing = True
            log.warning(
                "cannot write to %s (%s); acknowledgements wait for other machines to store them", self._folder, error
            )


def _wide_gaps(held: AckLog) -> Iterator[int]:
    """Where they start."""
    return (start for start, end in held.gaps.items() if end - start > BULK_BYTES)


def _lots(held: AckLog) -> Iterator[bytes]:
    """Its entries, a few at a time. A gap is an empty lot."""
    start = 0
    while start < held.size:
        entries = held.read(start, _LOOK_BYTES)
        start = start + len(entries) if entries else held.gap_end(start) or held.size
        yield entries
