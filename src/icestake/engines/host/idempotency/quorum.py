"""Makes a submitted key name one reading on all machines, with no coordinator.

A hash of the key picks its homes: up to five machines. Each votes for the first reading that it hears of under that
key. A reading that a majority voted for has won, and goes to its stake once a majority has also synced that it has.
If all have voted and none has a majority, the most votes win. So the dead among a key's homes delay it only while they
are half or more.

One rule holds at every size. A home whose votes may be old abstains until it has the winners of every host, or of most
of a key's other homes that have caught up. Its votes may be old after a reboot, a lost disk or a retirement, and after
any restart unless its machine and half the other homes show that they are not.
Every host that holds a reading knows its key too, so a key outlives all its homes. But if most of them have lost their
disks or were retired, nothing shows that an unknown key is new, and it waits until an operator accepts that. A host
that is launched late on an empty disk looks the same as one that has lost it, and counts as such. The client's repeated
requests drive the retries.
"""

import hashlib
import logging
import math
import struct
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from icestake.engines.host.addresses import group
from icestake.engines.host.idempotency.catch_up import END, LOST, PAGE, Life, Page, Recall, Winners
from icestake.engines.host.idempotency.homes import Machines, copysets_of, home_tests, homes, lacks_most_homes
from icestake.engines.host.idempotency.store import Places, Votes
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind

log = logging.getLogger(__name__)

GRACE_S = 1.0  # how long a majority waits for the other homes, one of which may know an earlier winner
_SYNC_SHARE = 0.1  # of its time, that a host spends on votes under a flood, since it answers no `ask` meanwhile
_SYNC_CREDIT_S, _MOST_DELAY_S = 1.0, 0.25  # it saves up that share for so long, and holds a vote back no longer
_ACCEPTING_S = 5.0  # how long the operator's word waits for this host to hear all others; `unblock` repeats it
_RESEAL_S = 1.0
_BLOCKED_S = 5.0  # until then it may only be waiting for the other homes to hear every host too
_MOST_CLAIMS = 10_000
_LEARNT_AT_ONCE = _SCANNED_AT_ONCE = 400
_MESSAGE = struct.Struct("<16s16s16s?")  # digests of the key, the claimed reading and the one voted for; whether it won
_CHAIN = struct.Struct("<q")  # a vote ends with one for each home

Waiter = tuple[Callable[[int], None], int]  # a function, and what to call it with


class Vote(NamedTuple):
    reading: bytes
    has_won: bool


class _Request(NamedTuple):
    host: int  # that asks, which may be this one
    key: bytes
    claimed: bytes
    wanted: Vote  # for the claimed reading, or for its rival once that has won


@dataclass
class _Claim:
    homes: list[int]
    asked_s: float  # when a client last did
    majority_s: float | None = None  # since when its votes would settle it, while a client has kept asking
    votes: dict[int, Vote] = field(default_factory=dict)
    chains: dict[int, dict[int, int]] = field(default_factory=dict)  # of the homes, as each voter knew them
    doubts: set[tuple[int, ...]] = field(default_factory=set)  # for which a home has been asked again
    is_announced: bool = False  # the homes have been sent word of the winner
    waiters: set[Waiter] = field(default_factory=set)


class Keys:
    def __init__(
        self,
        network: Network | None,
        places: Places,
        is_new: bool = True,
        clock: Callable[[], float] = time.monotonic,
        is_in_touch: Callable[[float], bool] = lambda _: True,
    ) -> None:
        """It `is_new` if no earlier life of this host can have voted.

        `is_in_touch` says whether it hears most machines, and has since that time. If not, it may be ousted.
        """
        self._network, self._clock, self._is_in_touch = network, clock, is_in_touch
        self.may_recall: Callable[[], bool] = lambda: True  # an ousted machine lacks its successor's winners
        self.is_alive: Callable[[int], bool] = lambda _: True  # as far as gossip tells
        self._is_new = is_new and not (network and network.retired)
        self._index, self._machines = (network.index, group(network.hosts, network.retired)) if network else (0, [[0]])
        self._claims: dict[tuple[bytes, bytes], _Claim] = {}
        self._votes = Votes(places, self._is_new, network.view if network else 0, self._machines)
        self.had_own_disk = self._votes.was_whole
        self._unlearnt: list[Winners] = []  # that the disk would not take
        self._requests: list[_Request] = []  # for this home's votes, since its last sync
        self._cast: dict[bytes, Vote] = {}  # the new votes of the sync in hand
        self._granted: Winners = []  # to this host's clients since then, by other homes
        self._is_sharing, self._sync_due_s = False, -math.inf
        self._is_loss_accepted = self._has_warned = False
        self._blocked_s = math.inf  # since when
        self._judged: tuple[frozenset[int], bool] | None = None  # `_lacks_earlier_homes`, for these lost hosts
        self._accepts_until_s = self._reseal_due_s = -math.inf
        self._copysets, self._is_home_of = copysets_of(self._machines, self._index), home_tests(self._machines)
        self._recall = network and self._new_recall(network)
        if network:
            network.handlers |= {Kind.CLAIM: self._claimed, Kind.VOTE: self._voted}
            network.on_retirement, network.on_move = self._regroup, self._forget_claims

    @property
    def is_caught_up(self) -> bool:
        """Whether it may vote on every key whose home it is."""
        return bool(self._copysets) and all(map(self._may_vote_in, self._copysets))

    @property
    def is_learning(self) -> bool:
        """Whether it waits for other hosts before it votes on some keys."""
        return not (self._votes.is_caught_up or self.is_blocked)

    @property
    def is_blocked(self) -> bool:
        """Whether it has long since heard every host, and only `accept_loss` can let it vote on all its keys."""
        return self._clock() - self._blocked_s >= _BLOCKED_S

    @property
    def wait_s(self) -> float:
        """Until votes that were held back are due."""
        return self._sync_due_s - self._clock() if self._requests or self._granted else math.inf

    def accept_loss(self) -> None:
        """The operator's word that a key which no living host knows is free again. It covers no later loss."""
        self._accepts_until_s = self._clock() + _ACCEPTING_S

    def claim(self, key: str, meaning: object, waiter: Waiter | None = None) -> bool | None:
        """Whether the key names this reading. None while too few homes have answered: call again.

        The waiter is called if a vote then settles it.
        """
        if not self._is_in_touch(-math.inf):
            return None
        name = _digest(key), _digest(meaning)
        if name not in self._claims:
            if len(self._claims) >= _MOST_CLAIMS:
                del self._claims[next(iter(self._claims))]
            self._claims[name] = _Claim(homes(self._machines, name[0]), self._clock())
        claim = self._claims[name]
        if self._clock() - claim.asked_s > GRACE_S:  # nobody was asking the other homes meanwhile
            claim.majority_s = None
        claim.asked_s = self._clock()
        with self.sharing_syncs():
            self._canvass(claim, *name, self._winner(claim))
        if (verdict := self._verdict(claim, name[1])) is None and waiter:
            claim.waiters.add(waiter)
        if verdict and self._index not in claim.homes:
            with self.sharing_syncs():
                self._granted.append(name)
        return verdict

    @contextmanager
    def sharing_syncs(self, may_delay: bool = False) -> Iterator[None]:
        """Group commit: the votes that are asked for in this block are synced together as it ends, and then told.

        If it `may_delay` them, and syncs have lately taken their share of the time, they wait for a later block.
        """
        was_sharing, self._is_sharing = self._is_sharing, True
        try:
            yield
            while not was_sharing and (self._requests or self._granted):
                if (began_s := self._clock()) < self._sync_due_s and may_delay:
                    break
                requests, granted, self._requests, self._granted = self._requests, self._granted, [], []
                self.learn(granted)
                self._answer(requests)
                paid_s = max(self._sync_due_s, began_s - _SYNC_CREDIT_S) + (self._clock() - began_s) / _SYNC_SHARE
                self._sync_due_s = min(paid_s, self._clock() + _MOST_DELAY_S)
        finally:
            self._is_sharing = was_sharing

    def remember(self, readings: Iterable[tuple[str, object]]) -> None:
        """Takes the keys and meanings of readings that this host holds, for homes that have lost their disks."""
        winners = ((_digest(key), _digest(meaning)) for key, meaning in readings)
        while lot := list(islice(winners, _LEARNT_AT_ONCE)):
            if not self.learn(lot):
                self._unlearnt.append(lot)

    def work(self) -> None:
        if self._clock() >= self._reseal_due_s:
            self._reseal_due_s = self._clock() + _RESEAL_S
            self._votes.reseal()
        if self._recall:
            if self.may_recall():
                self._recall.work()
            self._is_loss_accepted |= self._clock() < self._accepts_until_s and self._recall.is_done
            is_caught_up = self.is_caught_up
            if is_caught_up and not self._votes.is_caught_up:
                self._votes.note_caught_up()
                log.info("this host has learnt the granted keys, and votes on new ones again")
            is_stuck = self._recall.is_done and not is_caught_up
            self._blocked_s = min(self._blocked_s, self._clock()) if is_stuck else math.inf
            if self.is_blocked and not self._has_warned:
                log.warning("new keys wait, since most homes of some were lost or retired; see `icestake unblock`")
            self._has_warned = self.is_blocked

    def close(self, is_over: bool = False) -> None:
        self._votes.close(is_over)

    @property
    def life(self) -> Life:
        has_learnt = not self._recall or self._recall.is_done or all(map(self._has_learnt, self._copysets))
        return Life(self._votes.chain, not self._votes.is_current or has_learnt)

    def meet(self, host: int, life: Life) -> bool:
        return self._votes.meet(host, *life)

    def winners_for(self, host: int, after: bytes) -> Page | None:
        if not (self._has_learnt_all() and self.learn(self._granted)):
            return None
        with self._votes.reading() as opened:
            query = "SELECT key, reading FROM votes WHERE has_won AND key > ? ORDER BY key LIMIT ?"
            page = opened().execute(query, (after, _SCANNED_AT_ONCE)).fetchall()
            is_home = self._is_home_of(host)
            wanted = [winner for winner in page if is_home(winner[0])]
            last = wanted[PAGE - 1][0] if len(wanted) > PAGE else page[-1][0] if len(page) == _SCANNED_AT_ONCE else END
            blank = (seat for seat, copyset in enumerate(self._copysets) if not self._speaks_for(copyset))
            return Page(wanted[:PAGE], last, sum(1 << seat for seat in blank) | LOST * self._has_lost_votes)
        return None

    def learn(self, winners: Winners) -> bool:
        return not winners or self._votes.put((*winner, True) for winner in winners)

    def _forget_claims(self) -> None:
        """They were made under another roster."""
        self._claims.clear()
        self._requests.clear()

    def _regroup(self) -> None:
        """Every host gives its winners only once it has stopped voting among the old homes, so none is missed."""
        assert self._network
        self._machines, self._is_new = group(self._network.hosts, self._network.retired), False
        self._forget_claims()
        self._votes.fall_behind(self._network.view, self._machines)
        self._is_loss_accepted, self._accepts_until_s, self._blocked_s, self._judged = False, -math.inf, math.inf, None
        self._copysets, self._is_home_of = copysets_of(self._machines, self._index), home_tests(self._machines)
        self._recall = self._new_recall(self._network)

    def _new_recall(self, network: Network) -> Recall:
        machines = (hosts for copyset in self._copysets for hosts in copyset if self._index not in hosts)
        return Recall(network, self, {host for hosts in machines for host in hosts}, self._clock)

    def _verdict(self, claim: _Claim, reading: bytes) -> bool | None:
        """A refusal too waits until a majority has synced the winner, since only winners outlive a lost disk."""
        winners = Counter(vote.reading for vote in claim.votes.values() if vote.has_won)
        return winners.keys() == {reading} if len(winners) > 1 or 2 * winners.total() > len(claim.homes) else None

    def _winner(self, claim: _Claim) -> bytes | None:
        if winners := {vote.reading for vote in claim.votes.values() if vote.has_won}:
            return winners.pop() if len(winners) == 1 else None
        return leader if (leader := _leader(claim)) and self._has_waited(claim) else None

    def _has_waited(self, claim: _Claim) -> bool:
        """Call it once the votes so far would settle the claim. Whether the other homes have had their time.

        The homes may have been cut off or suspended together, and ousted, under a lease that still seems to hold. So
        unless those that voted are most of the machines, it also needs later word of most.
        """
        if claim.majority_s is None:
            claim.majority_s = self._clock()
        have_all_voted = len(claim.votes) == len(claim.homes)
        if have_all_voted and 2 * len(claim.homes) > len(self._machines):
            return True
        return (have_all_voted or claim.asked_s - claim.majority_s >= GRACE_S) and self._is_in_touch(claim.majority_s)

    def _canvass(self, claim: _Claim, key: bytes, reading: bytes, winner: bytes | None) -> None:
        wanted = Vote(winner or reading, bool(winner))
        claim.is_announced |= wanted.has_won
        for home in claim.homes:
            if home in claim.votes and claim.votes[home].has_won:
                continue
            if self._network and home != self._index:
                self._network.send(home, Kind.CLAIM, _MESSAGE.pack(key, reading, *wanted))
            else:
                self._requests.append(_Request(home, key, reading, wanted))

    def _claimed(self, host: int, body: bytes) -> None:
        key, claimed, reading, has_won = _MESSAGE.unpack(body)
        with self.sharing_syncs():
            self._requests.append(_Request(host, key, claimed, Vote(reading, has_won)))

    def _chain_of(self, host: int) -> int:
        return self._votes.chain if host == self._index else self._votes.chain_of(host)

    def _voted(self, host: int, body: bytes) -> None:
        key, claimed, reading, has_won = _MESSAGE.unpack_from(body)
        claim = self._claims.get((key, claimed))
        if claim and host in claim.homes and not (host in claim.votes and claim.votes[host].has_won):
            _count(
                claim, host, Vote(reading, has_won), (chain for (chain,) in _CHAIN.iter_unpack(body[_MESSAGE.size :]))
            )
            if not claim.is_announced and (winner := self._winner(claim)):
                with self.sharing_syncs():
                    self._canvass(claim, key, claimed, winner)
            if self._verdict(claim, claimed) is not None:
                waiters, claim.waiters = claim.waiters, set()
                for wake, argument in waiters:
                    wake(argument)

    def _answer(self, requests: list[_Request]) -> None:
        """Votes on them all, in one sync. No vote is told before that, or at all if it fails."""
        self._cast = {}
        told = [(each, vote) for each in dict.fromkeys(requests) if (vote := self._vote(each.key, each.wanted))]
        if not self._votes.put((key, *vote) for key, vote in self._cast.items()):
            told = [(each, vote) for each, vote in told if each.key not in self._cast]
        for (host, key, claimed, _), vote in told:
            chains = b"".join(_CHAIN.pack(self._chain_of(home)) for home in homes(self._machines, key))
            body = _MESSAGE.pack(key, claimed, *vote) + chains
            if self._network and host != self._index:
                self._network.send(host, Kind.VOTE, body)
            else:
                self._voted(host, body)

    def _vote(self, key: bytes, wanted: Vote) -> Vote | None:
        """This home's vote, which only news of a winner changes. None if its disk fails, or it abstains."""
        with self._votes.reading() as opened:
            query = "SELECT reading, has_won FROM votes WHERE key = ?"
            held = self._cast.get(key) or opened().execute(query, (key,)).fetchone()
            if held and held[1] >= wanted.has_won:
                return Vote(held[0], bool(held[1]))
            if wanted.has_won or self._may_vote_on(key):
                self._cast[key] = wanted
                return wanted
        return None

    def _may_vote_on(self, key: bytes) -> bool:
        return self._has_learnt_all() and self._may_vote_in([[host] for host in homes(self._machines, key)])

    def _may_vote_in(self, copyset: Machines) -> bool:
        """After a restart, only once it has learnt the winners again.

        Or if it has the votes of its last life on this machine, and no life elsewhere can have voted since. Such a life
        would have met most of the other homes.
        """
        if not (recall := self._recall) or self._is_new or self._has_learnt(copyset):
            return True
        if recall.is_done:
            return self._is_loss_accepted or not (self._has_lost_votes or self._lacks_earlier_homes(recall.lost))
        vouching = sum(all(map(recall.is_known_to, hosts)) for hosts in copyset if self._index not in hosts)
        return self._votes.is_current and 2 * vouching >= len(copyset) - 1

    @property
    def _has_lost_votes(self) -> bool:
        """It then learns the winners from most of a key's other homes, or from the operator that there are none."""
        return not (self._votes.is_whole or self._is_loss_accepted)

    def _lacks_earlier_homes(self, lost: frozenset[int]) -> bool:
        """Whether hosts that are retired, or have lost their votes, could have granted a key among themselves."""
        assert self._network
        if not self._judged or self._judged[0] != lost:
            gone = lost | self._network.retired
            self._judged = lost, any(lacks_most_homes(each, gone) for each in self._votes.earlier_layouts)
        return bool(self._votes.earlier_layouts) and self._judged[1]

    def _has_learnt(self, copyset: Machines) -> bool:
        """Whether it has the winners of some other member of every majority."""
        recall = self._recall
        assert recall
        others = [(seat, hosts) for seat, hosts in enumerate(copyset) if self._index not in hosts]
        return sum(all(recall.has_all_of(host, seat) for host in hosts) for seat, hosts in others) > len(others) // 2

    def _speaks_for(self, copyset: Machines) -> bool:
        """A disk that is current on its machine still lacks what another machine did in its place."""
        return self._has_learnt(copyset) or (self._votes.is_caught_up and self._may_vote_in(copyset))

    def _has_learnt_all(self) -> bool:
        """Of the keys that it was told to remember."""
        while self._unlearnt and self.learn(self._unlearnt[-1]):
            self._unlearnt.pop()
        return not self._unlearnt


def _count(claim: _Claim, voter: int, vote: Vote, chains: Iterable[int]) -> None:
    """A home is asked again if another knows it in another chain, since its vote may have gone with its disk.

    These are the crash vectors of Michael and others, "Recovering shared objects without stable storage" (2017).
    """
    claim.chains[voter], claim.votes[voter] = dict(zip(claim.homes, chains, strict=True)), vote
    for home in list(claim.votes):
        own = claim.chains[home][home]
        doubts = {(home, known[home], known[other]) for other, known in claim.chains.items() if known[home] != own}
        if doubts - claim.doubts:
            claim.doubts |= doubts
            del claim.votes[home]


def _leader(claim: _Claim) -> bytes | None:
    """The reading that these votes choose, whatever the other homes say."""
    counts = Counter(vote.reading for vote in claim.votes.values())
    most, reading = max(((count, reading) for reading, count in counts.items()), default=(0, None))
    return reading if 2 * most > len(claim.homes) or len(claim.votes) == len(claim.homes) else None


def _digest(value: object) -> bytes:
    return hashlib.blake2b(ascii(value).encode(), digest_size=16).digest()
