"""Carries long packets over TCP, on the port number of the host's UDP socket, for bulk copies.

They are sealed, numbered and taken just as datagrams are, so a connection proves nothing and needs no greeting. It runs
one way, and is only ever a short cut: where it cannot be had, its user falls back on datagrams.
"""

import logging
import math
import socket
import struct
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from icestake.engines.host.channel import Loop
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import LONG_BODY_BYTES, PACKET_BYTES, Kind
from icestake.engines.host.transport.platform import listening_ip

log = logging.getLogger(__name__)

_LENGTH = struct.Struct("<I")
_MOST_BYTES = LONG_BODY_BYTES + PACKET_BYTES
_MOST_INCOMING = 64
_IDLE_S, _AGAIN_S = 10.0, 5.0


@dataclass(eq=False)
class _Connection:
    end: socket.socket
    ip: str
    used_s: float
    buffer: bytearray = field(default_factory=bytearray)


class Streams:
    def __init__(self, loop: Loop, network: Network) -> None:
        self._loop, self._network, self._ip = loop, network, listening_ip(network.address)
        self._outgoing: dict[int, _Connection] = {}
        self._incoming: list[_Connection] = []
        self._failed_s: dict[int, float] = {}
        self._listener: socket.socket | None = None
        try:
            self._listener = socket.create_server((self._ip, network.address.port))
            self._listener.setblocking(False)
            loop.watch(self._listener.fileno(), self._accept)
        except OSError as error:
            log.warning("cannot listen on TCP at %s (%s), so long logs will come slowly", network.address, error)

    def is_open(self, host: int) -> bool:
        """If not, it starts to connect."""
        if host not in self._outgoing and self._network.clock() - self._failed_s.get(host, -math.inf) >= _AGAIN_S:
            self._connect(host)
        with suppress(KeyError, OSError):
            return bool(self._outgoing[host].end.getpeername())
        return False

    def send(self, host: int, kind: Kind, body: bytes) -> None:
        """It may be lost, as a datagram may. The caller must bound what is on its way."""
        if connection := self._outgoing.get(host):
            sealed = self._network.seal_long(host, kind, body)
            connection.buffer += _LENGTH.pack(len(sealed)) + sealed
            self._flush(host, connection)

    def give_up(self, host: int) -> None:
        """For a while."""
        self._failed_s[host] = self._network.clock()
        if connection := self._outgoing.pop(host, None):
            connection.end.close()

    def work(self) -> None:
        now_s = self._network.clock()
        for host, connection in list(self._outgoing.items()):
            if now_s - connection.used_s > _IDLE_S / 2:  # before the other end does
                self.give_up(host)
                del self._failed_s[host]
            elif connection.buffer:
                self._flush(host, connection)
        for connection in [each for each in self._incoming if now_s - each.used_s > _IDLE_S]:
            self._hang_up(connection)

    def close(self) -> None:
        for connection in (*self._outgoing.values(), *self._incoming):
            connection.end.close()
        if self._listener:
            self._listener.close()

    def _connect(self, host: int) -> None:
        self._failed_s[host] = now_s = self._network.clock()
        if target := self._network.target_of(host):
            with suppress(OSError):
                end = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                self._outgoing[host] = _Connection(end, target[0], now_s)
                end.bind((self._ip, 0))
                end.connect_ex(target)

    def _flush(self, host: int, connection: _Connection) -> None:
        try:
            del connection.buffer[: connection.end.send(connection.buffer)]
            connection.used_s = self._network.clock()
        except BlockingIOError:
            pass
        except OSError:
            self.give_up(host)

    def _accept(self, _: int) -> None:
        assert self._listener
        with suppress(OSError):
            end, (ip, _) = self._listener.accept()
            end.setblocking(False)
            if len(self._incoming) >= _MOST_INCOMING:
                self._hang_up(min(self._incoming, key=lambda each: each.used_s))
            self._incoming.append(connection := _Connection(end, ip, self._network.clock()))
            self._loop.watch(end.fileno(), partial(self._read, connection))

    def _read(self, connection: _Connection, _: int) -> None:
        """About one packet at a time, so that clients and the clock get their turns."""
        buffer = connection.buffer
        try:
            buffer += (data := connection.end.recv(_MOST_BYTES))
        except BlockingIOError:
            return
        except OSError:
            data = b""
        is_sound = bool(data)
        while is_sound and len(buffer) >= _LENGTH.size:
            end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
            if len(buffer) < end <= _MOST_BYTES:
                return
            is_sound = end <= _MOST_BYTES and self._network.take_long(bytes(buffer[_LENGTH.size : end]), connection.ip)
            connection.used_s = self._network.clock()
            del buffer[:end]
        if not is_sound:
            self._hang_up(connection)

    def _hang_up(self, connection: _Connection) -> None:
        self._incoming.remove(connection)
        self._loop.forget(connection.end.fileno())
        connection.end.close()
