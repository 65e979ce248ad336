"""Takes readings into the ledger, and gathers what the stake has to report of them."""

import math

from icestake.errors import LaterError
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.ledger.exchange import Synced
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import Model
from icestake.stake.ports import Output, Reading
from icestake.stake.radio.neighbours import Neighbours

PROOF_ROUNDS = 20  # two fixes' worth. A client whose submission has waited so long after a boot is told why
LISTENER_ROUNDS, LISTENER_SPANS = 300, 6  # a stake that is ranged has a listener for this long, or so many intervals


class Bookkeeper:
    def __init__(self, ledger: Ledger, neighbours: Neighbours, clock: Timekeeper, model: Model) -> None:
        self._ledger, self._neighbours, self._clock, self._round_s = ledger, neighbours, clock, model.round_s
        self.listened_until_s = clock.now_s  # by a stake that ranges this one
        self._acks: list[Reading] = []
        self._used: list[Reading] = []
        self._fill = -1.0  # as last reported

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        clock, ledger = self._clock, self._ledger
        may_date = clock.may_date and bool(ledger.senders.lives)  # which are heard only if their time agrees
        is_acked = ledger.submit(clock.between_wakes(now_s), key, peer, range_m, may_date)
        if not (is_acked or clock.is_proven) and self._neighbours.round > PROOF_ROUNDS:
            raise LaterError("it can date no reading, since no receiver's date has reached it to prove its time")
        return is_acked

    def sync(self, now_s: float) -> tuple[list[Reading], list[str]]:
        """Returns the readings that are new on the disk, and lines for the operator."""
        return self._take(self._ledger.sync(now_s), now_s)

    def take_said(self, now_s: float) -> tuple[list[Reading], list[str]]:
        """The same after a wake's frames, for the readings that its answers have acknowledged."""
        return self._take(self._ledger.take_said(), now_s)

    def _take(self, synced: Synced, now_s: float) -> tuple[list[Reading], list[str]]:
        fresh, acks, notes = synced
        self._acks += acks
        for reading in fresh:
            if reading.b == self._neighbours.address:
                wait_s = max(LISTENER_ROUNDS * self._round_s, LISTENER_SPANS * (reading.lead_s + reading.lag_s))
                self.listened_until_s = max(self.listened_until_s, now_s + wait_s)
            elif self._ledger.is_unanswered(reading):
                self._used.append(reading)
        return fresh, notes

    def report(self, output: Output) -> Output:
        """Adds what is new since the last report."""
        acks, used, self._acks, self._used = self._acks, self._used, [], []
        return output._replace(acks=acks, used=used, fill=self._new_fill(), lone=self._ledger.take_lone())

    def _new_fill(self) -> float | None:
        fill = math.inf if self._ledger.load.obstacle else self._ledger.load.fill
        if fill == self._fill or (abs(fill - self._fill) < 0.01 and (fill < 1.0) == (self._fill < 1.0)):
            return None
        self._fill = fill
        return fill
