"""Gives the rest of a stake one time that never jumps, whatever its clock does.

The clock is believed only at boot; from there the boot timer carries the time. Every frame shows its sender's time as
a tick, and frames of another time are not acted on. They start an election, and its loser begins a new life.
Receivers overrule any number of clocks, and no reading is dated until one has proved the time.
"""

import math
from collections.abc import Sequence

from icestake.stake.clock import logbook, objections
from icestake.stake.clock.election import (
    AGREED,
    ALONE,
    CLAIM_SIZES,
    MOST_CLOCKS,
    ONCE_AGREED,
    Claim,
    merit_of,
    unpack_claim,
)
from icestake.stake.clock.poll import Poll
from icestake.stake.clock.slew import SAMPLE_ROUNDS, Slew
from icestake.stake.ledger.disk import Disk
from icestake.stake.model import Model
from icestake.stake.ports import Estimate, Fix, Frame
from icestake.stake.radio import wire
from icestake.stake.radio.bucket import WINDOW_S, given_s
from icestake.stake.radio.transmitter import Transmitter

LEAST_TOLERANCE_S = 20.0
TOLERANCE_TICKS = 16
YOUNG_ROUNDS = 5  # times kept for spans this close are equally old
LATELY_ROUNDS = 30
CALL_ROUNDS, CALLERS = 2, 8  # a stake states its time at most this often, and in a crowd about this many do
LEAST_FAR_S = 150.0  # beyond two tolerances. A smaller error is not worth a new life for every stake
NEAR_TICKS = 20  # at the edge of the tolerance only one of two stakes may dissent, so these are slewed to as well
SLEW_RATE = 0.1  # seconds a second
WORD_ROUNDS = 2  # a stake whose time is proven speaks so soon after it has heard one whose time is not
BORROWED_BOOTS = range(251, 256)  # the boot numbers of lives whose own clock does not show their time
_STATEMENT_SIZES = {wire.SECTION_BYTES + size for size in CLAIM_SIZES}
_OBJECTION_SIZES = {wire.SECTION_BYTES + size for size in objections.SIZES}
_STEP_S = 0.005  # clock and timer are not read at quite the same moment


def is_statement(message: wire.Message) -> bool:
    return len(message.body) in _STATEMENT_SIZES and message.body[0] == wire.TIME


class Timekeeper:
    """In each wake: `wake`, `agreeing`, `settle`, then `refill`; and `vouch` for the estimate."""

    def __init__(
        self, model: Model, disk: Disk, own_address: int, clock_s: float, budget_s: float | None = None
    ) -> None:
        """`budget_s` is the least that the budget's time can be, if that is known."""
        radio, self._round_s, self._disk, self._own = model.sheet.radio, model.round_s, disk, own_address
        burst_bytes = radio.budget_bytes_per_hour * max(0.2, model.round_s / 3600) + radio.max_frame_bytes
        self._trip_s = radio.delay_s + radio.jitter_s / 2
        apart_s = 2 * min(radio.clock_error_s, logbook.MOST_CLOCK_ERROR_S)
        self._usual_s = apart_s + radio.delay_s + 2 * radio.jitter_s + 8 * burst_bytes / radio.bandwidth_bps
        self.tolerance_s = self._usual_s + max(model.round_s, LEAST_TOLERANCE_S)
        self._tick_s = self.tolerance_s / TOLERANCE_TICKS
        self._slew = Slew(self._usual_s - max(apart_s - model.round_s / 4, 0.0) + self._tick_s, self._trip_s)
        self._drift, self._survey_radius_m = radio.clock_drift_ppm * 1e-6, model.box_radius_m
        self._lease_s = logbook.LEASE_ROUNDS * model.round_s
        budget_s = given_s(radio, model.round_s) if budget_s is None else budget_s
        entry, is_guess = logbook.at_boot(disk, clock_s, model, self.tolerance_s, budget_s)
        self.now_s, self._offset_s, epoch, self._doubt_s, self._blind_s, self._budget_from_s, self._first_s = entry
        # The epoch follows no unproven time of others, which a lost disk would forget. It counts on from the
        # clock, and first waits at a value that no earlier life with a sound clock can have passed.
        ahead_s = self._lease_s + 2 * radio.clock_error_s + self.tolerance_s
        self._least_epoch, self._epoch_from_s = max(epoch, clock_s + ahead_s), max(epoch - ahead_s, clock_s)
        self._ahead_s, self._was_planted = ahead_s, not budget_s
        self._is_epoch_behind = bool(logbook.BEHIND.load(disk))
        self._boot_clock_s = clock_s  # as the clock is now set
        self._timer_s = self._slew_s = self._kept_from_s = 0.0
        self._is_proven = False  # until a receiver's date, or a neighbour's proven time, agrees with it
        self._is_word_wanted, self._word_round = (
            False,
            0,
        )  # by a neighbour without that proof; and until when it is owed
        self._has_gone_back = False  # by taking another time
        self._is_misdated = bool(logbook.UNPROVEN.load(disk))  # its newest evidence may be
        self._ran_s = math.inf  # the earliest time at which a reading shows it running
        self._merit = merit_of(self.now_s, is_guess)
        self._evidence_s: float | None = None
        self._age_s = self._fastest_m_per_s = 0.0  # of the last estimate, and of any since its evidence
        self._is_placed = False  # else the last estimate was the survey's circle
        self._round, self._called = 0, -CALL_ROUNDS
        self._agreed: int | None = None  # the last wake in which a neighbour had the same time
        self._rivals: list[Claim] = []
        self.sleep_rounds = 1  # for which the stake last chose to sleep ...
        self.rounds = 1  # ... and how many of them have passed. A pause beyond that counts for none
        self._began_s = 0.0  # by the timer: when the stake's round did
        self.is_steady = True  # since the last wake, the clock has not stepped and the time has not slewed
        self._objections = objections.Objections(own_address, self.tolerance_s)
        self._is_fixed = self._is_denied = False  # receivers have shown this time; its own shows another
        lead_s = math.nan if is_guess else logbook.stored_lead_s(disk)  # a guess is no witness
        self._poll = Poll(own_address, self.now_s + (lead_s if self.is_clock_wrong else 0.0), self.tolerance_s)
        self._poll.review(self.now_s, MOST_CLOCKS * (radio.clock_error_s > logbook.MOST_CLOCK_ERROR_S))
        self._save()

    def marked(self, boot: int) -> int:
        """A new life's boot number, which tells those who hear it whether to count its clock."""
        return boot if self._poll.backs(self._origin_s) else BORROWED_BOOTS[boot % len(BORROWED_BOOTS)]

    @property
    def _origin_s(self) -> float:
        return self.now_s - self._timer_s

    @property
    def timer_s(self) -> float:
        return self._timer_s

    @property
    def tick(self) -> int:
        return self.tick_at(self.now_s)

    def tick_at(self, time_s: float) -> int:
        return 1 + math.floor(time_s / self._tick_s) % wire.ALL_TICKS + wire.ALL_TICKS * self._is_proven

    @property
    def budget_s(self) -> float:
        """A time that no step touches, and that never runs fast. It counts from the planting.

        A later life counts from `given_s` at least, when all of the head start is owed. No clock can say otherwise.
        """
        return self._budget_from_s + self._timer_s / (1 + self._drift)

    @property
    def is_clock_wrong(self) -> bool:
        return abs(self._offset_s) > self.tolerance_s or self._is_denied

    @property
    def has_news(self) -> bool:
        """Whether it needs `settle` and `call` in this wake."""
        return self._objections.is_due(self._round)

    @property
    def is_proven(self) -> bool:
        return self._is_proven

    @property
    def may_date(self) -> bool:
        """Whether the time is sure enough to be stored with a reading."""
        return self._is_proven and not self._objections.is_open(self._round)

    @property
    def owes_word(self) -> bool:
        """Whether a neighbour waits for a frame that proves its time."""
        return self._round < self._word_round

    def note_ranged(self, t_s: float) -> None:
        """Takes the time of a result on one of its own links. It was planted before that."""
        self._ran_s = min(self._ran_s, t_s)

    def between_wakes(self, clock_s: float) -> float:
        """The survey time of a reading of the clock, unless the clock has stepped since the last wake."""
        now_s = clock_s + self._offset_s
        return now_s if self.now_s <= now_s <= self.now_s + self._lease_s else self.now_s

    def wake(
        self,
        clock_s: float,
        timer_s: float | None,
        frames: Sequence[Frame],
        fixes: Sequence[Fix],
        is_extra: bool = False,
    ) -> tuple[Sequence[Frame], Sequence[Fix]]:
        """Moves `now_s` on. Returns the frames and fixes, stamped in survey time. An extra wake lies inside a round."""
        timer_s = clock_s - self._boot_clock_s if timer_s is None else timer_s
        last_s, old_offset_s = self.now_s, self._offset_s
        self._rivals.clear()
        if abs(step_s := clock_s - timer_s - self._boot_clock_s) > _STEP_S:
            self._boot_clock_s, self._offset_s = self._boot_clock_s + step_s, self._offset_s - step_s
        is_news = abs(step_s) > self._usual_s or self._slew_s != 0  # a restart must not undo either
        if self._slew_s:
            most_s = SLEW_RATE * max(timer_s - self._timer_s, 0.0)
            slew_s = min(max(self._slew_s, -most_s), most_s)
            self._shift(slew_s)
            self._slew_s -= slew_s
        was_steady, self.rounds = self.is_steady or self.rounds > 0, 0
        if not is_extra:
            self.rounds = min(max(round((timer_s - self._began_s) / self._round_s), 1), self.sleep_rounds)
            self._began_s = timer_s
        self._round, self._timer_s, self.now_s = self._round + self.rounds, timer_s, clock_s + self._offset_s
        self.is_steady = was_steady and self._offset_s == old_offset_s
        if self.now_s >= self._save_s or is_news:
            self._save()
        logbook.note_wake(self._disk, self._entry_s, self.now_s)

        def restamped(t_s: float) -> float:
            is_before_step = last_s - self._usual_s <= t_s + old_offset_s <= self.now_s
            return t_s + (old_offset_s if is_before_step else self._offset_s)

        if self._offset_s or old_offset_s:
            frames = [Frame(restamped(t_s), payload) for t_s, payload in frames]
            fixes = [fix._replace(t_s=restamped(fix.t_s)) for fix in fixes]
        if fixes and abs(step_s) <= self._usual_s:  # a step may have spoilt the stamp
            self._check_by(fixes[-1])
        return frames, fixes

    def agrees(self, message: wire.Message) -> bool:
        """Whether its sender has this time, or is a radio that claims none."""
        lead = message.tick - message.t_s / self._tick_s
        return (lead + TOLERANCE_TICKS) % wire.ALL_TICKS <= 2 * TOLERANCE_TICKS or not message.tick

    def agreeing(self, messages: list[wire.Message]) -> list[wire.Message]:
        """Takes a wake's messages, and returns those that agree."""
        kept = list(filter(self.agrees, messages))
        for each in kept:
            if len(each.body) in _OBJECTION_SIZES and each.body[0] == wire.TIME:
                self._hear_objections(each)
        if self._poll.clocks < MOST_CLOCKS:
            self._count_clocks(kept)
        self._slew.hear(self._round, messages)
        if messages and (self._agreed is None or self._round % SAMPLE_ROUNDS < self.rounds):
            self._sample(messages)
        self._share_proof(kept)
        if len(kept) < len(messages):
            self._dispute(set(messages).difference(kept), len(messages))
        return kept

    def dissents(self, message: wire.Message) -> bool:
        return self._ticks_off(message) > TOLERANCE_TICKS

    def is_far_off(self, message: wire.Message) -> bool:
        """Whether `agreeing` will surely hold it back, and not slew to it."""
        return self._ticks_off(message) > 2 * NEAR_TICKS

    def settle(self) -> bool:
        """True if another time has won. All that the stake holds in the old time is then void."""
        poll, seconded_s = self._poll, self._objections.seconded_s()
        if seconded_s is None and not self._rivals and (poll.is_sure or poll.backs(self._origin_s)):
            return False
        best = own = self._claim()
        shown = Claim(poll.own_s + self._timer_s, 0.0, merit_of(poll.own_s, False), AGREED, poll.count(poll.own_s))
        if seconded_s is not None:
            best = Claim(seconded_s + self._timer_s, 0.0, merit_of(seconded_s, False), AGREED, is_fixed=True)
        elif shown.outnumbers(own) and not own.is_fixed:
            best = shown
        for told in self._rivals:
            rival = told._replace(clocks=max(told.clocks, poll.count(told.time_s - self._timer_s)))
            far_s = self._far_s(rival.time_s if rival.is_fixed else best.time_s)
            best = rival if rival.beats(best, YOUNG_ROUNDS * self._round_s, far_s) else best
        if best is own or abs(best.time_s - self.now_s) < self.tolerance_s / 2:
            return False
        self._shift(best.time_s - self.now_s)
        self._has_gone_back |= best.time_s < self.now_s
        if best.time_s > self.now_s and not (self._was_planted or self._is_epoch_behind):
            self._is_epoch_behind = True  # a disk that is lost may have seen that later time
            logbook.BEHIND.store(self._disk, [(True,)])
        self.now_s = best.time_s
        poll.change(self._origin_s, best.clocks, self._round)
        self._kept_from_s = self._timer_s - (best.kept_s if best.backing else min(best.kept_s, own.kept_s))
        self._merit, self._agreed, self._slew_s, self._evidence_s = best.merit, self._round, 0.0, None
        self._is_proven, self._is_denied = best.is_fixed, False
        self._is_fixed, self._objections = best.is_fixed, objections.Objections(self._own, self.tolerance_s)
        self._slew.leads.clear()
        self._save()
        return True

    def refill(self, transmitter: Transmitter, timer_s: float | None = None) -> None:
        """Up to the last wake, or to a later time of the timer's. A reading can show that the head start is repaid."""
        budget_s = self.budget_s if timer_s is None else self._budget_from_s + timer_s / (1 + self._drift)
        for bucket in transmitter.buckets:
            bucket.top_up(budget_s)
        is_repaying = self._budget_from_s and budget_s < WINDOW_S
        if is_repaying and self._is_proven and (by_s := self.now_s - self._ran_s - self._far_s(0.0) - budget_s) > 0:
            self._budget_from_s += by_s
            for bucket in transmitter.buckets:
                bucket.skip_to(budget_s + by_s)

    def call(self) -> bytes:
        """What is due in this wake: receivers' objections, its own claim, or its word that the neighbours lag."""
        if self.has_news:
            return self._objections.say(self._timer_s, self._round)
        if self._poll.objects(self._origin_s, self._round):
            self._called = self._round
        return self._claim().pack() if self._called == self._round else self._slew.say(self._round)

    def vouch(self, estimate: Estimate) -> Estimate:
        """The estimate with an epoch that never falls, and aged for all the time that may have passed unseen."""
        is_misdated = not self._is_proven and self.now_s - estimate.age_s > self.tolerance_s
        if is_misdated != self._is_misdated and estimate.age_s <= self._timer_s + _STEP_S:  # it is from this life
            self._is_misdated = is_misdated
            logbook.UNPROVEN.store(self._disk, [(True,)] * is_misdated)
        was_placed, self._is_placed = self._is_placed, estimate.region[0].a < self._survey_radius_m
        if abs(self.now_s - estimate.age_s - self._first_s) > _STEP_S:
            self._doubt_s = max(self._doubt_s, 0.0)
        elif self._agreed == self._round > 1 and estimate.age_s > self._timer_s + 1:
            # It has never had evidence. Once it has heard anyone, its age may count from this boot.
            self._doubt_s = self._timer_s - estimate.age_s
        if self._doubt_s or self._blind_s:
            evidence_s = self.now_s - estimate.age_s
            if self._evidence_s is not None and abs(evidence_s - self._evidence_s) > _STEP_S:
                self._doubt_s, self._blind_s = 0.0, 0.0 if self._is_placed else self._blind_s
            self._evidence_s = evidence_s
        else:
            self._evidence_s = None
        if was_placed and not self._is_placed:
            self._save()
        if self._doubt_s or self._blind_s or self._drift:
            drifted_s = 2 * self._drift * (estimate.age_s + self._doubt_s)
            # The allowance is for all the time since the evidence, so a slower pace later takes none of it back.
            kept_m_per_s = self._fastest_m_per_s * (estimate.age_s > self._age_s)
            self._fastest_m_per_s = max(estimate.growth_m_per_s + math.hypot(estimate.vx, estimate.vy), kept_m_per_s)
            more_m, self._age_s = 1.02 * (self._blind_s + drifted_s) * self._fastest_m_per_s, estimate.age_s
            # A slow timer spends slack too slowly. What is taken from it must come back as growth when it runs out.
            spent_m, age_s = min(0.5 * more_m, estimate.slack_m), estimate.age_s + self._doubt_s + drifted_s
            wider = estimate.carried(0.0, 0.0, more_m - spent_m)
            cause = "clock" if 3 * more_m > estimate.region[0].a else estimate.cause
            estimate = wider._replace(age_s=age_s, slack_m=estimate.slack_m - spent_m, cause=cause)
        if self._is_epoch_behind and self._is_proven:
            self._catch_up()
        epoch = math.floor(max(self._least_epoch, self._epoch_from_s + self._timer_s))
        return estimate if epoch == estimate.epoch else estimate._replace(epoch=epoch)

    def _catch_up(self) -> None:
        """Takes the epoch that a sound clock would have had at a boot now."""
        self._least_epoch = max(self._least_epoch, self.now_s + self._ahead_s)
        self._epoch_from_s, self._is_epoch_behind = max(self._epoch_from_s, self._origin_s), False
        self._save()
        logbook.BEHIND.store(self._disk, [])

    def _ticks_off(self, message: wire.Message) -> float:
        return abs(math.remainder(message.tick - message.t_s / self._tick_s, wire.ALL_TICKS)) if message.tick else 0.0

    def _far_s(self, true_s: float) -> float:
        """The error from which receivers overrule a time. Sound clocks drift less from a proven one."""
        if not self._is_proven:
            return self.tolerance_s
        return 2 * self.tolerance_s + LEAST_FAR_S + self._drift * abs(true_s)

    def _check_by(self, fix: Fix) -> None:
        is_current = -self._usual_s <= self.now_s - fix.t_s <= self._lease_s
        if fix.sky_s is None or not is_current or not 0 <= fix.sky_s < objections.LATEST_S or self._is_fixed:
            return
        lead_s = fix.sky_s - fix.t_s
        self._is_fixed, self._is_denied = abs(lead_s) <= self.tolerance_s, abs(lead_s) > self._far_s(fix.sky_s)
        if self._is_denied:
            self._objections.raise_own(self._origin_s + lead_s, self._round)
        elif self._is_fixed and not self._is_proven:
            self._prove()

    def _hear_objections(self, message: wire.Message) -> None:
        if self._is_fresh(message) and not self._is_fixed:
            sent_s = message.t_s - self._trip_s - self._origin_s
            far_s = self._far_s(self.now_s) * self._is_proven
            self._objections.hear(message.body[wire.SECTION_BYTES :], sent_s, self._round, self._origin_s, far_s)

    def _share_proof(self, agreeing: list[wire.Message]) -> None:
        """A tick beyond `ALL_TICKS` says that its sender's time is proven."""
        wants_proof = not self._is_proven or self._doubt_s >= logbook.UNKNOWN_DOWNTIME_S
        if wants_proof and any(each.tick > wire.ALL_TICKS and self._is_fresh(each) for each in agreeing):
            self._prove()
        self._is_word_wanted |= any(0 < each.tick <= wire.ALL_TICKS for each in agreeing)
        if self._is_word_wanted and self._is_proven:
            self._is_word_wanted = False
            if self._has_its_turn(len(agreeing)):
                self._word_round = self._round + WORD_ROUNDS

    def _prove(self) -> None:
        self._is_proven, self._kept_from_s = True, min(self._kept_from_s, self._timer_s - self.now_s)
        if self._round > 1 and not self._has_gone_back:  # else its evidence may bear a date from another time
            misdated_s = (logbook.stored_evidence_s(self._disk) or 0.0) * self._is_misdated  # it may be from the start
            self._doubt_s = min(self._doubt_s, max(misdated_s, 0.0))

    def _shift(self, by_s: float) -> None:
        self._offset_s += by_s
        if by_s < 0:
            self._doubt_s, self._blind_s = self._doubt_s - by_s, self._blind_s - by_s

    def _claim(self) -> Claim:
        backing = ALONE
        if self._agreed is not None:
            backing = AGREED if self._round - self._agreed <= LATELY_ROUNDS else ONCE_AGREED
        kept_s = self._timer_s - self._kept_from_s
        return Claim(self.now_s, kept_s, self._merit, backing, self._poll.clocks, self._own_lead_s, self._is_fixed)

    @property
    def _own_lead_s(self) -> float:
        poll = self._poll
        return 0.0 if poll.is_sure or poll.backs(self._origin_s) else poll.own_s - self._origin_s

    def _count_clocks(self, agreeing: list[wire.Message]) -> None:
        told = 0
        for each in agreeing:
            if each.body[:1] == bytes([wire.TIME]) and (claim := self._polled(each)):
                told = max(told, claim.clocks)
            elif each.tick and each.boot not in BORROWED_BOOTS:
                self._poll.hear(each.sender, self._origin_s, self._round)
        self._poll.review(self._origin_s, told)

    def _polled(self, message: wire.Message) -> Claim | None:
        """Its claim, if any. The clock behind that is noted."""
        if claim := self._claim_in(message):
            self._poll.hear(message.sender, claim.time_s + claim.own_lead_s - self._timer_s, self._round)
        return claim

    def _is_fresh(self, message: wire.Message) -> bool:
        """False if a step of the clock may have spoilt the time of its arrival."""
        held_s = (self.rounds - 1) * self._round_s * self.is_steady
        return -_STEP_S <= self.now_s - message.t_s <= self.tolerance_s + held_s

    def _dispute(self, dissenting: set[wire.Message], heard: int) -> None:
        if self._has_its_turn(heard):
            self._called = self._round
        self._rivals += filter(None, map(self._polled, sorted(dissenting)))

    def _has_its_turn(self, heard: int) -> bool:
        is_rested = self._round >= self._called + CALL_ROUNDS
        return is_rested and (self._own + self._round) % (1 + heard // (2 * CALLERS)) < self.rounds

    def _claim_in(self, message: wire.Message) -> Claim | None:
        """As it stands now."""
        claim = unpack_claim(dict(wire.sections(message.body)).get(wire.TIME, b""))
        if not (claim and self._is_fresh(message)):
            return None
        since_s = self.now_s - message.t_s + self._trip_s
        return claim._replace(time_s=claim.time_s + since_s, kept_s=claim.kept_s + since_s)

    def _sample(self, messages: list[wire.Message]) -> None:
        for each in messages:
            ticks = (each.tick - each.t_s / self._tick_s + NEAR_TICKS) % wire.ALL_TICKS - NEAR_TICKS
            if each.tick and ticks <= NEAR_TICKS:
                self._slew.leads[each.sender], self._agreed = (ticks - 0.5) * self._tick_s + self._trip_s, self._round
        self._slew_s = self._slew_s or self._slew.decide(self._round)

    def _save(self) -> None:
        epoch = max(self._least_epoch, self._epoch_from_s + self._timer_s + self._lease_s)
        first_s = min(self._first_s, self.now_s)
        # The survey's circle holds any other region with room to spare, but itself only if it allows for the downtime.
        blind_s = 0.0 if self._is_placed else self._blind_s + logbook.UNKNOWN_DOWNTIME_S
        entry = logbook.Entry(self.now_s, self._offset_s, epoch, self._doubt_s, blind_s, self.budget_s, first_s)
        logbook.save_lead(self._disk, self._own_lead_s)
        stored_s = logbook.stored_evidence_s(self._disk)
        evidence_s = self.now_s if stored_s is not None and stored_s > self.now_s else None
        logbook.save(self._disk, entry, evidence_s)
        self._entry_s = self.now_s
        self._save_s = self.now_s + self._lease_s * (1 - self._own % 64 / 128)  # stakes that boot together write apart
