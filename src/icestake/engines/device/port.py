"""A serial port or UDP socket that carries lines of text, and may vanish and come back at any time."""

import errno
import logging
import os
import socket
import termios
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial
from urllib.parse import urlsplit

import serial

from icestake.engines.device.config import UDP

RETRY_S = 0.5
LONGEST_LINE = 1 << 18  # holds the largest frame that a data sheet allows
_READ_BYTES = 1 << 16
_LOOK_UP_S = 0.05  # that the device waits for a name server at each try

log = logging.getLogger(__name__)


def _cause(error: Exception) -> str:
    number = getattr(error, "errno", None) or 0
    if number == errno.EAGAIN:
        return "another program has locked it"
    return os.strerror(number) if number > 0 else str(error)


def _in_background(act: Callable[[], list]) -> Future[list]:
    """An executor's thread would hold up the program's exit."""
    answer: Future[list] = Future()

    def run() -> None:
        try:
            answer.set_result(act())
        except (OSError, ValueError) as error:
            answer.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return answer


class Lines:
    """Cuts a stream into lines that begin with `$`. Noise costs only the line that it falls in."""

    def __init__(self) -> None:
        self._rest = b""

    def feed(self, data: bytes) -> list[bytes]:
        *lines, rest = (self._rest + data).split(b"\n")
        self._rest = rest[-LONGEST_LINE:]
        return [b"$" + each.partition(b"\r")[0] for line in lines for each in line.split(b"$")[1:]]


class Port:
    """Never waits and never raises. What cannot be written at once is lost, as it might be on the air."""

    def __init__(self, role: str, name: str, baud: int) -> None:
        self._role, self._name, self._baud = role, name, baud
        self._device: serial.Serial | socket.socket | None = None
        self._lines = Lines()
        self._retry_s = 0.0
        self._looking_up: Future[list] | None = None
        self.problem: str | None = None  # why it last failed, until it delivers again

    @property
    def is_open(self) -> bool:
        return self._device is not None

    def fileno(self) -> int:
        assert self._device is not None
        return self._device.fileno()

    def connect(self) -> bool:
        """True if the port has just been opened."""
        if self.is_open or time.monotonic() < self._retry_s:
            return False
        try:
            if self._name.startswith(UDP):
                self._open_socket()
            else:
                self._device = serial.Serial(self._name, self._baud, timeout=0, exclusive=True)
        except (OSError, ValueError, termios.error) as error:
            self._fail(_cause(error))
        return self.is_open

    def read(self) -> list[bytes]:
        """Only for a port that is ready to be read."""
        try:
            data = os.read(self.fileno(), _READ_BYTES)
        except BlockingIOError:
            return []
        except OSError as error:
            self._fail(_cause(error))
            return []
        if not data and isinstance(self._device, serial.Serial):
            self._fail("it was unplugged")
        elif self.problem:
            log.info("the %s at %s is back", self._role, self._name)
            self.problem = None
        return self._lines.feed(data)

    def write(self, line: bytes) -> None:
        try:
            if self.is_open:
                os.write(self.fileno(), line)
        except BlockingIOError:
            pass
        except OSError as error:
            self._fail(_cause(error))

    def discard_unsent(self) -> None:
        try:
            if isinstance(self._device, serial.Serial):
                self._device.reset_output_buffer()
        except (OSError, termios.error):
            self._fail("it was unplugged")

    def close(self) -> None:
        device, self._device, self._lines = self._device, None, Lines()
        if device is not None:
            device.close()

    def _open_socket(self) -> None:
        url = urlsplit(self._name)
        look_up = partial(socket.getaddrinfo, url.hostname, url.port, type=socket.SOCK_DGRAM)
        try:
            found = look_up(flags=socket.AI_NUMERICHOST)
        except socket.gaierror:
            self._looking_up = answer = self._looking_up or _in_background(look_up)
            if not wait([answer], _LOOK_UP_S).done:
                raise TimeoutError("its name is still being looked up") from None
            self._looking_up = None
            found = answer.result()
        family, kind, _, _, where = found[0]
        self._device = socket.socket(family, kind)
        self._device.setblocking(False)
        self._device.connect(where)
        if self._device.getsockname() == self._device.getpeername():  # it was lent the port of a radio that is down
            raise ConnectionRefusedError(errno.ECONNREFUSED, "it would hear only itself")

    def _fail(self, problem: str) -> None:
        self.close()
        self._retry_s = time.monotonic() + RETRY_S
        if problem != self.problem:
            log.warning("no %s at %s: %s; going on without it", self._role, self._name, problem)
        self.problem = problem
