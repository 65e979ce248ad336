"""The way to the nearest gateway: hop counts under sequence numbers, as in DSDV (Perkins and Bhagwat, 1994).

All gateways number their waves by the survey's time. A stake's height is its newest wave, then its fewest hops in
that wave. Parcels only go down, and a height rises only for a detour. A dead gateway starts no more waves,
and the next wave from any other takes over its stakes.
One whose uplink has failed numbers its waves low, to the same effect.
"""

import math
from dataclasses import dataclass

from icestake.stake.uplink.frames import ROUTINE, Header
from icestake.stake.uplink.queue import fullness

WAVE_ROUNDS = 20
KEPT_WAVES = 12  # time enough for a wave to cross the 255 hops that a frame can count
LAG_WAVES = KEPT_WAVES // 2  # of a gateway without an uplink. It keeps only the stakes that no other's waves reach
MOST_HOPS = 255
MOST_NEIGHBOURS = 24
FEW_NEIGHBOURS = 5  # with fewer, one lost frame could stop a wave, so it is told three times
PATIENCE = 3  # frames without an answer before another neighbour is tried. Each change may double a parcel
SIDESTEP = 0.3  # of a full queue: about a frame
IDLE = 0.3  # of a full queue: less than a frame
CONGESTED = 0.6  # of a full queue: more than a stake shows that is only short of bytes
FULL_ROUNDS = 3 * WAVE_ROUNDS  # a neighbour's word that it is full counts for this long


@dataclass(slots=True)
class _Neighbour:
    height: tuple[int, int]
    load: int
    heard: int  # the round
    unanswered: int = 0


class Gradient:
    def __init__(self, round_s: float, is_gateway: bool) -> None:
        self._wave_s, self._is_gateway = WAVE_ROUNDS * round_s, is_gateway
        self._neighbours: dict[bytes, _Neighbour] = {}
        self._round = self._present = 0
        self._has_uplink = True
        self.height: tuple[int, int] | None = None  # minus the wave, and the hops
        self.adverts = 0  # frames that are owed to tell of it
        self._climbed: int | None = None  # minus the wave in which it last took a detour

    def wake(self, number: int, now_s: float, has_uplink: bool) -> None:
        self._round, self._present = number, math.floor(now_s / self._wave_s)
        if self.height and not -1 <= self._present + self.height[0] <= KEPT_WAVES:
            self.height, self.adverts = None, 0
            self._neighbours.clear()
        self._has_uplink = has_uplink
        if self._is_gateway:
            self._fall_to((LAG_WAVES * (not has_uplink) - self._present, 0))

    @property
    def is_sink(self) -> bool:
        """Whether parcels end here."""
        return self.height is not None and not self.height[1]

    def parents(self) -> list[int]:
        lower = sorted((each.height, tag) for tag, each in self._neighbours.items() if self.is_lower(tag))
        return [int.from_bytes(tag, "little") for _, tag in lower]

    def is_lower(self, tag: bytes) -> bool:
        return bool(self.height and tag in self._neighbours and self._neighbours[tag].height < self.height)

    def hear(self, header: Header) -> None:
        age = (self._present + 1 - header.wave) % 256 - 1  # a neighbour's clock may be a little ahead
        if age > KEPT_WAVES or header.hops >= MOST_HOPS:
            return
        height, known = (age - self._present, header.hops), self._neighbours
        if old := known.get(header.sender):
            old.unanswered //= 1 + (height[0] < old.height[0])
            old.height, old.load, old.heard = height, header.load, self._round
        else:
            known[header.sender] = _Neighbour(height, header.load, self._round)
            if len(known) > MOST_NEIGHBOURS:
                del known[max(known, key=lambda tag: known[tag].height)]
        if not (self._is_gateway and self._has_uplink):
            self._fall_to((height[0], header.hops + 1))

    def next_hop(self, rank: int, own_load: int, insists: bool) -> bytes | None:
        """A lower neighbour that answers and has room. Taking the emptiest spreads the load near a gateway."""
        choices = []
        for tag, each in self._neighbours.items():
            if self.height and each.height < self.height:
                full = self._fullness(each, rank)
                failures, tries = divmod(each.unanswered, PATIENCE)
                choices.append((failures, not tries, full >= 1, full, each.height, tag))
        if not choices:
            return self._detour()
        failures, _, is_full, _, _, tag = min(choices)
        if failures and (detour := self._detour()):
            return detour
        return self._sidestep(rank, own_load) if is_full and not insists else tag

    def is_idle(self, tag: bytes) -> bool:
        return self._fullness(self._neighbours[tag], ROUTINE) < IDLE

    def is_congested(self) -> bool:
        """Whether reports pile up at some neighbour. Bulk would take bytes that they are about to need."""
        return any(self._fullness(each, ROUTINE) > CONGESTED for each in self._neighbours.values())

    def has_room(self, tag: bytes, rank: int) -> bool:
        return self._fullness(self._neighbours[tag], rank) < 1

    def note_sent(self, tag: bytes) -> int:
        """Returns how many frames in a row that neighbour had left unanswered."""
        self._neighbours[tag].unanswered += 1
        return self._neighbours[tag].unanswered - 1

    def note_answer(self, tag: bytes) -> None:
        if each := self._neighbours.get(tag):
            each.unanswered = 0

    def _fullness(self, neighbour: _Neighbour, rank: int) -> float:
        return fullness(neighbour.load, rank) if self._round - neighbour.heard < FULL_ROUNDS else 0.0

    def _sidestep(self, rank: int, own_load: int) -> bytes | None:
        """All lower neighbours are full. A level one that is much emptier has another way down (backpressure)."""
        known = self._neighbours
        level = [(self._fullness(each, rank), tag) for tag, each in known.items() if each.height == self.height]
        full, tag = min((each for each in level if known[each[1]].unanswered < PATIENCE), default=(1, None))
        return tag if full < min(fullness(own_load, rank) - SIDESTEP, 1) else None

    def _detour(self) -> bytes | None:
        """No lower neighbour answers, as over a one-way link. The stake climbs above a level one (link reversal)."""
        assert self.height
        wave, known = self.height[0], self._neighbours
        sound = [
            tag for tag, each in known.items() if each.height < (wave, MOST_HOPS - 1) and each.unanswered < PATIENCE
        ]
        if not sound:
            return None
        tag = min(sound, key=lambda each: known[each].height)
        self.height, self._climbed = (wave, known[tag].height[1] + 1), wave
        return tag

    def _fall_to(self, height: tuple[int, int]) -> None:
        if self.height is None or (height < self.height and height[0] != self._climbed):
            is_thin = self._is_gateway or (self.height is not None and len(self._neighbours) < FEW_NEIGHBOURS)
            self.height, self.adverts = height, 3 if is_thin else 1
