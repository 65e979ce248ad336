"""Tells silent neighbours from lost frames, within about two pulses.

One radio needs four or five missed pulses for that. But each stake has several listeners, whose losses are independent.
So a radio that misses pulses reports how long ago it heard each sender, as in a gossip failure detector (van Renesse,
Minsky and Hayden, 1998), and the chances multiply. In nats, with a loss p and a chance d that the link itself has died:

    evidence = sum over listeners of -ln(p ** missed + d), for a stake that none has heard since some onset
    surprise of the k most silent of n = the sum of their evidence - ln(n choose k), at the onset that gives the most

News can go round one or two silent stakes. Their surprise counts only up to `SURE`, so it takes more for an outage.
One collision can take a pulse from all its listeners, so towards an outage each pulse counts only up to -ln `COLLIDED`.
"""

import math
import struct
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

from icestake.stake.model import Model

# Surprises in nats. journal/handhelds/listeners-pool-their-silence.md has the sums and the measurements.
NOTABLE, ALARMING = 1.0, 3.0  # a report rides on a pulse that goes anyway; it is worth a frame of its own
SURE, SURE_OF_OUTAGE = 13.0, 20.0  # the second takes back far more ground
LIKELY, DOUBTFUL = 12.0, 10.0  # bar one stake's ground: the second where frames collide, and evidence comes late
DOUBTFUL_OF_OUTAGE = SURE + 1  # bars the ground of an outage's rim, whose news is due first
LEAST_PERIODS = 2  # of silence, for any verdict: one burst of noise can take all the frames of a round
MOST_SPARED, NEIGHBOURS_TO_SPARE_ONE = 2, 5
LATE_ROUNDS = 0.15  # a frame may be read so much later than it was due: a slot, and the jitter
TURN_ROUNDS = 0.25  # and so much more where stakes take turns
TRIP_ROUNDS = 0.06  # but only its air time and the jitter, by a stake whose turns are in another part of the round
FORGET_CHANCE = 1e-4  # a link that is silent for longer than loss explains so often is dead, and no longer watched
COLLIDED = 0.01  # where frames collide, the chance that all listeners lose a pulse: its square is as measured for two
RUN_FRAMES = 5  # a usual count of missed frames in a lapse
LOSS_PULSES = 100  # the loss is learnt over about so many
RECORD = struct.Struct("<HB")  # the low bits of a stake's tag, and the ticks since the sender heard it
_NAME, _TICKS, _MOST_TICKS = 0xFFFF, 16, 255  # ticks to a period


def _run_loss(near: float, far: float) -> float:
    """The loss that gives the true chance of a run of misses, most of which are on long links. By Simpson's rule."""
    return float(((near**RUN_FRAMES + 4 * ((near + far) / 2) ** RUN_FRAMES + far**RUN_FRAMES) / 6) ** (1 / RUN_FRAMES))


@dataclass(slots=True, eq=False)
class _Watched:
    tag: int
    until_s: float  # it has promised pulses for so long
    heard_s: float  # by this radio
    alive_s: float  # by any
    period_s: float
    frames: int  # in each period
    dead: float = 0.0  # the chance that its link had died before the watch began
    is_expected: bool = False  # it has promised nothing yet, so it is watched only until it is heard
    missed: dict[int, tuple[float, float]] = field(default_factory=dict)  # by listener: its silence's start and end


class SilenceWatch:
    """Of the neighbours that have promised a frame in every period. In each wake: the frames, and then `review`."""

    def __init__(self, model: Model, period_s: float) -> None:
        radio = model.sheet.radio
        self._period_s, self._late_s = period_s, (LATE_ROUNDS + TURN_ROUNDS * radio.collisions) * model.round_s
        self._round_s, self._dead_share = model.round_s, radio.outage_share
        self._trip_s, self._own = TRIP_ROUNDS * model.round_s, 0
        self._part_of: Callable[[int], int] | None = None
        self._loss = self._least_loss = min(max(_run_loss(radio.loss, radio.edge_loss), 0.1), 0.9)
        self._deaths = radio.outage_share * period_s / max(radio.outage_mean_s, period_s)  # of a link, in a period
        self._shared_loss = COLLIDED * radio.collisions
        self._bars_one = DOUBTFUL if radio.collisions else LIKELY
        self._watched: dict[int, _Watched] = {}  # by name
        self._missed: list[_Watched] = []  # by this radio, the longest silent first
        self._suspects: list[int] = []  # the tags of those that are the most surprising together
        self._unheard: set[int] = set()  # of those whose own silence no listeners' losses explain
        self._gone: set[int] = set()  # and of those whose silence collisions do not explain either
        self.surprise = 0.0

    @property
    def loss(self) -> float:
        """Of one frame."""
        return min(max(self._loss, self._least_loss), 0.9)

    @property
    def tags(self) -> set[int]:
        return {each.tag for each in self._watched.values()}

    @property
    def _spared(self) -> int:
        """So many may be silent and hide no others."""
        return min(len(self._watched) // NEIGHBOURS_TO_SPARE_ONE, MOST_SPARED)

    def keep_turns(self, own_tag: int, part_of: Callable[[int], int]) -> None:
        """Tells it that each stake wakes in one part of the round, which follows from its tag."""
        self._own, self._part_of = own_tag, part_of

    def watch(self, tag: int, heard_s: float, until_s: float, frames: int = 0) -> None:
        """It has promised so many frames in each round, or else one in each period."""
        self.hear(tag, heard_s)
        promise = (self._round_s, frames) if frames else (self._period_s, 1)
        if each := self._watched.get(tag & _NAME):
            each.until_s, each.dead, each.is_expected = until_s, 0.0, False
            each.period_s, each.frames = promise
        else:
            self._watched[tag & _NAME] = _Watched(tag, until_s, heard_s, heard_s, *promise)

    def expect(self, tag: int, last_s: float, due_s: float, until_s: float) -> None:
        """Its first pulse is due then. Its link may have died since it was last heard."""
        dead = min(self._dead_share, self._deaths * (due_s - last_s) / self._period_s)
        from_s = due_s - self._period_s - self._trip_s
        self._watched.setdefault(tag & _NAME, _Watched(tag, until_s, from_s, from_s, self._period_s, 1, dead, True))

    def has_heard(self, tag: int, since_s: float) -> bool:
        """Whether this radio has had any frame from that stake since then."""
        each = self._watched.get(tag & _NAME)
        return bool(each and each.tag == tag and each.heard_s > since_s and not (each.is_expected and each.frames))

    def keep(self, is_kept: Callable[[int, float], bool]) -> None:
        """Goes on watching only some, by their tags and when they were heard."""
        self._watched = {name: each for name, each in self._watched.items() if is_kept(each.tag, each.heard_s)}

    def hear(self, tag: int, heard_s: float) -> None:
        if (each := self._watched.get(tag & _NAME)) and each.is_expected:
            each.frames, each.heard_s, each.alive_s = 0, heard_s, heard_s
        elif each and heard_s > each.heard_s:
            if heard_s < each.until_s and (periods := round((heard_s - each.heard_s) / each.period_s)):
                kept = 1 - 1 / LOSS_PULSES
                all_lost = kept * (1 - (1 - self._loss**each.frames) * kept ** (periods - 1))
                self._loss = all_lost ** (1 / each.frames)
            each.heard_s, each.alive_s = heard_s, max(each.alive_s, heard_s)

    def hear_report(self, listener: int, sent_s: float, report: bytes) -> None:
        for name, ticks in RECORD.iter_unpack(report):
            if each := self._watched.get(name):
                heard_s = sent_s - ticks * self._period_s / _TICKS
                each.missed[listener] = heard_s, sent_s
                if ticks < _MOST_TICKS:
                    each.alive_s = max(each.alive_s, heard_s)

    def review(self, now_s: float) -> None:
        dead_s = now_s - (1 + math.log(FORGET_CHANCE, self.loss)) * self._period_s
        self._watched = {n: each for n, each in self._watched.items() if now_s < each.until_s and dead_s < each.heard_s}
        missed = (each for each in self._watched.values() if self._pulses(each, self._own, each.heard_s, now_s))
        self._missed = sorted(missed, key=lambda each: each.alive_s)
        self.surprise, self._suspects, self._unheard, self._gone = 0.0, [], set(), set()
        for k, last in enumerate(self._missed, 1):
            if periods := self._pulses(last, self._own, last.alive_s, now_s):
                self._weigh(self._missed[:k], last.alive_s, now_s, periods >= LEAST_PERIODS)

    def lapsed(self) -> tuple[list[int], bool]:
        """The tags of those that have fallen silent, and whether they may hide others."""
        if self.surprise >= SURE_OF_OUTAGE:
            return self._suspects, True
        rim = self._suspects if self.surprise >= DOUBTFUL_OF_OUTAGE else []
        return sorted(self._unheard.union(rim)), len(self._gone) > self._spared

    def report(self, now_s: float, room: int) -> bytes:
        """Of those that this radio misses, and then of those that it has heard since another missed them."""
        named = list(self._missed)
        named += [each for each in self._watched.values() if each not in named and self._is_accused(each, now_s)]
        ticks_per_s = _TICKS / self._period_s
        return b"".join(
            RECORD.pack(each.tag & _NAME, min(max(round((now_s - each.heard_s) * ticks_per_s), 0), _MOST_TICKS))
            for each in named[: max(room, 0) // RECORD.size]
        )

    def _pulses(self, sender: _Watched, listener: int, after_s: float, by_s: float) -> int:
        """How many periods' frames were due between the arrival of a frame and a wake of the listener's."""
        is_apart = self._part_of is not None and self._part_of(sender.tag) != self._part_of(listener)
        late_s = self._trip_s if is_apart else self._late_s
        return max(int((by_s - after_s - late_s) / sender.period_s), 0) if sender.frames else 0

    def _weigh(self, silent: list[_Watched], onset_s: float, now_s: float, is_long: bool) -> None:
        count, surprise, evidence, loss = len(self._watched), 0.0, [], self.loss
        for each in silent:
            against_loss, against_collisions = self._evidence(each, onset_s, now_s, loss)
            if is_long and against_loss - math.log(count) >= self._bars_one:
                self._unheard.add(each.tag)
            evidence.append((min(against_loss, against_collisions), each.tag))
        evidence.sort(reverse=True)
        self._gone.update(tag for nats, tag in evidence if is_long and nats - math.log(count) >= SURE)
        for k, (nats, _) in enumerate(evidence):
            surprise += nats - math.log((count - k) / (k + 1))
            surprise = min(surprise, SURE) if k < self._spared or not is_long else surprise
            if surprise > self.surprise:
                self.surprise, self._suspects = surprise, [tag for _, tag in evidence[: k + 1]]

    def _is_accused(self, each: _Watched, now_s: float) -> bool:
        return any(
            by_s > now_s - self._period_s and self._pulses(each, listener, from_s, by_s)
            for listener, (from_s, by_s) in each.missed.items()
        )

    def _evidence(self, each: _Watched, onset_s: float, now_s: float, loss: float) -> tuple[float, float]:
        """Against losses at each listener, and against collisions."""
        each.missed = {listener: span for listener, span in each.missed.items() if span[1] > each.alive_s}
        spans = each.missed | {self._own: (each.heard_s, now_s)}
        last_s = onset_s - (onset_s - each.alive_s) % each.period_s  # its last pulse before the onset
        counts = (self._pulses(each, by, max(from_s, last_s), to_s) for by, (from_s, to_s) in spans.items())
        chance = math.prod(min(loss ** (n * each.frames) + n * self._deaths + each.dead, 1.0) for n in counts)
        collided = self._shared_loss ** self._pulses(each, self._own, last_s, now_s)
        return -math.log(max(chance, sys.float_info.min)), -math.log(max(collided, sys.float_info.min))
