"""Where a pose starts: a stake by a neck finds its frame in that of a peer beyond, which its baselines place."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.baselines import Baselines
from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.patch import NOISE, Patch, shared_line
from icestake.stake.bootstrap.path_lengths import ROAD
from icestake.stake.bootstrap.pose import HANDS, Pose, handed
from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import unit
from icestake.stake.core.particles import Cloud, spread
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import Neighbours, Peer, tag_of

MOST_CROSSINGS = 4
LOOSEST_RAD = 0.25  # a looser hinge says no more than the road does
RANGE_MISS = 0.15  # of the radio's range: few NLOS paths are longer
TIP_TURN = 1.5  # measured: a patch at a tip of the ice turns this much more, in variance, than its anchors say
ROAD_PER_RAD = 30.0  # radio ranges: a loose crossing counts as further from the neck, so it listens to firmer ones
ON_THE_LINE = 2.0  # ... as does one by way of a peer on the line, whose patch can fold there

Locate = Callable[[Floats, complex, float], Cloud | None]  # a point's place in the world, by a frame's baselines


class _Span(NamedTuple):
    peer: Peer
    pose: Pose  # in the peer's frame
    detour: float


class Crossings:
    def __init__(self, neighbours: Neighbours, frame: LocalFrame, baselines: Baselines, model: Model, locate: Locate):
        self._neighbours, self._frame, self._baselines = neighbours, frame, baselines
        self._model, self._locate = model, locate
        self._evidence: object = None  # the patches behind the spans
        self._spans: list[_Span] = []

    def poses(self, patch: Patch, now_s: float) -> list[Pose]:
        """By way of the peers that have anchors, and share only a line with this stake's patch."""
        frame, peers, beyond = self._frame, self._neighbours.peers.values(), {}
        for peer in peers:
            if peer.patch and not frame.links[peer.slot, NOISE] and not self._neighbours.is_parted(peer):
                baselines = self._baselines.offered_by(peer)
                if np.count_nonzero(baselines[:, ROAD] < math.inf) > 2:
                    beyond[peer] = baselines
        if not beyond:
            self._evidence = None
            return []
        evidence = frame.built_s, [(peer, peer.patch) for peer in beyond]
        if evidence != self._evidence:
            self._evidence, self._spans = evidence, self._span(patch, {peer: frame.patch_of(peer) for peer in beyond})
        return [pose for span in self._spans if (pose := self._cross(span, beyond[span.peer], now_s))]

    def _span(self, patch: Patch, patches: dict[Peer, Patch]) -> list[_Span]:
        """Lays the patch along the line that it shares with each peer's."""
        spans, me = [], complex(patch.points[0])
        for peer, theirs in patches.items():
            if not (line := shared_line(theirs, patch)) or line.turn_rad2 > LOOSEST_RAD**2:
                continue
            headings = tuple(line.their_direction / handed(hand, line.direction) for hand in HANDS)
            pose = Pose(line.middle, (line.their_middle,) * 2, headings, line.shift_m2, line.turn_rad2, 0, 0)
            if self._fits_range(pose, me, peer, theirs):
                spans.append(_Span(peer, pose, ON_THE_LINE if tag_of(peer.address) in patch.tags else 1.0))
        return sorted(spans, key=lambda span: span.pose.turn_rad2 * span.detour**2)[:MOST_CROSSINGS]

    def _fits_range(self, pose: Pose, me: complex, peer: Peer, theirs: Patch) -> bool:
        """A peer's patch may still have the line where it stood before it was moved, and this stake with it."""
        miss_m = float(min(abs(abs(pose.in_world(hand, me) - theirs.points[0]) - peer.flat_m) for hand in HANDS))
        return not peer.flat_m or miss_m < RANGE_MISS * self._model.range_m + 3.0 * math.sqrt(pose.variance_at(me))

    def _cross(self, span: _Span, baselines: Floats, now_s: float) -> Pose | None:
        radio_m, pose = self._model.range_m, span.pose
        arm_m, origin = 0.5 * radio_m, pose.places[0]
        middle, ahead, left = (self._locate(baselines, origin + arm_m * way, now_s) for way in (0j, 1 + 0j, 1j))
        if middle is None or ahead is None or left is None:
            return None
        rotation = unit(ahead[0] - middle[0])
        flip = int(((left[0] - middle[0]) / rotation).imag < 0)
        pose = pose.onto(rotation, complex(middle[0]) - rotation * handed(flip, origin), flip)
        turns = ((ahead - middle)[1:] / (arm_m * rotation)).imag
        tip_rad2 = float(np.mean(turns**2)) + 1e-12
        lever = complex(np.mean(middle[1:] * turns)) / tip_rad2  # a loose tip swings about a point well inside the ice
        middle[1:] -= lever * turns
        v, b = spread(middle, middle, 0.0)
        right, mirrored = (pose.in_frame(hand, complex(middle[0]) + 1j * lever) for hand in HANDS)
        shift_m2 = v + abs(b) + tip_rad2 * abs(0.5 * (right - mirrored)) ** 2
        pose = pose.jointed(0.5 * (right + mirrored), shift_m2, TIP_TURN * tip_rad2)
        return pose._replace(road_m=span.detour * ROAD_PER_RAD * radio_m * math.sqrt(pose.turn_rad2), resected_s=now_s)
