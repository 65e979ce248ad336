"""The devices' ends of the ports that a real stake opens."""

import errno
import os
import random
import socket
import termios
import tty
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from pynmeagps import GET, NMEAMessage

from icestake.engines.device.port import Lines
from icestake.engines.device.radio import pack, unpack

LOOPBACK = "127.0.0.1"
_DATAGRAM_BYTES = 1 << 16
# Systems lend higher ports to clients, such as the stakes, which would then keep a stopped air from starting again.
_PORTS = range(20_000, 32_768)


def _bind(end: socket.socket, numbers: list[int]) -> None:
    """To the first that is free."""
    for number in numbers:
        try:
            return end.bind((LOOPBACK, number))
        except OSError as error:
            if error.errno != errno.EADDRINUSE or number == numbers[-1]:
                end.close()
                raise


class RadioPort:
    """A UDP socket on loopback. It answers to wherever the last `ADDR` came from."""

    def __init__(self, number: int = 0) -> None:
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        _bind(self._socket, [number] if number else random.sample(_PORTS, len(_PORTS)))
        self._socket.setblocking(False)
        self.number: int = self._socket.getsockname()[1]
        self._owner: tuple[str, int] | None = None

    def fileno(self) -> int:
        return self._socket.fileno()

    def read(self) -> list[list[str]]:
        """The fields of each sound line that waits."""
        lines = []
        with suppress(BlockingIOError):
            while True:
                datagram, sender = self._socket.recvfrom(_DATAGRAM_BYTES)
                for line in Lines().feed(datagram):
                    with suppress(ValueError):
                        lines.append(fields := unpack(line))
                        if fields[0] == "ADDR":
                            self._owner = sender
        return lines

    def write(self, *fields: object) -> None:
        if self._owner:
            with suppress(OSError):
                self._socket.sendto(pack(*fields), self._owner)

    def close(self) -> None:
        self._socket.close()


class SensorPort:
    """A pseudo-terminal under a fixed name, as a serial port has under /dev/serial/by-id."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._near, self._far = os.openpty()
        tty.setraw(self._far)
        os.set_blocking(self._near, False)
        path.unlink(missing_ok=True)
        path.symlink_to(os.ttyname(self._far))

    def write(self, line: bytes) -> None:
        try:
            os.write(self._near, line)
        except BlockingIOError:  # nobody reads it
            termios.tcflush(self._far, termios.TCIFLUSH)

    def close(self) -> None:
        self._path.unlink(missing_ok=True)
        os.close(self._near)
        os.close(self._far)


def rmc(longitude: float, latitude: float, time: datetime) -> bytes:
    """The date, without which no stake takes a reading."""
    dated = {"time": time.time(), "date": time.date(), "status": "A", "posMode": "A", "navStatus": "V"}
    return NMEAMessage("GN", "RMC", GET, hpnmeamode=True, **dated, **_place(longitude, latitude)).serialize()


def _place(longitude: float, latitude: float) -> dict[str, Any]:
    return {"lat": latitude, "NS": "NS"[latitude < 0], "lon": longitude, "EW": "EW"[longitude < 0]}


def gga(longitude: float, latitude: float, time: datetime) -> bytes:
    """A plain fix from nine satellites."""
    place = _place(longitude, latitude)
    fix = NMEAMessage("GN", "GGA", GET, hpnmeamode=True, time=time.time(), quality=1, numSV=9, HDOP=0.9, **place)
    return fix.serialize()
