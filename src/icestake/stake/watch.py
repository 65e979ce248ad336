"""Watches links that have their share of readings, so that these pile up as the ice deforms and not as time passes.

Such a link is still ranged whenever the fastest ice could have changed it. While the results agree with its range they
are thrown away: no disk, peer or estimate gets them. All that they decide is when a reading is worth keeping again.
"""

import math
from typing import NamedTuple

from icestake.stake.ledger import Ledger
from icestake.stake.link import KEPT_READINGS, LEAST_NOISE_M
from icestake.stake.model import Model
from icestake.stake.neighbours import Neighbours, Peer

GAIN = 0.25  # of the running mean, whose noise is then 0.38 of one result's
DRIFT_SIGMAS = 1.5  # of one result's noise: a running mean this far from the link's range shows a change ...
JUMP_SIGMAS = 3.5  # ... and so does one result this far from it ...
STIR_SIGMAS = 4.5  # ... and from this far, the stake's other links have probably changed too


class _Trend(NamedTuple):
    t_s: float
    mean_m: float


class Watch:
    def __init__(self, neighbours: Neighbours, ledger: Ledger, model: Model) -> None:
        self._neighbours, self._ledger = neighbours, ledger
        self._noise_m = max(model.sheet.ranging.sigma_m, LEAST_NOISE_M)
        self._trends: dict[int, _Trend] = {}  # by peer
        self._stirred_s = -math.inf

    def due(self, wanted: list[Peer], now_s: float) -> list[Peer]:
        """Leaves out the watched links that were ranged too lately for the ice to have changed them."""
        if not (trends := self._trends):
            return wanted
        since_s = now_s - self._neighbours.stale_s
        return [
            peer
            for peer in wanted
            if peer.address not in trends or trends[peer.address].t_s <= since_s or not self._is_watched(peer)
        ]

    def keeps(self, peer: Peer, now_s: float, range_m: float) -> bool:
        """Whether a result is to become a reading. Short of a jump, earlier ones decide, so noise does not pick it."""
        if peer.link is None or not self._is_watched(peer):
            self.forget(peer)
            return True
        slant_m = peer.link.slant_m
        _, mean_m = self._trends.get(peer.address, (now_s, slant_m))
        if (sigmas := abs(range_m - slant_m) / self._noise_m) > JUMP_SIGMAS:
            mean_m = range_m
        if sigmas > STIR_SIGMAS:
            self._stirred_s = now_s - 1.0  # readings are dated in whole seconds
        self._trends[peer.address], peer.tries = _Trend(now_s, mean_m + GAIN * (range_m - mean_m)), 0
        return abs(mean_m - slant_m) > DRIFT_SIGMAS * self._noise_m

    def forget(self, peer: Peer) -> None:
        self._trends.pop(peer.address, None)

    def _is_watched(self, peer: Peer) -> bool:
        if peer.link is None or peer.link.disputed or peer.link.t_s < self._stirred_s:
            return False
        ledger, held = self._ledger, len(peer.readings)
        has_share = held == KEPT_READINGS and ledger.has_share(peer.address)
        return has_share or not ledger.load.affords(peer.address, held + 1)
