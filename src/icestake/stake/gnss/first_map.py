"""How long a stake's first place waits for word that receivers disagree, unless marks have proven its anchors.

Unproven anchors may all share an offset, and agree. So once they do, it waits until word could have come from afar.
"""

import math

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.model import Model

WORD_ROUNDS = 32  # along a strip, baselines took 14 rounds more to show an offset, and word of it 17 to come 2.4 km
TESTED_ROUNDS = 12  # from a survey's start, by when its receivers have tested each other


class FirstMap:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._round_s = beacons, model.round_s
        self._due_s = (TESTED_ROUNDS + WORD_ROUNDS) * model.round_s  # for a stake that comes to tested anchors

    def may_open(self, now_s: float, is_backed: bool) -> bool:
        """`is_backed` says that the stake's anchors have passed their test."""
        beacons = self._beacons
        if not is_backed:
            if beacons.held and not (beacons.are_most_checked or self._waited_before):
                self._due_s = now_s + WORD_ROUNDS * self._round_s
            return False
        if now_s <= self._due_s and beacons.are_most_proven:
            self._due_s = -math.inf
        return now_s > self._due_s or not beacons.may_be_more

    @property
    def _waited_before(self) -> bool:
        """In an earlier life, which left its anchors on the disk, and any dispute with them."""
        is_late = self._beacons.first_s > (TESTED_ROUNDS + WORD_ROUNDS) * self._round_s
        return is_late and bool(self._beacons.remembered)
