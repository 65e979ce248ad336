"""A client repeats its request, so copies may still be queued or on their way when it is refused. None may be taken."""

from collections import OrderedDict
from typing import Generic, TypeVar

from icestake.errors import LaterError

_Refusal = TypeVar("_Refusal")


def left_open(refusal: str) -> LaterError:
    """A refusal speaks for one life of each stake and host. It settles no call that another life may have had."""
    return LaterError(f"{refusal}. A stake restarted during this call, which may still be stored, so keep the key")


class Refusals(Generic[_Refusal]):
    """The newest, by ticket. A ticket names one call, so a client that calls again is heard afresh."""

    def __init__(self, most: int) -> None:
        self._most, self._given = most, OrderedDict[int, _Refusal]()

    def add(self, ticket: int, refusal: _Refusal) -> None:
        self._given[ticket] = refusal
        if len(self._given) > self._most:
            self._given.popitem(last=False)

    def get(self, ticket: int) -> _Refusal | None:
        return self._given.get(ticket)
