"""The host's side of `collect`: it sends out the crew of every emulator of every host, and adds up their reports.

The client's repeated requests drive the retries. A host that restarts meanwhile forgets the call, and starts it anew.
One visit is made at a time, and all calls that come meanwhile share the next.
"""

import logging
import struct
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from icestake.engines.host.client import Message
from icestake.engines.host.control.calls import Calls
from icestake.engines.host.share import Share
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.rpc import Call, Reply, Rpc
from icestake.errors import LaterError

log = logging.getLogger(__name__)

COUNTS = ("stakes", "readings", "absent", "failed")
_CALL = struct.Struct("<Q")
_REPORT = struct.Struct("<?4Q")  # whether this host has finished the call, and `COUNTS`
_SILENT_S = 5.0
_REPEAT_S = 1.0  # a client that is running repeats its request sooner
_MOST_CALLS = 4096
_MOST_NAMED = 20


@dataclass
class _Visit:
    """Of all this host's crews."""

    emulators: int | None = None  # that have yet to report; None until they are sent out
    counts: Counter[str] = field(default_factory=Counter)
    is_short: bool = False  # the stakes may have lacked readings, so none of them counts as collected from
    calls: set[int] = field(default_factory=set)


@dataclass
class _Call:
    """What the other hosts have said is known only to the one that the client spoke to."""

    visit: _Visit
    report: Callable[[], None] = lambda: None
    asked_s: float = 0.0  # when the client last did
    asking_s: float = 0.0  # for how long in all. Nobody asks the other hosts while it, or this host, is paused
    heard_s: dict[int, float] = field(default_factory=dict)  # on that scale, of the other hosts that have not finished
    poll: Call | None = None  # of those
    others: Counter[str] = field(default_factory=Counter)


class Dispatch:
    def __init__(
        self,
        share: Share,
        network: Network | None,
        send: Callable[..., None],
        is_open: Callable[[], bool],
        is_whole: Callable[[], bool],
    ) -> None:
        """`is_whole` says whether the stakes are known to have back all that a lost disk may have taken."""
        self._is_whole = is_whole
        self._share, self._send, self._is_open = share, send, is_open
        self._calls = Calls(_MOST_CALLS, "collections", lambda: _Call(self._next))
        self._current, self._next = _Visit(emulators=0), _Visit()
        self._rpc = network and Rpc(network, Kind.COLLECT, self._asked)

    def collect(self, number: int, reply: Callable[[Message], None]) -> None:
        is_new, call = not self._calls.get(number), self._calls.asked(number)
        if is_new:
            others = set(range(self._share.host_count)) - {self._share.index}
            call.heard_s = dict.fromkeys(others, 0.0)
            if self._rpc:
                call.poll = self._rpc.call(others, _CALL.pack(number))
                call.poll.on_answer = partial(self._answered, number)
        else:
            call.asking_s += min(time.monotonic() - call.asked_s, _REPEAT_S)
        call.asked_s = time.monotonic()
        if call.poll:
            call.heard_s = {host: call.heard_s[host] for host in call.poll.ask()}
        self._start(number, lambda: reply(self._outcome(call)))

    def collected(self, counts: dict[str, int]) -> None:
        if (visit := self._current).emulators:
            visit.emulators -= 1
            visit.counts.update(counts)
            if not visit.emulators:
                if visit.is_short:
                    visit.counts["failed"] += visit.counts.pop("stakes", 0)
                for call in filter(None, map(self._calls.get, visit.calls)):
                    call.report()
                self._send_out()

    def _start(self, number: int, report: Callable[[], None]) -> None:
        call = self._calls.asked(number)
        call.report = report
        call.visit.calls.add(number)
        self._send_out()
        report()

    def _send_out(self) -> None:
        if self._next.calls and not self._current.emulators and self._is_open():
            self._current, self._next = self._next, _Visit()
            self._current.emulators, self._current.is_short = self._share.emulators, not self._is_whole()
            if self._current.is_short:
                log.warning("a collection may miss readings: not every host that keeps this one's has answered")
            for emulator in range(self._share.emulators):
                self._send(emulator, "collect")

    def _outcome(self, call: _Call) -> Message:
        silent = sorted(host for host, heard_s in call.heard_s.items() if call.asking_s - heard_s > _SILENT_S)
        if busy := (call.visit.emulators != 0) + len(call.heard_s) - len(silent):
            return {"waiting": f"{busy} of {self._share.host_count} hosts are still at it"}
        counts = call.visit.counts + call.others
        unreached = {"unreached": len(silent), "first_unreached": silent[:_MOST_NAMED]}
        return {"done": {name: counts[name] for name in COUNTS} | unreached}

    def _asked(self, host: int, body: bytes, reply: Reply) -> None:
        (number,) = _CALL.unpack(body)

        def report() -> None:
            visit = call.visit if (call := self._calls.get(number)) else self._next
            counts = (visit.counts[name] for name in COUNTS)
            reply(_REPORT.pack(visit.emulators == 0, *counts))

        try:
            self._start(number, report)
        except LaterError:
            report()

    def _answered(self, number: int, host: int, body: bytes) -> None:
        is_finished, *counts = _REPORT.unpack(body)
        if (call := self._calls.get(number)) and call.poll:
            call.heard_s[host] = call.asking_s
            if is_finished:
                del call.heard_s[host]
                call.poll.awaited.remove(host)
                call.others.update(dict(zip(COUNTS, counts, strict=True)))
                if not call.heard_s:
                    call.report()
