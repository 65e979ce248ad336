"""Carries a frame's place in the world across a neck: a line of stakes, over which patches cannot be aligned.

No vector crosses such a line. A stake next to it lays its patch along the line in both ways that fit, and the piece
behind passes the two results on as one pose. A pose rests on ranges and landmarks alone, so no belief can sway it.
"""

import cmath
import math
from collections.abc import Callable

import numpy as np

from icestake.stake import wire
from icestake.stake.beacons import PATH, Beacons
from icestake.stake.frames import LocalFrame
from icestake.stake.gaussian import unit
from icestake.stake.linalg import Floats
from icestake.stake.model import Model
from icestake.stake.neighbours import Neighbours, Peer, tag_of
from icestake.stake.outbox import Outbox
from icestake.stake.particles import SIGMA_OF_CODE, Cloud, new_clouds, sigma_code, spread
from icestake.stake.patch import NOISE, Line, Patch, shared_line
from icestake.stake.pose import HANDS, Pose, average, handed, refine
from icestake.stake.vectors import PLACE_UNITS, ROAD, ROAD_UNITS, STRIP_THIN, Vectors, hop_noise, thinness

WAIT_ROUNDS = 3  # for vectors, before a stake takes a failed alignment for a neck
MOST_CROSSINGS = 4
LOOSEST_RAD = 0.25  # a looser hinge says no more than the road does
TIP_TURN = 2.0  # measured: a patch at a tip of the ice turns this much more, in variance, than its landmarks say
ROAD_PER_RAD = 30.0  # radio ranges: a loose crossing counts as further from the neck, so it listens to firmer ones
ON_THE_LINE = 2.0  # ... as does one by way of a peer on the line, whose patch can fold there
LONGEST_DETOUR = 1.4  # a crossing with this much more road than the best is left out
RESEND, STALE_M = 0.03, 0.3  # a chi-square, and a drift of the ice, that are worth sending
RESEND_TURN, RESEND_OLD_TURN = 0.05, 0.16  # and a share of the turn's variance: what each hop keeps back adds up
OLD_ROUNDS = 30  # by then the patches have settled, and small changes can wait for a repeat
MISFIT = 20.0  # chi-square with the stake's vectors beyond which the pose is not believed
MIRROR_GAP = 28.0  # chi-square by which a hand must lose to be dropped

# Frame, pivot, each hand's place and heading, shift, turn, road, round.
_RECORD = wire.Fields(6, 22, 22, 24, 24, 16, 24, 24, 16, 8, 8, 14, 16)
_TURN_ARM_M = 1000.0  # a turn goes on air as a width at this distance
_WIDTH_STEP = SIGMA_OF_CODE[1] / SIGMA_OF_CODE[0]

Locate = Callable[[Floats, complex, float], Cloud | None]  # a point's place in the world, by a frame's vectors


class Neck:
    def __init__(
        self,
        neighbours: Neighbours,
        frame: LocalFrame,
        beacons: Beacons,
        vectors: Vectors,
        outbox: Outbox,
        model: Model,
        locate: Locate,
    ) -> None:
        self._neighbours, self._frame, self._beacons, self._vectors = neighbours, frame, beacons, vectors
        self._outbox, self._model, self._locate = outbox, model, locate
        self.pose: Pose | None = None
        self.changed = False  # an offer has, and the stake has a use for it
        self._offers: dict[Peer, tuple[int, Pose]] = {}  # each with the id of the peer's frame
        self._sent: tuple[int, Pose] | None = None
        self._needed_from = math.inf
        # A hop adds less to a width than one step of its code. Stakes round at different points, so the sum is right.
        self._rounding = _WIDTH_STEP ** -(neighbours.address % 256 / 256)

    def hear(self, peer: Peer, record: bytes) -> None:
        if len(record) != _RECORD.size:
            self.forget(peer)
        elif self._offers.get(peer) != (offer := self._unpack(record)):
            self._offers[peer], self.changed = offer, self._needed_from < math.inf

    def forget(self, peer: Peer) -> None:
        if self._offers.pop(peer, None):
            self.changed = self.pose is not None or self.changed

    def update(self, now_s: float, needed: bool, speed_m_per_s: float) -> None:
        """A pose is `needed` if the stake's own vectors do not say where its frame lies."""
        patch, now = self._frame.patch, self._neighbours.round
        self.pose, self.changed = None, False
        if needed and patch is not None:
            self._needed_from = min(self._needed_from, now)
            crossings = self._crossings(patch, now_s) if now >= self._needed_from + WAIT_ROUNDS else []
            if crossings or self._offers:
                self.pose = self._fuse(crossings, complex(patch.points[0]))
        else:
            self._needed_from = math.inf
        self._tell(speed_m_per_s)

    def mirror(self) -> tuple[complex, complex] | None:
        """A place and its image, if a peer offers a pose. That shows the axis even to a stake without a patch."""
        pose = min((pose for _, pose in self._offers.values()), key=lambda each: each.turn_rad2, default=None)
        if pose is None:
            return None
        points = (pose.pivot + self._model.range_m * way for way in (1, 1j))
        return max(((pose.in_world(0, z), pose.in_world(1, z)) for z in points), key=lambda two: abs(two[0] - two[1]))

    def images(self, now_s: float, speed_m_per_s: float) -> list[Cloud]:
        """The stake's place for each hand, best first. Its vectors may rule out one hand, or both."""
        pose, patch, beacons = self.pose, self._frame.patch, self._beacons
        if pose is None or patch is None:
            return []
        shift_m2 = pose.shift_m2 + (speed_m_per_s * (now_s - pose.sighted_s)) ** 2
        known = beacons.table, beacons.clouds, self._vectors.own, complex(patch.points[0]), now_s
        clouds, chi = new_clouds(2), []
        for hand in HANDS:
            prior = hand, pose.pivot, pose.places[hand], pose.headings[hand], shift_m2, pose.turn_rad2
            chi.append(refine(*(*prior, *known), self._model.bound_m_per_s, clouds[hand]))
        if not (min(chi) < MISFIT and np.isfinite(clouds).all()):
            return []
        return [clouds[hand] for hand in np.argsort(chi) if chi[hand] < min(chi) + MIRROR_GAP]

    def _crossings(self, patch: Patch, now_s: float) -> list[Pose]:
        """Poses by way of the peers that have landmarks, and share only a line with this stake's patch."""
        frame, lines = self._frame, []
        for peer in self._neighbours.peers.values():
            if peer.patch and not frame.links[peer.slot, NOISE]:
                vectors = self._vectors.offered_by(peer)
                if np.count_nonzero(vectors[:, ROAD] < math.inf) > 2:
                    line = shared_line(frame.patch_of(peer), patch)
                    if line and line.turn_rad2 < LOOSEST_RAD**2:
                        lines.append((line, vectors, ON_THE_LINE if tag_of(peer.address) in patch.tags else 1.0))
        lines.sort(key=lambda each: each[0].turn_rad2 * each[2] ** 2)
        return [pose for each in lines[:MOST_CROSSINGS] if (pose := self._cross(*each, now_s))]

    def _cross(self, line: Line, vectors: Floats, detour: float, now_s: float) -> Pose | None:
        radio_m = self._model.range_m
        arm_m = 0.5 * radio_m
        middle = self._locate(vectors, line.their_middle, now_s)
        ahead = self._locate(vectors, line.their_middle + arm_m * line.their_direction, now_s)
        if middle is None or ahead is None:
            return None
        (v, b), (turn_v, turn_b) = spread(middle, middle, 0.0), spread(ahead, middle, -1.0)
        headings = tuple(unit(ahead[0] - middle[0]) / handed(hand, line.direction) for hand in HANDS)
        shift_m2 = line.shift_m2 + v + abs(b)
        turn_rad2 = line.turn_rad2 + TIP_TURN * (turn_v + abs(turn_b)) / arm_m**2
        road_m = detour * ROAD_PER_RAD * radio_m * math.sqrt(turn_rad2)
        return Pose(line.middle, (complex(middle[0]),) * 2, headings, shift_m2, turn_rad2, road_m, now_s)

    def _fuse(self, crossings: list[Pose], me: complex) -> Pose | None:
        """Like a vector, a pose comes only from peers nearer to its source, so it never goes round a loop."""
        links, radio_m, paths_m = self._frame.links, self._model.range_m, self._beacons.table[:, PATH]
        offers = [
            (pose, peer)
            for peer, (frame_id, pose) in self._offers.items()
            if peer.patch and peer.patch[0] == frame_id and peer.flat_m and links[peer.slot, NOISE]
        ]
        roads_m = [pose.road_m + peer.flat_m + radio_m / ROAD_UNITS for pose, peer in offers]
        road_m = min(roads_m + [pose.road_m for pose in crossings], default=math.inf)
        if road_m > 3.0 * paths_m[paths_m < math.inf].max(initial=0.0) + 8.0 * radio_m:
            return None
        parents = [(pose, peer) for pose, peer in offers if pose.road_m < road_m - min(peer.flat_m, 0.2 * radio_m)]
        poses = [pose for pose in crossings if pose.road_m <= LONGEST_DETOUR * road_m]
        thin, independent = thinness(self._neighbours.table), math.sqrt(len(parents))
        if self._frame.narrow:  # parents' hops are partly independent, except in a strip: there they have one road
            thin, independent = max(thin, STRIP_THIN), 1.0
        for pose, peer in parents:
            shift_m2, turn_rad2 = (each / independent for each in hop_noise(links[peer.slot], thin))
            poses.append(pose.through(links[peer.slot], shift_m2, turn_rad2))
        return average(poses, me, road_m)

    def _tell(self, speed_m_per_s: float) -> None:
        pose, frame = self.pose, self._frame
        if pose is None or frame.patch is None:
            if self._sent:
                self._sent = None
                self._outbox.post(wire.POSE, None, b"", eager=1)
            return
        if self._sent and self._sent[0] == frame.id:
            sent, old = self._sent[1], self._neighbours.round >= self._needed_from + OLD_ROUNDS
            if (
                pose.apart(sent, complex(frame.patch.points[0])) < RESEND
                and abs(math.log(pose.turn_rad2 / sent.turn_rad2)) < (RESEND_OLD_TURN if old else RESEND_TURN)
                and 0.9 < pose.road_m / sent.road_m < 1.1
                and speed_m_per_s * (pose.sighted_s - sent.sighted_s) < STALE_M
            ):
                self._outbox.reword(wire.POSE, None, self._pack(pose))
                return
        self._sent = frame.id, pose
        self._outbox.post(wire.POSE, None, self._pack(pose), eager=2)

    def _pack(self, pose: Pose) -> bytes:
        model = self._model
        pivot = pose.pivot * PLACE_UNITS / model.range_m
        fields = [self._frame.id, pivot.real + 2**21, pivot.imag + 2**21]
        for place, heading in zip(pose.places, pose.headings, strict=True):
            code = (place - model.origin) / model.position_unit_m
            fields += code.real, code.imag, round(cmath.phase(heading) / math.tau * 2**16) % 2**16
        widths_m2 = pose.shift_m2, pose.turn_rad2 * _TURN_ARM_M**2
        fields += (sigma_code(self._rounding * math.sqrt(m2)) for m2 in widths_m2)
        fields += pose.road_m * ROAD_UNITS / model.range_m, round(pose.sighted_s / model.round_s) % 2**16
        return _RECORD.pack(*fields)

    def _unpack(self, record: bytes) -> tuple[int, Pose]:
        model = self._model
        frame_id, x, y, *hands, shift, turn, road, stamp = _RECORD.unpack(record)
        return frame_id, Pose(
            complex(x - 2**21, y - 2**21) * model.range_m / PLACE_UNITS,
            tuple(model.origin + model.position_unit_m * complex(hands[at], hands[at + 1]) for at in (0, 3)),
            tuple(cmath.rect(1.0, code * math.tau / 2**16) for code in hands[2::3]),
            SIGMA_OF_CODE[shift] ** 2,
            (SIGMA_OF_CODE[turn] / _TURN_ARM_M) ** 2,
            road * model.range_m / ROAD_UNITS,
            self._beacons.unwrap(stamp) * model.round_s,
        )
