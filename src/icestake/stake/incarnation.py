"""All of a stake that holds a time or a place: its parts, and the order in which a wake runs them."""

import math
from collections.abc import Sequence

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.clock.logbook import note_hole
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.core.alarms import Alarms
from icestake.stake.flood.relay import Relay
from icestake.stake.gnss.station import STAMP_ROUNDS
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.integrity.displacement import Move
from icestake.stake.integrity.failure_detector import FailureDetector
from icestake.stake.integrity.last_move import keep_move
from icestake.stake.integrity.severed_links import SeveredLinks
from icestake.stake.ledger.capacity import means_of
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.patient_disk import PatientDisk
from icestake.stake.ledger.records import tag
from icestake.stake.model import Model
from icestake.stake.past import Past
from icestake.stake.ports import Estimate, Explanation, Fix, Frame, Output, Reading, StakeConfig, address
from icestake.stake.radio import wire
from icestake.stake.radio.budget import Supply
from icestake.stake.radio.demands import Action, Demand, Priority
from icestake.stake.radio.duplicates import longest_trip_s
from icestake.stake.radio.link import KEPT_READINGS
from icestake.stake.radio.neighbours import MUTUAL, Neighbours
from icestake.stake.radio.outbox import Outbox
from icestake.stake.radio.transmitter import Transmitter
from icestake.stake.reception import Reception
from icestake.stake.schedule.beat import Beat
from icestake.stake.schedule.crowd import Crowd
from icestake.stake.schedule.pings import Pings
from icestake.stake.schedule.planner import Effort, Planner
from icestake.stake.schedule.ranging import Ranger
from icestake.stake.schedule.speaker import Speaker
from icestake.stake.schedule.timetable import has_windows
from icestake.stake.schedule.vigil import Vigil
from icestake.stake.services.bookkeeper import Bookkeeper
from icestake.stake.services.link_watch import LinkWatch
from icestake.stake.services.locator import Locator

SEEKING_ROUNDS = 90  # on a battery. Any stake that has a place to find has found it by then


class Incarnation:
    """In each wake: `hear`, `attend` and `speak`. Of earlier lives it has the disk, and the move that ended one."""

    def __init__(
        self,
        config: StakeConfig,
        model: Model,
        disk: PatientDisk,
        clock: Timekeeper,
        transmitter: Transmitter,
        alarms: Alarms,
        planner: Planner,
        relay: Relay,
        past: Past,
        move: Move | None = None,
    ) -> None:
        self._transmitter, budget = transmitter, transmitter.budget
        self._model, self._clock, self._budget, self._alarms, self._disk = model, clock, budget, alarms, disk
        self._address = own = address(config.id)
        self._planner, timetable = planner, planner.timetable
        self._timetable, self._is_on_battery = timetable, planner.is_on_battery
        self._now_s = now_s = clock.now_s
        self._moved_s = keep_move(disk, move, now_s)  # ranges from before it are of no use
        self._heard = False
        self._messages: list[wire.Message] = []  # of this wake ...
        self._to_read: list[wire.Message] = []  # ... and with those that it slept through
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
        means = means_of(radio, budget, framer, model.round_s, trip_s, config.replayed)
        self.ledger = ledger = Ledger(own, disk, model.round_s, now_s, means, past.may_be_known)
        self._speaker = Speaker(framer, budget, outbox, ledger, timetable)
        self.neighbours = neighbours = Neighbours(own, altitude, model)
        self._crowd = Crowd(neighbours, ledger, opens_all=has_windows(model))
        self._ranger = Ranger(neighbours, ledger, budget, self._speaker, model, config.replayed)
        vigil = Vigil(neighbours, ledger.means, budget, self._speaker, model)
        mark = config.mark if config.mark and config.mark.t_s > self._moved_s else None
        self.anchors = anchors = Anchors(neighbours, outbox, model, first_frame_id, mark)
        anchors.station.mark.demand(config, past.is_new)
        anchors.beacons.has_restarted = not config.was_silent
        self._failure_detector = FailureDetector(
            neighbours, anchors.beacons, outbox, alarms, disk, model, None if move else now_s
        )
        if not model.replayed:
            relay.subscribe(anchors.disputes.flood, self._hear_disputes)
        is_blank = ledger.evidence_s is None and past.may_be_known
        if past is Past.UNKNOWN or (clock.timer_s and not move):  # its boot could not tell how long it was away
            newest = ledger.recall(1)
            note_hole(disk, newest[-1].t_s if newest else 0.0, now_s)
            is_blank |= not newest
        disk.was_set_aside &= not is_blank  # which is a wipe already
        wipe = now_s, is_blank, past.is_new
        known = self._failure_detector.unheard, move is not None, *wipe, anchors.frame.joined_lists
        self._mapper = Mapper(neighbours, alarms, budget, disk, model, seed, "map" not in without, *known)
        if self._mapper.has_unknown_past:
            self.notes.append("what its disk said of earlier wipes and gaps is damaged, so it doubts its links' past")
        self._mapper.is_unproven = anchors.beacons.has_unproven
        relay.subscribe(self._mapper.sweeper.flood, self._mapper.sweeper.hear_bookings)
        watchers = self._ranger, vigil, Pings(budget, model), self._failure_detector, self._mapper
        self._links = LinkWatch(neighbours, *watchers, clock, planner, alarms, model)
        self._severed = SeveredLinks(neighbours, anchors.frame, alarms, disk, model, now_s)
        self._books = Bookkeeper(ledger, neighbours, clock, model)
        self._use(ledger.recall(KEPT_READINGS))
        ledger.copies.hears = anchors.frame.is_listed
        ledger.copies.is_lost = alarms.is_lost
        self.locator = locator = Locator(
            neighbours, anchors, outbox, ledger, alarms, disk, model, without, now_s, past, move
        )
        self.belief, self.displacement, self._isolation = locator.belief, locator.displacement, locator.isolation
        if not model.replayed:
            relay.subscribe(locator.slips.flood, self._hear_of_slips)
        self._beat = Beat(neighbours, anchors.beacons, tag(own), model)
        self._rousing = wire.rousing(own, framer.max_body > framer.whole_body)
        parts = neighbours, outbox, ledger, self._crowd, anchors, self.belief, locator.censor, self.displacement
        self._reception = Reception(*parts, self._isolation, locator.slips, model, "particles" not in without)

    def wipes_s(self) -> tuple[float, ...]:
        return self._mapper.wipes_s(self._clock.now_s)

    def take_altitude(self, altitude_m: float) -> None:
        self._framer.altitude = code = wire.altitude_code(altitude_m)
        self.neighbours.set_altitude(code)

    def hear(self, frames: Sequence[Frame], has_fixes: bool) -> bool:
        """Takes a wake's frames. False if the stake sleeps on, and need not `attend`."""
        clock, neighbours, planner, deframer = self._clock, self.neighbours, self._planner, self.deframer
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
            planner.rouse(Effort.THOUGHT)
        if self._model.sheet.radio.collisions:
            load = self.ledger.load
            load.is_listener, load.is_backbone = neighbours.listens, neighbours.backbone.is_member
            is_hub = load.is_hub or (neighbours.crowded and not (neighbours.listens or load.hushed))
            self._budget.hear(
                (message.sender for message in messages), is_hub, load.refillers, rounds, neighbours.crowded
            )
        if clock.owes_word:
            planner.rouse(Effort.ERRAND)
            self._outbox.is_missed = True
        self._links.hear(now_s, messages)
        planner.attend(now_s)
        clock.refill(self._transmitter)  # asleep too: the map's frames do not wait for a beat
        if self._is_on_battery:
            self._ranger.hold_bytes()
        self._messages, (planner.effort, self._to_read) = messages, self._beat.hear(now_s, planner.effort, messages)
        return planner.effort is not Effort.NONE

    def attend(self, fixes: Sequence[Fix], is_live: bool = True) -> list[int]:
        """Acts on what was heard. Returns the stakes to range. It `is_live` if this very wake brought anything."""
        now_s, messages = self._now_s, self._to_read
        clock, neighbours, anchors, ledger = self._clock, self.neighbours, self.anchors, self.ledger
        self._outbox.round, sprint = neighbours.round, self._planner.sprint
        self.locator.begin_round(now_s)
        self._framer.tick = clock.tick
        self._alarms.set(self._address, "clock", clock.is_clock_wrong)
        newcomers = self._reception.meet(now_s, messages)
        if sprint.attend(clock.timer_s, newcomers, self._reception.may_welcome, neighbours, self._outbox):
            self.locator.censor.greet()
        if now_s >= ledger.idle_until_s:
            self._sync()
        if not self._model.replayed:
            self._severed.review()
        if self._planner.effort is Effort.THOUGHT:
            self._reception.read(now_s)
        if fixes or anchors.station.fitted:
            self.locator.take_fixes(fixes, now_s)
            self._framer.has_gps = True
        neighbours.note_silence(now_s)
        self._heard = is_live and (bool(fixes) or any(each.sender in neighbours.peers for each in self._messages))
        return self._links.choose(now_s, self._framer.has_gps)

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        now_s, planner = self._now_s, self._planner
        if planner.effort is Effort.NONE:
            estimate = self.locator.publisher.carry(now_s)
            payloads = self._mapper.speak(now_s, estimate)
            return Output(payloads, self._clock.vouch(estimate), [], [])
        self._speaker.sent_bytes = len(ranges_m) * self._model.sheet.ranging.exchange_bytes
        self._take_ranges(now_s, ranges_m)
        if planner.effort is Effort.THOUGHT:
            payloads, estimate = self._think(now_s)
        else:
            self._outbox.withdraw(wire.BELIEF, None)  # sending one is taking a step
            self._framer.calm = True
            payloads, estimate = self._speak(now_s, self._unheard()), self.locator.publisher.carry(now_s)
        self._take_readings(*self._books.take_said(now_s))
        self._alarms.set(self._address, "moved", self.displacement.alarm.stands(now_s))
        self._alarms.set(self._address, "spares", self.ledger.is_short_of_room)
        self._review_disk(now_s)
        output = self._books.report(Output(payloads, estimate, [], self.notes, self._alarms.take()))
        self._speaker.demand(self.locator.censor.settled)
        self.ledger.admission.is_busy = not self.locator.censor.settled
        payloads += self._mapper.speak(now_s, estimate)
        self.notes = []
        self._rest(now_s, estimate)
        return output._replace(payloads=payloads, estimate=self._clock.vouch(estimate))

    def _review_disk(self, now_s: float) -> None:
        disk = self._disk
        if disk.was_set_aside:
            disk.was_set_aside = False
            self._mapper.note_wipe(now_s)
        disk.catch_up()
        self._alarms.set(self._address, "disk", disk.is_behind or self.ledger.is_failing)

    def _rest(self, now_s: float, estimate: Estimate) -> None:
        """Ends a wake in which the survey ran, with what it wants of the next."""
        planner, beat = self._planner, self._beat
        if planner.sprint.is_on:
            planner.sprint.review(self.locator.is_complete)
        if self._is_calm and not self._framer.has_gps:
            if not estimate.age_s:
                beat.note_evidence(now_s)
            heartbeat = self._speaker.heartbeat_round(self._unheard())
            planner.effort = beat.lie_down(now_s, planner.effort, self._heard, heartbeat, not self._outbox.has_news)
        else:
            planner.effort = beat.stay_up()
        planner.agenda.post_due("readings", Action.SEND, self._readings_due_s)
        self._links.demand(now_s, beat.is_pulsing)
        if self._reception.missed is not None or self.displacement.is_in_doubt or planner.sprint.is_on:
            planner.rouse(Effort.THOUGHT)

    def _hear_disputes(self, body: bytes, now_s: float) -> None:
        self.anchors.disputes.hear(body, now_s)
        self._planner.rouse(Effort.THOUGHT)

    def _hear_of_slips(self, body: bytes, now_s: float) -> None:
        if self.locator.slips.hear(body, now_s):
            self._planner.rouse(Effort.THOUGHT)

    def hear_briefly(self, frames: Sequence[Frame]) -> Sequence[Frame]:
        """In a wake that the survey sleeps through. Returns the frames that are left for it."""
        return self._mapper.sift(frames)

    def keep_appointment(self, address: int) -> list[int]:
        """Begins a brief wake, with one link or none. `leave_appointment` ends it."""
        return self._links.keep_appointment(self._clock.now_s, address) if address >= 0 else []

    def leave_appointment(self, ranges_m: Sequence[float | None]) -> Output:
        standing = set(self._alarms.standing)
        now_s = self._clock.now_s
        if self._planner.peer >= 0:
            self._take_ranges(now_s, ranges_m)
        self._planner.agenda.post_due("readings", Action.SEND, self._readings_due_s)
        if self.displacement.is_in_doubt:
            self._planner.rouse(Effort.THOUGHT)
        elif self._alarms.standing != standing:
            self._planner.rouse(Effort.ERRAND)
        estimate = self.locator.publisher.carry(now_s)
        payloads = self._mapper.speak(now_s, estimate, is_brief=True) if self._planner.has_services else []
        return Output(payloads, self._clock.vouch(estimate), [], [])

    def _take_ranges(self, now_s: float, ranges_m: Sequence[float | None]) -> None:
        if self._links.take(now_s, ranges_m, self.locator, self._reception.seat):
            self._sync()

    @property
    def _is_calm(self) -> bool:
        """On a battery, a stake that has long found no place rests like a settled one."""
        has_given_up = self._is_on_battery and self.neighbours.round > self.locator.placed_round + SEEKING_ROUNDS
        return self.locator.censor.settled or has_given_up

    def demand(self) -> None:
        """Before a sleep. A receiver on a battery thinks in every wake, but needs one only on its beat or for a fix."""
        now_s, agenda, beat, receiver = self._now_s, self._planner.agenda, self._beat, self.anchors.receiver
        rounds = beat.due_round - self.neighbours.round if self._planner.effort is Effort.NONE else 1
        due_s, round_s = math.inf, self._model.round_s
        agenda.post("silence", Demand(Action.WAKE, Priority.SURVEY, deadline_s=self._failure_detector.wake_s))
        if receiver and self._is_on_battery and self._framer.calm and not self.displacement.is_in_doubt:
            rounds = min(beat.beat_rounds, self._speaker.heartbeat_round(False) - self.neighbours.round)
            if (fix_s := receiver.fixed_s + self._model.sheet.gps.interval_s) > now_s:
                due_s = min(due_s, max(fix_s, receiver.fixed_s + STAMP_ROUNDS * round_s))
        due_s = min(due_s, now_s + (rounds - 0.5) * round_s)
        rousing = wire.ANY_FRAME if beat.awaits_frame else self._rousing
        agenda.post("beat", Demand(Action.WAKE, Priority.SURVEY, deadline_s=due_s, wake_on=rousing))
        self._mapper.demand()

    def _speak(self, now_s: float, unheard: bool) -> list[bytes]:
        self._review_timetable()
        return self._speaker.speak(now_s, unheard)

    def _review_timetable(self) -> None:
        if self._timetable:
            load, neighbours = self.ledger.load, self.neighbours
            is_in_doubt = self.displacement.is_in_doubt or self._isolation.wants_ranges
            is_listener = neighbours.listens and not (self._framer.has_gps or load.is_hub)
            needs_air = load.saving or self._budget.agenda.is_hauling
            self._timetable.review(not self._is_calm or is_in_doubt or needs_air, needs_air, is_listener)

    def tags_near(self) -> set[int]:
        return self.anchors.frame.tags_beside(self.neighbours.peers)

    def sought(self) -> set[int]:
        return set() if self.neighbours.listens else self._failure_detector.sought()

    @property
    def is_placed(self) -> bool:
        return bool(self.belief.modes)

    @property
    def _readings_due_s(self) -> float:
        """A stake that has no place needs its readings answered, to have links."""
        return self.ledger.patient_due_s if self._is_on_battery and self.is_placed else self.ledger.due_s

    def to_range(self) -> list[tuple[float, int]]:
        return self._links.upcoming(self._clock.now_s)

    def _think(self, now_s: float) -> tuple[list[bytes], Estimate]:
        """Updates the belief. Returns the frames to send, and the estimate."""
        neighbours = self.neighbours
        if self.displacement.review():
            self._ranger.stir(now_s)
        self._ranger.probe_too(self.displacement.to_range, now_s)
        if self.anchors.frame.is_wary:
            self.anchors.beacons.doubt_silent()
        self._framer.spacing = neighbours.review_spacing()
        self.locator.update(now_s, self._beat.needs_evidence)
        self._reception.repeat()
        self.locator.offer(now_s)
        if self._isolation.wants_ranges:
            self._ranger.stir(now_s)
        unheard, self._framer.calm = self._unheard(), self._is_calm
        payloads = self._speaker.aside(wire.TIME, self._clock.call()) + self._speak(now_s, unheard)
        return payloads, self.locator.publish(now_s, self._heard, unheard)

    def explain(self) -> Explanation:
        return self.locator.publisher.explain()

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        self._planner.rouse(Effort.ERRAND)
        return self._books.submit(now_s, key, peer, range_m)

    def _sync(self) -> None:
        self._take_readings(*self._books.sync(self._now_s))

    def _take_readings(self, fresh: list[Reading], notes: list[str]) -> None:
        self.notes += notes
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

    def _unheard(self) -> bool:
        """In a crowd most stakes are nobody's peer. They listen, and leave the air to the backbone."""
        neighbours = self.neighbours
        if self.ledger.load.keeps_quiet and self.ledger.load.hushed:
            return True
        if not neighbours.crowded or self.anchors.station.fitted:
            return False
        if neighbours.backbone.is_declared:
            return neighbours.listens
        return self._now_s > self._books.listened_until_s and not neighbours.table[:, MUTUAL].any()
