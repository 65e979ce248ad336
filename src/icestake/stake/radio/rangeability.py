"""How likely it is that a stake which is heard can also be ranged, after so many exchanges have failed.

Frames may carry further than ranging, or one way only. With a prior `p`, and exchanges that fail on a sound link with
the chance `q`, the odds after `k` failures are `p q^k / (1 - p)`.
"""

import math

from icestake.stake.model import Model

MOST_PRIOR, LEAST_PRIOR = 0.9, 0.05
UNLIKELY = 0.1  # both ends try, so about the square of this is left out wrongly
LEAST_TRIES, MOST_TRIES = 3, 12
UNCOLLIDED = 0.65  # of exchanges, in a cold start among twenty stakes whose frames collide
LAGGING = 2  # the measured loss lags one that has just set in, so the further tries that it asks count so many times
LOSS_NOISE = 0.1  # of the measured loss
MEMORY = 32  # the loss is averaged over about so many exchanges


class Rangeability:
    def __init__(self, model: Model) -> None:
        sheet, radio = model.sheet, model.sheet.radio
        prior = (sheet.link_range_m / radio.range_m) ** 2 * (1 - radio.one_way_share / 2)
        self.is_doubted = prior < 1 and not model.replayed  # that all stakes which are heard can be ranged
        self._prior = min(max(prior, LEAST_PRIOR), MOST_PRIOR)
        passes = (1 - max(radio.loss, radio.edge_loss)) * (UNCOLLIDED if radio.collisions else 1)
        self._loss = self._least_loss = min(max(1 - passes, 0.1), 0.9)
        self.vain_tries = self._tries_until_unlikely()
        self.frame_loss = 0.0  # by the peers' serial numbers, which show a change far sooner than exchanges do
        self.answered_round = -1  # the last in which any exchange worked

    @property
    def is_lossy(self) -> bool:
        """Whether more is lost than the data sheet says."""
        return self.frame_loss > self._least_loss + LOSS_NOISE

    def tries_worth(self, tries: int) -> int:
        """How many failures say as much at the measured loss as so many do at the data sheet's."""
        times = math.log(self._least_loss, min(max(self.frame_loss, self._least_loss), 0.9))
        return tries + int(LAGGING * (times - 1) * tries)

    def chance(self, tries: int) -> float:
        odds = self._prior / (1 - self._prior) * max(self._loss, self._least_loss) ** min(tries, MOST_TRIES)
        return odds / (1 + odds)

    def note_answer(self, tries: int, now_round: int) -> None:
        """An exchange has worked at that try. A longer run of failures was an outage, which says nothing of loss."""
        self.answered_round = now_round
        if 0 < tries <= MOST_TRIES:
            self._loss += (tries - 1 - tries * self._loss) / (MEMORY + tries)
            self.vain_tries = self._tries_until_unlikely()

    def _tries_until_unlikely(self) -> int:
        ratio = UNLIKELY / (1 - UNLIKELY) * (1 - self._prior) / self._prior
        return min(max(math.ceil(math.log(ratio, max(self._loss, self._least_loss))), LEAST_TRIES), MOST_TRIES)
