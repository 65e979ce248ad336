"""A link emulator's process: wakes up to 500 stakes, carries their frames, and writes their share of the record.

In each step it wakes one slot's stakes, answers their ranging in one batch, syncs what they said to the journal, and
only then lets their frames go. It stops waiting for a stake that is frozen or slow, whose words join a later batch.
"""

import contextlib
import logging
import math
import socket
from collections import Counter, deque
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from icestake.engines.backhaul import Backhaul
from icestake.engines.handhelds import Visit
from icestake.engines.host import channel, system
from icestake.engines.host.channel import Channel, Loop
from icestake.engines.host.disk_full import with_room
from icestake.engines.host.emulation.air import Air
from icestake.engines.host.emulation.collection import Crew
from icestake.engines.host.emulation.mirrored import MirroredRecorder
from icestake.engines.host.emulation.stake_handle import Row, StakeHandle
from icestake.engines.host.emulation.turns import GLANCE_S, Turns
from icestake.engines.host.forkserver.zygote import Nursery
from icestake.engines.host.health import Usage
from icestake.engines.host.pace import STALE_ROUNDS
from icestake.engines.host.share import Share
from icestake.errors import UserError
from icestake.record.alarms import AlarmLog, standing_alarms
from icestake.record.energy import read_drawn
from icestake.record.reader import Record
from icestake.stake.ports import DAY_S, Estimate, Reading
from icestake.storage.holdings import dump_disks
from icestake.world import lifecycle
from icestake.world.clocks import Clocks
from icestake.world.energy import Accounts
from icestake.world.instruments import stake_configs
from icestake.world.schedule import SLOTS, step_start_s

_LEAST_PATIENCE_S = 0.25
_LONG_PATIENCE_S = 5.0  # when no clock is waiting
_ACCOUNT_ROUNDS = 10  # between rows of energy/, from which a restarted host takes up its batteries


class EmulatorProcess:
    """The methods from `prepare` to `closed` serve the messages of that name from the supervisor."""

    def __init__(self, share: Share, number: int, disks: Path, supervisor: socket.socket, nursery: Nursery) -> None:
        scenario = share.scenario
        self.loop, self.nursery = Loop(), nursery
        self.counts: Counter[str] = Counter()
        self.ended_cpu_s, self.has_twins = 0.0, share.host_count == 1
        self._share, self._name, self._round_s = share, f"host{share.index}-{number}", scenario.round_s
        self._record = MirroredRecorder(share.out, self._name, share.emulators, share.host_count, self._round_s)
        self.alarms = AlarmLog(self._record, share.ids)
        self._air = Air(share, number, self._record, self._name)
        self.world = self._air.world
        rows = self.world.rows
        configs, clocks = stake_configs(scenario, rows, share.without), Clocks(scenario, rows).each()
        self._members = {
            row: StakeHandle(self, row, config, clock, disks)
            for row, config, clock in zip(rows.tolist(), configs, clocks, strict=True)
        }
        self._events = deque(lifecycle.events(scenario, rows))
        self.crew = Crew(share, self._name, self.warn)
        self.backhaul = Backhaul(scenario, share.out, share.ids)
        self._visits = deque(scenario.visits)
        self._after_crew: Callable[[], None] | None = None  # the step that waits for a scenario's collection
        self._step_s, self._next_step = 0.0, 0
        self._turns = Turns()
        self._ranging: list[tuple[StakeHandle, int, list[int]]] = []
        self._spoken: list[tuple[int, float, list[bytes]]] = []
        self._allowed: dict[int, int] = {}  # answers, by the row of a stake that has spoken
        self._acks: list[Row] = []
        self._answers: list[Row] = []
        self._is_in_step = self._is_finishing = False
        self._supervisor = Channel(self.loop, supervisor, self)

    def serve(self) -> None:
        self._supervisor.send("done")
        while self._supervisor.is_open:
            self._turns.gather()
            self.loop.poll(GLANCE_S if self._turns or self.crew.is_busy else 3600.0)
            self.crew.work()
            if self._after_crew and not self.crew.is_busy:
                resume, self._after_crew = self._after_crew, None
                resume()
            self._turns.work()
            while not self._turns and self._ranging:
                self._range()
                self._turns.work()
            if not self._turns:
                self._conclude()
        self._record.close()
        self._air.handhelds.close()

    def prepare(self, step: int, may_have_run: bool, is_new: bool, logged: Accounts) -> None:
        """Boots the stakes that run at the start of this step, the first of this life."""
        self._step_s = step_start_s(step, self._round_s)
        self._next_step = step
        self.world.join(self._step_s)
        if step:
            self._recall_alarms()
        self._recall_batteries(logged)
        self._visits = deque(visit for visit in self._visits if visit.step >= step)
        for member in self._members.values():
            member.is_new = is_new
        if may_have_run:  # an earlier life of this host may have told those stakes of their planting
            told_s, events = self._step_s + self._round_s, self._events
            self._events = deque(each._replace(is_planting=False) if each.t_s < told_s else each for each in events)
        while self._events and self._events[0].t_s < self._step_s:
            event = self._events.popleft()
            self._members[event.row].note(event)
        for member in self._members.values():
            if member.is_on and not (member.is_paused or member.is_flat) and step < self._share.steps:
                member.boot(self._step_s)
                member.go_away()
        self._apply_events(self._step_s, {})
        self.report()
        self._await((member for member in self._members.values() if member.pid), _LONG_PATIENCE_S)

    def caught_up(self, used_rows: list[int]) -> None:
        """All the readings of earlier lives have been sent to the stakes, which take them by their next wakes."""
        self.world.mark_used(np.array(used_rows, int))
        self.world.release_rows(self._step_s + 2 * self._round_s)

    def upgraded(self, t_s: float) -> None:
        self.crew.upgraded_s = t_s

    def practise(self, until_s: float) -> None:
        for member in self._members.values():
            member.send("practise", until_s)

    def step(self, step: int, was_away: bool, heard: list[bytes], silent_hosts: list[int]) -> None:
        self._step_s = step_start_s(step, self._round_s)
        if self._visits and self._begin_visits(step):
            self._after_crew = partial(self.step, step, was_away, heard, silent_hosts)
            return
        if was_away:
            for member in self._members.values():
                member.go_away()
                self.world.rouse(member.row, self._step_s)
        # What the radios were told just before a skip must count before the batteries are charged for its span.
        early, self._next_step = self._air.hear(heard) if step > self._next_step else None, step + 1
        for row in self.world.run_flat(step):
            self._members[row].run_flat()
        self._log_energy()
        self._serve_gateways(self._step_s)
        wakes = self._air.wake(step, self._air.hear(heard) if early is None else early, silent_hosts)
        rows, times_s = wakes.rows.tolist(), wakes.t_s.tolist()
        gauges = self.world.gauges(wakes.rows, wakes.t_s)
        self._apply_events(step_start_s(step + 1, self._round_s), dict(zip(rows, times_s, strict=True)))
        for row, t_s, now_s, *news in zip(rows, times_s, wakes.now_s.tolist(), *wakes[3:], strict=True):
            member = self._members[row]
            if member.is_awake:
                self.counts["skipped_wakes"] += 1
                member.miss_wake()
                continue
            if not member.pid:
                self.world.switch(row, self._step_s, True)
                member.boot(self._step_s)
            arrivals_s, payloads, fixes = ([], [], []) if member.was_away else news
            self._drop_stale(arrivals_s, payloads, now_s - (0.0 if math.isnan(member.next_s) else t_s - member.wake_s))
            sensed = list(map(tuple, fixes)), gauges.get(row, ())
            self._turns.add(member, partial(member.wake, t_s, arrivals_s, payloads, *sensed))
        for row, t_s, arrivals_s, payloads in self.world.relays(step):
            if (member := self._members[row]).pid and not (member.is_awake or member.was_away):
                self._turns.add(member, partial(member.relay, t_s, arrivals_s, payloads))
        self._turns.is_late = self._share.age_s(self._step_s) > self._share.round_wall_s
        slot_s = self._share.round_wall_s / SLOTS
        self._await((), max(slot_s, _LEAST_PATIENCE_S if self._share.start_at else _LONG_PATIENCE_S))

    def request(self, ticket: int, row: int, reading: Row | None) -> None:
        """Passes on a client's `ask`, or its `submit` of a reading."""
        member = self._members[row]
        self._turns.expect_clients()
        if absence := member.absence():
            self._supervisor.send("absent", ticket, absence)
        elif reading:
            member.submit(ticket, self._step_s, *reading)
            self.world.rouse(row, self._step_s)
        else:
            member.send("ask", ticket)

    def collect(self) -> None:
        self._visit(self._step_s, list(self._members.values()), partial(self._supervisor.send, "collected"))

    def handheld(self, call: int, *visit: Any) -> None:
        self._supervisor.send("charted", call, self._air.handhelds.visit(f"visitor {call}", Visit(*visit)))

    def restore(self, rows: list[int]) -> None:
        for row in rows:
            self._members[row].owed.is_due = True
            self.world.rouse(row, self._step_s)

    def report(self) -> None:
        pids = [member.pid for member in self._members.values() if member.pid]
        usage = Usage(self.ended_cpu_s + sum(map(system.cpu_s, pids)), pids)
        self.counts["failing_disks"] = self.alarms.count("disk")
        self.counts["simulated_losses"] = self.world.frames_lost
        self._supervisor.send("reported", dict(self.counts), usage)

    def finish(self) -> None:
        """Ends the stakes, and then dumps their disks into the run."""
        if self._begin_visits(self._share.steps) or self.crew.is_busy:
            self._after_crew = self.finish
            return
        self._apply_events(step_start_s(self._share.steps, self._round_s), {})
        self._serve_gateways(math.inf)
        if self.world.batteries:
            self.world.batteries.close(step_start_s(self._share.steps, self._round_s))
        self._log_energy()
        self.report()
        running = [member for member in self._members.values() if member.pid]
        for member in running:
            member.stop()
        self._is_finishing = True
        self._await(running, _LONG_PATIENCE_S)

    def closed(self) -> None:
        pass  # `serve` returns

    def heard_from(self, member: StakeHandle) -> None:
        self._turns.heard_from(member)

    def wants_ranges(self, member: StakeHandle, peers: list[int]) -> None:
        self.heard_from(member)
        self._ranging.append((member, member.pid, peers))

    def spoke(
        self, member: StakeHandle, payloads: list[bytes], estimate: Row, acks: list[Row], notes: list[str]
    ) -> None:
        self.heard_from(member)
        self._record.estimate(member.wake_s, member.id, Estimate._make(estimate), member.next_s)
        if member.next_s < step_start_s(self._next_step, self._round_s):  # it spoke too late to be woken by then
            self.counts["skipped_wakes"] += max(self._next_step // SLOTS - int(member.next_s // self._round_s), 1)
        if member.owed.is_due:
            self.world.rouse(member.row, member.wake_s)
        self._spoken.append((member.row, member.wake_s, payloads))
        self._allowed[member.row] = member.answers
        self._acks += [(member.wake_s, member.row, reading) for reading in acks]
        for note in notes:
            self._supervisor.send("log", logging.INFO, f"stake {member.id!r} at {member.wake_s:.0f} s: {note}")

    def relayed(self, member: StakeHandle, t_s: float, payloads: list[bytes]) -> None:
        if not member.is_awake:
            self.heard_from(member)
        self._spoken.append((member.row, t_s, payloads))

    def kept(self, member: StakeHandle, used: list[Row], fill: float | None) -> None:
        self._record.kept(member.wake_s, member.id, list(map(Reading._make, used)), fill, self._share.ids)

    def collect_again(self, member: StakeHandle) -> None:
        """What returns from the mirror counts as uncollected, since RUN/collected/ may have been lost with the disk."""
        self.crew.visit(self._step_s, [member], partial(self._log_visit, self._step_s))

    def answered(self, member: StakeHandle, ticket: int, row: Row | None, details: dict[str, object]) -> None:
        """An estimate that is not yet in the record is synced now, without waiting for the rest of its slot.

        That of a sleeping stake is carried forward to the present, or to its next wake if it is late for that.
        """
        if any(row == member.row for row, _, _ in self._spoken):
            self._record.commit()
        if (t_s := member.published_s) is not None and row and t_s < self._step_s and t_s < member.promised_s:
            until_s = min(self._step_s, member.promised_s)
            bound_m_per_s = self._share.scenario.sheet.terrain.max_speed_m_per_day / DAY_S
            t_s, row = until_s, Estimate._make(row).carried(until_s - t_s, bound_m_per_s)
        next_s = None if math.isnan(member.promised_s) else member.promised_s
        self._supervisor.send("answered", ticket, t_s, row, details | {"next_s": next_s})

    def answer(self, *message: object) -> None:
        """A client hears nothing that is not yet in the record."""
        if self._spoken:
            self._answers.append(message)
        else:
            self._supervisor.send(*message)

    def warn(self, text: str) -> None:
        self._supervisor.send("log", logging.WARNING, text)

    def _begin_visits(self, step: int) -> bool:
        """Sends the crew on the scenario's collections that are due by this step. Whether there were any."""
        t_s, is_due = step_start_s(step, self._round_s), False
        while self._visits and self._visits[0].step <= step:
            self._apply_events(t_s, {})
            members = [self._members[row] for row in self._visits.popleft().stakes.tolist() if row in self._members]
            self._visit(t_s, members, partial(self._log_visit, t_s))
            is_due = True
        return is_due

    def _serve_gateways(self, t_s: float) -> None:
        try:
            receipts = self.backhaul.receipts(t_s)
        except (UserError, OSError) as error:
            self.warn(f"the gateways' parcels must wait: {error}")
            return
        for gateway, codes in receipts.items():
            if (member := self._members[self._share.scenario.stakes.index[gateway]]).pid:
                member.send("take_receipts", codes)
                self.world.rouse(member.row, self._step_s)

    def _visit(self, t_s: float, members: list[StakeHandle], then: Callable[[dict[str, int]], None]) -> None:
        self.crew.visit(t_s, members, then)
        for member in members:
            self.world.rouse(member.row, t_s)

    def _log_energy(self) -> None:
        for accounts in self.world.batteries.take_accounts() if self.world.batteries else ():
            self._supervisor.send("drew", accounts)
            self._record.energy(accounts, self._share.scenario.stakes.ids)
            self._record.commit()

    def _recall_batteries(self, logged: Accounts) -> None:
        """Each goes on from the log or from energy/, whichever shows more drawn."""
        if not (batteries := self.world.batteries):
            return
        batteries.log_every_s = min(batteries.log_every_s, _ACCOUNT_ROUNDS * self._round_s)
        if not self._step_s:
            return
        scenario, drawn = self._share.scenario, None
        try:
            drawn = read_drawn(Record(self._share.out, scenario.stakes.ids), scenario)
        except UserError as error:
            self.warn(f"the batteries go on from the host's log: {error}")
        known = Accounts(*map(np.concatenate, zip(drawn.last, logged, strict=True))) if drawn else logged
        places = np.flatnonzero(np.isfinite(known.t_s) & np.isin(known.rows, self.world.rows))
        places = places[np.argsort(-known.wh[places], kind="stable")]
        places = places[np.unique(known.rows[places], return_index=True)[1]]
        if len(places) and (power := scenario.hardware.power):
            batteries.resume(last := Accounts(*(column[places] for column in known)), self._step_s)
            self._supervisor.send("drew", last)
            is_lacking = ~(drawn.last.t_s[last.rows] >= last.t_s) if drawn else np.ones(len(last.rows), bool)
            self._record.energy(Accounts(*(column[is_lacking] for column in last)), scenario.stakes.ids)
            for row in last.rows[last.wh >= power.battery_wh].tolist():
                self._members[row].run_flat()

    def _log_visit(self, t_s: float, counts: dict[str, int]) -> None:
        level = logging.WARNING if counts.get("failed") else logging.INFO
        self._supervisor.send("log", level, f"collection at {t_s:.0f} s by {self._name}: {counts}")

    def _recall_alarms(self) -> None:
        """Those that an earlier life of this host left standing are cleared unless their stakes raise them again."""
        try:
            self.alarms = AlarmLog(self._record, self._share.ids, standing_alarms(Record(self._share.out)))
        except UserError as error:
            self.warn(f"alarms from before this host's restart may stay raised in the record: {error}")

    def _apply_events(self, until_s: float, wakes_s: dict[int, float]) -> None:
        """Events that fall after a stake's wake in this step wait for the next."""
        later = []
        while self._events and self._events[0].t_s <= until_s:
            event = self._events.popleft()
            if event.t_s > wakes_s.get(event.row, until_s):
                later.append(event)
            else:
                self._members[event.row].apply(event)
        self._events.extendleft(reversed(later))

    def _drop_stale(self, arrivals_s: list[float], payloads: list[bytes], held_from_s: float) -> None:
        """A frame does not go stale while a radio holds it for a sleeping stake."""
        oldest_s = held_from_s - STALE_ROUNDS * self._round_s
        if arrivals_s and min(arrivals_s) < oldest_s:
            for place in reversed([place for place, t_s in enumerate(arrivals_s) if t_s < oldest_s]):
                del arrivals_s[place], payloads[place]
                self.counts["frames_late"] += 1

    def _await(self, members: Iterable[StakeHandle], patience_s: float) -> None:
        self._turns.expect(members, patience_s)
        self._is_in_step = True

    def _range(self) -> None:
        asking = [(member, peers) for member, pid, peers in self._ranging if member.pid == pid]
        self._ranging = []
        rows, times_s = np.array([one.row for one, _ in asking], int), np.array([one.wake_s for one, _ in asking])
        results = self._air.measure(rows, times_s, [peers for _, peers in asking])
        for (member, _), ranges_m in zip(asking, results, strict=True):
            self._turns.add(member, partial(member.send, "ranged", ranges_m))

    def _conclude(self) -> None:
        if self._spoken or self._is_in_step:  # handhelds and radios may have something to say while all stakes sleep
            rows, times_s, payloads = zip(*self._spoken, strict=True) if self._spoken else ((), (), ())
            self.world.allow(np.array([*self._allowed], int), [*self._allowed.values()])
            self._allowed.clear()
            messages = self._air.send(rows, times_s, payloads)
            if used_rows := self._air.take_used_rows():
                self._supervisor.send("used", self._step_s, used_rows)
            if (facts := self._record.take_facts(self._step_s)) and self._share.hosts:
                self._supervisor.send("picked", facts)
            self._supervisor.send("sent", self._acks, messages)
            for answer in self._answers:
                self._supervisor.send(*answer)
            self._spoken, self._acks, self._answers = [], [], []
        if self._is_in_step:
            if self._is_finishing:
                self._dump()
            self._is_in_step = False
            self._supervisor.send("done")
            self._record.tidy()

    def _dump(self) -> None:
        for member in self._members.values():
            member.settle()
        disks = [member.path for member in self._members.values()]
        with_room.from_files(partial(dump_disks, self._share.out, self._name, disks))
        try:
            self.backhaul.close()
        except (UserError, OSError) as error:
            self.warn(f"the gateways' last parcels are not in the office: {error}")


def serve(share: Share, number: int, disks: Path, supervisor: socket.socket, nursery: socket.socket) -> None:
    system.leave_signals_to_supervisor()
    system.set_name(f"emulator {number}")
    try:
        EmulatorProcess(share, number, disks, supervisor, Nursery(nursery)).serve()
    except OSError as error:
        supervisor.setblocking(True)
        with contextlib.suppress(OSError):
            channel.send(supervisor.fileno(), ("failed", str(error)))
