"""What the rewritten stake calls. It is copied into the twin, and compiled with it."""

from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Final, TypeVar

_T = TypeVar("_T")
_U = TypeVar("_U")
NEW_TUPLE: Final[Callable[..., object]] = tuple.__new__
PAUSES: Final[list[Callable[[int], object]]] = []  # `Lockstep` puts one here while wakes run together


def pause(place: int) -> None:
    if PAUSES:
        PAUSES[0](place)


def lazily(items: Iterable[_T], results: Callable[[_T], Iterable[_U]]) -> Iterator[_U]:
    """A generator expression, which mypyc would work out to its end at once."""
    return chain.from_iterable(map(results, items))
