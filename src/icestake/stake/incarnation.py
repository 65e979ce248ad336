"""All of a stake that holds a time or a place: its parts, and the order in which a wake runs them."""

import math
from collections.abc import Sequence

from icestake.errors import LaterError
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
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.core.alarms import Alarms
from icestake.stake.flood.relay import Relay, Subscriber
from icestake.stake.gnss.station import STAMP_ROUNDS
from icestake.stake.hazard_map.calendar import Calendar
from icestake.stake.hazard_map.kept_bars import new_disk_until_s
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.hazard_map.unranged import UnrangedLinks
from icestake.stake.integrity.displacement import DisplacementMonitor, Move
from icestake.stake.integrity.failure_detector import FailureDetector
from icestake.stake.integrity.isolation import IsolationMonitor
from icestake.stake.integrity.last_move import keep_move
from icestake.stake.integrity.move_alarm import MoveAlarm
from icestake.stake.integrity.range_bias import RangeBias
from icestake.stake.integrity.severed_links import SeveredLinks
from icestake.stake.ledger.capacity import means_of
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.ledger import FIRST_BOOT_ROUNDS, Ledger
from icestake.stake.ledger.records import tag
from icestake.stake.model import Model
from icestake.stake.ports import Estimate, Explanation, Fix, Frame, Output, Pattern, Reading, StakeConfig, address
from icestake.stake.publish.region import Publisher
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Supply
from icestake.stake.radio.duplicates import longest_trip_s
from icestake.stake.radio.link import KEPT_READINGS
from icestake.stake.radio.neighbours import MUTUAL, Neighbours, tag_of
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.transmitter import Transmitter
from icestake.stake.reception import Reception
from icestake.stake.schedule.crowd import Crowd
from icestake.stake.schedule.gear import ASLEEP, AWAKE, ON_ERRAND, Gear
from icestake.stake.schedule.ranging import Ranger
from icestake.stake.schedule.scheduler import Speaker
from icestake.stake.schedule.timetable import Timetable, has_windows, takes_turns
from icestake.stake.schedule.turns import part_of
from icestake.stake.schedule.vigil import OVERDUE_ROUNDS, Vigil

SEEKING_ROUNDS = 90  # on a battery. Any stake that has a place to find has found it by then
PROOF_ROUNDS = 20  # two fixes' worth. A client whose submission has waited so long after a boot is told why
LISTENER_ROUNDS, LISTENER_SPANS = 300, 6  # a stake that is ranged has a listener for this long, or so many intervals


class Incarnation:
    """In each wake: `hear`, `attend` and `speak`. Of earlier lives it has the disk, and the move that ended one."""

    def __init__(
        self,
        config: StakeConfig,
        model: Model,
        disk: Disk,
        clock: Timekeeper,
        transmitter: Transmitter,
        alarms: Alarms,
        timetable: Timetable | None,
        move: Move | None = None,
    ) -> None:
        self._transmitter, budget = transmitter, transmitter.budget
        self._model, self._disk, self._clock, self._budget, self._alarms = model, disk, clock, budget, alarms
        self._address = own = address(config.id)
        self._timetable, self._is_on_battery = timetable, timetable is not None and has_windows(model)
        self._now_s = self._listened_until_s = now_s = clock.now_s
        self._moved_s = keep_move(disk, move, now_s)  # ranges from before it are of no use
        self._heard, self._placed_round = False, 0
        self._messages: list[wire.Message] = []  # of this wake ...
        self._to_read: list[wire.Message] = []  # ... and with those that it slept through
        self._acks: list[Reading] = []
        self._used: list[Reading] = []
        self._fill = -1.0  # as last reported
        self.notes: list[str] = []
        self.read: list[Reading] = []  # that the uplink has yet to see
        radio, altitude = config.sheet.radio, wire.altitude_code(config.altitude_m)
        seed = wire.survey_seed(model, config.survey)
        boot, without, trip_s = (own + int(now_s) * 167) % 251, config.without, longest_trip_s(radio)
        first_frame_id = boot + 5 * (int(now_s) // 251)  # two lives that share a boot number must not share this too
        boot = clock.marked(boot)
        payload = radio.max_frame_bytes - radio.frame_overhead_bytes
        self._framer = framer = wire.Framer(own, boot, altitude, seed, payload, radio.frame_overhead_bytes)
        self.deframer = wire.Deframer(own, seed, memory_s=4 * trip_s)
        self._outbox = outbox = Outbox(budget.supply is not Supply.AMPLE)
        self.ledger = ledger = Ledger(
            own, disk, model.round_s, now_s, means_of(radio, budget, framer, model.round_s, trip_s, config.replayed)
        )
        self._speaker = Speaker(framer, budget, outbox, ledger, timetable)
        self.neighbours = neighbours = Neighbours(own, altitude, model)
        self._crowd = Crowd(neighbours, ledger, opens_all=has_windows(model))
        self._ranger = Ranger(neighbours, ledger, budget, self._speaker, model, config.replayed)
        self._vigil = Vigil(neighbours, ledger.means, budget, self._speaker, model)
        mark = config.mark if config.mark and config.mark.t_s > self._moved_s else None
        self.anchors = anchors = Anchors(neighbours, outbox, model, first_frame_id, mark)
        self._failure_detector = FailureDetector(
            neighbours, anchors.beacons, outbox, alarms, disk, model, None if move else now_s
        )
        self._kept_dispute = KeptDispute(anchors.disputes, disk, model)
        urgent = [Subscriber(anchors.disputes.flood, anchors.disputes.hear)]
        self._relay = Relay(urgent, framer.whole_body, is_heard=not (self._is_on_battery or model.replayed))
        self._ranger.quiet = self._failure_detector.quiet
        self._receiver_alarm = ReceiverAlarm(anchors.station, disk, now_s, move is not None)
        alarms.set(own, "gps", self._receiver_alarm.raised)
        memo = load_checkpoint(disk, now_s, model)
        if move:  # or a restart would resume from the old place
            save_checkpoint(disk, now_s, ledger.evidence_s, model, memo := Checkpoint(place=memo.place))
        anchors.station.recall(memo.track, memo.is_proven)
        anchors.beacons.remembered = memo.beacons
        restarted_s = now_s if now_s >= FIRST_BOOT_ROUNDS * model.round_s else None
        new_until_s = new_disk_until_s(disk, blank_s := restarted_s if ledger.evidence_s is None else None)
        past = new_until_s, self._failure_detector.unheard, move is not None, None if config.just_planted else blank_s
        self._mapper = Mapper(neighbours, alarms, budget, disk, model, seed, "map" not in without, *past)
        if timetable and takes_turns(model):
            self._mapper.lease.silence.keep_turns(tag_of(own), part_of)
        self._failure_detector.has_pulsed = self._mapper.lease.silence.has_heard
        self._unranged = UnrangedLinks(neighbours, alarms, model, self._failure_detector.sought)
        self._severed = SeveredLinks(neighbours, anchors.frame, alarms, disk, model, now_s)
        if self._is_on_battery and model.sheet.radio.collisions:
            self._failure_detector.is_unranged = self._unranged.is_suspect
        self._use(ledger.recall(KEPT_READINGS))
        ledger.copies.hears = anchors.frame.is_listed
        ledger.copies.is_lost = alarms.is_lost
        self.belief = belief = Belief(neighbours, anchors, outbox, model, without, memo.saved)
        move_alarm = move.alarm if move else MoveAlarm(model, memo.place, now_s)
        self.displacement = DisplacementMonitor(
            neighbours, anchors.frame, belief.choice, outbox, model, restarted_s, move, move_alarm
        )
        self._kept_jump = RangeBias(self.displacement, disk, now_s, move is not None)
        self._isolation = IsolationMonitor(neighbours, anchors.beacons, outbox, model)
        self._censor = Censor(belief, anchors, outbox, model, own, always="censoring" in without)
        if ledger.evidence_s is None:  # so that age keeps counting even if this life stores nothing else
            save_checkpoint(disk, now_s, now_s, model)
        evidence_s = now_s if ledger.evidence_s is None else min(ledger.evidence_s, now_s)
        self._publisher = Publisher(belief.choice, belief.errors.slip, anchors, model, evidence_s, without)
        self._gear = Gear(neighbours, anchors.beacons, tag(own), model)
        self._rousing = wire.rousing(own, framer.max_body > framer.whole_body)
        self._edition_span_s = math.inf, -math.inf if self._is_on_battery else math.inf
        self._errand_s = math.inf  # when its ledger or its ranging next needs it
        parts = neighbours, ledger, self._crowd, anchors, belief, self._censor, self.displacement
        self._reception = Reception(*parts, self._isolation, model, hears_beliefs="particles" not in without)

    def take_altitude(self, altitude_m: float) -> None:
        self._framer.altitude = code = wire.altitude_code(altitude_m)
        self.neighbours.set_altitude(code)

    def hear(self, frames: Sequence[Frame], has_fixes: bool) -> bool:
        """Takes a wake's frames. False if the stake sleeps on, and need not `attend`."""
        clock, neighbours, gear, deframer = self._clock, self.neighbours, self._gear, self.deframer
        self._now_s = now_s = clock.now_s
        rounds = clock.rounds if neighbours.round else 1
        neighbours.round, neighbours.skipped = neighbours.round + rounds, max(rounds - 1, 0)
        dropped = deframer.dropped
        if neighbours.crowded:
            self._crowd.expect((*self._failure_detector.sought(), *self._failure_detector.wards()))
        all_heard = deframer.messages(self._crowd.sift(self._mapper.sift(frames), now_s))
        all_heard = list(map(wire.without_head, all_heard))
        if self._timetable:
            self._timetable.hear(now_s, self._crowd.surely_opened(all_heard), clock.is_steady)
        messages = clock.agreeing(all_heard)
        if deframer.dropped.bit_length() > dropped.bit_length():
            self.notes.append(f"dropped {deframer.dropped} damaged or foreign frames so far")
        if has_fixes or clock.has_news or len(messages) < len(all_heard):
            gear.stir(AWAKE)
        if self._model.sheet.radio.collisions:
            load = self.ledger.load
            is_hub = load.is_hub or (neighbours.crowded and not (neighbours.listens or load.hushed))
            self._budget.hear((message.sender for message in messages), is_hub, load.refillers, rounds)
        if self._failure_detector.look(now_s, messages) or now_s >= self._errand_s or clock.owes_word:
            gear.stir(ON_ERRAND)
        self._outbox.is_missed |= clock.owes_word
        self._mapper.lease.hear_messages(now_s, all_heard)
        if self._mapper.lease.is_check_asked:
            self._mapper.lease.is_check_asked = False
            self._ranger.stir(now_s)
            gear.stir(ON_ERRAND)
        if (lease := self._mapper.lease).is_held(now_s):
            lease.is_unranged = self._ranger.is_unwatched(now_s, lease.began_s)
        if self._ranger.follow_lease(self._mapper.lease.wants_ranges(now_s)):
            gear.stir(ON_ERRAND)
        if self._timetable and self._timetable.must_speak:
            gear.stir(ON_ERRAND)
        clock.refill(self._transmitter)  # asleep too: the map's frames do not wait for a beat
        if self._is_on_battery:
            self._ranger.hold_bytes()
        self._messages, self._to_read = messages, gear.hear(now_s, messages)
        return gear.state != ASLEEP

    def attend(self, fixes: Sequence[Fix], is_live: bool = True) -> list[int]:
        """Acts on what was heard. Returns the stakes to range. It `is_live` if this very wake brought anything."""
        now_s, messages = self._now_s, self._to_read
        clock, neighbours, anchors, ledger = self._clock, self.neighbours, self.anchors, self.ledger
        self._outbox.round = neighbours.round
        anchors.beacons.begin_round(now_s)
        anchors.disputes.begin_round(now_s)
        self._kept_dispute.update(now_s)
        self._framer.tick = clock.tick
        self._alarms.set(self._address, "clock", clock.is_clock_wrong)
        self._reception.meet(now_s, messages)
        if now_s >= ledger.idle_until_s:
            self._sync()
        if not self._model.replayed:
            self._severed.review()
        if self._gear.state == AWAKE:
            self._reception.read(now_s)
        if fixes or anchors.station.fitted:
            anchors.take_fixes(fixes, now_s)
            self._framer.has_gps = True
            self._alarms.set(self._address, "gps", self._receiver_alarm.update())
            self._alarms.set(self._address, "speed", anchors.station.outruns_bound)
        neighbours.note_silence(now_s)
        self._heard = is_live and (bool(fixes) or any(each.sender in neighbours.peers for each in self._messages))
        if self._mapper.lease.is_held(now_s):
            self._ranger.probe_too(self._mapper.to_range(now_s), now_s)
        is_ready = self._timetable.is_ready if self._timetable else None
        chosen = self._ranger.choose(now_s, self._framer.has_gps, clock.may_date, is_ready)
        return self._vigil.choose(now_s, is_ready) if self._keeps_vigil else chosen

    @property
    def _keeps_vigil(self) -> bool:
        """Never for a field log, whose rows come once and must become readings."""
        return not (self._clock.is_proven or self._model.replayed) and self.neighbours.round > OVERDUE_ROUNDS

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        now_s, gear = self._now_s, self._gear
        if gear.state == ASLEEP:
            estimate = self._publisher.carry(now_s)
            payloads = self._mapper.speak(now_s, estimate)
            self._follow_lease(now_s)
            return Output(payloads, self._clock.vouch(estimate), [], [], relay_on=self._relay_on)
        self._speaker.sent_bytes = len(ranges_m) * self._model.sheet.ranging.exchange_bytes
        self._take_ranges(now_s, ranges_m)
        if gear.state == AWAKE:
            payloads, estimate = self._think(now_s)
        else:
            self._outbox.withdraw(wire.BELIEF, None)  # sending one is taking a step
            self._framer.calm = True
            payloads, estimate = self._speak(now_s, self._unheard()), self._publisher.carry(now_s)
        self._alarms.set(self._address, "moved", self.displacement.alarm.stands(now_s))
        self._alarms.set(self._address, "spares", self.ledger.is_short_of_room)
        news = self._acks, self.notes, self._alarms.take(), self._used, self._new_fill(), self.ledger.take_lone()
        self._budget.is_needed, self._budget.is_busy = self.ledger.load.needs_air, not self._censor.settled
        self.ledger.admission.is_busy = self._budget.is_busy
        payloads += self._mapper.speak(now_s, estimate, len(payloads))
        self._follow_lease(now_s)
        output = Output(payloads, self._clock.vouch(estimate), *news, relay_on=self._relay_on)
        self._acks, self.notes, self._used = [], [], []
        if self._is_calm and not self._framer.has_gps:
            if not estimate.age_s:
                gear.note_evidence(now_s)
            gear.lie_down(now_s, self._heard, self._speaker.heartbeat_round(self._unheard()), not self._outbox.has_news)
        else:
            gear.stay_up()
        self._ranger.is_pulsing = gear.is_pulsing
        self._errand_s = min(self.ledger.due_s, math.inf if self._is_on_battery else self._ranger.wake_s(now_s))
        if self._keeps_vigil and not self._is_on_battery:
            self._errand_s = min([self._errand_s, *(due_s for due_s, _ in self._vigil.upcoming(now_s))])
        if self._reception.missed is not None or self.displacement.is_in_doubt:
            gear.stir(AWAKE)
        elif self._budget.is_overdue or (self._unranged.to_probe and not self._is_on_battery):
            gear.stir(ON_ERRAND)
        return output

    def relay(self, clock_s: float, frames: Sequence[Frame], timer_s: float) -> list[bytes]:
        now_s = self._clock.now_s + timer_s - self._clock.timer_s
        frames = [Frame(t_s + now_s - clock_s, payload) for t_s, payload in frames]
        urgent = [each for each in frames if any(pattern.fits(each.payload) for pattern in self._relay.patterns)]
        for message in filter(self._clock.agrees, self.deframer.messages(urgent)):
            self._relay.hear(now_s, message)
        self._framer.tick = self._clock.tick_at(now_s)
        return self._urgent_frames() + self._mapper.relay(now_s, [each for each in frames if each not in urgent])

    @property
    def _relay_on(self) -> tuple[Pattern, ...]:
        return self._mapper.relay_on + (() if self.neighbours.listens else self._relay.patterns)

    def _urgent_frames(self) -> list[bytes]:
        if not (sections := self._relay.sections()) or self.neighbours.listens:
            return []
        self._framer.calm = False
        return [frame for section in sections for frame in self._speaker.aside(*section)]

    def keep_appointment(self, address: int) -> list[int]:
        """Begins a wake that is only for one link. `leave_appointment` ends it."""
        if self._keeps_vigil:
            return self._vigil.keep_appointment(self._clock.now_s, address)
        tries = self._unranged.tries_wanted(address, address in self._failure_detector.to_range())
        return self._ranger.keep_appointment(self._clock.now_s, address, tries)

    def leave_appointment(self, ranges_m: Sequence[float | None]) -> Output:
        standing = set(self._alarms.standing)
        self._take_ranges(now_s := self._clock.now_s, ranges_m)
        self._errand_s = min(self._errand_s, self.ledger.due_s)
        if self.displacement.is_in_doubt:
            self._gear.stir(AWAKE)
        elif self._alarms.standing != standing:
            self._gear.stir(ON_ERRAND)
        return Output([], self._clock.vouch(self._publisher.carry(now_s)), [], [], relay_on=self._relay_on)

    def _take_ranges(self, now_s: float, ranges_m: Sequence[float | None]) -> None:
        if self._keeps_vigil:
            self._mapper.take(self._vigil.take(now_s, ranges_m), now_s)
            ranges_m = ()
        has_readings = self._ranger.take(now_s, ranges_m, self._reception.seat)
        self.displacement.take(now_s, self._ranger.results)
        asked, read = self._ranger.exchanges
        if self._mapper.lease.is_held(now_s):
            unbarred = [each for each in self._ranger.results if (each[0].address, "cut") not in self._alarms.standing]
            self._mapper.spot_checks.take(now_s, asked, unbarred, self._unranged.failing())
        self._unranged.review(now_s, asked, read)
        self._follow_failed_exchanges(now_s)
        for peer, _ in self._ranger.results if self._gear.is_pulsing or self._is_on_battery else ():
            self._failure_detector.note_answer(peer.address, now_s)
        lag, ranger = self.belief.errors.lag, self._ranger
        if ranger.results and lag.is_watchful and lag.heeds(*ranger.departures_m(now_s)):
            ranger.record_departures(now_s)
            has_readings = True
        if has_readings:
            self._sync()

    @property
    def _is_calm(self) -> bool:
        """On a battery, a stake that has long found no place rests like a settled one."""
        has_given_up = self._is_on_battery and self.neighbours.round > self._placed_round + SEEKING_ROUNDS
        return self._censor.settled or has_given_up

    def rest_rounds(self, due_s: float) -> int:
        """From this wake to the next, for a stake that has something else to do at `due_s`."""
        rounds, receiver = self._gear.due_round - self.neighbours.round, self.anchors.receiver
        if receiver and self._is_on_battery and self._framer.calm and not self.displacement.is_in_doubt:
            rounds = min(self._gear.beat_rounds, self._speaker.heartbeat_round(False) - self.neighbours.round)
            if (fix_s := receiver.fixed_s + self._model.sheet.gps.interval_s) > self._now_s:
                due_s = min(due_s, max(fix_s, receiver.fixed_s + STAMP_ROUNDS * self._model.round_s))
        if rounds <= 1:
            return 1
        due_s = min(due_s, self._edition_span_s[0], self._errand_s, self._failure_detector.wake_s, self._mapper.due_s)
        return math.ceil(min(max((due_s - self._now_s) / self._model.round_s, 1), rounds))

    @property
    def wake_on(self) -> tuple[Pattern, ...]:
        return (wire.ANY_FRAME if self._gear.awaits_frame else self._rousing) + self._mapper.wake_on

    def _speak(self, now_s: float, unheard: bool) -> list[bytes]:
        self._review_timetable(now_s)
        return self._urgent_frames() + self._speaker.speak(now_s, unheard)

    def _map_needs_air(self, now_s: float) -> bool:
        """A handheld is near, or all stakes give their words at once, which the common window could not hold."""
        if now_s >= self._edition_span_s[1]:
            self._edition_span_s = Calendar(self._model).general_span_s(now_s)
        return now_s >= self._edition_span_s[0] or self._mapper.lease.is_held(now_s)

    def _follow_lease(self, now_s: float) -> None:
        if self._timetable and self._timetable.is_leased != self._map_needs_air(now_s):
            self._review_timetable(now_s)

    def _review_timetable(self, now_s: float) -> None:
        if self._timetable:
            load, neighbours = self.ledger.load, self.neighbours
            is_in_doubt = self.displacement.is_in_doubt or self._isolation.wants_ranges
            is_listener = neighbours.listens and not (self._framer.has_gps or load.is_hub)
            is_busy = not self._is_calm or is_in_doubt or load.saving
            self._timetable.review(is_busy, load.saving, is_listener, self._map_needs_air(now_s))

    def tags_near(self) -> set[int]:
        return self.anchors.frame.tags_beside(self.neighbours.peers)

    def sought(self) -> set[int]:
        return self._failure_detector.sought()

    @property
    def is_placed(self) -> bool:
        return bool(self.belief.modes)

    def to_range(self) -> list[tuple[float, int]]:
        if self._keeps_vigil:
            self._ranger.release_bytes()
            return self._vigil.upcoming(self._clock.now_s)
        return self._ranger.upcoming(self._clock.now_s) if self._clock.may_date else []

    def _follow_failed_exchanges(self, now_s: float) -> None:
        unranged, ranger = self._unranged, self._ranger
        silent = filter(None, map(self.neighbours.peers.get, self._failure_detector.to_range()))
        ranger.probe([*unranged.to_probe, *silent], now_s)
        if unranged.doubts_own_links:
            ranger.stir(now_s)
        self._mapper.lease.asks_check |= unranged.doubts_neighbours_links

    def _think(self, now_s: float) -> tuple[list[bytes], Estimate]:
        """Updates the belief. Returns the frames to send, and the estimate."""
        neighbours = self.neighbours
        if self.displacement.review():
            self._ranger.stir(now_s)
        if self.anchors.frame.is_wary:
            self.anchors.beacons.doubt_silent()
        self._framer.spacing = neighbours.review_spacing()
        self.belief.errors.radio_jump_m = self.displacement.radio_jump_m(now_s)
        self.belief.errors.radio_came_right = self.displacement.has_come_right(now_s)
        self._kept_jump.update()
        self.anchors.station.least_tie_m = self.belief.errors.radio_jump_m * self._kept_jump.is_recalled
        if self._gear.needs_evidence:
            self.belief.errors.expire()
        self.belief.update(now_s, self.anchors.update(now_s))
        if self.belief.modes:
            self._placed_round = neighbours.round
        self._alarms.set(self._address, "ranging", self.belief.errors.radio_faulty)
        if self.anchors.receiver is not None:
            self._censor.tie_point()
        self._reception.repeat(self._outbox)
        self._censor.offer()
        if is_adrift := self._isolation.may_be_adrift(now_s):
            self.displacement.note_adrift()
        if is_doubted := self.displacement.is_refuted() or self.displacement.is_suspect or is_adrift:
            self._publisher.forget()
        if self._isolation.wants_ranges:
            self._ranger.stir(now_s)
        unheard, self._framer.calm = self._unheard(), self._is_calm
        payloads = self._speaker.aside(wire.TIME, self._clock.call()) + self._speak(now_s, unheard)
        self._censor.settle(unheard)
        # A later life starts from the survey's circle, even if frames were waiting for its first wake.
        reborn = neighbours.round == 1 and now_s >= FIRST_BOOT_ROUNDS * self._model.round_s
        estimate = self._publisher.publish(now_s, self._heard and not (reborn or is_doubted))
        self.anchors.station.tilted_m = self._publisher.tilt_m
        believed = estimate._replace(region=withheld) if (withheld := self._publisher.withheld) else estimate
        self.displacement.compare_place(now_s, believed, self.anchors.own_fix)
        if neighbours.every(SAVE_ROUNDS, self._address) and self._heard:
            self._save()
        if self._publisher.evidence_s < (self.ledger.evidence_s or 0.0):  # or a restart would make its age fall
            save_checkpoint(self._disk, now_s, self._publisher.evidence_s, self._model)
        self.ledger.evidence_s = self._publisher.evidence_s  # only now: this wake's estimate may never get out
        neighbours.woke_round = neighbours.round
        return payloads, estimate

    def explain(self) -> Explanation:
        return self._publisher.explain()

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        self._gear.stir(ON_ERRAND)
        may_date = self._clock.may_date and bool(self.ledger.senders.lives)  # which are heard only if their time agrees
        is_acked = self.ledger.submit(self._clock.between_wakes(now_s), key, peer, range_m, may_date)
        if not (is_acked or self._clock.is_proven) and self.neighbours.round > PROOF_ROUNDS:
            raise LaterError("it can date no reading, since no receiver's date has reached it to prove its time")
        return is_acked

    def _sync(self) -> None:
        fresh, acks, notes = self.ledger.sync(self._now_s)
        self._acks += acks
        self.notes += notes
        for reading in fresh:
            if reading.b == self._address:
                wait_s = max(LISTENER_ROUNDS * self._model.round_s, LISTENER_SPANS * (reading.lead_s + reading.lag_s))
                self._listened_until_s = max(self._listened_until_s, self._now_s + wait_s)
            elif self.ledger.is_unanswered(reading):
                self._used.append(reading)
        if fresh:
            self.displacement.hear(self._now_s, fresh)
            self._use(fresh)

    def restore(self, readings: Sequence[Reading]) -> bool:
        if is_synced := self.ledger.restore(readings):
            self._look_for_hazards([each for each in readings if self._address in each[:2]])
        return is_synced

    def _use(self, readings: list[Reading]) -> None:
        self.neighbours.take_readings(self._look_for_hazards(readings))

    def _look_for_hazards(self, readings: Sequence[Reading]) -> list[Reading]:
        """Returns those that were taken where the stake now stands."""
        newest_s = self._clock.now_s + self._clock.tolerance_s  # any later was dated by a wrong clock
        dated = [each for each in readings if each.last_s <= newest_s]
        self._mapper.take(dated, self._clock.now_s)
        self.read += dated
        for reading in () if self._model.replayed else dated:
            if not reading.key and self._address in reading[:2]:
                self._clock.note_ranged(reading.first_s)
        dated = [each for each in dated if each.first_s >= self._moved_s - 0.5 * self._model.round_s]
        self._failure_detector.take(dated)
        return dated

    def _new_fill(self) -> float | None:
        fill = math.inf if self.ledger.load.obstacle else self.ledger.load.fill
        if fill == self._fill or (abs(fill - self._fill) < 0.01 and (fill < 1.0) == (self._fill < 1.0)):
            return None
        self._fill = fill
        return fill

    def _save(self) -> None:
        modes, receiver = self.belief.modes, self.anchors.receiver
        if len(modes) == 1:
            track = receiver.track(receiver.fixed_s) if receiver and self.anchors.station.has_been_checked else None
            saved = Saved(modes[0].rows[NOW], self.belief.choice.era)
            place = modes[0].world if self.belief.choice.confirmed else None
            memo = Checkpoint(
                saved, track, self.anchors.beacons.remember(), place, bool(receiver and receiver.is_proven)
            )
            save_checkpoint(self._disk, self._now_s, self.ledger.evidence_s, self._model, memo)

    def _unheard(self) -> bool:
        """In a crowd most stakes are nobody's peer. They listen, and leave the air to the backbone."""
        neighbours = self.neighbours
        if self.ledger.load.keeps_quiet and self.ledger.load.hushed:
            return True
        if not neighbours.crowded or self.anchors.station.fitted:
            return False
        if self.ledger.load.jammed and neighbours.listens:  # it may never hear all the lists that would deny it
            is_listed = any(self.anchors.frame.is_listed(peer, self._address) for peer in neighbours.peers)
            return self.ledger.load.hushed or (self._now_s > self._listened_until_s and not is_listed)
        return self._now_s > self._listened_until_s and not neighbours.table[:, MUTUAL].any()
