"""How far round a handheld its lease is in force, and all that it has brought to light has had time to come back.

Until stakes pulse, an outage sounds like a calm survey. So a handheld that has just come shows no ground beyond this.
"""

import math

from icestake.stake.hazard_map.grid import RANGE_CELLS
from icestake.stake.hazard_map.lease import ANSWERING_ROUNDS, ASKED_ROUNDS, ASKING_ROUNDS, Listener
from icestake.stake.hazard_map.tiles import HELD_CELLS
from icestake.stake.model import Model

# Measured: see journal/handhelds/news-that-keeps-its-deadline.md.
LAPSE_NATS = 3.9  # from each listener whose reports arrive, by when a neighbour that never answered has been barred
RELAYED_ROUNDS = 0.23  # for a radio's range, from one relay to the next
WINDOWED_ROUNDS = 1.35  # the same among radios that listen once in a round


class Horizon:
    def __init__(self, model: Model) -> None:
        listener = Listener(model)
        out_rounds = WINDOWED_ROUNDS if model.sheet.power else RELAYED_ROUNDS
        self._cells_per_s = RANGE_CELLS / ((out_rounds + RELAYED_ROUNDS) * model.round_s)
        loss = listener.silence.loss
        lapse_s = LAPSE_NATS / (-math.log(loss) * (1 - loss)) * listener.period_s
        self._least = -self._cells_per_s * (ANSWERING_ROUNDS[model.sheet.power is not None] * model.round_s + lapse_s)
        self._round_s, self._asked_s = model.round_s, -math.inf
        self.cells = self._least

    def advance(self, now_s: float) -> None:
        """Call it at each wake at which stakes are in earshot, and hear the handheld."""
        if (passed_s := now_s - self._asked_s) <= ASKING_ROUNDS * self._round_s:
            self.cells = min(self.cells + self._cells_per_s * passed_s, HELD_CELLS)
        self.fade(now_s)
        self._asked_s = now_s

    def fade(self, now_s: float) -> None:
        """Without those, the lease fades from its edge inwards."""
        if (passed_s := now_s - self._asked_s) > ASKING_ROUNDS * self._round_s:
            self.cells = max(min(self.cells, HELD_CELLS * (1 - passed_s / self._round_s / ASKED_ROUNDS)), self._least)

    def rounds_to(self, cells: float) -> int:
        """From now, until it lies so far off, or at the map's edge."""
        return math.ceil((min(cells, HELD_CELLS) - self.cells) / self._cells_per_s / self._round_s)

    def move(self, cells: float) -> None:
        self.cells = max(self.cells - cells, self._least)
