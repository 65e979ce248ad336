"""One stake as its link emulator sees it: a process, a disk, and the faults that really strike them."""

import math
import os
import signal
import time
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Protocol

from icestake.engines.backhaul import Backhaul
from icestake.engines.host import system
from icestake.engines.host.channel import Channel, Loop
from icestake.engines.host.forkserver.zygote import Nursery
from icestake.engines.host.refusals import left_open
from icestake.engines.host.replication.restore_queue import RestoreQueue
from icestake.errors import LaterError, OpenOutcomeError, UserError
from icestake.record.alarms import AlarmLog
from icestake.stake.ledger.disk import DiskError
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Alarm, Pattern, Sleep, StakeConfig
from icestake.storage.sqlite import SqliteDisk, disk_path, replace_disk, snapshot_disk
from icestake.world.clocks import Clock
from icestake.world.emulator import Emulator
from icestake.world.lifecycle import Event

Row = tuple[Any, ...]
_HALF_FULL = 0.5  # with less, what came back and what comes before the next regular collection both fit
_MOST_CALLS = 1024  # that are remembered; far more than wait on one stake at a time
HUNG_S, _HUNG_WAKES = 30.0, 3  # a stake that sleeps for so long in the middle of a wake is restarted


@dataclass
class _Call:
    pid: int  # of the process that first got the submission
    was_offered: bool = False


class Collector(Protocol):
    def take(self, member: "StakeHandle", visit: int, readings: list[Row], mark: bytes, /) -> None: ...
    def leave(self, member: "StakeHandle", visit: int, is_done: bool, /) -> None: ...


class Home(Protocol):
    """What a handle asks of its link emulator."""

    loop: Loop
    nursery: Nursery
    world: Emulator
    alarms: AlarmLog
    backhaul: Backhaul
    counts: Counter[str]
    ended_cpu_s: float
    has_twins: bool

    @property
    def crew(self) -> Collector: ...
    def heard_from(self, member: "StakeHandle") -> None: ...
    def wants_ranges(self, member: "StakeHandle", peers: list[int]) -> None: ...
    def spoke(
        self, member: "StakeHandle", payloads: list[bytes], estimate: Row, acks: list[Row], notes: list[str]
    ) -> None: ...
    def relayed(self, member: "StakeHandle", t_s: float, payloads: list[bytes]) -> None: ...
    def kept(self, member: "StakeHandle", used: list[Row], fill: float | None) -> None: ...
    def collect_again(self, member: "StakeHandle") -> None: ...
    def answered(self, member: "StakeHandle", ticket: int, row: Row | None, details: dict[str, object]) -> None: ...
    def answer(self, *message: object) -> None: ...
    def warn(self, text: str) -> None: ...


class StakeHandle:
    """The methods from `booted` on serve the messages of that name from the stake's process."""

    def __init__(self, home: Home, row: int, config: StakeConfig, clock: Clock, disks: Path) -> None:
        self.row, self.id = row, config.id
        self.path = disk_path(disks, config.id)
        self.pid = 0
        self.is_on = False  # by the scenario: planted, and not crashed
        self.is_paused = self.is_flat = False
        self.is_new = False  # it has never run, though its host may be too late to give it a head start
        self.is_untold = False  # of its planting, which its next boot alone is told of
        self.is_awake = False  # woken, and has not spoken yet
        self.was_away = False  # its next wake finds nothing waiting
        self.wake_s = 0.0
        self.next_s = math.nan  # by when it will wake again, if its last wake said so
        self.promised_s = math.nan  # the same, as of its newest estimate
        self.answers = 0  # that its last wake allowed its radio
        self.published_s: float | None = None  # unless it has been away since
        self.owed = RestoreQueue(disks, row)  # readings from the mirror that its disk may lack
        self._home, self._config, self._clock = home, config, clock
        self._channel: Channel | None = None
        self._told_s = self._booted_s = self._timer_s = self._relay_s = 0.0
        self._is_restoring = False
        self._has_regained, self._fill = False, 0.0
        self._is_stopping = False
        self._calls: dict[int, _Call] = {}  # by ticket
        self._last_words = ""
        self._asleep: list[float] = []  # when it was found so, at each of the wakes that it has missed in a row

    def note(self, event: Event) -> None:
        """Follows the scenario's state without acting on it."""
        if event.action in ("boot", "kill"):
            self.is_on, self.is_paused, self.is_untold = event.action == "boot", False, event.is_planting
        elif event.action in ("pause", "resume"):
            self.is_paused = event.action == "pause"

    def apply(self, event: Event) -> None:
        if self.is_flat and event.action in ("boot", "pause", "resume"):
            return
        self.note(event)
        if event.action == "kill":
            self.kill()
        elif event.action in ("pause", "resume") and self.pid:
            os.kill(self.pid, signal.SIGSTOP if self.is_paused else signal.SIGCONT)
            self.go_away()  # a lagging host may skip the wake that the emulator leaves empty
        elif event.action in ("boot", "resume"):
            self.boot(event.t_s)
        elif event.action != "pause":
            self._change_disk(event)

    def boot(self, t_s: float) -> None:
        self.pid, end = self._home.nursery.spawn()
        self._channel = Channel(self._home.loop, end, self)
        self._home.alarms.restart(self.id)
        config = replace(self._config, is_new=self.is_new or self.is_untold, was_silent=self.is_untold)
        self.is_untold = self.is_new = False
        self._channel.send("boot", config, str(self.path), self._tell(t_s), self._home.has_twins)
        self._booted_s = self._told_s

    def kill(self) -> int:
        """Returns how the process ended, once it has let go of its disk."""
        if not self._channel:
            return 0
        self._channel.close()
        self._home.ended_cpu_s += system.cpu_s(self.pid)
        os.kill(self.pid, signal.SIGKILL)
        status = self._home.nursery.reap(self.pid)
        self.pid, self._channel, self.is_awake, self.published_s, self._is_restoring = 0, None, False, None, False
        self._home.heard_from(self)
        return status

    def run_flat(self) -> None:
        self.is_flat, self.is_on, self.is_paused = True, False, False
        self.kill()

    def stop(self) -> None:
        """Asks the stake to close its disk and exit."""
        self._is_stopping = True
        self.send("stop")

    def settle(self) -> None:
        """Ends the process at the end of the run, and stores what it had no wake left to take from the mirror."""
        self.kill()
        if self.owed.is_due:
            with closing(SqliteDisk(self.path)) as disk:
                ledger = Ledger(disk.owner, disk, self._config.round_s, self._told_s)
                while readings := self.owed.peek():
                    ledger.restore(readings)
                    self.owed.advance()

    def go_away(self) -> None:
        """The stake has missed a wake, so its next one finds nothing waiting."""
        self.was_away, self.published_s = True, None

    def miss_wake(self) -> None:
        """It is still in an earlier one."""
        self.go_away()
        self._asleep = [*self._asleep[: _HUNG_WAKES - 1], time.monotonic()] if system.is_asleep(self.pid) else []
        if len(self._asleep) == _HUNG_WAKES and self._asleep[-1] - self._asleep[0] > HUNG_S:
            self._last_words = f", since it hung for {HUNG_S:g} s"
            self.closed()

    def catch_up(self) -> bool:
        """Hands the stake the next of the readings that the mirror owes it. Whether it has them all."""
        if self.owed.is_due and not self._is_restoring and (readings := self.owed.peek()):
            self._is_restoring = True
            self.send("restore", list(map(tuple, readings)))
        return not self.owed.is_due

    def wake(
        self, t_s: float, arrivals_s: list[float], payloads: list[bytes], fixes: list[Row], gauges: Row = ()
    ) -> None:
        if self.catch_up() and self._has_regained and self.published_s is not None:
            self._has_regained = False
            if self._fill >= _HALF_FULL:
                self._home.collect_again(self)
        self.is_awake, self.was_away, self.wake_s, self._asleep = True, False, t_s, []
        now_s, self.answers, self.next_s = self._tell(t_s), 0, math.nan
        self._timer_s = self._clock.timer_s(self._booted_s, self._told_s)
        if gauges:
            self.send("read_gauges", *gauges)
        self.send("wake", now_s, arrivals_s, payloads, fixes, self._timer_s)

    def relay(self, t_s: float, arrivals_s: list[float], payloads: list[bytes]) -> None:
        now_s, self._relay_s = self._tell(t_s), t_s
        self.send("relay", now_s, arrivals_s, payloads, self._clock.timer_s(self._booted_s, self._told_s))

    def submit(self, ticket: int, t_s: float, key: str, peer: int, range_m: float) -> None:
        self._calls[ticket] = self._calls.pop(ticket, _Call(self.pid))
        if len(self._calls) > _MOST_CALLS:
            del self._calls[next(iter(self._calls))]
        self.send("submit", ticket, self._tell(t_s), key, peer, range_m)

    def absence(self) -> str:
        """Why the stake cannot take a client's request now, if it cannot."""
        if self.is_flat:
            return "is not running: its battery is flat"
        if not self._channel:
            return "is paused" if self.is_paused else "is not running: it has crashed, or is not planted yet"
        if self.is_paused or system.is_stopped(self.pid):
            return "is paused"
        return "is too busy to answer" if self._channel.backlog_bytes else ""

    def send(self, *message: object) -> None:
        if self._channel:
            self._channel.send(*message)

    def _tell(self, t_s: float) -> float:
        """The stake's clock, at a true time that never runs backwards."""
        self._told_s = max(self._told_s, t_s)
        return self._clock.read(self._told_s)

    def _change_disk(self, event: Event) -> None:
        snapshot = self.path.with_suffix(f".fault{event.fault}")
        try:
            if event.action == "snapshot":
                snapshot_disk(self.path, snapshot)
            else:
                self.owed.clear()
                replace_disk(self.path, snapshot if event.action == "restore" else None)
                snapshot.unlink(missing_ok=True)
        except (DiskError, OSError) as error:
            self._home.warn(f"stake {self.id!r}: could not {event.action} its disk for fault {event.fault}: {error}")

    def booted(self) -> None:
        if not self.is_awake:
            self._home.heard_from(self)

    def wants_ranges(self, peers: list[int]) -> None:
        self._home.wants_ranges(self, peers)

    def spoke(self, payloads: list[bytes], estimate: Row, acks: list[Row], notes: list[str], alarms: list[Row]) -> None:
        self.is_awake, self.promised_s = False, self.next_s
        self.published_s = None if self.was_away else self.wake_s
        self._home.alarms.take(self.wake_s, self.id, list(map(Alarm._make, alarms)))
        self._home.spoke(self, payloads, estimate, acks, notes)

    def answered(self, ticket: int, estimate: Row | None, details: dict[str, object]) -> None:
        self._home.answered(self, ticket, estimate, details)

    def submitted(self, ticket: int, reading: Row | None, is_answered: bool, refusal: UserError | None) -> None:
        """An end that restarted during the call may have lost its disk, and so all word of what was offered."""
        call = self._calls.get(ticket, _Call(pid=0))
        call.was_offered |= refusal is None
        is_open = call.pid != self.pid or (call.was_offered and isinstance(refusal, OpenOutcomeError))
        if is_open and refusal and not isinstance(refusal, LaterError):
            refusal = left_open(str(refusal))
        self._home.answer("submitted", ticket, self._told_s, reading, is_answered, refusal)

    def restored(self, is_done: bool, has_gained: bool) -> None:
        self._has_regained |= has_gained
        if is_done:
            self.owed.advance()
        self._is_restoring = False

    def kept(self, used: list[Row], fill: float | None) -> None:
        self._fill = self._fill if fill is None else fill
        self._home.kept(self, used, fill)

    def allows(self, answers: int) -> None:
        self.answers = answers

    def rests(self, sleep: Sleep | None, syncs: int) -> None:
        sleep = None if self.was_away else sleep  # this wake outlasted a later one's time, which is already charged
        self.next_s = self._home.world.rest(self.row, self.wake_s, self._timer_s, sleep, syncs)

    def relays_on(self, patterns: tuple[Pattern, ...]) -> None:
        self._home.world.relay_on(self.row, self.wake_s, patterns)

    def relayed(self, payloads: list[bytes]) -> None:
        self._home.relayed(self, self._relay_s, payloads)

    def sent_up(self, parcels: list[bytes]) -> None:
        self._home.backhaul.take(self._config, self.wake_s, parcels)

    def alone_with(self, readings: list[Row]) -> None:
        self._home.answer("guard", self.wake_s, readings)

    def handed_over(self, visit: int, readings: list[Row], mark: bytes) -> None:
        self._home.crew.take(self, visit, readings, mark)

    def visited(self, visit: int, is_done: bool) -> None:
        self._home.crew.leave(self, visit, is_done)

    def failed(self, traceback: str) -> None:
        self._last_words = f"\n{traceback.rstrip()}"

    def closed(self) -> None:
        status = self.kill()
        if not self._is_stopping:
            self.go_away()
            self._home.world.switch(self.row, self._told_s, False)
            self._home.counts["unexpected_deaths"] += 1
            cause = self._last_words or (f" by signal {-status}" if status < 0 else f" with exit code {status}")
            self._home.warn(f"stake {self.id!r} will be restarted at its next wake; it ended unexpectedly{cause}")
            self._last_words = ""
