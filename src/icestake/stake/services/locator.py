"""Turns a stake's fixes and links into its estimate, with the checks that may widen or withhold that."""

from collections.abc import Sequence

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.belief import Belief
from icestake.stake.bp.censor import Censor
from icestake.stake.bp.meshes import Saved
from icestake.stake.bp.mode import NOW
from icestake.stake.checkpoint import (
    SAVE_ROUNDS,
    Checkpoint,
    KeptDispute,
    ReceiverAlarm,
    load_checkpoint,
    save_checkpoint,
)
from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.displacement import DisplacementMonitor, Move
from icestake.stake.integrity.isolation import IsolationMonitor
from icestake.stake.integrity.move_alarm import MoveAlarm
from icestake.stake.integrity.range_bias import RangeBias
from icestake.stake.integrity.slip_notice import SlipNotice
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import Model
from icestake.stake.past import Past
from icestake.stake.ports import Estimate, Fix
from icestake.stake.publish.publisher import Publisher
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.outbox import Outbox

FIRM_SIGMAS = 3.5  # of a link. Links that check each other let no fault move the stake further


class Locator:
    """In a wake that thinks: `begin_round`, any `take_fixes`, `update` and `offer`, and after speaking `publish`."""

    def __init__(
        self,
        neighbours: Neighbours,
        anchors: Anchors,
        outbox: Outbox,
        ledger: Ledger,
        alarms: Alarms,
        disk: Disk,
        model: Model,
        without: frozenset[str],
        now_s: float,
        past: Past,
        move: Move | None,
    ) -> None:
        self._neighbours, self._anchors, self._ledger, self._alarms = neighbours, anchors, ledger, alarms
        self._disk, self._model, self._address, self._without = disk, model, neighbours.address, without
        self.placed_round = 0  # the last in which it had a place
        self._doubt = ""  # of its place, in this wake
        self._kept_dispute = KeptDispute(anchors.disputes, disk, model)
        self._receiver_alarm = ReceiverAlarm(anchors.station, disk, now_s, move is not None)
        alarms.set(self._address, "gps", self._receiver_alarm.raised)
        memo = load_checkpoint(disk, now_s, model)
        if move:  # or a restart would resume from the old place
            save_checkpoint(disk, now_s, ledger.evidence_s, model, memo := Checkpoint(place=memo.place))
        anchors.station.recall(memo.track, memo.is_proven)
        anchors.beacons.remembered = memo.beacons
        self._is_later_life = past.may_be_known
        restarted_s = now_s if past.may_be_known else None
        self.belief = belief = Belief(neighbours, anchors, outbox, model, without, memo.saved)
        move_alarm = move.alarm if move else MoveAlarm(model, memo.place, now_s)
        self.displacement = DisplacementMonitor(
            neighbours, anchors.frame, belief.choice, outbox, model, restarted_s, move, move_alarm
        )
        self._kept_jump = RangeBias(self.displacement, disk, now_s, move is not None)
        self.isolation = IsolationMonitor(neighbours, anchors.beacons, outbox, model)
        self.slips = SlipNotice(self._address, outbox, model)
        self.censor = Censor(belief, anchors, outbox, model, self._address, always="censoring" in without)
        if ledger.evidence_s is None:  # so that age keeps counting even if this life stores nothing else
            save_checkpoint(disk, now_s, now_s, model)
        evidence_s = now_s if ledger.evidence_s is None else min(ledger.evidence_s, now_s)
        self.publisher = Publisher(belief.choice, belief.errors.slip, anchors, model, evidence_s, without)

    @property
    def is_complete(self) -> bool:
        """Whether the anchors confirm its place, and each has a baseline and a tie point."""
        anchors, held = self._anchors, self._anchors.beacons.held.values()
        return self.belief.choice.confirmed and anchors.count >= len(held) and all(each.tie_point for each in held)

    def begin_round(self, now_s: float) -> None:
        self._anchors.beacons.begin_round(now_s)
        self._anchors.disputes.begin_round(now_s)
        self._kept_dispute.update(now_s)

    def take_fixes(self, fixes: Sequence[Fix], now_s: float) -> None:
        self._anchors.station.note_slips(self.slips.by_links())
        self._anchors.take_fixes(fixes, now_s)
        self.slips.tell_of_fixes(self._anchors.station.steps.pop(), now_s)
        self._alarms.set(self._address, "gps", self._receiver_alarm.update())
        self._alarms.set(self._address, "speed", self._anchors.station.outruns_bound)
        self._alarms.set(self._address, "unproven", self._anchors.station.is_unproven)

    def update(self, now_s: float, needs_evidence: bool) -> None:
        """Works on the belief. It `needs_evidence` if its next chance may be a heartbeat away."""
        anchors, belief = self._anchors, self.belief
        belief.errors.radio_jump_m = self.displacement.radio_jump_m(now_s)
        belief.errors.radio_came_right = self.displacement.has_come_right(now_s)
        self._kept_jump.update()
        anchors.station.least_tie_m = belief.errors.radio_jump_m * self._kept_jump.is_recalled
        self.slips.tell_of_links(*self.displacement.stepped, now_s)
        held_m, self.publisher.slipped_m = self.publisher.slipped_m, self.slips.held_m(now_s)
        if needs_evidence or self.publisher.slipped_m > held_m:
            belief.errors.expire()
        belief.update(now_s, anchors.update(now_s))
        is_firm = len(belief.modes) == 1 and belief.modes[0].bound_m < FIRM_SIGMAS * self._model.link_sigma_m
        self._neighbours.is_loosely_held = anchors.frame.bends or not is_firm
        if belief.modes:
            self.placed_round = self._neighbours.round
        self._alarms.set(self._address, "ranging", belief.errors.radio_faulty)
        if anchors.receiver is not None:
            self.censor.tie_point()

    def offer(self, now_s: float) -> None:
        """Posts its belief, and looks for signs that the stake was carried off."""
        self.censor.offer()
        if is_adrift := self.isolation.may_be_adrift(now_s):
            self.displacement.note_adrift()
        found = {"moved": self.displacement.is_refuted() or self.displacement.is_suspect, "adrift": is_adrift}
        self._doubt = next((name for name, holds in found.items() if holds and name not in self._without), "")
        if self._doubt:
            self.publisher.forget(self._doubt)

    def publish(self, now_s: float, has_heard: bool, is_unheard: bool) -> Estimate:
        neighbours, publisher = self._neighbours, self.publisher
        self.censor.settle(is_unheard)
        # A later life starts from the survey's circle, even if frames were waiting for its first wake.
        reborn = neighbours.round == 1 and self._is_later_life
        estimate = publisher.publish(now_s, has_heard and not (reborn or self._doubt))
        self._anchors.station.tilted_m = publisher.tilt_m
        believed = estimate._replace(region=withheld) if (withheld := publisher.withheld) else estimate
        self.displacement.compare_place(now_s, believed, self._anchors.own_fix)
        if neighbours.every(SAVE_ROUNDS, self._address) and has_heard:
            self._save(now_s)
        if publisher.evidence_s < (self._ledger.evidence_s or 0.0):  # or a restart would make its age fall
            save_checkpoint(self._disk, now_s, publisher.evidence_s, self._model)
        self._ledger.evidence_s = publisher.evidence_s  # only now: this wake's estimate may never get out
        neighbours.woke_round = neighbours.round
        return estimate

    def _save(self, now_s: float) -> None:
        modes, receiver = self.belief.modes, self._anchors.receiver
        if len(modes) == 1:
            track = receiver.track(receiver.fixed_s) if receiver and self._anchors.station.has_been_checked else None
            saved = Saved(modes[0].rows[NOW], self.belief.choice.era)
            place = modes[0].world if self.belief.choice.confirmed else None
            memo = Checkpoint(
                saved, track, self._anchors.beacons.remember(), place, bool(receiver and receiver.is_proven)
            )
            save_checkpoint(self._disk, now_s, self._ledger.evidence_s, self._model, memo)
