"""Which mesh a stake is in, and how two meshes become one.

A mesh keeps the world's coordinates as of its founding, so two that were founded apart differ by all the drift between.
Each is named by the era of its founding, and the beliefs and tie points of one are never read in another. Where two
meet, the older one's stakes say what takes their mesh to the world. The younger one's go over to it, a hop at a time,
and each keeps its place in the world.
"""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.datum import Datum
from icestake.stake.bp.mode import NOW, SHIFT, TOLD, Mode
from icestake.stake.core.particles import CLOUD_BYTES, Cloud, new_clouds, pack_cloud, unpack_cloud
from icestake.stake.gnss.beacons import FIX_ERROR, PATH, TIE_POINT, TIED
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

ERA_M, ERA_ROUNDS = 2.5, 8  # an era lasts until the fastest ice has moved this far, and at least so many rounds
ERA_BYTES = 2
INVITATION_ROUNDS = 4  # for which one stands


class Saved(NamedTuple):
    """Where a mesh had the stake before a restart."""

    cloud: Cloud
    era: int


class Meshes:
    def __init__(self, neighbours: Neighbours, anchors: Anchors, datum: Datum, outbox: Outbox, model: Model) -> None:
        self._neighbours, self._beacons, self._datum = neighbours, anchors.beacons, datum
        self._outbox, self._model = outbox, model
        self._era_s = max(ERA_M / model.bound_m_per_s, ERA_ROUNDS * model.round_s)
        self.era = 0  # of the mesh that holds the stake's modes, its tie points and its peers' clouds
        self._wanted = False  # a peer is in a younger mesh, or has just left one
        self._invited = -math.inf  # the round

    @property
    def tied(self) -> bool:
        """Whether the stake knows where its mesh is in the world."""
        table = self._beacons.table
        return bool(table[table[:, PATH] < math.inf, TIED].any())

    def enter(self, era: int) -> None:
        if era != self.era:
            self.era, self._outbox.era = era, era.to_bytes(ERA_BYTES, "little") if era else b""
            self._neighbours.table[:, MODES] = 0.0
            for kind in (wire.BELIEF, wire.INVITATION):
                self._outbox.withdraw(kind, None)
            for beacon in self._beacons.held.values():
                beacon.tie_point = b""
                self._outbox.withdraw(wire.TIE_POINT, beacon.tag)

    def found(self, now_s: float) -> None:
        """The stake has taken the world's coordinates for its own, which only a young mesh has."""
        era = min(max(int(now_s / self._era_s), 0), 256**ERA_BYTES - 1)
        if self.era < era - 1:
            self.enter(era)

    def hear(self, peer: Peer, sections: dict[int, bytes], modes: list[Mode], now_s: float, t_s: float) -> bool:
        """Takes the sections of a peer's message, and may move or empty `modes`. Returns whether the two share a mesh.

        Only tie points make a mesh worth keeping, so a stake without any goes to the first mesh that has some.
        """
        if not (sections.get(wire.BELIEF) or wire.TIE_POINT in sections or wire.INVITATION in sections):
            return True
        era = int.from_bytes(sections.get(wire.ERA, b"")[:ERA_BYTES], "little")
        if era != self.era and not self.tied:
            if wire.TIE_POINT in sections or not modes:
                modes.clear()
                self.enter(era)
        elif era < self.era and len(invitation := sections.get(wire.INVITATION, b"")) == CLOUD_BYTES:
            self._go_over(era, invitation, modes, now_s, t_s)
        self._wanted |= era > self.era or era == self.era < peer.era
        peer.era = era
        if era != self.era:
            self._neighbours.table[peer.slot, MODES] = 0.0
        return era == self.era

    def _go_over(self, era: int, invitation: bytes, modes: list[Mode], now_s: float, t_s: float) -> None:
        """Afterwards the shift to the world is the inviter's, here and at every tie point."""
        model, beacons, shift = self._model, self._beacons, new_clouds()
        unpack_cloud(np.frombuffer(bytearray(invitation), np.uint8), self._origin, model.position_unit_m, shift)
        shift[0] += modes[0].velocity * (now_s - t_s) if modes else 0.0
        for mode in modes:
            self._datum.correct(mode.rows[TOLD], mode.rows[SHIFT])
            mode.clouds[[TOLD, NOW]] += mode.rows[SHIFT] - shift
            mode.clouds[SHIFT] = shift
        for beacon in beacons.held.values():
            fix = beacons.clouds[beacon.slot, FIX_ERROR].copy()
            fix[0] = fix_at(beacons.table[beacon.slot], now_s, model.bound_m_per_s)[0]
            beacons.clouds[beacon.slot, TIE_POINT] = fix - shift
        self.enter(era)
        self._wanted = True

    @property
    def _origin(self) -> complex:
        """Of a shift on air."""
        return self._model.origin - self._model.centre

    def invite(self, modes: list[Mode]) -> None:
        """Gives the peers of a younger mesh what they need to come over. Call it once the modes are up to date."""
        now, outbox = self._neighbours.round, self._outbox
        is_standing = now < self._invited + INVITATION_ROUNDS
        if not (len(modes) == 1 and modes[0].age_s >= 0 and (is_standing or self._wanted)):
            outbox.withdraw(wire.INVITATION, None)
            return
        shift, packed = new_clouds(), np.zeros(CLOUD_BYTES, np.uint8)
        self._datum.correct(modes[0].rows[TOLD], shift)
        pack_cloud(shift, self._origin, self._model.position_unit_m, now, packed)
        if is_standing:
            outbox.reword(wire.INVITATION, None, packed.tobytes())
        else:
            self._invited, self._wanted = float(now), False
            outbox.post(wire.INVITATION, None, packed.tobytes(), eager=2)
            for tag in self._beacons.held:
                outbox.repeat(wire.TIE_POINT, tag)
