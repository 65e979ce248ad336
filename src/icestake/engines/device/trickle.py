"""Spreads the newest notice by radio, after Trickle (RFC 6206). It does no I/O.

Each radio advertises the notice that it holds, at intervals that double up to an hour. One that learns a notice sends
its pieces once, and again whenever a neighbour advertises an older one, unless it hears another do so.
"""

import math
import random
import statistics
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from icestake.engines.device.notice import Notice, verify
from icestake.stake.ports import Pattern

PIECE_BYTES = 38  # with its head and checksum, a piece fills the least payload that a data sheet may state
LONGEST_INTERVAL_S = 3600.0
REPEAT_ROUNDS = 4  # at least, between two answers to older adverts
FORGET_INTERVALS = 4  # of the longest: at 30% loss, one neighbour in 120 is unheard for so long
MOST_NEIGHBOURS, MOST_ASSEMBLIES = 1024, 4
_HEAD = struct.Struct("<BHHB")  # a mark, the rank, and 16 times the pieces plus this one's place (0: an advert)
_ADVERT = struct.Struct("<6sHHi")  # the sender, digests of its release and its settings, and its clock
_MARK, _CHECK_BYTES = 0, 4
ASKING = 0xFFFF  # as the digest of its settings: the sender has heard no advert yet, and wants one at once
# These wake a sleeping stake for a notice, which has two pieces or more, and not for an advert.
PIECES = tuple(Pattern(0, _HEAD.pack(0xFF, 0, 0, bit), _HEAD.pack(_MARK, 0, 0, bit)) for bit in (0x20, 0x40, 0x80))


class Neighbour(NamedTuple):
    heard_s: float  # by the timer
    number: int
    release: int
    settings: int
    clock_s: float  # as it was heard
    differed_s: float  # since when, by the timer, all its adverts have differed from this radio's


def digest(text: str) -> int:
    return min(zlib.crc32(text.encode()) & 0xFFFF, ASKING - 1)


class Trickle:
    """Times are by a timer that never steps, unless they are called `clock_s`."""

    def __init__(self, address: int, public_key: bytes, notice: Notice, round_s: float, rng: random.Random) -> None:
        self._address, self._key, self._round_s, self._rng = address, public_key, round_s, rng
        self.notice, self.running = notice, (0, 0)  # the digests of this radio's release and settings
        self.neighbours: dict[int, Neighbour] = {}
        self._longest_s = max(LONGEST_INTERVAL_S, REPEAT_ROUNDS * round_s)
        self._interval_s, self._advert_s = round_s, -math.inf
        self._pieces: dict[tuple[int, int, int], dict[int, bytes]] = {}
        self._unsent: set[int] = set()  # of a new notice
        self._asked: set[int] = set()
        self._answered_s = self._outranked_s = -math.inf
        self._strangers_s: dict[bytes, float] = {}  # when each was last heard

    def offer(self, notice: Notice) -> None:
        if notice.rank > self.notice.rank:
            self.notice, self._asked, self._outranked_s = notice, set(), -math.inf
            self._unsent = set(range(self._count))
            self._hurry()

    def announce(self, release: int, settings: int) -> None:
        if self.running != (release, settings):
            self.running = release, settings
            self._hurry()

    def hear(self, payload: bytes, t_s: float) -> bool:
        """Whether the frame was one of these, and so is none of the stake's."""
        if len(payload) < _HEAD.size + _CHECK_BYTES or self._sealed(payload[:-_CHECK_BYTES]) != payload:
            return False
        _, number, check, place = _HEAD.unpack_from(payload)
        (count, place), rank, body = divmod(place, 16), (number, check), payload[_HEAD.size : -_CHECK_BYTES]
        if rank > self.notice.rank:
            self._outranked_s = t_s
            self._hurry()
        if count and rank > self.notice.rank:
            self._assemble((*rank, count), place, body)
        elif count and rank == self.notice.rank:
            self._asked.discard(place)
        elif not count and len(body) == _ADVERT.size:
            sender, release, settings, clock_s = _ADVERT.unpack(body)
            before = self.neighbours.get(address := int.from_bytes(sender))
            since_s = min(before.differed_s, t_s) if before else t_s
            differed_s = math.inf if (release, settings) == self.running else since_s
            self.neighbours[address] = Neighbour(t_s, number, release, settings, clock_s, differed_s)
            if len(self.neighbours) > MOST_NEIGHBOURS:
                del self.neighbours[next(iter(self.neighbours))]
            if settings == ASKING:
                self._hurry()
            if rank < self.notice.rank and t_s >= self._answered_s + REPEAT_ROUNDS * self._round_s:
                self._asked, self._answered_s = set(range(self._count)), t_s
        return True

    def meet(self, stranger: bytes, t_s: float) -> None:
        """Its frames cannot be read, so one of the two may lack a notice. An hour is too long to wait for that."""
        if self._strangers_s.pop(stranger, -math.inf) < t_s - self._longest_s:
            self._hurry()
        self._strangers_s[stranger] = t_s
        if len(self._strangers_s) > MOST_NEIGHBOURS:
            del self._strangers_s[next(iter(self._strangers_s))]

    def is_behind(self, t_s: float) -> bool:
        return t_s < self._outranked_s + self._longest_s

    def speak(self, t_s: float, clock_s: float, pay: Callable[[int], bool]) -> list[bytes]:
        """Once a round. `pay` takes a payload's size out of the budget, if that has it."""
        since_s = t_s - self.memory_s
        self.neighbours = {sender: each for sender, each in self.neighbours.items() if each.heard_s >= since_s}
        sent = []
        for place in sorted(self._unsent | (self._asked if self._rng.random() < 0.5 else set())):
            piece = self.notice.signed[place * PIECE_BYTES : (place + 1) * PIECE_BYTES]
            if pay(len(frame := self._frame(16 * self._count + place, piece))):
                sent.append(frame)
                self._unsent.discard(place)
                self._asked.discard(place)
        if t_s >= self._advert_s:
            clock = min(max(round(clock_s), -(2**31)), 2**31 - 1)
            if pay(len(frame := self._frame(0, _ADVERT.pack(self._address.to_bytes(6), *self.running, clock)))):
                sent.append(frame)
                self._interval_s = min(2 * self._interval_s, self._longest_s)
                self._advert_s = t_s + self._interval_s * self._rng.uniform(0.5, 1.0)
        return sent

    @property
    def memory_s(self) -> float:
        """A neighbour that is unheard for so long is gone."""
        return FORGET_INTERVALS * self._longest_s

    def is_outdated(self, neighbour: Neighbour, t_s: float) -> bool:
        """Whether it differed only briefly, as while it caught up, and its next advert is overdue."""
        return neighbour.heard_s - neighbour.differed_s < self._longest_s < t_s - neighbour.heard_s

    def clocks_s(self, t_s: float) -> list[float]:
        """The neighbours'."""
        return [each.clock_s + t_s - each.heard_s for each in self.neighbours.values()]

    def agreed_s(self, t_s: float, clock_s: float) -> float:
        """The median of the clocks in earshot, so that a stake with a wrong one changes with the rest."""
        others = self.clocks_s(t_s)
        middle = statistics.median_low([clock_s, *others]), statistics.median_high([clock_s, *others])
        return min(max(clock_s, middle[0]), middle[1])

    @property
    def _count(self) -> int:
        return math.ceil(len(self.notice.signed) / PIECE_BYTES)

    def _hurry(self) -> None:
        self._interval_s, self._advert_s = self._round_s, -math.inf

    def _assemble(self, whole: tuple[int, int, int], place: int, body: bytes) -> None:
        pieces = self._pieces.setdefault(whole, {})
        pieces[place] = body
        if len(pieces) >= whole[2]:
            del self._pieces[whole]
            with suppress(ValueError):
                self.offer(verify(b"".join(pieces[each] for each in sorted(pieces)), self._key))
        elif len(self._pieces) > MOST_ASSEMBLIES:
            del self._pieces[next(iter(self._pieces))]

    def _frame(self, place: int, body: bytes) -> bytes:
        return self._sealed(_HEAD.pack(_MARK, *self.notice.rank, place) + body)

    def _sealed(self, body: bytes) -> bytes:
        return body + zlib.crc32(self._key + body).to_bytes(_CHECK_BYTES, "little")
