"""Compiles a rehearsal's kernels on several cores, without a list of them.

A kernel's signature is known only when it is called, and what is called next depends on its result. So every worker
runs the whole rehearsal. It compiles a kernel that nobody has claimed, and runs as plain Python one that another is
compiling, which leads it to the kernels inside that one and after it. A worker's results are thrown away: if plain
Python strays or fails, that wastes time, and the caller compiles whatever is still missing.
"""

import fcntl
import gc
import itertools
import os
import signal
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TypeVar

from numba.core.bytecode import FunctionIdentity

from icestake.engines.host import system
from icestake.engines.machine import MIB, free_memory_bytes, kib_field
from icestake.kernel_cache import Kernel, spare_folders

_T = TypeVar("_T")
_MOST_WORKERS = 8
_WORKER_BYTES = 500 * MIB
_FRUGAL_BYTES = 150 * MIB  # a frugal worker that has compiled something and holds more makes way for a new one
_AGAIN = 75


class _NotCompiled(BaseException):
    """No `except Exception` in a rehearsal can swallow it."""


def run_compiled(rehearse: Callable[[], _T], is_frugal: bool = False) -> _T:
    """Runs `rehearse`, more than once if kernels are missing. The compiler's leftovers stay out of this process.

    With `is_frugal` it takes longer, and needs little more memory than the largest kernel does.
    """
    with suppress(_NotCompiled), _replaced(compile=_load_only):
        return rehearse()
    with ExitStack() as stack:
        with suppress(OSError):  # with no folder or process to spare, this one compiles alone
            folder = Path(stack.enter_context(TemporaryDirectory(prefix="icestake-kernels-")))
            spare_folders.append(folder)
            stack.callback(spare_folders.remove, folder)
            work = partial(_work, rehearse, folder, is_frugal)
            while _run_workers(work, 1 if is_frugal else _MOST_WORKERS):
                pass
        return rehearse()


def _run_workers(work: Callable[[], None], most: int) -> bool:
    """Whether one has left work for another."""
    is_left, count = False, max(int(min(len(os.sched_getaffinity(0)), most, free_memory_bytes() / _WORKER_BYTES)), 1)
    pids: list[int] = []
    try:
        pids.extend(system.fork(work) for _ in range(count))
        while pids:
            is_left |= os.waitstatus_to_exitcode(os.waitpid(pids[-1], 0)[1]) == _AGAIN
            pids.pop()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
    return is_left


def _work(rehearse: Callable[[], object], folder: Path, is_frugal: bool) -> None:
    system.leave_signals_to_supervisor()
    warnings.simplefilter("ignore")
    gc.freeze()
    gc.set_threshold(100_000)
    FunctionIdentity._unique_ids = itertools.count(os.getpid() << 20)  # they name symbols, which must not clash
    worker = _Worker(folder, is_frugal)
    methods = {
        "compile": lambda kernel, signature: worker.compile(kernel, signature),
        "_compile_for_args": lambda kernel, *args: worker.choose(kernel, args),
        "_insert": _insert_if_callable,
    }
    with suppress(Exception), _replaced(**methods):
        rehearse()


class _Worker:
    def __init__(self, folder: Path, is_frugal: bool) -> None:
        self._folder, self._is_frugal = folder, is_frugal
        self._met: set[Kernel] = set()

    def compile(self, kernel: Kernel, signature: Any, wait: bool = True) -> Any:
        """None if another worker is at it and there is no need to wait. Calls form no cycle, so neither do waits."""
        if signature in kernel.overloads:
            return super(Kernel, kernel).compile(signature)
        with (self._folder / f"{kernel.files.name(signature)}.claim").open("w") as claim:
            try:
                fcntl.flock(claim, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
            except BlockingIOError:
                return None
            if not wait and not _is_callable(kernel) and kernel.files.read(signature):
                return None
            may_leave = self._is_frugal and not kernel.files.read(signature)
            compiled = super(Kernel, kernel).compile(signature)
            if may_leave and kernel.files.read(signature) and kib_field("/proc/self/status", "RssAnon") > _FRUGAL_BYTES:
                os._exit(_AGAIN)
            return compiled

    def choose(self, kernel: Kernel, args: tuple[Any, ...]) -> Callable[..., Any]:
        """What to run for a call from Python."""
        if kernel in self._met:
            return kernel.py_func
        signature = tuple(map(kernel.typeof_pyval, args))
        if not _is_callable(kernel):
            self._met.add(kernel)
            with suppress(Exception):  # plain Python may have passed types that no kernel would
                self.compile(kernel, signature, wait=False)
            return kernel.py_func
        return self.compile(kernel, signature, wait=False) or partial(self._interpret, kernel, signature)

    def _interpret(self, kernel: Kernel, signature: Any, *args: Any) -> Any:
        try:
            return kernel.py_func(*args)
        except Exception:  # such as a division by zero, which a kernel allows
            return self.compile(kernel, signature)(*args)


def _load_only(kernel: Kernel, signature: Any) -> Any:
    if signature not in kernel.overloads and not kernel.files.read(signature):
        raise _NotCompiled
    return super(Kernel, kernel).compile(signature)


def _is_callable(kernel: Kernel) -> bool:
    return not kernel.targetoptions.get("no_cpython_wrapper")


def _insert_if_callable(kernel: Kernel, *overload: Any) -> None:
    if _is_callable(kernel):
        super(Kernel, kernel)._insert(*overload)  # type: ignore[misc]


@contextmanager
def _replaced(**methods: Callable[..., Any]) -> Iterator[None]:
    """Overrides methods that `Kernel` inherits."""
    for name, method in methods.items():
        setattr(Kernel, name, method)
    try:
        yield
    finally:
        for name in methods:
            delattr(Kernel, name)
