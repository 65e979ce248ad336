"""One stake: bytes and time in, bytes and an estimate out. Both engines drive this class unchanged."""

from collections.abc import Sequence
from dataclasses import replace

from icestake.stake import past
from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.belief import Belief
from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.core.alarms import Alarms
from icestake.stake.flood.relay import Relay
from icestake.stake.incarnation import Incarnation
from icestake.stake.integrity.displacement import Move
from icestake.stake.ledger.disk import Disk
from icestake.stake.ledger.patient_disk import PatientDisk
from icestake.stake.model import model_of
from icestake.stake.ports import Explanation, Fix, Frame, Gauges, Mark, Output, Reading, Sleep, StakeConfig, address
from icestake.stake.radio.bucket import first_time_s
from icestake.stake.radio.demands import Action, Demand, Priority
from icestake.stake.radio.duplicates import Duplicates
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.transmitter import Transmitter
from icestake.stake.radio.wire import survey_seed
from icestake.stake.schedule.planner import Planner
from icestake.stake.uplink.reporter import Reporter


class Stake:
    """Implements `ports.StakeLike`. It holds what lasts from boot to crash, and an `Incarnation` holds the rest.

    A new life begins when the neighbours' time replaces the stake's own, or the stake finds that it was moved.

    `config.without` lets benchmarks switch off "particles" (the neighbours' messages), "alignment" (the particles'
    spread, for the variance of textbook belief propagation), "modes", "widening", "censoring" or "map", and any
    of `publish.monitors.MONITORS`.
    """

    def __init__(self, config: StakeConfig, disk: Disk, now_s: float) -> None:
        model = model_of(config.sheet, config.box, config.round_s, config.replayed)
        self.address, self.alarms = address(config.id), Alarms()
        disk = PatientDisk(disk)
        found = past.found_on(disk)
        self._clock = Timekeeper(model, disk, self.address, now_s, first_time_s(config))
        self.past = past.at_boot(found, config, self._clock.now_s)  # of its current life
        self._altitude_m: float | None = None  # by a live altimeter
        self._transmitter = Transmitter(config, self._clock.budget_s)
        self._budget = self._transmitter.budget
        self.seed = survey_seed(model, config.survey)
        self._duplicates = Duplicates(config.sheet.radio)
        self._exchange_bytes = config.sheet.ranging.exchange_bytes
        self._relay = Relay(model, self._budget, self.seed, self.address)
        self._reporter = Reporter(config, model, self._budget, self._relay, disk, self.past.may_be_known)
        self._planner = Planner(config, model, self._budget.agenda, self._clock.now_s)
        self.timetable = self._planner.timetable
        self._set_aside: tuple[Sequence[Frame], Sequence[Fix]] | None = None  # at brief wakes, for the next full one
        self._lasting = config, model, disk, self._clock, self._transmitter, self.alarms, self._planner, self._relay
        self.life = Incarnation(*self._lasting, self.past)

    @property
    def now_s(self) -> float:
        return self._clock.now_s

    @property
    def wipes_s(self) -> tuple[float, ...]:
        return self.life.wipes_s()

    @property
    def clock(self) -> Timekeeper:
        return self._clock

    @property
    def neighbours(self) -> Neighbours:
        return self.life.neighbours

    @property
    def anchors(self) -> Anchors:
        return self.life.anchors

    @property
    def belief(self) -> Belief:
        return self.life.belief

    def read_gauges(self, gauges: Gauges) -> None:
        self._transmitter.answers.count(gauges.answered)
        self._reporter.charge = gauges.charge
        if gauges.altitude_m is not None:
            self._altitude_m = gauges.altitude_m
            self.life.take_altitude(gauges.altitude_m)

    def listen(
        self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None = None
    ) -> list[int]:
        return self._transmitter.start_exchanges(self._listen(now_s, frames, fixes, timer_s))

    def _listen(self, now_s: float, frames: Sequence[Frame], fixes: Sequence[Fix], timer_s: float | None) -> list[int]:
        is_live = bool(frames or fixes)  # what was set aside may be from before a silence
        clock, planner = self._clock, self._planner
        is_brief = timer_s is not None and planner.is_brief(timer_s, frames)
        frames = self._relay.sift(self._duplicates.sift(frames, now_s if timer_s is None else timer_s))
        if self._set_aside:
            frames, fixes, self._set_aside = [*self._set_aside[0], *frames], [*self._set_aside[1], *fixes], None
        if planner.has_services:
            frames = self._reporter.sift(frames)
        last_s = clock.now_s
        heard, dated = clock.wake(now_s, timer_s, frames, () if is_brief else fixes, is_extra=is_brief)
        planner.begin(clock.now_s, clock.timer_s, clock.rounds)
        self._relay.hear(clock.now_s, last_s)
        if is_brief:
            return self._listen_briefly(frames, heard, fixes)
        old_s = clock.now_s
        self.alarms.is_deaf = self._planner.is_deaf
        if move := self.life.displacement.move(self.anchors.station.leapt_s):
            self._begin_again(move, "its ranges have jumped as if it was moved, so it seeks its place anew")
        is_awake = self.life.hear(heard, bool(fixes))
        self._transmitter.pay_for_answers()
        self._reporter.listen(clock.now_s)
        if not is_awake:
            return []
        if clock.settle():  # once: three claims can each beat the next
            self._begin_again(
                None, f"took the time from its neighbours, which moved it by {clock.now_s - old_s:+.0f} s"
            )
            heard, dated = clock.wake(now_s, timer_s, frames, fixes)
            self.life.hear(heard, bool(fixes))
        return self.life.attend(dated, is_live)

    def _listen_briefly(self, frames: Sequence[Frame], heard: Sequence[Frame], fixes: Sequence[Fix]) -> list[int]:
        """`heard` are the same frames by the survey's time. What the services leave waits for the next full wake."""
        self._clock.refill(self._transmitter)
        if self._planner.has_services:
            left = {payload for _, payload in self.life.hear_briefly(heard)}
            frames = [each for each in frames if each.payload in left]
            self._reporter.listen(self._clock.now_s)
        self._set_aside = frames, fixes
        return self.life.keep_appointment(self._planner.peer)

    def relay(self, now_s: float, frames: Sequence[Frame], timer_s: float) -> list[bytes]:
        self._clock.refill(self._transmitter, timer_s)
        passed_s, relay = timer_s - self._clock.timer_s, self._relay
        relay.sift(frames, is_wake=False)
        survey_s = self._clock.now_s + passed_s
        self._planner.tell_time(survey_s, timer_s)
        relay.hear(survey_s, self._clock.now_s)
        return self._transmitter.send(relay.speak(survey_s))

    def lend(self, size_bytes: int) -> bool:
        """Between `listen` and `speak`: pays for a frame that its computer sends, if the budget has room."""
        return not self._set_aside and self._transmitter.lend(size_bytes)

    def speak(self, ranges_m: Sequence[float | None]) -> Output:
        output = self._transmitter.end_wake(self._speak(self._transmitter.end_exchanges(ranges_m)))
        estimate = self.life.locator.publisher.with_headroom(output.estimate, self._clock.timer_s)
        return output if estimate is output.estimate else output._replace(estimate=estimate)

    def _speak(self, ranges_m: Sequence[float | None]) -> Output:
        planner, relay, life, now_s = self._planner, self._relay, self.life, self._clock.now_s
        relay.is_listener = life.neighbours.listens
        urgent = relay.speak(now_s, len(ranges_m) * self._exchange_bytes)
        output = life.leave_appointment(ranges_m) if self._set_aside else life.speak(ranges_m)
        if planner.has_services:
            if life.read:
                self._reporter.take_readings(life.read)
                life.read = []
            self._reporter.wipes_s = life.wipes_s()
            is_heard = not self.timetable or self.timetable.is_heard(self._clock.timer_s)
            output = self._reporter.speak(now_s, output, life.ledger, life.neighbours, is_heard)
        relay.demand()
        planner.tick_on = relay.patterns
        sleep = self._sleep(bool(output.payloads))
        relay_on = () if sleep else planner.tick_on
        return output._replace(payloads=urgent + output.payloads, sleep=sleep, relay_on=relay_on)

    def _sleep(self, has_spoken: bool) -> Sleep | None:
        clock, planner, reporter = self._clock, self._planner, self._reporter
        self.life.demand()
        due_s, wake_on = reporter.due_s, reporter.wake_on
        planner.agenda.post("uplink", Demand(Action.SEND, Priority.ALARM, deadline_s=due_s, wake_on=wake_on))
        held = self._set_aside[0] if self._set_aside else ()
        sleep = planner.sleep(clock.timer_s, has_spoken, self.life, held)
        clock.sleep_rounds = planner.rounds
        return sleep

    def submit(self, now_s: float, key: str, peer: int, range_m: float) -> bool:
        return self.life.submit(now_s, key, peer, range_m)

    def explain(self) -> Explanation:
        return self.life.explain()

    def uncollected(self) -> tuple[list[Reading], bytes]:
        return self.life.ledger.uncollected()

    def collected(self, mark: bytes) -> bool:
        return self.life.ledger.collected(mark)

    def take_mark(self, mark: Mark) -> None:
        """Takes a new mark from the crew, between wakes."""
        self._lasting = replace(self._lasting[0], mark=mark), *self._lasting[1:]
        self.anchors.station.take_mark(mark)

    def take_receipts(self, codes: Sequence[bytes]) -> None:
        self._reporter.take_receipts(codes)

    def restore(self, readings: Sequence[Reading]) -> bool:
        """Takes acknowledged readings from a backup, between wakes. True once they are synced."""
        return self.life.restore(readings)

    def _begin_again(self, move: Move | None, why: str) -> None:
        for about, kind in sorted(self.alarms.standing):
            self.alarms.set(about, kind, False)
        self._planner.begin_life()
        self.past = past.after(self.past, self._lasting[0])
        ended, self.life = self.life, Incarnation(*self._lasting, self.past, move)
        self.life.locator.publisher.beyond_m = ended.locator.publisher.beyond_m  # or its circle would shrink
        self.life.notes.append(why)
        if self._altitude_m is not None:
            self.life.take_altitude(self._altitude_m)
