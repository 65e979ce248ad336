"""Motion that no receiver confirms, which with fixed altitudes may be ice that sinks where it lies.

Such ice changes the slant ranges and no altitude, so the mesh has it stretch or shear: all of a stake's apparent
motion against its anchors may be error. Real flow between anchors is a blend of theirs, so what counts is the distance
from the stake's displacement to the convex hull of the anchors' displacements.
"""

import cmath
import contextlib
import itertools
import math
import struct
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.gnss.beacons import TAG_BYTES, Beacons
from icestake.stake.ledger.disk import Disk, DiskError
from icestake.stake.model import Model
from icestake.stake.ports import Ellipse

LOOK_M = 0.5  # the stake looks at its anchors each time that the fastest ice could have gone this far
WANDER_M = 1.0  # on ice that moves as one, nearly all places stay this near to where they were among their anchors
VAGUER = 1.5  # a region this many times wider than at the last look shows nothing, until the ice could have gone as far
TIGHTER = 0.8  # a region that has shrunk to this share has new evidence, which may have moved it by ...
SETTLING = 0.5  # ... this share of the difference of the radii in quadrature: 1.5 of their 3 deviations
HEEDING_ROUNDS = 40  # several heartbeats: for so long a stake without a record takes its neighbours' figure
_SLOT = "subsidence"
_HEAD, _ARM = struct.Struct("<4d"), struct.Struct(f"<{TAG_BYTES}s5d")


class _Arm(NamedTuple):
    """The vector from one anchor to the stake."""

    t_s: float
    vector: complex
    change: complex  # since the first look, without jumps


def nearest_in_hull(points: Sequence[complex]) -> complex:
    """The point of their convex hull that is nearest to 0."""
    angles = sorted(map(cmath.phase, points))
    if all(after - before < math.pi for before, after in itertools.pairwise([*angles, angles[0] + math.tau])):
        return 0j
    edges = [(a, b - a) for a, b in itertools.combinations(points, 2) if a != b]
    feet = [a + edge * min(max(-(a / edge).real, 0.0), 1.0) for a, edge in edges]
    return min([*points, *feet], key=abs)


class Subsidence:
    def __init__(self, disk: Disk, model: Model, now_s: float) -> None:
        self._disk, self._bound_m_per_s = disk, model.bound_m_per_s
        self._looked_s = self._inherited_m = 0.0
        self._radius_m = self._tightest_m = math.inf  # of the region at the last look, and since new evidence
        self._arms: dict[bytes, _Arm] = {}
        with contextlib.suppress(DiskError, struct.error):
            self._load(disk.slot(_SLOT), now_s)
        self._heeds_until_s = -math.inf if self._arms else now_s + HEEDING_ROUNDS * model.round_s
        self._most_heard_m = self._bound_m_per_s * now_s
        self._unconfirmed = self._beyond_anchors()

    @property
    def motion_m(self) -> float:
        """No ice sinks faster than the speed bound, and none feigns more motion than it sinks."""
        return self._inherited_m + min(abs(self._unconfirmed), self._bound_m_per_s * self._looked_s)

    @property
    def error_m(self) -> float:
        """Beyond what regions hold anyway."""
        return max(self.motion_m - WANDER_M, 0.0)

    def hear(self, now_s: float, motion_m: float) -> bool:
        """Takes a neighbour's figure, for the time before this disk. Returns whether that was news."""
        more_m = min(motion_m, self._most_heard_m) - self.motion_m
        if is_news := more_m > 0 and (now_s < self._heeds_until_s or not self._arms):
            self._inherited_m += more_m
        return is_news

    def look(self, now_s: float, lobe: Ellipse, beacons: Beacons) -> None:
        """Takes a fresh region of one lobe, without any allowance for altitudes."""
        possible_m = self._bound_m_per_s * (now_s - self._looked_s)
        if possible_m < LOOK_M or lobe.a > VAGUER * self._radius_m + possible_m:
            return
        tracks = {each.tag: each.last for each in beacons.live() if each.last and not each.verdict.excluded}
        if not tracks:
            return
        self._arms = {tag: arm for tag, arm in self._arms.items() if tag in beacons.held}
        for tag, track in tracks.items():
            vector = complex(lobe.x, lobe.y) - track.position - track.velocity * (now_s - track.t_s)
            then_s, before, change = self._arms.get(tag, (now_s, vector, self._unconfirmed))
            most_m = 2 * self._bound_m_per_s * (now_s - then_s) + lobe.a  # more is a replanting, or a receiver's jump
            self._arms[tag] = _Arm(now_s, vector, change + (vector - before) * (abs(vector - before) < most_m))
        self._looked_s, self._radius_m = now_s, lobe.a
        if lobe.a < TIGHTER * self._tightest_m:
            self._settle(lobe.a)
        self._unconfirmed = self._beyond_anchors()

    def _settle(self, radius_m: float) -> None:
        """Drops the part of the unconfirmed motion that was only the error of a vaguer place."""
        explained_m, self._tightest_m = SETTLING * math.sqrt(self._tightest_m**2 - radius_m**2), radius_m
        length_m, angle = cmath.polar(self._beyond_anchors())
        settled = cmath.rect(min(length_m, explained_m), angle)
        self._arms = {tag: arm._replace(change=arm.change - settled) for tag, arm in self._arms.items()}

    def _beyond_anchors(self) -> complex:
        return nearest_in_hull([arm.change for arm in self._arms.values() if arm.t_s >= self._looked_s] or [0j])

    def slot(self) -> tuple[str, bytes]:
        """What the disk should keep."""
        data = _HEAD.pack(self._looked_s, self._radius_m, self._tightest_m, self._inherited_m)
        for tag, (t_s, vector, change) in self._arms.items():
            data += _ARM.pack(tag, t_s, vector.real, vector.imag, change.real, change.imag)
        return _SLOT, data

    def _load(self, data: bytes, now_s: float) -> None:
        """A time that is still to come was dated by a wrong clock."""
        looked_s, self._radius_m, self._tightest_m, self._inherited_m = _HEAD.unpack_from(data)
        self._looked_s = min(looked_s, now_s)
        for tag, t_s, x, y, dx, dy in _ARM.iter_unpack(data[_HEAD.size :]):
            self._arms[tag] = _Arm(min(t_s, now_s), complex(x, y), complex(dx, dy))
