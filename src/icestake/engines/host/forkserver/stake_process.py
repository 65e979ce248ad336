"""A stake's own process: one thread that waits on one socket. Messages are plain tuples, which pickle fastest."""

import gc
import os
import socket
import sqlite3
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from itertools import takewhile
from pathlib import Path
from typing import Any

from icestake.engines.host import channel, system
from icestake.engines.host.forkserver import heap
from icestake.engines.host.refusals import Refusals
from icestake.engines.script import Script
from icestake.errors import LaterError, UserError
from icestake.stake.ledger.disk import DiskError
from icestake.stake.ports import Fix, Gauges, Reading, StakeConfig, address, frames_of
from icestake.storage.card import CardDisk, LoneHostDisk
from icestake.storage.sqlite import SqliteDisk
from icestake.storage.twin import RehearsedTwin

Row = tuple[Any, ...]

_PRACTISED_WAKES = 10
_REPLY_BYTES = 1 << 14
_SHED_WAKES = 64  # each time costs as much as five wakes
_MOST_REFUSALS = 1024  # far more calls than wait on one stake at a time
_LEASE_S = 1.5  # a waiting client repeats its request more often than this


class StakeProcess:
    """Each public method serves the message of that name."""

    def __init__(
        self,
        fd: int,
        make_stake: Callable[..., Any],
        script: Script,
        open_disk: Callable[[str], SqliteDisk] = SqliteDisk,
        shed: Callable[[], object] = int,
    ) -> None:
        """`shed` gives back the inherited pages that the process has copied but not changed."""
        self._fd, self._shed, self._script = fd, shed, script
        self._make_stake, self._open_disk = make_stake, open_disk
        self._estimate: Row | None = None
        self._is_ranging = False
        self._wakes = 37 * os.getpid()  # spreads the chores of even a few stakes evenly over the rounds
        self._put_off: list[Row] = []
        self._now_s = 0.0
        self._open: dict[int, tuple[float, Row]] = {}  # submissions by ticket, and until when their client waits
        self._refusals = Refusals[UserError](_MOST_REFUSALS)

    def handle(self, message: Row) -> None:
        if self._is_ranging and message[0] not in ("ranged", "ask"):
            self._put_off.append(message)  # the stake takes nothing else between `listen` and `speak`
            return
        getattr(self, message[0])(*message[1:])
        while self._put_off and not self._is_ranging:
            self.handle(self._put_off.pop(0))

    def boot(self, config: StakeConfig, path: str, now_s: float, has_twin: bool = False) -> None:
        system.set_name(f"stake {config.id}")
        self._disk = LoneHostDisk(path) if has_twin else self._open_disk(path)
        self._has_battery = bool(config.sheet.power)
        self._stake = self._make_stake(config, self._disk, now_s)
        self._send("booted")

    def practise(self, until_s: float) -> None:
        """Plays an imaginary stake, until then at the latest, to spare the busiest rounds their page faults."""
        config, wakes = self._script
        with closing(_RehearsalDisk(config.id)) as disk:
            stake = self._make_stake(config, disk, 0.0)
            for now_s, frames, ranges_m in takewhile(lambda _: time.monotonic() < until_s, wakes[:_PRACTISED_WAKES]):
                stake.listen(now_s, frames, [], now_s)
                stake.speak(ranges_m)
        del stake
        gc.collect()

    def read_gauges(self, *gauges: Any) -> None:
        self._stake.read_gauges(Gauges(*gauges))

    def wake(
        self, now_s: float, arrivals_s: list[float], payloads: list[bytes], fixes: list[Row], timer_s: float
    ) -> None:
        self._now_s = now_s
        self._keep_disk()
        peers = self._stake.listen(now_s, frames_of(arrivals_s, payloads), list(map(Fix._make, fixes)), timer_s)
        if peers:
            self._is_ranging = True
            self._send("wants_ranges", peers)
        else:
            self.ranged([])

    def ranged(self, ranges_m: Sequence[float | None]) -> None:
        self._is_ranging = False
        output = self._stake.speak(ranges_m)
        payloads, estimate, acks, notes = output[:4]
        if output.used or output.fill is not None:
            self._send("kept", list(map(tuple, output.used)), output.fill)
        if output.answers:
            self._send("allows", output.answers)
        if output.sleep or self._has_battery:
            self._send("rests", output.sleep, self._disk.syncs)
            self._disk.syncs = 0
        if output.relay_on:
            self._send("relays_on", output.relay_on)
        if output.parcels:
            self._send("sent_up", list(output.parcels))
        if output.lone:
            self._send("alone_with", list(map(tuple, output.lone)))
        self._estimate = (*estimate[:7], tuple(map(tuple, estimate.region)), *estimate[8:])
        self._send("spoke", payloads, self._estimate, list(map(tuple, acks)), notes, list(map(tuple, output.alarms)))
        if self._open:
            self._follow_up()
        self._wakes += 1
        if self._wakes % _SHED_WAKES == 0:
            gc.collect()  # which also empties the lists of freed objects
            heap.give_back()
            self._shed()

    def relay(self, now_s: float, arrivals_s: list[float], payloads: list[bytes], timer_s: float) -> None:
        self._send("relayed", self._stake.relay(now_s, frames_of(arrivals_s, payloads), timer_s))

    def ask(self, ticket: int) -> None:
        why = self._stake.explain()._asdict() if self._estimate else {}
        self._send("answered", ticket, self._estimate, why | {"pid": os.getpid()})

    def submit(self, ticket: int, now_s: float, *reading: object) -> None:
        """Says how the submission stands, and speaks again after the wake that settles it."""
        if refusal := self._refusals.get(ticket):
            self._send("submitted", ticket, None, False, refusal)
            return
        self._open[ticket] = time.monotonic() + _LEASE_S, reading
        self._send("submitted", ticket, *self._try(ticket, now_s))

    def hand_over(self, visit: int) -> None:
        try:
            readings, mark = self._stake.uncollected()
        except DiskError:
            self._send("visited", visit, False)
        else:
            self._send("handed_over", visit, list(map(tuple, readings)), mark)

    def collected(self, visit: int, mark: bytes) -> None:
        self._send("visited", visit, self._stake.collected(mark))

    def take_receipts(self, codes: list[bytes]) -> None:
        self._stake.take_receipts(codes)

    def restore(self, readings: Sequence[Row]) -> None:
        before, is_done = self._uncollected(), self._stake.restore(list(map(Reading._make, readings)))
        self._send("restored", is_done, self._uncollected() > before)

    def stop(self) -> None:
        self._keep_disk()
        self._disk.close()
        os._exit(0)

    def _keep_disk(self) -> None:
        """A stake may go hours without a commit. The next one reports a failure."""
        with suppress(DiskError):
            self._disk.keep_in_place()

    def _uncollected(self) -> int:
        with suppress(DiskError):
            return len(self._stake.uncollected()[0])
        return 0

    def _follow_up(self) -> None:
        for ticket, (until_s, _) in list(self._open.items()):
            if time.monotonic() > until_s:
                del self._open[ticket]
                continue
            outcome = self._try(ticket, self._now_s)
            if ticket not in self._open:
                self._send("submitted", ticket, *outcome)

    def _try(self, ticket: int, now_s: float) -> tuple[Row | None, bool, UserError | None]:
        """The reading if it is stored here, whether it is answered, and any refusal. Closes a settled ticket."""
        key, peer, range_m = self._open[ticket][1]
        try:
            is_answered = self._stake.submit(now_s, key, peer, range_m)
            reading = self._disk.find(key)
        except UserError as error:
            if not isinstance(error, LaterError):
                del self._open[ticket]
                self._refusals.add(ticket, error.with_traceback(None))
            return None, False, error
        except DiskError:
            return None, False, None
        if reading and is_answered:
            del self._open[ticket]
        return reading and tuple(reading), is_answered, None

    def _send(self, *message: object) -> None:
        channel.send(self._fd, message)


def serve(fd: int, make_stake: Callable[..., Any], script: Script, shed: Callable[[], object]) -> None:
    """Runs a stake until its socket closes. An exception ends it, and the emulator logs the traceback."""
    process = StakeProcess(fd, make_stake, script, shed=shed)
    with suppress(ConnectionError):
        try:
            for message in channel.receive(fd):
                process.handle(message)
        except Exception:
            channel.send(fd, ("failed", traceback.format_exc()))


class _RehearsalDisk(SqliteDisk):
    """The real disk's code on a database in memory."""

    def __init__(self, stake_id: str) -> None:
        super().__init__(f"{os.devnull}/{address(stake_id):012x}")
        self._connection = sqlite3.connect(":memory:", isolation_level=None)
        self._prepare(self._connection)


class _RehearsalCard(CardDisk):
    """The same with a twin, in the file in memory that `fd` names."""

    def __init__(self, stake_id: str, fd: int) -> None:
        super().__init__(Path(f"{os.devnull}/{address(stake_id):012x}"), b"")
        self._twin, self._connection = RehearsedTwin(fd), sqlite3.connect(":memory:", isolation_level=None)
        self._prepare(self._connection)


def rehearse(make_stake: Callable[..., Any], script: Script) -> None:
    """Runs the stake's code, SQLite and the socket's messages before the fork, with no file touched."""
    messages: list[Row] = [("boot", script.config, "", 0.0)]
    for now_s, frames, ranges_m in script.wakes:
        messages.append(("wake", now_s, [each.t_s for each in frames], [each.payload for each in frames], [], now_s))
        messages += [("ranged", ranges_m)] * bool(ranges_m)
    ours, theirs = socket.socketpair()
    with (
        ours,
        theirs,
        open(os.memfd_create("twin"), "rb") as twin,
        closing(_RehearsalCard(script.config.id, twin.fileno())) as disk,
    ):
        process = StakeProcess(theirs.fileno(), make_stake, script, lambda _: disk)
        incoming = channel.receive(theirs.fileno())
        for message in (*messages, ("ask", 0)):
            channel.send(ours.fileno(), message)
            process.handle(next(incoming))
            ours.recv(_REPLY_BYTES)
