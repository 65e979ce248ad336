"""Tells silent neighbours from lost frames, within about two pulses.

One radio needs four or five missed pulses for that. But each stake has several listeners, whose losses are independent.
So a radio that misses pulses reports how long ago it heard each sender, as in a gossip failure detector (van Renesse,
Minsky and Hayden, 1998), and the chances multiply. In nats, with a loss p and a chance d that the link itself has died:

    evidence = sum over listeners of -ln(p ** missed + d), for a stake that none has heard since some onset
    surprise of the k most silent of n = the sum of their evidence - ln(n choose k), at the onset that gives the most

News can go round one or two silent stakes. Their surprise counts only up to `SURE`, so it takes more for an outage.
"""

import math
import struct
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

from icestake.stake.model import Model

# Surprises in nats. journal/listeners-pool-their-silence.md has the sums and the measurements.
NOTABLE, ALARMING = 1.0, 3.0  # a report rides on a pulse that goes anyway; it is worth a frame of its own
SURE, SURE_OF_OUTAGE = 13.0, 20.0  # the second takes back far more ground
MOST_SPARED, NEIGHBOURS_TO_SPARE_ONE = 2, 5
LATE_ROUNDS = 0.15  # a frame may be read so much later than it was due: a slot, and the jitter
TURN_ROUNDS = 0.25  # and so much more where stakes take turns
FORGET_CHANCE = 1e-4  # a link that is silent for longer than loss explains so often is dead, and no longer watched
COLLIDED = 0.2  # where frames collide, the chance that one is lost to all its listeners at once
LOSS_PULSES = 100  # the loss is learnt over about so many
RECORD = struct.Struct("<HB")  # the low bits of a stake's tag, and the ticks since the sender heard it
_NAME, _TICKS, _MOST_TICKS = 0xFFFF, 16, 255  # ticks to a period


@dataclass(slots=True, eq=False)
class _Watched:
    tag: int
    until_s: float  # it has promised pulses for so long
    heard_s: float  # by this radio
    alive_s: float  # by any
    missed: dict[int, tuple[float, float]] = field(default_factory=dict)  # by listener: its silence's start and end


class SilenceWatch:
    """Of the neighbours that have promised a frame in every period. In each wake: the frames, and then `review`."""

    def __init__(self, model: Model, period_s: float) -> None:
        radio = model.sheet.radio
        self._period_s, self._late_s = period_s, (LATE_ROUNDS + TURN_ROUNDS * radio.collisions) * model.round_s
        self._loss = self._least_loss = min(max((radio.loss + radio.edge_loss) / 2, 0.1), 0.9)
        self._deaths = radio.outage_share * period_s / max(radio.outage_mean_s, period_s)  # of a link, in a period
        self._shared_loss = COLLIDED * radio.collisions
        self._watched: dict[int, _Watched] = {}  # by name
        self._missed: list[_Watched] = []  # by this radio, the longest silent first
        self._suspects: list[int] = []  # the tags of those that are the most surprising together
        self._gone: set[int] = set()  # and of those whose own silence is sure
        self.surprise = 0.0

    @property
    def _spared(self) -> int:
        """So many may be silent and hide no others."""
        return min(len(self._watched) // NEIGHBOURS_TO_SPARE_ONE, MOST_SPARED)

    def watch(self, tag: int, heard_s: float, until_s: float) -> None:
        if each := self._watched.get(tag & _NAME):
            each.until_s = until_s
            self.hear(tag, heard_s)
        else:
            self._watched[tag & _NAME] = _Watched(tag, until_s, heard_s, heard_s)

    def keep(self, is_kept: Callable[[int, float], bool]) -> None:
        """Goes on watching only some, by their tags and when they were heard."""
        self._watched = {name: each for name, each in self._watched.items() if is_kept(each.tag, each.heard_s)}

    def hear(self, tag: int, heard_s: float) -> None:
        if (each := self._watched.get(tag & _NAME)) and heard_s > each.heard_s:
            if periods := round((heard_s - each.heard_s) / self._period_s):
                kept = 1 - 1 / LOSS_PULSES
                self._loss = kept * (1 - (1 - self._loss) * kept ** (periods - 1))
            each.heard_s, each.alive_s = heard_s, max(each.alive_s, heard_s)

    def hear_report(self, listener: int, sent_s: float, report: bytes) -> None:
        for name, ticks in RECORD.iter_unpack(report):
            if each := self._watched.get(name):
                heard_s = sent_s - ticks * self._period_s / _TICKS
                each.missed[listener] = heard_s, sent_s
                if ticks < _MOST_TICKS:
                    each.alive_s = max(each.alive_s, heard_s)

    def review(self, now_s: float) -> None:
        loss = min(max(self._loss, self._least_loss), 0.9)
        dead_s = now_s - (1 + math.log(FORGET_CHANCE, loss)) * self._period_s
        self._watched = {n: each for n, each in self._watched.items() if now_s < each.until_s and dead_s < each.heard_s}
        missed = (each for each in self._watched.values() if self._pulses(each.heard_s, now_s))
        self._missed = sorted(missed, key=lambda each: each.alive_s)
        self.surprise, self._suspects, self._gone = 0.0, [], set()
        for k, last in enumerate(self._missed, 1):
            if self._pulses(last.alive_s, now_s):
                self._weigh([(self._evidence(each, last.alive_s, now_s, loss), each.tag) for each in self._missed[:k]])

    def lapsed(self) -> tuple[list[int], bool]:
        """The tags of those that have fallen silent, and whether they may hide others."""
        if self.surprise >= SURE_OF_OUTAGE:
            return self._suspects, True
        return sorted(self._gone), len(self._gone) > self._spared

    def report(self, now_s: float, room: int) -> bytes:
        """Of those that this radio misses, and then of those that it has heard since another missed them."""
        named = list(self._missed)
        named += [each for each in self._watched.values() if each not in named and self._is_accused(each, now_s)]
        ticks_per_s = _TICKS / self._period_s
        return b"".join(
            RECORD.pack(each.tag & _NAME, min(max(round((now_s - each.heard_s) * ticks_per_s), 0), _MOST_TICKS))
            for each in named[: max(room, 0) // RECORD.size]
        )

    def _pulses(self, after_s: float, by_s: float) -> int:
        return max(int((by_s - after_s - self._late_s) / self._period_s), 0)

    def _weigh(self, evidence: list[tuple[float, int]]) -> None:
        count, surprise = len(self._watched), 0.0
        evidence.sort(reverse=True)
        self._gone.update(tag for nats, tag in evidence if nats - math.log(count) >= SURE)
        for k, (nats, _) in enumerate(evidence):
            surprise += nats - math.log((count - k) / (k + 1))
            surprise = min(surprise, SURE) if k < self._spared else surprise
            if surprise > self.surprise:
                self.surprise, self._suspects = surprise, [tag for _, tag in evidence[: k + 1]]

    def _is_accused(self, each: _Watched, now_s: float) -> bool:
        return any(
            by_s > now_s - self._period_s and self._pulses(from_s, by_s) for from_s, by_s in each.missed.values()
        )

    def _evidence(self, each: _Watched, onset_s: float, now_s: float, loss: float) -> float:
        each.missed = {listener: span for listener, span in each.missed.items() if span[1] > each.alive_s}
        spans = (each.heard_s, now_s), *each.missed.values()
        last_s = onset_s - (onset_s - each.alive_s) % self._period_s  # its last pulse before the onset
        counts = (self._pulses(max(from_s, last_s), by_s) for from_s, by_s in spans)
        chance = math.prod(min(loss**count + count * self._deaths, 1.0) for count in counts)
        return -math.log(max(chance, self._shared_loss ** self._pulses(last_s, now_s), sys.float_info.min))
