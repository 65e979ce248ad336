"""Lets a settled stake sleep through most rounds. It keeps what it hears, and works through it all on its next beat.

Between beats it publishes its last estimate, carried forward, and gets up only for errands of its ledger and its
ranging. Beats are spread evenly over the stakes, so among a dozen neighbours some stake's beat falls in every round,
and floods still cross about one hop a round.
"""

from icestake.stake.model import Model
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import Message
from icestake.stake.schedule.scheduler import HEARTBEAT_ROUNDS

BEAT_ROUNDS = 5  # at most ...
BEAT_M = 0.1  # ... and so few that the fastest ice moves no further than this between two
ASLEEP, ON_ERRAND, AWAKE = range(3)  # only a stake that is awake works on its belief


class DutyCycle:
    def __init__(self, neighbours: Neighbours, name: bytes, model: Model) -> None:
        """A frame that holds `name` is addressed to this stake."""
        self._neighbours, self._name = neighbours, name
        self._beat_rounds = max(min(int(BEAT_M / (model.bound_m_per_s * model.round_s)), BEAT_ROUNDS), 1)
        self._phase, self._beat_s = neighbours.address >> 24, self._beat_rounds * model.round_s
        self._held: list[Message] = []
        self._beat = 0  # the round from which any peer's frame wakes the stake
        self._latest_s = 0.0  # it wakes then, frame or no frame
        self._heartbeat_round = 0  # ... and then
        self._quiet_s = HEARTBEAT_ROUNDS * model.round_s
        self._awaited: set[int] = set()  # peers that have not spoken since the last evidence, and soon must
        self.needs_evidence = False  # the last of them has just spoken, so the next frame may be a heartbeat away
        self.state = AWAKE

    def stir(self, state: int) -> None:
        """This round, or the next if it is over, needs at least so much of the stake."""
        self.state = max(self.state, state)

    def note_evidence(self, now_s: float) -> None:
        """The estimate of this round is new."""
        peers = self._neighbours.peers.values()
        self._awaited = {peer.address for peer in peers if peer.heard_s > now_s - self._quiet_s}

    def lie_down(self, now_s: float, has_news: bool, heartbeat_round: int) -> None:
        """Ends a round. After a beat without news, the next frame is worth waking for.

        A heartbeat waits for no frame, or quiet peers would all wait for each other.
        """
        self._heartbeat_round = heartbeat_round
        if self.state == AWAKE:
            now = self._neighbours.round
            self._beat = now + has_news * (self._beat_rounds - (now + self._phase) % self._beat_rounds)
            self._latest_s = now_s + 1.5 * self._beat_s
        self.state = ASLEEP if self._beat_rounds > 1 else AWAKE

    def hear(self, now_s: float, messages: list[Message]) -> list[Message]:
        """Sets the state for this round. Returns the messages to act on now, with any that were held.

        A beat waits for a frame, since a stake that hears nothing must only widen.
        """
        neighbours, was_awaiting = self._neighbours, bool(self._awaited)
        self._awaited.difference_update(message.sender for message in messages)
        self.needs_evidence = was_awaiting and not self._awaited and self.state != AWAKE
        is_due = self.needs_evidence or now_s >= self._latest_s or neighbours.round == self._heartbeat_round
        if self.state == AWAKE or is_due or (neighbours.crowded and neighbours.vacancy(now_s)):
            self.state = AWAKE
        else:
            is_beat = neighbours.round >= self._beat
            for message in messages:
                if (is_beat or not message.calm) and (not neighbours.crowded or message.sender in neighbours.peers):
                    self.state = AWAKE
                    break
                if self._name in message.body:
                    self.state = ON_ERRAND
        self._held += messages
        if self.state == ASLEEP:
            neighbours.slept_s = now_s
            return []
        messages, self._held = self._held, []
        return messages
