"""A stake's belief: the product of its neighbours' messages and its landmarks' message.

It is either one or two compact modes, each a cloud of aligned particles that the mesh sharpens every round, or a
wide mixture. This file decides which modes there are; mode.py and mesh.py move them.
"""

import math

import numpy as np

from icestake.stake import particles
from icestake.stake.correction import SHEAR, correct
from icestake.stake.gaussian import Gaussian, colour, mahalanobis2
from icestake.stake.landmarks import Landmarks
from icestake.stake.mesh import read_beliefs, relax, witnesses
from icestake.stake.mixture import reduce_mixture
from icestake.stake.mode import GAIN, MOVE, NOW, SHIFT, STEP, TOLD, Mode, advance, momentum_for
from icestake.stake.model import Model
from icestake.stake.neighbours import CORE, HEARSAY, MAX_MODES, MODES, RANGE, WIDTH, Neighbours
from icestake.stake.particles import Cloud, new_clouds
from icestake.stake.rings import multiply

SLACK = 1.2
PULL_M = 0.35
MAX_LOBES = 8
COMPACT = 0.25  # of the radio's range: the widest standard deviation that still linearises
BASIN = 0.13  # of the radio's range: places this close are one mode
LENIENT = 0.03  # of the radio's range: a mode is ruled out by gross misses only, never by many small ones
MAX_HEARSAY = 2  # hops over which one mode may rest on the neighbours' word alone
QUORUM = 3  # peers that it takes to overrule the landmarks, so that no one peer's confidence can
FOLLOW_ROUNDS = 100  # how long the mesh takes to follow a shear of the ice
SAVED_ROUNDS = 40
GPS_WAIT_ROUNDS = 4  # a GPS stake that joins late first listens for a mesh that is already there


class Belief:
    def __init__(
        self, neighbours: Neighbours, landmarks: Landmarks, model: Model, without: frozenset[str], saved: Cloud | None
    ) -> None:
        self._neighbours, self._landmarks, self._model, self._without = neighbours, landmarks, model, without
        self.modes: list[Mode] = []
        self.lobes: list[Gaussian] = []  # the neighbours' product in the world, when it is not compact
        self.confirmed = False  # one mode, and the landmarks agree
        self.mirrored = False  # the modes are the landmarks' two images
        self.hearsay = 0  # hops to a stake whose own landmarks vouch for its side of any mirror
        self.flags = 0  # as sent
        self.misfit = 1.0  # how much worse than predicted the links around here fit
        self.reseated = 0  # the round in which the modes last changed
        self._seated_s = 0.0
        self._scale = model.scale_sigma * particles.draws(particles.SCALE, 0)
        self._multiplied = (0, 0)  # the round, and the count of beliefs heard by then
        self._shift = new_clouds()
        self._now_s = 0.0
        self._fresh, self._links, self._heard_by_step = 1.0, 0, 0
        self._saved = saved  # where the mesh had this stake before a restart

    def update(self, now_s: float, new_images: bool) -> None:
        neighbours, model = self._neighbours, self._model
        self._now_s = now_s
        self.flags = read_beliefs(
            neighbours.table,
            neighbours.raw,
            neighbours.clouds,
            model.origin,
            model.position_unit_m,
            model.nlos_share,
            model.nlos_mean_m,
        )
        if new_images or not self.confirmed:
            self._review(new_images)
        for mode in self.modes:
            self._advance(mode)

    def stepped(self) -> None:
        """Notes that the modes have gone on from what was sent."""
        heard = self._neighbours.beliefs_heard
        self._fresh += 0.2 * (min((heard - self._heard_by_step) / max(self._links, 1), 1.2) - self._fresh)
        self._heard_by_step = heard

    def _set(self, modes: list[Mode]) -> None:
        if len(modes) != len(self.modes) or (not self.mirrored and any(mode not in self.modes for mode in modes)):
            self.reseated = self._neighbours.round
        if not self.modes:
            self._seated_s = self._now_s
        if self._saved is not None and len(modes) == 1 and modes[0] not in self.modes:
            # With no GPS stake known to be in the mesh yet, the new mode is off by all the drift there has been.
            anchored = self._correct(self._saved, self._shift)[2] >= 0
            near_m = 2.0 + 4.0 * modes[0].width_m + (0.0 if anchored else self._model.bound_m_per_s * self._now_s)
            if self._neighbours.round < SAVED_ROUNDS and abs(modes[0].rows[NOW][0] - self._saved[0]) < near_m:
                modes[0].clouds[TOLD] = modes[0].clouds[NOW] = self._saved
        self.modes = modes

    def _review(self, new_images: bool) -> None:
        landmarks = self._landmarks
        images = list(enumerate(landmarks.images))
        was_mirrored, self.confirmed, self.mirrored = self.mirrored, False, False
        if len(images) == 2 and "modes" in self._without:
            del images[1]
        if len(images) == 2:
            images = self._decide_mirror(images)
        compact = bool(images) and all(image.major_m < COMPACT * self._model.range_m for _, image in images)
        if compact and len(images) == 2:
            self.mirrored = True
            if new_images or not was_mirrored:
                self._set([self._seat(i) for i, _ in images])
        elif not (compact and self._follow(*images[0], keep=not was_mirrored)):
            if was_mirrored:
                self._set([])
            self._multiply([] if compact else [image for _, image in images])

    def _decide_mirror(self, images: list[tuple[int, Gaussian]]) -> list[tuple[int, Gaussian]]:
        """Only a quorum of peers whose own landmarks have decided can rule an image out."""
        if np.count_nonzero(self._neighbours.table[:, MODES] == 1) < QUORUM:
            return images
        votes = [self._witnesses(self._in_mesh(i)) for i, _ in images]
        for winner in (0, 1):
            if votes[1 - winner][1] >= QUORUM + votes[winner][1] and votes[winner][0] >= QUORUM:
                return [images[winner]]
        if len(self.modes) == 1 and self._witnesses(self.modes[0].rows[NOW])[0] >= QUORUM:
            return []  # already placed among confirmed peers; the images are too vague, or too alike, to matter
        return images

    def _follow(self, index: int, image: Gaussian, keep: bool) -> bool:
        """Keeps or makes the one mode at the landmarks' one image, unless confirmed peers show the image is wrong."""
        landmarks, neighbours = self._landmarks, self._neighbours
        if index:
            landmarks.clouds[[0, 1]], landmarks.images = landmarks.clouds[[1, 0]], landmarks.images[::-1]
        matching = [mode for mode in self.modes if keep and self._same_mode(mode.world, image)]
        if len(matching) == 1:
            self._set(matching)
        elif landmarks.receiver is not None:
            if neighbours.round <= GPS_WAIT_ROUNDS and self._now_s > (GPS_WAIT_ROUNDS + 1) * self._model.round_s:
                return True
            self._set([self._among_peers(image) or self._seat(0)])
        else:
            mode = self._seat(0)
            backing, against = self._witnesses(mode.rows[NOW])
            if against >= QUORUM and against > backing:
                return False
            self._set([mode])
        self.confirmed, self.hearsay = True, 0
        return True

    def _among_peers(self, fix: Gaussian) -> Mode | None:
        """A GPS stake joins the mesh where its peers put it, however far the ice has carried the mesh by now."""
        placed = self._placed()
        peaks = self._peaks() if np.count_nonzero(placed) >= QUORUM else []
        if len(peaks) != 1 or abs(peaks[0].mean - fix.mean) > 3.0 + self._model.bound_m_per_s * self._now_s:
            return None
        return self._mode_at(peaks[0], [], placed)

    def _placed(self) -> np.ndarray:
        table = self._neighbours.table
        return (table[:, MODES] > 0) & (table[:, RANGE] > 0)

    def _peaks(self) -> list[Gaussian]:
        n, model = self._neighbours, self._model
        # A patch that no landmark reaches is a rigid piece on a doubtful hinge, where one wrong peer would decide.
        wary = (
            self._landmarks.frame.patch is not None and not self._landmarks.count and self._landmarks.receiver is None
        )
        rows = multiply(
            n.table, n.clouds, model.nlos_share, model.nlos_mean_m, LENIENT * model.range_m, BASIN * model.range_m, wary
        )
        peaks = [
            (math.exp(max(w, -30.0)), Gaussian(complex(x, y), v, complex(bx, by)))
            for x, y, v, bx, by, w in rows.tolist()
        ]
        return [peak for _, peak in reduce_mixture(peaks, MAX_LOBES)]

    def _same_mode(self, a: Gaussian, b: Gaussian) -> bool:
        apart = a.mean - b.mean
        return abs(apart) < BASIN * self._model.range_m or mahalanobis2(a.v + b.v, a.b + b.b, apart) < 16.0

    def _correct(self, cloud: Cloud, shift: Cloud) -> tuple[float, float, float, complex, float]:
        beacons, model = self._landmarks.beacons, self._model
        lag_s = min(self._now_s - self._seated_s, min(FOLLOW_ROUNDS, 1.0 / self._least_pull()) * model.round_s)
        bent_m = SHEAR * self._landmarks.speed_m_per_s * lag_s if self.modes else 0.0
        return correct(beacons.table, beacons.clouds, cloud, self._now_s, model.bound_m_per_s, bent_m, shift)

    def _least_pull(self) -> float:
        """Ice that moves far in one round outruns the mesh, which must then lean on the landmarks."""
        moved_m = self._landmarks.speed_m_per_s * self._model.round_s
        return min(moved_m**2 / (moved_m**2 + PULL_M**2), 0.6)

    def _in_mesh(self, index: int) -> Cloud:
        cloud = self._landmarks.clouds[index]
        self._correct(cloud, self._shift)
        return cloud - self._shift

    def _seat(self, index: int) -> Mode:
        mode = Mode(self._in_mesh(index))
        mode.world = self._landmarks.images[index]
        return mode

    def _witnesses(self, cloud: Cloud) -> tuple[int, int]:
        n, model = self._neighbours, self._model
        return witnesses(
            cloud, n.table, n.clouds, n.noise, self._scale, model.nlos_share, model.nlos_mean_m, LENIENT * model.range_m
        )

    def _multiply(self, images: list[Gaussian]) -> None:
        """Takes the modes from the neighbours' messages, keeping those that the landmarks allow."""
        neighbours, model = self._neighbours, self._model
        last, heard = self._multiplied
        wait = min(1 + (neighbours.round - self.reseated) // 4, 8 if self.modes else 4)
        if neighbours.beliefs_heard == heard or neighbours.round < last + wait:
            return
        self._multiplied = neighbours.round, neighbours.beliefs_heard
        placed = self._placed()
        if np.count_nonzero(placed) < 2:
            self.lobes = []
            return
        shared_m2 = float((neighbours.table[placed, WIDTH] ** 2).mean())
        allowed, self.lobes = [], []
        for peak in self._peaks():
            unseen, _, age_s, _, _ = self._correct(self._cloud_at(peak, placed), self._shift)
            lobe = Gaussian(peak.mean + complex(self._shift[0]), peak.v + shared_m2 + unseen, peak.b)
            seen = not images or any(self._same_mode(lobe, image) for image in images)
            if seen and not self._landmarks.rule_out(lobe, self._now_s):
                allowed.append(peak)
                self.lobes += [lobe] if age_s >= 0 else []
        decided = neighbours.table[placed & (neighbours.table[:, MODES] == 1), HEARSAY]
        self.hearsay = 0 if self._landmarks.count else 1 + int(decided.min(initial=MAX_HEARSAY))
        self.hearsay = min(self.hearsay, MAX_HEARSAY + 1)
        if "modes" in self._without:
            del allowed[1:]
        elif len(allowed) == 1 and self.hearsay > MAX_HEARSAY:
            self.lobes = []
            self._set(self.modes if len(self.modes) > 1 else [])
            return
        narrow = all(peak.major_m < 0.5 * BASIN * model.range_m for peak in allowed)
        if len(allowed) <= MAX_MODES and narrow and shared_m2 < (COMPACT * model.range_m) ** 2:
            kept = list(self.modes)
            self._set([self._mode_at(peak, kept, placed) for peak in allowed])
        else:
            self._set([])

    def _mode_at(self, peak: Gaussian, kept: list[Mode], placed: np.ndarray) -> Mode:
        """The mode that is already there, or a new one that starts with its neighbours' errors and the peak's."""
        for mode in kept:
            if abs(mode.rows[NOW][0] - peak.mean) < 2.0 + 3.0 * peak.major_m:
                kept.remove(mode)
                return mode
        mode = Mode(self._cloud_at(peak, placed))
        for _ in range(3):
            self._relax(mode, many_modes=True)
            mode.clouds[TOLD] += mode.clouds[STEP]
        mode.clouds[NOW] = mode.clouds[TOLD]
        return mode

    def _cloud_at(self, peak: Gaussian, placed: np.ndarray) -> Cloud:
        table, clouds = self._neighbours.table[placed], self._neighbours.clouds[placed]
        misses = np.abs(np.abs(clouds[:, :, 0] - peak.mean) - table[:, RANGE, None])
        nearest = (misses[:, 1] < misses[:, 0]) & (table[:, MODES] > 1)
        cloud = clouds[np.arange(len(table)), nearest.astype(int)].mean(axis=0)
        cloud += [colour(peak.v, peak.b, draw) for draw in self._landmarks.own_draws.tolist()]
        cloud[0] = peak.mean
        return cloud

    def _relax(self, mode: Mode, many_modes: bool) -> tuple[int, float, float, float, float]:
        n, model = self._neighbours, self._model
        return relax(
            *(
                mode.rows[TOLD],
                mode.width_m,
                bool(self.flags & CORE),
                many_modes,
                n.table,
                n.clouds,
                n.noise,
                self._scale,
            ),
            *(model.nlos_share, model.nlos_mean_m, mode.rows[STEP]),
        )

    def _advance(self, mode: Mode) -> None:
        landmarks, rows = self._landmarks, mode.rows
        unseen, gps, mode.age_s, mode.velocity, mode.speed_variance = self._correct(rows[TOLD], rows[SHIFT])
        if self.mirrored:
            mode.width_m = mode.world.major_m
            return
        links, misfit, self.misfit, mode.local_m2, exposed = self._relax(mode, many_modes=not self.confirmed)
        self._links = links
        if links < 3:
            rows[MOVE][:] = 0.0
        pull = self._least_pull() if self.confirmed and landmarks.receiver is None else -1.0
        position, v, b, doubt, mode.moved_m = advance(
            mode.clouds, GAIN, momentum_for(self._fresh), landmarks.clouds[0], unseen, pull, SLACK
        )
        if not math.isfinite(v + abs(position)):
            self.modes, self.confirmed = [], False
            return
        if landmarks.receiver is None:
            unseen += min(exposed, 25.0)
        worse = max(self.misfit, 0.5 * misfit, 1.0)
        mode.world = Gaussian(position, max(v, gps + 0.03) * worse + unseen + doubt, b * worse)
        if "alignment" in self._without:
            mode.world = Gaussian(position, mode.local_m2, 0.0j)
        mode.width_m = mode.world.major_m
