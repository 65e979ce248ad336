"""What a GPS stake holds against its receiver, and the evidence that it takes to change that.

The verdict is unchecked, checked, disputed or excluded. Any witness can make it worse. Only as many witnesses as gave
it can make it better, so neither their silence nor a restart acquits a receiver.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.fix_gate import CONFIRMED, GATE, WILD, FixGate
from icestake.stake.gnss.mark_check import MarkCheck
from icestake.stake.gnss.raim import FEW, SMALL_SURVEY_M
from icestake.stake.gnss.receiver import Receiver, slow_m2
from icestake.stake.gnss.steps import Slipped
from icestake.stake.gnss.verdict import NEWS_M, Verdict
from icestake.stake.gnss.witnesses import CLEARED, WITNESSES, Fellows, Witnesses
from icestake.stake.model import Model

PATIENCE_ROUNDS = 20  # for a further witness. A track then makes do with those that it has, if they are enough
FIRMING_ROUNDS = 2  # a first baseline rests on one road, and is too rough to show an offset until others come
JUMP_ODDS = 30.0  # that a jump is the receiver going wrong, rather than coming right or being moved
OUT, IN = 0.95, 0.5  # the probability of being wrong at which a receiver is left out, and let in again
TIED = 3.0  # of a disputed offset's square: three may share it, and stakes average their doubts as if none did
SECONDED = 0.3  # of an offset: a receiver with this doubt gives itself one chance in ten of sharing it
SURELY = 0.8  # of the doubt about a receiver that has jumped: the jump is at least this long
SETTLED = 0.01  # a former track that is less probable than this is forgotten
FREE_M = 0.025  # where ice may move further in a round, the mesh leans on the fixes, and is no witness to them
RELAX_ROUNDS = 5.0  # for each hop between anchors: a mesh hid a 7 m error until round 46, over 6 hops
RELAX_HOPS = 6.0  # over fewer, diffusion is the quicker, and its time goes as their square
PASSING_M = 4.0  # the largest error that a fresh mark lets pass: see `mark_check.OUTRUN_M`
MIXED = 3.0  # times a slip: the offset that baselines may show while they join links from before and after it
SUSPECT_LINKS = 10.0  # a likely error of so many times a link's convicts no receiver, but keeps an alarm standing


@dataclass
class _Test:
    """One test of a track: who takes part, and what has been found so far."""

    receiver: Receiver
    others: Witnesses
    everyone: Fellows  # with a baseline
    trusted: Fellows  # those of them that are not left out
    lost: set[int]  # the slots of silent ones
    has_waited: bool  # for a first witness
    may_grow: bool  # a further baseline has come lately
    wrong: float = 0.0  # as in `Finding`
    error_m2: float = 0.0
    error: complex = 0j
    is_cleared: bool = False  # by everyone
    offset_m: float = 0.0  # between two groups of the receivers
    may_be_tied: bool = False  # with those that are out, which may yet take a side

    @property
    def present(self) -> int:
        return len(set(self.trusted.slots) - self.lost)

    @property
    def heard(self) -> int:
        return len(set(self.everyone.slots) - self.lost)

    @property
    def has_all(self) -> bool:
        """Whether no more baselines are to be expected."""
        return len(self.everyone.slots) == len(self.others.beacons.witnesses()) or not self.may_grow

    @property
    def is_disputed(self) -> bool:
        return self.offset_m > 0 and self.wrong <= OUT

    def jump_wrong(self, before: Receiver, shift: complex, prior_odds: float) -> float:
        """The probability that a jump was the receiver going wrong, from how much better the place before it fits."""
        examine, jury = self.others.examine, self.everyone.among(self.others.beacons.steady())
        log_odds = examine(before, jury, shift).log_fit - examine(self.receiver, jury).log_fit
        return 0.5 + 0.5 * math.tanh(0.5 * (log_odds + math.log(prior_odds)))

    def raise_to(self, wrong: float, error_m: float) -> None:
        self.wrong, self.error_m2 = max(self.wrong, wrong), max(self.error_m2, wrong * error_m**2)


class FaultState:
    def __init__(self, screen: FixGate, mark: MarkCheck, beacons: Beacons, model: Model) -> None:
        self._screen, self._mark, self._beacons, self._model = screen, mark, beacons, model
        self._is_small = model.box_radius_m < SMALL_SURVEY_M
        self._is_mesh_free = model.bound_m_per_s * model.round_s < FREE_M
        self.verdict = Verdict(checked=False)
        self.charge: Charge | None = None  # what a later life must know
        self.rounds, self._counted_s = 0, -math.inf  # since the first track began. A sprint's quick wakes are none
        self.is_witnessed = False  # in this life
        self.was_checked = False  # the track on the disk, by an earlier life
        self.suspected_m = 0.0  # the part of the verdict's doubt that has evidence behind it
        self.turn_m = 0.0  # see `raim.unchecked_turn_m2`
        self.links_m2 = math.inf  # see `Witnesses.by_mesh_m2`
        self.unsettled_m = 0.0  # by which it disagrees with witnesses that may as well be the wrong ones
        self.common_jump_m = 0.0  # of it and all its witnesses. They went wrong together, or were moved together
        self._was_sound = False  # by the word of several witnesses, once their baselines had settled
        self._shown_m = 0.0  # among few receivers, the error that their misfit makes credible
        self._scatter_m = 0.0  # see `raim.scatter_m2`
        self._jump = 0j  # by which it was seen to go wrong, while it is out for that. This settles a dispute
        self._slipped_m = 0.0  # the longest slip near by, while regions hold it
        self._allowed_s = -math.inf  # see `excuse`. Each slip loosens the track once
        self._followed: Receiver | None = None  # the track of the last wake
        self._witnesses = 0  # behind the verdict: up to those that it takes, or all in a dispute
        self._heard = 0  # other receivers with baselines: the most that there have been, while there is a charge
        self._most_baselines = self._grown_round = 0  # in this life, and when the last of them came
        self._awaits_retrial = False  # the verdict's witnesses were lost, as in a restart, and are not back yet
        self._recalled: Receiver | None = None  # the track from before the jump that led to it
        self._recalled_until_s = -math.inf  # from then on the ice could have closed that jump

    @property
    def evident_m(self) -> float:
        """The doubt that has evidence."""
        return min(self.verdict.doubt_m, max(self.suspected_m, self._shown_m, self._scatter_m))

    @property
    def is_adjourned(self) -> bool:
        """Whether it is left out on the word of witnesses that are not back yet."""
        return self.verdict.excluded and self._awaits_retrial

    @property
    def has_jumped(self) -> bool:
        former = self._screen.former
        return bool(self._jump or (former and former.fixes >= CONFIRMED))

    def inherit(self, charge: Charge | None) -> None:
        self.charge = charge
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

    def follow(self, receiver: Receiver, now_s: float) -> None:
        """Takes each wake's track. A further jump may undo the one that convicted the receiver."""
        last, self._followed = self._followed, receiver
        if not 0.0 < now_s - self._counted_s < 0.5 * self._model.round_s:
            self.rounds, self._counted_s = self.rounds + 1, now_s
        if receiver is self._recalled and now_s < self._recalled_until_s:
            self._recalled, self._awaits_retrial, self._witnesses, self._jump = None, False, 0, 0j
            self.is_witnessed = True
        elif self._jump and last is not None and last is not receiver:
            left = self._jump + receiver.track(now_s).position - last.track(now_s).position
            self._jump = left if abs(left) > (1.0 - SURELY) * abs(self._jump) else 0j

    def acquit(self, was_refuted: bool) -> None:
        """The mark bears out the current track. That ends a charge against the fixes, but not one against the links."""
        if was_refuted or self._jump or self._screen.former:
            self.is_witnessed |= self._awaits_retrial and self.verdict.checked  # as when it is back on its former track
            self.verdict, self.charge, self._screen.former = Verdict(self.is_witnessed), None, None
            self._recalled, self._awaits_retrial, self._witnesses, self._jump = None, False, 0, 0j

    def excuse(self, slips: Sequence[Slipped]) -> None:
        """Takes, in each wake, the slips that links near by have shown. No witness could tell so short a jump."""
        receiver, self._slipped_m = self._screen.current, max([0.0, *(each.length_m for each in slips)])
        for length_m, first_s, last_s in slips:
            if receiver and last_s > self._allowed_s:
                self._allowed_s = last_s
                receiver.allow_slip(length_m)
            former = self._screen.former
            if receiver and former and min(former.fixes, receiver.fixes) >= CONFIRMED:
                jump_m = abs(receiver.track(former.fixed_s).position - former.track(former.fixed_s).position)
                if first_s < former.fixed_s < last_s and jump_m < length_m + GATE * self._model.sheet.gps.sigma_m:
                    self._screen.former, self._jump = None, 0j

    def review_charge(self) -> None:
        verdict, self.charge = self.verdict, None
        is_grave = verdict.excluded or verdict.disputed or self.evident_m > SUSPECT_LINKS * self._model.link_sigma_m
        if self._mark.miss:
            self.charge = Charge(verdict, WITNESSES, self._heard, None, self._mark.miss) if self._mark.is_sure else None
        elif is_grave and (self._awaits_retrial or self._beacons.witnesses()):  # nobody could clear a lone one
            former = self._screen.former if verdict.excluded else None  # a restart settles a jump of all receivers
            track = former.track(former.fixed_s) if former and former.fixes >= CONFIRMED else None
            self.charge = Charge(verdict, self._witnesses, self._heard, track, self._jump)

    def judge(self, receiver: Receiver, others: Witnesses, everyone: Fellows, is_new: bool) -> None:
        """Tests a track, which `is_new` until it has been announced."""
        if len(everyone.slots) > self._most_baselines:
            self._most_baselines, self._grown_round = len(everyone.slots), self.rounds
        test = _Test(
            *(receiver, others, everyone, everyone.among(self._beacons.trusted())),
            lost=others.lost(self.verdict.doubt_m) if self.charge else set(),
            has_waited=self.rounds > PATIENCE_ROUNDS,
            may_grow=self.rounds <= self._grown_round + PATIENCE_ROUNDS,
        )
        self._heard = max(test.heard, self._heard if self.charge else 0)
        if self.charge and test.present < self._witnesses and not (is_new or self._awaits_retrial):
            self._adjourn()
        self._weigh_fixes(test)
        self._weigh_dispute(test)
        self._weigh_jump(test)
        self._weigh_mark(test)
        if not self._stands(test, is_new):
            self._revise(test)

    def _weigh_fixes(self, test: _Test) -> None:
        """Receivers that are left out cannot convict this one, but they can help to clear it."""
        receiver, others, everyone, trusted = test.receiver, test.others, test.everyone, test.trusted
        test.wrong, test.error_m2, _, _, test.error = by_all = others.examine(receiver, trusted)
        if test.has_waited and not trusted.slots:
            test.wrong, test.error_m2 = others.outrun(receiver.track(others.now_s).position)
        if len(everyone.slots) > len(trusted.slots):
            by_all = others.examine(receiver, everyone)
        spared = self.verdict.disputed and float(by_all.each_wrong.max()) < CLEARED  # one cannot be a whole side
        test.is_cleared = by_all.wrong < CLEARED and test.heard >= max(self._witnesses - spared, 1)
        test.is_cleared &= (test.has_all and 2 * test.heard > self._heard) or not self._awaits_retrial
        if self.verdict.excluded:  # those that are out may be wrong together, so they outvote nobody who is in
            test.is_cleared &= bool(np.all(by_all.each_wrong[1:][np.isin(everyone.slots, trusted.slots)] < IN))
        if test.is_cleared:
            test.wrong, test.error_m2 = min((test.wrong, test.error_m2), (by_all.wrong, by_all.error_m2))

    def _weigh_dispute(self, test: _Test) -> None:
        """An offset between two groups leaves both in, unless this receiver was seen to go wrong.

        Where its own fix or its own links are off, any fellow with a vague baseline can pass for its partner. So once
        the others have had time to see that too, and none does, it takes more to call it an offset.
        """
        receiver, others, everyone, trusted = test.receiver, test.others, test.everyone, test.trusted
        doubted_m = max((each.verdict.doubt_m for each in self._beacons.witnesses()), default=0.0)
        is_lone = test.wrong > OUT and not test.may_grow and doubted_m < SECONDED * abs(test.error)
        fellows = everyone if test.wrong > IN else trusted
        is_wary = self.verdict.disputed or not self._beacons.are_witnesses_proven  # then a fainter one counts
        test.offset_m = others.tied_m(receiver, fellows, is_wary, is_lone)
        if (test.may_grow or self.verdict.disputed) and len(everyone.slots) > len(trusted.slots):
            test.may_be_tied = others.tied_m(receiver, everyone, self.verdict.disputed, is_lone) > 0
        if test.offset_m > self._most_offset_m(receiver, others.now_s):  # so a baseline is wrong, and no receiver
            test.offset_m, test.may_be_tied = 0.0, False
        if test.offset_m < MIXED * self._slipped_m and not self.verdict.disputed:  # baselines have yet to follow that
            test.offset_m = 0.0
        if test.may_be_tied and self.verdict.disputed and not test.offset_m:
            test.offset_m = self.verdict.doubt_m / math.sqrt(TIED)
        if test.offset_m:
            test.wrong, test.error_m2, test.is_cleared = 1.0 if self._jump else IN, TIED * test.offset_m**2, False

    def _most_offset_m(self, receiver: Receiver, now_s: float) -> float:
        """Proven tracks that have not jumped can only have crept apart, each at the speed bound against the ice's."""
        if self.has_jumped or not (receiver.is_proven and all(each.is_proven for each in self._beacons.witnesses())):
            return math.inf
        return 2.0 * (PASSING_M + 2.0 * self._model.bound_m_per_s * now_s)

    def _weigh_jump(self, test: _Test) -> None:
        """Witnesses must choose the track after a jump over the one before it, however long ago that was."""
        receiver, former, now_s, self.common_jump_m = test.receiver, self._screen.former, test.others.now_s, 0.0
        if former is None:
            if self._jump:
                test.raise_to(test.jump_wrong(receiver, -self._jump, JUMP_ODDS), abs(self._jump))
            return
        wrong = test.jump_wrong(former, 0j, JUMP_ODDS if former.fixes >= CONFIRMED else 1.0)
        jump = receiver.track(now_s).position - former.track(now_s).position
        if test.is_cleared and min(receiver.fixes, former.fixes) >= CONFIRMED and not self._beacons.steady():
            test.wrong, test.error_m2, self.common_jump_m = IN, abs(jump) ** 2, abs(jump)
        elif wrong < SETTLED or (test.has_waited and len(self._beacons.held) < 2 and not self._awaits_retrial):
            self._screen.former = None
        else:
            test.raise_to(wrong, abs(jump))
            self._jump = self._jump or jump * (wrong > OUT and former.fixes >= CONFIRMED)

    def _weigh_mark(self, test: _Test) -> None:
        """A track that misses its mark is wrong, unless the witnesses are sure that the stake was moved."""
        if not (miss := self._mark.miss):
            return
        is_tried = test.present >= WITNESSES and self.rounds >= self._grown_round + FIRMING_ROUNDS
        if is_tried and test.wrong < CLEARED and test.jump_wrong(test.receiver, -miss, JUMP_ODDS) < SETTLED:
            self._mark.void()
        else:
            test.raise_to(1.0, abs(miss))

    def _stands(self, test: _Test, is_new: bool) -> bool:
        """Whether the verdict outlasts a milder finding. Witnesses can clear a doubt, but the loss of them cannot."""
        by_road = test.has_waited and any(each.slot not in test.lost for each in self._beacons.trusted())
        is_tried = test.has_all and test.present >= self._witnesses and bool(test.present or by_road)
        self._awaits_retrial &= not (is_tried or test.is_cleared)
        is_blinded = len(test.trusted.slots) < self._witnesses and not (is_new or test.is_cleared)
        found = Verdict(True, test.wrong > IN, math.sqrt(test.error_m2), test.is_disputed)
        return self.verdict.worse_than(found) and (is_blinded or self._awaits_retrial)

    def _revise(self, test: _Test) -> None:
        witnesses, is_first = len(test.trusted.slots), self._witnesses < WITNESSES
        self.suspected_m = math.sqrt(test.error_m2)
        if not self._awaits_retrial:
            self._witnesses = test.present if test.is_disputed else min(witnesses, WITNESSES)
        is_proven = test.receiver.is_proven and not self.has_jumped  # then no error has passed unseen
        is_among_few = (test.has_waited or self._is_small) and WITNESSES < len(self._beacons.held) <= FEW
        is_among_few &= not is_proven
        if is_proven:
            self._shown_m = self.turn_m = 0.0
        doubt_m = math.sqrt(max(test.error_m2, 0.0 if is_proven else self._hidden_m2(test, is_among_few)))
        if doubt_m > NEWS_M or is_among_few:
            shown_m, left_m = map(math.sqrt, self._by_mesh_m2(test))
            doubt_m = min(doubt_m, max(left_m, self._unsettled(test.receiver) * doubt_m))
            if is_among_few and shown_m > max(doubt_m, NEWS_M):
                doubt_m = self._shown_m = shown_m
            self.turn_m = min(self.turn_m, doubt_m)
        self._scatter_m = math.sqrt(test.others.scatter_m2(test.receiver, test.everyone))
        doubt_m = max(doubt_m, self._scatter_m)
        is_early = is_first and is_among_few  # the first baselines to arrive are poor, and nobody outvotes this fix
        has_enough = test.heard >= self._fewest_witnesses(test.receiver) or test.everyone.fits_pose
        is_firm = self.rounds >= self._grown_round + FIRMING_ROUNDS
        needs_all = self._is_small and not (self.was_checked and test.receiver.is_resumed)
        if not needs_all or (test.has_all and is_firm and not test.may_be_tied):
            self.is_witnessed |= (witnesses >= WITNESSES and not is_early) or (test.has_waited and has_enough)
        excluded = test.wrong > (IN if self.verdict.excluded else OUT)
        self._jump *= excluded
        self._was_sound |= test.has_waited and witnesses > WITNESSES and test.wrong < CLEARED
        is_settled = self._jump or self._mark.miss or self._beacons.are_witnesses_proven
        may_be_right = test.receiver.is_proven or not self._was_sound
        error_m = test.offset_m if test.is_disputed else abs(test.error) * (excluded and may_be_right)
        self.unsettled_m = 0.0 if is_settled else error_m
        self.verdict = Verdict.of(self.is_witnessed, excluded, doubt_m, test.is_disputed)

    def _fewest_witnesses(self, receiver: Receiver) -> int:
        """One cannot see an error across the line to it. It will do only for a track that was checked before."""
        return 1 if receiver.is_proven or (self.was_checked and receiver.is_resumed) else WITNESSES

    def _hidden_m2(self, test: _Test, is_among_few: bool) -> float:
        """The doubt for an error that the witnesses are too few, or too badly placed, to show."""
        receiver, others, trusted, hidden_m2 = test.receiver, test.others, test.trusted, 0.0
        if trusted.slots and len(self._beacons.trusted()) < WITNESSES < len(self._beacons.held):
            self._shown_m = 0.0  # the two that are left go on as they would if the others were dead
        elif trusted.slots and is_among_few:
            protected_m2, shown_m2 = others.protection_m2(receiver, trusted)
            self._shown_m = max(math.sqrt(shown_m2), others.implied_m(trusted))
            hidden_m2 = max(protected_m2, self._shown_m**2)
        if len(trusted.slots) >= WITNESSES:
            self.turn_m = math.sqrt(others.unchecked_turn_m2(receiver, trusted, is_among_few))
        return max(hidden_m2, self.turn_m**2)

    def _unsettled(self, receiver: Receiver) -> float:
        """The share of a fix's error that the mesh may still have from its start, where the particles miss it."""
        if self.was_checked and receiver.is_resumed:
            return 0.0
        hops = max(self._beacons.span_m / self._model.range_m, 1.0)
        return math.exp(-max(self.rounds - PATIENCE_ROUNDS, 0) / (RELAX_ROUNDS * hops * min(hops / RELAX_HOPS, 1.0)))

    def _by_mesh_m2(self, test: _Test) -> tuple[float, float]:
        """The mesh may end a doubt that comes from weak baselines, but not one that they or a jump speak for."""
        may_speak = self._is_mesh_free and test.has_waited and test.wrong < CLEARED and self._screen.former is None
        return test.others.by_mesh_m2(test.receiver, self.links_m2) if may_speak else (0.0, math.inf)
