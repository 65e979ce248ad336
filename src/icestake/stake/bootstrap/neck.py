"""Carries a frame's place in the world across a neck: a line of stakes, over which patches cannot be aligned.

No baseline crosses such a line. A stake on it finds both ways in which its patch fits (`crossings`), and the piece
behind passes the two results on as one pose. A pose rests on ranges and anchors alone, so no belief can sway it.
"""

import cmath
import math

import numpy as np

from icestake.stake.bootstrap.baselines import PLACE_UNITS, Baselines
from icestake.stake.bootstrap.crossings import Crossings, Locate
from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.obstacle import (
    MOST_SHIFT_M,
    PLAY_M,
    WITNESSES,
    freed,
    is_freed,
    shows_obstacle,
    with_play,
)
from icestake.stake.bootstrap.odds import capped
from icestake.stake.bootstrap.patch import NOISE
from icestake.stake.bootstrap.path_lengths import ROAD_UNITS, STRIP_THIN, hop_noise, thinness
from icestake.stake.bootstrap.pose import HANDS, Pose, average, refine
from icestake.stake.core.gaussian import Gaussian, unit
from icestake.stake.core.particles import SIGMA_OF_CODE, Cloud, new_clouds, sigma_code
from icestake.stake.gnss.beacons import PATH, Beacons
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import RANGE, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

WAIT_ROUNDS = 3  # for baselines, before a stake takes a failed alignment for a neck
LONGEST_DETOUR = 1.4  # a crossing with this much more road than the best is left out
RESEND, RESEND_OLD, STALE_M = 0.03, 0.15, 0.3  # a chi-square, and a drift of the ice, that are worth sending
RESEND_TURN, RESEND_OLD_TURN = 0.05, 0.16  # and a share of the turn's variance: what each hop keeps back adds up
OLD_ROUNDS = 65  # by then the ranges have settled, and small changes can wait for a repeat
LINE_WIDTH = 0.1  # of the radio's range: a stake this near to the mirror's axis is one of the line
MISFIT = 20.0  # chi-square with the stake's baselines beyond which the pose is not believed

# Frame, pivot, each hand's place and heading, shift, turn, road, round.
_RECORD = wire.Fields(6, 22, 22, 24, 24, 16, 24, 24, 16, 8, 8, 14, 16)
_WARNING = b"\x01"  # after the pose, or alone: the sender sees signs of an obstacle
_TURN_ARM_M = 1000.0  # a turn goes on air as a width at this distance
_WIDTH_STEP = SIGMA_OF_CODE[1] / SIGMA_OF_CODE[0]


class Neck:
    def __init__(
        self,
        neighbours: Neighbours,
        frame: LocalFrame,
        beacons: Beacons,
        baselines: Baselines,
        outbox: Outbox,
        model: Model,
        locate: Locate,
    ) -> None:
        self._neighbours, self._frame, self._beacons, self._baselines = neighbours, frame, beacons, baselines
        self._outbox, self._model = outbox, model
        self._crossings = Crossings(neighbours, frame, baselines, model, locate)
        self.pose: Pose | None = None
        self._has_news = False  # an offer or a warning has changed, and the stake has a use for it
        self._is_crossing = self._warns = False
        self._warners: set[Peer] = set()
        self._offers: dict[Peer, tuple[int, Pose]] = {}  # each with the id of the peer's frame
        self._sent: tuple[int, Pose] | None = None
        self._needed_from = math.inf
        self._retractions = 4 if model.sheet.radio.collisions else 1  # a peer that missed all would see a neck for good
        # A hop adds less to a width than one step of its code. Stakes round at different points, so the sum is right.
        self._rounding = _WIDTH_STEP ** -(neighbours.address % 256 / 256)

    @property
    def changed(self) -> bool:
        """Whether an `update` is due."""
        return self._has_news or self._sees_obstacle() != self._warns

    @property
    def offset_m(self) -> float:
        """How far an obstacle at a neck may have shifted this stake, on whichever side of it."""
        return MOST_SHIFT_M if self._warns + len(self._warners) >= WITNESSES else 0.0

    def play_m(self, images: list[Gaussian]) -> float:
        """The allowance for an obstacle that leaves no sign, if the stake has these images.

        That shifts the line and the piece behind it together, so neither is a witness to the other.
        """
        if self.pose is not None and len(images) > 1:
            return PLAY_M
        if not self._is_at_neck:
            return 0.0
        witnesses = sum(self._is_on_axis(pose, images) for _, pose in self._offers.values())
        return PLAY_M if witnesses >= WITNESSES else 0.0

    def _is_on_axis(self, pose: Pose, images: list[Gaussian]) -> bool:
        place, twin = self._twins(pose)
        middle, normal = 0.5 * (place + twin), unit(place - twin)
        aside_m = min((abs(((each.mean - middle) / normal).real) for each in images), default=0.0)
        return aside_m < LINE_WIDTH * self._model.range_m

    @property
    def _is_at_neck(self) -> bool:
        """Whether the stake crosses the neck, or hears of a pose and has none."""
        return bool(self._offers) if self.pose is None else self._is_crossing

    def is_free(self, is_confirmed: bool) -> bool:
        """Whether the stake hangs on a neck that shows an obstacle. Its piece may then have turned by any angle.

        So may one there that has no pose, unless its own anchors have confirmed its place.
        """
        return is_freed(self.pose) if self.pose else bool(self.offset_m) and not is_confirmed

    def hear(self, peer: Peer, record: bytes) -> None:
        warns = len(record) % _RECORD.size == len(_WARNING)
        if warns != (peer in self._warners):
            self._warners ^= {peer}
            self._has_news |= self.pose is not None
        if len(record) - warns != _RECORD.size:
            self._has_news |= self._offers.pop(peer, None) is not None and self.pose is not None
        elif self._offers.get(peer) != (offer := self._unpack(record[: _RECORD.size])):
            self._offers[peer], self._has_news = offer, self._needed_from < math.inf

    def forget(self, peer: Peer) -> None:
        self.hear(peer, b"")

    def update(self, now_s: float, needed: bool, speed_m_per_s: float) -> None:
        """A pose is `needed` if the stake's own baselines do not say where its frame lies."""
        patch, now = self._frame.patch, self._neighbours.round
        self.pose, self._has_news = None, False
        if needed and patch is not None and self._frame.footed:
            self._needed_from = min(self._needed_from, now)
            crossings = self._crossings.poses(patch, now_s) if now >= self._needed_from + WAIT_ROUNDS else []
            self._is_crossing = bool(crossings)
            if crossings or self._offers:
                self.pose = self._fuse(crossings, complex(patch.points[0]))
        else:
            self._needed_from = math.inf
        warned, self._warns = self._warns, self._sees_obstacle()
        if self.pose and self.offset_m:
            self.pose = freed(self.pose)
        self._tell(speed_m_per_s, warned != self._warns)

    def _sees_obstacle(self) -> bool:
        return self._is_at_neck and shows_obstacle(self._frame.blamed_links(), self._model.nlos_share)

    def mirror(self) -> tuple[complex, complex] | None:
        """A place and its image, if a peer offers a pose. That shows the axis even to a stake without a patch."""
        pose = min((pose for _, pose in self._offers.values()), key=lambda each: each.turn_rad2, default=None)
        return None if pose is None else self._twins(pose)

    def _twins(self, pose: Pose) -> tuple[complex, complex]:
        points = (pose.pivot + self._model.range_m * way for way in (1, 1j))
        return max(((pose.in_world(0, z), pose.in_world(1, z)) for z in points), key=lambda two: abs(two[0] - two[1]))

    def images(self, now_s: float, speed_m_per_s: float) -> tuple[float, Cloud] | None:
        """The log-odds of the right hand by the stake's baselines, and its place for each. None if neither fits."""
        pose, patch, beacons = self.pose, self._frame.patch, self._beacons
        if pose is None or patch is None:
            return None
        pose = with_play(pose)
        shift_m2 = pose.shift_m2 + (speed_m_per_s * (now_s - pose.resected_s)) ** 2
        known = beacons.table, beacons.clouds, self._baselines.own, complex(patch.points[0]), now_s
        clouds, chi = new_clouds(2), []
        for hand in HANDS:
            prior = hand, pose.pivot, pose.places[hand], pose.headings[hand], shift_m2, pose.turn_rad2
            chi.append(refine(*(*prior, *known), self._model.bound_m_per_s, clouds[hand]))
        if not (min(chi) < MISFIT and np.isfinite(clouds).all()):
            return None
        return capped(chi[1] - chi[0]), clouds

    def _fuse(self, crossings: list[Pose], me: complex) -> Pose | None:
        """Like a baseline, a pose comes only from peers nearer to its source, so it never goes round a loop."""
        links, radio_m, paths_m = self._frame.links, self._model.range_m, self._beacons.table[:, PATH]
        ranges_m = self._neighbours.table[:, RANGE]
        offers = [
            (pose, peer)
            for peer, (frame_id, pose) in self._offers.items()
            if peer.patch and peer.patch[0] == frame_id and ranges_m[peer.slot] and links[peer.slot, NOISE]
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
        fused = average(poses, me, road_m)  # the firmest prevails, though it may only have missed an obstacle
        return freed(fused) if any(is_freed(pose) for pose, _ in parents) else fused

    def _tell(self, speed_m_per_s: float, is_urgent: bool) -> None:
        pose, frame, warning = self.pose, self._frame, _WARNING * self._warns
        if pose is None or frame.patch is None:
            if self._sent or is_urgent:
                self._sent = None
                self._outbox.post(wire.POSE, None, warning, eager=max(1 + self._warns, self._retractions))
            return
        if self._sent and self._sent[0] == frame.id and not is_urgent:
            sent, old = self._sent[1], self._neighbours.round >= self._needed_from + OLD_ROUNDS
            if (
                pose.apart(sent, complex(frame.patch.points[0])) < (RESEND_OLD if old else RESEND)
                and abs(math.log(pose.turn_rad2 / sent.turn_rad2)) < (RESEND_OLD_TURN if old else RESEND_TURN)
                and 0.9 < pose.road_m / sent.road_m < 1.1
                and speed_m_per_s * (pose.resected_s - sent.resected_s) < STALE_M
            ):
                self._outbox.reword(wire.POSE, None, self._pack(pose) + warning)
                return
        self._sent = frame.id, pose
        self._outbox.post(wire.POSE, None, self._pack(pose) + warning, eager=2)

    def _pack(self, pose: Pose) -> bytes:
        model = self._model
        pivot = pose.pivot * PLACE_UNITS / model.range_m
        fields = [self._frame.id, pivot.real + 2**21, pivot.imag + 2**21]
        for place, heading in zip(pose.places, pose.headings, strict=True):
            code = (place - model.origin) / model.position_unit_m
            fields += code.real, code.imag, round(cmath.phase(heading) / math.tau * 2**16) % 2**16
        widths_m2 = pose.shift_m2, pose.turn_rad2 * _TURN_ARM_M**2
        fields += (sigma_code(self._rounding * math.sqrt(m2)) for m2 in widths_m2)
        fields += pose.road_m * ROAD_UNITS / model.range_m, round(pose.resected_s / model.round_s) % 2**16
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
