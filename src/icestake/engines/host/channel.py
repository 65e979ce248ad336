"""Messages between one machine's own processes. They travel on socket pairs, which nobody else can connect to."""

import os
import pickle
import select
import socket
import struct
from collections.abc import Callable, Iterator
from typing import Any

_LENGTH = struct.Struct("<I")
_READ_BYTES = 1 << 16
TURN_S = 0.01  # a handler that serves requests makes way for the others after this long


def encode(message: object) -> bytes:
    body = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return _LENGTH.pack(len(body)) + body


def send(fd: int, message: object) -> None:
    """Sends on a blocking socket."""
    data = encode(message)
    while data:
        data = data[os.write(fd, data) :]


def receive(fd: int) -> Iterator[Any]:
    """The messages on a blocking socket, until it closes."""
    buffer = bytearray()
    while data := os.read(fd, 4096):
        buffer += data
        yield from _whole_messages(buffer)


def _whole_messages(buffer: bytearray) -> Iterator[Any]:
    while len(buffer) >= _LENGTH.size:
        end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
        if len(buffer) < end:
            return
        message = pickle.loads(buffer[_LENGTH.size : end])
        del buffer[:end]
        yield message


class Loop:
    """Calls a handler for each file that is ready."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._unfinished: dict[int, int] = {}

    def watch(self, fd: int, handler: Callable[[int], None]) -> None:
        self._handlers[fd] = handler
        self.epoll.register(fd, select.EPOLLIN)

    def forget(self, fd: int) -> None:
        del self._handlers[fd]
        self.epoll.unregister(fd)

    def resume(self, fd: int) -> None:
        """The next `poll` calls this file's handler without waiting, since it has work left."""
        self._unfinished[fd] = select.EPOLLIN

    def poll(self, timeout_s: float) -> None:
        ready, self._unfinished = self._unfinished, {}
        ready.update(self.epoll.poll(0.0 if ready else max(timeout_s, 0.0)))
        for fd, events in ready.items():
            if handler := self._handlers.get(fd):
                handler(events)

    def close(self) -> None:
        self.epoll.close()


class Channel:
    """The end of a socket pair that never blocks, whatever the other end does.

    A message is a tuple whose first item names a method of `listener`, which is called with the rest.
    `listener.closed()` is called if the other end goes away.
    """

    def __init__(self, loop: Loop, end: socket.socket, listener: Any) -> None:
        end.setblocking(False)
        self._loop, self._socket, self._listener = loop, end, listener
        self._incoming, self._outgoing = bytearray(), bytearray()
        self.is_open = True
        loop.watch(end.fileno(), self._ready)

    @property
    def backlog_bytes(self) -> int:
        return len(self._outgoing)

    def send(self, *message: object) -> None:
        if not self.is_open:
            return
        was_empty = not self._outgoing
        self._outgoing += encode(message)
        if was_empty and not self._flush():
            self._loop.epoll.modify(self._socket, select.EPOLLIN | select.EPOLLOUT)

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self._loop.forget(self._socket.fileno())
            self._socket.close()

    def _flush(self) -> bool:
        try:
            del self._outgoing[: self._socket.send(self._outgoing)]
        except BlockingIOError:
            pass
        except ConnectionError:
            self._outgoing.clear()  # the next read reports the end
        return not self._outgoing

    def _ready(self, events: int) -> None:
        if events & select.EPOLLOUT and self._flush():
            self._loop.epoll.modify(self._socket, select.EPOLLIN)
        try:
            data = self._socket.recv(_READ_BYTES)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if not data:
            self.close()
            self._listener.closed()
            return
        self._incoming += data
        for name, *arguments in _whole_messages(self._incoming):
            if self.is_open:
                getattr(self._listener, name)(*arguments)
