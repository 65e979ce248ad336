"""Which modes a belief has: one or two compact ones, from the anchors' images or the neighbours' rings, or none."""

import math

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bootstrap.resection import SEED
from icestake.stake.bp.claims import Claims
from icestake.stake.bp.datum import Datum
from icestake.stake.bp.dispute import unplaced_m2
from icestake.stake.bp.flip import DEVIATIONS, FEW
from icestake.stake.bp.meshes import Meshes, Saved
from icestake.stake.bp.messages import MAX_HEARSAY, Messages
from icestake.stake.bp.mode import NOW, TOLD, Mode
from icestake.stake.core.gaussian import Gaussian, mahalanobis2
from icestake.stake.core.particles import Cloud, new_clouds
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MAX_MODES, Neighbours, Peer

COMPACT = 0.25  # of the radio's range: the widest standard deviation that still linearises
OWN_FIX_M = 20.0  # on short radios too, a fix in this much doubt joins the mesh, which alone can clear it
SWAP_ROUNDS = 4
QUORUM = 3  # peers that it takes to overrule the anchors, so that no one peer's confidence can
WOVEN_ROUNDS, WOVEN_BASIN = 10, 3.0  # a mode this old in a thin sheet yields only to an image this many basins away
LONG_ROUNDS = 25  # a piece that had two sides for this long has a mirror's axis nearby
SAVED_ROUNDS = 40  # after a restart, the saved cloud is of use for this long
AWAITED_ROUNDS = 4  # a stake that has resumed is what its peers wait for, for this long
REVIEW_ROUNDS = 8  # a mode is checked against its image, and for a reflection, at least this often
FLIP_ROUNDS = 40  # a side that all the links left open stays so: a peer that shows it may give way for a while
GPS_WAIT_ROUNDS = 4  # a GPS stake that joins late first listens for a mesh that is already there


class Choice:
    def __init__(
        self,
        neighbours: Neighbours,
        anchors: Anchors,
        messages: Messages,
        datum: Datum,
        meshes: Meshes,
        model: Model,
        without: frozenset[str],
        saved: Saved | None,
    ) -> None:
        self._neighbours, self._anchors, self._model, self._without = neighbours, anchors, model, without
        self._messages, self._datum, self._meshes = messages, datum, meshes
        self._claims = Claims(neighbours, messages, anchors.beacons, model.range_m)
        self.modes: list[Mode] = []
        self.lobes: list[Gaussian] = []  # the neighbours' product in the world, when it is not compact
        self.confirmed = False  # one mode, and the anchors agree
        self.mirrored = False  # the modes are the anchors' two images
        self.hearsay = 0  # as `Messages.hearsay`, or 0 if this stake's own anchors vouch for it
        self.reseated = 0  # the round in which the modes last changed
        self._two_sided_rounds = 0
        self.once_two_sided = False  # a mirror's axis may be near, so a peer's range does not show its side
        self._resumed = False  # the one mode is the saved one, and no image has come yet
        self._resumed_round = -AWAITED_ROUNDS
        self._saved = saved
        meshes.enter(saved.era if saved else 0)
        self._now_s = 0.0
        self.imaged_s = 0.0  # when the anchors' images were last made
        self._doubled = math.inf  # the round since which the anchors have left two images
        self._multiplied = (0, 0)  # the round, and the count of beliefs heard by then
        self._shift = new_clouds()
        self.rival_m2 = 0.0  # what a lone mode must allow for its own reflection, or for ...
        self._overruled: Gaussian | None = None  # ... an image that its peers deny
        self._flip_m2, self._flip_round, self._flip_peers = 0.0, 0, 0  # the widest such side of late
        self._was_linked = False  # two links or more have held a mode, since there was last none
        self.links = 0  # that held a mode in its last step

    @property
    def age(self) -> int:
        """Rounds since the modes last changed."""
        return self._neighbours.round - self.reseated

    @property
    def held(self) -> bool:
        """Whether the links have held the mode for so long that an image which disagrees is as likely to be wrong."""
        return self.age > WOVEN_ROUNDS and self.links >= 3 and len(self.modes) == 1

    @property
    def woven(self) -> bool:
        """In a thin sheet a baseline can go metres wrong at any time, and one stake that follows it bends the mesh."""
        return self._anchors.frame.thin and self.held

    @property
    def hinged(self) -> bool:
        """A patch that too few anchors reach is a rigid piece on a doubtful hinge."""
        return self._anchors.frame.patch is not None and not (self._anchors.images or self._resumed)

    @property
    def awaited(self) -> bool:
        """Whether peers that restarted with this stake can resume only once they hear its belief."""
        return self._neighbours.round < self._resumed_round + AWAITED_ROUNDS

    @property
    def era(self) -> int:
        return self._meshes.era

    def shares_mesh(self, peer: Peer, sections: dict[int, bytes], now_s: float, t_s: float) -> bool:
        """See `Meshes.hear`."""
        era, is_shared = self.era, self._meshes.hear(peer, sections, self.modes, now_s, t_s)
        if era != self.era:
            self.reseated, self.confirmed, self.mirrored, self.lobes = self._neighbours.round, False, False, []
        return is_shared

    def update(self, now_s: float, new_images: bool) -> None:
        self._now_s = now_s
        if self._anchors.frame.is_wary:  # a wide image, or a peer that was moved too, would admit the old place
            self._saved, self._resumed = None, False
        self.imaged_s = now_s if new_images else self.imaged_s
        self._was_linked = bool(self.modes) and (self._was_linked or self.links > 1)
        if self.once_two_sided and (patch := self._anchors.frame.patch):
            self._claims.mute_misplaced(patch)
        is_due = new_images or self._neighbours.every(REVIEW_ROUNDS)
        if is_due or not self.confirmed:
            self._review(new_images)
        if is_due or self.age < WOVEN_ROUNDS or self._overruled:
            lone = len(self.modes) == 1 and self._anchors.receiver is None
            self.rival_m2 = self._rival_m2(self.modes[0]) if lone else 0.0
        self.once_two_sided |= self._anchors.behind_neck or (self.confirmed and self._two_sided_rounds >= LONG_ROUNDS)
        self._two_sided_rounds = 0 if self.confirmed else self._two_sided_rounds + (len(self.modes) > 1)

    def _rival_m2(self, mode: Mode) -> float:
        """Peers may overrule an image, but they may be wrong together. So the region holds both."""
        image = self._overruled
        image_m2 = (abs(image.mean - mode.world.mean) / DEVIATIONS) ** 2 + image.v if image else 0.0
        flip_m2, now = self._messages.flip_m2(mode), self._neighbours.round
        is_open, placed = self._messages.blames_unplaced(), self._messages.count(1)
        is_outgrown = placed > max(self._flip_peers + 1, FEW)  # as when the peers are back after a restart
        if not (self.held or is_open) or is_outgrown or now > self._flip_round + FLIP_ROUNDS:
            self._flip_m2 = 0.0
        if flip_m2 > 0.5 * self._flip_m2 and (is_open or (self.held and self._messages.all_placed())):
            self._flip_m2, self._flip_round, self._flip_peers = flip_m2, now, placed
        disputed_m2 = unplaced_m2(self._neighbours, self._model.nlos_mean_m)
        return max(flip_m2, self._flip_m2, self._anchors.twin_m2, image_m2, disputed_m2 * (self.held or is_open))

    def clear(self) -> None:
        self.modes, self.confirmed = [], False

    def _set(self, modes: list[Mode], is_seated: bool = False) -> None:
        """Modes that were seated on images, with no tie point to show the drift, are in a mesh of their own."""
        if len(modes) != len(self.modes) or (not self.mirrored and any(mode not in self.modes for mode in modes)):
            self.reseated = self._neighbours.round
        saved, meshes, founds = self._saved, self._meshes, is_seated and not self._meshes.tied
        if saved and len(modes) == 1 and modes[0] not in self.modes and (founds or saved.era == meshes.era):
            # With no GPS stake known to be in the mesh yet, the new mode is off by all the drift there has been.
            drift_m = 0.0 if meshes.tied else self._model.bound_m_per_s * self._now_s
            near_m = 2.0 + min(4.0 * modes[0].width_m, self._messages.basin_m) + drift_m
            if self._neighbours.round < SAVED_ROUNDS and abs(modes[0].rows[NOW][0] - saved.cloud[0]) < near_m:
                modes[0].clouds[TOLD] = modes[0].clouds[NOW] = saved.cloud
                meshes.enter(saved.era)
                founds = False
        if founds:
            meshes.found(self._now_s)
        self.modes = modes

    def _review(self, new_images: bool) -> None:
        images = self._anchors.images[:1] if "modes" in self._without else self._anchors.images
        was_mirrored, was_confirmed, self.confirmed, self.mirrored = self.mirrored, self.confirmed, False, False
        self._overruled = None
        widest_m = max(COMPACT * self._model.range_m, OWN_FIX_M if self._anchors.own_fix else 0.0)
        compact = any(image.major_m < widest_m for image in images)
        if self._saved and self._resume(self._saved, placed=compact and len(images) == 1):
            return
        is_baseless = was_confirmed and not self._was_linked  # the image that has gone was all that the mode had
        may_be_moved = self._anchors.frame.is_wary and not compact  # with all its peers: a wide image admits their word
        if may_be_moved or (is_baseless and not images):
            self._set([])
            self.lobes = []
            return
        self._doubled = min(self._doubled, self._neighbours.round) if len(images) == 2 else math.inf
        if len(images) == 2 and not was_mirrored and self._awaits_baselines():
            self._multiply(images)
        elif len(images) == 2 and (compact or self._anchors.behind_neck or self._anchors.unchecked):
            self.mirrored, self.hearsay = True, 0
            if new_images or not was_mirrored:
                self._set([self._seat(0), self._seat(1)], is_seated=True)
        elif not (compact and self._follow(images[0], keep=not was_mirrored)):
            if was_mirrored:
                self._set([])
            self._multiply([] if compact else images)

    def _awaits_baselines(self) -> bool:
        """A crowd's stakes swap peers, and so lose baselines for a moment. Their links keep the side meanwhile."""
        neighbours = self._neighbours
        return neighbours.crowded and self.held and neighbours.round < self._doubled + SWAP_ROUNDS

    def _resume(self, saved: Saved, placed: bool) -> bool:
        """After a restart, the saved cloud stands in for the anchors' image while placed peers' fresh ranges fit it.

        So a group that restarts together comes back from its rim inwards, and not at all if it was moved.
        """
        was_resumed, self._resumed = self._resumed and bool(self.modes), False
        if placed or self._neighbours.round >= SAVED_ROUNDS or saved.era != self.era:
            return False
        if not self._messages.pin(self.modes[0].rows[NOW][0] if was_resumed else saved.cloud[0]):
            return False
        if not was_resumed:
            self._anchors.beacons.recall()
            self.modes, self.lobes, self.reseated = [Mode(saved.cloud)], [], -SAVED_ROUNDS
            self._resumed_round = self._neighbours.round
        self._resumed, self.hearsay = True, 1
        return True

    def _follow(self, image: Gaussian, keep: bool) -> bool:
        """Keeps or makes the one mode at the anchors' one image, unless confirmed peers show the image is wrong."""
        anchors = self._anchors
        matching = [mode for mode in self.modes if keep and self._same_mode(mode.world, image)]
        if len(matching) == 1:
            self._set(matching)
        elif anchors.receiver is not None:
            if self._neighbours.round <= GPS_WAIT_ROUNDS and self._now_s > (GPS_WAIT_ROUNDS + 1) * self._model.round_s:
                return True
            joined = self._among_peers(image)
            self._set(joined or [self._seat(0)], is_seated=not joined)
        else:
            mode = self._seat(0)
            backing, against = self._messages.witnesses(mode.rows[NOW])
            if against >= QUORUM and against > backing:
                self._overruled = image
                return False
            self._set([mode], is_seated=True)
        self.confirmed, self.hearsay = True, 0
        return True

    def _among_peers(self, fix: Gaussian) -> list[Mode]:
        """A GPS stake joins the mesh where its peers put it, however far the ice has carried the mesh by now."""
        peaks = self._messages.peaks() if self._messages.count() >= QUORUM else []
        if len(peaks) != 1 or abs(peaks[0].mean - fix.mean) > 3.0 + self._model.bound_m_per_s * self._now_s:
            return []
        return self._messages.modes_at(peaks, [])

    def _same_mode(self, a: Gaussian, b: Gaussian) -> bool:
        apart, basin_m = a.mean - b.mean, self._messages.basin_m * (WOVEN_BASIN if self.woven else 1.0)
        return abs(apart) < basin_m or mahalanobis2(a.v + b.v, a.b + b.b, apart) < 16.0

    def _in_mesh(self, index: int) -> Cloud:
        cloud = self._anchors.clouds[SEED + index]
        self._datum.correct(cloud, self._shift)
        return cloud - self._shift

    def _seat(self, index: int) -> Mode:
        mode = Mode(self._in_mesh(index))
        mode.world = self._anchors.images[index]
        return mode

    def _multiply(self, images: list[Gaussian]) -> None:
        """Takes the modes from the neighbours' messages, keeping those that the anchors allow."""
        neighbours, messages = self._neighbours, self._messages
        last, heard = self._multiplied
        wait = min(1 + self.age // 4, 8 if self.modes else 4)
        news = neighbours.beliefs_heard + messages.count()  # a belief may come before its link
        if news == heard or neighbours.round < last + wait:
            return
        self._multiplied, self.lobes = (neighbours.round, news), []
        mirror = self._anchors.neck.mirror()
        sideless = 1 not in (len(images), len(self._anchors.images))
        if (mirror or sideless) and (self.modes or messages.count() > 1):  # or links that come singly would all be lost
            self._claims.mute_lone(mirror)
        if messages.count() < (QUORUM if self.hinged or messages.count(2) else 2):  # two rings need two sure centres
            return
        peaks = messages.peaks()
        if sideless and self._claims.rest_on_one():  # such a product may discredit the modes, but not choose them
            if not any(abs(mode.rows[NOW][0] - peak.mean) < messages.basin_m for mode in self.modes for peak in peaks):
                self._set([])
            return
        if "modes" in self._without:
            del peaks[1:]
        elif self.hinged or (not images and 2 * messages.count(2) > messages.count() > 2):
            peaks = messages.with_mirror_image(peaks)
        offered, peaks = len(peaks), [peak for peak in peaks if self._admit(peak, images)]
        if self._anchors.disputed and len(peaks) < offered:  # such a baseline may discredit peaks, but not choose one
            peaks, self.lobes = [], []
        vouched = 0 < len(images) <= max(len(peaks), 1)  # two images say nothing for a lone peak's side
        self.hearsay = 0 if vouched else messages.hearsay(len(peaks))
        if self.hearsay > MAX_HEARSAY and "modes" not in self._without:
            peaks, self.lobes = [], []
        narrow = all(peak.major_m < 0.5 * messages.basin_m for peak in peaks)
        compact = narrow and messages.shared_variance() < (COMPACT * self._model.range_m) ** 2
        self._set(messages.modes_at(peaks, self.modes) if compact and len(peaks) <= MAX_MODES else [])

    def _admit(self, peak: Gaussian, images: list[Gaussian]) -> bool:
        """Whether the anchors allow a peak. If so it becomes a lobe."""
        messages = self._messages
        unseen, _, age_s, *_ = self._datum.correct(messages.cloud_at(peak), self._shift)
        unseen += self._model.nlos_mean_m**2 * (messages.count() < QUORUM)  # nothing checks two rings for NLOS
        lobe = Gaussian(peak.mean + complex(self._shift[0]), peak.v + messages.shared_variance() + unseen, peak.b)
        if self._anchors.rule_out(lobe, self._now_s):
            return False
        if images and not any(self._same_mode(lobe, image) for image in images):
            return False
        if age_s >= 0 and not self.hinged:
            self.lobes.append(lobe._replace(v=lobe.v + self._anchors.frame.stretch.error_m2))
        return True
