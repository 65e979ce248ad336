"""Spreads pieces of work over forked processes, which inherit whatever the work needs."""

import multiprocessing
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

from icestake.errors import UserError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_inherited: list[Callable[[Any], Any]] = []


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def forked_map(
    work: Callable[[_Item], _Result], items: Iterable[_Item], workers: int, ahead: int = 0
) -> Iterator[_Result]:
    """As `map`, with an item in hand for each worker, and `ahead` more. Items and results are pickled."""
    if workers < 2 or multiprocessing.parent_process():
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
        raise UserError("a worker was killed, most likely for lack of memory; free some, or use fewer cores") from error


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
