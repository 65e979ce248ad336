"""Spreads independent pieces of work over several cores, where that pays."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from icestake.cores import cores, forked_map

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_MOST_WORKERS = 8
_MOST_BYTES = 2e9  # that workers may take together
_LINKS_A_TURN = 4096


def results_on_cores(
    work: Callable[[_Item], _Result], items: Sequence[_Item], each_s: float, each_bytes: float = 1.0
) -> Iterator[_Result]:
    """The results in order. `each_s` is a guess at one item's time: no worker is started for under a second's work."""
    workers = min(cores(), _MOST_WORKERS, len(items), int(len(items) * each_s), int(_MOST_BYTES / max(each_bytes, 1)))
    return forked_map(lambda at: work(items[at]), range(len(items)), workers, ahead=len(items))


def on_cores(
    work: Callable[[_Item], _Result], items: Sequence[_Item], each_s: float, each_bytes: float = 1.0
) -> list[_Result]:
    return list(results_on_cores(work, items, each_s, each_bytes))


def in_threads(work: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """For compiled work, which lets go of the interpreter."""
    if (workers := min(cores(), _MOST_WORKERS, len(items))) < 2:
        return list(map(work, items))
    with ThreadPoolExecutor(workers) as pool:
        return list(pool.map(work, items))


def over_links(work: Callable[[slice], None], count: int) -> None:
    in_threads(work, [slice(at, min(at + _LINKS_A_TURN, count)) for at in range(0, count, _LINKS_A_TURN)])
