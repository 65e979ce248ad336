"""In which rounds a stake works on its belief: in each, on a beat of a few, or on a pulse of ten.

Beats and pulses run outwards from each GPS stake as a wave, just behind its news. So a stake that thinks once in ten
rounds still has that news fresh. In between it sleeps, its radio holds what arrives, and it gets up only for errands.
"""

import math

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import Message, call
from icestake.stake.schedule.planner import Effort
from icestake.stake.schedule.speaker import HEARTBEAT_ROUNDS

# journal/engines/a-low-gear.md has the sums behind these.
PULSE_ROUNDS = HEARTBEAT_ROUNDS  # two missed heartbeats must show a torn gap within 30 rounds
BEAT_ROUNDS = 5  # at most ...
BEAT_M = 0.1  # ... and so few that the fastest ice moves no further than this between two. Faster ice has no pulse
CALM_ROUNDS = 60  # on beats, before it shifts down to the pulse
HOP_ROUNDS, SLOW_HOPS = 2, 8  # the wave takes so long for each of its first radio ranges, and then a round for each
CROWD_ROUNDS = 3  # a crowd spreads its pulse over so many more, or all its frames would fall in one


class Beat:
    """In each wake: `hear`, and at its end `lie_down` if the stake is settled, or else `stay_up`."""

    def __init__(self, neighbours: Neighbours, beacons: Beacons, name: bytes, model: Model) -> None:
        """A frame that holds `name` is addressed to this stake."""
        self._neighbours, self._beacons, self._name, self._round_s = neighbours, beacons, name, model.round_s
        self.beat_rounds = max(min(int(BEAT_M / (model.bound_m_per_s * model.round_s)), BEAT_ROUNDS), 1)
        self._has_pulse = self.beat_rounds == BEAT_ROUNDS and not model.replayed
        self._calls = call(neighbours.address), call(None)
        self._held: list[Message] = []
        self._first_round = 0  # of the survey, as this life's count of rounds began
        self._stirred = 0  # the last round in which it was not settled
        self._beat = 0  # the round from which any peer's frame wakes the stake
        self._latest = 0  # it wakes then, frame or no frame
        self._awaited: set[int] = set()  # peers that have not spoken since the last evidence, and soon must
        self.needs_evidence = False  # the next may be a heartbeat away
        self.is_pulsing = False

    @property
    def due_round(self) -> int:
        """When a stake that has lain down must wake, unless a frame rouses it."""
        return self._latest if self.awaits_frame else min(self._beat, self._latest)

    @property
    def awaits_frame(self) -> bool:
        return self._neighbours.round >= self._beat

    def stay_up(self) -> Effort:
        """Returns the least effort of the next wake."""
        self._stirred, self.is_pulsing = self._neighbours.round, False
        return Effort.THOUGHT

    def note_evidence(self, now_s: float) -> None:
        """The estimate of this round is new."""
        since_s = now_s - HEARTBEAT_ROUNDS * self._round_s
        self._awaited = {peer.address for peer in self._neighbours.peers.values() if peer.heard_s > since_s}

    def lie_down(self, now_s: float, effort: Effort, has_news: bool, heartbeat_round: int, is_at_ease: bool) -> Effort:
        """Likewise. After a beat without news, the next frame is worth waking for.

        A heartbeat waits for no frame, or quiet peers would all wait for each other.
        """
        now = self._neighbours.round
        if effort is Effort.THOUGHT:
            is_fed = now_s - self._beacons.news_s < PULSE_ROUNDS * self._round_s
            self.is_pulsing = self._has_pulse and is_at_ease and is_fed and now >= self._stirred + CALM_ROUNDS
            period = PULSE_ROUNDS if self.is_pulsing else self.beat_rounds
            self._beat = now + has_news * (period - (now - self._wave_round(now_s)) % period)
            self._latest = now + math.ceil(1.5 * period)
        if heartbeat_round > now:
            self._latest = min(self._latest, heartbeat_round)
        return Effort.NONE if self.beat_rounds > 1 else Effort.THOUGHT

    def hear(self, now_s: float, effort: Effort, messages: list[Message]) -> tuple[Effort, list[Message]]:
        """Returns this wake's effort, which may be higher, and the messages to act on now, with any that were held.

        A beat waits for a frame, since a stake that hears nothing must only widen.
        """
        neighbours, was_awaiting = self._neighbours, bool(self._awaited)
        self._awaited.difference_update([message.sender for message in messages])
        is_last = was_awaiting and not self._awaited and effort is not Effort.THOUGHT and not neighbours.skipped
        self.needs_evidence = is_last or self.is_pulsing
        if is_last or neighbours.round >= self._latest or (neighbours.crowded and neighbours.vacancy(now_s)):
            effort = Effort.THOUGHT
        is_beat = self.awaits_frame
        for message in messages:
            if effort is Effort.THOUGHT:
                break
            is_heeded = not neighbours.crowded or message.sender in neighbours.peers
            if is_heeded and (is_beat or not message.calm):
                effort = Effort.THOUGHT
            elif (is_heeded and message.call in self._calls) or self._name in message.body:
                effort = Effort.ERRAND
        self._held += messages
        if effort is Effort.NONE:
            neighbours.slept_s = now_s
            return effort, []
        messages, self._held = self._held, []
        return effort, messages

    def _wave_round(self, now_s: float) -> int:
        """A round in which the wave passes this stake."""
        neighbours, first = self._neighbours, now_s / self._round_s - 0.5 - self._neighbours.round
        if abs(first - self._first_round) > 0.9:  # wakes that wander across a round's edge keep their count
            self._first_round = round(first)
        stamp, hops = self._beacons.nearest_news() or (neighbours.address >> 24, 0.0)
        late = (
            (neighbours.address >> 24) % CROWD_ROUNDS + CROWD_ROUNDS * neighbours.listens if neighbours.crowded else 0
        )
        return stamp + 1 + int(hops + (HOP_ROUNDS - 1) * min(hops, SLOW_HOPS - late)) + late - self._first_round
