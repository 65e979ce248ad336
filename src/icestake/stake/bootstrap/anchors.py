"""A stake's anchors, from GPS fixes and range lists through to the images that they give of its position."""

import cmath
import math
from collections.abc import Sequence

from icestake.stake.bootstrap.baselines import Baselines
from icestake.stake.bootstrap.chirality import Chirality
from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.neck import Neck
from icestake.stake.bootstrap.odds import hands_left, rival_share
from icestake.stake.bootstrap.path_lengths import ROAD, SURVEYED, over_weak_joints
from icestake.stake.bootstrap.resection import CLOUDS, SEED, contradicted, has_news, misled, resect, road_cost
from icestake.stake.core import particles
from icestake.stake.core.arrays import Floats
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.core.particles import Cloud, as_gaussian, new_clouds
from icestake.stake.gnss.beacons import FIX_ERROR, PATH, Beacons
from icestake.stake.gnss.disputes import Disputes
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.gnss.station import Station
from icestake.stake.gnss.unexcluded import Unexcluded
from icestake.stake.model import Model
from icestake.stake.ports import Fix, Mark
from icestake.stake.radio.neighbours import Neighbours, tag_of
from icestake.stake.radio.outbox import Outbox

RESURVEY_M = 2.5  # patches are rebuilt when the ice has moved this far, at most hourly ...
CHEAP_BYTES = 27_000  # ... or half as far, if it can outrun the mesh and the budget gives so many bytes meanwhile
OUTRUN_M = 0.025  # ice that may move further in a round can outrun the mesh, though all its anchors stand still
HOP_ROUNDS = 2.5  # baselines and word of a strain take this long for a hop
STALE_REFRESHES = 2.0  # a patch can be one old when it is used, and a baseline nearly another before it is sent
RESECT_ROUNDS = 8
FIRM_ROUNDS, FIRM_M = 60, 0.3  # without news, a firm image stands for this long, or until the ice has moved this far
ALIKE = 0.09  # of the radio's range: images this near are one place, whichever hand is right
FLAT_TRUST = 0.3  # of the log-odds of a hand, if the patch is flat
CHECKED, CHECK_ROUNDS = 4, 10  # anchors that can outvote a wrong one, and how long a stake waits for more


class Anchors:
    def __init__(
        self, neighbours: Neighbours, outbox: Outbox, model: Model, frame_id: int, mark: Mark | None = None
    ) -> None:
        self._neighbours, self._model = neighbours, model
        self.frame = LocalFrame(neighbours, outbox, model, frame_id)
        self.beacons = Beacons(neighbours.address, outbox, model)
        self.baselines = Baselines(neighbours, self.frame, self.beacons, outbox, model)
        self.neck = Neck(neighbours, self.frame, self.beacons, self.baselines, outbox, model, self._locate)
        self.hand = Chirality(neighbours, self.frame, outbox)
        self.station = Station(self.beacons, model, mark)
        self.disputes = Disputes(self.beacons, outbox, model)
        self._unexcluded = Unexcluded(self.beacons, self.station, model)
        self.receiver: Receiver | None = None  # the station's, while it may be used
        outrun = min(max(model.bound_m_per_s * model.round_s / OUTRUN_M - 1.0, 0.05), 1.0)
        self.speed_m_per_s = self._least_m_per_s = outrun * model.bound_m_per_s  # a working figure for the ice here
        self.clouds = new_clouds(CLOUDS)  # see `resect`
        self.images: list[Gaussian] = []
        self.own_fix: Gaussian | None = None  # a GPS stake's image, without the doubt about its links
        self.twin_m2 = 0.0  # what a lone image must allow for an undecided twin beside it
        self.count = 0  # of the anchors behind the images
        self.behind_neck = False  # the images come from a pose
        self._fits_pose = False  # see `Fellows`
        self.is_mending = False  # see `Returns.is_mending`
        self.own_draws = particles.draws(particles.OWN, neighbours.address)
        self._log_odds = 0.0  # of the right hand, by this stake's own anchors
        self._resected, self._refresh_s = 0, math.inf
        self._firm_until = 0  # a round
        self._resected_from = self.beacons.table.copy(), self.baselines.own.copy()
        self._first_resected = math.inf  # the round in which baselines first gave an image

    @property
    def _early(self) -> bool:
        return self._resected < self._first_resected + CHECK_ROUNDS

    @property
    def unchecked(self) -> bool:
        """The images rest on two first baselines, and a third may be on its way, as fast as the bytes allow."""
        is_early = self._resected < self._first_resected + CHECK_ROUNDS * self.beacons.hop_s / self._model.round_s
        return self.count == 2 and is_early and not (self.behind_neck or self.own_fix)

    @property
    def disputed(self) -> bool:
        """A lone baseline fits neither hand of the pose. One of them is wrong, and nothing shows which."""
        return self.count == 1 and self.neck.pose is not None and not self.images

    def _review_stretch(self, now_s: float) -> bool:
        """See `Stretch.update`. The road is that from the nearest GPS stake that is believed."""
        frame = self.frame
        has_no_layout = frame.patch is None and frame.built_s > 0
        excess_m = frame.stretch.overlong_m() if has_no_layout else frame.excess_m
        if frame.stretch.is_idle(excess_m):
            return False
        slots = [each.slot for each in self.beacons.held.values() if not each.verdict.excluded]
        return frame.stretch.update(now_s, excess_m, min(self.beacons.table[slots, PATH].tolist(), default=0.0))

    def are_stale(self, now_s: float) -> bool | None:
        """Whether even the newest baseline is far older than an open road would leave it. None if there is none."""
        own, model = self.baselines.own, self._model
        if not (held := own[:, ROAD] < math.inf).any():
            return None
        travel_s = HOP_ROUNDS * model.round_s * self.beacons.nearest_m / model.range_m
        return bool(now_s - own[held, SURVEYED].max() > STALE_REFRESHES * self._refresh_s + travel_s)

    def is_vouched(self, now_s: float) -> bool:
        """See `Station.is_vouched`."""
        return self.station.is_vouched(now_s, self.baselines.to_fellows)

    @property
    def behind(self) -> complex:
        """See `Unexcluded.behind`. It is as of the last `unexcluded_m`."""
        return self._unexcluded.behind

    def unexcluded_m(self, now_s: float) -> float:
        """See `Unexcluded.error_m`."""
        return self._unexcluded.error_m(now_s, self.baselines.to_fellows, self.frame.thin or self._neighbours.sparse)

    def take_fixes(self, fixes: Sequence[Fix], now_s: float) -> None:
        fellows = self.baselines.to_fellows(now_s)._replace(fits_pose=self._fits_pose)
        self.station.take_fixes(fixes, now_s, fellows)
        self.receiver = self.station.receiver

    def update(self, now_s: float) -> bool:
        """Returns whether the images were made anew."""
        model, beacons, frame, now = self._model, self.beacons, self.frame, self._neighbours.round
        speed_m_per_s = self.speed_m_per_s = max(beacons.speed_m_per_s, self._least_m_per_s)
        resurvey_s = RESURVEY_M / speed_m_per_s
        is_firm, patch = self._firm_until > self._resected, frame.patch
        cheap_s = 3600.0 * CHEAP_BYTES / max(model.sheet.radio.budget_bytes_per_hour, 1)
        cheap_s = cheap_s if model.bound_m_per_s * model.round_s > OUTRUN_M else math.inf
        refresh_s = self._refresh_s = max(min(resurvey_s, cheap_s), 0.5 * resurvey_s, 3600.0, 0.5 * model.round_s)
        self.baselines.returns.update(now_s)
        self.is_mending = self.count >= CHECKED and self.baselines.returns.is_mending(now_s)
        if beacons.changed:
            frame.gps_tags = {tag_of(int.from_bytes(tag, "little")) for tag in beacons.held}
        frame.set_between_two(self.count == 2 and not self._early)
        beacons.thorough = self._neighbours.sparse
        frame_changed = frame.update(now_s, refresh_s, self.station.fitted, is_firm)
        stretched = self._review_stretch(now_s)
        changed = self.baselines.update(frame_changed or stretched, refresh_s, third=self.count == 2) or beacons.changed
        beacons.changed = False
        if self.station.fitted:
            self.disputes.announce(*self.station.claim)
        if changed and is_firm and frame.patch is patch and not self.station.fitted:
            changed = has_news(beacons.table, self.baselines.own, *self._resected_from, now_s, model.bound_m_per_s)
        changed |= self.hand.update(frame_changed, self._log_odds) or self.neck.changed or stretched
        if not changed and now < max(self._resected + RESECT_ROUNDS, self._firm_until):
            return False
        self._resected, self._firm_until = now, 0
        own = beacons.held.get(beacons.own_tag) if self.receiver else None
        log_odds = self._weigh(now_s, own is not None)
        self._log_odds, self.images, self.own_fix = 0.0 if math.isnan(log_odds) else log_odds, [], None
        self.twin_m2 = 0.0
        if own:
            self._take_own_fix(own.slot, now_s)
            self.hand.testify(self._log_odds)
        elif not math.isnan(log_odds):
            self._take_images(now_s)
            rounds = min(int(FIRM_M / (speed_m_per_s * model.round_s)), FIRM_ROUNDS)
            if rounds >= RESECT_ROUNDS and self._is_firm():
                self._firm_until = now + rounds
                self._resected_from = beacons.table.copy(), self.baselines.own.copy()
        return True

    def _is_firm(self) -> bool:
        """Whether the stake's own anchors leave one image, and no first baselines or pose could overturn it."""
        is_settled = not (self._early or self.twin_m2 or self.neck.pose or self.frame.thin)
        return is_settled and len(self.images) == len(hands_left(self._log_odds)) == 1

    def _weigh(self, now_s: float, has_gps: bool) -> float:
        """Writes each hand's image to `clouds`. Returns the log-odds of the right one, or NaN if there are none."""
        log_odds, self.count, patch = math.nan, 0, self.frame.patch
        own_error = math.sqrt(patch.variances[0] if patch else 0.0) * self.own_draws
        if patch:
            me = complex(patch.points[0])
            log_odds, self.count = self._resect(self.baselines.own, me, own_error, now_s, self.clouds)
            log_odds *= FLAT_TRUST if self.frame.band_m else 1.0
        if self.count > 1:
            self._first_resected = min(self._first_resected, self._resected)
        is_parted = has_gps and self.count < len(self.beacons.held)  # no baseline crosses a neck
        is_needed = is_parted or len(hands_left(log_odds)) > 1  # but in a moved group an old pose would go on circling
        self.neck.update(now_s, is_needed and not self.frame.is_wary, self.speed_m_per_s)
        posed = self.neck.images(now_s, self.speed_m_per_s)
        self.behind_neck, self._fits_pose = bool(posed) and not has_gps, bool(posed) and has_gps and self.count > 0
        if posed:
            self.clouds[:SEED] = self.clouds[SEED:] = posed[1] + own_error
            return posed[0]
        if self.neck.pose and self.count == 2 and not has_gps:  # it refutes both images, and no third can check them
            self.baselines.renounce()
            return math.nan
        awaited = self.frame.thin and self._early and self.count < min(CHECKED, len(self.beacons.held))
        return math.nan if awaited else log_odds  # among few links, two others cannot show a folded baseline

    def _take_own_fix(self, slot: int, now_s: float) -> None:
        model, beacons = self._model, self.beacons
        position, carried_m = fix_at(beacons.table[slot], now_s, self.beacons.bound_m_per_s)
        self.clouds[0] = beacons.clouds[slot, FIX_ERROR] + carried_m * self.own_draws
        self.clouds[0, 0] = position
        self.clouds[SEED] = self.clouds[0]
        sigma_m = math.hypot(self.station.noise_m, model.sheet.gps.bias_sigma_m, carried_m)
        if (own := beacons.held[beacons.own_tag]).is_doubted or own.verdict.excluded:  # until it stamps a new fix
            sigma_m = math.sqrt(own.variance)
        self.own_fix = Gaussian(position, sigma_m**2, 0j)
        self.images = [self._along_arc(as_gaussian(self.clouds[0]))]

    def _take_images(self, now_s: float) -> None:
        """Keeps the hands that the log-odds leaves: that of the baselines, the roads and the terms from afar."""
        model, log_odds = self._model, self.hand.log_odds(self._log_odds)
        if not cmath.isfinite(self.clouds.sum()):  # nonsense from a peer has broken the resection
            return
        if self.unchecked:  # either baseline, or either fix, may be wrong by any amount
            road_m = self.beacons.nearest_m or self.beacons.span_m  # the nearest may be its own, left out or dead
            # The stake is within that of a fix, but a wrong baseline can put the images further from them all.
            fixes = [complex(*self.beacons.table[each.slot, :2]) for each in self.beacons.held.values()]
            away_m = max(min(abs(cloud[0] - fix) for fix in fixes) for cloud in self.clouds)
            self.images = [Gaussian(complex(cloud[0]), max(road_m, away_m) ** 2, 0j) for cloud in self.clouds[:SEED]]
            return
        known, ice = (self.beacons.table, self.baselines.own), (now_s, self.beacons.bound_m_per_s, model.range_m)
        if len(hands_left(log_odds)) > 1:
            for sign, cloud in zip((-1, 1), self.clouds[:SEED], strict=True):
                image = self._along_arc(as_gaussian(cloud))
                log_odds += sign * road_cost(*known, image.mean, image.major_m, *ice)
        hands = hands_left(log_odds)
        if hands[0]:
            self.clouds[:] = self.clouds[[1, 0, SEED + 1, SEED]]
        self.images = [self._along_arc(as_gaussian(self.clouds[i])) for i in range(len(hands))]
        if len(hands) == 1 and misled(*known, self.images[0].mean, self.images[0].major_m, *ice):
            self.images = []
        if len(hands) > 1 and (apart_m := float(abs(self.clouds[0, 0] - self.clouds[1, 0]))) < ALIKE * model.range_m:
            self.twin_m2 = rival_share(1.0 / (1.0 + math.exp(abs(log_odds)))) * apart_m**2
            self.images = [self.images[0]._replace(v=self.images[0].v + self.twin_m2)]

    def _resect(self, baselines: Floats, point: complex, error: Cloud, now_s: float, out: Cloud) -> tuple[float, int]:
        """See `resection.resect`."""
        model, beacons = self._model, self.beacons
        baselines = over_weak_joints(self.baselines.returns.allowed_for(baselines), point, model.range_m)
        known = beacons.table, beacons.clouds, baselines, point, error
        ice = now_s, self.speed_m_per_s, self.beacons.bound_m_per_s
        return resect(*known, *ice, model.scale_sigma, model.range_m, self.frame.full, self.frame.narrow, out)

    def _locate(self, baselines: Floats, point: complex, now_s: float) -> Cloud | None:
        """Where a point of a peer's frame is, if that peer's baselines leave one image."""
        clouds = new_clouds(CLOUDS)
        hands = hands_left(self._resect(baselines, point, new_clouds(), now_s, clouds)[0])
        return clouds[hands[0]] if len(hands) == 1 else None

    def _along_arc(self, image: Gaussian) -> Gaussian:
        """A long image is really an arc around the nearest GPS stake, so it must be wider than its tangent."""
        image = image._replace(v=image.v + self.frame.stretch.error_m2)
        if image.v < 4.0:
            return image
        sag_m = 1.5 * image.major_m**2 / (self.beacons.nearest_m + 1.0)
        return image._replace(v=image.v + min(sag_m, image.major_m) ** 2)

    def rule_out(self, place: Gaussian, now_s: float) -> bool:
        """Whether roads to the GPS stakes, or the length of a lone baseline, exclude a place."""
        patch, model = self.frame.patch, self._model
        return contradicted(
            *(self.beacons.table, self.baselines.own, patch.points[0] if patch else 0.0j, place.mean, place.major_m),
            *(now_s, self.beacons.bound_m_per_s, model.range_m, self.count == 1),
        )
