"""A GPS stake's own part in the flood: it screens its fixes, judges its own track, and announces both.

The receiver may be wrong while the stake's radio and computer are sound, and no stake has a better view of it. So
each GPS stake gives the verdict on its own receiver, and everyone else goes by that one verdict.
"""

import math
from collections.abc import Callable, Sequence
from itertools import compress
from typing import NamedTuple, Self

import numpy as np

from icestake.stake.core.arrays import Points
from icestake.stake.gnss.beacons import LOOSEST_M2, PATH, Beacon, Beacons
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.integrity import (
    FEW,
    SMALL_SURVEY_M,
    Figure,
    Finding,
    examine,
    implied_m,
    protection_m2,
    tied_m,
    unchecked_turn_m2,
    with_shared_road,
)
from icestake.stake.gnss.kriging import fix_at
from icestake.stake.gnss.receiver import Receiver, slow_m2
from icestake.stake.gnss.screen import CONFIRMED, WILD, Screen
from icestake.stake.gnss.verdict import SOUND, Verdict
from icestake.stake.model import Model
from icestake.stake.ports import Fix

STAMP_ROUNDS = 10  # a working GPS stake says so at least this often ...
STAMP_M = 0.3  # ... and whenever the fastest ice could have moved this far
FIRM_M2 = 0.5  # the baselines and the particles already allow for a tie as loose as this
LEAST_M2 = 0.01  # rounding on air leaves this much, whatever the hardware
THINNEST = 1e-12  # of a vast doubt's long axis, in variance: floats round a shorter one to nothing, or below
WITNESSES = 2  # other receivers that it takes to check a track, whichever way it is off
PATIENCE_ROUNDS = 20  # for a further witness. A track then makes do with those that it has, if it has any
ALONE_ROUNDS = 2  # a stake that has heard no other for this long has no witness to wait for
UNWITNESSED_ROUNDS = 100  # a receiver that was named before a restart waits this long for them
JUDGE_ROUNDS = 3  # a verdict of no doubt stands for this long
JUMP_ODDS = 30.0  # that a jump is the receiver going wrong, rather than coming right or being moved
OUT, IN = 0.95, 0.5  # the probability of being wrong at which a receiver is left out, and let in again
CLEARED = 0.1  # or this, by all the others: receivers that were left out one after another may be right together
TIED = 3.0  # of a disputed offset's square: three may share it, and stakes average their doubts as if none did
QUIET_ROUNDS, BLURRED = 2, 0.1  # a witness whose fix is this late, and has aged by this share of a doubt, is lost
SURELY = 0.8  # of the doubt about a receiver that has jumped: the jump is at least this long
SETTLED = 0.01  # a former track that is less probable than this is forgotten
ALARM_ROUNDS = 8  # baselines that came through a folded patch are mended within this time
SUSPECT_LINKS = (
    10.0  # a likely error of so many times a link's does not convict a receiver, but keeps an alarm standing
)
DEAD_FIXES = 3  # after a storm, the others' fixes may come this much sooner than its own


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


def _jump_wrong(log_fit_ratio: float, prior_odds: float) -> float:
    """The probability that a jump was the receiver going wrong, from how much better the place before it fits."""
    return 0.5 + 0.5 * math.tanh(0.5 * (log_fit_ratio + math.log(prior_odds)))


class Station:
    def __init__(self, beacons: Beacons, model: Model) -> None:
        self._beacons, self._model, self._screen = beacons, model, Screen(model)
        self.fitted = False  # it has a receiver, sound or not
        self.verdict = self._told = Verdict(checked=False)
        self.tie_m2: float | None = None  # the doubt about its links, once other GPS stakes have checked them
        self.least_tie_m = 0.0  # an error in all its links, which every baseline to it inherits
        self.tilted_m = 0.0  # see `StaleAltitude`. The figure's places lie within it, which is two deviations
        self.suspected_m = 0.0  # the part of the verdict's doubt that has evidence behind it
        self._shown_m = 0.0  # among few receivers, the error that their misfit makes credible
        self._turn_m = 0.0  # see `integrity.unchecked_turn_m2`
        self._noise_m = 0.0  # of the track that was last announced
        self._announced: Receiver | None = None
        self._jump = 0j  # by which it was seen to go wrong, while it is out for that. This settles a dispute
        self._followed: Receiver | None = None  # the track of the last wake
        self._named = self._was_named = False  # in this life, and in an earlier one
        self.cleared = False  # several fixes agree with each other, and with the other receivers
        self._woke_s = -math.inf
        self._witnesses = 0  # behind the verdict, up to those that it takes
        self._heard = 0  # other receivers with baselines: the most that there have been, while there is a charge
        self._awaits_retrial = False  # the verdict's witnesses were lost, as in a restart, and are not back yet
        self._recalled: Receiver | None = None  # the track from before the jump that led to it
        self._recalled_until_s = -math.inf  # from then on the ice could have closed that jump
        self.charge: Charge | None = None  # what a later life must know
        self._rounds = 0  # since the first track began
        self._most_witnesses = self._widened = 0  # with baselines in this life, and the round in which the last came
        self._is_checked = False  # by witnesses, in this life
        self._is_vouched = model.box_radius_m >= SMALL_SURVEY_M
        self._stamped = self._judged = -(2**40)
        self._out_s = self._dead_s = math.inf  # since when it has been left out, and dead
        self._stamped_tie_m, self._told_s = 0.0, -math.inf  # the time is that of the fix last announced

    @property
    def receiver(self) -> Receiver | None:
        """None while the stake must find its place as if it had no receiver."""
        return None if self.verdict.excluded or self._dead_s < math.inf else self._screen.current

    @property
    def noise_m(self) -> float:
        """Of the track for this stake's own region: with the doubt that has evidence, as soon as it has."""
        doubt_m = min(self.verdict.doubt_m, max(self.suspected_m, self._shown_m))
        return math.hypot(self._noise_m, max(doubt_m, self._turn_m, self._screen.stale_m))

    @property
    def _dead(self) -> bool:
        """Whether the receiver has been silent while others were heard, or for so long that its track has expired."""
        own = self._beacons.held.get(self._beacons.own_tag)
        return own is None or own.overdue

    @property
    def unchecked(self) -> bool:
        """Whether the stake's place may rest on a fix that nothing has checked yet."""
        return not self.verdict.checked and self.receiver is not None

    def is_vouched(self, now_s: float, fellows: Callable[[float], Fellows]) -> bool:
        """Whether the fixes around any stake may place it: most have been checked, or its own baselines fit a quorum.

        A small survey is one district, so a first map that rested on the wrong fixes would be wrong everywhere.
        """
        if self.receiver is not None:
            self._is_vouched |= self._is_checked
            return self.verdict.checked
        if not self._is_vouched and (held := self._beacons.held.values()):
            self._is_vouched = 2 * sum(each.verdict.checked for each in held) > len(held)
            known, quorum = fellows(now_s), max(len(held) - 1, WITNESSES + 1)  # leaves too few for a dispute
            if not self._is_vouched and len(known.slots) >= quorum:
                (places, v, b), fixes = self._placed(known, now_s)
                each_wrong = examine(Figure(places[1:], v[1:], b[1:]), fixes, self._model.scale_sigma).each_wrong
                self._is_vouched = int(np.count_nonzero(each_wrong < CLEARED)) >= quorum
        return self._is_vouched

    @property
    def alarm(self) -> bool:
        return self._screen.faulty or self._named

    @property
    def frozen_at(self) -> complex | None:
        return self._screen.frozen_at

    def inherit(self, charge: Charge | None, frozen_at: complex | None, was_named: bool) -> None:
        """Takes what an earlier life held against the receiver. Call it before the first fix."""
        self.charge, self._was_named = charge, was_named
        if frozen_at is not None:
            self._screen.recall_frozen(frozen_at)
        if charge:
            self.verdict, self.suspected_m = charge.verdict, charge.verdict.doubt_m
            self._witnesses, self._heard, self._jump = charge.witnesses, charge.heard, charge.jump
            if charge.former:
                self._screen.recall(charge.former)
            self._adjourn()

    def _adjourn(self) -> None:
        """The verdict stands until witnesses are back, or the receiver is on its former track."""
        self._awaits_retrial, self._recalled = True, self._screen.former
        if self._recalled:
            model = self._model  # the ice can carry a wrong fix towards the track while the track's gate widens
            clear_m = SURELY * self.verdict.doubt_m - WILD * math.sqrt(model.sheet.gps.sigma_m**2 + slow_m2(model))
            self._recalled_until_s = self._recalled.fixed_s + clear_m / (2.0 * model.bound_m_per_s)

    def take_fixes(self, fixes: Sequence[Fix], now_s: float, fellows: Fellows, alone: bool) -> None:
        """Called in every wake from the first fix on. The stake is `alone` if it has no peer."""
        model, screen, self.fitted = self._model, self._screen, True
        since_s = self._woke_s if -math.inf < self._woke_s <= now_s else now_s - model.round_s
        self._woke_s = now_s
        if echo := self._beacons.own_echo:
            screen.recall_fix(echo.t_s)
        for fix in fixes:
            screen.take(fix, since_s, now_s)
        receiver = screen.current
        if receiver is None:
            if self._announced is not None and not self._told.excluded:  # its track has turned out to be void
                self.verdict = self.verdict._replace(excluded=True)
                self._stamp(self._announced, now_s, self._stamped_tie_m)
            return
        if receiver is self._recalled and now_s < self._recalled_until_s:  # it has come right
            self._recalled, self._awaits_retrial, self._witnesses, self._is_checked = None, False, 0, True
            self._jump = 0j
        self._follow(receiver, now_s)
        if echo:
            screen.resume(echo)
        self._rounds += 1
        jumped = receiver is not self._announced
        if jumped or self.verdict != SOUND or self._rounds >= self._judged + JUDGE_ROUNDS:
            self._judged, self.verdict = self._rounds, self._judge(receiver, now_s, fellows, alone)
        self._out_s = min(self._out_s, now_s) if self.verdict.excluded or self.verdict.disputed else math.inf
        # A stake that was moved is left out too, but its later fixes leave the track.
        persists = receiver.fixes >= CONFIRMED and receiver.fixed_s >= self._out_s - model.round_s
        self._named = persists and now_s >= self._out_s + ALARM_ROUNDS * model.round_s
        live = now_s - receiver.fixed_s <= model.sheet.gps.interval_s + model.round_s
        if live or self.verdict.excluded > self._told.excluded:  # a stamp says that the receiver still works
            self._stamp(receiver, now_s, max(self._tie_m(fellows), self.least_tie_m))
        self._dead_s = math.inf if live else min(self._dead_s, now_s if self._dead else math.inf)
        self._named |= now_s > self._dead_s + DEAD_FIXES * model.sheet.gps.interval_s
        witnessed = len(fellows.slots) >= WITNESSES or self._rounds > UNWITNESSED_ROUNDS
        is_suspect = self.alarm or self.verdict.excluded or self.suspected_m > SUSPECT_LINKS * model.link_sigma_m
        self.cleared = witnessed and receiver.fixes >= CONFIRMED and not is_suspect
        self.charge = self._charge()

    def _follow(self, receiver: Receiver, now_s: float) -> None:
        """Adds a further jump to the one that convicted the receiver. It may undo that one."""
        last, self._followed = self._followed, receiver
        if self._jump and last is not None and last is not receiver:
            left = self._jump + receiver.track(now_s).position - last.track(now_s).position
            self._jump = left if abs(left) > (1.0 - SURELY) * abs(self._jump) else 0j

    def _charge(self) -> Charge | None:
        doubt_m = min(self.verdict.doubt_m, max(self.suspected_m, self._shown_m))
        is_grave = self.verdict.excluded or self.verdict.disputed or doubt_m > SUSPECT_LINKS * self._model.link_sigma_m
        if not (is_grave and (self._awaits_retrial or self._beacons.witnesses())):  # nobody could clear a lone one
            return None
        former = self._screen.former if self.verdict.excluded else None  # a restart settles a jump of all receivers
        track = former.track(former.fixed_s) if former and former.fixes >= CONFIRMED else None
        return Charge(self.verdict, self._witnesses, self._heard, track, self._jump)

    def _judge(self, receiver: Receiver, now_s: float, everyone: Fellows, alone: bool) -> Verdict:
        """Receivers that are left out cannot convict this one, but they can help to clear it."""
        fellows = everyone.among(self._beacons.trusted())
        screen, witnesses = self._screen, len(fellows.slots)
        if len(everyone.slots) > self._most_witnesses:
            self._most_witnesses, self._widened = len(everyone.slots), self._rounds
        waited = self._rounds > (ALONE_ROUNDS if alone else PATIENCE_ROUNDS)
        is_young = self._rounds <= self._widened + PATIENCE_ROUNDS
        has_all = len(everyone.slots) == len(self._beacons.witnesses()) or not is_young
        lost = self._lost(now_s) if self.charge else set()
        present, heard = len(set(fellows.slots) - lost), len(set(everyone.slots) - lost)
        self._heard = max(heard, self._heard if self.charge else 0)
        if self.charge and present < self._witnesses and receiver is self._announced and not self._awaits_retrial:
            self._adjourn()
        wrong, error_m2, log_fit, _ = by_all = self._examine(receiver, now_s, fellows)
        if waited and not witnesses:
            wrong, error_m2 = self._outrun(receiver.track(now_s).position, now_s)
        if len(everyone.slots) > witnesses:
            by_all = self._examine(receiver, now_s, everyone)
        spared = self.verdict.disputed and by_all.each_wrong.max() < CLEARED  # one cannot be a whole side
        is_cleared = by_all.wrong < CLEARED and heard >= max(self._witnesses - spared, 1)
        is_cleared &= (has_all and 2 * heard > self._heard) or not self._awaits_retrial
        if self.verdict.excluded:  # those that are out may be wrong together, so they outvote nobody who is in
            is_cleared &= bool(np.all(by_all.each_wrong[1:][np.isin(everyone.slots, fellows.slots)] < IN))
        if is_cleared:
            wrong, error_m2 = min((wrong, error_m2), (by_all.wrong, by_all.error_m2))
        offset_m = self._tied_m(receiver, now_s, everyone if wrong > IN else fellows)
        is_open = is_young and len(everyone.slots) > witnesses and self._tied_m(receiver, now_s, everyone) > 0
        if is_open and self.verdict.disputed and not offset_m:  # those that are out may yet take a side
            offset_m = self.verdict.doubt_m / math.sqrt(TIED)
        if offset_m:
            wrong, error_m2, is_cleared = 1.0 if self._jump else IN, TIED * offset_m**2, False
        if (former := screen.former) is not None:
            log_odds = self._examine(former, now_s, fellows).log_fit - log_fit
            jump_wrong = _jump_wrong(log_odds, JUMP_ODDS if former.fixes >= CONFIRMED else 1.0)
            jump_m = abs(jump := receiver.track(now_s).position - former.track(now_s).position)
            if is_cleared and min(receiver.fixes, former.fixes) >= CONFIRMED and self._all_jumped(jump_m):
                wrong, error_m2 = IN, jump_m**2
            elif jump_wrong < SETTLED or (waited and len(self._beacons.held) < 2 and not self._awaits_retrial):
                screen.former = None
            else:
                wrong, error_m2 = max(wrong, jump_wrong), max(error_m2, jump_wrong * jump_m**2)
                self._jump = self._jump or jump * (jump_wrong > OUT and former.fixes >= CONFIRMED)
        elif self._jump:  # the former track has lapsed, but witnesses must still choose the new one over it
            log_odds = self._examine(receiver, now_s, fellows, -self._jump).log_fit - log_fit
            jump_wrong = _jump_wrong(log_odds, JUMP_ODDS)
            wrong, error_m2 = max(wrong, jump_wrong), max(error_m2, jump_wrong * abs(self._jump) ** 2)
        is_disputed = offset_m > 0 and wrong <= OUT
        by_road = waited and any(each.slot not in lost for each in self._beacons.trusted())
        is_tried = has_all and present >= self._witnesses and bool(present or by_road)
        self._awaits_retrial &= not (is_tried or is_cleared)
        blinded = witnesses < self._witnesses and receiver is self._announced and not is_cleared
        is_milder = self.verdict.worse_than(Verdict(True, wrong > IN, math.sqrt(error_m2), is_disputed))
        is_milder |= self.verdict.excluded and wrong <= IN
        if is_milder and (blinded or self._awaits_retrial):
            return self.verdict  # witnesses can clear a doubt, but the loss of them cannot
        is_first = self._witnesses < WITNESSES
        self.suspected_m = math.sqrt(error_m2)
        self._witnesses = (
            self._witnesses if self._awaits_retrial else present if is_disputed else min(witnesses, WITNESSES)
        )
        heard_all = waited or self._model.box_radius_m < SMALL_SURVEY_M
        is_among_few = heard_all and WITNESSES < len(self._beacons.held) <= FEW
        is_pair = len(self._beacons.trusted()) < WITNESSES < len(self._beacons.held)  # they convicted the others
        if is_pair and witnesses:
            self._shown_m = 0.0
        elif witnesses and is_among_few:
            awaited = len(self._beacons.trusted()) - witnesses
            protected_m2, shown_m2 = protection_m2(*self._evidence(receiver, now_s, fellows), awaited)
            self._shown_m = max(math.sqrt(shown_m2), self._implied_m(fellows))
            error_m2 = max(error_m2, protected_m2, self._shown_m**2)
        if witnesses >= WITNESSES:
            figure, _, scale_sigma = self._evidence(receiver, now_s, fellows)
            self._turn_m = math.sqrt(
                unchecked_turn_m2(figure, scale_sigma, len(self._beacons.witnesses()) == WITNESSES)
            )
        error_m2 = max(error_m2, self._turn_m**2)
        is_early = is_first and is_among_few  # the first baselines to arrive are poor, and nobody outvotes this fix
        is_awaited = (is_open or not has_all) and self._model.box_radius_m < SMALL_SURVEY_M
        is_witnessed = (witnesses >= WITNESSES and not is_early) or (waited and (heard > 0 or fellows.fits_pose))
        self._is_checked |= is_witnessed and not is_awaited
        is_lone = alone and waited and not (self._beacons.witnesses() or self._was_named)
        excluded = wrong > (IN if self.verdict.excluded else OUT)
        self._jump *= excluded
        return Verdict.of(self._is_checked or is_lone, excluded, math.sqrt(error_m2), is_disputed)

    def _lost(self, now_s: float) -> set[int]:
        """The slots of silent receivers. Their fixes only grow vaguer, until any error would fit them."""
        model, beacons = self._model, self._beacons
        due_s = now_s - model.sheet.gps.interval_s - QUIET_ROUNDS * model.round_s
        silent = [each.slot for each in beacons.witnesses() if each.fixed_s < due_s]
        most_m = BLURRED * self.verdict.doubt_m
        return {slot for slot in silent if fix_at(beacons.table[slot], now_s, model.bound_m_per_s)[1] > most_m}

    def _tied_m(self, receiver: Receiver, now_s: float, fellows: Fellows) -> float:
        """See `integrity.tied_m`."""
        return tied_m(*self._evidence(receiver, now_s, fellows)) if fellows.slots else 0.0

    def _implied_m(self, fellows: Fellows) -> float:
        """See `integrity.implied_m`. If there is a fourth receiver, the others' doubts are about other shapes."""
        doubts_m = {each.slot: each.verdict.doubt_m for each in self._beacons.trusted()}
        if not len(fellows.slots) == len(doubts_m) == WITNESSES:
            return 0.0
        return implied_m(fellows.figure.places, np.array([doubts_m[slot] for slot in fellows.slots]))

    def _all_jumped(self, jump_m: float) -> bool:
        """Then nothing says whether they went wrong together or came right, and regions must hold both accounts."""
        return all(each.verdict.doubt_m > 0.5 * jump_m for each in self._beacons.trusted())

    def _examine(self, receiver: Receiver, now_s: float, fellows: Fellows, shift: complex = 0j) -> Finding:
        if not fellows.slots:
            return Finding(0.0, 0.0, 0.0, np.zeros(1))
        figure, fixes, scale_sigma = self._evidence(receiver, now_s, fellows)
        fixes[0] += shift
        return examine(figure, fixes, scale_sigma)

    def _evidence(self, receiver: Receiver, now_s: float, fellows: Fellows) -> tuple[Figure, Points, float]:
        model, track = self._model, receiver.track(now_s)
        figure, fixes = self._placed(fellows, now_s, track.noise_m**2 + model.sheet.gps.bias_sigma_m**2)
        return figure, np.r_[track.position, fixes], model.scale_sigma

    def _placed(self, fellows: Fellows, now_s: float, own_m2: float = 0.0) -> tuple[Figure, Points]:
        """The figure with the fixes' variances, and the others' fixes as they stand: their verdicts rest on this."""
        model, beacons = self._model, self._beacons
        carried = [fix_at(beacons.table[slot], now_s, model.bound_m_per_s) for slot in fellows.slots]
        fixes, carried_m = zip(*carried, strict=True)
        figure = with_shared_road(fellows.figure, beacons.table[fellows.slots, PATH])
        v = figure.v + np.r_[own_m2, beacons.plain_m2[fellows.slots] + np.square(carried_m)]
        v = np.maximum(v + LEAST_M2 + (0.5 * self.tilted_m) ** 2, (1.0 + THINNEST) * np.abs(figure.b))
        return figure._replace(v=v), np.array(fixes)

    def _outrun(self, position: complex, now_s: float) -> tuple[float, float]:
        """As `_examine`, where no baseline reaches: a fix is at least no further from another than the road is long."""
        discs = [self._beacons.disc_around(each, now_s) for each in self._beacons.trusted()]
        beyond_m = [apart_m for centre, radius_m in discs if (apart_m := abs(position - centre)) > radius_m]
        return min(0.5 * len(beyond_m), 1.0), (0.5 * min(beyond_m, default=0.0)) ** 2

    def _stamp(self, receiver: Receiver, now_s: float, tie_m: float) -> None:
        model, verdict = self._model, self.verdict._replace(doubt_m=max(self.verdict.doubt_m, self._screen.stale_m))
        tick = math.floor(now_s / model.round_s)
        waited = tick - self._stamped
        hurried = waited * model.round_s * model.bound_m_per_s >= STAMP_M
        news = receiver is not self._announced or self._beacons.revises(verdict, self._told)
        is_fixed = receiver.fixed_s >= self._told_s + (STAMP_ROUNDS - 3) * model.round_s
        news |= tie_m > 1.5 * self._stamped_tie_m + 0.5
        if waited > STAMP_ROUNDS or hurried or (news and waited > 0) or (is_fixed and waited > 0):
            self._stamped, self._stamped_tie_m, self._announced, self._told = tick, tie_m, receiver, verdict
            track, self._told_s = receiver.track(receiver.fixed_s), receiver.fixed_s
            self._noise_m = track.noise_m
            self._beacons.announce(track._replace(noise_m=math.hypot(track.noise_m, tie_m)), verdict)

    def _tie_m(self, fellows: Fellows) -> float:
        """How loosely its links tie a GPS stake to its peers. To everyone else that is an error in its fix."""
        tie_m2 = fellows.patch_m2 if self.tie_m2 is None else self.tie_m2
        if tie_m2 is None:
            return self._stamped_tie_m
        return math.sqrt(max(min(tie_m2, LOOSEST_M2) - FIRM_M2, 0.0))
