"""A host's UDP socket, and what it knows of the few machines that it talks to. Nothing here waits for them."""

import logging
import math
import socket
import struct
import threading
import time
import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from icestake.engines.host import packets
from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import Loop
from icestake.engines.host.packets import Kind, Packet
from icestake.errors import UserError

log = logging.getLogger(__name__)

_BUFFER_BYTES = 4 << 20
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
)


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


class Network:
    def __init__(
        self, loop: Loop, hosts: Sequence[Address], index: int, key: bytes, beat_s: float, counts: Counter[str]
    ) -> None:
        self.hosts, self.index, self.beat_s = hosts, index, beat_s
        self.name = f"{packets.run_key(key).hex()[:24]}-host{index}"  # the same in each life, and in no other run
        self.life = time.time_ns() // 1000
        self.watched: set[int] = set()  # these get a packet at least every `beat_s`, and answer in kind
        self.handlers: dict[int, Callable[[int, bytes], None]] = {
            Kind.BEAT: lambda host, body: None,
            Kind.PING: lambda host, body: self.send(host, Kind.PONG),
            Kind.PONG: lambda host, body: None,
        }
        self.on_new_life: Callable[[int], None] = lambda host: None
        self._key, self._counts = key, counts
        self._peers: dict[int, Peer] = {}
        self._socket = listen(hosts[index])
        loop.watch(self._socket.fileno(), self._read)

    def send(self, host: int, kind: Kind, body: bytes = b"") -> None:
        peer = self._peer(host)
        peer.sent_s = time.monotonic()
        if peer.sent_s - max(peer.heard_s, peer.looked_up_s) > _LOOK_UP_EVERY_S or not peer.ips:
            self._look_up(host, peer)
        if not peer.ips:
            return
        datagram = packets.seal(self._key, host, Packet(kind, self.index, self.life, peer.next_out, body))
        peer.next_out += 1
        with suppress(OSError):  # the receiver sees the gap, and counts it
            self._socket.sendto(datagram, (peer.ips[0], self.hosts[host].port))
            self._counts["packets_sent"] += 1
            self._counts["bytes_sent"] += len(datagram) + _IP_UDP_BYTES

    def beat(self) -> None:
        now_s = time.monotonic()
        for host in self.watched:
            if now_s - self._peer(host).sent_s >= self.beat_s:
                self.send(host, Kind.BEAT)

    def silent_s(self, host: int) -> float:
        """How long ago the host was last heard."""
        return time.monotonic() - self._peer(host).heard_s

    def life_of(self, host: int) -> int:
        return self._peer(host).life

    def close(self) -> None:
        self._socket.close()

    def _peer(self, host: int) -> Peer:
        return self._peers.get(host) or self._peers.setdefault(host, Peer())

    def _look_up(self, host: int, peer: Peer) -> None:
        """Finds the host's addresses in the background: a name server may be slow, and a new machine may have moved."""

        def work() -> None:
            peer.ips = ips_of(self.hosts[host].name) or peer.ips
            if not peer.ips and not peer.is_suspect:
                peer.is_suspect = True
                log.warning("host %d: the name %s is unknown; trying again", host, self.hosts[host].name)

        if time.monotonic() - peer.looked_up_s > _LOOK_UP_EVERY_S:
            peer.looked_up_s = time.monotonic()
            threading.Thread(target=work, daemon=True).start()

    def _read(self, _: int) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                datagram, source = self._socket.recvfrom(packets.PACKET_BYTES + 1)
            except OSError:
                return
            if datagram.startswith(packets.NEWCOMER):
                continue
            packet = packets.unseal(self._key, self.index, datagram)
            if not packet or packet.sender >= len(self.hosts) or packet.kind not in self.handlers:
                self._counts["packets_foreign"] += 1
                self._note_stranger(*source)
            elif self._is_from(packet.sender, *source) and self._note(packet):
                self._counts["packets_received"] += 1
                self._counts["bytes_received"] += len(datagram) + _IP_UDP_BYTES
                if packet.kind not in _FOR_CLIENTS:
                    self.watched.add(packet.sender)
                try:
                    self.handlers[packet.kind](packet.sender, packet.body)
                except (ValueError, struct.error, zlib.error):
                    self._counts["packets_foreign"] += 1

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
        peer.heard_s = time.monotonic()
        return True


def ips_of(name: str) -> tuple[str, ...]:
    try:
        return tuple(socket.gethostbyname_ex(name)[2])
    except OSError:
        return ()


def listen(address: Address) -> socket.socket:
    """Listens on the listed address, which is then also the source of our packets, or else on all of them."""
    if not (ips := ips_of(address.name)):
        raise UserError(f"this host's name, {address.name}, is unknown here")
    end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    end.setblocking(False)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        end.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    # Debian gives a machine's own name a loopback address, which other machines cannot reach.
    is_alias = ips[0].startswith("127.") and address.name not in (ips[0], "localhost")
    try:
        end.bind(("0.0.0.0" if is_alias else ips[0], address.port))
    except OSError as error:
        end.close()
        raise UserError(
            f"cannot listen on {address}: {error.strerror}; is --index right, and is the port free?"
        ) from error
    return end
