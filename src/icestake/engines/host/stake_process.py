"""A stake's own process: one thread that waits on one socket. Messages are plain tuples, which pickle fastest."""

import os
import sqlite3
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from icestake.engines.host import channel, system
from icestake.errors import UserError
from icestake.stake.disk import DiskError
from icestake.stake.ports import Fix, Frame, Reading, StakeConfig
from icestake.storage.sqlite import SqliteDisk

Row = tuple[Any, ...]


class StakeProcess:
    """Each public method serves the message of that name."""

    def __init__(self, fd: int, make_stake: Callable[..., Any]) -> None:
        self._fd = fd
        self._make_stake = make_stake
        self._estimate: Row | None = None
        self._is_ranging = False
        self._put_off: list[Row] = []

    def handle(self, message: Row) -> None:
        if self._is_ranging and message[0] != "ranged":
            self._put_off.append(message)  # the stake takes nothing else between `listen` and `speak`
            return
        getattr(self, message[0])(*message[1:])
        while self._put_off and not self._is_ranging:
            self.handle(self._put_off.pop(0))

    def boot(self, config: StakeConfig, path: str, now_s: float) -> None:
        system.set_name(f"stake {config.id}")
        self._disk = SqliteDisk(Path(path))
        self._stake = self._make_stake(config, self._disk, now_s)
        self._send("booted")

    def wake(self, now_s: float, frames: Sequence[Row], fixes: Sequence[Row]) -> None:
        peers = self._stake.listen(now_s, list(map(Frame._make, frames)), list(map(Fix._make, fixes)))
        if peers:
            self._is_ranging = True
            self._send("wants_ranges", peers)
        else:
            self.ranged([])

    def ranged(self, ranges_m: Sequence[float | None]) -> None:
        self._is_ranging = False
        payloads, estimate, acks, notes = self._stake.speak(ranges_m)
        self._estimate = (*estimate[:-1], tuple(map(tuple, estimate.region)))
        self._send("spoke", payloads, self._estimate, list(map(tuple, acks)), notes)

    def ask(self, ticket: int) -> None:
        self._send("answered", ticket, self._estimate, os.getpid())

    def submit(self, ticket: int, now_s: float, key: str, peer: int, range_m: float) -> None:
        reading, refusal = None, ""
        try:
            if self._stake.submit(now_s, key, peer, range_m):
                reading = self._disk.find(key)
        except UserError as error:
            refusal = str(error)
        except DiskError:
            pass  # not acknowledged; the client asks again
        self._send("submitted", ticket, reading and tuple(reading), refusal)

    def restore(self, readings: Sequence[Row]) -> None:
        self._send("restored", self._stake.restore(list(map(Reading._make, readings))))

    def stop(self) -> None:
        self._disk.close()
        os._exit(0)

    def _send(self, *message: object) -> None:
        channel.send(self._fd, message)


def serve(fd: int, make_stake: Callable[..., Any]) -> None:
    """Runs a stake until its socket closes. An exception ends it, and the emulator logs the traceback."""
    process = StakeProcess(fd, make_stake)
    with suppress(ConnectionError):
        try:
            for message in channel.receive(fd):
                process.handle(message)
        except Exception:
            channel.send(fd, ("failed", traceback.format_exc()))


def warm_up() -> None:
    """Has SQLite set itself up before the fork, so that stakes share those pages."""
    sqlite3.connect(":memory:").close()
