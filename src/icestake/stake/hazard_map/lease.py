"""Clear ground is a lease. While a handheld is near, every stake is heard in every round, so silence shows at once.

A stake that has nothing else to send sends a pulse, which says for how many more rounds it will. A handheld's pulse
asks for `ASKED_ROUNDS`, and each stake promises two rounds less than the most that it hears. So the request fades out
at about the map's edge, and everywhere once the handheld is off.

Stakes that fall silent can neither recant nor pass on the news from behind them, so their lease has lapsed.
"""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass

from icestake.stake.hazard_map.vicinity import TAG
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MUTUAL, Neighbours
from icestake.stake.radio.wire import Message

# journal/clear-ground-is-a-lease.md has the sums behind these.
ASKED_ROUNDS = 60  # a hop takes 1.5 off the lease, on average, so 30 hops leave enough for a few lost renewals
RENEW_ROUNDS = 8  # a stake that is heard anyway still sends a pulse this often
PULSE_SHARE = 0.16  # of the budget, at most: a scarce radio pulses only every few rounds
CHANCE = 0.003  # the most that lost frames may explain of one neighbour's silence
FEWEST_LAPSED, FEW_PEERS = 3, 7  # so many must lapse together, or one fewer among so few
TOGETHER_PULSES = 6
LOSS_PULSES = 100  # the loss is learnt over about so many
CHECK_LINKS = 0x80  # beside a pulse's rounds: several of the sender's links can no longer be ranged
PULSE = struct.Struct("<I")


def pulse(tag: int, rounds: int) -> bytes:
    return PULSE.pack(tag << 8 | rounds)


@dataclass(slots=True)
class _Promise:
    until_s: float
    heard_s: float
    lapsed_s: float = math.inf


class Lease:
    """In each wake while it `is_held`: `lapsed`, and then `owed`."""

    def __init__(self, neighbours: Neighbours, model: Model, pulse_bytes: int) -> None:
        self._neighbours, self._round_s, radio = neighbours, model.round_s, model.sheet.radio
        paid_s = 3600 * pulse_bytes / (PULSE_SHARE * max(radio.budget_bytes_per_hour, 1))
        self._period_s = math.ceil(paid_s / model.round_s) * model.round_s
        self._loss = self._least_loss = min(max((radio.loss + radio.edge_loss) / 2, 0.1), 0.9)
        self._collides = radio.collisions  # a crowd then gets too little air to keep any promise, so it makes none
        self._promises: dict[int, _Promise] = {}  # by tag
        self._until_s = self._spoke_s = self._pulsed_s = -math.inf
        self.asks_check = self.is_check_asked = False  # of links: by this stake, and by a neighbour

    def is_held(self, now_s: float) -> bool:
        return now_s < self._until_s

    def hear(self, now_s: float, body: bytes) -> None:
        if len(body) == PULSE.size:
            tag, rounds = divmod(PULSE.unpack(body)[0], 256)
            self.is_check_asked |= rounds >= CHECK_LINKS
            until_s = now_s + (min(rounds % CHECK_LINKS, ASKED_ROUNDS) - 1.5) * self._round_s
            self._until_s = max(self._until_s, until_s)
            promise = self._promises.setdefault(tag, _Promise(until_s, now_s))
            self._renew(promise, now_s)
            promise.until_s = until_s

    def hear_messages(self, now_s: float, messages: Sequence[Message]) -> None:
        for message in messages if self._promises else ():
            if promise := self._promises.get(message.sender & TAG):
                self._renew(promise, now_s)

    def lapsed(self, now_s: float) -> list[int]:
        """The tags of the peers that have just fallen silent together, if they are too many for chance."""
        peers = {address & TAG: peer for address, peer in self._neighbours.peers.items()}
        self._promises = {tag: each for tag, each in self._promises.items() if tag in peers and now_s < each.until_s}
        sure_s = math.log(CHANCE) / math.log(max(self._loss, self._least_loss)) * self._period_s
        for promise in self._promises.values():
            if now_s - promise.heard_s >= sure_s:
                promise.lapsed_s = min(promise.lapsed_s, now_s)
        since_s = now_s - TOGETHER_PULSES * self._period_s
        tags = [tag for tag, promise in self._promises.items() if since_s < promise.lapsed_s <= now_s]
        return tags if len(tags) >= FEWEST_LAPSED - (len(peers) <= FEW_PEERS) else []

    def owed(self, now_s: float, has_spoken: bool) -> bytes:
        """The body of a pulse, if one is due."""
        neighbours = self._neighbours
        if has_spoken:
            self._spoke_s = now_s
        due_s = min(self._spoke_s + self._period_s, self._pulsed_s + RENEW_ROUNDS * self._period_s)
        is_watched = not neighbours.crowded or (not self._collides and neighbours.table[:, MUTUAL].any())
        if not (self.asks_check or (is_watched and now_s >= due_s - self._round_s / 2)):
            return b""
        rounds = int(min(max((self._until_s - now_s) / self._round_s + 0.25, 0), ASKED_ROUNDS))
        return pulse(neighbours.address & TAG, rounds + CHECK_LINKS * self.asks_check)

    def note_sent(self, now_s: float) -> None:
        self._spoke_s = self._pulsed_s = now_s
        self.asks_check = False

    def _renew(self, promise: _Promise, heard_s: float) -> None:
        """A long silence is an outage, and counts towards the loss only as far as a lapse."""
        if heard_s > promise.heard_s:
            if heard_s < promise.until_s:
                missed = max(round((min(heard_s, promise.lapsed_s) - promise.heard_s) / self._period_s) - 1, 0)
                kept = 1 - 1 / LOSS_PULSES
                self._loss = kept * (1 - (1 - self._loss) * kept**missed)
            promise.heard_s, promise.lapsed_s = heard_s, math.inf
