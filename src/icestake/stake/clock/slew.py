"""How far to move a stake's time towards its neighbours', once they have drifted apart.

A frame that waited in its radio's queue makes its sender look slow. If every stake followed that, all would step back
together for ever. So a stake that finds its neighbours a little behind says how far, and waits: if those say about as
much, the lag is the queue's.

Two districts could each keep to their own median, and drift apart. No queue makes a neighbour look early, and a lone
one that is soon steps back. So a stake follows one that stays ahead, and holds its place until its district has come.
"""

from collections.abc import Sequence

from icestake.stake.radio import wire

SAMPLE_ROUNDS, SLEW_ROUNDS = 4, 16
QUEUE_S = 60.0  # the longest that a radio may hold a frame
ECHO_SHARE, ECHO_ROUNDS = 0.25, 64  # of the lagging neighbours, that must have said the same within this time
SAID_SHARE = 0.4  # of a lag: one this long counts as its echo, so this share of the deadband is already said
PULL = 0.75  # of the deadband: the longest step after a neighbour that stays ahead
FAR_SAMPLES, HELD_DECISIONS = 3, 6


class Slew:
    def __init__(self, deadband_s: float, trip_s: float = 0.0) -> None:
        """A frame that is quicker than the expected `trip_s` makes its sender look that much early."""
        self._deadband_s = deadband_s
        self._near_s = (deadband_s + trip_s) / 2  # how near it comes to a neighbour that it follows
        self.leads: dict[int, float] = {}  # of neighbours' times over this one
        self._due = SAMPLE_ROUNDS
        self._says_at: int | None = None  # the wake from which it says that the neighbours lag, if they do
        self._far: dict[int, int] = {}  # by neighbour: in how many samples in a row it was far ahead
        self._held = 0  # decisions left with no step back
        self._lag = 0  # what it says, as the one byte of a time section: 255 is the longest lag that a queue explains
        self._echoes: dict[int, tuple[int, int]] = {}  # the last wake in which each said so too, and its lag

    def hear(self, wake: int, messages: Sequence[wire.Message]) -> None:
        if self._says_at is not None:
            for each in messages:
                if len(body := dict(wire.sections(each.body)).get(wire.TIME, b"")) == 1:
                    self._echoes[each.sender] = wake, body[0]

    def say(self, wake: int) -> bytes:
        if self._says_at is None or wake < self._says_at:
            return b""
        self._says_at = wake + SAMPLE_ROUNDS
        return bytes([self._lag])

    def decide(self, wake: int) -> float:
        """Follows the median of the neighbours and itself, once that is further off than sound clocks are."""
        if wake < self._due:
            return 0.0
        leads_s, self._due = sorted([0.0, *self.leads.values()]), wake + SLEW_ROUNDS
        lead_s = (leads_s[len(leads_s) // 2] + leads_s[~(len(leads_s) // 2)]) / 2
        if pull_s := self._pull_s():
            self.leads, self._says_at = {}, None
            return max(pull_s, lead_s)
        lagging, self.leads = {sender for sender, each_s in self.leads.items() if each_s < -self._deadband_s}, {}
        self._echoes = {sender: echo for sender, echo in self._echoes.items() if wake - echo[0] <= ECHO_ROUNDS}
        if self._held and lead_s < 0:
            return 0.0
        if -QUEUE_S - self._deadband_s <= lead_s < -SAID_SHARE * self._deadband_s:
            self._lag = round(-255 * lead_s / (QUEUE_S + self._deadband_s))
            echoed = {sender for sender, (_, lag) in self._echoes.items() if lag >= SAID_SHARE * self._lag}
            if self._says_at is None:
                self._says_at, self._due = wake, wake + 2 * SAMPLE_ROUNDS
                return 0.0
            if lead_s >= -self._deadband_s or len(lagging & echoed) >= ECHO_SHARE * len(lagging):
                return 0.0
        self._says_at = None
        return lead_s if abs(lead_s) > self._deadband_s else 0.0

    def _pull_s(self) -> float:
        self._held = max(self._held - 1, 0)
        for sender, lead_s in self.leads.items():
            count = self._far.pop(sender, 0)
            if lead_s > (self._near_s if count else self._deadband_s):
                self._far[sender] = count + 1
        if not (far_s := [each_s for sender, each_s in self.leads.items() if self._far.get(sender, 0) >= FAR_SAMPLES]):
            return 0.0
        self._held = HELD_DECISIONS
        return min(max(far_s) - self._near_s, PULL * self._deadband_s)
