"""The few things asked of Linux directly."""

import ctypes
import math
import os
import signal
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_NICENESS = 5
_libc = ctypes.PyDLL(None, use_errno=True)
_prctl, _fork = _libc.prctl, _libc.fork  # looked up here, and not in each of thousands of children


def die_with(parent: int) -> None:
    """Has the kernel kill this process, even a stopped one, when its parent ends for any reason."""
    _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent:
        os._exit(1)


def set_name(name: str) -> None:
    """Names this process for `ps` and `top`, which show 15 bytes."""
    _prctl(_PR_SET_NAME, name.encode())


def leave_signals_to_supervisor() -> None:
    """Terminals and launchers signal a whole process group. Only the supervisor reacts, and ends the rest in order."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)


def give_way(pid: int) -> None:
    """Lets others have the CPU before this process and its later children, which no longer interrupt their waker."""
    with suppress(OSError):
        os.setpriority(os.PRIO_PROCESS, pid, os.getpriority(os.PRIO_PROCESS, pid) + _NICENESS)
        os.sched_setscheduler(pid, os.SCHED_BATCH, os.sched_param(0))


def runnable() -> float:
    """How many of the machine's processes are running or waiting for a core."""
    try:
        with open("/proc/loadavg", "rb", buffering=0) as file:
            return int(file.read(100).split()[3].partition(b"/")[0])
    except OSError:
        return math.inf


def fork(work: Callable[[], None], *keep_fds: int, frees_numbers: bool = False) -> int:
    """Runs `work` in a child that dies with this process, and keeps only the standard streams and these files.

    Inherited objects may still use the other files' numbers, so no new file gets one unless it `frees_numbers`.
    """
    parent = os.getpid()
    if pid := os.fork():
        return pid
    unwanted = set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, *keep_fds}

    def reserve_and_work() -> None:
        useless = os.open(os.devnull, os.O_RDONLY)
        for fd in unwanted - {useless}:
            os.dup2(useless, fd, inheritable=False)
        work()

    _live(work if frees_numbers else reserve_and_work, parent, unwanted)


def fork_lightly(work: Callable[[], None], close_fd: int) -> int:
    """Like `fork`, for a process that has never had a second thread, and has one file to keep from its child.

    Python's own preparations for a fork concern threads, and make the child copy 400 KiB. They are left out.
    """
    parent = os.getpid()
    if (pid := _fork()) < 0:
        raise OSError(ctypes.get_errno(), "fork failed")
    if pid:
        return pid
    _live(work, parent, (close_fd,))


def _live(work: Callable[[], None], parent: int, close_fds: Iterable[int]) -> NoReturn:
    status = 1
    try:
        die_with(parent)
        for fd in close_fds:
            os.closerange(fd, fd + 1)  # unlike `close`, it passes over one that is closed already
        work()
        status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def is_stopped(pid: int) -> bool:
    """Whether a signal or a debugger has frozen the process."""
    return _state(pid) in (b"T", b"t")


def is_asleep(pid: int) -> bool:
    """Whether it waits for something other than a core, its disk or a signal to go on."""
    return _state(pid) == b"S"


def _state(pid: int) -> bytes:
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            return file.read(100).rpartition(b")")[2][1:2]
    except OSError:
        return b""


def cpu_s(pid: int) -> float:
    """The CPU time that a process has used. 0 if it is gone."""
    try:
        return time.clock_gettime(~pid << 3 | 2)  # as in clock_getcpuclockid(3)
    except OSError:
        return 0.0


def memory_bytes(pid: int) -> int:
    """The process's proportional share of resident memory, and its page tables. 0 if it has ended."""
    try:
        return kib_field(f"/proc/{pid}/smaps_rollup", "Pss") + kib_field(f"/proc/{pid}/status", "VmPTE")
    except (OSError, IndexError):
        return 0


def private_spans() -> Iterator[tuple[int, int]]:
    """The first address and the end of each stretch of this process's own writable memory, but for the stack."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, access, *_ = line.split()
        if access == b"rw-p" and not line.endswith(b"[stack]"):
            first, end = addresses.split(b"-")
            yield int(first, 16), int(end, 16)


def file_system(path: Path) -> str:
    """The kind that it is on, such as `ext4`. Empty if no mount has its device."""
    device = path.stat().st_dev
    mounts = (line.split() for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    kinds = {words[2]: words[words.index("-") + 1] for words in mounts}
    return kinds.get(f"{os.major(device)}:{os.minor(device)}", "")


def kib_field(path: str, name: str) -> int:
    """A line such as `Pss: 12 kB` of a file under /proc, in bytes."""
    return 1024 * int(Path(path).read_bytes().partition(f"\n{name}:".encode())[2].split()[0])
