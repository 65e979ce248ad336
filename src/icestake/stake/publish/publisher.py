"""What a stake publishes: its belief as a 95% region, or its last region carried forward when nothing is new."""

import math
from collections import defaultdict

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.choice import Choice
from icestake.stake.bp.process_noise import Slip
from icestake.stake.gnss.speedometer import FASTEST_ICE_M_PER_S, open_m_per_s
from icestake.stake.model import Model
from icestake.stake.ports import Ellipse, Estimate, Explanation
from icestake.stake.publish import slack
from icestake.stake.publish.headroom import Headroom
from icestake.stake.publish.monitors import Drawn, Monitors
from icestake.stake.publish.region import Effect, Lobes, reach_m, region, snap
from icestake.stake.publish.velocity import VelocityFit

BETTER = 0.8  # once the links or the fixes are overdue, the belief is news only if it cuts the reach to this share ...
ASIDE = 0.5  # ... or, between fixes, if it is wider or lies this share of the reach aside
CUT_OFF_ROUNDS = 18  # without news of any GPS stake for this long, the neighbours' word is only an echo
SILENT_M = 0.11  # a region is carried as for a silence after that long, or if ice could move further than in a sleep
BOX_GROWTH = 3.0  # speed bounds: faster than any region can move and grow
BOX_MARGIN_M = 900.0  # by which the circle passes any place
OUTGROWN = 0.4  # of its largest finding: a region that has grown by more has that growth as its cause
_SPEED_GRID = 2**30
_new = tuple.__new__  # a named tuple's own constructor costs several times as much


def _motion(velocity: complex, growth: float) -> tuple[float, float, float]:
    vx, vy = round(velocity.real * _SPEED_GRID) / _SPEED_GRID, round(velocity.imag * _SPEED_GRID) / _SPEED_GRID
    return vx, vy, math.ceil(growth * _SPEED_GRID) / _SPEED_GRID


class Publisher:
    """Every region lies inside the survey's circle, so starting from that after a restart contains all before it."""

    def __init__(
        self, belief: Choice, slip: Slip, anchors: Anchors, model: Model, evidence_s: float, without: frozenset[str]
    ) -> None:
        self._belief, self._anchors, self._model, self._without = belief, anchors, model, without
        self._monitors, self._widen = Monitors(belief, slip, anchors, model, without), "widening" not in without
        self._slip, self.evidence_s = slip, evidence_s
        slip.resume(evidence_s)
        self._velocity_fit = VelocityFit(model)
        self._last: Estimate | None = None  # None while it is the survey's circle
        self._last_s = 0.0
        self._fresh_reach_m, self._carried_s = math.inf, 0.0  # of `_last`: before it was carried, and for how long
        self._silent_s = min(CUT_OFF_ROUNDS * model.round_s, SILENT_M / model.bound_m_per_s)
        self._lean_s = self._fresh_lean_s = 0.0  # `_last`, and the newest fresh estimate, keep their velocity so long
        self._is_silent = False  # `_last` moves and grows as for a silence
        self._reseated = -1
        self.tilt_m = 0.0  # the last fresh region's allowance for fixed altitudes
        self.slipped_m = 0.0  # see `SlipNotice.held_m`
        self._fastest_m_per_s = model.bound_m_per_s  # the highest bound that any region has grown by
        self._first_s = math.inf  # of this life's first estimate
        self._headroom, self._open = Headroom(model, self._silent_s), (-math.inf, 0.0)  # as of this newest fix
        self.beyond_m = 0.0  # by which an earlier life's last row may have passed the circle
        self.withheld: Lobes = ()  # the belief's region, while it is not tied firmly enough to publish
        self._drawn = self._fresh_drawn = Drawn("no place", (), [])  # for `_last`, and for the newest fresh estimate
        self._outgrown_m = math.inf  # the semi-axis of `_last` from which its cause is ...
        self._carried_for = self._unplaced_for = "silence"  # ... why it is carried; and why there is none

    def publish(self, now_s: float, heard: bool) -> Estimate:
        model, modes, epoch = self._model, self._belief.modes, max(math.floor(now_s), 0)
        if self._first_s == math.inf:
            self.beyond_m = max(FASTEST_ICE_M_PER_S * (now_s - self.evidence_s) - BOX_MARGIN_M, self.beyond_m)
        self._first_s = min(self._first_s, now_s)
        if self._widen and self._last and modes and modes[0].assessed_s <= self.evidence_s:  # published already
            return self.carry(now_s)
        beacons, lately_s = self._anchors.beacons, now_s - CUT_OFF_ROUNDS * model.round_s if self._widen else -math.inf
        live, self._carried_for = heard and beacons.news_s >= lately_s, "silence"
        if heard and not live:
            self._carried_for = self._unplaced_for = "no_receivers"
        self.withheld = ()
        fresh = self._fresh(now_s, epoch) if live else None
        if heard and not modes and self._anchors.frame.is_wary and "moved_group" not in self._without:
            self.forget("moved_group")
        heeds_links = self._widen and self._anchors.receiver is None and "unranged" not in self._without
        if live and heeds_links and self._slip.ranged_s is not None and not self._better(fresh):
            live, self._carried_for = False, "unranged"
            if self._last is not None:
                self.evidence_s = min(self.evidence_s, self._slip.ranged_s)
        if live:  # between fixes too, when the neighbours only confirm the last region
            self.evidence_s, self._carried_for = now_s, "old_fixes" if beacons.fixed_s < lately_s else "silence"
        if live and (beacons.fixed_s >= lately_s or self._is_news(fresh, now_s)):
            self._take(fresh)
        elif self._last is not None:
            self._last = self._carried(self._last, now_s - self._last_s, epoch, now_s - self.evidence_s)
        self._last_s = now_s
        if self._last is not None:
            return self._last
        centre, radius_m, growth = model.centre, self._circle_m(now_s), BOX_GROWTH * self._fastest_m_per_s
        circle, age_s = Ellipse(centre.real, centre.imag, radius_m, radius_m, 0.0), max(now_s - self.evidence_s, 0.0)
        return Estimate(epoch, age_s, circle.x, circle.y, 0.0, 0.0, growth, (circle,), cause=self._unplaced_for)

    def _take(self, fresh: Estimate | None) -> None:
        self._last, self._carried_s, self._is_silent = fresh, 0.0, False
        self._lean_s, self._drawn = self._fresh_lean_s, self._fresh_drawn
        self._fresh_reach_m = reach_m(fresh.region, fresh.x, fresh.y) if fresh else math.inf
        if fresh:
            largest_m = max(each.length_m for each in self._drawn.findings if each.source == fresh.cause)
            self._outgrown_m = fresh.region[0].a + OUTGROWN * min(largest_m, self._fresh_reach_m)

    def with_headroom(self, estimate: Estimate, timer_s: float) -> Estimate:
        """Takes each wake's estimate as it leaves the stake. See `Headroom`."""
        beacons, excess = self._anchors.beacons, 0.0
        if self._last and self._widen and not self._is_silent:
            if self._open[0] != beacons.fixed_s:
                self._open = beacons.fixed_s, _motion(0j, self._open_m_per_s)[2]
            excess = max(self._open[1] - beacons.bound_m_per_s, 0.0)
        return self._headroom.widen(estimate, timer_s, excess)

    def explain(self) -> Explanation:
        """Why the last region has its size."""
        if (last := self._last) is None:
            return Explanation("no place", {})
        terms = defaultdict(float, silence=reach_m(last.region, last.x, last.y) - self._fresh_reach_m)
        terms["silence"] += self._headroom.owed_m
        for source, effect, size_m in self._drawn.findings:
            terms[source] += 0.0 if effect is Effect.WITHHOLDING else size_m
        return Explanation(self._drawn.basis, {name: round(float(m), 3) for name, m in terms.items() if m >= 0.001})

    def forget(self, cause: str) -> None:
        """The last region may be anywhere from the truth, so it is not carried on."""
        self._last, self._unplaced_for = None, cause

    def _better(self, fresh: Estimate | None) -> bool:
        last = self._last
        if fresh is None or last is None:
            return fresh is not None
        return reach_m(fresh.region, fresh.x, fresh.y) < BETTER * reach_m(last.region, last.x, last.y)

    def _is_news(self, fresh: Estimate | None, now_s: float) -> bool:
        """Between rare fixes, whether the neighbours say more than an echo. The receivers may have failed meanwhile."""
        if fresh is None or (last := self._last) is None:
            return True
        dt, fresh_m = now_s - self._last_s, reach_m(fresh.region, fresh.x, fresh.y)
        carried_m = reach_m(last.region, last.x, last.y) + last.growth_m_per_s * dt
        aside_m = math.hypot(fresh.x - last.x - last.vx * dt, fresh.y - last.y - last.vy * dt)
        return not BETTER * self._fresh_reach_m <= fresh_m <= carried_m or aside_m > ASIDE * carried_m

    def carry(self, now_s: float) -> Estimate:
        """The last estimate carried forward, by a stake that has not looked at its news."""
        if self._last is None:
            return self.publish(now_s, False)
        self._last = self._carried(self._last, now_s - self._last_s, math.floor(now_s), now_s - self.evidence_s)
        self._last_s = now_s
        return self._last

    def _circle_m(self, now_s: float) -> float:
        return self._model.box_radius_m + self.beyond_m + 1.0 + 1.01 * BOX_GROWTH * self._fastest_m_per_s * now_s

    def _carried(self, last: Estimate, dt: float, epoch: int, age_s: float) -> Estimate:
        more_m = last.growth_m_per_s * dt * 0.001 + 1e-6  # against rounding, and a timer that runs slow
        _, _, x, y, vx, vy, growth, lobes, slack_m, cause = last.carried(dt, self._model.bound_m_per_s, more_m)
        self._carried_s += dt
        if growth and not self._is_silent and self._carried_s > self._silent_s and not self._leans():
            vx, vy, growth = _motion(*self._in_silence(complex(vx, vy)))
            self._is_silent = True
        if self._is_silent and math.hypot(vx, vy) + growth > BOX_GROWTH * self._fastest_m_per_s:
            centre = self._model.centre
            if reach_m(lobes, centre.real, centre.imag) > self._model.box_radius_m:  # it would outgrow the circle
                vx, vy, growth = _motion(0j, self._fastest_m_per_s)
        if lobes[0].a > self._outgrown_m:
            cause = self._carried_for
        return _new(Estimate, (epoch, age_s, x, y, vx, vy, growth, lobes, slack_m, cause))

    @property
    def _open_m_per_s(self) -> float:
        """A stake that hears nothing would not learn that the ice outruns its bound."""
        held = self._anchors.beacons.held.values()
        believed = [each.last for each in held if each.last and not each.verdict.excluded]
        return open_m_per_s(self._model, believed, self._first_s)

    def _leans(self) -> bool:
        return self._carried_s <= self._lean_s and self._open_m_per_s <= self._velocity_fit.bound_m_per_s

    def _in_silence(self, velocity: complex) -> tuple[complex, float]:
        fit = self._velocity_fit
        fit.bound_m_per_s = max(fit.bound_m_per_s, self._open_m_per_s)
        return fit.for_silence(velocity) if velocity else (0j, fit.bound_m_per_s)

    def _fresh(self, now_s: float, epoch: int) -> Estimate | None:
        model, belief, monitors = self._model, self._belief, self._monitors
        if not (self._anchors.is_vouched(now_s) or "unchecked_receivers" in self._without):
            self._unplaced_for = "unchecked_receivers"
            return None
        bound = self._velocity_fit.bound_m_per_s = self._anchors.beacons.bound_m_per_s
        velocity, growth, self._fastest_m_per_s = 0.0j, bound, max(self._fastest_m_per_s, bound)
        if is_meshed := bool(belief.modes) and not belief.mirrored and belief.modes[0].age_s >= 0:
            velocity, growth = self._velocity(now_s)
        self.tilt_m = slack.tilt_m(model.sheet.terrain, self._fastest_m_per_s * now_s)
        drawn = self._fresh_drawn = monitors.draw(now_s, is_meshed, self.tilt_m, self.slipped_m)
        lobes, cause, self.withheld, spread_m = region(drawn.lobes, drawn.findings, lambda: monitors.bounds(now_s))
        if cause.effect is Effect.WITHHOLDING:
            velocity, growth, self._fresh_drawn = 0.0j, bound, Drawn("rough place", lobes, [cause])
        if not self._widen:
            velocity, growth = 0.0j, 0.0
        if len(lobes) > 1:  # the point stays on one side, rather than hopping to whichever fits a shade better
            lobes = tuple(sorted(lobes, key=self._precedence))
        room_m = min(self._circle_m(now_s), model.room_m) - 1.0
        if not (lobes and reach_m(lobes, model.centre.real, model.centre.imag) < room_m):
            self._unplaced_for = cause.source
            return None
        spread_m *= len(belief.modes) == 1
        slack_m, self._fresh_lean_s = snap(slack.for_motion_m(model, spread_m, monitors.bias_m)), 0.0
        if slack_m and velocity:
            self._fresh_lean_s, earned_m = self._velocity_fit.lean(velocity, slack_m, spread_m - slack_m)
            slack_m = snap(slack_m + earned_m)
        return _new(Estimate, (epoch, 0.0, *lobes[0][:2], *_motion(velocity, growth), lobes, slack_m, cause.source))

    def _velocity(self, now_s: float) -> tuple[complex, float]:
        mode = self._belief.modes[0]
        if self._reseated != self._belief.reseated:
            self._reseated = self._belief.reseated
            self._velocity_fit.reset()
        self._velocity_fit.take(now_s, mode.world.mean, mode.world.v)
        return self._velocity_fit.velocity(mode.velocity, mode.speed_variance)

    def _precedence(self, lobe: Ellipse) -> tuple[bool, float]:
        last = self._last
        return last is None or math.hypot(lobe.x - last.x, lobe.y - last.y) > lobe.a, lobe.x + 0.618 * lobe.y
