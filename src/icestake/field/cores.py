"""Spreads independent pieces of work over several cores, where that pays."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from icestake.cores import cores, forked_map

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_MOST_WORKERS = 8


def on_cores(work: Callable[[_Item], _Result], items: Sequence[_Item], each_s: float) -> list[_Result]:
    """The results in order. `each_s` is a guess at one item's time: no worker is started for under a second's work."""
    workers = min(cores(), _MOST_WORKERS, len(items), int(len(items) * each_s))
    return list(forked_map(lambda at: work(items[at]), range(len(items)), workers, ahead=len(items)))
