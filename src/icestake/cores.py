"""Spreads pieces of work over forked processes, which inherit whatever the work needs."""

import multiprocessing
import os
import threading
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from multiprocessing.connection import Connection
from typing import Any, TypeVar, cast

from icestake.errors import KilledError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_ASIDE = "icestake-aside"
_KILLED = "a worker was killed, most likely for lack of memory; free some, or use fewer cores"

_inherited: list[Callable[[Any], Any]] = []


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def forked_map(
    work: Callable[[_Item], _Result], items: Iterable[_Item], workers: int, ahead: int = 0
) -> Iterator[_Result]:
    """As `map`, with an item in hand for each worker, and `ahead` more. Items and results are pickled."""
    if workers < 2 or _is_a_worker():
        yield from map(work, items)
        return
    try:
        with ProcessPoolExecutor(workers, multiprocessing.get_context("fork"), _begin, (work,)) as pool:
            waiting: deque[Future[_Result]] = deque()
            for item in items:
                waiting.append(pool.submit(_work, item))
                if len(waiting) > workers + ahead:
                    yield waiting.popleft().result()
            while waiting:
                yield waiting.popleft().result()
    except BrokenProcessPool as error:
        raise KilledError(_KILLED) from error


@contextmanager
def aside(work: Callable[[], _Result], is_long: bool) -> Iterator[Callable[[], _Result]]:
    """Gives what to call, once, for the result. Work that `is_long` begins at once in a process, and may fork others.

    That process starts no thread here, so this one may go on forking too.
    """
    if not is_long or _is_a_worker():
        yield work
        return
    context = multiprocessing.get_context("fork")
    reader, writer = context.Pipe(duplex=False)
    with writer:
        (process := context.Process(target=_send, args=(work, writer), name=_ASIDE)).start()

    def result() -> _Result:
        try:
            value, error = reader.recv()
        except (EOFError, OSError):
            raise KilledError(_KILLED) from None
        if error:
            raise error
        return cast(_Result, value)

    with reader:
        try:
            yield result
        finally:
            process.kill()
            process.join()


def _send(work: Callable[[], object], writer: Connection) -> None:
    threading.Thread(target=_end_with_parent, daemon=True).start()
    try:
        writer.send((work(), None))
    except BaseException as error:
        error.add_note(traceback.format_exc())
        writer.send((None, error))


def _is_a_worker() -> bool:
    return multiprocessing.parent_process() is not None and multiprocessing.current_process().name != _ASIDE


def _begin(work: Callable[[Any], Any]) -> None:
    _inherited.append(work)
    threading.Thread(target=_end_with_parent, daemon=True).start()


def _end_with_parent() -> None:
    """A pool's workers would wait for ever for one that was killed."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _work(item: Any) -> Any:
    return _inherited[0](item)
