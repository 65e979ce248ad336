"""A virtual clock for real devices, on which a test has the same outcome on any machine, however busy.

One process runs at a time, until it waits. It then hands the test its deadline and the descriptors that it waits for.
The first that is ready runs next, and if none is, the clock jumps to the first deadline. All chance is seeded, and
`pytest --draws` draws it again. As a program, this is the `icestake` command on that clock.
"""

import math
import os
import random
import select
import selectors
import signal
import socket
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import patch

START = datetime(2026, 7, 3, 9, tzinfo=UTC)
PROGRAM = sys.executable, __file__
_UP_S = 1e5  # every computer has been on for so long at the start
_TICK_S = 2**-16  # a wait ends on a tick, so that rounding cannot keep the clock from moving
_TIME = struct.Struct("d")
_LINE, _NOW, _SEED = "ICESTAKE_TEST_LINE", "ICESTAKE_TEST_NOW", "ICESTAKE_TEST_SEED"


def _due_s(now_s, timeout_s):
    return math.inf if timeout_s is None else now_s + math.ceil(max(timeout_s, 0) / _TICK_S) * _TICK_S


def _ready(descriptors):
    poll = select.poll()
    for each in descriptors:
        poll.register(each, select.POLLIN)
    return {each for each, _ in poll.poll(0)}


def _timepieces(now_s):
    return {"time": lambda: START.timestamp() + now_s(), "clock_gettime": lambda _: _UP_S + now_s()}


def _chance(seed):
    """In the place of the system's, for keys, names and secrets."""
    draw = random.Random(seed).randbytes
    return patch("os.urandom", draw), patch("random._urandom", draw)


class Member(subprocess.Popen):
    """A process that runs only in its turn, except that several may load their code at once."""

    def __init__(self, clock, arguments, seed, **streams):
        self._clock, self.due_s, self.awaited = clock, None, []  # it has no deadline while it runs
        self._line, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        told = {"OPENBLAS_NUM_THREADS": "1", _LINE: str(far.fileno()), _NOW: repr(clock.now_s), _SEED: seed}
        with far:
            command = [*PROGRAM, *map(str, arguments)]
            super().__init__(command, env=os.environ | told, pass_fds=[far.fileno()], **streams)

    def settle(self):
        """Until it waits or has ended."""
        if self.due_s is None:
            message = b""
            with suppress(ConnectionResetError):
                message, self.awaited, *_ = socket.recv_fds(self._line, _TIME.size, 250)
            if message:
                (self.due_s,) = _TIME.unpack(message)
            else:
                self._leave()

    def resume(self):
        self._let_go()
        self._line.send(_TIME.pack(self._clock.now_s))
        self.settle()

    def send_signal(self, number):
        """Returns once that has ended it."""
        self._clock.settle()
        self.end(number)

    def end(self, number):
        super().send_signal(number)
        self._leave()

    def _let_go(self):
        for each in self.awaited:
            os.close(each)
        self.due_s, self.awaited = None, []

    def _leave(self):
        self.wait()
        self._let_go()
        self._line.close()
        self.due_s = math.inf


class SharedClock:
    """`now_s` counts seconds of the wall from `START`. It passes only in `wait`."""

    def __init__(self, seed):
        self.now_s, self.members, self._seed = 0.0, [], seed

    def launch(self, *arguments, **streams):
        """Its output must go to files, since nobody could read a pipe during its turn."""
        self.members.append(member := Member(self, arguments, f"{self._seed} {len(self.members)}", **streams))
        return member

    def settle(self):
        for member in self.members:
            member.settle()

    def wait(self, timeout_s, readers=()):
        """The members run for so long, or until one of these descriptors can be read."""
        until_s = _due_s(self.now_s, timeout_s)
        self.settle()
        while True:
            ready = _ready([*readers, *(each for member in self.members for each in member.awaited)])
            if ready.intersection(readers):
                return
            due = (each for each in self.members if each.due_s <= self.now_s or ready.intersection(each.awaited))
            if member := next(due, None):
                member.resume()
            elif self.now_s < until_s:
                self.now_s = min([until_s, *(each.due_s for each in self.members)])
            else:
                return


def seed_of_the_draw():
    from icestake.world import draws

    return sum(map(int, draws._SALTS.values()))


@contextmanager
def shared_clock():
    """This process reads the date from it too. At the end, every member is killed."""
    clock = SharedClock(seed := seed_of_the_draw())
    with ExitStack() as stack:
        for each in patch.multiple(time, **_timepieces(lambda: clock.now_s)), *_chance(seed):
            stack.enter_context(each)
        try:
            yield clock
        finally:
            for member in clock.members:
                member.end(signal.SIGKILL)


def _take_over():
    """The time is kept in the environment, where the next release finds it after a handover."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    from icestake.engines.air import ports
    from icestake.engines.device import handover, printer

    glance, read_into, new_random = select.select, socket.SocketIO.readinto, random.Random

    def now_s():
        return float(os.environ[_NOW])

    def wait(readers, writers, others, timeout_s=None):
        due_s = _due_s(now_s(), timeout_s)
        while not any(ready := glance(readers, writers, others, 0)) and now_s() < due_s:
            with socket.fromfd(int(os.environ[_LINE]), socket.AF_UNIX, socket.SOCK_SEQPACKET) as line:
                awaited = [each if isinstance(each, int) else each.fileno() for each in readers]
                socket.send_fds(line, [_TIME.pack(due_s)], awaited)
                message = line.recv(_TIME.size) or sys.exit("the test that kept the clock has gone")
            os.environ[_NOW] = repr(*_TIME.unpack(message))
        return ready

    def read_in_turn(file, buffer):
        if not wait([file], [], [], file._sock.gettimeout())[0]:
            raise TimeoutError
        return read_into(file, buffer)

    vars(time).update(_timepieces(now_s), monotonic=now_s)
    select.select, selectors.SelectSelector._select = wait, staticmethod(wait)
    selectors.DefaultSelector, socket.SocketIO.readinto = selectors.SelectSelector, read_in_turn
    printer.PATIENCE_S = handover.PROBE_S = None  # these wait for a thread and a child, which the clock does not know

    for each in _chance(f"{os.environ[_SEED]} {now_s()}"):
        each.start()
    random.seed(os.urandom(16))
    Ed25519PrivateKey.generate = lambda: Ed25519PrivateKey.from_private_bytes(os.urandom(32))
    ports.random = new_random()  # or two tests at once would want the same ports
    seeded = SimpleNamespace(Random=lambda: new_random(os.urandom(16)))
    patch("icestake.engines.device.updates.random", seeded).start()


if __name__ == "__main__":
    _take_over()

    from icestake.cli import main

    main()
