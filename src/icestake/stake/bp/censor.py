"""Sends a belief only when it has changed enough to matter, and as a heartbeat."""

import math

import numpy as np

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.belief import Belief
from icestake.stake.bp.mode import NOW, adopt
from icestake.stake.core.particles import CLOUD_BYTES, new_clouds, pack_cloud, sigma_code, spread, unpack_cloud
from icestake.stake.gnss.receiver import coarseness
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import CONFIRMED, MAX_MODES, MISFIT_UNITS
from icestake.stake.radio.outbox import Outbox

YOUNG_ROUNDS = 60  # a mesh that is new, or was just shaken, takes a step in every round for this long
WIDE_M, WIDE_ROUNDS = 0.9, 120  # ... and for longer while the belief is still this wide
CHANGE_M = 0.1  # later, a smaller move than this waits for the heartbeat; nothing lowers this floor
GREETING_ROUNDS = 4
SHAKEN_M = 0.4
SHEARED_M = 2.0  # ice that has lately sheared this far would outrun a settled mesh
HEARTBEAT_ROUNDS = 10
RIDE_ROUNDS = 7  # from then on the heartbeat takes any frame that is going anyway
HEARTBEAT_M = 0.06  # the heartbeat quickens so that the ice moves this far between two, on average
MIRRORED_ROUNDS = 6  # two modes that last less than this are only the anchors arriving one by one
ESTABLISHED_ROUNDS, AHEAD = 15, 4.0  # a belief this old goes ahead of anchor records, by this much rank
AWAITED = 12.0  # and one that restarted peers are waiting for goes ahead of range lists too
TIE_POINT_M = 0.16
TIE_POINT_ROUNDS = 10


class Censor:
    def __init__(self, belief: Belief, anchors: Anchors, outbox: Outbox, model: Model, address: int, always: bool):
        self._belief, self._anchors, self._outbox, self._model = belief, anchors, outbox, model
        self._address, self._always = address, always
        self._packed = np.zeros((MAX_MODES, CLOUD_BYTES), np.uint8)
        self._cloud, self._tie_point = new_clouds(), new_clouds()
        self._sent = self._shaken = self._wanted_until = 0
        self._tied = -TIE_POINT_ROUNDS
        self._tie_point_m2 = 1.0
        self._drift_m = 0.0  # carried over, or traffic would double at the speed that first fills a round
        self._told_modes = 0
        self._offered = False
        self._offered_round = self._rejoined_round = self._rejoined = 0
        self.settled = False

    def rejoin(self, absent_s: float) -> None:
        """A peer is back. If several are, the ice may have bent the mesh meanwhile; one is a link's outage."""
        now = self._outbox.round
        if absent_s * self._model.bound_m_per_s > SHAKEN_M:
            self._rejoined = self._rejoined + 1 if now < self._rejoined_round + HEARTBEAT_ROUNDS else 1
            self._rejoined_round = now
            if self._rejoined > 1:
                self._shaken = now

    def greet(self) -> None:
        """A peer has restarted, and can resume only by its peers' beliefs."""
        self._wanted_until = self._outbox.round + GREETING_ROUNDS

    def offer(self) -> None:
        """Puts the belief in the outbox if it is due."""
        belief, now = self._belief, self._outbox.round
        modes, self._offered, self.settled = belief.modes, False, False
        rounds, self._offered_round = now - self._offered_round, now
        if not modes or (belief.choice.mirrored and belief.choice.age < MIRRORED_ROUNDS):
            if self._told_modes:
                self._told_modes = 0
                self._outbox.post(wire.BELIEF, None, b"", eager=2)
            return
        moved_m = max(mode.moved_m for mode in modes)
        if moved_m > SHAKEN_M or belief.errors.lag.outrun_m > SHEARED_M:
            self._shaken = now
        self._drift_m += rounds * self._model.round_s * self._anchors.beacons.sure_m_per_s
        due = self._due(now, moved_m)
        if not due and now - self._sent < RIDE_ROUNDS:
            self._outbox.withdraw(wire.BELIEF, None)
            return
        model = self._model
        for i, mode in enumerate(modes):
            pack_cloud(mode.rows[NOW], model.origin, model.position_unit_m, self._address + now, self._packed[i])
        rank = -AWAITED if belief.choice.awaited else -AHEAD if belief.choice.age > ESTABLISHED_ROUNDS else 0.0
        # Peers would heed a wider stake less than it heeds them, and a wrong side would then drive the mesh along.
        width_m = math.sqrt(max(max(mode.width_m for mode in modes) ** 2 - belief.choice.rival_m2, 0.0))
        flags = CONFIRMED * belief.choice.confirmed | belief.flags
        head = bytes(
            (
                flags,
                sigma_code(max(belief.errors.least_width_m, width_m)),
                min(int(belief.misfit * MISFIT_UNITS + 0.618 * now % 1), 63) | belief.choice.hearsay << 6,
            )
        )
        news_m = belief.errors.slip.jolt_m, belief.errors.lag.sheared_m  # rounded down, or loops would feed them
        tail = bytes(sigma_code(each) - 1 if each > 2 * SHAKEN_M else 0 for each in news_m).rstrip(b"\0")
        self._outbox.post(wire.BELIEF, None, head + self._packed[: len(modes)].tobytes() + tail, int(due), rank)
        self._offered = True

    def _due(self, now: int, moved_m: float) -> bool:
        belief, silent = self._belief, now - self._sent
        if self._always or len(belief.modes) != self._told_modes:
            return True
        age, is_wide = now - max(belief.choice.reseated, self._shaken), belief.modes[0].width_m >= WIDE_M
        self.settled = now >= self._wanted_until and age >= (
            WIDE_ROUNDS if is_wide and not belief.choice.mirrored else YOUNG_ROUNDS
        )
        if belief.choice.mirrored:
            return silent >= HEARTBEAT_ROUNDS
        return not self.settled or silent >= HEARTBEAT_ROUNDS or moved_m > CHANGE_M or self._drift_m > HEARTBEAT_M

    def settle(self, unheard: bool) -> None:
        """After sending: goes on from what was sent. A stake that nobody listens to goes on as if it had."""
        outbox, model = self._outbox, self._model
        stepped = self._offered and (unheard or outbox.was_sent(wire.BELIEF, None))
        if stepped:
            outbox.withdraw(wire.BELIEF, None)
            self._drift_m = min(max(self._drift_m - HEARTBEAT_M, 0.0), HEARTBEAT_M)
            modes = self._belief.modes
            self._sent, self._told_modes = outbox.round, len(modes)
            for mode, packed in zip(modes, self._packed, strict=False):
                unpack_cloud(packed, model.origin, model.position_unit_m, self._cloud)
                adopt(mode.clouds, self._cloud)
        self._belief.end_round(stepped, self.settled)

    def tie_point(self) -> None:
        """A GPS stake tells everyone where the mesh has it, when that has changed."""
        model, now = self._model, self._outbox.round
        hurried = model.round_s * model.bound_m_per_s > TIE_POINT_M
        if (tie_point := self._belief.tie_point(not hurried)) is None:
            return
        stale_m2 = spread(tie_point.cloud, self._tie_point, -1.0)[0]  # old particles only widen regions, by this much
        moved_m = max(abs(tie_point.cloud[0] - self._tie_point[0]), math.sqrt(stale_m2))
        coarser = coarseness(model) if self.settled else 1.0  # a young mesh narrows by its tie points
        moved_m /= coarser
        if not 0.4 < tie_point.loose_m2 / self._tie_point_m2 < 2.5:
            moved_m += TIE_POINT_M
        if not self._anchors.beacons.tied:
            moved_m = math.inf
        is_rested = hurried or now - self._tied >= coarser * TIE_POINT_ROUNDS
        if coarser * moved_m > 10 * TIE_POINT_M or (moved_m > TIE_POINT_M and is_rested):
            self._tie_point[:], self._tied = tie_point.cloud, now
            self._tie_point_m2 = tie_point.loose_m2
            packed = np.zeros(CLOUD_BYTES, np.uint8)
            pack_cloud(self._tie_point, model.origin, model.position_unit_m, now, packed)
            self._anchors.beacons.announce_tie_point(
                bytes((sigma_code(math.sqrt(tie_point.loose_m2)),)) + packed.tobytes()
            )
