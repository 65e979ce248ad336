"""Drives one `Stake` by the computer's own time, radio and receiver. One thread does it all."""

import itertools
import logging
import math
import os
import select
import socket
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, cast

from icestake.engines.device import control_socket
from icestake.engines.device.altimeter import Altimeter
from icestake.engines.device.battery import Battery
from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config, load_config
from icestake.engines.device.dating import Dating
from icestake.engines.device.disk import own_disk
from icestake.engines.device.gps import Receiver
from icestake.engines.device.outlets import Outlets
from icestake.engines.device.planting import take_word
from icestake.engines.device.port import RETRY_S, Port
from icestake.engines.device.radio import Radio
from icestake.engines.device.refill import fitting_its_disk
from icestake.engines.device.rest import Rest
from icestake.engines.device.start import Start
from icestake.engines.device.status import Status
from icestake.engines.device.trickle import PIECES
from icestake.engines.device.updates import PROBLEMS_FILE, SPARE_FOLDER, Updates
from icestake.engines.device.upkeep import first_listener, put_back
from icestake.engines.device.vetting import vet
from icestake.engines.secret import Signer
from icestake.office.spool import RECEIPTS_FOLDER
from icestake.stake.clock.slew import QUEUE_S
from icestake.stake.ledger.disk import DiskError
from icestake.stake.past import Past, found_on
from icestake.stake.ports import DAY_S, Frame, Gauges, Mark, MarkFinding, Pattern, Relaying, Sleep, StakeLike
from icestake.stake.radio.bucket import WINDOW_S, can_sprint
from icestake.world.dozing import check_sleep

RANGING_SHARE = 0.5  # of a round: the longest wait for the radio's answers ...
MOST_RANGING_S = 30.0  # ... and never more than this
_IDLE_S = 10.0

Publish = Callable[[control_socket.Message], None]
log = logging.getLogger(__name__)


def run(path: Path, speedup: float | None = None, publish: Publish | None = None) -> None:
    """Never returns. `publish` gets the status after each wake, with the readings acknowledged in it."""
    config = load_config(path)
    clock = Clock(config.start, speedup or config.devices.speedup)
    inboxes = [Path(config.devices.uplink) / RECEIPTS_FOLDER] if config.devices.uplink else []
    outbox = Path(config.devices.uplink) / PROBLEMS_FILE if config.devices.uplink else None
    config.read_secret()  # a faulty one is named first
    is_vetted = vet(config, path, clock.speedup, is_stake=True)
    updates = Updates(partial(load_config, path), clock, inboxes, outbox, path.parent / SPARE_FOLDER, is_stake=True)
    for changes in itertools.count():
        _run_until_changed(updates, clock, publish, is_vetted, is_warm=changes > 0)


def _run_until_changed(updates: Updates, clock: Clock, publish: Publish | None, is_vetted: bool, is_warm: bool) -> None:
    config, devices = updates.config, updates.config.devices
    secret = config.read_secret()
    with ExitStack() as stack:
        disk = stack.enter_context(own_disk(config))
        start = Start(config, clock, has_run=(found := found_on(disk)) is Past.KEPT)
        log.info("stake %r is starting on %s; its first start compiles for a minute or more", config.told.id, disk.path)
        from icestake.engines.firmware import Stake, warm_up  # slow, so every refusal comes first

        if not is_warm:
            warm_up(is_frugal=True)
        radio_port = stack.enter_context(closing(Port("radio", devices.radio, devices.radio_baud)))
        receiver = None
        if devices.gps:
            gps_port = stack.enter_context(closing(Port("GPS receiver", devices.gps, devices.gps_baud)))
            receiver = Receiver(gps_port, config, clock)
        altimeter = None
        if devices.altimeter:
            port = stack.enter_context(closing(Port("altimeter", devices.altimeter, devices.altimeter_baud)))
            altimeter = Altimeter(port, config.told, clock)
        listener = first_listener(stack, config)
        signer = Signer(secret, disk.path.with_suffix(".heard"))
        radio = Radio(radio_port, config.told, clock, signer)
        radio.must_count = is_vetted
        station = Station(config, clock, radio, receiver, listener, altimeter)
        station.upkeep = partial(put_back, stack, config, disk)
        station.count_syncs = lambda: disk.syncs
        station.outlets = Outlets(config, clock.speedup)
        _tell_systemd(b"READY=1")
        silent_s = station.await_start(start)
        is_new, was_silent = take_word(config)
        was_silent |= start.was_seen and silent_s >= WINDOW_S
        told = replace(fitting_its_disk(config, disk), is_new=is_new, saw_start=start.was_seen, was_silent=was_silent)
        if found is Past.EMPTY and not (is_new or start.was_seen):
            log.warning("its disk is empty, and it was not told with --planted that it is new, so it counts as wiped")
        if told.receipt_key is None and config.office_key:
            log.warning("its file has no receipt_key of its own, so it keeps all readings until a crew collects them")
        if told.number is None:
            log.warning("its file has no number, so it tells the office nothing; write it again with `stake --write`")

        station.is_prompt = told.was_silent and can_sprint(told.sheet.radio, told.round_s)

        def make_stake(now_s: float) -> Stake:
            station.follow(updates, (stake := Stake(told, disk, now_s)).lend)
            radio.dating = Dating(stake.clock, stake.seed, station.booted_s)
            station.is_proven = lambda: stake.clock.is_proven
            station.check_marks(stake.take_mark, lambda: stake.anchors.station.mark_finding)
            return stake

        station.live(make_stake, publish)


def _tell_systemd(state: bytes) -> None:
    if name := os.environ.get("NOTIFY_SOCKET"):
        with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.sendto(state, socket.MSG_DONTWAIT, "\0" + name[1:] if name[0] == "@" else name)


class Station:
    def __init__(
        self,
        config: Config,
        clock: Clock,
        radio: Radio,
        receiver: Receiver | None,
        listener: socket.socket,
        altimeter: Altimeter | None = None,
    ) -> None:
        self._config, self._clock, self._radio, self._receiver = config, clock, radio, receiver
        self._listener, self._altimeter = listener, altimeter
        self.upkeep: Callable[[], socket.socket | None] = lambda: None  # before each wake; may give a new listener
        self.outlets: Outlets | None = None
        self.is_prompt = False  # the stake was just planted, and may sprint
        self.is_proven: Callable[[], bool] = lambda: True  # the stake's time
        self._status = Status(config, clock, radio, receiver, altimeter)
        self._stake: StakeLike | None = None
        self._updates: tuple[Updates, Callable[[int], bool]] | None = None
        self.booted_s, self._polled_s = 0.0, clock.timer_s()
        self._rest = Rest(config, clock, radio, partial(self._poll, takes_requests=True), self._resume)
        self.count_syncs: Callable[[], int] = int  # of the stake's disk, so far
        self._syncs, power = 0, config.told.sheet.power
        self._battery = Battery(power, config.told, receiver is not None) if power else None
        self._status.battery = self._report_battery
        self._take_mark: Callable[[Mark], None] = lambda _: None

    def check_marks(self, take: Callable[[Mark], None], finding: Callable[[], MarkFinding]) -> None:
        self._take_mark, self._status.mark_finding = take, finding

    def follow(self, updates: Updates, pay: Callable[[int], bool]) -> None:
        """`live` then returns when the fleet's settings change. `pay` takes bytes out of the stake's budget."""
        self._updates, self._status.updates = (updates, pay), updates.report

    def await_start(self, start: Start) -> float:
        """Returns how long it has waited, in silence."""
        clock, began_s = self._clock, self._clock.timer_s()
        if clock.now_s() < 0 and not start.why_clock_is_wrong:
            log.info("waiting %.0f s for the survey's start", -clock.now_s() / clock.speedup)
        while (early_s := start.early_s()) > 0:
            if why := start.why_clock_is_wrong:
                log.warning("the clock is %.1f days before the survey's start, but is wrong: %s", early_s / DAY_S, why)
                break
            self._poll(early_s, takes_requests=True)
            start.hear(self._radio.take_frames())
            if self._receiver:
                self._receiver.take_fixes(math.inf)
        return clock.timer_s() - began_s

    def live(
        self, make_stake: Callable[[float], StakeLike], publish: Callable[[control_socket.Message], None] | None
    ) -> None:
        now_s, self.booted_s = self._clock.now_s(), self._clock.timer_s()
        self._stake = stake = make_stake(now_s)
        self._poll(0.0, takes_requests=True)  # opens the ports
        self._rest.begin(self.is_prompt)
        self._rest.relay = partial(self._relay, cast(Relaying, stake))
        while True:
            self._rest.until_due()
            self._listener = self.upkeep() or self._listener
            acks = self._wake(stake)
            if publish:
                publish(self._status.report() | {"acks": acks})
            if self._updates and self._updates[0].apply():
                return

    def _wake(self, stake: StakeLike) -> list[control_socket.Message]:
        clock, radio, round_s = self._clock, self._radio, self._config.told.round_s
        self._status.review_devices()
        radio.greet()
        now_s, timer_s = clock.now_s(), clock.timer_s()
        since_s = self._rest.news_from_s(timer_s)
        frames = self._updates[0].sift(radio.take_frames(since_s)) if self._updates else radio.take_frames(since_s)
        frames = [each._replace(t_s=each.t_s + now_s - timer_s) for each in frames]
        fixes = self._receiver.take_fixes(since_s) if self._receiver else []
        fixes = [each._replace(t_s=each.t_s + now_s - timer_s) for each in fixes]
        if self._altimeter or self._config.told.sheet.ranging.answer_bytes or self._battery:
            charge = self._battery.charge(stake.now_s) if self._battery else None
            stake.read_gauges(Gauges(self._altimeter.altitude_m if self._altimeter else None, radio.answers, charge))
        # Its neighbours take a live altitude on trust, so without one the stake keeps off the air and widens.
        is_off_air = bool(self._altimeter and self._altimeter.is_overdue)
        is_asking = bool(self._updates and self._updates[0].is_asking)  # its file's budget may be out of date
        peers = stake.listen(now_s, [] if is_off_air or is_asking else frames, fixes, timer_s - self.booted_s)
        # After a stall, a range would bear an old time, and bytes paid for long ago could crowd a later hour.
        stalled_s = -math.inf if is_off_air else timer_s + MOST_RANGING_S + QUEUE_S
        until_s = min(clock.timer_s() + min(RANGING_SHARE * round_s, MOST_RANGING_S), stalled_s)
        radio.ask_ranges(peers, -math.inf if is_asking else until_s)
        while radio.is_ranging and (left_s := until_s - clock.timer_s()) > 0:
            self._poll(left_s, takes_requests=False)  # the stake takes nothing between `listen` and `speak`
        notices, self._status.is_proven = [], self.is_proven()
        if self._updates:
            self._updates[0].doubts_clock &= not self.is_proven()
            self._updates[0].lead_s = self._status.lead_s = stake.now_s - now_s
            notices = self._updates[0].speak(self._updates[1])
        output = stake.speak(radio.take_ranges())
        for payload in notices if is_asking else (*output.payloads, *notices):
            if clock.timer_s() <= stalled_s:
                radio.send(payload, is_dated=payload not in notices)  # a notice must reach any clock and release
        radio.allow(0 if is_asking else output.answers)
        self._lie_down(timer_s, output.sleep, output.relay_on)
        self._status.take(timer_s, output)
        if self.outlets:
            dated = [each._replace(t_s=each.t_s + stake.now_s - now_s) for each in fixes]
            self.outlets.take(stake.now_s, output, dated, stake.wipes_s)
            stake.take_receipts(receipts := self.outlets.receipts())
            if receipts:
                self._rest.rouse(timer_s)
        return [each._asdict() | {"a": f"{each.a:012x}", "b": f"{each.b:012x}"} for each in output.acks]

    def _lie_down(self, timer_s: float, sleep: Sleep | None, relay_on: tuple[Pattern, ...]) -> None:
        if sleep:
            check_sleep(sleep)
            sleep = sleep._replace(wake_on=sleep.wake_on + PIECES * bool(self._config.office_key))
            if self._updates and self._updates[0].must_listen:
                sleep = sleep._replace(listen=None)
        self._rest.take(sleep, relay_on, timer_s, self.booted_s)
        if self._battery:
            before, self._syncs = self._syncs, self.count_syncs()
            sent_bytes, syncs = self._radio.meter.total_bytes, self._syncs - before
            self._battery.take(timer_s - self.booted_s, sleep, sent_bytes, syncs, self._rest.suspended_s)

    def _relay(self, stake: Relaying, frames: list[Frame]) -> None:
        now_s, timer_s = self._clock.now_s(), self._clock.timer_s()
        dated = [each._replace(t_s=each.t_s + now_s - timer_s) for each in frames]
        if self._updates and self._updates[0].is_asking:
            return
        for payload in stake.relay(now_s, dated, timer_s - self.booted_s):
            if self._clock.timer_s() <= timer_s + QUEUE_S:
                self._radio.send(payload)
        if self._battery:
            self._battery.note_wake()

    def _resume(self) -> None:
        """After a suspension that it asked for. What waits in a sensor's port is of unknown age."""
        self._polled_s = self._clock.timer_s()
        for sensor in self._receiver, self._altimeter:
            if sensor:
                sensor.port.close()

    def _report_battery(self) -> control_socket.Message:
        if not self._battery:
            return {}
        survey_s = self._clock.now_s()
        hook = {"problem": self._rest.hook_problem, "suspends": bool(self._config.devices.suspend)}
        return {"battery": self._battery.report(survey_s, self._radio.volts) | hook}

    def _poll(self, most_s: float, takes_requests: bool) -> None:
        """Serves whatever is ready, or becomes so within `most_s` of the survey's time."""
        _tell_systemd(b"WATCHDOG=1")
        if self._radio.port.connect():
            self._radio.greet()
        readers: dict[Any, Callable[[], None]] = {self._radio.port: self._radio.read}
        for sensor in self._receiver, self._altimeter:
            if sensor:
                sensor.port.connect()
                readers[sensor.port] = sensor.read
        wait_s = min(most_s / self._clock.speedup, _IDLE_S if all(port.is_open for port in readers) else RETRY_S)
        readers = {port: read for port, read in readers.items() if port.is_open}
        if takes_requests:
            readers[self._listener] = lambda: control_socket.serve_one(self._listener, self._answer)
        ready = select.select(list(readers), [], [], wait_s)[0]
        before_s, self._polled_s = self._polled_s, self._clock.timer_s()
        has_stalled = self._polled_s - before_s > wait_s * self._clock.speedup + self._config.told.round_s
        if has_stalled:
            self._rest.stalled_s = self._polled_s
        for each in ready:
            if has_stalled and isinstance(each, Port):
                each.close()  # what waits in it is of unknown age, and would pass for news
            else:
                readers[each]()

    def _answer(self, request: control_socket.Message) -> control_socket.Message:
        if self._stake is None:
            return {"problem": f"the stake waits for the survey's start, {math.ceil(-self._clock.now_s())} s from now"}
        self._rest.stay_up()
        match request:
            case {"do": "status"}:
                return self._status.report()
            case {"do": "mark", "mark": [float(t_s), float(x), float(y)]} if self._receiver:
                self._take_mark(Mark(t_s, x, y))
                self._status.has_mark = True
                self._rest.rouse(self._clock.timer_s())
                return self._status.mark_report()
            case {"do": "hand_over"}:
                with suppress(DiskError):
                    readings, mark = self._stake.uncollected()
                    return {"readings": readings, "mark": mark.hex()}
            case {"do": "collected", "mark": str(digits)}:
                if self._stake.collected(bytes.fromhex(digits)):
                    self._rest.rouse(self._clock.timer_s())
                    return {}
            case _:
                return {"problem": "the stake does not know this request; restart it if icestake was upgraded"}
        return {"problem": "the stake cannot use its disk; see its log"}
