"""The host's side of `collect`: it sends out the crew of every emulator of every host, and adds up their reports.

The client's repeated requests drive the retries. A host that restarts meanwhile forgets the call, and starts it anew.
"""

import logging
import struct
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from icestake.engines.host.client import Message
from icestake.engines.host.share import Share
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind

log = logging.getLogger(__name__)

COUNTS = ("stakes", "readings", "absent", "failed")
_CALL = struct.Struct("<Q")
_REPORT = struct.Struct("<Q?4Q")  # the call, whether this host has finished it, and `COUNTS`
_SILENT_S = 5.0
_MOST_CALLS = 64
_MOST_NAMED = 20


@dataclass
class _Call:
    """What this host does for a call. The rest is known only to the host that the client spoke to."""

    emulators: int | None = None  # that have yet to report; None until they are sent out
    counts: Counter[str] = field(default_factory=Counter)
    is_short: bool = False  # the stakes may have lacked readings, so none of them counts as collected from
    report: Callable[[], None] = lambda: None
    heard_s: dict[int, float] = field(default_factory=dict)  # of the other hosts that have not finished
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
        self._share, self._network, self._send, self._is_open = share, network, send, is_open
        self._calls: dict[int, _Call] = {}
        if network:
            network.handlers |= {Kind.COLLECT: self._asked, Kind.COLLECTED: self._answered}

    def collect(self, number: int, reply: Callable[[Message], None]) -> None:
        if number not in self._calls:
            others = set(range(self._share.host_count)) - {self._share.index}
            self._call(number).heard_s = dict.fromkeys(others, time.monotonic())
        call = self._calls[number]
        if self._network:
            call.heard_s = {host: at_s for host, at_s in call.heard_s.items() if host not in self._network.retired}
            for host in call.heard_s:
                self._network.send(host, Kind.COLLECT, _CALL.pack(number))
        self._start(number, lambda: reply(self._outcome(call)))

    def collected(self, number: int, counts: dict[str, int]) -> None:
        if (call := self._calls.get(number)) and call.emulators:
            call.emulators -= 1
            call.counts.update(counts)
            if not call.emulators:
                if call.is_short:
                    call.counts["failed"] += call.counts.pop("stakes", 0)
                call.report()

    def _call(self, number: int) -> _Call:
        if number not in self._calls and len(self._calls) >= _MOST_CALLS:
            del self._calls[next(iter(self._calls))]
        return self._calls.setdefault(number, _Call())

    def _start(self, number: int, report: Callable[[], None]) -> None:
        call = self._call(number)
        call.report = report
        if call.emulators is None and self._is_open():
            call.emulators = self._share.emulators
            call.is_short = not self._is_whole()
            if call.is_short:
                log.warning("a collection may miss readings: not every host that keeps this one's has answered")
            for emulator in range(call.emulators):
                self._send(emulator, "collect", number)
        report()

    def _outcome(self, call: _Call) -> Message:
        silent = sorted(host for host, heard_s in call.heard_s.items() if time.monotonic() - heard_s > _SILENT_S)
        if busy := (call.emulators != 0) + len(call.heard_s) - len(silent):
            return {"waiting": f"{busy} of {self._share.host_count} hosts are still at it"}
        counts = call.counts + call.others
        unreached = {"unreached": len(silent), "first_unreached": silent[:_MOST_NAMED]}
        return {"done": {name: counts[name] for name in COUNTS} | unreached}

    def _asked(self, host: int, body: bytes) -> None:
        (number,) = _CALL.unpack(body)
        call, network = self._call(number), self._network
        assert network

        def report() -> None:
            counts = (call.counts[name] for name in COUNTS)
            network.send(host, Kind.COLLECTED, _REPORT.pack(number, call.emulators == 0, *counts))

        self._start(number, report)

    def _answered(self, host: int, body: bytes) -> None:
        number, is_finished, *counts = _REPORT.unpack(body)
        if (call := self._calls.get(number)) and host in call.heard_s:
            call.heard_s[host] = time.monotonic()
            if is_finished:
                del call.heard_s[host]
                call.others.update(dict(zip(COUNTS, counts, strict=True)))
                if not call.heard_s:
                    call.report()
