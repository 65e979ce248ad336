"""How long a stake's first place waits for word that receivers disagree.

A stake's own anchors may all share an offset, and agree. So once they do, it waits until word could have come from
twice as far as the furthest of them, and from about 2 km at least. While a claim stands, it waits on for a second one.
"""

import math

from icestake.stake.gnss.beacons import MAX_BEACONS, Beacons
from icestake.stake.model import Model

WORD_ROUNDS = 6  # the least wait
BASELINE_ROUNDS = 2  # by which a baseline follows its beacon
WORD_RANGES = 2.2  # radio ranges that a flood crosses in a round, measured in the cold start of 8,000 stakes
TESTED_ROUNDS = 24  # from a start, by when the receivers have tested each other, even after a wipe
HORIZON_ROUNDS = 18  # from the first beacons: 8 for baselines to show a misfit, and 10 for word of it to come 2 km
CLAIMED_ROUNDS = 18  # more at most, while a claim stands. With four receivers in five wrong, a second took up to 12
HALT_RANGES = 5.2  # radio ranges that a halt crosses in a round
HALT_WAIT_ROUNDS, HALT_HORIZON_ROUNDS = 5, 13  # the least wait, and the first round to open in, where a halt would come
FIRM_ROUNDS, SHOWN_ROUNDS = 7, 13  # firm baselines set out in the first, and have shown any offset by the second
PROMPT_ROUNDS = 15  # anchors that take longer to pass their test show a poor channel, on which a halt may die out


class FirstMap:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._model = beacons, model
        self.has_waited = False
        self.unbacked_s = -math.inf  # when its anchors were last both new and untested
        self.listened_s = -math.inf  # the last wake in which a halt could have come. See `integrity.halt`

    def may_open(self, now_s: float, is_backed: bool, is_claimed: bool) -> bool:
        """`is_backed` says that the stake's anchors have passed their test, and `is_claimed` that a claim stands."""
        beacons = self._beacons
        if not is_backed:
            if beacons.held and not (beacons.are_most_checked or self._waited_before):
                self.unbacked_s, self.has_waited = now_s, False
            return False
        self.has_waited = self.has_waited or now_s > self._due_s(now_s, is_claimed)
        return self.has_waited or not beacons.may_be_more

    @property
    def _waited_before(self) -> bool:
        """In an earlier life, which left its anchors on the disk, and any dispute with them."""
        is_late = self._beacons.first_s > (TESTED_ROUNDS + CLAIMED_ROUNDS) * self._model.round_s
        return is_late and bool(self._beacons.remembered)

    def _due_s(self, now_s: float, is_claimed: bool) -> float:
        """Others' tests may take as long again as those of its own anchors took, which is longer in crowded air.

        A stake that comes to checked anchors has missed that, and needs no wait once the survey's start is over.
        """
        beacons, round_s, word_m = self._beacons, self._model.round_s, WORD_RANGES * self._model.range_m
        if self.unbacked_s == -math.inf:
            return HORIZON_ROUNDS * round_s
        from_s = max(self.unbacked_s, beacons.grown_s + BASELINE_ROUNDS * round_s)
        taken = (from_s - beacons.first_s) / round_s
        to_horizon = HORIZON_ROUNDS - beacons.nearest_m / word_m - taken
        furthest = beacons.furthest_m / word_m
        rounds = max(to_horizon, min(furthest, TESTED_ROUNDS / 2), min(taken, TESTED_ROUNDS - taken), WORD_ROUNDS)
        due_s = from_s + rounds * round_s
        if is_claimed:
            return due_s + CLAIMED_ROUNDS * round_s
        if self.listened_s == now_s and self.unbacked_s < PROMPT_ROUNDS * round_s and len(beacons.held) == MAX_BEACONS:
            tested = min(FIRM_ROUNDS + furthest, SHOWN_ROUNDS)
            halted = max(tested + 2.0 * furthest * WORD_RANGES / HALT_RANGES, HALT_HORIZON_ROUNDS)
            return min(max(from_s + HALT_WAIT_ROUNDS * round_s, halted * round_s), due_s)
        return due_s
