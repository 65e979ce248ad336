"""The fields of the radio's `WINDOWS` and `SLEEP` lines, for both ends. Times count from the line, in milliseconds."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from icestake.stake.ports import Pattern, Sleep, Window

_ALWAYS = "0:1:1"
_MOST_MS = 2**31 - 1


def pack_windows(windows: Sequence[Window] | None, now_s: float) -> list[str]:
    if windows is None:
        return [_ALWAYS]
    fields = []
    for start_s, length_s, period_s in windows:
        if length_s >= period_s:
            fields.append(f"{_ms(max(start_s - now_s, 0))}:1:1")
        elif period_s < math.inf:  # from its latest opening, or the period's rounding would add up
            first_s = start_s - now_s if start_s > now_s else -((now_s - start_s) % period_s)
            fields.append(f"{_ms(first_s)}:{_ms(length_s)}:{_ms(period_s)}")
        elif (end_s := start_s + length_s) > now_s:
            fields.append(f"{_ms(max(start_s - now_s, 0))}:{_ms(end_s - max(start_s, now_s))}:")
    return fields


def unpack_windows(fields: Sequence[str], now_s: float) -> tuple[Window, ...]:
    """Raises `ValueError` if they are malformed, as does `unpack_sleep`."""
    return tuple(
        Window(now_s + _s(start), _s(length), _s(period) if period else math.inf)
        for start, length, period in (field.split(":") for field in fields)
    )


class Hold(NamedTuple):
    """What a `SLEEP` line asks."""

    sleep: Sleep
    period_s: float  # between its turns
    relay_on: tuple[Pattern, ...]  # these wait for no turn


def pack_sleep(hold: Hold, now_s: float) -> list[object]:
    sleep, period_s, relay_on = hold
    turn = "" if sleep.rouse_s is None else _ms(max(sleep.rouse_s - now_s, (sleep.rouse_s - now_s) % period_s))
    kinds = ("turn", sleep.wake_on), ("now", relay_on)
    patterns = [f"{when}:{offset}:{mask.hex()}:{value.hex()}" for when, some in kinds for offset, mask, value in some]
    return [_ms(sleep.wake_s - now_s), turn, _ms(period_s), *patterns]


def unpack_sleep(fields: Sequence[str], now_s: float) -> Hold:
    until, turn, period, *rest = fields
    patterns: dict[str, tuple[Pattern, ...]] = {"turn": (), "now": ()}
    for when, offset, mask, value in (field.split(":") for field in rest):
        patterns[when] = (*patterns.get(when, ()), Pattern(int(offset), bytes.fromhex(mask), bytes.fromhex(value)))
    if _s(period) <= 0 or len(patterns) > 2:
        raise ValueError("turns need a period, and a pattern its time")
    sleep = Sleep(now_s + _s(until), wake_on=patterns["turn"], rouse_s=now_s + _s(turn) if turn else None)
    return Hold(sleep, _s(period), patterns["now"])


def _ms(seconds: float) -> int:
    return round(min(1000 * seconds, _MOST_MS))


def _s(field: str) -> float:
    if abs(ms := int(field)) > _MOST_MS:
        raise ValueError("the time is too long")
    return ms / 1000
