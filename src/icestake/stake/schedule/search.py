"""How hard a stake on a battery listens for neighbours that may keep another time, and so send while it sleeps.

A peer that is missed may be back at any moment with an empty disk, and must then be refilled within 50 rounds.
"""

import math
from collections.abc import Set

from icestake.stake.ports import DAY_S

SWEEP_SHARE, WIDE_SWEEP_SHARE = 0.005, 0.15  # of the time
PARTED_SHARE = 1 / 3  # of its neighbours, that a stake misses at the edge of a partition
PATIENT_ROUNDS = 8  # most silences are lost frames, and a question ends them sooner
LINGERING_ROUNDS = 20  # one frame finds a peer, but it takes two or three for their times to become one
EAGER_S, EAGER_ROUNDS = DAY_S, 75  # after both, a third stake has a copy of what it shares with a missed peer


class Search:
    def __init__(self, round_s: float) -> None:
        self._round_s = round_s
        self._missed_s: dict[int, float] = {}  # by address: since when, by the timer
        self._until_s = -math.inf

    def share(self, timer_s: float, missed: Set[int], is_stranded: bool, peers: int = 0) -> float:
        """Of the time until its next wake. It `is_stranded` if it hears nobody, or has no place.

        One side of a partition misses much of its neighbourhood. So a stake that has other `peers` is spared most of
        the sweep for one that has died.
        """
        self._missed_s = {address: self._missed_s.get(address, timer_s) for address in missed}
        round_s = self._round_s
        waits_s = [timer_s - at_s for at_s in self._missed_s.values() if timer_s - at_s >= PATIENT_ROUNDS * round_s]
        if waits_s and min(waits_s) < max(EAGER_S, EAGER_ROUNDS * round_s):
            self._until_s = timer_s + LINGERING_ROUNDS * round_s
        if timer_s < self._until_s:
            return 1.0
        doubt = 1.0 if is_stranded else min(len(waits_s) / max(len(waits_s) + peers, 1) / PARTED_SHARE, 1.0)
        return max(WIDE_SWEEP_SHARE * doubt**3, SWEEP_SHARE)
