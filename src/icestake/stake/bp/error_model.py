"""A mode's error in the world: a Student-t distribution, and a bound on what faulty links could do.

Its variance is the sum of an `ErrorBudget`. The weights were fitted to true errors
(journal/localization/one-error-model.md and journal/localization/each-doubt-once.md).
"""

import math

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.bend import with_bend
from icestake.stake.bp.choice import Choice
from icestake.stake.bp.datum import Correction
from icestake.stake.bp.detachment import Detachment
from icestake.stake.bp.error_budget import ErrorBudget
from icestake.stake.bp.lag import Lag
from icestake.stake.bp.leverage import leverage_beyond
from icestake.stake.bp.mode import BEST, Mode
from icestake.stake.bp.process_noise import Slip
from icestake.stake.bp.solution_separation import RIVAL_DEVIATIONS, link_faults
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.core.particles import shape_of
from icestake.stake.gnss.receiver import district_m2
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import Neighbours

SAMPLED, LOCAL = 0.85, 0.9  # weights of the particles' variance, and of what the stake's own links leave
IMAGE, MOST_IMAGE = 0.05, 16.0  # of the squared distance to the image, up to so many of the particles' variances
CHANCE, TIE_M2 = 0.7, 0.3  # a miss at the ties of this share of the particles' variance and a tie's is only chance
# Beyond the anchors, nothing checks a turn at the weakest cut. It has so many times the particles' variance for each
# unit of leverage, up to this leverage. Measured on the case `folded-district`.
SWING, MOST_SWING = 2.5, 1.5
LEAST_SWUNG = 0.3  # of the particles' variance: so few may understate the doubts that are taken off it
VOUCHED = 2.0  # of the image's variance, where that stands in for the mesh's
PRIOR, LINKS, ANCHORS = 0.2, 0.7, 0.35  # weights in the variance factor: the data sheet, and the two misfits
FREEDOM, LEAST_FREEDOM = 12.0, 5.0  # degrees of freedom for each link that a stake brings beyond its first ...
MOST_SPARE = 3.4  # ... up to this many, after which the anchors and the few particles set the tail
DILUTION = 3.6  # an error of this many times a link's is a few errors magnified, and has half the degrees of freedom
HINGE = 4.0  # stakes nearly in a line buckle, and then seem stiffer than they are by about this much
FADE = 0.99  # a round, of a doubt that nothing has cleared: the peer that it waits for may be gone for good
MOST_DOUBT_M2 = 25.0
BAND_BOUND = 3.0  # a region is at least half its bound. A twist moves a stake up to 1.5 times the width of a flat band
# Particles start from the image's nominal part. On few links the mesh takes so many rounds to bring in the faults that
# the whole image allows for, and until then the bound is so many of its deviations.
UNTRIED_ROUNDS, IMAGE_BOUND = 20, 4.0
MUTED = 0.33  # of the radio's range
STANDS_ROUNDS, STANDS_M = 4, 0.1  # the longest that an assessment stands, and the most that the ice may move meanwhile
WIDENED, MOVED, REFITTED = 0.03, 0.2, 0.25  # changes that end it: as shares of the width, the width, and the misfit
RAISE, CLEAR, ALARM_ROUNDS = 0.99, 0.5, 5  # probabilities of a faulty radio, and how long the first must last


class ErrorModel:
    def __init__(
        self, neighbours: Neighbours, anchors: Anchors, choice: Choice, model: Model, without: frozenset[str]
    ) -> None:
        self._without = without
        self._neighbours, self._anchors, self._choice, self._model = neighbours, anchors, choice, model
        self.slip, self.lag = Slip(neighbours, model), Lag(neighbours, model)
        self._doubt_m2, self._first = 0.0, True
        self._faulty_rounds = 0
        self.radio_jump_m = 0.0  # see `DisplacementMonitor.radio_jump_m`
        self.radio_came_right = False  # stakes that are all muted cannot clear each other's doubt, so this ends it
        self._stands_rounds = min(STANDS_ROUNDS, int(STANDS_M / (model.bound_m_per_s * model.round_s)))
        self._due, self._wait, self._misfit = 0, 1, 1.0  # a round, the rounds before it, and the links' last misfit
        self._diluted_m = DILUTION * model.link_sigma_m
        self._parting = Detachment(model, self._diluted_m)

    @property
    def radio_faulty(self) -> bool:
        return self._faulty_rounds >= ALARM_ROUNDS

    @property
    def least_width_m(self) -> float:
        """For the peers. A stake that suspects its radio tells them of a width at which its links no longer pull."""
        return MUTED * self._model.range_m if self._faulty_rounds else 0.0

    def stands(self, mode: Mode, links_misfit: float) -> bool:
        """Whether the last assessment will do, carried forward. The mesh steps more often than its error changes."""
        if self._neighbours.round >= self._due or self.slip.m2 or self.slip.ranged_s is not None:
            return False
        return mode.moved_m < MOVED * mode.width_m and abs(links_misfit - self._misfit) < REFITTED * max(
            self._misfit, 1.0
        )

    def expire(self) -> None:
        """The last assessment stands no longer."""
        self._due = 0

    def pace(self, mode: Mode, former: Gaussian, links_misfit: float, now_s: float) -> None:
        """Call it after `assess`. The wait doubles each time that a lone mode comes out much as it was."""
        choice, width_m = self._choice, mode.width_m
        is_plain = choice.confirmed and choice.held and not self._faulty_rounds and self._anchors.receiver is None
        is_steady = (
            abs(width_m - former.major_m) < WIDENED * width_m and abs(mode.world.mean - former.mean) < MOVED * width_m
        )
        self._wait = max(min(2 * self._wait, self._stands_rounds), 1) if is_plain and is_steady else 1
        self._due, self._misfit = self._neighbours.round + self._wait, links_misfit
        mode.assessed_s = now_s if self._wait > 1 else math.inf

    def assess(
        self,
        mode: Mode,
        sampled: Gaussian,
        links_misfit: float,
        correction: Correction,
        curved_m2: float,
        apart_m2: float,
    ) -> None:
        """Sets the mode's `budget`, `world`, `width_m`, `freedom` and `bound_m`, from its particles' own Gaussian.

        `curved_m2` is the variance of linearising very short links, and `apart_m2` that of a gross miss of the image.
        """
        choice, n, model = self._choice, self._neighbours, self._model
        faults = link_faults(
            mode.rows[BEST][0],
            mode.width_m,
            not choice.confirmed,
            links_misfit,
            n.table,
            n.clouds,
            model.nlos_share,
            model.nlos_mean_m,
        )
        doubt_m2, mode.bound_m, radio, unchecked, mean_links = faults
        mode.bound_m = max(mode.bound_m, BAND_BOUND * self._anchors.frame.band_m)
        if choice.confirmed and choice.age < UNTRIED_ROUNDS and self._anchors.frame.thin:
            mode.bound_m = max(mode.bound_m, IMAGE_BOUND * self._anchors.images[0].major_m)
        if self.radio_jump_m:
            doubt_m2, radio = max(doubt_m2, self.radio_jump_m**2), 1.0
        if len(choice.modes) == 1:
            doubt_m2 = self._kept(doubt_m2, unchecked)
            unsettled = self.radio_faulty and (radio > CLEAR or doubt_m2 > model.link_sigma_m**2)
            unsettled = unsettled and not self.radio_came_right
            self._faulty_rounds = self._faulty_rounds + 1 if radio > RAISE or unsettled else 0
        anchors, (position, v, b) = self._anchors, sampled
        budget = self._of_mesh(mode, sampled, links_misfit, correction, curved_m2, apart_m2)
        if mode is choice.modes[0]:
            self.lag.update(mode.rows[BEST][0], anchors.beacons.table, sum(budget))
        lever_m2 = 0.0
        if anchors.receiver is None:
            leverage = leverage_beyond(anchors.beacons.table, position)
            lever_m2 = district_m2(model, anchors.beacons.track_m2) * leverage
            if leverage:  # a doubted fix's leverage is in the particles already
                links_m2 = max(v - anchors.beacons.doubted_m2(correction.weights), LEAST_SWUNG * v)
                lever_m2 += SWING * min(leverage, MOST_SWING) * links_m2
        else:  # its fix makes up for its links, but its tie point is that much looser
            mode.local_m2, doubt_m2 = mode.local_m2 + 8.0 * faults[0] + self.slip.m2, 0.0
            if fix := anchors.own_fix:  # a region is at least half the bound, and must hold a credible fix
                mode.bound_m = 2.0 * min(mode.bound_m, abs(position - fix.mean) + RIVAL_DEVIATIONS * fix.major_m)
        budget = budget._replace(
            lever=lever_m2,
            link_faults=min(doubt_m2, MOST_DOUBT_M2),
            long_radios=anchors.frame.stretch.error_m2,
            slip=self.slip.unmended_m2(position, anchors.images[0]) if choice.confirmed else self.slip.m2,
            lag=self.lag.m2,
        ).without(self._without)
        mode.world = Gaussian(position, sum(budget), budget.particles * shape_of(v, b))
        if choice.confirmed and anchors.frame.bends and anchors.receiver is None and "bend" not in self._without:
            mode.world = with_bend(mode.world, sampled, anchors.images[0], anchors.beacons.span_m / model.range_m)
            budget = budget._replace(bend=mode.world.v - sum(budget))
        mode.budget, mode.behind = budget, self.lag.behind
        mode.width_m = mode.world.major_m
        spare_links = min(0.5 * mean_links - 1.0, MOST_SPARE) / (1.0 + (mode.width_m / self._diluted_m) ** 4)
        mode.freedom = max(FREEDOM * spare_links, LEAST_FREEDOM)

    def _of_mesh(
        self, mode: Mode, sampled: Gaussian, misfit: float, correction: Correction, curved_m2: float, apart_m2: float
    ) -> ErrorBudget:
        """The terms of the mesh and its ties. The image and the anchors count by what they disagree, beyond chance."""
        anchors, choice, v = self._anchors, self._choice, sampled.v
        factor = PRIOR + LINKS * misfit + ANCHORS * correction.misfit
        if not choice.confirmed and choice.hinged and v > 1.0:
            factor *= HINGE
        missed_m2 = abs(anchors.images[0].mean - sampled.mean) ** 2 if choice.confirmed else v
        chance_m2 = min(correction.mistied_m2, CHANCE * (factor * SAMPLED * v + TIE_M2))
        budget = ErrorBudget(
            particles=factor * SAMPLED * v,
            own_links=factor * LOCAL * min(mode.local_m2, v) + curved_m2,
            image=IMAGE * min(missed_m2, MOST_IMAGE * v) + apart_m2,
            anchors=max(correction.unseen_m2 - correction.old_fixes_m2 - chance_m2, 0.0),
            old_fixes=correction.old_fixes_m2,
            rivals=choice.rival_m2,
        )
        if not (choice.confirmed and anchors.is_mending and anchors.receiver is None):
            return budget
        vouched_m2 = VOUCHED * anchors.images[0].v + missed_m2  # the ties disagree, but the roads vouch for the place
        return ErrorBudget(image=vouched_m2, rivals=choice.rival_m2) if vouched_m2 < sum(budget) else budget

    def allow_for_parting(self, mode: Mode, sampled: Gaussian, now_s: float) -> None:
        """Call it after `assess`. A stake with a receiver is parting from nothing."""
        if mode is self._choice.modes[0]:
            sampled_m = sampled.major_m if self._anchors.receiver is None else 0.0
            self._parting.take(now_s, mode.width_m, sampled_m, self.lag.outrun_m, self._anchors.are_stale(now_s))
        if (
            short_m2 := self._parting.least_m(now_s) ** 2 - mode.width_m**2
        ) > 0.0 and "detachment" not in self._without:
            mode.world = mode.world._replace(v=mode.world.v + short_m2)
            mode.width_m, mode.budget = mode.world.major_m, mode.budget._replace(detachment=short_m2)

    def _kept(self, shown_m2: float, unchecked: bool) -> float:
        """Links can clear a lone mode's doubt, but the loss of links cannot.

        A new mode starts with that of one NLOS path. Anchors vouch for the first alone: one that overturns another may
        rest on a fold.
        """
        choice = self._choice
        if not choice.age:
            self._doubt_m2 = 0.0 if choice.confirmed and self._first else 0.5 * self._model.nlos_mean_m**2
            self._first = False
        self._doubt_m2 = min(max(shown_m2, FADE * self._doubt_m2 * unchecked), MOST_DOUBT_M2)
        return self._doubt_m2
