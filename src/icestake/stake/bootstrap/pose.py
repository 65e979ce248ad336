"""Where a local frame lies in the world if it is right-handed, and where if it is left-handed."""

import cmath
import math
from typing import NamedTuple

import numpy as np

from icestake.stake.bootstrap.patch import FLIP, PIVOT, ROTATION, SHIFT
from icestake.stake.bootstrap.path_lengths import BX, BY, PX, PY, ROAD, V
from icestake.stake.core import particles
from icestake.stake.core.arrays import Floats, Points
from icestake.stake.core.gaussian import colour, dot, mahalanobis2, solve, unit
from icestake.stake.core.jit import inner, kernel
from icestake.stake.core.linalg import factor, substitute
from icestake.stake.core.particles import PARTICLES, Cloud, draws
from icestake.stake.gnss.beacons import BASELINE_DRAWS, FIX_ERROR, PATH, VARIANCE
from icestake.stake.gnss.kriging import fix_at

HANDS = (0, 1)  # right and left
AGREEING = 16.0  # chi-square within which two poses are averaged
USUAL_DISSENT = 0.5  # a chi-square that the variances of lines and hops already allow for
FIRMEST = 3.0  # weights go by this power of the precision: a looser pose has the firmer one's error, and more
SAG = 1.5  # a turn moves a stake along an arc: this many times the turn's variance, times the arm, covers its sag


@kernel
def handed(hand: int, z: complex) -> complex:
    return z.conjugate() if hand else z


class Pose(NamedTuple):
    """Its error, the same for both hands, is a turn about `pivot` and an independent shift."""

    pivot: complex  # in the frame
    places: tuple[complex, ...]  # of the pivot in the world, for each hand
    headings: tuple[complex, ...]  # of the frame's x axis in the world, for each hand
    shift_m2: float
    turn_rad2: float
    road_m: float  # from the neck
    resected_s: float  # when the places were true

    def in_world(self, hand: int, point: complex) -> complex:
        return self.places[hand] + self.headings[hand] * handed(hand, point - self.pivot)

    def in_frame(self, hand: int, place: complex) -> complex:
        return self.pivot + handed(hand, (place - self.places[hand]) / self.headings[hand])

    def variance_at(self, point: complex) -> float:
        """Sideways, where it is largest."""
        return self.shift_m2 + self.turn_rad2 * abs(point - self.pivot) ** 2

    def through(self, link: Points, shift_m2: float, turn_rad2: float) -> "Pose":
        """A peer's pose as that of my frame, with the error that the map between the two adds."""
        rotation, flip = complex(link[ROTATION]), int(link[FLIP].real)
        return self._replace(
            pivot=rotation * handed(flip, self.pivot) + complex(link[SHIFT]),
            places=tuple(self.places[hand ^ flip] for hand in HANDS),
            headings=tuple(self.headings[hand ^ flip] / handed(hand, rotation) for hand in HANDS),
        ).jointed(complex(link[PIVOT]), shift_m2, turn_rad2)

    def jointed(self, joint: complex, shift_m2: float, turn_rad2: float) -> "Pose":
        """With a further error. Two turns about two points are one turn about a point between, and a shift."""
        share = turn_rad2 / (self.turn_rad2 + turn_rad2)
        pivot = self.pivot + share * (joint - self.pivot)
        return self._replace(
            pivot=pivot,
            places=tuple(self.in_world(hand, pivot) for hand in HANDS),
            shift_m2=self.shift_m2 + shift_m2 + share * self.turn_rad2 * abs(joint - self.pivot) ** 2,
            turn_rad2=self.turn_rad2 + turn_rad2,
        )

    def onto(self, rotation: complex, shift: complex, flip: int) -> "Pose":
        """The same pose after a map of the world. A mirror swaps the hands."""
        return self._replace(
            places=tuple(rotation * handed(flip, self.places[hand ^ flip]) + shift for hand in HANDS),
            headings=tuple(rotation * handed(flip, self.headings[hand ^ flip]) for hand in HANDS),
        )

    def apart(self, other: "Pose", point: complex) -> float:
        """The chi-square between two poses around a point, for the hand in which they differ more."""
        shift_m2, turn_rad2 = self.variance_at(point) + other.variance_at(point), self.turn_rad2 + other.turn_rad2
        return max(
            abs(self.in_world(hand, point) - other.in_world(hand, point)) ** 2 / shift_m2
            + cmath.phase(self.headings[hand] / other.headings[hand]) ** 2 / turn_rad2
            for hand in HANDS
        )


def average(poses: list[Pose], point: complex, road_m: float) -> Pose:
    """Of the poses that agree with the most central one. They share their errors, so the variance never shrinks."""
    apart = np.minimum([[one.apart(other, point) for other in poses] for one in poses], AGREEING)
    central = (np.log([pose.turn_rad2 for pose in poses]) + apart.sum(axis=1)).argmin()
    offered, poses = poses, [pose for pose, square in zip(poses, apart[central], strict=True) if square < AGREEING]
    turns_rad2 = np.array([pose.turn_rad2 for pose in poses])
    weights = turns_rad2**-FIRMEST / (turns_rad2**-FIRMEST).sum()
    pivot = sum(pose.pivot for pose in poses) / len(poses)
    headings = tuple(unit(complex(weights @ [pose.headings[hand] for pose in poses])) for hand in HANDS)
    return Pose(
        pivot,
        tuple(complex(weights @ [pose.in_world(hand, pivot) for pose in poses]) for hand in HANDS),
        headings,
        float(weights @ [pose.variance_at(pivot) for pose in poses]),
        float(weights @ turns_rad2) + _dissent_rad2(offered, headings),
        road_m,
        float(weights @ [pose.resected_s for pose in poses]),
    )


def _dissent_rad2(poses: list[Pose], headings: tuple[complex, ...]) -> float:
    """Unusual scatter of poses about these headings. One that was outvoted counts too: it may have been right."""
    squares = [
        sum(cmath.phase(pose.headings[hand] / headings[hand]) ** 2 for hand in HANDS) / (len(HANDS) * pose.turn_rad2)
        for pose in poses
    ]
    excess = sum(min(max(square - USUAL_DISSENT, 0.0), AGREEING) for square in squares)
    return excess / sum(1.0 / pose.turn_rad2 for pose in poses)


@inner
def _errors() -> tuple[Cloud, Cloud]:
    """Unit draws of the shift, and of the turn and its sag. So few particles are correlated by chance, which would make
    a lobe's length depend on its compass bearing. So the shift's share in the turn is taken out."""
    shifts, turns = draws(particles.SHARED_PATH, 0), draws(particles.SHARED_PATH, 1)
    shared = 0.0j
    for k in range(1, PARTICLES + 1):
        shared += shifts[k] * turns[k].real / PARTICLES
    for k in range(1, PARTICLES + 1):
        turn = (turns[k].real - dot(shared, shifts[k])) / math.sqrt(1.0 - dot(shared, shared))
        turns[k] = complex(turn, turns[k].imag)
    return shifts, turns


@kernel
def refine(
    hand: int,
    pivot: complex,
    place: complex,
    heading: complex,
    shift_m2: float,
    turn_rad2: float,
    table: Floats,
    clouds: Cloud,
    baselines: Floats,
    me: complex,
    now_s: float,
    bound_m_per_s: float,
    out: Cloud,
) -> float:
    """Fits one hand of a pose to the stake's baselines, if it has any, and writes the cloud of the point `me` to `out`.

    Returns the chi-square. Row 0 of `steps` moves the pose, and the other rows are its error in each world.
    """
    shifts, turns = _errors()
    steps, normal = np.zeros((PARTICLES + 1, 3)), np.zeros((3, 3))
    moved, turned, chi = 0.0j, 0.0, 0.0
    for _ in range(4):
        chi = dot(moved, moved) / shift_m2 + turned**2 / turn_rad2
        for p in range(3):
            for q in range(3):
                normal[p, q] = (p == q) / (turn_rad2 if p == 2 else shift_m2)
        for k in range(PARTICLES + 1):
            shift = math.sqrt(shift_m2) * shifts[k] if k else -moved
            turn = math.sqrt(turn_rad2) * turns[k].real if k else -turned
            steps[k, 0], steps[k, 1], steps[k, 2] = shift.real / shift_m2, shift.imag / shift_m2, turn / turn_rad2
        for slot in range(len(table)):
            row = baselines[slot]
            if table[slot, PATH] == math.inf or row[ROAD] == math.inf:
                continue
            fix, carried_m = fix_at(table[slot], now_s, bound_m_per_s)
            arm = heading * handed(hand, complex(row[PX], row[PY]) - pivot)
            own_v, b = row[V] + carried_m**2, heading * heading * handed(hand, complex(row[BX], row[BY]))
            v, miss, columns = own_v + table[slot, VARIANCE], fix - place - moved - arm, (1.0 + 0.0j, 1.0j, 1j * arm)
            chi += mahalanobis2(v, b, miss)
            for p in range(3):
                weighted = solve(v, b, columns[p])
                for q in range(3):
                    normal[p, q] += dot(weighted, columns[q])
                steps[0, p] += dot(weighted, miss)
                for k in range(1, PARTICLES + 1):
                    error = clouds[slot, FIX_ERROR, k] + colour(own_v, b, clouds[slot, BASELINE_DRAWS, k])
                    steps[k, p] += dot(weighted, error)
        factor(normal)
        for k in range(PARTICLES + 1):
            substitute(normal, steps[k])
        moved, turned = moved + complex(steps[0, 0], steps[0, 1]), turned + steps[0, 2]
        heading *= complex(math.cos(steps[0, 2]), math.sin(steps[0, 2]))
    arm, loose = heading * handed(hand, me - pivot), 0.0
    for k in range(1, PARTICLES + 1):
        loose += steps[k, 2] ** 2 / PARTICLES
    out[0] = place + moved + arm
    for k in range(1, PARTICLES + 1):
        out[k] = complex(steps[k, 0], steps[k, 1]) + arm * complex(SAG * loose * turns[k].imag, steps[k, 2])
    return chi
