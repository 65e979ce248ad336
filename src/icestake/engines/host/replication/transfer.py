"""Moves a log's bytes to another machine: its newest entries at once, and a long past behind them, by a stream.

A copy is a log with gaps, so a machine can vouch for new entries while it still lacks the old.
"""

import math
import random
import struct
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import BODY_BYTES, LONG_BODY_BYTES, Kind
from icestake.engines.host.transport.streams import Streams
from icestake.storage.ack_log import AckLog
from icestake.storage.releases import Span

PLACE = struct.Struct("<HQQ")  # a log's host and life, and an offset in it
SPAN = struct.Struct("<HQQQ")  # the same, and a later offset
GAP = struct.Struct("<QQ")
WINDOW = 32  # datagrams
BULK_BYTES = 1 << 16  # a longer run of entries is worth a stream, and no acknowledgement waits for it
GAPS_AT_ONCE = 16
_LONG_WINDOW = 8
_RETRY_S, _STALL_S = 0.2, 3.0
_MOST_GAPS = (BODY_BYTES - PLACE.size) // GAP.size


@dataclass
class _Window:
    """Over one run of bytes that a machine lacks."""

    start: int = 0
    sent: int = 0
    moved_s: float = -math.inf
    streamed: int = 0  # how far a stream has been given them


@dataclass
class Copy:
    """What is known of another machine's copy of a log."""

    held: int = 0
    is_known: bool = False  # until the machine says how much it has, one packet at a time is enough
    gaps: list[Span] = field(default_factory=list)  # what it lacks of the bytes that it is said to hold
    tail: _Window = field(default_factory=_Window)
    past: _Window = field(default_factory=_Window)
    refilled_s: float = -math.inf
    skipped_s: float = -math.inf

    def sound_to(self, start: int) -> int:
        """Where the machine's unbroken run of entries from this offset ends."""
        return min([self.held, *(max(first, start) for first, end in self.gaps if end > start)])

    def lacks(self, log: AckLog, size: int) -> bool:
        """Whether it lacks any of so many bytes that this log has."""
        return self.held < size or any(start < size for start, _ in self.fillable(log))

    def fillable(self, log: AckLog) -> Iterator[Span]:
        """The parts of its gaps that this log has."""
        for start, stop in self.gaps:
            stop = min(stop, log.size)
            for first, end in [*sorted(log.gaps.items()), (stop, stop)]:
                if start < min(first, stop):
                    yield start, min(first, stop)
                start = max(start, end)


class Sender:
    def __init__(self, network: Network, clock: Callable[[], float]) -> None:
        self.streams: Streams | None = None
        self._network, self._clock, self._random = network, clock, random.Random(network.life)

    def offer(self, host: int, log: AckLog, copy: Copy, urgent_from: int = 0) -> bool:
        """Sends what is due. Whether that included a part of the log's end. What lies before `urgent_from` can wait."""
        now_s = self._clock()
        if copy.gaps:
            self._refill(host, log, copy)
        if copy.is_known and urgent_from - copy.held > BULK_BYTES:
            if is_due := now_s - copy.skipped_s > _RETRY_S / 2:
                copy.skipped_s = now_s
                self._network.send(host, Kind.GAP, SPAN.pack(log.host, log.life, copy.held, urgent_from))
            return is_due
        return self._pump(host, log, copy.tail, copy.held, log.size if copy.is_known else min(log.size, copy.held + 1))

    def send_span(self, host: int, log: AckLog, start: int, end: int, packets: int) -> None:
        """The first entries that this machine has between two offsets."""
        while packets and start < min(end, log.size):
            sent = self._send(host, log, start)
            start, packets = sent or log.gap_end(start) or end, packets - bool(sent)

    def _refill(self, host: int, log: AckLog, copy: Copy) -> None:
        """The widest gap is filled in order, and a packet that is lost on the way leaves a narrow one."""
        gaps = sorted(copy.fillable(log), key=lambda gap: gap[0] - gap[1])
        if gaps and gaps[0][1] - gaps[0][0] > BODY_BYTES:
            self._pump(host, log, copy.past, *gaps.pop(0))
        if self._clock() - copy.refilled_s > _RETRY_S:  # each packet also draws a new list of them
            copy.refilled_s = self._clock()
            for gap in self._random.sample(gaps, min(len(gaps), GAPS_AT_ONCE)):
                self.send_span(host, log, *gap, 1)

    def _pump(self, host: int, log: AckLog, window: _Window, start: int, end: int) -> bool:
        """Keeps a window of these bytes on their way. Whether it sent any."""
        now_s, has_sent = self._clock(), False
        if start != window.start:
            is_onward = window.start < start < window.sent
            window.start, window.moved_s = start, now_s
            window.sent, window.streamed = (window.sent, window.streamed) if is_onward else (start, 0)
        is_in_stream = start < window.streamed
        if window.sent <= start or now_s - window.moved_s > (_STALL_S if is_in_stream else _RETRY_S):
            if self.streams and is_in_stream:
                self.streams.give_up(host)
            window.sent, window.streamed, window.moved_s, is_in_stream = start, 0, now_s, False
        is_bulk = is_in_stream or end - start > BULK_BYTES
        streams = self.streams if is_bulk and self.streams and self.streams.is_open(host) else None
        while window.sent < min(end, start + (_LONG_WINDOW * LONG_BODY_BYTES if streams else WINDOW * BODY_BYTES)):
            if sent := self._send(host, log, window.sent, streams, end):
                window.streamed = sent if streams else window.streamed
            elif sent := log.gap_end(window.sent):
                self._network.send(host, Kind.GAP, SPAN.pack(log.host, log.life, window.sent, sent))
            else:
                break
            window.sent, has_sent = sent, True
        return has_sent

    def _send(self, host: int, log: AckLog, start: int, streams: Streams | None = None, end: int = 0) -> int | None:
        """A packet of entries, if there are any at this offset. Returns where they end."""
        room = min(LONG_BODY_BYTES, max(end - start, BODY_BYTES)) if streams else BODY_BYTES
        if not (entries := log.read(start, room - PLACE.size)):
            return None
        (streams or self._network).send(host, Kind.OFFER, PLACE.pack(log.host, log.life, start) + entries)
        return start + len(entries)


class Early:
    """Entries that have overtaken others, and wait until their log reaches them."""

    def __init__(self) -> None:
        self._waiting: dict[tuple[AckLog, int], bytes] = {}

    def keep(self, log: AckLog, start: int, entries: bytes) -> None:
        self._waiting[log, start] = entries
        if len(self._waiting) > 4 * WINDOW:
            del self._waiting[next(iter(self._waiting))]

    def take(self, log: AckLog) -> tuple[int, bytes] | None:
        key = next((key for key in self._waiting if key[0] is log and key[1] <= log.size), None)
        return key and (key[1], self._waiting.pop(key))


def holding(log: AckLog) -> bytes:
    """How far this copy of a log goes, and its gaps. If there are too many for a packet, the last ones count as one."""
    gaps = sorted(log.gaps.items())
    if len(gaps) > _MOST_GAPS:
        gaps[_MOST_GAPS - 1 :] = [(gaps[_MOST_GAPS - 1][0], gaps[-1][1])]
    return PLACE.pack(log.host, log.life, log.size) + b"".join(GAP.pack(*gap) for gap in gaps)
