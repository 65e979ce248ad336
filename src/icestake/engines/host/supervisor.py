"""A host's first process: starts the others, keeps the pace, and passes messages on. It waits for no other host.

Most of its turns only pass on a frame, a question or gossip. Its chores run when something has stirred them, and a few
times a second for their timers.
"""

import gc
import logging
import math
import os
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from tqdm import tqdm

from icestake.engines.host import saved_data, system
from icestake.engines.host.channel import Channel, Loop
from icestake.engines.host.console import STDERR, log_fds
from icestake.engines.host.control.server import ControlServer
from icestake.engines.host.emulation import emulator_process
from icestake.engines.host.emulation.stake_handle import Row
from icestake.engines.host.forkserver.zygote import start_zygote
from icestake.engines.host.health import Health, Usage
from icestake.engines.host.pace import Pace
from icestake.engines.host.replication.commit import Acknowledgements
from icestake.engines.host.replication.facts import Fact
from icestake.engines.host.share import Share
from icestake.engines.host.transport.exchange import Exchange
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.streams import Streams
from icestake.errors import UserError
from icestake.record.reader import Record
from icestake.stake.hazard_map.grid import Chart
from icestake.stake.ports import Reading
from icestake.storage.ack_log import Ack
from icestake.world.energy import Accounts
from icestake.world.schedule import SLOTS, step_start_s

log = logging.getLogger(__name__)

_POLL_S = 0.05
_CHORES_EVERY_S = (0.02, 0.25)  # twice a beat, within these
_CROWD = 200  # more stakes than this would keep the emulators, and so the clients, waiting for a core
_MOST_HELD = 1000  # lots of frames; older ones would come too late anyway
_REPORT_EVERY_S = 5.0
_LOOK_EVERY_S = 0.5
_LINGER_S = (1.5, 15.0)  # after the last step: the least, for others' acknowledgements, and the most, for our own
_EXIT_PATIENCE_S = 20.0
_SETTLING_S = 3.0  # stakes practise until this long before the start, at the latest


class _Emulator:
    """The supervisor's end of one emulator. Its methods serve the messages of that name."""

    def __init__(self, boss: "Supervisor", number: int, pid: int, end: socket.socket) -> None:
        self._boss, self._number, self.pid = boss, number, pid
        self.channel = Channel(boss.loop, end, self)
        self.is_busy = True
        self.log = log.log

    def order(self, *message: object) -> None:
        self.is_busy = True
        self.channel.send(*message)

    def done(self) -> None:
        self.is_busy = False

    def sent(self, acks: list[Row], messages: list[tuple[int, bytes]]) -> None:
        self._boss.unsorted_acks += acks
        self._boss.unposted += messages

    def drew(self, accounts: Accounts) -> None:
        self._boss.acks.spent.draw(accounts)
        self._boss.stir()

    def used(self, t_s: float, rows: list[int]) -> None:
        self._boss.acks.spent.use(t_s, rows)
        self._boss.stir()

    def picked(self, facts: list[Fact]) -> None:
        self._boss.acks.log_facts(facts)
        self._boss.stir()

    def reported(self, counts: dict[str, int], usage: Usage) -> None:
        self._boss.health.reports[self._number] = counts, usage

    def absent(self, ticket: int, why: str) -> None:
        self._boss.desk.absent(ticket, why)

    def answered(self, ticket: int, t_s: float | None, estimate: Row | None, details: dict[str, object]) -> None:
        self._boss.desk.answered(ticket, t_s, estimate, details)

    def submitted(
        self, ticket: int, t_s: float, reading: Row | None, is_answered: bool, refusal: UserError | None
    ) -> None:
        self._boss.sort_acks()
        self._boss.desk.submitted(ticket, t_s, Reading._make(reading) if reading else None, is_answered, refusal)
        self._boss.stir()

    def guard(self, t_s: float, readings: list[Row]) -> None:
        self._boss.acks.guard(t_s, list(map(Reading._make, readings)))
        self._boss.stir()

    def collected(self, counts: dict[str, int]) -> None:
        self._boss.desk.dispatch.collected(counts)

    def charted(self, call: int, result: tuple[float, Chart] | None) -> None:
        self._boss.desk.visitors.charted(call, result)

    def failed(self, reason: str) -> None:
        raise UserError(f"the run cannot go on: {reason}")

    def closed(self) -> None:
        self.failed(f"link emulator {self._number} has died; was the machine out of memory?")


class Supervisor:
    def __init__(self, share: Share, disks: Path, check_signals: Callable[[], None]) -> None:
        self._share, self._disks, self._check_signals = share, disks, check_signals
        self.health = Health(share)
        self.unsorted_acks: list[Row] = []
        self.unposted: list[tuple[int, bytes]] = []  # frames, by the emulator or host that they are for
        self._held: deque[tuple[int, list[tuple[int, bytes]]]] = deque(maxlen=_MOST_HELD)  # until so much is secured
        self._pace = Pace(share, self.health.counts)
        self._emulators: list[_Emulator] = []
        self._addresses = share.scenario.addresses.tolist()
        self._first_step = self._skipped_rounds = 0
        self._is_warm = self._is_caught_up = False
        self._upgraded_s = self._chores_s = -math.inf
        self._rest_s = _CHORES_EVERY_S[1]
        self._streams: Streams | None = None

    def run(self, connect: Callable[[Loop, Health], Network | None]) -> None:
        """Runs the share to its end. However it returns, no process that it started is left."""
        with ExitStack() as stack:
            self.loop = stack.enter_context(closing(Loop()))
            if network := connect(self.loop, self.health):
                stack.enter_context(closing(network))
                self.health.life = network.life
                self._rest_s = min(max(network.beat_s / 2, _CHORES_EVERY_S[0]), _CHORES_EVERY_S[1])
                network.on_news = self.stir
                self._await_place(network)
            self._network = network
            self._start_processes(stack)
            self.exchange = Exchange(self._share, network)
            self.acks = Acknowledgements(self._share, Record(self._share.out), network, self._disks, self._send)
            stack.enter_context(closing(self.acks))
            if network:
                self._streams = stack.enter_context(closing(Streams(self.loop, network)))
                self.acks.copy_by(self._streams)
            self.desk = ControlServer(self._share, self.loop, network, self.acks, self._disks, self._send)
            stack.enter_context(closing(self.desk))
            self.health.lacks_readings = self.acks.lacks_history
            self._boot(self.acks.last_published_s)
            try:
                self._run_steps()
                self._finish()
            finally:
                with suppress(OSError):
                    self.sort_acks()
                    self._write_health()
                    self.health.finish()

    def sort_acks(self) -> None:
        if unsorted := self.unsorted_acks:
            self.unsorted_acks = []
            self.acks.add([Ack(t_s, self._addresses[row], Reading._make(reading)) for t_s, row, reading in unsorted])
            self.stir()

    def stir(self) -> None:
        """The chores have something to do at the next turn."""
        self._chores_s = -math.inf

    def _await_place(self, network: Network) -> None:
        """No stake starts until the roster gives this machine its host's place."""
        if network.is_fenced and self._share.address:
            log.warning(
                "waiting for word of `icestake replace RUN %d=%s` from the others", network.index, network.address
            )
        while network.is_fenced:
            self._check_signals()
            network.beat()
            self.loop.poll(_POLL_S)
            self._pace.postpone(time.time())
            if self._share.address and self._share.age_s(self._share.scenario.duration_s) > 0:
                raise UserError(f"the run is over, and {network.address} was not given host {network.index}'s place")

    def _start_processes(self, stack: ExitStack) -> None:
        share = self._share
        pairs = [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(share.emulators)]
        self._zygote = start_zygote(share.stake_module, [theirs for _, theirs in pairs])
        stack.callback(self._end_processes)
        if len(share.scenario.stakes) > _CROWD:  # other hosts may have the rest of them on this machine
            system.give_way(self._zygote.pid)
        _ = share.owners, share.row_of, share.ids, share.scenario.stakes.index  # worked out once, before the forks
        gc.freeze()
        stack.callback(gc.unfreeze)
        for number, (nursery, theirs) in enumerate(pairs):
            ours, end = socket.socketpair()
            with nursery, theirs, end:
                serve = partial(emulator_process.serve, share, number, self._disks, end, nursery)
                self._emulators.append(
                    _Emulator(self, number, system.fork(serve, end.fileno(), nursery.fileno(), *log_fds()), ours)
                )
        self.health.pids = [os.getpid(), *(emulator.pid for emulator in self._emulators)]
        self.health.zygote = self._zygote.pid

    def _end_processes(self) -> None:
        """An emulator that loses its supervisor saves its record and exits, and its nursery then kills the stakes."""
        for emulator in self._emulators:
            emulator.channel.close()
        deadline_s = time.monotonic() + _EXIT_PATIENCE_S * self._is_warm
        for emulator in self._emulators:
            while not os.waitpid(emulator.pid, os.WNOHANG)[0]:
                os.kill(emulator.pid, signal.SIGKILL if time.monotonic() > deadline_s else signal.SIGCONT)
                time.sleep(0.01)
        try:
            self._zygote.wait(_EXIT_PATIENCE_S * self._is_warm)
        except subprocess.TimeoutExpired:
            self._zygote.kill()
            self._zygote.wait()

    def _boot(self, last_published_s: float | None) -> None:
        self._serve_until_idle()
        self._is_warm = True
        if self._share.scenario.hardware.power and not self.acks.began_whole:
            self._await_log()
        self._await_lease()
        slot_s = step_start_s(1, self._share.scenario.round_s)
        earliest_step = 0 if last_published_s is None else math.floor(last_published_s / slot_s) + 1
        self._first_step = self._pace.join(earliest_step)
        self.acks.start_stakes(step_start_s(self._first_step, self._share.scenario.round_s))
        if self._pace.is_over:
            log.warning("the run ended before this host started; saving its record and disks")
        elif self._first_step:
            log.warning("joining the run in round %d", self._first_step // SLOTS)
        may_have_run, drawn = self._share.is_rejoining or last_published_s is not None, self.acks.spent.accounts
        is_new = last_published_s is None and (self._share.is_first_launch or self._share.is_planted)
        for emulator in self._emulators:
            emulator.order("prepare", self._first_step, may_have_run, is_new, drawn)
        self._serve_until_idle()
        self._pace.start(time.time())
        self.health.start(wait_s := max(self._pace.wait_s(time.time()), 0.0))
        if wait_s > _SETTLING_S:
            for emulator in self._emulators:
                emulator.channel.send("practise", time.monotonic() + wait_s - _SETTLING_S)
        self.desk.closed_because = ""

    def _await_lease(self) -> None:
        if lease := self.desk.lease:
            if not lease.is_held() and self._share.is_rejoining:
                log.warning("the stakes start once most machines are heard, and no other machine can be running them")
            while not lease.is_held() and self._share.age_s(self._share.scenario.duration_s) < 0:
                self._serve(_POLL_S)
            if lease.is_successor or not lease.is_held():
                self._pace.postpone(time.time())

    def _await_log(self) -> None:
        """Only that says which batteries are flat."""
        if not self.acks.has_its_log_back:
            log.warning("the stakes start once another host has given this one's log back")
            self.desk.closed_because = "the stakes start once another host has given their host's log back"
        while not self.acks.has_its_log_back and self._share.age_s(self._share.scenario.duration_s) < 0:
            self._serve(_POLL_S)
        self.acks.recall_spent()

    def _run_steps(self) -> None:
        pace, report_s, look_s = self._pace, time.monotonic() + 1.0, 0.0
        every_s = 0.2 if sys.stderr.isatty() else 10.0
        rounds, first_round = self._share.scenario.rounds, self._first_step // SLOTS
        with tqdm(
            total=rounds,
            initial=first_round,
            unit="round",
            mininterval=every_s,
            miniters=1,
            file=STDERR,
            dynamic_ncols=True,
        ) as progress:
            while not pace.is_over:
                unix_s = time.time()  # first, so that no step is of a time after the lease, wherever a pause falls
                if not self.desk.may_run():
                    if self._network and not self._network.is_fenced:
                        pace.stand_still(unix_s)
                    self._serve(_POLL_S)
                    continue
                if not (due := pace.take(unix_s)):
                    self._serve_for(min(pace.wait_s(time.time()), self._rest_s))
                    continue
                if self._skipped_rounds != self.health.counts["skipped_rounds"]:  # no gap may outlast word of its cause
                    self._skipped_rounds = self.health.counts["skipped_rounds"]
                    self._write_health()
                    self.health.finish()
                if not self._is_caught_up and self.acks.has_all_to_be_had(self.acks.began_whole):
                    self._is_caught_up = True
                    if self._share.scenario.readings is not None and not self.acks.began_whole:
                        self.acks.recall_spent()
                    for emulator in self._emulators:
                        emulator.channel.send("caught_up", self.acks.spent.rows)
                if (now_s := time.monotonic()) >= look_s:
                    look_s = now_s + _LOOK_EVERY_S
                    saved_data.look_after(self._share.out, self._disks)
                silent_hosts = self.exchange.silent_hosts()
                for emulator, heard in zip(self._emulators, self.exchange.collect(), strict=True):
                    emulator.order("step", *due, heard, silent_hosts)
                has_met_more = len(self.acks.heard) > len(self.health.heard)
                if has_met_more or self.health.lacks_readings != self.acks.lacks_history:
                    report_s = min(report_s, now_s + _LOOK_EVERY_S)
                if (now_s := time.monotonic()) >= report_s:
                    report_s = now_s + _REPORT_EVERY_S
                    self._write_health()
                    for emulator in self._emulators:
                        emulator.channel.send("report")
                self._serve_until_idle()
                progress.update(pace.next_step // SLOTS - progress.n)
                self.desk.round_wall_s, self.desk.is_late = pace.round_wall_s, pace.is_late(time.time())

    def _finish(self) -> None:
        self.health.measure_next()
        self._write_health()
        self.desk.closed_because, self.desk.is_over = "the run is ending", True
        while self._network and not self._share.has_opened():
            self._serve(_POLL_S)
        ended_s = time.monotonic()
        while self._network and time.monotonic() - ended_s < _LINGER_S[self.acks.is_awaiting]:
            self._serve(_POLL_S)
        while self.acks.is_busy:
            self._serve(_POLL_S)
        self.acks.flush()
        for host in sorted(self.acks.lost_hosts()):
            log.info("host %d is not heard at the end; this folder has a copy of its readings", host)
        self.health.finish()  # it measures the stakes, which are about to end
        for emulator in self._emulators:
            emulator.order("finish")
        self._serve_until_idle()
        if held_back := self.acks.held_back:
            log.warning("%d readings stay unacknowledged, because too few machines answered", held_back)

    def _serve_until_idle(self) -> None:
        while any(emulator.is_busy for emulator in self._emulators):
            self._serve(self._rest_s)

    def _serve_for(self, span_s: float) -> None:
        until_s = time.monotonic() + span_s
        self._serve(span_s)
        while (left_s := until_s - time.monotonic()) > 0:
            self._serve(left_s)

    def _serve(self, timeout_s: float) -> None:
        """Does what is due, then takes what has arrived. In that order, it overlaps with the emulators' next step."""
        self._check_signals()
        if time.monotonic() >= self._chores_s:
            self._do_chores()
        timeout_s = min(timeout_s, self.desk.keep_in_touch(), self._chores_s - time.monotonic())
        with self.desk.sharing_syncs(may_delay=True):
            self.loop.poll(timeout_s)
        self.sort_acks()
        if self.unposted:
            self._held.append((self.acks.secure(), self.unposted))
            self.unposted = []
        while self._held and self._held[0][0] <= self.acks.secured:  # an asker that hears an answer never offers again
            for owner, message in self._held.popleft()[1]:
                self.exchange.post(owner, message)
        self._pace.observe(time.time())

    def _do_chores(self) -> None:
        self._chores_s = time.monotonic() + self._rest_s
        self.acks.beat(self.health.saved_s)
        self.acks.work()
        if self._upgraded_s != self.acks.spent.upgraded_s:
            self._upgraded_s = self.acks.spent.upgraded_s
            for emulator in self._emulators:
                emulator.channel.send("upgraded", self._upgraded_s)
        self.desk.admission.is_late = self._pace.is_behind(time.time())
        self.desk.work()
        if self._network and self._streams:
            self._streams.work()
            self._network.beat()
        if self.acks.is_busy:
            self.stir()

    def _send(self, emulator: int, *message: object) -> None:
        self._emulators[emulator].channel.send(*message)

    def _write_health(self) -> None:
        self.health.counts["acks_held_back"] = self.acks.held_back
        self.health.heard = self.acks.heard
        self.health.peers = len(self._network.watched) if self._network else 0
        self.health.lacks_readings = self.acks.lacks_history
        self.health.is_short_of_keepers = self.acks.is_short_of_keepers and not self._pace.is_over
        if self._network and not self._network.is_fenced:
            self.health.address = self._network.hosts[self._share.index]
            self.health.generation = self._network.roster.next_generation(self._share.index) - 1
        (first_s, last_s), *skips_s = (
            [step_start_s(step, self._share.scenario.round_s) for step in span]
            for span in [(self._first_step, self._pace.next_step), *self._pace.skips]
        )
        self.health.write(first_s, last_s, self._pace.worst_lag_s, skips_s)
