"""The fields of the radio's `WINDOWS` and `SLEEP` lines, for both ends. Times count from the line, in milliseconds."""

import math
from collections.abc import Sequence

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


def pack_sleep(sleep: Sleep, now_s: float, round_s: float) -> list[object]:
    turns = "" if sleep.rouse_s is None else f"{_ms(max(sleep.rouse_s - now_s, (sleep.rouse_s - now_s) % round_s))}"
    patterns = [f"{offset}:{mask.hex()}:{value.hex()}" for offset, mask, value in sleep.wake_on]
    return [_ms(sleep.wake_s - now_s), turns, _ms(round_s), *patterns]


def unpack_sleep(fields: Sequence[str], now_s: float) -> tuple[Sleep, float]:
    """With the time between two turns."""
    until, turn, period, *rest = fields
    parts = (field.split(":") for field in rest)
    patterns = tuple(Pattern(int(offset), bytes.fromhex(mask), bytes.fromhex(value)) for offset, mask, value in parts)
    if _s(period) <= 0:
        raise ValueError("turns need a period")
    return Sleep(now_s + _s(until), wake_on=patterns, rouse_s=now_s + _s(turn) if turn else None), _s(period)


def _ms(seconds: float) -> int:
    return round(min(1000 * seconds, _MOST_MS))


def _s(field: str) -> float:
    if abs(ms := int(field)) > _MOST_MS:
        raise ValueError("the time is too long")
    return ms / 1000
