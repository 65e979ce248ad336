"""Draws a belief's lobes, and gathers every finding that sizes, widens or withholds them."""

import math
from typing import NamedTuple

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.bend import blended, is_in_span
from icestake.stake.bp.choice import Choice
from icestake.stake.bp.error_budget import DOUBTS, ErrorBudget
from icestake.stake.bp.mode import Mode
from icestake.stake.bp.process_noise import Slip
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.model import Model
from icestake.stake.ports import Ellipse
from icestake.stake.publish import slack
from icestake.stake.publish.region import Effect, Finding, Lobes, ellipse, reach_m, shifted, smallest, snap, widened

TWIN_RADIUS = 4.5  # an ambiguous piece is a small survey of its own
TWIN_BOUND = 0.4  # of what faulty links can do at a risk of 1 in 10,000: about that at 1 in 200
HINGE_RADIUS = 3.6  # along twin lobes behind a neck: their error is one turn, which has its own allowance for obstacles
TIES = 2  # links that it takes to fix a place
FIRM_ROUNDS = 3  # that a place must stand before it is published: a first image can rest on one folded road
FIX_FREEDOM = 15.0  # of a receiver's own track
OWN_FIX = 0.8  # a GPS stake publishes its own track if that is this much sharper than its place in the mesh

# What `StakeConfig.without` can switch off. The last five act in `Publisher` and `Locator`.
MONITORS: tuple[str, ...] = (*DOUBTS, "bias", "worst_fault", "weak_joint", "tilt", "neck", "unexcluded", "dispute")
MONITORS += ("obstacle", "mixed_links", "new_place", "block_slip")
MONITORS += ("unchecked_receivers", "unranged", "moved_group", "moved", "adrift")


class Drawn(NamedTuple):
    basis: str  # see `Explanation`
    lobes: Lobes
    findings: list[Finding]


class Monitors:
    def __init__(self, belief: Choice, slip: Slip, anchors: Anchors, model: Model, without: frozenset[str]) -> None:
        self._belief, self._slip, self._anchors, self._model, self._without = belief, slip, anchors, model, without
        self._has_bias = without.isdisjoint(("alignment", "bias"))
        self._is_tied = True

    def draw(self, now_s: float, is_meshed: bool, tilt_m: float, slipped_m: float) -> Drawn:
        """It `is_meshed` if it has modes that fixes tie to the world. `tilt_m` is `slack.tilt_m`."""
        belief, anchors, fix = self._belief, self._anchors, self._anchors.own_fix
        if not is_meshed:
            drawn = self._rough(now_s)
        elif len(belief.modes) > 1:
            drawn = _unresolved(tuple([_twin_ellipse(mode) for mode in belief.modes]))
        elif fix and fix.major_m < OWN_FIX * belief.modes[0].width_m:
            drawn = self._own(fix)
        else:
            drawn = self._lone(belief.modes[0], now_s)
        if fix and tilt_m and drawn.lobes:  # fixed altitudes do nothing to a stake's own fix
            own = self._own(fix)
            if smallest([widened(drawn.lobes, tilt_m), own.lobes]) is own.lobes:
                drawn, tilt_m = own, 0.0
        self._review_ties()
        neck = anchors.neck
        found = (
            ("tilt", Effect.WIDENING, tilt_m),
            ("neck", Effect.WIDENING, not fix and neck.play_m(anchors.images)),
            ("unexcluded", Effect.WIDENING, anchors.unexcluded_m(now_s)),
            ("block_slip", Effect.WIDENING, slipped_m),
            ("dispute", Effect.OFFSET, anchors.disputes.offset_m),
            ("obstacle", Effect.OFFSET, not fix and neck.offset_m),
            ("obstacle", Effect.WITHHOLDING, neck.is_free(belief.confirmed) and math.inf),
            ("mixed_links", Effect.WITHHOLDING, not self._is_tied and math.inf),
            ("no_place", Effect.WITHHOLDING, not belief.modes and math.inf),
            ("new_place", Effect.WITHHOLDING, belief.age < FIRM_ROUNDS and math.inf),
        )
        drawn.findings.extend(Finding(*each) for each in found if each[2] and each[0] not in self._without)
        if anchors.behind and "unexcluded" not in self._without:
            return drawn._replace(lobes=shifted(drawn.lobes, anchors.behind))
        return drawn

    def bounds(self, now_s: float) -> Lobes:
        """The smallest region that rests on no patch and no belief."""
        anchors = self._anchors
        options = [self._own(anchors.own_fix).lobes] if anchors.own_fix else []
        if disc := anchors.beacons.disc(now_s):
            options.append((Ellipse(snap(disc[0].real), snap(disc[0].imag), snap(disc[1]), snap(disc[1]), 0.0),))
        return smallest(options)

    @property
    def bias_m(self) -> float:
        return slack.bias_m(self._model, self._anchors.beacons.track_m2) * self._has_bias

    def _review_ties(self) -> None:
        """Near a move, a patch can join old links with new ones and fit them all, so its images can be anywhere.

        A place then counts only if the anchors leave no other, and live links have held it with one to spare.
        Later two links will do. But time alone clears nothing, since baselines to old places can go on circling.
        """
        belief = self._belief
        if self._anchors.frame.may_be_mixed:
            self._is_tied = belief.confirmed and belief.links > TIES
        elif not self._is_tied:
            self._is_tied = bool(belief.modes) and belief.links >= TIES

    def _own(self, fix: Gaussian) -> Drawn:
        return self._sized("own fix", fix, FIX_FREEDOM, [Finding("own_fix", Effect.DEVIATION, fix.major_m)])

    def _lone(self, mode: Mode, now_s: float) -> Drawn:
        """Twice the region holds every place that faulty links could credibly mean."""
        world, anchors, floors_m = mode.world, self._anchors, {"worst_fault": 0.5 * mode.bound_m}
        if self._belief.confirmed and not anchors.own_fix:
            image, is_spanned = anchors.images[0], is_in_span(anchors.beacons.table, world.mean)
            floors_m["weak_joint"] = slack.unchecked_m(self._model, mode.width_m, image.major_m, is_spanned)
            if is_spanned:
                image = image._replace(mean=image.mean + mode.velocity * (now_s - self._belief.imaged_s))
                world = blended(world, image)
        terms = zip(ErrorBudget._fields, mode.budget, strict=True)
        findings = [Finding(name, Effect.DEVIATION, math.sqrt(m2)) for name, m2 in terms if m2 > 0.0]
        findings += [Finding(name, Effect.FLOOR, m) for name, m in floors_m.items() if m and name not in self._without]
        return self._sized("mesh", world._replace(mean=world.mean + mode.behind), mode.freedom, findings)

    def _sized(self, basis: str, place: Gaussian, freedom: float, findings: list[Finding]) -> Drawn:
        radius, bias_m = slack.radius(freedom), self.bias_m
        lobe = ellipse(place, radius, radius, bias_m, bias_m + slack.BESIDE_BIAS * place.major_m)
        return Drawn(basis, (lobe,), [*findings, Finding("bias", Effect.LENGTH, bias_m)])

    def _rough(self, now_s: float) -> Drawn:
        """The smallest of what the anchors, the neighbours and the road to the nearest GPS stake each allow."""
        belief, anchors = self._belief, self._anchors
        if belief.confirmed:
            places = anchors.images[:1]
        elif belief.mirrored:
            places = [mode.world for mode in belief.modes]
        else:  # only here is the neighbours' product kept up to date
            places = belief.lobes or anchors.images
        options = self._lobes(places, now_s) if places else (), self.bounds(now_s)
        return _unresolved(smallest(each for each in options if each))

    def _lobes(self, places: list[Gaussian], now_s: float) -> Lobes:
        """A surge since the newest fix would move every anchor alike, so it does not average out among them."""
        beacons, bound = self._anchors.beacons, self._anchors.beacons.bound_m_per_s
        surged_m = min((fix_at(beacons.table[each.slot], now_s, bound)[1] for each in beacons.held.values()), default=0)
        places = [place._replace(v=place.v + self._slip.m2 + surged_m**2) for place in places]
        if len(places) == 1:  # only anchors have checked it
            return self._sized("", places[0], 1.0 + 2.0 * max(self._anchors.count, 2), []).lobes
        along = HINGE_RADIUS if self._belief.mirrored and self._anchors.behind_neck else TWIN_RADIUS
        return tuple(ellipse(place, along, TWIN_RADIUS) for place in places)


def _twin_ellipse(mode: Mode) -> Ellipse:
    """Two rings meet in two places, and nothing then checks either for an NLOS path."""
    return ellipse(mode.world, TWIN_RADIUS, TWIN_RADIUS, least_m=TWIN_BOUND * mode.bound_m)


def _unresolved(lobes: Lobes) -> Drawn:
    basis, source = ("several places", "mirror") if len(lobes) > 1 else ("rough place", "rough_place")
    return Drawn(basis, lobes, [Finding(source, Effect.LENGTH, reach_m(lobes, *lobes[0][:2]) if lobes else 0.0)])
