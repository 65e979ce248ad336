"""How long a stake's first place waits for word that receivers disagree, unless marks have proven its anchors.

Unproven anchors may all share an offset, and agree. So it waits until word could have come from afar.
"""

import math

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.witnesses import WITNESSES
from icestake.stake.model import Model

WORD_ROUNDS = 38  # from the first beacons. Along a strip, an offset took 21 to show, and word of it 16 to come 2.4 km
SHOWN_ROUNDS, WORD_RANGES = 21, 2.5  # the first of those, and the radio ranges that word goes in a slow round
MARGIN_M = 1000.0  # the least by which the box's radius passes the survey's
LEAST_ROUNDS = 6  # from the anchors' own test, which takes longer in crowded air
RESTED_ROUNDS = 4  # without a new beacon, before a small survey has heard of all. A sprint repeats none that was lost


class FirstMap:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._round_s = beacons, model.round_s
        crossing = 2.0 * (model.box_radius_m - MARGIN_M) / (WORD_RANGES * model.range_m)
        # From the survey's start, word must have had time to cross all of it. Later, the others hold any claim.
        self._due_s = self._crossed_s = max(WORD_ROUNDS, SHOWN_ROUNDS + crossing) * model.round_s
        self.unbacked_s = -math.inf  # when its anchors were last both new and untested

    def may_open(self, now_s: float, is_backed: bool) -> bool:
        """`is_backed` says that the stake's anchors have passed their test."""
        beacons, round_s = self._beacons, self._round_s
        if not is_backed:
            if beacons.held and not (beacons.are_most_checked or self._waited_before):
                self.unbacked_s = now_s
                waits_s = beacons.first_s + WORD_ROUNDS * round_s, now_s + LEAST_ROUNDS * round_s
                self._due_s = max(*waits_s, self._crossed_s)
            return False
        if now_s <= self._due_s and self._is_proven:
            self._due_s = -math.inf
        has_rested = beacons.is_late or now_s > beacons.grown_s + RESTED_ROUNDS * round_s
        return now_s > self._due_s or (has_rested and not beacons.may_be_more)

    @property
    def _is_proven(self) -> bool:
        """Whether enough anchors are proven to have shown an offset of the others."""
        proofs = [each.is_proven for each in self._beacons.live() if not each.verdict.excluded]
        return sum(proofs) >= (1 if all(proofs) else WITNESSES)

    @property
    def _waited_before(self) -> bool:
        """In an earlier life, which left its anchors on the disk, and any dispute with them."""
        return self._beacons.first_s > WORD_ROUNDS * self._round_s and bool(self._beacons.remembered)
