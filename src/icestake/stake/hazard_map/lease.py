"""Clear ground is a lease. While a handheld is near, every stake is heard in every round, so silence shows at once.

A stake that has nothing else to send sends a pulse, which says for how many more rounds it will. A handheld's pulse
asks for `ASKED_ROUNDS`, and each stake promises two rounds less than the most that it hears. So the request fades out
at about the map's edge, and everywhere once the handheld is off.

Stakes that fall silent can neither recant nor pass on the news from behind them, so their lease has lapsed.
"""

import math
import struct
from collections.abc import Sequence
from itertools import chain

from icestake.stake.hazard_map.doubts import DOUBT, Doubt, OwedDoubts
from icestake.stake.hazard_map.frames import FRAMING_BYTES
from icestake.stake.hazard_map.silence import ALARMING, NOTABLE, RECORD, SilenceWatch
from icestake.stake.hazard_map.vicinity import TAG, tag_in
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MUTUAL, Neighbours
from icestake.stake.radio.wire import Message

# journal/handhelds/clear-ground-is-a-lease.md has the sums behind these.
ASKED_ROUNDS = 60  # a hop takes 1.5 off the lease, on average, so 30 hops leave enough for a few lost renewals
RENEW_ROUNDS = 8  # a stake that is heard anyway still sends a pulse this often
PULSE_SHARE = 0.16  # of the budget, at most: a scarce radio pulses only every few rounds
CHECK_LINKS = 0x80  # beside a pulse's rounds: several of the sender's links can no longer be ranged
HANDHELD_TAG = 0
PULSE = struct.Struct("<I")


def pulse(tag: int, rounds: int) -> bytes:
    return PULSE.pack(tag << 8 | rounds)


class Listener:
    """What any radio, a handheld too, makes of the pulses and other frames that it hears."""

    def __init__(self, model: Model) -> None:
        self._round_s, radio = model.round_s, model.sheet.radio
        pulse_bytes = radio.frame_overhead_bytes + FRAMING_BYTES + PULSE.size
        paid_s = 3600 * pulse_bytes / (PULSE_SHARE * max(radio.budget_bytes_per_hour, 1))
        self.period_s = math.ceil(paid_s / model.round_s) * model.round_s
        self.silence = SilenceWatch(model, self.period_s)
        self._until_s = self.heard_s = -math.inf
        self.is_check_asked = False  # of links, by a neighbour

    def is_held(self, now_s: float) -> bool:
        return now_s < self._until_s

    def hear(self, now_s: float, arrived_s: float, body: bytes) -> list[Doubt]:
        """Takes the body of a pulse. Returns the doubts that ride on it."""
        first = PULSE.size + 1
        stop = first + DOUBT.size * sum(body[PULSE.size : first])
        if len(body) != PULSE.size and (len(body) < stop or (len(body) - stop) % RECORD.size):
            return []
        tag, rounds = divmod(PULSE.unpack_from(body)[0], 256)
        self.is_check_asked |= rounds >= CHECK_LINKS
        until_s = now_s + (min(rounds % CHECK_LINKS, ASKED_ROUNDS) - 1.5) * self._round_s
        self._until_s = max(self._until_s, until_s)
        if tag != HANDHELD_TAG:
            self.silence.watch(tag, heard_s := self._note_arrival(now_s, arrived_s), until_s)
            self.silence.hear_report(tag, heard_s, body[stop:])
        return list(DOUBT.iter_unpack(body[first:stop]))

    def hear_messages(self, now_s: float, messages: Sequence[Message]) -> None:
        for message in messages if now_s < self._until_s else ():
            self.silence.hear(message.sender & TAG, self._note_arrival(now_s, message.t_s))

    def hear_word(self, now_s: float, arrived_s: float, body: bytes) -> None:
        self.silence.hear(tag_in(body), self._note_arrival(now_s, arrived_s))

    def _note_arrival(self, now_s: float, arrived_s: float) -> float:
        """A wrong clock may have dated the frame, which came since the last wake."""
        self.heard_s = now_s
        return arrived_s if now_s - 2 * self._round_s < arrived_s < now_s else now_s


class Lease(Listener):
    """A stake's. In each wake while it `is_held`: `lapsed`, and then `owed`."""

    def __init__(self, neighbours: Neighbours, model: Model) -> None:
        super().__init__(model)
        self._neighbours, self._collides = neighbours, model.sheet.radio.collisions
        self._spoke_s = self._pulsed_s = -math.inf
        self.doubts = OwedDoubts()
        self.asks_check = False  # of its neighbours' links

    def lapsed(self, now_s: float) -> tuple[list[int], bool]:
        """The tags of the peers that have fallen silent, and whether they may hide others. A deaf stake finds none."""
        if self._neighbours.crowded:  # it does not open the frames of all
            peers = {address & TAG for address in self._neighbours.peers}
            self.silence.keep(lambda tag, _: tag in peers)
        self.silence.review(now_s)
        return self.silence.lapsed() if self.heard_s == now_s else ([], False)

    def owed(self, now_s: float, has_spoken: bool, room: int) -> bytes:
        """The body of a pulse, if one is due. Doubts and then a report follow, cut to the `room` for that body."""
        neighbours, surprise = self._neighbours, self.silence.surprise * self.is_held(now_s)
        if has_spoken:
            self._spoke_s = now_s
        due_s = min(self._spoke_s + self.period_s, self._pulsed_s + RENEW_ROUNDS * self.period_s)
        is_due = now_s >= due_s - self._round_s / 2 or surprise >= ALARMING
        # A crowd whose frames collide gets too little air to keep any promise, so it makes none.
        is_watched = not neighbours.crowded or (not self._collides and neighbours.table[:, MUTUAL].any())
        if not (self.asks_check or self.doubts or (is_watched and is_due)):
            return b""
        rounds = int(min(max((self._until_s - now_s) / self._round_s + 0.25, 0), ASKED_ROUNDS)) * bool(is_watched)
        doubts = self.doubts.take(room - PULSE.size - 1)
        rest = bytes((len(doubts), *chain(*doubts)))
        if surprise >= NOTABLE:
            rest += self.silence.report(now_s, room - PULSE.size - len(rest))
        return pulse(neighbours.address & TAG, rounds + CHECK_LINKS * self.asks_check) + rest * (len(rest) > 1)

    def note_sent(self, now_s: float) -> None:
        self._spoke_s = self._pulsed_s = now_s
        self.asks_check = False
