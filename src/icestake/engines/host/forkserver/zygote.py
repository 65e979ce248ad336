"""Where stake processes come from: a fresh interpreter that loads the stake's code once and never sees a scenario.

The zygote forks a nursery for each link emulator, and a nursery forks that emulator's stakes. A stake's process id
stays reserved until its emulator has it reaped, so a signal can never reach a stranger.
"""

import gc
import importlib
import os
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Callable, Sequence
from functools import partial

from icestake.engines.host import system
from icestake.engines.host.forkserver import heap, stake_process

_NUMBER = struct.Struct("<i")
_FD_BYTES = socket.CMSG_SPACE(_NUMBER.size)
_FORK = 0  # a request to fork; any other is the id of a process to reap
_FIRST_MODULE = "icestake.engines.host.forkserver.loading"  # which calls `main`
_ONE_THREAD = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
# Each message is a buffer shrunk to its own size. Freed, they would fill glibc's cache of every size, for good.
_NO_MALLOC_CACHE = "glibc.malloc.tcache_count=0"


def start_zygote(stake_module: str, ends: Sequence[socket.socket]) -> subprocess.Popen[bytes]:
    """Starts a zygote that serves a nursery on each socket, and ends when they all have."""
    fds = [end.fileno() for end in ends]
    tunables = ":".join(filter(None, (_NO_MALLOC_CACHE, os.environ.get("GLIBC_TUNABLES"))))
    return subprocess.Popen(
        [sys.executable, "-P", "-m", _FIRST_MODULE, stake_module, str(os.getpid()), *map(str, fds)],
        env=os.environ | dict.fromkeys(_ONE_THREAD, "1") | {"GLIBC_TUNABLES": tunables},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        pass_fds=fds,
    )


class Nursery:
    """An emulator's handle on the parent of its stakes. Raises `ConnectionError` if that has died."""

    def __init__(self, end: socket.socket) -> None:
        self._socket = end
        self._answer()  # sent once the zygote is warm

    def spawn(self) -> tuple[int, socket.socket]:
        """A new process that knows nothing yet, and the socket that it listens to."""
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(self._socket, [_NUMBER.pack(_FORK)], [theirs.fileno()])
        pid = self._answer()
        if pid < 0:
            ours.close()
            raise OSError(-pid, f"cannot fork a stake: {os.strerror(-pid)}")
        return pid, ours

    def reap(self, pid: int) -> int:
        """Waits for a killed stake to be gone. Returns its exit code, or minus the signal that ended it."""
        self._socket.send(_NUMBER.pack(pid))
        return self._answer()

    def _answer(self) -> int:
        if not (answer := self._socket.recv(_NUMBER.size)):
            raise ConnectionError("the parent of the stake processes has died")
        return int(_NUMBER.unpack(answer)[0])


def _serve(fd: int, live: Callable[[int], None]) -> None:
    system.set_name("nursery")
    end = socket.socket(fileno=fd)
    children: set[int] = set()
    try:
        end.send(_NUMBER.pack(0))
        while (request := end.recvmsg(_NUMBER.size, _FD_BYTES))[0]:  # `recv_fds` would cost each child pages
            (pid,) = _NUMBER.unpack(request[0])
            if pid == _FORK:
                answer = _fork_stake(_NUMBER.unpack(request[1][0][2])[0], fd, live)
                children.add(answer)
            else:
                answer = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
                children.remove(pid)
            end.send(_NUMBER.pack(answer))
    except ConnectionError:
        pass  # the emulator has died
    living = [pid for pid in children if pid > 0]
    for pid in living:
        os.kill(pid, signal.SIGKILL)
    for pid in living:
        os.waitpid(pid, 0)


def _fork_stake(fd: int, end_fd: int, live: Callable[[int], None]) -> int:
    try:
        return system.fork_lightly(partial(live, fd), end_fd)
    except OSError as error:
        return -(error.errno or 1)
    finally:
        os.close(fd)


def main(stake_module: str, parent: str, *fds: str) -> None:
    system.die_with(int(parent))
    system.leave_signals_to_supervisor()
    gc.disable()  # loading makes little garbage, and much to look through
    code = importlib.import_module(stake_module)
    script = code.warm_up()
    heap.settle(partial(stake_process.rehearse, code.Stake, script))
    gc.enable()
    system.set_name("zygote")
    snapshot = getattr(code, "snapshot", None)  # a stand-in for the stake needs none
    kept_fds = snapshot.take() if snapshot else ()
    live = partial(
        stake_process.serve, make_stake=code.Stake, shed=snapshot.restore if snapshot else int, script=script
    )
    nurseries = [system.fork(partial(_serve, fd, live), fd, *kept_fds, frees_numbers=True) for fd in map(int, fds)]
    for fd in fds:
        os.close(int(fd))
    for pid in nurseries:
        os.waitpid(pid, 0)
    os._exit(0)
