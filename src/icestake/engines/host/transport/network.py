"""A host's UDP socket, and what it knows of the few machines that it talks to. Nothing here waits for them.

No packet is taken twice. Each names the life of its receiver, and that life keeps the numbers that it has taken. A
packet for another life is only answered with a `PONG`, from which its sender learns the present one.
Each also names the hosts that its sender knows to be retired. Hosts that differ on that exchange their lists.
"""

import logging
import math
import struct
import threading
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import Loop
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.packets import Kind, Packet
from icestake.engines.host.transport.platform import THIS_MACHINE, Platform
from icestake.engines.host.transport.roster import Roster
from icestake.engines.secret import ReplayWindow

log = logging.getLogger(__name__)

_READS_AT_ONCE = 512  # so that a flood cannot hold up the clock
_LOOK_UP_EVERY_S = 5.0
_IP_UDP_BYTES = 28
# These may come from any host, and earn no beats.
_FOR_CLIENTS = (
    Kind.REQUEST,
    Kind.REPLY,
    Kind.CLAIM,
    Kind.VOTE,
    Kind.COLLECT,
    Kind.COLLECTED,
    Kind.RECALL,
    Kind.WINNERS,
    Kind.OWING,
    Kind.REPAID,
    Kind.WANT,
    Kind.PING,
    Kind.PONG,
    Kind.RETIRED,
    Kind.SETTLING,
    Kind.SETTLED,
)
# These mean nothing to a host that has retired others, since the keys then have other homes.
_WITHIN_A_VIEW = Kind.CLAIM, Kind.VOTE, Kind.RECALL, Kind.WINNERS, Kind.SETTLING, Kind.SETTLED
_WINDOW = 4096  # packets by which one may be overtaken
_TELL_EVERY_S = 0.2
_RESEND_WITHIN_S = 1.0
_INDEX = struct.Struct("<H")


@dataclass
class Peer:
    ips: tuple[str, ...] = ()
    looked_up_s: float = -math.inf
    life: int = 0
    heard_s: float = -math.inf
    sent_s: float = -math.inf
    next_out: int = 0
    next_in: int = 0
    gaps: int = 0  # packets of this life that were skipped, and have not turned up since
    is_suspect: bool = False
    told_s: float = -math.inf  # of the retired hosts
    last: Packet | None = None  # that it was sent
    # by each of its lives
    windows: dict[int, ReplayWindow] = field(default_factory=lambda: defaultdict(lambda: ReplayWindow(_WINDOW)))


class Network:
    def __init__(
        self,
        loop: Loop,
        hosts: Sequence[Address],
        index: int,
        key: bytes,
        beat_s: float,
        counts: Counter[str],
        roster: Roster,
        platform: Platform = THIS_MACHINE,
    ) -> None:
        self.hosts, self.index, self.beat_s = hosts, index, beat_s
        self.name = f"{packets.run_key(key).hex()[:24]}-host{index}"  # the same in each life, and in no other run
        self.clock, self._ips_of = platform.clock, platform.ips_of
        self.life = platform.time_ns() // 1000
        self.watched: set[int] = set()  # these get a packet at least every `beat_s`, and answer in kind
        self.handlers: dict[int, Callable[[int, bytes], None]] = {
            Kind.BEAT: lambda host, body: None,
            Kind.PING: lambda host, body: self.send(host, Kind.PONG),
            Kind.PONG: lambda host, body: None,
            Kind.RETIRED: self._told_of_retired,
        }
        self.on_new_life: Callable[[int], None] = lambda host: None
        self.on_retirement: Callable[[], None] = lambda: None
        self._key, self._counts, self._roster = key, counts, roster
        self._peers: dict[int, Peer] = {}
        self._socket = platform.listen(hosts[index])
        loop.watch(self._socket.fileno(), self._read)

    @property
    def retired(self) -> frozenset[int]:
        """These hosts are sent nothing, and never count as heard."""
        return self._roster.retired

    @property
    def view(self) -> int:
        return self._roster.view

    def retire(self, hosts: Iterable[int]) -> bool:
        """As `Roster.add`. The other hosts learn of it from this one's packets."""
        if has_grown := self._roster.add(hosts):
            self.on_retirement()
        return has_grown

    def send(self, host: int, kind: Kind, body: bytes = b"") -> None:
        if host not in self.retired:
            peer = self._peer(host)
            peer.sent_s = self.clock()
            peer.last = self._packet(kind, body, peer.life)
            self._post(host, peer.last)

    def _packet(self, kind: Kind, body: bytes, to_life: int) -> Packet:
        """It is numbered when it is posted."""
        return Packet(kind, self.index, self.life, 0, body, to_life, self.view)

    def _post(self, host: int, packet: Packet) -> None:
        peer = self._peer(host)
        if self.clock() - max(peer.heard_s, peer.looked_up_s) > _LOOK_UP_EVERY_S or not peer.ips:
            self._look_up(host, peer)
        if not peer.ips:
            return
        datagram = packets.seal(self._key, host, packet._replace(sequence=peer.next_out))
        peer.next_out += 1
        with suppress(OSError):  # the receiver sees the gap, and counts it
            self._socket.sendto(datagram, (peer.ips[0], self.hosts[host].port))
            self._counts["packets_sent"] += 1
            self._counts["bytes_sent"] += len(datagram) + _IP_UDP_BYTES

    def beat(self) -> None:
        now_s = self.clock()
        for host in self.watched:
            if now_s - self._peer(host).sent_s >= self.beat_s:
                self.send(host, Kind.BEAT)

    def silent_s(self, host: int) -> float:
        """How long ago the host was last heard."""
        return math.inf if host in self.retired else self.clock() - self._peer(host).heard_s

    def life_of(self, host: int) -> int:
        return self._peer(host).life

    def close(self) -> None:
        self._socket.close()

    def _peer(self, host: int) -> Peer:
        return self._peers.get(host) or self._peers.setdefault(host, Peer())

    def _look_up(self, host: int, peer: Peer) -> None:
        """Finds the host's addresses in the background: a name server may be slow, and a new machine may have moved."""

        def work() -> None:
            peer.ips = self._ips_of(self.hosts[host].name) or peer.ips
            if not peer.ips and not peer.is_suspect:
                peer.is_suspect = True
                log.warning("host %d: the name %s is unknown; trying again", host, self.hosts[host].name)

        if self.clock() - peer.looked_up_s > _LOOK_UP_EVERY_S:
            peer.looked_up_s = self.clock()
            if self.hosts[host].name.replace(".", "").isdigit():  # an address needs no name server
                work()
            else:
                threading.Thread(target=work, daemon=True).start()

    def _read(self, _: int) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                datagram, source = self._socket.recvfrom(packets.PACKET_BYTES + 1)
            except OSError:
                return
            packet = packets.unseal(self._key, self.index, datagram)
            if not packet or packet.sender >= len(self.hosts) or packet.kind not in self.handlers:
                self._counts["packets_foreign"] += 1
                self._note_stranger(*source)
            elif self._is_from(packet.sender, *source) and self._admit(packet):
                self._counts["packets_received"] += 1
                self._counts["bytes_received"] += len(datagram) + _IP_UDP_BYTES
                self._handle(packet)

    def _admit(self, packet: Packet) -> bool:
        host, peer = packet.sender, self._peer(packet.sender)
        if host in self.retired:
            self._tell_retired(packet)
        elif packet.to_life != self.life:
            if packet.kind != Kind.PONG:
                self._post(host, self._packet(Kind.PONG, b"", packet.life))
        elif peer.windows[packet.life].take(packet.sequence) and self._note(packet):
            is_refusal = packet.kind == Kind.PONG and self.clock() - peer.sent_s < _RESEND_WITHIN_S
            if is_refusal and peer.last and peer.last.to_life != peer.life:
                peer.last = peer.last._replace(to_life=peer.life)
                self._post(host, peer.last)
            return True
        return False

    def _handle(self, packet: Packet) -> None:
        if packet.kind not in _FOR_CLIENTS:
            self.watched.add(packet.sender)
        try:
            if packet.view == self.view or packet.kind not in _WITHIN_A_VIEW:
                self.handlers[packet.kind](packet.sender, packet.body)
        except (ValueError, struct.error, zlib.error):
            self._counts["packets_foreign"] += 1
        if packet.view != self.view:
            self._tell_retired(packet)

    def _tell_retired(self, packet: Packet) -> None:
        """In answer to this packet. Even an empty list is sent, since it draws the other host's."""
        peer, now_s = self._peer(packet.sender), self.clock()
        if now_s - peer.told_s >= _TELL_EVERY_S:
            peer.told_s, listed = now_s, b"".join(map(_INDEX.pack, sorted(self.retired)))
            most_bytes = packets.BODY_BYTES // _INDEX.size * _INDEX.size
            for start in range(0, len(listed) or 1, most_bytes):
                self._post(packet.sender, self._packet(Kind.RETIRED, listed[start : start + most_bytes], packet.life))

    def _told_of_retired(self, _: int, body: bytes) -> None:
        hosts = [host for (host,) in _INDEX.iter_unpack(body)]
        if max(hosts, default=0) >= len(self.hosts):
            raise ValueError("no such host")
        self.retire(hosts)

    def _note_stranger(self, ip: str, port: int) -> None:
        for host, peer in self._peers.items():
            if ip in peer.ips and port == self.hosts[host].port and not peer.is_suspect:
                peer.is_suspect = True
                log.warning(
                    "host %d (%s) is ignored: its scenario, hosts file, times, secret or release differ",
                    host,
                    self.hosts[host],
                )

    def _is_from(self, host: int, ip: str, port: int) -> bool:
        peer = self._peer(host)
        if not peer.ips:
            self._look_up(host, peer)
        ips = peer.ips  # a look-up may replace them at any moment
        if port == self.hosts[host].port and any(ip == own or ip[:4] == own[:4] == "127." for own in ips):
            return True
        self._look_up(host, peer)
        if ips:
            self._counts["packets_foreign"] += 1
            if not peer.is_suspect:
                peer.is_suspect = True
                log.warning("dropping packets from %s:%d, which is not host %d (%s)", ip, port, host, self.hosts[host])
        return False

    def _note(self, packet: Packet) -> bool:
        """Counts lost packets by the gaps in the sequence. False for a straggler from the sender's earlier life."""
        peer = self._peer(packet.sender)
        if packet.life != peer.life:
            if packet.life < peer.life and self.silent_s(packet.sender) < _LOOK_UP_EVERY_S:
                return False
            peer.life, peer.next_in, peer.gaps = packet.life, packet.sequence, 0
            self.on_new_life(packet.sender)
        skipped = packet.sequence - peer.next_in if packet.sequence >= peer.next_in else -min(peer.gaps, 1)
        peer.gaps += skipped
        self._counts["packets_lost"] += skipped
        peer.next_in = max(peer.next_in, packet.sequence + 1)
        peer.heard_s = self.clock()
        return True
