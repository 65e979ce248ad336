"""Clear ground is a lease. While a handheld is near, every stake is heard in every round, so silence shows at once.

A stake that has nothing else to send sends a pulse, which says for how many more rounds it will. A handheld's pulse
asks for `ASKED_ROUNDS`, and each stake promises a round less than the most that it hears. So the request fades out
at about the map's edge, and everywhere once the handheld is off. It also tells each stake its hops to the handheld.

Stakes that fall silent can neither recant nor pass on the news from behind them, so their lease has lapsed. That news
is due sooner from near stakes than from far ones, so a stake sends as many frames in a round as its listeners need:

    frames = NEEDED_NATS / (-ln(loss) * (SPARE_ROUNDS + SPARE_ROUNDS_A_HOP * hops))
"""

import heapq
import math
import struct
from collections.abc import Sequence
from itertools import chain

from icestake.stake.hazard_map import frames
from icestake.stake.hazard_map.doubts import DOUBT, Doubt, OwedDoubts
from icestake.stake.hazard_map.silence import ALARMING, NOTABLE, RECORD, SilenceWatch
from icestake.stake.hazard_map.vicinity import Known
from icestake.stake.integrity.gaps.records import TAG, tag_in
from icestake.stake.model import Model
from icestake.stake.ports import Pattern
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import Message

# journal/handhelds/news-that-keeps-its-deadline.md has the sums behind these.
ASKED_ROUNDS = 50  # a hop takes one off, and more among busy stakes. The map ends at about 35 hops
ASKING_ROUNDS = 4  # between a handheld's pulses
UNANSWERED_ROUNDS = 3 * ASKING_ROUNDS  # one of those may be lost, and a stake that speaks anyway pulses seldom
RENEWALS = 8  # a stake that is heard anyway still sends so many pulses in the time that its lease has left
ANSWER_ROUNDS = 3  # any stake answers that call for so long, and keeps a promise that it has lowered
PULSE_SHARE, NEAR_SHARE = 0.16, 0.48  # of the budget, at most: for any stake, and for one whose news is due soon
AIR_SHARE = 0.1  # where frames collide, a crowd whose pulses would take more of the time promises none
NEEDED_NATS = 4.8  # at each listener, which is three missed frames on the default radio
SPARE_ROUNDS, SPARE_ROUNDS_A_HOP = 0.65, 0.35  # of those that `check` allows, after pooling and relaying
ANSWERING_ROUNDS = 0.5, 2.5  # until a neighbour has answered the call: at once, or from a radio that sleeps
WAKING_ROUNDS = 3.5  # stakes that slept all send in one window for so long, and the horizon has yet to reach them
CALM_ROUNDS = 12  # since it last needed its bytes. On a lossy radio, a stake settles and stirs by turns
WATCHED_STRANGERS = 12  # in a crowd, beside its peers: those whose tags are nearest to its own
CHECK_LINKS = 0x80  # beside a pulse's rounds: several of the sender's links can no longer be ranged
URGENT = 0x40  # likewise: a new lease or new doubts, which are to be passed on at once
URGENT_PULSE = Pattern(0, bytes((0xFF, URGENT)), bytes((frames.PULSE, URGENT)))
HANDHELD_TAG = 0
PULSE = struct.Struct("<I")
_MOST_DOUBTS, _MOST_FRAMES = 31, 7  # they share a byte


def pulse(tag: int, rounds: int) -> bytes:
    return PULSE.pack(tag << 8 | rounds)


class Listener:
    """What any radio, a handheld too, makes of the pulses and other frames that it hears."""

    def __init__(self, model: Model) -> None:
        self._round_s, radio = model.round_s, model.sheet.radio
        self.pulse_bytes = radio.frame_overhead_bytes + frames.FRAMING_BYTES + PULSE.size
        paid_s = 3600 * self.pulse_bytes / (PULSE_SHARE * max(radio.budget_bytes_per_hour, 1))
        self.period_s = math.ceil(paid_s / model.round_s) * model.round_s
        self.silence = SilenceWatch(model, self.period_s)
        self._until_s = self._promised_s = self.heard_s = -math.inf
        self.is_check_asked = False  # of links, by a neighbour

    def is_held(self, now_s: float) -> bool:
        return now_s < self._until_s

    def is_answered(self, now_s: float) -> bool:
        """Whether a stake has lately promised as long a lease as only a handheld beside it gives."""
        return now_s < self._promised_s - (ASKED_ROUNDS - UNANSWERED_ROUNDS) * self._round_s + self.period_s

    def hear(self, now_s: float, arrived_s: float, body: bytes) -> list[Doubt]:
        """Takes the body of a pulse. Returns the doubts that ride on it."""
        first = PULSE.size + 1
        promised, doubts = divmod(sum(body[PULSE.size : first]), _MOST_DOUBTS + 1)
        stop = first + DOUBT.size * doubts
        if len(body) != PULSE.size and (len(body) < stop or (len(body) - stop) % RECORD.size):
            return []
        tag, rounds = divmod(PULSE.unpack_from(body)[0], 256)
        self.is_check_asked |= rounds >= CHECK_LINKS
        until_s = now_s + (min(rounds % URGENT, ASKED_ROUNDS) - 0.5) * self._round_s
        self._until_s = max(self._until_s, until_s)
        if tag != HANDHELD_TAG:
            self._promised_s = max(self._promised_s, until_s)
            self.silence.watch(tag, heard_s := self._note_arrival(now_s, arrived_s), until_s, promised)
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
    """A stake's. In each wake while it `is_held`: `review`, `lapsed`, and then `owed`."""

    def __init__(self, neighbours: Neighbours, model: Model) -> None:
        super().__init__(model)
        radio, self._neighbours = model.sheet.radio, neighbours
        paid = NEAR_SHARE * radio.budget_bytes_per_hour * model.round_s / 3600 / (self.pulse_bytes + 1)
        self._most_frames = min(int(paid), _MOST_FRAMES)
        fitting = AIR_SHARE * self.period_s * radio.bandwidth_bps / (8 * self.pulse_bytes)
        self._largest_crowd = fitting if radio.collisions else math.inf
        self._spoke_s = self._busy_s = self._reviewed_until_s = -math.inf
        self._answering_s = ANSWERING_ROUNDS[model.sheet.power is not None] * model.round_s
        self._waking_s = WAKING_ROUNDS * model.round_s * (radio.collisions and model.sheet.power is not None)
        self._awake_s = -math.inf  # until then more frames would only collide together
        self._peak_rounds = 0
        self.can_promise = True
        self.began_s, self.is_unranged = math.inf, False  # the second is whether no link has been ranged for long
        self._kept_frames, self._kept_until_s = 0, -math.inf  # it sends so many until then, whatever it promises
        self.frames = 0  # that it promises for each round. With none, it promises one for each period
        self.doubts = OwedDoubts()
        self.is_urgent = False  # its next pulse
        self.asks_check = False  # of its neighbours' links
        self._owes_answer = False  # to a neighbour that has asked for one

    @property
    def must_pulse(self) -> bool:
        """With no handheld near."""
        return self.asks_check or self._owes_answer

    def hear(self, now_s: float, arrived_s: float, body: bytes) -> list[Doubt]:
        """Whoever asks for a check needs to know which of the links that fail still carry frames."""
        if len(body) >= PULSE.size:
            tag, rounds = divmod(PULSE.unpack_from(body)[0], 256)
            self._owes_answer |= rounds >= CHECK_LINKS and not self._neighbours.listens
            for address, peer in self._neighbours.peers.items():
                if address & TAG == tag:
                    peer.pulsed_s = min(arrived_s, now_s)
        return super().hear(now_s, arrived_s, body)

    def review(self, now_s: float, known: dict[int, Known], oldest_edition: int, is_calm: bool) -> None:
        """Sets its promise. Only a stake that `is_calm` has the bytes for more than a frame in each period."""
        rounds, was_held = self._rounds(now_s), now_s < self._reviewed_until_s
        self._busy_s = self._busy_s if is_calm else now_s
        self.began_s = self.began_s if was_held else now_s
        is_calm = now_s >= self._busy_s + CALM_ROUNDS * self._round_s
        self._peak_rounds = min(max(self._peak_rounds, rounds), rounds + ASKING_ROUNDS)
        spare_rounds = SPARE_ROUNDS + SPARE_ROUNDS_A_HOP * (ASKED_ROUNDS - self._peak_rounds)
        needed = NEEDED_NATS / -math.log(self.silence.loss) / spare_rounds
        room = self._largest_crowd / max(len(known), 1)
        self._awake_s = self._awake_s if was_held else now_s + self._waking_s
        is_more = is_calm and now_s >= self._awake_s and needed * self.period_s > self._round_s
        count = int(min(math.ceil(needed), self._most_frames, room)) * is_more
        can_promise = room == math.inf or not self._neighbours.crowded or (is_calm and room >= 1)
        if was_held and (count < self.frames or can_promise < self.can_promise):
            self._keep_sending(now_s, self.frames)
        self.frames, self.can_promise = count, can_promise
        if not was_held and rounds > ASKING_ROUNDS + ANSWER_ROUNDS:  # beyond that, leases come and go
            self._call_the_roll(now_s, known, oldest_edition)
        elif not was_held:
            return
        self._reviewed_until_s = self._until_s

    def wants_ranges(self, now_s: float) -> bool:
        """Whether budget and air can spare an exchange in each round, so that a move or a gap shows at once too."""
        return self.is_held(now_s) and now_s > self._busy_s + 1.5 * self._round_s and self.can_promise

    def _keep_sending(self, now_s: float, count: int) -> None:
        self._kept_frames, self._kept_until_s = max(count, 1), now_s + ANSWER_ROUNDS * self._round_s

    def _call_the_roll(self, now_s: float, known: dict[int, Known], oldest_edition: int) -> None:
        """Its peers, and the stakes whose words stand, may have fallen silent before the lease began."""
        self._keep_sending(now_s, 1)
        if not self.can_promise:
            return
        self.is_urgent = True
        self.silence.keep(lambda _, heard_s: heard_s > now_s - ANSWER_ROUNDS * self.period_s)
        heard_s = {tag: -math.inf for tag, each in known.items() if each.is_standing and each.vouched >= oldest_edition}
        heard_s |= {peer.address & TAG: peer.heard_s for peer in self._neighbours.present(now_s)}
        for tag, last_s in heard_s.items():
            self.silence.expect(tag, last_s, now_s + self._answering_s, self._until_s - ASKING_ROUNDS * self._round_s)

    def lapsed(self, now_s: float) -> tuple[list[int], bool]:
        """The tags of those that have fallen silent, and whether they may hide others. A deaf stake finds none."""
        if self._neighbours.crowded:
            own, peers = self._neighbours.address & TAG, {address & TAG for address in self._neighbours.peers}
            kept = peers.union(heapq.nsmallest(WATCHED_STRANGERS, self.silence.tags - peers, own.__xor__))
            self.silence.keep(lambda tag, _: tag in kept)
        self.silence.review(now_s)
        return self.silence.lapsed() if self.heard_s == now_s else ([], False)

    def pass_on(self, doubt: Doubt, is_late: bool) -> None:
        """News of a lapse `is_late` already. Any other waits for a wake, unless it is due soon."""
        self.doubts.add(doubt)
        self.is_urgent |= (is_late or self.frames > 0) and self.can_promise

    def owed(self, now_s: float, spoken: int) -> int:
        """The pulses that are due in a wake with so many other frames. A crowd does not open those of all."""
        spoken *= not self._neighbours.crowded
        if spoken:
            self._spoke_s = now_s
        renew_s = self._neighbours.pulsed_s + max((self._until_s - now_s) / RENEWALS, self.period_s)
        due_s = min(self._spoke_s + self.period_s, renew_s)
        is_due = now_s >= due_s - self._round_s / 2 or self.silence.surprise >= ALARMING
        promised = max(self.frames - spoken, is_due) * (self.can_promise and self.is_held(now_s))
        kept = max(self._kept_frames - spoken, 1) * (now_s < self._kept_until_s)
        return max(promised, kept, self.must_pulse or bool(self.doubts))

    def body(self, now_s: float, room: int, reports: bool = True) -> bytes:
        """Of a pulse. Doubts and then a report follow, cut to the `room` for that body."""
        doubts = self.doubts.take(min(room - PULSE.size - 1, _MOST_DOUBTS * DOUBT.size))
        rest = bytes((self.frames * (_MOST_DOUBTS + 1) + len(doubts), *chain(*doubts)))
        if reports and self.is_held(now_s) and self.silence.surprise >= NOTABLE:
            rest += self.silence.report(now_s, room - PULSE.size - len(rest))
        rounds = self._rounds(now_s) * self.can_promise + CHECK_LINKS * self.asks_check + URGENT * self.is_urgent
        return pulse(self._neighbours.address & TAG, rounds) + rest * (rest != b"\0")

    def note_sent(self, now_s: float) -> None:
        """At a wake."""
        self._spoke_s = self._neighbours.pulsed_s = now_s
        self.asks_check = self._owes_answer = self.is_urgent = False

    def _rounds(self, now_s: float) -> int:
        return int(min(max((self._until_s - now_s) / self._round_s + 0.25, 0), ASKED_ROUNDS))
