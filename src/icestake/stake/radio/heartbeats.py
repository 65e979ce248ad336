"""How much a neighbour's silence means, given how many frames have lately been lost: an accrual failure detector.

Silence is counted in promised heartbeats (Hayashibara et al., "The phi accrual failure detector", 2004), and loss is
read from the gaps in each sender's serial numbers.
"""

import math
from dataclasses import dataclass

from icestake.stake.model import Model
from icestake.stake.radio import wire

GRACE_ROUNDS = 1.5  # a heartbeat is heard in the round after it was sent, and wakes wander within their slots
ALL_MEMORY, LINK_MEMORY = 16, 4  # loss is averaged over about so many messages: of all senders, and of one
MOST_SKIPPED = 10  # in one gap. A longer one is more likely an outage, which says nothing of the loss
MOST_LOSS = 0.9


@dataclass(slots=True)
class Sender:
    boot: int = -1
    serial: int = 0
    skipped: float = 0.0  # the mean number of its messages lost for each that arrived


class Heartbeats:
    def __init__(self, model: Model, period_s: float) -> None:
        """Each neighbour has promised a frame within `period_s` of its last."""
        self._period_s, self._grace_s = period_s, GRACE_ROUNDS * model.round_s
        self._least_loss = min(max(model.sheet.radio.loss, model.sheet.radio.edge_loss), MOST_LOSS)
        self._skipped = 0.0  # as a sender's, over them all

    def loss(self, sender: Sender | None = None) -> float:
        """The share of frames that are lost: the most by the data sheet, on all links, and on that sender's."""
        skipped = max(self._skipped, sender.skipped if sender else 0.0)
        return max(skipped / (1 + skipped), self._least_loss)

    def missed(self, silent_s: float) -> int:
        return max(int((silent_s - self._grace_s) / self._period_s), 0)

    def to_miss(self, sender: Sender, chance: float) -> int:
        """The fewest missed heartbeats that lost frames explain with no more than this chance."""
        return math.ceil(math.log(chance, max(self.loss(sender), chance)))

    def overdue_s(self, missed: int) -> float:
        """The silence in which so many heartbeats have been missed."""
        return missed * self._period_s + self._grace_s

    def take(self, sender: Sender, message: wire.Message) -> bool:
        """True if the sender's message before this one arrived too."""
        skipped = (message.serial - sender.serial - 1) % wire.SERIALS
        if message.boot == sender.boot:
            if skipped > wire.SERIALS - MOST_SKIPPED:  # it was overtaken
                return False
            sender.skipped += (min(skipped, MOST_SKIPPED) - sender.skipped) / LINK_MEMORY
            self._skipped += (min(skipped, MOST_SKIPPED) - self._skipped) / ALL_MEMORY
        sender.boot, sender.serial = message.boot, message.serial
        return not skipped

    def chance(self, sender: Sender, silent_s: float, questions: int = 0) -> float:
        """That lost frames alone explain a silence. A question goes unanswered if it or its answer is lost."""
        loss = self.loss(sender)
        return float(loss ** self.missed(silent_s) * (1 - (1 - loss) ** 2) ** questions)
