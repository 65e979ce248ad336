"""Passes urgent news on at once, so that a hop takes a sixth of a round and not a whole one.

It has short frames of its own, which name no sender. On a battery they go at ticks, when every radio listens.
"""

import math
import struct
import zlib
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

from icestake.stake.core.dice import Dice
from icestake.stake.flood.flood import Flood
from icestake.stake.model import Model
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Pattern
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Meeting
from icestake.stake.radio.ticks import TICK_BYTES

MARK = b"\xd2"
_HEAD, _CHECKSUM = struct.Struct("<cBBH"), struct.Struct("<I")  # mark, section, serial, and the sender's round
FRAMING_BYTES = _HEAD.size + _CHECKSUM.size
SERIAL_BITS = 1, 2, 4
ROUNDS = 0xFFFF  # the count of rounds goes from 1 to this; 0 claims no time
AGREED_ROUNDS = 3  # a frame from a stake whose time is further off is dropped

Hear = Callable[[bytes, float], object]  # takes a topic's items, and the survey's time


class Urgent(NamedTuple):
    section: int
    body: bytes
    round: int


def pack(seed: int, section: int, body: bytes, serial: int = 0, round_number: int = 0) -> bytes:
    data = _HEAD.pack(MARK, section, serial % 256, round_number) + body
    return data + _CHECKSUM.pack(zlib.crc32(data, seed))


def unpack(seed: int, payload: bytes) -> Urgent | None:
    """None if it is damaged, foreign, or of another kind."""
    data, checksum = payload[: -_CHECKSUM.size], payload[-_CHECKSUM.size :]
    if len(data) < _HEAD.size or data[:1] != MARK or checksum != _CHECKSUM.pack(zlib.crc32(data, seed)):
        return None
    _, section, _, round_number = _HEAD.unpack_from(data)
    return Urgent(section, data[_HEAD.size :], round_number)


@lru_cache(maxsize=256)
def _patterns(section: int, serial: int | None) -> tuple[Pattern, ...]:
    """For the frames of a topic, with any serial but that."""
    start = MARK + bytes((section,))
    if serial is None:
        return (Pattern(0, b"\xff\xff", start),)
    return tuple([Pattern(0, bytes((255, 255, bit)), start + bytes((~serial & bit,))) for bit in SERIAL_BITS])


class Relay:
    """In each wake: `sift`, `hear`, `speak` and `demand`."""

    def __init__(self, model: Model, budget: Budget, seed: int, own_address: int) -> None:
        radio, self._round_s = model.sheet.radio, model.round_s
        self._budget, self._agenda, self._seed = budget, budget.agenda, seed
        self._framing, self._notice_s = FRAMING_BYTES + radio.frame_overhead_bytes, NOTICE_ROUNDS * model.round_s
        self._most_bytes = min(radio.max_frame_bytes, TICK_BYTES)
        self._dice = Dice(struct.pack("<QI", own_address, seed))
        self._topics: dict[int, tuple[Flood[Any], Hear]] = {}
        self._heard: list[bytes] = []
        self._read: set[bytes] = set()  # between two wakes
        self.is_listener = False  # a crowd's, which passes nothing on

    def subscribe(self, flood: Flood[Any], hear: Hear) -> None:
        """It takes the place of any earlier flood of that topic."""
        self._topics[flood.topic.section] = flood, hear

    @property
    def patterns(self) -> tuple[Pattern, ...]:
        """The frames that are worth a wake."""
        patterns: tuple[Pattern, ...] = ()
        for section, (flood, _) in self._topics.items():
            if flood.topic.is_serial and flood:
                patterns += _patterns(section, flood.serial)
            elif not (self.is_listener and flood.topic.sendings):  # ordinary frames bring it that news soon enough
                patterns += _patterns(section, None)
        return patterns

    def sift(self, frames: Sequence[Frame], is_wake: bool = True) -> Sequence[Frame]:
        """Keeps its own frames, and returns the rest. Those that it is shown between wakes come again at the next."""
        own = [payload for _, payload in frames if payload[:1] == MARK]
        self._heard = [each for each in own if each not in self._read]
        self._read = set() if is_wake else self._read.union(own)
        return [frame for frame in frames if frame[1][:1] != MARK] if own else frames

    def hear(self, now_s: float, since_s: float) -> None:
        """The frames have arrived since that time of the survey's."""
        for flood, _ in self._topics.values():
            flood.round = int(now_s // self._round_s)
        first, rounds = self._round(since_s) - AGREED_ROUNDS, (now_s - since_s) / self._round_s + 2 * AGREED_ROUNDS
        for payload in self._heard:
            urgent = unpack(self._seed, payload)
            is_agreed = urgent and (not urgent.round or (urgent.round - first) % ROUNDS <= rounds)
            if urgent and is_agreed and urgent.section in self._topics:
                self._topics[urgent.section][1](urgent.body, now_s)
        self._heard = []

    def speak(self, now_s: float, sent_bytes: int = 0) -> list[bytes]:
        """The frames to send now, which are paid for. They go on the air after so many other bytes."""
        agenda, budget, frames = self._agenda, self._budget, []
        air_bytes = agenda.ticks.room_bytes(agenda.mesh_s) - sent_bytes if agenda.ticks else math.inf
        for section, (flood, _) in self._topics.items():
            if not flood or (room := int(min(air_bytes, self._most_bytes)) - self._framing) <= 0:
                continue
            flood.review()
            paid = budget.limit(flood.topic.priority) - self._framing
            if body := flood.to_relay(room, paid, agenda.mesh_s, self._gap_s, self.is_listener):
                serial = flood.serial % 8 + 8 * int(32 * self._dice.roll())  # or copies would pass for duplicates
                frames.append(pack(self._seed, section, body, serial, self._round(now_s)))
                budget.spend(len(body) + self._framing, flood.topic.priority)
                air_bytes -= len(body) + self._framing
        return frames

    def demand(self) -> None:
        """Before a sleep."""
        agenda, floods = self._agenda, [flood for flood, _ in self._topics.values() if flood]
        due_s, size = min([each.next_relay(self.is_listener) for each in floods], default=(math.inf, 0))
        if due_s < math.inf:
            due_s, lot = max(due_s, agenda.mesh_s + self._notice_s), self._dice.roll()
            due_s = (
                agenda.ticks.next_s(due_s, size + self._framing, lot) if agenda.ticks else due_s + lot * self._gap_s / 2
            )
        agenda.meet("relay", Meeting(due_s) if due_s < math.inf else None)

    @property
    def _gap_s(self) -> float:
        return self._agenda.ticks.period_s if self._agenda.ticks else self._notice_s

    def _round(self, now_s: float) -> int:
        return 1 + int(now_s // self._round_s) % ROUNDS
