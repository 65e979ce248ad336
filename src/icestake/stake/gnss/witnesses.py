"""The other receivers as witnesses: where ranges put them, and what that says of a fix."""

import math
from itertools import compress
from typing import NamedTuple, Self

import numpy as np

from icestake.stake.core.arrays import Points
from icestake.stake.core.particles import PARTICLES
from icestake.stake.gnss import raim
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH, TIE_POINT, TIED, Beacon, Beacons
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.gnss.raim import Figure, Finding
from icestake.stake.gnss.receiver import Receiver
from icestake.stake.model import Model

WITNESSES = 2  # other receivers that it takes to check a track, whichever way it is off
CLEARED = 0.1  # the probability of being wrong under which a fix agrees with the others
LEAST_M2 = 0.01  # rounding on air leaves this much, whatever the hardware
THINNEST = 1e-12  # of a vast doubt's long axis, in variance: floats round a shorter one to nothing, or below
HELD_M2 = 64.0  # a looser tie point hangs on one link or none, and is little more than its own fix
CLEAR_TIE_M2 = 0.6  # the most that a tie on clear links adds to its particles. The rest allows for blocked ones
QUIET_ROUNDS, BLURRED = 2, 0.1  # a witness whose fix is this late, and has aged by this share of a doubt, is lost


class Fellows(NamedTuple):
    """Where ranges put this stake and the other GPS stakes."""

    slots: list[int]  # the others', in `Beacons.table`
    figure: Figure
    patch_m2: float | None  # this stake's variance in its own patch, if it has one
    fits_pose: bool = False  # behind a neck no baseline reaches them, but the pose from them bears out this fix

    def among(self, beacons: list[Beacon]) -> Self:
        kept = np.isin(self.slots, [each.slot for each in beacons])
        (places, v, b), rows = self.figure, np.r_[True, kept]
        return self._replace(slots=list(compress(self.slots, kept)), figure=Figure(places[rows], v[rows], b[rows]))


class Witnesses(NamedTuple):
    """Their fixes as they stand at one time, without their verdicts, which rest on this stake's own fix."""

    beacons: Beacons
    model: Model
    now_s: float
    tilted_m: float  # see `Station.tilted_m`

    def examine(self, receiver: Receiver, fellows: Fellows, shift: complex = 0j) -> Finding:
        """Tests the track, moved by `shift`."""
        if not fellows.slots:
            return Finding(0.0, 0.0, 0.0, np.zeros(1))
        figure, fixes, scale_sigma = self._evidence(receiver, fellows)
        fixes[0] += shift
        return raim.examine(figure, fixes, scale_sigma)

    def tied_m(self, receiver: Receiver, fellows: Fellows, is_standing: bool, is_lone: bool = False) -> float:
        """See `raim.tied_m`. In a large survey, a true offset that passes for a fold here will show elsewhere."""
        if not fellows.slots:
            return 0.0
        figure, fixes, scale_sigma = self._evidence(receiver, fellows)
        offset_m = raim.tied_m(figure, fixes, scale_sigma, is_standing, is_lone)
        is_among_many = len(fixes) == MAX_BEACONS and self.model.box_radius_m >= raim.SMALL_SURVEY_M
        return 0.0 if is_among_many and raim.is_fold(figure, fixes, offset_m) else offset_m

    def scatter_m2(self, receiver: Receiver, fellows: Fellows) -> float:
        """See `raim.scatter_m2`."""
        return raim.scatter_m2(*self._evidence(receiver, fellows)) if len(fellows.slots) > WITNESSES else 0.0

    def split_log_odds(self, receiver: Receiver | None, fellows: Fellows, offset_m: float, unseen: int) -> float:
        """See `raim.split_log_odds`. Any stake can ask, and its own `receiver` counts if it has one."""
        if len(fellows.slots) + bool(receiver) + unseen < raim.FEW:
            return -math.inf
        if not fellows.slots:
            return 0.0
        if receiver:
            return raim.split_log_odds(*self._evidence(receiver, fellows), offset_m, unseen)
        (places, v, b), fixes = self._placed(fellows, 0.0)
        return raim.split_log_odds(Figure(places[1:], v[1:], b[1:]), fixes, self.model.scale_sigma, offset_m, unseen)

    def split_by_mesh(self, offset_m: float) -> tuple[float, float, float]:
        """`raim.split_by_mesh` and `raim.split_log_odds`. Each tie counts as on clear links: a misfit loosens it."""
        beacons, _, now_s, tilted_m = self
        table, own = beacons.table, beacons.held.get(beacons.own_tag)
        slots = [each.slot for each in (own, *beacons.trusted()) if each and 0.0 < table[each.slot, TIED] < HELD_M2]
        unseen = sum(each.slot not in slots and not each.verdict.excluded for each in beacons.live())
        if len(slots) < raim.FEW:
            return 0.0, 0.0, 0.0 if len(slots) + unseen >= raim.FEW else -math.inf
        fixes, carried_m = zip(*(fix_at(table[slot], now_s, beacons.bound_m_per_s) for slot in slots), strict=True)
        variances = beacons.plain_m2[slots] + CLEAR_TIE_M2 + np.square(carried_m) + (0.5 * tilted_m) ** 2
        tie_points = beacons.clouds[slots, TIE_POINT]
        figure = Figure(tie_points[:, 0], variances, np.zeros(len(slots), complex))
        errors = tie_points[:, 1:].T / math.sqrt(PARTICLES)
        log_odds = raim.split_log_odds(figure, np.array(fixes), 0.0, offset_m, unseen, *errors)
        return *raim.split_by_mesh(tie_points, variances, np.array(fixes)), log_odds

    def protection_m2(self, receiver: Receiver, fellows: Fellows) -> tuple[float, float]:
        """See `raim.protection_m2`."""
        awaited = len(self.beacons.trusted()) - len(fellows.slots)
        return raim.protection_m2(*self._evidence(receiver, fellows), awaited)

    def unchecked_turn_m2(self, receiver: Receiver, fellows: Fellows, is_among_few: bool) -> float:
        """See `raim.unchecked_turn_m2`."""
        figure, _, scale_sigma = self._evidence(receiver, fellows)
        return raim.unchecked_turn_m2(figure, scale_sigma, is_among_few or len(self.beacons.witnesses()) == WITNESSES)

    def by_mesh_m2(self, receiver: Receiver, links_m2: float) -> tuple[float, float]:
        """See `raim.shown_by_mesh_m2` and `raim.left_by_mesh_m2`. The mesh must hold this stake, and two others.

        `links_m2` is what its own links leave, if they are clear. A blocked one would be a second fault.
        """
        beacons, _, now_s, tilted_m = self
        table, own = beacons.table, beacons.held.get(beacons.own_tag)
        others = [each.slot for each in beacons.trusted() if 0.0 < table[each.slot, TIED] < HELD_M2]
        if own is None or links_m2 > HELD_M2 or not 0.0 < table[own.slot, TIED] < HELD_M2 or len(others) < WITNESSES:
            return 0.0, math.inf
        slots = [own.slot, *others]
        fixes, carried_m = zip(*(fix_at(table[slot], now_s, beacons.bound_m_per_s) for slot in others), strict=True)
        tied_m2 = np.minimum(table[slots, TIED], CLEAR_TIE_M2)
        variances = beacons.plain_m2[slots] + tied_m2 + np.r_[max(links_m2 - tied_m2[0], 0.0), np.square(carried_m)]
        tie_points, own_fix = beacons.clouds[slots, TIE_POINT], receiver.track(now_s).position
        variances, all_fixes = variances + (0.5 * tilted_m) ** 2, np.r_[own_fix, fixes]
        shown_m2 = raim.shown_by_mesh_m2(tie_points, variances + table[slots, TIED] - tied_m2, all_fixes)
        return shown_m2, raim.left_by_mesh_m2(tie_points, variances, all_fixes)

    def implied_m(self, fellows: Fellows) -> float:
        """See `raim.implied_m`. If there is a fourth receiver, the others' doubts are about other shapes."""
        doubts_m = {each.slot: each.verdict.doubt_m for each in self.beacons.trusted()}
        if not len(fellows.slots) == len(doubts_m) == WITNESSES:
            return 0.0
        return raim.implied_m(fellows.figure.places, np.array([doubts_m[slot] for slot in fellows.slots]))

    def outrun(self, position: complex) -> tuple[float, float]:
        """As `examine`, where no baseline reaches: a fix is at least no further from another than the road is long."""
        discs = [self.beacons.disc_around(each, self.now_s) for each in self.beacons.trusted()]
        beyond_m = [apart_m for centre, radius_m in discs if (apart_m := abs(position - centre)) > radius_m]
        return min(0.5 * len(beyond_m), 1.0), (0.5 * min(beyond_m, default=0.0)) ** 2

    def lost(self, doubt_m: float) -> set[int]:
        """The slots of silent receivers. Their fixes only grow vaguer, until any error would fit them."""
        beacons, model, now_s, _ = self
        due_s = now_s - model.sheet.gps.interval_s - QUIET_ROUNDS * model.round_s
        silent = [each.slot for each in beacons.witnesses() if each.fixed_s < due_s]
        most_m = BLURRED * doubt_m
        return {slot for slot in silent if fix_at(beacons.table[slot], now_s, beacons.bound_m_per_s)[1] > most_m}

    def agree(self, fellows: Fellows) -> bool:
        """Whether the baselines fit three fixes or more, and leave too few others for one side of a dispute.

        Proven receivers have no sides, so the baselines that have yet to come are not waited for.
        """
        live = self.beacons.live()
        quorum = max(len(fellows.slots if all(each.is_proven for each in live) else live) - 1, WITNESSES + 1)
        if len(fellows.slots) < quorum:
            return False
        (places, v, b), fixes = self._placed(fellows, 0.0)
        finding = raim.examine(Figure(places[1:], v[1:], b[1:]), fixes, self.model.scale_sigma)
        return int(np.count_nonzero(finding.each_wrong < CLEARED)) >= quorum

    def _evidence(self, receiver: Receiver, fellows: Fellows) -> tuple[Figure, Points, float]:
        model, track = self.model, receiver.track(self.now_s)
        figure, fixes = self._placed(fellows, track.noise_m**2 + model.sheet.gps.bias_sigma_m**2)
        return figure, np.r_[track.position, fixes], model.scale_sigma

    def _placed(self, fellows: Fellows, own_m2: float) -> tuple[Figure, Points]:
        """The figure with the fixes' variances, and the others' fixes."""
        beacons, _, now_s, tilted_m = self
        carried = [fix_at(beacons.table[slot], now_s, beacons.bound_m_per_s) for slot in fellows.slots]
        fixes, carried_m = zip(*carried, strict=True)
        figure = raim.with_shared_road(fellows.figure, beacons.table[fellows.slots, PATH])
        v = figure.v + np.r_[own_m2, beacons.plain_m2[fellows.slots] + np.square(carried_m)]
        v = np.maximum(v + LEAST_M2 + (0.5 * tilted_m) ** 2, (1.0 + THINNEST) * np.abs(figure.b))
        return figure._replace(v=v), np.array(fixes)
