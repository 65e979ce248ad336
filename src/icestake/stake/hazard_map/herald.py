"""What a stake tells its neighbours whether or not a handheld is near: where it stands, and which links have opened."""

import math

from icestake.stake.hazard_map import frames
from icestake.stake.hazard_map.frames import Sender
from icestake.stake.hazard_map.standpoint import Standpoint
from icestake.stake.hazard_map.witness import TELLING_ROUNDS, Witness
from icestake.stake.integrity.gaps.amnesia import Amnesia
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import WORD
from icestake.stake.model import Model
from icestake.stake.radio.demands import Priority

FIRST_GAP_ROUNDS, LONGEST_GAP_S = 4, 8 * 3600.0  # between the tellings of one place: the gaps double
STRAYED_CELLS = 0.25  # from the place that it last told, before it begins again
VAGUE_ROUNDS = 30  # a stake that is not usable by then tells what place it has
RECANTS = 2
RETELLS, RETELL_ROUNDS = 3, 2.5  # of its open links: when one is new, or its far end may have lost its disk
ASKING_ROUNDS = 2, 512  # between its questions about bookings: at first, and at most
MOST_RECORDS = 6


class Herald:
    """It speaks in the survey's own wakes, when all neighbours listen."""

    def __init__(
        self, own: Standpoint, cracks: CrackWatch, amnesia: Amnesia, witness: Witness, sender: Sender, model: Model
    ) -> None:
        self._own, self._cracks, self._amnesia, self._witness = own, cracks, amnesia, witness
        self._sender, self._round_s = sender, model.round_s
        self._began_s = self._place_s = self._gaps_s = math.inf  # this life; when each is next to be told
        self._told: tuple[complex, bool] | None = None  # the place, and whether it was usable
        self._gap_s, self._retells, self._recants = 0.0, 0, 0
        self._asked_s, self._asking_s, self._asks = -math.inf, 0.0, False
        self.asks_check = self.owes_answer = False  # of its neighbours' links; to a neighbour that has asked for one

    @property
    def due_s(self) -> float:
        """Its place waits for a wake that the stake has anyway."""
        return -math.inf if self._recants or self._asks or self.asks_check or self.owes_answer else self._gaps_s

    def begin(self, now_s: float, is_late: bool) -> None:
        """One that `is_late` may be new among its neighbours, or may have vouched in an earlier life."""
        self._began_s, self._recants = now_s, RECANTS * is_late

    def owe_gaps(self, now_s: float, rounds: float = RETELL_ROUNDS) -> None:
        self._retells, self._gaps_s = RETELLS, min(self._gaps_s, now_s + rounds * self._round_s)

    def ask_for_bookings(self, now_s: float) -> None:
        first_s, most_s = (each * self._round_s for each in ASKING_ROUNDS)
        if (passed_s := now_s - self._asked_s) >= self._asking_s:
            self._asking_s = first_s if passed_s > 4 * self._asking_s else min(2 * self._asking_s, most_s)
            self._asks, self._asked_s = True, now_s

    def note_sent(self, now_s: float) -> None:
        """Any of its frames tells its place, and answers a neighbour."""
        self.owes_answer = False
        if now_s >= self._place_s:
            self._place_s, self._gap_s = now_s + self._gap_s, min(2 * self._gap_s, LONGEST_GAP_S)

    def speak(self, now_s: float, is_hushed: bool) -> bool:
        """Returns whether it has sent a frame. While readings are at risk, the map `is_hushed`."""
        self._review_place(now_s)
        if self._amnesia.is_asking(now_s):
            self.owe_gaps(now_s)
        if self._cracks.has_gaps and self._gaps_s == math.inf:
            self._gaps_s = now_s
        send, standing = self._sender.send, self._own.standing
        if self._recants:
            is_sent = not is_hushed and send(frames.RECANT, standing, Priority.RECANT)
            self._recants -= is_sent
            return is_sent
        is_sent = now_s >= self._gaps_s and self._tell_gaps(now_s)
        if self.asks_check and send(frames.CHECK, standing, Priority.ALERT):
            is_sent, self.asks_check = True, False
        if self._asks:
            is_sent, self._asks = send(frames.ASK, standing, Priority.WORD) or is_sent, False
        if not is_sent and (self.owes_answer or now_s >= self._place_s):
            is_sent = send(frames.PLAIN, standing, Priority.ALERT if self.owes_answer else Priority.PLACE)
        return is_sent

    def _review_place(self, now_s: float) -> None:
        own, told = self._own, self._told
        if own.place is None or not (own.is_usable or now_s >= self._began_s + VAGUE_ROUNDS * self._round_s):
            return
        slack = STRAYED_CELLS if own.is_usable else own.radius
        if told is None or abs(own.place - told[0]) > slack or own.is_usable > told[1]:
            self._told, self._place_s = (own.place, own.is_usable), now_s
            self._gap_s = FIRST_GAP_ROUNDS * self._round_s

    def _tell_gaps(self, now_s: float) -> bool:
        """It waits until it can be paid for, since the far end's refill comes first."""
        if (most := min(self._sender.room(Priority.WORD) // WORD.size - 1, MOST_RECORDS)) <= 0:
            return False
        body = self._cracks.gaps(most)
        body += self._amnesia.tell(most - len(body) // WORD.size)
        body += self._witness.reminders(most - len(body) // WORD.size)
        self._retells = max(self._retells - 1, 0)
        rounds = RETELL_ROUNDS if self._retells else TELLING_ROUNDS if self._cracks.has_gaps else math.inf
        self._gaps_s = now_s + rounds * self._round_s
        return bool(body) and self._sender.send(frames.GAPS, self._own.standing + body, Priority.WORD)
