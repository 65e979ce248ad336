"""A GPS stake's own part in the flood: it screens its fixes, judges its own track, and announces both.

The receiver may be wrong while the stake's radio and computer are sound, and no stake has a better view of it. So
each GPS stake gives the verdict on its own receiver, and everyone else goes by that one verdict.
"""

import math
from collections.abc import Callable, Sequence

from icestake.stake.gnss.beacons import BREAK, LOOSEST_M2, RAISED, SUSPECTED, Beacons
from icestake.stake.gnss.charge import Charge
from icestake.stake.gnss.fault_state import FIRMING_ROUNDS, SUSPECT_LINKS, TIED, FaultState
from icestake.stake.gnss.first_map import FirstMap
from icestake.stake.gnss.fix_gate import CONFIRMED, FixGate
from icestake.stake.gnss.mark_check import OUTRUN_M, MarkCheck
from icestake.stake.gnss.receiver import Receiver, Track
from icestake.stake.gnss.steps import Slipped
from icestake.stake.gnss.verdict import SOUND, Verdict
from icestake.stake.gnss.witnesses import WITNESSES, Fellows, Witnesses
from icestake.stake.model import Model
from icestake.stake.ports import Fix, Mark, MarkFinding

STAMP_ROUNDS = 10  # a working GPS stake says so at least this often ...
STAMP_M = 0.3  # ... and whenever the fastest ice could have moved this far
FIRM_M2 = 0.5  # the baselines and the particles already allow for a tie as loose as this
UNWITNESSED_ROUNDS = 100  # a receiver that was named before a restart waits this long for witnesses
JUDGE_ROUNDS = 3  # a verdict of no doubt stands for this long
ALARM_ROUNDS = 8  # baselines that came through a folded patch are mended within this time
DEAD_FIXES = 3  # after a storm, the others' fixes may come this much sooner than its own


class Station:
    def __init__(self, beacons: Beacons, model: Model, mark: Mark | None = None) -> None:
        self._beacons, self._model, self._screen = beacons, model, FixGate(model)
        self.mark = MarkCheck(model, mark)
        self._state = FaultState(self._screen, self.mark, beacons, model)
        self.speedometer, self.steps = self._screen.speedometer, self._screen.steps
        self.fitted = False  # it has a receiver, sound or not
        self.tie_m2: float | None = None  # the doubt about its links, once other GPS stakes have checked them
        self.least_tie_m = 0.0  # an error in all its links, which every baseline to it inherits
        self.tilted_m = 0.0  # see `slack.tilt_m`. The figure's places lie within it, which is two deviations
        self.cleared = False  # several fixes agree with each other, and with the other receivers
        self._noise_m = 0.0  # of the track that was last announced
        self._announced: Receiver | None = None
        self._saved: Track | None = None  # by an earlier life
        self._told = Verdict(checked=False)
        self._named = False
        self._woke_s = -math.inf
        self._is_vouched = False
        self._agreed_rounds = 0  # running, in which its own baselines have fitted the fixes
        self.first_map = FirstMap(beacons, model)
        self._stamped = self._judged = -(2**40)
        self._out_s = self._dead_s = math.inf  # since when it has been left out or in dispute, and dead
        self._stamped_tie_m, self._told_s = 0.0, -math.inf  # the time is that of the fix last announced

    @property
    def verdict(self) -> Verdict:
        return self._state.verdict

    @property
    def claim(self) -> tuple[Verdict, float]:
        """See `Disputes.announce`. A dead receiver announces no track, and its old one can start no dispute."""
        state = self._state
        verdict = self._told if self.verdict.disputed else self.verdict
        is_heard = verdict.checked and not state.is_adjourned and not state.unsettled_m
        return verdict._replace(checked=is_heard), state.unsettled_m if self._dead_s == math.inf else 0.0

    @property
    def charge(self) -> Charge | None:
        return self._state.charge

    @property
    def suspected_m(self) -> float:
        return self._state.suspected_m

    @property
    def receiver(self) -> Receiver | None:
        """None while the stake must find its place as if it had no receiver."""
        is_out = self.verdict.excluded or self._dead_s < math.inf or self.mark.is_awaited
        return None if is_out else self._screen.current

    @property
    def noise_m(self) -> float:
        """Of the track for this stake's own region, which takes a doubt before it has been announced."""
        return math.hypot(self._noise_m, max(self._state.evident_m, self._state.turn_m, self._own_doubt_m))

    @property
    def _own_doubt_m(self) -> float:
        """What no witness can clear."""
        return max(self._screen.stale_m, self.mark.doubt_m)

    @property
    def _dead(self) -> bool:
        """Whether the receiver has been silent while others were heard, or for so long that its track has expired."""
        own = self._beacons.held.get(self._beacons.own_tag)
        return own is None or own.overdue

    @property
    def unchecked(self) -> bool:
        """Whether the stake's place may rest on a fix that nothing has checked yet."""
        return not self.verdict.checked and self.receiver is not None

    @property
    def has_been_checked(self) -> bool:
        """The track, in this life or in an earlier one."""
        return self.verdict.checked or (self._state.was_checked and bool(self.receiver and self.receiver.is_resumed))

    @property
    def alarm(self) -> bool:
        return self._screen.faulty or self._named or self.mark.is_sure

    @property
    def is_unproven(self) -> bool:
        """Whether the receiver waits for a mark, or the map rests on a track that only others have checked."""
        return self.mark.is_awaited or bool(self.verdict.checked and self.receiver and not self.receiver.is_proven)

    @property
    def outruns_bound(self) -> bool:
        return self.speedometer.alarm and not self.verdict.excluded

    @property
    def leapt_s(self) -> float:
        """The time of the last fix before a jump that later fixes have borne out."""
        former = self._screen.former
        return former.fixed_s if former and former.fixes >= CONFIRMED else -math.inf

    @property
    def frozen_at(self) -> complex | None:
        return self._screen.frozen_at

    def is_vouched(self, now_s: float, fellows: Callable[[float], Fellows]) -> bool:
        """Whether the fixes around any stake may place it. See `FirstMap`."""
        return self.first_map.may_open(now_s, self._is_backed(now_s, fellows))

    def _is_backed(self, now_s: float, fellows: Callable[[float], Fellows]) -> bool:
        """Whether most of the stake's anchors have been checked, or its own baselines fit them."""
        if self.receiver is not None:
            self._is_vouched |= self._state.is_witnessed
            return self.verdict.checked
        if not self._is_vouched and self._beacons.held:
            self._agreed_rounds = self._agreed_rounds + 1 if self.others(now_s).agree(fellows(now_s)) else 0
            self._is_vouched = self._beacons.are_most_checked or self._agreed_rounds > FIRMING_ROUNDS
        return self._is_vouched

    def others(self, now_s: float) -> Witnesses:
        return Witnesses(self._beacons, self._model, now_s, self.tilted_m)

    def note_links(self, links_m2: float) -> None:
        """See `Witnesses.by_mesh_m2`."""
        self._state.links_m2 = links_m2

    def note_slips(self, slips: Sequence[Slipped]) -> None:
        """See `FaultState.excuse`."""
        self._state.excuse(slips)

    def inherit(self, charge: Charge | None, frozen_at: complex | None) -> None:
        """Takes what an earlier life held against the receiver. Call it before the first fix."""
        if frozen_at is not None:
            self._screen.recall_frozen(frozen_at)
        self._state.inherit(charge)

    def recall(self, track: Track | None, is_proven: bool = False) -> None:
        """Takes the checked track that an earlier life saved."""
        self._beacons.own_echo = self._saved = track
        self._state.was_checked, self._beacons.is_echo_proven = track is not None, is_proven

    def _continues_saved(self, echo: Track) -> bool:
        """An old disk may have a sound track, and the neighbours a newer one that has since gone wrong."""
        if (saved := self._saved) is None:
            return False
        moved_m = self._model.bound_m_per_s * abs(echo.t_s - saved.t_s)
        return abs(echo.position - saved.position) <= moved_m + BREAK * math.sqrt(2.0) * saved.noise_m

    def take_fixes(self, fixes: Sequence[Fix], now_s: float, fellows: Fellows) -> None:
        """Called in every wake from the first fix on."""
        model, screen, state, self.fitted = self._model, self._screen, self._state, True
        since_s = self._woke_s if -math.inf < self._woke_s <= now_s else now_s - model.round_s
        self._woke_s = now_s
        if echo := self._beacons.own_echo:
            screen.recall_fix(echo.t_s)
            self.speedometer.inherit(self._beacons.raised_by(echo))
            state.was_checked &= self._continues_saved(echo)
        for fix in fixes:
            screen.take(fix, since_s, now_s)
            self.mark.misdated_s = 0.0 if fix.sky_s is None else abs(fix.sky_s - fix.t_s)
        if self.speedometer.suspected_m_per_s and self._beacons.is_bound_suspected:
            self.speedometer.second()
        receiver = screen.current
        if receiver is None:
            if self._announced is not None and not self._told.excluded:  # its track has turned out to be void
                state.verdict = self.verdict._replace(excluded=True)
                self._stamp(self._announced, now_s, self._stamped_tie_m)
            return
        state.follow(receiver, now_s)
        if echo:
            screen.resume(echo)
        self._check_mark(receiver)
        if self.mark.is_awaited:
            return
        is_new = receiver is not self._announced
        if is_new or self.verdict != SOUND or state.rounds >= self._judged + JUDGE_ROUNDS:
            self._judged = state.rounds
            state.judge(receiver, self.others(now_s), fellows, is_new)
        is_out = self.verdict.excluded or self.verdict.disputed or state.common_jump_m
        self._out_s = min(self._out_s, now_s) if is_out else math.inf
        # A stake that was moved is left out too, but its later fixes leave the track.
        persists = receiver.fixes >= CONFIRMED and receiver.fixed_s >= self._out_s - model.round_s
        self._named = persists and now_s >= self._out_s + ALARM_ROUNDS * model.round_s
        live = now_s - receiver.fixed_s <= model.sheet.gps.interval_s + model.round_s
        is_unheard_of = self.mark.miss and not (self._announced or echo)  # so it takes no sound anchor's place
        if (live or self.verdict.excluded > self._told.excluded) and not is_unheard_of:  # a stamp says that it works
            self._stamp(receiver, now_s, max(self._tie_m(fellows), self.least_tie_m))
        self._dead_s = math.inf if live else min(self._dead_s, now_s if self._dead else math.inf)
        self._named |= now_s > self._dead_s + DEAD_FIXES * model.sheet.gps.interval_s
        witnessed = receiver.is_proven or len(fellows.slots) >= WITNESSES or state.rounds > UNWITNESSED_ROUNDS
        is_suspect = self.alarm or self.verdict.excluded or self.suspected_m > SUSPECT_LINKS * model.link_sigma_m
        self.cleared = witnessed and receiver.fixes >= CONFIRMED and not is_suspect
        state.review_charge()

    @property
    def mark_finding(self) -> MarkFinding:
        track, mark = self._screen.current, self.mark
        return MarkFinding(track is not None, bool(track and track.is_proven), mark.miss, mark.is_awaited, mark.doubt_m)

    def take_mark(self, mark: Mark) -> None:
        """Between wakes."""
        self.mark.take(mark)
        if self._screen.current:
            self._check_mark(self._screen.current)

    def _check_mark(self, receiver: Receiver) -> None:
        """A checked track of an earlier life has met its mark already, unless the crew has just taken a new one."""
        is_old = self._state.was_checked and receiver.is_resumed and not self.mark.is_fresh(receiver.fixed_s)
        if receiver.is_resumed and self._beacons.is_echo_proven and (echo := self._beacons.own_echo):
            moved_m = self._model.bound_m_per_s * (receiver.fixed_s - echo.t_s)
            receiver.is_proven |= moved_m <= OUTRUN_M and not self.mark.miss
        if self.speedometer.raised_m_per_s and not self.mark.is_awaited:
            self.mark.void()
        elif is_old and not self.mark.miss:
            self.mark.retire()
        was_refuted = bool(self.mark.miss)
        if self.mark.review(receiver) and (was_refuted or receiver.is_proven):
            self._state.acquit(was_refuted)

    def _stamp(self, receiver: Receiver, now_s: float, tie_m: float) -> None:
        model, verdict = self._model, self.verdict._replace(doubt_m=max(self.verdict.doubt_m, self._own_doubt_m))
        if (jump_m := self._state.common_jump_m) and not verdict.excluded:  # regions around it must hold both places
            verdict = Verdict.of(True, False, max(verdict.doubt_m, math.sqrt(TIED) * jump_m), disputed=True)
        tick = math.floor(now_s / model.round_s)
        waited = tick - self._stamped
        hurried = waited * model.round_s * model.bound_m_per_s >= STAMP_M
        news = receiver is not self._announced or self._beacons.revises(verdict, self._told)
        is_fixed = receiver.fixed_s >= self._told_s + (STAMP_ROUNDS - 3) * model.round_s
        news |= tie_m > 1.5 * self._stamped_tie_m + 0.5
        news |= self.speedometer.raised_m_per_s > RAISED * self._beacons.bound_m_per_s and not verdict.excluded
        if waited > STAMP_ROUNDS or hurried or (news and waited > 0) or (is_fixed and waited > 0):
            self._stamped, self._stamped_tie_m, self._announced, self._told = tick, tie_m, receiver, verdict
            track, self._told_s = receiver.track(receiver.fixed_s), receiver.fixed_s
            self._noise_m = track.noise_m
            meter, bound = self.speedometer, model.bound_m_per_s  # its findings take the place of the speed's deviation
            sigma = meter.raised_m_per_s or (
                SUSPECTED * bound if meter.suspected_m_per_s else min(track.speed_sigma, bound)
            )
            track = track._replace(noise_m=math.hypot(track.noise_m, tie_m), speed_sigma=sigma)
            self._beacons.announce(track, verdict, receiver.is_proven, self._state.has_jumped)

    def _tie_m(self, fellows: Fellows) -> float:
        """How loosely its links tie a GPS stake to its peers. To everyone else that is an error in its fix."""
        tie_m2 = fellows.patch_m2 if self.tie_m2 is None else self.tie_m2
        if tie_m2 is None:
            return self._stamped_tie_m
        return math.sqrt(max(min(tie_m2, LOOSEST_M2) - FIRM_M2, 0.0))
