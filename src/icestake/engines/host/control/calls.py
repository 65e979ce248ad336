"""A bounded table of the calls in progress."""

import time
from collections.abc import Callable
from typing import Generic, TypeVar

from icestake.errors import LaterError

_State = TypeVar("_State")

_ABANDONED_S = 5.0  # a waiting client repeats itself ten times in this


class Calls(Generic[_State]):
    """One whose client still waits is never dropped, since its next repeat would start the work again."""

    def __init__(self, most: int, what: str, make: Callable[[], _State]) -> None:
        self._most, self._what, self._make = most, what, make
        self._calls: dict[int, tuple[float, _State]] = {}  # the one that was asked for longest ago comes first

    def get(self, number: int) -> _State | None:
        return self._calls[number][1] if number in self._calls else None

    def asked(self, number: int) -> _State:
        """Raises `LaterError` for a new call if there is no room."""
        now_s = time.monotonic()
        if number not in self._calls and len(self._calls) >= self._most:
            oldest, (asked_s, _) = next(iter(self._calls.items()))
            if now_s - asked_s < _ABANDONED_S:
                raise LaterError(f"the host already serves {self._most:,} {self._what}; try again later")
            del self._calls[oldest]
        state = self._calls.pop(number)[1] if number in self._calls else self._make()
        self._calls[number] = now_s, state
        return state
